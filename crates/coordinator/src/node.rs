//! A coordinator's life: stand by until the log falls silent, lead until somebody else writes to it, and again.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_net::{Clock, Event, Network};
use freshet_protocol::gateway::Request;
use freshet_protocol::status::Usage;
use freshet_protocol::{Extent, Message, Peer, Witness};
use freshet_store::{LeaderHint, Store, StoreError};
use futures::future::{BoxFuture, Fuse, FusedFuture, join};
use futures::{FutureExt, pin_mut};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use crate::Config;
use crate::leader::{Leader, Reading, TICK, Watch};
use crate::log::{Collector, Entry, Ledger, Log, Page, Record, write_page};
use crate::merger::Merger;
use crate::standby::{Memory, Refutation, stand_by};

/// The leader's address is written again this often, in case a deposed leader's write of its own has landed late.
const HINT_INTERVAL: Duration = Duration::from_secs(3);
/// How often a damaged object is tried again, in case it has been restored.
pub(crate) const DAMAGE_RETRY: Duration = Duration::from_secs(1);
/// Collecting lists the whole store. However large that gets, it takes at most one part in this many of the time.
const COLLECT_DUTY: u32 = 10;

/// Runs a coordinator until `shutdown` completes. `usage` says what this process has used.
///
/// While the log is damaged there is nothing safe to do, so it names the object and waits for it to be restored.
pub async fn run(
    config: Config,
    store: Store,
    network: Network,
    clock: Clock,
    usage: fn(&Store) -> Usage,
    shutdown: impl Future<Output = ()> + Send,
) {
    boxed(config, store, network, clock, usage, shutdown.boxed()).await
}

/// Boxing the future has it compiled in this crate, beside the others, and not in each program that awaits it.
#[inline(never)]
fn boxed(
    config: Config,
    store: Store,
    network: Network,
    clock: Clock,
    usage: fn(&Store) -> Usage,
    shutdown: BoxFuture<'_, ()>,
) -> BoxFuture<'_, ()> {
    let log = Log::new(store, config.log_block_entries);
    let mut node = Node { config, log, network, clock, usage };
    Box::pin(async move {
        tokio::select! {
            biased;
            () = shutdown => {}
            () = node.live() => {}
        }
    })
}

struct Node {
    config: Config,
    log: Log,
    network: Network,
    clock: Clock,
    usage: fn(&Store) -> Usage,
}

async fn advertise(store: Store, hint: LeaderHint) {
    loop {
        if store.leader().await.is_none_or(|found| found.term < hint.term) {
            store.set_leader(&hint).await;
        }
        sleep(HINT_INTERVAL).await;
    }
}

async fn collect(mut collector: Collector, ledger: Ledger) -> (Collector, Result<(), StoreError>) {
    let began = Instant::now();
    let outcome = collector.collect(&ledger).await;
    tracing::debug!(took = ?began.elapsed(), "collected garbage");
    (collector, outcome)
}

async fn read_page(store: Store, extent: Extent) -> (Extent, Result<Page, StoreError>) {
    let page = store.read_value(extent).await;
    if page.is_err() {
        sleep(DAMAGE_RETRY).await;
    }
    (extent, page)
}

impl Node {
    async fn live(&mut self) {
        let mut memory = Memory::default();
        loop {
            let (ledger, nonce) = stand_by(&self.config, &self.log, &mut self.network, &self.clock, &mut memory).await;
            tracing::info!(term = %ledger.term, "leading");
            let mut leader = Leader::new(self.config.clone(), Instant::now(), ledger, nonce);
            memory.time.inspect(|time| leader.timekeeper.inherit(*time));
            memory = self.lead(leader, nonce).await;
            tracing::warn!("deposed; standing by");
            self.log.read_latency.step_down();
        }
    }

    fn tick(&self, leader: &mut Leader, now: Instant) {
        if leader.tick(now) {
            let store = &self.log.store;
            (leader.usage, leader.store_trouble) = ((self.usage)(store), store.trouble());
            leader.deletion_trouble = store.deletion_trouble();
            leader.are_pins_tight = !leader.ledger().pins.is_empty() && store.is_nearly_full();
            leader.bookmark_trouble = store.bookmark_trouble(&self.config.name);
        }
    }

