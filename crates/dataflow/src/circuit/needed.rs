//! Which of a checkpoint's state a team needs.
//!
//! A new team begins on a few workers from its parent's whole checkpoint, which would not fit on them. So a worker skips
//! the state of other teams' nodes as it loads. It skips only what the generation's first epoch would drop.

use foldhash::HashSet;
use freshet_plan::{NodeId, TeamCatalog};
use freshet_protocol::results::Source;
use freshet_protocol::{CatalogVersion, ViewId};

use super::{keeps_table, stored_node};

/// The default needs everything.
#[derive(Default)]
pub struct NeededState {
    /// Those of the graph's nodes that are needed, if that is known.
    graph: Option<HashSet<NodeId>>,
    /// The views and tables that are not. Any other state outside the graph is needed, such as a sink's backlog.
    foreign_relations: HashSet<NodeId>,
}

impl NeededState {
    /// For a checkpoint with this catalog, and this [`freshet_protocol::engine::Layout::built`].
    pub fn at(catalog: &TeamCatalog, built: CatalogVersion) -> NeededState {
        // A worker may have let go of the backfill's graph. No team is split off during a backfill.
        if catalog.build.as_ref().is_some_and(|build| build.version > built) {
            return NeededState::default();
        }
        let tables = catalog.ignored.iter().copied().filter(|table| !keeps_table(catalog, *table)).map(Source::Table);
        // A sink holds on to the rows of the view that it has followed, wherever that view is now.
        let views = catalog.elsewhere.iter().copied().filter(|_| catalog.sinks.by_name.is_empty()).map(Source::View);
        let graph = Some(catalog.graph.nodes.keys().copied().collect());
        NeededState { graph, foreign_relations: tables.chain(views).map(stored_node).collect() }
    }

    pub fn includes(&self, node: NodeId) -> bool {
        if node < stored_node(Source::View(ViewId(0))) {
            self.graph.as_ref().is_none_or(|nodes| nodes.contains(&node))
        } else {
            !self.foreign_relations.contains(&node)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_plan::Relation;
    use freshet_protocol::engine::Layout;
    use freshet_protocol::results::{OnError, Reply};
    use freshet_protocol::step::Step;
    use freshet_protocol::work::Work;
    use freshet_protocol::{Epoch, Rank, VNODES, Vnode};
    use freshet_state::Key;

    use super::*;
    use crate::lane::Lane;
    use crate::local::Local;

    fn lane_of(catalog: &TeamCatalog) -> Lane {
        let (mut lane, owners) = (Lane::new(u64::MAX), vec![Rank(0); VNODES].into());
        lane.restart(Layout { members: 1, owners, built: catalog.version, ..Layout::default() }, (0, 1), &[]);
        lane.set_catalog(Arc::new(catalog.clone()));
        lane
    }

    #[test]
    fn a_team_neither_loads_nor_runs_what_only_its_parent_has() {
        let mut cluster = Local::new(1, 0);
        let sql = "CREATE TABLE a (k INT PRIMARY KEY); CREATE MATERIALIZED VIEW of_a AS SELECT max(k) FROM a;
                   CREATE TABLE b (k INT PRIMARY KEY); CREATE MATERIALIZED VIEW of_b AS SELECT max(k) FROM b";
        cluster.alter(|catalog| freshet_sql::define_or_stage(catalog, &freshet_sql::parse(sql).unwrap())).unwrap();
        let parent = cluster.catalog().clone();
        let (Some(Relation::Table(b)), Some(Relation::View(of_b))) = (parent.find("b"), parent.find("of_b")) else {
            unreachable!()
        };
        let (_, own_nodes) = crate::circuit::select::nodes(&parent, parent.version, &[of_b].into());
        let mut child = TeamCatalog { ignored: [b].into(), elsewhere: [of_b].into(), ..parent.clone() };
        child.graph.nodes.retain(|node, _| own_nodes.contains(node));
        child.views.remove(&of_b);
        let running = |catalog: &TeamCatalog| {
            let mut lane = lane_of(catalog);
            lane.begin(&Work { epoch: Epoch(1), built: catalog.version, ..Work::default() }, Step::first_of(Epoch(1)))
                .unwrap();
            lane.circuit.vertices.iter().map(|vertex| vertex.node).collect::<HashSet<_>>()
        };

        let (mut saving, mut loading, vnode) = (lane_of(&parent), lane_of(&child), Vnode(7));
        for node in running(&parent) {
            saving.state.tables(node, Epoch(1)).map(0).put(Key::new(vnode, b"key"), b"value");
        }
        let (_, section) = saving.save(Epoch(0).into(), Epoch(1).into(), &[vnode]).remove(0);
        loading
            .load(
                &[&freshet_protocol::engine::Load {
                    vnode,
                    fresh: true,
                    sections: vec![section],
                    prepared: Default::default(),
                }],
                1,
            )
            .unwrap();
        let loaded: HashSet<_> = loading.state.footprints().map(|(node, _)| node).collect();
        assert_eq!(loaded, running(&child));
        assert!(loaded.len() + 2 < running(&parent).len(), "a table, a view and some operators are left out");
        let refusal = crate::answer::refusal(&mut [loading], Source::Table(b), Epoch(1), OnError::Refuse);
        assert_eq!(refusal, Some(Reply::TooOld), "a table that it lacks must not look empty");
    }
}
