//! A keyed table: a map from each key to its row. It turns writes into changes.
//!
//! Of a step's writes to one key only the outcome counts, and one that changes nothing emits nothing. If the table
//! has a version column, that outcome is as if each write in turn had been compared with the row before it.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use freshet_operators::{Context, Emit, Operator, Outbox, OverBudget, Record};
use freshet_plan::Type;
use freshet_protocol::work::{Input, Operation};
use freshet_protocol::{Epoch, ViewId, Vnode};
use freshet_rows::{
    BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Changes, Codec, VersionColumn, key_hash, varint, vnode_of_hash,
};
use freshet_state::{Key, PREFETCH_KEYS, Tables, Update};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::bag::Placer;
use crate::history::History;

/// How many of a batch's keys the sender remembers. It only has to catch the hot ones.
const RECENT_KEYS: usize = 1024;

/// The low bits of a stamp say what kind of write it is, and the others its position in the epoch.
const KIND_BITS: u32 = 2;
const INSERT: u64 = 0;
const DELETE: u64 = 1;
const UPDATE: u64 = 2;
const CLEAR: u64 = 3;

/// The table's input is not a change but writes, and where a change has counts they have stamps. An
/// [`Operation::Update`] has one more column, at the end, with the bits of the columns that it keeps.
pub fn writes(input: &Input, mut columns: Vec<ArrayRef>) -> Batch {
    let kind = match input.operation {
        Operation::Insert => INSERT,
        Operation::Delete => DELETE,
        Operation::Update { kept } => {
            columns.push(Arc::new(Int64Array::from_value(kept as i64, input.slice.rows as usize)));
            UPDATE
        }
        Operation::Clear => CLEAR,
    };
    let stamps = (0..input.slice.rows).map(|row| ((input.position + u64::from(row)) << KIND_BITS | kind) as i64);
    Batch::new(columns, stamps.collect::<Vec<_>>())
}

fn kind(stamp: u64) -> u64 {
    stamp & ((1 << KIND_BITS) - 1)
}

pub struct KeyedTable {
    placer: Placer,
    codec: Codec,
    /// Each of one column, to take a row apart.
    column_codecs: Vec<Codec>,
    version: Option<VersionColumn>,
}

impl KeyedTable {
    pub fn new(types: &[Type], key: &[usize], version: Option<VersionColumn>) -> Self {
        let column_codecs = types.chunks(1).map(Codec::rows).collect();
        Self {
            placer: Placer::new(types, Some(key), freshet_plan::Placement::BY_HASH),
            codec: Codec::rows(types),
            column_codecs,
            version,
        }
    }

    /// Whether the `old` row has a greater version than the `new` one.
    fn is_stale(&self, new: Option<&[u8]>, old: Option<&[u8]>) -> bool {
        self.version.as_ref().is_some_and(|version| new.zip(old).is_some_and(|(new, old)| version.is_stale(new, old)))
    }

    /// The row that an update makes of `old`. Without an old row, the kept columns are as the update has them: NULL.
    fn updated(&self, old: Option<&[u8]>, mut update: &[u8]) -> Vec<u8> {
        let kept = varint::take(&mut update).expect("an update says what it keeps");
        let Some(mut old) = old else { return update.to_vec() };
        let mut row = Vec::with_capacity(old.len());
        for (column, codec) in self.column_codecs.iter().enumerate() {
            let (old_value, new_value);
            (old_value, old) = codec.split(old);
            (new_value, update) = codec.split(update);
            row.extend_from_slice(if column < 64 && kept >> column & 1 == 1 { old_value } else { new_value });
        }
        row
    }

    /// Applies writes of which one clears the table, in as many vnodes as there is fuel for.
    fn clear(&self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        records.sort_unstable_by_key(|record| record.vnode);
        let (mut fuel, mut taken) = (out.fuel(), 0);
        for of_vnode in records.chunk_by(|a, b| a.vnode == b.vnode) {
            if fuel.is_empty() {
                of_vnode.iter().for_each(|record| out.defer(record.vnode, &[record.bytes]));
            } else {
                fuel.burn(0, context.tables.map(0).size(of_vnode[0].vnode));
                taken += of_vnode.len();
            }
        }
        self.replay(context, &records[..taken], out)
    }

