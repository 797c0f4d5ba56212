//! Random histories of a [`freshet_state::State`], compared with ordinary collections.

mod history;
mod model;
mod spilling;
