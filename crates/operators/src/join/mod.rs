//! Joins of every kind: both inputs are kept by key, and each change meets the other input's rows.
//!
//! - [`condition`] finds in the condition the ranges to probe, which also say what a watermark lets go of.
//! - [`meeting`] and [`matcher`] do the joining, and [`crossing`] makes it cheap for a bound that moves.
//! - [`place`] says where rows are kept. A join without keys spreads its left side and replicates its right.

mod condition;
mod crossing;
mod matcher;
mod meeting;
mod place;
mod side;

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use freshet_plan::{Expr, JoinKind};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_ROWS_MAX, Batch, vnode_of};

use self::condition::Condition;
use self::crossing::Mover;
use self::meeting::Meeting;
use self::place::{Place, lane_of};
use self::side::{Alone, Side};
use crate::change::{self, Change};
use crate::layout::Layout;
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Predicate, Record, Wake, Watermarks, watermark_of};

const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct Join {
    shape: Shape,
    /// The keys that do not match if they are NULL.
    strict_keys: Vec<usize>,
    /// Where rows go.
    place: Place,
    append_only: bool,
}

/// What is joined, wherever the rows are.
struct Shape {
    sides: [Side; 2],
    /// Over the columns that the sides keep.
    condition: Option<Predicate>,
    /// False for semi and anti joins.
    yields_pairs: bool,
    mover: Option<Mover>,
    /// For each side, over the other's input: no row that matches is ordered below this.
    lows: [Option<Expr>; 2],
}

/// What a record is, besides the side that it comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tag {
    Change(Place),
    /// A row that is in the output because it has a NULL key, in the side's layout.
    NullKey,
    /// Likewise because it fails the side's gate, in the layout for that.
    Refused,
}

impl Tag {
    const ALL: [Tag; 5] = [
        Tag::Change(Place::Home),
        Tag::Change(Place::LeftSpread),
        Tag::Change(Place::RightSpread),
        Tag::NullKey,
        Tag::Refused,
    ];

    #[inline]
    fn of(self, side: usize) -> u8 {
        let kind = match self {
            Tag::Change(place) => place as u8,
            Tag::NullKey => 3,
            Tag::Refused => 4,
        };
        2 * kind + side as u8
    }
}

impl Shape {
    fn new(join: &freshet_plan::Join, inputs: &[Input]) -> Self {
        let widths = [LEFT, RIGHT].map(|side| inputs[side].types.len());
        let analyze = |condition| Condition::new(condition, widths[LEFT], !join.keys.is_empty());
        let Condition { gates, rest, mut orders, crossing } = join.condition.as_ref().map(analyze).unwrap_or_default();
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

    /// No change of the other side, in this epoch or a later one, matches a row that is ordered below this.
    fn horizon(&self, side: usize, watermarks: &Watermarks) -> Option<i64> {
        watermark_of(self.lows[side].as_ref()?, 1 - side, watermarks)
    }
}

impl Join {
    pub fn new(join: &freshet_plan::Join, inputs: &[Input]) -> Self {
        let spreads = join.keys.is_empty() && join.kind != JoinKind::Full;
        Self {
            shape: Shape::new(join, inputs),
            strict_keys: (0..join.keys.len()).filter(|key| !join.keys[*key].nulls_equal).collect(),
            place: if spreads { Place::LeftSpread } else { Place::Home },
            append_only: matches!(join.kind, JoinKind::Inner | JoinKind::Semi)
                && inputs.iter().all(|input| input.append_only),
        }
    }

    fn emit_unmatchable(
        &self,
        side: usize,
        layout: &Layout,
        changes: &[Change],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        changes.chunks(BATCH_ROWS_MAX).try_for_each(|changes| {
            let columns = layout.decode(changes.iter().map(|change| (change.key.bytes(), change.row)));
            let counts: Vec<_> = changes.iter().map(|change| change.count).collect();
            self.shape.emit_alone(side, Batch::new(columns, counts), out)
        })
    }
}

impl Operator for Join {
    fn push(&mut self, side: usize, batch: &Batch, outbox: &mut Outbox) {
        let this = &self.shape.sides[side];
        let shows_unmatched = this.alone == Some(Alone::IfUnmatched);
        let (admitted, refused) = this.admit(batch, outbox);
        if let Some(refused) = refused.filter(|_| shows_unmatched) {
            for (key, row, count) in this.unmatchable.encode(&batch.filter(&refused), outbox).iter() {
                change::send(outbox, lane_of(key, row), Tag::Refused.of(side), key, row, count);
            }
        }
        let encoded = this.layout.encode(&admitted, outbox);
        let nulls = self.strict_keys.iter().map(|key| encoded.key_columns[*key].nulls());
        let nulls = nulls.fold(None, |all, nulls| NullBuffer::union(all.as_ref(), nulls));
        for (at, (key, row, count)) in encoded.iter().enumerate() {
            let (tag, vnode) = match (nulls.as_ref().is_some_and(|nulls| nulls.is_null(at)), self.place) {
                (true, _) if shows_unmatched => (Tag::NullKey, lane_of(key, row)),
                (true, _) => continue,
                (false, Place::Home) => (Tag::Change(Place::Home), vnode_of(key)),
                (false, place) if place == Place::spreading(side) => (Tag::Change(place), lane_of(key, row)),
                (false, place) => (Tag::Change(place), Vnode::SHARED),
            };
            change::send(outbox, vnode, tag.of(side), key, row, count);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut by_tag: [Vec<Change>; 2 * Tag::ALL.len()] = Default::default();
        records.iter().map(Change::read).for_each(|(tag, change)| by_tag[usize::from(tag)].push(change));
        let mut take = |tag: Tag, side| std::mem::take(&mut by_tag[usize::from(tag.of(side))]);
        for (side, this) in self.shape.sides.iter().enumerate() {
            self.emit_unmatchable(side, &this.layout, &take(Tag::NullKey, side), out)?;
            self.emit_unmatchable(side, &this.unmatchable, &take(Tag::Refused, side), out)?;
        }
        for place in Place::ALL {
            let mut meeting = Meeting::open(&self.shape, place, context.tables);
            meeting.apply(RIGHT, take(Tag::Change(place), RIGHT), out)?;
            meeting.apply(LEFT, take(Tag::Change(place), LEFT), out)?;
            meeting.expire(context.watermarks);
        }
        Ok(())
    }

    fn wake(&self) -> Wake {
        if self.shape.lows.iter().any(Option::is_some) { Wake::OnWatermark } else { Wake::OnInput }
    }

    fn is_append_only(&self) -> bool {
        self.append_only
    }

    /// A row is in the output's changes only if it has just come, or has just met a change of the other side.
    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        let (side, column) =
            column.checked_sub(self.shape.sides[LEFT].types.len()).map_or((LEFT, column), |right| (RIGHT, right));
        self.shape.sides[side].order.as_ref().filter(|order| order.by.as_column() == Some(column))?;
        Some(inputs.column(side, column)?.min(self.shape.horizon(side, inputs)?))
    }
}
