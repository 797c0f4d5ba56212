//! The errors that one stage raises on one worker, and the records that take them to [`HOME`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_operators::{Errors, Outbox};
use freshet_plan::{Expr, NodeId};
use freshet_scalar::{Code, Error};

use super::names::failed_expression;
use super::{Kind, Origin, Tally, cut};
use crate::circuit::Circuit;
use crate::ledger::{HOME, encode};

/// Of an expression's text in a message.
pub(super) const EXPRESSION_BYTES_MAX: usize = 200;

/// Errors that differ at most in their values.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    origin: Origin,
    /// The input that a sending half was reading.
    input: Option<usize>,
    code: Code,
    call: Option<Arc<Expr>>,
}

/// Its size is bounded by the expressions in the graph, however many rows fail.
#[derive(Default)]
pub struct Raised {
    tallies: BTreeMap<Place, Tally>,
    of_batches: BTreeSet<Origin>,
}

impl Raised {
    /// Whether there is nothing to send.
    pub fn is_empty(&self) -> bool {
        self.tallies.is_empty()
    }

    /// Where a node reports its errors. A sending half names the input that it is reading.
    pub fn by(&mut self, node: NodeId, input: Option<usize>) -> impl Errors {
        RaisedBy { raised: self, node, input }
    }

    /// Where [`Error::OF_BATCH`] was raised, whatever its count.
    pub fn of_batches(&self) -> impl Iterator<Item = Origin> {
        self.of_batches.iter().copied()
    }

    /// The net count of each origin's errors.
    pub fn counts(&self) -> BTreeMap<Origin, i128> {
        let mut counts = BTreeMap::new();
        self.tallies.iter().for_each(|(place, tally)| *counts.entry(place.origin).or_default() += tally.count);
        counts
    }

    /// Sends a record for each kind of error that has not cancelled.
    pub fn send(self, circuit: &Circuit, outbox: &mut Outbox) {
        for (Place { origin, input, code, call }, tally) in self.tallies.iter().filter(|(_, tally)| !tally.is_empty()) {
            let expression = failed_expression(&circuit.catalog, circuit.graph(), *origin, *input, call.as_deref());
            let expression = expression.map(|expression| cut(&expression, EXPRESSION_BYTES_MAX));
            outbox.send(HOME, &[&encode(&(origin, Kind { code: code.name().into(), expression }, tally))]);
        }
    }
}

struct RaisedBy<'a> {
    raised: &'a mut Raised,
    node: NodeId,
    input: Option<usize>,
}

impl Errors for RaisedBy<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        let origin = (self.node, output);
        if *error == Error::OF_BATCH {
            self.raised.of_batches.insert(origin);
            return;
        }
        let place = Place { origin, input: self.input, code: error.code, call: error.site.expression().cloned() };
        self.raised.tallies.entry(place).or_default().add(error, count);
    }
}
