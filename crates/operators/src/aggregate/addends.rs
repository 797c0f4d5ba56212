//! What each value of a column adds to a sum, and those sums by group.
//!
//! Addends are prepared once for each evaluation of a term, whatever the number of views. Floats and plain `numeric`s are nearly
//! always scaled to integers there, so that every aggregate runs the same short loop, and no sum is ever rounded.

use std::ops::AddAssign;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use freshet_rows::value_at;

use super::exact::Exact;
use super::tallies::Tally;
use crate::select::{Column, Evaluated, Part, bounds, gather};

/// Up to so many groups have each sum in so many parts while rows are added.
const BANKED_GROUPS_MAX: usize = 64;
const BANKS: usize = 4;

/// What is taken of each value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Summand {
    Tally(Tally),
    /// The sum at this position in the result of a [`freshet_plan::AggregateFunction::Partial`].
    Partial(usize),
}

/// An integer counts so many of these: two to an exponent, in the sum of the `numeric`s that have a scale.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Unit {
    exponent: i32,
    scale: u16,
}

impl Unit {
    fn times(self, integer: i128) -> Exact {
        match self {
            Self { exponent, scale: 0 } => Exact::Small(integer, exponent),
            Self { exponent: 0, scale } => Exact::at_scale(integer, scale),
            Self { exponent, scale } => {
                let mut sum = Exact::ZERO;
                sum.add_at(scale, &Exact::Small(integer, exponent));
                sum
            }
        }
    }
}

/// A number for each value or group. That of a NULL is zero. `bits` is at least the length of the greatest magnitude.
pub enum Addends {
    Zeros,
    Ones,
    Small {
        integers: Vec<i64>,
        bits: u32,
    },
    Wide {
        integers: Vec<i128>,
        bits: u32,
        unit: Unit,
    },
    /// Each with the scale to whose sum it belongs.
    Exact(Vec<(u16, Exact)>),
}

/// Some rows of one chunk, on their way into sums.
pub struct Input<'a> {
    pub addends: &'a Addends,
    /// As [`Column::positions`].
    pub positions: Option<&'a [u32]>,
    pub rows: &'a [u32],
}

impl<'a> Input<'a> {
    pub fn new(column: &'a Column, summand: Summand, rows: &'a [u32]) -> Self {
        let addends = match summand {
            Summand::Tally(Tally::Values) if !column.values.has_nulls => &Addends::Ones,
            Summand::Tally(Tally::NaNs | Tally::Infinities | Tally::NegativeInfinities | Tally::NegativeZeros)
                if column.values.are_usual_floats() =>
            {
                &Addends::Zeros
            }
            _ => column.values.addends.get(summand, || Addends::new(&column.values, summand)),
        };
        Self { addends, positions: column.positions(), rows }
    }
}

/// How often each of some rows counts.
#[derive(Clone)]
pub struct Weights {
    pub of_row: Vec<i64>,
    /// No sum of their magnitudes is longer.
    bits: u32,
}

impl Weights {
    pub fn new(of_row: Vec<i64>) -> Self {
        Self::with_bits(bits_of(bounds(&of_row)), of_row)
    }

    /// The counts of these parts' rows.
    pub fn of(parts: &[Part]) -> Self {
        let (mut of_row, mut bits) = (Vec::with_capacity(parts.iter().map(|part| part.rows.len()).sum()), 0);
        for Part { chunk, rows, .. } in parts {
            match chunk.count_bounds() {
                (least, greatest) if least == greatest => of_row.resize(of_row.len() + rows.len(), least),
                _ => gather(chunk.counts(), None, rows, &mut of_row),
            }
            bits = bits.max(bits_of(chunk.count_bounds()));
        }
        Self::with_bits(bits, of_row)
    }

    fn with_bits(of_each: u32, of_row: Vec<i64>) -> Self {
        Self { bits: of_each + usize::BITS - of_row.len().leading_zeros(), of_row }
    }
}

/// The length of the greatest magnitude within these bounds.
fn bits_of((least, greatest): (i64, i64)) -> u32 {
    u64::BITS - (least.unsigned_abs() | greatest.unsigned_abs()).leading_zeros()
}

