//! Sources: other systems that the gateways read by themselves, to feed tables.
//!
//! A source is a producer whose batches carry positions in the other system's log as marks. Freshet's log seals a position
//! together with the rows up to it, and applies a batch only if it has the next number. So each change counts
//! exactly once, whoever crashes, and it is safe for every gateway to run every source. Each source has its own way of
//! keeping the gateways from duplicating the work.

mod kafka;
mod postgres;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::ArrayRef;
use freshet_gateway::sources::{Admitted, Probe, Report};
use freshet_gateway::{Error, Gateway, Kind, Result, pack};
use freshet_plan::{Catalog, Table};
use freshet_protocol::gateway::Verdict;
use freshet_protocol::work::Operation;
use freshet_protocol::{CatalogVersion, TableId, Timestamp};
use freshet_sql::{ForeignTable, Question};
use freshet_uplink::{UnstoredWrite, Upload};
use futures::future::BoxFuture;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub use self::kafka::oauth::exchange_password;
pub use self::kafka::{avro_to_json, protobuf_to_json};
pub use self::postgres::connect as connect_to_postgres;

/// How often the catalog is checked for sources to start or stop.
const CATALOG_INTERVAL: Duration = Duration::from_millis(100);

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
pub async fn run(gateway: Gateway, secrets: Option<PathBuf>) {
    let probe: Arc<dyn Probe> =
        Arc::new(Context { gateway: gateway.clone(), secrets: secrets.clone(), problems: Arc::default() });
    gateway.probe_sources_with(&probe);
    tokio::join!(
        supervise::<kafka::Topic>(&gateway, &secrets),
        supervise::<postgres::Database>(&gateway, &secrets),
        supervise::<postgres::Guard>(&gateway, &secrets),
        supervise::<postgres::UnusedSlot>(&gateway, &secrets),
    );
}

impl Probe for Context {
    fn admit<'a>(&'a self, before: &'a Catalog, after: &'a Catalog, new: &'a [TableId]) -> BoxFuture<'a, Admitted> {
        Box::pin(async move {
            kafka::admit(self, before, after, new).await?;
            postgres::admit(self, before, after, new).await
        })
    }

    fn describe(&self, question: Question) -> BoxFuture<'_, Result<(Vec<ForeignTable>, Vec<String>)>> {
        Box::pin(async move {
            match question {
                Question::Postgres { source, only, except } => postgres::describe(self, &source, only, &except).await,
                Question::Kafka { source, needs_columns, is_conditional } => {
                    let columns = if needs_columns { kafka::columns(self, &source).await? } else { Vec::new() };
                    let position = kafka::start_position(self, &source).await;
                    // If the table turns out to be new, its admission fails without a position.
                    let position = if is_conditional { position.unwrap_or_default() } else { position? };
                    Ok((vec![ForeignTable { columns, position, ..ForeignTable::default() }], Vec::new()))
                }
            }
        })
    }
}

/// A statement fails with this SQLSTATE if it depends on a source's answer, and gets none.
const UNREACHABLE: &str = "08001";

/// The error of a statement that its source does not allow.
fn refusal(sqlstate: &'static str, message: String) -> Error {
    let error = Error::new(Kind::Invalid, "source_refused", shortened(&message));
    Error { sqlstate, ..error }
        .hint("Nothing was applied. Correct the statement, or what it names in PostgreSQL or Kafka.")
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
                let context = Context::new(gateway, secrets);
                (source.clone(), AbortOnDropHandle::new(tokio::spawn(source.clone().run(context))))
            });
        }
        tokio::time::sleep(CATALOG_INTERVAL).await;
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

/// What a gateway gives a source or a sink.
#[derive(Clone)]
pub struct Context {
    pub gateway: Gateway,
    secrets: Option<PathBuf>,
    problems: Arc<Mutex<Report>>,
}

impl Context {
    /// Its problems are in the status for as long as it, or a clone of it, is held.
    pub fn new(gateway: &Gateway, secrets: &Option<PathBuf>) -> Context {
        Context { gateway: gateway.clone(), secrets: secrets.clone(), problems: gateway.source_problems.add() }
    }

    /// Replaces the source's problems in the status, and logs those that are new.
    pub fn report(&self, problems: Vec<String>) {
        self.report_with_tables(problems, Vec::new());
    }

    /// The same for problems that hold up these tables, so that statements stop waiting for their copies.
    fn report_with_tables(&self, problems: Vec<String>, held_up: Vec<(TableId, CatalogVersion)>) {
        let problems = Vec::from_iter(problems.iter().map(|problem| shortened(problem)));
        let mut known = self.problems.lock().unwrap();
        for problem in problems.iter().filter(|problem| !known.problems.contains(problem)) {
            tracing::warn!("{problem}");
        }
        *known = Report { problems, held_up };
    }

    /// Says that these tables have, in batches that are sealed, everything that their source had at the moment `as_of`.
    /// Take that moment before asking the source where its end is. The tables' `source_lag_ms` counts from it, so call this
    /// at least once a second while the source is idle too. It writes nothing, and does not wait.
    fn caught_up(&self, tables: impl IntoIterator<Item = TableId>, as_of: Instant) {
        self.gateway.caught_up.add(tables, as_of);
    }

    /// Reads a password or key from the secrets folder. It is read again each time, so changing it needs no restart.
    pub async fn secret(&self, name: &str) -> Result<String, String> {
        let missing = |why: &dyn std::fmt::Display| format!("this gateway has no secret \"{name}\": {why}");
        let folder = self.secrets.as_ref().ok_or_else(|| missing(&"start it with --secrets"))?;
        let secret = tokio::fs::read_to_string(folder.join(name)).await.map_err(|error| missing(&error))?;
        Ok(secret.trim_end_matches(['\r', '\n']).to_owned())
    }

    /// Encodes slices for the store. This is CPU-heavy, so call it on the gateway's `cores`.
    fn pack(&self, id: TableId, table: &Table, operation: Operation, slices: Vec<Vec<ArrayRef>>) -> UnstoredWrite {
        pack(id, table, operation, slices, self.gateway.present())
    }

    /// Event times beyond this one are from the future.
    fn horizon(&self) -> Timestamp {
        self.gateway.present().horizon
    }

    /// Seals a batch. Returns `false`, having changed nothing, if another gateway has moved its producer's position.
    async fn seal(&self, upload: Upload) -> Result<bool> {
        match self.gateway.offer(upload).await? {
            Verdict::Applied(_) => Ok(true),
            Verdict::Duplicate(_) | Verdict::Gap { .. } => Ok(false),
            Verdict::Unknown => Err(Error::unavailable("a table has been dropped or changed")),
            Verdict::Stopped(_) => Err(Error::table_stopped("a table that it feeds is stopped")),
            Verdict::Conflict => Err(Error::unavailable("others keep writing the rows whose values its records keep")),
            Verdict::Compared(..) => unreachable!("a source's batch has no proof"),
            Verdict::TimeIsAhead => Err(Error::time_is_ahead()),
            Verdict::Overloaded | Verdict::TooManyProducers => Err(Error::overloaded("the cluster is too far behind")),
        }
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
