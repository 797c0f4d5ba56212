//! Decides what a record's key means.
//!
//! Its bytes do not say that: `1234` is a text, and also 825,373,492 as Kafka writes an integer. But all keys of a topic have
//! one format. Each row rules out the formats in which its record's key is not its own, and the log keeps that evidence. A
//! key is used only if it means the same in all formats that are left. If none is left, the topic's keys are not the table's.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshet_formats::{Format, decode};
use freshet_gateway::encode_keys;
use freshet_kafka::Record;
use freshet_plan::{Envelope, KafkaSource, KeyFormat, Table, Type, Value};
use freshet_protocol::work::Operation;
use serde::de::IgnoredAny;
use serde_json::Value as Json;

use super::avro::{SchemaId, unframe};
use super::debezium::Change;
use super::fields::object;
use super::included::text;
use super::translate::{Line, Part, Translator, one_line};

#[cfg(test)]
mod tests;

const FOREIGN: &str = "its key does not name its column, and rows have shown that the topic's keys are not the table's; give \
    the table the topic's key";
const MISNAMED: &str =
    "rows have shown that a field in the topic's keys is not the table's column, although it has its name";
/// The bit of [`KeyEvidence::ruled_out`] which says that a key has named the table's column, with another value than its row.
const NAMES: u8 = 1 << 7;
/// As [`NAMES`], but the row took its other key columns from that key. Rows may go on doing so, but no tombstone names a row.
const SOME_NAMES: u8 = 1 << 6;
const WIDER: &str = "it is a tombstone whose key has more fields than the table's, so it may be for another row; give the \
    table the topic's whole key";
const UNTESTED: &str = "it is a tombstone whose key does not name its column, and the topic has had no row to show that its \
    keys are the table's";
/// A record with this error is not refused. Its table waits instead.
pub(super) const UNTOLD: &str = "the table is from an earlier release, and the topic's rows do not show which row a \
    record's key means; if the topic's keys are the table's, name their format with ALTER TABLE .. SET (kafka_key_format = ..)";
/// The bit of the mark that `freshet-import` sets.
const IMPORTED: u64 = 1 << 16;
/// Where the mark has [`KeyEvidence::doubted`].
const DOUBTED_SHIFT: u32 = 17;

/// What a topic's rows have shown of its keys. It only ever grows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct KeyEvidence {
    /// A bit for each [`KeyFormat`], [`NAMES`] and [`SOME_NAMES`].
    ruled_out: u8,
    /// The same bits, from records before the table's position. It may have begun after them, so they refuse no record.
    doubted: u8,
    pub has_rows: bool,
    /// Whether an earlier release has read records, and kept no evidence of them.
    is_imported: bool,
}

impl KeyEvidence {
    /// Evidence counts only for the declaration that it was gathered under.
    pub fn from_mark(mark: u64, declared: Option<KeyFormat>) -> KeyEvidence {
        let none = KeyEvidence { is_imported: mark & IMPORTED != 0, ..KeyEvidence::default() };
        let doubted = (mark >> DOUBTED_SHIFT) as u8;
        let evidence = KeyEvidence { ruled_out: mark as u8, doubted, has_rows: mark >> 8 & 1 == 1, ..none };
        if evidence.to_mark(declared) == mark { evidence } else { none }
    }

    pub fn to_mark(self, declared: Option<KeyFormat>) -> u64 {
        let declared = declared.map_or(0, |format| format as u64 + 1);
        let imported = if self.is_imported { IMPORTED } else { 0 };
        let doubted = u64::from(self.doubted) << DOUBTED_SHIFT;
        doubted | imported | declared << 9 | u64::from(self.has_rows) << 8 | u64::from(self.ruled_out)
    }

    /// Whether records that an earlier release has applied must be read again, for what they show.
    pub fn needs_earlier_records(self, table: &Table, source: &KafkaSource) -> bool {
        self.is_imported && !self.has_rows && source.key_format.is_none() && reads_keys(table, source)
    }

    pub fn add(&mut self, other: KeyEvidence) {
        self.ruled_out |= other.ruled_out;
        self.has_rows |= other.has_rows;
    }

    /// Adds what records before the table's position have shown. Even if it `has_read` them, it went on using keys by
    /// their names.
    pub fn add_earlier(&mut self, earlier: KeyEvidence, has_read: bool) {
        self.ruled_out |= if has_read { earlier.ruled_out & !NAMES } else { 0 };
        self.doubted |= earlier.ruled_out;
        self.has_rows |= earlier.has_rows;
    }