impl Addends {
    fn new(values: &Evaluated, summand: Summand) -> Self {
        let (array, has_nulls) = (&values.array, values.has_nulls);
        let each = |addend: &dyn Fn(usize) -> (u16, Exact)| {
            let addend = |row| if has_nulls && array.is_null(row) { (0, Exact::ZERO) } else { addend(row) };
            Self::scaled((0..array.len()).map(addend).collect())
        };
        let without_nulls = |mut integers: Vec<i64>| {
            array.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| integers[row] = 0));
            Self::Small { bits: bits_of(bounds(&integers)), integers }
        };
        let tally = match summand {
            Summand::Tally(tally) => tally,
            Summand::Partial(position) => {
                let partials = array.as_binary::<i32>();
                return each(&|row| {
                    let mut sums = partials.value(row);
                    (0..position).for_each(|_| _ = Exact::read(&mut sums));
                    (0, Exact::read(&mut sums))
                });
            }
        };
        let floats = array.as_primitive_opt::<Float64Type>().map(|floats| &floats.values()[..]);
        match (tally, array.data_type()) {
            (Tally::Values, _) => without_nulls(vec![1; array.len()]),
            (Tally::Total, _) if let Some(scaled) = floats.and_then(|floats| Self::of_floats(floats, array)) => scaled,
            (Tally::Total, ty)
                if !ty.is_floating()
                    && let Some(integers) = values.ordinals() =>
            {
                without_nulls(integers.to_vec())
            }
            (_, DataType::Binary) if tally.is_by_scale() => {
                let decimals = array.as_binary::<i32>();
                each(&|row| tally.addend_of_decimal(decimals.value(row)))
            }
            _ => each(&|row| (0, tally.addend(&value_at(array, row)))),
        }
    }

    /// `None` if their magnitudes are too far apart.
    fn of_floats(floats: &[f64], array: &dyn Array) -> Option<Self> {
        let (mut parts, mut lowest, mut highest) = (Vec::with_capacity(floats.len()), 0, 0);
        for float in floats {
            parts.push(Exact::decompose(if float.is_finite() { *float } else { 0.0 }));
        }
        array.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| parts[row] = (0, 0)));
        for (mantissa, exponent) in &parts {
            lowest = lowest.min(*exponent);
            highest = highest.max(exponent + 64 - mantissa.unsigned_abs().leading_zeros() as i32);
        }
        let bits = Some((highest - lowest) as u32).filter(|bits| *bits < i128::BITS)?;
        let integers = parts.iter().map(|(mantissa, exponent)| i128::from(*mantissa) << (exponent - lowest));
        Some(Self::Wide { integers: integers.collect(), bits, unit: Unit { exponent: lowest, scale: 0 } })
    }

    /// Makes integers of the numbers, if one unit suits them all.
    fn scaled(numbers: Vec<(u16, Exact)>) -> Self {
        let (mut unit, mut highest) = (None::<Unit>, i32::MIN);
        for &(scale, ref number) in numbers.iter().filter(|(_, number)| !number.is_zero()) {
            let &Exact::Small(mantissa, exponent) = number else { return Self::Exact(numbers) };
            let unit = unit.get_or_insert(Unit { exponent: 0, scale });
            if unit.scale != scale {
                return Self::Exact(numbers);
            }
            unit.exponent = unit.exponent.min(exponent);
            highest = highest.max(exponent + 128 - mantissa.unsigned_abs().leading_zeros() as i32);
        }
        let Some(unit) = unit else { return Self::Zeros };
        let integers = numbers.iter().map(|(_, number)| match *number {
            Exact::Small(mantissa, exponent) if mantissa != 0 => mantissa << (exponent - unit.exponent),
            _ => 0,
        });
        match (highest - unit.exponent) as u32 {
            bits @ ..64 if unit == Unit::default() => {
                Self::Small { integers: integers.map(|it| it as i64).collect(), bits }
            }
            bits @ ..128 => Self::Wide { integers: integers.collect(), bits, unit },
            _ => Self::Exact(numbers),
        }
    }

    /// Their length and unit, if they are integers.
    fn form(&self) -> Option<(u32, Unit)> {
        match self {
            Self::Zeros | Self::Ones => Some((1, Unit::default())),
            Self::Small { bits, .. } => Some((*bits, Unit::default())),
            Self::Wide { bits, unit, .. } => Some((*bits, *unit)),
            Self::Exact(_) => None,
        }
    }

    /// Each of `len` groups' sum, in the narrowest form that can't overflow. `weights` and `groups` have an item for each row of
    /// the inputs, one input after another.
    pub fn sum(inputs: &[Input], weights: &Weights, groups: &[u32], len: usize) -> Self {
        let forms =
            inputs.iter().filter(|input| !matches!(input.addends, Self::Zeros)).map(|input| input.addends.form());
        let common = |a: Option<(u32, Unit)>, b: Option<(u32, Unit)>| {
            let ((a_bits, a), (b_bits, b)) = a.zip(b).filter(|((_, a), (_, b))| a.scale == b.scale)?;
            let exponent = a.exponent.min(b.exponent);
            let bits = (a_bits + a.exponent.abs_diff(exponent)).max(b_bits + b.exponent.abs_diff(exponent));
            Some((bits, Unit { exponent, ..a }))
        };
        let Some(form) = forms.reduce(common) else { return Self::Zeros };
        let mut sums = match form.map(|(bits, unit)| (bits + weights.bits, unit)) {
            Some((bits @ ..64, unit)) if unit == Unit::default() => Self::Small { integers: vec![0; len], bits },
            Some((bits @ ..128, unit)) => Self::Wide { integers: vec![0; len], bits, unit },
            _ => Self::Exact(vec![(0, Exact::ZERO); len]),
        };
        let mut start = 0;
        for input in inputs {
            let end = start + input.rows.len();
            sums.add(input, &weights.of_row[start..end], &groups[start..end]);
            start = end;
        }
        sums
    }

    fn add(&mut self, input: &Input, weights: &[i64], groups: &[u32]) {
        let rows = (input, weights, groups);
        match (self, input.addends) {
            (_, Self::Zeros) => {}
            (Self::Small { integers: sums, .. }, Self::Ones) => accumulate(sums, rows, |_, weight| weight),
            (Self::Small { integers: sums, .. }, Self::Small { integers, .. }) => {
                accumulate(sums, rows, |at, weight| integers[at] * weight);
            }
            (Self::Small { integers: sums, .. }, Self::Wide { integers, .. }) => {
                accumulate(sums, rows, |at, weight| integers[at] as i64 * weight);
            }
            (Self::Wide { integers: sums, unit, .. }, addends) => {
                let factor = 1 << (addends.form().expect("they are integers").1.exponent - unit.exponent);
                let scaled = |weight: i64| i128::from(weight) * factor;
                match addends {
                    Self::Small { integers, .. } => {
                        accumulate(sums, rows, |at, weight| i128::from(integers[at]) * scaled(weight))
                    }
                    Self::Wide { integers, .. } => accumulate(sums, rows, |at, weight| integers[at] * scaled(weight)),
                    _ => accumulate(sums, rows, |_, weight| scaled(weight)),
                }
            }
            (Self::Exact(sums), addends) => {
                for ((&row, &weight), &group) in input.rows.iter().zip(weights).zip(groups) {
                    let at = input.positions.map_or(row, |positions| positions[row as usize]) as usize;
                    let (scale, addend) =
                        if let Self::Exact(numbers) = addends { &numbers[at] } else { &(0, addends.get(at)) };
                    let addend = if weight == 1 { addend } else { &addend.times(&Exact::integer(weight)) };
                    let (_, sum) = &mut sums[group as usize];
                    if *scale == 0 { sum.add(addend) } else { sum.add_at(*scale, addend) }
                }
            }
            _ => unreachable!("the sums are wide enough for all addends"),
        }
    }

    #[inline]
    pub fn get(&self, at: usize) -> Exact {
        match self {
            Self::Zeros => Exact::ZERO,
            Self::Ones => Exact::integer(1),
            Self::Small { integers, .. } => Exact::integer(integers[at]),
            Self::Wide { integers, unit, .. } => unit.times(integers[at]),
            Self::Exact(numbers) if numbers[at].0 == 0 => numbers[at].1.clone(),
            Self::Exact(numbers) => {
                let mut sum = Exact::ZERO;
                sum.add_at(numbers[at].0, &numbers[at].1);
                sum
            }
        }
    }
}

