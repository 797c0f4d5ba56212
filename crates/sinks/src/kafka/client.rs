//! Connects to the brokers with librdkafka, whose calls block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use freshet_plan::KafkaSink;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::client::Client;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{BorrowedMessage, DeliveryResult};
use rdkafka::metadata::Metadata;
use rdkafka::producer::ProducerContext;
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};

use super::oauth::Token;
use crate::destination::Target;

/// How long any one call may take.
pub const WAIT_MAX: Duration = Duration::from_secs(30);
const METADATA_WAIT_MAX: Duration = Duration::from_secs(5);
const POLL_WAIT: Duration = Duration::from_millis(100);

/// Keeps the last error that librdkafka has reported. A call that fails mostly says only that it has timed out.
#[derive(Clone, Default)]
pub struct LastError(Arc<Mutex<Option<String>>>);

impl ClientContext for LastError {
    fn error(&self, error: KafkaError, reason: &str) {
        let code = error.rdkafka_error_code();
        if !matches!(code, Some(RDKafkaErrorCode::AllBrokersDown | RDKafkaErrorCode::PartitionEOF))
            && !is_about_group(&error)
        {
            *self.0.lock().unwrap() = Some(reason.to_owned());
        }
    }

    fn log(&self, _: rdkafka::config::RDKafkaLogLevel, _: &str, _: &str) {}
}

/// librdkafka looks for the coordinator of a group that it never joins, and reports it if the brokers refuse. Reading goes on.
fn is_about_group(error: &KafkaError) -> bool {
    error.rdkafka_error_code() == Some(RDKafkaErrorCode::GroupAuthorizationFailed)
}

impl ConsumerContext for LastError {}

impl ProducerContext for LastError {
    type DeliveryOpaque = ();

    fn delivery(&self, outcome: &DeliveryResult, (): ()) {
        // Once a record has failed, all that wait behind it are purged, which tells nothing.
        if let Err((error, _)) = outcome
            && !matches!(
                error.rdkafka_error_code(),
                Some(RDKafkaErrorCode::PurgeQueue | RDKafkaErrorCode::PurgeInflight)
            )
        {
            self.0.lock().unwrap().get_or_insert_with(|| error.to_string());
        }
    }
}

#[derive(Clone)]
pub struct Brokers {
    pub config: ClientConfig,
    pub last_error: LastError,
    token: Option<Token>,
}

/// The sink's settings, with its secrets as they are now.
pub async fn settings(target: &Target<'_>, to: &KafkaSink) -> Result<BTreeMap<String, String>> {
    let mut settings = to.settings.clone();
    for (setting, secret) in &to.secrets {
        settings.insert(setting.clone(), target.context.secret(secret).await.map_err(anyhow::Error::msg)?);
    }
    Ok(settings)
}

impl Brokers {
    pub async fn new(target: &Target<'_>, to: &KafkaSink) -> Result<Brokers> {
        let mut settings = settings(target, to).await?;
        let token = Token::fetch(settings.clone()).await?;
        settings.retain(|name, _| !name.starts_with("sasl.oauthbearer."));
        let mut config = ClientConfig::from_iter(settings);
        config.set("client.id", "freshet").set("allow.auto.create.topics", "false");
        if !to.settings.contains_key("ssl.ca.pem") {
            // OpenSSL is compiled in, and does not know where this system keeps its certificates.
            config.set("ssl.ca.location", "probe");
        }
        Ok(Brokers { config, last_error: LastError::default(), token })
    }

    /// Gives a client the token that it needs, if it needs one.
    pub fn authorize(&self, client: &Client<LastError>) -> Result<()> {
        self.token.as_ref().map_or(Ok(()), |token| token.give_to(client))
    }

    /// Gives a client that lives long its next token, if that is due.
    pub async fn renew_token(&mut self, target: &Target<'_>, to: &KafkaSink, client: &Client<LastError>) -> Result<()> {
        if self.token.as_ref().is_some_and(Token::is_due) {
            self.token = Token::fetch(settings(target, to).await?).await?;
            self.authorize(client)?;
        }
        Ok(())
    }

