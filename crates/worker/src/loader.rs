//! Brings vnodes to a checkpoint, reading only the sections that the engine lacks. It serves a recovery, the end of a
//! move, and preloaded vnodes alike.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use freshet_protocol::control::Sources;
use freshet_protocol::engine::{Engine, Halt, Load};
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::kept::{KeptId, Restore};
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::{Store, StoreError};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::checkpoint::link;
use crate::holdings::{Holdings, Lack};

/// Neighbouring vnodes are read together, so that their sections in each object take one request. Each group
/// comes back to every object of the chains, and some stores fetch a whole object for any range of it.
const GROUP_BYTES_MAX: u64 = 128 * 1024 * 1024;
/// Nor is a group more than one part in so many of the memory budget.
const GROUP_SHARE: u64 = 16;
/// Groups being read or waiting for the engine. It bounds the memory that loading takes.
const GROUPS_MAX: usize = 2;

type Chains = Vec<(Vnode, Chain)>;
type Group = VecDeque<(Lack, Vec<Bytes>)>;

/// Vnodes on their way to the engine, each with its [`Lack::have`] and its missing links.
#[derive(Default)]
pub struct Parcel {
    vnodes: Vec<(Vnode, Option<Epoch>, Vec<Bytes>)>,
    pub bytes: usize,
}

pub struct Loader {
    pub checkpoint: Epoch,
    store: Store,
    group_bytes: u64,
    answered: Arc<AtomicBool>,
    chains: Option<BoxFuture<'static, Result<Chains, StoreError>>>,
    unread: VecDeque<Lack>,
    reading: FuturesUnordered<BoxFuture<'static, Result<Group, StoreError>>>,
    read: VecDeque<Group>,
    /// The preloaded vnodes that are to stay, until the others have been dismissed.
    staying: Option<BTreeSet<Vnode>>,
}

pub async fn read_chains(store: Store, index: Extent, vnodes: Vec<Vnode>) -> Result<Chains, StoreError> {
    let chains: Index = store.read_value(index).await?;
    let chain = |vnode| Ok((vnode, chains.chain(vnode).ok_or_else(|| StoreError::senseless(index.object))?));
    vnodes.into_iter().map(chain).collect()
}

async fn read_group(store: Store, lacks: Vec<Lack>, answered: Arc<AtomicBool>) -> Result<Group, StoreError> {
    let extents: Vec<Extent> = lacks.iter().flat_map(Lack::missing).copied().collect();
    let mut links = store.read_noting(&extents, || answered.store(true, Relaxed)).await?.into_iter();
    let with_links = |lack: Lack| {
        let own = links.by_ref().take(lack.missing().len()).collect();
        (lack, own)
    };
    Ok(lacks.into_iter().map(with_links).collect())
}

impl Loader {
    pub fn new(store: Store, sources: &Sources, holdings: &Holdings, memory_budget: u64) -> Loader {
        let reads = sources.indexes.iter().filter_map(|(index, vnodes)| {
            let behind: Vec<_> =
                vnodes.iter().copied().filter(|&vnode| !holdings.is_at(vnode, sources.epoch)).collect();
            (!behind.is_empty()).then(|| read_chains(store.clone(), *index, behind))
        });
        let chains = Some(try_join_all(reads).map(|parts| Ok(parts?.concat())).boxed());
        let (answered, unread, reading, read) = Default::default();
        let group_bytes = (memory_budget / GROUP_SHARE).clamp(1, GROUP_BYTES_MAX);
        Loader { checkpoint: sources.epoch, store, group_bytes, answered, chains, unread, reading, read, staying: None }
    }

    /// Makes these the only preloaded vnodes. Owned vnodes are left alone, since they have run on from their chains.
    pub fn of_preloads(store: Store, mut preloads: Sources, holdings: &Holdings, memory_budget: u64) -> Loader {
        preloads.indexes.iter_mut().for_each(|(_, vnodes)| vnodes.retain(|&vnode| !holdings.owns(vnode)));
        let staying = preloads.indexes.iter().flat_map(|(_, vnodes)| vnodes).copied().collect();
        let staying = Some(staying).filter(|staying| holdings.has_preloads_beside(staying));
        Loader { staying, ..Loader::new(store, &preloads, holdings, memory_budget) }
    }

