//! Has each vnode's successor, the worker that would get it if its owner were lost, keep the vnode's sorted runs on its disk.
//!
//! A successor without them would read every miss from the store, at tens of milliseconds each. Unlike a preloaded vnode, a mirror
//! takes no memory and none of the engine's time. It is only a cache, so a wrong guess at the successor costs only time.
//!
//! Each owner is told too, so that it writes the vnodes of one successor side by side. That makes mirroring and recovery read less.
//! In a large team they are side by side anyway, since they move in bundles.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_placement::UNBUNDLED_WORKERS_MAX;
use freshet_protocol::control::Order;
use freshet_protocol::status::Cause;
use freshet_protocol::{Name, Vnode};
use tokio::time::Instant;

use super::{Roster, Target};
use crate::log::ReplicaLedger;

/// Successors are told of a new checkpoint at most this often. Each then reads the index of every owner that it mirrors.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
/// Finding one member's successors takes a whole placement, so only this many are found at each checkpoint.
const OWNERS_A_CHECKPOINT: usize = 16;

/// For one generation.
#[derive(Default)]
pub struct Mirrors {
    by_successor: BTreeMap<Name, Vec<Vnode>>,
    /// The successors of the members below this rank are known.
    known_ranks: usize,
    followed: Option<Instant>,
}

impl Mirrors {
    /// A small team's first checkpoint is arranged already. A large one's placements would delay the generation's start.
    pub fn start(roster: &mut Roster, ledger: &ReplicaLedger) -> Mirrors {
        let mut mirrors = Mirrors::default();
        if ledger.members.workers.len() <= OWNERS_A_CHECKPOINT {
            mirrors.arrange(roster, ledger, false);
        }
        mirrors
    }

    /// Finds the successors of the next few owners, and tells those owners. During a move, they keep the arrangement that
    /// was made for it.
    fn arrange(&mut self, roster: &mut Roster, ledger: &ReplicaLedger, is_moving: bool) {
        let workers = &ledger.members.workers;
        let is_bundled = workers.len() > UNBUNDLED_WORKERS_MAX;
        if workers.len() < 2 || !roster.any_has_runs(workers) && is_bundled {
            return;
        }
        for owner in workers.iter().skip(self.known_ranks).take(OWNERS_A_CHECKPOINT) {
            let others = workers.iter().filter(|other| other.name != owner.name).cloned().collect();
            let without_owner = Target::new(ledger.members, others, Vec::new(), |_| Cause::Crash, roster);
            let gains = without_owner.gains(ledger.members);
            if !is_moving && !is_bundled {
                roster.order_member(owner, Order::Arrange(gains.values().cloned().collect()));
            }
            for (successor, vnodes) in gains {
                self.by_successor.entry(successor).or_default().extend(vnodes);
            }
            self.known_ranks += 1;
        }
    }

    /// A checkpoint is in the log. A team whose state fits in memory has nothing to mirror.
    pub fn follow(&mut self, now: Instant, roster: &mut Roster, ledger: &ReplicaLedger, is_moving: bool) {
        self.arrange(roster, ledger, is_moving);
        let workers = &ledger.members.workers;
        let is_early = self.followed.is_some_and(|last| now - last < FOLLOW_INTERVAL);
        if !roster.any_has_runs(workers) || self.known_ranks < workers.len() || is_early {
            return;
        }
        self.followed = Some(now);
        for successor in workers {
            let vnodes = self.by_successor.get(&successor.name).into_iter().flatten().copied();
            roster.order_member(successor, Order::Mirror(ledger.checkpoint.sources(vnodes)));
        }
    }
}
