//! A keyed table: a map from each key to its row. It turns writes into changes.
//!
//! Of an epoch's writes to one key only the last counts, and one that changes nothing emits nothing.

use freshet_operators::{Context, Emit, Operator, Outbox, OverBudget, Record};
use freshet_plan::Type;
use freshet_protocol::work::{Input, Operation};
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec, key_hash, varint, vnode_of_hash};
use freshet_state::{Key, PREFETCH_KEYS, Update};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::bag::Placer;

/// How many of a batch's keys the sender remembers. It only has to catch the hot ones.
const RECENT_KEYS: usize = 1024;

/// The table's input is not a change but writes, and where a change has counts they have stamps: twice a write's
/// position in the epoch, plus one for a delete.
pub fn stamps(input: &Input) -> Vec<i64> {
    let delete = i64::from(input.operation == Operation::Delete);
    (0..input.slice.rows).map(|row| (input.position as i64 + i64::from(row)) * 2 + delete).collect()
}

pub struct KeyedTable {
    placer: Placer,
    codec: Codec,
}

impl KeyedTable {
    pub fn new(types: &[Type], key: &[usize]) -> Self {
        Self { placer: Placer::new(types, Some(key)), codec: Codec::rows(types) }
    }
}

/// As a record: the stamp, the key's length, the key, and unless it is a delete the row.
struct Write<'a> {
    stamp: u64,
    key: Key<'a>,
    row: &'a [u8],
}

impl<'a> Write<'a> {
    fn read(&Record { vnode, mut bytes }: &Record<'a>) -> Self {
        let stamp = varint::take(&mut bytes).expect("a write has a stamp");
        let key = varint::take_bytes(&mut bytes).expect("a write has a key");
        Self { stamp, key: Key::new(vnode, key), row: bytes }
    }
}

fn is_delete(stamp: u64) -> bool {
    stamp % 2 == 1
}

fn last_writes<'a>(records: &[Record<'a>]) -> Vec<Write<'a>> {
    let mut writes: Vec<Write> = Vec::with_capacity(records.len());
    let mut positions = HashTable::<u32>::with_capacity(records.len());
    for write in records.iter().map(Write::read) {
        let same = |at: &u32| writes[*at as usize].key == write.key;
        match positions.entry(key_hash(write.key.bytes()), same, |_| unreachable!("there is room for all")) {
            Entry::Occupied(at) if writes[*at.get() as usize].stamp < write.stamp => writes[*at.get() as usize] = write,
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
        let (keys, rows) = (self.placer.keys(writes), self.codec.encode(&writes.columns, writes.len()));
        let (mut recent, mut head) = ([None; RECENT_KEYS], Vec::new());
        // Stamps rise within a batch, so going backwards a key's first write is the one that counts.
        for index in (0..writes.len()).rev() {
            let (key, stamp) = (keys.get(index), writes.counts[index] as u64);
            let hash = key_hash(key);
            let later = recent[hash as usize % RECENT_KEYS].replace((hash as u32, index as u32));
            if later.is_some_and(|(tag, later)| tag == hash as u32 && keys.get(later as usize) == key) {
                continue;
            }
            head.clear();
            varint::put(&mut head, stamp);
            varint::put_bytes(&mut head, key);
            outbox.send(vnode_of_hash(hash), &[&head, if is_delete(stamp) { &[] } else { rows.get(index) }]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut rows, mut keys) = (context.tables.map(0), Vec::with_capacity(PREFETCH_KEYS));
        for writes in last_writes(records).chunks(BATCH_ROWS_MAX / 2) {
            let mut changes = Changes::default();
            for writes in writes.chunks(PREFETCH_KEYS) {
                keys.clear();
                keys.extend(writes.iter().map(|write| write.key));
                rows.prefetch(&keys);
                for write in writes {
                    let new = Some(write.row).filter(|_| !is_delete(write.stamp));
                    rows.update(write.key, |old, stored| {
                        if old == new {
                            return Update::Keep;
                        }
                        old.inspect(|old| changes.push(old, -1));
                        let Some(new) = new else { return Update::Remove };
                        changes.push(new, 1);
                        stored.extend_from_slice(new);
                        Update::Put
                    });
                }
            }
            out.emit(0, changes.to_batch(&self.codec))?;
        }
        Ok(())
    }
}
