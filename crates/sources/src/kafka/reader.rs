//! Turns a topic's records into batches, until another gateway seals one first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use freshet_gateway::hash_key;
use freshet_kafka::{Bound, Cleanup, Fetcher, Item};
use freshet_plan::{Included, Value};
use freshet_protocol::gateway::{Keys, Read, WrittenKeys};
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_uplink::{UnstoredWrite, Upload};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Topic;
use super::avro::{ALLOCATION_BYTES_MAX, Schemas};
use super::buffer::{Buffer, Diverged};
use super::compaction::Absence;
use super::debezium::TRUNCATED;
use super::feed::{Feed, Finding, SURVEY_INTERVAL, truncation};
use super::keys::{KeyEvidence, UNTOLD};
use super::missed::Missed;
use super::position::Progress;
use super::records::{Stretch, chunks, event_times};
use super::rejections::{Rejected, RejectionLog};
use super::stored::{self, Conflicts, KeyWrite, Stored};

/// How long the reader waits for records, and so how long the result of a survey may go unnoticed.
const READ_WAIT_MAX: Duration = Duration::from_millis(100);
/// The most records in one batch. The reader seals about one batch in each epoch.
const BATCH_RECORDS_MAX: usize = 65_536;
/// A wait or a failure that lasts longer than this is reported as a problem.
const QUIET_MAX: Duration = Duration::from_secs(5);
/// The pause after the cluster has refused a batch, or has not answered.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long the topic's settings are used before the brokers are asked again.
const SETTINGS_AGE_MAX: Duration = Duration::from_secs(10);

/// What some records become.
#[derive(Default)]
struct Encoded {
    writes: Vec<UnstoredWrite>,
    keys: Vec<KeyWrite>,
    evidence: KeyEvidence,
    rejected: Rejected,
    has_truncation: bool,
    has_untold_key: bool,
}

/// Why a reader ends.
enum End {
    /// Another gateway has sealed a batch, so what this one has fetched is out of date.
    Overtaken,
    Failed(String),
}

impl From<String> for End {
    fn from(why: String) -> End {
        End::Failed(why)
    }
}

pub(super) struct Reader {
    feed: Arc<Feed>,
    fetcher: Fetcher,
    /// The number of the topic's last batch. All positions in `buffer` were read after it.
    sequence: u64,
    buffer: Buffer,
    /// Less than [`BATCH_RECORDS_MAX`] while so many records would take too much memory as rows.
    records_max: usize,
    /// Whether the table may have a key in an unusual spelling, so that all keys must be compared with its own.
    has_unusual_keys: bool,
    /// What the records that were decoded have shown of the topic's keys.
    evidence: KeyEvidence,
    /// As the last sealed batch has left it.
    missed: Missed,
    /// Whether the table waits to be told what a key means.
    has_untold_key: bool,
    /// Whether the table keeps rows that its source has truncated.
    has_truncated_rows: bool,
    /// The partitions that the last survey found unreadable, and why.
    unread: BTreeMap<i32, String>,
    /// Whether some of those may become readable, with records that a merge must wait for.
    has_unreachable: bool,
    /// Since when the merge has waited for a partition's records.
    waiting_since: Option<Instant>,
    /// Since when the cluster has taken no batch, and its last reason.
    refusal: Option<(Instant, String)>,
    /// As it is now, and as the log has it. It stays as it began for a table without a key.
    absence: Absence,
    sealed_absence: Absence,
    /// When the brokers were last asked for the topic's settings, and their answer.
    cleanup: Option<(Instant, Option<Cleanup>)>,
    rejections: RejectionLog,
}

impl Reader {
    pub fn new(
        feed: Arc<Feed>,
        sequence: u64,
        has_unusual_keys: bool,
        has_truncated_rows: bool,
        absence: Absence,
        evidence: KeyEvidence,
        missed: Missed,
    ) -> Reader {
        let buffer_bytes = feed.topic.buffer_bytes(&feed.context);
        Reader {
            fetcher: Fetcher::new(feed.client.clone(), buffer_bytes),
            buffer: Buffer::new(buffer_bytes),
            rejections: RejectionLog::new(feed.topic.errors.name.clone()),
            feed,
            sequence,
            records_max: BATCH_RECORDS_MAX,
            has_unusual_keys,
            evidence,
            missed,
            has_untold_key: false,
            has_truncated_rows,
            unread: BTreeMap::new(),
            has_unreachable: false,
            waiting_since: None,
            refusal: None,
            absence,
            sealed_absence: absence,
            cleanup: None,
        }
    }

