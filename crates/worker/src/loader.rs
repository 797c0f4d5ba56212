//! Brings vnodes to a checkpoint, reading only the sections that the engine lacks. It serves a recovery, the end of a
//! move, and preloaded vnodes alike.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};

use freshet_protocol::control::Sources;
use freshet_protocol::engine::{Engine, Halt, Load};
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::kept::{KeptId, Restore};
use freshet_protocol::step::Step;
use freshet_protocol::{Extent, Vnode};
use freshet_store::{Bulk, Store, StoreError};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};

use crate::aside;
use crate::checkpoint::link::{Found, Unpacker, Wanted};
use crate::holdings::{Holdings, Lack};
use crate::shelf::Shelf;

/// Neighbouring vnodes are read together, so that their sections in each object take one request. Each group
/// comes back to every object of the chains, and some stores fetch a whole object for any range of it. These sizes are
/// of unpacked sections.
const GROUP_BYTES_MAX: u64 = 128 * 1024 * 1024;
/// Nor are the groups of all seats together more than one part in so many of the memory budget,
const GROUP_SHARE: u64 = 8;
/// unless they are this small. Each one costs the store's latency.
const GROUP_BYTES_MIN: u64 = 24 * 1024 * 1024;
/// The size of a group of a successor's copies, for each thread.
const COPIES_GROUP_BYTES: u64 = 8 * 1024 * 1024;
/// Groups being read or waiting for the engine. It bounds the memory that loading takes.
const GROUPS_MAX: u64 = 2;
/// Fewer bytes of sections take the engine only a few milliseconds, which are not worth a thread.
const PREPARED_BYTES_MIN: usize = 256 * 1024;

type Chains = Vec<(Vnode, Chain)>;
type Reads = BoxStream<'static, Result<Read, StoreError>>;

/// The sections that make up for a lack.
pub struct Read {
    lack: Lack,
    pub load: Load,
    stored_bytes: usize,
}

/// Vnodes on their way to the engine.
#[derive(Default)]
pub struct Parcel {
    pub loads: Vec<Load>,
    /// What their sections take in the store.
    pub bytes: usize,
}

pub struct Loader {
    checkpoint: Step,
    /// That, or the relay that a generation resumes from.
    upto: Step,
    shelf: Shelf,
    /// For all seats of the process together.
    group_bytes: u64,
    bulk: Arc<Bulk>,
    chains: Option<BoxFuture<'static, Result<Chains, StoreError>>>,
    unread: VecDeque<Lack>,
    reading: SelectAll<Reads>,
    /// What is wanted of `reading`. Anything else that it yields is dropped.
    awaited: BTreeMap<Vnode, Lack>,
    read: VecDeque<Read>,
    /// About the size of the sections that are being read, or wait for the engine.
    pending_bytes: u64,
    /// The sorted runs of the vnodes that are new here, until the disk cache has been told of them.
    pub new_runs: Vec<Extent>,
    /// The preloaded vnodes that are to stay, until the others have been dismissed.
    staying: Option<BTreeSet<Vnode>>,
    /// Whether its vnodes are only preloaded, so that the epochs go on meanwhile.
    is_beside_epochs: bool,
}

pub async fn read_chains(store: Store, index: Extent, vnodes: Vec<Vnode>) -> Result<Chains, StoreError> {
    let chains: Index = store.read_value(index).await?;
    let chain = |vnode| Ok((vnode, chains.chain(vnode).ok_or_else(|| StoreError::senseless(index.object))?));
    vnodes.into_iter().map(chain).collect()
}

/// Reads what these vnodes lack together, and yields each as soon as its sections are unpacked.
pub fn read_group(shelf: Shelf, lacks: Vec<Lack>, bulk: Arc<Bulk>) -> Reads {
    let read = async move {
        let wanted = Vec::from_iter(lacks.iter().map(Lack::wanted));
        let unpacker = Unpacker::read(&shelf, &wanted, &bulk).await?;
        Ok(stream::try_unfold((unpacker, lacks.into_iter()), async |(mut unpacker, mut lacks)| {
            let Some(lack) = lacks.next() else { return Ok(None) };
            Ok(Some((lack.met_by(unpacker.next().await?), (unpacker, lacks))))
        }))
    };
    read.try_flatten_stream().boxed()
}

/// Has each large vnode that is new here made ready for the engine on another thread.
fn prepared(reads: Reads, &Shelf { threads, prepare, .. }: &Shelf) -> Reads {
    let prepare = move |mut read: Read| {
        let is_large = read.load.sections.iter().map(|section| section.len()).sum::<usize>() >= PREPARED_BYTES_MIN;
        let is_due = threads > 0 && read.load.fresh && is_large;
        aside::on_own_thread(is_due, true, async move {
            if is_due {
                read.load.prepared = prepare(&read.load);
            }
            Ok(read)
        })
    };
    reads.map_ok(prepare).try_buffered(threads.max(1)).boxed()
}

