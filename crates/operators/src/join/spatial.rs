//! Finds the rows whose boxes meet a change's, in a join on a spatial predicate.
//!
//! Both sides are in the order of their [`BoxKey`]s, with which their rows begin. So a shape is stored once, and the index
//! is ordinary state. A pair is tested if and only if its boxes meet, whichever of its rows came first.

use std::ops::Bound::{Excluded, Included};

use freshet_bounds::Surroundings;
use freshet_geo::{BoxKey, BoxTree};
use freshet_plan::{Expr, Function, Type, Value};
use freshet_scalar::can_fail;
use freshet_state::{Key, Rows};

use super::condition::Order;
use super::matcher::Matcher;
use super::side::Span;
use crate::OverBudget;
use crate::change::Change;

/// A seek costs about as much as reading so many rows.
const ROWS_PER_SEEK: usize = 4;
/// A probe by seeks costs about as much as putting so many rows into a [`BoxTree`].
const ROWS_PER_PROBE: usize = 64;
/// Fewer probes do not try to share a tree.
const PROBES_MIN: usize = 16;
/// A search stops after so many matches, until they have been taken.
const MATCHES_AT_ONCE: usize = 256;

/// A row whose shape fails to be computed meets all others, so that the condition reports that error for each pair.
pub fn order(Surroundings { shape, reach }: Surroundings) -> Order {
    let or_else = |value: Expr, otherwise: Value| {
        let ty = value.ty;
        Expr::call(Function::Coalesce, vec![value, Expr::literal(otherwise, ty)], ty)
    };
    let empty = freshet_scalar::parse("POINT EMPTY", Type::GEOMETRY).expect("it is a shape");
    let reach = reach.map_or(Expr::literal(Value::Float(0), Type::Float8), |reach| or_else(reach, Value::Float(0)));
    let mut by = Expr::call(Function::Named("box key".to_owned()), vec![or_else(shape, empty), reach], Type::Uuid);
    if can_fail(&by) {
        let everywhere = Value::Bytes(BoxKey::everywhere().0.to_be_bytes().into());
        by = or_else(Expr::call(Function::OrNull, vec![by], Type::Uuid), everywhere);
    }
    Order { by, low: None, high: None, stab: None }
}

/// The byte before the key says that it is not NULL.
#[inline]
fn box_of(row: &[u8]) -> BoxKey {
    BoxKey(u128::from_be_bytes(*row[1..].first_chunk().expect("a row begins with its box")))
}

#[inline]
pub fn boxes_meet(row: &[u8], other: &[u8]) -> bool {
    box_of(row).meets(box_of(other))
}

/// The rows of a span whose boxes meet that of `row`, in order. It seeks past the others.
pub fn meeting<'a>(row: &[u8], rows: Rows<'a>, span: &Span) -> impl Iterator<Item = (&'a [u8], i64)> {
    let (wanted, to, mut from) = (box_of(row), span.bounds().1, Some(Included(span.from.clone())));
    let next_matches = move || {
        let (mut start, mut matches) = (from.take()?, Vec::new());
        loop {
            freshet_limits::interruption_point();
            let mut misses = 0;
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
            let (Some(next), Included(bytes) | Excluded(bytes)) = (wanted.next_meeting(box_of(last)), start) else {
                return Some(matches);
            };
            start = Included(with_key(bytes, last[0], next));
        }
    };
    std::iter::from_fn(next_matches).flatten()
}

fn with_key(mut bytes: Vec<u8>, first: u8, key: BoxKey) -> Vec<u8> {
    bytes.clear();
    bytes.push(first);
    bytes.extend(key.0.to_be_bytes());
    bytes
}

/// Offers each of these changes the rows whose boxes meet its own. Many probes under one key share one pass over its rows.
pub fn offer_near<'a>(
    changes: &[Change],
    mut probes: Vec<(usize, Key<'a>, Rows<'a>)>,
    matcher: &mut Matcher<'a, '_>,
) -> Result<(), OverBudget> {
    let place = |(_, key, _): &(usize, Key<'a>, Rows)| (key.vnode(), key.bytes());
    probes.sort_by_key(place);
    let mut found = Vec::new();
    for of_key in probes.chunk_by(|a, b| place(a) == place(b)) {
        let ((_, key, rows), rows_max) = (of_key[0], of_key.len() * ROWS_PER_PROBE);
        let mut all = Vec::new();
        if of_key.len() >= PROBES_MIN && matcher.has_fuel() && estimated_count(rows) <= rows_max {
            all.extend(rows.iter().take(rows_max + 1));
        }
        if all.is_empty() || all.len() > rows_max {
            of_key.iter().try_for_each(|(at, ..)| matcher.offer_span(*at, key, rows, Span::ALL))?;
            continue;
        }
        let tree = BoxTree::new(all.iter().map(|(row, _)| box_of(row)).collect());
        for &(at, ..) in of_key {
            if matcher.admits(at, key, Span::ALL) {
                tree.find(box_of(changes[at].row), &mut found);
                matcher.offer(at, key, found.drain(..).map(|position| all[position]), Some(Span::ALL))?;
            }
        }
    }
    Ok(())
}

/// It goes by the size of the first few.
fn estimated_count(rows: Rows) -> usize {
    let sample: usize = rows.iter().take(ROWS_PER_SEEK).map(|(row, _)| row.len()).sum();
    rows.size() * ROWS_PER_SEEK / sample.max(1)
}
