//! What the rest of a gateway knows of the sources that feed its tables: their lag, their problems, and their sealed positions.
//! The crate `sources` does the reading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use freshet_plan::{Catalog, KafkaSource, KafkaStart, TableSource};
use freshet_protocol::gateway::{Batch, Sequence, Verdict};
use freshet_protocol::{CatalogVersion, Epoch, TableId};
use freshet_sql::{ForeignTable, Question, Statement};
use freshet_uplink::Upload;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};

use crate::sql::Running;
use crate::{Error, Gateway, Result};

/// The prefix of the names of sources' producers. No client may use it.
pub const PRODUCER_PREFIX: &str = "source:";

/// After this long a statement that waits for a copy is answered anyway. The copy continues.
const COPY_WAIT_MAX: Duration = Duration::from_secs(60);
/// And this is how long it then waits for the table to have no lag.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often the other gateways are told again of problems that last.
const PROBLEMS_INTERVAL: Duration = Duration::from_secs(1);
/// While a source lags by more than this, the status is `degraded`.
const HEALTHY_LAG_MAX: Duration = Duration::from_secs(5);

/// What one source or sink has reported.
#[derive(Clone, Default)]
pub struct Report {
    pub problems: Vec<String>,
    /// As in [`freshet_protocol::gateway::Problems`].
    pub held_up: Vec<(TableId, CatalogVersion)>,
}

/// The problems that keep the running sources from feeding their tables, as the status shows them.
#[derive(Default)]
pub struct Problems(Mutex<Vec<Weak<Mutex<Report>>>>);

impl Problems {
    fn all(&self) -> Report {
        let sources = self.0.lock().unwrap();
        let mut all = Report::default();
        for report in sources.iter().filter_map(Weak::upgrade) {
            let Report { problems, held_up } = report.lock().unwrap().clone();
            all.problems.extend(problems);
            all.held_up.extend(held_up);
        }
        all
    }

    /// Registers one source's report. It is shown for as long as the source holds it.
    pub fn add(&self) -> Arc<Mutex<Report>> {
        let (report, mut sources) = (Arc::default(), self.0.lock().unwrap());
        sources.retain(|source| source.strong_count() > 0);
        sources.push(Arc::downgrade(&report));
        report
    }
}

/// The tables whose sources this gateway has read to their ends, each with the moment, until the others have been told.
#[derive(Default)]
pub struct CaughtUp(Mutex<BTreeMap<TableId, Instant>>);

impl CaughtUp {
    pub fn add(&self, tables: impl IntoIterator<Item = TableId>, as_of: Instant) {
        self.0.lock().unwrap().extend(tables.into_iter().map(|table| (table, as_of)));
    }
}

/// Notices for the statement's sender, or why the statement is refused.
pub type Admitted = Result<Vec<String>>;

/// Asks the sources themselves what DDL needs to know. The crate `sources` implements it.
pub trait Probe: Send + Sync {
    /// Whether the tables of a proposed catalog can be fed: those that are `new` or have gained columns, and those whose
    /// source has another address than `before`.
    fn admit<'a>(&'a self, before: &'a Catalog, after: &'a Catalog, new: &'a [TableId]) -> BoxFuture<'a, Admitted>;

    /// The tables that answer the question, and notices of what was left out.
    fn describe(&self, question: Question) -> BoxFuture<'_, Result<(Vec<ForeignTable>, Vec<String>)>>;
}

/// What statements need to know of the tables that follow PostgreSQL.
#[derive(Default)]
pub(crate) struct Followers {
    /// It holds the gateway, so the crate `sources` owns it.
    probe: OnceLock<Weak<dyn Probe>>,
}

/// The tables that follow PostgreSQL, and are new or have gained columns.
fn new_followers(before: &Catalog, after: &Catalog) -> Vec<TableId> {
    let width = |catalog: &Catalog, id: TableId| catalog.tables.get(&id).map(|table| table.columns.len());
    let is_new = |id: &&TableId| after.followed(**id).is_some() && width(before, **id) != width(after, **id);
    after.sources.keys().filter(is_new).copied().collect()
}

/// A proposed catalog as it will be in the end, if its request is only staged at first.
fn once_swapped(proposed: Catalog) -> Catalog {
    let swapped = proposed.stages_request().then(|| proposed.clone());
    swapped.and_then(|mut it| freshet_sql::swap(&mut it).is_ok().then_some(it)).unwrap_or(proposed)
}

