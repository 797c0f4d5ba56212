//! Whatever the order of events, the engine holds the vnodes that the worker takes it to hold.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use freshet_net::Network;
use freshet_protocol::control::{Assignment, Fault, Hosting, Order, Pace, Round, Sources, Topology};
use freshet_protocol::engine::{Engine, Halt, Inspection, Layout, Load, Meter, Next};
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::step::Step;
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogRef, CatalogVersion, Epoch, Extent, Generation, Kind, Rank, Stage, Term, Vnode};
use freshet_store::{Block, Store};
use object_store::memory::InMemory;

use crate::checkpoint::link::{Packer, Section};
use crate::jobs::Chore;
use crate::member::{Member, Phase};
use crate::node::Worker;
use crate::{Compute, Config, Job};

const CHECKPOINT: Epoch = Epoch(1);
const SAVED: [Vnode; 4] = [Vnode(0), Vnode(1), Vnode(2), Vnode::SHARED];

/// The vnodes that have any state.
#[derive(Default)]
struct Filled(BTreeSet<Vnode>);

impl Engine for Filled {
    fn restart(&mut self, _: Layout, keep: &[Vnode]) {
        self.0.retain(|vnode| keep.contains(vnode));
    }

    fn load(&mut self, loads: &[Load]) -> Result<(), Halt> {
        for load in loads {
            self.0.retain(|&vnode| !load.fresh || vnode != load.vnode);
            self.0.extend(load.sections.first().map(|_| load.vnode));
        }
        Ok(())
    }

    fn set_catalog(&mut self, _: Bytes) -> Result<(), Halt> {
        Ok(())
    }

    fn begin(&mut self, _: &Work, _: Step, _: Vec<Bytes>) -> Result<Next, Halt> {
        unreachable!()
    }

    fn restore(&mut self, _: Epoch, _: freshet_protocol::kept::KeptId, _: &[Load]) -> Result<(), Halt> {
        unreachable!("no epoch runs")
    }

    fn resume(&mut self, _: Epoch, _: Stage, _: Vec<Bytes>) -> Result<Next, Halt> {
        unreachable!()
    }

    fn save(&mut self, _: Step, _: Step, _: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        unreachable!()
    }

    fn forget(&mut self, _: Step) {}

    fn answer(&mut self, _: &Question) -> Reply {
        unreachable!()
    }

    fn size(&self, _: Vnode) -> u64 {
        0
    }

    fn meter(&mut self) -> Meter {
        Meter::default()
    }
}

impl Compute for mpsc::Sender<Job> {
    fn submit(&mut self, job: Job) {
        self.send(job).unwrap();
    }

    fn pace(&mut self) -> Pace {
        Pace::default()
    }

    fn interrupt(&mut self) {}

    fn inspect(&mut self) -> Inspection {
        Inspection::default()
    }
}

/// For the first of two members.
pub fn assignment(generation: Generation, owned: &[Vnode], checkpoint: Sources) -> Assignment {
    Assignment {
        generation,
        me: Rank(0),
        topology: Topology { hub_of: vec![Rank(0); 2] },
        peers: Vec::new(),
        failure_timeout: Default::default(),
        owners: Vnode::all().map(|vnode| Rank((!owned.contains(&vnode)).into())).collect(),
        stopped_since: Default::default(),
        stopped: Vec::new(),
        stopped_tables: Vec::new(),
        is_frugal: false,
        forked_for: Vec::new(),
        checkpoint,
        resume: None,
        part: None,
        catalog: CatalogRef::default(),
        built: CatalogVersion(0),
    }
}

struct Bench {
    worker: Worker,
    engine: Filled,
    jobs: mpsc::Receiver<Job>,
    index: Extent,
}

impl Bench {
    async fn new() -> Bench {
        let store = Store::over(Arc::new(InMemory::new()), 0);
        let mut object = store.object(Kind::State, CHECKPOINT);
        let mut packer = Packer::new(0);
        for vnode in SAVED {
            packer.add(vnode, &[Section { epoch: CHECKPOINT, bytes: Bytes::from_static(b"rows") }]).await;
        }
        let link = object.push(packer.take().await.0);
        let chain = |vnode| (vnode, Chain { links: vec![link], since: CHECKPOINT, ..Chain::EMPTY });
        let index = Index::new(&SAVED.map(chain).into());
        let index = object.push(Block::of(&index));
        store.put(object).await;
        let (config, (compute, jobs)) = (Config::new("w1".into(), "".into(), 1, 1 << 20), mpsc::channel::<Job>());
        let worker = Worker::new(config, store, Network::tcp(None, [0; 32]), Box::new(compute));
        Bench { worker, engine: Filled::default(), jobs, index }
    }

    fn sources(&self, vnodes: &[Vnode]) -> Sources {
        Sources { step: CHECKPOINT.into(), indexes: vec![(self.index, vnodes.into())] }
    }

    /// The worker is to own these, and is told where to find those.
    fn start(&mut self, owned: &[Vnode], listed: &[Vnode]) {
        let checkpoint = self.sources(&[listed, &[Vnode::SHARED]].concat());
        self.worker.obey(Order::Start(Box::new(assignment(self.worker.generation.next(), owned, checkpoint))));
    }