    /// Runs blocking calls on another thread.
    pub async fn run<T: Send + 'static>(
        &self,
        calls: impl FnOnce(&Brokers) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let brokers = self.clone();
        tokio::task::spawn_blocking(move || calls(&brokers)).await?.map_err(|error| self.explain(error))
    }

    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        match self.last_error.0.lock().unwrap().take() {
            Some(cause) => anyhow!("{error}: {cause}"),
            None => anyhow!("{error}"),
        }
    }

    fn consumer(&self, isolation: &str) -> Result<BaseConsumer<LastError>> {
        let mut config = self.config.clone();
        // It never joins the group, but librdkafka assigns partitions only if there is one.
        config.set("group.id", "freshet").set("enable.auto.commit", "false").set("isolation.level", isolation);
        config
            .set("enable.partition.eof", "true")
            .set("queued.max.messages.kbytes", "8192")
            .set("fetch.wait.max.ms", "50");
        let consumer: BaseConsumer<_> =
            config.set("fetch.queue.backoff.ms", "10").create_with_context(self.last_error.clone())?;
        self.authorize(consumer.client())?;
        Ok(consumer)
    }

    fn metadata(&self, topic: &str) -> Result<Metadata> {
        let consumer = self.consumer("read_committed")?;
        // Errors are reported only to a consumer that is polled.
        Ok(consumer.fetch_metadata(Some(topic), METADATA_WAIT_MAX).inspect_err(|_| _ = consumer.poll(POLL_WAIT))?)
    }

    /// The hosts and ports that the brokers give as their own.
    pub fn addresses(&self, topic: &str) -> Result<BTreeSet<(String, i32)>> {
        Ok(self.metadata(topic)?.brokers().iter().map(|it| (it.host().to_owned(), it.port())).collect())
    }

    fn admin(&self) -> Result<AdminClient<LastError>> {
        let admin: AdminClient<_> = self.config.create_with_context(self.last_error.clone())?;
        self.authorize(admin.inner())?;
        Ok(admin)
    }

    /// A topic's limit on a batch of records. `None` if the brokers do not tell, as without the permission `DescribeConfigs`.
    pub async fn batch_bytes_max(&self, topic: &str) -> Option<usize> {
        let (admin, options) = (self.admin().ok()?, AdminOptions::new().request_timeout(Some(METADATA_WAIT_MAX)));
        let topic = ResourceSpecifier::Topic(topic);
        let described = admin.describe_configs([&topic], &options);
        described.await.ok()?.pop()?.ok()?.get("max.message.bytes")?.value.as_ref()?.parse().ok()
    }

    /// The numbers of a topic's partitions. There are none if it does not exist.
    pub fn partitions(&self, topic: &str) -> Result<Vec<i32>> {
        let metadata = self.metadata(topic)?;
        let found = metadata.topics().first().context("the broker has left out the topic")?;
        match found.error().map(RDKafkaErrorCode::from) {
            None | Some(RDKafkaErrorCode::UnknownTopicOrPartition) => {
                Ok(found.partitions().iter().map(|it| it.id()).collect())
            }
            Some(code) => Err(anyhow!("topic {topic}: {code}")),
        }
    }

    /// Creates a topic unless it exists, or only asks whether that would work. -1 partitions are the brokers' default.
    pub async fn create_topic(
        &self,
        name: &str,
        partitions: i32,
        settings: &[(&str, &str)],
        only_checks: bool,
    ) -> Result<()> {
        let owned = name.to_owned();
        if !self.run(move |brokers| brokers.partitions(&owned)).await?.is_empty() {
            return Ok(());
        }
        let topic =
            NewTopic { config: settings.to_vec(), ..NewTopic::new(name, partitions, TopicReplication::Fixed(-1)) };
        let options = AdminOptions::new().request_timeout(Some(WAIT_MAX)).validate_only(only_checks);
        let admin = self.admin()?;
        let created = admin.create_topics([&topic], &options);
        match created.await?.pop() {
            Some(Err((_, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
                Err(anyhow!("can't create the topic {name}: {code}"))
            }
            _ => Ok(()),
        }
    }

    pub fn reader(&self) -> Result<Reader> {
        Ok(Reader { consumer: self.consumer("read_committed")?, ends: self.consumer("read_uncommitted")? })
    }
}

pub struct Reader {
    consumer: BaseConsumer<LastError>,
    /// A reader of committed records would be told of an end before the oldest open transaction.
    ends: BaseConsumer<LastError>,
}

impl Reader {
    /// Visits a partition's committed records. Unless it `waits` for the open transactions, it ends before the oldest of them.
    pub fn read(
        &self,
        topic: &str,
        partition: i32,
        waits: bool,
        mut visit: impl FnMut(&BorrowedMessage) -> Result<()>,
    ) -> Result<()> {
        let Reader { consumer, ends } = self;
        let (end, began) = (ends.fetch_watermarks(topic, partition, WAIT_MAX)?.1, Instant::now());
        while waits && consumer.fetch_watermarks(topic, partition, WAIT_MAX)?.1 < end {
            ensure!(began.elapsed() < WAIT_MAX, "another producer's transaction is open in the topic {topic}");
            std::thread::sleep(POLL_WAIT);
        }
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(topic, partition, Offset::Beginning)?;
        consumer.assign(&assignment)?;
        let mut deadline = Instant::now() + WAIT_MAX;
        loop {
            let polled = deadline.checked_duration_since(Instant::now()).and_then(|left| consumer.poll(left));
            match polled.with_context(|| format!("the topic {topic} can't be read"))? {
                Err(KafkaError::PartitionEOF(ended)) if ended == partition => return Ok(()),
                Err(error) if is_about_group(&error) => continue,
                record => visit(&record?)?,
            }
            deadline = Instant::now() + WAIT_MAX;
        }
    }
}
