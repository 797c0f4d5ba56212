//! What a lane has to do in one stage, as *morsels* that any thread can take.
//!
//! The operators of a stage do not depend on each other. They only have vertices in common that they emit to, and a morsel
//! claims those. So the outcome does not depend on how the calls are bundled, or on which go first.

use std::sync::Arc;

use bytes::Bytes;
use freshet_kernel::{PooledReaders, ReadersPart};
use freshet_operators::Records;
use freshet_rows::Malformed;

use super::Flight;
use crate::circuit::{Circuit, Kind, is_new_minute};
use crate::source::Reading;
use crate::{backlog, ledger, unfinished};

/// A call is expected to take as long as the last of its vertex did, and this much for each byte of input.
const NANOS_PER_BYTE: u64 = 4;

/// A lane's share of it.
pub enum StageInput {
    Slices(Vec<Reading>),
    Payloads(Vec<Bytes>),
}

pub struct Agenda {
    pub morsels: Vec<Morsel>,
    /// Closing the stage may touch any vertex.
    pub closes_alone: bool,
}

pub struct Morsel {
    pub calls: Vec<Call>,
    /// `None` if it needs the whole lane.
    pub claims: Option<Vec<u32>>,
    /// About how long it will take.
    pub nanos: u64,
    /// The kernels that it calls.
    pub kernels: Vec<usize>,
}

pub struct Call {
    pub vertex: usize,
    pub duty: Duty,
}

pub enum Duty {
    /// It is for all gates, whatever its vertex.
    FeedGates,
    /// The vertex is the table's entrance.
    Read(Vec<Reading>),
    /// A transform goes on with the rows that it has deferred.
    Resume,
    Sweep,
    Receive {
        runs: Vec<Bytes>,
        is_woken: bool,
    },
    /// The vertex keeps late rows.
    Expire,
    /// Some of a kernel's readers take the rows of all lanes. Their times may be noted.
    ReadPooled(ReadersPart, Option<Arc<PooledReaders>>),
    /// An operator sends what its receiving half has left.
    Flush,
}

impl Call {
    /// What has waited goes first, while there is fuel. The calls of one operator are together, in their order.
    fn place(&self) -> (u8, usize, u8) {
        match self.duty {
            Duty::FeedGates => (0, 0, 0),
            Duty::Read(_) => (1, self.vertex, 0),
            Duty::Resume => (2, self.vertex, 0),
            Duty::Sweep => (3, self.vertex, 0),
            Duty::Receive { .. } => (3, self.vertex, 1),
            Duty::Expire => (3, self.vertex, 2),
            Duty::ReadPooled(..) | Duty::Flush => (4, self.vertex, 0),
        }
    }

    fn nanos(&self, circuit: &Circuit) -> u64 {
        match &self.duty {
            Duty::Read(readings) => 32 * NANOS_PER_BYTE * readings.iter().map(Reading::size).sum::<usize>() as u64,
            Duty::Receive { runs, .. } => {
                circuit.costs.last_call(self.vertex)
                    + NANOS_PER_BYTE * runs.iter().map(Bytes::len).sum::<usize>() as u64
            }
            _ => 0,
        }
    }

    fn add_claims(&self, circuit: &Circuit, claims: &mut Vec<u32>) {
        match &self.duty {
            Duty::Read(readings) => circuit.claim_entrance(&circuit.entrances[&readings[0].input.table], claims),
            Duty::Flush => circuit.claim_sender(self.vertex, claims),
            Duty::ReadPooled(..) => circuit.claim_readers(self.vertex, claims),
            Duty::Sweep | Duty::Expire => circuit.claim_receiver(self.vertex, claims),
            Duty::Receive { .. } => {
                circuit.claim_receiver(self.vertex, claims);
                circuit.claim_readers(self.vertex, claims);
            }
            Duty::FeedGates | Duty::Resume => unreachable!("it needs the whole lane"),
        }
    }
}

