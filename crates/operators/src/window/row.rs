//! A window keeps each row in its layout, followed by the values that the calls read. Those are computed once, by the
//! sender, so that whatever can fail about a single row fails there.

use freshet_plan::{Expr, Value};
use freshet_rows::Field;

use crate::layout::Layout;

/// What the calls read of each row.
#[derive(Default)]
pub struct Inputs(pub Vec<(Expr, Field)>);

/// One or more adjacent fields of [`Inputs`].
#[derive(Clone, Copy)]
pub struct Input {
    start: usize,
    end: usize,
    /// Its first.
    pub field: Field,
}

impl Inputs {
    pub fn add(&mut self, parts: &[(Expr, Field)]) -> Input {
        let start = self.0.windows(parts.len()).position(|known| known == parts).unwrap_or_else(|| {
            self.0.extend_from_slice(parts);
            self.0.len() - parts.len()
        });
        Input { start, end: start + parts.len(), field: parts[0].1 }
    }
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub bytes: &'a [u8],
    /// The front of the bytes, which peers share.
    pub order: &'a [u8],
    layout: &'a Layout,
    inputs: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn new(layout: &'a Layout, bytes: &'a [u8]) -> Self {
        Self { bytes, order: layout.order().split(bytes).0, layout, inputs: layout.split(bytes).1 }
    }

    pub fn input(&self, input: Input) -> &'a [u8] {
        let skip = |at: usize, field: &Field| at + field.len(&self.inputs[at..]);
        let start = self.layout.extras()[..input.start].iter().fold(0, skip);
        &self.inputs[start..self.layout.extras()[input.start..input.end].iter().fold(start, skip)]
    }

    pub fn value(&self, input: Input) -> Value {
        input.field.take_value(&mut self.input(input))
    }
}
