//! Follows tables of PostgreSQL by logical replication (journal 0270).
//!
//! All tables that follow one database share a publication and a replication slot, which is one producer. A batch
//! holds whole transactions, over all tables, and sets the position in PostgreSQL's write-ahead log (LSN) as a mark.
//!
//! - The tables that have been copied hold what the database held at the sealed position, unless they are held.
//! - Only a sealed position is confirmed to the slot, so PostgreSQL keeps all that another gateway needs to take over.
//! - Whatever the stream can't express is mended by copying the table again: a new column, a rewritten table, a value
//!   that does not fit. A copy replaces the table's rows in one epoch.
//! - If that copy fails on a value, the table is *held* where it is, and the others go on. A table that shares a later
//!   transaction with a held one is held too, so no transaction shows in part. All held tables are copied together, and
//!   no other table is copied without them (journal 2561).
//! - PostgreSQL gives a slot to one connection at a time, which elects the gateway that does the work.

mod admit;
mod changes;
mod connection;
mod copy;
mod describe;
mod fit;
mod follower;
mod given;
mod guard;
mod inspect;
mod publication;
mod sealed;
mod server;
mod session;
mod slot;
mod staged;
mod stream;
mod tls;
pub(super) mod values;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::Planner;
use freshet_plan::{Catalog, Declared, PostgresDatabase, Table};
use freshet_protocol::TableId;
use tokio::time::{Instant, sleep};

pub(super) use self::admit::admit;
use self::connection::Connection;
pub use self::connection::connect;
pub(super) use self::describe::describe;
pub(super) use self::guard::Guard;
use self::slot::Slot;
use super::{Context, Source};

/// The pause between attempts, and the longest between inspections of the tables' definitions in PostgreSQL.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long to try to drop a slot from which nothing was ever read. Most likely its address was wrong.
const UNREAD_SLOT_PATIENCE: Duration = Duration::from_secs(60);

/// A database and the tables that follow it.
#[derive(Clone, PartialEq)]
pub(super) struct Database {
    /// How to connect, as the oldest of the tables specifies it.
    address: PostgresDatabase,
    /// As in [`freshet_plan::PostgresSource`].
    publication: Option<String>,
    tables: BTreeMap<TableId, Arc<Followed>>,
}

/// A Freshet table, and the PostgreSQL table that it follows.
#[derive(Clone, PartialEq)]
struct Followed {
    id: TableId,
    table: Table,
    /// The table's name in PostgreSQL, quoted and with its schema.
    name_there: String,
    /// The labels by which each of its enums is ordered here, by the column's position.
    labels: BTreeMap<usize, Vec<String>>,
}

/// As [`Followed::labels`]. There are none if the catalog lacks the table.
fn labels_of(catalog: &Catalog, id: TableId) -> BTreeMap<usize, Vec<String>> {
    let labels = |(at, declared): (&usize, &Declared)| match declared {
        Declared::Enum(hash) => Some((*at, catalog.enums.get(hash)?.clone())),
        _ => None,
    };
    catalog.tables.get(&id).into_iter().flat_map(|table| &table.declared).filter_map(labels).collect()
}

impl Followed {
    fn key(&self) -> &[usize] {
        self.table.key.as_deref().expect("a table that follows PostgreSQL has a key")
    }

    fn problem(&self, why: &str) -> String {
        format!("table \"{}\" can't follow {} of PostgreSQL: {why}", self.table.name, self.name_there)
    }
}

/// Why following has been interrupted.
#[derive(Debug)]
enum Stop {
    /// Nothing is wrong, but what was read is out of date. Start again from the sealed position.
    Restart,
    /// Freshet's own cluster has refused a batch, or has not answered.
    ClusterTrouble,
    /// This table was locked or rewritten in PostgreSQL just as its copy began.
    CopyDisturbed(TableId),
    /// The stream has a change of this table that can't be applied, so the table must be copied again.
    Unusable(TableId, String),
    /// This table can't be copied as it is.
    CopyFailed(TableId, String),
    /// A transaction changes this table and one that is held, so this one must be held too.
    Entangled(TableId),
    /// The cluster has stopped one of the tables, and refuses every batch until that is resumed or dropped.
    TableStopped,
    /// The database can't be followed, for this reason.
    Problem(String),
    /// The same, and it lasts until somebody mends it, while PostgreSQL's log grows.
    Stuck(String),
}

impl From<String> for Stop {
    fn from(problem: String) -> Stop {
        Stop::Problem(problem)
    }
}

/// The status already shows trouble in Freshet's own cluster, so that only causes a restart. But it does not show that
/// a stopped table, or one row that the wrong time would expire, holds up the others.
impl From<freshet_gateway::Error> for Stop {
    fn from(error: freshet_gateway::Error) -> Stop {
        if error.code == "table_stopped" {
            return Stop::TableStopped;
        } else if error.code == "time_is_ahead" {
            return Stop::Stuck(error.message);
        }
        tracing::info!(%error, "following PostgreSQL again from the sealed position");
        Stop::ClusterTrouble
    }
}

impl Source for Database {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Database> {
        let mut databases = BTreeMap::new();
        for &id in catalog.sources.keys() {
            let Some(source) = catalog.followed(id) else { continue };
            let name_there = format!("{}.{}", connection::name(&source.schema), connection::name(&source.table));
            let database = databases.entry(source.database.slot).or_insert_with(|| Database {
                address: source.database.clone(),
                publication: source.publication.clone(),
                tables: BTreeMap::new(),
            });
            let (table, labels) = (catalog.tables[&id].clone(), labels_of(catalog, id));
            database.tables.insert(id, Followed { id, table, name_there, labels }.into());
        }
        databases
    }

    async fn run(self, context: Context) {
        let slot = Slot::of(&context, &self.address);
        follower::Follower::new(context, self, slot).run().await;
    }
}

/// The slot and the publication of a database that no table follows any more. They are to be dropped.
#[derive(Clone, PartialEq)]
pub(super) struct UnusedSlot(PostgresDatabase);

impl Source for UnusedSlot {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, UnusedSlot> {
        catalog.unused_slots.iter().map(|database| (database.slot, UnusedSlot(database.clone()))).collect()
    }

    async fn run(self, context: Context) {
        let (slot, began) = (Slot::of(&context, &self.0), Instant::now());
        while let Err(why) = async { slot.remove(&mut Connection::open(&context, &self.0).await?).await }.await {
            match context.gateway.position(&slot.producer).await {
                Ok(0) if began.elapsed() > UNREAD_SLOT_PATIENCE => break,
                Ok(1..) if began.elapsed() > stream::SENDER_TIMEOUT => context.report(vec![format!(
                    "the unused replication slot {} can't be dropped, and keeps PostgreSQL's log from shrinking: {why}",
                    slot.name
                )]),
                _ => {}
            }
            sleep(RETRY_INTERVAL).await;
        }
        let number = self.0.slot;
        let forget = move |catalog: &mut Catalog| {
            Ok(catalog.unused_slots.extract_if(.., |database| database.slot == number).count() > 0)
        };
        if let Err(error) = context.gateway.change_catalog(Planner::Own, forget).await {
            tracing::info!(%error, slot = slot.name, "the dropped slot is still in the catalog");
        }
    }
}