    /// Ready whenever it has got further. After an error it must be dropped.
    pub fn poll_progress(&mut self, cx: &mut Context<'_>, holdings: &Holdings) -> Poll<Result<(), StoreError>> {
        if let Some(chains) = &mut self.chains {
            let chains = ready!(chains.poll_unpin(cx))?;
            self.unread =
                chains.into_iter().map(|(vnode, chain)| holdings.lack(vnode, chain, self.checkpoint)).collect();
            self.chains = None;
            return Poll::Ready(Ok(()));
        }
        while !self.unread.is_empty() && self.reading.len() + self.read.len() < GROUPS_MAX {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(lack) = self.unread.pop_front_if(|_| bytes < self.group_bytes) {
                bytes += lack.missing_bytes();
                group.push(lack);
            }
            self.reading.push(read_group(self.store.clone(), group, Arc::clone(&self.answered)).boxed());
        }
        match ready!(self.reading.poll_next_unpin(cx)) {
            Some(group) => Poll::Ready(group.map(|group| self.read.push_back(group))),
            None => Poll::Pending,
        }
    }

    /// Vnodes for one job, of about so many bytes. From now on they count as loaded, or as dismissed, so the job must be
    /// the engine's next.
    pub fn take(&mut self, bytes_max: usize, holdings: &mut Holdings) -> Option<Parcel> {
        if let Some(staying) = self.staying.take() {
            let vnodes =
                holdings.dismiss_preloads(&staying).into_iter().map(|vnode| (vnode, None, Vec::new())).collect();
            return Some(Parcel { vnodes, bytes: 0 });
        }
        let (group, mut parcel) = (self.read.front_mut()?, Parcel::default());
        while let Some((lack, links)) = group.pop_front_if(|_| parcel.bytes < bytes_max) {
            parcel.bytes += links.iter().map(Bytes::len).sum::<usize>();
            parcel.vnodes.push((lack.vnode, lack.have, links));
            holdings.loaded(lack, self.checkpoint);
        }
        self.read.pop_front_if(|group| group.is_empty());
        Some(parcel)
    }

    /// Whether the store has answered since the last call. A whole group may take long on one that is well.
    pub fn take_answered(&self) -> bool {
        self.answered.swap(false, Relaxed)
    }

    pub fn is_waiting_for_store(&self) -> bool {
        self.read.is_empty() && !self.has_read_all()
    }

    pub fn is_done(&self) -> bool {
        self.has_read_all() && self.read.is_empty() && self.staying.is_none()
    }

    fn has_read_all(&self) -> bool {
        self.chains.is_none() && self.unread.is_empty() && self.reading.is_empty()
    }
}

impl Parcel {
    /// Reads whole vnodes of a kept checkpoint.
    pub async fn of_kept(store: &Store, restore: &Restore) -> Result<(KeptId, Parcel), StoreError> {
        let parts = restore.sources.indexes.iter();
        let chains = try_join_all(parts.map(|(index, vnodes)| read_chains(store.clone(), *index, vnodes.clone())));
        let chains = chains.await?.concat();
        let extents: Vec<Extent> = chains.iter().flat_map(|(_, chain)| &chain.links).copied().collect();
        let mut links = store.read(&extents).await?.into_iter();
        let vnodes =
            chains.iter().map(|(vnode, chain)| (*vnode, None, links.by_ref().take(chain.links.len()).collect()));
        Ok((restore.kept, Parcel { vnodes: vnodes.collect(), bytes: 0 }))
    }

    pub fn deliver(self, engine: &mut dyn Engine) -> Result<(), Halt> {
        engine.load(&self.unpack()?)
    }

    /// It is done last, so that what waits takes less memory, and the engine finds its sections in the cache.
    pub fn unpack(self) -> Result<Vec<Load>, Halt> {
        let unpack = |(vnode, have, links): (Vnode, Option<Epoch>, Vec<Bytes>)| {
            let mut sections = Vec::new();
            let unpacked =
                links.iter().try_for_each(|link| link::unpack(link, have.unwrap_or_default(), &mut sections));
            unpacked.ok_or_else(|| Halt::Malformed(format!("a link of vnode {vnode} does not unpack")))?;
            Ok(Load { vnode, fresh: have.is_none(), sections })
        };
        self.vnodes.into_iter().map(unpack).collect()
    }
}

impl Lack {
    fn missing(&self) -> &[Extent] {
        &self.chain.links[self.chain.links.partition_point(|link| Some(link.object.born) <= self.have)..]
    }

    fn missing_bytes(&self) -> u64 {
        self.missing().iter().map(|link| u64::from(link.len)).sum()
    }
}