/// The new tables that are fed from Kafka. One that has only been truncated keeps its dead-letter table.
fn new_topics<'a>(before: &'a Catalog, after: &'a Catalog) -> impl Iterator<Item = (TableId, &'a KafkaSource)> {
    after.sources.iter().filter_map(|(id, source)| match source {
        TableSource::Kafka(source) if !before.tables.contains_key(&source.errors) => Some((*id, source)),
        _ => None,
    })
}

/// How far one table is behind its source, as the status shows it.
#[derive(Clone, Debug, serde::Serialize)]
pub struct SourceLag {
    pub table: String,
    pub source_lag_ms: u64,
}

impl SourceLag {
    pub(crate) fn is_unhealthy(&self) -> bool {
        Duration::from_millis(self.source_lag_ms) > HEALTHY_LAG_MAX
    }
}

impl Gateway {
    /// Tells what the sources have caught up with, in one message for all of them.
    pub(crate) async fn share_caught_up(self) {
        loop {
            sleep(2 * POLL_INTERVAL).await;
            let tables = std::mem::take(&mut *self.caught_up.0.lock().unwrap());
            if !tables.is_empty() {
                self.uplink.share_caught_up(tables);
            }
        }
    }

    /// The lag of each table that has a source, at this epoch.
    pub(crate) fn source_lags(&self, catalog: &Catalog, epoch: Epoch) -> Vec<SourceLag> {
        let lag = |id: &TableId| SourceLag {
            table: catalog.tables[id].name.clone(),
            source_lag_ms: self.uplink.source_lag(&[*id], epoch).as_millis() as u64,
        };
        catalog.sources.keys().map(lag).collect()
    }

