//! Ends a script whose gateway has died between two of its changes of the catalog.
//!
//! From its first change until its last, such a script is in the catalog, as a [`Script`] that names its *runner*. Each
//! later change checks that name, and each write in between is a numbered batch. Another gateway takes over by putting in
//! a runner of its own and moving the numbers on, after which nothing of the old runner applies. The last number tells
//! which statements have written. The new runner undoes the DDL if that loses no value, and otherwise runs the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Catalog, Relation, Script, TableSource, Written};
use freshet_protocol::gateway::{Batch, RunnerId, Sequence, Verdict};
use freshet_protocol::{CatalogVersion, Epoch, TableId};
use freshet_sql::{Command, Statement};
use freshet_uplink::Upload;
use tokio::time::{Instant, sleep, timeout_at};

use super::script::{Progress, not_atomic, plan_undos};
use super::snapshot::relations_of;
use super::write::relations_read;
use super::{Planner, Session, in_session};
use crate::error::OUTCOME_UNKNOWN;
use crate::{Error, Gateway, Grant, Kind, Result};

/// How often a runner tells the coordinator that it lives, and how often the other gateways ask.
const INTERVAL: Duration = Duration::from_millis(250);
/// How long other DDL waits for a script that has lost its gateway, and which may be stuck on a pool that is down.
const TAKEOVER_WAIT_MAX: Duration = Duration::from_secs(30);
/// There is only one script in the catalog at a time, so all share a producer.
const PRODUCER: &str = "source:script";
/// A batch's number is its runner's [`Script::claimed`], followed by so many bits that count the statements that are done.
/// A request is too short to have more.
const STATEMENT_BITS: u32 = 24;
/// The code of the error by which a change of the catalog asks to wait for another request's script.
pub(super) const SCRIPT_RUNNING: &str = "script_running";

/// What a change of the catalog does to the record of its script.
#[derive(Clone)]
pub(super) enum Step {
    /// With all of the script's statements.
    First(Box<Script>, Arc<[Statement]>),
    /// With what has been written so far.
    Next(RunnerId, BTreeMap<TableId, Written>),
    /// An undo. It does not apply if one of these tables was written after its epoch, or one of these relations is gone.
    End(RunnerId, Vec<(TableId, Epoch)>, BTreeSet<Relation>),
}

impl Step {
    /// Fails unless these statements may change the catalog now. Beside a script `DROP`, `RESUME` and `ALTER POOL` may,
    /// which can be the only way to end it, and so may those that create something apart from it.
    /// Any other DDL might be the same request sent again, which a late undo would break.
    pub fn check(step: Option<&Step>, catalog: &Catalog, statements: &[Statement]) -> Result<()> {
        let present = catalog.script.as_ref().map(|script| script.runner);
        let is_cure = |it: &Statement| it.tag().starts_with("DROP") || it.tag() == "ALTER POOL" || it.resumes();
        match step {
            Some(Step::Next(runner, _) | Step::End(runner, ..)) if present != Some(*runner) => Err(taken_over()),
            Some(Step::End(.., originals)) if originals.iter().any(|it| catalog.defined_in(*it).is_none()) => {
                Err(Error::conflict("a DROP came first"))
            }
            Some(Step::Next(..) | Step::End(..)) => Ok(()),
            None if present.is_none()
                || statements.iter().all(is_cure)
                || catalog.script.iter().all(|script| is_apart_from_script(catalog, script, statements)) =>
            {
                Ok(())
            }
            _ if present.is_some() => Err(Error::new(Kind::Overloaded, SCRIPT_RUNNING, "another script is running")),
            _ => Ok(()),
        }
    }

    /// The step as it applies to this catalog. The script was checked against an earlier one, and an undo that was planned
    /// there would drop what others have made since, if the script says `IF NOT EXISTS`.
    pub fn based_on(mut self, catalog: &Catalog) -> Result<Step> {
        if let Step::First(script, statements) = &mut self
            && !plan_undos(catalog, statements, &mut script.changes)?
        {
            return Err(not_atomic());
        }
        Ok(self)
    }

