//! A table that is fed from a Kafka topic.

use std::collections::BTreeMap;

use freshet_protocol::TableId;
use serde::{Deserialize, Serialize};

use crate::{Column, Table, Type};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KafkaSource {
    pub topic: String,
    /// How to reach the brokers, by the names that Kafka's clients use.
    pub settings: BTreeMap<String, String>,
    /// More settings, each with the name of the gateways' secret that is its value. No name leads out of a folder.
    pub secrets: BTreeMap<String, String>,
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
        }
    }
}
