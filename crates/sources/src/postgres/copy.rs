//! Reads whole tables as they were at one known position of PostgreSQL's log.

use std::sync::Arc;

use freshet_formats::decode_values;
use freshet_plan::{Column, PostgresDatabase, Type};
use freshet_protocol::work::Operation;
use tokio_util::task::AbortOnDropHandle;

use super::changes::{Changes, HELD_BYTES_MAX, describe};
use super::connection::{CLOSED, Connection, LOCK_NOT_AVAILABLE, Row, lsn, name, sqlstate};
use super::inspect::Upstream;
use super::slot::Slot;
use super::staged::Staged;
use super::{Followed, Stop};
use crate::Context;

/// A transaction in PostgreSQL that sees exactly the transactions that committed before `position`.
pub(super) struct Snapshot {
    pub connection: Connection,
    pub position: u64,
}

impl Snapshot {
    /// Takes a snapshot. Only creating a slot pairs a snapshot with a position, so this creates a temporary one. That
    /// waits for all writing transactions to end, so none of them can have started before the publication had its
    /// tables.
    pub async fn take(context: &Context, database: &PostgresDatabase, slot: &Slot) -> Result<Snapshot, String> {
        let mut connection = Connection::open(context, database).await?;
        connection.run(&format!("SET application_name = '{}'", slot.copy_name())).await?;
        connection.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let name = format!("{}_{:08x}", slot.copy_name(), rand::random::<u32>());
        let create = format!("CREATE_REPLICATION_SLOT {name} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT");
        let [_, position] = connection.rows(&create).await?.pop().ok_or("the new slot has no position")?;
        // The snapshot outlives its slot, which PostgreSQL would end with the copy once `max_slot_wal_keep_size` is passed.
        connection.run(&format!("DROP_REPLICATION_SLOT {name}")).await?;
        Ok(Snapshot { connection, position: lsn(&position)? })
    }

    /// Stages the writes that replace all rows of these tables.
    pub async fn copy(mut self, context: Context, tables: Vec<(Arc<Followed>, Upstream)>) -> Result<Vec<Staged>, Stop> {
        let mut clears = Changes::default();
        for (followed, upstream) in &tables {
            if let Some(why) = &upstream.misfit {
                return Err(Stop::CopyFailed(followed.id, why.clone()));
            }
            self.lock(followed, upstream).await?;
            clears.clear(followed);
        }
        clears.stage(&context).await?;
        let mut writes = clears.staged;
        for (followed, upstream) in &tables {
            writes.extend(self.read(&context, followed, upstream).await?);
        }
        Ok(writes)
    }

    /// Locks a table, and checks that it has not been rewritten since the snapshot, in which it would then look empty,
    /// and that it has not lost a partition.
    async fn lock(&mut self, followed: &Followed, upstream: &Upstream) -> Result<(), Stop> {
        let Upstream { oid, .. } = upstream;
        match self.connection.run(&lock_statement(followed, upstream)).await {
            Err(why) if sqlstate(&why) == Some(LOCK_NOT_AVAILABLE) => return Err(Stop::CopyDisturbed(followed.id)),
            locked => locked.map_err(|why| failed(followed, why))?,
        }
        let rewritten = format!(
            "SELECT oid FROM pg_class WHERE (oid = {oid} OR oid IN (SELECT relid FROM pg_partition_tree({oid})))
             AND relfilenode <> pg_relation_filenode(oid)
             UNION (SELECT unnest({}) EXCEPT SELECT {oid} EXCEPT SELECT relid::oid FROM pg_partition_tree({oid}))",
            leaves(upstream)
        );
        if self.connection.rows::<1>(&rewritten).await?.is_empty() {
            Ok(())
        } else {
            Err(Stop::CopyDisturbed(followed.id))
        }
    }

