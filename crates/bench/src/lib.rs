//! `freshet bench`: loads a cluster through its public interface, measures it, and checks its answers.
//!
//! [`set_up`] creates a workload's tables and views. [`drive`] plays one shard's producers and subscribers, and returns
//! a [`Record`] of what happened and when. [`Report::judge`] turns the records of all shards into freshness, cost and a
//! verdict, without the cluster.
//!
//! A workload is either built in and generated, or a folder with anybody's schema, views and Parquet files.
//!
//! - **Freshness** runs from when an event was *due* until a subscriber holds its epoch, over all pairs of events and
//!   subscribers. An event that was refused or never delivered counts as late.
//! - **Cost** is events per CPU-second, summed over the cluster's processes.
//! - A run with a wrong row or a late row has no score.

mod drive;
mod folder;
mod freshness;
mod meter;
mod nexmark;
mod options;
mod pace;
mod producers;
mod record;
mod report;
mod schedule;
mod skimmer;
mod source;
mod subscribers;
mod text;
mod verify;
mod workload;

pub use drive::{drive, set_up};
pub use options::{Options, Rate, Shard};
pub use record::{Mark, Record};
pub use report::Report;
pub use verify::Checks;
