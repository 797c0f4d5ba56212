//! Feeds records to a table, for tests.

use freshet_kafka::Record;
use freshet_plan::{Catalog, KafkaSource, TableSource, Value};
use freshet_protocol::work::Operation;
use freshet_rows::value_at;

use super::avro::{SchemaId, Schemas, WriterSchema};
use super::keys::KeyEvidence;
use super::protobuf;
use super::records::{Stretch, chunks};
use super::stored::Conflicts;

pub(super) struct Fed {
    catalog: Catalog,
    schemas: Schemas,
}

impl Fed {
    pub fn new(columns: &str, options: &str) -> Fed {
        Fed::of(&format!("({columns})"), options)
    }

    pub fn including(columns: &str, included: &str, options: &str) -> Fed {
        Fed::of(&format!("({columns}) INCLUDE {included}"), options)
    }

    fn of(definition: &str, options: &str) -> Fed {
        let sql = format!("CREATE TABLE t {definition} WITH (kafka_brokers = 'nowhere', kafka_topic = 't'{options})");
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &freshet_sql::parse(&sql).unwrap()).unwrap();
        let mut fed = Fed { catalog, schemas: Schemas::new() };
        fed.schemas.extend(protobuf::given(fed.source(), usize::MAX).map(|schema| (protobuf::GIVEN, schema)));
        fed
    }

    pub fn source(&self) -> &KafkaSource {
        let Some(TableSource::Kafka(source)) = self.catalog.sources.values().next() else { unreachable!() };
        source
    }

    /// The schema of the values and that of the keys both have the id 1.
    pub fn avro(columns: &str, options: &str, schemas: [&str; 2]) -> Fed {
        let schema =
            |(is_key, text)| (SchemaId { number: 1, is_key }, WriterSchema::parse(text, &[], usize::MAX).unwrap());
        let options = format!(", format = 'avro', schema_registry = 'http://nowhere'{options}");
        Fed { schemas: [false, true].into_iter().zip(schemas).map(schema).collect(), ..Fed::new(columns, &options) }
    }

    pub fn values(&self, values: &[&str]) -> Vec<String> {
        self.records(&Vec::from_iter(values.iter().map(|value| ("", Some(*value)))))
    }

    /// Takes keys and values. Returns a line for each write, which begins with `+` for an insert, `~` for an update and `-`
    /// for a delete, and then a line for each error, which begins with `!`.
    pub fn records<B: AsRef<[u8]> + ?Sized>(&self, records: &[(&B, Option<&B>)]) -> Vec<String> {
        self.records_after(&mut 0, records)
    }

    /// The same, after records that have left this mark of [`KeyEvidence`] in the log.
    pub fn records_after<B: AsRef<[u8]> + ?Sized>(&self, mark: &mut u64, records: &[(&B, Option<&B>)]) -> Vec<String> {
        let (id, source) = (self.catalog.sources.keys().next().unwrap(), self.source());
        let record = |(offset, (key, value)): (u64, &(&B, Option<&B>))| Record {
            offset,
            timestamp: 0,
            headers: [].into(),
            key: Some(key.as_ref().to_vec()).filter(|key| !key.is_empty()),
            value: value.map(|value| value.as_ref().to_vec()),
        };
        let (table, records) = (&self.catalog.tables[id], Vec::from_iter((0..).zip(records).map(record)));
        let mut lines = Vec::new();
        let evidence = KeyEvidence::from_mark(*mark, source.key_format);
        let stretch = Stretch { records: &records, evidence, ..Stretch::default() };
        for chunk in chunks((table, source), &self.schemas, stretch, &Conflicts::new()) {
            *mark = chunk.evidence.to_mark(source.key_format);
            for (operation, columns) in chunk.runs {
                let sign = match operation {
                    Operation::Insert => '+',
                    Operation::Delete => '-',
                    _ => '~',
                };
                for row in 0..columns[0].len() {
                    let print = |(at, column): (usize, &freshet_plan::Column)| {
                        freshet_scalar::print(&value_at(&columns[at], row), column.ty)
                    };
                    lines.push(format!("{sign} {}", Vec::from_iter(table.live_columns().map(print)).join(", ")));
                }
            }
            lines.extend(
                chunk
                    .errors
                    .iter()
                    .map(|row| if let Value::Text(why) = &row[2] { format!("! {why}") } else { unreachable!() }),
            );
        }
        lines
    }
}

/// A datum of numbers, with the schema 1.
pub(super) fn avro(numbers: &[i64]) -> Vec<u8> {
    let mut bytes = b"\0\0\0\0\x01".to_vec();
    for number in numbers {
        let mut bits = (number << 1 ^ number >> 63) as u64;
        while bits > 0x7f {
            bytes.push(bits as u8 | 0x80);
            bits >>= 7;
        }
        bytes.push(bits as u8);
    }
    bytes
}

pub(super) fn record(name: &str, fields: &[(&str, &str)]) -> String {
    let fields = Vec::from_iter(fields.iter().map(|(name, ty)| format!(r#"{{"name": "{name}", "type": {ty}}}"#)));
    format!(r#"{{"type": "record", "name": "{name}", "fields": [{}]}}"#, fields.join(","))
}

/// An expected error need only have some of the words, and `*` stands for any row.
#[track_caller]
pub(super) fn check(found: Vec<String>, expected: &[&str]) {
    let agrees = |(found, expected): (&String, &&str)| match expected.split_at(2) {
        ("! ", words) => found.starts_with('!') && found.contains(words),
        (sign, "*") => found.starts_with(sign),
        _ => found == expected,
    };
    assert!(found.len() == expected.len() && found.iter().zip(expected).all(agrees), "{found:?} is not {expected:?}");
}
