//! One gateway's task for feeding one table from Kafka.
//!
//! A partition's *position* is the offset after its last applied record, or 0 before the first. It is the `last` of its
//! producer's sequence. Whenever this gateway is unsure of a position, it stops reading that partition and asks
//! Freshet's log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::Sequence;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_uplink::Upload;
use futures::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Topic;
use super::avro::unframe;
use super::broker::{Broker, Stretch};
use super::identity::TopicId;
use super::records::runs;
use super::registry::Registry;
use crate::Result;
use crate::source::{Context, PRODUCER_PREFIX};

/// How often a *survey* checks the positions of the partitions that this gateway does not read. If a position has not
/// moved from one survey to the next, this gateway takes the partition over.
pub(super) const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a read waits for records, and so how long the result of a survey may go unnoticed.
const READ_WAIT_MAX: Duration = Duration::from_millis(100);
/// Beside the partitions' producers there is one with this name, whose position is used to store the topic's id.
const TOPIC: &str = "topic";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Partition {
    /// This gateway reads the partition, which is at this position.
    Ours(u64),
    /// Another gateway seems to read the partition. This is its position at the last survey, if there was one.
    Theirs(Option<u64>),
    Free,
}

/// What to do, after a survey, about a partition that this gateway does not read.
enum Advice {
    Watch { position: u64 },
    Take { position: u64, offset: u64 },
}

type Survey = Result<Vec<(i32, Result<Advice, String>)>, String>;

pub(super) struct Feed {
    context: Context,
    topic: Topic,
    broker: Broker,
    registry: Option<Registry>,
    /// The topic's id as Freshet's log has recorded it.
    topic_id: OnceCell<u64>,
}

impl Feed {
    pub async fn new(context: Context, topic: Topic) -> Result<Feed, String> {
        let mut settings: Vec<_> = topic.source.settings.clone().into_iter().collect();
        for (setting, name) in &topic.source.secrets {
            settings.push((setting.clone(), context.secret(name).await?));
        }
        let registry = match &topic.source.registry {
            Some(registry) => Some(Registry::new(&context, registry).await?),
            None => None,
        };
        let broker = Broker::new(&topic.source.topic, settings)?;
        Ok(Feed { context, topic, broker, registry, topic_id: OnceCell::new() })
    }

    /// Reads the topic and seals its records. It returns only after an error for which the Kafka client must be created
    /// again.
    pub async fn follow(self: Arc<Self>) -> Result<std::convert::Infallible, String> {
        let mut partitions = BTreeMap::<i32, Partition>::new();
        let start_survey = |partitions: &BTreeMap<_, _>, delay| {
            AbortOnDropHandle::new(tokio::spawn(self.clone().survey(partitions.clone(), delay)))
        };
        let mut survey = start_survey(&partitions, Duration::ZERO);
        loop {
            if survey.is_finished() {
                let advice = survey.await.map_err(|error| error.to_string())??;
                let problems = self.heed(advice, &mut partitions)?;
                self.context.report(problems.iter().map(|problem| self.topic.problem(problem)).collect());
                survey = start_survey(&partitions, SURVEY_INTERVAL);
            }
            let read = self.broker.read(Instant::now() + READ_WAIT_MAX).await?;
            if let Some(registry) = &self.registry {
                let records = read.values().flat_map(|stretch| &stretch.records);
                registry.load(records.filter_map(|record| Some(unframe(record.bytes()?)?.0)).collect()).await?;
            }
            let deliveries = read.into_iter().filter_map(|(partition, stretch)| {
                let &Partition::Ours(position) = partitions.get(&partition)? else { return None };
                let delivered = (stretch.end > position).then(|| self.deliver(partition, position, stretch))?;
                Some(async move { (partition, delivered.await) })
            });
            let deliveries: Vec<_> = deliveries.collect();
            if !deliveries.is_empty() {
                self.check_topic().await?;
            }
            for (partition, delivered) in join_all(deliveries).await {
                let state = delivered.unwrap_or_else(|error| {
                    tracing::info!(table = self.topic.id.0, partition, %error, "reading again from the log's position");
                    Partition::Free
                });
                if !matches!(state, Partition::Ours(_)) {
                    self.broker.stop(partition)?;
                }
                partitions.insert(partition, state);
            }
        }
    }

    /// Acts on a survey's advice, and returns the problems that it found.
    fn heed(
        &self,
        survey: Vec<(i32, Result<Advice, String>)>,
        partitions: &mut BTreeMap<i32, Partition>,
    ) -> Result<Vec<String>, String> {
        let mut problems = Vec::new();
        for (partition, advice) in survey {
            match advice {
                Ok(Advice::Watch { position }) => _ = partitions.insert(partition, Partition::Theirs(Some(position))),
                Ok(Advice::Take { position, offset }) => {
                    self.broker.start(partition, offset)?;
                    partitions.insert(partition, Partition::Ours(position));
                }
                Err(problem) => problems.push(format!("partition {partition}: {problem}")),
            }
        }
        Ok(problems)
    }

