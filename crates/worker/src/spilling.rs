//! The worker's share in keeping state on disk: it has the engine adopt committed runs, runs its merges, and tells the
//! local cache what to hold. Flushes are part of `checkpoint`.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use freshet_protocol::author::Pending;
use freshet_protocol::control::Round;
use freshet_protocol::runs::{RunChange, RunError, RunJob};
use freshet_protocol::{Epoch, Extent, Generation};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::cache::Wanted;
use crate::checkpoint::{Destination, Draft};
use crate::jobs::{Chore, Outcome, Task};
use crate::node::Worker;

/// A round of merges, from when it begins until a checkpoint that has its changes is committed.
pub struct Merging {
    /// Its objects are born in this epoch, which was after the last checkpoint when it began.
    pub since: Epoch,
    pending: Pending,
    pub draft: Draft,
    running: Option<BoxFuture<'static, Result<Vec<RunChange>, RunError>>>,
    /// Empty until it has ended.
    pub changes: Vec<RunChange>,
}

impl Merging {
    /// What covers its objects, unless it has ended. A checkpoint that begins then has them.
    pub fn pending(&self) -> Option<Pending> {
        self.changes.is_empty().then_some(self.pending)
    }

    /// Ready once, when it ends.
    pub fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), RunError>> {
        let Some(running) = &mut self.running else { return Poll::Pending };
        let outcome = ready!(running.poll_unpin(cx));
        self.running = None;
        Poll::Ready(outcome.map(|changes| self.changes = changes))
    }
}

/// What the cache was last told, and who waits for it.
#[derive(Default)]
pub struct CacheOrders {
    /// The [`crate::holdings::Holdings::version`], and the rest of [`Wanted`] but for its extents. `None` if the
    /// mirrored runs have changed since.
    told: Option<(u64, Option<Epoch>, bool)>,
    version: u64,
    /// Rounds of preloading that are in memory, each with the version of the cache that has their runs. Oldest first.
    loaded_rounds: VecDeque<(Round, u64)>,
    /// The runs of the vnodes that this worker would inherit.
    mirrored: Vec<Extent>,
}

impl CacheOrders {
    /// These runs, in place of all earlier ones.
    pub fn mirror(&mut self, runs: Vec<Extent>) {
        if runs != self.mirrored {
            (self.mirrored, self.told) = (runs, None);
        }
    }

    /// A worker is the likely successor of the vnodes that it gives up. So these runs stay until it hears what to mirror.
    pub fn keep_mirroring(&mut self, runs: impl Iterator<Item = Extent>) {
        self.mirrored.extend(runs);
        self.mirrored.sort_unstable();
        self.mirrored.dedup();
        self.told = None;
    }
}

impl Worker {
    /// After each of our checkpoints: the engine adopts its runs, and may then plan merges.
    pub(crate) fn adopt(&mut self) -> Option<Task> {
        let adoption = self.holdings.take_adoption()?;
        if self.vitals.resident_bytes > self.config.memory_budget / 2 {
            // The journals can now be cut and the caches may grow, which should not wait for the next heartbeat.
            self.chores.push_back(Chore::Meter);
        }
        let mut may_merge = false;
        if let Some(member) = &mut self.member {
            // Even a member with a fault may save again, and a chain that has a merge twice can't be loaded.
            if adoption.includes_merges {
                member.merging = None;
            }
            let is_sound = member.is_running() && member.fault.is_none();
            may_merge = is_sound && member.merging.is_none() && adoption.may_compact;
        }
        let sparse = self.waste.sparse_objects(&adoption.changes, self.holdings.owned_runs());
        Some(Box::new(move |engine| {
            engine.adopt(adoption.checkpoint, &adoption.changes);
            Outcome::Adopted(if may_merge { engine.plan_merges(&sparse) } else { Vec::new() })
        }))
    }

