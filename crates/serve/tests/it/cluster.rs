//! A coordinator, two workers and two gateways, over loopback and a store in memory.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use freshet_client::{Client, Epoch, Status};
use freshet_dataflow::{Dataflow, Pool};
use freshet_gateway::Options;
use freshet_net::{Clock, Network};
use freshet_protocol::Address;
use freshet_protocol::team::Replica;
use freshet_store::Store;
use freshet_worker::{ComputeThread, Speedometer};
use object_store::memory::InMemory;
use serde_json::Value;
use tokio::net::TcpListener;

const SECRET: [u8; 32] = [7; 32];
const MEMORY: u64 = 1 << 30;

/// How many scans the workers of all clusters have answered.
pub static SCANS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);

fn counted_job(job: &[u8], slices: Vec<(bytes::Bytes, freshet_protocol::work::Input)>) -> Option<bytes::Bytes> {
    freshet_scans::run_job(job, slices).inspect(|_| _ = SCANS.fetch_add(1, std::sync::atomic::Ordering::Relaxed))
}

pub struct Cluster {
    backend: Arc<InMemory>,
    pub gateways: Vec<SocketAddr>,
    pub http: reqwest::Client,
    pub coordinator: tokio::task::AbortHandle,
    /// Those of the default pool.
    pub workers: Vec<tokio::task::AbortHandle>,
}

impl Cluster {
    /// Returns once both gateways show what `ddl` has made and written.
    pub async fn start(ddl: &str) -> Cluster {
        Cluster::start_with_clock(ddl, Clock::System).await
    }

    /// `clock` is the coordinator's.
    pub async fn start_with_clock(ddl: &str, clock: Clock) -> Cluster {
        Cluster::start_adjusted(ddl, clock, |_| {}).await
    }