    async fn lead(&mut self, mut leader: Leader, nonce: u64) -> Memory {
        let Config { name, address, collect_interval, orphan_epochs, .. } = self.config.clone();
        let store = self.log.store.clone();
        let hint = LeaderHint { term: leader.ledger().term, name, address, nonce };
        let mut advertising = pin!(join(advertise(store.clone(), hint), store.withdraw_complaint()));
        let mut appending: Fuse<BoxFuture<Result<Option<Entry>, StoreError>>> = Fuse::terminated();
        // None of these waits for another. A collection may take so long that a page from its ledger would be too old,
        // and in a full store writes end only after a collection.
        let (collecting, compacting, paging) = (Fuse::terminated(), Fuse::terminated(), Fuse::terminated());
        let (reading, mut merger) = (Fuse::terminated(), Merger::new(store.clone()));
        pin_mut!(collecting, compacting, paging, reading);
        // A store that throttles gets fewer entries, with more batches in each.
        let mut append_at = Instant::now();
        let mut compact_at = Instant::now() + collect_interval;
        let mut collector =
            Some(Collector::new(Log::new(self.log.store.patient(), self.log.block_entries), orphan_epochs));
        let (mut collect_began, mut collect_at) = (Instant::now(), Instant::now() + collect_interval);
        let (mut peers, mut ticks) = (BTreeSet::<Peer>::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (inherited, mut has_spoken, mut memory) = (leader.ledger().sealed().epoch, false, Memory::default());
        let mut confirming: Fuse<BoxFuture<Option<Instant>>> = Fuse::terminated();
        let mut watching: Fuse<BoxFuture<Option<Watch>>> = Fuse::terminated();
        let mut early = pin!(Fuse::terminated());
        let error = loop {
            let (mut has_ticked, mut is_asked) = (false, false);
            tokio::select! {
                           biased;
                           entry = &mut appending => match entry {
                               Ok(Some(entry)) => {
                                   leader.slow_store = self.log.read_latency.complaint();
                                   leader.committed(Instant::now(), &entry);
                                   let has_new_page = |record: &Record| matches!(record, Record::Paged(_) | Record::Merged(_));
                                   if leader.merged.is_none() && entry.records.iter().any(has_new_page) {
                                       merger.start(leader.ledger());
                                   }
                               }
                               lost => break lost.err(),
                           },
                           _ = ticks.tick() => {
                               let now = Instant::now();
                               has_ticked = true;
                               self.tick(&mut leader, now);
                               let has_work = |it: &Collector| !leader.is_resting() || !it.is_done_with(leader.ledger());
                               if let Some(collector) = collector.take_if(|it| now >= collect_at && has_work(it)) {
                                   collect_began = now;
                                   collecting.set(collect(collector, leader.ledger_for_collector()).fuse());
                               }
                               if now >= compact_at && (!leader.is_resting() || leader.wants_last_page(now) || leader.wants_short_log()) {
                                   compact_at = now + collect_interval;
                                   let ledger = Arc::new(leader.ledger().clone());
                                   if compacting.is_terminated() {
                                       let (log, ledger) = (self.log.clone(), Arc::clone(&ledger));
                                       let entries_min = if leader.begin_compaction() { 0 } else { log.block_entries };
                                       compacting.set(async move { log.compact_after(&ledger, entries_min).await }.fuse());
                                   }
                                   if paging.is_terminated() {
                                       let epochs_min = if leader.wants_last_page(now) { 1 } else { self.log.block_entries / 2 };
            let store = store.clone();
                                       paging.set(async move { write_page(&store, &ledger, epochs_min).await }.fuse());
                                   }
                               }
                               if reading.is_terminated() && let Some(extent) = leader.wanted_page() {
                                   reading.set(read_page(store.clone(), extent).fuse());
                               }
                           }
                           () = &mut early => {}
                           as_of = &mut confirming => as_of.into_iter().for_each(|it| leader.confirm_lease(Instant::now(), it)),
                           watch = &mut watching => watch.into_iter().for_each(|it| leader.watched(Instant::now(), it)),
                           _ = &mut advertising => {}
                           () = &mut compacting => {}
                           page = &mut paging => page.into_iter().for_each(|page| leader.page_written(page)),
                           progress = merger.progress() => leader.merged = merger.advance(progress, leader.ledger()),
                           (rested, outcome) = &mut collecting => {
                               if Collector::has_seen_young(&rested) {
                                   leader.note_young_segment(Instant::now());
                               }
                               let rest = (collect_began.elapsed() * COLLECT_DUTY).min(collect_interval * COLLECT_DUTY);
                               (collector, collect_at) = (Some(rested), Instant::now() + collect_interval.max(rest));
                               leader.problem = outcome.err().map(|error| error.to_string());
                           }
                           (extent, page) = &mut reading => match page {
                               Ok(page) => leader.page_read(extent, page),
                               Err(error) => leader.problem = Some(error.to_string()),
                           },
                           event = self.network.recv() => {
                               let (peer, welcome) = match event {
                                   // One that began with an entry which we have written has taken over a copy of the store.
                                   Event::Message(peer, Message::Succeeded(term, first_entry))
                                       if term > leader.ledger().term && first_entry >= leader.ledger().next_entry =>
                                   {
                                       peers.insert(peer);
                                       break None;
                                   }
                                   Event::Message(peer, Message::Witness(witness @ Witness { term, epoch, .. })) => {
                                       let is_admitted = leader.hear_witness(&peer, witness);
                                       let ledger = leader.ledger();
                                       // The real log may have had a term of the same number.
                                       let may_have_heard_us = term >= ledger.term && has_spoken;
                                       if is_admitted && epoch > if may_have_heard_us { ledger.sealed().epoch } else { inherited } {
                                           peers.insert(peer);
                                           memory.refutation = Some(Refutation { epoch, nonce: ledger.last_nonce });
                                           break None;
                                       }
                                       (peer, true)
                                   }
                                   Event::Message(peer, message) if !leader.door.lets_through(&peer, &message) => (peer, true),
                                   Event::Message(peer, message) => {
                                       is_asked = matches!(message, Message::Request(Request::Sync(_)));
                                       (peer.clone(), leader.receive(Instant::now(), &peer, message))
                                   }
                                   Event::Closed(peer) => (peer, false),
                               };
                               if welcome {
                                   peers.insert(peer);
                               } else {
                                   self.network.close(&peer);
                                   leader.closed(&peer);
                                   peers.remove(&peer);
                               }
                           }
                       }
            if appending.is_terminated() {
                let (now, log, position) = (Instant::now(), &self.log, leader.ledger().position());
                match leader.early_entry_at(now) {
                    Some(due) if due > now => early.set(sleep_until(due).fuse()),
                    Some(_) if !std::mem::replace(&mut has_ticked, true) => self.tick(&mut leader, now),
                    _ => {}
                }
                if has_ticked
                    && now >= append_at
                    && let Some(entry) = leader.propose(now, self.clock.now())
                {
                    append_at = now + store.pace();
                    let log = log.clone();
                    appending = async move { Ok(log.append(position, &entry).await?.then_some(entry)) }.boxed().fuse();
                }
            }
            let now = Instant::now();
            if (has_ticked || is_asked) && confirming.is_terminated() && leader.wants_log_read(now) {
                let (log, position) = (self.log.clone(), leader.ledger().position());
                confirming = async move { log.ends_at(position).await.then_some(now) }.boxed().fuse();
            }
            if has_ticked
                && watching.is_terminated()
                && let Some(watch) = leader.wanted_watch(now)
            {
                let (log, position) = (self.log.clone(), leader.ledger().position());
                let is_last = async move {
                    if watch.is_thorough {
                        log.is_own_and_vacant(position).await
                    } else {
                        log.is_vacant(position).await
                    }
                };
                watching = is_last.map(|is_last| is_last.then_some(watch)).boxed().fuse();
            }
            for peer in leader.hang_ups.drain(..) {
                leader.door.forget(&peer);
                self.network.close(&peer);
                peers.remove(&peer);
            }
            for (peer, message) in leader.take_messages() {
                has_spoken |= matches!(message, Message::Order(..) | Message::Notice(..));
                self.network.send(&peer, message);
            }
        };
        peers.iter().for_each(|peer| self.network.close(peer));
        let at = Instant::now();
        memory.time = leader.timekeeper.times(at).map(|times| Reading { time: times.cluster, at });
        memory.ledger = memory.refutation.is_none().then(|| leader.into_ledger());
        memory.has_seen_growth = memory.ledger.is_some();
        error.iter().for_each(|error| memory.note(error));
        memory
    }
}
