//! The requests about a topic, and their answers, as <https://kafka.apache.org/protocol> describes them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;

use crate::wire::{Parser, Writer, offset, success};
use crate::{Error, Result};

/// A kind of request.
pub(crate) struct Api {
    pub key: i16,
    /// The versions that this client speaks.
    pub versions: RangeInclusive<i16>,
    pub first_flexible: i16,
}

/// Zstandard needs version 10.
pub(crate) const FETCH: Api = Api { key: 1, versions: 4..=10, first_flexible: 12 };
pub(crate) const LIST_OFFSETS: Api = Api { key: 2, versions: 2..=2, first_flexible: 6 };
/// Topics have ids since version 10.
pub(crate) const METADATA: Api = Api { key: 3, versions: 4..=12, first_flexible: 9 };
pub(crate) const SASL_HANDSHAKE: Api = Api { key: 17, versions: 1..=1, first_flexible: i16::MAX };
pub(crate) const API_VERSIONS: Api = Api { key: 18, versions: 0..=3, first_flexible: 3 };
pub(crate) const DESCRIBE_CONFIGS: Api = Api { key: 32, versions: 0..=2, first_flexible: 4 };
pub(crate) const SASL_AUTHENTICATE: Api = Api { key: 36, versions: 0..=0, first_flexible: 2 };

pub(crate) const OFFSET_OUT_OF_RANGE: i16 = 1;
pub(crate) const UNSUPPORTED_VERSION: i16 = 35;
/// Stands for no replica, no epoch and no offset.
const NONE: i32 = -1;
const READ_COMMITTED: u8 = 1;

/// The most brokers in a cluster. Each may take two connections.
const BROKERS_MAX: usize = 1024;
/// The least that a fetch asks for, in all and of each partition.
const FETCH_BYTES_MIN: usize = 256 << 10;

pub fn explain(code: i16) -> String {
    let words = match code {
        OFFSET_OUT_OF_RANGE => "the offset is out of range",
        2 => "a record is corrupt",
        3 => "unknown topic or partition",
        5 | 78 => "the partition has no leader that is ready",
        6 | 74 | 75 => "the partition has another leader",
        17 => "the topic's name is not valid",
        29 => "this user may not read the topic",
        33 => "the SASL mechanism is not enabled",
        34 => "SASL is not expected on this port",
        56 => "its disk has failed",
        58 => "authentication has failed",
        76 => "it can't send the topic's compression",
        _ => "an error",
    };
    format!("{words} (code {code})")
}

/// Who leads a partition, and the number of the election that chose it. Each is -1 if there is none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leader {
    pub broker: i32,
    pub(crate) epoch: i32,
}

#[derive(Default)]
pub struct Metadata {
    /// It tells the topic from an earlier one of the same name. It is 0 before Kafka 2.8.
    pub topic_id: u128,
    pub partitions: BTreeMap<i32, Leader>,
    /// Each broker's host and port, by its id.
    pub(crate) brokers: BTreeMap<i32, (String, u16)>,
}

impl Metadata {
    pub(crate) fn request(body: &mut Writer, version: i16, topic: &str) {
        body.count(1);
        if version >= 10 {
            body.put(0u128.to_be_bytes());
        }
        // The topic is not to be created, and neither the cluster's permissions nor the topic's are wanted.
        let flags = 1 + usize::from((8..=10).contains(&version)) + usize::from(version >= 8);
        body.string(topic).end_structure().put(vec![0; flags]).end_structure();
    }

