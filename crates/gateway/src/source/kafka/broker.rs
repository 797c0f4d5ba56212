//! Reads one topic through librdkafka. Its blocking calls are kept off the gateway's async threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::identity::{TopicId, topic_id};
use super::records::Record;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);
/// About what the client allocates for each record that it holds, beside the record's bytes.
const RECORD_OVERHEAD_BYTES: usize = 256;

const SETTINGS: &[(&str, &str)] = &[
    // The client insists on a group, although it only ever assigns itself partitions.
    ("group.id", "freshet"),
    ("enable.auto.commit", "false"),
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("enable.partition.eof", "true"),
    ("check.crcs", "true"),
    ("fetch.queue.backoff.ms", "10"),
    ("fetch.wait.max.ms", "100"),
    ("reconnect.backoff.max.ms", "2000"),
    // Bootstrapping again would reset the backoff, and so retry a wrong password twenty times a second.
    ("metadata.recovery.strategy", "none"),
];

/// What the client logs when a connection ends, and when a partition's leader changes. It reports neither as an error.
const INTERRUPTIONS: [&str; 2] = ["Broker changed state UP -> ", "]: leaving broker"];

/// Takes note of the client's log and its errors. They come in the queue of the records, ahead of any later one.
#[derive(Default)]
struct Listener {
    /// The last error message, which explains why a call timed out, such as a wrong password.
    complaint: Mutex<Option<String>>,
    /// Whether one of the [`INTERRUPTIONS`] has come since the last event.
    is_interrupted: AtomicBool,
}

impl ClientContext for Listener {
    /// The client repeats its messages endlessly, so they are logged only at debug level. A lasting failure is logged
    /// once, as the source's problem.
    fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
        tracing::debug!("{message}");
        self.is_interrupted.fetch_or(INTERRUPTIONS.iter().any(|words| message.contains(words)), Relaxed);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(RDKafkaErrorCode::AllBrokersDown) {
            // Cut off the timings at the end, so that the same error has the same text each time.
            *self.complaint.lock().unwrap() = reason.split(" (after ").next().map(str::to_owned);
        }
    }
}

impl ConsumerContext for Listener {}

pub(super) struct Broker {
    /// `None` only while the broker is being dropped.
    clients: Option<Arc<Clients>>,
    topic: String,
}

struct Clients {
    consumer: StreamConsumer<Listener>,
    /// A second client, which asks for the topic's id and offsets. On the consumer's connections those requests would wait
    /// behind a fetch.
    witness: BaseConsumer<Listener>,
    /// The settings of the client that [`Broker::read_to`] makes for itself.
    prober: ClientConfig,
}

/// What the client has fetched from a partition.
pub(super) enum Event {
    Record(i32, Record),
    /// The partition has no more records for now, and the client has passed the offsets before this one. That lies
    /// beyond the last record if a transaction marker follows it.
    End(i32, u64),
    /// A connection has ended, or a partition has another leader. The client goes on by itself, at the same offsets.
    Disconnected,
}

impl Broker {
    /// The client fetches about `ahead_bytes` and then pauses, which is how backpressure reaches the topic.
    pub fn new(
        topic: &str,
        settings: Vec<(String, String)>,
        ahead_bytes: usize,
        fetch_bytes: usize,
    ) -> Result<Self, String> {
        let mut config: ClientConfig = settings.into_iter().collect();
        for &(setting, value) in SETTINGS {
            config.set(setting, value);
        }
        config.set("queued.max.messages.kbytes", (ahead_bytes / 1024).to_string());
        config.set("queued.min.messages", (ahead_bytes / RECORD_OVERHEAD_BYTES).to_string());
        // The second setting limits only requests, but may not exceed the first.
        for setting in ["fetch.max.bytes", "message.max.bytes"] {
            config.set(setting, fetch_bytes.to_string());
        }
        if config.get("ssl.ca.pem").is_none() {
            // OpenSSL is built in, so it does not know where this machine keeps its certificates.
            config.set("ssl.ca.location", "probe");
        }
        let describe = |error| match error {
            // The library's own message quotes the value, which may be a secret.
            KafkaError::ClientConfig(_, _, setting, _) => format!("the setting {setting} is not valid"),
            other => other.to_string(),
        };
        let witness = config.create_with_context(Listener::default()).map_err(describe)?;
        let prober = config.clone();
        config.set("debug", "broker").set_log_level(RDKafkaLogLevel::Debug);
        let consumer = config.create_with_context(Listener::default()).map_err(describe)?;
        Ok(Self { clients: Some(Arc::new(Clients { consumer, witness, prober })), topic: topic.to_owned() })
    }

