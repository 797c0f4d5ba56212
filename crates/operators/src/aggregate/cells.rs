//! A finer pre-aggregation, for a family of views that each take many of the same rows.
//!
//! With `x > 1`, `x > 2` and so on, an index does not help: every view wants half the table. But rows that no filter
//! can tell apart and that have the same group are all one to these views. So each such *cell* is added up once, and
//! the views read one row of it, which carries the sums of all.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Comparison, Expr, ExprKind, Function, Partial, Type};
use freshet_rows::Field;
use indexmap::IndexMap;

use super::addends::{Addends, Input, Summand, Weights};
use super::grouping::{Coded, Groups};
use super::partials::Member;
use crate::select::{Chunk, Coding, Part, Selector, Term};

/// What each cell adds to the sums of each argument.
pub type Summed = BTreeMap<(Term, Summand), Addends>;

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
pub fn condense<'a>(chunk: &Chunk<'a>, selector: &Selector, member: &Member) -> Option<(Chunk<'a>, Summed)> {
    let whole = |&(term, Coding::Values(field) | Coding::Blocks(field)): &(Term, Coding)| (term, Coding::Values(field));
    let (mut key, mut summed) = (member.group.iter().map(whole).collect::<Vec<_>>(), BTreeSet::new());
    for call in &member.calls {
        if call.is_final {
            return None;
        }
        key.extend(call.filter.map(|filter| (filter, Coding::Values(Field::row(Type::Bool)))));
        key.extend(&call.coded);
        let tallies = call.accumulation.tallies();
        summed.extend(call.terms.iter().flat_map(|arg| tallies.iter().map(|tally| (*arg, Summand::Tally(*tally)))));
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
    let rows: Vec<u32> = (0..chunk.len() as u32).collect();
    let key = Coded::new(&[Part { chunk, matcher: None, rows: &rows }], &key);
    let cells = Groups::new(rows.len(), classes.iter().map(|(codes, radix)| (&codes[..], *radix)).chain(key.digits()));
    if cells.len() * ROWS_A_CELL_MIN > rows.len() {
        return None;
    }

    let mut counts = vec![0i64; cells.len()];
    for (cell, count) in cells.of_row.iter().zip(chunk.counts()) {
        counts[*cell as usize] = counts[*cell as usize].checked_add(*count)?;
    }
    let weights = Weights::new(chunk.counts().to_vec());
    let sum = |(term, summand)| {
        let input = Input::new(chunk.column(term), summand, &rows);
        ((term, summand), Addends::sum(&[input], &weights, &cells.of_row, cells.len()))
    };
    Some((chunk.narrowed(&cells.examples).with_counts(counts), summed.into_iter().map(sum).collect()))
}
