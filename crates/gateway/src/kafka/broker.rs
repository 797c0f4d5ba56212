//! One topic, through librdkafka. Its calls that block are kept off the gateway's threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_plan::KafkaSource;
use futures::FutureExt;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::records::Record;

/// One read, over all partitions. A feed makes about one in each epoch.
const READ_BYTES_MAX: usize = 16 * 1024 * 1024;
/// Of one partition in one read. So many fit a decoded batch even in the widest table.
const READ_RECORDS_MAX: usize = 16_384;
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

const SETTINGS: &[(&str, &str)] = &[
    // The client insists on a group, although it only ever assigns itself partitions.
    ("group.id", "freshet"),
    ("enable.auto.commit", "false"),
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    // It fetches this far ahead and then pauses, which is how a slow cluster holds the topic back.
    ("queued.max.messages.kbytes", "32768"),
    ("fetch.queue.backoff.ms", "10"),
    ("fetch.wait.max.ms", "100"),
    ("reconnect.backoff.max.ms", "2000"),
    // Starting over from the first brokers forgets the backoff, and would try a wrong password twenty times a second.
    ("metadata.recovery.strategy", "none"),
];

/// Keeps the client's last complaint, which says why a call timed out: a wrong password, say.
#[derive(Default)]
struct Complaint(Mutex<Option<String>>);

impl ClientContext for Complaint {
    /// It repeats itself without end. What lasts is logged once, as a problem.
    fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
        tracing::debug!("{message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(RDKafkaErrorCode::AllBrokersDown) {
            // Without the timings at its end, it reads the same each time.
            *self.0.lock().unwrap() = reason.split(" (after ").next().map(str::to_owned);
        }
    }
}

impl ConsumerContext for Complaint {}

pub(super) struct Broker {
    /// `None` only while it is dropped.
    consumer: Option<Arc<StreamConsumer<Complaint>>>,
    topic: String,
}

impl Broker {
    pub fn new(source: &KafkaSource) -> Result<Self, String> {
        let mut config: ClientConfig = source.settings.clone().into_iter().collect();
        SETTINGS.iter().for_each(|&(setting, value)| _ = config.set(setting, value));
        if !source.settings.contains_key("ssl.ca.pem") {
            // OpenSSL is built in, so it does not know where this machine keeps its certificates.
            config.set("ssl.ca.location", "probe");
        }
        let consumer = config.create_with_context(Complaint::default()).map_err(|error| match error {
            // Its own message has the value, which may be a secret.
            KafkaError::ClientConfig(_, _, setting, _) => format!("the setting {setting} is not valid"),
            other => other.to_string(),
        })?;
        Ok(Self { consumer: Some(Arc::new(consumer)), topic: source.topic.clone() })
    }

    fn consumer(&self) -> &Arc<StreamConsumer<Complaint>> {
        self.consumer.as_ref().expect("it has not been dropped")
    }

    /// The future borrows nothing, so it can run beside [`Self::read`] or on a task of its own.
    fn ask<T: Send + 'static, Q>(&self, question: Q) -> impl Future<Output = Result<T, String>> + use<T, Q>
    where
        Q: FnOnce(&StreamConsumer<Complaint>, &str) -> KafkaResult<T> + Send + 'static,
    {
        let (consumer, topic) = (self.consumer().clone(), self.topic.clone());
        let answer = spawn_blocking(move || {
            let (answer, complaint) = (question(&consumer, &topic), consumer.context().0.lock().unwrap().take());
            answer.map_err(|error| complaint.unwrap_or_else(|| error.to_string()))
        });
        answer.map(|answer| answer.unwrap_or_else(|error| Err(error.to_string())))
    }

    pub fn partitions(&self) -> impl Future<Output = Result<Vec<i32>, String>> + use<> {
        self.ask(|consumer, topic| {
            let metadata = consumer.fetch_metadata(Some(topic), ANSWER_WAIT_MAX)?;
            if let Some(error) = metadata.topics().iter().find_map(|topic| topic.error()) {
                return Err(KafkaError::MetadataFetch(error.into()));
            }
            Ok(metadata.topics().iter().flat_map(|topic| topic.partitions()).map(|partition| partition.id()).collect())
        })
    }

    /// The offsets that the broker has.
    pub fn offsets(&self, partition: i32) -> impl Future<Output = Result<Range<u64>, String>> + use<> {
        self.ask(move |consumer, topic| {
            consumer.fetch_watermarks(topic, partition, ANSWER_WAIT_MAX).map(|(low, high)| low as u64..high as u64)
        })
    }

    pub fn start(&self, partition: i32, offset: u64) -> Result<(), String> {
        let mut list = TopicPartitionList::new();
        list.add_partition_offset(&self.topic, partition, Offset::Offset(offset as i64))
            .and_then(|()| self.consumer().incremental_assign(&list))
            .map_err(|error| error.to_string())
    }

    /// No record of the partition comes after this, until it is started again.
    pub fn stop(&self, partition: i32) -> Result<(), String> {
        let mut list = TopicPartitionList::new();
        list.add_partition(&self.topic, partition);
        self.consumer().incremental_unassign(&list).map_err(|error| error.to_string())
    }

    /// Waits for a record until the deadline, and takes all that have come by then. After an error the partitions
    /// must be started again, since the client might go on past what it could not read.
    pub async fn read(&self, deadline: Instant) -> Result<BTreeMap<i32, Vec<Record>>, String> {
        let (mut partitions, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut next = timeout_at(deadline, self.consumer().recv()).await.ok();
        while let Some(received) = next.take() {
            match received {
                Ok(message) => {
                    let records = partitions.entry(message.partition()).or_default();
                    let value = message.payload().map(<[u8]>::to_vec);
                    let key = message.key().filter(|_| value.is_none()).map(<[u8]>::to_vec);
                    records.push(Record { offset: message.offset() as u64, key, value });
                    bytes += size_of::<Record>() + message.key_len() + message.payload_len();
                    if bytes >= READ_BYTES_MAX || records.len() == READ_RECORDS_MAX {
                        break;
                    }
                }
                Err(error) if is_passing(&error) => {}
                Err(error) => return Err(error.to_string()),
            }
            next = self.consumer().recv().now_or_never();
        }
        Ok(partitions)
    }
}

/// Trouble with a connection, which the client mends by itself and which costs no record.
fn is_passing(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{AllBrokersDown, Authentication, BrokerTransportFailure, Resolve, SSL};
    matches!(error.rdkafka_error_code(), Some(AllBrokersDown | Authentication | BrokerTransportFailure | Resolve | SSL))
}

impl Drop for Broker {
    fn drop(&mut self) {
        // Closing waits for the client's threads.
        let consumer = self.consumer.take();
        std::thread::spawn(move || drop(consumer));
    }
}
