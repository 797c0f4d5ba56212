//! One gateway's part in feeding one table.
//!
//! A partition's *position* is the offset after its last applied record, or 0 before the first. It is the `last` of
//! its producer's sequence. Whenever this gateway is unsure of one, it stops reading there and asks the log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef};
use freshet_delivery::Version;
use freshet_plan::{KafkaSource, Value};
use freshet_protocol::TableId;
use freshet_protocol::gateway::Sequence;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::broker::{Broker, Stretch};
use super::identity::TopicId;
use super::records::{Run, runs};
use super::{PRODUCER_PREFIX, secrets};
use crate::{Destination, Error, Gateway, Kind, Result};

/// How often the partitions that this gateway does not read are looked at. One whose position has not moved from one
/// survey to the next is taken over.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a finished survey may wait for a read that has nothing to read.
const READ_WAIT_MAX: Duration = Duration::from_millis(100);
/// The batches of one partition that await their verdicts. There is more than one only if it has deletes.
const BATCHES_IN_FLIGHT_MAX: usize = 256;
/// Beside the partitions' producers there is one of this name, whose position is the topic's id.
const TOPIC: &str = "topic";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Partition {
    /// At this position.
    Ours(u64),
    /// Another gateway seems to read it. It was at this position when it was last seen.
    Theirs(Option<u64>),
    Free,
}

/// What a survey found to do about a partition that is not ours.
enum Advice {
    Watch { position: u64 },
    Take { position: u64, offset: u64 },
}

type Survey = Result<Vec<(i32, Result<Advice, String>)>, String>;

pub(super) struct Feed {
    gateway: Gateway,
    /// Any that has the table will do, since a table never changes.
    version: Arc<Version>,
    table: TableId,
    broker: Broker,
    /// The id that the log holds.
    topic_id: OnceCell<u64>,
}

impl Feed {
    /// Returns only if the client has to be made anew.
    pub async fn run(gateway: Gateway, version: Arc<Version>, table: TableId, secrets: Option<PathBuf>) {
        let (name, source) = (&version.catalog.tables[&table].name, &version.catalog.sources[&table]);
        let report = |problems: Vec<String>| {
            let describe = |problem| format!("table \"{name}\" can't read topic \"{}\": {problem}", source.topic);
            gateway.kafka.set(table, problems.into_iter().map(describe).collect());
        };
        let settings = secrets::settings(source, secrets.as_deref()).await;
        let problem = match settings.and_then(|settings| Broker::new(&source.topic, settings)) {
            Ok(broker) => {
                let (gateway, version) = (gateway.clone(), version.clone());
                let feed = Arc::new(Feed { gateway, version, table, broker, topic_id: OnceCell::new() });
                let Err(problem) = feed.follow(report).await;
                problem
            }
            Err(problem) => problem,
        };
        report(vec![problem]);
        sleep(SURVEY_INTERVAL).await;
    }

