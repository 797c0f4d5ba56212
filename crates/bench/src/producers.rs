//! Sends the events. A *lane* is one producer's share of one table.
//!
//! A lane keeps several batches in flight, or it could send only once an epoch and would add to the delay that it is
//! there to measure. The batches of a keyed table must apply in order, so they have consecutive numbers under one name.
//! Those of an append-only table need not, and each takes a name that has nothing else in flight.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use freshet_client::{Batch, Client, Error};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Options, Rate,
    pace::{FINISHED, Pace},
    record::{NEVER, Sent},
    schedule::{self, Phase},
    source::{Reader, Table},
    workload,
};

/// Events that one batch may cover, for each producer. It keeps an NDJSON body far below the gateway's limit.
const BATCH_EVENTS_MAX: u64 = 100_000;
/// How often a lane at full speed looks whether the others have caught up with it.
const FULL_SPEED_TICK: Duration = Duration::from_millis(5);
/// An attempt is given up after four times the lane's last wait, within these bounds.
const PATIENCE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(30);

pub struct Lane {
    pub index: usize,
    /// The table's position in the workload.
    pub table_index: usize,
    pub table: Table,
    pub producer: u64,
    /// Unique to the lane and the run.
    pub name: String,
    pub client: Arc<Client>,
    pub reader: Reader,
    pub options: Options,
    pub pace: Arc<Pace>,
    pub start: Instant,
}

/// A producer's name, by its number in the lane, and a `seq` under it.
#[derive(Clone, Copy)]
struct Identity {
    name: usize,
    seq: u64,
}

#[derive(Default)]
struct Window {
    ordered: bool,
    attempts: JoinSet<Result<(Identity, Sent, Duration)>>,
    /// The first event of each batch in flight, oldest first.
    starts: VecDeque<u64>,
    /// The next identity under each name that may be used now.
    free: Vec<Identity>,
    size: usize,
    /// A lane that is turned away halves its window, and wins it back one acknowledgement at a time.
    withheld: usize,
    last_wait: Duration,
    sent: Vec<Sent>,
}

impl Lane {
    pub async fn run(self) -> Result<Vec<Sent>> {
        let ordered = self.table.is_keyed;
        let size = self.options.in_flight.get();
        let free = (0..size).map(|name| Identity { name, seq: 1 }).collect();
        let mut window = Window { ordered, size, free, ..Window::default() };
        sleep_until(self.start).await;
        for phase in schedule::phases(&self.options) {
            let unsent = self.play(&phase, &mut window).await?;
            window.sent.extend(self.abandon(&phase, unsent).await?);
        }
        // A batch in flight may have been applied, so it can't be abandoned.
        while let Some(outcome) = window.attempts.join_next().await {
            window.settle(outcome??);
            self.pace.advance(self.index, window.starts.front().copied().unwrap_or(FINISHED));
        }
        self.pace.advance(self.index, FINISHED);
        Ok(window.sent)
    }

    /// Returns the events that were not sent by the deadline.
    async fn play(&self, phase: &Phase, window: &mut Window) -> Result<Range<u64>> {
        let tick = if phase.rate == Rate::Max { FULL_SPEED_TICK } else { self.options.tick };
        let mut ticks = tokio::time::interval(tick.max(Duration::from_millis(1)));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        let (mut next, mut due) = (phase.events.start, phase.events.start);
        while next < phase.events.end && self.start.elapsed() < phase.deadline {
            self.pace.advance(self.index, window.starts.front().copied().unwrap_or(next));
            let end = due.min(self.pace.limit(self.index, window.ordered)).min(next + self.batch_events_max());
            if end > next && window.starts.len() + window.withheld < window.size {
                self.send(phase, next..end, window).await?;
                next = end;
                continue;
            }
            tokio::select! {
                Some(outcome) = window.attempts.join_next() => window.settle(outcome??),
                _ = ticks.tick() => due = phase.due_by(self.start.elapsed()),
            }
        }
        Ok(next..phase.events.end)
    }