    /// Returns `Ok` once another gateway has taken over.
    pub async fn run(mut self) -> Result<(), String> {
        match self.read().await {
            Err(End::Overtaken) => Ok(()),
            Err(End::Failed(why)) => Err(why),
        }
    }

    async fn read(&mut self) -> Result<std::convert::Infallible, End> {
        let mut delay = Duration::ZERO;
        loop {
            let (feed, read) = (self.feed.clone(), self.buffer.queues.keys().copied().collect());
            let survey = AbortOnDropHandle::new(tokio::spawn(async move {
                sleep(delay).await;
                feed.survey(read).await
            }));
            while !survey.is_finished() {
                self.step().await?;
            }
            self.heed(survey.await.map_err(|error| error.to_string())??).await?;
            if self.absence.is_undecided()
                && let Some(cleanup) = self.cleanup().await
            {
                self.absence.decide(cleanup);
            }
            if self.absence.needs_sealing(self.sealed_absence) {
                self.seal(self.feed.batch(self.sequence + 1, &[])).await?;
            }
            // Another connection or leader may have other records at the same offsets. The next step starts these
            // partitions again, which checks their last records.
            for partition in self.fetcher.take_interrupted() {
                let queue = self.buffer.queues.get_mut(&partition).expect("it was started from this buffer");
                (queue.is_fetching, queue.is_at_end) = (false, false);
            }
            // If the last reader failed, its problem stays until this one has had the time to get to the same point.
            if !delay.is_zero() || !self.unread.is_empty() {
                self.report();
            }
            delay = SURVEY_INTERVAL;
        }
    }

    async fn heed(&mut self, findings: Vec<(i32, Finding)>) -> Result<(), End> {
        let news = findings.iter().filter_map(|(partition, finding)| match finding {
            Finding::Readable { news, .. } => Some((*partition, (*news)?)),
            Finding::Truncated(offset) => Some((*partition, Progress::Truncated(*offset))),
            _ => None,
        });
        self.record(&news.collect::<Vec<_>>()).await?;
        self.has_unreachable = findings.iter().any(|(_, finding)| matches!(finding, Finding::Unreachable(_)));
        self.unread.clear();
        let must_learn = self.evidence.needs_earlier_records(&self.feed.topic.table, &self.feed.topic.source);
        for (partition, finding) in findings {
            match finding {
                Finding::Readable { position, .. } => {
                    if must_learn {
                        self.feed.learn_before(partition, position.offset, &mut self.evidence).await?;
                    }
                    self.buffer.add(partition, position);
                }
                Finding::Truncated(offset) => _ = self.unread.insert(partition, truncation(offset)),
                Finding::Broken(why) | Finding::Unreachable(why) => _ = self.unread.insert(partition, why),
            }
        }
        let partitions = self.buffer.queues.len() + self.unread.len();
        self.buffer.merges = self.feed.topic.table.watermark.is_some() && partitions > 1;
        Ok(())
    }

    fn report(&self) {
        let unread = self.unread.clone().into_iter().chain(self.fetcher.failures(QUIET_MAX));
        let mut problems: Vec<_> = unread.map(|(partition, why)| format!("partition {partition}: {why}")).collect();
        if self.waiting_since.is_some_and(|since| since.elapsed() > QUIET_MAX) {
            let why = "its records do not arrive, and the other partitions wait so as not to make them late";
            problems.extend(self.buffer.awaited().first().map(|partition| format!("partition {partition}: {why}")));
        }
        problems.extend(self.refusal.clone().filter(|(since, _)| since.elapsed() > QUIET_MAX).map(|(_, why)| why));
        problems.extend(self.has_untold_key.then(|| UNTOLD.to_owned()));
        let topic @ Topic { table, source, .. } = &self.feed.topic;
        let stale =
            |why| format!("table \"{}\" may have rows that topic \"{}\" has deleted: {why}", table.name, source.topic);
        let doubts = self.absence.problem().into_iter().chain(self.has_truncated_rows.then_some(TRUNCATED));
        let problems = problems.iter().map(|why| topic.problem(why)).chain(doubts.map(stale));
        self.feed.context.report(problems.collect());
    }

