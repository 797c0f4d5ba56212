//! Tells each worker which vnodes it would get if another worker, or another machine, were lost. It is their *successor*.
//!
//! A successor keeps those vnodes' sorted runs on its disk, or it would read every miss from the store. Where loading the rest
//! would take long, it also keeps copies of them in memory. Both are only caches, so a wrong guess costs only time.
//!
//! Each owner is told too, so that it writes the vnodes of one successor side by side. That makes successors read less.
//! In a large team they are side by side anyway, since they move in bundles.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_placement::UNBUNDLED_WORKERS_MAX;
use freshet_protocol::control::{Identity, Inheritance, Order};
use freshet_protocol::relay::RelayOrder;
use freshet_protocol::status::Cause;
use freshet_protocol::{Epoch, Name, Rank, Vnode};
use tokio::time::Instant;

use super::{Roster, Target, machines};
use crate::log::{Members, ReplicaLedger};

/// Successors that keep no copies are told of a new checkpoint at most this often. Each then reads the index of every owner.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
/// Finding the successors for one loss takes a whole placement, so only this many are found at each checkpoint.
const LOSSES_A_CHECKPOINT: usize = 16;

/// For each successor, what it would get from each loss.
type Heirs = BTreeMap<Name, Vec<Vec<Vnode>>>;

/// For one generation.
#[derive(Default)]
pub struct Successors {
    heirs: Heirs,
    /// How many of the [`losses`] those are for.
    known_losses: usize,
    /// What the joiners of a planned move would get once they are members.
    joiners: Heirs,
    /// Whether they keep copies.
    pub are_warm: bool,
    /// Those whose last order had any vnodes. `None` until all members have had one.
    told: Option<BTreeSet<Name>>,
    followed: Option<Instant>,
}

/// The workers that may be lost together: each by itself, and then those of each machine.
fn losses(workers: &[Identity]) -> Vec<Vec<&Identity>> {
    let mut by_machine = BTreeMap::<&str, Vec<&Identity>>::new();
    for (machine, worker) in machines(workers).into_iter().zip(workers) {
        by_machine.entry(machine).or_default().push(worker);
    }
    let alone = workers.iter().map(|worker| vec![worker]);
    alone
        .chain(by_machine.into_values().filter(|lost| lost.len() > 1))
        .filter(|lost| lost.len() < workers.len())
        .collect()
}

fn gains(members: &Members, lost: &[&Identity], roster: &Roster) -> BTreeMap<Name, Vec<Vnode>> {
    let others = members.workers.iter().filter(|worker| !lost.contains(worker)).cloned().collect();
    let mut gains = Target::new(members, others, Vec::new(), |_| Cause::Crash, roster).gains(members);
    gains.values_mut().for_each(|vnodes| vnodes.sort_by_key(|vnode| vnode.position()));
    gains
}

/// The most state that each of the others' threads would have to load if one member were lost.
fn bytes_to_load(members: &Members, roster: &Roster) -> u64 {
    let threads: u64 = members.workers.iter().map(|worker| u64::from(worker.threads)).sum();
    let to_load = |worker: &Identity| {
        roster.process(worker)?.vitals.essential_bytes.checked_div(threads - u64::from(worker.threads))
    };
    members.workers.iter().filter_map(to_load).max().unwrap_or(0)
}

impl Successors {
    /// A small team's first checkpoint is arranged already. A large one's placements would delay the generation's start.
    pub fn restart(&mut self, roster: &mut Roster, ledger: &ReplicaLedger) {
        self.dismiss_joiners(roster, ledger);
        *self = Successors { are_warm: self.are_warm, ..Successors::default() };
        if ledger.members.workers.len() <= LOSSES_A_CHECKPOINT {
            self.find(roster, ledger, false);
        }
    }

    /// Finds the successors for the next few losses, and says whether all are known. During a move, owners keep the arrangement
    /// that was made for it.
    fn find(&mut self, roster: &mut Roster, ledger: &ReplicaLedger, is_moving: bool) -> bool {
        let workers = &ledger.members.workers;
        let (losses, is_bundled) = (losses(workers), workers.len() > UNBUNDLED_WORKERS_MAX);
        if is_bundled && !self.are_warm && !roster.any_has_runs(workers) {
            return true;
        }
        for lost in losses.iter().skip(self.known_losses).take(LOSSES_A_CHECKPOINT) {
            let gains = gains(ledger.members, lost, roster);
            if let [owner] = lost[..]
                && !is_moving
                && !is_bundled
            {
                roster.order_member(owner, Order::Arrange(gains.values().cloned().collect()));
            }
            for (successor, vnodes) in gains {
                self.heirs.entry(successor).or_default().push(vnodes);
            }
            self.known_losses += 1;
        }
        self.known_losses == losses.len()
    }

    /// For a team that has relayed, and so keeps copies. A new leader may not have found its successors yet.
    pub fn find_all(&mut self, roster: &mut Roster, ledger: &ReplicaLedger, is_moving: bool) {
        self.are_warm |= self.told.is_none();
        while self.are_warm && !self.find(roster, ledger, is_moving) {}
    }

