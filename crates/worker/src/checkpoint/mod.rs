//! Writes this worker's part of a checkpoint: links with a section for each vnode that changed, and an index. They are
//! one object unless they are large. A directory gets smaller ones, so that a `sweep` can free them one by one.
//!
//! A checkpoint costs in proportion to what changed, however large the state and however often one is taken. Chains
//! are kept short and free of waste by `rewrite`, which needs the engine. Where the state is so much larger than its
//! changes that this would cost more than they do, `merge` keeps them short by copying.
//!
//! The changes that have been relayed come from the vnodes' tails, which `packing` sums.
//!
//! An engine that is short of memory also flushes some vnodes to sorted `runs`. Those go into objects of their own,
//! since they live much longer than links.

mod arrangement;
mod keys;
pub mod link;
mod merge;
mod packing;
mod rewrite;
mod runs;
mod sweep;
#[cfg(test)]
mod tests_of_requests;
mod waste;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use freshet_protocol::author::Pending;
use freshet_protocol::control::Saved;
use freshet_protocol::engine::{Engine, Summation};
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::relay::Link;
use freshet_protocol::runs::{Capture, RunChange, RunError, RunJob};
use freshet_protocol::step::Step;
use freshet_protocol::{Extent, ObjectKey, Vnode};
use freshet_store::{Block, Room};

use crate::node::breathe;
pub use arrangement::Arrangement;
pub use keys::{Draft, Keys};
use link::{Packer, Section};
use packing::Piece;
pub use rewrite::RecentSaves;
pub use runs::Destination;
pub use sweep::Sweep;
pub use waste::Waste;

type Chains = BTreeMap<Vnode, Chain>;

/// An upload takes its turn behind other members', and may first read older links, so these are generous.
const UPLOAD_ALLOWANCE_MIN: Duration = Duration::from_secs(4);
const UPLOAD_BYTES_PER_SECOND_MIN: f64 = 2e6;
/// In a directory, the links are cut into about this many objects, as far as their sizes stay within these limits.
const OBJECTS: u64 = 32;
const OBJECT_BYTES_MIN: u64 = 1 << 20;
const OBJECT_BYTES_MAX: u64 = 8 << 20;
/// In a bucket, an object ends with the link that takes it past this. Several are then sent at once, and a retry is cheap.
const BUCKET_OBJECT_BYTES: u64 = 32 << 20;
/// A thread is started for packing only with this much to do.
const PACKER_BYTES_MIN: u64 = 2 << 20;
const _: () = assert!(BUCKET_OBJECT_BYTES + (u32::MAX as u64) < 5_000_000_000, "S3 takes at most 5 GB in one request");

/// The links of these chains, each once.
pub fn distinct_links(chains: &Chains) -> BTreeSet<Extent> {
    distinct(chains.values().flat_map(|chain| &chain.links))
}

pub fn distinct<'a>(links: impl Iterator<Item = &'a Extent>) -> BTreeSet<Extent> {
    // Each link comes dozens of times, and a hash table finds that out sooner than a tree.
    let mut seen = HashSet::with_hasher(FixedState::default());
    links.copied().filter(|link| seen.insert(*link)).collect()
}

#[derive(Default)]
pub struct Save {
    pub after: Step,
    pub upto: Step,
    pub late_rows: u64,
    /// The changes in `(after, relayed]`, which the engine may have forgotten. `None` if nothing has been relayed since `after`.
    pub tails: Option<(Step, BTreeMap<Vnode, Vec<Link>>)>,
    pub summation: Option<Summation>,
    /// At `after`.
    pub chains: Chains,
    /// The [`Part::object_bytes`] of the checkpoint at `after`.
    pub object_bytes: BTreeMap<ObjectKey, u64>,
    /// The [`Part::changed_bytes`] of the checkpoint at `after`.
    pub changed_bytes: u64,
    /// `None` if chains are only to be added to.
    pub chain_links_max: Option<usize>,
    /// As [`RecentSaves::note`] returns it.
    pub chain_epochs_max: u64,
    /// The merges of sorted runs that have ended, and are in no checkpoint yet.
    pub merged: Vec<RunChange>,
    /// As [`Index::pending`].
    pub pending: Option<Pending>,
    /// This worker's share of the store's room, if that has a limit.
    pub room: Option<Room>,
    pub arrangement: Arrangement,
    /// As [`freshet_protocol::control::SaveOrder::is_moving`].
    pub is_moving: bool,
    /// About how many would share this worker's vnodes if it were lost.
    pub other_threads: usize,
    /// Whether the members keep copies of each other's vnodes.
    pub has_copies: bool,
    pub sweep: Sweep,
    /// Whether it is a step of a sweep, or leads to one. The store keeps some room for those alone.
    pub frees_room: bool,
}