    async fn follow(self: Arc<Self>, report: impl Fn(Vec<String>)) -> Result<std::convert::Infallible, String> {
        let mut partitions = BTreeMap::<i32, Partition>::new();
        let start_survey = |partitions: &BTreeMap<_, _>, delay| {
            AbortOnDropHandle::new(tokio::spawn(self.clone().survey(partitions.clone(), delay)))
        };
        let mut survey = start_survey(&partitions, Duration::ZERO);
        loop {
            if survey.is_finished() {
                let advice = survey.await.map_err(|error| error.to_string())??;
                report(self.heed(advice, &mut partitions)?);
                survey = start_survey(&partitions, SURVEY_INTERVAL);
            }
            let read = self.broker.read(Instant::now() + READ_WAIT_MAX).await?;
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
                    tracing::info!(table = self.table.0, partition, %error, "reading again from the log's position");
                    Partition::Free
                });
                if !matches!(state, Partition::Ours(_)) {
                    self.broker.stop(partition)?;
                }
                partitions.insert(partition, state);
            }
        }
    }

    /// Returns the problems.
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

    /// Runs beside the reading, so that a broker that is down delays only its own partitions.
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

    /// Puts the id in the log unless one is there, and returns the one that is.
    async fn pin(&self, id: TopicId) -> Result<u64> {
        match self.ingest(self.table, Operation::Insert, Some(self.sequence(TOPIC, 1, id.get())), Vec::new()).await {
            Ok(_) | Err(Error { kind: Kind::OutOfSequence { .. }, .. }) => self.position(TOPIC).await,
            Err(error) => Err(error),
        }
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

    /// No batch starts at 0, so the refusal of one tells where the next must.
    async fn position(&self, partition: impl Display) -> Result<u64> {
        match self.ingest(self.table, Operation::Insert, Some(self.sequence(partition, 0, 0)), Vec::new()).await {
            Err(Error { kind: Kind::OutOfSequence { expected }, .. }) => Ok(expected - 1),
            other => Err(other.expect_err("the batch was out of sequence")),
        }
    }

    fn sequence(&self, partition: impl Display, first: u64, last: u64) -> Sequence {
        Sequence { producer: format!("{PRODUCER_PREFIX}{}:{partition}", self.table.0).into(), first, last }
    }

    /// Returns what the partition is afterwards.
    async fn deliver(&self, partition: i32, mut position: u64, Stretch { records, end }: Stretch) -> Result<Partition> {
        let (version, table) = (self.version.clone(), self.table);
        let decode = move || Ok(runs(&version.catalog.tables[&table], partition, &records));
        let (mut runs, errors) = self.gateway.cores.run(decode).await?;
        // Markers count as read, or they would look like lost records once the broker has dropped them.
        let last = runs.pop().unwrap_or(Run { operation: Operation::Insert, slices: Vec::new(), end });
        runs.push(Run { end, ..last });
        // First, so that no crash can pass over a bad record without a trace.
        self.keep_errors(errors).await?;
        let batches = runs.into_iter().map(|Run { operation, slices, end }| {
            let sequence = self.sequence(partition, std::mem::replace(&mut position, end) + 1, end);
            self.ingest(table, operation, Some(sequence), slices)
        });
        let verdicts = stream::iter(batches.collect::<Vec<_>>()).buffered(BATCHES_IN_FLIGHT_MAX);
        match verdicts.try_all(std::future::ready).await {
            Ok(true) => Ok(Partition::Ours(position)),
            Ok(false) | Err(Error { kind: Kind::OutOfSequence { .. }, .. }) => Ok(Partition::Theirs(None)),
            Err(error) => Err(error),
        }
    }

    async fn keep_errors(&self, rows: Vec<Vec<Value>>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let KafkaSource { errors, .. } = self.version.catalog.sources[&self.table];
        let types: Vec<_> = self.version.catalog.tables[&errors].columns.iter().map(|column| column.ty).collect();
        let batch = Batch::from_values(&types, &rows.into_iter().map(|row| (row, 1)).collect::<Vec<_>>());
        self.ingest(errors, Operation::Insert, None, vec![batch.columns]).await.map(drop)
    }

    /// Returns whether the batch was applied, and not found to have been already.
    async fn ingest(
        &self,
        table: TableId,
        operation: Operation,
        sequence: Option<Sequence>,
        slices: Vec<Vec<ArrayRef>>,
    ) -> Result<bool> {
        let destination = Destination { table: self.version.catalog.tables[&table].name.clone(), operation, sequence };
        let bytes = slices.iter().flatten().filter_map(|column| column.to_data().get_slice_memory_size().ok()).sum();
        let admission = self.gateway.admit(destination, PRODUCER_PREFIX, bytes).await?;
        if admission.table().0 != table {
            return Err(Error::unavailable("the table has been replaced"));
        }
        Ok(!admission.ingest_with(|_| Ok(slices)).await?.duplicate)
    }
}
