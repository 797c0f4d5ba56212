//! Avro in Confluent's framing, with schemas under the subjects `TOPIC-key` and `TOPIC-value`.

use anyhow::{Context, Result, ensure};
use apache_avro::Schema;
use apache_avro::types::Value as Datum;
use apache_avro::writer::datum::GenericDatumWriter;
use freshet_plan::{KafkaSink, SchemaRegistry, SinkEnvelope, SinkView, Type, Value, visible};
use freshet_rows::array::List;
use freshet_rows::value_at;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value as Json, json};

use super::records::{Content, DIFF, has_diff, key_of, operation};
use crate::destination::{Target, mismatch};
use crate::events::Chunk;
use crate::webhook::http_client;

/// No more of a registry's reply is read.
const REPLY_BYTES_MAX: usize = 1 << 20;

pub struct Avro<'a> {
    view: &'a SinkView,
    key: Vec<usize>,
    /// Of keys and of values, each with its id in the registry.
    schemas: [(u32, Schema); 2],
}

/// What precedes a datum of the schema with this id.
pub fn frame(schema: u32) -> Vec<u8> {
    [&[0], &schema.to_be_bytes()[..]].concat()
}

/// The id of a key's or a value's schema, and its datum. `None` if it is JSON.
pub fn unframe(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (id, datum) = bytes.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), datum))
}

/// A type that Avro lacks becomes PostgreSQL's text. So does a `numeric`, which must not be rounded.
fn avro_type(ty: Type) -> Json {
    let logical = |base: &str, name: &str| json!({"type": base, "logicalType": name});
    let present = match ty {
        Type::Bool => json!("boolean"),
        Type::Int2 | Type::Int4 => json!("int"),
        Type::Int8 => json!("long"),
        Type::Float4 => json!("float"),
        Type::Float8 => json!("double"),
        Type::Bytea => json!("bytes"),
        Type::Date => logical("int", "date"),
        Type::Time => logical("long", "time-micros"),
        Type::Timestamp => logical("long", "local-timestamp-micros"),
        Type::TimestampTz => logical("long", "timestamp-micros"),
        Type::Array(element) => json!({"type": "array", "items": avro_type(element.ty())}),
        _ => json!("string"),
    };
    json!(["null", present])
}

fn nullable(datum: Option<Datum>) -> Datum {
    Datum::Union(datum.is_some().into(), Box::new(datum.unwrap_or(Datum::Null)))
}

fn datum(value: Value, ty: Type) -> Datum {
    nullable(Some(match (value, ty) {
        (Value::Null, _) => return nullable(None),
        (Value::Bool(flag), _) => Datum::Boolean(flag),
        (Value::Int(number), Type::Int2 | Type::Int4) => Datum::Int(number as i32),
        (Value::Int(number), Type::Int8) => Datum::Long(number),
        (Value::Float(bits), Type::Float4) => Datum::Float(f64::from_bits(bits) as f32),
        (Value::Float(bits), _) => Datum::Double(f64::from_bits(bits)),
        (Value::Bytes(bytes), Type::Bytea) => Datum::Bytes(bytes),
        (Value::Int(days), Type::Date) => Datum::Date(days as i32),
        (Value::Int(micros), Type::Time) => Datum::TimeMicros(micros),
        (Value::Int(micros), Type::Timestamp) => Datum::LocalTimestampMicros(micros),
        (Value::Int(micros), Type::TimestampTz) => Datum::TimestampMicros(micros),
        (Value::Bytes(bytes), Type::Array(element)) => {
            Datum::Array((List { bytes: &bytes, element }).values().map(|item| datum(item, element.ty())).collect())
        }
        (value, _) => Datum::String(freshet_scalar::print(&value, ty)),
    }))
}

/// The schemas of keys and of values.
fn schemas(target: &Target, to: &KafkaSink, key: &[usize]) -> Result<[(Json, Schema); 2]> {
    let columns = visible(&target.sink.views[0].columns);
    let field = |name: &str, ty: Json| json!({"name": name, "type": ty});
    let column = |at: usize| json!({"name": columns[at].name, "type": avro_type(columns[at].ty), "default": null});
    let record = |name: &str, fields: Vec<Json>| json!({"type": "record", "name": name, "namespace": "freshet", "fields": fields});
    let diff = has_diff(target, to).then(|| field(DIFF, json!("int")));
    let mut value = record("Row", (0..columns.len()).map(column).chain(diff).collect());
    if to.envelope == SinkEnvelope::Debezium {
        let fields = vec![
            field("before", json!(["null", value])),
            field("after", json!(["null", "freshet.Row"])),
            field("source", record("Source", vec![field("table", json!("string")), field("epoch", json!("long"))])),
            field("op", json!("string")),
            field("ts_ms", json!("long")),
        ];
        value = record("Envelope", fields);
    }
    let parsed = |json: Json| match Schema::parse_str(&json.to_string()) {
        Ok(schema) => Ok((json, schema)),
        Err(error) => Err(mismatch(format!("the view's columns make no Avro schema: {error}"))),
    };
    Ok([parsed(record("Key", key.iter().copied().map(column).collect()))?, parsed(value)?])
}

