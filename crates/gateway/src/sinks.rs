//! What the rest of a gateway knows of sinks: how far they have come, and whether a new one can work.
//! The crate `sinks` does the sending.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use freshet_plan::{Catalog, Replica, Sink, SinkHalt, Sinks, Value};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::{Epoch, PublicEpoch, TeamId, Timestamp, ViewId};
use freshet_rows::Batch;
use freshet_sql::Statement;
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::sql::Running;
use crate::{Gateway, Planner, Result};

/// Checks that the destination of the named one of these sinks can take its rows. It leaves the destination as it was.
pub type Check = dyn Fn(String, Sinks) -> BoxFuture<'static, Result<()>> + Send + Sync;

/// What the crate `sinks` tells a gateway.
#[derive(Default)]
pub struct Runners {
    /// It holds the gateway, so that crate owns it.
    pub check: OnceLock<Weak<Check>>,
    /// By the number of the run. Every gateway reads these from the log, whichever of them does the sending.
    pub reports: Mutex<BTreeMap<u32, Report>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    /// The destination has all changes up to this epoch.
    pub sent: Epoch,
    pub backlog_bytes: u64,
    /// The time of the oldest unsent change.
    pub oldest: Option<Timestamp>,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct SinkStatus {
    pub name: String,
    /// `running`, `waiting`, `paused` or `stopped`.
    pub state: &'static str,
    pub sent_epoch: PublicEpoch,
    pub backlog_bytes: u64,
    /// The age of the oldest unsent change.
    pub lag_ms: u64,
    /// It may quote a value, and the status has it among the problems of those who may see that.
    #[serde(skip)]
    problem: Option<String>,
}

/// How each problem of a sink begins.
pub fn problem_prefix(sink: &str) -> String {
    format!("sink \"{sink}\" ")
}

impl Gateway {
    /// Refuses DDL that gives a sink a destination which can't take its rows. Nothing has been applied by then.
    pub(crate) async fn admit_sinks(&self, running: &Running, statements: &Arc<[Statement]>) -> Result<()> {
        let is_wanted = statements.iter().any(|statement| matches!(statement.tag(), "CREATE SINK" | "ALTER SINK"));
        let Some(check) = self.sinks.check.get().and_then(Weak::upgrade).filter(|_| is_wanted) else { return Ok(()) };
        let Some((before, mut after)) = self.propose(running, statements).await? else { return Ok(()) };
        if after.stages_request() {
            after = running.compute(move || Ok(freshet_sql::swap(&mut after).map(|()| after)?)).await?;
        }
        for (name, sink) in after.sinks.by_name.iter().filter(|(_, sink)| sink.run.is_ok()) {
            let is_same = |old: &Sink| (old.run, &old.settings.destination) == (sink.run, &sink.settings.destination);
            if !before.catalog.sinks.by_name.get(name).is_some_and(is_same) {
                check(name.clone(), after.sinks.clone()).await?;
            }
        }
        Ok(())
    }

    /// The older views that a draft gives to sinks, and that the sinks' teams do not compute yet, each with that team.
    /// A sink would miss their changes until then. `before` are the sinks of the draft's base.
    pub(crate) fn views_that_sinks_lack(&self, before: &Sinks, draft: &Catalog) -> Result<Vec<(ViewId, TeamId)>> {
        let mut swapped = draft.stages_request().then(|| draft.clone());
        swapped.as_mut().map_or(Ok(()), freshet_sql::swap)?;
        let (sealed, mut lacking) = (self.uplink.cluster().newest().unwrap_or_default(), Vec::new());
        for sink in swapped.as_ref().unwrap_or(draft).sinks.by_name.values().filter(|sink| sink.run.is_ok()) {
            let team = TeamId::first(&sink.pool);
            for followed in sink.views.iter().filter(|view| before.followed().all(|(_, old)| old != *view)) {
                let is_older = draft.views.get(&followed.view).is_some_and(|view| view.created < draft.version);
                let will_do = |it: &TeamId| *it == team || followed.forks.contains_key(it);
                let is_built = |it: &Replica| will_do(&it.team) && it.since <= sealed.ready_in(&it.team);
                if is_older && !draft.replicas(followed.view).iter().any(is_built) {
                    lacking.push((followed.view, team.clone()));
                }
            }
        }
        Ok(lacking)
    }