    /// Records the change that has just been applied to this catalog, or staged in it.
    pub fn record(&self, catalog: &mut Catalog) {
        let version = catalog.version;
        let staged = catalog.pending.as_ref().map(|pending| pending.version).filter(|it| *it == version);
        let script = match (self, catalog.script.take()) {
            (Step::First(script, _), _) => Script { began: version, claimed: version, ..(**script).clone() },
            (Step::Next(_, written), Some(script)) => Script { written: written.clone(), ..script },
            _ => return,
        };
        let script = Script { applied: script.applied + 1, staged, ..script };
        catalog.script = (script.applied < script.changes.len() || staged.is_some()).then_some(script);
    }
}

/// For an undo: forgets the names that views have given up during the script, since a token for one could go on reading under it.
pub(super) fn forget_names_given_up(catalog: &mut Catalog) {
    let Some(script) = &catalog.script else { return };
    for (name, _) in catalog.former_names.extract_if(.., |_, former| former.given_up >= script.began) {
        catalog.vacated_names.remove(&name);
    }
}

/// Whether the statements only create, neither name nor read a table or view that the script names, and leave it both its way back
/// and its way on.
fn is_apart_from_script(catalog: &Catalog, script: &Script, statements: &[Statement]) -> bool {
    let mut after = catalog.clone();
    if !statements.iter().all(Statement::only_creates) || freshet_sql::define_or_stage(&mut after, statements).is_err()
    {
        return false;
    }
    // They may take a name that they do not spell, such as an index's, and that the undo or the script's later DDL needs.
    let undo = script.changes[..script.applied].last().and_then(|change| change.undo.as_ref());
    let rest = script.changes.get(script.applied).map_or(&[][..], |next| &script.statements[next.statements.start..]);
    let ways = [undo.map_or(&[][..], |undo| std::slice::from_ref(&undo.sql)), rest];
    for way in ways.into_iter().filter(|way| !way.is_empty()) {
        let ddl = way.iter().flat_map(|sql| freshet_sql::parse(sql).unwrap_or_default()).filter(Statement::is_ddl);
        let ddl: Vec<_> = ddl.collect();
        let applies_to = |catalog: &Catalog| freshet_sql::define(&mut catalog.clone(), &ddl).is_ok();
        if !applies_to(&after) && applies_to(catalog) {
            return false;
        }
    }
    let mentioned =
        |statement: &Statement| statement.words().into_iter().map(|word| after.whole_name(&word).to_owned());
    let words: BTreeSet<_> = statements.iter().flat_map(mentioned).collect();
    let mut used: BTreeSet<_> = relations_of(&after).filter(|it| words.contains(after.describe(*it).0)).collect();
    used.extend(after.views.keys().filter(|id| !catalog.views.contains_key(id)).flat_map(|id| after.sources_of(*id)));
    // A table of bad records comes and goes with its source.
    for (table, source) in &after.sources {
        if matches!(source, TableSource::Kafka(kafka) if used.contains(&Relation::Table(kafka.errors))) {
            used.insert(Relation::Table(*table));
        }
    }
    let names: BTreeSet<_> = used.into_iter().map(|it| after.describe(it).0).collect();
    let is_apart = |statement: &Statement| mentioned(statement).all(|word| !names.contains(word.as_str()));
    script.statements.iter().all(|sql| freshet_sql::parse(sql).is_ok_and(|parsed| parsed.iter().all(is_apart)))
}

impl Error {
    /// Whether the same step of a script may succeed later.
    pub(super) fn may_pass(&self) -> bool {
        matches!(self.kind, Kind::Unavailable | Kind::Overloaded | Kind::Conflict)
    }
}

fn taken_over() -> Error {
    let error = Error::unavailable("another gateway has taken over the request, since this one seemed to be gone");
    Error {
        sqlstate: OUTCOME_UNKNOWN,
        ..error.hint("Its DDL will be applied whole or undone. Look before you try again.")
    }
}

