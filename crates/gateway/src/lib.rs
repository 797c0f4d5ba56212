//! The front door: ingest, SQL, subscriptions and status.
//!
//! A gateway holds nothing that matters: any request may go to any gateway, and one that dies loses only connections.
//! [`Gateway`] does the work and knows no protocol; [`http`] and the crate `pgwire` are the ways in.

mod access;
mod copies;
mod error;
pub mod http;
mod ingest;
mod late;
mod limits;
mod listener;
mod live;
mod metrics;
mod rest;
pub mod sinks;
mod slices;
pub mod sources;
mod sql;
mod status;
mod stops;
mod tls;
mod turns;
mod worker_access;

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::Delivery;
use freshet_net::{Clock, Network};
use freshet_protocol::Name;
use freshet_store::Store;
use freshet_uplink::Uplink;
use tokio::sync::watch;

pub use access::{Grant, JwtOptions};
pub use copies::views_awaiting_copies;
pub use error::{Error, KeyViolation, Kind, Result};
pub use freshet_sharing::TEAMS_FROM_WORKERS;
pub use ingest::{Acknowledgement, Admission, Destination, FUTURE_MAX, encode_keys, hash_key, pack};
pub use late::{EventTimes, Present};
pub use limits::{Cores, MEMORY_BYTES_MIN, Memory, hold_text};
pub use listener::{Connections, Listener, Place};
pub use live::LiveSql;
pub use sql::{CopyIn, Outcome, Planner, Rows, Session, counters_after_restore};
pub use status::Status;
pub use tls::load_tls;

#[derive(Clone)]
pub struct Options {
    pub name: Name,
    pub listen: SocketAddr,
    /// For PostgreSQL clients.
    pub pg_listen: Option<SocketAddr>,
    /// An administrator's token. With one, every request must carry it or one that was made with it.
    pub token: Option<String>,
    /// Which JWTs are accepted in place of tokens, if any are.
    pub jwt: Option<JwtOptions>,
    /// Serve other machines although there is no token.
    pub insecure: bool,
    pub tls: Option<Arc<tokio_rustls::rustls::ServerConfig>>,
    /// Of the web pages that may use this gateway, besides its own. `*` is any.
    pub allowed_origins: Vec<String>,
    /// A folder with a file for each secret that a table's options may name.
    pub secrets: Option<PathBuf>,
    /// Clients of all kinds. Each is an open file.
    pub connections_max: usize,
    /// Covers all that grows with the data or the requests. At least [`MEMORY_BYTES_MIN`].
    pub memory_bytes: usize,
    /// How long one statement may compute. Waiting for the cluster, for a core or for its client does not count.
    pub statement_timeout: Duration,
    /// A pool with at least so many workers is divided into teams. Only tests and measurements change it.
    pub teams_from_workers: usize,
    /// The threads that write to subscribers. They are apart from all others, so a crowd can't slow ingestion.
    pub delivery_threads: NonZeroUsize,
    /// Messages a second to all subscribers. Beyond it, each holds more epochs.
    pub message_rate: NonZeroU32,
    /// The socket of the `freshet demo` that started this gateway, if one did.
    pub demo: Option<PathBuf>,
    /// This machine's.
    pub clock: Clock,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("other machines can reach {0}; give a --token, or --insecure to let anybody in")]
    OpenDoor(SocketAddr),
    #[error("can't listen on {0}: {1}")]
    Listen(SocketAddr, std::io::Error),
    #[error("can't use {0} for TLS, which needs a PEM certificate chain and its key: {1}")]
    Tls(std::path::PathBuf, String),
    #[error("can't start threads: {0}")]
    Threads(std::io::Error),
}

#[derive(Clone)]
pub struct Gateway(Arc<Parts>);

pub struct Parts {
    pub name: Name,
    pub uplink: Uplink,
    pub delivery: Delivery,
    access: access::Access,
    pub memory: Memory,
    /// For decoding batches, and nothing else.
    pub cores: Cores,
    turns: Arc<turns::Turns>,
    sql: sql::Limits,
    pub source_problems: sources::Problems,
    pub caught_up: sources::CaughtUp,
    followers: sources::Followers,
    pub sinks: sinks::Runners,
    /// Why there is no leader, if the store says.
    complaint: watch::Sender<Option<String>>,
    lags: metrics::Lags,
    teams_from_workers: usize,
}

impl Deref for Gateway {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Gateway {
    /// The future talks to the cluster. It must run for as long as the gateway is used.
    pub fn new(
        options: &Options,
        store: Store,
        network: Network,
    ) -> (Gateway, impl Future<Output = ()> + Send + use<>) {
        let name = options.name.clone();
        let (uplink, linking) = freshet_uplink::connect(name.clone(), store, network, options.clock);
        let memory = limits::Memory::divide(options.memory_bytes);
        uplink.limit_buffers(memory.ingest_buffer_bytes);
        let (delivery, delivering) =
            freshet_delivery::start(uplink.clone(), options.message_rate, memory.delivery.clone());
        let for_rights = delivery.clone();
        let access = access::Access::new(
            options.token.as_deref(),
            options.jwt.clone(),
            options.memory_bytes,
            uplink.clock().clone(),
            Arc::new(move || for_rights.catalogs().held()),
        );
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let parts = Parts {
            name,
            uplink,
            delivery,
            access,
            cores: limits::Cores::new(cores.max(2)),
            turns: Arc::default(),
            sql: sql::Limits::new((cores / 2).max(1), options.statement_timeout, &memory),
            memory,
            source_problems: Default::default(),
            caught_up: Default::default(),
            followers: Default::default(),
            sinks: Default::default(),
            complaint: Default::default(),
            lags: Default::default(),
            teams_from_workers: options.teams_from_workers,
        };
        let gateway = Gateway(parts.into());
        (gateway.clone(), async move {
            // Apart, so that waking a crowd of subscribers never delays an acknowledgement.
            let mut tasks = tokio::task::JoinSet::new();
            tasks.spawn(linking);
            tasks.spawn(delivering);
            tasks.spawn(gateway.clone().watch_revocations());
            tasks.spawn(gateway.clone().watch_jwt_keys());
            tasks.spawn(gateway.clone().sample_lag());
            tasks.spawn(gateway.clone().finish_moves());
            tasks.spawn(gateway.clone().organize_teams());
            tasks.spawn(gateway.clone().adopt_forks());
            tasks.spawn(gateway.clone().resume_stranded_views());
            tasks.spawn(gateway.clone().tend_plans());
            tasks.spawn(gateway.clone().rebuild_outdated_views());
            tasks.spawn(gateway.clone().tend_stored_indexes());
            tasks.spawn(gateway.clone().watch_swaps());
            tasks.spawn(gateway.clone().watch_policies());
            tasks.spawn(gateway.clone().watch_complaints());
            tasks.spawn(gateway.clone().watch_store());
            tasks.spawn(gateway.clone().consent_to_rest());
            tasks.spawn(gateway.clone().share_caught_up());
            tasks.spawn(gateway.share_problems());
            tasks.join_all().await;
        })
    }
}
