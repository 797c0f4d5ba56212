//! Two brokers that speak Kafka's protocol for one test, Tansu and librdkafka's own, and a way to write to any.

use std::ffi::OsString;
use std::fs;
use std::mem::ManuallyDrop;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::FromRawFd;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use freshet_launch::{Process, free_address};
use rdkafka::mocking::MockCluster;
use rdkafka::producer::{BaseProducer, DefaultProducerContext, FutureProducer, FutureRecord, Producer as _};
use rdkafka::types::{RDKafkaApiKey, RDKafkaRespErr};
use rdkafka::{ClientConfig, bindings};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::{TlsAcceptor, rustls};

use crate::support::{eventually, spawn, succeeds};

pub struct Broker {
    pub address: SocketAddr,
    _server: Process,
}

impl Broker {
    /// Clients are sent on to `advertised`, if there is such an address.
    pub fn start(advertised: Option<SocketAddr>) -> Broker {
        let (address, mut command) = (free_address().unwrap(), Command::new("tansu"));
        command.arg("broker").arg(format!("--listener-url=tcp://{address}")).stdout(Stdio::null());
        command.arg(format!("--advertised-listener-url=tcp://{}", advertised.unwrap_or(address)));
        let server = spawn(command);
        eventually("the broker listens", || TcpStream::connect(address).ok());
        Broker { address, _server: server }
    }

    /// Makes the topic `events`.
    pub fn create_topic(&self, partitions: usize) {
        let flags = [format!("--partitions={partitions}"), format!("--broker=tcp://{}", self.address)];
        succeeds(Command::new("tansu").args(["topic", "create", "events"]).args(flags));
    }
}

/// librdkafka's own broker, with the topic `events`. It keeps only a few megabytes of each partition.
pub struct Mock(BaseProducer);

impl Mock {
    pub fn start(partitions: i32) -> Mock {
        let mock = Mock(ClientConfig::new().set("test.mock.num.brokers", "1").create().unwrap());
        mock.cluster().create_topic("events", partitions, 1).unwrap();
        mock
    }

    /// Two brokers from before leaders had epochs. The first leads the only partition.
    pub fn start_old_pair() -> Mock {
        let mock = Mock(ClientConfig::new().set("test.mock.num.brokers", "2").create().unwrap());
        mock.cluster().apiversion(RDKafkaApiKey::Metadata, Some(0), Some(6)).unwrap();
        mock.cluster().apiversion(RDKafkaApiKey::Fetch, Some(0), Some(8)).unwrap();
        mock.cluster().create_topic("events", 1, 1).unwrap();
        mock.elect(1);
        mock
    }

    /// Makes this broker the leader of partition 0.
    pub fn elect(&self, broker: i32) {
        self.cluster().partition_leader("events", 0, Some(broker)).unwrap();
    }

    pub fn address(&self) -> String {
        self.cluster().bootstrap_servers()
    }

    pub fn make_topic_anew(&self, partitions: i32) {
        // SAFETY: the cluster lives as long as its client.
        let outcome = unsafe { bindings::rd_kafka_mock_topic_delete(self.native(), c"events".as_ptr()) };
        assert_eq!(outcome, RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR);
        self.cluster().create_topic("events", partitions, 1).unwrap();
    }

    /// Makes it a broker from before topics had ids. A topic that is made anew then looks like one that was truncated.
    pub fn hide_topic_ids(&self) {
        self.cluster().apiversion(RDKafkaApiKey::Metadata, Some(0), Some(9)).unwrap();
        self.cluster().apiversion(RDKafkaApiKey::Fetch, Some(0), Some(11)).unwrap();
    }

    /// Closes the connections of the first broker's clients, which are among this process's descriptors.
    ///
    /// The broker's own way to go down also binds its port anew. That aborts the process if a child that another test
    /// has just forked still holds the listener.
    pub fn restart(&self) {
        let address: SocketAddr = self.address().split(',').next().unwrap().parse().unwrap();
        let is_accepted = |socket: &TcpStream| socket.local_addr().ok() == Some(address) && socket.peer_addr().is_ok();
        let accepted = |name: OsString| {
            // SAFETY: the descriptor is never closed here. If its owner has closed it, the calls on it only fail.
            let borrowed = ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(name.to_str()?.parse().ok()?) });
            // The number may come to mean another socket, so the copy is checked too.
            is_accepted(&borrowed).then(|| borrowed.try_clone().ok())?.filter(is_accepted)
        };
        let descriptors = fs::read_dir("/dev/fd").unwrap().flatten();
        let connections: Vec<TcpStream> = descriptors.filter_map(|entry| accepted(entry.file_name())).collect();
        assert!(!connections.is_empty(), "the broker has no client");
        connections.iter().for_each(|connection| _ = connection.shutdown(Shutdown::Both));
    }

    /// Of partition 0.
    pub fn drop_records_before(&self, offset: i64) {
        // SAFETY: as above.
        let outcome =
            unsafe { bindings::rd_kafka_mock_partition_delete_records(self.native(), c"events".as_ptr(), 0, offset) };
        assert_eq!(outcome, RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR);
    }

    /// The broker leaves the checksums of transactions' markers zero. This sends clients through a relay that fills
    /// them in.
    pub async fn mend_markers(&self) {
        let (listener, broker) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.address());
        let port = listener.local_addr().unwrap().port().into();
        // SAFETY: as above.
        unsafe { bindings::rd_kafka_mock_broker_set_host_port(self.native(), 1, c"127.0.0.1".as_ptr(), port) };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_markers(client, tokio::net::TcpStream::connect(&broker).await.unwrap()));
            }
        });
    }

    fn cluster(&self) -> MockCluster<'_, DefaultProducerContext> {
        self.0.client().mock_cluster().unwrap()
    }

    fn native(&self) -> *mut bindings::rd_kafka_mock_cluster_t {
        // SAFETY: the client is alive.
        unsafe { bindings::rd_kafka_handle_mock_cluster(self.0.client().native_ptr()) }
    }
}

