//! `freshet upgrade`: imports the store of an earlier version, after which there is no way back to that version.

use std::path::PathBuf;

use anyhow::Result;
use freshet_import::Upgrade;
use freshet_protocol::version::FORMAT;

use crate::node::cache_root;
use crate::process::print;

#[derive(clap::Args)]
pub struct Flags {
    /// The cluster's directory, or s3://bucket/prefix
    #[arg(long)]
    store: String,
    /// The --cache of a coordinator on this machine, which shows if the store is an older copy [default: freshet, in the
    /// user's cache directory]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// Keep this table or view of an earlier version as it is, although the import has said that it could give wrong rows
    #[arg(long, value_name = "NAME")]
    accept: Vec<String>,
}

pub async fn run(Flags { store, cache, accept }: Flags) -> Result<()> {
    let cache_folder = |cluster| cache_root(cache).join(freshet_worker::cache_folder_name(cluster));
    let Some(mut upgrade) = Upgrade::prepare(&store, &accept, cache_folder).await? else {
        return print(format_args!("the store is in format {FORMAT} already"));
    };
    while upgrade.write_next().await? {}
    print(format_args!("the store is now in format {FORMAT}"))
}
