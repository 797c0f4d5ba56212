//! What coordinators, workers and gateways have in common: a store, a name and an address.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use freshet_net::Listener;
use freshet_protocol::Address;
use freshet_store::Store;
use tokio::net::TcpListener;

/// The listen backlog. All workers connect to a new leader at once, and one that finds the backlog full tries again
/// only a second later. The kernel may allow less.
const CONNECTING_MAX: i32 = 16 * 1024;

#[derive(clap::Args)]
pub struct NodeFlags {
    /// The cluster's directory, or s3://bucket/prefix. An empty one becomes a new cluster
    #[arg(long)]
    pub store: String,
    /// Unique among the running nodes. A node that restarts should keep it
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub name: String,
    /// The address to listen on. For a gateway, it is that of the HTTP API
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// The address that other nodes dial [default: --listen, with this host's name in place of 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where a worker keeps the state that does not fit in memory, and a coordinator notes where the log ends. It may be
    /// lost or stale at any time, and nodes may share it [default: freshet, in the user's cache directory]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
}

/// See [`NodeFlags::cache_root`].
pub fn cache_root(given: Option<PathBuf>) -> PathBuf {
    given.unwrap_or_else(|| {
        let usual = dirs::cache_dir().map(|caches| caches.join("freshet"));
        let is_usable = |root: &PathBuf| std::fs::create_dir_all(root).and(tempfile::tempfile_in(root)).is_ok();
        let user = rustix::process::getuid().as_raw();
        usual.filter(is_usable).unwrap_or_else(|| std::env::temp_dir().join(format!("freshet-cache-{user}")))
    })
}

impl NodeFlags {
    /// `--cache`, or else the first of the usual places that can be written to.
    ///
    /// Finding it can wait for a hung disk, so call the result on a thread of its own.
    pub fn cache_root(&self) -> impl FnOnce() -> PathBuf + use<> {
        let given = self.cache.clone();
        || cache_root(given)
    }

    pub async fn bind(&self) -> Result<TcpListener> {
        let bound = TcpListener::bind(&self.listen).await.and_then(|listener| {
            socket2::SockRef::from(&listener).listen(CONNECTING_MAX)?;
            Ok(listener)
        });
        bound.with_context(|| {
            format!("can't listen on {}; --listen needs a free HOST:PORT of this machine", self.listen)
        })
    }

    /// Binds the listener and opens the store, for a node that others connect to. Also returns the address to
    /// advertise.
    pub async fn join(&self) -> Result<(Store, Listener, Address)> {
        let listener = self.bind().await?;
        let bound = listener.local_addr()?;
        let address = match &self.advertise {
            Some(address) => address.clone(),
            None if bound.ip().is_unspecified() => {
                format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), bound.port())
            }
            None => bound.to_string(),
        };
        let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        ensure!(has_port, "--advertise must be HOST:PORT, not {address}");
        let store = Store::open(&self.store).await?;
        let listener = Listener::new(listener, store.secret());
        Ok((store, listener, address.into()))
    }
}
