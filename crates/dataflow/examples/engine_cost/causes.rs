//! What each kind of operator spends on each cause of work: the passing of time, each keyed table's changes, and new facts.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Graph, NodeId, Table};
use freshet_protocol::results::OperatorProfile;

pub const TIME: &str = "time";
pub const FACTS: &str = "facts";

/// The cause that a table's events count as.
pub fn of(table: &Table) -> &str {
    if table.key.is_some() { &table.name } else { FACTS }
}

#[derive(Default)]
pub struct Causes {
    /// Each operator's microseconds when they were last noted.
    totals: BTreeMap<NodeId, u64>,
    /// By cause and kind of operator.
    micros: BTreeMap<String, BTreeMap<&'static str, u64>>,
}

impl Causes {
    /// Puts the time since the last call down to this cause, if there is one.
    pub fn note(&mut self, cause: Option<&str>, profiles: &BTreeMap<NodeId, OperatorProfile>, graph: &Graph) {
        for (node, profile) in profiles {
            let micros = profile.cpu_micros - self.totals.insert(*node, profile.cpu_micros).unwrap_or_default();
            if let Some(cause) = cause.filter(|_| micros > 0) {
                let kind = graph.nodes.get(node).map_or("Relation", |node| node.task.kind());
                *self.micros.entry(cause.into()).or_default().entry(kind).or_default() += micros;
            }
        }
    }

    pub fn print(&self, events: u64) {
        let kinds: BTreeSet<&str> = self.micros.values().flat_map(BTreeMap::keys).copied().collect();
        println!("us an event {}      all", String::from_iter(self.micros.keys().map(|cause| format!("{cause:>9.8}"))));
        for kind in kinds.into_iter().map(Some).chain([None]) {
            let is_counted = |other: &str| kind.is_none_or(|kind| kind == other);
            let sum = |of: &BTreeMap<&str, u64>| of.iter().filter(|it| is_counted(it.0)).map(|it| it.1).sum::<u64>();
            let sums = Vec::from_iter(self.micros.values().map(sum));
            let cell = |micros: u64| format!("{:9.2}", micros as f64 / events as f64);
            let cells = String::from_iter(sums.iter().copied().chain([sums.iter().sum()]).map(cell));
            println!("{:12}{cells}", kind.unwrap_or("all"));
        }
    }
}
