//! The expressions inside an operator.

use freshet_plan::{Aggregate, AggregateCall, Bound, Expr, Join, Op, Window, WindowCall};

/// Defines a function that lists an operator's expressions, by shared or by mutable reference.
macro_rules! expression_lists {
    ($name:ident, $of_call:path $(, $mut:tt)?) => {
        pub fn $name(op: &$($mut)? Op) -> Vec<&$($mut)? Expr> {
            let mut all = Vec::new();
            match op {
                Op::Table(_) | Op::Late(_) | Op::View(_) | Op::Values(_) | Op::Now | Op::Union => {}
                Op::Filter(expr) | Op::Unnest(expr) => all.push(expr),
                Op::Project(exprs) => all.extend(exprs),
                Op::Series { start, stop, step } => all.extend([start, stop, step]),
                Op::Join(Join { keys, condition, .. }) => {
                    all.extend(keys.into_iter().flat_map(|key| [&$($mut)? key.left, &$($mut)? key.right]));
                    all.extend(condition);
                }
                Op::AsOf(join) => {
                    let freshet_plan::AsOf { keys, times, ties, .. } = &$($mut)? **join;
                    all.extend(keys.into_iter().flat_map(|key| [&$($mut)? key.left, &$($mut)? key.right]));
                    all.extend(times.into_iter().chain(ties.into_iter().map(|key| &$($mut)? key.expr)));
                }
                Op::Nearest(join) => {
                    let freshet_plan::Nearest { keys, shapes, condition, .. } = &$($mut)? **join;
                    all.extend(keys.into_iter().flat_map(|key| [&$($mut)? key.left, &$($mut)? key.right]));
                    all.extend(shapes.into_iter().chain(condition));
                }
                Op::Closed(closings) => all.extend(closings.into_iter().map(|closing| &$($mut)? closing.time)),
                Op::Aggregate(Aggregate { group, calls }) => {
                    all.extend(group);
                    all.extend(calls.into_iter().flat_map($of_call));
                }
                Op::TopN(freshet_plan::TopN { partition, order, .. }) => {
                    all.extend(partition);
                    all.extend(order.into_iter().map(|key| &$($mut)? key.expr));
                }
                Op::Window(Window { partition, order, ties, calls }) => {
                    all.extend(partition);
                    all.extend(order.into_iter().chain(ties).map(|key| &$($mut)? key.expr));
                    for call in calls {
                        let frame = match call {
                            WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank | WindowCall::Ntile(_) => continue,
                            WindowCall::SessionFirst { .. } | WindowCall::SessionLast { .. } => continue,
                            WindowCall::Shift { arg, default, .. } => {
                                all.extend([arg, default]);
                                continue;
                            }
                            WindowCall::FirstValue(arg, frame)
                            | WindowCall::LastValue(arg, frame)
                            | WindowCall::NthValue(arg, _, frame) => {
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

expression_lists!(op_exprs, AggregateCall::exprs);
expression_lists!(op_exprs_mut, AggregateCall::exprs_mut, mut);
