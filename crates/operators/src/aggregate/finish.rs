//! From what is kept for a call to its result, with PostgreSQL's types and rounding. Only here can a sum overflow.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryBuilder, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::Decimal128Type;
use freshet_plan::{AggregateFunction, TotalsCall, Type, Value};
use freshet_rows::{array_of, data_type};
use freshet_scalar::{BigDecimal, Code, Error, Interval, Result};

use super::exact::Exact;

/// One tally's sum in each row.
pub struct Tallied<'a> {
    pub integers: Vec<i64>,
    /// The rows in which it is not that integer, in order, each with its value.
    pub exceptions: &'a [(usize, Exact)],
}

impl Tallied<'_> {
    /// The rows must be taken in order.
    fn take(&mut self, row: usize) -> Exact {
        match self.exceptions {
            [(first, value), rest @ ..] if *first == row => {
                self.exceptions = rest;
                value.clone()
            }
            _ => Exact::integer(self.integers[row]),
        }
    }
}

/// The results of a call that is made from sums. One that fails is NULL.
pub fn column(call: &TotalsCall, mut tallies: Vec<Tallied>, mut failed: impl FnMut(usize, Error)) -> ArrayRef {
    let len = tallies[0].integers.len();
    if matches!(call.function, AggregateFunction::Partial(_)) {
        let (mut column, mut sums) = (BinaryBuilder::with_capacity(len, 8 * len), Vec::new());
        for row in 0..len {
            sums.clear();
            tallies.iter_mut().for_each(|tally| tally.take(row).write(&mut sums));
            column.append_value(&sums);
        }
        return Arc::new(column.finish());
    }
    if is_a_tally(call) && tallies.iter().all(|tally| tally.exceptions.is_empty()) {
        let last = tallies.pop().expect("a call has a tally").integers;
        let nulls = tallies.first().map(|values| BooleanBuffer::collect_bool(len, |row| values.integers[row] > 0));
        let column = Int64Array::new(last.into(), nulls.map(NullBuffer::new).filter(|nulls| nulls.null_count() > 0));
        return match call.ty {
            Type::Int8 => Arc::new(column),
            ty => Arc::new(column.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type(ty))),
        };
    }
    let mut sums = Vec::with_capacity(tallies.len());
    let mut take_sums = |row, sums: &mut Vec<Exact>| {
        sums.clear();
        tallies.iter_mut().for_each(|tally| sums.push(tally.take(row)));
    };
    // An average of integers is a plain `numeric`, and as a `Value` each would need an allocation.
    if call.ty == Type::VarNumeric && !matches!(call.function, AggregateFunction::OrNull(_)) {
        let (mut column, mut bytes) = (BinaryBuilder::with_capacity(len, 16 * len), Vec::new());
        for row in 0..len {
            take_sums(row, &mut sums);
            let number = values(&sums).and_then(|len| of_decimals(call, len, &sums[1..]));
            bytes.clear();
            let number = number.map_err(|error| failed(row, error)).unwrap_or_default();
            column.append_option(number.map(|number| number.write(&mut bytes)).map(|()| &bytes));
        }
        return Arc::new(column.finish());
    }
    let results = (0..len).map(|row| {
        take_sums(row, &mut sums);
        result(call, &sums).unwrap_or_else(|error| {
            failed(row, error);
            Value::Null
        })
    });
    array_of(call.ty, &results.collect::<Vec<_>>())
}

/// How many values a call has had.
fn values(sums: &[Exact]) -> Result<i128> {
    sums[0].to_i128().ok_or_else(|| out_of_range(Type::Int8))
}

/// Whether its result is its last tally as it is: a count or an exact sum, the commonest calls by far.
pub fn is_a_tally(call: &TotalsCall) -> bool {
    match (&call.function, call.ty) {
        (AggregateFunction::Count, _) | (AggregateFunction::Sum, Type::Int8) => true,
        (AggregateFunction::Sum, Type::Numeric { scale, .. }) => scale == scale_of_argument(call),
        _ => false,
    }
}

fn scale_of_argument(call: &TotalsCall) -> u8 {
    if let Some(Type::Numeric { scale, .. }) = call.arg { scale } else { 0 }
}

/// Whether [`column`] might call `failed`, given whether any of the call's sums is not [modest](Exact::is_modest).
pub fn can_fail(call: &TotalsCall, has_large_sum: bool) -> bool {
    use AggregateFunction::*;
    match (&call.function, call.ty) {
        (Count, _) | (Sum | Avg, Type::Int8 | Type::Float4 | Type::Float8) => has_large_sum,
        (Sum | Avg, Type::Numeric { .. } | Type::VarNumeric) => has_large_sum,
        (Sum | Avg | VarPop | VarSamp | StddevPop | StddevSamp | CovarPop, _) => true,
        _ => has_large_sum,
    }
}

