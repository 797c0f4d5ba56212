//! Chooses the [`Placement`] of each new node.

use std::collections::BTreeMap;

use freshet_plan::{Lanes, NodeId, Op, Placement, Task, Type, Width, Window, WindowCall};

use crate::circuit::Circuit;

/// Up to so many shortlists, each is spread over all of a worker's threads. More keep those busy between them.
const APART_SHORTLISTS_MAX: usize = 8;

/// Places the nodes from `first` on, unless they have taken over a placement with another node's state.
pub fn place(circuit: &Circuit, first: NodeId, width: Width, placements: &mut BTreeMap<NodeId, Placement>) {
    let leftmost_table = |id| {
        std::iter::successors(Some(id), |id| Some(circuit[id].inputs.first()?.from))
            .last()
            .expect("it has the node itself")
    };
    let mut aggregates: BTreeMap<NodeId, usize> = BTreeMap::new();
    for (id, _) in circuit.iter().filter(|(_, part)| matches!(part.task, Task::Totals(_))) {
        *aggregates.entry(leftmost_table(*id)).or_default() += 1;
    }
    let has_keys = |task: &Task| matches!(task, Task::Op(Op::Join(join)) if !join.keys.is_empty());
    let joins = circuit.values().filter(|part| has_keys(&part.task)).count();
    let shortlists = circuit.values().filter(|part| matches!(part.task, Task::Shortlist(_))).count();

    for (&id, part) in circuit.iter().filter(|(id, _)| **id >= first) {
        let placement = match &part.task {
            Task::Totals(_) => Some(Placement::of_aggregate(aggregates[&leftmost_table(id)], width, id.0)),
            task if has_keys(task) => Some(Placement::of_join(joins, width, id.0)),
            Task::Op(Op::Join(_)) => Lanes::KEYLESS_JOIN.place(width, id.0),
            Task::Shortlist(_) if shortlists <= APART_SHORTLISTS_MAX => Some(Lanes::SHORTLIST.place_apart(width, id.0)),
            Task::Shortlist(_) => Lanes::SHORTLIST.place(width, id.0),
            Task::Op(Op::Window(window)) if has_ranges(window) => Lanes::RANGES.place(width, id.0),
            Task::Facts(_) => Lanes::FACTS.place(width, id.0),
            _ => None,
        };
        if let Some(placement) = placement {
            placements.entry(id).or_insert(placement);
        }
    }
}

/// Whether it is an `ntile` that can spread its rows by ranges of a number.
fn has_ranges(window: &Window) -> bool {
    use Type::{Float4, Float8, Int2, Int4, Int8, Numeric};
    let first_key = window.order.first().map(|key| key.expr.ty);
    window.partition.is_empty()
        && matches!(window.calls[..], [WindowCall::Ntile(_)])
        && matches!(first_key, Some(Int2 | Int4 | Int8 | Numeric { .. } | Float4 | Float8))
}
