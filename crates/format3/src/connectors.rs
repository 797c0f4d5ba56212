//! The sources and sinks of a catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::epochs::*;
use crate::plan::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sinks {
    pub by_name: BTreeMap<String, Sink>,
    pub cluster: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sink {
    pub views: Vec<SinkView>,
    pub pool: Name,
    pub options: BTreeMap<String, String>,
    pub settings: SinkSettings,
    pub is_paused: bool,
    pub run: Result<SinkRun, SinkHalt>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SinkView {
    pub name: String,
    pub own_name: String,
    pub view: ViewId,
    pub columns: Vec<Column>,
    pub key: Option<Vec<usize>>,
    pub backlog: BacklogId,
    pub forks: BTreeMap<TeamId, ForkedBacklog>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SinkSettings {
    pub destination: SinkDestination,
    pub only_inserts: bool,
    pub max_backlog: Duration,
    pub commit_interval: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum SinkDestination {
    Webhook(WebhookSink),
    Postgres(PostgresSink),
    Kafka(KafkaSink),
    Parquet(ParquetSink),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct WebhookSink {
    pub url: String,
    pub signing_secret: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PostgresSink {
    pub database: PostgresDatabase,
    pub schema: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct KafkaSink {
    pub topic: String,
    pub settings: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub registry: Option<SchemaRegistry>,
    pub envelope: SinkEnvelope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum SinkEnvelope {
    Upsert,
    Debezium,
    None,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ParquetSink {
    pub bucket: Option<String>,
    pub prefix: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SinkRun {
    pub number: u32,
    pub version: CatalogVersion,
    pub start: SinkStart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum SinkStart {
    Now,
    Snapshot,
    Rewrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum SinkHalt {
    Restored,
    MaxBacklog,
    BacklogLost,
}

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
    pub included: BTreeMap<usize, Included>,
    pub from: Option<String>,
    pub envelope: Envelope,
    pub binary: Option<BinaryHandling>,
    pub spelling: Option<usize>,
    pub errors: TableId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SchemaRegistry {
    pub url: String,
    pub login: Option<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Protobuf {
    Registry,
    Given { schema: String, message: Option<String> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum KafkaStart {
    Earliest,
    Latest,
    At(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Included {
    Timestamp,
    Key,
    Partition,
    Offset,
    Headers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Envelope {
    None,
    Debezium,
    Flattened,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum BinaryHandling {
    Bytes,
    Base64,
    Base64UrlSafe,
    Hex,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PostgresSource {
    pub database: PostgresDatabase,
    pub schema: String,
    pub table: String,
    pub publication: Option<String>,
    pub from: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PostgresDatabase {
    pub slot: u32,
    pub host: String,
    pub port: u16,
    pub name: String,
    pub settings: BTreeMap<String, String>,
    pub password_secret: Option<String>,
}
