//! Which vnodes the engine holds, and how each relates to what is in the store.
//!
//! A held vnode equals its chain, once the epochs that it has run since are undone. A chain has a section for every
//! checkpoint since its first, so a copy that is no older than that catches up by the rest, and any other starts over.
//!
//! Between two checkpoints a vnode may stand at a relay, where it equals its chain and its [tail](crate::tails).
//!
//! The engine runs one job at a time. A vnode is entered or struck here only together with the job that does the same to
//! the engine, and that job is the next to touch any vnode. So the engine holds whatever is listed here.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::control::{Assignment, Saved, Sources};
use freshet_protocol::index::Chain;
use freshet_protocol::relay::Link;
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, Extent, ObjectKey, Vnode};

use crate::checkpoint::{Adoption, Part, RecentSaves, Sweep, distinct_links};
use crate::tails::Tails;

struct Held {
    chain: Chain,
    /// The checkpoint that has this chain.
    checkpoint: Step,
    /// That, or a later relay.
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
    /// What comes after the chain's sections.
    pub tail: Vec<Link>,
    /// The checkpoint that has the chain, and where the vnode stands afterwards.
    pub checkpoint: Step,
    pub upto: Step,
}

impl Lack {
    /// All of a chain, for a vnode that is not to be held.
    pub fn whole(vnode: Vnode, chain: Chain) -> Lack {
        Lack { vnode, chain, have: None, tail: Vec::new(), checkpoint: Step::default(), upto: Step::default() }
    }
}

