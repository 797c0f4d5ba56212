//! Sources: other systems that the gateways read by themselves, to feed tables.
//!
//! A source is a producer whose batches carry positions in the other system's log as marks. Freshet's log seals a position
//! together with the rows up to it, and applies a batch only if it has the next number. So each change counts
//! exactly once, whoever crashes, and it is safe for every gateway to run every source. Each source has its own way of
//! keeping the gateways from duplicating the work.

mod kafka;
mod postgres;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use arrow::array::ArrayRef;
use freshet_plan::{Catalog, Table};
use freshet_protocol::gateway::{Batch, Sequence, Verdict};
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, Timestamp};
use freshet_uplink::{UnstoredWrite, Upload};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub use self::kafka::avro_to_json;
use crate::ingest::{FUTURE_MAX, pack};
use crate::{Error, Gateway, Result};

/// The prefix of the names of sources' producers. No client may use it.
pub(crate) const PRODUCER_PREFIX: &str = "source:";

/// How often the catalog is checked for sources to start or stop.
const CATALOG_INTERVAL: Duration = Duration::from_millis(100);
/// How often the other gateways are told again of problems that last.
const PROBLEMS_INTERVAL: Duration = Duration::from_secs(1);

/// A problem is cut to this length. It may quote another system, and it is logged and sent to every gateway.
const PROBLEM_BYTES_MAX: usize = 2000;

/// A task that every gateway runs, such as reading a topic. The value holds all that the task needs from the catalog.
trait Source: Clone + PartialEq + Send + 'static {
    /// The tasks that a catalog asks for, each under a number that stays the same in later versions.
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Self>;

    /// Runs until the future is dropped. That can happen at any moment, when the catalog changes or removes the source.
    fn run(self, context: Context) -> impl Future<Output = ()> + Send;
}

/// Runs the sources that the catalog names, for as long as it is polled. `secrets` is the folder of `--secrets`.
pub(crate) async fn run(gateway: Gateway, secrets: Option<PathBuf>) {
    tokio::join!(
        supervise::<kafka::Topic>(&gateway, &secrets),
        supervise::<postgres::Database>(&gateway, &secrets),
        supervise::<postgres::UnusedSlot>(&gateway, &secrets),
        share_problems(&gateway),
    );
}

/// Often only the gateway that does a source's work can know its problems, and every gateway's status must show them.
/// The same goes for a store that does not take its batches.
async fn share_problems(gateway: &Gateway) {
    let none = freshet_protocol::gateway::Problems::default();
    let (mut shared, mut shared_at) = (none.clone(), Instant::now());
    loop {
        let (of_sources, of_store) = (gateway.source_problems.list(), gateway.store_delay());
        let problems = freshet_protocol::gateway::Problems { of_sources, of_store };
        if problems != shared || problems != none && shared_at.elapsed() >= PROBLEMS_INTERVAL {
            gateway.uplink.share_problems(problems.clone());
            (shared, shared_at) = (problems, Instant::now());
        }
        tokio::time::sleep(CATALOG_INTERVAL).await;
    }
}

impl Gateway {
    /// The problems that the sources have on any gateway, each once.
    pub(crate) fn problems_of_sources(&self) -> Vec<String> {
        let mut problems = BTreeSet::from_iter(self.source_problems.list());
        problems.extend(self.uplink.cluster().problems().flat_map(|problems| &problems.of_sources).cloned());
        problems.into_iter().collect()
    }
}

async fn supervise<S: Source>(gateway: &Gateway, secrets: &Option<PathBuf>) {
    let mut running = BTreeMap::<u32, (S, AbortOnDropHandle<()>)>::new();
    let (mut wanted, mut seen) = (BTreeMap::new(), None);
    loop {
        if let Ok(version) = gateway.delivery.catalogs().newest().await
            && seen.replace(version.catalog.version) != Some(version.catalog.version)
        {
            wanted = S::in_catalog(&version.catalog);
        }
        running.retain(|number, (source, task)| wanted.get(number) == Some(source) && !task.is_finished());
        for (number, source) in &wanted {
            running.entry(*number).or_insert_with(|| {
                let problems = gateway.source_problems.add();
                let context = Context { gateway: gateway.clone(), secrets: secrets.clone(), problems };
                (source.clone(), AbortOnDropHandle::new(tokio::spawn(source.clone().run(context))))
            });
        }
        tokio::time::sleep(CATALOG_INTERVAL).await;
    }
}

/// The problems that keep the running sources from feeding their tables, as the status shows them.
#[derive(Default)]
pub(crate) struct Problems(Mutex<Vec<Weak<Mutex<Vec<String>>>>>);