    /// Often only the gateway that does a source's work can know its problems, and every gateway's status must show them.
    /// The same goes for a store that does not take its batches, and for workers that it can't reach.
    pub(crate) async fn share_problems(self) {
        let none = freshet_protocol::gateway::Problems::default();
        let (mut shared, mut shared_at) = (none.clone(), Instant::now());
        loop {
            let (Report { problems: of_sources, held_up }, of_store) = (self.source_problems.all(), self.store_delay());
            let problems =
                freshet_protocol::gateway::Problems { of_sources, held_up, of_store, of_workers: self.worker_access() };
            if problems != shared || problems != none && shared_at.elapsed() >= PROBLEMS_INTERVAL {
                self.uplink.share_problems(problems.clone());
                (shared, shared_at) = (problems, Instant::now());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The problems that the sources have on any gateway, each once.
    pub fn problems_of_sources(&self) -> Vec<String> {
        let mut problems = BTreeSet::from_iter(self.source_problems.all().problems);
        problems.extend(self.uplink.cluster().problems().flat_map(|problems| &problems.of_sources).cloned());
        problems.into_iter().collect()
    }

    /// A producer's sealed position: the `last` of its newest batch, or the mark that a batch has set for it, or else
    /// 0.
    pub async fn position(&self, producer: &Arc<str>) -> Result<u64> {
        // No batch can start at 0, so this empty one is refused, and the refusal says where the next must start.
        let sequence = Some(Sequence { producer: producer.clone(), first: 0, last: 0 });
        match self.offer(Upload { batch: Batch { sequence, ..Batch::default() }, writes: Vec::new() }).await? {
            Verdict::Gap { expected } => Ok(expected - 1),
            other => Err(Error::unavailable(format!("the coordinator did not tell a position: {other:?}"))),
        }
    }

    /// Offers a source's batch to the coordinator, once there is room for it.
    pub async fn offer(&self, upload: Upload) -> Result<Verdict> {
        let sequence = upload.batch.sequence.as_ref().expect("a source's batch has a sequence");
        let room = self.uplink.admit(sequence.producer.clone(), upload.bytes()).await?;
        Ok(self.uplink.ingest(upload, room).await?)
    }

    pub fn probe_sources_with(&self, probe: &Arc<dyn Probe>) {
        self.followers.probe.get_or_init(|| Arc::downgrade(probe));
    }

    /// Refuses DDL that makes a table follow what its source lacks or denies. Nothing has been applied by then.
    pub(crate) async fn admit_tables(&self, running: &Running, statements: &Arc<[Statement]>) -> Admitted {
        const SIGNS: [&str; 4] = ["postgres_url", "from", "kafka_start", "protobuf_schema"];
        let catalogs = self.delivery.catalogs();
        let may_follow = |statement: &Statement| match statement.tag() {
            "CREATE TABLE" => statement.words().iter().any(|word| SIGNS.contains(&word.as_str())),
            "ALTER TABLE" => !catalogs.held().catalog.sources.is_empty(),
            tag => tag == "ALTER SOURCE",
        };
        let probe = self.followers.probe.get().and_then(Weak::upgrade);
        let Some(probe) = probe.filter(|_| statements.iter().any(may_follow)) else { return Ok(Vec::new()) };
        let Some((before, after)) = self.propose(running, statements).await? else { return Ok(Vec::new()) };
        let after = running.compute(move || Ok(once_swapped(after))).await?;
        let new =
            [new_followers(&before.catalog, &after), new_topics(&before.catalog, &after).map(|it| it.0).collect()];
        probe.admit(&before.catalog, &after, &new.concat()).await
    }

    /// The same DDL, with the columns and tables that it leaves to their sources spelled out. Adds to the `notices`.
    pub(crate) async fn infer_columns(
        &self,
        running: &Running,
        catalog: &Catalog,
        statements: Arc<[Statement]>,
        notices: &mut Vec<String>,
    ) -> Result<Arc<[Statement]>> {
        let sources = Arc::new(Catalog { named_sources: catalog.named_sources.clone(), ..Catalog::default() });
        let mut spelled = Vec::new();
        for (position, statement) in statements.iter().cloned().enumerate() {
            let (all, sources) = (statements.clone(), sources.clone());
            let question = move || Ok(all[position].question(&sources, &all[..position])?);
            let question = if statement.may_ask() { running.compute(question).await? } else { None };
            let Some(question) = question else {
                spelled.push(statement);
                continue;
            };
            let probe = self.followers.probe.get().and_then(Weak::upgrade);
            let probe = probe.ok_or_else(|| Error::unavailable("this gateway reads no sources yet"))?;
            let (tables, left_out) = probe.describe(question).await?;
            notices.extend(left_out);
            spelled.extend(running.compute(move || Ok(statement.answered(&tables)?)).await?);
        }
        Ok(spelled.into())
    }

    /// The newest catalog, and what DDL would make of it. `None` if the statements will fail when they are run.
    pub(crate) async fn propose(
        &self,
        running: &Running,
        statements: &Arc<[Statement]>,
    ) -> Result<Option<(Arc<freshet_delivery::Version>, Catalog)>> {
        let (before, statements, gateway) =
            (self.delivery.catalogs().confirmed().await?, statements.clone(), self.clone());
        let propose = move || {
            let (mut after, stops) = (before.catalog.clone(), gateway.stopped(&before.catalog).into_stops());
            after.version = after.version.next();
            after.adopt_sinks(gateway.uplink.store().cluster_id().0);
            let is_valid = freshet_sql::define_request(&mut after, &statements, &stops).is_ok();
            Ok(is_valid.then_some((before, after)))
        };
        running.compute(propose).await
    }

    /// Waits until each table that follows PostgreSQL, and is new or has other columns since `before`, has been copied or
    /// has a problem. Returns an epoch at which they can be read, or `None` if there was nothing to wait for.
    pub(crate) async fn wait_for_copies(&self, before: &Catalog) -> Option<Epoch> {
        let catalogs = self.delivery.catalogs();
        let after = &catalogs.newest().await.ok()?.catalog;
        let has_changed = |id: &TableId| {
            let new = &after.tables[id];
            before.tables.get(id).is_none_or(|old| (&old.columns, &old.declared) != (&new.columns, &new.declared))
        };
        let copies = Vec::from_iter(after.copies.columns.keys().copied().filter(has_changed));
        let is_held_up = |id: TableId| {
            let table = (id, after.tables[&id].alterations.version);
            self.source_problems.all().held_up.contains(&table)
                || self.uplink.cluster().problems().any(|problems| problems.held_up.contains(&table))
        };
        let wait = async {
            for &id in &copies {
                while !is_held_up(id) && !catalogs.newest().await.is_ok_and(|it| !it.catalog.copies.is_due(id)) {
                    sleep(POLL_INTERVAL).await;
                }
            }
        };
        _ = timeout(COPY_WAIT_MAX, wait).await;
        // A subscriber who comes next is not to be told that the tables have never been read.
        let started = new_topics(before, after).filter(|(_, source)| source.start == KafkaStart::Latest);
        let tables = Vec::from_iter(started.map(|(id, _)| id).chain(copies.iter().copied()));
        let is_lagging = |id: &TableId| !is_held_up(*id) && self.uplink.cluster().first_caught_up(*id).is_none();
        let deadline = Instant::now() + CATCH_UP_WAIT_MAX;
        while tables.iter().any(is_lagging) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        self.uplink.cluster().sealed_epoch().filter(|_| !copies.is_empty())
    }
}