async fn request(target: &Target<'_>, registry: &SchemaRegistry, method: Method, path: &str) -> Result<RequestBuilder> {
    let request = http_client()?.request(method, format!("{}/{path}", registry.url));
    let Some((user, secret)) = &registry.login else { return Ok(request) };
    Ok(request.basic_auth(user, Some(target.context.secret(secret).await.map_err(anyhow::Error::msg)?)))
}

pub async fn check(target: &Target<'_>, to: &KafkaSink, registry: &SchemaRegistry) -> Result<()> {
    schemas(target, to, &key_of(target).unwrap_or_default())?;
    Ok(request(target, registry, Method::GET, "subjects").await?.send().await?.error_for_status().map(drop)?)
}

async fn register(target: &Target<'_>, registry: &SchemaRegistry, subject: String, schema: &Json) -> Result<u32> {
    let request = request(target, registry, Method::POST, &format!("subjects/{subject}/versions")).await?;
    let request = request.header(CONTENT_TYPE, "application/vnd.schemaregistry.v1+json");
    let (mut reply, mut body) =
        (request.body(json!({"schema": schema.to_string()}).to_string()).send().await?, Vec::new());
    while let Some(chunk) = reply.chunk().await?.filter(|_| body.len() < REPLY_BYTES_MAX) {
        body.extend_from_slice(&chunk);
    }
    let (status, body) = (reply.status(), serde_json::from_slice::<Json>(&body).unwrap_or_default());
    ensure!(status.is_success(), "the schema registry answers {status} for {subject}: {}", body["message"]);
    body["id"].as_u64().and_then(|id| id.try_into().ok()).context("the schema registry has given no id")
}

impl<'a> Avro<'a> {
    pub async fn register(
        target: &'a Target<'a>,
        to: &KafkaSink,
        registry: &SchemaRegistry,
        key: Option<Vec<usize>>,
    ) -> Result<Self> {
        let [keys, values] = schemas(target, to, key.as_deref().unwrap_or_default())?;
        let key_id =
            if key.is_some() { register(target, registry, format!("{}-key", to.topic), &keys.0).await? } else { 0 };
        let value_id = register(target, registry, format!("{}-value", to.topic), &values.0).await?;
        Ok(Avro {
            view: &target.sink.views[0],
            key: key.unwrap_or_default(),
            schemas: [(key_id, keys.1), (value_id, values.1)],
        })
    }

    pub fn key_schema(&self) -> u32 {
        self.schemas[0].0
    }

    pub fn encoder(&self, chunk: &Chunk) -> Result<impl Fn(Content) -> Result<Vec<u8>>> {
        let [keys, values] = self
            .schemas
            .each_ref()
            .map(|(id, schema)| GenericDatumWriter::builder(schema).build().map(|writer| (*id, writer)));
        let (keys, values) = (keys?, values?);
        Ok(move |content: Content| {
            let (id, writer) = if matches!(content, Content::Key(_)) { &keys } else { &values };
            let mut out = frame(*id);
            writer.write_value_ref(&mut out, &self.datum(chunk, content))?;
            Ok(out)
        })
    }

    fn datum(&self, chunk: &Chunk, content: Content) -> Datum {
        let field = |row, at: usize| {
            (self.view.columns[at].name.clone(), datum(value_at(&chunk.columns[at], row), chunk.types[at]))
        };
        let record = |fields: Vec<(&str, Datum)>| {
            Datum::Record(fields.into_iter().map(|(name, it)| (name.to_owned(), it)).collect())
        };
        match content {
            Content::Key(row) => Datum::Record(self.key.iter().map(|at| field(row, *at)).collect()),
            Content::Row(row, diff) => {
                let diff = diff.map(|diff| (DIFF.to_owned(), Datum::Int(diff)));
                Datum::Record((0..chunk.columns.len()).map(|at| field(row, at)).chain(diff).collect())
            }
            Content::Change(event) => {
                let side = |row: Option<usize>| nullable(row.map(|row| self.datum(chunk, Content::Row(row, None))));
                let source = vec![
                    ("table", Datum::String(self.view.name.clone())),
                    ("epoch", Datum::Long(chunk.epoch.0 as i64)),
                ];
                record(vec![
                    ("before", side(event.before)),
                    ("after", side(event.after)),
                    ("source", record(source)),
                    ("op", Datum::String(operation(event).to_owned())),
                    ("ts_ms", Datum::Long(chunk.time.0 / 1000)),
                ])
            }
        }
    }
}