    /// Whether the key of a record that has a row can still add anything.
    pub fn is_open(self, table: &Table, source: &KafkaSource) -> bool {
        reads_keys(table, source) && self.ruled_out & NAMES == 0
    }

    /// Whether a key that only seems to have a schema's id would rule that format out, so that no later one is tried.
    pub fn tests_formats(self, table: &Table, source: &KafkaSource) -> bool {
        only_key_column(table, source).is_some() && !self.are_foreign(source)
    }

    fn rule_out(&mut self, format: KeyFormat) {
        self.ruled_out |= 1 << format as u8;
    }

    fn left(self, source: &KafkaSource) -> impl Iterator<Item = KeyFormat> + use<> {
        let declared = source.key_format;
        let is_left =
            move |it: &KeyFormat| self.ruled_out & 1 << *it as u8 == 0 && declared.is_none_or(|only| only == *it);
        KeyFormat::ALL.into_iter().filter(is_left)
    }

    pub fn are_foreign(self, source: &KafkaSource) -> bool {
        self.left(source).next().is_none()
    }

    /// The formats that a key may have. Of keys that are not the table's, the rows tell nothing.
    pub fn formats(self, source: &KafkaSource) -> impl Iterator<Item = KeyFormat> + use<> {
        if self.are_foreign(source) { KeyEvidence::default() } else { self }.left(source)
    }
}

/// Whether some column of the table's key comes from the fields of a tombstone's key.
fn reads_keys(table: &Table, source: &KafkaSource) -> bool {
    table.key.iter().flatten().any(|at| !source.included.contains_key(at))
}

/// The column that a key which is only a value would stand for. Any other key is an object, whose format is never in doubt.
fn only_key_column(table: &Table, source: &KafkaSource) -> Option<usize> {
    let &[column] = table.key.as_deref()? else { return None };
    (!source.included.contains_key(&column)).then_some(column)
}

/// As [`unframe`], but only with an id that a registry can give out. A small number in eight bytes would seem to have 0.
pub(super) fn unframe_key(bytes: &[u8]) -> Option<(u32, &[u8])> {
    unframe(bytes).filter(|(number, _)| number.cast_signed() > 0)
}

/// A record's key, read in one format.
pub(super) struct Key {
    /// A line of NDJSON for the key's columns.
    pub json: Vec<u8>,
    /// `None` if it was an object that Freshet reads as it is.
    pub change: Option<Change>,
}

impl Key {
    /// Whether it was only a value, and named no column.
    fn is_bare(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.is_bare_key)
    }
}

impl<'a> Translator<'a> {
    /// The key of the row that a tombstone deletes.
    pub(super) fn deleted_key(&mut self, bytes: &[u8]) -> Result<Key, String> {
        if !reads_keys(self.table, self.source) {
            return Ok(Key { json: one_line(b"{}")?, change: None });
        }
        let key = self.certain_key(bytes)?;
        for (bits, why) in [(self.evidence.ruled_out, MISNAMED), (self.evidence.doubted, UNTOLD)] {
            if bits & SOME_NAMES != 0 {
                return Err(why.to_owned());
            }
        }
        // A table that keeps spellings compares those fields with its row's.
        let fields = self.key_with_fields(bytes).filter(|_| !key.is_bare() && self.source.spelling.is_none());
        if fields.is_some_and(|json| self.debezium.is_wider_key(&json)) {
            return Err(WIDER.to_owned());
        }
        let is_vouched_for = self.evidence.is_imported && self.source.key_format.is_some();
        if key.is_bare() && !self.evidence.has_rows && !is_vouched_for {
            return Err(self.in_doubt(UNTESTED.to_owned()));
        }
        Ok(key)
    }

    /// The error for a key of which the rows have not told enough. An imported table used to apply such records, so it must
    /// not begin to lose them.
    fn in_doubt(&self, why: String) -> String {
        let may_be_told = self.evidence.is_imported && !self.evidence.are_foreign(self.source);
        if may_be_told { UNTOLD.to_owned() } else { why }
    }

