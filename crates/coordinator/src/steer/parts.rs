//! Divides a large epoch's input into parts, each of which the members can read in one step.
//!
//! The division is a pure function of the log and the configuration, so any leader repeats it.

use freshet_protocol::Extent;
use freshet_protocol::control::Order;
use freshet_protocol::step::{Fuel, Part, Step};
use freshet_protocol::work::Work;

use super::assign::Shares;
use crate::log::ReplicaLedger;

/// An input row usually makes a few records, so a part has only one in so many of the rows that there is fuel for.
const RECORDS_PER_ROW: u64 = 2;

pub struct RunOrders {
    shares: Shares,
    checkpoint: Step,
    /// For the input of one step, over all members.
    fuel: Fuel,
}

impl RunOrders {
    /// `thread_fuel` is as [`crate::Config::step_fuel`].
    pub fn new(ledger: &ReplicaLedger, thread_fuel: Option<Fuel>) -> RunOrders {
        let workers = &ledger.members.workers;
        let own = workers.iter().map(|worker| Fuel::of_thread(worker.memory_budget, worker.threads));
        let Fuel { rows, bytes } = thread_fuel.or(own.min_by_key(|fuel| fuel.bytes)).unwrap_or_default();
        let threads: u64 = workers.iter().map(|worker| u64::from(worker.threads)).sum();
        let [rows, bytes] = [rows.div_ceil(RECORDS_PER_ROW), bytes].map(|each| each.saturating_mul(threads));
        RunOrders {
            shares: Shares::new(ledger.members),
            checkpoint: ledger.newest_checkpoint().step(),
            fuel: Fuel { rows, bytes },
        }
    }

    fn is_whole(&self, work: &Work) -> bool {
        let mut left = self.fuel;
        for input in work.all_inputs() {
            left.burn(input.slice.rows.into(), input.slice.bytes.into());
        }
        !left.is_empty() && work.epoch != self.checkpoint.epoch
    }

    /// By rank, the slices that [`RunOrders::of`] has each member read. There are none for an epoch that is divided.
    pub fn slices_of(&self, work: &Work) -> Vec<Vec<Extent>> {
        let shares = if self.is_whole(work) { self.shares.split(work) } else { Vec::new() };
        shares.iter().map(|share| share.all_inputs().map(|input| input.slice.extent).collect()).collect()
    }

    /// By rank.
    pub fn of(&self, work: &Work) -> Vec<Order> {
        if self.is_whole(work) {
            return self.shares.split(work).into_iter().map(|share| Order::Run(share.into())).collect();
        }
        let mut by_rank = Vec::new();
        for Part { step, work } in work.parts(self.checkpoint, self.fuel) {
            let shares = self.shares.split(&work);
            by_rank.resize(shares.len(), Vec::new());
            for (parts, work) in by_rank.iter_mut().zip(shares) {
                parts.push(Part { step, work });
            }
        }
        by_rank.into_iter().map(Order::RunInParts).collect()
    }
}
