//! Tells from a group's stored bytes that no ranking shows it. Most changes of a large aggregate are of such groups, and are then
//! neither copied nor decoded.

use freshet_plan::{AggregateFunction, Type};
use freshet_rows::Field;

use super::bags::result_field;
use super::group::{Schema, take_bytes};
use super::ranking::Ranking;
use super::vector::Place;
use super::{extremes, finish};

/// For each ranking of an aggregate, how to read its [rank](super::ranking).
pub struct Sieve(Vec<Reader>);

struct Reader {
    source: Source,
    /// All bits are set if the order is descending.
    flip: i64,
    /// The rank of NULL.
    null: i64,
}

enum Source {
    Count(Place),
    /// The number of its values, and their total.
    Sum(Place, Place),
    /// A minimum or maximum, at this position among the calls that are not made from sums.
    Extreme(usize, Field),
}

impl Sieve {
    /// `None` if some rank has to be computed, or all groups must be looked at for their errors.
    pub fn new(schema: &Schema, rankings: &[Ranking]) -> Option<Self> {
        let reader = |ranking: &Ranking| {
            let (index, order) = ranking.ranked_call()?;
            let (call, slots) = (&schema.calls[index].0, &schema.slots);
            let source = match slots.of_call[index][..] {
                [count] if finish::is_a_tally(call) => Source::Count(slots.place(count)),
                [values, total] if finish::is_a_tally(call) => Source::Sum(slots.place(values), slots.place(total)),
                [] if matches!(call.function, AggregateFunction::Min | AggregateFunction::Max)
                    && has_ranks(call.ty) =>
                {
                    Source::Extreme(schema.unsummed.binary_search(&index).ok()?, result_field(call))
                }
                _ => return None,
            };
            let null = if order.nulls_first { i64::MIN } else { i64::MAX };
            Some(Reader { source, flip: -i64::from(order.descending), null })
        };
        let can_fail = schema.calls.iter().any(|(call, _)| finish::can_fail(call, false))
            || rankings.iter().any(Ranking::has_checks);
        rankings.iter().map(reader).collect::<Option<_>>().filter(|_| !can_fail && !rankings.is_empty()).map(Self)
    }

    /// Whether a group's rank is greater than each ranking's bound. Its sums must be [modest](super::exact::Exact::is_modest).
    #[inline(always)]
    pub fn is_past(&self, schema: &Schema, shown: &[u8], bounds: &[i64]) -> bool {
        self.0.iter().zip(bounds).all(|(reader, bound)| reader.rank(schema, shown).is_some_and(|rank| rank > *bound))
    }
}

fn has_ranks(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Int2 | Int4 | Int8 | Numeric { .. } | Float4 | Float8 | Date | Time | Timestamp | TimestampTz)
}

impl Reader {
    #[inline(always)]
    fn rank(&self, schema: &Schema, mut shown: &[u8]) -> Option<i64> {
        let ordinal = match self.source {
            Source::Count(count) => count.read(shown),
            Source::Sum(values, _) if values.read(shown) <= 0 => return Some(self.null),
            Source::Sum(_, total) => total.read(shown),
            Source::Extreme(position, field) => {
                schema.slots.pass(&mut shown);
                (0..position).for_each(|_| _ = take_bytes(&mut shown));
                let result @ [_, ..] = take_bytes(&mut shown) else { return Some(self.null) };
                match extremes::decode(field, result)? ^ -i64::from(field.descending) {
                    // The two zeros sort as one.
                    -1 if matches!(field.ty, Type::Float4 | Type::Float8) => 0,
                    ordinal => ordinal,
                }
            }
        };
        Some(ordinal ^ self.flip)
    }
}
