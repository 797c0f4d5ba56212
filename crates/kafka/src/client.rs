//! Asks the brokers about a topic.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Address, Connection, SHORT_ANSWER_BYTES_MAX, Security, addresses, within};
use crate::messages::{
    Bound, Cleanup, DESCRIBE_CONFIGS, FETCH, Fetched, LIST_OFFSETS, Leader, METADATA, Metadata, OFFSET_OUT_OF_RANGE,
    Wanted,
};
use crate::{Error, Result};

/// How long one broker has to accept a connection and answer a question.
pub(crate) const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);
/// A question that fails is asked again at least once, and for this long. That bridges an election.
const RETRY_TIME: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a broker may wait for records in [`Client::reach`]. Given no time at all, Tansu says nothing of the partition.
const PROBE_WAIT: Duration = Duration::from_millis(20);
/// Brokers take turns of this length to give metadata, since one that is cut off from the others goes on naming old leaders.
const TURN_TIME: Duration = Duration::from_secs(30);
/// If a broker has not begun its turn within this time, the next one is asked too. No batch is sealed meanwhile.
const HEAD_START: Duration = Duration::from_millis(500);
/// About the most memory that a partition takes, here and in the caller.
const PARTITION_BYTES: usize = 4096;
/// The most that an answer may say about one partition, apart from its records.
const PARTITION_ANSWER_BYTES_MAX: usize = 256;

pub struct Client {
    pub(crate) topic: String,
    pub(crate) security: Security,
    /// The largest fetch or record.
    pub(crate) bytes_max: usize,
    bootstrap: Vec<Address>,
    /// The newest answer about the topic.
    metadata: Mutex<Arc<Metadata>>,
    /// The connection that gives metadata and the end of its turn, while no question uses it.
    informant: Mutex<Option<(Connection, Instant)>>,
    turns: AtomicUsize,
    /// A connection to each leader, likewise.
    idle: Mutex<BTreeMap<i32, (Address, Connection)>>,
}

/// What a partition's leader answers to a fetch at some offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    /// Its committed records go at least up to there.
    Reached,
    /// They end sooner. But a broker that has just become the leader may only be a moment behind, and one that is cut off
    /// from the others may not know that it has been replaced.
    Behind,
    /// Its log does not have the offset, and no other broker knows of a later leader.
    OutOfRange,
}

impl Client {
    /// The settings have the names that librdkafka gives them. No connection is made yet.
    pub fn new(topic: &str, settings: &BTreeMap<String, String>, bytes_max: usize) -> Result<Client> {
        Ok(Client {
            topic: topic.to_owned(),
            security: Security::new(settings)?,
            bytes_max,
            bootstrap: addresses(settings.get("bootstrap.servers").map_or("", String::as_str)),
            metadata: Mutex::default(),
            informant: Mutex::default(),
            turns: AtomicUsize::new(0),
            idle: Mutex::default(),
        })
    }

    pub(crate) fn known(&self) -> Arc<Metadata> {
        self.metadata.lock().unwrap().clone()
    }

    pub(crate) fn leader(&self, partition: i32) -> Leader {
        self.known().partitions.get(&partition).copied().unwrap_or(Leader { broker: -1, epoch: -1 })
    }

    pub(crate) fn address(&self, broker: i32) -> Result<Address> {
        self.known().brokers.get(&broker).cloned().ok_or_else(|| Error::Other("it has no leader".to_owned()))
    }

    /// Asks any broker that answers. All other calls go to the leaders that the newest answer names.
    pub async fn metadata(&self) -> Result<Arc<Metadata>> {
        retried(|_| self.refresh()).await
    }

    async fn refresh(&self) -> Result<Arc<Metadata>> {
        let informant = self.informant.lock().unwrap().take();
        if let Some((connection, until)) = informant
            && Instant::now() < until
            && let Ok(metadata) = within(ANSWER_WAIT_MAX, self.describe(connection, until)).await
        {
            return Ok(metadata);
        }
        let known = self.known();
        let mut brokers = Vec::from_iter(known.brokers.values());
        let first = self.turns.fetch_add(1, Ordering::Relaxed) % brokers.len().max(1);
        brokers.rotate_left(first);
        brokers.extend(&self.bootstrap);
        first_success(brokers.len(), |index| {
            let (address, until) = (brokers[index], Instant::now() + TURN_TIME);
            let ask = async move { self.describe(Connection::open(address, &self.security).await?, until).await };
            async move { within(ANSWER_WAIT_MAX, ask).await.map_err(|error| failure(address, error)) }
        })
        .await
    }

