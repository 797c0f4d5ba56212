//! Frees the waste in a large [heap](super::heap), at a cost in each epoch that follows what the epoch has filed.
//!
//! A *sweep* goes through the pages from the least rank to the greatest, a *slice* at a time. It nets each slice and files it again
//! in order. Ranks that lie beyond the next page's least are *carried*: they get pages ahead of the sweep, which therefore meets them
//! again beside whatever cancels them. So pages that overlap are merged as in an external sort, and others are only read.

use std::ops::Bound::{Included, Unbounded};

use freshet_rows::Changes;
use freshet_state::{Index, Key, Rows};

use super::heap::{PAGE_VALUES_MAX, net_many};
use super::list;
use crate::counts;
use crate::sizes::Size;

/// Netting a slice takes about 3 ms.
const SLICE_BYTES: Size = Size::new(if cfg!(test) { 16 << 10 } else { 128 << 10 });
/// The sweep passes so many bytes for each one that is filed. So a heap has about as much waste as ranks, at most.
const PACE: usize = 2;
/// Bytes that are carried count for this many times less, since they are read again.
const CARRIED_DISCOUNT: usize = 4;

/// Whether these pages are too many to be netted at once.
pub fn is_large(pages: Rows) -> bool {
    pages.size() > 2 * SLICE_BYTES.get()
}

/// Sweeps on from a rank, or from the start, until no bytes are owed or the pages end. Returns where to go on.
///
/// `credit` is how many bytes may be filed before the next call.
pub fn advance(index: &mut Index, key: Key, mut from: Option<i64>, credit: &mut i64) -> Option<i64> {
    while *credit < 0 {
        let (next, passed_bytes) = net_slice(index, key, from.unwrap_or(i64::MIN));
        *credit = passed_bytes.div_ceil(PACE) as i64 + if next.is_some() { *credit } else { 0 };
        from = next;
    }
    from
}

/// Returns the least rank of the page after the slice, and the bytes that the slice counts for.
fn net_slice(index: &mut Index, key: Key, from: i64) -> (Option<i64>, usize) {
    let (mut page, mut taken, mut entries) = (Vec::new(), Changes::default(), Vec::new());
    let (mut next, mut bytes) = (None, 0);
    list::begin_page(from, &mut page);
    for (position, (page, copies)) in index.rows(key).range(Included(&page), Unbounded).enumerate() {
        if bytes >= SLICE_BYTES.get() && position > 1 {
            next = Some(list::open_page(page).0);
            break;
        }
        list::visit_page(page, |(rank, count)| entries.push((rank, counts::multiply(count, copies))));
        taken.push(page, copies);
        bytes += page.len();
    }
    freshet_limits::note_stored_rows(bytes / 16);
    let (read, is_complete) = (entries.len(), |rank| next.is_none_or(|next| rank < next));
    if entries.is_sorted_by(|a, b| a.0 < b.0) && entries.last().is_none_or(|last| is_complete(last.0)) {
        return (next, bytes);
    }
    taken.iter().for_each(|(page, copies)| index.append(key, page, -copies));
    net_many(&mut entries);
    let (complete, carried) = entries.split_at(entries.partition_point(|entry| is_complete(entry.0)));
    for paged in complete.chunks(PAGE_VALUES_MAX).chain(carried.chunks(PAGE_VALUES_MAX)) {
        page.clear();
        list::begin_page(paged[0].0, &mut page);
        list::write(paged[0].0, paged, &mut page);
        index.append(key, &page, 1);
    }
    let carried_bytes = bytes * carried.len() / read;
    (next, bytes - carried_bytes + carried_bytes.div_ceil(CARRIED_DISCOUNT))
}
