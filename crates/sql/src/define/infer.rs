//! Turns `CREATE TABLE (*)` and `IMPORT FOREIGN SCHEMA` into statements that list their columns, and gives a
//! `kafka_start` its offsets.
//!
//! This crate talks to no other system. So it hands out a [`Question`], and the gateway comes back with the answer. The
//! statements that result are ordinary DDL, which means the same whenever it is applied again.

use freshet_plan::{Catalog, KafkaPosition, KafkaSource, KafkaStart, PostgresSource, TableSource};
use freshet_scalar::text::quote_literal;
use sqlparser::ast::{ColumnOption, SqlOption, TableConstraint};

use super::{named_source, source};
use crate::limits::on_large_stack;
use crate::syntax::{CreateTable, Import, Offsets, Syntax, identifier, parse_statement, quoted};
use crate::{Condition, Error, Result, Statement};

/// What a statement needs to know of a source.
pub enum Question {
    /// The tables of the source's schema. Its `table` means nothing.
    Postgres { source: PostgresSource, only: Option<Vec<String>>, except: Vec<String> },
    /// One table, with the position of its start unless that is the earliest.
    Kafka {
        source: KafkaSource,
        /// Whether it is to have the fields of the topic's newest schema.
        needs_columns: bool,
        /// Whether the statement may find its table there already, and then needs no position.
        is_conditional: bool,
    },
}

/// A table as its source describes it.
#[derive(Default)]
pub struct ForeignTable {
    pub name: String,
    /// Each column's name, and its type as SQL.
    pub columns: Vec<(String, String)>,
    pub key: Vec<String>,
    pub position: Option<KafkaPosition>,
}

impl Statement {
    /// It is cheap, and errs only towards `true`.
    pub fn may_ask(&self) -> bool {
        let has_sign = || self.sql.contains('*') || self.words().iter().any(|word| word == "kafka_start");
        self.tag.starts_with("IMPORT") || self.tag == "CREATE TABLE" && has_sign()
    }

    /// What must be answered before the statement can be applied to the catalog, after those that come `before` it.
    pub fn question(&self, catalog: &Catalog, before: &[Statement]) -> Result<Option<Question>> {
        let mut sources = Catalog { named_sources: catalog.named_sources.clone(), ..Catalog::default() };
        crate::define(&mut sources, &Vec::from_iter(before.iter().filter(|it| it.tag.ends_with("SOURCE")).cloned()))?;
        on_large_stack(|| match parse_statement(&self.sql)? {
            Syntax::CreateTable(create) if create.star.is_some() => question_of_table(&create, &sources).map(Some),
            Syntax::CreateTable(create) => Ok(match source::described(&create, &sources, 0) {
                Ok(Some(TableSource::Kafka(source))) if source.start != KafkaStart::Earliest => {
                    Some(Question::Kafka { source, needs_columns: false, is_conditional: create.if_not_exists })
                }
                _ => None,
            }),
            Syntax::Import(Import { schema, only, except, source: name, .. }) => {
                let mut options = named_source::options_of(&sources, &name)?;
                Condition::WRONG_OBJECT_TYPE
                    .unless(source::is_of_postgres(&options), "only PostgreSQL has schemas to import")?;
                options.insert("postgres_table", format!("{}.any_table", quoted(&schema)));
                Ok(Some(Question::Postgres {
                    source: source::postgres(options, Some(name), &sources, 0)?,
                    only,
                    except,
                }))
            }
            _ => Ok(None),
        })
    }

    /// The statements that this one stands for, given the answer to its [question](Statement::question).
    pub fn answered(&self, tables: &[ForeignTable]) -> Result<Vec<Statement>> {
        let texts = on_large_stack(|| -> Result<Vec<String>> {
            Ok(match parse_statement(&self.sql)? {
                Syntax::CreateTable(create) => {
                    let spelled = |table| without_star(&with_position(&self.sql, &create, table), &create, table);
                    tables.iter().map(spelled).collect()
                }
                Syntax::Import(import) => tables.iter().map(|table| imported(&import, table)).collect(),
                _ => vec![self.sql.clone()],
            })
        })?;
        Ok(texts.into_iter().map(|sql| Statement { sql, tag: "CREATE TABLE", ..self.clone() }).collect())
    }
}

fn question_of_table(create: &CreateTable, sources: &Catalog) -> Result<Question> {
    match source::described(create, sources, 0)? {
        Some(TableSource::Postgres(source)) => {
            Ok(Question::Postgres { only: Some(vec![source.table.clone()]), source, except: Vec::new() })
        }
        Some(TableSource::Kafka(source))
            if source.envelope == freshet_plan::Envelope::None
                && (source.registry.is_some() || source.protobuf.is_some()) =>
        {
            Ok(Question::Kafka { source, needs_columns: true, is_conditional: create.if_not_exists })
        }
        _ => Err(not_inferred()),
    }
}

pub(super) fn not_inferred() -> Error {
    Error::unsupported("inferring these columns")
        .hint("List them. They are inferred from PostgreSQL, and from Avro and Protobuf without an envelope.")
}

/// The columns and the key of `table` that `create` does not declare itself.
fn elements(create: &CreateTable, table: &ForeignTable) -> Vec<String> {
    let is_declared = |name: &str| create.columns.iter().any(|column| identifier(&column.name) == name);
    let inferred = table.columns.iter().filter(|(name, _)| !is_declared(name));
    let mut elements = Vec::from_iter(inferred.map(|(name, ty)| format!("{} {ty}", quoted(name))));
    let mut options = create.columns.iter().flat_map(|column| &column.options);
    let has_key = options.any(|it| matches!(it.option, ColumnOption::PrimaryKey(_)))
        || create.constraints.iter().any(|it| matches!(it, TableConstraint::PrimaryKey(_)));
    if !has_key && !table.key.is_empty() {
        elements
            .push(format!("PRIMARY KEY ({})", Vec::from_iter(table.key.iter().map(|name| quoted(name))).join(", ")));
    }
    elements
}

/// The options come after the columns, so the star stays where it is.
fn with_position(sql: &str, create: &CreateTable, table: &ForeignTable) -> String {
    let start = create.options.iter().find_map(|option| match option {
        SqlOption::KeyValue { key, .. } if identifier(key) == "kafka_start" => Some(key.span.start),
        _ => None,
    });
    let (Some(start), Some(KafkaPosition { topic, offsets })) = (start, &table.position) else { return sql.to_owned() };
    let (before, after) = sql.split_at(Offsets::new(sql).of(start));
    let offsets = Vec::from_iter(offsets.iter().map(u64::to_string)).join(" ");
    format!("{before}{} = '{topic} {offsets}', {after}", source::POSITION)
}

fn without_star(sql: &str, create: &CreateTable, table: &ForeignTable) -> String {
    let (Some(star), mut offsets) = (create.star, Offsets::new(sql)) else { return sql.to_owned() };
    let (start, end, mut elements) = (offsets.of(star.start), offsets.of(star.end), elements(create, table));
    elements.extend(sql[..end].ends_with(',').then(String::new));
    format!("{}{}{}", &sql[..start], elements.join(", "), &sql[end..])
}

fn imported(Import { schema, source, into, .. }: &Import, table: &ForeignTable) -> String {
    let (name, elements) = (quoted(&table.name), elements(&CreateTable::default(), table).join(", "));
    let there = quote_literal(&format!("{}.{name}", quoted(schema)));
    format!("CREATE TABLE {}.{name} ({elements}) FROM {} TABLE {there}", quoted(into), quoted(source))
}
