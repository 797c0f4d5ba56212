//! The keys and values of the records that stand for events.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use freshet_formats::JsonRows;
use freshet_plan::{KafkaSink, SinkEnvelope, SinkView, Type, visible};
use freshet_rows::Codec;

use super::avro::{self, Avro};
use crate::destination::{Target, check_names_are_free};
use crate::events::{Chunk, Event};
use crate::json::Members;

/// The field that says whether a row came (1) or went (-1).
pub const DIFF: &str = "_diff";
/// The header that has an event's id.
pub const ID_HEADER: &str = "freshet-id";

pub struct Record {
    pub id: String,
    pub key: Option<Vec<u8>>,
    /// The key as all that are equal to it in SQL would be written, if they can differ.
    pub plain_key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
}

/// What a key or a value says.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Key(usize),
    /// A row, and its [`DIFF`] if the sink sends those.
    Row(usize, Option<i32>),
    Change(&'a Event),
}

/// The columns of a record's key. Changes of a view without a key go by the whole row, so that they stay in order.
pub fn key_of(target: &Target) -> Option<Vec<usize>> {
    let SinkView { key, columns, .. } = &target.sink.views[0];
    key.clone().or_else(|| (!target.sink.settings.only_inserts).then(|| (0..visible(columns).len()).collect()))
}

pub fn has_diff(target: &Target, to: &KafkaSink) -> bool {
    to.envelope == SinkEnvelope::None && !target.sink.settings.only_inserts
}

/// Debezium's letter for what an event does.
pub fn operation(event: &Event) -> &'static str {
    match (event.before, event.after) {
        (None, _) => "c",
        (_, None) => "d",
        _ => "u",
    }
}

pub async fn check(target: &Target<'_>, to: &KafkaSink) -> Result<()> {
    if has_diff(target, to) {
        check_names_are_free(target.sink, &[DIFF])?;
    }
    match &to.registry {
        Some(registry) => avro::check(target, to, registry).await,
        None => Ok(()),
    }
}

fn has_spellings(ty: Type) -> bool {
    use Type::{Bool, Date, Int2, Int4, Int8, Text, Timestamp, TimestampTz, Uuid};
    !matches!(ty, Bool | Int2 | Int4 | Int8 | Text | Uuid | Date | Timestamp | TimestampTz)
}

pub struct Encoder<'a> {
    envelope: SinkEnvelope,
    has_diff: bool,
    /// The key's columns in which values that are equal in SQL may differ for Kafka, as 1.0 and 1.00 do.
    spelled: Vec<usize>,
    key: Option<Members>,
    row: Members,
    /// The view's name, in JSON.
    view: String,
    avro: Option<Avro<'a>>,
}

impl<'a> Encoder<'a> {
    /// `key` has the columns of [`key_of`], in the order in which they are written.
    pub async fn new(target: &'a Target<'a>, to: &KafkaSink, key: Option<Vec<usize>>) -> Result<Self> {
        let avro = match &to.registry {
            Some(registry) => Some(Avro::register(target, to, registry, key.clone()).await?),
            None => None,
        };
        let view = &target.sink.views[0];
        Ok(Encoder {
            envelope: to.envelope,
            has_diff: has_diff(target, to),
            spelled: view.key.iter().flatten().copied().filter(|at| has_spellings(view.columns[*at].ty)).collect(),
            key: key.map(|key| Members::of(view, key)),
            row: Members::all(view),
            view: serde_json::to_string(&view.name)?,
            avro,
        })
    }

    /// The registry's id for the schema of the keys, if they are in Avro.
    pub fn key_schema(&self) -> Option<u32> {
        self.avro.as_ref().map(Avro::key_schema)
    }

    pub fn encode(&self, chunk: &Chunk) -> Result<Vec<Record>> {
        let (rows, avro) = (
            JsonRows::new(chunk.columns, chunk.types),
            self.avro.as_ref().map(|avro| avro.encoder(chunk)).transpose()?,
        );
        let encode = |content| avro.as_ref().map_or_else(|| self.json(chunk, &rows, content), |avro| avro(content));
        let (mut records, plain_keys) = (Vec::with_capacity(chunk.events.len()), self.plain_keys(chunk)?);
        let mut push = |id, row, value: Option<_>| {
            let key = self.key.is_some().then(|| encode(Content::Key(row))).transpose()?;
            records.push(Record {
                id,
                key,
                plain_key: plain_keys.get(&row).cloned(),
                value: value.map(encode).transpose()?,
            });
            anyhow::Ok(())
        };
        let is_respelled = |event: &Event| {
            let rows = event.before.zip(event.after).filter(|_| !self.spelled.is_empty());
            rows.is_some_and(|(before, after)| encode(Content::Key(before)).ok() != encode(Content::Key(after)).ok())
        };
        for event in &chunk.events {
            match self.envelope {
                SinkEnvelope::Upsert if is_respelled(event) => {
                    for (id, row, diff) in chunk.flatten(event) {
                        push(id, row, (diff > 0).then_some(Content::Row(row, None)))?;
                    }
                }
                SinkEnvelope::Upsert => {
                    push(chunk.id(event), event.row(), event.after.map(|row| Content::Row(row, None)))?
                }
                SinkEnvelope::Debezium => push(chunk.id(event), event.row(), Some(Content::Change(event)))?,
                SinkEnvelope::None => {
                    for (id, row, diff) in chunk.flatten(event) {
                        push(id, row, Some(Content::Row(row, self.has_diff.then_some(diff))))?;
                    }
                }
            }
        }
        Ok(records)
    }

    /// The [`Record::plain_key`] of each row of the events.
    fn plain_keys(&self, chunk: &Chunk) -> Result<BTreeMap<usize, Vec<u8>>> {
        if self.spelled.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut columns = chunk.columns.to_vec();
        for &at in &self.spelled {
            let (codec, column) = (Codec::keys(&[chunk.types[at]]), &chunk.columns[at..=at]);
            columns[at] = codec.decode(codec.encode(column, column[0].len()).iter()).remove(0);
        }
        let plain = Chunk { columns: &columns, events: Vec::new(), ..*chunk };
        let (rows, avro) =
            (JsonRows::new(&columns, chunk.types), self.avro.as_ref().map(|it| it.encoder(&plain)).transpose()?);
        let encode = |key| avro.as_ref().map_or_else(|| self.json(&plain, &rows, key), |avro| avro(key));
        let used = chunk.events.iter().flat_map(|event| event.before.into_iter().chain(event.after));
        used.map(|row| Ok((row, encode(Content::Key(row))?))).collect()
    }

    fn json(&self, chunk: &Chunk, rows: &JsonRows, content: Content) -> Result<Vec<u8>> {
        let mut out = Vec::with_capacity(128);
        match content {
            Content::Key(row) => self.key.as_ref().expect("the records have keys").write(rows, Some(row), &mut out),
            Content::Row(row, diff) => {
                self.row.write(rows, Some(row), &mut out);
                if let Some(diff) = diff {
                    out.pop();
                    write!(out, r#","{DIFF}":{diff}}}"#)?;
                }
            }
            Content::Change(event) => {
                out.extend_from_slice(br#"{"before":"#);
                self.row.write(rows, event.before, &mut out);
                out.extend_from_slice(br#","after":"#);
                self.row.write(rows, event.after, &mut out);
                let (view, epoch, op, ts_ms) = (&self.view, chunk.epoch.0, operation(event), chunk.time.0 / 1000);
                write!(out, r#","source":{{"table":{view},"epoch":{epoch}}},"op":"{op}","ts_ms":{ts_ms}}}"#)?;
            }
        }
        Ok(out)
    }
}