/// The engine's half of a save has begun.
pub struct Capturing {
    pub save: Save,
    whole: Vec<Vnode>,
}

/// The engine's half of a save is done.
#[derive(Default)]
pub struct Captured {
    save: Save,
    sections: BTreeMap<Vnode, Bytes>,
    flushes: Vec<RunJob>,
    flush_bytes: u64,
    journal_bytes: u64,
    /// As [`merge::is_cheaper_than_rewriting`].
    may_merge: bool,
    /// Whether the epochs stand still until it is written, so that all threads may pack it.
    is_awaited: bool,
}

/// Our part of a checkpoint that the log may or may not come to name.
pub struct Part {
    pub saved: Saved,
    /// Of every owned vnode.
    pub chains: Chains,
    /// The sizes of the objects that its links are in, as far as this worker has written them.
    pub object_bytes: BTreeMap<ObjectKey, u64>,
    /// The size of its sections, but for those that are rewrites.
    pub changed_bytes: u64,
    pub sweep: Sweep,
    pub adoption: Adoption,
}

/// What the engine must be told once the log has named a part.
pub struct Adoption {
    pub checkpoint: Step,
    /// What its flushes and merges did to the sorted runs.
    pub changes: Vec<RunChange>,
    pub includes_merges: bool,
    /// As [`freshet_protocol::control::SaveOrder::compact`].
    pub may_compact: bool,
}

impl Save {
    /// Whether its next owner is preloading it. All of those need the shared vnode.
    fn is_leaving(&self, vnode: Vnode) -> bool {
        self.is_moving && (vnode == Vnode::SHARED || self.arrangement.is_newly_grouped(vnode))
    }

    fn is_any_leaving(&self) -> bool {
        self.chains.keys().any(|vnode| *vnode != Vnode::SHARED && self.is_leaving(*vnode))
    }

    /// Packed.
    fn tail_bytes(&self) -> u64 {
        let links = self.tails.iter().flat_map(|(_, tails)| tails.values().flatten());
        BTreeMap::from_iter(links.map(|link| (link.name, link.bytes.len() as u64))).into_values().sum()
    }

    /// The room for what need not be written, beside this many bytes that must.
    fn spare_room(&self, needed_bytes: u64) -> u64 {
        let bytes = |room: Room| if self.frees_room { room.for_freeing } else { room.for_checkpoint };
        self.room.map_or(u64::MAX, |room| bytes(room).saturating_sub(needed_bytes))
    }

    /// Those of the vnodes that the store has room for, if the changes are as large as the last.
    fn fitting(&self, mut vnodes: Vec<Vnode>, size: impl Fn(Vnode) -> u64) -> Vec<Vnode> {
        let mut room = self.spare_room(self.changed_bytes);
        vnodes.retain(|vnode| room.checked_sub(size(*vnode)).map(|left| room = left).is_some());
        vnodes
    }

    fn choose_rewrites(&mut self, size: impl Fn(Vnode) -> u64, dropped_bytes: u64) -> Vec<Vnode> {
        self.frees_room = self.sweep.is_ahead(self, &size, dropped_bytes);
        let Some(links_max) = self.chain_links_max else { return Vec::new() };
        let mut sweep = self.sweep;
        let swept = sweep.step(self, &size);
        self.sweep = sweep;
        if swept.is_empty() { self.fitting(rewrite::due(self, links_max, &size), &size) } else { swept }
    }

    /// Every member has the shared vnode, and the owner of vnode 0 saves it. The others let go of their chain for it, so whoever
    /// takes over as its writer starts a new one. Says whether this member is the writer.
    fn settle_shared(&mut self) -> bool {
        let writes_shared = self.chains.contains_key(&Vnode(0));
        if !writes_shared {
            self.chains.insert(Vnode::SHARED, Chain::EMPTY);
        }
        writes_shared
    }

    /// For a step that the tails reach. It needs nothing of the engine.
    pub fn of_tails(mut self) -> Captured {
        assert_eq!(self.tails.as_ref().map(|(relayed, _)| *relayed), Some(self.upto), "the tails have all changes");
        self.settle_shared();
        Captured {
            save: Save { changed_bytes: 0, chain_links_max: None, ..self },
            is_awaited: true,
            ..Captured::default()
        }
    }

