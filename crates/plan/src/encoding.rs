//! The stored form of a catalog.
//!
//! Every worker decodes each new version while results wait. Nine tenths of a large catalog are the views' queries and other
//! teams' plans, which a worker does not need. So those are stored as sections that it can pass over.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_protocol::version::{self, Unreadable};
use freshet_protocol::{TeamId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Op, Plan, TeamCatalog};

#[derive(Default, Serialize, Deserialize)]
struct StoredCatalog {
    /// Without what the sections have.
    rest: Catalog,
    /// The encoded [`Queries`].
    queries: Bytes,
    /// Each is an encoded [`crate::TeamPlan`].
    plans: BTreeMap<TeamId, Bytes>,
}

/// Each view's SQL, and its own plan if it is materialized.
type Queries = BTreeMap<ViewId, (String, Option<Arc<Plan>>)>;

impl Catalog {
    /// The catalog in its stored form, which begins with the version of the format.
    pub fn encode(&self) -> Vec<u8> {
        let (mut rest, mut queries) = (self.clone(), Queries::new());
        let no_plan = Arc::new(Plan { op: Op::Values(Vec::new()), inputs: Vec::new(), types: Vec::new() });
        for (id, view) in &mut rest.views {
            let plan = view.materialized.as_mut().map(|it| std::mem::replace(&mut it.plan, Arc::clone(&no_plan)));
            queries.insert(*id, (std::mem::take(&mut view.sql), plan));
        }
        let plans = std::mem::take(&mut rest.plans.by_team).into_iter();
        let plans = plans.map(|(team, plan)| (team, version::encode(&plan).into())).collect();
        version::encode(&StoredCatalog { rest, queries: version::encode(&queries).into(), plans })
    }

    /// Reads a stored catalog. An empty slice stands for the empty catalog.
    pub fn decode(bytes: &[u8]) -> Result<Catalog, Unreadable> {
        if bytes.is_empty() {
            return Ok(Catalog::default());
        }
        let StoredCatalog { mut rest, queries, plans } = version::decode(bytes)?;
        for (id, (sql, plan)) in version::decode::<Queries>(&queries)? {
            rest.views.entry(id).and_modify(|view| {
                view.sql = sql;
                view.materialized.iter_mut().zip(plan).for_each(|(materialized, plan)| materialized.plan = plan);
            });
        }
        for (team, plan) in plans {
            rest.plans.by_team.insert(team, version::decode(&plan)?);
        }
        Ok(rest)
    }

    /// Reads what one team computes from. Its views have neither their SQL nor their own plans.
    pub fn decode_for(bytes: &[u8], team: &TeamId) -> Result<TeamCatalog, Unreadable> {
        let StoredCatalog { mut rest, plans, .. } =
            if bytes.is_empty() { StoredCatalog::default() } else { version::decode(bytes)? };
        if let Some((team, plan)) = plans.get_key_value(&rest.pools.teams.planned_as(team)) {
            rest.plans.by_team.insert(team.clone(), version::decode(plan)?);
        }
        Ok(rest.into_team(team))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catalog_of_another_version_is_refused_although_it_would_decode() {
        let bytes = postcard::to_stdvec(&(version::FORMAT + 1, StoredCatalog::default())).unwrap();
        assert_eq!(Catalog::decode(&bytes), Err(Unreadable::OtherFormat(version::FORMAT + 1)));
    }
}