    /// Moves the views that [sinks lack](Self::views_that_sinks_lack), and waits until their teams have built them.
    /// The request has needed them `since` this time.
    pub(crate) async fn fetch_views_for_sinks(
        &self,
        running: &Running,
        views: Vec<(ViewId, TeamId)>,
        since: Instant,
    ) -> Result<()> {
        for (view, team) in &views {
            self.until_fork_has_caught_up(*view, team.pool(), since).await?;
        }
        let teams = Vec::from_iter(views.iter().map(|(_, team)| team.clone()));
        let change = move |catalog: &mut Catalog| Ok(freshet_sharing::move_views(catalog, &views));
        self.change_catalog(Planner::Statement { running, builds: true }, change).await?;
        let version = self.delivery.catalogs().newest().await?.catalog.version;
        let are_built = |sealed: &Sealed| teams.iter().all(|team| sealed.ready_in(team) >= version);
        self.uplink.until(|cluster| cluster.newest().filter(are_built)).await;
        Ok(())
    }

    /// Names the epochs that a sink has netted. One that waits before some says so itself.
    pub(crate) fn problem_of_netting(&self, name: &str, sink: &Sink) -> Option<String> {
        let named = &sink.nettings.named;
        let is_due = !named.is_empty() && (sink.is_paused || named.iter().all(|netting| !netting.holds_sink));
        let gaps = is_due.then(|| sink.nettings.describe(|epoch| self.uplink.public(epoch)))?;
        Some(format!(
            "{}has only the net change of some epochs: {gaps}. ALTER SINK .. RESUME accepts that",
            problem_prefix(name)
        ))
    }

    pub(crate) fn sink_statuses(&self, catalog: &Catalog) -> Vec<SinkStatus> {
        let (problems, is_foreign) =
            (self.problems_of_sources(), catalog.sinks.cluster != self.uplink.store().cluster_id().0);
        let status = |(name, sink): (&String, &Sink)| {
            let run = if is_foreign { Err(SinkHalt::Restored) } else { sink.run };
            let report = run.ok().and_then(|run| self.sinks.reports.lock().unwrap().get(&run.number).copied());
            let Report { sent, backlog_bytes, oldest } = report.unwrap_or_default();
            let problem = problems.iter().find(|problem| problem.starts_with(&problem_prefix(name))).cloned();
            let state = match run {
                Err(SinkHalt::Restored) => "paused",
                Err(_) => "stopped",
                Ok(_) if sink.is_paused => "paused",
                Ok(_) if problem.is_some() => "waiting",
                Ok(_) => "running",
            };
            // An idle sink logs no more progress.
            let sent = self.uplink.cluster().unchanged_until(sent);
            let lag_ms = oldest.map_or(0, |time| self.uplink.now().since(time).as_millis() as u64);
            SinkStatus {
                name: name.clone(),
                state,
                sent_epoch: self.uplink.public(sent),
                backlog_bytes,
                lag_ms,
                problem: problem.or_else(|| self.problem_of_netting(name, sink)),
            }
        };
        catalog.sinks.by_name.iter().map(status).collect()
    }

    /// The rows of `SHOW SINKS`.
    pub(crate) fn show_sinks(&self, catalog: &Catalog) -> Batch {
        let row = |(status, sink): (SinkStatus, &Sink)| {
            let views = Vec::from_iter(sink.views.iter().map(|view| &*view.name)).join(", ");
            let texts = [status.name, views, sink.settings.destination.kind().into(), status.state.into()];
            let numbers = [status.sent_epoch.0, status.backlog_bytes, status.lag_ms].map(|it| Value::Int(it as i64));
            let problem = status.problem.map_or(Value::Null, Value::Text);
            (texts.map(Value::Text).into_iter().chain(numbers).chain([problem]).collect(), 1)
        };
        let rows = Vec::from_iter(self.sink_statuses(catalog).into_iter().zip(catalog.sinks.by_name.values()).map(row));
        Batch::from_values(&Vec::from_iter(Sinks::shown_columns().iter().map(|column| column.ty)), &rows)
    }
}
