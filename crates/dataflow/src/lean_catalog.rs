//! The catalog as a worker holds it. No budget counts its memory, so it goes without the large parts that nothing computes from:
//! the views' own plans and texts, and the graph of a backfill that has ended. Those are most of it.

use std::sync::Arc;

use bytes::Bytes;
use freshet_plan::Catalog;
use freshet_plan::{Graph, TeamCatalog};
use freshet_protocol::engine::Halt;
use freshet_protocol::{CatalogVersion, TeamId};

#[derive(Default)]
pub struct LeanCatalog {
    encoded: Bytes,
    /// The last [`freshet_protocol::work::Work::built`].
    built: CatalogVersion,
    pub decoded: Arc<TeamCatalog>,
}

impl LeanCatalog {
    /// Each generation begins with a catalog, mostly the same one. That is not held twice.
    pub fn set(&mut self, encoded: Bytes, team: &TeamId) -> Result<(), Halt> {
        if encoded.is_empty() || encoded != self.encoded {
            self.decoded = decode(&encoded, team, self.built)?;
            self.encoded = encoded;
        }
        Ok(())
    }

    /// Lets go of the backfill's graph if that has ended, or brings it back if a recovery has undone its end. Says whether it
    /// did either.
    pub fn follow(&mut self, built: CatalogVersion, team: &TeamId) -> Result<bool, Halt> {
        let is_running = |built| self.decoded.build.as_ref().is_some_and(|build| build.version > built);
        let has_changed = is_running(built) != is_running(self.built);
        if has_changed && !is_running(built) {
            Arc::make_mut(&mut self.decoded).build.iter_mut().for_each(|build| build.graph = Graph::default());
        } else if has_changed {
            self.decoded = decode(&self.encoded, team, built)?;
        }
        self.built = built;
        Ok(has_changed)
    }
}

fn decode(encoded: &[u8], team: &TeamId, built: CatalogVersion) -> Result<Arc<TeamCatalog>, Halt> {
    let mut catalog =
        Catalog::decode_for(encoded, team).map_err(|error| Halt::Malformed(format!("the catalog: {error}")))?;
    if let Some(build) = catalog.build.as_mut().filter(|build| build.version <= built) {
        build.graph = Graph::default();
    }
    Ok(Arc::new(catalog))
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Build, NodeId};
    use freshet_protocol::DEFAULT_TEAM;

    use super::*;

    #[test]
    fn small_worker_falls_behind_for_no_graph_of_an_ended_backfill() {
        let graph = Graph { next: NodeId(9), ..Graph::default() };
        let build = Build { version: CatalogVersion(2), graph: graph.clone(), seeds: Vec::new() };
        let encoded = Bytes::from(TeamCatalog { build: Some(build), ..TeamCatalog::default() }.into_cluster().encode());
        let mut catalog = LeanCatalog::default();
        // A recovery goes back to before the end of the backfill.
        for (built, has_changed, is_kept) in [(1, false, true), (2, true, false), (2, false, false), (1, true, true)] {
            catalog.set(encoded.clone(), &DEFAULT_TEAM).unwrap();
            let earlier = Arc::clone(&catalog.decoded);
            assert_eq!(catalog.follow(CatalogVersion(built), &DEFAULT_TEAM).unwrap(), has_changed);
            catalog.set(encoded.clone(), &DEFAULT_TEAM).unwrap();
            assert_eq!(Arc::ptr_eq(&earlier, &catalog.decoded), !has_changed);
            assert_eq!(catalog.decoded.build.as_ref().unwrap().graph == graph, is_kept);
        }
    }
}
