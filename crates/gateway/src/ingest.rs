//! A batch's way from bytes to its acknowledgement.
//!
//! It is admitted before it is read, so the uplink's buffer bounds all batches in the gateway. It is validated whole
//! before any of it is stored, and acknowledged only on the coordinator's verdict.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use bytes::Bytes;
use freshet_delivery::Version;
use freshet_formats::Format;
use freshet_limits::supervise;
use freshet_plan::{Catalog, Relation, Table};
use freshet_protocol::gateway::{Batch, Keys, Read, Sequence, Verdict, Write, WriterId, WrittenKeys};
use freshet_protocol::replay::{Comparison, Likeness, Proof};
use freshet_protocol::work::Operation;
use freshet_protocol::{CatalogVersion, Epoch, TableId};
use freshet_rows::{Codec, key_hash};
use freshet_uplink::{Room, Unanswered, UnstoredWrite, Upload};

use crate::error::OUTCOME_UNKNOWN;
use crate::slices::encode_slices;
use crate::turns::Turn;
use crate::{Error, EventTimes, Gateway, Grant, Kind, Present, Result};

/// An event time further ahead than this is from a wrong clock, or from another time zone. A nearer one moves the
/// watermark as far as the epoch's own time would.
pub const FUTURE_MAX: Duration = Duration::from_secs(60);
/// While a batch is decoded it may allocate this many times its room, beside its body.
pub(crate) const WORKING_FACTOR: usize = 2;
/// The code for a batch that was read for a table which has since been altered, truncated or made anew. Nothing was applied.
pub(crate) const TABLE_CHANGED: &str = "table_changed";
/// How often such a batch is read again before its client is asked to send it again.
const REREADS_MAX: usize = 3;
/// A batch of more rows does not list its keys to the coordinator, and counts as a write to all keys of its table.
const LISTED_KEYS_MAX: usize = 256;
/// The same for the rows of a statement or a transaction. Beyond it, other transactions under `REPEATABLE READ` may fail.
pub(crate) const STATEMENT_KEYS_MAX: usize = 16 * 1024;

/// Where a batch goes, and as what.
#[derive(Clone, Debug)]
pub struct Destination {
    pub table: String,
    pub operation: Operation,
    /// Without one, a batch that is sent twice counts twice.
    pub sequence: Option<Sequence>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Acknowledgement {
    pub epoch: Epoch,
    pub rows: u64,
    /// Those of the rows that were behind the table's watermark. For a duplicate it is 0.
    pub late_rows: u64,
    /// For a batch with a proof. Unless that is new, nothing was applied, and the epoch is that of the producer's newest batch.
    pub(crate) comparison: Option<Comparison>,
}

/// Leave to bring one batch into the gateway.
pub struct Admission {
    gateway: Gateway,
    destination: Destination,
    /// Whose share of the buffer it takes, if it has no producer.
    client: String,
    grant: Grant,
    version: Arc<Version>,
    table: TableId,
    room: Room,
    turn: Option<Turn>,
    /// What the rows depend on, if a statement computed them from those that they replace.
    pub(crate) read: Option<Read>,
    pub(crate) writer: Option<WriterId>,
    /// As [`Batch::arrived`].
    pub(crate) arrived: Option<Epoch>,
    /// As [`Batch::marks`].
    pub(crate) marks: Vec<(Arc<str>, u64)>,
    /// A batch with a sequence must have one.
    pub(crate) proof: Option<Proof>,
}

impl Gateway {
    /// Waits for room for a batch of about this size. `client` is whose share it takes, if it has no producer.
    pub async fn admit(
        &self,
        destination: Destination,
        grant: &Grant,
        client: &str,
        bytes: usize,
    ) -> Result<Admission> {
        let arrived = self.uplink.cluster().sealed_epoch();
        let turn = destination.sequence.as_ref().map(|sequence| self.turns.take(sequence));
        let mut version = self.delivery.catalogs().newest().await?;
        if destination.find(&version).is_err() {
            version = self.delivery.catalogs().certain().await?;
        }
        let table = destination.find(&version)?;
        let producer =
            destination.sequence.as_ref().map_or_else(|| client.into(), |sequence| sequence.producer.clone());
        let room = self.uplink.admit(producer, bytes).await?;
        Ok(Admission {
            gateway: self.clone(),
            destination,
            client: client.into(),
            grant: grant.clone(),
            version,
            table,
            room,
            turn,
            read: None,
            writer: None,
            arrived,
            marks: Vec::new(),
            proof: None,
        })
    }

