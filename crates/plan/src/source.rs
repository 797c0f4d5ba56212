//! Where the gateways get the rows of a table that they feed by themselves.

use std::collections::BTreeMap;

use freshet_protocol::TableId;
use serde::{Deserialize, Serialize};

use crate::{Column, Table, Type};

/// The system that a table is fed from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableSource {
    Kafka(KafkaSource),
    Postgres(PostgresSource),
}

/// A table of PostgreSQL, which is followed by logical replication.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresSource {
    pub database: PostgresDatabase,
    pub schema: String,
    pub table: String,
}

/// How to reach a database of PostgreSQL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresDatabase {
    /// Numbers the replication slot. All tables that follow one database share it, and so apply its transactions whole.
    pub slot: u32,
    pub host: String,
    pub port: u16,
    pub name: String,
    /// The user and the settings of TLS, by libpq's names.
    pub settings: BTreeMap<String, String>,
    /// The name of the gateways' secret that is the user's password.
    pub password_secret: Option<String>,
}

/// A Confluent schema registry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchemaRegistry {
    pub url: String,
    /// A user, and the name of the gateways' secret that is its password.
    pub login: Option<(String, String)>,
}

/// A topic of Kafka.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KafkaSource {
    pub topic: String,
    /// How to reach the brokers, by the names that Kafka's clients use.
    pub settings: BTreeMap<String, String>,
    /// More settings, each with the name of the gateways' secret that is its value. No name leads out of a folder.
    pub secrets: BTreeMap<String, String>,
    /// With one, keys and values are Avro in Confluent's framing. Without, they are JSON.
    pub registry: Option<SchemaRegistry>,
    /// Whether a value is a change event of Debezium's, and not a row.
    pub debezium: bool,
    /// Where the records go that are no rows. It is a [`KafkaSource::errors_table`].
    pub errors: TableId,
}

impl KafkaSource {
    /// Its key makes it harmless to write a record's row twice.
    pub fn errors_table(of: &str) -> Table {
        let columns = [("partition", Type::Int4), ("offset", Type::Int8), ("error", Type::Text), ("value", Type::Text)];
        Table {
            name: format!("{of}_errors"),
            columns: columns.map(|(name, ty)| Column { name: name.to_owned(), ty }).into(),
            key: Some(vec![0, 1]),
            required: vec![0, 1],
            watermark: None,
            retention: None,
            alterations: Default::default(),
        }
    }
}
