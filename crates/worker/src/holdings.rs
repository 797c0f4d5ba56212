//! Which vnodes the engine holds, and how each relates to what is in the store.
//!
//! A held vnode equals its chain, once the epochs that it has run since are undone. A chain has a section for every
//! checkpoint since its first, so a copy that is no older than that catches up by the rest, and any other starts over.
//!
//! The engine runs one job at a time. A vnode is entered or struck here only together with the job that does the same to
//! the engine, and that job is the next to touch any vnode. So the engine holds whatever is listed here.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::control::{Assignment, Saved, Sources};
use freshet_protocol::index::Chain;
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, Extent, ObjectKey, Vnode};

use crate::checkpoint::{Adoption, Part, RecentSaves, Sweep, distinct_links};

struct Held {
    chain: Chain,
    /// The checkpoint that has this chain.
    at: Step,
    owned: bool,
}

/// What it takes to bring one vnode to a checkpoint.
#[derive(Clone, PartialEq)]
pub struct Lack {
    pub vnode: Vnode,
    pub chain: Chain,
    /// The checkpoint up to which the engine has its sections already, unless it is to start from nothing.
    pub have: Option<Epoch>,
}

#[derive(Default)]
pub struct Holdings {
    held: BTreeMap<Vnode, Held>,
    uncommitted: Option<Part>,
    /// Of our newest part in the log.
    pub changed_bytes: u64,
    pub object_bytes: BTreeMap<ObjectKey, u64>,
    pub sweep: Sweep,
    pub recent_saves: RecentSaves,
    /// What that part refers to in the store.
    pub stored_bytes: u64,
    /// Of that part, until the engine is given it.
    pub adoption: Option<Adoption>,
    /// It changes whenever [`Holdings::runs`] may have.
    pub version: u64,
}

impl Holdings {
    pub fn saved(&self) -> Option<Saved> {
        self.uncommitted.as_ref().map(|part| part.saved)
    }

    pub fn uploaded(&mut self, part: Part) {
        self.uncommitted = Some(part);
    }

    /// Forgets the part that is not committed, if its index is among these objects.
    pub fn withdraw(&mut self, objects: &[ObjectKey]) {
        self.uncommitted.take_if(|part| objects.contains(&part.saved.index.object));
    }

    /// The log has named this part. Gives its step, unless that is old news.
    pub fn commit(&mut self, index: Extent) -> Option<Step> {
        let Part { saved, chains, object_bytes, changed_bytes, sweep, adoption } =
            self.uncommitted.take_if(|part| part.saved.index == index)?;
        (self.object_bytes, self.changed_bytes, self.sweep) = (object_bytes, changed_bytes, sweep);
        let runs = chains.values().flat_map(|chain| &chain.runs).copied();
        let extents = distinct_links(&chains).into_iter().chain(runs);
        self.stored_bytes = extents.map(|extent| u64::from(extent.len)).sum();
        assert!(self.adoption.replace(adoption).is_none(), "runs are adopted before the next save");
        self.version += 1;
        self.held.extend(chains.into_iter().map(|(vnode, chain)| (vnode, Held { chain, at: saved.step, owned: true })));
        Some(saved.step)
    }

    /// Enters a generation, and gives the vnodes that the engine is to keep. A worker is the likely successor of those that it
    /// gives up, so they stay as preloaded vnodes if it `keeps_copies`.
    pub fn start(&mut self, assignment: &Assignment, keeps_copies: bool) -> Vec<Vnode> {
        if let Some(part) = assignment.part {
            self.commit(part);
        }
        self.uncommitted = None;
        self.version += 1;
        let owns = |vnode: Vnode| vnode == Vnode::SHARED || assignment.owners[vnode.index()] == assignment.me;
        // An owned vnode has run on from its chain, and the engine can step back only to the checkpoint.
        let is_wanted = |vnode: Vnode, held: &Held| owns(vnode) || keeps_copies && held.chain.runs.is_empty();
        self.held.retain(|&vnode, held| !held.owned || is_wanted(vnode, held) && held.at == assignment.checkpoint.step);
        self.held.iter_mut().for_each(|(&vnode, held)| held.owned = owns(vnode));
        let keep = self.held.keys().copied().collect();
        for vnode in Vnode::all().chain([Vnode::SHARED]).filter(|&vnode| owns(vnode)) {
            self.held.entry(vnode).or_insert(Held { chain: Chain::EMPTY, at: Step::default(), owned: true });
        }
        keep
    }

