//! A successor's copies of the vnodes that it would get if their owners were lost.
//!
//! Of each possible loss, as much as this worker's threads can unpack in about a third of a second stays *packed*, on the
//! [`Shelf`]. That takes no time to keep up, and under half the memory. Only the rest is *loaded*, as preloaded vnodes that
//! follow every checkpoint. So the more threads share a loss, the less of it is loaded.
//!
//! Copies may only ever cost time. They use memory that nothing else needs, and the engine's time after the epochs. A new
//! owner brings whatever it has to the checkpoint, like any other preloaded vnode, and no failure here is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll};
use std::time::Duration;

use freshet_protocol::control::{Inheritance, Pace};
use freshet_protocol::index::Chain;
use freshet_protocol::step::Step;
use freshet_protocol::{Extent, Vnode};
use freshet_store::StoreError;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tokio::time::Instant;

use crate::checkpoint::distinct;
use crate::holdings::Holdings;
use crate::loader::{Loader, read_chains};
use crate::member::Member;
use crate::node::Worker;

/// Copies grow while they and the worker's own state take less than this much of the budget, in percent.
const GROWING_PERCENT: u64 = 62;
/// Past this they shrink to that again.
const SHRINKING_PERCENT: u64 = 70;
/// A member loads this many bytes of new copies for each thread and [`ROUND`], which takes a sixth of its time.
const NEW_BYTES_PER_THREAD: u64 = 24 << 20;
const ROUND: Duration = Duration::from_secs(1);
/// That falls to one part in so many as it gets from the first of these shares of busy time to the second.
const BUSY_PARTS: f32 = 8.0;
const BUSY: [f32; 2] = [0.6, 0.8];
/// Idle threads count as spare time only beyond this share of all, since loading also keeps the lanes from their tasks.
const IDLE_THREADS_MARGIN: f32 = 0.2;
/// The tails' peak is remembered for about so many rounds, which span several checkpoints.
const TAIL_ROUNDS: u64 = 200;

/// An [`Inheritance`] whose chains have been read.
#[derive(Default)]
struct Heritage {
    step: Step,
    chains: BTreeMap<Vnode, Chain>,
    losses: Vec<Vec<Vnode>>,
}

#[derive(Default)]
pub struct Copies {
    /// The newest order, until it is begun. An earlier one is finished first, or with a slow store none would be.
    ordered: Option<Inheritance>,
    reading: Option<BoxFuture<'static, Result<Heritage, StoreError>>>,
    heritage: Heritage,
    /// Whether the last round left some for later, and when a member may load those.
    is_growing: bool,
    next_growth: Option<Instant>,
    /// Whether any round has ended that left nothing for later.
    was_complete: bool,
    /// The vnodes that are loaded, or that the present round loads.
    pub loaded: BTreeSet<Vnode>,
    /// The vnodes of the last [`freshet_protocol::control::Hosting`], which follow that and not the heritage.
    pub hosted: BTreeSet<Vnode>,
    /// It must be dropped when the worker's own loader begins, since each plans by what the engine holds then.
    pub loader: Option<Loader>,
    stocking: Option<BoxFuture<'static, Result<(), StoreError>>>,
    /// Whether their memory has been measured since the last round that freed some.
    pub is_metered: bool,
    /// The share of the last second or two for which the engine was busy.
    busy: f32,
    /// The recent peak of [`crate::tails::Tails::section_bytes`].
    tail_bytes: u64,
    /// Whether the heritage is of the generation before, so that no copies are to be added.
    is_frozen: bool,
    /// Whether the heritage is waiting for a round.
    is_new: bool,
}

/// How much a round may add to the copies.
struct Room {
    /// Negative if they must shrink.
    memory: i64,
    new_bytes: u64,
    /// The size of the sections of one loss that may stay packed.
    packed_bytes: u64,
    /// What its tail adds to each vnode's.
    tail_bytes: u64,
}

