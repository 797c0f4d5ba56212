//! The sums from which counts, averages and variances are made.
//!
//! A tally's addends are prepared once for a chunk, whatever the number of views. Floats, too, are nearly always scaled
//! to plain integers there, so that every aggregate runs the same short loop.

use arrow::array::{Array, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, IntervalMonthDayNanoType};
use freshet_plan::{Element, Value};
use freshet_rows::array::List;
use freshet_rows::numeric::Parts;
use freshet_scalar::BigDecimal;

use super::exact::Exact;
use super::grouping::Grouped;
use crate::select::Column;

/// What is added up over the values that are not NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    fn is_by_scale(self) -> bool {
        matches!(self, Tally::Units | Tally::SquaredUnits | Tally::Scales)
    }

    /// The scale of a plain `numeric`, and what it adds there.
    #[inline]
    fn addend_of_decimal(self, bytes: &[u8]) -> (u16, Exact) {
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

/// What each row of a chunk adds, already multiplied by its count.
pub enum Addends {
    Zeros,
    /// Just the counts.
    Counts,
    /// Integers so small that no sum of them needs more than 64 bits.
    Small(Vec<i64>),
    /// Each times two to this exponent.
    Narrow(Vec<i64>, i32),
    Wide(Vec<Exact>),
    /// Each to the sum of its scale.
    ByScale(Vec<(u16, Exact)>),
}

impl Addends {
    pub fn narrow(addends: Vec<i64>, exponent: i32) -> Self {
        let bits = addends.iter().fold(0, |bits, addend| bits | addend.unsigned_abs());
        let is_small = exponent == 0 && u128::from(bits) * addends.len() as u128 <= i64::MAX as u128;
        if is_small { Self::Small(addends) } else { Self::Narrow(addends, exponent) }
    }

    pub fn new(column: &Column, tally: Tally, counts: &[i64]) -> Self {
        let array = column.array();
        let is_unusual =
            matches!(tally, Tally::NaNs | Tally::Infinities | Tally::NegativeInfinities | Tally::NegativeZeros);
        if is_unusual && let Some(floats) = array.as_primitive_opt::<Float64Type>() {
            // Without an early exit this is compiled to vector instructions.
            if floats.values().iter().fold(true, |all, float| all & float.is_finite() & !is_negative_zero(*float)) {
                return Self::Zeros;
            }
        }
        let weights: &[i64] = match array.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => &without_nulls(counts, nulls),
            None if tally == Tally::Values => return Self::Counts,
            None => counts,
        };
        match array.data_type() {
            _ if tally == Tally::Values => Self::narrow(weights.to_vec(), 0),
            DataType::Float64 => Self::of_floats(array.as_primitive::<Float64Type>().values(), tally, weights),
            DataType::Float32 => {
                let floats: Vec<f64> =
                    array.as_primitive::<Float32Type>().values().iter().map(|float| f64::from(*float)).collect();
                Self::of_floats(&floats, tally, weights)
            }
            DataType::Binary if tally.is_by_scale() => {
                let addends = array.as_binary::<i32>().iter().zip(weights).map(|(bytes, weight)| {
                    let (scale, addend) = tally.addend_of_decimal(bytes.unwrap_or_default());
                    (scale, if *weight == 1 { addend } else { addend.times(&Exact::integer(*weight)) })
                });
                Self::ByScale(addends.collect())
            }
            DataType::Binary => {
                let pairs = array.as_binary::<i32>().iter();
                Self::wide(pairs.map(|pair| tally.addend_of_pair(pair.unwrap_or_default())), tally, weights)
            }
            DataType::Interval(_) => {
                let intervals = array.as_primitive::<IntervalMonthDayNanoType>().values().iter();
                let parts = intervals.map(|interval| match tally {
                    Tally::Months => interval.months.into(),
                    Tally::Days => interval.days.into(),
                    _ => interval.nanoseconds / 1000,
                });
                Self::of_integers(&parts.collect::<Vec<_>>(), 0, tally, weights)
            }
            _ => match column.ordinals() {
                Some(integers) => Self::of_integers(integers, 0, tally, weights),
                None => Self::wide(
                    array.as_primitive::<Decimal128Type>().values().iter().copied().map(Exact::integer),
                    tally,
                    weights,
                ),
            },
        }
    }

    /// One for each of so many tallies, from a column of their sums. Only the given `rows` are read.
    pub fn of_partials(column: &Column, tallies: usize, rows: &[u32], counts: &[i64]) -> Vec<Self> {
        let partials = column.array().as_binary::<i32>();
        let mut addends = vec![vec![Exact::ZERO; counts.len()]; tallies];
        for row in rows.iter().map(|row| *row as usize).filter(|row| partials.is_valid(*row)) {
            let (mut sums, count) = (partials.value(row), Exact::integer(counts[row]));
            for addends in &mut addends {
                addends[row] = Exact::read(&mut sums).times(&count);
            }
        }
        addends.into_iter().map(Self::Wide).collect()
    }

    fn of_floats(floats: &[f64], tally: Tally, weights: &[i64]) -> Self {
        let count = |is_counted: fn(f64) -> bool| {
            if !floats.iter().any(|float| is_counted(*float)) {
                return Self::Zeros;
            }
            Self::narrow(
                floats.iter().zip(weights).map(|(float, weight)| i64::from(is_counted(*float)) * weight).collect(),
                0,
            )
        };
        match tally {
            Tally::NaNs => return count(f64::is_nan),
            Tally::Infinities => return count(|float| float == f64::INFINITY),
            Tally::NegativeInfinities => return count(|float| float == f64::NEG_INFINITY),
            Tally::NegativeZeros => return count(is_negative_zero),
            _ => {}
        }
        let decompose = |(float, weight): (&f64, &i64)| {
            Exact::decompose(if float.is_finite() && *weight != 0 { *float } else { 0.0 })
        };
        let parts: Vec<(i64, i32)> = floats.iter().zip(weights).map(decompose).collect();
        let (lowest, highest) =
            parts.iter().filter(|part| part.0 != 0).fold((i32::MAX, i32::MIN), |(lowest, highest), part| {
                (lowest.min(part.1), highest.max(part.1 + 64 - part.0.unsigned_abs().leading_zeros() as i32))
            });
        if lowest > highest {
            Self::Zeros
        } else if highest - lowest < 64 {
            let scaled = parts.iter().map(|(mantissa, exponent)| mantissa.wrapping_shl((exponent - lowest) as u32));
            Self::of_integers(&scaled.collect::<Vec<_>>(), lowest, tally, weights)
        } else {
            Self::wide(
                parts.iter().map(|(mantissa, exponent)| Exact::Small((*mantissa).into(), *exponent)),
                tally,
                weights,
            )
        }
    }

    fn of_integers(integers: &[i64], exponent: i32, tally: Tally, weights: &[i64]) -> Self {
        let is_squared = tally == Tally::Squares;
        let mut overflows = false;
        let addends = integers.iter().zip(weights).map(|(integer, weight)| {
            let (addend, first) = integer.overflowing_mul(*weight);
            let (addend, second) = if is_squared { addend.overflowing_mul(*integer) } else { (addend, false) };
            overflows |= first | second;
            addend
        });
        let addends = addends.collect();
        if overflows {
            return Self::wide(
                integers.iter().map(|integer| Exact::Small((*integer).into(), exponent)),
                tally,
                weights,
            );
        }
        Self::narrow(addends, if is_squared { 2 * exponent } else { exponent })
    }

    fn wide(values: impl Iterator<Item = Exact>, tally: Tally, weights: &[i64]) -> Self {
        let addend = |(value, weight): (Exact, &i64)| {
            let value = if tally == Tally::Squares { value.times(&value) } else { value };
            if *weight == 1 { value } else { value.times(&Exact::integer(*weight)) }
        };
        Self::Wide(values.zip(weights).map(addend).collect())
    }

    pub fn sum(&self, grouped: Grouped, counts: &[i64]) -> Sums {
        let narrow = |addends: &[i64], exponent| {
            if grouped.len == 1 {
                return Sums::Narrow(
                    vec![grouped.rows.iter().map(|row| i128::from(addends[*row as usize])).sum()],
                    exponent,
                );
            }
            let mut sums = vec![0; grouped.len];
            grouped.pairs().for_each(|(row, group)| sums[group] += i128::from(addends[row]));
            Sums::Narrow(sums, exponent)
        };
        match self {
            Self::Zeros => Sums::Zeros,
            Self::Counts => narrow(counts, 0),
            Self::Small(addends) if grouped.len == 1 => {
                Sums::Small(vec![grouped.rows.iter().map(|row| addends[*row as usize]).sum()])
            }
            Self::Small(addends) => {
                let mut sums = vec![0; grouped.len];
                grouped.pairs().for_each(|(row, group)| sums[group] += addends[row]);
                Sums::Small(sums)
            }
            Self::Narrow(addends, exponent) => narrow(addends, *exponent),
            Self::Wide(addends) => {
                let mut sums = vec![Exact::ZERO; grouped.len];
                grouped.pairs().for_each(|(row, group)| sums[group].add(&addends[row]));
                Sums::Wide(sums)
            }
            Self::ByScale(addends) => {
                let mut sums = vec![Exact::ZERO; grouped.len];
                grouped.pairs().for_each(|(row, group)| sums[group].add_at(addends[row].0, &addends[row].1));
                Sums::Wide(sums)
            }
        }
    }
}

