//! The readers' side of cells: it tells their rows from the kernel's other batches, and makes records of them.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::UInt32Type;
use foldhash::HashMap;
use freshet_operators::{Emit, Errors, OverBudget, PartialRecords, Partials, Transform};
use freshet_plan::{Node, Task};
use freshet_rows::Batch;
use freshet_scalar::Error;

use super::cut::Cut;
use crate::shape::Shape;

/// A node that reads a kernel.
pub struct WithRollups {
    joined: Box<dyn Transform>,
    node: Arc<Node>,
    shape: Shape,
    /// The number that its first member has among the kernel's readers.
    first_reader: u32,
    /// By output. Each is compiled when its first cells come.
    rollups: HashMap<u32, Partials>,
}

/// Has the only output of a rollup stand for one of the node's.
struct AsOutput<'a>(u32, &'a mut dyn Emit);

impl Errors for AsOutput<'_> {
    fn error(&mut self, _output: Option<u32>, error: &Error, count: i64) {
        self.1.error(Some(self.0), error, count);
    }
}

impl Emit for AsOutput<'_> {
    fn emit(&mut self, _output: u32, batch: Batch) -> Result<(), OverBudget> {
        self.1.emit(self.0, batch)
    }

    fn emit_records(&mut self, _output: u32, records: PartialRecords) -> Result<(), OverBudget> {
        self.1.emit_records(self.0, records)
    }

    fn work(&mut self, _outputs: &[u32]) -> Result<(), OverBudget> {
        self.1.work(&[self.0])
    }
}

impl WithRollups {
    /// `joined` is what computes the node for joined facts.
    pub fn new(joined: Box<dyn Transform>, node: Arc<Node>, shape: Shape, first_reader: usize) -> Self {
        Self { joined, node, shape, first_reader: first_reader as u32, rollups: HashMap::default() }
    }
}

impl Transform for WithRollups {
    fn push(&mut self, input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        // The rows of cells begin with their reader's number, in an Arrow type that no SQL type has.
        let Some(readers) = batch.columns[0].as_primitive_opt::<UInt32Type>() else {
            return self.joined.push(input, batch, out);
        };
        let output = readers.values().first().map_or(u32::MAX, |reader| reader.wrapping_sub(self.first_reader));
        let Task::Partials(partials) = &self.node.task else { return Ok(()) };
        let Some(partial) = partials.get(output as usize) else { return Ok(()) };
        let compile = || Partials::new(&[Cut::of(partial, &self.shape).expect("the reader has cells").rollup], None);
        let (rollup, out) = (self.rollups.entry(output).or_insert_with(compile), &mut AsOutput(output, out));
        rollup.push(0, batch, out)?;
        rollup.flush(out)
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.joined.flush(out)
    }
}
