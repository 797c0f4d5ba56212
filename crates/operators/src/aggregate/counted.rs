//! Folds the numbers of a group's distinct values into its `count(DISTINCT x)`.
//!
//! The [`super::Distinct`] before it has the groups' keys as bytes, so they are neither decoded nor grouped again.

use arrow::array::AsArray;
use freshet_plan::{AggregateFunction, Expr, Partial, TotalsCall};
use freshet_rows::{Batch, Field, key_entropy, varint};

use super::Accumulation;
use super::exact::Exact;
use super::messages::Records;
use super::vector::{Slots, Vector};
use crate::{Emit, OverBudget, Transform};

/// Takes the place of [`super::Partials`] over an input that [is only counted](crate::Input::is_only_counted).
pub struct Counted(Vec<Member>);

struct Member {
    output: u32,
    group: Vec<Field>,
    slots: Slots,
    /// The slots of the calls that count the values. The other calls are fed by other inputs.
    counting: Vec<usize>,
    /// How many calls are not made from sums.
    unsummed: usize,
}

impl Counted {
    pub fn new(partials: &[Partial]) -> Self {
        let member = |(Partial { filter, aggregate, append_only, .. }, output): (&Partial, u32)| {
            assert!(filter.is_empty(), "a filter is applied before the DISTINCT");
            let width = aggregate.group.len();
            assert!(
                aggregate.group.iter().map(Expr::as_column).eq((0..width).map(Some)),
                "it has the groups of its input"
            );
            let calls: Vec<_> =
                aggregate.calls.iter().map(|call| Accumulation::of(&TotalsCall::of(call), *append_only)).collect();
            let slots = Slots::new(calls.iter());
            let counting = aggregate.calls.iter().zip(&slots.of_call).filter(|(call, _)| call.filter.is_none());
            assert!(
                counting.clone().all(|(call, _)| call.function == AggregateFunction::Count),
                "its input is only counted"
            );
            let (counting, unsummed) =
                (counting.map(|(_, slots)| slots[0]), slots.of_call.iter().filter(|it| it.is_empty()));
            let group = aggregate.group.iter().map(|expr| Field::key(expr.ty)).collect();
            Member { output, group, counting: counting.collect(), unsummed: unsummed.count(), slots }
        };
        // The outputs of stopped views have no calls.
        Self(partials.iter().zip(0..).filter(|(partial, _)| !partial.aggregate.calls.is_empty()).map(member).collect())
    }
}

impl Transform for Counted {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (keys, are_values) = (batch.columns[0].as_binary::<i32>(), batch.columns[1].as_boolean());
        for Member { output, group, slots, counting, unsummed } in &self.0 {
            out.work(&[*output])?;
            let (mut records, mut vector) = (Records::new(), Vector::default());
            for (row, count) in batch.counts.iter().enumerate() {
                records.bytes.push(key_entropy(group, keys.value(row)));
                varint::put_bytes(&mut records.bytes, keys.value(row));
                Exact::write_integer((*count).into(), &mut records.bytes);
                vector.reset(slots);
                for slot in counting {
                    vector.integers[*slot] = count * i64::from(are_values.value(row));
                }
                vector.write(slots, &mut records.bytes);
                records.bytes.resize(records.bytes.len() + unsummed, 0);
                records.close(*output, out)?;
            }
            records.emit(*output, out)?;
        }
        out.work(&[])
    }
}