    /// Fetches records, and seals one batch of them if it can.
    async fn step(&mut self) -> Result<(), End> {
        for (partition, offset) in self.buffer.start_those_with_room() {
            self.fetcher.start(partition, offset);
        }
        self.receive().await?;
        if self.buffer.merges && self.has_unreachable {
            sleep(READ_WAIT_MAX).await;
            return Ok(());
        }
        if self.buffer.needs_sweep() {
            let partitions: Vec<_> = self.buffer.queues.keys().copied().collect();
            self.buffer.begin_sweep(&self.feed.client.offsets(&partitions, Bound::End).await.map_err(String::from)?);
            self.receive().await?;
        }
        self.check_awaited();
        if self.buffer.needs_times(self.records_max) {
            self.read_times().await?;
        }
        let cut = self.buffer.cut(self.records_max);
        self.absence.has_caught_up |=
            self.feed.topic.table.key.is_some() && !cut.is_empty() && self.buffer.is_finished_by(&cut);
        let mut sealed = Rejected::default();
        if !cut.is_empty()
            && let Some((upload, rejected, missed)) = self.pack(&cut).await?
            && self.seal(upload).await?
        {
            self.buffer.advance(&cut);
            (sealed, self.missed) = (rejected, missed);
        }
        if let Some(line) = self.rejections.add(sealed, Instant::now()) {
            tracing::warn!("{line}");
        }
        self.note_completeness();
        Ok(())
    }

    /// Finds out up to which moment the table has all of the topic.
    fn note_completeness(&mut self) {
        let complete_at = self.buffer.complete_at(&self.fetcher.take_ends());
        let Some(as_of) = complete_at.filter(|_| self.unread.is_empty()) else { return };
        // A table that may have rows which its source has deleted must not look fresh.
        if !self.has_truncated_rows && self.absence.problem().is_none() {
            self.feed.context.caught_up([self.feed.topic.id], as_of);
        }
        if self.feed.topic.table.key.is_some() {
            self.absence.catch_up(self.feed.now_ms().saturating_sub(as_of.elapsed().as_millis() as u64));
        }
    }

    /// The topic's settings, unless the brokers don't tell them.
    async fn cleanup(&mut self) -> Option<Cleanup> {
        if self.cleanup.is_none_or(|(asked_at, _)| asked_at.elapsed() > SETTINGS_AGE_MAX) {
            let answer = self.feed.client.cleanup().await.ok();
            self.cleanup = Some((Instant::now(), answer));
        }
        self.cleanup?.1
    }

    /// Takes what the client has fetched, and waits briefly for more unless the buffer is ready for a batch.
    async fn receive(&mut self) -> Result<(), End> {
        let began = Instant::now();
        // Some items take no room, and there may be no end to them.
        while !self.buffer.is_full() && began.elapsed() < SURVEY_INTERVAL {
            let mut next = self.fetcher.receive(began).await.map_err(String::from)?;
            if next.is_none() && !self.buffer.is_ready() {
                next = self.fetcher.receive(began + READ_WAIT_MAX).await.map_err(String::from)?;
            }
            let Some((partition, item)) = next else { break };
            let outcome = match item {
                Item::Record(mut record) => {
                    let Topic { table, source, .. } = &self.feed.topic;
                    // What the table has no use for would only take room in the buffer.
                    record
                        .key
                        .take_if(|_| record.value.is_some() && table.key.is_none() && !source.includes(Included::Key));
                    if !source.includes(Included::Headers) {
                        record.headers = [].into();
                    }
                    self.buffer.push(partition, record)
                }
                Item::Hidden(offsets) => self.buffer.pass(partition, offsets).map(|()| false),
                Item::End(offset) => {
                    self.buffer.reach_end(partition, offset);
                    continue;
                }
            };
            match outcome {
                Ok(false) => {}
                Ok(true) => self.fetcher.stop(partition),
                Err(Diverged) => {
                    let queue = &self.buffer.queues[&partition];
                    let offset = queue.fetched.offset;
                    // If the record that differs was never sealed, the next reader checks the last one that was.
                    if queue.records.is_empty() {
                        self.record(&[(partition, Progress::Truncated(offset))]).await?;
                    }
                    return Err(format!("partition {partition}: {}", truncation(offset)).into());
                }
            }
        }
        if std::mem::take(&mut self.buffer.has_met_gap) && self.feed.topic.table.key.is_some() {
            let (now, cleanup) = (self.feed.now_ms(), self.cleanup().await);
            self.absence.meet_gap(now, cleanup);
        }
        Ok(())
    }