    pub(crate) fn parse(mut answer: Parser, version: i16, partitions_max: usize) -> Result<Metadata> {
        let mut metadata = Metadata::default();
        let _throttle = answer.int()?;
        for _ in 0..at_most(answer.count()?, BROKERS_MAX, "the number of brokers")? {
            let (id, host, port, _rack) = (answer.int()?, answer.string()?, answer.int()?, answer.string()?);
            answer.end_structure()?;
            metadata.brokers.insert(id, (host, port as u16));
        }
        let (_cluster, _controller) = (answer.string()?, answer.int()?);
        if answer.count()? != 1 {
            return Err(Error::Damaged);
        }
        answer.success()?;
        let _name = answer.string()?;
        if version >= 10 {
            metadata.topic_id = bytes::Buf::try_get_u128(&mut answer.bytes)?;
        }
        let _is_internal = answer.take(1)?;
        for _ in 0..at_most(answer.count()?, partitions_max, "the number of partitions")? {
            // A partition's error only says that its leader or a replica is away.
            let (_error, partition, broker) = (answer.short()?, answer.int()?, answer.int()?);
            let epoch = if version >= 7 { answer.int()? } else { NONE };
            // These are the replicas, those in sync, and those that are offline.
            (0..if version >= 5 { 3 } else { 2 }).try_for_each(|_| answer.skip_ints())?;
            answer.end_structure()?;
            metadata.partitions.insert(partition, Leader { broker, epoch });
        }
        let is_numbered = metadata.partitions.keys().copied().eq(0..metadata.partitions.len() as i32);
        if is_numbered { Ok(metadata) } else { Err(Error::Damaged) }
    }
}

fn at_most(count: usize, max: usize, what: &'static str) -> Result<usize> {
    if count <= max { Ok(count) } else { Err(Error::TooLarge(what)) }
}

/// What a topic's settings say about compaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cleanup {
    pub is_compacted: bool,
    /// The least time for which compaction keeps a tombstone.
    pub tombstone_retention: Duration,
}

impl Cleanup {
    /// That of a compacted topic with Kafka's default retention.
    pub const COMPACTED: Cleanup = Cleanup { is_compacted: true, tombstone_retention: Duration::from_secs(24 * 3600) };
    const POLICY: &str = "cleanup.policy";
    const RETENTION: &str = "delete.retention.ms";

    pub(crate) fn request(body: &mut Writer, version: i16, topic: &str) {
        const TOPIC: u8 = 2;
        body.count(1).put([TOPIC]).string(topic).count(2).string(Self::POLICY).string(Self::RETENTION);
        if version >= 1 {
            // Synonyms are not wanted.
            body.put([0]);
        }
    }

    /// A setting that the answer leaves out has Kafka's default.
    pub(crate) fn parse(mut answer: Parser, version: i16) -> Result<Cleanup> {
        let _throttle = answer.int()?;
        if answer.count()? != 1 {
            return Err(Error::Damaged);
        }
        answer.success()?;
        let (_message, _kind, _topic) = (answer.string()?, answer.take(1)?, answer.string()?);
        let mut cleanup = Cleanup { is_compacted: false, ..Self::COMPACTED };
        for _ in 0..answer.count()? {
            let (name, value, _flags) = (answer.string()?, answer.string()?, answer.take(3)?);
            for _ in 0..if version >= 1 { answer.count()? } else { 0 } {
                let _synonym = (answer.string()?, answer.string()?, answer.take(1)?);
            }
            if name == Self::POLICY {
                cleanup.is_compacted = value.contains("compact");
            } else if name == Self::RETENTION {
                cleanup.tombstone_retention = Duration::from_millis(value.parse().map_err(|_| Error::Damaged)?);
            }
        }
        Ok(cleanup)
    }
}

/// One of the two offsets between which a partition has committed records, or one between them.
#[derive(Clone, Copy)]
pub enum Bound {
    Start,
    End,
    /// That of the first record whose timestamp is at least this. It is `u64::MAX` if there is none.
    Time(i64),
}

impl Bound {
    pub(crate) fn request(self, body: &mut Writer, topic: &str, partitions: &[i32]) {
        body.int(NONE).put([READ_COMMITTED]).count(1).string(topic).count(partitions.len());
        let time = match self {
            Bound::Start => -2,
            Bound::End => -1,
            Bound::Time(time) => time,
        };
        for partition in partitions {
            body.int(*partition).long(time);
        }
    }