/// A session's hold on the script in the catalog.
#[derive(Clone, Copy)]
pub(super) struct Runner {
    pub id: RunnerId,
    claimed: CatalogVersion,
    /// The number of its last batch.
    position: u64,
    /// The position in the script of the statement that is running.
    pub statement: usize,
}

impl Runner {
    fn number(&self, done: usize) -> u64 {
        self.claimed.0 << STATEMENT_BITS | done as u64
    }

    /// The numbers for the running statement's batch.
    pub fn sequence(&self) -> Sequence {
        Sequence { producer: PRODUCER.into(), first: self.position + 1, last: self.number(self.statement + 1) }
    }

    pub fn note_written(&mut self) {
        self.position = self.sequence().last;
    }
}

impl Gateway {
    /// Does the work, and meanwhile keeps other gateways from taking over.
    pub(super) async fn as_runner<T>(&self, runner: RunnerId, work: impl Future<Output = T>) -> T {
        let tell = async {
            loop {
                self.uplink.keep_running(runner);
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            never = tell => match never as Infallible {},
            done = work => done,
        }
    }

    /// Waits until the catalog has no script.
    pub(super) async fn until_no_script(&self) -> Result<()> {
        let mut deadline = None;
        loop {
            let catalog = &self.delivery.catalogs().certain().await?.catalog;
            let Some(script) = &catalog.script else { return Ok(()) };
            let changed =
                self.uplink.until(|cluster| cluster.newest().filter(|it| it.catalog.version > catalog.version));
            if script.claimed == script.began {
                (deadline, _) = (None, changed.await);
            } else if timeout_at(*deadline.get_or_insert(Instant::now() + TAKEOVER_WAIT_MAX), changed).await.is_err() {
                return Err(Error::unavailable("an earlier request's script has lost its gateway, and has yet to end").hint(
                    "This DDL was not applied. Try again. If that script reads a pool that is down, start the pool or drop its views.",
                ));
            }
        }
    }

    /// The script in the catalog, unless it is no longer this runner's.
    pub(super) async fn script_of(&self, runner: RunnerId) -> Result<Script> {
        let version = self.delivery.catalogs().certain().await?;
        version.catalog.script.as_ref().filter(|script| script.runner == runner).cloned().ok_or_else(taken_over)
    }

    /// Takes this runner's script out of the catalog.
    pub(super) async fn end_script(&self, runner: RunnerId) -> Result<Epoch> {
        self.end_script_after(runner, |_| {}).await
    }

    /// The same, together with a last change.
    pub(super) async fn end_script_after(&self, runner: RunnerId, change: fn(&mut Catalog)) -> Result<Epoch> {
        let end = move |catalog: &mut Catalog| {
            change(catalog);
            catalog.script.take_if(|script| script.runner == runner).map(|_| true).ok_or_else(taken_over)
        };
        self.change_catalog(Planner::Own, end).await
    }

    /// Shuts out the batches of all earlier runners. [`Runner::statement`] is the first statement after the last write.
    pub(super) async fn fence(&self, script: &Script) -> Result<Runner> {
        let mut runner = Runner { id: script.runner, claimed: script.claimed, position: 0, statement: 0 };
        // No batch can start at 0, so the first one is refused, and the refusal says where the next must start.
        let (mut first, mut last) = (0, 0);
        loop {
            let sequence = Some(Sequence { producer: PRODUCER.into(), first, last });
            let upload = Upload { batch: Batch { sequence, ..Batch::default() }, writes: Vec::new() };
            let position = match self.uplink.ingest(upload, self.uplink.admit(PRODUCER.into(), 0).await?).await? {
                Verdict::Applied(_) => return Ok(Runner { position: last, ..runner }),
                Verdict::Gap { expected } => expected - 1,
                // Either it was sent twice, or a later runner has moved the numbers on.
                Verdict::Duplicate(_) => {
                    return self.script_of(runner.id).await.map(|_| Runner { position: last, ..runner });
                }
                _ => return Err(Error::overloaded("the cluster is too far behind for more input")),
            };
            let is_of_script = position >> STATEMENT_BITS >= script.began.0;
            runner.statement = if is_of_script { (position % (1 << STATEMENT_BITS)) as usize } else { 0 };
            (first, last) = (position + 1, runner.number(runner.statement));
        }
    }

    /// Has this gateway take its own script over as soon as it can, if the script is still in the catalog.
    pub(super) fn leave_script(&self, runner: RunnerId) {
        *self.sql.left_script.lock().unwrap() = Some(runner);
    }

    /// Ends the scripts that their runners have left. It never ends.
    pub(crate) async fn watch_scripts(self) {
        loop {
            sleep(INTERVAL).await;
            let Ok(version) = self.delivery.catalogs().newest().await else { continue };
            let Some(script) = &version.catalog.script else { continue };
            let is_left = *self.sql.left_script.lock().unwrap() == Some(script.runner);
            if is_left || self.uplink.is_gone(script.runner).await == Ok(true) {
                let runner = rand::random();
                match self.as_runner(runner, self.take_over(script.runner, runner)).await {
                    Ok(outcome) => tracing::warn!("a script had lost its gateway, and {outcome}"),
                    Err(error) => tracing::warn!("a script had lost its gateway, and then {error}"),
                }
            }
        }
    }

    async fn take_over(&self, gone: RunnerId, runner: RunnerId) -> Result<&'static str> {
        let claim = move |catalog: &mut Catalog| {
            let script = catalog.script.as_mut().filter(|script| script.runner == gone).ok_or_else(taken_over)?;
            (script.runner, script.claimed) = (runner, catalog.version);
            Ok(true)
        };
        let epoch = self.change_catalog(Planner::Own, claim).await?;
        let mut script = self.script_of(runner).await?;
        let mut session = self.session(PRODUCER.into(), epoch, Grant::default());
        let fenced = self.fence(&script).await?;
        let is_refused = match script.staged {
            Some(request) => self.finish_swap(&session.start()?, request).await?.is_err(),
            None => false,
        };
        script.applied -= usize::from(is_refused);
        let Some(last) = script.changes[..script.applied].last().filter(|it| it.undo.is_some()) else {
            return self.end_script(runner).await.map(|_| "nothing was left to do");
        };

        (session.writer, session.written, session.runner) = (script.writer, script.written.clone(), Some(fenced));
        session.follow(self.newest_epoch().await?);
        let (sql, time_zones) = (script.statements.clone(), script.time_zones.clone());
        let statements = session.start()?.compute(move || Ok(freshet_sql::parse_stored(&sql, &time_zones)?)).await?;
        session.settings.start_with("timezone", &statements[0].time_zone().0)?;
        let next = fenced.statement.max(last.statements.start + 1);
        if session.catch_up(&statements[..next], last.statements.start).await?
            && session.undo(script.applied - 1).await?
        {
            return Ok("its DDL was undone");
        }
        if is_refused {
            return self.end_script(runner).await.map(|_| "its last change was given up");
        }
        let mut progress = Progress { running: next, applied: script.applied, ..Progress::default() };
        match session.run_in_order(&statements, &script, &mut progress).await {
            Err(error) if error.may_pass() => Err(error),
            Err(error) => self.end_script(runner).await.ok().map_or(Ok("it has ended"), |_| Err(error)),
            Ok(_) => Ok("it was run to its end"),
        }
    }
}