    pub async fn start_adjusted(
        ddl: &str,
        clock: Clock,
        adjust: impl FnOnce(&mut freshet_coordinator::Config),
    ) -> Cluster {
        let (network, address) = listen().await;
        let mut config = freshet_coordinator::Config::new("c".into(), address);
        // Tests share the machine, and none of these is about failure detection.
        (config.epoch_interval, config.failure_timeout) = (Duration::from_millis(20), Duration::from_secs(10));
        adjust(&mut config);
        let backend = Arc::new(InMemory::new());
        let store = Store::over(backend.clone(), rand::random());
        let coordinator =
            tokio::spawn(freshet_coordinator::run(config, store, network, clock, Store::usage, pending()));
        let mut cluster = Cluster {
            backend,
            coordinator: coordinator.abort_handle(),
            gateways: Vec::new(),
            workers: Vec::new(),
            http: reqwest::Client::new(),
        };
        for name in ["w1", "w2"] {
            let (network, address) = listen().await;
            let mut config = freshet_worker::Config::new(name.into(), address, 1, MEMORY);
            config.scanner = Some(freshet_worker::Scanner::new(1, counted_job).unwrap());
            let compute = compute();
            let worker = tokio::spawn(freshet_worker::run(config, cluster.store(), network, compute, pending()));
            cluster.workers.push(worker.abort_handle());
            cluster.add_gateway(|_| {}).await;
        }
        for gateway in 0..2 {
            while cluster.status(gateway).await.state != "healthy" {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        let made = cluster.sql(ddl).await;
        for gateway in 0..2 {
            while cluster.status(gateway).await.visible_epoch < made {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        }
        cluster
    }

    pub async fn add_standby(&self) {
        let (network, address) = listen().await;
        let mut config = freshet_coordinator::Config::new("standby".into(), address);
        config.failure_timeout = Duration::from_secs(10);
        tokio::spawn(freshet_coordinator::run(config, self.store(), network, Clock::System, Store::usage, pending()));
    }

    /// Adds a worker that the other nodes dial through a relay. Aborting the returned task cuts them off from it.
    pub async fn add_relayed_worker(&self, pool: &str) -> tokio::task::JoinHandle<()> {
        let ((network, address), relay) = (listen().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut config =
            freshet_worker::Config::new(pool.into(), relay.local_addr().unwrap().to_string().into(), 1, MEMORY);
        config.replica = Replica::first(pool);
        let compute = compute();
        tokio::spawn(freshet_worker::run(config, self.store(), network, compute, pending()));
        tokio::spawn(async move {
            let mut connections = tokio::task::JoinSet::new();
            while let Ok((mut caller, _)) = relay.accept().await {
                let mut worker = tokio::net::TcpStream::connect(&*address).await.unwrap();
                connections.spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut worker).await });
            }
        })
    }

    /// Gives its number.
    pub async fn add_gateway(&mut self, adjust: impl FnOnce(&mut Options)) -> usize {
        self.add_gateway_on(&tokio::runtime::Handle::current(), adjust).await
    }

    async fn add_gateway_on(&mut self, runtime: &tokio::runtime::Handle, adjust: impl FnOnce(&mut Options)) -> usize {
        let listen = freshet_launch::free_address().unwrap();
        let mut options = options(listen);
        options.name = format!("g{}", self.gateways.len()).into();
        adjust(&mut options);
        let store = self.store();
        runtime
            .spawn(async { freshet_serve::serve(options, store, Network::tcp(None, SECRET), pending::<()>()).await });
        while tokio::net::TcpStream::connect(listen).await.is_err() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        self.gateways.push(listen);
        self.gateways.len() - 1
    }

    /// Adds a gateway that dies at once when the returned runtime is shut down. Also gives its number.
    pub async fn add_mortal_gateway(&mut self) -> (usize, tokio::runtime::Runtime) {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        (self.add_gateway_on(runtime.handle(), |_| {}).await, runtime)
    }

    /// A connection to the cluster such as a gateway has.
    pub fn uplink(&self) -> freshet_uplink::Uplink {
        let (uplink, running) =
            freshet_uplink::connect("bare".into(), self.store(), Network::tcp(None, SECRET), Clock::System);
        tokio::spawn(running);
        uplink
    }

    /// A gateway without a front end, whose statements a test can take step by step.
    pub fn bare_gateway(&self) -> freshet_gateway::Gateway {
        let options = options(freshet_launch::free_address().unwrap());
        let (gateway, running) = freshet_gateway::Gateway::new(&options, self.store(), Network::tcp(None, SECRET));
        tokio::spawn(running);
        gateway
    }

    pub fn store(&self) -> Store {
        Store::over(self.backend.clone(), rand::random())
    }

    pub fn client(&self, gateway: usize) -> Client {
        Client::new(&[self.gateways[gateway].to_string()], None).unwrap()
    }

    /// A [`Client`] would give up after 3 s, which a busy machine may take.
    pub async fn status(&self, gateway: usize) -> Status {
        serde_json::from_value(self.get(gateway, "/v1/status").await.1).unwrap()
    }

    /// A client of the second gateway, with a new token that may read these names.
    pub async fn reader(&self, name: &str, rights: &[&str]) -> Client {
        let subscribe = rights.iter().map(|right| right.to_string()).collect();
        let token = freshet_client::Token { name: name.into(), subscribe, ..Default::default() };
        let secret = self.client(0).create_token(&token).await.unwrap();
        Client::new(&[self.gateways[1].to_string()], Some(secret)).unwrap()
    }

    /// The code of the error with which these statements are refused.
    pub async fn refusal(&self, statements: &str) -> String {
        let (status, answer) = self.post(0, "/v1/sql", "application/sql", statements.to_owned()).await;
        assert_eq!(status / 100, 4, "{statements}: {answer}");
        answer["error"]["code"].as_str().unwrap().to_owned()
    }

    pub fn url(&self, gateway: usize, path: &str) -> String {
        format!("http://{}{path}", self.gateways[gateway])
    }

    pub async fn sql(&self, statements: &str) -> Epoch {
        self.client(0).sql(statements).await.unwrap().epoch
    }

    /// Through the other gateway than [`Cluster::sql`].
    pub async fn select(&self, query: &str, min_epoch: Epoch) -> Value {
        self.client(1).select(query, min_epoch).await.unwrap().rows.into()
    }

    pub async fn get(&self, gateway: usize, path: &str) -> (u16, Value) {
        answer(self.http.get(self.url(gateway, path))).await
    }

    pub async fn post(
        &self,
        gateway: usize,
        path: &str,
        content_type: &str,
        body: impl Into<reqwest::Body>,
    ) -> (u16, Value) {
        answer(self.http.post(self.url(gateway, path)).header("content-type", content_type).body(body)).await
    }
}

pub fn options(listen: SocketAddr) -> Options {
    let delivery_threads = 2.try_into().unwrap();
    Options {
        name: "g".into(),
        listen,
        pg_listen: None,
        token: None,
        jwt: None,
        insecure: false,
        tls: None,
        allowed_origins: Vec::new(),
        secrets: None,
        message_rate: 40_000.try_into().unwrap(),
        connections_max: 500,
        memory_bytes: 4 << 30,
        statement_timeout: Duration::from_secs(60),
        teams_from_workers: freshet_gateway::TEAMS_FROM_WORKERS,
        delivery_threads,
        demo: None,
        clock: Clock::System,
    }
}

/// The status and the JSON, which has the one shape if it is an error.
pub async fn answer(request: reqwest::RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    let body: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert!(status == 200 || ["code", "message", "hint"].iter().all(|part| body["error"][part].is_string()), "{body}");
    (status, body)
}

fn compute() -> ComputeThread {
    let pool = Pool::new(1, 1);
    let engine = Dataflow::on(&pool, Default::default(), MEMORY);
    ComputeThread::spawn(engine, None, Default::default(), Speedometer::start(Arc::new(pool)).unwrap()).unwrap()
}

async fn listen() -> (Network, Address) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (Network::tcp(Some(listener), SECRET), address.into())
}
