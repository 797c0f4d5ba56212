//! A column's watermark is the value that its [frontier](freshet_plan::Frontier) has in an epoch.
//!
//! One may be absent in any epoch, and a node that is being built has none, since it sees old rows.

use freshet_bounds::rises_with;
use freshet_plan::Expr;

/// For each input and each of its columns. An aggregate has one list, for the columns of its groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watermarks(pub Vec<Vec<Option<i64>>>);

impl Watermarks {
    pub fn column(&self, input: usize, column: usize) -> Option<i64> {
        *self.0.get(input)?.get(column)?
    }
}

/// The watermark of a time that is computed from one input's columns, if it never falls as they rise.
pub fn watermark_of(expr: &Expr, input: usize, watermarks: &Watermarks) -> Option<i64> {
    let watermark = watermarks.column(input, rises_with(expr)?)?;
    freshet_scalar::least_from(expr, watermark)
}