    /// The last offsets of a sweep may belong to no record, and the client says only once that it is at the end. So if
    /// the merge keeps waiting for a partition that seems to be at its end, the client is made to look again.
    fn check_awaited(&mut self) {
        let awaited = self.buffer.awaited();
        self.waiting_since = (!awaited.is_empty()).then(|| self.waiting_since.unwrap_or_else(Instant::now));
        if self.waiting_since.is_some_and(|since| since.elapsed() > SURVEY_INTERVAL) {
            for (partition, queue) in &mut self.buffer.queues {
                if queue.is_at_end && awaited.contains(partition) {
                    self.fetcher.start(*partition, queue.start());
                }
            }
        }
    }

    async fn read_times(&mut self) -> Result<(), String> {
        let untimed = self.buffer.queues.iter().map(|(id, queue)| (*id, queue.times.len()..queue.records.len()));
        let untimed = untimed.filter(|(_, range)| !range.is_empty()).collect();
        let read = |Feed { topic, context, .. }: &Feed, schemas: &Schemas, stretch: Stretch| {
            event_times((&topic.table, &topic.source), schemas, stretch, context.horizon())
        };
        for (partition, times) in self.decode(untimed, read).await? {
            self.buffer.queues.entry(partition).and_modify(|queue| queue.times.extend(times));
        }
        Ok(())
    }

    /// Makes the batch of a cut, with its rows and its bad records. If that grows to twice the size of the buffer, it is
    /// given up, and the next cut is smaller.
    async fn pack(&mut self, cut: &[(i32, usize)]) -> Result<Option<(Upload, Rejected, Missed)>, String> {
        // A row says what the keys of all partitions mean, so the cut is read again until it has nothing new to tell.
        let Encoded { mut writes, keys, mut rejected, has_truncation, has_untold_key, .. } = loop {
            let Some(encoded) = self.encode(cut, Arc::default()).await? else { return Ok(None) };
            if std::mem::replace(&mut self.evidence, encoded.evidence) == encoded.evidence {
                break encoded;
            }
        };
        self.has_untold_key = has_untold_key;
        if has_untold_key {
            // The next cut may have a row that tells.
            sleep(RETRY_PAUSE).await;
            return Ok(None);
        }
        self.has_unusual_keys |= keys.iter().any(KeyWrite::is_unusual);
        let keeps_values = keys.iter().any(|write| !write.is_refused && write.kept() != 0);
        let hashes = || BTreeSet::from_iter(keys.iter().map(|write| hash_key(&write.key)));
        let written = keeps_values.then(|| Keys::Hashes(hashes().into_iter().collect()));
        let lock = match written.clone().filter(|_| self.refusal.is_some()) {
            Some(keys) => Some(stored::lock(&self.feed.context.gateway, &self.feed.topic, keys).await),
            None => None,
        };
        let refused = keys.iter().filter(|write| write.is_refused).count();
        let is_crowded = self.feed.topic.source.spelling.is_some() && self.missed.is_crowded_by(refused);
        let needs_row = |it: &&KeyWrite| {
            if it.is_refused {
                is_crowded && it.key != stored::ANY_ROW
            } else {
                self.has_unusual_keys || it.kept() != 0
            }
        };
        let mut rows = Stored::from_iter(keys.iter().filter(needs_row).map(|write| (write.key.clone(), (None, 0))));
        let (mut read_at, mut missed) = (None, self.missed.clone());
        if !rows.is_empty() {
            read_at = Some(stored::read(&self.feed.context.gateway, &self.feed.topic, &mut rows).await?);
        }
        if !rows.is_empty() || refused > 0 || missed.has_rows() {
            let conflicts = stored::conflicts(&self.feed.topic.table, keys, rows, &mut missed);
            if !conflicts.is_empty() {
                drop(writes);
                let Some(others) = self.encode(cut, conflicts.into()).await? else { return Ok(None) };
                (writes, rejected) = (others.writes, others.rejected);
            }
        }
        self.records_max = BATCH_RECORDS_MAX.min(self.records_max + self.records_max / 8 + 1);
        let progress = |&(partition, count): &(i32, usize)| {
            (partition, Progress::At(self.buffer.queues[&partition].position_after(count)))
        };
        let mut upload = self.feed.batch(self.sequence + 1, &cut.iter().map(progress).collect::<Vec<_>>());
        if self.has_unusual_keys {
            self.feed.note_unusual_keys(&mut upload);
        }
        self.has_truncated_rows |= has_truncation;
        if self.has_truncated_rows {
            self.feed.note_truncated_rows(&mut upload);
        }
        // A statement may delete a row after it was read, and so take away the values that the batch keeps.
        if let Some((keys, epoch)) = written.zip(read_at) {
            upload.batch.keys = vec![WrittenKeys { table: self.feed.topic.id, keys, is_checked: true }];
            upload.batch.read = Some(Read { epoch, expires: None, lock });
        }
        self.feed.note_missed(&mut upload, &self.missed, &missed);
        upload.writes = writes;
        Ok(Some((upload, rejected, missed)))
    }

