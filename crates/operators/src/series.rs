//! `generate_series` of integers, numerics or timestamps, for each row.

use arrow::array::ArrayRef;
use freshet_plan::{Expr, Function, Type, Value};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, array_of, value_at};
use freshet_scalar::{Code, Error};

use crate::{Emit, Evaluator, OverBudget, Transform, Watermarks};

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
    fn values(&self, [start, stop, step]: [Value; 3]) -> Result<impl Iterator<Item = Value>, Error> {
        let invalid = |message: String| Code::InvalidParameter.error(message);
        let mut series = None;
        if let (Some(first), Some(stop), Some(stride)) = (number(&start), number(&stop), number(&step)) {
            if stride == 0 {
                return Err(invalid("step size cannot equal zero".into()));
            }
            let has_months = matches!(step, Value::Interval { months, .. } if months != 0);
            let next = move |value: &i128| {
                if has_months { self.add_interval(*value, &step) } else { value.checked_add(stride) }
            };
            let is_within = move |value: &i128| if stride > 0 { *value <= stop } else { *value >= stop };
            let values = std::iter::successors(Some(first), next).take_while(is_within);
            if stop.saturating_sub(first) / stride >= SERIES_ROWS_MAX as i128
                || has_months && values.clone().nth(SERIES_ROWS_MAX).is_some()
            {
                return Err(invalid(format!("a series can have at most {SERIES_ROWS_MAX} values")));
            }
            series = Some(values);
        }
        let numeric = matches!(self.ty, Type::Numeric { .. });
        Ok(series
            .into_iter()
            .flatten()
            .map(move |value| if numeric { Value::Numeric(value) } else { Value::Int(value as i64) }))
    }

    /// Months differ in length, so this takes the calendar.
    fn add_interval(&self, time: i128, step: &Value) -> Option<i128> {
        freshet_limits::interruption_point();
        let args = vec![Expr::literal(Value::Int(time as i64), self.ty), Expr::literal(step.clone(), Type::Interval)];
        number(&freshet_scalar::constant(&Expr::call(Function::Add, args, self.ty)).ok()?)
    }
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
        let width = batch.columns.len();
        let mut input = self.bounds.extend(batch, None, out);
        let bounds: [ArrayRef; 3] = input.columns.split_off(width).try_into().expect("three were added");
        let joined = |pairs: &mut Vec<(u32, Value)>| {
            let mut batch = input.take(pairs.iter().map(|(row, _)| *row).collect());
            batch.columns.push(array_of(self.ty, pairs.iter().map(|(_, value)| value)));
            pairs.clear();
            batch
        };
        let (mut pairs, mut bytes) = (Vec::new(), 0);
        for row in 0..input.len() {
            let row_bytes = input.variable_bytes(row);
            let series = self.values(bounds.each_ref().map(|bound| value_at(bound, row)));
            for value in series.inspect_err(|error| out.error(None, error, input.counts[row])).into_iter().flatten() {
                pairs.push((row as u32, value));
                bytes += row_bytes;
                if pairs.len() == BATCH_ROWS_MAX || bytes >= BATCH_BYTES_MAX {
                    bytes = 0;
                    out.emit(0, joined(&mut pairs))?;
                }
            }
        }
        out.emit(0, joined(&mut pairs))
    }

    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        inputs.column(0, column)
    }
}