    /// Fails unless each of the partitions has an offset.
    pub(crate) fn parse(self, mut answer: Parser, partitions: &[i32]) -> Result<Vec<(i32, u64)>> {
        let _throttle = answer.int()?;
        let offsets = of_partitions(&mut answer, partitions.len(), |answer| {
            answer.success()?;
            let _timestamp = answer.long()?;
            match (self, answer.long()?) {
                (Bound::Time(_), -1) => Ok(u64::MAX),
                (_, number) => offset(number),
            }
        })?;
        partitions.iter().map(|partition| Ok((*partition, *offsets.get(partition).ok_or(Error::Damaged)?))).collect()
    }
}

/// Reads a list of topics, each with a list of partitions. It may have no more of either than were asked for.
fn of_partitions<T>(
    answer: &mut Parser,
    asked: usize,
    parse: impl Fn(&mut Parser) -> Result<T>,
) -> Result<BTreeMap<i32, T>> {
    let mut parts = BTreeMap::new();
    for _ in 0..answer.count()? {
        let _topic = answer.string()?;
        for _ in 0..answer.count()? {
            if parts.len() == asked || parts.insert(answer.int()?, parse(answer)?).is_some() {
                return Err(Error::Damaged);
            }
        }
    }
    Ok(parts)
}

/// Where to fetch a partition.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub partition: i32,
    pub leader: Leader,
    pub offset: u64,
}

/// A partition's part of the answer to a fetch.
pub(crate) struct Fetched {
    /// The offset before which all transactions have ended.
    pub end: u64,
    /// The offset after all records. It is beyond `end` while a transaction is open, and committed records may lie between.
    pub written: u64,
    /// The first offset and the producer of each transaction among the batches that was aborted.
    pub aborted: Vec<(i64, i64)>,
    /// The last of them may be cut short.
    pub batches: Bytes,
}

impl Fetched {
    /// The broker answers as soon as it has a record, and otherwise after `wait`. It keeps its answer below `bytes`,
    /// unless one batch of records is larger.
    pub fn request(body: &mut Writer, version: i16, topic: &str, wanted: &[Wanted], wait: Duration, bytes: usize) {
        let [bytes, each] = [bytes, bytes / wanted.len().max(1)].map(|bytes| bytes.max(FETCH_BYTES_MIN) as i32);
        body.int(NONE).int(wait.as_millis() as i32).int(1).int(bytes).put([READ_COMMITTED]);
        if version >= 7 {
            // There is no fetch session, and none is to be made.
            body.int(0).int(NONE);
        }
        body.count(1).string(topic).count(wanted.len());
        for Wanted { partition, leader, offset } in wanted {
            body.int(*partition);
            if version >= 9 {
                body.int(leader.epoch);
            }
            body.long(*offset as i64);
            if version >= 5 {
                body.long(NONE.into());
            }
            body.int(each);
        }
        if version >= 7 {
            body.count(0);
        }
    }

    pub fn parse(mut answer: Parser, version: i16, asked: usize) -> Result<BTreeMap<i32, Result<Fetched>>> {
        let _throttle = answer.int()?;
        if version >= 7 {
            answer.success()?;
            let _session = answer.int()?;
        }
        of_partitions(&mut answer, asked, |answer| {
            let (error, high_watermark, last_stable) = (answer.short()?, answer.long()?, answer.long()?);
            if version >= 5 {
                let _start = answer.long()?;
            }
            let mut aborted = Vec::new();
            for _ in 0..answer.count()? {
                let (producer, first) = (answer.long()?, answer.long()?);
                aborted.push((first, producer));
            }
            let (batches, end) = (answer.blob()?, if last_stable < 0 { high_watermark } else { last_stable });
            Ok(success(error).and_then(|()| {
                Ok(Fetched { end: offset(end)?, written: offset(high_watermark.max(end))?, aborted, batches })
            }))
        })
    }
}