    /// What a cut becomes, in the order of its partitions. `None` if that is too large.
    async fn encode(&mut self, cut: &[(i32, usize)], conflicts: Arc<Conflicts>) -> Result<Option<Encoded>, String> {
        let records: usize = cut.iter().map(|(_, count)| count).sum();
        let bytes_max = if records > 1 { 2 * self.feed.topic.buffer_bytes(&self.feed.context) } else { usize::MAX };
        let bytes = Arc::new(AtomicUsize::new(0));
        let pack = move |feed: &Feed, schemas: &Schemas, stretch: Stretch| {
            let (context, Topic { source, id, table, errors, .. }) = (&feed.context, &feed.topic);
            let mut encoded = Encoded::default();
            for chunk in chunks((table, source), schemas, stretch, &conflicts) {
                let mut part = Upload::default();
                for (operation, columns) in chunk.runs {
                    part.writes.push(context.pack(*id, table, operation, vec![columns]));
                }
                if let Some([_, Value::Int(offset), ..]) = chunk.errors.first().map(Vec::as_slice) {
                    encoded.rejected.add(Rejected {
                        count: chunk.errors.len(),
                        example: Some((stretch.partition, *offset as u64)),
                    });
                    let types: Vec<_> = errors.columns.iter().map(|column| column.ty).collect();
                    let rows: Vec<_> = chunk.errors.into_iter().map(|row| (row, 1)).collect();
                    let columns = Batch::from_values(&types, &rows).columns;
                    part.writes.push(context.pack(source.errors, errors, Operation::Insert, vec![columns]));
                }
                if bytes.fetch_add(part.bytes(), Ordering::Relaxed) + part.bytes() > bytes_max {
                    return None;
                }
                encoded.writes.extend(part.writes);
                encoded.keys.extend(chunk.keys);
                encoded.evidence = chunk.evidence;
                encoded.has_truncation |= chunk.has_truncation;
                encoded.has_untold_key |= chunk.has_untold_key;
            }
            Some(encoded)
        };
        let mut packed =
            self.decode(cut.iter().map(|&(partition, count)| (partition, 0..count)).collect(), pack).await?;
        packed.sort_unstable_by_key(|(partition, _)| *partition);
        let mut whole = Encoded { evidence: self.evidence, ..Encoded::default() };
        for (_, part) in packed {
            let Some(Encoded { writes, keys, evidence, rejected, has_truncation, has_untold_key }) = part else {
                self.records_max = records / 2;
                return Ok(None);
            };
            whole.writes.extend(writes);
            whole.keys.extend(keys);
            whole.evidence.add(evidence);
            whole.rejected.add(rejected);
            whole.has_truncation |= has_truncation;
            whole.has_untold_key |= has_untold_key;
        }
        Ok(Some(whole))
    }