    pub fn capture(mut self, engine: &mut dyn Engine) -> ControlFlow<Captured, Capturing> {
        let writes_shared = self.settle_shared();
        self.summation = engine.summation();
        let is_any_leaving = self.is_any_leaving();
        if is_any_leaving && self.chains.keys().all(|vnode| self.is_leaving(*vnode)) {
            self.chain_links_max = None;
        }
        let mut whole = self.choose_rewrites(|vnode| engine.size(vnode), engine.dropped_bytes());
        if writes_shared && self.chains.get(&Vnode::SHARED).is_none_or(|chain| chain.links.is_empty()) {
            whole.push(Vnode::SHARED);
        }
        whole.sort_unstable();
        let after = self.tails.as_ref().map_or(self.after, |(relayed, _)| *relayed);
        let capture = engine.begin_save(after, self.upto, &whole, is_any_leaving || self.chain_links_max.is_none());
        Capturing { save: self, whole }.take(capture, engine)
    }
}

impl Capturing {
    /// Has the engine copy another portion.
    pub fn advance(self, engine: &mut dyn Engine) -> ControlFlow<Captured, Capturing> {
        self.take(engine.continue_save(), engine)
    }

    fn take(self, capture: Option<Capture>, engine: &dyn Engine) -> ControlFlow<Captured, Capturing> {
        let Some(capture) = capture else { return ControlFlow::Continue(self) };
        let Capturing { mut save, mut whole } = self;
        let is_any_leaving = save.is_any_leaving();
        let sections = BTreeMap::from_iter(capture.sections);
        whole.extend(capture.flushed);
        whole.sort_unstable();
        let changes = sections.iter().filter(|(vnode, _)| whole.binary_search(vnode).is_err());
        save.changed_bytes = changes.map(|(_, section)| section.len() as u64).sum();
        for vnode in whole {
            save.tails.iter_mut().for_each(|(_, tails)| drop(tails.remove(&vnode)));
            let chain = save.chains.entry(vnode).or_insert(Chain::EMPTY);
            *chain = Chain { runs: std::mem::take(&mut chain.runs), ..Chain::EMPTY };
        }
        let state_bytes = save.chains.keys().map(|vnode| engine.size(*vnode)).sum();
        let is_cheaper = |links_max| merge::is_cheaper_than_rewriting(save.changed_bytes, state_bytes, links_max);
        ControlFlow::Break(Captured {
            may_merge: !is_any_leaving && save.tails.is_none() && save.chain_links_max.is_some_and(is_cheaper),
            is_awaited: false,
            save,
            sections,
            flushes: capture.jobs,
            flush_bytes: capture.job_bytes,
            journal_bytes: capture.journal_bytes,
        })
    }
}

impl Captured {
    pub fn step(&self) -> Step {
        self.save.upto
    }

    /// How long its upload may take before that counts as waiting for the store.
    pub fn allowance(&self) -> Duration {
        let bytes =
            self.sections.values().map(Bytes::len).sum::<usize>() as u64 + self.flush_bytes + self.save.tail_bytes();
        UPLOAD_ALLOWANCE_MIN + Duration::from_secs_f64(bytes as f64 / UPLOAD_BYTES_PER_SECOND_MIN)
    }

