//! Random histories of a [`freshet_state::State`], compared with ordinary collections.

mod bags;
mod history;
mod model;
mod spilling;
