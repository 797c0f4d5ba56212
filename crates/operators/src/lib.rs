//! Incremental relational operators: from the changes of their inputs, the changes of their outputs.
//!
//! A node is either a [`Transform`], which needs no memory and runs wherever its input is, or an [`Operator`], which
//! sends its input to the vnodes that hold its state. Neither knows of workers, faults or checkpoints.

mod aggregate;
mod as_of;
mod boxes;
mod change;
mod closed;
mod constant;
pub mod counts;
mod deadlines;
mod evaluate;
mod forget;
mod heap;
mod join;
mod layout;
mod nearest;
mod operator;
mod records;
mod select;
mod series;
mod simple;
pub mod sizes;
mod sorting;
mod star;
mod stored;
mod top;
mod unnest;
mod watermark;
mod window;

pub use records::knob;
pub use aggregate::PartialRecords;
pub use aggregate::{Partials, families};
pub use deadlines::Deadlines;
pub use evaluate::{Evaluator, Predicate};
pub use forget::{Forget, Horizon, Slots};
use freshet_plan::{Node, Op, Task, Type, WindowCall};
pub use operator::*;
pub use records::{Neighbours, Outbox, Payloads, Record, Records, divide_payloads, lane_of};
pub use stored::StoredInput;
pub use watermark::Watermarks;

use crate::watermark::watermark_of;

/// What is known of one of a node's inputs. It holds for as long as the node lives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Input {
    pub types: Vec<Type>,
    /// No count is ever negative.
    pub append_only: bool,
    /// It always has exactly one row, computed from `now()`.
    pub is_clock: bool,
    /// It is a kernel, whose rows each concern only some of its reader's outputs. The batches then have one more column for
    /// each output, from this position on. That is a boolean for each row, or a column of the type `Null` if no row concerns
    /// the output. A column that no concerned output reads may be of that type too.
    pub concerns: Option<usize>,
    /// It is a DISTINCT that is [only counted](freshet_plan::Totals::only_counted). Its batches have two columns, whatever the
    /// types say: the encoded key of a group, and whether the count is that of its values and not of its NULL.
    pub is_only_counted: bool,
}

pub enum Built {
    Stateless(Box<dyn Transform>),
    Stateful(Box<dyn Operator>),
}

/// Makes what computes a node. Tables, gates and sinks are not computed here but by the dataflow.
pub fn build(node: &Node, inputs: &[Input]) -> Built {
    match &node.task {
        Task::Op(Op::Values(rows)) => stateful(constant::Values::new(&node.outputs[0], rows)),
        Task::Op(Op::Now) => stateful(constant::Now),
        Task::Op(Op::Filter(condition)) => stateless(simple::Filter(Predicate::new(condition))),
        Task::Op(Op::Project(exprs)) => stateless(simple::Project::new(exprs)),
        Task::Op(Op::Join(join)) => stateful(join::Join::new(join, inputs, &node.outputs[0])),
        Task::Op(Op::AsOf(join)) => stateful(as_of::AsOf::new(join, inputs)),
        Task::Op(Op::Nearest(join)) => stateful(nearest::Nearest::new(join, inputs)),
        Task::Op(Op::Closed(closings)) => stateful(closed::Closed::new(closings, &inputs[0])),
        Task::Op(Op::TopN(top)) => stateful(top::Top::new(top, &inputs[0])),
        Task::Op(Op::Window(window)) => match window.calls[..] {
            [WindowCall::Ntile(tiles)] => stateful(window::Tiles::new(window, tiles, &inputs[0])),
            _ if window.is_sessions() => stateful(window::Sessions::new(window, &inputs[0])),
            _ => stateful(window::Window::new(window, &inputs[0])),
        },
        Task::Shortlist(top) => stateful(top::Top::shortlist(top, &inputs[0])),
        Task::Op(Op::Union) | Task::StarRows => stateless(simple::Union),
        Task::Op(Op::Unnest(array)) => stateless(unnest::Unnest::new(array)),
        Task::Op(Op::Series { start, stop, step }) => stateless(series::Series::new(start, stop, step)),
        Task::Select(members) => stateless(select::Select::new(members, inputs[0].concerns)),
        Task::Partials(members) if inputs[0].is_only_counted => stateless(aggregate::Counted::new(members)),
        Task::Partials(members) => stateless(aggregate::Partials::new(members, inputs[0].concerns)),
        Task::Totals(totals) if totals.is_distinct() => stateful(aggregate::Distinct::new(totals)),
        Task::Totals(totals) => stateful(aggregate::Totals::new(totals)),
        Task::FactIndex(index) => stateful(star::FactIndex::new(index, inputs, &node.outputs[0])),
        Task::DimensionIndex(index) => stateful(star::DimensionIndex::new(index, &inputs[0])),
        Task::StarJoin(join) => stateful(star::StarJoin::new(&join.lookups, &inputs[0])),
        other => unreachable!("{other:?} over {inputs:?} is not an operator"),
    }
}

fn stateless(transform: impl Transform + 'static) -> Built {
    Built::Stateless(Box::new(transform))
}

fn stateful(operator: impl Operator + 'static) -> Built {
    Built::Stateful(Box::new(operator))
}

/// An empty vector with the same allocation, for items that borrow from elsewhere.
fn recycled<T, U>(items: Vec<T>) -> Vec<U> {
    items.into_iter().filter_map(|_| None).collect()
}