    /// What is stored under a number, compared with the proof if there is one. `None` if the number is unused.
    pub(crate) async fn stored_under(
        &self,
        sequence: &Sequence,
        proof: Option<Proof>,
    ) -> Result<Option<Acknowledgement>> {
        let room = self.uplink.admit(sequence.producer.clone(), 0).await?;
        // No batch can start at 0, so this one is never applied. It is judged after any attempt that is still waiting.
        let batch = Batch { sequence: Some(Sequence { first: 0, ..sequence.clone() }), proof, ..Batch::default() };
        let (epoch, comparison) =
            match self.uplink.ingest(Upload { batch, writes: Vec::new() }, room).await.map_err(unanswered)? {
                Verdict::Duplicate(epoch) => (epoch, None),
                Verdict::Compared(epoch, comparison) => (epoch, Some(comparison)),
                Verdict::Gap { .. } => return Ok(None),
                _ => return Err(Error::overloaded("the cluster is too far behind for more input")),
            };
        Ok(Some(Acknowledgement { epoch, rows: 0, late_rows: 0, comparison }))
    }
}

impl Destination {
    fn find(&self, version: &Version) -> Result<TableId> {
        let name = &self.table;
        let Some(Relation::Table(id)) = version.find(name) else {
            return Err(Error::new(Kind::NotFound, "undefined_table", format!("there is no table \"{name}\"")));
        };
        check_target(&version.catalog, id, self.operation).map(|()| id)
    }
}

/// Fails if clients can't do this to the table.
pub(crate) fn check_target(catalog: &Catalog, id: TableId, operation: Operation) -> Result<()> {
    let name = &catalog.tables[&id].name;
    if operation == Operation::Delete && catalog.tables[&id].key.is_none() {
        let message = format!("\"{name}\" is append-only, so rows can't be deleted from it");
        return Err(Error::new(Kind::Invalid, "wrong_object_type", message).hint("Give the table a PRIMARY KEY."));
    }
    if catalog.followed(id).is_some() {
        let message = format!("\"{name}\" follows a table of PostgreSQL, so it takes no other writes");
        return Err(Error::new(Kind::Invalid, "wrong_object_type", message).hint("Write to the table there."));
    }
    Ok(())
}

impl Admission {
    pub fn table(&self) -> (TableId, &Table) {
        (self.table, &self.version.catalog.tables[&self.table])
    }

    /// For a batch that turns out larger than was said.
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        Ok(self.room.grow_to(bytes)?)
    }

    /// Decodes a batch and ingests it. If its table changes meanwhile, it is decoded again for the table as it is then.
    /// [`freshet_formats::decode_with_defaults`] explains the `defaults`, and the warning that comes with the result.
    pub async fn ingest(
        mut self,
        format: Format,
        body: Bytes,
        defaults: Vec<(String, Option<String>)>,
    ) -> Result<(Acknowledgement, Option<String>)> {
        let (gateway, destination, client) = (self.gateway.clone(), self.destination.clone(), self.client.clone());
        let (arrived, grant, marks, proof) = (self.arrived, self.grant.clone(), self.marks.clone(), self.proof);
        for _ in 0..REREADS_MAX {
            match self.ingest_once(format, body.clone(), defaults.clone()).await {
                Err(error) if error.code == TABLE_CHANGED => {}
                outcome => return outcome,
            }
            self = Admission {
                arrived,
                marks: marks.clone(),
                proof,
                ..gateway.admit(destination.clone(), &grant, &client, body.len()).await?
            };
        }
        self.ingest_once(format, body, defaults).await
    }

    async fn ingest_once(
        self,
        format: Format,
        body: Bytes,
        defaults: Vec<(String, Option<String>)>,
    ) -> Result<(Acknowledgement, Option<String>)> {
        let operation = (self.destination.operation, self.gateway.stamp().await?);
        let (warn, mut warning) = tokio::sync::oneshot::channel();
        let ingested = self.ingest_each(move |table, take| {
            warn.send(freshet_formats::decode_with_defaults(format, &body, &defaults, table, operation, take)?).ok();
            Ok(())
        });
        Ok((ingested.await?, warning.try_recv().ok().flatten()))
    }