impl Flight {
    /// Opens a stage, and returns its calls in order.
    pub fn open_stage(&mut self, circuit: &Circuit, stage: usize, input: StageInput) -> Result<Vec<Call>, Malformed> {
        (self.stage, self.intake) = (stage, self.fuel);
        let (mut calls, mut runs) = (Vec::new(), Vec::new());
        match input {
            StageInput::Slices(readings) => calls = self.readings(circuit, readings),
            StageInput::Payloads(payloads) => {
                payloads.iter().try_for_each(|it| self.list_runs(circuit, it, &mut runs))?
            }
        }
        if self.is_opening {
            let is_new_minute = is_new_minute(self.previous_time, self.time);
            runs.extend(circuit.woken(stage, self.first, self.watermarks_moved, is_new_minute).map(|it| (it, None)));
            let expiring = circuit.expiring.iter().filter(|(vertex, retention)| {
                circuit.vertices[*vertex].stage == stage
                    && (self.first || retention.is_due(self.previous_time, self.time, &self.leaps))
            });
            calls.extend(expiring.map(|&(vertex, _)| Call { vertex, duty: Duty::Expire }));
        }
        for vertex in self.due_queues(circuit) {
            if circuit.vertices[vertex].has_state {
                runs.push((vertex, None));
            } else {
                calls.push(Call { vertex, duty: Duty::Resume });
            }
        }
        // A frontier holds only for an epoch's net changes. A row behind it may come in one step, and go in the next.
        if !self.has_earlier_steps {
            calls.extend(circuit.frontiers.swept_in(stage).map(|vertex| Call { vertex, duty: Duty::Sweep }));
        }
        if stage == 0 && self.step.round == 0 {
            let unsent = std::mem::take(&mut *circuit.unsent.lock());
            calls.extend(unsent.into_iter().map(|vertex| Call { vertex, duty: Duty::Flush }));
        }
        runs.sort_by_key(|(vertex, _)| *vertex);
        for runs in runs.chunk_by_mut(|a, b| a.0 == b.0) {
            let (vertex, is_woken) = (runs[0].0, runs.iter().any(|(_, run)| run.is_none()));
            let runs = runs.iter_mut().filter_map(|(_, run)| run.take()).collect();
            calls.push(Call { vertex, duty: Duty::Receive { runs, is_woken } });
        }
        calls.sort_by_key(Call::place);
        Ok(calls)
    }

    fn readings(&self, circuit: &Circuit, readings: Vec<Reading>) -> Vec<Call> {
        let feeds_gates = !self.has_earlier_steps && !self.feeding.is_empty() && !circuit.gates.is_empty();
        let mut calls = Vec::from_iter(feeds_gates.then_some(Call { vertex: 0, duty: Duty::FeedGates }));
        for reading in readings {
            // A table may be dropped in the very epoch that has input for it.
            let Some(entrance) = circuit.entrances.get(&reading.input.table) else { continue };
            match calls.last_mut() {
                Some(Call { vertex, duty: Duty::Read(earlier) }) if *vertex == entrance.vertex => earlier.push(reading),
                _ => calls.push(Call { vertex: entrance.vertex, duty: Duty::Read(vec![reading]) }),
            }
        }
        calls
    }

    /// Adds a payload's runs of records, each with its vertex. It keeps those that are for no vertex.
    fn list_runs(
        &mut self,
        circuit: &Circuit,
        payload: &Bytes,
        runs: &mut Vec<(usize, Option<Bytes>)>,
    ) -> Result<(), Malformed> {
        let mut rest = &payload[..];
        while !rest.is_empty() {
            let (node, records) = Records::take(&mut rest)?;
            let end = payload.len() - rest.len();
            let run = payload.slice(end - records.bytes()..end);
            match circuit.find(node).filter(|vertex| circuit.vertices[*vertex].stage == self.stage) {
                Some(vertex) => runs.push((vertex, Some(run))),
                None if node == ledger::NODE => self.error_runs.push(run),
                None if node == backlog::DOUBTS_NODE => self.doubt_runs.push(run),
                None if node == unfinished::node(self.epoch) => self.note_leftovers(records)?,
                None => return Err(Malformed(format!("stage {} has no {node:?}", self.stage))),
            }
        }
        Ok(())
    }
}

/// Bundles calls into morsels of about `nanos`, or without that into one that needs the whole lane.
pub fn morsels(circuit: &Circuit, calls: Vec<Call>, nanos: Option<u64>) -> Vec<Morsel> {
    let mut morsels: Vec<Morsel> = Vec::new();
    for call in calls {
        let takes = call.nanos(circuit);
        let fits = |open: &Morsel| {
            open.calls.last().is_some_and(|last| last.vertex == call.vertex)
                || nanos.is_none_or(|nanos| open.nanos + takes < nanos)
        };
        if !morsels.last().is_some_and(fits) {
            morsels.push(Morsel {
                calls: Vec::new(),
                claims: nanos.map(|_| Vec::new()),
                nanos: 0,
                kernels: Vec::new(),
            });
        }
        let open = morsels.last_mut().expect("one was just added");
        open.claims.iter_mut().for_each(|claims| call.add_claims(circuit, claims));
        open.nanos += takes;
        open.kernels.extend((circuit.vertices[call.vertex].kind == Kind::Kernel).then_some(call.vertex));
        open.calls.push(call);
    }
    morsels
}
