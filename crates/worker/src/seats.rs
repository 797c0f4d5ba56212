//! Lets one process serve several teams.
//!
//! A *seat* is one [`crate::run`], with its own engine, identity and connections, so that to all other nodes it is a worker
//! like any other. The seat of the pool's first team is always open, and the leader tells it which others to have.
//! - The process ends when its first seat does, or when any seat's engine is lost.
//! - When one seat begins to leave, all do, and none is opened any more.
//! - The seats divide the memory budget by the sizes of their state, and each [allowance](Process::allowance) for buffers equally.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_protocol::team::Replica;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;

use crate::Exit;
use crate::node::Worker;
use crate::store_probe::StoreProbe;

/// A seat with work claims this share of the budget beyond its state, so that one which is only beginning can grow.
const HEADROOM_SHARE: f64 = 1.0 / 16.0;
/// No input is held back for a fork, so its state must not push that of the other seats to the disk.
const FORK_CLAIM_MAX: f64 = 0.25;

/// What the seats of one process have in common. Clones are handles on the same process.
#[derive(Clone, Debug, Default)]
pub struct Process(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// The seats to have beside the first.
    wanted: watch::Sender<Vec<Replica>>,
    is_draining: AtomicBool,
    claims: Mutex<BTreeMap<Replica, Claim>>,
    /// Any seat may call for it. The first seat carries it out, since the others may be closed meanwhile.
    store_probe: Mutex<StoreProbe>,
}

/// What one seat has of the memory.
#[derive(Clone, Copy, Debug, Default)]
struct Claim {
    /// The share of the budget that it could use. All seats' may add up to more or less than 1.
    share: f64,
    held_bytes: u64,
}

impl Process {
    /// Runs the `first` seat, and those that it is told to have beside it, until the process is to end.
    ///
    /// `open` gives the [`crate::run`] of another seat. Every seat's [`crate::Config::process`] must be this process. A seat
    /// that ends while it is still wanted is opened again when the leader next says so.
    pub async fn serve<Seat: Future<Output = Exit>>(
        &self,
        first: impl Future<Output = Exit>,
        mut open: impl FnMut(&Replica) -> Seat,
    ) -> Exit {
        let (mut first, mut orders) = (pin!(first), self.0.wanted.subscribe());
        let (mut running, mut others) = (FuturesUnordered::new(), BTreeMap::<Replica, AbortHandle>::new());
        orders.mark_changed();
        loop {
            tokio::select! {
                biased;
                exit = &mut first => return exit,
                Some(ended) = running.next() => match ended {
                    Ok((_, Exit::EngineLost)) => return Exit::EngineLost,
                    Ok((replica, Exit::Left)) => {
                        others.remove(&replica);
                        self.claims().remove(&replica);
                    }
                    Err(_closed) => {}
                },
                _ = orders.changed() => {
                    let wanted = orders.borrow_and_update().clone();
                    for (replica, seat) in others.extract_if(.., |replica, _| !wanted.contains(replica)) {
                        seat.abort();
                        self.claims().remove(&replica);
                    }
                    for replica in wanted {
                        if !others.contains_key(&replica) && !self.is_draining() {
                            let name = replica.clone();
                            let (seat, handle) = abortable(open(&replica).map(move |exit| (name, exit)));
                            running.push(seat);
                            others.insert(replica, handle);
                        }
                    }
                }
            }
        }
    }

    pub(crate) fn want(&self, replicas: Vec<Replica>) {
        self.0.wanted.send_replace(replicas);
    }

    pub(crate) fn has_other_seats(&self) -> bool {
        !self.0.wanted.borrow().is_empty()
    }

    /// One seat's part of what the process may take for some purpose. All seats may need theirs at once, as when a pool is dealt anew.
    pub(crate) fn allowance(&self, of_process: u64) -> u64 {
        of_process.div_ceil(self.0.wanted.borrow().len() as u64 + 1)
    }

    /// The memory of all seats' state and copies.
    pub(crate) fn held_bytes(&self) -> u64 {
        self.claims().values().map(|claim| claim.held_bytes).sum()
    }

