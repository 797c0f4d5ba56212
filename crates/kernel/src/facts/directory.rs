//! Remembers the shard of each fact that may be retracted, so that such facts can fill one shard after another too.
//!
//! The hash of a fact's identity names its *home*, a vnode. There the directory has, under that hash, a shard and the number
//! of facts. All facts with one home and one hash are in that shard.

use freshet_operators::counts;
use freshet_protocol::Vnode;
use freshet_rows::varint;
use freshet_state::{Key, Tables, Update};

use super::fills::Filler;
use crate::message::FactChange;
use crate::shards::slot;

/// About what a fact's page takes beside its row, and what each of its entries in an index takes.
const PAGE_BYTES: usize = 32;
const INDEX_ENTRY_BYTES: usize = 24;

/// Replaces the home of each change by its shard. They must be netted, and in the order of their homes, hashes and counts.
pub fn place(tables: Tables, filler: &mut Filler, indexes: usize, changes: &mut [FactChange]) {
    let overhead = PAGE_BYTES + indexes * INDEX_ENTRY_BYTES;
    let mut directory = tables.map(slot::DIRECTORY);
    let mut by_hash = Vec::from_iter(changes.chunk_by_mut(|a, b| (a.shard, a.hash) == (b.shard, b.hash)));
    for by_hash in by_hash.chunks_mut(directory.prefetch_keys()) {
        let names = Vec::from_iter(by_hash.iter().map(|changes| (changes[0].shard, changes[0].hash.to_be_bytes())));
        let keys = Vec::from_iter(names.iter().map(|(home, hash)| Key::new(*home, hash)));
        directory.prefetch(&keys);
        for (key, changes) in keys.into_iter().zip(by_hash) {
            directory.update(key, |entry, out| {
                let Some((shard, count)) = place_versions(tables, filler, overhead, entry.map(read), changes) else {
                    return Update::Remove;
                };
                out.extend_from_slice(&shard.0.to_le_bytes());
                varint::put_signed(out, count);
                Update::Put
            });
        }
    }
}

fn read(entry: &[u8]) -> (Vnode, i64) {
    let (shard, mut count) = entry.split_first_chunk().expect("an entry names its shard");
    (Vnode(u16::from_le_bytes(*shard)), varint::take_signed(&mut count).expect("an entry has a count"))
}

/// Places the changes of one entry, and returns what it becomes.
fn place_versions(
    tables: Tables,
    filler: &mut Filler,
    overhead: usize,
    mut entry: Option<(Vnode, i64)>,
    changes: &mut [FactChange],
) -> Option<(Vnode, i64)> {
    for change in changes {
        // An update takes its fact out of another thread's shard. So new workers get their share of a small, busy table.
        let kept = entry.filter(|(shard, count)| *count != 0 || tables.owns(*shard));
        let (shard, count) = kept.unwrap_or_else(|| (filler.open_shard(), 0));
        let count = counts::add(count, change.row.count);
        assert!(count >= 0, "only a stored fact is retracted");
        filler.add(shard, (change.row.bytes.len() + overhead) as i64 * change.row.count.signum());
        (change.shard, entry) = (shard, Some((shard, count)));
    }
    entry.filter(|(_, count)| *count != 0)
}
