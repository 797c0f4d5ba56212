//! `freshet backup`, `freshet restore` and `freshet set-time`. They work on stores alone, and talk to no node.

use std::path::PathBuf;

use anyhow::Result;
use freshet_coordinator::{Copied, Rewound};
use freshet_net::Clock;
use indicatif::HumanBytes;

use crate::node::cache_root;
use crate::process::print;

#[derive(clap::Args)]
pub struct BackupFlags {
    /// The cluster's directory, or s3://bucket/prefix. The cluster may be running
    #[arg(long)]
    store: String,
    /// An empty directory or prefix, or an earlier backup of this cluster, to which only what is new is copied
    #[arg(long, value_name = "STORE")]
    to: String,
    /// The --cache of a coordinator on this machine, which shows if the store has lost the end of its log [default: freshet,
    /// in the user's cache directory]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RestoreFlags {
    /// A backup, or a store that was copied by hand
    #[arg(long, value_name = "STORE")]
    from: String,
    /// An empty directory or prefix, which becomes the store of a new cluster
    #[arg(long)]
    store: String,
    /// Keep this table or view of an earlier version as it is, although the import has said that it could give wrong rows
    #[arg(long, value_name = "NAME")]
    accept: Vec<String>,
}

#[derive(clap::Args)]
pub struct SetTimeFlags {
    /// The store of the cluster whose time is ahead. All its nodes must be stopped, and it is left as it is
    #[arg(long, value_name = "STORE")]
    from: String,
    /// An empty directory or prefix, which becomes the store of a new cluster
    #[arg(long)]
    store: String,
}

pub async fn back_up(BackupFlags { store, to, cache }: BackupFlags) -> Result<()> {
    let cache_folder = |cluster| cache_root(cache).join(freshet_worker::cache_folder_name(cluster));
    let Copied { public_epoch: epoch, objects, bytes, damaged, .. } =
        freshet_coordinator::back_up(&store, &to, cache_folder).await?;
    if damaged > 0 {
        print(format_args!("{damaged} objects of the earlier backup were damaged, and the backup is now sound again"))?;
    }
    print(format_args!("backed up epoch {epoch} to {to}: {objects} new objects, {}", HumanBytes(bytes)))
}

pub async fn restore(RestoreFlags { from, store, accept }: RestoreFlags) -> Result<()> {
    let Copied { public_epoch: epoch, objects, bytes, .. } =
        freshet_import::restore(&from, &store, &accept, Clock::System.now()).await?;
    print(format_args!("restored epoch {epoch} to {store}: {objects} objects, {}", HumanBytes(bytes)))
}

pub async fn set_time(SetTimeFlags { from, store }: SetTimeFlags) -> Result<()> {
    let Rewound { copied: Copied { public_epoch: epoch, .. }, by, has_stopped_views } =
        freshet_coordinator::set_time(&from, &store, Clock::System.now()).await?;
    print(format_args!("set the time back by {} s: {store} has every batch up to epoch {epoch}", by.as_secs()))?;
    let views = if has_stopped_views { "the stopped views that `freshet status` names, and " } else { "" };
    print(format_args!("start the nodes on it, and then resume {views}any sinks"))
}