impl Heritage {
    /// Changes which vnodes are loaded, and says whether it has left any for a later round.
    fn choose(&self, loaded: &mut BTreeSet<Vnode>, room: &mut Room) -> bool {
        let bytes = |vnode: &Vnode| self.chains[vnode].bytes.min(u64::from(u32::MAX));
        // One that has sorted runs would need them in the cache, as if it were owned.
        let can_load = |vnode: &Vnode| self.chains[vnode].runs.is_empty() && !self.chains[vnode].links.is_empty();
        let tail_bytes = room.tail_bytes;
        let to_unpack = |vnode: &Vnode| bytes(vnode) + tail_bytes;
        let is_large = |loss: &&Vec<Vnode>| loss.iter().map(to_unpack).sum::<u64>() > room.packed_bytes / 2;
        let worthwhile = BTreeSet::from_iter(self.losses.iter().filter(is_large).flatten().copied().filter(can_load));
        loaded.retain(|vnode| worthwhile.contains(vnode));
        if room.memory < 0 {
            while room.memory < 0
                && let Some(vnode) = loaded.pop_last()
            {
                room.memory += bytes(&vnode) as i64;
            }
            return false;
        }
        for loss in &self.losses {
            let mut packed: u64 = loss.iter().filter(|vnode| !loaded.contains(vnode)).map(to_unpack).sum();
            for vnode in loss.iter().filter(|vnode| can_load(vnode)) {
                // A table's buckets and spare room come to about two thirds of its records.
                let (bytes, memory) = (to_unpack(vnode), bytes(vnode) as i64 * 5 / 3);
                if packed <= room.packed_bytes || memory > room.memory {
                    break;
                } else if room.new_bytes == 0 {
                    return true;
                } else if loaded.insert(*vnode) {
                    (packed, room.memory) = (packed - bytes, room.memory - memory);
                    room.new_bytes = room.new_bytes.saturating_sub(bytes);
                }
            }
        }
        false
    }

    /// The vnodes to keep packed: of each loss, what is not loaded and can be unpacked in time.
    fn packed(&self, loaded: &BTreeSet<Vnode>, packed_bytes: u64) -> impl Iterator<Item = &Chain> {
        self.losses.iter().flat_map(move |loss| {
            let (chains, mut bytes) = (loss.iter().filter(|it| !loaded.contains(it)).map(|it| &self.chains[it]), 0u64);
            chains.take_while(move |chain| {
                bytes = bytes.saturating_add(chain.bytes);
                bytes <= packed_bytes
            })
        })
    }
}

impl Copies {
    /// Ready whenever it has got further. If it has read a new order, it gives the sorted runs of those vnodes.
    pub fn poll_progress(&mut self, cx: &mut Context<'_>, holdings: &Holdings) -> Poll<Option<Vec<Extent>>> {
        if let Some(Poll::Ready(read)) = self.reading.as_mut().map(|reading| reading.poll_unpin(cx)) {
            self.reading = None;
            let Some(heritage) = self.unless_failed(read) else { return Poll::Ready(None) };
            (self.heritage, self.is_new, self.is_frozen) = (heritage, true, false);
            return Poll::Ready(Some(self.heritage.chains.values().flat_map(|it| &it.runs).copied().collect()));
        }
        if let Some(Poll::Ready(stocked)) = self.stocking.as_mut().map(|stocking| stocking.poll_unpin(cx)) {
            self.stocking = None;
            self.unless_failed(stocked);
            return Poll::Ready(None);
        }
        let Some(loader) = &mut self.loader else { return Poll::Pending };
        let loaded = std::task::ready!(loader.poll_progress(cx, holdings));
        if self.unless_failed(loaded).is_none() {
            self.loader = None;
        }
        Poll::Ready(None)
    }

    /// Most likely the checkpoint has been collected meanwhile, and the next order will name another.
    fn unless_failed<T>(&mut self, outcome: Result<T, StoreError>) -> Option<T> {
        self.was_complete |= outcome.is_err();
        outcome.inspect_err(|error| tracing::debug!(%error, "a copy stays behind")).ok()
    }

