//! The expressions inside an operator.

use freshet_plan::{Aggregate, AggregateCall, AggregateFunction, Bound, Expr, Join, Op, Window, WindowCall};

/// Defines functions that list the expressions of an operator and of an aggregate call, by shared or unique reference.
macro_rules! expression_lists {
    ($of_op:ident, $of_call:ident $(, $mut:tt)?) => {
        pub fn $of_call(call: &$($mut)? AggregateCall) -> Vec<&$($mut)? Expr> {
            let mut all = Vec::new();
            all.extend(&$($mut)? call.arg);
            all.extend(&$($mut)? call.filter);
            if let AggregateFunction::StringAgg { order, .. } = &$($mut)? call.function {
                all.extend(order.into_iter().map(|key| &$($mut)? key.expr));
            }
            all
        }

        pub fn $of_op(op: &$($mut)? Op) -> Vec<&$($mut)? Expr> {
            let mut all = Vec::new();
            match op {
                Op::Table(_) | Op::Late(_) | Op::View(_) | Op::Values(_) | Op::Now | Op::Union => {}
                Op::Filter(predicate) => all.push(predicate),
                Op::Project(exprs) => all.extend(exprs),
                Op::Series { start, stop, step } => all.extend([start, stop, step]),
                Op::Join(Join { keys, condition, .. }) => {
                    all.extend(keys.into_iter().flat_map(|key| [&$($mut)? key.left, &$($mut)? key.right]));
                    all.extend(condition);
                }
                Op::Aggregate(Aggregate { group, calls }) => {
                    all.extend(group);
                    all.extend(calls.into_iter().flat_map($of_call));
                }
                Op::TopN(freshet_plan::TopN { partition, order, .. }) => {
                    all.extend(partition);
                    all.extend(order.into_iter().map(|key| &$($mut)? key.expr));
                }
                Op::Window(Window { partition, order, calls }) => {
                    all.extend(partition);
                    all.extend(order.into_iter().map(|key| &$($mut)? key.expr));
                    for call in calls {
                        let frame = match call {
                            WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank => continue,
                            WindowCall::Shift { arg, default, .. } => {
                                all.extend([arg, default]);
                                continue;
                            }
                            WindowCall::FirstValue(arg, frame) | WindowCall::LastValue(arg, frame) => {
                                all.push(arg);
                                frame
                            }
                            WindowCall::Aggregate(call, frame) => {
                                all.extend($of_call(call));
                                frame
                            }
                        };
                        for bound in [&$($mut)? frame.start, &$($mut)? frame.end] {
                            if let Bound::Range(expr) = bound {
                                all.push(expr);
                            }
                        }
                    }
                }
            }
            all
        }
    };
}

expression_lists!(op_exprs, call_exprs);
expression_lists!(op_exprs_mut, call_exprs_mut, mut);
