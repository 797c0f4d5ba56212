//! The options of a sink. No message here repeats a value, which might be a password.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{
    KafkaSink, ParquetSink, PostgresSink, SinkDestination, SinkEnvelope, SinkSettings, Type, Value, WebhookSink,
};
use sqlparser::ast::{self, SqlOption};

use super::pools::constant;
use super::source::{self, Known, Options};
use super::table::duration;
use crate::syntax::identifier;
use crate::{Condition, Error, Result};

const INVALID: Condition = Condition::INVALID_PARAMETER;

/// Those beyond [`source::CONNECTION_OPTIONS`].
const OPTIONS: &[Known] = &[
    ("emit", "", &["changes", "inserts"]),
    ("snapshot", "", &["true", "false"]),
    ("max_backlog", "", &[]),
    ("commit_interval", "", &[]),
    ("webhook_url", "", &[]),
    ("webhook_signing_secret", "", &[]),
    ("postgres_schema", "", &[]),
    ("envelope", "", &["upsert", "debezium", "none"]),
    ("parquet_path", "", &[]),
];
/// These decide what the destination holds, so they can't change under a sink that has written to it.
const FIXED: &[&str] = &["emit", "snapshot", "postgres_schema", "kafka_topic", "format", "envelope", "parquet_path"];
const MAX_BACKLOG: Duration = Duration::from_hours(7 * 24);
/// Readers of Parquet are slow on many small files.
const PARQUET_COMMIT_INTERVAL: Duration = Duration::from_secs(60);

type Written = BTreeMap<String, String>;

fn known() -> Vec<Known> {
    [OPTIONS, source::CONNECTION_OPTIONS].concat()
}

fn string(text: String) -> ast::Expr {
    ast::Expr::value(ast::Value::SingleQuotedString(text))
}

pub fn read(options: &[SqlOption]) -> Result<Written> {
    let mut options = options.to_vec();
    for option in &mut options {
        let SqlOption::KeyValue { key, value } = option else {
            return Err(INVALID.error("a sink's options are written as name = 'value'"));
        };
        match &*identifier(key) {
            name if name.starts_with("iceberg_") => {
                return Err(Error::unsupported("a sink to Iceberg").hint("Write Parquet files, with parquet_path."));
            }
            "snapshot" if let Value::Bool(flag) = constant(value, Type::Bool)? => *value = string(flag.to_string()),
            "max_backlog" | "commit_interval" => *value = string(format!("{} seconds", duration(value)?.as_secs_f64())),
            _ => {}
        }
    }
    Ok(source::read_options(&options, &known())?.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
}

/// The options after `ALTER SINK .. SET`.
pub fn changed(before: &Written, options: &[SqlOption]) -> Result<Written> {
    let mut after = before.clone();
    after.extend(read(options)?);
    match FIXED.iter().find(|name| before.get(**name) != after.get(**name)) {
        Some(name) => Err(INVALID.error(format!("a sink's {name} can't be changed")).hint("Create another sink.")),
        None => Ok(after),
    }
}

pub fn has_snapshot(options: &Written) -> bool {
    options.get("snapshot").is_none_or(|flag| flag == "true")
}

pub fn settings(written: &Written) -> Result<SinkSettings> {
    let mut options: Options =
        known().iter().filter_map(|(name, ..)| Some((*name, written.get(*name)?.clone()))).collect();
    options.remove("snapshot");
    let only_inserts = options.remove("emit").is_some_and(|emit| emit == "inserts");
    let mut interval = |name| options.remove(name).map(|text| duration(&string(text))).transpose();
    let (max_backlog, commit_interval) =
        (interval("max_backlog")?.unwrap_or(MAX_BACKLOG), interval("commit_interval")?);
    let destination = destination(&mut options, only_inserts)?;
    if let Some(other) = options.keys().next() {
        return Err(INVALID.error(format!("{other} is not an option of a {} sink", destination.kind())));
    }
    let is_parquet = matches!(destination, SinkDestination::Parquet(_));
    let commit_interval = commit_interval.unwrap_or(if is_parquet { PARQUET_COMMIT_INTERVAL } else { Duration::ZERO });
    INVALID.unless(max_backlog > commit_interval * 2, "max_backlog must be more than twice the commit_interval")?;
    Ok(SinkSettings { destination, only_inserts, max_backlog, commit_interval })
}

/// Takes the options that it uses.
fn destination(options: &mut Options, only_inserts: bool) -> Result<SinkDestination> {
    if let Some(url) = options.remove("webhook_url") {
        source::parse_url("webhook_url", &url, ["https", "http"], "webhook_signing_secret")?;
        Ok(SinkDestination::Webhook(WebhookSink { url, signing_secret: options.remove("webhook_signing_secret") }))
    } else if let Some(url) = options.remove("postgres_url") {
        let database = source::database(&url, options.remove("postgres_password_secret"), 0)?;
        let schema = options.remove("postgres_schema").unwrap_or_else(|| "public".to_owned());
        Ok(SinkDestination::Postgres(PostgresSink { database, schema }))
    } else if let Some(path) = options.remove("parquet_path") {
        parquet(&path).map(SinkDestination::Parquet)
    } else if options.keys().any(|name| name.starts_with("kafka_")) {
        let source::Topic { topic, settings, secrets, registry } = source::topic(options, "a sink to Kafka")?;
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let (most, reserved) = (KafkaSink::TOPIC_LENGTH_MAX, KafkaSink::RECEIPTS_PREFIX);
        let complaint = format!("a kafka_topic has up to {most} letters, digits, dots, dashes and underscores");
        INVALID.unless(topic.len() <= most && topic.bytes().all(is_allowed), complaint)?;
        let complaint = format!("topics that begin with \"{reserved}\" are for the sinks' positions");
        INVALID.unless(!topic.starts_with(reserved), complaint)?;
        let envelope = match options.remove("envelope").as_deref() {
            Some("debezium") => SinkEnvelope::Debezium,
            Some("upsert") if only_inserts => return Err(INVALID.error("envelope = 'upsert' needs emit = 'changes'")),
            Some("upsert") | None if !only_inserts => SinkEnvelope::Upsert,
            _ => SinkEnvelope::None,
        };
        Ok(SinkDestination::Kafka(KafkaSink { topic, settings, secrets, registry, envelope }))
    } else {
        let hint = "Give webhook_url, postgres_url, kafka_brokers and kafka_topic, or parquet_path.";
        Err(INVALID.error("a sink needs a destination").hint(hint))
    }
}

fn parquet(path: &str) -> Result<ParquetSink> {
    let (bucket, prefix) = match path.strip_prefix("s3://") {
        Some(rest) => rest.split_once('/').map_or((Some(rest), ""), |(bucket, prefix)| (Some(bucket), prefix)),
        None => (None, path),
    };
    let is_valid = bucket.map_or(path.starts_with('/'), |bucket| !bucket.is_empty());
    INVALID.unless(is_valid, "parquet_path must be s3://bucket/prefix, or the absolute path of a directory")?;
    Ok(ParquetSink { bucket: bucket.map(str::to_owned), prefix: prefix.to_owned() })
}
