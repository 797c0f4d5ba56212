//! `freshet gateway`: the node that clients talk to.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use freshet_gateway::{JwtOptions, MEMORY_BYTES_MIN, Options};
use freshet_net::Network;
use freshet_store::Store;
use rustix::process::{Resource, getrlimit};

use crate::node::NodeFlags;
use crate::process::stop_requested;

/// How many open files are reserved for the store and for connections to a thousand workers. Clients get the rest.
const FILES_RESERVED: u64 = 1_200;

#[derive(clap::Args)]
pub struct Flags {
    #[command(flatten)]
    node: NodeFlags,
    /// The address for PostgreSQL clients
    #[arg(long, value_name = "HOST:PORT")]
    pg_listen: Option<String>,
    /// An administrator's token, best given in the environment. Every request then needs it, or one from `freshet token`
    #[arg(long, value_parser = crate::gateways::credential)]
    token: Option<String>,
    #[command(flatten)]
    jwt: JwtFlags,
    /// Let in anybody who can reach the address, although it is not on loopback
    #[arg(long)]
    insecure: bool,
    /// Speak TLS to clients, with this certificate chain in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Let web pages of these origins use the gateway, such as https://board.example.com, or * for any
    #[arg(long, value_delimiter = ',', value_name = "ORIGINS")]
    allow_origin: Vec<String>,
    /// A folder with a file for each password or key that a source or a sink names
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// The most clients at once [default: as many as the limit on open files allows]
    #[arg(long)]
    max_connections: Option<NonZeroUsize>,
    /// The most memory for batches, results and statements, at least 256MiB [default: half of the machine's memory]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// How long one statement may compute. Waiting for the cluster or for the client does not count
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    statement_timeout: Duration,
    /// Divide a pool into teams from this many workers on. It is for tests and measurements. Give it to every gateway
    #[arg(long, hide = true, default_value_t = freshet_gateway::TEAMS_FROM_WORKERS as u32, value_parser = clap::value_parser!(u32).range(1..))]
    teams_from: u32,
    /// Threads that write to subscribers. One serves about 15,000
    #[arg(long, default_value = "2")]
    threads: NonZeroUsize,
    /// Messages a second to all subscribers, evenly spaced. Thousands of them get merged deltas, at most 400 ms apart.
    /// More is fresher, and costs more CPU
    #[arg(long, default_value = "30000", value_name = "COUNT")]
    message_rate: NonZeroU32,
    /// Where `freshet demo` listens for the console's buttons
    #[arg(long, hide = true)]
    demo_socket: Option<PathBuf>,
}

/// Which JWTs a gateway accepts.
#[derive(clap::Args)]
pub struct JwtFlags {
    /// Accept JWTs that are signed with a key of this JWKS. Their claim `role` names the token whose rights they get
    #[arg(long, value_name = "FILE_OR_URL", requires = "jwt_audience")]
    jwt_keys: Option<String>,
    /// Accept only JWTs with this `iss`
    #[arg(long, value_name = "ISSUER", requires = "jwt_keys", value_parser = crate::gateways::credential)]
    jwt_issuer: Option<String>,
    /// Accept only JWTs with this `aud`. It is required, since the same keys may sign the JWTs of other applications
    #[arg(long, value_name = "AUDIENCE", requires = "jwt_keys", value_parser = crate::gateways::credential)]
    jwt_audience: Option<String>,
    /// The claim that has the role or a list of roles, such as `roles` or `realm_access.roles`
    #[arg(long, value_name = "CLAIM", default_value = "role")]
    jwt_role_claim: String,
}

pub async fn run(flags: Flags) -> Result<()> {
    // A parser's refusal would print the token.
    let fits_header = flags.token.as_ref().is_none_or(|token| !token.contains(char::is_control));
    anyhow::ensure!(
        fits_header,
        "the token has a line break or another control character, so no request could carry it"
    );
    let mut stop = Box::pin(stop_requested()?);
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::from(u32::MAX));
    let machine = freshet_net::machine_memory() as usize / 2;
    let mut memory_bytes = flags.memory.map_or(machine, |size| size.as_u64() as usize);
    // This is not an error, because FRESHET_MEMORY is also meant for the workers of `freshet up`, which can do with
    // less.
    if memory_bytes < MEMORY_BYTES_MIN {
        tracing::warn!("a gateway needs {} of memory, and takes that", ByteSize(MEMORY_BYTES_MIN as u64));
        memory_bytes = MEMORY_BYTES_MIN;
    }
    // The parts of the budget are seldom all in use at once. So reaching half of it already means that large buffers
    // are being allocated and freed.
    crate::allocator::become_frugal_gateway_at(memory_bytes as u64 / 2)?;
    let options = Options {
        clock: freshet_net::Clock::System,
        name: flags.node.name.into(),
        listen: address("--listen", &flags.node.listen)?,
        pg_listen: flags.pg_listen.map(|given| address("--pg-listen", &given)).transpose()?,
        token: flags.token,
        jwt: flags.jwt.jwt_keys.zip(flags.jwt.jwt_audience).map(|(keys, audience)| JwtOptions {
            keys,
            issuer: flags.jwt.jwt_issuer,
            role_claim: flags.jwt.jwt_role_claim,
            audience,
        }),
        insecure: flags.insecure,
        tls: flags
            .tls_cert
            .zip(flags.tls_key)
            .map(|(chain, key)| freshet_gateway::load_tls(&chain, &key))
            .transpose()?,
        allowed_origins: flags.allow_origin,
        secrets: flags.secrets,
        connections_max: flags.max_connections.map_or((files - FILES_RESERVED.min(files / 2)) as usize, Into::into),
        memory_bytes,
        statement_timeout: flags.statement_timeout,
        teams_from_workers: flags.teams_from as usize,
        delivery_threads: flags.threads,
        message_rate: flags.message_rate,
        demo: flags.demo_socket,
    };
    let join = async {
        let store = Store::open(&flags.node.store).await?;
        anyhow::Ok((Network::tcp(None, store.secret()), store))
    };
    let (network, store) = tokio::select! {
        () = &mut stop => return Ok(()),
        joined = join => joined?,
    };
    Ok(freshet_serve::serve(options, store, network, stop).await?)
}

fn address(flag: &str, given: &str) -> Result<SocketAddr> {
    let found = given.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    found.with_context(|| format!("{flag} needs HOST:PORT, not {given}"))
}
