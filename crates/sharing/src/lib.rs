//! Folds the plans of all views into one [`Graph`], so that common work is done once.
//!
//! Views pass through these modules in turn:
//! 1. `normalize` rewrites each plan, by itself, over `sources`: relations named by a fingerprint of their contents.
//! 2. `demand` decides which lookups go to a `kernel`, and which rows and columns each join must keep to serve all its
//!    readers. `shared_rankings` decides which aggregates are kept as one.
//! 3. `draft` turns the sources into a `circuit` of nodes, with filters and pre-aggregations on its edges.
//! 4. `update` gives each node the id of an older one with the same contents, or has it built on `scaffolding`.
//! 5. `circuit` fuses the edges that leave one node into one operator, which shares predicates and groupings.
//!
//! Sharing never changes an answer, nor whether a view fails: only step 1 moves an expression that can fail, and where
//! it does so it takes no account of other views. A join that
//! outgrows the workers stops the views that want its rows, and [`narrowing`] keeps it going for the others.

mod circuit;
mod crowds;
mod demand;
mod draft;
mod explain;
mod kernel;
pub mod narrowing;
mod normalize;
mod placements;
mod pools;
mod predicates;
mod resume;
mod scaffolding;
mod shared_rankings;
mod sources;
mod teams;
mod update;

use freshet_plan::{Catalog, Graph, NodeId, Plan, Stream};

pub use circuit::views_needing;
pub use explain::{Describe, explain, explain_with};
pub use pools::{Unplannable, update_teams};
pub use resume::{Resumable, lacks_kept, source_behind_reader};
pub use teams::{
    Organizer, Regrouping, TEAMS_FROM_WORKERS, adopt_forks, goes_by_arrival, has_caught_up, move_views,
    unadopted_forks, views_served_by,
};
pub use update::{can_merge_stores, update, update_resuming};

/// The graph of one query by itself, and the stream of its result. Tables and views stay leaves, for the caller to feed.
pub fn lower(plan: &Plan) -> (Graph, Stream) {
    let catalog = Catalog::default();
    let mut sources = sources::Sources::default();
    let result = normalize::query(&mut sources, &catalog, plan);
    let draft = draft::draft(&sources, &demand::shapes(&sources), [result]);
    let id = |contents| NodeId(draft.get_index_of(&contents).expect("a node of the draft") as u32);
    let circuit = draft.iter().map(|(contents, part)| (id(*contents), part.renamed(id))).collect();
    let graph = circuit::fuse(&circuit, &mut NodeId(draft.len() as u32), &mut Default::default());
    (graph, Stream { node: id(result), output: 0 })
}