    pub(crate) fn start_merges(&mut self, generation: Generation, jobs: Vec<RunJob>) {
        if let Some(member) = self.member.as_mut().filter(|_| generation == self.generation && !jobs.is_empty()) {
            let since = member.committed[0].whole_epoch().next();
            let (pending, draft) = (member.keys.pending(), member.keys.draft());
            let destination =
                Destination::new(self.store.clone(), &self.config, self.arrangement.clone(), draft.clone());
            let running = Some(destination.run(jobs, since).boxed());
            member.merging = Some(Merging { since, pending, draft, running, changes: Vec::new() });
        }
    }

    /// The runs are as they were, so the engine will plan the merges again.
    pub(crate) fn merges_failed(&mut self, RunError(reason): RunError) {
        self.complain(&reason);
        if let Some(member) = &mut self.member {
            member.merging = None;
        }
    }

    /// Preloaded vnodes count as hosted once their runs are on the disk too, so that a move does not begin with a cold cache.
    pub(crate) fn preloads_loaded(&mut self, round: Round) {
        self.direct_cache();
        self.cache_orders.loaded_rounds.push_back((round, self.cache_orders.version));
        self.direct_cache();
    }

    pub(crate) fn direct_cache(&mut self) {
        let (orders, cache) = (&mut self.cache_orders, self.config.cache.as_deref());
        let is_copied = |(_, version): &mut (Round, u64)| cache.is_none_or(|cache| cache.has_copied(*version));
        // A joiner has nothing else to do, so it makes its copies before it joins.
        let is_ready = self.member.is_some() || !self.copies.are_awaited();
        while let Some((round, _)) = orders.loaded_rounds.pop_front_if(|round| is_ready && is_copied(round)) {
            self.progress.hosted = Some(round);
        }
        let Some(cache) = cache else { return };
        let running = self.member.as_ref().filter(|member| member.is_running());
        let writing_since = running.map(|member| {
            member.merging.as_ref().map_or(member.committed[0].whole_epoch().next(), |merging| merging.since)
        });
        let told = Some((self.holdings.version, writing_since, running.is_some()));
        // While vnodes are being loaded, the holdings change with every job. So the cache hears of their runs once, and
        // downloads them meanwhile.
        let new_runs = self.loader.as_mut().map(|loader| std::mem::take(&mut loader.new_runs));
        if new_runs.as_ref().map_or(told != orders.told, |runs| !runs.is_empty()) {
            orders.told = told.filter(|_| new_runs.is_none());
            let (own, mirrored) =
                (self.holdings.runs().chain(new_runs.unwrap_or_default()).collect(), orders.mirrored.clone());
            orders.version = cache.want(Wanted { own, mirrored, writing_since, is_complete: running.is_some() });
        }
    }