    fn clients(&self) -> &Arc<Clients> {
        self.clients.as_ref().expect("it has not been dropped")
    }

    fn consumer(&self) -> &StreamConsumer<Listener> {
        &self.clients().consumer
    }

    /// Runs a blocking request on another thread. The future borrows nothing, so it can run beside [`Self::receive`] or on
    /// a task of its own.
    fn ask<T: Send + 'static, Q>(&self, question: Q) -> impl Future<Output = Result<T, String>> + use<T, Q>
    where
        Q: FnOnce(&Clients, &str) -> KafkaResult<T> + Send + 'static,
    {
        let (clients, topic) = (self.clients().clone(), self.topic.clone());
        let answer = spawn_blocking(move || {
            let (answer, complaint) =
                (question(&clients, &topic), clients.consumer.context().complaint.lock().unwrap().take());
            answer.map_err(|error| complaint.unwrap_or_else(|| error.to_string()))
        });
        answer.map(|answer| answer.unwrap_or_else(|error| Err(error.to_string())))
    }

    /// The topic's partitions, each with the id of the broker that leads it.
    pub fn partitions(&self) -> impl Future<Output = Result<Vec<(i32, i32)>, String>> + use<> {
        self.ask(|Clients { consumer, .. }, topic| {
            let metadata = consumer.fetch_metadata(Some(topic), ANSWER_WAIT_MAX)?;
            if let Some(error) = metadata.topics().iter().find_map(|topic| topic.error()) {
                return Err(KafkaError::MetadataFetch(error.into()));
            }
            let partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
            Ok(partitions.map(|partition| (partition.id(), partition.leader())).collect())
        })
    }

    pub fn topic_id(&self) -> impl Future<Output = Result<Option<TopicId>, String>> + use<> {
        self.ask(|Clients { witness, .. }, topic| {
            // Drain the client's log and error events, which would otherwise pile up.
            while witness.poll(Duration::ZERO).is_some() {}
            topic_id(witness, topic, ANSWER_WAIT_MAX)
        })
    }

    /// The offset of the `Beginning` or the `End` of each of these partitions. It fails if any of them does.
    pub fn offsets(
        &self,
        partitions: &[i32],
        which: Offset,
    ) -> impl Future<Output = Result<BTreeMap<i32, u64>, String>> + use<> {
        let partitions = partitions.to_vec();
        self.ask(move |Clients { witness, .. }, topic| {
            if partitions.is_empty() {
                return Ok(BTreeMap::new());
            }
            let mut list = TopicPartitionList::new();
            partitions.iter().try_for_each(|partition| list.add_partition_offset(topic, *partition, which))?;
            let mut offsets = BTreeMap::new();
            for found in witness.offsets_for_times(list, ANSWER_WAIT_MAX)?.elements() {
                found.error()?;
                let Offset::Offset(offset) = found.offset() else {
                    return Err(KafkaError::OffsetFetch(RDKafkaErrorCode::OffsetNotAvailable));
                };
                offsets.insert(found.partition(), offset as u64);
            }
            Ok(offsets)
        })
    }