impl Loader {
    pub fn new(shelf: Shelf, sources: &Sources, upto: Step, holdings: &Holdings, memory_budget: u64) -> Loader {
        let reads = sources.indexes.iter().filter_map(|(index, vnodes)| {
            let mut behind: Vec<_> =
                vnodes.iter().copied().filter(|&vnode| !holdings.is_at(vnode, sources.step, upto)).collect();
            behind.sort_by_key(|vnode| vnode.position());
            (!behind.is_empty()).then(|| read_chains(shelf.store.clone(), *index, behind))
        });
        let chains = Some(try_join_all(reads).map(|parts| Ok(parts?.concat())).boxed());
        let (bulk, unread, reading, read) = Default::default();
        let group_bytes = (memory_budget / GROUP_SHARE).max(GROUP_BYTES_MIN);
        Loader {
            checkpoint: sources.step,
            upto,
            shelf,
            group_bytes,
            bulk,
            chains,
            unread,
            reading,
            awaited: BTreeMap::new(),
            read,
            pending_bytes: 0,
            new_runs: Vec::new(),
            staying: None,
            is_beside_epochs: false,
        }
    }

    /// Makes these the only preloaded vnodes, beside the `others`. Owned vnodes are left alone, since they have run on from
    /// their chains. Those whose tails it has go on to `upto`.
    pub fn of_preloads(
        shelf: Shelf,
        mut preloads: Sources,
        upto: Step,
        others: &BTreeSet<Vnode>,
        holdings: &Holdings,
        memory_budget: u64,
    ) -> Loader {
        preloads.indexes.iter_mut().for_each(|(_, vnodes)| vnodes.retain(|&vnode| !holdings.owns(vnode)));
        let staying = preloads.indexes.iter().flat_map(|(_, vnodes)| vnodes).chain(others).copied().collect();
        let staying = Some(staying).filter(|staying| holdings.has_preloads_beside(staying));
        let loader = Loader {
            staying,
            is_beside_epochs: true,
            ..Loader::new(shelf, &preloads, upto.max(preloads.step), holdings, memory_budget)
        };
        loader.bulk.set_can_wait(true);
        loader
    }

    /// Makes up for these lacks of preloaded vnodes, and dismisses all that are not `staying`. It reads little ahead, so that
    /// it unpacks no faster than the engine has time to spare.
    pub fn of_copies(
        shelf: Shelf,
        step: Step,
        lacks: Vec<Lack>,
        staying: &BTreeSet<Vnode>,
        holdings: &Holdings,
    ) -> Loader {
        let nothing = Sources { step, indexes: Vec::new() };
        let group_bytes = COPIES_GROUP_BYTES * shelf.threads.max(1) as u64;
        let mut loader = Loader::of_preloads(shelf, nothing, step, staying, holdings, 0);
        (loader.chains, loader.group_bytes) = (None, group_bytes);
        loader.shelf.threads = loader.shelf.threads.min(1);
        loader.plan(lacks);
        loader
    }

    /// Turns to a new generation's vnodes, and goes on with the reads that those need too.
    pub fn redirect(self, shelf: Shelf, sources: &Sources, holdings: &Holdings) -> Loader {
        let Loader { checkpoint, group_bytes, bulk, reading, awaited, read, .. } = self;
        bulk.set_can_wait(false);
        let new = Loader { group_bytes, ..Loader::new(shelf, sources, sources.step, holdings, 0) };
        // The objects of an earlier checkpoint may be collected at any time.
        if checkpoint == sources.step { Loader { bulk, reading, awaited, read, ..new } } else { new }
    }

    /// Ready whenever it has got further. After an error it must be dropped.
    pub fn poll_progress(&mut self, cx: &mut Context<'_>, holdings: &Holdings) -> Poll<Result<(), StoreError>> {
        if let Some(Poll::Ready(chains)) = self.chains.as_mut().map(|chains| chains.poll_unpin(cx)) {
            self.chains = None;
            self.plan(
                chains?
                    .into_iter()
                    .map(|(vnode, chain)| holdings.lack(vnode, chain, self.checkpoint, self.upto))
                    .collect(),
            );
            return Poll::Ready(Ok(()));
        }
        // A group is a little larger than this.
        let group_bytes = self.shelf.process.allowance(self.group_bytes).min(GROUP_BYTES_MAX);
        while !self.unread.is_empty() && self.pending_bytes + group_bytes / 2 < GROUPS_MAX * group_bytes {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(lack) = self.unread.pop_front_if(|_| bytes < group_bytes) {
                bytes += lack.missing_bytes();
                group.push(lack);
            }
            self.pending_bytes += bytes;
            self.awaited.extend(group.iter().map(|lack| (lack.vnode, lack.clone())));
            let reads = read_group(self.shelf.clone(), group, Arc::clone(&self.bulk));
            self.reading.push(if self.is_beside_epochs { prepared(reads, &self.shelf) } else { reads });
        }
        let mut progress = Poll::Pending;
        while let Poll::Ready(Some(read)) = self.reading.poll_next_unpin(cx) {
            let read = read?;
            if self.awaited.get(&read.lack.vnode) == Some(&read.lack) {
                self.awaited.remove(&read.lack.vnode);
                self.read.push_back(read);
            }
            progress = Poll::Ready(Ok(()));
        }
        progress
    }