#[derive(Default)]
pub struct Holdings {
    held: BTreeMap<Vnode, Held>,
    pub tails: Tails,
    /// The newest checkpoint that this member knows of, and the step that its generation has started from.
    pub checkpoint: Step,
    start: Step,
    /// The newest step that this generation has relayed. The engine can step back to any from `forgotten` on.
    pub relayed: Step,
    pub forgotten: Step,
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
        let (before, at) = (std::mem::replace(&mut self.checkpoint, saved.step), saved.step);
        self.held
            .extend(chains.into_iter().map(|(vnode, chain)| (vnode, Held { chain, checkpoint: at, at, owned: true })));
        // A copy that stands at a relay can't catch up by the sum that the chain now has.
        let needed_after = |vnode| self.held.get(&vnode).map_or(at, |held| held.at.clamp(before.min(at), at));
        self.tails.retain(|vnode, upto| upto > needed_after(vnode));
        Some(saved.step)
    }

    /// Enters a generation, and gives the vnodes that the engine is to keep. A worker is the likely successor of those that it
    /// gives up, so they stay as preloaded vnodes if it `keeps_copies`.
    ///
    /// `was_member` says whether it was one of the generation that this one resumes after.
    pub fn start(&mut self, assignment: &Assignment, keeps_copies: bool, was_member: bool) -> Vec<Vnode> {
        if let Some(part) = assignment.part {
            self.commit(part);
        }
        self.uncommitted = None;
        self.version += 1;
        let (checkpoint, start) = (assignment.checkpoint.step, assignment.start());
        let trusted = if was_member { start } else { checkpoint };
        // A generation that it has missed may have computed the epochs before the checkpoint anew.
        let has_kept_up = was_member || self.checkpoint == checkpoint;
        let is_trusted = |relay: Step| has_kept_up && relay <= trusted;
        self.tails.retain(|_, upto| is_trusted(upto));
        let owns = |vnode: Vnode| vnode == Vnode::SHARED || assignment.owners[vnode.index()] == assignment.me;
        self.held.retain(|&vnode, held| {
            if !held.owned {
                return held.at == held.checkpoint || is_trusted(held.at);
            }
            // An owned vnode has run on from where it stands, and the engine can step back only to the start. One that
            // stands before the last generation's start was still to be loaded.
            let has_passed = held.at == start || self.start <= held.at && held.at < start && start <= self.relayed;
            let is_wanted = owns(vnode) || keeps_copies && held.chain.runs.is_empty();
            held.at = start;
            is_wanted && held.checkpoint == checkpoint && has_passed && start == trusted && self.forgotten <= start
        });
        (self.checkpoint, self.start, self.relayed, self.forgotten) = (checkpoint, start, start, start);
        self.held.iter_mut().for_each(|(&vnode, held)| held.owned = owns(vnode));
        let keep = self.held.keys().copied().collect();
        for vnode in Vnode::all().chain([Vnode::SHARED]).filter(|&vnode| owns(vnode)) {
            self.held.entry(vnode).or_insert(Held {
                chain: Chain::EMPTY,
                checkpoint: Step::default(),
                at: Step::default(),
                owned: true,
            });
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

    /// Whether it has the chain of this checkpoint and stands at `upto`. A preloaded vnode may also be further on.
    pub fn is_at(&self, vnode: Vnode, checkpoint: Step, upto: Step) -> bool {
        self.held
            .get(&vnode)
            .is_some_and(|held| held.checkpoint == checkpoint && (held.at == upto || !held.owned && held.at > upto))
    }

    /// Whether all owned vnodes are where the generation starts, or nothing has been saved yet. No epoch may run otherwise.
    pub fn are_owned_at(&self, checkpoint: &Sources, start: Step) -> bool {
        let is_there = |held: &Held| (held.checkpoint, held.at) == (checkpoint.step, start);
        checkpoint.indexes.is_empty() || self.held.values().all(|held| !held.owned || is_there(held))
    }

    /// The owned vnodes whose tails do not lead from the checkpoint to this step. The shared one needs none while it has no chain
    /// here, since it would then be saved whole.
    pub fn lacking_tails(&self, upto: Step) -> Vec<Vnode> {
        let is_unchained =
            |held: &Held| held.chain.links.is_empty() && (held.checkpoint, held.at) == (self.checkpoint, upto);
        let owned =
            self.held.iter().filter(|(vnode, held)| held.owned && !(**vnode == Vnode::SHARED && is_unchained(held)));
        owned.map(|(vnode, _)| *vnode).filter(|vnode| !self.tails.cover(*vnode, self.checkpoint, upto)).collect()
    }

    /// What brings a vnode to `upto`, given its chain in a checkpoint. It gets only as far as that if its tail is missing.
    pub fn lack(&self, vnode: Vnode, chain: Chain, checkpoint: Step, upto: Step) -> Lack {
        let held = self.held.get(&vnode);
        let upto = held.filter(|held| !held.owned && held.at > held.checkpoint).map_or(upto, |held| upto.max(held.at));
        // Relays say nothing of sorted runs, which only a chain's sections bring.
        let may_hop = |held: &&Held| held.checkpoint > Step::default() && held.chain.runs == chain.runs;
        if let Some(tail) = held.filter(may_hop).and_then(|held| self.tails.links(vnode, held.at, upto)) {
            return Lack { vnode, chain, have: Some(checkpoint.epoch), tail, checkpoint, upto };
        }
        let (tail, upto) =
            self.tails.links(vnode, checkpoint, upto).map_or((Vec::new(), checkpoint), |tail| (tail, upto));
        let is_on_the_way =
            |at: &Epoch| !chain.links.is_empty() && (chain.since..=checkpoint.whole_epoch()).contains(at);
        // A section ends at each checkpoint and at each generation's start, but relays are summed. And sections are marked only
        // with their epochs, so a copy from within an epoch can't tell which ones it has.
        let ends_section =
            |held: &&Held| held.at == held.checkpoint || held.at == self.start && held.checkpoint < held.at;
        let at = held.filter(ends_section).map(|held| held.at).filter(|at| at.is_end());
        Lack { vnode, have: at.map(|at| at.epoch).filter(is_on_the_way), chain, tail, checkpoint, upto }
    }

    pub fn loaded(&mut self, Lack { vnode, chain, checkpoint, upto, .. }: Lack) {
        let owned = self.owns(vnode);
        self.version += 1;
        self.held.insert(vnode, Held { chain, checkpoint, at: upto, owned });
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

#[cfg(test)]
mod tests {
    use freshet_protocol::relay::{Delta, Resume};
    use freshet_protocol::{Generation, Kind};

    use super::*;
    use crate::tests_of_holdings::assignment;

    const COPY: Vnode = Vnode(1);

    fn step(epoch: u64) -> Step {
        Epoch(epoch).into()
    }

    fn start(holdings: &mut Holdings, owned: &[Vnode], checkpoint: u64, resume: Option<u64>) -> Vec<Vnode> {
        let resume = resume.map(|epoch| (Resume { epoch: Epoch(epoch), after: Generation(1) }, Vec::new()));
        let (sources, was_member) = (Sources { step: step(checkpoint), indexes: Vec::new() }, resume.is_some());
        holdings.start(&Assignment { resume, ..assignment(Generation(2), owned, sources) }, true, was_member)
    }

    fn lack(holdings: &Holdings, checkpoint: u64, upto: u64) -> Lack {
        let link = Extent { object: ObjectKey { kind: Kind::State, born: Epoch(10), nonce: 0 }, offset: 0, len: 1 };
        let chain = Chain { since: Epoch(10), links: vec![link], ..Chain::EMPTY };
        holdings.lack(COPY, chain, step(checkpoint), step(upto))
    }

    /// It has the relays from a checkpoint at epoch 10 to epoch 30, and its copy stands at the one of epoch 20.
    fn successor() -> Holdings {
        let mut holdings = Holdings::default();
        start(&mut holdings, &[], 10, None);
        for (after, upto) in [(10, 20), (20, 30)] {
            holdings.tails.add(&Delta { after: step(after), upto: step(upto), vnodes: vec![COPY], link: None });
        }
        holdings.relayed = step(30);
        holdings.loaded(lack(&holdings, 10, 20));
        holdings
    }

    #[test]
    fn a_copy_that_was_not_brought_to_the_relay_is_not_there_after_a_second_fault() {
        let mut holdings = successor();
        for _ in 0..2 {
            start(&mut holdings, &[COPY], 10, Some(30));
            assert!(!holdings.is_at(COPY, step(10), step(30)));
        }
    }

    #[test]
    fn a_worker_that_has_missed_a_checkpoint_trusts_no_relay() {
        let mut holdings = successor();
        assert_eq!(start(&mut holdings, &[COPY], 30, None), []);
        assert_eq!(lack(&holdings, 30, 30).have, None);
    }
}
