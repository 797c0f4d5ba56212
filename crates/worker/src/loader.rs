//! Brings vnodes to a checkpoint, reading only the sections that the engine lacks. It serves a recovery, the end of a
//! move, and guests alike.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use freshet_protocol::control::Sources;
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::{Store, StoreError};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::checkpoint::link;
use crate::holdings::{Holdings, Load};
use crate::node::breathe;

/// Neighbouring vnodes are read together, so that their sections in each object take one request. Each group
/// comes back to every object of the chains, and some stores fetch a whole object for any range of it.
const GROUP_BYTES: u64 = 32 * 1024 * 1024;
/// Groups being read or waiting for the engine. It bounds the memory that loading takes.
const GROUPS_MAX: usize = 2;
/// One job loads about this much, so that epochs get a turn between a guest's jobs.
const JOB_BYTES: usize = 1024 * 1024;

type Chains = Vec<(Vnode, Chain)>;
type Group = VecDeque<(Load, Vec<Bytes>)>;

pub struct Loader {
    pub checkpoint: Epoch,
    store: Store,
    chains: Option<BoxFuture<'static, Result<Chains, StoreError>>>,
    unread: VecDeque<Load>,
    reading: FuturesUnordered<BoxFuture<'static, Result<Group, StoreError>>>,
    read: VecDeque<Group>,
}

async fn read_chains(store: Store, index: Extent, vnodes: Vec<Vnode>) -> Result<Chains, StoreError> {
    let chains: Index = store.read_value(index).await?;
    let chain = |vnode| Ok((vnode, chains.chain(vnode).ok_or_else(|| StoreError::senseless(index.object))?));
    vnodes.into_iter().map(chain).collect()
}

async fn read_group(store: Store, loads: Vec<Load>) -> Result<Group, StoreError> {
    let extents: Vec<Extent> = loads.iter().flat_map(Load::missing).copied().collect();
    let (mut links, mut group) = (store.read(&extents).await?.into_iter(), Group::new());
    for load in loads {
        let mut sections = Vec::new();
        for (extent, link) in load.missing().iter().zip(&mut links) {
            link::unpack(&link, load.have.unwrap_or_default(), &mut sections)
                .ok_or_else(|| StoreError::senseless(extent.object))?;
        }
        breathe(load.missing_bytes() as usize).await;
        group.push_back((load, sections));
    }
    Ok(group)
}

impl Loader {
    pub fn new(store: Store, sources: &Sources, holdings: &Holdings) -> Loader {
        let reads = sources.indexes.iter().filter_map(|(index, vnodes)| {
            let behind: Vec<_> =
                vnodes.iter().copied().filter(|&vnode| !holdings.is_at(vnode, sources.epoch)).collect();
            (!behind.is_empty()).then(|| read_chains(store.clone(), *index, behind))
        });
        let chains = Some(try_join_all(reads).map(|parts| Ok(parts?.concat())).boxed());
        let (unread, reading, read) = Default::default();
        Loader { checkpoint: sources.epoch, store, chains, unread, reading, read }
    }

    /// Ready whenever it has got further. After an error it must be dropped.
    pub fn poll_progress(&mut self, cx: &mut Context<'_>, holdings: &Holdings) -> Poll<Result<(), StoreError>> {
        if let Some(chains) = &mut self.chains {
            let chains = ready!(chains.poll_unpin(cx))?;
            self.unread =
                chains.into_iter().map(|(vnode, chain)| holdings.plan_load(vnode, chain, self.checkpoint)).collect();
            self.chains = None;
            return Poll::Ready(Ok(()));
        }
        while !self.unread.is_empty() && self.reading.len() + self.read.len() < GROUPS_MAX {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(load) = self.unread.pop_front_if(|_| bytes < GROUP_BYTES) {
                bytes += load.missing_bytes();
                group.push(load);
            }
            self.reading.push(read_group(self.store.clone(), group).boxed());
        }
        match ready!(self.reading.poll_next_unpin(cx)) {
            Some(group) => Poll::Ready(group.map(|group| self.read.push_back(group))),
            None => Poll::Pending,
        }
    }

    /// One job's worth of vnodes, with their missing sections.
    pub fn take(&mut self) -> Option<Vec<(Load, Vec<Bytes>)>> {
        let group = self.read.front_mut()?;
        let (mut loads, mut bytes) = (Vec::new(), 0);
        while let Some(load) = group.pop_front_if(|_| bytes < JOB_BYTES) {
            bytes += load.1.iter().map(Bytes::len).sum::<usize>();
            loads.push(load);
        }
        self.read.pop_front_if(|group| group.is_empty());
        Some(loads)
    }

    pub fn is_waiting_for_store(&self) -> bool {
        self.read.is_empty() && !self.is_done()
    }

    pub fn is_done(&self) -> bool {
        self.chains.is_none() && self.unread.is_empty() && self.reading.is_empty() && self.read.is_empty()
    }
}

impl Load {
    fn missing(&self) -> &[Extent] {
        &self.chain.links[self.chain.links.partition_point(|link| Some(link.object.born) <= self.have)..]
    }

    pub fn missing_bytes(&self) -> u64 {
        self.missing().iter().map(|link| u64::from(link.len)).sum()
    }
}
