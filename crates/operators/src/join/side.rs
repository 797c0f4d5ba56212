//! One input of a join, compiled.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::NullBuffer;
use freshet_plan::{Expr, JoinKind, SortKey, Type};
use freshet_rows::{Batch, Codec};
use freshet_scalar::Program;

use super::condition::Order;
use super::stab::Stab;
use crate::layout::{Layout, above};
use crate::{Errors, Input, Predicate};

pub struct Side {
    pub types: Vec<Type>,
    pub append_only: bool,
    pub layout: Layout,
    /// For rows that can match nothing. Their keys need not even be computable.
    pub unmatchable: Layout,
    /// When its rows are in the output without a partner.
    pub alone: Option<Alone>,
    pub order: Option<Order>,
    /// The order's bounds, low and high.
    limits: [Option<Program>; 2],
    pub stab: Option<Stab>,
    gate: Option<Predicate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alone {
    IfMatched,
    IfUnmatched,
}

impl Alone {
    pub fn of(kind: JoinKind) -> [Option<Alone>; 2] {
        match kind {
            JoinKind::Inner => [None, None],
            JoinKind::Left | JoinKind::Anti => [Some(Alone::IfUnmatched), None],
            JoinKind::Full => [Some(Alone::IfUnmatched); 2],
            JoinKind::Semi => [Some(Alone::IfMatched), None],
        }
    }

    /// How many copies of a row are in the output for each that it has.
    pub fn copies(self, matched: bool) -> i64 {
        (matched == (self == Alone::IfMatched)).into()
    }
}

/// Some of a key's rows, by the value that they are ordered by. Both ends count.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from: Vec<u8>,
    pub before: Option<Vec<u8>>,
}

impl Span {
    pub const ALL: &Span = &Span { from: Vec::new(), before: None };

    pub fn new(low: Option<&[u8]>, high: Option<&[u8]>) -> Self {
        Self { from: low.unwrap_or_default().to_vec(), before: high.and_then(above) }
    }

    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (
            if self.from.is_empty() { Unbounded } else { Included(&self.from) },
            self.before.as_deref().map_or(Unbounded, Excluded),
        )
    }
}

impl Side {
    pub fn new(
        input: &Input,
        key: &[Expr],
        gate: Vec<Expr>,
        order: Option<Order>,
        kept: Vec<usize>,
        alone: Option<Alone>,
    ) -> Self {
        let sort = order.iter().map(|order| SortKey { expr: order.by.clone(), descending: false, nulls_first: true });
        let limits = order.as_ref().map_or([&None; 2], |order| [&order.low, &order.high]);
        Self {
            types: input.types.clone(),
            append_only: input.append_only,
            layout: Layout::custom(&input.types, key, &sort.collect::<Vec<_>>(), kept, &[]),
            unmatchable: Layout::new(&input.types, &[], &[]),
            alone,
            limits: limits.map(|limit| limit.as_ref().map(Program::compile)),
            stab: order.as_ref().and_then(|order| order.stab.as_ref()).map(Stab::new),
            order,
            gate: Expr::all(gate).as_ref().map(Predicate::new),
        }
    }

    /// The rows that may match, and if there are any that can't, a flag for each of those.
    pub fn admit(&self, batch: &Batch, errors: &mut dyn Errors) -> (Batch, Option<BooleanArray>) {
        let Some(gate) = &self.gate else { return (batch.clone(), None) };
        let (truth, known) = gate.test(batch, None, errors).into_parts();
        let admitted = known.as_ref().map(NullBuffer::inner).map_or(truth.clone(), |known| &truth & known);
        let refused = (admitted.count_set_bits() < batch.len()).then(|| (!&admitted).into());
        (batch.filter(&admitted.into()), refused)
    }

    pub fn is_bounded(&self) -> bool {
        self.limits.iter().any(Option::is_some)
    }

    /// For each of the other side's rows, where its matches lie on this one. A bound that overflows is no bound.
    pub fn spans(&self, other: &[ArrayRef], len: usize) -> Vec<Span> {
        let [low, high] =
            self.limits.each_ref().map(|limit| Some(Values::of(limit.as_ref()?, self.layout.order(), other, len)));
        let at = |values: &'_ Option<Values>, row| values.as_ref()?.get(row).map(<[u8]>::to_vec);
        (0..len).map(|row| Span::new(at(&low, row).as_deref(), at(&high, row).as_deref())).collect()
    }
}

/// An expression's values, encoded.
pub struct Values {
    column: ArrayRef,
    bytes: freshet_rows::Rows,
}

impl Values {
    pub fn of(program: &Program, codec: &Codec, columns: &[ArrayRef], len: usize) -> Self {
        let (column, _) = program.evaluate(columns, len);
        Self { bytes: codec.encode(std::slice::from_ref(&column), len), column }
    }

    /// `None` if it is NULL or failed.
    pub fn get(&self, row: usize) -> Option<&[u8]> {
        self.column.is_valid(row).then(|| self.bytes.get(row))
    }
}
