//! Deals parts of a table's slices out to the workers of the default pool.
//!
//! A worker gets its next part when it has done one, so a slow or busy one gets fewer. One that declines a part, or does not
//! answer, gets no more from this query. The number of parts that are out grows by one with each answer, so a query that
//! stops early has asked for little.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::results::{Answer, Question, Reply, SCAN_TIME_MAX};
use freshet_protocol::{Generation, Name, Rank, TeamId, version};
use freshet_scans::{Job, OUTCOME_BYTES_MAX, Outcome, Task};
use freshet_uplink::{RetainedSlices, Uplink};
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Gateway;
use crate::sql::ranges::RangeFilter;
use crate::sql::reader::{Form, Page};

/// For the question's and the answer's way.
const TRAVEL_TIME_MAX: Duration = Duration::from_millis(500);
/// A part is taken back after this time, or after so many times what the slowest has taken. Its worker is then most likely too
/// busy to get to it.
const PATIENCE_MIN: Duration = Duration::from_millis(400);
const PATIENCE_FACTOR: u32 = 4;
/// The outcomes of the parts that are out wait here unclaimed, if the query is slow to take them. They may take this share of
/// the memory for statements, at their largest.
const MEMORY_SHARE: usize = 8;

type TimedOutcome = (Outcome, Duration);

/// Room for one part on one worker.
#[derive(Clone)]
struct Slot {
    worker: Name,
    uplink: Uplink,
    member: (Generation, Rank),
}

pub(super) struct Helpers {
    /// The encoded job, without and with the wish for ranges.
    jobs: [Bytes; 2],
    form: Form,
    ranges: Option<Arc<RangeFilter>>,
    free: VecDeque<Slot>,
    unwilling: BTreeSet<Name>,
    asked: JoinSet<(Slot, RetainedSlices, Option<TimedOutcome>)>,
    patience: Duration,
    answers: usize,
    parts_max: usize,
}

impl Helpers {
    pub fn new(gateway: &Gateway, job: Job, ranges: Option<Arc<RangeFilter>>) -> Helpers {
        let form = if let Task::Sift(_) = job.task { Form::Rows } else { Form::Part };
        Helpers {
            jobs: [Job { ranged: Vec::new(), ..job.clone() }.encode(), job.encode()],
            form,
            ranges,
            free: slots(&gateway.uplink),
            unwilling: BTreeSet::new(),
            asked: JoinSet::new(),
            patience: PATIENCE_MIN,
            answers: 0,
            parts_max: (gateway.memory.statements.capacity() / MEMORY_SHARE / OUTCOME_BYTES_MAX).max(1),
        }
    }

    /// Whether it has a worker, and has had no answer.
    pub fn is_untried(&self) -> bool {
        self.answers == 0 && !self.free.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.asked.is_empty()
    }

    pub fn has_room(&self) -> bool {
        !self.free.is_empty() && self.asked.len() < self.parts_max.min(1 + self.answers)
    }

    /// It must [have room](Self::has_room).
    pub fn ask(&mut self, part: RetainedSlices) {
        let slot = self.free.pop_front().expect("it has room");
        let inputs = Vec::from_iter(part.listed().iter().map(|it| it.input));
        let wants_ranges = self.ranges.iter().any(|ranges| inputs.iter().any(|it| ranges.wants_ranges_of(&it.slice)));
        let question = Question::Scan { job: self.jobs[usize::from(wants_ranges)].clone(), inputs };
        let (asked, patience) = (Instant::now(), self.patience.min(SCAN_TIME_MAX + TRAVEL_TIME_MAX));
        self.asked.spawn(async move {
            let answer = slot.uplink.ask_member(slot.member.0, slot.member.1, question);
            let outcome = match tokio::time::timeout(patience, answer).await {
                Ok(Some(Answer { reply: Reply::Scanned(Some(outcome)), .. })) => version::decode(&outcome).ok(),
                _ => None,
            };
            (slot, part, outcome.map(|it| (it, asked.elapsed())))
        });
    }

    /// The outcome of a part, or the part itself if it was declined. `None` if no part is out.
    pub async fn next(&mut self) -> Option<Result<Page, Box<RetainedSlices>>> {
        let (slot, part, outcome) = self.asked.join_next().await?.expect("asking does not panic");
        self.answers += 1;
        let Some((Outcome { rows, ranges }, took)) = outcome else {
            self.free.retain(|free| free.worker != slot.worker);
            self.unwilling.insert(slot.worker);
            return Some(Err(part.into()));
        };
        self.patience = self.patience.max(PATIENCE_FACTOR * took);
        if !self.unwilling.contains(&slot.worker) {
            self.free.push_back(slot);
        }
        if let Some(filter) = self.ranges.as_ref().filter(|_| ranges.len() == part.listed().len()) {
            for (listed, ranges) in part.listed().iter().zip(ranges) {
                filter.columns().zip(ranges).for_each(|(at, range)| filter.note(&listed.input.slice, at, || range));
            }
        }
        Some(Ok(Page { bytes: rows, form: self.form }))
    }
}

/// Two for each thread, so that one part is read while another is computed. Each worker's first comes before any second.
fn slots(uplink: &Uplink) -> VecDeque<Slot> {
    let (placements, status) = {
        let cluster = uplink.cluster();
        (cluster.placements.clone(), cluster.status().cloned().unwrap_or_default())
    };
    let (mut workers, mut seen) = (Vec::new(), BTreeSet::new());
    for (replica, placement) in placements {
        let is_open = status.teams.iter().any(|team| team.name == replica.team);
        if !is_open || replica.team.is_fork() || replica.team.pool() != TeamId::default().pool() {
            continue;
        }
        for (rank, worker) in (0..).map(Rank).zip(&placement.names).filter(|(_, name)| seen.insert((*name).clone())) {
            let threads = status.workers.iter().find(|it| it.name == *worker).map_or(0, |it| it.threads);
            let (worker, uplink) = (worker.clone(), uplink.only(replica.clone()));
            workers.push((Slot { worker, uplink, member: (placement.generation, rank) }, 2 * threads));
        }
    }
    workers.shuffle(&mut rand::rng());
    let rounds = 0..workers.iter().map(|(_, slots)| *slots).max().unwrap_or(0);
    rounds.flat_map(|round| workers.iter().filter(move |it| round < it.1).map(|it| it.0.clone())).collect()
}
