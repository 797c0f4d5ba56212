//! From what is kept for a call to its result, with PostgreSQL's types and rounding. Only here can a sum overflow.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::Decimal128Type;
use freshet_plan::{AggregateFunction, TotalsCall, Type, Value};
use freshet_rows::{Codec, array_of, data_type};
use freshet_scalar::{Code, Decimal, Error, Interval, Result};
use num_bigint::{BigInt, Sign};

use super::Accumulation;
use super::bags::result_field;
use super::exact::Exact;
use super::group::take_bytes;

/// Reads one call from the front of each state. A result that fails is NULL.
pub fn column(
    call: &TotalsCall,
    accumulation: &Accumulation,
    states: &mut [&[u8]],
    mut failed: impl FnMut(usize, Error),
) -> ArrayRef {
    let Accumulation::Sums(tallies) = accumulation else {
        let codec = Codec::new([result_field(call)]);
        let results = states.iter_mut().map(|state| match take_bytes(state) {
            [] => NULL,
            result => result,
        });
        return codec.decode(results).remove(0);
    };
    if matches!(call.function, AggregateFunction::Partial(_)) {
        let starts = states.to_vec();
        skip(accumulation, states);
        let sums = starts.iter().zip(&*states).map(|(start, rest)| &start[..start.len() - rest.len()]);
        return Arc::new(BinaryArray::from_iter_values(sums));
    }
    if let Some(column) = plain_column(call, tallies.len(), states) {
        return column;
    }
    let mut sums = Vec::with_capacity(tallies.len());
    let results = states.iter_mut().enumerate().map(|(row, state)| {
        sums.clear();
        sums.extend(tallies.iter().map(|_| Exact::read(state)));
        result(call, &sums).unwrap_or_else(|error| {
            failed(row, error);
            Value::Null
        })
    });
    array_of(call.ty, &results.collect::<Vec<_>>())
}

/// A count, or an exact sum, of which no number is large: the commonest by far. Otherwise it takes nothing.
fn plain_column(call: &TotalsCall, tallies: usize, states: &mut [&[u8]]) -> Option<ArrayRef> {
    let scale_of_arg = if let Some(Type::Numeric { scale, .. }) = call.arg { scale } else { 0 };
    match (&call.function, call.ty) {
        (AggregateFunction::Count, _) | (AggregateFunction::Sum, Type::Int8) => {}
        (AggregateFunction::Sum, Type::Numeric { scale, .. }) if scale == scale_of_arg => {}
        _ => return None,
    }
    let take_tally = |states: &mut [&[u8]]| {
        let mut is_plain = true;
        let take = |state| Exact::take_plain(state).unwrap_or_else(|| std::mem::take(&mut is_plain).into());
        Some(states.iter_mut().map(take).collect::<Vec<i64>>()).filter(|_| is_plain)
    };
    let mut rests = states.to_vec();
    let lens = take_tally(&mut rests)?;
    let column = if tallies == 1 {
        Int64Array::from(lens)
    } else {
        let nulls = NullBuffer::new(BooleanBuffer::collect_bool(lens.len(), |row| lens[row] > 0));
        Int64Array::new(take_tally(&mut rests)?.into(), Some(nulls).filter(|nulls| nulls.null_count() > 0))
    };
    states.copy_from_slice(&rests);
    Some(match call.ty {
        Type::Int8 => Arc::new(column),
        ty => Arc::new(column.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type(ty))),
    })
}

/// Whether [`column`] might call `failed`.
pub fn can_fail(call: &TotalsCall) -> bool {
    use AggregateFunction::*;
    !matches!((&call.function, call.arg), (Min | Max, _) | (Avg, Some(Type::Int2 | Type::Int4)))
}

/// Passes over what [`column`] would read.
pub fn skip(accumulation: &Accumulation, states: &mut [&[u8]]) {
    match accumulation {
        Accumulation::Sums(tallies) => {
            states.iter_mut().for_each(|state| tallies.iter().for_each(|_| _ = Exact::read(state)))
        }
        _ => states.iter_mut().for_each(|state| _ = take_bytes(state)),
    }
}

/// In a field whose NULLs come last.
const NULL: &[u8] = &[0xff];