    /// Applies writes in which order matters, because some are updates or clear the table. It is slower than
    /// [`last_writes`], since it sorts them.
    fn replay(&self, context: &Context, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (clears, mut writes): (Vec<_>, Vec<_>) =
            records.iter().map(Write::read).partition(|write| kind(write.stamp) == CLEAR);
        let cleared_at = clears.iter().map(|clear| clear.stamp).max();
        writes.retain(|write| Some(write.stamp) > cleared_at);
        writes.sort_unstable_by_key(|write| (write.key.bytes(), write.stamp));

        let (mut changes, mut pending) = (Changes::default(), 0);
        let mut change = |old: Option<&[u8]>, new: Option<&[u8]>| {
            for (row, count) in [(old, -1), (new, 1)] {
                if let Some(row) = row {
                    changes.push(row, count);
                }
            }
            pending += 2;
            if pending >= BATCH_ROWS_MAX || changes.as_bytes().len() >= BATCH_BYTES_MAX {
                pending = 0;
                return out.emit(0, std::mem::take(&mut changes).to_batch(&self.codec));
            }
            Ok(())
        };
        for vnode in clears.iter().map(|clear| clear.vnode).collect::<BTreeSet<_>>() {
            let mut rows = context.tables.map(0);
            let is_rewritten = |key: &[u8]| writes.binary_search_by_key(&key, |write| write.key.bytes()).is_ok();
            let gone = rows.scan(vnode).filter(|(key, _)| !is_rewritten(key));
            for (key, row) in gone.map(|(key, row)| (key.to_vec(), row.to_vec())).collect::<Vec<_>>() {
                rows.remove(Key::new(vnode, &key));
                change(Some(&row), None)?;
            }
        }
        for writes in writes.chunk_by(|a, b| a.key == b.key) {
            let key = writes[0].key;
            let mut rows = context.tables.map(0);
            let old = rows.get(key).map(<[u8]>::to_vec);
            let mut new = if cleared_at.is_some() { None } else { old.clone() };
            for write in writes {
                let written = match kind(write.stamp) {
                    INSERT => Some(write.row.to_vec()),
                    UPDATE => Some(self.updated(new.as_deref(), write.row)),
                    _ => None,
                };
                if !self.is_stale(written.as_deref(), new.as_deref()) {
                    new = written;
                }
            }
            if old != new {
                match &new {
                    Some(row) => rows.put(key, row),
                    None => rows.remove(key),
                }
                change(old.as_deref(), new.as_deref())?;
            }
        }
        out.emit(0, changes.to_batch(&self.codec))
    }
}

/// As a record: the stamp, the key's length, the key, the kept columns if it is an update, and the row if it has one.
struct Write<'a> {
    stamp: u64,
    vnode: Vnode,
    key: Key<'a>,
    row: &'a [u8],
    record: &'a [u8],
}

impl<'a> Write<'a> {
    fn read(&Record { vnode, mut bytes }: &Record<'a>) -> Self {
        let record = bytes;
        let stamp = varint::take(&mut bytes).expect("a write has a stamp");
        let key = varint::take_bytes(&mut bytes).expect("a write has a key");
        Self { stamp, vnode, key: Key::new(vnode, key), row: bytes, record }
    }
}

fn is_delete(stamp: u64) -> bool {
    kind(stamp) == DELETE
}

/// Each key's write that counts. With a `version`, all writes must be inserts.
fn last_writes<'a>(records: &[Record<'a>], version: Option<&VersionColumn>) -> Vec<Write<'a>> {
    let rank = |write: &Write<'a>| (version.map(|version| version.of_row(write.row)), write.stamp);
    let mut writes: Vec<Write> = Vec::with_capacity(records.len());
    let mut positions = HashTable::<u32>::with_capacity(records.len());
    for write in records.iter().map(Write::read) {
        let same = |at: &u32| writes[*at as usize].key == write.key;
        match positions.entry(key_hash(write.key.bytes()), same, |_| unreachable!("there is room for all")) {
            Entry::Occupied(at) if rank(&writes[*at.get() as usize]) < rank(&write) => {
                writes[*at.get() as usize] = write
            }
            Entry::Occupied(_) => {}
            Entry::Vacant(vacant) => {
                vacant.insert(writes.len() as u32);
                writes.push(write);
            }
        }
    }
    writes
}