    /// At each heartbeat.
    pub fn note_pace(&mut self, pace: Pace, threads: u16) {
        // A worker of several threads nearly always has some task running, though half of them may idle.
        let busy = pace.busy.min(pace.busy_threads / f32::from(threads) + IDLE_THREADS_MARGIN);
        self.busy += (busy - self.busy) / 8.0;
    }

    pub fn order(&mut self, inheritance: Inheritance) {
        self.ordered = Some(inheritance);
    }

    /// Whether it keeps any, and so will want the vnodes that this worker gives up.
    pub fn are_kept(&self) -> bool {
        !self.loaded.is_empty()
    }

    /// Whether it has been told to make copies, and has not had all of them yet.
    pub fn are_awaited(&self) -> bool {
        !self.was_complete && (self.ordered.is_some() || self.reading.is_some() || !self.heritage.losses.is_empty())
    }

    /// A generation begins. What is loaded or packed stays until its first order. If it `resumes`, the copies first go on to
    /// where it does, since only from there can they catch up by its first checkpoint.
    pub fn restart(&mut self, holdings: &Holdings, resumes: bool) {
        let heritage = if resumes { std::mem::take(&mut self.heritage) } else { Heritage::default() };
        *self = Copies {
            loaded: holdings.preloads().collect(),
            heritage,
            busy: 1.0,
            tail_bytes: self.tail_bytes,
            is_new: resumes,
            is_frozen: resumes,
            ..Copies::default()
        };
    }

    /// A relay has settled.
    pub fn follow_relay(&mut self) {
        self.is_new |= !self.heritage.chains.is_empty();
    }

    /// Makes way for the worker's own loader.
    pub fn interrupt(&mut self) {
        self.is_new |= self.loader.take().is_some();
    }

    /// As [`freshet_protocol::engine::Engine::note_copies`].
    pub fn in_engine(&self) -> Vec<Vnode> {
        self.loaded.difference(&self.hosted).copied().collect()
    }
}

impl Worker {
    /// Begins to read the newest order, and the next round of loading.
    pub(crate) fn direct_copies(&mut self) {
        let Worker { copies, shelf, holdings, config, member, .. } = self;
        if let Some(Inheritance { sources, mut losses }) = copies.ordered.take_if(|_| copies.reading.is_none()) {
            let parts =
                sources.indexes.into_iter().map(|(index, vnodes)| read_chains(shelf.store.clone(), index, vnodes));
            let heritage = try_join_all(parts).map(move |parts| {
                let chains = BTreeMap::from_iter(parts?.into_iter().flatten());
                losses.iter_mut().for_each(|loss| loss.retain(|vnode| chains.contains_key(vnode)));
                Ok(Heritage { step: sources.step, chains, losses })
            });
            copies.reading = Some(heritage.boxed());
        }
        if copies.loader.take_if(|loader| loader.is_done()).is_some() {
            copies.was_complete |= !copies.is_growing;
        }
        let share = |percent| (config.memory_budget / 100 * percent) as i64;
        let used = (self.vitals.resident_bytes + self.vitals.copy_bytes) as i64;
        let must_shrink = copies.is_metered && self.vitals.copy_bytes > 0 && used > share(SHRINKING_PERCENT);
        let may_grow = member.is_none() || copies.next_growth.is_none_or(|due| due <= Instant::now());
        let is_due = must_shrink || copies.loader.is_none() && (copies.is_new || copies.is_growing && may_grow);
        if !is_due || self.loader.is_some() || self.to_host.is_some() || !member.as_ref().is_none_or(Member::is_running)
        {
            return;
        }
        let threads = u64::from(config.threads);
        let spare = ((BUSY[1] - copies.busy) / (BUSY[1] - BUSY[0])).clamp(BUSY_PARTS.recip(), 1.0);
        let new_bytes = (NEW_BYTES_PER_THREAD * threads) as f32 * if member.is_some() { spare } else { 1.0 };
        copies.tail_bytes = holdings.tails.section_bytes().max(copies.tail_bytes - copies.tail_bytes / TAIL_ROUNDS);
        let mut room = Room {
            memory: (share(GROWING_PERCENT) - used).max(if must_shrink { i64::MIN } else { 0 }),
            new_bytes: if may_grow && !copies.is_frozen { new_bytes as u64 } else { 0 },
            packed_bytes: config.packed_bytes_per_thread * threads,
            tail_bytes: copies.tail_bytes,
        };
        let Copies { heritage, loaded, hosted, .. } = copies;
        loaded.retain(|vnode| holdings.has_preload(*vnode));
        copies.is_growing = heritage.choose(loaded, &mut room);
        loaded.retain(|vnode| !holdings.owns(*vnode));
        if may_grow {
            copies.next_growth = Some(Instant::now() + ROUND);
        }
        let upto = member.as_ref().map_or(heritage.step, |member| member.relaying.settled[0].max(heritage.step));
        let behind = loaded.iter().filter(|it| !hosted.contains(it) && !holdings.is_at(**it, heritage.step, upto));
        let lacks = behind.map(|it| holdings.lack(*it, heritage.chains[it].clone(), heritage.step, upto));
        let mut lacks = Vec::from_iter(lacks.filter(|lack| !holdings.is_at(lack.vnode, lack.checkpoint, lack.upto)));
        lacks.sort_by_key(|lack| (lack.have.is_none(), lack.vnode.position()));
        let staying = loaded.union(hosted).copied().collect();
        copies.loader = Some(Loader::of_copies(shelf.clone(), heritage.step, lacks, &staying, holdings));
        (copies.is_metered, copies.is_new) = (!must_shrink && copies.is_metered, false);

        let packed = heritage.packed(loaded, if room.memory < 0 { 0 } else { room.packed_bytes });
        let mut missing = shelf.keep_only(distinct(packed.flat_map(|chain| &chain.links)));
        missing.retain(|link| {
            room.memory -= i64::from(link.len);
            room.memory >= 0
        });
        copies.stocking = Some(shelf.clone().stock(missing).boxed());
    }

