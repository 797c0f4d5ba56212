//! What the dataflow and an operator promise each other.
//!
//! - What an epoch emits, netted, is a function of the netted input so far: not of how batches are cut, of the order of
//!   rows or records, or of which vnodes share a worker. A row and its retraction may both come in one epoch, in either
//!   order, and may both be emitted. The exception is a [`freshet_plan::Ranking`], of which only the first rows are.
//! - A large epoch runs as several [steps](freshet_protocol::step). To an operator each is like a small epoch, but that they
//!   have the same number, time and watermarks.
//! - Whatever must outlive a call lives in [`Context::tables`]. An operator is made anew in each generation.
//! - A node is called only when it has input, or as its [`Wake`] says.

use arrow::array::ArrayRef;
use freshet_protocol::step::Fuel;
use freshet_protocol::{Deadline, Epoch, Leap, Timestamp, Vnode};
use freshet_rows::Batch;
use freshet_scalar::Error;
use freshet_state::Tables;

use crate::{Forget, Outbox, PartialRecords, Record, StoredInput, Watermarks};

/// The epoch must be given up: it was interrupted, a view is past its limit of memory or CPU time, or a receiving half has
/// more rows than it can handle. Pass it up at once. The epoch will be undone, so nothing need be left in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OverBudget;

pub trait Errors {
    /// Counts an evaluation error against the views that read `output`, or any output if that is `None`.
    ///
    /// An error is a row: retracting its cause must report an equal error with the opposite count. A view is in error
    /// for as long as they do not cancel. The node's state must stay right, so that the view can heal.
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64);

    /// As [`Errors::error`], for a row of the node's input, or for one of a join's pairs. `row` gives the value of any
    /// column that the output is made of. From those, sinks learn which of their events are in doubt.
    fn error_in_row(&mut self, output: Option<u32>, error: &Error, count: i64, _row: &dyn Fn(usize) -> ArrayRef) {
        self.error(output, error, count);
    }
}

pub trait Emit: Errors {
    /// Runs what reads `output` on a batch of up to about [`freshet_rows::BATCH_ROWS_MAX`] rows and
    /// [`freshet_rows::BATCH_BYTES_MAX`] bytes. It may be empty.
    fn emit(&mut self, output: u32, batch: Batch) -> Result<(), OverBudget>;

    /// As [`Emit::emit`], for an output of a pre-aggregation.
    fn emit_records(&mut self, output: u32, records: PartialRecords) -> Result<(), OverBudget> {
        self.emit(output, records.to_batch())
    }

    /// Says that the work from here on is done for these outputs, or for all of them if the list is empty, and asks whether
    /// to go on. It costs a few nanoseconds.
    ///
    /// CPU time, memory and panics are blamed on the views behind those outputs. So an operator that serves several views
    /// calls it before it evaluates anything for some of them. A loop that may run for long without emitting calls it every
    /// few thousand rows, so that the epoch can be interrupted.
    fn work(&mut self, _outputs: &[u32]) -> Result<(), OverBudget> {
        Ok(())
    }

    /// What this step has left for the node's output. Emitting burns it. It has no limit unless the node is a transform or
    /// [can be divided](Operator::division).
    fn fuel(&self) -> Fuel {
        Fuel::UNLIMITED
    }

    /// If not, the node should [defer](Emit::defer) the rest of its work. If so, it must get on with some of that.
    fn has_fuel(&self) -> bool {
        !self.fuel().is_empty()
    }

    /// Whether some of this epoch's records have been held back from the receiving half, or deferred by it.
    fn has_backlog(&self) -> bool {
        false
    }

    /// Keeps rows of a transform's first input for [`Transform::resume`], which a later step of this epoch calls on any worker.
    fn defer_rows(&mut self, _rows: &Batch, _done: u64) {
        unreachable!("nothing is deferred while there is fuel")
    }

    /// Keeps these parts, end to end, as a record that the receiving half gets in a later step of this epoch. The vnode must
    /// be owned here, and not be the shared one. The record is saved and moved with it.
    ///
    /// The operator may stop anywhere, since the operators that read it wait until it has finished. Until then the vnode
    /// gets only what was deferred, all of it at once and in the same order.
    fn defer(&mut self, _vnode: Vnode, _parts: &[&[u8]]) {
        unreachable!("nothing is deferred while there is fuel")
    }

    /// A join says which stored rows it has read for its next batch of pairs. Reading each row about once, as for an edit
    /// of a dimension row, is never held against its views. Reading the same rows over and over is.
    ///
    /// `pairs` has the columns of both sides, and the join's condition has not been applied to it.
    fn paired(&mut self, _pairing: Pairing, _pairs: &Batch) {}

    /// The most rows that a join may make at once.
    fn batch_rows_max(&self) -> usize {
        freshet_rows::BATCH_ROWS_MAX
    }

    /// A receiving half has found that its input has retracted a row which it had not added. That is a bug in an earlier
    /// operator, so its views are stopped once this call has returned.
    fn has_lost_unknown_row(&mut self) {
        panic!("a row was retracted without having been added");
    }

    /// A receiving half has read this much of its state, beside the rows that it emits. Work in proportion to that is never
    /// held against its views.
    fn has_read(&mut self, _rows: usize, _bytes: usize) {}
}