/// `sums` are in the order that [`Accumulation::of`] gives their tallies.
pub fn result(call: &TotalsCall, sums: &[Exact]) -> Result<Value> {
    use AggregateFunction::*;
    let len = sums[0].to_i128().ok_or_else(|| out_of_range(Type::Int8))?;
    let scale = if let Some(Type::Numeric { scale, .. }) = call.arg { scale } else { 0 };
    let divisor = if call.function == Avg { len } else { 1 };
    match (&call.function, call.ty, &sums[1..]) {
        (Count, ..) => bigint(&sums[0]).map(Value::Int),
        _ if len <= 0 => Ok(Value::Null),
        (BoolAnd, _, [trues]) => Ok(Value::Bool(trues.to_i128() == Some(len))),
        (BoolOr, _, [trues]) => Ok(Value::Bool(!trues.is_zero())),
        (Sum, Type::Int8, [total]) => bigint(total).map(Value::Int),
        (Sum | Avg, Type::Numeric { scale: to, .. }, [total]) => {
            if let Some(units) = total.to_i128().filter(|_| divisor == 1 && to == scale) {
                return Decimal { units, scale }.fit(38, to).map(Value::Numeric);
            }
            let quick =
                total.to_i128().map(|units| Decimal { units, scale }.divide(Decimal::integer(divisor), to.max(scale)));
            match quick.filter(|_| to >= scale) {
                Some(quotient) => quotient?.fit(38, to).map(Value::Numeric),
                None => rounded(2 * total.to_big() * ten_to(to) / (divisor * ten_to(scale)), call.ty),
            }
        }
        (Sum | Avg, Type::Interval, [months, days, micros]) => {
            let total = Interval::new(bigint(months)?, bigint(days)?, bigint(micros)?)?;
            let Interval { months, days, micros } = if divisor == 1 { total } else { total.divide(len as f64)? };
            Ok(Value::Interval { months, days, micros })
        }
        (Sum | Avg, _, [total, nans, above, below]) => match (nans.is_zero(), above.is_zero(), below.is_zero()) {
            (true, true, true) => finite(total.over(divisor as f64), call.ty),
            (true, false, true) => Ok(float(f64::INFINITY)),
            (true, true, false) => Ok(float(f64::NEG_INFINITY)),
            _ => Ok(float(f64::NAN)),
        },
        (VarSamp | StddevSamp, ..) if len == 1 => Ok(Value::Null),
        (_, _, [_, _, unusual @ ..]) if !unusual.iter().all(Exact::is_zero) => Ok(float(f64::NAN)),
        (_, _, [total, squares, ..]) => spread(call, len, total, squares, scale),
        _ => unreachable!("{call:?} does not have these sums"),
    }
}

/// A variance or a standard deviation.
fn spread(call: &TotalsCall, len: i128, total: &Exact, squares: &Exact, scale: u8) -> Result<Value> {
    use AggregateFunction::*;
    let mut dividend = squares.times(&Exact::integer(len));
    dividend.add(&total.times(total).times(&Exact::integer(-1)));
    let divisor = len * (len - i128::from(matches!(call.function, VarSamp | StddevSamp)));
    let is_root = matches!(call.function, StddevPop | StddevSamp);
    let Type::Numeric { scale: to, .. } = call.ty else {
        let variance = dividend.over(divisor as f64);
        return finite(if is_root { variance.sqrt() } else { variance }, call.ty);
    };
    let (dividend, divisor) = (dividend.to_big().max(BigInt::ZERO), divisor * ten_to(scale).pow(2));
    let doubled: BigInt = 2 * ten_to(to);
    rounded(if is_root { (dividend * doubled.pow(2) / divisor).sqrt() } else { dividend * doubled / divisor }, call.ty)
}

fn ten_to(exponent: u8) -> BigInt {
    BigInt::from(10).pow(exponent.into())
}

/// Rounds half away from zero, given twice the units with their fraction cut off.
fn rounded(doubled: BigInt, ty: Type) -> Result<Value> {
    let half = if doubled.sign() == Sign::Minus { -1 } else { 1 };
    let units = i128::try_from((doubled + half) / 2).map_err(|_| out_of_range(ty))?;
    Decimal::integer(units).fit(38, 0).map(Value::Numeric)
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
        Type::Numeric { .. } => "numeric field overflow",
        _ => "value out of range: overflow",
    })
}