impl Operator for KeyedTable {
    fn push(&mut self, _input: usize, writes: &Batch, outbox: &mut Outbox) {
        let (mut recent, mut head) = ([None; RECENT_KEYS], Vec::new());
        if let Some(&stamp) = writes.counts.first().filter(|stamp| kind(**stamp as u64) == CLEAR) {
            varint::put(&mut head, stamp as u64);
            varint::put_bytes(&mut head, &[]);
            for vnode in 0..Vnode::SHARED.0 {
                outbox.send(Vnode(vnode), &[&head]);
            }
            return;
        }
        let (columns, kept) = writes.columns.split_at(self.column_codecs.len());
        let (keys, rows) = (self.placer.keys(writes), self.codec.encode(columns, writes.len()));
        // Stamps rise within a batch, so going backwards a key's first write is the one that counts.
        for index in (0..writes.len()).rev() {
            let (key, stamp) = (keys.get(index), writes.counts[index] as u64);
            let hash = key_hash(key);
            let later = recent[hash as usize % RECENT_KEYS].replace((hash as u32, index as u32));
            let is_later = |(tag, later)| tag == hash as u32 && keys.get(later as usize) == key;
            if self.version.is_none() && later.is_some_and(is_later) {
                continue;
            }
            head.clear();
            varint::put(&mut head, stamp);
            varint::put_bytes(&mut head, key);
            if let [kept] = kept {
                varint::put(&mut head, kept.as_primitive::<Int64Type>().value(index) as u64);
            }
            outbox.send(vnode_of_hash(hash), &[&head, if is_delete(stamp) { &[] } else { rows.get(index) }]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        // A stamp is a varint with its low bits first, so a record's first byte tells its kind.
        match records.iter().map(|record| kind(record.bytes[0].into())).max() {
            Some(CLEAR) => return self.clear(context, records, out),
            Some(UPDATE) => return self.replay(context, records, out),
            // A delete forgets the version, so it matters which writes came before it.
            Some(DELETE) if self.version.is_some() => return self.replay(context, records, out),
            _ => {}
        }
        let (mut keys, keys_at_once) = (Vec::new(), context.tables.map(0).prefetch_keys());
        for mut rest in last_writes(records, self.version.as_ref()).chunks(BATCH_ROWS_MAX / 2) {
            let (mut changes, mut len) = (Changes::default(), PREFETCH_KEYS);
            while !rest.is_empty() && out.has_fuel() {
                let (writes, mut old_bytes) = (rest.split_off(..len.min(rest.len())).expect("there are so many"), 1);
                keys.clear();
                keys.extend(writes.iter().map(|write| write.key));
                // It is open for a few keys at a time, so that lookups on another thread get their turn.
                let mut rows = context.tables.map(0);
                rows.prefetch(&keys);
                for write in writes {
                    let new = Some(write.row).filter(|_| !is_delete(write.stamp));
                    rows.update(write.key, |old, stored| {
                        old_bytes += old.map_or(0, <[u8]>::len);
                        if old == new || self.is_stale(new, old) {
                            return Update::Keep;
                        }
                        old.inspect(|old| changes.push(old, -1));
                        let Some(new) = new else { return Update::Remove };
                        changes.push(new, 1);
                        stored.extend_from_slice(new);
                        Update::Put
                    });
                    if changes.as_bytes().len() >= BATCH_BYTES_MAX {
                        out.emit(0, std::mem::take(&mut changes).to_batch(&self.codec))?;
                    }
                }
                // The rows that are fetched from disk stay in memory, so few are fetched at once if they are wide.
                len = (writes.len() * BATCH_BYTES_MAX / old_bytes).clamp(1, keys_at_once);
            }
            out.emit(0, changes.to_batch(&self.codec))?;
            for write in rest {
                out.defer(write.vnode, &[write.record]);
            }
        }
        Ok(())
    }
}

/// Copies the changes of the epoch that the table has just received from its journal, for live queries to follow.
pub fn record_changes(tables: Tables, name: ViewId, epoch: Epoch, history: &mut History) {
    let (rows, mut changes) = (tables.map(0), Vec::new());
    rows.changes_after(Epoch(epoch.0 - 1), |vnode, _, old, new| {
        changes.extend(old.map(|row| (vnode, row, -1)));
        changes.extend(new.map(|row| (vnode, row, 1)));
    });
    history.record_unless_too_large(name, epoch, &changes);
}

#[cfg(test)]
mod tests {
    use freshet_operators::{Errors, Watermarks};
    use freshet_plan::{NodeId, Value};
    use freshet_protocol::{Epoch, Timestamp};
    use freshet_state::State;

    use super::*;

    /// Notes the most bytes of text in one batch.
    struct Widest(usize);

    impl Errors for Widest {
        fn error(&mut self, _: Option<u32>, error: &freshet_scalar::Error, _: i64) {
            panic!("{error}");
        }
    }

    impl Emit for Widest {
        fn emit(&mut self, _: u32, batch: Batch) -> Result<(), OverBudget> {
            self.0 = self.0.max((0..batch.len()).map(|row| batch.variable_bytes(row)).sum());
            Ok(())
        }
    }

    /// Two thousand deletes of rows of a megabyte once made a column of over 2 GiB, which Arrow can't hold.
    #[test]
    fn small_deletes_of_wide_rows_come_out_in_batches_of_bounded_size() {
        let (mut table, mut state, mut out) = (KeyedTable::new(&[Type::Text], &[0], None), State::default(), Widest(0));
        let row = Changes::from_batch(
            &table.codec,
            &Batch::from_values(&[Type::Text], &[(vec![Value::Text("x".repeat(1 << 20))], 1)]),
        );
        let (row, _) = row.iter().next().unwrap();
        for (epoch, kind) in [(1, INSERT), (2, CLEAR), (3, INSERT), (4, DELETE)] {
            let write = |key: u8| [&[kind as u8, 1, key][..], if kind == INSERT { row } else { &[] }].concat();
            let writes: Vec<_> = (0..20).map(write).collect();
            let mut records: Vec<_> = writes.iter().map(|bytes| Record { vnode: Vnode(0), bytes }).collect();
            let (epoch, watermarks) = (Epoch(epoch), &Watermarks::default());
            let context = Context {
                epoch,
                time: Timestamp(0),
                leaps: &[],
                kept_versions: &Default::default(),
                held_since: &[],
                tables: state.tables(NodeId(0), epoch),
                watermarks,
            };
            table.receive(&context, &mut records, &mut out).unwrap();
        }
        assert!((1 << 20..=BATCH_BYTES_MAX + (1 << 20)).contains(&out.0), "{} bytes in one batch", out.0);
    }
}