    /// Reads a partition over these offsets, and returns where it really ends if that is sooner. It fails unless the
    /// broker has sent the last record or has said that there are no more.
    pub fn read_to(&self, partition: i32, offsets: Range<u64>) -> impl Future<Output = Result<u64, String>> + use<> {
        self.ask(move |Clients { prober, .. }, topic| {
            let (prober, mut end) = (prober.create::<BaseConsumer>()?, offsets.start);
            let mut list = TopicPartitionList::new();
            list.add_partition_offset(topic, partition, Offset::Offset(end as i64))?;
            prober.assign(&list)?;
            while end < offsets.end {
                match prober.poll(ANSWER_WAIT_MAX) {
                    Some(Ok(message)) => end = message.offset() as u64 + 1,
                    Some(Err(KafkaError::PartitionEOF(_))) => return Ok(end.max(passed(&prober, topic, partition)?)),
                    Some(Err(error)) => return Err(error),
                    None => return Err(KafkaError::MessageConsumption(RDKafkaErrorCode::OperationTimedOut)),
                }
            }
            Ok(end)
        })
    }

    pub fn start(&self, partition: i32, offset: u64) -> Result<(), String> {
        let mut list = TopicPartitionList::new();
        list.add_partition_offset(&self.topic, partition, Offset::Offset(offset as i64))
            .and_then(|()| self.consumer().incremental_assign(&list))
            .map_err(|error| error.to_string())
    }

    /// Stops reading a partition. None of its records is delivered until it is started again.
    pub fn stop(&self, partition: i32) -> Result<(), String> {
        let mut list = TopicPartitionList::new();
        list.add_partition(&self.topic, partition);
        self.consumer().incremental_unassign(&list).map_err(|error| error.to_string())
    }

    /// Waits for an event until the deadline. After an error the partitions must be started again, since the client
    /// might skip what it could not read.
    pub async fn receive(&self, deadline: Instant) -> Result<Option<Event>, String> {
        timeout_at(deadline, self.next_event()).await.ok().transpose()
    }

    /// As [`Self::receive`], but it does not wait.
    pub fn try_receive(&self) -> Result<Option<Event>, String> {
        self.next_event().now_or_never().transpose()
    }

    async fn next_event(&self) -> Result<Event, String> {
        let received = self.consumer().recv().await;
        let is_interrupted = self.consumer().context().is_interrupted.swap(false, Relaxed);
        match received {
            Ok(_) | Err(KafkaError::PartitionEOF(_)) if is_interrupted => Ok(Event::Disconnected),
            Ok(message) => {
                let value = message.payload().map(<[u8]>::to_vec);
                let key = message.key().filter(|_| value.is_none()).map(<[u8]>::to_vec);
                let (offset, timestamp) = (message.offset() as u64, message.timestamp().to_millis().unwrap_or(0));
                Ok(Event::Record(message.partition(), Record { offset, timestamp, key, value }))
            }
            Err(KafkaError::PartitionEOF(partition)) => passed(self.consumer(), &self.topic, partition)
                .map(|offset| Event::End(partition, offset))
                .map_err(|error| error.to_string()),
            Err(error) if is_passing(&error) => Ok(Event::Disconnected),
            Err(error) => Err(error.to_string()),
        }
    }
}

/// The offset after the last record or marker that the client went past. It may date from before the partition was
/// started again, so it can be trusted only once the partition's end has been reached.
fn passed<C: ConsumerContext>(client: &impl Consumer<C>, topic: &str, partition: i32) -> KafkaResult<u64> {
    Ok(match client.position()?.find_partition(topic, partition).map(|position| position.offset()) {
        Some(Offset::Offset(offset)) => offset as u64,
        _ => 0,
    })
}

/// Whether the error is a transient connection failure, from which the client recovers by itself without losing a
/// record.
fn is_passing(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{AllBrokersDown, Authentication, BrokerTransportFailure, Resolve, SSL};
    matches!(error.rdkafka_error_code(), Some(AllBrokersDown | Authentication | BrokerTransportFailure | Resolve | SSL))
}

impl Drop for Broker {
    fn drop(&mut self) {
        // Closing waits for the client's threads.
        let clients = self.clients.take();
        std::thread::spawn(move || drop(clients));
    }
}