    /// Learns from a row that has its own key. Gives any other its record's key, as ksqlDB and Kafka Streams expect.
    pub(super) fn match_keys(&mut self, line: &mut Line, operation: Operation) -> Result<(), String> {
        let (table, source) = (self.table, self.source);
        let Some(wanted) = &table.key else { return Ok(()) };
        let Some(mut fields) = object(&line.json) else { return Ok(()) };
        let given = self.rows.by_column(&fields).unwrap_or_default();
        let is_missing = |at: &&usize| {
            let is_computed = table.is_generated(**at) || table.constraints.defaults.contains_key(at);
            !given.contains_key(at) && !source.included.contains_key(at) && !is_computed
        };
        let missing = Vec::from_iter(wanted.iter().filter(is_missing));
        if missing.is_empty() {
            // The key in Debezium's delete may be a filler.
            if operation != Operation::Delete && reads_keys(table, source) {
                let own = wanted.iter().filter_map(|at| Some((*at, given.get(at)?.1)));
                self.learn(line, &own.collect());
            }
            return Ok(());
        }
        let bytes = line.record.key.as_ref().filter(|_| !given.is_empty() && source.envelope != Envelope::Debezium);
        let Some(bytes) = bytes else { return Ok(()) };
        let key = self.certain_key(bytes).map_err(|why| format!("its value lacks a required key, and {why}"))?;
        let Some(of_key) = object(&key.json) else { return Ok(()) };
        let by_column = self.keys.by_column(&of_key)?;
        let is_respelled = |at| given.get(at).zip(by_column.get(at)).is_some_and(|(own, other)| own.1 != other.1);
        let may_differ = wanted.iter().any(is_respelled);
        for (at, (name, _)) in by_column.iter().filter(|(at, _)| missing.contains(at)) {
            fields.insert(table.columns[*at].name.clone(), of_key[*name]);
        }
        line.json = one_line(&serde_json::to_vec(&fields).map_err(|why| why.to_string())?)?;
        if may_differ && self.is_key_of(&key, line, &BTreeMap::new()) == Some(false) {
            self.evidence.ruled_out |= SOME_NAMES;
        }

        let mut evidence = KeyEvidence { has_rows: true, ..self.evidence };
        let fitting = self.fitting_formats(bytes);
        self.evidence.left(source).filter(|it| !fitting.contains(it)).for_each(|it| evidence.rule_out(it));
        let tells = evidence != self.evidence && only_key_column(table, source).is_some();
        if tells && self.decoded_key(&key.json, Operation::Delete).is_some() {
            self.evidence = evidence;
        }
        Ok(())
    }

    /// Compares a row with its record's key. `own` has the row's fields for the table's key, by their columns.
    fn learn(&mut self, row: &Line, own: &BTreeMap<usize, &str>) {
        let mut evidence = KeyEvidence { has_rows: true, ..self.evidence };
        if let Some(bytes) = row.record.key.as_ref().filter(|key| !key.is_empty()) {
            let may_be_bare = only_key_column(self.table, self.source).is_some();
            for format in self.evidence.left(self.source).filter(|_| may_be_bare) {
                if self.key_in(format, bytes).ok().and_then(|key| self.is_key_of(&key, row, own)) != Some(true) {
                    evidence.rule_out(format);
                }
            }
            if evidence.ruled_out & NAMES == 0 && (!may_be_bare || evidence.are_foreign(self.source)) {
                for format in evidence.formats(self.source) {
                    let named = self.key_in(format, bytes).ok().filter(|key| !key.is_bare());
                    if named.and_then(|key| self.is_key_of(&key, row, own)) == Some(false) {
                        evidence.ruled_out |= NAMES;
                    }
                }
            }
        }
        // A record that is no row tells nothing.
        if evidence != self.evidence && self.key_of_row(row, own).is_some() {
            self.evidence = evidence;
        }
    }

    /// Whether a tombstone with this key would delete this row. `None` if it would delete none.
    fn is_key_of(&mut self, key: &Key, row: &Line, own: &BTreeMap<usize, &str>) -> Option<bool> {
        let fields = object(&key.json)?;
        let given = self.keys.by_column(&fields).ok()?;
        let mut is_spelled_alike = true;
        for at in self.table.key.iter().flatten().filter(|at| !self.source.included.contains_key(at)) {
            let json = given.get(at).map(|(_, json)| json);
            if json.is_none() && !self.table.is_generated(*at) {
                return None;
            }
            is_spelled_alike &= json.is_some() && json == own.get(at);
        }
        Some(
            is_spelled_alike
                || self.stored_key(row.record, &key.json, Operation::Delete)? == self.key_of_row(row, own)?,
        )
    }

