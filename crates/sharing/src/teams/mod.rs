//! Divides each pool's views among teams. See [`freshet_protocol::team`].
//!
//! A split and a merge are both moves: the old team serves a view until the new one has caught up. Neither backfills.
//! A team that is split off starts from the first team's checkpoint with a part of its graph. A team that takes a view
//! over copies it from a [loan](freshet_protocol::kept::Kept::lent_until) of the other's checkpoint.

mod facts;
mod forks;
mod organizer;
mod placing;

pub use forks::{adopt_forks, goes_by_arrival, has_caught_up, unadopted_forks, views_served_by};
pub(crate) use forks::{may_skip, owed_to_sinks};
pub use organizer::{Organizer, Regrouping, TEAMS_FROM_WORKERS};
pub use placing::move_views;
pub(crate) use placing::{Loans, place_views};