impl Problems {
    fn list(&self) -> Vec<String> {
        let sources = self.0.lock().unwrap();
        sources.iter().filter_map(Weak::upgrade).flat_map(|problems| problems.lock().unwrap().clone()).collect()
    }

    /// Registers the list of one source's problems. It is shown for as long as the source holds it.
    fn add(&self) -> Arc<Mutex<Vec<String>>> {
        let (problems, mut sources) = (Arc::default(), self.0.lock().unwrap());
        sources.retain(|source| source.strong_count() > 0);
        sources.push(Arc::downgrade(&problems));
        problems
    }
}

/// Leaves out the middle of a long problem or error, since its advice comes last.
fn shortened(problem: &str) -> String {
    if problem.len() <= PROBLEM_BYTES_MAX {
        return problem.to_owned();
    }
    let half = PROBLEM_BYTES_MAX / 2;
    let (from, to) = (problem.floor_char_boundary(half), problem.ceil_char_boundary(problem.len() - half));
    format!("{}...{}", &problem[..from], &problem[to..])
}

/// What a gateway gives a source.
#[derive(Clone)]
struct Context {
    gateway: Gateway,
    secrets: Option<PathBuf>,
    problems: Arc<Mutex<Vec<String>>>,
}

impl Context {
    /// Replaces the source's problems in the status, and logs those that are new.
    fn report(&self, problems: Vec<String>) {
        let problems = Vec::from_iter(problems.iter().map(|problem| shortened(problem)));
        let mut known = self.problems.lock().unwrap();
        for problem in problems.iter().filter(|problem| !known.contains(problem)) {
            tracing::warn!("{problem}");
        }
        *known = problems;
    }

    /// Reads a password or key from the secrets folder. It is read again each time, so changing it needs no restart.
    async fn secret(&self, name: &str) -> Result<String, String> {
        let missing = |why: &dyn std::fmt::Display| format!("this gateway has no secret \"{name}\": {why}");
        let folder = self.secrets.as_ref().ok_or_else(|| missing(&"start it with --secrets"))?;
        let secret = tokio::fs::read_to_string(folder.join(name)).await.map_err(|error| missing(&error))?;
        Ok(secret.trim_end_matches(['\r', '\n']).to_owned())
    }

    /// Encodes slices for the store. This is CPU-heavy, so call it on the gateway's `cores`.
    fn pack(&self, id: TableId, table: &Table, operation: Operation, slices: Vec<Vec<ArrayRef>>) -> UnstoredWrite {
        pack(id, table, operation, slices, self.horizon())
    }

    /// Event times beyond this one do not move a watermark.
    fn horizon(&self) -> Timestamp {
        self.gateway.uplink.now() + FUTURE_MAX
    }

    /// A producer's sealed position: the `last` of its newest batch, or the mark that a batch has set for it, or else
    /// 0.
    async fn position(&self, producer: &Arc<str>) -> Result<u64> {
        // No batch can start at 0, so this empty one is refused, and the refusal says where the next must start.
        let sequence = Some(Sequence { producer: producer.clone(), first: 0, last: 0 });
        match self.offer(Upload { batch: Batch { sequence, ..Batch::default() }, writes: Vec::new() }).await? {
            Verdict::Gap { expected } => Ok(expected - 1),
            other => Err(Error::unavailable(format!("the coordinator did not tell a position: {other:?}"))),
        }
    }

    /// Seals a batch. Returns `false`, having changed nothing, if another gateway has moved its producer's position.
    async fn seal(&self, upload: Upload) -> Result<bool> {
        match self.offer(upload).await? {
            Verdict::Applied(_) => Ok(true),
            Verdict::Duplicate(_) | Verdict::Gap { .. } => Ok(false),
            Verdict::Unknown => Err(Error::unavailable("a table has been dropped or changed")),
            Verdict::Stopped(_) => Err(Error::table_stopped("a table that it feeds is stopped")),
            Verdict::Overloaded | Verdict::Conflict | Verdict::TooManyProducers => {
                Err(Error::overloaded("the cluster is too far behind"))
            }
        }
    }

    async fn offer(&self, upload: Upload) -> Result<Verdict> {
        let sequence = upload.batch.sequence.as_ref().expect("a source's batch has a sequence");
        let room = self.gateway.uplink.admit(sequence.producer.clone(), upload.bytes()).await?;
        Ok(self.gateway.uplink.ingest(upload, room).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_problem_keeps_its_ends() {
        let short = shortened(&format!("a{}z", "é".repeat(100_000)));
        assert!(short.starts_with("aé") && short.ends_with("éz") && short.len() < PROBLEM_BYTES_MAX + 4);
    }
}
