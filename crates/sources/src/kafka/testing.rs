//! Feeds records to a table, for tests.

use freshet_kafka::Record;
use freshet_plan::{Catalog, TableSource, Value};
use freshet_protocol::work::Operation;
use freshet_rows::value_at;

use super::avro::{SchemaId, Schemas, WriterSchema};
use super::records::{Stretch, chunks};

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
        Fed { catalog, schemas: Schemas::new() }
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
        let Some((id, TableSource::Kafka(source))) = self.catalog.sources.first_key_value() else { unreachable!() };
        let record = |(offset, (key, value)): (u64, &(&B, Option<&B>))| Record {
            offset,
            timestamp: 0,
            headers: [].into(),
            key: Some(key.as_ref().to_vec()).filter(|key| !key.is_empty()),
            value: value.map(|value| value.as_ref().to_vec()),
        };
        let (table, records) = (&self.catalog.tables[id], Vec::from_iter((0..).zip(records).map(record)));
        let mut lines = Vec::new();
        for chunk in chunks((table, source), &self.schemas, Stretch { records: &records, ..Stretch::default() }, &[]) {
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
