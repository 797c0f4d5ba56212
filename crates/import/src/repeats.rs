//! A ledger refers to a catalog for each recent statement, and those have most of their views and nodes in common. Each of these
//! is converted only once, since the cluster is down meanwhile. That is right because none is reshaped by what surrounds it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use freshet_plan::{Catalog, Node, NodeId, View};
use freshet_protocol::{ViewId, version};
use serde::Serialize;
use {freshet_format2 as format2, freshet_format3 as format3, freshet_format4 as format4};

use crate::{ImportError, convert, from_format_2, from_format_3};

/// The parts of all catalogs that have been reshaped so far.
#[derive(Default)]
pub struct Repeats {
    views: HashMap<Encoded, View>,
    nodes: HashMap<Encoded, Arc<Node>>,
}

/// A part as the earlier format has it.
type Encoded = Vec<u8>;
type Parts<Id> = Vec<(Id, Encoded)>;

impl Repeats {
    /// As [`from_format_2::reshape_catalog`].
    pub fn reshape_format_2(&mut self, mut old: format2::catalog::Catalog) -> Result<Catalog, ImportError> {
        let views = set_aside(&self.views, &mut old.views, |id| ViewId(id.0));
        let others = old.pools.dataflows.iter_mut().map(|(pool, it)| (&**pool, &mut it.graph));
        let graphs = BTreeMap::from_iter(others.chain([(format3::common::DEFAULT_POOL, &mut old.graph)]));
        let nodes = graphs.into_values().map(|it| set_aside(&self.nodes, &mut it.nodes, |id| NodeId(id.0))).collect();
        Ok(self.fill(from_format_2::reshape_catalog(&old)?, views, nodes))
    }

    /// As [`from_format_3::reshape_catalog`].
    pub fn reshape_format_3(&mut self, mut old: format3::catalog::Catalog) -> Result<Catalog, ImportError> {
        let views = set_aside(&self.views, &mut old.views, |id| ViewId(id.0));
        let plans = old.plans.by_team.values_mut();
        let nodes = plans.map(|it| set_aside(&self.nodes, &mut it.graph.nodes, |id| NodeId(id.0))).collect();
        Ok(self.fill(from_format_3::reshape_catalog(&old)?, views, nodes))
    }

    /// As [`convert::reshape_catalog`].
    pub fn reshape_format_4(&mut self, mut old: format4::catalog::Catalog) -> Result<Catalog, ImportError> {
        let views = set_aside(&self.views, &mut old.views, |id| ViewId(id.0));
        let plans = old.plans.by_team.values_mut();
        let nodes = plans.map(|it| set_aside(&self.nodes, &mut it.graph.nodes, |id| NodeId(id.0))).collect();
        Ok(self.fill(convert::reshape_catalog(&old)?, views, nodes))
    }

    /// `nodes` are in the order of their teams' names.
    fn fill(&mut self, mut catalog: Catalog, views: Parts<ViewId>, nodes: Vec<Parts<NodeId>>) -> Catalog {
        put_back(&mut self.views, &mut catalog.views, views);
        assert_eq!(catalog.plans.by_team.len(), nodes.len());
        for (plan, nodes) in catalog.plans.by_team.values_mut().zip(nodes) {
            put_back(&mut self.nodes, &mut plan.graph.nodes, nodes);
        }
        catalog
    }
}

/// Lists all parts, and removes those that are known.
fn set_aside<OldId: Ord, Id, New>(
    known: &HashMap<Encoded, New>,
    old: &mut BTreeMap<OldId, impl Serialize>,
    new_id: impl Fn(&OldId) -> Id,
) -> Parts<Id> {
    let mut parts = Vec::new();
    old.retain(|id, part| {
        let encoded = version::encode(part);
        let is_new = !known.contains_key(&encoded);
        parts.push((new_id(id), encoded));
        is_new
    });
    parts
}

/// Adds the parts that were set aside, and learns the others.
fn put_back<Id: Ord, New: Clone>(known: &mut HashMap<Encoded, New>, new: &mut BTreeMap<Id, New>, parts: Parts<Id>) {
    for (id, encoded) in parts {
        let part = known.entry(encoded).or_insert_with(|| new[&id].clone());
        new.entry(id).or_insert_with(|| part.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::samples;

    #[test]
    fn upgrade_converts_every_recent_catalog_anew() {
        let mut repeats = Repeats::default();
        for mut old in samples::<format4::catalog::Catalog>(100) {
            let whole = convert::reshape_catalog(&old).unwrap().encode();
            (0..2).for_each(|_| assert!(repeats.reshape_format_4(old.clone()).unwrap().encode() == whole));
            set_aside(&repeats.views, &mut old.views, |id| id.0);
            assert!(old.views.is_empty(), "no view is converted again");
        }
        assert!(!repeats.views.is_empty() && !repeats.nodes.is_empty());

        let mut repeats = Repeats::default();
        for old in samples::<format3::catalog::Catalog>(100) {
            let whole = from_format_3::reshape_catalog(&old).unwrap().encode();
            (0..2).for_each(|_| assert!(repeats.reshape_format_3(old.clone()).unwrap().encode() == whole));
        }

        let mut repeats = Repeats::default();
        for old in samples::<format2::catalog::Catalog>(100) {
            let whole = from_format_2::reshape_catalog(&old).unwrap().encode();
            (0..2).for_each(|_| assert!(repeats.reshape_format_2(old.clone()).unwrap().encode() == whole));
        }
        assert!(!repeats.views.is_empty() && !repeats.nodes.is_empty());
    }
}