    /// Forgets everything. The engine's next restart keeps nothing.
    pub fn clear(&mut self) {
        *self = Holdings { version: self.version + 1, ..Holdings::default() };
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn owns(&self, vnode: Vnode) -> bool {
        self.held.get(&vnode).is_some_and(|held| held.owned)
    }

    pub fn is_at(&self, vnode: Vnode, checkpoint: Step) -> bool {
        self.held.get(&vnode).is_some_and(|held| held.at == checkpoint)
    }

    /// Whether all owned vnodes are at this checkpoint, or nothing has been saved yet. No epoch may run otherwise.
    pub fn are_owned_at(&self, checkpoint: &Sources) -> bool {
        checkpoint.indexes.is_empty() || self.held.values().all(|held| !held.owned || held.at == checkpoint.step)
    }

    pub fn lack(&self, vnode: Vnode, chain: Chain, checkpoint: Step) -> Lack {
        let is_on_the_way =
            |at: &Epoch| !chain.links.is_empty() && (chain.since..=checkpoint.whole_epoch()).contains(at);
        // Sections are marked only with their epochs, so a copy from within an epoch can't tell which ones it has.
        let at = self.held.get(&vnode).map(|held| held.at).filter(|at| at.is_end());
        Lack { vnode, have: at.map(|at| at.epoch).filter(is_on_the_way), chain }
    }

    pub fn loaded(&mut self, lack: Lack, checkpoint: Step) {
        let owned = self.owns(lack.vnode);
        self.version += 1;
        self.held.insert(lack.vnode, Held { chain: lack.chain, at: checkpoint, owned });
    }

    pub fn preloads(&self) -> impl Iterator<Item = Vnode> {
        self.held.iter().filter(|(_, held)| !held.owned).map(|(vnode, _)| *vnode)
    }

    pub fn has_preload(&self, vnode: Vnode) -> bool {
        self.held.get(&vnode).is_some_and(|held| !held.owned)
    }

    pub fn has_preloads_beside(&self, wanted: &BTreeSet<Vnode>) -> bool {
        self.held.iter().any(|(vnode, held)| !held.owned && !wanted.contains(vnode))
    }

    /// Forgets the preloaded vnodes that are not wanted, and gives them.
    pub fn dismiss_preloads(&mut self, wanted: &BTreeSet<Vnode>) -> Vec<Vnode> {
        self.version += 1;
        let unwanted = |vnode: &Vnode, held: &mut Held| !held.owned && !wanted.contains(vnode);
        self.held.extract_if(.., unwanted).map(|(vnode, _)| vnode).collect()
    }

    /// Takes what the engine must be told of our newest part, if it has not been yet.
    pub fn take_adoption(&mut self) -> Option<Adoption> {
        self.adoption.take().inspect(|_| self.version += 1)
    }

    /// Where the sorted runs of all held vnodes are. Those that merges have replaced count until the adoption is taken,
    /// since the engine may be in the middle of a stage that reads them.
    pub fn runs(&self) -> impl Iterator<Item = Extent> {
        let replaced = self.adoption.iter().flat_map(|adoption| &adoption.changes).flat_map(|change| &change.removed);
        self.held.values().flat_map(|held| &held.chain.runs).chain(replaced).copied()
    }

    /// Where the sorted runs of the owned vnodes are.
    pub fn owned_runs(&self) -> impl Iterator<Item = Extent> {
        self.held.values().filter(|held| held.owned).flat_map(|held| &held.chain.runs).copied()
    }

    /// Where the sorted runs are of the owned vnodes that this assignment gives to others.
    pub fn runs_given_up(&self, assignment: &Assignment) -> impl Iterator<Item = Extent> {
        let goes = |vnode: &Vnode| assignment.owners.get(vnode.index()).is_some_and(|owner| *owner != assignment.me);
        let given_up = self.held.iter().filter(move |(vnode, held)| held.owned && goes(vnode));
        given_up.flat_map(|(_, held)| &held.chain.runs).copied()
    }

    pub fn owned_chains(&self) -> BTreeMap<Vnode, Chain> {
        self.held.iter().filter(|(_, held)| held.owned).map(|(&vnode, held)| (vnode, held.chain.clone())).collect()
    }
}