    /// Has the joiners of a move that is in no hurry make their copies first, since they have the time for it only now.
    pub fn expect_joiners(&mut self, target: &Target, roster: &mut Roster, ledger: &ReplicaLedger) {
        self.dismiss_joiners(roster, ledger);
        let joiners = Vec::from_iter(target.workers().iter().filter(|it| !ledger.members.workers.contains(it)));
        if !self.are_warm || !target.can_wait() || joiners.is_empty() {
            return;
        }
        let members = target.as_members();
        for lost in losses(&members.workers) {
            for (heir, vnodes) in gains(&members, &lost, roster) {
                if joiners.iter().any(|joiner| joiner.name == heir) {
                    self.joiners.entry(heir).or_default().push(vnodes);
                }
            }
        }
        self.joiners.iter().for_each(|(joiner, losses)| roster.order(joiner, self.order(losses, ledger)));
    }

    /// Those that have not become members make no more copies, and do not wait for them.
    pub fn dismiss_joiners(&mut self, roster: &mut Roster, ledger: &ReplicaLedger) {
        for joiner in std::mem::take(&mut self.joiners).into_keys() {
            if ledger.members.workers.iter().all(|member| member.name != joiner) {
                roster.order(&joiner, Order::Inherit(Inheritance::default()));
            }
        }
    }

    fn order(&self, losses: &[Vec<Vnode>], ledger: &ReplicaLedger) -> Order {
        let sources = ledger.checkpoint.sources(BTreeSet::from_iter(losses.iter().flatten().copied()).into_iter());
        Order::Inherit(Inheritance { sources, losses: if self.are_warm { losses.to_vec() } else { Vec::new() } })
    }

    /// Whether they are all known, and have been told to keep copies.
    pub fn can_take_relays(&self, members: &Members) -> bool {
        self.are_warm
            && self.told.as_ref().is_some_and(|told| !told.is_empty())
            && self.known_losses >= members.workers.len()
    }

    /// By rank.
    pub fn relay_orders(&self, epoch: Epoch, members: &Members) -> Vec<RelayOrder> {
        let mut orders = vec![RelayOrder { epoch, heirs: Vec::new(), inherited: Vec::new() }; members.workers.len()];
        for (heir, rank) in members.workers.iter().zip((0..).map(Rank)) {
            for vnode in BTreeSet::from_iter(self.heirs.get(&heir.name).into_iter().flatten().flatten().copied()) {
                let heirs = &mut orders[members.owners[vnode.index()].index()].heirs;
                match heirs.last_mut().filter(|(last, ..)| *last == rank) {
                    Some((.., vnodes)) => vnodes.push(vnode),
                    None => heirs.push((rank, heir.address.clone(), vec![vnode])),
                }
                orders[rank.index()].inherited.push(vnode);
            }
        }
        orders
    }

    /// A checkpoint is in the log. `cold_bytes_max` is how much a thread may have to load without copies.
    pub fn follow(
        &mut self,
        now: Instant,
        roster: &mut Roster,
        ledger: &ReplicaLedger,
        is_moving: bool,
        cold_bytes_max: u64,
    ) {
        // Nobody waits for the recovery of a twin or a fork.
        let is_awaited = !ledger.id.team.is_fork() && !ledger.is_open(&ledger.id.other_twin());
        self.are_warm =
            is_awaited && bytes_to_load(ledger.members, roster) >= cold_bytes_max >> u8::from(self.are_warm);
        if !is_moving {
            self.dismiss_joiners(roster, ledger);
        }
        self.joiners.iter().for_each(|(joiner, losses)| roster.order(joiner, self.order(losses, ledger)));
        let is_early = !self.are_warm && self.followed.is_some_and(|last| now - last < FOLLOW_INTERVAL);
        if !self.find(roster, ledger, is_moving) || is_early {
            return;
        }
        let (workers, before) = (&ledger.members.workers, self.told.take());
        let (is_needed, mut told) = (self.are_warm || roster.any_has_runs(workers), BTreeSet::new());
        for worker in workers {
            if let Some(losses) = self.heirs.get(&worker.name).filter(|_| is_needed) {
                roster.order_member(worker, self.order(losses, ledger));
                told.insert(worker.name.clone());
            } else if before.as_ref().is_none_or(|before| before.contains(&worker.name)) {
                roster.order_member(worker, Order::Inherit(Inheritance::default()));
            }
        }
        (self.told, self.followed) = (Some(told), Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_vnode_has_a_successor_on_another_machine() {
        let roster = Roster::new(Duration::ZERO, Instant::now());
        for count in [4, 24] {
            let worker = |incarnation| {
                let (name, address) = (format!("w{incarnation}").into(), format!("host{}:1", incarnation % 3).into());
                Identity { name, address, replica: Default::default(), incarnation, threads: 1, memory_budget: 0 }
            };
            let workers = (0..count).map(worker).collect();
            let members = Target::new(&Members::default(), workers, Vec::new(), |_| Cause::Crash, &roster).as_members();
            let address = |name: &Name| &members.workers.iter().find(|it| it.name == *name).unwrap().address;
            let mut elsewhere = BTreeSet::new();
            for (heir, vnodes) in losses(&members.workers).iter().flat_map(|lost| gains(&members, lost, &roster)) {
                let owner = |vnode: &Vnode| &members.workers[members.owners[vnode.index()].index()];
                elsewhere.extend(vnodes.into_iter().filter(|vnode| owner(vnode).address != *address(&heir)));
            }
            assert_eq!(elsewhere.len(), freshet_protocol::VNODES);
        }
    }
}
