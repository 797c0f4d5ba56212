//! Workloads written by hand, as analysts and their tools write queries. Random queries find wrong answers; these find
//! what is refused though people expect it, and what is right but ruinous to maintain.

mod answers;
mod costs;
mod script;

pub use answers::compare;
pub use costs::{Scale, measure};
pub use script::Workload;