    async fn describe(&self, mut connection: Connection, until: Instant) -> Result<Arc<Metadata>> {
        let metadata = self.ask_for_metadata(&mut connection).await?;
        Ok(self.adopt(metadata, connection, until))
    }

    async fn ask_for_metadata(&self, connection: &mut Connection) -> Result<Metadata> {
        let (version, partitions_max) = (connection.version(&METADATA)?, self.bytes_max / PARTITION_BYTES);
        let request = |body: &mut _| Metadata::request(body, version, &self.topic);
        let answer = connection.call(&METADATA, version, request, answer_bytes_max(partitions_max)).await?;
        Metadata::parse(answer, version, partitions_max)
    }

    /// Goes by this answer, and gives its broker a turn.
    fn adopt(&self, metadata: Metadata, connection: Connection, until: Instant) -> Arc<Metadata> {
        let metadata = Arc::new(metadata);
        *self.informant.lock().unwrap() = Some((connection, until));
        *self.metadata.lock().unwrap() = metadata.clone();
        self.idle.lock().unwrap().retain(|id, (address, _)| metadata.brokers.get(id) == Some(address));
        metadata
    }

    /// One bound of each of these partitions. It fails if any of them does.
    pub async fn offsets(&self, partitions: &[i32], bound: Bound) -> Result<BTreeMap<i32, u64>> {
        let ask_one = async |(broker, partitions): (i32, Vec<i32>)| {
            let ask = async |connection: &mut Connection| {
                let request = |body: &mut _| bound.request(body, &self.topic, &partitions);
                let (version, bytes_max) = (connection.version(&LIST_OFFSETS)?, answer_bytes_max(partitions.len()));
                bound.parse(connection.call(&LIST_OFFSETS, version, request, bytes_max).await?, &partitions)
            };
            let (address, mut connection) = self.connect(broker).await?;
            let offsets =
                within(ANSWER_WAIT_MAX, ask(&mut connection)).await.map_err(|error| failure(&address, error))?;
            self.idle.lock().unwrap().insert(broker, (address, connection));
            Ok::<_, Error>(offsets)
        };
        retried(|is_retry| async move {
            if is_retry {
                self.refresh().await?;
            }
            let mut by_leader = BTreeMap::<i32, Vec<i32>>::new();
            for partition in partitions {
                by_leader.entry(self.leader(*partition).broker).or_default().push(*partition);
            }
            Ok(try_join_all(by_leader.into_iter().map(ask_one)).await?.into_iter().flatten().collect())
        })
        .await
    }

    /// Asks for the topic's settings, which needs the permission `DescribeConfigs`.
    pub async fn cleanup(&self) -> Result<Cleanup> {
        let known = self.known();
        let brokers = Vec::from_iter(known.brokers.values());
        let ask = async |address: &Address| {
            let mut connection = Connection::open(address, &self.security).await?;
            let version = connection.version(&DESCRIBE_CONFIGS)?;
            let request = |body: &mut _| Cleanup::request(body, version, &self.topic);
            Cleanup::parse(connection.call(&DESCRIBE_CONFIGS, version, request, SHORT_ANSWER_BYTES_MAX).await?, version)
        };
        within(ANSWER_WAIT_MAX, first_success(brokers.len(), |index| ask(brokers[index]))).await
    }

    /// Finds out by a fetch whether a partition goes up to an offset.
    pub async fn reach(&self, partition: i32, offset: u64) -> Result<Reach> {
        let leader = self.leader(partition);
        let (address, mut connection) = self.connect(leader.broker).await?;
        let (version, wanted) = (connection.version(&FETCH)?, [Wanted { partition, leader, offset }]);
        let request = |body: &mut _| Fetched::request(body, version, &self.topic, &wanted, PROBE_WAIT, 0);
        let answer = within(ANSWER_WAIT_MAX, connection.call(&FETCH, version, request, self.bytes_max)).await?;
        self.idle.lock().unwrap().insert(leader.broker, (address, connection));
        match Fetched::parse(answer, version, 1)?.remove(&partition).ok_or(Error::Damaged)? {
            Ok(fetched) => Ok(if fetched.end >= offset { Reach::Reached } else { Reach::Behind }),
            Err(Error::Refused(OFFSET_OUT_OF_RANGE)) => {
                Ok(if self.is_undisputed(partition, leader).await { Reach::OutOfRange } else { Reach::Behind })
            }
            Err(error) => Err(error),
        }
    }