    async fn send(&self, phase: &Phase, events: Range<u64>, window: &mut Window) -> Result<()> {
        let mut sent = self.describe(phase, events.clone());
        let (reader, table, format) = (self.reader.clone(), self.table.name.clone(), self.options.format);
        let (rows, batch) = spawn_blocking(move || {
            let rows = reader.rows(events)?;
            anyhow::Ok((rows.num_rows(), workload::encode(&table, &rows, format)))
        })
        .await??;
        if rows == 0 {
            return Ok(());
        }
        sent.rows = rows as u64;
        let identity = window.free.pop().expect("there is a name for each batch in flight");
        if window.ordered {
            window.free.push(Identity { seq: identity.seq + 1, ..identity });
        }
        let delivery = Delivery {
            client: self.client.clone(),
            producer: format!("{}-{}", self.name, identity.name),
            seq: identity.seq,
            batch,
            patience: (window.last_wait * 4).clamp(PATIENCE.start, PATIENCE.end),
            place: window.starts.len() as u32,
        };
        window.starts.push_back(sent.events.start);
        window.attempts.spawn(async move {
            let began = Instant::now();
            delivery.complete(&mut sent).await.map(|()| (identity, sent, began.elapsed()))
        });
        Ok(())
    }

    fn describe(&self, phase: &Phase, events: Range<u64>) -> Sent {
        let due_ms = phase.due_ms(&events, self.start.elapsed());
        Sent { table: self.table_index, producer: self.producer, events, rows: 0, due_ms, epoch: NEVER, attempts: 0 }
    }

    /// The batches that will never be sent. Their rows are estimated from the first, for there may be billions.
    async fn abandon(&self, phase: &Phase, events: Range<u64>) -> Result<Vec<Sent>> {
        let step = self.batch_events_max();
        let piece = |start: u64| start..(start + step).min(events.end);
        let sample = piece(events.start);
        let (reader, sampled) = (self.reader.clone(), sample.clone());
        let rows = spawn_blocking(move || reader.rows(sampled)).await??.num_rows() as u64;
        let batches = events.clone().step_by(step as usize).map(piece).map(|events| Sent {
            rows: rows * (events.end - events.start) / (sample.end - sample.start),
            ..self.describe(phase, events)
        });
        Ok(batches.filter(|batch| batch.rows > 0).collect())
    }

    fn batch_events_max(&self) -> u64 {
        BATCH_EVENTS_MAX * self.options.producers.get()
    }
}

impl Window {
    fn settle(&mut self, (identity, sent, wait): (Identity, Sent, Duration)) {
        self.starts.retain(|&start| start != sent.events.start);
        if !self.ordered {
            self.free.push(Identity { seq: identity.seq + 1, ..identity });
        }
        self.withheld = match sent.attempts {
            1 => self.withheld.saturating_sub(1),
            _ => ((self.size + self.withheld) / 2).min(self.size.saturating_sub(2)),
        };
        self.last_wait = wait / sent.attempts;
        self.sent.push(sent);
    }
}

struct Delivery {
    client: Arc<Client>,
    producer: String,
    seq: u64,
    batch: Batch,
    patience: Duration,
    /// How many batches of the lane were ahead of it. Retries keep that order.
    place: u32,
}

impl Delivery {
    async fn complete(mut self, sent: &mut Sent) -> Result<()> {
        loop {
            sent.attempts += 1;
            let backoff = Duration::from_millis(20) * sent.attempts.min(25);
            let began = Instant::now();
            let pause = match self.client.ingest(&self.producer, self.seq, &self.batch, self.patience).await {
                Ok(ack) => {
                    ensure!(!ack.duplicate || sent.attempts > 1, "a new batch was acknowledged as a duplicate");
                    sent.epoch = ack.epoch;
                    return Ok(());
                }
                Err(Error::Overloaded { retry_after }) => retry_after,
                // A 409 means that it overtook the batch before it.
                Err(Error::Unavailable { .. } | Error::Refused { status: 409, .. }) => backoff,
                Err(error) => return Err(error).with_context(|| format!("a batch for {} failed", self.batch.table)),
            };
            self.patience = self.patience.max(began.elapsed() * 2).min(PATIENCE.end);
            sleep(pause + Duration::from_millis(5) * self.place).await;
        }
    }
}