/// The counts, with zero for the rows that are NULL.
fn without_nulls(counts: &[i64], nulls: &NullBuffer) -> Vec<i64> {
    let mut weights = Vec::with_capacity(counts.len());
    for (counts, valid) in counts.chunks(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        weights.extend(counts.iter().enumerate().map(|(bit, count)| count & -((valid >> bit & 1) as i64)));
    }
    weights
}

/// One tally's sum for each group.
pub enum Sums {
    Zeros,
    Small(Vec<i64>),
    Narrow(Vec<i128>, i32),
    Wide(Vec<Exact>),
}

impl From<Sums> for Addends {
    fn from(sums: Sums) -> Self {
        match sums {
            Sums::Zeros => Self::Zeros,
            Sums::Small(sums) => Self::narrow(sums, 0),
            Sums::Wide(sums) => Self::Wide(sums),
            Sums::Narrow(sums, exponent) => match sums.iter().map(|sum| i64::try_from(*sum)).collect() {
                Ok(narrow) => Self::narrow(narrow, exponent),
                Err(_) => Self::Wide(sums.into_iter().map(|sum| Exact::Small(sum, exponent)).collect()),
            },
        }
    }
}

impl Sums {
    #[inline]
    pub fn get(&self, group: usize) -> Exact {
        match self {
            Self::Zeros => Exact::ZERO,
            Self::Small(sums) => Exact::integer(sums[group]),
            Self::Narrow(sums, exponent) => Exact::Small(sums[group], *exponent),
            Self::Wide(sums) => sums[group].clone(),
        }
    }
}
