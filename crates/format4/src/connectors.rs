//! Sources and sinks.

use std::collections::{BTreeMap, BTreeSet};

use arbitrary::Arbitrary;
pub use freshet_format3::connectors::*;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::epochs::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum TableSource {
    Kafka(KafkaSource),
    Postgres(PostgresSource),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct KafkaSource {
    pub topic: String,
    pub settings: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub registry: Option<SchemaRegistry>,
    pub protobuf: Option<Protobuf>,
    pub start: KafkaStart,
    pub position: Option<KafkaPosition>,
    pub key_format: Option<KeyFormat>,
    pub included: BTreeMap<usize, Included>,
    pub from: Option<String>,
    pub envelope: Envelope,
    pub binary: Option<BinaryHandling>,
    pub spelling: Option<usize>,
    pub errors: TableId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct KafkaPosition {
    pub topic: u64,
    pub offsets: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum KeyFormat {
    Registry,
    Json,
    Integer,
    Text,
    Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sinks {
    pub by_name: BTreeMap<String, Sink>,
    pub cluster: u64,
    pub adopted: CatalogVersion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sink {
    pub views: Vec<SinkView>,
    pub pool: Name,
    pub options: BTreeMap<String, String>,
    pub settings: SinkSettings,
    pub is_paused: bool,
    pub run: Result<SinkRun, SinkHalt>,
    pub nettings: Nettings,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Nettings {
    pub named: Vec<Netting>,
    pub judged: Epoch,
    pub shown_elsewhere: BTreeSet<BacklogId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Netting {
    pub view: String,
    pub first: Epoch,
    pub last: Epoch,
    pub cause: GapCause,
    pub holds_sink: bool,
    pub certain_upto: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum GapCause {
    Incomplete,
    Stop,
    Error,
    Mixed,
    BadRow,
}
