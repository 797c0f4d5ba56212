//! A join, compiled.

use std::cell::RefCell;

use freshet_plan::{Expr, Join, JoinKind};

use super::condition::{Condition, Crossing};
use super::crossing::Mover;
use super::side::{Alone, Side};
use super::spatial::KeptTree;
use super::{LEFT, RIGHT};
use crate::{Input, Predicate, Watermarks, watermark_of};

/// What is joined, wherever the rows are.
pub struct Shape {
    pub sides: [Side; 2],
    /// Over the columns that the sides keep.
    pub condition: Option<Predicate>,
    /// False for semi and anti joins.
    pub yields_pairs: bool,
    /// How many columns the output has. Those of a pair's right row are left out if nobody reads them.
    pub output_width: usize,
    pub mover: Option<Mover>,
    /// As [`Condition::is_spatial`].
    pub is_spatial: bool,
    pub tree: RefCell<KeptTree>,
    pub period: Option<Period>,
    /// Whether the matches of each row that can be in the output alone are counted. Without a condition they need not
    /// be, nor against a clock, whose one row makes every gain the first and every loss the last.
    pub counts_matches: bool,
    /// For each side, over the other's input: a change of that concerns no row that is ordered below all of these.
    lows: [Vec<Expr>; 2],
}

/// As [`freshet_bounds::BEFORE_PERIOD_ENDS`].
pub struct Period {
    /// Over the left input's columns.
    pub time: Expr,
    /// The position of the period's end among the right input's columns, and among those that the right side keeps.
    pub end: usize,
    pub kept_end: usize,
}

impl Shape {
    pub fn new(join: &Join, inputs: &[Input], output_width: usize) -> Self {
        let width = inputs[LEFT].types.len();
        let Condition { gates, rest, mut orders, crossing, is_spatial } = Condition::of(join, width);
        let yields_pairs = !matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
        let hides_right_rows = !yields_pairs || (join.kind == JoinKind::Inner && output_width == width);
        let crossing = crossing.filter(|_| hides_right_rows && !inputs[RIGHT].append_only);
        let mut lows =
            orders.each_ref().map(|order| Vec::from_iter(order.as_ref().and_then(|order| order.low.clone())));
        if let Some(crossing) = &crossing
            && lows[LEFT].is_empty()
            && only_moves(join, inputs, crossing)
        {
            // A move leaves alone even those earlier rows that it matches, as in `due < now()`.
            lows[LEFT].clone_from(&crossing.pivots);
        }

        // A semi or anti join keeps of its right side only what the condition reads.
        let read = rest.as_ref().map(Expr::columns).unwrap_or_default();
        let is_kept = |column: &usize| yields_pairs || read.contains(&(width + column));
        let kept: Vec<_> = (0..inputs[RIGHT].types.len()).filter(is_kept).collect();
        let among_kept = |column: usize| kept.binary_search(&column).expect("the condition reads it");
        let place = |expr: &Expr| expr.remap(&among_kept);
        let in_pair = |column: usize| column.checked_sub(width).map_or(column, |right| width + among_kept(right));
        if let Some(order) = &mut orders[LEFT] {
            (order.low, order.high) = (order.low.as_ref().map(place), order.high.as_ref().map(place));
        }
        for (side, order) in orders.iter_mut().enumerate() {
            if let Some(stab) = order.as_mut().and_then(|order| order.stab.as_mut()) {
                stab[1 - side] = place(&stab[1 - side]);
            }
        }

        let keys: (Vec<_>, Vec<_>) = join.keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip();
        let ([left_gate, right_gate], [left_order, right_order], alone) = (gates, orders, Alone::of(join.kind));
        Self {
            sides: [
                Side::new(&inputs[LEFT], &keys.0, left_gate, left_order, (0..width).collect(), alone[LEFT]),
                Side::new(&inputs[RIGHT], &keys.1, right_gate, right_order, kept.clone(), alone[RIGHT]),
            ],
            counts_matches: rest.is_some() && (!inputs[RIGHT].is_clock || join.kind == JoinKind::Full),
            condition: rest.map(|rest| Predicate::remapped(&rest, &in_pair)),
            yields_pairs,
            output_width,
            mover: crossing.map(|crossing| Mover::new(&crossing, place)),
            is_spatial,
            tree: RefCell::default(),
            period: freshet_bounds::period_end(join, width).map(|(time, end)| Period {
                time,
                end,
                kept_end: among_kept(end),
            }),
            lows,
        }
    }

    /// Whether left rows are only ever read all at once for a key, and never asked for their counts.
    pub fn is_left_unordered(&self) -> bool {
        let [left, right] = &self.sides;
        left.order.is_none() && right.alone.is_none() && (left.alone.is_none() || !self.counts_matches)
    }

    /// Whether even a key with few rows needs them in order, to tell when a row's last copy goes and its matches with it.
    pub fn always_needs_order(&self, side: usize) -> bool {
        self.counts_matches && self.sides[side].alone.is_some() && !self.sides[side].append_only
    }

    /// Whether a watermark might let it forget rows.
    pub fn may_expire(&self) -> bool {
        self.lows.iter().any(|lows| !lows.is_empty())
    }

    /// No change of the other side, in this epoch or a later one, concerns a row that is ordered below this.
    pub fn horizon(&self, side: usize, watermarks: &Watermarks) -> Option<i64> {
        self.lows[side].iter().map(|low| watermark_of(low, 1 - side, watermarks)).min()?
    }
}

/// Whether every change of the right side, after the first, is a move that its pivots fully describe.
fn only_moves(join: &Join, inputs: &[Input], crossing: &Crossing) -> bool {
    let reads_left =
        |conjunct: &Expr| conjunct.columns().first().is_some_and(|first| *first < inputs[LEFT].types.len());
    let is_always_admitted = join.condition.iter().flat_map(Expr::conjuncts).all(reads_left);
    inputs[RIGHT].is_clock && join.keys.is_empty() && is_always_admitted && crossing.steady.is_empty()
}
