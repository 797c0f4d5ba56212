//! Makes the calls of a morsel, and closes a stage once all its morsels have run.

use bytes::Bytes;
use freshet_operators::{OverBudget, Record, Records};
use freshet_plan::Placement;
use freshet_rows::Malformed;

use super::agenda::{Call, Duty};
use super::{Flight, Hold, Run};
use crate::backlog;
use crate::lane::{Lane, Stop};
use crate::ledger::{self, Ledger};

impl Run<'_> {
    /// Afterwards no vertex holds any rows back, and all errors are on their way.
    pub fn call(&mut self, calls: Vec<Call>, hold: &mut Hold) -> Result<(), Stop> {
        if self.flight.is_behind_explosion || self.flight.has_unfinished_explosion() {
            self.probe.follow_explosion();
        }
        for Call { vertex, duty } in calls {
            match duty {
                Duty::FeedGates => hold.lane(|lane| self.feed_gates(&mut lane.state))?,
                Duty::Read(readings) => self.read(readings.iter())?,
                Duty::Resume => self.timed(vertex, |run| run.resume_transform(vertex, hold))?,
                Duty::Sweep => self.sweep(vertex, hold),
                Duty::Receive { runs, is_woken } => self.deliver(vertex, &runs, is_woken, hold)?,
                Duty::Expire => self.expire(vertex, hold),
                Duty::ReadPooled(part, timed_for) => self.read_pooled(vertex, part, timed_for)?,
                Duty::Flush => _ = self.flight.unflushed.insert(vertex),
            }
        }
        self.check_retractions()?;
        self.flush_all()?;
        self.send_errors()
    }

    pub(super) fn flush_all(&mut self) -> Result<(), OverBudget> {
        while let Some(vertex) = self.flight.unflushed.pop_first() {
            self.timed(vertex, |run| run.flush(vertex))?;
        }
        Ok(())
    }

    fn read_runs<'r>(&self, runs: &'r [Bytes]) -> Result<Vec<Record<'r>>, Malformed> {
        let mut records = Vec::new();
        runs.iter().try_for_each(|run| self.read_records(Records::new(run), &mut records))?;
        Ok(records)
    }

    fn deliver(&mut self, vertex: usize, runs: &[Bytes], is_woken: bool, hold: &mut Hold) -> Result<(), Stop> {
        let (this, epoch) = (&self.circuit.vertices[vertex], self.flight.epoch);
        let followed_table = this.history.filter(|_| this.owner.is_some() && self.flight.is_undivided());
        self.flight.changed.extend((this.owner.is_some() || this.view.is_some()).then_some(vertex));
        self.timed(vertex, |run| {
            let mut records = run.read_runs(runs)?;
            run.put_aside(vertex, &mut records, hold);
            let queued = run.take_queued(vertex, hold);
            if !queued.is_empty() {
                assert!(records.is_empty(), "{:?} has got records that pass those in its queue", this.node);
                let mut records = Vec::new();
                run.read_records(Records::new(&queued), &mut records)?;
                run.receive(vertex, &mut records, hold)?;
            } else if is_woken && run.flight.is_opening || !run.has_backlog(vertex) {
                run.receive(vertex, &mut records, hold)?;
            }
            if let Some(name) = followed_table {
                hold.lane(|Lane { state, history, .. }| {
                    crate::keyed::record_changes(state.tables(this.node, epoch), name, epoch, history)
                });
            }
            Ok::<_, Stop>(())
        })?;
        self.probe.calm();
        Ok(())
    }

    fn expire(&mut self, vertex: usize, hold: &mut Hold) {
        let (circuit, time, leaps) = (self.circuit, self.flight.time, self.flight.leaps.clone());
        let (_, retention) = circuit.expiring.iter().find(|(it, _)| *it == vertex).expect("it keeps late rows");
        self.flight.changed.push(vertex);
        self.timed(vertex, |_| hold.tables(circuit.vertices[vertex].node, |it| retention.expire(it, time, &leaps)));
    }

    fn send_errors(&mut self) -> Result<(), Stop> {
        self.check_batches()?;
        let circuit = self.circuit;
        let (raised, doubts) = (std::mem::take(&mut self.flight.raised), std::mem::take(&mut self.flight.doubts));
        // Only sinks and tables run in the last stage, and they raise no errors.
        if raised.is_empty() {
            return Ok(());
        }
        let doubts = doubts.finish(circuit.ways(), &raised);
        if !doubts.is_empty() {
            self.flight.send(
                self.layout,
                (backlog::DOUBTS_NODE, Placement::BY_HASH),
                None,
                circuit.depth(),
                |outbox| doubts.iter().for_each(|doubt| outbox.send(ledger::HOME, &[&ledger::encode(doubt)])),
            );
        }
        self.flight.send(self.layout, (ledger::NODE, Placement::BY_HASH), None, circuit.depth(), |outbox| {
            raised.send(circuit, outbox)
        });
        Ok(())
    }

    pub fn close_stage(&mut self, Lane { state, backlogs, .. }: &mut Lane) -> Result<(), Stop> {
        let (circuit, &Flight { epoch, stage, is_opening, .. }) = (self.circuit, &*self.flight);
        for purge in circuit.purges.iter().filter(|purge| is_opening && circuit.vertices[purge.vertex].stage == stage) {
            if self.has_backlog(purge.vertex) {
                continue;
            }
            self.timed(purge.vertex, |run| {
                let reading = |bytes| run.probe.reads.add_rows(0, bytes as usize);
                purge.advance(circuit, state, epoch, run.owned, reading);
            });
        }
        if is_opening {
            backlogs.maintain(state, epoch, stage);
        }
        self.announce_leftovers(state);
        if stage < circuit.depth() {
            return Ok(());
        }
        self.check_negative_rows(state)?;
        let [errors, doubts] = [&mut self.flight.error_runs, &mut self.flight.doubt_runs].map(std::mem::take);
        let (errors, doubts) = (self.read_runs(&errors)?, self.read_runs(&doubts)?);
        Ledger::open(state, epoch).close_step(circuit, self.flight, &errors)?;
        backlogs.keep_doubts(state, (epoch, self.flight.time), &doubts)?;
        if self.flight.is_ending() {
            let Flight { time, births, table_rows, has_earlier_steps, .. } = &*self.flight;
            let table_rows = if *has_earlier_steps { &[] } else { &table_rows[..] };
            backlogs.end_epoch(circuit, state, (epoch, *time), births, table_rows);
        }
        Ok(())
    }
}
