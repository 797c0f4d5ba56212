//! Accepts connections, serves their requests, and hands those that subscribe to the delivery threads.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use freshet_limits::{BackgroundRuntime, Budget};
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use super::arrival::{Arrivals, Timed};
use super::head_limit::{HeadLimit, Signals};
use super::stream::{Takeover, encode_head};
use crate::listener::{HANDSHAKE_MAX, Listener, Place};
use crate::{Error, Gateway, Options, StartError};

/// For a request's head, and between two requests.
const IDLE_MAX: Duration = Duration::from_secs(75);
/// Closing a socket with unread bytes resets it, and the client may lose our reply. So we first read on for a while.
const LINGER: Duration = Duration::from_secs(5);
/// The most that a connection buffers, and so the longest head. A URL may take half of it.
const BUFFER_BYTES_MAX: usize = 128 << 10;
/// For each so many bytes of `--memory`, one connection with a large buffer is kept alive. Others are closed after their reply.
const MEMORY_PER_LARGE_BUFFER: usize = 2 << 20;
/// One connection in this many is never a subscriber's, so that ingestion and the status outlive a crowd.
const RESERVED_SHARE: usize = 32;

pub struct Server {
    listener: Listener,
    /// Dropping it drops all subscribers, who resume on another gateway.
    threads: BackgroundRuntime,
    front: Arc<Front>,
}

/// What every connection needs.
struct Front {
    routes: Router,
    tls: Option<TlsAcceptor>,
    subscribers: Arc<Semaphore>,
    /// For long heads.
    text_memory: Budget,
    /// A permit for each connection that may be kept alive although its buffer has grown.
    large_buffers: Arc<Semaphore>,
    delivery_threads: Handle,
    stopping: CancellationToken,
}

/// They need I/O of their own, because a subscription may read a catalog from the store over a new connection.
fn start_delivery_threads(count: usize) -> std::io::Result<BackgroundRuntime> {
    BackgroundRuntime::build(Builder::new_multi_thread().worker_threads(count).thread_name("delivery").enable_all())
}

impl Server {
    pub fn new(gateway: Gateway, listener: Listener, options: &Options) -> Result<Server, StartError> {
        let threads = start_delivery_threads(options.delivery_threads.get()).map_err(StartError::Threads)?;
        let front = Front {
            text_memory: gateway.memory.text.clone(),
            large_buffers: Semaphore::new(options.memory_bytes / MEMORY_PER_LARGE_BUFFER).into(),
            routes: super::routes(gateway, options),
            tls: options.tls.clone().map(TlsAcceptor::from),
            subscribers: Semaphore::new(options.connections_max - options.connections_max.div_ceil(RESERVED_SHARE))
                .into(),
            delivery_threads: threads.handle().clone(),
            stopping: CancellationToken::new(),
        };
        Ok(Server { listener, threads, front: front.into() })
    }

    /// After `shutdown`, requests that are under way get `grace` to finish.
    pub async fn run(mut self, shutdown: impl Future, grace: Duration) {
        let (tasks, mut shutdown) = (TaskTracker::new(), pin!(shutdown));
        loop {
            tokio::select! {
                biased;
                _ = &mut shutdown => break,
                (socket, client, place) = self.listener.accept() => tasks.spawn(self.front.clone().greet(socket, client, place)),
            };
        }
        drop((self.listener, self.threads));
        self.front.stopping.cancel();
        tasks.close();
        timeout(grace, tasks.wait()).await.ok();
    }
}

impl Front {
    /// Whether a connection may keep its large buffer. If so, it has a `permit` from now on.
    fn may_keep(&self, permit: &OnceLock<OwnedSemaphorePermit>) -> bool {
        permit.get().is_some()
            || self.large_buffers.clone().try_acquire_owned().is_ok_and(|new| permit.set(new).is_ok())
    }

