//! Which views are in error at each epoch.
//!
//! An error is a row with a signed count, so retracting its cause cancels it. Every worker sends its errors to [`HOME`],
//! where an epoch's last stage adds them up. A view is in error while any node that it depends on has a positive sum.
//!
//! - The sums belong to nodes and not to views, like all other state. So a view that comes to share a node shares its
//!   errors, and a replan keeps or rebuilds them with the node.
//! - A fused filter or pre-aggregation is a new node in each catalog version. Its errors are counted for its readers.
//! - Only the sum decides. The offending values are kept in a [`Sampler`], whose size hardly grows with their number.
//! - A view's rows are kept up all the while, without the rows that fail, so it is right as soon as the sums are zero.

mod names;
mod raised;
mod sampler;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};

use freshet_operators::Record;
use freshet_plan::{Graph, NodeId, Op, Stream, Task};
use freshet_protocol::ViewId;
use freshet_protocol::results::ViewError;
use freshet_protocol::step::Remaining;
use freshet_scalar::Error;
use freshet_state::{Key, Map};
use serde::{Deserialize, Serialize};

pub use self::raised::Raised;
use self::sampler::Sampler;
pub use self::timeline::Timelines;
use crate::circuit::Circuit;
use crate::lane::Stop;
use crate::ledger::{HOME, decode, encode};

/// Of an error's own message, and of its values. Every cell of a sampler is as long as both together.
const TEXT_BYTES_MAX: usize = 128;

/// A node, and one of its outputs or all.
pub type Origin = (NodeId, Option<u32>);

/// What errors that differ only in their values have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kind {
    /// PostgreSQL's name for the condition.
    pub code: String,
    expression: Option<String>,
}

/// What one failed row shows of the data.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Example {
    /// As PostgreSQL words it.
    pub message: String,
    values: String,
}

/// One of the errors that a view is in.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cause {
    pub kind: Kind,
    /// It is missing in the rare case that the sampler finds none.
    pub example: Option<Example>,
}

impl From<Cause> for ViewError {
    fn from(Cause { kind: Kind { code, expression }, example }: Cause) -> ViewError {
        let Some(Example { mut message, values }) = example else {
            return ViewError { code, message: String::new(), expression }.without_value();
        };
        let quotes_its_value = message.contains('"');
        if let Some(expression) = &expression {
            message += &format!(", in {expression}");
        }
        if !values.is_empty() && !quotes_its_value {
            message += &format!(", for {values}");
        }
        ViewError { code, message, expression }
    }
}

/// What a view would say of this error in an expression over columns of these names.
pub fn describe_error(error: &Error, names: &[String]) -> ViewError {
    let name = |column: usize| names.get(column).cloned().unwrap_or_default();
    let expression = error.site.expression().map(|call| freshet_scalar::text::expression(call, &name));
    let expression = expression.map(|expression| cut(&expression, raised::EXPRESSION_BYTES_MAX));
    Cause { kind: Kind { code: error.code.name().into(), expression }, example: Some(Example::of(error)) }.into()
}

impl Example {
    fn of(error: &Error) -> Example {
        let values = cut(&error.site.values().join(" and "), TEXT_BYTES_MAX);
        Example { message: cut(&error.message, TEXT_BYTES_MAX), values }
    }
}

/// The net count of some errors of one kind, and enough to find an example.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    count: i128,
    examples: Sampler,
}

impl Tally {
    fn add(&mut self, error: &Error, count: i64) {
        self.count += i128::from(count);
        self.examples.add(&encode(&Example::of(error)), count);
    }

    fn merge(&mut self, other: &Tally) {
        self.count += other.count;
        self.examples.merge(&other.examples);
    }

    fn is_empty(&self) -> bool {
        self.count == 0 && self.examples.is_empty()
    }
}

/// The errors of one origin. A replan may change how a row's error is named, so one kind can cancel another.
type Tallies = BTreeMap<Kind, Tally>;

/// For each origin whose errors do not cancel: the cause that it shows, and then its [`Tallies`].
pub struct Sums<'a>(pub Map<'a>);

