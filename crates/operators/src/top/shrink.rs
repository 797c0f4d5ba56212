//! Drops, before the shuffle, the appended rows that others in their batch already beat.
//!
//! Partitions share a small direct-mapped table. A hot one keeps its slot and is cut down to a few rows; cold ones
//! evict each other and pass through at next to no cost. So there is no guess to make about the number of partitions.

use freshet_rows::key_hash;
use freshet_state::compare;

use crate::layout::Encoded;

const SLOTS: usize = 1024;
const NONE: u32 = u32::MAX;

/// Rows of one partition, as a list threaded through the batch.
#[derive(Clone, Copy)]
struct Slot {
    head: u32,
    len: usize,
    /// Once enough rows are known, the worst of them.
    bar: u32,
}

const EMPTY: Slot = Slot { head: NONE, len: 0, bar: NONE };

/// Sends at least the first `wanted` rows of each partition.
pub fn shrink(batch: &Encoded, wanted: usize, mut send: impl FnMut(&[u8], &[u8], i64)) {
    let (key, row) = (|at: u32| batch.keys.get(at as usize), |at: u32| batch.rows.get(at as usize));
    let mut slots = vec![EMPTY; SLOTS.min(batch.counts.len().next_power_of_two())];
    let (mask, mut links, mut rivals) = (slots.len() - 1, vec![NONE; batch.counts.len()], Vec::new());
    let mut evict = |slot: &mut Slot, links: &[u32]| {
        members(*slot, links).for_each(|at| send(key(at), row(at), batch.counts[at as usize]));
        *slot = EMPTY;
    };
    for at in (0..batch.counts.len() as u32).filter(|at| batch.counts[*at as usize] > 0) {
        let slot = &mut slots[key_hash(key(at)) as usize & mask];
        if slot.head != NONE && compare(key(slot.head), key(at)).is_ne() {
            evict(slot, &links);
        }
        if slot.bar != NONE && compare(row(slot.bar), row(at)).is_le() {
            continue;
        }
        links[at as usize] = std::mem::replace(&mut slot.head, at);
        slot.len += 1;
        if slot.len == 2 * wanted {
            rivals.extend(members(*slot, &links));
            let bar = *rivals.select_nth_unstable_by_key(wanted - 1, |at| row(*at)).1;
            *slot = Slot { head: NONE, len: wanted, bar };
            rivals.drain(..).take(wanted).for_each(|at| links[at as usize] = std::mem::replace(&mut slot.head, at));
        }
    }
    slots.iter_mut().for_each(|slot| evict(slot, &links));
}

fn members(slot: Slot, links: &[u32]) -> impl Iterator<Item = u32> {
    let some = |at: u32| (at != NONE).then_some(at);
    std::iter::successors(some(slot.head), move |at| some(links[*at as usize]))
}
