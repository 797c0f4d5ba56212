//! Finds the facts that enter or leave sliding windows when their dimension's one row changes.

use freshet_plan::star::{Readers, Watch};
use freshet_plan::{Type, Value};
use freshet_rows::{Batch, Codec, Rows};
use freshet_scalar::Program;

use super::dimension::edits;
use crate::change::Change;
use crate::layout::above;

/// The bounds of all windows over one time and one dimension.
pub struct Bounds {
    bounds: Vec<(Program, Readers)>,
    /// Encodes the dimension's row.
    values: Codec,
    /// Encodes a bound as the facts' time is encoded.
    order: Codec,
}

/// The facts whose encoded rows are at least `from` and less than `before`, and the readers that they concern.
pub struct Span {
    pub from: Vec<u8>,
    pub before: Option<Vec<u8>>,
    pub readers: Readers,
}

impl Bounds {
    pub fn new(values: &[Type], watches: &[Watch], order: Codec) -> Self {
        let bounds = watches.iter().map(|watch| (Program::compile(&watch.expr), watch.readers)).collect();
        Self { bounds, values: Codec::rows(values), order }
    }

    pub fn encode(&self, dimension: &Batch) -> Rows {
        self.values.encode(&dimension.columns, dimension.len())
    }

    /// The facts that any bound passes in an epoch with these changes of the dimension. The spans don't overlap, since a
    /// fact must be replayed only once.
    pub fn passed(&self, changes: Vec<Change>) -> Vec<Span> {
        let Some((_, versions)) = edits(changes).pop() else { return Vec::new() };
        let nulls = self.values.encode_values(&vec![Value::Null; self.values.fields().len()]);
        let values = self.values.decode([versions.old, versions.new].map(|version| version.unwrap_or(&nulls)));
        let mut spans = Vec::new();
        for (program, readers) in &self.bounds {
            let (bounds, failures) = program.evaluate(&values, 2);
            let encoded = self.order.encode(std::slice::from_ref(&bounds), 2);
            let (old, new, readers) = (encoded.get(0), encoded.get(1), *readers);
            if old == new && failures.is_empty() {
                continue;
            }
            // A bound that is NULL or fails says nothing of which facts are affected.
            spans.push(match bounds.null_count() {
                0 => Span { from: old.min(new).to_vec(), before: above(old.max(new)), readers },
                _ => Span { from: Vec::new(), before: None, readers },
            });
        }
        disjoint(&spans)
    }
}

/// Cuts spans wherever one of them begins or ends. A piece concerns the readers of all spans that cover it.
fn disjoint(spans: &[Span]) -> Vec<Span> {
    let mut cuts: Vec<&Vec<u8>> = spans.iter().flat_map(|span| span.before.iter().chain([&span.from])).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let mut pieces = Vec::new();
    for (at, from) in cuts.iter().copied().enumerate() {
        let covering =
            spans.iter().filter(|span| span.from <= *from && span.before.as_ref().is_none_or(|end| from < end));
        let readers = Readers(covering.fold(0, |all, span| all | span.readers.0));
        if !readers.is_empty() {
            pieces.push(Span { from: from.clone(), before: cuts.get(at + 1).map(|cut| cut.to_vec()), readers });
        }
    }
    pieces
}