    async fn greet(self: Arc<Self>, socket: TcpStream, client: IpAddr, place: Place) {
        let socket = Timed::new(socket);
        let arrivals = socket.arrivals.clone();
        let Some(tls) = &self.tls else { return self.serve(socket, arrivals, client, place).await };
        place.begin_handshake();
        let handshake = place.evicted.run_until_cancelled(tls.accept(socket)).boxed();
        if let Ok(Some(Ok(socket))) = timeout(HANDSHAKE_MAX, handshake).await {
            place.end_handshake();
            arrivals.expect_request();
            self.serve(Box::new(socket), arrivals, client, place).await;
        }
    }

    async fn serve<S>(self: Arc<Self>, socket: S, arrivals: Arrivals, client: IpAddr, place: Place)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (hand_over, mut handed) = mpsc::channel(1);
        let place = Arc::new(place);
        let (signals, large_buffer) = (Arc::new(Signals::default()), Arc::new(OnceLock::new()));
        let socket = HeadLimit::new(socket, signals.clone(), self.text_memory.claim());
        let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
            signals.is_handling.store(true, Relaxed);
            place.set_idle(false);
            let needs_grant = request.uri().path().starts_with("/v1/") || request.uri().path() == "/metrics";
            request.extensions_mut().insert(client);
            request.extensions_mut().insert(arrivals.current());
            let (response, hand_over) = (self.routes.clone().oneshot(request), hand_over.clone());
            let (front, signals, large_buffer) = (self.clone(), signals.clone(), large_buffer.clone());
            let (arrivals, place) = (arrivals.clone(), place.clone());
            let respond = async move {
                let Ok(mut response) = response.await;
                signals.is_handling.store(false, Relaxed);
                arrivals.expect_request();
                let Some(stream) = response.extensions().get().and_then(Takeover::take) else {
                    place.set_idle(true);
                    signals.has_granted_reply.store(needs_grant && response.status() == StatusCode::OK, Relaxed);
                    if signals.has_large_buffer.load(Relaxed) && !front.may_keep(&large_buffer) {
                        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    return response;
                };
                let Ok(seat) = front.subscribers.clone().try_acquire_owned() else {
                    place.set_idle(true);
                    let full = Error::unavailable("this gateway has all the subscribers that it can hold");
                    return stream.refuse(&response, full);
                };
                hand_over.try_send((stream, encode_head(&response.into_parts().0), seat)).ok();
                std::future::pending().await
            };
            respond.map(Ok::<_, Infallible>).boxed()
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(BUFFER_BYTES_MAX);
        let mut connection = http.serve_connection(TokioIo::new(socket), service);
        let mut stopping = pin!(self.stopping.cancelled().fuse());
        let mut evicted = pin!(place.evicted.cancelled().fuse());
        let taken = loop {
            tokio::select! {
                biased;
                _ = poll_fn(|cx| connection.poll_without_shutdown(cx)) => break None,
                taken = handed.recv() => break taken,
                () = &mut stopping => std::pin::Pin::new(&mut connection).graceful_shutdown(),
                // A reply may still be under way. A stranger's is not waited for, since he need not read it.
                () = &mut evicted => match signals.has_granted_reply.load(Relaxed) || signals.is_handling.load(Relaxed) {
                    true => std::pin::Pin::new(&mut connection).graceful_shutdown(),
                    false => return,
                },
            }
        };
        let mut socket = connection.into_parts().io.into_inner().socket;
        match taken {
            None if self.stopping.is_cancelled() => {}
            None => _ = place.evicted.run_until_cancelled(close(socket)).await,
            Some((mut stream, head, seat)) => {
                let place = place.clone();
                self.delivery_threads.spawn(async move {
                    if stream.run(&mut socket, head).await.is_ok() {
                        Box::pin(close(socket)).await;
                    }
                    drop((place, seat));
                });
            }
        }
    }
}

async fn close(mut socket: impl AsyncRead + AsyncWrite + Unpin) {
    let drain = async {
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    timeout(LINGER, drain).await.ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_thread_can_connect_to_the_store() {
        let (threads, store) =
            (start_delivery_threads(1).unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let connecting = threads.spawn(TcpStream::connect(store.local_addr().unwrap()));
        threads.block_on(connecting).expect("it does not panic").unwrap();
    }
}
