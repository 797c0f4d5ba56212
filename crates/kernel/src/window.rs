//! Finds the facts that enter or leave sliding windows when the row changes from which their bounds are computed.
//!
//! It goes by [ordinals](crate::keys::Keys::ordinal). Of a fact whose ordinal equals a bound's, it does not know the side.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use freshet_plan::{Comparison, Expr};

use crate::keys::KeyProgram;
use crate::readers::Readers;

/// The bounds of all windows over one term and one row.
#[derive(Default)]
pub struct Window(Vec<Bound>);

struct Bound {
    expr: Expr,
    program: KeyProgram,
    readers: Readers,
    /// Those of the readers that want no fact below it, and those that want none above it.
    lower_of: Readers,
    upper_of: Readers,
}

/// Some facts that a bound has passed, with the readers for which they must be retracted, and those for which added.
pub type Passed = (RangeInclusive<u64>, [Readers; 2]);

impl Window {
    pub fn watch(&mut self, expr: Expr, readers: Readers) {
        let program = KeyProgram::new(std::slice::from_ref(&expr));
        self.0.push(Bound { expr, program, lower_of: readers.cleared(), upper_of: readers.cleared(), readers });
    }

    /// The reader wants only the facts whose terms compare so to a watched bound.
    pub fn require(&mut self, reader: usize, comparison: Comparison, bound: &Expr) {
        let bound = self.0.iter_mut().find(|it| it.expr == *bound).expect("every bound is watched");
        match comparison {
            Comparison::Gt | Comparison::GtEq => bound.lower_of.insert(reader),
            Comparison::Lt | Comparison::LtEq => bound.upper_of.insert(reader),
            Comparison::Eq | Comparison::NotEq => {}
        }
    }

    /// What the bounds pass as the row goes from the first of these two to the second. The ranges ascend, and don't overlap.
    pub fn passed(&self, versions: &[ArrayRef]) -> Vec<Passed> {
        let (mut bounds, mut cuts) = (Vec::new(), vec![0]);
        for bound in &self.0 {
            let values = bound.program.each(versions, 2);
            let ordinals = [values.ordinal(0), values.ordinal(1)];
            cuts.extend(ordinals.into_iter().flatten().flat_map(|ordinal| [ordinal, ordinal.saturating_add(1)]));
            // A bound that becomes NULL, or stops being so, may affect any fact.
            let (old, new) = ordinals[0].zip(ordinals[1]).unwrap_or((0, u64::MAX));
            bounds.push((bound, ordinals, (values.get(0) != values.get(1)).then(|| old.min(new)..=old.max(new))));
        }
        cuts.sort_unstable();
        cuts.dedup();
        let piece = |(at, &start): (usize, &u64)| {
            let mut passing = bounds.iter().filter(|(.., span)| span.as_ref().is_some_and(|it| it.contains(&start)));
            let mut all = passing.next()?.0.readers.clone();
            passing.for_each(|(bound, ..)| bound.readers.add_to(&mut all.0));
            let mut sides = [all.clone(), all];
            for (bound, ordinals, _) in &bounds {
                for (readers, ordinal) in sides.iter_mut().zip(ordinals) {
                    let order = ordinal.map(|ordinal| start.cmp(&ordinal));
                    if order.is_none_or(Ordering::is_lt) {
                        bound.lower_of.remove_from(&mut readers.0);
                    }
                    if order.is_none_or(Ordering::is_gt) {
                        bound.upper_of.remove_from(&mut readers.0);
                    }
                }
            }
            let range = start..=cuts.get(at + 1).map_or(u64::MAX, |next| next - 1);
            (!sides.iter().all(Readers::is_empty)).then_some((range, sides))
        };
        cuts.iter().enumerate().filter_map(piece).collect()
    }
}
