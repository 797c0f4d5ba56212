//! External sources: the systems from which gateways pull a table's rows.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{CatalogVersion, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, Table, Type};

/// The system that a table is fed from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableSource {
    Kafka(KafkaSource),
    Postgres(PostgresSource),
}

impl TableSource {
    /// The entry of [`Catalog::named_sources`] that it has its address from.
    pub fn named(&self) -> Option<&str> {
        match self {
            Self::Kafka(KafkaSource { from, .. }) | Self::Postgres(PostgresSource { from, .. }) => from.as_deref(),
        }
    }
}

/// A PostgreSQL table that is followed by logical replication.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresSource {
    pub database: PostgresDatabase,
    pub schema: String,
    pub table: String,
    /// A publication that somebody else maintains. Without one, Freshet makes its own.
    pub publication: Option<String>,
    /// See [`TableSource::named`].
    pub from: Option<String>,
}

/// What has been copied of the tables that follow PostgreSQL. Nothing else of them may be read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// For each column of each such table, the version since which it has had its source's values.
    pub columns: BTreeMap<TableId, Vec<Option<CatalogVersion>>>,
    /// The views of sinks that read something which has not been copied. Workers lack the plans to work that out.
    pub awaited_by: BTreeSet<ViewId>,
}

impl Copies {
    /// Whether some of the table has yet to be copied.
    pub fn is_due(&self, table: TableId) -> bool {
        self.columns.get(&table).is_some_and(|columns| columns.contains(&None))
    }
}

/// How to connect to a PostgreSQL database.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresDatabase {
    /// The number of the replication slot. All tables that follow one database share a slot, so that each of its
    /// transactions is applied atomically.
    pub slot: u32,
    pub host: String,
    pub port: u16,
    pub name: String,
    /// The user and the TLS settings, under libpq's names for them.
    pub settings: BTreeMap<String, String>,
    /// The name of the secret, kept on the gateways, that holds the user's password.
    pub password_secret: Option<String>,
}

/// A Confluent schema registry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchemaRegistry {
    pub url: String,
    /// A user name, and the name of the gateways' secret that holds the password.
    pub login: Option<(String, String)>,
}

/// What each value of a topic is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// A row. One that shows itself to be a flattened event is read as that.
    None,
    /// A change event of Debezium.
    Debezium,
    /// The row of such an event, in Debezium's encodings.
    Flattened,
}

/// The values of a Debezium connector's `binary.handling.mode`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BinaryHandling {
    Bytes,
    Base64,
    Base64UrlSafe,
    Hex,
}

/// Where a table begins in the partitions that its topic has when it is first seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KafkaStart {
    Earliest,
    Latest,
    /// At the first record whose timestamp is at least this many milliseconds after 1970.
    At(i64),
}

/// Where a topic stood when a statement worked out its [`KafkaStart`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KafkaPosition {
    /// A hash of the topic's id, or 0 if its brokers give topics none.
    pub topic: u64,
    /// The first offset to read of each partition that it had.
    pub offsets: Vec<u64>,
}

/// How a topic's keys are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyFormat {
    /// Avro or Protobuf, after the id of a schema in the table's registry.
    Registry,
    Json,
    /// In two, four or eight bytes, the highest first.
    Integer,
    Text,
    Bytes,
}

impl KeyFormat {
    pub const ALL: [Self; 5] = [Self::Registry, Self::Json, Self::Integer, Self::Text, Self::Bytes];
    /// As they are written in the option `kafka_key_format`, in the same order.
    pub const NAMES: [&str; 5] = ["registry", "json", "integer", "text", "bytes"];
}

/// A part of a Kafka record, other than its value, that a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Included {
    Timestamp,
    Key,
    Partition,
    Offset,
    Headers,
}

impl Included {
    pub const ALL: [Self; 5] = [Self::Timestamp, Self::Key, Self::Partition, Self::Offset, Self::Headers];

