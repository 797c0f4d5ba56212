//! Records which call in an expression failed for a row, and on which values.
//!
//! Many failures are never reported, because a `CASE` or a filter discards them. So a site only refers to the batch,
//! and no text is formatted until an error is shown.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use freshet_plan::{Expr, Type};
use freshet_rows::value_at;

use crate::text::literal;

/// The call that failed, and the row of its batch. All sites compare as equal, so that they have no effect on comparing
/// errors.
#[derive(Clone, Debug)]
pub struct Site(Option<(Arc<FailedCall>, usize)>);

/// One call's evaluation over a batch in which some rows failed.
#[derive(Debug)]
pub(crate) struct FailedCall {
    pub expression: Arc<Expr>,
    /// The arguments that are not constant.
    pub arguments: Vec<(ArrayRef, Type)>,
    /// Those arguments as text, if the error was caught and raised again.
    pub printed: Option<String>,
}

impl Site {
    /// The site of an error that did not come from evaluating a call.
    pub const UNKNOWN: Site = Site(None);

    pub(crate) fn new(call: Arc<FailedCall>, row: usize) -> Site {
        Site(Some((call, row)))
    }

    /// The site of an error that was caught and raised again.
    pub(crate) fn described(expression: Expr, values: &str) -> Site {
        let printed = (!values.is_empty()).then(|| values.to_owned());
        Site::new(Arc::new(FailedCall { expression: Arc::new(expression), arguments: Vec::new(), printed }), 0)
    }

    /// The innermost call that failed, over the columns of the batch that was evaluated.
    pub fn expression(&self) -> Option<&Arc<Expr>> {
        self.0.as_ref().map(|(call, _)| &call.expression)
    }

    /// That call's arguments as SQL literals, without the constant ones.
    pub fn values(&self) -> Vec<String> {
        let Some((call, row)) = &self.0 else { return Vec::new() };
        call.arguments
            .iter()
            .map(|(array, ty)| literal(&value_at(array, *row), *ty))
            .chain(call.printed.clone())
            .collect()
    }
}

impl PartialEq for Site {
    fn eq(&self, _: &Site) -> bool {
        true
    }
}

impl Eq for Site {}

impl PartialOrd for Site {
    fn partial_cmp(&self, other: &Site) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Site {
    fn cmp(&self, _: &Site) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Site {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
