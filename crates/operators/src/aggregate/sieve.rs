//! Tells from a group's stored bytes that no ranking shows it. Most changes of a large aggregate are of such groups, and are then
//! neither copied nor decoded.

use freshet_plan::{AggregateFunction, Type, Value};
use freshet_rows::Field;
use freshet_scalar::BigDecimal;

use super::bags::result_field;
use super::group::{Schema, take_bytes};
use super::pruning::Bound;
use super::ranking::Ranking;
use super::vector::Place;
use super::{extremes, finish};

/// An estimate is past a bound only by more than this share of it. A `real` is rounded far less, and every other result less still.
const ESTIMATE_MARGIN: f64 = 1e-6;
/// And by more than this, since the average of `numeric`s has a limited number of places.
const ESTIMATE_GAP: f64 = 1e-9;

/// For each ranking of an aggregate, how to read its first sort key.
pub struct Sieve(Vec<Reader>);

struct Reader {
    source: Source,
    order: Field,
    /// The greatest [rank](super::ranking) that may be shown.
    bound: i64,
    /// The same for an estimate, negated if the order is descending. No estimate is past it if it is NaN.
    estimated_bound: f64,
}

enum Source {
    Count(Place),
    /// The number of its values, and their total.
    Sum(Place, Place),
    /// A minimum or maximum, at this position among the calls that are not made from sums.
    Extreme(usize, Field),
    /// An average, or a sum of floats, whose rank would take long to compute. It is compared as a float.
    Estimate {
        values: Place,
        /// The slot of the total, and what one of that is worth.
        total: (usize, f64),
        /// The counts of the values that are not in the total, such as NaNs.
        unusual: Vec<Place>,
        is_average: bool,
    },
}

impl Sieve {
    /// `None` if some first sort key has to be computed, or all groups must be looked at for their errors.
    pub fn new(schema: &Schema, rankings: &[Ranking]) -> Option<Self> {
        let reader = |ranking: &Ranking| {
            let (call, order) = ranking.ranked_call()?;
            Some(Reader { source: Source::new(schema, call)?, order, bound: i64::MAX, estimated_bound: f64::NAN })
        };
        let can_fail = schema.calls.iter().any(|(call, _)| finish::can_fail(call, false))
            || rankings.iter().any(Ranking::has_checks);
        rankings.iter().map(reader).collect::<Option<_>>().filter(|_| !can_fail && !rankings.is_empty()).map(Self)
    }

    /// It must be told each ranking's bound whenever any may have changed.
    pub fn set_bounds<'a>(&mut self, bounds: impl Iterator<Item = &'a Bound>) {
        for (reader, bound) in self.0.iter_mut().zip(bounds) {
            reader.bound = if bound.key.is_some() { bound.rank } else { i64::MAX };
            let key = bound.key.as_deref().filter(|_| matches!(reader.source, Source::Estimate { .. }));
            let value = match key.map(|mut key| reader.order.take_value(&mut key)) {
                Some(Value::Float(bits)) => f64::from_bits(bits),
                Some(Value::Bytes(number)) => BigDecimal::read(&number).to_f64(),
                _ => f64::NAN,
            };
            reader.estimated_bound = reader.signed(value) + value.abs() * ESTIMATE_MARGIN + ESTIMATE_GAP;
        }
    }

    /// Whether a group is ordered after each ranking's bound. Its sums must be [modest](super::exact::Exact::is_modest).
    #[inline(always)]
    pub fn is_past(&self, schema: &Schema, shown: &[u8]) -> bool {
        self.0.iter().all(|reader| reader.is_past(schema, shown))
    }
}

impl Source {
    fn new(schema: &Schema, index: usize) -> Option<Self> {
        use AggregateFunction::{Avg, Max, Min, Sum};
        use Type::*;
        let (call, slots) = (&schema.calls[index].0, &schema.slots);
        let estimate = |scale: u8| {
            let [values, total, unusual @ ..] = &slots.of_call[index][..] else { return None };
            Some(Self::Estimate {
                values: slots.place(*values),
                total: (*total, 0.1f64.powi(scale.into())),
                unusual: unusual.iter().map(|slot| slots.place(*slot)).collect(),
                is_average: call.function == Avg,
            })
        };
        match (&slots.of_call[index][..], &call.function, call.arg, call.ty) {
            (&[count], ..) if finish::is_a_tally(call) => Some(Self::Count(slots.place(count))),
            (&[values, total], ..) if finish::is_a_tally(call) => {
                Some(Self::Sum(slots.place(values), slots.place(total)))
            }
            (
                _,
                Min | Max,
                _,
                Int2 | Int4 | Int8 | Numeric { .. } | Float4 | Float8 | Date | Time | Timestamp | TimestampTz,
            ) => Some(Self::Extreme(schema.unsummed.binary_search(&index).ok()?, result_field(call))),
            (_, Sum | Avg, Some(Float4 | Float8), Float4 | Float8) => estimate(0),
            (_, Sum | Avg, Some(Int2 | Int4 | Int8), VarNumeric) => estimate(0),
            (_, Sum | Avg, Some(Numeric { scale, .. }), VarNumeric) => estimate(scale),
            _ => None,
        }
    }
}

impl Reader {
    fn signed(&self, value: f64) -> f64 {
        if self.order.descending { -value } else { value }
    }

    #[inline(always)]
    fn is_past(&self, schema: &Schema, mut shown: &[u8]) -> bool {
        let is_null_past = !self.order.nulls_first && self.bound < i64::MAX;
        let ordinal = match self.source {
            Source::Count(count) => count.read(shown),
            Source::Sum(values, _) | Source::Estimate { values, .. } if values.read(shown) <= 0 => return is_null_past,
            Source::Sum(_, total) => total.read(shown),
            Source::Extreme(position, field) => {
                schema.slots.pass(&mut shown);
                (0..position).for_each(|_| _ = take_bytes(&mut shown));
                let result @ [_, ..] = take_bytes(&mut shown) else { return is_null_past };
                match extremes::decode(field, result).map(|rank| rank ^ -i64::from(field.descending)) {
                    None => return false,
                    // The two zeros sort as one.
                    Some(-1) if matches!(field.ty, Type::Float4 | Type::Float8) => 0,
                    Some(ordinal) => ordinal,
                }
            }
            Source::Estimate { values, total: (slot, unit), ref unusual, is_average } => {
                let divisor = if is_average { values.read(shown) as f64 } else { 1.0 };
                let estimate = match schema.slots.pass(&mut { shown }).find(|(other, _)| *other == slot) {
                    Some((_, total)) => total.over(divisor),
                    None => schema.slots.place(slot).read(shown) as f64 / divisor,
                };
                return self.signed(estimate * unit) > self.estimated_bound
                    && unusual.iter().all(|count| count.read(shown) == 0);
            }
        };
        ordinal ^ -i64::from(self.order.descending) > self.bound
    }
}
