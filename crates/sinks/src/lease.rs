//! Chooses the gateway that sends a run, and keeps the run's progress in the log.
//!
//! A run is a producer whose batches have no rows, only marks. The log takes a batch only if it has the next number, so
//! each is a compare-and-set. The holder writes one twice a second, and another gateway takes over once they stop.
//! While the cluster may rest and the run has sent everything, nobody writes one, and nobody takes over.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_gateway::sinks::Report;
use freshet_gateway::sources::PRODUCER_PREFIX;
use freshet_gateway::{Gateway, Result};
use freshet_protocol::gateway::{Batch, Sequence, Verdict};
use freshet_protocol::{Epoch, Timestamp};
use freshet_uplink::Upload;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::events::Position;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// The holder stops sending if it can't renew for this long.
const HELD_MAX: Duration = Duration::from_secs(3);
/// Another gateway takes over after so long without a renewal.
const TAKEOVER_AFTER: Duration = HELD_MAX.saturating_add(Duration::from_secs(1));
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The newest epoch counts as that for this long after the leader has last vouched for it.
const VOUCHED_FOR: Duration = Duration::from_secs(2);
/// An idle run is renewed after so many epochs. Even a new gateway knows more than these, so all agree on whether it is idle.
const IDLE_EPOCHS_MAX: u64 = 1000;
const MARKS: [&str; 8] = ["holder", "epoch", "place", "sent", "commits", "bytes", "oldest", "began"];

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub position: Position,
    /// How many commits the destination has had from this run. It must never have fewer.
    pub commits: u64,
    pub backlog_bytes: u64,
    pub oldest: Option<Timestamp>,
    /// When a gateway first took the run on, whether it was paused or not.
    pub began: Timestamp,
}

impl Progress {
    /// Notes what the destination is known to have.
    pub fn advance(&mut self, position: Position, commits: u64) {
        (self.position, self.commits) = (self.position.max(position), self.commits.max(commits));
    }
}

pub struct Lease {
    gateway: Gateway,
    run: u32,
    /// Drawn at random, to recognize our own renewals.
    holder: u64,
    /// What this gateway knows, which is ahead of the log while it is sending.
    pub progress: Mutex<Progress>,
}

impl Lease {
    pub fn new(gateway: Gateway, run: u32) -> Lease {
        Lease { gateway, run, holder: rand::random_range(1..1 << 63), progress: Mutex::default() }
    }

    fn producer(&self, mark: &str) -> Arc<str> {
        format!("{PRODUCER_PREFIX}sink:{}:{mark}", self.run).into()
    }

    /// The epoch up to which the log says that everything has arrived.
    pub fn logged(&self) -> Epoch {
        self.gateway.sinks.reports.lock().unwrap().get(&self.run).map_or(Epoch(0), |report| report.sent)
    }

    fn note_logged(&self, Progress { position, backlog_bytes, oldest, .. }: Progress) {
        self.gateway
            .sinks
            .reports
            .lock()
            .unwrap()
            .insert(self.run, Report { sent: position.sent, backlog_bytes, oldest });
    }

    /// Gives the number of the last renewal and its holder. If the next number can be written, the marks were that one's.
    async fn read(&self) -> Result<(u64, u64)> {
        let renewals = self.gateway.position(&self.producer("renewals")).await?;
        let producers = MARKS.map(|mark| self.producer(mark));
        let marks = try_join_all(producers.iter().map(|producer| self.gateway.position(producer))).await?;
        let [holder, epoch, place, sent, commits, backlog_bytes, oldest, began] = marks[..] else {
            unreachable!("one each")
        };
        let position = Position { epoch: Epoch(epoch), place, sent: Epoch(sent) };
        let began = if began > 0 { Timestamp(began as i64) } else { self.gateway.uplink.now() };
        let logged = Progress {
            position,
            commits,
            backlog_bytes,
            began,
            oldest: (oldest > 0).then_some(Timestamp(oldest as i64)),
        };
        self.note_logged(logged);
        // Marks of two renewals could make a position that was never reached.
        if self.gateway.position(&self.producer("renewals")).await? == renewals {
            let mut progress = self.progress.lock().unwrap();
            let known = std::mem::replace(&mut *progress, logged);
            progress.advance(known.position, known.commits);
        }
        Ok((renewals, holder))
    }

    /// Whether the log has this renewal from us. `None` if that is not known.
    async fn write(&self, renewal: u64) -> Option<bool> {
        let progress = *self.progress.lock().unwrap();
        let Progress { position: Position { epoch, place, sent }, commits, backlog_bytes, oldest, began } = progress;
        let oldest = oldest.map_or(0, |time| time.0.max(0) as u64);
        let values = [self.holder, epoch.0, place, sent.0, commits, backlog_bytes, oldest, began.0.max(0) as u64];
        let sequence = Some(Sequence { producer: self.producer("renewals"), first: renewal, last: renewal });
        let marks = MARKS.map(|mark| self.producer(mark)).into_iter().zip(values).collect();
        let batch = Batch { sequence, marks, ..Batch::default() };
        match self.gateway.offer(Upload { batch, writes: Vec::new() }).await.ok()? {
            Verdict::Applied(_) => {
                self.note_logged(progress);
                Some(true)
            }
            Verdict::Duplicate(_) | Verdict::Gap { .. } => Some(self.read().await.ok()? == (renewal, self.holder)),
            _ => None,
        }
    }

    /// Whether the cluster may rest, and the log says that all input has been sent.
    fn is_idle(&self) -> bool {
        let (sent, now) = (self.logged(), self.gateway.uplink.now());
        let cluster = self.gateway.uplink.cluster();
        cluster.newest().is_some_and(|newest| {
            now.since(cluster.current_until(&newest)) < VOUCHED_FOR
                && newest.epoch.0 < sent.0 + IDLE_EPOCHS_MAX
                && cluster.was_quiet(sent, newest.epoch)
        })
    }

    /// Waits until this gateway holds the lease, and gives the number of that renewal.
    pub async fn acquire(&self) -> u64 {
        let mut seen = (0, Instant::now());
        loop {
            while self.is_idle() {
                sleep(POLL_INTERVAL).await;
                seen.1 = Instant::now();
            }
            match self.read().await {
                Ok((renewals, holder)) => {
                    if renewals != seen.0 {
                        seen = (renewals, Instant::now());
                    }
                    let is_free = renewals == 0 || holder == self.holder || seen.1.elapsed() > TAKEOVER_AFTER;
                    if is_free && self.write(renewals + 1).await == Some(true) {
                        return renewals + 1;
                    }
                }
                // Without a leader, the holder could not renew either.
                Err(_) => seen.1 = Instant::now(),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Renews the lease, and returns once it may be lost.
    pub async fn hold(&self, acquired: u64) {
        let mut renewal = acquired;
        loop {
            let renew = async {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    if self.is_idle() {
                        return true;
                    } else if let Some(is_ours) = self.write(renewal + 1).await {
                        renewal += 1;
                        return is_ours;
                    }
                }
            };
            if timeout(HELD_MAX, renew).await != Ok(true) {
                return;
            }
        }
    }
}