    /// Whether all other brokers answer, and none knows of a later leader. One that does gets the turn to give metadata.
    async fn is_undisputed(&self, partition: i32, leader: Leader) -> bool {
        let (known, mut have_all_answered) = (self.known(), true);
        let disputes = |theirs: &Leader| *theirs != leader && theirs.epoch >= leader.epoch;
        for (_, address) in known.brokers.iter().filter(|(id, _)| **id != leader.broker) {
            let ask = async {
                let mut connection = Connection::open(address, &self.security).await?;
                Ok((self.ask_for_metadata(&mut connection).await?, connection))
            };
            match within(ANSWER_WAIT_MAX, ask).await {
                Ok((metadata, connection)) if metadata.partitions.get(&partition).is_some_and(disputes) => {
                    self.adopt(metadata, connection, Instant::now() + TURN_TIME);
                    return false;
                }
                outcome => have_all_answered &= outcome.is_ok(),
            }
        }
        have_all_answered
    }

    async fn connect(&self, broker: i32) -> Result<(Address, Connection)> {
        if let Some(idle) = self.idle.lock().unwrap().remove(&broker) {
            return Ok(idle);
        }
        let address = self.address(broker)?;
        let opened = within(ANSWER_WAIT_MAX, Connection::open(&address, &self.security)).await;
        let connection = opened.map_err(|error| failure(&address, error))?;
        Ok((address, connection))
    }
}

fn answer_bytes_max(partitions: usize) -> usize {
    SHORT_ANSWER_BYTES_MAX + partitions * PARTITION_ANSWER_BYTES_MAX
}

pub(crate) fn failure((host, port): &Address, error: Error) -> Error {
    Error::Other(format!("{host}:{port}: {error}"))
}

/// Asks so many brokers in order, each when the one before has failed or has had its head start.
async fn first_success<T, F: Future<Output = Result<T>>>(brokers: usize, ask: impl Fn(usize) -> F) -> Result<T> {
    let (mut unasked, mut running) = (0..brokers, FuturesUnordered::new());
    let mut error = Error::Other("no broker is named".to_owned());
    loop {
        running.extend(unasked.next().map(&ask));
        match timeout(HEAD_START, running.next()).await {
            Ok(Some(Ok(answer))) => return Ok(answer),
            Ok(Some(Err(newest))) => error = newest,
            Ok(None) => return Err(error),
            Err(_) => {}
        }
    }
}