/// `sums` are in the order that [`super::Accumulation::of`] gives their tallies.
pub fn result(call: &TotalsCall, sums: &[Exact]) -> Result<Value> {
    use AggregateFunction::*;
    if let OrNull(function) = &call.function {
        return Ok(result(&TotalsCall { function: (**function).clone(), ..*call }, sums).unwrap_or(Value::Null));
    }
    let len = values(sums)?;
    let divisor = if call.function == Avg { len } else { 1 };
    match (&call.function, call.ty, &sums[1..]) {
        (Count, ..) => bigint(&sums[0]).map(Value::Int),
        _ if len <= 0 => Ok(Value::Null),
        (BoolAnd, _, [trues]) => Ok(Value::Bool(trues.to_i128() == Some(len))),
        (BoolOr, _, [trues]) => Ok(Value::Bool(!trues.is_zero())),
        (Sum, Type::Int8, [total]) => bigint(total).map(Value::Int),
        (_, Type::Numeric { .. } | Type::VarNumeric, sums) => {
            of_decimals(call, len, sums)?.map_or(Ok(Value::Null), |number| number.to_value(call.ty))
        }
        (Sum | Avg, Type::Interval, [months, days, micros]) => {
            let total = Interval::new(bigint(months)?, bigint(days)?, bigint(micros)?)?;
            let Interval { months, days, micros } = if divisor == 1 { total } else { total.divide(len as f64)? };
            Ok(Value::Interval { months, days, micros })
        }
        (Sum, _, [_, _, _, _, negative_zeros]) if negative_zeros.to_i128() == Some(len) => Ok(float(-0.0)),
        (Sum | Avg, _, [total, nans, above, below, ..]) => match (nans.is_zero(), above.is_zero(), below.is_zero()) {
            (true, true, true) => finite(total.over(divisor as f64), call.ty),
            (true, false, true) => Ok(float(f64::INFINITY)),
            (true, true, false) => Ok(float(f64::NEG_INFINITY)),
            _ => Ok(float(f64::NAN)),
        },
        (CovarPop, _, [firsts, seconds, products, unusual]) if unusual.is_zero() => {
            let mut dividend = products.times(&Exact::integer(len));
            dividend.add(&firsts.times(seconds).times(&Exact::integer(-1)));
            finite(dividend.over(len as f64 * len as f64), call.ty)
        }
        (CovarPop, ..) => Ok(float(f64::NAN)),
        (VarSamp | StddevSamp, ..) if len == 1 => Ok(Value::Null),
        (_, _, [_, _, unusual @ ..]) if !unusual.iter().all(Exact::is_zero) => Ok(float(f64::NAN)),
        (_, _, [total, squares, ..]) => spread(call, len, total, squares),
        _ => unreachable!("{call:?} does not have these sums"),
    }
}

/// A sum, an average, a variance or a standard deviation of integers or `numeric`s.
fn of_decimals(call: &TotalsCall, len: i128, sums: &[Exact]) -> Result<Option<BigDecimal>> {
    use AggregateFunction::*;
    // The sum of the values to the first or second power.
    let total = |sum: &Exact, power: u16| match sums {
        [.., scales] if call.arg == Some(Type::VarNumeric) => {
            let zero = BigDecimal::small(0, power * scales.by_scale().next_back().map_or(0, |(scale, _)| scale));
            sum.by_scale().fold(zero, |total, (scale, units)| total.plus(&units.to_decimal(power * scale)))
        }
        _ => sum.to_decimal(power * u16::from(scale_of_argument(call))),
    };
    let (sum, count) = (total(&sums[0], 1), BigDecimal::integer(len));
    let result = match call.function {
        _ if len <= 0 => return Ok(None),
        Sum => sum.checked()?,
        Avg => sum.divide(&count)?,
        VarSamp | StddevSamp if len == 1 => return Ok(None),
        _ => match total(&sums[1], 2).times(&count).minus(&sum.times(&sum)) {
            dividend if dividend.signum() <= 0 => BigDecimal::integer(0),
            dividend => {
                let others = BigDecimal::integer(len - i128::from(matches!(call.function, VarSamp | StddevSamp)));
                let variance = dividend.divide(&count.times(&others))?;
                if matches!(call.function, StddevPop | StddevSamp) { variance.sqrt(variance.scale()) } else { variance }
            }
        },
    };
    Ok(Some(result))
}

/// A variance or a standard deviation of floats.
fn spread(call: &TotalsCall, len: i128, total: &Exact, squares: &Exact) -> Result<Value> {
    use AggregateFunction::*;
    let mut dividend = squares.times(&Exact::integer(len));
    dividend.add(&total.times(total).times(&Exact::integer(-1)));
    let divisor = len * (len - i128::from(matches!(call.function, VarSamp | StddevSamp)));
    let variance = dividend.over(divisor as f64);
    finite(if matches!(call.function, StddevPop | StddevSamp) { variance.sqrt() } else { variance }, call.ty)
}

fn bigint(sum: &Exact) -> Result<i64> {
    sum.to_i128().and_then(|sum| sum.try_into().ok()).ok_or_else(|| out_of_range(Type::Int8))
}

fn finite(value: f64, ty: Type) -> Result<Value> {
    let value = if ty == Type::Float4 { f64::from(value as f32) } else { value };
    if value.is_finite() { Ok(float(value)) } else { Err(out_of_range(ty)) }
}

fn float(value: f64) -> Value {
    Value::Float(value.to_bits())
}

fn out_of_range(ty: Type) -> Error {
    Code::OutOfRange.error(match ty {
        Type::Int8 => "bigint out of range",
        _ => "value out of range: overflow",
    })
}