impl Session {
    /// Takes on the settings that these statements have left, and notes the writes from position `unrecorded` on. Tells
    /// whether it knows all that was written.
    async fn catch_up(&mut self, done: &[Statement], unrecorded: usize) -> Result<bool> {
        let version = self.gateway.delivery.catalogs().certain().await?;
        let mut is_known = true;
        for (position, statement) in done.iter().enumerate() {
            if let Some(control) = statement.control() {
                self.settings.apply(control).ok();
            }
            let may_set = statement.sql().to_ascii_lowercase().contains("set_config");
            if !statement.touches_rows() || position < unrecorded && !may_set {
                continue;
            }
            let (version, statement) = (version.clone(), statement.clone());
            let (grant, settings) = (self.grant.clone(), self.settings.clone());
            let bind = move || in_session(&grant, settings, |it| Ok(it.bind(&version.catalog, &statement, &[])?));
            match self.start()?.compute(bind).await {
                Ok((Command::Write(write), _)) => {
                    let written = self.written.entry(write.table).or_insert(Written::NOTHING);
                    written.add(write.first_changed, relations_read(&write));
                }
                Ok((_, settings)) => self.settings.take_values(settings),
                Err(_) => is_known &= position < unrecorded,
            }
        }
        Ok(is_known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn view_of_late_rows_halves_script_no_more_since_it_waits_for_the_script() {
        let (mut catalog, parse) = (Catalog::default(), |sql: &str| freshet_sql::parse(sql).unwrap());
        let tables = "CREATE TABLE x (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second');
            CREATE VIEW of_x AS TABLE x; CREATE TABLE other (n INT)";
        freshet_sql::define(&mut catalog, &parse(tables)).unwrap();
        let is_apart = |read| {
            let create = format!("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM {read}");
            let script = Script { statements: vec!["DROP TABLE x".to_owned()], ..Script::default() };
            is_apart_from_script(&catalog, &script, &parse(&create))
        };
        assert_eq!(["x", "x_late", "of_x", "other"].map(is_apart), [false, false, false, true]);
    }

    #[test]
    fn implied_name_halves_moving_script_no_more_since_its_later_statements_are_tried_too() {
        let watermarked = "CREATE TABLE x (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second')";
        let is_apart = |(later, create): (&str, &str)| {
            let statements = ["CREATE TABLE new (n INT)", "SELECT 1", later].map(str::to_owned).into();
            let changes = [0..2, 2..3].map(|statements| freshet_plan::ScriptChange { statements, undo: None }).into();
            let script = Script { statements, changes, applied: 1, ..Script::default() };
            is_apart_from_script(&Catalog::default(), &script, &freshet_sql::parse(create).unwrap())
        };
        let (late, other) = ("CREATE TABLE x_late (n INT)", "CREATE TABLE other (b BIGINT)");
        assert_eq!(
            [(watermarked, late), (late, watermarked), (watermarked, other)].map(is_apart),
            [false, false, true]
        );
    }

    #[test]
    fn implied_name_halves_script_no_more_since_its_taker_waits_for_the_script() {
        let parse = |sql: &str| freshet_sql::parse(sql).unwrap();
        let watermarked = "CREATE TABLE x (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second')";
        for (setup, renamed, create, is_apart) in [
            (watermarked, "x", "CREATE TABLE x_late (n INT)", false),
            ("CREATE TABLE x_late (n INT)", "x_late", watermarked, false),
            ("CREATE TABLE u_b_idx (n INT)", "u_b_idx", "CREATE INDEX ON u (b)", false),
            (watermarked, "x", "CREATE INDEX ON u (b)", true),
        ] {
            let mut before = Catalog::default();
            freshet_sql::define(&mut before, &parse(&format!("CREATE TABLE u (a INT PRIMARY KEY, b INT); {setup}")))
                .unwrap();
            let (mut catalog, rename) = (before.clone(), format!("ALTER TABLE {renamed} RENAME TO y"));
            freshet_sql::define(&mut catalog, &parse(&rename)).unwrap();
            let undo = super::super::undo::between(&before, &catalog);
            let changes = vec![freshet_plan::ScriptChange { statements: 0..1, undo }];
            let script = Script { statements: vec![rename], changes, applied: 1, ..Script::default() };
            assert_eq!(is_apart_from_script(&catalog, &script, &parse(create)), is_apart, "{renamed}, {create}");
        }
    }
}