    async fn hear_from_store(&mut self) {
        tokio::task::yield_now().await;
        let Worker { member, loader, holdings, .. } = &mut self.worker;
        if let Some(member @ Member { phase: Phase::Starting, .. }) = member
            && member.fault.is_none()
        {
            member.phase = Phase::Catalog(Bytes::new());
        }
        let mut cx = Context::from_waker(Waker::noop());
        while let Some(Poll::Ready(read)) = loader.as_mut().map(|loader| loader.poll_progress(&mut cx, holdings)) {
            read.unwrap();
        }
    }

    fn finish_job(&mut self) {
        if let Some((generation, mut outcome)) = self.worker.job.take() {
            self.jobs.recv().unwrap()(&mut self.engine);
            self.worker.finished(generation, self.worker.job_began, outcome.try_recv().unwrap());
        }
    }

    fn advance(&mut self) {
        self.worker.direct_loader();
        if self.worker.job.is_none() {
            self.worker.start_job();
        }
    }

    fn is_running(&self) -> bool {
        self.worker.member.as_ref().is_some_and(Member::is_running)
    }
}

/// A random walk through orders, answers of the store, ends of jobs, and the turns that background work gets.
#[tokio::test(start_paused = true)]
async fn a_preload_is_not_loaded_ahead_of_its_own_dismissal_in_any_order_of_events() {
    let (mut bench, mut random, mut checked) = (Bench::new().await, 1u64, 0);
    for step in 0..20_000 {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let some: Vec<_> = (0..3).filter(|vnode| random >> (32 + vnode) & 1 == 1).map(Vnode).collect();
        match random >> 58 {
            0 => bench.worker.obey(Order::Rest),
            1..3 => bench.start(&some, &some),
            3..15 => {
                let preloads = bench.sources(&some);
                bench.worker.obey(Order::Host(Hosting { round: Round(Term(1), step), preloads }));
            }
            15..26 if bench.worker.chores.is_empty() => {
                bench.worker.chores.extend([Chore::Loads, Chore::Loads, Chore::Loads, Chore::Background]);
            }
            26..46 => bench.hear_from_store().await,
            _ => {
                bench.finish_job();
                let holdings = &bench.worker.holdings;
                for vnode in
                    SAVED.into_iter().filter(|&vnode| holdings.is_at(vnode, CHECKPOINT.into(), CHECKPOINT.into()))
                {
                    assert!(bench.engine.0.contains(&vnode), "vnode {vnode} is empty at step {step}");
                }
                for vnode in SAVED.into_iter().filter(|&vnode| bench.is_running() && holdings.owns(vnode)) {
                    assert!(bench.engine.0.contains(&vnode), "vnode {vnode} is owned and empty at step {step}");
                    checked += 1;
                }
            }
        }
        bench.advance();
    }
    assert!(checked > 1000, "{checked}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_lacks_one_of_its_vnodes_halts() {
    for (listed, runs) in [(2, true), (1, false)] {
        let mut bench = Bench::new().await;
        bench.start(&SAVED[..2], &SAVED[..listed]);
        for _ in 0..20 {
            bench.hear_from_store().await;
            bench.finish_job();
            bench.advance();
        }
        assert_eq!(bench.is_running(), runs);
        assert_eq!(matches!(bench.worker.member.unwrap().fault, Some(Fault::Malformed(_))), !runs);
    }
}

#[tokio::test(start_paused = true)]
async fn an_owned_vnode_is_not_loaded_as_a_preload() {
    let mut bench = Bench::new().await;
    bench.start(&SAVED[..1], &SAVED[..1]);
    let preloads = Sources { step: CHECKPOINT.next().into(), ..bench.sources(&SAVED[..2]) };
    bench.worker.obey(Order::Host(Hosting { round: Round(Term(1), 1), preloads }));
    for _ in 0..20 {
        bench.hear_from_store().await;
        bench.finish_job();
        bench.advance();
    }
    let holdings = &bench.worker.holdings;
    assert!(
        holdings.is_at(Vnode(0), CHECKPOINT.into(), CHECKPOINT.into())
            && holdings.is_at(Vnode(1), CHECKPOINT.next().into(), CHECKPOINT.next().into())
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_generation_takes_over_the_reads_that_it_needs_and_no_others() {
    let mut bench = Bench::new().await;
    bench.start(&SAVED[..3], &SAVED[..3]);
    bench.advance();
    bench.hear_from_store().await;
    let reads = bench.worker.store.usage().store_reads;
    bench.start(&SAVED[..2], &SAVED[..2]);
    for _ in 0..20 {
        bench.finish_job();
        bench.advance();
        bench.hear_from_store().await;
    }
    assert!(bench.is_running());
    assert_eq!(bench.engine.0, [Vnode(0), Vnode(1), Vnode::SHARED].into());
    assert_eq!(bench.worker.store.usage().store_reads, reads + 1, "only the index is read again");
}
