//! The sums from which counts, averages and variances are made.

use freshet_plan::{Element, Value};
use freshet_rows::array::List;
use freshet_rows::numeric::Parts;
use freshet_scalar::BigDecimal;

use super::exact::Exact;

/// What is added up over the values that are not NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tally {
    /// One for each.
    Values,
    /// The finite ones themselves. A numeric counts in units of its last digit, and true as one.
    Total,
    Squares,
    NaNs,
    Infinities,
    NegativeInfinities,
    /// A sum of nothing else is `-0`.
    NegativeZeros,
    Months,
    Days,
    Micros,
    /// Of pairs of finite floats: their first items, their second ones, and the products of the two.
    Firsts,
    Seconds,
    Products,
    /// One for each other pair.
    UnusualPairs,
    /// Of plain `numeric`s, and apart for each scale: their digits as integers, the squares of those, and one for each. A
    /// result has the greatest scale that some value still has.
    Units,
    SquaredUnits,
    Scales,
}

impl Tally {
    /// Whether it counts values, and so stays smaller than their totals.
    pub fn is_count(self) -> bool {
        matches!(
            self,
            Tally::Values
                | Tally::NaNs
                | Tally::Infinities
                | Tally::NegativeInfinities
                | Tally::NegativeZeros
                | Tally::UnusualPairs
        )
    }

    /// What a pair adds, which is an array of two floats.
    fn addend_of_pair(self, bytes: &[u8]) -> Exact {
        let mut finite = List { bytes, element: Element::Float8 }.values().filter_map(|item| match item {
            Value::Float(bits) if f64::from_bits(bits).is_finite() => Some(Tally::Total.addend(&item)),
            _ => None,
        });
        match (self, finite.next().zip(finite.next())) {
            (Tally::Firsts, Some((first, _))) => first,
            (Tally::Seconds, Some((_, second))) => second,
            (Tally::Products, Some((first, second))) => first.times(&second),
            (Tally::UnusualPairs, None) => Exact::integer(1),
            _ => Exact::ZERO,
        }
    }

    pub fn is_by_scale(self) -> bool {
        matches!(self, Tally::Units | Tally::SquaredUnits | Tally::Scales)
    }

    /// The scale of a plain `numeric`, and what it adds there.
    #[inline]
    pub fn addend_of_decimal(self, bytes: &[u8]) -> (u16, Exact) {
        if self == Tally::Scales {
            return (Parts::read(bytes).scale, Exact::integer(1));
        }
        let decimal = BigDecimal::read(bytes);
        let units = Exact::units(&decimal);
        (decimal.scale(), if self == Tally::Units { units } else { units.times(&units) })
    }

    /// What one value adds. It must not be NULL.
    pub fn addend(self, value: &Value) -> Exact {
        let float = if let Value::Float(bits) = value { f64::from_bits(*bits) } else { 0.0 };
        match (self, value) {
            (Tally::Values, _) => Exact::integer(1),
            (_, Value::Bytes(bytes)) if self.is_by_scale() => {
                let (mut sums, (scale, addend)) = (Exact::ZERO, self.addend_of_decimal(bytes));
                sums.add_at(scale, &addend);
                sums
            }
            (_, Value::Bytes(pair)) => self.addend_of_pair(pair),
            (Tally::NaNs, _) => Exact::integer(float.is_nan()),
            (Tally::Infinities, _) => Exact::integer(float == f64::INFINITY),
            (Tally::NegativeInfinities, _) => Exact::integer(float == f64::NEG_INFINITY),
            (Tally::NegativeZeros, _) => Exact::integer(is_negative_zero(float)),
            (Tally::Months, Value::Interval { months, .. }) => Exact::integer(*months),
            (Tally::Days, Value::Interval { days, .. }) => Exact::integer(*days),
            (Tally::Squares, _) => Tally::Total.addend(value).times(&Tally::Total.addend(value)),
            (_, Value::Int(int) | Value::Interval { micros: int, .. }) => Exact::integer(*int),
            (_, Value::Bool(truth)) => Exact::integer(*truth),
            (_, Value::Numeric(units)) => Exact::integer(*units),
            _ => {
                let (mantissa, exponent) = Exact::decompose(if float.is_finite() { float } else { 0.0 });
                Exact::Small(mantissa.into(), exponent)
            }
        }
    }
}

fn is_negative_zero(float: f64) -> bool {
    float.to_bits() == (-0.0f64).to_bits()
}
