//! Copies the state of resumed views out of a kept checkpoint, as a [`freshet_plan::Seed`] says.
//!
//! The copy is an ordinary change of its epoch, so it is undone, saved and moved like any other.

use freshet_protocol::Epoch;
use freshet_protocol::engine::{Halt, Load};
use freshet_protocol::kept::KeptId;
use freshet_protocol::results::Source;

use crate::circuit::{node_of, stored_node};
use crate::lane::{Lane, split_sections};
use crate::ledger::{HOME, Ledger};

impl Lane {
    pub fn restore(&mut self, epoch: Epoch, kept: KeptId, Load { vnode, sections, .. }: &Load) -> Result<(), Halt> {
        let Some(seed) = self.circuit.seeds().iter().find(|seed| seed.kept == Some(kept)) else { return Ok(()) };
        let (sections, _) = split_sections(*vnode, sections)?;
        let malformed = |error| Halt::Malformed(format!("vnode {vnode} of a kept checkpoint: {error}"));
        let mut former = self.state.load_aside(*vnode, &sections).map_err(malformed)?;
        let views = seed.views.iter().map(|(stored_as, view)| {
            (stored_node(Source::View(*stored_as)), node_of(&self.catalog, Source::View(*view)))
        });
        let relations = seed.relations.iter().map(|(gate, relation)| (stored_node(*relation), *gate));
        let nodes = seed.nodes.iter().map(|(from, to)| (*from, *to)).chain(views).chain(relations);
        // The views may have been dropped, or stopped again.
        for (from, to) in nodes.filter(|(_, to)| self.circuit.find(*to).is_some()) {
            self.state.copy_node(&mut former, *vnode, from, to, epoch.into());
        }
        if *vnode == HOME {
            let successor = |node| seed.nodes.get(&node).copied().filter(|node| self.circuit.runs(*node));
            Ledger::open(&mut self.state, epoch).sums.copy(&Ledger::open(&mut former, epoch).sums, successor);
        }
        self.stirred = true;
        Ok(())
    }
}
