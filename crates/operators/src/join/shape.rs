//! A join, compiled.

use freshet_plan::{Expr, JoinKind};

use super::condition::Condition;
use super::crossing::Mover;
use super::side::{Alone, Side};
use super::{LEFT, RIGHT};
use crate::{Input, Predicate, Watermarks, watermark_of};

/// What is joined, wherever the rows are.
pub struct Shape {
    pub sides: [Side; 2],
    /// Over the columns that the sides keep.
    pub condition: Option<Predicate>,
    /// False for semi and anti joins.
    pub yields_pairs: bool,
    pub mover: Option<Mover>,
    /// For each side, over the other's input: no row that matches is ordered below this.
    lows: [Option<Expr>; 2],
}

impl Shape {
    pub fn new(join: &freshet_plan::Join, inputs: &[Input]) -> Self {
        let widths = [LEFT, RIGHT].map(|side| inputs[side].types.len());
        let Condition { gates, rest, mut orders, crossing } = Condition::of(join, widths[LEFT]);
        let yields_pairs = !matches!(join.kind, JoinKind::Semi | JoinKind::Anti);

        // A semi or anti join keeps of its right side only what the condition reads.
        let read = rest.as_ref().map(Expr::columns).unwrap_or_default();
        let kept: Vec<_> =
            (0..widths[RIGHT]).filter(|column| yields_pairs || read.contains(&(widths[LEFT] + column))).collect();
        let among_kept = |column: usize| kept.binary_search(&column).expect("the condition reads it");
        let place = |expr: &Expr| expr.remap(&among_kept);
        let in_pair =
            |column: usize| column.checked_sub(widths[LEFT]).map_or(column, |right| widths[LEFT] + among_kept(right));
        let lows = orders.each_ref().map(|order| order.as_ref()?.low.clone());
        if let Some(order) = &mut orders[LEFT] {
            (order.low, order.high) = (order.low.as_ref().map(place), order.high.as_ref().map(place));
        }

        let keys: (Vec<_>, Vec<_>) = join.keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip();
        let ([left_gate, right_gate], [left_order, right_order], alone) = (gates, orders, Alone::of(join.kind));
        Self {
            sides: [
                Side::new(&inputs[LEFT], &keys.0, left_gate, left_order, (0..widths[LEFT]).collect(), alone[LEFT]),
                Side::new(&inputs[RIGHT], &keys.1, right_gate, right_order, kept.clone(), alone[RIGHT]),
            ],
            condition: rest.map(|rest| Predicate::new(&rest.remap(&in_pair))),
            yields_pairs,
            mover: crossing
                .filter(|_| !yields_pairs && !inputs[RIGHT].append_only)
                .map(|crossing| Mover::new(&crossing, place)),
            lows,
        }
    }

    /// Whether left rows are only ever read all at once for a key, and never asked for their counts.
    pub fn is_left_unordered(&self) -> bool {
        let [left, right] = &self.sides;
        left.order.is_none() && right.alone.is_none() && (left.alone.is_none() || self.condition.is_none())
    }

    /// Whether a watermark might let it forget rows.
    pub fn may_expire(&self) -> bool {
        self.lows.iter().any(Option::is_some)
    }

    /// No change of the other side, in this epoch or a later one, matches a row that is ordered below this.
    pub fn horizon(&self, side: usize, watermarks: &Watermarks) -> Option<i64> {
        watermark_of(self.lows[side].as_ref()?, 1 - side, watermarks)
    }
}
