//! A finer pre-aggregation, for a family of views that each take many of the same rows.
//!
//! With `x > 1`, `x > 2` and so on, an index does not help: every view wants half the table. But rows that no filter
//! can tell apart and that have the same group are all one to these views. So each such *cell* is added up once, and
//! the views read one row of it, which carries the sums of all.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Partial, Type};
use freshet_rows::Field;
use indexmap::IndexMap;

use super::Accumulation;
use super::grouping::{Grouped, Grouper};
use super::partials::Member;
use super::pass::Prepared;
use super::tallies::Addends;
use crate::select::{Chunk, Selector};

/// With fewer, forming the cells would cost more than it saves.
const MEMBERS_MIN: usize = 32;

/// Cells that have fewer rows on average are not used.
const ROWS_A_CELL_MIN: usize = 3;

/// The outputs of each large family of views that differ only in their filters. If those pin a column to different
/// values, each view takes few rows, and the index serves it better.
pub fn families(partials: &[Partial]) -> Vec<Vec<u32>> {
    let mut families: IndexMap<_, Vec<u32>> = IndexMap::new();
    for (partial, output) in partials.iter().zip(0..) {
        families.entry((&partial.aggregate, partial.append_only)).or_default().push(output);
    }
    let is_pin = |conjunct: &&Expr| matches!(conjunct.kind, ExprKind::Call(Function::Compare(Comparison::Eq), _));
    let pins = |output: &u32| partials[*output as usize].filter.iter().filter(is_pin);
    let pin_alike = |family: &[u32]| family.iter().all(|output| pins(output).eq(pins(&family[0])));
    families.into_values().filter(|family| family.len() >= MEMBERS_MIN && pin_alike(family)).collect()
}

/// A chunk with one row for each cell, and what those rows add to the tallies. `None` if cells are many, a row fails,
/// or a cell has too many rows to count.
pub fn condense<'a>(
    chunk: &Chunk<'a>,
    selector: &Selector,
    member: &Member,
    grouper: &mut Grouper,
) -> Option<(Chunk<'a>, Prepared)> {
    let (mut key, mut summed) = (member.group.clone(), Vec::new());
    for call in &member.calls {
        key.extend(call.filter.map(|filter| (filter, Field::row(Type::Bool))));
        match &call.accumulation {
            Accumulation::Sums(_) if call.is_final => return None,
            Accumulation::Sums(tallies) => {
                summed.extend(call.terms.iter().flat_map(|arg| tallies.iter().map(|tally| (*arg, *tally))))
            }
            Accumulation::Least(field) => key.push((call.terms[0], *field)),
            Accumulation::Bag(fields) => key.extend(call.terms.iter().copied().zip(fields.iter().copied())),
        }
    }
    if key
        .iter()
        .map(|(term, _)| term)
        .chain(summed.iter().map(|(term, _)| term))
        .any(|term| chunk.column(*term).fails())
    {
        return None;
    }
    let classes = selector.classes(chunk)?;
    let dictionaries: Vec<_> = key.iter().map(|(term, field)| chunk.column(*term).dictionary(*field)).collect();
    let digits = classes.iter().map(|(codes, radix)| (&codes[..], *radix));
    let rows: Vec<u32> = (0..chunk.len() as u32).collect();
    let cells = grouper.group(&rows, digits.chain(dictionaries.iter().map(|dictionary| dictionary.digits())));
    if cells.examples.len() * ROWS_A_CELL_MIN > rows.len() {
        return None;
    }

    let grouped = Grouped { rows: &rows, groups: &cells.of_row, len: cells.examples.len() };
    let mut counts = vec![0i64; grouped.len];
    for (row, cell) in grouped.pairs() {
        counts[cell] = counts[cell].checked_add(chunk.counts()[row])?;
    }
    let prepared = Prepared::default();
    for (term, tally) in summed {
        let of_rows = || Addends::new(chunk.column(term), tally, chunk.counts());
        prepared.addends.get((term, tally), || of_rows().sum(grouped, chunk.counts()).into());
    }
    Some((chunk.narrowed(&cells.examples).with_counts(counts), prepared))
}
