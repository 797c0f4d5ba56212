//! Chooses the gateway that sends a run, and keeps the run's progress in the log.
//!
//! A run is a producer whose batches have no rows, only marks. The log takes a batch only if it has the next number, so
//! each is a compare-and-set. The holder writes one twice a second, and another gateway takes over once they stop.
//! While the cluster may rest and the run has sent everything, nobody writes one, and nobody takes over.
//!
//! A holder that gets nothing done says so in its renewals, and goes on trying. The fault may be its own, so any gateway
//! that has not been stuck lately then takes over.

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

use crate::events::{Position, Previous};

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
/// The holder is stuck once it has failed, and then sent nothing for this long.
const FAILING_MAX: Duration = Duration::from_secs(5);
/// A gateway that has been stuck takes the run from no other that is for this long, so that each gateway gets its turn.
const REST_AFTER_STUCK: Duration = Duration::from_secs(30);
const MARKS: [&str; 13] = [
    "holder",
    "epoch",
    "place",
    "sent",
    "commits",
    "bytes",
    "oldest",
    "began",
    "stuck",
    "overdue",
    "unanswered",
    "last_epoch",
    "last_place",
];

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub position: Position,
    /// Only a webhook keeps it up.
    pub previous: Previous,
    /// How many commits the destination has had from this run. It must never have fewer.
    pub commits: u64,
    pub backlog_bytes: u64,
    pub oldest: Option<Timestamp>,
    /// When a gateway first took the run on, whether it was paused or not.
    pub began: Timestamp,
    pub spells: Spells,
}

/// For how long the holders have watched a trouble last. They count together, since a run in trouble changes hands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spells {
    /// The oldest unsent change is older than `max_backlog`.
    pub overdue: Duration,
    /// The workers have not answered a survey.
    pub unanswered: Duration,
}

impl Progress {
    /// Notes what the destination is known to have.
    pub fn advance(&mut self, position: Position, commits: u64) {
        (self.position, self.commits) = (self.position.max(position), self.commits.max(commits));
    }

    /// The same, given the last event up to that position.
    pub fn advance_past(&mut self, position: Position, previous: Previous) {
        if position > self.position {
            (self.position, self.previous) = (position, previous);
        }
    }
}

/// What keeps this gateway from sending.
#[derive(Default)]
struct Trouble {
    /// The time of its first failure at a position, and that position.
    failure: Option<(Instant, Position)>,
    is_isolated: bool,
    last_stuck: Option<Instant>,
}

/// The last renewal in the log.
struct Renewal {
    number: u64,
    holder: u64,
    is_stuck: bool,
}

pub struct Lease {
    gateway: Gateway,
    run: u32,
    /// Drawn at random, to recognize our own renewals.
    holder: u64,
    /// What this gateway knows, which is ahead of the log while it is sending.
    pub progress: Mutex<Progress>,
    trouble: Mutex<Trouble>,
}

impl Lease {
    pub fn new(gateway: Gateway, run: u32) -> Lease {
        Lease {
            gateway,
            run,
            holder: rand::random_range(1..1 << 63),
            progress: Mutex::default(),
            trouble: Mutex::default(),
        }
    }

    /// Notes that an attempt to send has failed, or that one has succeeded.
    pub fn note_attempt(&self, has_failed: bool) {
        let position = self.progress.lock().unwrap().position;
        let failure = &mut self.trouble.lock().unwrap().failure;
        *failure = has_failed.then(|| failure.filter(|(_, at)| *at == position).unwrap_or((Instant::now(), position)));
    }

    /// Notes whether the workers or the store are out of reach.
    pub fn note_isolation(&self, is_isolated: bool) {
        self.trouble.lock().unwrap().is_isolated = is_isolated;
    }

    fn is_stuck(&self, position: Position) -> bool {
        let mut trouble = self.trouble.lock().unwrap();
        let keeps_failing = trouble.failure.is_some_and(|(since, at)| at == position && since.elapsed() > FAILING_MAX);
        let is_stuck = keeps_failing || trouble.is_isolated;
        trouble.last_stuck = is_stuck.then(Instant::now).or(trouble.last_stuck);
        is_stuck
    }