    /// Ingests the slices that `decode` makes, each with all of the table's columns. It runs off the I/O threads.
    pub async fn ingest_with(
        self,
        decode: impl FnOnce(&Table) -> Result<Vec<Vec<ArrayRef>>> + Send + 'static,
    ) -> Result<Acknowledgement> {
        self.ingest_each(move |table, take| decode(table).map(|slices| slices.into_iter().for_each(take))).await
    }

    /// As [`Admission::ingest_with`], but each slice is encoded as soon as `decode` hands it over.
    pub async fn ingest_each(
        self,
        decode: impl FnOnce(&Table, &mut dyn FnMut(Vec<ArrayRef>)) -> Result<()> + Send + 'static,
    ) -> Result<Acknowledgement> {
        let (version, destination, id) = (self.version.clone(), self.destination.clone(), self.table);
        let present = self.gateway.present();
        let tried = (id, self.table().1.alterations.version);
        let (read, writer, arrived, marks) = (self.read, self.writer, self.arrived, self.marks);
        let proof = self.proof;
        let prepare = move || {
            let table = &version.catalog.tables[&id];
            let mut write = pack(id, table, destination.operation, Vec::new(), present);
            let (mut keys, mut times) = (Keys::Hashes(Vec::new()), EventTimes::default());
            decode(table, &mut |columns| {
                add_keys(
                    &mut keys,
                    table,
                    &columns,
                    if writer.is_some() { STATEMENT_KEYS_MAX } else { LISTED_KEYS_MAX },
                );
                times.add(table, &columns);
                write.slices.extend(encode_slices(&columns));
            })?;
            write.event_times = times.bounds(present);
            let keys = vec![WrittenKeys { table: id, keys, is_checked: read.is_some() }];
            let batch =
                Batch { sequence: destination.sequence, proof, marks, keys, read, writer, arrived, ..Batch::default() };
            Ok((Upload { batch, writes: vec![write] }, times))
        };
        let (upload, times, room) = match self.gateway.cores.run(move || within_room(self.room, prepare)).await {
            Ok(prepared) => prepared,
            Err(error) => return Err(self.gateway.unless_replaced(&self.destination, tried, error).await),
        };
        let rows = upload.rows();
        // The data may have been long in coming. If a policy is newer than this catalog, the coordinator refuses the batch.
        self.grant.may_ingest(&self.destination.table)?;
        if read.is_none() && rows > 0 && self.grant.is_confined(&self.version.catalog, id)? {
            return Err(self
                .gateway
                .unless_replaced(&self.destination, tried, blind_batch(&self.destination.table))
                .await);
        }

        if let Some(turn) = &self.turn {
            turn.come().await;
        }
        let verdict = self.gateway.uplink.ingest(upload, room);
        drop(self.turn);
        match verdict.await.map_err(unanswered)? {
            Verdict::Applied(epoch) => {
                let late_rows = self.gateway.count_late_rows(id, &times, epoch);
                Ok(Acknowledgement { epoch, rows, late_rows, comparison: None })
            }
            Verdict::Compared(epoch, found) => {
                let late_rows = match &self.destination.sequence {
                    Some(it) if found.likeness != Likeness::New => self.gateway.recount_late_rows(it, &times),
                    _ => self.gateway.count_late_rows(id, &times, epoch),
                };
                Ok(Acknowledgement { epoch, rows, late_rows, comparison: Some(found) })
            }
            Verdict::Duplicate(_) => unreachable!("a numbered batch has a proof"),
            Verdict::Gap { expected } => {
                let message = format!("the batch skips ahead: the producer's next seq is {expected}");
                Err(Error::new(Kind::OutOfSequence { expected }, "out_of_sequence", message))
            }
            Verdict::Unknown => {
                let gone = Error::new(
                    Kind::NotFound,
                    "undefined_table",
                    format!("\"{}\" was dropped", self.destination.table),
                );
                Err(self.gateway.unless_replaced(&self.destination, tried, gone).await)
            }
            Verdict::Stopped(_) => Err(Error::table_stopped(format!("\"{}\" is stopped", self.destination.table))),
            Verdict::Overloaded => Err(Error::overloaded("the cluster is too far behind for more input")),
            Verdict::TimeIsAhead => Err(Error::time_is_ahead()),
            Verdict::TooManyProducers => {
                Err(Error::new(Kind::Forbidden, "too_many_producers", "the token has used up its producer names")
                    .hint("Go on under a name that it has used, or ask for a token with another name."))
            }
            Verdict::Conflict => Err(Error::conflict("could not serialize access due to concurrent update")),
        }
    }
}