/// The stored rows that a join has read.
#[derive(Clone, Copy, Default)]
pub struct Pairing {
    /// Those that it had not read for other changes in this call.
    pub first_rows: u64,
    /// The size of those. A few rows that many changes find are left out.
    pub first_bytes: u64,
    /// Those that it may have read for other changes already.
    pub repeated_rows: u64,
}

/// A node without state.
pub trait Transform: Send {
    fn push(&mut self, input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget>;

    /// Goes on with rows that it has [deferred](Emit::defer_rows). It has emitted `done` rows for the first of them.
    fn resume(&mut self, rows: &Batch, _done: u64, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.push(0, rows, out)
    }

    /// Ends a stage in which it was pushed to. It may hold rows back until now, but no longer.
    fn flush(&mut self, _out: &mut dyn Emit) -> Result<(), OverBudget> {
        Ok(())
    }
}

/// A node with state, in two halves. The sending half runs wherever its input appears, and addresses records to vnodes.
/// The receiving half runs one stage deeper than the deepest input, where those vnodes are.
pub trait Operator: Send {
    /// Tells it its node's placement, before any other call. That never changes, so the layout of its state may depend on it.
    fn place(&mut self, _placement: freshet_plan::Placement) {}

    /// Called once, before anything else, to fill caches. All earlier epochs have finished.
    fn start(&mut self, _tables: Tables) {}

    /// The sending half. It has no state, and may run for a later epoch before an earlier one is received.
    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox);

    /// As [`Operator::push`], for an input that is a pre-aggregation. It must hold nothing back.
    fn push_records(&mut self, input: usize, records: PartialRecords, outbox: &mut Outbox) {
        self.push(input, &records.to_batch(), outbox);
        self.flush(outbox);
    }

    /// Ends a stage in which it was pushed to. It may hold rows back until now, but no longer.
    fn flush(&mut self, _outbox: &mut Outbox) {}

    /// Whether the receiving half has left something for [`Operator::flush`] to send. If so, that is called in the next
    /// epoch that begins on this worker, even if the operator gets no input here.
    fn has_unsent(&self) -> bool {
        false
    }

    /// The receiving half: a step's records for the vnodes owned here, in no defined order.
    ///
    /// It is also called without records: in the node's first epoch, in a generation's first epoch, when the graph has
    /// changed, and as [`Operator::wake`] says.
    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget>;

    /// How its records may be spread over steps. It must not change over the node's life.
    fn division(&self) -> Division {
        Division::None
    }

    /// With [`Division::ByTurn`], no record comes in an earlier step than one of its vnode that has a lesser turn.
    fn turn(&self, _record: &Record) -> u8 {
        0
    }

    /// Whether its records should wait for the last part of a large input, if it can be divided. That is for an operator in
    /// which a change may meet all stored rows, as would otherwise happen once for each part.
    fn waits_for_all_input(&self) -> bool {
        false
    }

    /// What it has stored of one input, if it is a join or a kernel.
    fn stored_input<'a>(&'a self, _input: usize, _tables: Tables<'a>) -> Option<Box<dyn StoredInput + 'a>> {
        None
    }

    fn wake(&self) -> Wake {
        Wake::OnInput
    }

    /// From when on being woken lets it erase expired values. A quiet cluster stays awake for that.
    fn next_erasure(&self) -> Option<Deadline> {
        None
    }

    /// Whether it never emits a negative count. It must not change over the node's life.
    fn is_append_only(&self) -> bool {
        false
    }

    /// How it lets go of what a watermark has passed, if it can.
    fn forgetting(&self) -> Option<&dyn Forget> {
        None
    }
}

/// How far the records that were sent in one step may be held back, and received in later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Division {
    /// Not at all, as when they refer to something that the sending half holds in memory, or to how vnodes are placed. Then
    /// no operator before this one can defer work either, so only the division of the input bounds them all.
    None,
    /// The records of different vnodes may come in different steps, even of different generations. Those of the shared
    /// vnode come first.
    ///
    /// So may those of one vnode, if all inputs are append-only and it does not wait for all input.
    ByVnode,
    /// So may those of one vnode in any case, in the order of their [turns](Operator::turn).
    ByTurn,
}

/// When a receiving half is called although it has no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wake {
    OnInput,
    /// Also when an input has a watermark and some watermark has moved.
    OnWatermark,
    /// Also in the first epoch of each minute.
    EveryMinute,
    EveryEpoch,
}

pub struct Context<'a> {
    pub epoch: Epoch,
    /// The value of `now()`.
    pub time: Timestamp,
    /// As [`freshet_protocol::work::Work::leaps`].
    pub leaps: &'a [Leap],
    /// As [`freshet_protocol::work::Work::kept_versions`].
    pub kept_versions: &'a freshet_protocol::kept::InputAfter,
    /// As [`freshet_protocol::work::Work::held_since`].
    pub held_since: &'a [(freshet_protocol::TableId, freshet_protocol::work::Replayed)],
    /// The node's state. It also knows which vnodes are owned here.
    pub tables: Tables<'a>,
    /// Empty if it is only woken [by input](Wake::OnInput).
    pub watermarks: &'a Watermarks,
}

impl Context<'_> {
    /// If the table is stopped, the epoch that it has come to.
    pub fn held(&self, table: freshet_protocol::TableId) -> Option<freshet_protocol::work::Replayed> {
        self.held_since.iter().find(|(held, _)| *held == table).map(|(_, since)| *since)
    }
}
