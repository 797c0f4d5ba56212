//! Stand-ins for the systems that a recorded store follows, at the addresses that its catalog has.
//!
//! A new broker is given the recorded records, with their timestamps, and shows the recorded id for its topic. PostgreSQL
//! is the very server that was followed: its data is in the archive, with the replication slot.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_launch::{Process, Signal, free_address};
use rdkafka::ClientConfig;
use rdkafka::producer::{FutureProducer, FutureRecord};
use serde::Deserialize;
use tokio::io;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::broker::{Broker, read_frame, write_frame};
use crate::loaded::until;
use crate::support::{eventually, spawn, succeeds};

/// As in `tests/golden/recorder/servers.py`.
const KAFKA: &str = "127.77.0.1:9792";
const POSTGRES: &str = "127.77.0.1:9732";
const TOPIC_ID: [u8; 16] = *b"golden topic id.";
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

#[derive(Deserialize)]
pub struct Record {
    partition: i32,
    key: String,
    value: String,
    timestamp: i64,
}

/// A fixed address, and the server that it leads to once there is one.
#[derive(Clone, Default)]
struct Door(Arc<Mutex<Option<SocketAddr>>>);

#[derive(Default)]
pub struct Sources {
    relays: JoinSet<()>,
    kafka_door: Door,
    postgres_door: Door,
    broker: Option<Broker>,
    postgres: Option<(Process, SocketAddr, tempfile::NamedTempFile)>,
}

impl Sources {
    /// Waits until no other test on this machine has the addresses.
    pub async fn reserve_if(is_needed: bool) -> Sources {
        let mut sources = Sources::default();
        if is_needed {
            sources.relays.spawn(sources.kafka_door.clone().serve(bind(KAFKA).await, relay_kafka));
            let relay = |mut client, mut server| async move {
                io::copy_bidirectional(&mut client, &mut server).await.map(drop)
            };
            sources.relays.spawn(sources.postgres_door.clone().serve(bind(POSTGRES).await, relay));
        }
        sources
    }

    /// Freshet sees the broker only once it has all of these records, since fewer would look like a truncation.
    pub async fn start_kafka(&mut self, partitions: usize, records: Vec<Record>) {
        let own_door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let broker = Broker::start(Some(own_door.local_addr().unwrap()));
        let address = broker.address;
        self.relays.spawn(Door(Arc::new(Mutex::new(Some(address)))).serve(own_door, relay_kafka));
        tokio::task::block_in_place(|| broker.create_topic(partitions));
        self.broker = Some(broker);
        self.produce(records).await;
        self.kafka_door.open(address);
    }

    pub async fn produce(&self, records: Vec<Record>) {
        let address = self.broker.as_ref().unwrap().address.to_string();
        let producer: FutureProducer = ClientConfig::new().set("bootstrap.servers", address).create().unwrap();
        for Record { partition, key, value, timestamp } in records {
            let record = FutureRecord::to("events").partition(partition).key(&key).payload(&value).timestamp(timestamp);
            producer.send(record, Duration::from_secs(30)).await.unwrap();
        }
    }

    pub fn start_postgres(&mut self, data: &Path) {
        if data.metadata().unwrap().uid() == 0 {
            succeeds(Command::new("chown").args(["-R", &NOBODY.to_string()]).arg(data));
            succeeds(Command::new("chmod").arg("a+x").arg(data.parent().unwrap()));
        }
        let (address, log) = (free_address().unwrap(), tempfile::NamedTempFile::new().unwrap());
        let mut command = Command::new("postgres");
        command.args([
            "-D",
            ".",
            "-h",
            "127.0.0.1",
            "-p",
            &address.port().to_string(),
            "-c",
            "log_replication_commands=on",
        ]);
        command.current_dir(data).uid(data.metadata().unwrap().uid()).stderr(log.reopen().unwrap());
        let mut server = spawn(command);
        eventually("PostgreSQL is ready", || {
            let said = fs::read_to_string(&log).unwrap();
            assert_eq!(server.exit_status(), None, "the recorded data needs PostgreSQL 15: {said}");
            said.contains("ready to accept connections").then_some(())
        });
        self.postgres = Some((server, address, log));
        self.postgres_door.open(address);
    }

    pub fn run_in_postgres(&self, sql: &str) -> String {
        let url = format!("postgresql://postgres@{}/postgres", self.postgres.as_ref().unwrap().1);
        succeeds(Command::new("psql").args(["-qAtX", "-v", "ON_ERROR_STOP=1", "-c", sql, &url]))
    }

    /// A new copy would give the right rows too, even if the position in PostgreSQL's log had been lost.
    pub fn check_nothing_was_copied_again(&self) {
        if let Some((.., log)) = &self.postgres {
            let said = fs::read_to_string(log).unwrap();
            assert!(said.contains("starting logical decoding") && !said.contains("CREATE_REPLICATION_SLOT"), "{said}");
        }
    }
}

impl Drop for Sources {
    fn drop(&mut self) {
        if let Some((server, ..)) = &mut self.postgres {
            server.signal(Signal::QUIT);
            eventually("PostgreSQL has ended", || server.exit_status());
        }
    }
}

async fn bind(address: &str) -> TcpListener {
    let mut bound = None;
    until("the source's address", async || {
        bound = TcpListener::bind(address).await.ok();
        bound.is_some()
    })
    .await;
    bound.unwrap()
}

impl Door {
    fn open(&self, server: SocketAddr) {
        *self.0.lock().unwrap() = Some(server);
    }

    async fn serve<F>(self, listener: TcpListener, relay: impl Fn(TcpStream, TcpStream) -> F)
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        while let Ok((client, _)) = listener.accept().await {
            let server = *self.0.lock().unwrap();
            if let Some(server) = server {
                tokio::spawn(relay(client, TcpStream::connect(server).await.unwrap()));
            }
        }
    }
}

async fn relay_kafka(mut client: TcpStream, mut broker: TcpStream) -> io::Result<()> {
    const METADATA: [u8; 2] = [0, 3];
    const TOPIC: &[u8] = b"\x07events";
    static REAL_ID: Mutex<[u8; 16]> = Mutex::new(TOPIC_ID);
    let find = |frame: &[u8], wanted: &[u8]| frame.windows(wanted.len()).position(|bytes| bytes == wanted);
    let replace = |frame: &mut [u8], from: [u8; 16], to: [u8; 16]| {
        if let Some(at) = find(frame, &from) {
            frame[at..at + 16].copy_from_slice(&to);
        }
    };
    loop {
        let mut request = read_frame(&mut client).await?;
        replace(&mut request, TOPIC_ID, *REAL_ID.lock().unwrap());
        write_frame(&mut broker, &request).await?;
        let mut reply = read_frame(&mut broker).await?;
        // From version 10 on, a reply to Metadata has the topic's id after its name.
        if let Some(at) = find(&reply, TOPIC).filter(|_| request[..2] == METADATA && request[3] >= 10) {
            *REAL_ID.lock().unwrap() = *reply[at + TOPIC.len()..].first_chunk().unwrap();
        }
        replace(&mut reply, *REAL_ID.lock().unwrap(), TOPIC_ID);
        write_frame(&mut client, &reply).await?;
    }
}
