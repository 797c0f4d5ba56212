//! Finds the intervals that hold a point, as in `ip BETWEEN low AND high`.
//!
//! Intervals are kept in the order of their ends, so a probe skips those that end before its point. Of the others nearly
//! all start after it. One pass over a key's rows finds, for all probes together, from where on every one does.

use std::ops::Bound::{Included, Unbounded};

use freshet_plan::Expr;
use freshet_rows::Codec;
use freshet_scalar::Program;
use freshet_state::{Key, Rows};

use super::side::{Side, Span, Values};

/// The pass costs about as much as two probes without it.
pub const PROBES_MIN: usize = 3;

/// No row matches whose `start` is above the other side's `point`.
pub struct Stab {
    start: Program,
    point: Program,
    codec: Codec,
}

/// A key's rows from the first that some probe reaches.
pub struct Intervals<'a> {
    rows: Vec<(&'a [u8], i64)>,
    starts: Values,
    /// For each row, the one from there on that starts first.
    earliest: Vec<usize>,
}

impl Stab {
    pub fn new([start, point]: &[Expr; 2]) -> Self {
        Self { start: Program::compile(start), point: Program::compile(point), codec: Codec::keys(&[start.ty]) }
    }

    pub fn points(&self, other: &[arrow::array::ArrayRef], len: usize) -> Values {
        Values::of(&self.point, &self.codec, other, len)
    }

    pub fn intervals<'a>(&self, side: &Side, key: Key<'a>, rows: Rows<'a>, from: &[u8]) -> Intervals<'a> {
        let rows: Vec<_> = rows.range(Included(from), Unbounded).collect();
        let columns = side.layout.decode(rows.iter().map(|(row, _)| (key.bytes(), *row)));
        let starts = Values::of(&self.start, &self.codec, &columns, rows.len());
        let mut earliest: Vec<usize> = (0..rows.len()).collect();
        for at in (1..rows.len()).rev() {
            if starts.get(earliest[at]) < starts.get(at - 1) {
                earliest[at - 1] = earliest[at];
            }
        }
        Intervals { rows, starts, earliest }
    }
}

impl<'a> Intervals<'a> {
    /// At least those that hold the point. A start or a point that could not be computed rules nothing out.
    pub fn around(&self, span: &Span, point: Option<&[u8]>) -> &[(&'a [u8], i64)] {
        let first = self.rows.partition_point(|(row, _)| **row < *span.from);
        let end = self.earliest.partition_point(|row| point.is_none() || self.starts.get(*row) <= point);
        &self.rows[first..end.max(first)]
    }
}
