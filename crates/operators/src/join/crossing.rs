//! Joins against a bound that moves, such as `now()`, a scalar subquery or a table with one row. The bound must not be
//! in the output, as is the case for semi and anti joins.
//!
//! Such a bound's update is a retraction and an insertion under one key. Each alone would visit every left row on its
//! side of the bound, but only for the rows between the old value and the new do their effects not cancel.

use freshet_plan::Expr;
use freshet_rows::Codec;
use freshet_scalar::Program;

use super::condition::Crossing;
use super::side::{Side, Span, Values};
use crate::change::Change;

pub struct Mover {
    pivots: Vec<Program>,
    steady: Vec<(Program, Codec)>,
}

/// A right row that replaces another.
pub struct Move<'a> {
    pub changes: [Change<'a>; 2],
    /// The left rows that can tell the two apart. No two spans overlap.
    pub spans: Vec<Span>,
}

impl Mover {
    /// `place` renumbers an expression to the columns that the right side keeps.
    pub fn new(crossing: &Crossing, place: impl Fn(&Expr) -> Expr) -> Self {
        let compile = |expr: &Expr| Program::compile(&place(expr));
        Self {
            pivots: crossing.pivots.iter().map(compile).collect(),
            steady: crossing.steady.iter().map(|expr| (compile(expr), Codec::rows(&[expr.ty]))).collect(),
        }
    }

    /// Parts the right side's changes into moves and all others.
    pub fn part<'a>(&self, sides: &[Side; 2], changes: &[Change<'a>]) -> (Vec<Move<'a>>, Vec<Change<'a>>) {
        let [left, right] = sides;
        let (mut sorted, mut updates, mut others) = (changes.to_vec(), Vec::new(), Vec::new());
        for of_key in Change::by_key(&mut sorted) {
            match of_key {
                [a, b] if a.count == -b.count => updates.extend([*a, *b]),
                _ => others.extend_from_slice(of_key),
            }
        }
        let columns = right.layout.decode(updates.iter().map(|change| (change.key.bytes(), change.row)));
        let values = |program, codec| Values::of(program, codec, &columns, updates.len());
        let pivots: Vec<_> = self.pivots.iter().map(|pivot| values(pivot, left.layout.order())).collect();
        let steady: Vec<_> = self.steady.iter().map(|(program, codec)| values(program, codec)).collect();
        let mut moves = Vec::new();
        for (pair, changes) in updates.as_chunks().0.iter().enumerate() {
            let ends = pivots.iter().map(|values| values.get(2 * pair).zip(values.get(2 * pair + 1)));
            let is_steady = |values: &Values| values.get(2 * pair).is_some_and(|a| Some(a) == values.get(2 * pair + 1));
            match ends.collect::<Option<Vec<_>>>().filter(|_| steady.iter().all(is_steady)) {
                Some(ends) => moves.push(Move { changes: *changes, spans: disjoint(ends) }),
                None => others.extend(changes),
            }
        }
        (moves, others)
    }
}

fn disjoint(ends: Vec<(&[u8], &[u8])>) -> Vec<Span> {
    let mut ends: Vec<_> = ends.into_iter().filter(|(a, b)| a != b).map(|(a, b)| (a.min(b), a.max(b))).collect();
    ends.sort_unstable();
    ends.dedup_by(|next, kept| {
        let overlaps = next.0 <= kept.1;
        if overlaps {
            kept.1 = kept.1.max(next.1);
        }
        overlaps
    });
    ends.into_iter().map(|(low, high)| Span::new(Some(low), Some(high))).collect()
}
