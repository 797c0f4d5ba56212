//! GROUP BY, in two nodes. [`Partials`] boils a worker's rows down to one record for each view and group, so a hot key
//! costs one record. [`Totals`] adds the records to one aggregate's state, and yields the rows that change.
//!
//! A record is the group's key, its number of rows, the [`vector`] of all its sums, and then for each other call what its
//! [`Accumulation`] says. An aggregate without calls is a [`Distinct`], and has records of its own.

mod addends;
mod bags;
mod blocks;
mod cells;
mod counted;
mod distinct;
mod exact;
mod extremes;
mod finish;
mod group;
mod grouping;
mod messages;
mod minimums;
mod partials;
mod pass;
mod pruning;
mod quantile;
mod ranking;
mod results;
mod sieve;
mod sliding;
mod tallies;
mod totals;
mod values;
mod vector;

pub(crate) use addends::{Addends, Summand};
pub use cells::families;
pub use counted::Counted;
pub use distinct::Distinct;
use freshet_plan::{AggregateFunction, TotalsCall, Type};
use freshet_rows::Field;
pub(crate) use grouping::Groups;
pub use messages::PartialRecords;
pub use partials::Partials;
pub use quantile::seek;
pub use sliding::Sliding;
use tallies::Tally;
pub use totals::Totals;

/// What is kept for a call. None of these depends on the order of the rows.
enum Accumulation {
    /// One exact number for each tally.
    Sums(&'static [Tally]),
    /// The least value so far, by its bytes in this field.
    Least(Field),
    /// Every value with its count, as these fields, the last of which is the argument. A record has the changes, as
    /// [`values`] writes them. The state has the call's result, and [`bags`] keeps the values apart from it.
    Bag(Vec<Field>),
}

impl Accumulation {
    fn tallies(&self) -> &'static [Tally] {
        if let Self::Sums(tallies) = self { tallies } else { &[] }
    }

    fn of(call: &TotalsCall, append_only: bool) -> Self {
        use AggregateFunction::*;
        use Tally::*;
        let Some(ty) = call.arg else { return Self::Sums(&[Values]) };
        let is_float = matches!(ty, Type::Float4 | Type::Float8);
        let field = |descending| Field { descending, ..Field::row(ty) };
        match &call.function {
            Partial(function) | OrNull(function) => {
                Self::of(&TotalsCall { function: (**function).clone(), ..call.clone() }, append_only)
            }
            Final { .. } => unreachable!("a TotalsCall names the function itself"),
            Count => Self::Sums(&[Values]),
            Sum if is_float => Self::Sums(&[Values, Total, NaNs, Infinities, NegativeInfinities, NegativeZeros]),
            Avg if is_float => Self::Sums(&[Values, Total, NaNs, Infinities, NegativeInfinities]),
            Sum | Avg if ty == Type::Interval => Self::Sums(&[Values, Months, Days, Micros]),
            Sum | Avg if ty == Type::VarNumeric => Self::Sums(&[Values, Units, Scales]),
            VarPop | VarSamp | StddevPop | StddevSamp if ty == Type::VarNumeric => {
                Self::Sums(&[Values, Units, SquaredUnits, Scales])
            }
            Sum | Avg | BoolAnd | BoolOr => Self::Sums(&[Values, Total]),
            VarPop | VarSamp | StddevPop | StddevSamp if is_float => {
                Self::Sums(&[Values, Total, Squares, NaNs, Infinities, NegativeInfinities])
            }
            VarPop | VarSamp | StddevPop | StddevSamp => Self::Sums(&[Values, Total, Squares]),
            CovarPop => Self::Sums(&[Values, Firsts, Seconds, Products, UnusualPairs]),
            Min | Max if append_only => Self::Least(field(call.function == Max)),
            Min | Max => Self::Bag(vec![field(call.function == Max)]),
            Percentile { descending, .. } => Self::Bag(vec![field(*descending)]),
            Mode { descending } if !ty.has_one_form() => Self::Bag(vec![field(*descending)]),
            // Values that are equal must be counted together.
            Mode { descending } => Self::Bag(vec![Field::sort(ty, *descending, false)]),
            StringAgg { order, .. } | ArrayAgg { order } | Nth { order, .. } => {
                let order = order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first));
                Self::Bag(order.chain([field(false)]).collect())
            }
        }
    }
}
