//! One call over a window's frame: an accumulator that rows enter and leave one at a time.

use std::collections::BTreeMap;

use freshet_plan::{AggregateCall, AggregateFunction, Expr, Function, TotalsCall, Type, Value};
use freshet_rows::{Field, varint};
use freshet_scalar::Result;

use super::exact::Exact;
use super::quantile::{nth, percentile};
use super::{Accumulation, bags, finish};

/// A call, compiled.
pub struct Sliding {
    call: TotalsCall,
    accumulation: Accumulation,
    /// What it reads of a row. The last is its argument, which is NULL if the row does not pass the call's filter.
    pub inputs: Vec<(Expr, Field)>,
}

/// The rows that are in a frame. Each is given as its encoded [`Sliding::inputs`].
pub struct Accumulator<'a> {
    of: &'a Sliding,
    sums: Vec<Exact>,
    bag: BTreeMap<&'a [u8], i64>,
}

impl Sliding {
    pub fn new(call: &AggregateCall) -> Self {
        let mut arg = call.arg.clone().unwrap_or(Expr::literal(Value::Bool(true), Type::Bool));
        let ty = arg.ty;
        if let Some(filter) = &call.filter {
            arg = Expr::call(Function::Case, vec![filter.clone(), arg, Expr::literal(Value::Null, ty)], ty);
        }
        let totals = TotalsCall { function: call.function.clone(), arg: Some(ty), ty: call.ty };
        let accumulation = Accumulation::of(&totals, false);
        let order = call.function.order();
        let exprs = order.iter().map(|sort| sort.expr.clone()).chain([arg]);
        let fields = if let Accumulation::Bag(fields) = &accumulation { fields.clone() } else { vec![Field::row(ty)] };
        Self { call: totals, accumulation, inputs: exprs.zip(fields).collect() }
    }

    pub fn ty(&self) -> Type {
        self.call.ty
    }

    /// Whether a few bytes can stand for any number of rows that will never leave.
    pub fn can_summarize(&self) -> bool {
        matches!(self.accumulation, Accumulation::Sums(_))
            || matches!(self.call.function, AggregateFunction::Min | AggregateFunction::Max)
    }

    /// Starts from what [`Accumulator::summarize`] wrote, or from no bytes for no rows.
    pub fn resume<'a>(&'a self, mut summary: &'a [u8]) -> Accumulator<'a> {
        let tallies = if let Accumulation::Sums(tallies) = self.accumulation { tallies.len() } else { 0 };
        let sums =
            (0..tallies).map(|_| if summary.is_empty() { Exact::ZERO } else { Exact::read(&mut summary) }).collect();
        Accumulator {
            of: self,
            sums,
            bag: varint::take_bytes(&mut summary).map(|least| (least, 1)).into_iter().collect(),
        }
    }
}

impl<'a> Accumulator<'a> {
    pub fn add(&mut self, inputs: &'a [u8], count: i64) {
        let ((_, field), order) = self.of.inputs.split_last().expect("every call has an argument");
        let mut arg = order.iter().fold(inputs, |rest, (_, field)| &rest[field.len(rest)..]);
        if field.is_null(arg) && !matches!(self.of.call.function, AggregateFunction::ArrayAgg { .. }) {
            return;
        }
        if let Accumulation::Sums(tallies) = self.of.accumulation {
            let (value, count) = (field.take_value(&mut arg), Exact::integer(count));
            self.sums.iter_mut().zip(tallies).for_each(|(sum, tally)| sum.add(&tally.addend(&value).times(&count)));
            return;
        }
        let copies = self.bag.entry(inputs).or_default();
        *copies += count;
        if *copies == 0 {
            self.bag.remove(inputs);
        }
    }

    pub fn result(&self) -> Result<Value> {
        let Accumulation::Bag(fields) = &self.of.accumulation else { return finish::result(&self.of.call, &self.sums) };
        let values = self.bag.iter().map(|(value, count)| (*value, *count));
        Ok(match (&self.of.call.function, values.clone().next()) {
            (_, None) => Value::Null,
            (AggregateFunction::StringAgg { separator, .. }, _) => bags::joined(values, fields, separator),
            (AggregateFunction::ArrayAgg { .. }, _) => bags::listed(values, fields),
            (AggregateFunction::Percentile { fraction, continuous, .. }, _) => {
                let (len, at) = (self.bag.values().sum(), |position| nth(values.clone(), position));
                percentile(len, at, fields[0], f64::from_bits(*fraction), *continuous)
            }
            (_, Some((mut least, _))) => fields[0].take_value(&mut least),
        })
    }

    pub fn summarize(&self, out: &mut Vec<u8>) {
        self.sums.iter().for_each(|sum| sum.write(out));
        self.bag.keys().take(1).for_each(|least| varint::put_bytes(out, least));
    }
}