impl Gateway {
    /// The error, unless it came of a table that has changed. `tried` is its id and its last alteration, as we knew them.
    async fn unless_replaced(
        &self,
        destination: &Destination,
        tried: (TableId, CatalogVersion),
        error: Error,
    ) -> Error {
        // A batch that was refused for its table may have been meant for a newer one, so not knowing is no final answer.
        let version = match self.delivery.catalogs().certain().await {
            Ok(version) => version,
            Err(why) if error.kind == Kind::NotFound => return why.into(),
            Err(_) => return error,
        };
        match destination.find(&version).map(|id| (id, version.catalog.tables[&id].alterations.version)) {
            Ok(present) if present != tried => table_changed(&destination.table),
            _ => error,
        }
    }
}

fn unanswered(why: Unanswered) -> Error {
    let error = Error::from(why).hint("Send the batch again with the same seq, to any gateway.");
    if why == Unanswered::Unknown { Error { sqlstate: OUTCOME_UNKNOWN, ..error } } else { error }
}

fn blind_batch(table: &str) -> Error {
    Error::new(
        Kind::Forbidden,
        "forbidden",
        format!("a batch could change rows of \"{table}\" that a policy hides from this token"),
    )
    .hint("Use INSERT, COPY or DELETE, which keep to its rows, or a producer's token, which may not read the table.")
}

pub(crate) fn table_changed(name: &str) -> Error {
    Error::new(Kind::Unavailable, TABLE_CHANGED, format!("\"{name}\" has just been changed"))
        .hint("Nothing was applied. Send the rows again.")
}

/// The key of each row of a keyed table, as bytes that are equal if the keys are.
pub fn encode_keys(table: &Table, columns: &[ArrayRef]) -> freshet_rows::Rows {
    let key = table.key.iter().flatten();
    let (types, key): (Vec<_>, Vec<_>) = key.map(|at| (table.columns[*at].ty, columns[*at].clone())).unzip();
    Codec::keys(&types).encode(&key, columns[0].len())
}

/// An encoded key, as [`Keys::Hashes`] lists it.
pub fn hash_key(key: &[u8]) -> u32 {
    key_hash(key) as u32
}

/// The keys of these slices, as the coordinator is told them.
pub(crate) fn summarize_keys(table: &Table, slices: &[Vec<ArrayRef>]) -> Keys {
    let mut keys = Keys::Hashes(Vec::new());
    slices.iter().for_each(|columns| add_keys(&mut keys, table, columns, STATEMENT_KEYS_MAX));
    keys
}

pub(crate) fn add_keys(keys: &mut Keys, table: &Table, columns: &[ArrayRef], listed_max: usize) {
    match keys {
        Keys::Hashes(hashes) if table.key.is_some() && hashes.len() + columns[0].len() <= listed_max => {
            hashes.extend(encode_keys(table, columns).iter().map(hash_key));
            hashes.sort_unstable();
        }
        _ => *keys = Keys::Any,
    }
}

/// Prepares a batch, and has its room grow with what that allocates. A small body can stand for a huge batch.
fn within_room<T>(room: Room, prepare: impl FnOnce() -> Result<(Upload, T)>) -> Result<(Upload, T, Room)> {
    let room = Rc::new(RefCell::new(room));
    let supervised = room.clone();
    let (upload, more) = supervise(move |held| grow(&mut supervised.borrow_mut(), held / WORKING_FACTOR), prepare)??;
    let mut room = Rc::into_inner(room).expect("the supervisor is gone").into_inner();
    grow(&mut room, upload.bytes())?;
    Ok((upload, more, room))
}

fn grow(room: &mut Room, bytes: usize) -> Result<()> {
    room.grow_to(bytes).map_err(|full| {
        if bytes <= room.bytes_max() {
            return full.into();
        }
        Error::new(Kind::TooLarge, "too_large", "the batch is too large for this gateway's memory once it is decoded")
            .hint("Nothing was applied. Send it in smaller parts.")
    })
}

/// Encodes slices for the store.
pub fn pack(
    id: TableId,
    table: &Table,
    operation: Operation,
    pieces: Vec<Vec<ArrayRef>>,
    present: Present,
) -> UnstoredWrite {
    let mut times = EventTimes::default();
    pieces.iter().for_each(|columns| times.add(table, columns));
    let slices = pieces.iter().flat_map(|columns| encode_slices(columns)).collect();
    Write { table: id, altered: table.alterations.version, operation, event_times: times.bounds(present), slices }
}