impl Sums<'_> {
    /// Adds a step's records. Returns whether any origin's cause has changed.
    pub fn add(&mut self, circuit: &Circuit, records: &[Record], remaining: Remaining) -> Result<bool, Stop> {
        let mut raised = BTreeMap::<Origin, Tallies>::new();
        for record in records {
            let (origin, kind, tally): (Origin, Kind, Tally) = postcard::from_bytes(record.bytes)
                .map_err(|error| Stop::Malformed(format!("an error record: {error}")))?;
            if !circuit.graph().nodes.contains_key(&origin.0) {
                return Err(Stop::Malformed(format!("an error of unknown {:?}", origin.0)));
            }
            raised.entry(origin).or_default().entry(kind).or_default().merge(&tally);
        }
        let mut has_changed = false;
        for (origin, changes) in &raised {
            for owner in owners(circuit, *origin) {
                has_changed |= self.add_to(owner, changes, remaining);
            }
        }
        Ok(has_changed)
    }

    fn add_to(&mut self, origin: Origin, changes: &Tallies, remaining: Remaining) -> bool {
        let key = encode(&origin);
        let key = Key::new(HOME, &key);
        let (before, mut tallies): (Option<Cause>, Tallies) = self.0.get(key).map(decode).unwrap_or_default();
        for (kind, change) in changes {
            tallies.entry(kind.clone()).or_default().merge(change);
        }
        tallies.retain(|_, tally| !tally.is_empty());
        let total: i128 = tallies.values().map(|tally| tally.count).sum();
        let cause = cause_of(&tallies).filter(|_| total > 0);
        // An operator that has stopped halfway may have retracted an error that it has yet to raise.
        if tallies.is_empty() || total == 0 && remaining == Remaining::Nothing {
            self.0.remove(key);
        } else {
            self.0.put(key, &encode(&(&cause, tallies)));
        }
        cause != before
    }

    /// Gives each node that has a `successor` here the errors that it had in another checkpoint.
    pub fn copy(&mut self, former: &Sums, successor: impl Fn(NodeId) -> Option<NodeId>) {
        former.0.for_each(HOME, |origin, sums| {
            let (node, output): Origin = decode(origin);
            if let Some(node) = successor(node) {
                self.0.put(Key::new(HOME, &encode(&(node, output))), sums);
            }
        });
    }

    /// Forgets the errors of the nodes that no longer run.
    pub fn retain_running(&mut self, circuit: &Circuit) {
        let origins = self.0.scan(HOME).map(|(origin, _)| decode::<Origin>(origin));
        let gone: BTreeSet<_> = origins.filter(|(node, _)| !circuit.runs(*node)).collect();
        for origin in gone {
            self.0.remove(Key::new(HOME, &encode(&origin)));
        }
    }

    /// The views that are in error, each with the least of the causes that it depends on.
    pub fn causes_by_view(&self, circuit: &Circuit) -> BTreeMap<ViewId, Cause> {
        let own = self.0.scan(HOME).filter_map(|(origin, sums)| Some((decode(origin), decode::<Option<Cause>>(sums)?)));
        let own: BTreeMap<Origin, Cause> = own.collect();
        let (mut of_nodes, mut of_views) = (BTreeMap::<NodeId, &Cause>::new(), BTreeMap::<ViewId, &Cause>::new());
        for id in circuit.order.iter().filter(|_| !own.is_empty()) {
            let node = &circuit.graph().nodes[id];
            let of_input =
                |input: &Stream| [of_nodes.get(&input.node).copied(), own.get(&(input.node, Some(input.output)))];
            let of_view = if let Task::Op(Op::View(view)) = node.task { of_views.get(&view).copied() } else { None };
            let causes = node.dependencies().flat_map(of_input).chain([own.get(&(*id, None)), of_view]);
            if let Some(cause) = causes.flatten().min() {
                of_nodes.insert(*id, cause);
                if let Task::Sink(view) = node.task {
                    of_views.insert(view, cause);
                }
            }
        }
        of_views.into_iter().map(|(view, cause)| (view, cause.clone())).collect()
    }
}

/// The least kind that has errors, with an example that still fails.
fn cause_of(tallies: &Tallies) -> Option<Cause> {
    let (kind, _) = tallies.iter().find(|(_, tally)| tally.count > 0)?;
    // An example may have been retracted under another spelling of its expression. So it must also be in the sum of all
    // kinds with its code.
    let (mut alike, mut all) = (tallies.iter().filter(|(other, _)| other.code == kind.code), Sampler::default());
    alike.clone().for_each(|(_, tally)| all.merge(&tally.examples));
    let found = alike.find_map(|(kind, tally)| Some((kind, tally.examples.sample_among(&all)?)));
    let (kind, example) = found.map_or((kind, None), |(kind, example)| (kind, Some(decode(&example))));
    Some(Cause { kind: kind.clone(), example })
}

/// The origins under which these errors are kept: their own, or those of a fused node's readers, once for each input.
fn owners(circuit: &Circuit, (node, output): Origin) -> Vec<Origin> {
    if !is_fused(circuit.graph(), node) {
        return vec![(node, output)];
    }
    let (first, last) = output.map_or((0, u32::MAX), |output| (output, output));
    let readers = circuit.readers().range(Stream { node, output: first }..=Stream { node, output: last });
    readers.flat_map(|(_, readers)| readers).flat_map(|reader| owners(circuit, (*reader, None))).collect()
}

fn is_fused(graph: &Graph, node: NodeId) -> bool {
    matches!(graph.nodes[&node].task, Task::Select(_) | Task::Partials(_))
}

/// The text, or its beginning and an ellipsis.
fn cut(text: &str, bytes_max: usize) -> String {
    if text.len() <= bytes_max { text.into() } else { format!("{}...", &text[..text.floor_char_boundary(bytes_max)]) }
}

#[cfg(test)]
mod tests {
    use freshet_scalar::Code;

    use super::*;

    #[test]
    fn error_shows_stale_value_under_no_two_spellings() {
        let mut tallies = Tallies::new();
        for (expression, value, count) in [("a", "x", 1), ("b", "x", -1), ("b", "y", 1), ("b", "z", 1)] {
            let kind = Kind { code: "invalid".into(), expression: Some(expression.into()) };
            tallies.entry(kind).or_default().add(&Code::NotSupported.error(value), count);
        }
        assert_ne!(cause_of(&tallies).unwrap().example.unwrap().message, "x");
    }
}
