//! `generate_series` of integers, numerics or timestamps, for each row.

use arrow::array::ArrayRef;
use freshet_plan::{Expr, Function, Type, Value};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, array_of, value_at};
use freshet_scalar::{BigDecimal, Code, Error, calendar};

use crate::{Emit, Evaluator, OverBudget, Transform};

/// The longest series of one row. A mistaken bound puts its view in error, which is milder than stopping it.
const SERIES_ROWS_MAX: usize = 10_000_000;
const DAY_MICROS: i128 = 86_400_000_000;

pub struct Series {
    bounds: Evaluator,
    ty: Type,
}

impl Series {
    pub fn new(start: &Expr, stop: &Expr, step: &Expr) -> Self {
        Self { bounds: Evaluator::new([start, stop, step]), ty: start.ty }
    }

    /// Empty if any argument is NULL. The values are made as they are taken, since all of them can take 160 MB.
    fn values(&self, [start, stop, step]: [Value; 3]) -> Result<Box<dyn Iterator<Item = Value> + '_>, Error> {
        if self.ty == Type::VarNumeric {
            return decimals([start, stop, step].map(|bound| BigDecimal::of_value(&bound, self.ty)));
        }
        let mut series = None;
        if let (Some(first), Some(stop), Some(stride)) = (number(&start), number(&stop), number(&step)) {
            if stride == 0 {
                return Err(zero_step());
            }
            let is_time = matches!(self.ty, Type::Timestamp | Type::TimestampTz);
            let is_endless = is_time && [first, stop].into_iter().any(|end| calendar::is_infinite(end as i64));
            // From an infinity to itself there is one value, which is the one hopping window of an infinite time.
            if is_endless && (stop - first).signum() == stride.signum() {
                return Err(too_long());
            }
            let has_months = matches!(step, Value::Interval { months, .. } if months != 0) && !is_endless;
            let next = move |value: &i128| {
                if has_months { self.add_interval(*value, &step) } else { value.checked_add(stride) }
            };
            let is_within = move |value: &i128| if stride > 0 { *value <= stop } else { *value >= stop };
            let values = std::iter::successors(Some(first), next).take_while(is_within);
            if stop.saturating_sub(first) / stride >= SERIES_ROWS_MAX as i128
                || has_months && values.clone().nth(SERIES_ROWS_MAX).is_some()
            {
                return Err(too_long());
            }
            series = Some(values);
        }
        let numeric = matches!(self.ty, Type::Numeric { .. });
        let value = move |value| if numeric { Value::Numeric(value) } else { Value::Int(value as i64) };
        Ok(Box::new(series.into_iter().flatten().map(value)))
    }

    /// Months differ in length, so this takes the calendar.
    fn add_interval(&self, time: i128, step: &Value) -> Option<i128> {
        freshet_limits::interruption_point();
        let args = vec![Expr::literal(Value::Int(time as i64), self.ty), Expr::literal(step.clone(), Type::Interval)];
        number(&freshet_scalar::constant(&Expr::call(Function::Add, args, self.ty)).ok()?)
    }
}

fn zero_step() -> Error {
    Code::InvalidParameter.error("step size cannot equal zero")
}

fn too_long() -> Error {
    Code::InvalidParameter.error(format!("a series can have at most {SERIES_ROWS_MAX} values"))
}

/// A series of plain `numeric`s. The first has the places of the start, and the others also those of the step.
fn decimals(bounds: [Option<BigDecimal>; 3]) -> Result<Box<dyn Iterator<Item = Value>>, Error> {
    let [Some(start), Some(stop), Some(step)] = bounds else { return Ok(Box::new(std::iter::empty())) };
    let distance = stop.minus(&start);
    let steps = distance.divide_whole(&step).map_err(|_| zero_step())?.nearest_integer();
    let len = if distance.signum() == -step.signum() { 0 } else { steps.saturating_add(1) };
    if len > SERIES_ROWS_MAX as i128 {
        return Err(too_long());
    }
    let series = std::iter::successors(Some(start), move |value| Some(value.plus(&step))).take(len as usize);
    Ok(Box::new(series.map(|value| value.to_value(Type::VarNumeric).expect("it lies between the bounds"))))
}

fn number(value: &Value) -> Option<i128> {
    match *value {
        Value::Int(int) => Some(int.into()),
        Value::Numeric(unscaled) => Some(unscaled),
        Value::Interval { months, days, micros } => {
            Some((i128::from(months) * 30 + i128::from(days)) * DAY_MICROS + i128::from(micros))
        }
        _ => None,
    }
}

impl Transform for Series {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.resume(batch, 0, out)
    }

    fn resume(&mut self, batch: &Batch, mut done: u64, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let width = batch.columns.len();
        let mut input = self.bounds.extend(batch, None, out);
        let bounds: [ArrayRef; 3] = input.columns.split_off(width).try_into().expect("three were added");
        let joined = |pairs: &mut Vec<(u32, Value)>| {
            let mut batch = input.take(pairs.iter().map(|(row, _)| *row).collect());
            batch.columns.push(array_of(self.ty, pairs.iter().map(|(_, value)| value)));
            pairs.clear();
            batch
        };
        let (mut pairs, mut bytes, mut fuel) = (Vec::new(), 0, out.fuel());
        for row in 0..input.len() {
            let row_bytes = input.variable_bytes(row);
            let series = self.values(bounds.each_ref().map(|bound| value_at(bound, row)));
            let series = series.inspect_err(|error| out.error(None, error, input.counts[row]));
            for value in series.into_iter().flatten().skip(done as usize) {
                if fuel.is_empty() {
                    out.defer_rows(&input.slice(row..input.len()), done);
                    return Ok(());
                }
                done += 1;
                bytes += row_bytes + if let Value::Bytes(own) = &value { own.len() } else { 0 };
                pairs.push((row as u32, value));
                if pairs.len() as u64 == fuel.rows.min(BATCH_ROWS_MAX as u64) || bytes >= BATCH_BYTES_MAX {
                    bytes = 0;
                    out.emit(0, joined(&mut pairs))?;
                    fuel = out.fuel();
                }
            }
            done = 0;
        }
        out.emit(0, joined(&mut pairs))
    }
}
