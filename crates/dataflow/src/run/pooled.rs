//! Runs a kernel's readers on rows that it has made on any lane.

use std::sync::Arc;
use std::time::Instant;

use freshet_kernel::{PooledReaders, ReadersPart};
use freshet_operators::OverBudget;
use freshet_plan::Stream;
use freshet_protocol::step::Fuel;
use freshet_rows::Batch;

use super::Run;
use crate::clock;

/// Offers a batch of the kernel at some vertex to the worker's pool, and returns whether that has taken it. It is told the stage's fuel.
pub type Offer<'a> = &'a dyn Fn(usize, &Batch, Fuel) -> bool;
pub const NO_POOL: Offer = &|_, _, _| false;

/// Times each of a kernel's readers, with all that it emits to.
pub struct Stopwatch {
    kernel: usize,
    running: Option<(Stream, Instant)>,
    laps: Vec<(Stream, u64)>,
}

impl Run<'_> {
    /// Returns whether a kernel's batch has gone to the pool.
    pub(super) fn pool(&mut self, kernel: usize, batch: &Batch) -> bool {
        let is_taken = !self.layout.is_frugal && !batch.is_empty() && (self.offer)(kernel, batch, self.flight.fuel);
        if is_taken {
            let (costs, readers) = (&self.circuit.costs, &self.circuit.vertices[kernel].outputs[0].readers);
            self.probe.reads.add_rows(batch.len(), 0);
            costs.count_output(kernel, batch.len());
            readers.iter().for_each(|reader| costs.count_input(reader.vertex, batch.len()));
        }
        is_taken
    }

    /// The readers' times are told to `timed_for`.
    pub(super) fn read_pooled(
        &mut self,
        kernel: usize,
        mut part: ReadersPart,
        timed_for: Option<Arc<PooledReaders>>,
    ) -> Result<(), OverBudget> {
        self.stopwatch = Some(Stopwatch { kernel, running: None, laps: Vec::new() });
        let readers = &self.circuit.vertices[kernel].outputs[0].readers;
        for batch in std::mem::take(&mut part.batches) {
            self.take_rows(&batch, |run, rows| readers.iter().try_for_each(|it| run.push_uncounted(*it, rows)))?;
        }
        self.flush_all()?;
        if let Some((readers, stopwatch)) = timed_for.zip(self.stopwatch.take()) {
            readers.note_times(&part, &stopwatch.laps);
        }
        Ok(())
    }

    /// A vertex works for these outputs from now on.
    #[inline]
    pub(super) fn note_work(&mut self, vertex: usize, outputs: &[u32]) {
        let (Some(stopwatch), this) = (&mut self.stopwatch, &self.circuit.vertices[vertex]) else { return };
        if this.inputs.first().is_some_and(|input| input.vertex == stopwatch.kernel) {
            let now = clock::now();
            let next = outputs.first().map(|output| (Stream { node: this.node, output: *output }, now));
            let ended = std::mem::replace(&mut stopwatch.running, next);
            stopwatch.laps.extend(ended.map(|(stream, since)| (stream, (now - since).as_nanos() as u64)));
        }
    }
}
