//! The cluster's users. They record all that they send and see, and leave most of the judging for later.

mod admin;
mod backup;
mod poisoner;
mod producer;
mod reader;

pub use admin::{administer, audit, cancel_stopped_replan, explode, occupy_second_pool};
pub use backup::back_up;
pub use poisoner::poison;
pub use producer::{probe, produce};
pub use reader::read;