    pub(crate) fn note_cache(&mut self) {
        let is_sweeping = self.room().is_some_and(|room| self.holdings.sweep.can_advance(room.for_freeing));
        self.vitals.is_merging = is_sweeping || self.member.as_ref().is_some_and(|member| member.merging.is_some());
        self.vitals.stored_bytes = self.holdings.stored_bytes;
        let Some(cache) = self.config.cache.clone() else { return };
        self.vitals.disk_bytes = cache.bytes();
        self.vitals.is_cache_full = cache.is_full();
        self.vitals.disk_error = cache.error();
        let waits = cache.disk_waits.report(std::time::Instant::now());
        self.vitals.disk_wait_ms = waits.longest.min(self.awoke.elapsed()).as_millis() as u32;
        self.vitals.disk_wait_share = waits.share;
        self.vitals.disk_read_micros = waits.per_block.map(|wait| wait.as_micros() as u32);
        self.vitals.is_cache_half_full = cache.is_half_full();
        if let Some(problem) = cache.take_problem() {
            self.complain(&problem);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_net::Network;
    use freshet_protocol::control::{Assignment, Fault, Order, Pace, Topology};
    use freshet_protocol::engine::Inspection;
    use freshet_protocol::{CatalogRef, CatalogVersion, Kind, Rank, VNODES, Vnode};
    use freshet_store::Store;
    use object_store::memory::InMemory;

    use super::*;
    use crate::checkpoint::Adoption;
    use crate::member::Phase;
    use crate::{Compute, Config, Job};

    struct NoEngine;

    impl Compute for NoEngine {
        fn submit(&mut self, _: Job) {}

        fn pace(&mut self) -> Pace {
            Pace::default()
        }

        fn interrupt(&mut self) {}

        fn inspect(&mut self) -> Inspection {
            Inspection::default()
        }
    }

    fn only_member() -> Worker {
        let (config, store) = (Config::new("w1".into(), "".into(), 1, 0), Store::over(Arc::new(InMemory::new()), 0));
        let mut worker = Worker::new(config, store, Network::tcp(None, [0; 32]), Box::new(NoEngine));
        worker.obey(Order::Start(Box::new(Assignment {
            generation: Generation(1),
            me: Rank(0),
            topology: Topology { hub_of: vec![Rank(0)] },
            peers: Vec::new(),
            failure_timeout: Default::default(),
            owners: vec![Rank(0); VNODES].into(),
            stopped_since: Default::default(),
            stopped: Vec::new(),
            stopped_tables: Vec::new(),
            is_frugal: false,
            forked_for: Vec::new(),
            checkpoint: Default::default(),
            resume: None,
            part: None,
            catalog: CatalogRef::default(),
            built: CatalogVersion(0),
        })));
        worker
    }

    #[tokio::test]
    async fn failure_timeout_is_not_kept_for_a_read_that_spans_a_pause() {
        let (mut worker, pause) = (only_member(), std::time::Duration::from_secs(5));
        let woken = tokio::time::Instant::now() + pause;
        worker.tick(woken, pause);
        let mut store_wait_ms = |now| worker.take_vitals(now, 0.0).store_wait_ms;
        assert_eq!((store_wait_ms(woken), store_wait_ms(woken + pause)), (0, 5000));
    }

    #[tokio::test]
    async fn a_replaced_run_stays_on_the_disk_until_the_engine_has_adopted_its_merge() {
        let mut worker = only_member();
        let run = Extent { object: worker.store.object(Kind::State, Epoch(1)).key(), offset: 0, len: 1 };
        let merge = RunChange { vnode: Vnode(0), section: Default::default(), added: Vec::new(), removed: vec![run] };
        worker.holdings.adoption = Some(Adoption {
            checkpoint: Epoch(2).into(),
            changes: vec![merge],
            includes_merges: true,
            may_compact: true,
        });
        let version = worker.holdings.version;
        assert_eq!(Vec::from_iter(worker.holdings.runs()), [run]);
        assert!(worker.adopt().is_some());
        assert!(worker.holdings.runs().next().is_none() && worker.holdings.version > version);
    }

    /// Such a member still saves the epochs that it has finished. A chain that had a merge twice could never be loaded.
    #[tokio::test]
    async fn a_member_with_a_cut_link_does_not_save_committed_merges_again() {
        let mut worker = only_member();
        let merge = RunChange { vnode: Vnode(0), section: Default::default(), added: Vec::new(), removed: Vec::new() };
        let member = worker.member.as_mut().unwrap();
        member.phase = Phase::Running;
        let (pending, draft) = (member.keys.pending(), member.keys.draft());
        member.merging = Some(Merging { since: Epoch(1), pending, draft, running: None, changes: vec![merge.clone()] });
        member.fail(Fault::Severed(vec![Rank(1)]));

        worker.holdings.adoption = Some(Adoption {
            checkpoint: Epoch(2).into(),
            changes: vec![merge],
            includes_merges: true,
            may_compact: true,
        });
        assert!(worker.adopt().is_some());
        assert!(worker.member.unwrap().merging.is_none());
    }
}