    async fn read(
        &mut self,
        context: &Context,
        followed: &Arc<Followed>,
        upstream: &Upstream,
    ) -> Result<Vec<Staged>, Stop> {
        let value = |(index, column): (usize, &Column)| match column.ty {
            _ if let Some(of) = followed.table.spelled_by(index) => name(&followed.table.columns[of].name),
            _ if column.name.is_empty() => "NULL".to_owned(),
            _ if !upstream.types[&index].is_padded(column.ty) => name(&column.name),
            // The cast removes the padding.
            Type::Array(_) => format!("{}::text[]", name(&column.name)),
            _ => format!("{}::text", name(&column.name)),
        };
        let columns: Vec<_> = followed.table.columns.iter().enumerate().map(value).collect();
        // A query also reads the partitions that were attached after its snapshot.
        let (columns, relation, leaves) = (columns.join(", "), relation(followed, upstream), leaves(upstream));
        let filter = if upstream.is_partitioned { format!("WHERE tableoid = ANY ({leaves})") } else { String::new() };
        let query = format!("SELECT {columns} FROM {relation} {filter}");
        self.connection.start(&query).await?;
        let mut writes = Vec::new();
        let mut staging: Option<AbortOnDropHandle<Result<Vec<Staged>, Stop>>> = None;
        loop {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            while bytes < HELD_BYTES_MAX
                && let Some(row) = self.connection.next_row().await.map_err(|why| failed(followed, why))?
            {
                bytes += size_of::<Row>() + row.bytes();
                rows.push(row);
            }
            // One part is decoded and stored while the next is read.
            let next = stage(context.clone(), followed.clone(), upstream.clone(), rows);
            let next = AbortOnDropHandle::new(tokio::spawn(next));
            let is_last = bytes < HELD_BYTES_MAX;
            if let Some(previous) = staging.take() {
                writes.extend(previous.await.map_err(freshet_gateway::Error::internal)??);
            }
            if is_last {
                writes.extend(next.await.map_err(freshet_gateway::Error::internal)??);
                return Ok(writes);
            }
            staging = Some(next);
        }
    }
}

/// Waiting with other tables locked could end a migration in a deadlock. The next snapshot waits for that instead.
pub(super) fn lock_statement(followed: &Followed, upstream: &Upstream) -> String {
    format!("LOCK {} IN ACCESS SHARE MODE NOWAIT", relation(followed, upstream))
}

fn failed(followed: &Followed, mut why: String) -> Stop {
    const TERMINATED: &str = "57P01";
    if why == CLOSED || sqlstate(&why) == Some(TERMINATED) {
        why += ". The copy may have given way to a statement that waited for its lock, and will be tried again";
    }
    Stop::CopyFailed(followed.id, why)
}

/// The table as a copy must name it. The stream leaves out the rows of inheriting tables, so the copy must too. Both
/// include partitions.
fn relation(followed: &Followed, upstream: &Upstream) -> String {
    format!("{}{}", if upstream.is_partitioned { "" } else { "ONLY " }, followed.name_there)
}

/// The OIDs of the relations that hold the table's rows, as an SQL array.
fn leaves(upstream: &Upstream) -> String {
    let oids: Vec<_> = upstream.leaves.iter().map(u32::to_string).collect();
    format!("'{{{}}}'::oid[]", oids.join(","))
}

fn check(followed: &Followed, upstream: &Upstream, row: &Row) -> Result<(), String> {
    let mut values = row.values();
    for (index, Column { name, .. }) in followed.table.columns.iter().enumerate() {
        let value = values.next().ok_or_else(|| format!("column \"{name}\": a value is missing or is not UTF-8"))?;
        value.map(|text| upstream.admit(followed, index, text)).transpose()?;
    }
    values.next().map_or(Ok(()), |_| Err("the server sent a malformed row".to_owned()))
}

async fn stage(
    context: Context,
    followed: Arc<Followed>,
    upstream: Upstream,
    rows: Vec<Row>,
) -> Result<Vec<Staged>, Stop> {
    let shared = context.clone();
    let pack = move || {
        let Followed { id, table, .. } = &*followed;
        if let Err(why) = rows.iter().try_for_each(|row| check(&followed, &upstream, row)) {
            return Ok(Err(Stop::CopyFailed(*id, why)));
        }
        Ok(match decode_values(rows.iter().map(Row::values), table, Operation::Insert) {
            Ok(slices) => Ok(shared.pack(*id, table, Operation::Insert, slices)),
            Err(error) => Err(Stop::CopyFailed(*id, describe(error))),
        })
    };
    let write = context.gateway.cores.run(pack).await??;
    Ok(vec![Staged::new(&context, vec![write]).await?])
}