    /// Has nothing more to do with others' vnodes. The engine must be emptied too.
    pub(crate) fn drop_copies(&mut self) {
        self.copies = Copies::default();
        self.shelf.keep_only(BTreeSet::new());
        self.cache_orders.mirror(Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Epoch, Kind, ObjectKey};

    use super::*;

    /// Two losses of fifty vnodes, of 300 bytes each.
    fn heritage() -> Heritage {
        let link = Extent { object: ObjectKey { kind: Kind::State, born: Epoch(1), nonce: 0 }, offset: 0, len: 1 };
        let chain = Chain { since: Epoch(1), bytes: 300, links: vec![link], runs: Vec::new() };
        let losses = [0..50, 50..100].map(|vnodes| vnodes.map(Vnode).collect()).into();
        Heritage { step: Epoch(1).into(), chains: (0..100).map(|it| (Vnode(it), chain.clone())).collect(), losses }
    }

    #[test]
    fn the_more_can_be_unpacked_in_time_the_less_is_loaded() {
        let loaded_and_packed =
            |packed_bytes| {
                let (heritage, mut loaded) = (heritage(), BTreeSet::new());
                assert!(!heritage.choose(
                    &mut loaded,
                    &mut Room { memory: 1 << 30, new_bytes: 1 << 30, packed_bytes, tail_bytes: 0 }
                ));
                (loaded.len(), heritage.packed(&loaded, packed_bytes).count())
            };
        assert_eq!([0, 3000, 15_000].map(loaded_and_packed), [(100, 0), (80, 20), (0, 100)]);
    }

    #[test]
    fn copies_grow_by_rounds_and_keep_to_the_spare_memory() {
        let (heritage, mut loaded) = (heritage(), BTreeSet::new());
        let mut round = |memory, new_bytes| {
            (
                heritage.choose(&mut loaded, &mut Room { memory, new_bytes, packed_bytes: 0, tail_bytes: 0 }),
                loaded.len(),
            )
        };
        assert_eq!(
            [round(50_000, 3000), round(5000, 30_000), round(-1500, 3000)],
            [(true, 10), (false, 20), (false, 15)]
        );
    }
}
