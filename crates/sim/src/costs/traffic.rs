//! Offers events at a set rate, whether or not the cluster takes them, and times each until every gateway can show it.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use freshet_delivery::{Delivery, Route};
use freshet_plan::Catalog;
use freshet_protocol::gateway::{Verdict, Write};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, Name, TeamId};
use freshet_store::Block;
use freshet_uplink::Upload;
use futures::future::{join_all, join3};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Costs;
use super::workload::TABLES;
use crate::world::{Dice, World};

/// Each table gets a batch this often.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const SLICE_ROWS_MAX: u32 = 4096;
/// Each has one batch in flight, so together they have about two seconds of input. The other batches wait, and that counts as their lag.
const PRODUCERS: usize = 320;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// This often, each table's rate changes by up to this share. It stays within a factor of two of its usual share of the whole.
const SHIFT_INTERVAL: Duration = Duration::from_secs(15);
const SHIFT_MAX: f64 = 0.2;

#[derive(Clone, Copy)]
pub struct Batch {
    /// Its position in [`TABLES`].
    table: usize,
    pub rows: u32,
    pub offered: Instant,
    /// The epoch that has it, once it is acknowledged.
    epoch: Option<Epoch>,
    /// When every gateway could show it, and what it had cost to compute and to save once.
    pub shown: Option<(Instant, f64)>,
}

impl Batch {
    /// So far, if it has yet to be shown.
    pub fn lag(&self) -> Duration {
        self.shown.map_or(Instant::now(), |(at, _)| at) - self.offered
    }
}

pub struct Traffic<'a> {
    world: &'a World,
    costs: &'a Costs,
    catalog: &'a RefCell<Catalog>,
    /// All that have been offered, in order.
    pub batches: RefCell<Vec<Batch>>,
    /// Positions among those.
    unsent: RefCell<VecDeque<usize>>,
    unshown: RefCell<Vec<usize>>,
    has_unsent: Notify,
}

impl<'a> Traffic<'a> {
    pub fn new(world: &'a World, costs: &'a Costs, catalog: &'a RefCell<Catalog>) -> Traffic<'a> {
        let (batches, unsent, unshown, has_unsent) = Default::default();
        Traffic { world, costs, catalog, batches, unsent, unshown, has_unsent }
    }

    /// It never ends. There is one delivery for each gateway.
    pub async fn run(&self, deliveries: &[Delivery], mut dice: Dice) {
        let offering = self.offer(dice.fork());
        let producers = join_all((0..PRODUCERS).map(|number| self.produce(format!("p{number}").into(), dice.fork())));
        join3(offering, producers, self.watch(deliveries)).await;
    }

    async fn offer(&self, mut dice: Dice) {
        let (mut factors, mut shifted) = ([1.0; TABLES.len()], Instant::now());
        loop {
            if !self.costs.setup.is_steady && shifted.elapsed() >= SHIFT_INTERVAL {
                factors = factors.map(|it: f64| (it * (1.0 + dice.within(-SHIFT_MAX..SHIFT_MAX))).clamp(0.5, 2.0));
                shifted = Instant::now();
            }
            let weights: [f64; TABLES.len()] = std::array::from_fn(|at| factors[at] * TABLES[at].share_of_events);
            let events = self.costs.setup.events_per_second * BATCH_INTERVAL.as_secs_f64();
            for (table, weight) in weights.iter().enumerate() {
                let rows = (events * weight / weights.iter().sum::<f64>()).ceil() as u32;
                let mut batches = self.batches.borrow_mut();
                self.unsent.borrow_mut().push_back(batches.len());
                batches.push(Batch { table, rows, offered: Instant::now(), epoch: None, shown: None });
                self.has_unsent.notify_one();
            }
            sleep(BATCH_INTERVAL).await;
        }
    }

    async fn produce(&self, name: Name, mut dice: Dice) {
        loop {
            let Some(number) = self.unsent.borrow_mut().pop_front() else {
                self.has_unsent.notified().await;
                continue;
            };
            let batch = self.batches.borrow()[number];
            let epoch = loop {
                match self.send(&name, batch, &mut dice).await {
                    Some(epoch) => break epoch,
                    None => sleep(RETRY_PAUSE).await,
                }
            };
            self.batches.borrow_mut()[number].epoch = Some(epoch);
            self.unshown.borrow_mut().push(number);
            self.costs.accounts().rows[batch.table] += u64::from(batch.rows);
        }
    }

    async fn send(&self, producer: &Name, batch: Batch, dice: &mut Dice) -> Option<Epoch> {
        let table = TABLES[batch.table].id_in(&self.catalog.borrow()).expect("the tables are made first");
        let altered = self.catalog.borrow().tables[&table].alterations.version;
        let slice = |first: u32| (Block::pack(b"rows"), SLICE_ROWS_MAX.min(batch.rows - first));
        let slices = (0..batch.rows).step_by(SLICE_ROWS_MAX as usize).map(slice).collect();
        let write = Write { table, altered, operation: Operation::Insert, slices, event_times: Default::default() };
        let uplink = self.world.uplink(dice);
        match uplink.ingest(Upload::of(None, write), uplink.admit(producer.clone(), 0).await.ok()?).await {
            Ok(Verdict::Applied(epoch)) => Some(epoch),
            _ => None,
        }
    }

    async fn watch(&self, deliveries: &[Delivery]) {
        let (mut version, mut routes) = (None, Vec::new());
        loop {
            sleep(POLL_INTERVAL).await;
            let catalog = self.catalog.borrow();
            if version.replace(catalog.version) != Some(catalog.version) {
                let teams = |view| Vec::from_iter(Route::of(&catalog, Source::View(view)).teams());
                routes = TABLES.iter().map(|table| table.views_in(&catalog).map(teams).collect()).collect();
            }
            let shown = Vec::from_iter(routes.iter().map(|routes| shown_everywhere(routes, deliveries)));
            let mut batches = self.batches.borrow_mut();
            self.unshown.borrow_mut().retain(|number| {
                let batch = &mut batches[*number];
                if batch.epoch <= shown[batch.table] {
                    batch.shown =
                        Some((Instant::now(), f64::from(batch.rows) * self.costs.useful_row_micros(batch.table)));
                }
                batch.shown.is_none()
            });
        }
    }
}

/// The newest epoch that every gateway has of every view, from any one of the teams on that view's route.
fn shown_everywhere(routes: &BTreeSet<Vec<TeamId>>, deliveries: &[Delivery]) -> Option<Epoch> {
    let newest = |delivery: &Delivery, teams: &[TeamId]| {
        teams.iter().filter_map(|team| delivery.visible_in(team)).map(|sealed| sealed.epoch).max()
    };
    deliveries.iter().flat_map(|delivery| routes.iter().map(move |teams| newest(delivery, teams))).min().flatten()
}