    /// Its keyword after `INCLUDE`.
    pub fn name(self) -> &'static str {
        ["TIMESTAMP", "KEY", "PARTITION", "OFFSET", "HEADERS"][self as usize]
    }

    /// The type of its column, unless the table declares another.
    pub fn type_name(self) -> &'static str {
        ["timestamptz", "bytea", "integer", "bigint", "jsonb"][self as usize]
    }
}

/// Where the schemas of a topic's Protobuf values come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protobuf {
    Registry,
    /// The text of a `.proto` file, and the full name of the message unless that is the file's first.
    Given {
        schema: String,
        message: Option<String>,
    },
}

/// A Kafka topic that feeds a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KafkaSource {
    pub topic: String,
    /// The connection settings, under the names that Kafka's clients use.
    pub settings: BTreeMap<String, String>,
    /// The settings whose values are secret, each with the name of the gateways' secret that holds it. Secrets are
    /// files, so a name is never a path that could lead out of their folder.
    pub secrets: BTreeMap<String, String>,
    /// If there is a registry, keys and values are Avro in Confluent's framing, and otherwise JSON, unless they are `protobuf`.
    pub registry: Option<SchemaRegistry>,
    pub protobuf: Option<Protobuf>,
    pub start: KafkaStart,
    /// What that start meant when the table was created, unless it is the earliest.
    pub position: Option<KafkaPosition>,
    /// Without one, it is learned from the records.
    pub key_format: Option<KeyFormat>,
    /// The columns that take nothing from a record's value, by their positions.
    pub included: BTreeMap<usize, Included>,
    /// See [`TableSource::named`].
    pub from: Option<String>,
    pub envelope: Envelope,
    /// How Debezium writes bytes, if the table says so.
    pub binary: Option<BinaryHandling>,
    /// For Debezium's records, the position of a `bigint` column without a name. Each row records in it how its key is
    /// spelled in the source, so that two rows there can't become one here.
    pub spelling: Option<usize>,
    /// How often its user has declared that no row has missed a change, apart from those that are known to have.
    pub trusted: u32,
    /// The dead-letter table, for records that can't be decoded as rows. See [`KafkaSource::errors_table`].
    pub errors: TableId,
}

impl KafkaSource {
    /// The settings that say where OAUTHBEARER's tokens come from, and what they are for.
    pub const TOKEN_URL: &str = "sasl.oauthbearer.token.endpoint.url";
    pub const TOKEN_SCOPE: &str = "sasl.oauthbearer.scope";

    pub fn includes(&self, part: Included) -> bool {
        self.included.values().any(|included| *included == part)
    }

    /// The definition of the dead-letter table for the table named `of`. It is keyed by partition and offset, so
    /// writing a record's error twice is harmless.
    pub fn errors_table(of: &str) -> Table {
        let columns = [("partition", Type::Int4), ("offset", Type::Int8), ("error", Type::Text), ("value", Type::Text)];
        Table {
            name: format!("{of}_errors"),
            columns: columns.map(|(name, ty)| Column { name: name.to_owned(), ty }).into(),
            key: Some(vec![0, 1]),
            required: vec![0, 1],
            declared: Default::default(),
            whole_names: Default::default(),
            watermark: None,
            retention: None,
            expiry: None,
            history: None,
            timestamp_unit: None,
            replaces_rows: false,
            version_column: None,
            constraints: Default::default(),
            alterations: Default::default(),
        }
    }
}

impl Catalog {
    /// The columns of a table in which no row has a NULL.
    ///
    /// Formats 2 and 3 may have NULL for a value that Debezium sent as unavailable, even in a column that is `NOT NULL`. So
    /// in a table of its changes only the key is certain.
    pub fn never_null(&self, id: TableId) -> &[usize] {
        let table = &self.tables[&id];
        match self.sources.get(&id) {
            Some(TableSource::Kafka(source)) if source.envelope != Envelope::None => {
                table.key.as_deref().unwrap_or_default()
            }
            _ => &table.required,
        }
    }
}
