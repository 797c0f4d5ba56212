//! `EXPLAIN [ANALYZE] MATERIALIZED VIEW`: a view's part of the shared dataflow, and what its operators have done.

use std::collections::BTreeMap;

use freshet_bounds::StateBounds;
use freshet_plan::{Catalog, NodeId};
use freshet_protocol::results::{OperatorProfile, Question, Reply};
use freshet_protocol::{Epoch, ViewId};

use crate::Gateway;

impl Gateway {
    /// If the view is in several teams, the figures are those of the first.
    pub(super) async fn analyze_view(&self, catalog: &Catalog, view: ViewId, epoch: Epoch) -> String {
        let team = catalog.serving_replicas(view).into_iter().map(|replica| replica.team).take(1);
        let mut profiles: BTreeMap<NodeId, OperatorProfile> = BTreeMap::new();
        for answer in self.uplink.among(team).ask(Question::Profile { epoch }).await.answers {
            let Reply::Profile(shares) = answer.reply else { continue };
            for share in &shares {
                profiles.entry(NodeId(share.node)).or_default().add(share);
            }
        }
        explain_view(catalog, view, &profiles)
    }
}

/// The view's operators, and then what bounds their state.
pub(super) fn explain_view(catalog: &Catalog, view: ViewId, profiles: &BTreeMap<NodeId, OperatorProfile>) -> String {
    let team = catalog.as_computed(view);
    let state = StateBounds::new(&team, &team.graph).of(view).map(|state| state.to_string());
    freshet_sharing::explain_with(&team, view, freshet_sql::describe_operator, profiles) + &state.unwrap_or_default()
}
