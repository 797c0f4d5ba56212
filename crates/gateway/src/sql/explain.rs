//! `EXPLAIN [ANALYZE] MATERIALIZED VIEW`: a view's part of the shared dataflow, and what its operators have done.

use std::collections::BTreeMap;

use freshet_bounds::StateBounds;
use freshet_plan::{Catalog, NodeId, TeamCatalog};
use freshet_protocol::results::{OperatorProfile, Question, Reply};
use freshet_protocol::{Epoch, ViewId};

use super::select::patiently;
use crate::{Gateway, Result};

impl Gateway {
    /// If the view is in several teams, the figures are those of the one that answers first.
    pub(super) async fn analyze_view(&self, catalog: &Catalog, view: ViewId, epoch: Epoch) -> Result<String> {
        let teams = self.uplink.among(catalog.serving_replicas(view).into_iter().map(|replica| replica.team));
        let (team, answers) = patiently("the view's workers", teams.ask_whoever(Question::Profile { epoch })).await?;
        let mut profiles: BTreeMap<NodeId, OperatorProfile> = BTreeMap::new();
        for answer in answers.answers {
            let Reply::Profile(shares) = answer.reply else { continue };
            for share in &shares {
                profiles.entry(NodeId(share.node)).or_default().add(share);
            }
        }
        Ok(explain_view(&catalog.clone().into_team(&team), view, &profiles))
    }
}

/// The view's operators, and then what bounds their state.
pub(super) fn explain_view(team: &TeamCatalog, view: ViewId, profiles: &BTreeMap<NodeId, OperatorProfile>) -> String {
    let state = StateBounds::new(team, &team.graph).of(view).map(|state| state.to_string());
    freshet_sharing::explain_with(team, view, freshet_sql::describe_operator, profiles) + &state.unwrap_or_default()
}
