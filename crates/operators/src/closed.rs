//! Holds each row back until it is final, for `EMIT ON WINDOW CLOSE`.

use freshet_plan::{Clock, Closing, Value};
use freshet_rows::{Batch, Changes, Codec, vnode_of};

use crate::change::{self, Change};
use crate::{Context, Deadlines, Division, Emit, Evaluator, Input, Operator, Outbox, OverBudget, Record, Wake};

/// The tags of records. A change has the row's times where others have a key.
const CHANGE: u8 = 0;
/// The vnode has final rows that are yet to be emitted.
const RELEASE: u8 = 1;

/// Its watermarks are those of the closings, in their order.
pub struct Closed {
    times: Evaluator,
    time_codec: Codec,
    row_codec: Codec,
    /// A row waits in the queue of each closing, as its times and then its columns, until the first lets it go.
    queues: Vec<Deadlines>,
    follows_time: bool,
}

impl Closed {
    pub fn new(closings: &[Closing], input: &Input) -> Self {
        Self {
            times: Evaluator::new(closings.iter().map(|closing| &closing.time)),
            time_codec: Codec::keys(&Vec::from_iter(closings.iter().map(|closing| closing.time.ty))),
            row_codec: Codec::rows(&input.types),
            queues: (0..closings.len()).map(|queue| Deadlines::new(0, queue as u8)).collect(),
            follows_time: closings.iter().flat_map(|closing| closing.frontier.clocks()).any(|it| it == Clock::Time),
        }
    }

    /// The times with which an entry begins, each with its queue's number, but for the NULLs.
    fn times_of(&self, entry: &[u8]) -> Vec<(usize, i64)> {
        let times = self.time_codec.values(self.time_codec.split(entry).0).into_iter().enumerate();
        times.filter_map(|(queue, time)| if let Value::Int(time) = time { Some((queue, time)) } else { None }).collect()
    }
}

impl Operator for Closed {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let times = self.time_codec.encode(&self.times.evaluate(batch, None, outbox).columns, batch.len());
        let rows = self.row_codec.encode(&batch.columns, batch.len());
        for ((times, row), count) in times.iter().zip(rows.iter()).zip(&batch.counts) {
            change::send(outbox, vnode_of(row), CHANGE, times, row, *count);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let horizon = |queue| context.watermarks.column(0, queue).unwrap_or(i64::MIN);
        let tagged = |tag| records.iter().filter(move |record| Change::tag(record) == tag);
        let (mut index, mut closed) = (self.queues[0].open(context.tables), Changes::default());
        let mut changes = Vec::from_iter(tagged(CHANGE).map(Change::read));
        Change::net(&mut changes);
        for Change { key, row, count } in changes {
            let (times, entry) = (self.times_of(key.bytes()), [key.bytes(), row].concat());
            // Only a backfill brings rows that are final already.
            if times.iter().any(|(queue, time)| *time < horizon(*queue)) {
                closed.push(row, count);
                continue;
            }
            for (queue, time) in times {
                self.queues[queue].add(&mut index, key.vnode(), (time, &entry), count);
            }
        }

        let mut due = Vec::from_iter(tagged(RELEASE).map(|record| record.vnode));
        for (number, queue) in self.queues.iter_mut().enumerate() {
            due.extend(queue.due(&index, context.epoch, horizon(number)));
        }
        let mut fuel = out.fuel();
        for vnode in due {
            if fuel.is_empty() {
                out.defer(vnode, &[&[RELEASE]]);
                continue;
            }
            for first in 0..self.queues.len() {
                for (entry, count) in self.queues[first].take(&mut index, vnode, horizon(first)).iter() {
                    for (other, time) in self.times_of(entry).into_iter().filter(|(queue, _)| *queue != first) {
                        self.queues[other].add(&mut index, vnode, (time, entry), -count);
                    }
                    closed.push(self.time_codec.split(entry).1, count);
                    fuel.burn(1, entry.len() as u64);
                }
            }
        }
        closed.batches(&self.row_codec).try_for_each(|batch| out.emit(0, batch))
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn wake(&self) -> Wake {
        if self.follows_time { Wake::EveryEpoch } else { Wake::OnWatermark }
    }
}
