//! Searches rows that begin with a [`BoxKey`], and so are in the order of their boxes.

use std::ops::Bound::{Excluded, Included, Unbounded};

use freshet_geo::BoxKey;
use freshet_state::Rows;

/// The length of a box in a row. Its first byte says that it is not NULL.
pub const BYTES: usize = 17;
const IS_PRESENT: u8 = 1;

/// A seek costs about as much as reading so many rows.
const ROWS_PER_SEEK: usize = 4;
/// A probe by seeks costs about as much as putting so many rows into a [`freshet_geo::BoxTree`].
pub const ROWS_PER_PROBE: usize = 64;
/// Fewer probes do not try to share a tree.
const PROBES_MIN: usize = 16;
/// A search stops after so many matches, until they have been taken.
const MATCHES_AT_ONCE: usize = 256;

#[inline]
pub fn box_of(row: &[u8]) -> BoxKey {
    debug_assert_eq!(row[0], IS_PRESENT);
    BoxKey(u128::from_be_bytes(*row[1..].first_chunk().expect("a row begins with its box")))
}

#[inline]
fn encoded(key: BoxKey) -> [u8; BYTES] {
    let mut bytes = [IS_PRESENT; BYTES];
    bytes[1..].copy_from_slice(&key.0.to_be_bytes());
    bytes
}

pub fn with_box(key: BoxKey, rest: &[u8]) -> Vec<u8> {
    [&encoded(key), rest].concat()
}

/// Appends the rows that have this very box.
#[inline]
pub fn find_equal<'a>(key: BoxKey, rows: Rows<'a>, found: &mut Vec<(&'a [u8], i64)>) {
    found.extend(rows.range(Included(&encoded(key)), Unbounded).take_while(|(row, _)| box_of(row) == key));
}

/// The rows whose boxes meet the `wanted` one, in order, `from` these bytes on and `before` those. It seeks past the others.
pub fn meeting<'a>(
    wanted: BoxKey,
    rows: Rows<'a>,
    (from, before): (Vec<u8>, Option<Vec<u8>>),
) -> impl Iterator<Item = (&'a [u8], i64)> {
    let mut from = Some(Included(from));
    let next_matches = move || {
        let (mut start, mut matches) = (from.take()?, Vec::new());
        loop {
            freshet_limits::interruption_point();
            let (mut misses, to) = (0, before.as_deref().map_or(Unbounded, Excluded));
            let last = rows.range(start.as_ref().map(Vec::as_slice), to).find(|&(row, count)| {
                if wanted.meets(box_of(row)) {
                    matches.push((row, count))
                } else {
                    misses += 1
                }
                misses == ROWS_PER_SEEK || matches.len() == MATCHES_AT_ONCE
            });
            let Some((last, _)) = last else { return Some(matches) };
            if misses < ROWS_PER_SEEK {
                from = Some(Excluded(last.to_vec()));
                return Some(matches);
            }
            let (Some(next), Included(mut bytes) | Excluded(mut bytes)) = (wanted.next_meeting(box_of(last)), start)
            else {
                return Some(matches);
            };
            bytes.clear();
            bytes.extend(encoded(next));
            start = Included(bytes);
        }
    };
    std::iter::from_fn(next_matches).flatten()
}

/// All rows, if it is cheaper to make a tree of them than to seek for so many probes.
pub fn all_if_worthwhile(rows: Rows<'_>, probes: usize) -> Option<Vec<(&[u8], i64)>> {
    let rows_max = probes * ROWS_PER_PROBE;
    if probes < PROBES_MIN || estimated_count(rows) > rows_max {
        return None;
    }
    Some(Vec::from_iter(rows.iter().take(rows_max + 1))).filter(|all| all.len() <= rows_max)
}

/// It goes by the size of the first few.
pub fn estimated_count(rows: Rows) -> usize {
    let sample: usize = rows.iter().take(ROWS_PER_SEEK).map(|(row, _)| row.len()).sum();
    rows.size() * ROWS_PER_SEEK / sample.max(1)
}