    /// Runs `work` on the gateway's cores, on a range of the records of each of these partitions.
    async fn decode<T: Send + 'static>(
        &mut self,
        ranges: Vec<(i32, Range<usize>)>,
        work: impl Fn(&Feed, &Schemas, Stretch) -> T + Clone + Send + 'static,
    ) -> Result<Vec<(i32, T)>, String> {
        let (feed, queues, evidence) = (&self.feed, &mut self.buffer.queues, self.evidence);
        // Each thread holds one chunk of records as text, and for Avro or Protobuf one record as the library represents it.
        let mut threads = feed.context.gateway.memory.ingest_buffer_bytes / (4 << 20);
        if let Some(registry) = &feed.registry {
            let records = ranges.iter().flat_map(|(partition, range)| {
                queues[partition].last_row.iter().chain(&queues[partition].records[range.clone()])
            });
            registry.load_for(&feed.topic, evidence, &Vec::from_iter(records)).await?;
            feed.check_loaded_schemas().await?;
        }
        if feed.registry.is_some() || feed.topic.source.protobuf.is_some() {
            threads = 4 * feed.context.gateway.memory.ingest_buffer_bytes / ALLOCATION_BYTES_MAX;
        }
        let schemas = Arc::new(feed.schemas.clone().read_owned().await);
        let mut jobs = Vec::new();
        for (partition, range) in ranges {
            let queue = queues.get_mut(&partition).expect("it has a queue");
            let (records, last_row) = (std::mem::take(&mut queue.records), queue.last_row.take());
            let (shared, schemas, work) = (feed.clone(), schemas.clone(), work.clone());
            let now = feed.context.gateway.stamp().await.map_err(|error| error.to_string())?;
            let job = move || {
                let stretch =
                    Stretch { partition, records: &records[range], last_row: last_row.as_ref(), now, evidence };
                Ok((partition, work(&shared, &schemas, stretch), (records, last_row)))
            };
            jobs.push(feed.context.gateway.cores.run(job));
        }
        let done = stream::iter(jobs).buffer_unordered(threads.max(1)).try_collect::<Vec<_>>().await;
        let mut outcomes = Vec::new();
        for (partition, outcome, lent) in done.map_err(|error| error.to_string())? {
            queues.entry(partition).and_modify(|queue| (queue.records, queue.last_row) = lent);
            outcomes.push((partition, outcome));
        }
        Ok(outcomes)
    }

    /// Seals progress that comes with no records.
    async fn record(&mut self, progress: &[(i32, Progress)]) -> Result<(), End> {
        while !progress.is_empty() && !self.seal(self.feed.batch(self.sequence + 1, progress)).await? {
            self.report();
        }
        Ok(())
    }

    /// Returns `false` if the cluster refused the batch or did not answer. Another batch may then take its number: if
    /// this one was applied after all, the log refuses that one.
    async fn seal(&mut self, mut upload: Upload) -> Result<bool, End> {
        if self.feed.topic.table.key.is_some() {
            self.feed.note_absence(&mut upload, self.absence);
            self.feed.note_keys(&mut upload, self.evidence);
        }
        self.feed.check_topic().await?;
        match self.feed.context.seal(upload).await {
            Ok(true) => {
                self.sequence += 1;
                (self.refusal, self.sealed_absence) = (None, self.absence);
                Ok(true)
            }
            Ok(false) => Err(End::Overtaken),
            Err(error) => {
                let since = self.refusal.take().map_or_else(Instant::now, |(since, _)| since);
                self.refusal = Some((since, error.to_string()));
                sleep(RETRY_PAUSE).await;
                Ok(false)
            }
        }
    }
}