    fn key_of_row(&mut self, row: &Line, own: &BTreeMap<usize, &str>) -> Option<Vec<u8>> {
        let is_given = |at: &usize| own.contains_key(at) || self.source.included.contains_key(at);
        let operation =
            if self.table.key.iter().flatten().all(is_given) { Operation::Delete } else { Operation::Insert };
        self.stored_key(row.record, &row.json, operation)
    }

    /// As [`Self::decoded_key`], with the columns that the table includes from the record.
    fn stored_key(&mut self, record: &Record, json: &[u8], operation: Operation) -> Option<Vec<u8>> {
        let line = self.include(Line::new(record, json.to_vec()), 0).ok()?;
        self.decoded_key(&line.json, operation)
    }

    /// What a key means by all the evidence. Only what the table has read itself can have the key refused.
    fn certain_key(&mut self, bytes: &[u8]) -> Result<Key, String> {
        let own = self.evidence;
        self.evidence.ruled_out |= own.doubted;
        let key = self.key_in_all_formats(bytes);
        self.evidence = own;
        key.or_else(|_| self.key_in_all_formats(bytes).and(Err(UNTOLD.to_owned())))
    }

    /// What a key means in every format that it may have.
    fn key_in_all_formats(&mut self, bytes: &[u8]) -> Result<Key, String> {
        if self.evidence.ruled_out & NAMES != 0 {
            return Err(MISNAMED.to_owned());
        }
        let formats = self.fitting_formats(bytes);
        let Some((&first, others)) = formats.split_first() else {
            return Err(match text(bytes) {
                Some(_) => "its key is not the table's, in the format of the topic's other keys",
                None => "its key is binary, and is not the table's in the format of the topic's other keys",
            }
            .to_owned());
        };
        let key = self.key_in(first, bytes);
        for &format in others {
            let other = self.key_in(format, bytes);
            let [json, other] = [&key, &other].map(|key| key.as_ref().map_or(&[][..], |key| &key.json));
            if json != other && self.decoded_key(json, Operation::Delete) != self.decoded_key(other, Operation::Delete)
            {
                let [first, other] = [first, format].map(|format| KeyFormat::NAMES[format as usize]);
                let why = format!("its key's format may be '{first}' or '{other}'; give the table a kafka_key_format");
                return Err(self.in_doubt(why));
            }
        }
        key.and_then(|key| {
            if key.is_bare() && self.evidence.are_foreign(self.source) { Err(FOREIGN.to_owned()) } else { Ok(key) }
        })
    }

    /// The formats that are left in which these bytes are well formed, whether or not they are a key of the table.
    fn fitting_formats(&mut self, bytes: &[u8]) -> Vec<KeyFormat> {
        let is_open = self.evidence.formats(self.source).count() == KeyFormat::ALL.len();
        let mut formats = Vec::from_iter(self.evidence.formats(self.source).filter(|it| self.fits(*it, bytes)));
        // An object of the key's columns says itself what it is, unless the rows have said otherwise.
        if is_open
            && formats.len() > 1
            && let Ok(Key { json, .. }) = self.key_in(KeyFormat::Json, bytes)
            && object(bytes).is_some()
            && self.decoded_key(&json, Operation::Delete).is_some()
        {
            formats = vec![KeyFormat::Json];
        }
        if [KeyFormat::Json, KeyFormat::Text].iter().all(|it| formats.contains(it)) && self.is_quoted_value(bytes) {
            formats.retain(|format| *format != KeyFormat::Text);
        }
        formats
    }

    /// Whether a key is a JSON string, for a type such as `uuid` whose text never has quotes around it.
    fn is_quoted_value(&mut self, bytes: &[u8]) -> bool {
        let is_text = self.table.key.iter().flatten().any(|at| self.table.columns[*at].ty == Type::Text);
        let mut is_value_in = |format| {
            self.key_in(format, bytes).is_ok_and(|key| self.decoded_key(&key.json, Operation::Delete).is_some())
        };
        !is_text && bytes.starts_with(b"\"") && is_value_in(KeyFormat::Json) && !is_value_in(KeyFormat::Text)
    }

