//! Runs a gateway: one [`Gateway`], with its two front ends, its sources and its sinks around it.

use std::time::Duration;

use freshet_gateway::{Connections, Gateway, Listener, Options, StartError, http};
use freshet_net::Network;
use freshet_store::Store;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join};
use tokio_util::task::AbortOnDropHandle;

/// After a request to stop, how long requests in flight have to finish. An acknowledgement takes far less.
const GRACE: Duration = Duration::from_secs(3);

/// Runs a gateway until `shutdown` resolves.
pub async fn serve(
    options: Options,
    store: Store,
    network: Network,
    shutdown: impl Future + Send,
) -> Result<(), StartError> {
    boxed(options, store, network, shutdown.map(drop).boxed()).await
}

/// Boxing the future has it compiled in this crate, beside the others, and not in each program that awaits it.
#[inline(never)]
fn boxed(
    options: Options,
    store: Store,
    network: Network,
    shutdown: BoxFuture<'_, ()>,
) -> BoxFuture<'_, Result<(), StartError>> {
    run(options, store, network, shutdown).boxed()
}

async fn run(options: Options, store: Store, network: Network, shutdown: BoxFuture<'_, ()>) -> Result<(), StartError> {
    let exposed = [options.listen].into_iter().chain(options.pg_listen).find(|address| !address.ip().is_loopback());
    if let Some(address) = exposed.filter(|_| options.token.is_none() && !options.insecure) {
        return Err(StartError::OpenDoor(address));
    }
    let (gateway, background) = Gateway::new(&options, store, network);
    let connections = Connections::new(options.connections_max, options.memory_bytes);
    let listen = |address| Listener::bind(address, connections.clone());
    let pg = options
        .pg_listen
        .map(listen)
        .transpose()?
        .map(|listener| freshet_pgwire::Server::new(gateway.clone(), listener, &options));
    // A task of its own, so that accepting connections never delays a source.
    let sources = AbortOnDropHandle::new(tokio::spawn(freshet_sources::run(gateway.clone(), options.secrets.clone())));
    let sinks = freshet_sinks::start(gateway.clone(), options.secrets.clone()).map_err(StartError::Threads)?;
    let http = http::Server::new(gateway, listen(options.listen)?, &options)?;
    tracing::info!(address = %options.listen, "listening");
    if exposed.is_some() && options.tls.is_none() {
        tracing::warn!("rows and tokens cross the network in the clear; give --tls-cert and --tls-key, or use a proxy");
    }

    let shutdown = shutdown.shared();
    let pg = OptionFuture::from(pg.map(|pg| pg.run(shutdown.clone(), GRACE)));
    tokio::select! {
        _ = join(http.run(shutdown, GRACE), pg) => Ok(()),
        () = background => unreachable!("it runs for as long as the gateway is held"),
        ended = sinks => panic!("the sinks have ended: {ended:?}"),
        ended = sources => panic!("the sources have ended: {ended:?}"),
    }
}