    /// Compresses here rather than on the engine's thread, which epochs are waiting for.
    pub async fn upload(self, destination: Destination) -> Result<Part, RunError> {
        let section_bytes = self.sections.values().map(|section| section.len() as u64).sum::<u64>();
        let (spare_room, frees_room) = (self.save.spare_room(section_bytes + self.flush_bytes), self.save.frees_room);
        let tail_bytes = self.save.tail_bytes();
        let Save {
            tails,
            summation,
            upto: step @ Step { epoch: upto, .. },
            late_rows,
            mut chains,
            mut object_bytes,
            mut changed_bytes,
            chain_links_max,
            merged,
            pending,
            sweep,
            ..
        } = self.save;
        let (store, includes_merges) = (destination.store.clone(), !merged.is_empty());
        let changes = [merged, destination.clone().run(self.flushes, upto).await?].concat();
        for change in &changes {
            let runs = &mut chains.entry(change.vnode).or_insert(Chain::EMPTY).runs;
            runs.retain(|extent| !change.removed.contains(extent));
            runs.extend(&change.added);
        }
        let rewritten_bytes = section_bytes - changed_bytes;
        let mut pieces: BTreeMap<Vnode, Piece> = BTreeMap::new();
        for (vnode, tail) in tails.into_iter().flat_map(|(_, tails)| tails).filter(|(_, tail)| !tail.is_empty()) {
            pieces.entry(vnode).or_default().tail = tail;
        }
        let edits: Vec<_> = changes.iter().map(|change| (change.vnode, change.section.clone())).collect();
        for (vnode, section) in self.sections.into_iter().chain(edits) {
            let chain = chains.entry(vnode).or_insert(Chain::EMPTY);
            chain.bytes = chain.bytes.saturating_add((link::HEAD_BYTES + section.len()) as u64);
            pieces.entry(vnode).or_default().newer.push(Section { epoch: upto, bytes: section });
        }
        for (_, chain) in
            chains.iter_mut().filter(|(vnode, chain)| chain.links.is_empty() && pieces.contains_key(vnode))
        {
            chain.since = upto;
        }
        let mut copied_bytes = 0;
        if self.may_merge {
            for (vnode, older) in merge::take_newest(&store, &mut chains, spare_room).await {
                copied_bytes += older.stored_bytes;
                pieces.entry(vnode).or_default().older = older.sections;
            }
        }
        let (mut pieces, mut shares) = (Vec::from_iter(pieces), Vec::new());
        pieces.sort_by_key(|(vnode, _)| destination.arrangement.position_of(*vnode));
        let packers = (destination.packers << u8::from(self.is_awaited))
            .min(((section_bytes + tail_bytes) / PACKER_BYTES_MIN) as usize);
        let share = pieces.len().div_ceil(packers.max(1));
        while !pieces.is_empty() {
            let (packer, pieces) =
                (Packer::new(changed_bytes + tail_bytes), pieces.drain(..share.min(pieces.len())).collect());
            shares.push(crate::aside::on_own_thread(
                packers > 0,
                tail_bytes > 0 && !self.is_awaited,
                packing::pack(packer, pieces, summation, destination.arrangement.clone()),
            ));
        }
        let mut links = Vec::new();
        for packed in futures::future::try_join_all(shares).await? {
            links.extend(packed.links);
            for (vnode, bytes) in packed.tail_bytes {
                chains.entry(vnode).and_modify(|chain| chain.bytes = chain.bytes.saturating_add(bytes));
                changed_bytes += bytes;
            }
        }
        let link_bytes: u64 = links.iter().map(|(link, _)| link.size() as u64).sum();
        let object_bytes_max = match store.is_directory() {
            true => (link_bytes / OBJECTS).clamp(OBJECT_BYTES_MIN, OBJECT_BYTES_MAX),
            false => BUCKET_OBJECT_BYTES,
        };
        let (mut object, mut objects) = (destination.draft.object(upto), Vec::new());
        for (link, vnodes) in links {
            if object.size() >= object_bytes_max {
                objects.push(std::mem::replace(&mut object, destination.draft.object(upto)));
            }
            let link = object.push(link);
            for vnode in vnodes {
                chains.entry(vnode).or_insert(Chain::EMPTY).links.push(link);
            }
            breathe(link.len as usize).await;
        }
        let mut index = Index::new(&chains);
        index.pending = pending;
        let linked = BTreeSet::from_iter(index.objects().iter().copied());
        let index = object.push(Block::of(&index));
        tracing::debug!(epoch = %upto, changed_bytes, rewritten_bytes, flush_bytes = self.flush_bytes, includes_merges, link_bytes, copied_bytes, index_bytes = index.len, "saving");
        let runs = changes.iter().flat_map(|change| &change.added).map(|run| run.object);
        let others = runs.chain(objects.iter().map(|object| object.key())).collect();
        objects.push(object);
        object_bytes.extend(objects.iter().map(|object| (object.key(), object.size())));
        object_bytes.retain(|object, _| linked.contains(object));
        store.put_all(objects, frees_room).await;
        // The leader checks that the index is in the real store. A copy may have stood in its place for another upload.
        store.check_objects(&others).await.map_err(|error| RunError(error.to_string()))?;
        let adoption = Adoption { checkpoint: step, changes, includes_merges, may_compact: chain_links_max.is_some() };
        Ok(Part {
            saved: Saved { step, index, late_rows, journal_bytes: self.journal_bytes },
            chains,
            object_bytes,
            changed_bytes,
            sweep,
            adoption,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::author::Author;
    use freshet_protocol::{Epoch, Generation, Kind, Rank};
    use freshet_store::Store;
    use object_store::memory::InMemory;

    use super::*;
    use crate::holdings::Lack;

    const VNODE: Vnode = Vnode(7);

    async fn save(store: &Store, chains: Chains, epoch: u8) -> Chains {
        let (after, upto) = (Epoch(u64::from(epoch) - 1).into(), Epoch(epoch.into()).into());
        let save = Save { after, upto, chains, changed_bytes: 1, chain_links_max: Some(64), ..Save::default() };
        let captured =
            Captured { save, sections: [(VNODE, vec![epoch].into())].into(), may_merge: true, ..Captured::default() };
        captured.upload(destination(store, Arrangement::default())).await.unwrap().chains
    }

    pub(super) fn destination(store: &Store, arrangement: Arrangement) -> Destination {
        let draft = Keys::new(Author { generation: Generation(1), rank: Rank(0) }, store).draft();
        Destination::new(store.clone(), &crate::Config::new("".into(), "".into(), 1, 0), arrangement, draft)
    }

    #[tokio::test]
    async fn the_vnodes_of_one_successor_are_side_by_side() {
        let (store, mut arrangement) = (Store::over(Arc::new(InMemory::new()), 0), Arrangement::default());
        let mut successors =
            [0, 1, 2].map(|successor| Vec::from_iter((0..30).filter(|vnode| vnode % 3 == successor).map(Vnode)));
        arrangement.regroup(&successors);
        successors.iter_mut().for_each(|vnodes| vnodes.sort_by_key(|vnode| vnode.position()));
        let sections = (0..30).map(|vnode| (Vnode(vnode), vec![1; 50_000].into())).collect();
        let captured =
            Captured { save: Save { changed_bytes: 30, ..Save::default() }, sections, ..Captured::default() };
        let chains = captured.upload(destination(&store, arrangement)).await.unwrap().chains;
        for pair in successors.iter().flat_map(|vnodes| vnodes.windows(2)) {
            let [first, second] = [pair[0], pair[1]].map(|vnode| chains[&vnode].links[0]);
            assert!(first == second || first.offset + u64::from(first.len) == second.offset);
        }
    }

    #[tokio::test]
    async fn a_merged_chain_still_catches_up_a_copy_from_any_checkpoint() {
        let (store, mut chains) = (Store::over(Arc::new(InMemory::new()), 0), Chains::new());
        for epoch in 1..=100 {
            chains = save(&store, chains, epoch).await;
        }
        let links = &chains[&VNODE].links;
        assert!(links.len() < 16, "{} links", links.len());
        for have in 0..=100 {
            let lack = Lack { have: Some(Epoch(have.into())), ..Lack::whole(VNODE, chains[&VNODE].clone()) };
            let mut reads =
                crate::loader::read_group(crate::shelf::Shelf::new(store.clone(), 0), vec![lack], Arc::default());
            let read = futures::StreamExt::next(&mut reads).await.unwrap().unwrap();
            assert_eq!(read.load.sections.concat(), Vec::from_iter(have + 1..=100u8));
        }
    }

    #[tokio::test]
    async fn a_large_part_is_several_objects_and_its_index_stays_small() {
        let (store, mut chains) = (Store::over(Arc::new(InMemory::new()), 0), Chains::new());
        let mut index_bytes = Vec::new();
        for epoch in 1..=40 {
            let words = if epoch == 1 { 5000 } else { 50 };
            let section = || (0..words).flat_map(|_| store.nonce().to_le_bytes()).collect();
            let sections = Vnode::all().take(1000).map(|vnode| (vnode, section())).collect();
            let save = Save { upto: Epoch(epoch).into(), chains, ..Save::default() };
            let captured = Captured { save, sections, ..Captured::default() };
            let part = captured.upload(destination(&store, Arrangement::default())).await.unwrap();
            index_bytes.push(part.saved.index.len);
            chains = part.chains;
        }
        assert_eq!(store.list_objects(Kind::State).await.len(), 41);
        assert!(index_bytes[39] < index_bytes[0] + 39 * 200, "{index_bytes:?}");
    }

    #[tokio::test]
    async fn unseen_copy_takes_run() {
        let store = Store::over(Arc::new(InMemory::new()), 0);
        let run = store.object(Kind::State, Epoch(1)).push_plain(b"written to a copy");
        let merged = vec![RunChange { vnode: VNODE, section: Bytes::new(), added: vec![run], removed: Vec::new() }];
        let captured = Captured { save: Save { merged, ..Save::default() }, ..Captured::default() };
        assert!(captured.upload(destination(&store, Arrangement::default())).await.is_err());
    }

    #[tokio::test]
    async fn a_lost_layer_holds_up_no_checkpoint_and_is_replaced() {
        let store = Store::over(Arc::new(InMemory::new()), 0);
        let mut chains = save(&store, Chains::new(), 1).await;
        store.delete(vec![chains[&VNODE].links[0].object.to_string()]).await;
        for epoch in 2..=20 {
            chains = save(&store, chains, epoch).await;
        }
        let save =
            Save { after: Epoch(20).into(), upto: Epoch(21).into(), chains, changed_bytes: 1, ..Save::default() };
        assert_eq!(rewrite::due(&save, 64, |_| 20), [VNODE]);
    }
}
