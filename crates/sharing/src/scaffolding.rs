//! The circuit that runs during a build: the older one as it was, and beside it private nodes behind gates.

use std::collections::{BTreeSet, HashMap};

use freshet_plan::{Catalog, Fingerprint, NodeId, Op, Seed, Task};
use freshet_protocol::TableId;
use freshet_protocol::gateway::BuildChange;
use freshet_protocol::kept::Resumed;

use crate::circuit::{Circuit, Edge, Part, upstream};
use crate::draft::Draft;

/// The draft by which to build the `missing` nodes of all views `together`.
///
/// A node that the fresh views also have when they are `alone` gets the inputs that it has there, since those keep nothing for
/// other views. The exception is a node with an input that must be built anyway.
pub fn narrowest(mut together: Draft, alone: Draft, missing: &BTreeSet<Fingerprint>) -> Draft {
    let only_together: BTreeSet<_> = missing.iter().filter(|contents| !alone.contains_key(*contents)).collect();
    let reads_those = |part: &Part<_>| part.inputs.iter().any(|edge| only_together.contains(&edge.from));
    for (contents, part) in alone {
        if !together.get(&contents).is_some_and(reads_those) {
            together.insert(contents, part);
        }
    }
    together
}

/// Adds to the `older` circuit what it takes to build the `missing` nodes of a draft.
pub fn erect(
    older: Circuit,
    draft: Draft,
    missing: &BTreeSet<Fingerprint>,
    ids: &HashMap<Fingerprint, NodeId>,
    next: &mut NodeId,
) -> Circuit {
    // In the draft's order, so that a long line of views on views is no deep recursion.
    let wanted: Vec<Fingerprint> = draft.keys().copied().filter(|contents| missing.contains(contents)).collect();
    let mut scaffolding = Scaffolding { circuit: older, draft, missing, ids, built: HashMap::new() };
    wanted.into_iter().for_each(|contents| _ = scaffolding.build(contents, next));
    scaffolding.circuit
}

struct Scaffolding<'a> {
    circuit: Circuit,
    draft: Draft,
    missing: &'a BTreeSet<Fingerprint>,
    /// In the graph after the build.
    ids: &'a HashMap<Fingerprint, NodeId>,
    built: HashMap<Fingerprint, NodeId>,
}

impl Scaffolding<'_> {
    /// Adds a node that is fed these contents from their beginning, behind gates. It outlives the build if it is missing.
    fn build(&mut self, contents: Fingerprint, next: &mut NodeId) -> NodeId {
        if let Some(id) = self.built.get(&contents) {
            return *id;
        }
        let part = self.draft[&contents].clone();
        let is_missing = self.missing.contains(&contents);
        let is_gated = match part.task {
            Task::Op(Op::Table(_) | Op::Late(_) | Op::View(_)) => true,
            Task::Sink(_) => !is_missing,
            _ => false,
        };
        let (id, part) = if is_gated {
            let from = self.ids[&contents];
            self.circuit.entry(from).or_insert_with(|| part.renamed(|input| self.ids[&input]));
            let inputs = vec![Edge::whole(from)];
            (next.take(), Part::new(Task::Gate, inputs, part.outputs))
        } else {
            (if is_missing { self.ids[&contents] } else { next.take() }, part.renamed(|input| self.build(input, next)))
        };
        self.circuit.insert(id, part);
        self.built.insert(contents, id);
        id
    }
}

/// The scaffolding as a circuit that can go on after its build: what reads a gate reads the gate's input.
pub fn without_gates(scaffolding: &Circuit) -> Circuit {
    let past_gate = |id| if scaffolding[&id].task == Task::Gate { scaffolding[&id].inputs[0].from } else { id };
    let parts = scaffolding.iter().filter(|(_, part)| part.task != Task::Gate);
    parts.map(|(id, part)| (*id, part.renamed(past_gate))).collect()
}

/// Says what the gates need to be fed.
pub fn start(catalog: &Catalog, scaffolding: &Circuit, seeds: &[Seed], resumed: Resumed) -> BuildChange {
    let (mut replay, mut scan) = (BTreeSet::new(), BTreeSet::new());
    let table = |id: &NodeId| -> Option<TableId> {
        if let Task::Op(Op::Table(table) | Op::Late(table)) = scaffolding[id].task { Some(table) } else { None }
    };
    let is_resumed = |id| seeds.iter().any(|seed| seed.logs.contains_key(id));
    let gates = scaffolding.iter().filter(|(id, part)| part.task == Task::Gate && !is_resumed(*id));
    for from in gates.map(|(_, gate)| gate.inputs[0].from) {
        match table(&from) {
            Some(table) if catalog.tables[&table].key.is_none() => drop(replay.insert(table)),
            _ => scan.extend(upstream([from], scaffolding).iter().filter_map(table)),
        }
    }
    let whole = replay.intersection(&catalog.coverage.whole).copied().collect();
    BuildChange::Start { replay: replay.into_iter().collect(), scan: scan.into_iter().collect(), whole, resumed }
}