    fn fits(&self, format: KeyFormat, bytes: &[u8]) -> bool {
        let only = only_key_column(self.table, self.source).map(|column| self.table.columns[column].ty);
        match (format, only) {
            (KeyFormat::Registry, _) => self.source.registry.is_some() && unframe_key(bytes).is_some(),
            (KeyFormat::Json, _) => serde_json::from_slice::<IgnoredAny>(self.unframed_json(bytes)).is_ok(),
            (KeyFormat::Integer, Some(Type::Int2 | Type::Int4 | Type::Int8)) => big_endian(bytes).is_some(),
            (KeyFormat::Text, Some(Type::Text)) => text(bytes).is_some(),
            (KeyFormat::Text, Some(Type::Bytea)) => bytes.starts_with(b"\\x") && text(bytes).is_some(),
            (KeyFormat::Text, Some(_)) => text(bytes).is_some_and(|it| !it.trim_ascii().contains(char::is_control)),
            (KeyFormat::Bytes, Some(Type::Bytea)) => true,
            (KeyFormat::Integer | KeyFormat::Text | KeyFormat::Bytes, _) => false,
        }
    }

    /// Confluent's serializer for JSON Schema has the same framing as the others.
    fn unframed_json<'r>(&self, bytes: &'r [u8]) -> &'r [u8] {
        unframe_key(bytes).filter(|_| self.source.registry.is_none()).map_or(bytes, |(_, json)| json)
    }

    fn key_in(&mut self, format: KeyFormat, bytes: &[u8]) -> Result<Key, String> {
        let (json, hints) = self.key_as_json(format, bytes)?;
        let change = self.debezium.key(&json, hints)?;
        Ok(Key { json: one_line(change.as_ref().map_or(&json, |change| &change.row))?, change })
    }

    /// A key as JSON, if it is in one of the formats that can have fields.
    pub(super) fn key_with_fields<'r>(&self, bytes: &'r [u8]) -> Option<Cow<'r, [u8]>>
    where
        'a: 'r,
    {
        [KeyFormat::Registry, KeyFormat::Json].into_iter().find_map(|it| Some(self.key_as_json(it, bytes).ok()?.0))
    }

    fn key_as_json<'r>(&self, format: KeyFormat, bytes: &'r [u8]) -> Result<Part<'r>, String>
    where
        'a: 'r,
    {
        let json = |json: Json| Ok((json.to_string().into_bytes().into(), None));
        let is_textual = self.table.key.iter().flatten().all(|at| self.table.columns[*at].ty == Type::Text);
        match Some(format).filter(|format| self.fits(*format, bytes)) {
            Some(KeyFormat::Registry) if let Some((number, datum)) = unframe_key(bytes) => {
                self.read_datum(SchemaId { number, is_key: true }, datum)
            }
            Some(KeyFormat::Json) => Ok((self.unframed_json(bytes).into(), None)),
            Some(KeyFormat::Integer) => json(big_endian(bytes).into()),
            Some(KeyFormat::Text) if bytes.starts_with(b"Struct{") && self.source.key_format.is_none() => {
                Err("its key was written by Kafka Connect's StringConverter; set the connector's key.converter"
                    .to_owned())
            }
            // For any other column, a number means the same as its text.
            Some(KeyFormat::Text) if !is_textual && serde_json::from_slice::<i64>(bytes).is_ok() => {
                Ok((bytes.into(), None))
            }
            Some(KeyFormat::Text) => json(text(bytes).into()),
            Some(KeyFormat::Bytes) => json(freshet_scalar::print(&Value::Bytes(bytes.to_vec()), Type::Bytea).into()),
            _ => Err("its key has another format".to_owned()),
        }
    }

    /// A line's key, as bytes that are equal if the table takes the keys for one.
    pub(super) fn decoded_key(&self, json: &[u8], operation: Operation) -> Option<Vec<u8>> {
        let columns = decode(Format::Ndjson, json, self.table, operation).ok()?.pop()?;
        encode_keys(self.table, &columns).iter().next().map(<[u8]>::to_vec)
    }
}

fn big_endian(bytes: &[u8]) -> Option<i64> {
    let short = || bytes.try_into().map(|bytes| i16::from_be_bytes(bytes).into());
    let int = || bytes.try_into().map(|bytes| i32::from_be_bytes(bytes).into());
    bytes.try_into().map(i64::from_be_bytes).or_else(|_| int()).or_else(|_| short()).ok()
}