    /// Surveys the partitions that this gateway does not read. It runs beside the reading, so that a broker that is
    /// down delays only its own partitions.
    async fn survey(self: Arc<Self>, known: BTreeMap<i32, Partition>, delay: Duration) -> Survey {
        sleep(delay).await;
        let ids = self.broker.partitions().await?;
        self.check_topic().await?;
        let states = ids.into_iter().map(|id| (id, *known.get(&id).unwrap_or(&Partition::Free)));
        let others = states.filter(|(_, state)| !matches!(state, Partition::Ours(_)));
        let this = &self;
        Ok(join_all(others.map(|(partition, state)| async move { (partition, this.advise(partition, state).await) }))
            .await)
    }

    /// Fails unless the topic is the one that the table was first fed from.
    async fn check_topic(&self) -> Result<(), String> {
        let Some(id) = self.broker.topic_id().await? else { return Ok(()) };
        let first = self.topic_id.get_or_try_init(|| self.pin(id)).await.map_err(|error| error.to_string())?;
        if *first == id.get() { Ok(()) } else { Err("it has been deleted and made anew".to_owned()) }
    }

    /// Records the topic's id in the log, unless one is recorded already. Returns the recorded id.
    async fn pin(&self, id: TopicId) -> Result<u64> {
        self.context.seal(self.batch(TOPIC, 1, id.get())).await?;
        self.position(TOPIC).await
    }

    async fn advise(&self, partition: i32, state: Partition) -> Result<Advice, String> {
        let position = self.position(partition).await.map_err(|error| error.to_string())?;
        if matches!(state, Partition::Theirs(seen) if seen != Some(position)) {
            return Ok(Advice::Watch { position });
        }
        let offsets = self.broker.offsets(partition).await?;
        match position {
            0 => Ok(Advice::Take { position, offset: offsets.start }),
            _ if position < offsets.start => {
                Err(format!("the broker has dropped its records from offset {position}, which were never read"))
            }
            _ if position > offsets.end => Err(format!("it ends before offset {position}, up to which it was read")),
            _ => Ok(Advice::Take { position, offset: position }),
        }
    }

    async fn position(&self, partition: impl Display) -> Result<u64> {
        self.context.position(&self.producer(partition)).await
    }

    /// The name of a partition's producer. It contains the id of the dead-letter table, since the table's own id
    /// changes when it is truncated.
    fn producer(&self, partition: impl Display) -> Arc<str> {
        format!("{PRODUCER_PREFIX}kafka:{}:{partition}", self.topic.source.errors.0).into()
    }

    /// A batch with this sequence, and no writes yet.
    fn batch(&self, partition: impl Display, first: u64, last: u64) -> Upload {
        let mut upload = Upload::default();
        upload.batch.sequence = Some(Sequence { producer: self.producer(partition), first, last });
        upload
    }

    /// Seals the stretch's rows and its bad records in one batch. Returns the partition's new state.
    async fn deliver(self: &Arc<Self>, partition: i32, position: u64, stretch: Stretch) -> Result<Partition> {
        // Transaction markers count as read. Otherwise they would look like lost records once the broker has deleted
        // them.
        let (feed, Stretch { records, end }) = (self.clone(), stretch);
        let schemas = self.registry.as_ref().map(|registry| registry.schemas.clone()).unwrap_or_default();
        let schemas = schemas.read_owned().await;
        let pack = move || {
            let (context, Topic { source, id, table, errors }) = (&feed.context, &feed.topic);
            let (runs, refused) = runs((table, source), &schemas, partition, &records);
            let mut upload = feed.batch(partition, position + 1, end);
            for (operation, columns) in runs {
                upload.writes.push(context.pack(*id, table, operation, vec![columns]));
            }
            if !refused.is_empty() {
                let types: Vec<_> = errors.columns.iter().map(|column| column.ty).collect();
                let rows = Batch::from_values(&types, &refused.into_iter().map(|row| (row, 1)).collect::<Vec<_>>());
                upload.writes.push(context.pack(source.errors, errors, Operation::Insert, vec![rows.columns]));
            }
            Ok(upload)
        };
        let is_sealed = self.context.seal(self.context.gateway.cores.run(pack).await?).await?;
        Ok(if is_sealed { Partition::Ours(end) } else { Partition::Theirs(None) })
    }
}