/// The argument of `ask` says whether it has failed before.
async fn retried<T, F: Future<Output = Result<T>>>(ask: impl Fn(bool) -> F) -> Result<T> {
    let (deadline, mut is_retry) = (Instant::now() + RETRY_TIME, false);
    loop {
        let outcome = ask(is_retry).await;
        if outcome.is_ok() || is_retry && Instant::now() > deadline {
            return outcome;
        }
        is_retry = true;
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::wire::{Parser, Writer};

    /// Offers version 4 of the request for metadata.
    const VERSIONS: &[u8] = b"\0\0\x02\0\x03\0\x04\0\x04\0";

    /// Asks for metadata from a broker that gives these answers in turn, and then closes the connection.
    async fn metadata_from(answers: &[&[u8]]) -> Result<Arc<Metadata>> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let settings = [("bootstrap.servers".to_owned(), listener.local_addr().unwrap().to_string())].into();
        let serve = async {
            let (mut socket, _) = listener.accept().await?;
            for answer in answers {
                let mut request = vec![0; socket.read_u32().await? as usize];
                socket.read_exact(&mut request).await?;
                socket.write_all(&[&(answer.len() as u32 + 4).to_be_bytes(), &request[4..8], answer].concat()).await?;
            }
            std::io::Result::Ok(())
        };
        let client = Client::new("t", &settings, 100 * PARTITION_BYTES).unwrap();
        tokio::join!(client.refresh(), serve).0
    }

    fn topic_of(partitions: i32) -> Vec<u8> {
        let mut answer = Writer::default();
        answer.int(0).count(0).string("").int(0).count(1).put([0, 0]).string("t").put([0]).int(partitions);
        (0..partitions).for_each(|partition| _ = answer.put([0, 0]).int(partition).int(1).count(0).count(0));
        answer.bytes
    }

    #[tokio::test]
    async fn kafka_broker_aborts_gateway() {
        assert!(metadata_from(&[&[0; 16]]).await.is_err());
        let sound = topic_of(2);
        for at in 0..sound.len() {
            assert!(metadata_from(&[VERSIONS, &sound[..at]]).await.is_err());
            for byte in [0x7f, 0xff] {
                _ = metadata_from(&[VERSIONS, &[&sound[..at], &[byte], &sound[at + 1..]].concat()]).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn kafka_silent_broker_delays_records() {
        // The first broker is silent, the second refuses, and the third answers.
        let ask = |index| async move {
            sleep(if index == 0 { ANSWER_WAIT_MAX } else { Duration::ZERO }).await;
            if index == 2 { Ok(index) } else { Err(Error::Damaged) }
        };
        let began = Instant::now();
        assert_eq!(first_success(3, ask).await.unwrap(), 2);
        assert!(began.elapsed() < 2 * HEAD_START);
        assert!(first_success(2, ask).await.is_err());
    }

    /// Plays one of the brokers at these ports. It names a leader and an epoch for the only partition, and finds every
    /// fetch out of range.
    async fn play(listener: TcpListener, ports: [u16; 2], leader: i32, epoch: i32) {
        let serve = move |mut socket: TcpStream| async move {
            while let Ok(size) = socket.read_u32().await {
                let (mut request, mut answer) = (vec![0; size as usize], Writer::default());
                socket.read_exact(&mut request).await?;
                answer.put(&request[4..8]);
                if i16::from(request[1]) == METADATA.key {
                    answer.int(0).count(ports.len());
                    for (id, port) in (0..).zip(ports) {
                        answer.int(id).string("127.0.0.1").int(port.into()).string("");
                    }
                    answer.string("").int(0).count(1).put([0, 0]).string("t").put([0]).count(1);
                    answer.put([0, 0]).int(0).int(leader).int(epoch).count(0).count(0).count(0);
                } else if i16::from(request[1]) == FETCH.key {
                    answer.int(0).count(1).string("t").count(1).int(0).put(OFFSET_OUT_OF_RANGE.to_be_bytes());
                    answer.long(-1).long(-1).count(0).count(0);
                } else {
                    answer.put(b"\0\0\x03\0\x01\0\x04\0\x04\0\0\x03\0\x07\0\x07\0");
                }
                socket.write_all(&[&(answer.bytes.len() as u32).to_be_bytes(), &answer.bytes[..]].concat()).await?;
            }
            std::io::Result::Ok(())
        };
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket));
        }
    }

    #[tokio::test]
    async fn kafka_deposed_leader_stops_partition() {
        // The first broker takes itself for the leader of epoch 5. These are the second one's views.
        for (leader, epoch, reach) in [(1, 6, Reach::Behind), (0, 5, Reach::OutOfRange), (1, 4, Reach::OutOfRange)] {
            let [first, second] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"));
            let (first, second) = tokio::try_join!(first, second).unwrap();
            let ports = [&first, &second].map(|listener| listener.local_addr().unwrap().port());
            tokio::spawn(play(first, ports, 0, 5));
            tokio::spawn(play(second, ports, leader, epoch));
            let settings = [("bootstrap.servers".to_owned(), format!("127.0.0.1:{}", ports[0]))].into();
            let client = Client::new("t", &settings, 100 * PARTITION_BYTES).unwrap();
            client.metadata().await.unwrap();
            assert_eq!(client.reach(0, 20).await.unwrap(), reach);
            assert_eq!(client.metadata().await.unwrap().partitions[&0].epoch, epoch.max(5));
        }
    }

    #[test]
    fn a_topics_settings_are_read_unless_they_are_damaged() {
        for version in DESCRIBE_CONFIGS.versions {
            let mut answer = Writer::default();
            answer.int(0).count(1).put([0, 0]).put([0xff, 0xff]).put([2]).string("t").count(2);
            for (name, value) in [("delete.retention.ms", "1500"), ("cleanup.policy", "compact,delete")] {
                answer.string(name).string(value).put([0, 1, 0]);
                if version >= 1 {
                    answer.count(1).string("log.cleaner").string("0").put([5]);
                }
            }
            let (sound, parse) = (answer.bytes, |bytes: Vec<u8>| Cleanup::parse(Parser::new(bytes.into()), version));
            let expected = Cleanup { is_compacted: true, tombstone_retention: Duration::from_millis(1500) };
            assert_eq!(parse(sound.clone()).unwrap(), expected);
            for at in 0..sound.len() {
                assert!(parse(sound[..at].to_vec()).is_err());
                for byte in [0x7f, 0xff] {
                    _ = parse([&sound[..at], &[byte], &sound[at + 1..]].concat());
                }
            }
        }
    }

    #[tokio::test]
    async fn kafka_metadata_outgrows_memory() {
        assert_eq!(metadata_from(&[VERSIONS, &topic_of(100)]).await.unwrap().partitions.len(), 100);
        for partitions in [101, 10_000] {
            let error = metadata_from(&[VERSIONS, &topic_of(partitions)]).await.err().unwrap();
            assert!(error.to_string().contains("too large"), "{error}");
        }
    }
}