    /// Has all seats begin to leave.
    pub(crate) fn drain(&self) {
        self.0.is_draining.store(true, Relaxed);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    pub(crate) fn store_probe(&self) -> MutexGuard<'_, StoreProbe> {
        self.0.store_probe.lock().expect("bookkeeping can't panic")
    }

    fn claims(&self) -> MutexGuard<'_, BTreeMap<Replica, Claim>> {
        self.0.claims.lock().expect("bookkeeping can't panic")
    }

    /// Replaces a seat's claim, and returns its share of the budget. One that claims nothing holds nothing, so its share is moot.
    fn claim(&self, replica: &Replica, claim: Claim) -> f64 {
        let mut claims = self.claims();
        claims.insert(replica.clone(), claim);
        if claim.share > 0.0 { claim.share / claims.values().map(|it| it.share).sum::<f64>() } else { 1.0 }
    }
}

/// State beyond the whole budget is on the disk in any case, and must not crowd out a seat whose state would fit.
fn claim_of(state_bytes: u64, budget: u64) -> f64 {
    state_bytes.min(budget) as f64 / budget.max(1) as f64 + HEADROOM_SHARE
}

impl Worker {
    /// Brings this seat's share of the memory budget up to date, and returns it.
    pub(crate) fn claim_memory(&mut self) -> f64 {
        let budget = self.identity.memory_budget;
        let has_work = self.member.is_some() || !self.holdings.is_empty();
        let claim = if has_work { claim_of(self.vitals.state_bytes, budget) } else { 0.0 };
        let claim = if self.config.replica.team.is_fork() { claim.min(FORK_CLAIM_MAX) } else { claim };
        let held_bytes = self.vitals.resident_bytes + self.vitals.copy_bytes;
        let share = self.config.process.claim(&self.config.replica, Claim { share: claim, held_bytes });
        self.config.memory_budget = (budget as f64 * share) as u64;
        share
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::task::Poll;

    use freshet_protocol::TeamId;
    use futures::poll;
    use tokio::sync::oneshot;

    use super::*;

    fn replica(number: u32) -> Replica {
        Replica::of(&TeamId::numbered("default", number))
    }

    #[tokio::test]
    async fn exactly_the_wanted_seats_are_open_until_the_process_drains() {
        let (process, opened) = (Process::default(), RefCell::new(Vec::new()));
        let open = |_: &Replica| {
            let (end, ended) = oneshot::channel();
            opened.borrow_mut().push(Some(end));
            ended.map(Result::unwrap)
        };
        let mut serving = pin!(process.serve(std::future::pending(), open));
        let mut order = async |numbers: &[u32]| {
            process.want(numbers.iter().copied().map(replica).collect());
            assert!(poll!(&mut serving).is_pending() && poll!(&mut serving).is_pending());
            Vec::from_iter(opened.borrow().iter().map(|end| end.as_ref().is_some_and(|end| !end.is_closed())))
        };
        let end = |seat: usize, exit| opened.borrow_mut()[seat].take().unwrap().send(exit).unwrap();
        assert_eq!(order(&[1, 2]).await, [true, true]);
        assert_eq!(order(&[2, 3]).await, [false, true, true]);
        end(1, Exit::Left);
        assert_eq!(order(&[2, 3]).await, [false, false, true, true]);
        process.drain();
        end(2, Exit::Left);
        assert_eq!(order(&[2, 3]).await, [false, false, false, true]);
        end(3, Exit::EngineLost);
        assert_eq!(poll!(serving), Poll::Ready(Exit::EngineLost));
    }

    #[test]
    fn seats_divide_the_memory_by_their_state() {
        let percents = |sizes: [u64; 2]| {
            let process = Process::default();
            let claim = |seat: usize| {
                process.claim(&replica(seat as u32), Claim { share: claim_of(sizes[seat], 1600), held_bytes: 0 })
            };
            process.claim(&replica(9), Claim::default());
            assert_eq!(claim(1), 1.0);
            [0, 1].map(|seat| (claim(seat) * 100.0).round())
        };
        assert_eq!(percents([0, 0]), [50.0, 50.0]);
        assert_eq!(percents([700, 100]), [80.0, 20.0]);
        assert_eq!(percents([1_000_000, 200]), [85.0, 15.0]);
    }
}