    /// Of what was begun before [`Loader::redirect`], it keeps only what makes up for exactly one of these lacks.
    fn plan(&mut self, lacks: Vec<Lack>) {
        let new = lacks.iter().filter(|lack| lack.have.is_none());
        self.new_runs = new.flat_map(|lack| &lack.chain.runs).copied().collect();
        let by_vnode = BTreeMap::from_iter(lacks.iter().map(|lack| (lack.vnode, lack)));
        let is_wanted = |lack: &Lack| by_vnode.get(&lack.vnode) == Some(&lack);
        self.awaited.retain(|_, lack| is_wanted(lack));
        self.read.retain(|read| is_wanted(&read.lack));
        if self.awaited.is_empty() {
            self.reading.clear();
        }
        let begun = self.awaited.values().chain(self.read.iter().map(|read| &read.lack));
        self.pending_bytes = begun.clone().map(Lack::missing_bytes).sum();
        let begun = BTreeSet::from_iter(begun.map(|lack| lack.vnode));
        self.unread = lacks.into_iter().filter(|lack| !begun.contains(&lack.vnode)).collect();
    }

    /// Vnodes for one job, of about so many bytes, or else so many as far as they have been read. From now on they count as
    /// loaded, or as dismissed, so the job must be the engine's next.
    pub fn take(&mut self, bytes_max: usize, vnodes_min: usize, holdings: &mut Holdings) -> Option<Parcel> {
        if let Some(staying) = self.staying.take() {
            let empty = |vnode| Load { vnode, fresh: true, sections: Vec::new(), prepared: Default::default() };
            let loads = holdings.dismiss_preloads(&staying).into_iter().map(empty).collect();
            return Some(Parcel { loads, bytes: 0 });
        }
        // Until the chains have come, it is not known which of an earlier generation's reads are still right.
        if self.chains.is_some() {
            return None;
        }
        let mut parcel = Parcel::default();
        let has_room = |parcel: &Parcel| parcel.bytes < bytes_max || parcel.loads.len() < vnodes_min;
        while let Some(Read { lack, load, stored_bytes }) = self.read.pop_front_if(|_| has_room(&parcel)) {
            self.pending_bytes -= lack.missing_bytes();
            parcel.bytes += stored_bytes;
            parcel.loads.push(load);
            holdings.loaded(lack);
        }
        Some(parcel).filter(|parcel| !parcel.loads.is_empty())
    }

    /// Whether the store has answered since the last call. A whole group may take long on one that is well.
    pub fn take_answered(&self) -> bool {
        self.bulk.take_answered()
    }

    pub fn is_waiting_for_store(&self) -> bool {
        self.read.is_empty() && !self.has_read_all()
    }

    pub fn is_done(&self) -> bool {
        self.has_read_all() && self.read.is_empty() && self.staying.is_none()
    }

    fn has_read_all(&self) -> bool {
        self.chains.is_none() && self.unread.is_empty() && self.awaited.is_empty()
    }
}

impl Parcel {
    /// Reads whole vnodes of a kept checkpoint.
    pub async fn of_kept(store: &Store, restore: &Restore) -> Result<(KeptId, Parcel), StoreError> {
        let parts = restore.sources.indexes.iter();
        let chains = try_join_all(parts.map(|(index, vnodes)| read_chains(store.clone(), *index, vnodes.clone())));
        let lacks = chains.await?.into_iter().flatten().map(|(vnode, chain)| Lack::whole(vnode, chain));
        let loads = read_group(Shelf::new(store.clone(), 0), lacks.collect(), Arc::default()).map_ok(|read| read.load);
        Ok((restore.kept, Parcel { loads: loads.try_collect().await?, bytes: 0 }))
    }

    pub fn deliver(self, engine: &mut dyn Engine) -> Result<(), Halt> {
        engine.load(&self.loads)
    }
}

impl Lack {
    fn met_by(self, found: Found) -> Read {
        let mut sections = found.sections;
        // Each link of a tail has one section of the vnode.
        let tail = sections.split_off(sections.len() - self.tail.len());
        let sections = sections.into_iter().filter(|section| Some(section.epoch) > self.have);
        let sections = sections.chain(tail).map(|section| section.bytes).collect();
        let load = Load { vnode: self.vnode, fresh: self.have.is_none(), sections, prepared: Default::default() };
        Read { lack: self, load, stored_bytes: found.stored_bytes }
    }

    fn wanted(&self) -> Wanted<'_> {
        Wanted { vnode: self.vnode, links: self.missing(), tail: &self.tail }
    }

    fn missing(&self) -> &[Extent] {
        &self.chain.links[self.chain.links.partition_point(|link| Some(link.object.born) <= self.have)..]
    }

    /// About the size of the missing sections.
    fn missing_bytes(&self) -> u64 {
        let stored =
            (self.chain.bytes / self.chain.links.len().max(1) as u64).saturating_mul(self.missing().len() as u64);
        self.tail.iter().fold(stored, |sum, link| sum.saturating_add(link.section_bytes.into())).min(GROUP_BYTES_MAX)
    }
}
