//! Iterators over the expressions inside operators, for passes that inspect or rewrite them.

use crate::{Aggregate, AggregateCall, AggregateFunction, Bound, Expr, Frame, SortKey, Window, WindowCall};

impl Aggregate {
    /// The grouping expressions, and then those of the calls.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.group.iter().chain(self.calls.iter().flat_map(AggregateCall::exprs))
    }

    /// The same expressions as [`Aggregate::exprs`], for rewriting.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.group.iter_mut().chain(self.calls.iter_mut().flat_map(AggregateCall::exprs_mut))
    }
}

impl AggregateFunction {
    /// The `ORDER BY` inside the call. It is empty for a function that does not have one.
    pub fn order(&self) -> &[SortKey] {
        if let Self::StringAgg { order, .. } | Self::ArrayAgg { order } | Self::Nth { order, .. } = self {
            order
        } else {
            &[]
        }
    }

    /// The same keys as [`AggregateFunction::order`], for rewriting.
    pub fn order_mut(&mut self) -> &mut [SortKey] {
        if let Self::StringAgg { order, .. } | Self::ArrayAgg { order } | Self::Nth { order, .. } = self {
            order
        } else {
            &mut []
        }
    }
}

impl AggregateCall {
    /// The call's argument, filter and sort keys.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.arg.iter().chain(&self.filter).chain(self.function.order().iter().map(|key| &key.expr))
    }

    /// The same expressions as [`AggregateCall::exprs`], for rewriting.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.arg.iter_mut().chain(&mut self.filter).chain(self.function.order_mut().iter_mut().map(|key| &mut key.expr))
    }
}

impl Window {
    /// All expressions of the partitioning, the order, the calls and their frames.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        let keys = self.order.iter_mut().chain(&mut self.ties).map(|key| &mut key.expr);
        let mut exprs: Vec<_> = self.partition.iter_mut().chain(keys).collect();
        for call in &mut self.calls {
            match call {
                WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank | WindowCall::Ntile(_) => {}
                WindowCall::SessionFirst { .. } | WindowCall::SessionLast { .. } => {}
                WindowCall::Shift { arg, default, .. } => exprs.extend([arg, default]),
                WindowCall::FirstValue(arg, frame)
                | WindowCall::LastValue(arg, frame)
                | WindowCall::NthValue(arg, _, frame) => {
                    exprs.extend(frame.exprs_mut().chain([arg]));
                }
                WindowCall::Aggregate(call, frame) => exprs.extend(call.exprs_mut().chain(frame.exprs_mut())),
            }
        }
        exprs
    }
}

impl Frame {
    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        [&mut self.start, &mut self.end]
            .into_iter()
            .filter_map(|bound| if let Bound::Range(expr) = bound { Some(expr) } else { None })
    }
}