    fn is_rested(&self) -> bool {
        self.trouble.lock().unwrap().last_stuck.is_none_or(|last| last.elapsed() > REST_AFTER_STUCK)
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

    /// If the next number can be written, the marks were this renewal's.
    async fn read(&self) -> Result<Renewal> {
        let renewals = self.gateway.position(&self.producer("renewals")).await?;
        let producers = MARKS.map(|mark| self.producer(mark));
        let marks = try_join_all(producers.iter().map(|producer| self.gateway.position(producer))).await?;
        let [
            holder,
            epoch,
            place,
            sent,
            commits,
            backlog_bytes,
            oldest,
            began,
            stuck,
            overdue,
            unanswered,
            last_epoch,
            last_place,
        ] = marks[..]
        else {
            unreachable!("one each")
        };
        let position = Position { epoch: Epoch(epoch), place, sent: Epoch(sent) };
        let began = if began > 0 { Timestamp(began as i64) } else { self.gateway.uplink.now() };
        let logged = Progress {
            position,
            previous: Previous::from_marks([last_epoch, last_place], position),
            commits,
            backlog_bytes,
            began,
            spells: Spells { overdue: Duration::from_millis(overdue), unanswered: Duration::from_millis(unanswered) },
            oldest: (oldest > 0).then_some(Timestamp(oldest as i64)),
        };
        self.note_logged(logged);
        // Marks of two renewals could make a position that was never reached.
        if self.gateway.position(&self.producer("renewals")).await? == renewals {
            let mut progress = self.progress.lock().unwrap();
            let known = std::mem::replace(&mut *progress, logged);
            progress.advance_past(known.position, known.previous);
            progress.advance(known.position, known.commits);
        }
        Ok(Renewal { number: renewals, holder, is_stuck: stuck > 0 })
    }

    /// Whether the log has this renewal from us. `None` if that is not known.
    async fn write(&self, renewal: u64) -> Option<bool> {
        let progress = *self.progress.lock().unwrap();
        let Progress { position, previous, commits, backlog_bytes, oldest, began, spells } = progress;
        let Position { epoch, place, sent } = position;
        let oldest = oldest.map_or(0, |time| time.0.max(0) as u64);
        let values = [
            self.holder,
            epoch.0,
            place,
            sent.0,
            commits,
            backlog_bytes,
            oldest,
            began.0.max(0) as u64,
            self.is_stuck(position).into(),
            spells.overdue.as_millis() as u64,
            spells.unanswered.as_millis() as u64,
        ];
        let sequence = Some(Sequence { producer: self.producer("renewals"), first: renewal, last: renewal });
        let marks = MARKS
            .map(|mark| self.producer(mark))
            .into_iter()
            .zip(values.into_iter().chain(previous.to_marks()))
            .collect();
        let batch = Batch { sequence, marks, ..Batch::default() };
        match self.gateway.offer(Upload { batch, writes: Vec::new() }).await.ok()? {
            Verdict::Applied(_) => {
                self.note_logged(progress);
                Some(true)
            }
            Verdict::Duplicate(_) | Verdict::Gap { .. } => {
                self.read().await.ok().map(|last| (last.number, last.holder) == (renewal, self.holder))
            }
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
        self.note_attempt(false);
        self.note_isolation(false);
        let mut seen = (0, Instant::now());
        loop {
            while self.is_idle() {
                sleep(POLL_INTERVAL).await;
                seen.1 = Instant::now();
            }
            match self.read().await {
                Ok(Renewal { number: renewals, holder, is_stuck }) => {
                    if renewals != seen.0 {
                        seen = (renewals, Instant::now());
                    }
                    let is_free = renewals == 0 || holder == self.holder || seen.1.elapsed() > TAKEOVER_AFTER;
                    if (is_free || is_stuck && self.is_rested()) && self.write(renewals + 1).await == Some(true) {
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
