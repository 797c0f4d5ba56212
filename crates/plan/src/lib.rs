//! Queries as plain data, after binding and before execution.
//!
//! The crate `sql` turns each view's SQL into a [`Plan`]. The multi-query optimizer merges all plans into one [`Graph`]
//! of physical operators. The [`Catalog`] holds both, and is what gateways and workers read from the store. Nothing
//! here evaluates anything, and nothing depends on Arrow.

mod catalog;
mod constraints;
mod coverage;
mod depth;
mod encoding;
mod event_time;
mod expr;
mod frontier;
mod functions;
mod graph;
pub mod kernel;
mod netting;
mod op;
mod placement;
mod plans;
mod policy;
mod pools;
mod requests;
mod schema;
mod sink;
mod source;
pub mod star;
mod teams;
mod token;
mod types;
mod visit;
mod zone;

pub use catalog::*;
pub use constraints::*;
pub use coverage::Coverage;
pub use event_time::*;
pub use expr::*;
pub use frontier::{Clock, Frontier};
pub use functions::*;
pub use graph::*;
pub use netting::*;
pub use op::*;
pub use placement::{Lanes, Placement, Width};
pub use plans::*;
pub use policy::*;
pub use pools::*;
pub use requests::*;
pub use schema::*;
pub use sink::*;
pub use source::*;
pub use teams::*;
pub use token::*;
pub use types::*;
pub use zone::ZoneName;