async fn relay_markers(mut client: impl Stream, mut broker: impl Stream) -> io::Result<()> {
    /// The format's version, the checksum, and the attributes of a marker, with which the checked bytes begin.
    const HEAD: &[u8] = b"\x02\0\0\0\0\0\x30";
    const CHECKED_BYTES: usize = 57;
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0x82f6_3b78);
    let crc32c = |bytes: &[u8]| !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift));
    loop {
        write_frame(&mut broker, &read_frame(&mut client).await?).await?;
        let mut answer = read_frame(&mut broker).await?;
        for at in 0..answer.len() {
            if let Some(checked) = answer.get(at + 5..at + 5 + CHECKED_BYTES).filter(|_| answer[at..].starts_with(HEAD))
            {
                let checksum = crc32c(checked);
                answer[at + 1..at + 5].copy_from_slice(&checksum.to_be_bytes());
            }
        }
        write_frame(&mut client, &answer).await?;
    }
}

/// Puts TLS and a password in front of a broker, and returns the certificate. Tansu has flags for both, but does not
/// start with the one, and knows no user under the other.
pub fn guard(listener: TcpListener, broker: SocketAddr, password: &'static str) -> String {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = identity.signing_key.serialize_der().try_into().unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let config = config.with_no_client_auth().with_single_cert(vec![identity.cert.der().clone()], key);
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let handshake = acceptor.accept(client);
            tokio::spawn(async move {
                let (mut client, mut broker) = (handshake.await?, tokio::net::TcpStream::connect(broker).await?);
                authenticate(&mut client, &mut broker, password).await?;
                tokio::io::copy_bidirectional(&mut client, &mut broker).await
            });
        }
    });
    identity.cert.pem()
}

/// Plays the broker's part in SASL PLAIN. Before that, only the question for its versions gets through.
async fn authenticate(client: &mut impl Stream, broker: &mut impl Stream, password: &str) -> io::Result<()> {
    const HANDSHAKE: u8 = 17;
    const VERSIONS: u8 = 18;
    const AUTHENTICATE: u8 = 36;
    loop {
        let request = read_frame(client).await?;
        let reply = |body: &[u8]| [&request[4..8], body].concat();
        match request[1] {
            VERSIONS => {
                write_frame(broker, &request).await?;
                write_frame(client, &read_frame(broker).await?).await?;
            }
            HANDSHAKE => write_frame(client, &reply(b"\0\0\0\0\0\x01\0\x05PLAIN")).await?,
            AUTHENTICATE if request.ends_with(format!("\0reader\0{password}").as_bytes()) => {
                return write_frame(client, &reply(&[0; 16])).await;
            }
            _ => return Err(io::ErrorKind::PermissionDenied.into()),
        }
    }
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub async fn read_frame(stream: &mut impl Stream) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut frame).await.map(|_| frame)
}

pub async fn write_frame(stream: &mut impl Stream, frame: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(frame.len() as u32).to_be_bytes(), frame].concat()).await?;
    stream.flush().await
}

/// Writes to the topic `events`.
#[derive(Clone)]
pub struct Producer(FutureProducer);

impl Producer {
    pub fn new(brokers: impl ToString, settings: &[(&str, &str)]) -> Producer {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", brokers.to_string()).set("enable.idempotence", "true");
        settings.iter().for_each(|&(setting, value)| _ = config.set(setting, value));
        Producer(config.create().unwrap())
    }

    /// Sends one record in a transaction of its own, whose marker takes the next offset.
    pub async fn transact(brokers: impl ToString, record: (i32, String, Option<String>)) {
        let (producer, wait) = (Producer::new(brokers, &[("transactional.id", "test")]), Duration::from_secs(30));
        producer.0.init_transactions(wait).and_then(|()| producer.0.begin_transaction()).unwrap();
        producer.send([record]).await;
        producer.0.commit_transaction(wait).unwrap();
    }

    /// Each record is a partition, a key and a value. Returns when the broker has them all.
    pub async fn send(&self, records: impl IntoIterator<Item = (i32, String, Option<String>)>) {
        let send = |(partition, key, payload): (i32, String, Option<String>)| {
            let record =
                FutureRecord { payload: payload.as_ref(), ..FutureRecord::to("events").partition(partition).key(&key) };
            self.0.send_result(record).expect("the queue has room")
        };
        for delivery in records.into_iter().map(send).collect::<Vec<_>>() {
            delivery.await.unwrap().unwrap();
        }
    }
}