/// Adds to each row's group what `addend` makes of its position and its weight. It has no branch that depends on the data.
#[inline(always)]
fn accumulate<T: Copy + Default + AddAssign>(
    sums: &mut [T],
    (input, weights, groups): (&Input, &[i64], &[u32]),
    addend: impl Fn(usize, i64) -> T,
) {
    match input.positions {
        Some(all) => {
            accumulate_rows(sums, (input.rows, weights, groups), |row, weight| addend(all[row] as usize, weight))
        }
        None => accumulate_rows(sums, (input.rows, weights, groups), addend),
    }
}

#[inline(always)]
fn accumulate_rows<T: Copy + Default + AddAssign>(
    sums: &mut [T],
    (rows, weights, groups): (&[u32], &[i64], &[u32]),
    addend: impl Fn(usize, i64) -> T,
) {
    let (rows, weights) = (&rows[..groups.len()], &weights[..groups.len()]);
    if let [only] = sums {
        let mut sum = T::default();
        for at in 0..groups.len() {
            sum += addend(rows[at] as usize, weights[at]);
        }
        return *only += sum;
    }
    let mut done = 0;
    if sums.len() <= BANKED_GROUPS_MAX && groups.len() >= 4 * BANKED_GROUPS_MAX {
        // An addition has to wait for the last one to the same sum, so neighbouring rows add to different ones.
        let mut banks = [[T::default(); BANKS]; BANKED_GROUPS_MAX];
        let [rows, groups] = [rows, groups].map(|all| all.as_chunks::<BANKS>().0);
        for ((rows, weights), groups) in rows.iter().zip(weights.as_chunks::<BANKS>().0).zip(groups) {
            for bank in 0..BANKS {
                banks[groups[bank] as usize % BANKED_GROUPS_MAX][bank] += addend(rows[bank] as usize, weights[bank]);
            }
        }
        sums.iter_mut().zip(&banks).for_each(|(sum, banks)| banks.iter().for_each(|part| *sum += *part));
        done = groups.len() * BANKS;
    }
    for at in done..groups.len() {
        sums[groups[at] as usize] += addend(rows[at] as usize, weights[at]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two chunks' addends may differ in width, in exponent and in scale, and their sums may need any form.
    #[test]
    fn chunks_of_any_forms_add_up_exactly() {
        let number = |scale, mantissa, exponent| (scale, Exact::Small(mantissa, exponent));
        let numbers = [
            number(0, 0, 0),
            number(0, -7, 0),
            number(0, i64::MIN.into(), 0),
            number(0, i128::MAX, 0),
            number(0, 3, -40),
            number(0, -5, -126),
            number(0, 1, -1074),
            number(0, 9, 900),
            number(2, 150, 0),
            number(3, i128::MIN + 1, 0),
        ];
        let pairs = numbers.iter().flat_map(|a| numbers.iter().map(move |b| vec![a.clone(), b.clone()]));
        for (first, second) in pairs.clone().flat_map(|first| pairs.clone().map(move |second| (first.clone(), second)))
        {
            for weights in [[1, 1, 1, 1], [-1, 0, 2, 1], [i64::MAX, i64::MAX, i64::MIN, 3]] {
                let addends = [Addends::scaled(first.clone()), Addends::scaled(second.clone())];
                let inputs =
                    addends.each_ref().map(|addends| Input { addends, positions: Some(&[1, 0]), rows: &[1, 0] });
                let sums = Addends::sum(&inputs, &Weights::new(weights.into()), &[1; 4], 2);
                let mut rest = sums.get(1);
                for ((scale, number), weight) in first.iter().chain(&second).zip(weights) {
                    rest.add_at(*scale, &number.times(&Exact::integer(-i128::from(weight))));
                }
                assert!(rest.is_zero() && sums.get(0).is_zero(), "{first:?} and {second:?} times {weights:?}");
            }
        }
    }
}
