//! Debezium's records, bare or inside Kafka Connect's `{"schema": .., "payload": ..}`.
//!
//! An *event* is `{"op": "u", "before": {..}, "after": {..}}`. A *flattened* record is only the row, as Debezium's
//! `ExtractNewRecordState` leaves it, and may have marks such as `"__deleted": "true"`.
//!
//! Debezium writes dates, times, decimals and bytes in encodings of its own. A record's schema says which, and without one
//! the column's declaration must. A value is stored as the source has it, or else its record is refused.

mod convert;
mod encoding;
#[cfg(test)]
mod tests;
mod unavailable;
mod unit;

use std::sync::{Arc, LazyLock};

use freshet_formats::{FieldNames, check_nested_json};
use freshet_plan::{Column, Declared, Envelope, KafkaSource, Table, Type, Value};
use freshet_protocol::work::Operation;
use memchr::memmem::Finder;
use serde::Deserialize;
use serde_json::value::RawValue;

use self::convert::{Destination, string};
pub(super) use self::convert::{date, infinity};
pub(super) use self::encoding::Hints;
use self::encoding::{Encoding, Encodings};
use self::unavailable::is_unavailable;
use self::unit::Connector;
use super::fields::{Fields, Matcher, object};
use super::spelling::{self, Spelling, USUAL};
use super::translate::NullDocuments;
use crate::postgres::values;

/// Why the event of a truncation is refused. It is in one partition, and has no order among the records of the others.
pub(super) const TRUNCATED: &str = "the source's table was truncated, and this table still has its rows; TRUNCATE it, and \
    have the connector take a new snapshot";

const DELETED: &str = "__deleted";
/// The fields by which a flattened record without a schema is known.
const MARKS: [&str; 2] = [DELETED, "__op"];
/// A record that has none of these texts has no mark, no placeholder and no schema.
static SIGNS: LazyLock<[Finder; 3]> = LazyLock::new(|| ["__de", "\"__op\"", "\"payload\""].map(Finder::new));

/// What a record does to a row.
pub(super) struct Change {
    pub operation: Operation,
    /// A JSON object that Freshet reads.
    pub row: Vec<u8>,
    pub null_documents: NullDocuments,
    /// Whether it is from a record's key that is only a value, and names no column.
    pub is_bare_key: bool,
    spelling: Spelling,
    /// Why the change is not certain unless the record's key has all of the table's.
    doubt: Option<&'static str>,
}

/// A record's JSON without Kafka Connect's envelope, and the hints of its schema.
struct Payload<'a> {
    json: &'a [u8],
    /// `None` unless it is an object.
    fields: Option<Fields<'a>>,
    hints: Option<Arc<Hints>>,
    was_wrapped: bool,
}

impl Payload<'_> {
    fn fields(&self) -> Result<&Fields<'_>, String> {
        self.fields.as_ref().ok_or_else(|| "it is not a JSON object".to_owned())
    }
}

/// Reads the values and keys of one partition. Each method takes the hints of an Avro schema.
pub(super) struct Reader<'a> {
    table: &'a Table,
    source: &'a KafkaSource,
    /// For whole rows, for the keys in old rows, and for records' keys.
    rows: Matcher<'a>,
    old_rows: Matcher<'a>,
    keys: Matcher<'a>,
    /// The column that takes a plain record's field `payload`.
    payload_column: Option<usize>,
    /// Whether a column takes [`DELETED`], which then has no special meaning.
    stores_deleted: bool,
    /// The last Kafka Connect schemas of a value and of a key, with their hints. Every record repeats its schema, so it is
    /// parsed only when it changes.
    schemas: [(String, Arc<Hints>); 2],
}

impl<'a> Reader<'a> {
    pub fn new(table: &'a Table, source: &'a KafkaSource) -> Self {
        let rows = FieldNames::new(table);
        let column = |field| rows.columns([field]).ok().and_then(|columns| columns[0]);
        Reader {
            table,
            source,
            payload_column: column("payload").filter(|_| source.envelope == Envelope::None),
            stores_deleted: column(DELETED).is_some(),
            rows: Matcher::new(rows),
            old_rows: Matcher::new(FieldNames::of_key(table)),
            keys: Matcher::new(FieldNames::of_key(table)),
            schemas: Default::default(),
        }
    }

    /// Reads a record's value. `None` if it is a plain row.
    pub fn value(&mut self, json: &[u8], hints: Option<&Arc<Hints>>) -> Result<Option<Change>, String> {
        let is_flattened = self.source.envelope == Envelope::Flattened || hints.is_some_and(|it| it.is_flattened);
        if self.source.envelope == Envelope::Debezium {
            let event = self.payload(json, hints, false);
            return self.event(&event).map(Some);
        }
        if !is_flattened && SIGNS.iter().all(|sign| sign.find(json).is_none()) {
            return Ok(None);
        }
        let row = self.payload(json, hints, false);
        let is_mark = |(name, value): (&String, &&RawValue)| {
            MARKS.contains(&name.as_str()) || is_unavailable(value.get(), &Encoding::Unknown)
        };
        let is_flattened = is_flattened || row.was_wrapped || row.fields.iter().flatten().any(is_mark);
        is_flattened.then(|| self.flattened(&row)).transpose()
    }

    /// Reads no more of a value than its row's key, if it can, and the bits of the columns that it leaves as they are.
    pub fn key_and_kept(&mut self, json: &[u8], hints: Option<&Arc<Hints>>) -> Option<(Option<Vec<u8>>, u64)> {
        let Payload { fields, hints, .. } = self.payload(json, hints, false);
        let (fields, hints) = (fields?, hints.unwrap_or_default());
        let (connector, encodings, row) = if self.source.envelope == Envelope::Debezium {
            let row = ["after", "before"].iter().find_map(|name| object(fields.get(*name)?.get().as_bytes()))?;
            (connector_of_event(&fields), &hints.row, row)
        } else {
            (connector_of_row(&fields), &hints.fields, fields)
        };
        let is_kept =
            |(name, json): (&str, &str)| is_unavailable(json, encodings.get(name).unwrap_or(&Encoding::Unknown));
        let kept = self.rows.by_column(&row).unwrap_or_default().into_iter().filter(|(_, field)| is_kept(*field));
        let kept = kept.filter_map(|(at, _)| 1u64.checked_shl(at as u32)).sum();
        Some((self.row(&row, encodings, connector, true).ok().map(|key| key.row), kept))
    }

    /// Reads a record's key as a delete. It is an object, or the value of the only key column. `None` if it is plain JSON.
    pub fn key(&mut self, json: &[u8], hints: Option<&Arc<Hints>>) -> Result<Option<Change>, String> {
        let key = self.payload(json, hints, true);
        let is_plain = self.source.envelope == Envelope::None && !key.hints.as_ref().is_some_and(|it| it.is_flattened);
        let none = Hints::default();
        let hints = key.hints.as_deref().unwrap_or(&none);
        let (only, only_encoding);
        let (fields, encodings) = match (&key.fields, self.table.key.as_deref()) {
            (Some(_), _) if is_plain && !key.was_wrapped => return Ok(None),
            (Some(fields), _) => (fields, &hints.fields),
            (None, Some(&[column])) if let Ok(value) = serde_json::from_slice(key.json) => {
                let name = || self.table.columns[column].name.clone();
                let encoding = hints.whole.clone().unwrap_or(Encoding::Unknown);
                (only, only_encoding) = ([(name(), value)].into(), [(name(), encoding)].into());
                (&only, &only_encoding)
            }
            _ => return Err("its key is not a JSON object of the table's key columns".to_owned()),
        };
        let is_bare_key = key.fields.is_none();
        if is_plain {
            let row = serde_json::to_vec(fields).expect("it was JSON");
            return Ok(Some(Change {
                operation: Operation::Delete,
                row,
                null_documents: Vec::new(),
                is_bare_key,
                spelling: None,
                doubt: None,
            }));
        }
        Ok(Some(Change { is_bare_key, ..self.row(fields, encodings, Connector::Any, true)? }))
    }

    /// Whether a record's key has a field that is not in the table's key.
    pub fn is_wider_key(&mut self, json: &[u8]) -> bool {
        let fields = self.payload(json, None, true).fields.unwrap_or_default();
        self.keys.columns(&fields).is_ok_and(|columns| columns.contains(&None) && columns.iter().any(Option::is_some))
    }

    /// The spelling of a change's key, with the fields of the record's key that are not in the table's key.
    ///
    /// Debezium sends a change of the record's key as a delete and an insert, and an old row always has that key. Its other
    /// columns may hold fillers. So this fails if the change depends on those.
    pub fn spelling(&mut self, change: &Change, record_key: &[u8]) -> Result<Spelling, String> {
        let key = self.payload(record_key, None, true);
        let fields = key.fields.unwrap_or_default();
        let columns = self.keys.columns(&fields).unwrap_or_default();
        let has_whole_key = self.table.key.iter().flatten().all(|at| columns.contains(&Some(*at)));
        // Without a record's key to go by, a key that looks like a filler is taken at its word.
        let is_trusted = has_whole_key || fields.is_empty() && change.operation == Operation::Delete;
        if let Some(why) = change.doubt.filter(|_| !is_trusted) {
            return Err(why.to_owned());
        }
        let others = fields.values().enumerate().filter(|(at, _)| columns.get(*at).is_none_or(Option::is_none));
        Ok(others.fold(change.spelling, |spelling, (_, value)| spelling::extend(spelling, usize::MAX, value.get())))
    }

    fn payload<'j>(&mut self, json: &'j [u8], hints: Option<&Arc<Hints>>, is_key: bool) -> Payload<'j> {
        let fields = object(json);
        let parts = fields.as_ref().filter(|fields| fields.len() == 2);
        let parts = parts.and_then(|fields| Some((fields.get("schema")?.get(), fields.get("payload")?.get())));
        let is_wrapper = |(schema, payload): &(&str, &str)| {
            schema.starts_with(['{', 'n']) && (is_key || self.payload_column.is_none_or(|at| self.is_row(payload, at)))
        };
        let Some((schema, payload)) = parts.filter(is_wrapper) else {
            return Payload { json, fields, hints: hints.cloned(), was_wrapped: false };
        };
        let last = &mut self.schemas[usize::from(is_key)];
        if last.0 != schema {
            *last = (schema.to_owned(), Hints::of_connect(&serde_json::from_str(schema).unwrap_or_default()).into());
        }
        let json = payload.as_bytes();
        Payload { json, fields: object(json), hints: Some(last.1.clone()), was_wrapped: true }
    }

    /// Whether the JSON has fields for this column and for another, as the row of an outbox has for its `payload`.
    fn is_row(&self, json: &str, column: usize) -> bool {
        let fields = object(json.as_bytes()).unwrap_or_default();
        let columns = self.rows.names.columns(fields.keys().map(String::as_str)).unwrap_or_default();
        columns.contains(&Some(column)) && columns.iter().flatten().count() > 1
    }

    fn event(&mut self, event: &Payload) -> Result<Change, String> {
        let (fields, none) = (event.fields()?, Encodings::new());
        let encodings = event.hints.as_ref().map_or(&none, |hints| &hints.row);
        let part = |name: &str| {
            let row = fields.get(name).and_then(|part| object(part.get().as_bytes()));
            row.ok_or_else(|| format!("the event has no row in \"{name}\""))
        };
        let connector = connector_of_event(fields);
        match fields.get("op").map(|op| op.get()) {
            Some(r#""d""#) => self.row(&part("before")?, encodings, connector, true),
            Some(r#""u""#) => {
                let (before, after) = (part("before").unwrap_or_default(), part("after")?);
                let change = self.row(&after, encodings, connector, false)?;
                let (old, new) = (self.old_rows.by_column(&before)?, self.rows.by_column(&after)?);
                let differs = |(at, (_, old)): (&usize, &(&str, &str))| {
                    *old != "null" && new.get(at).is_none_or(|new| new.1 != *old)
                };
                let doubt = "an update changes the table's key, which is not the record's key";
                Ok(Change { doubt: old.iter().any(differs).then_some(doubt), ..change })
            }
            Some(r#""c""# | r#""r""#) => match self.row(&part("after")?, encodings, connector, false)? {
                change @ Change { operation: Operation::Insert, .. } => Ok(change),
                _ => Err("a new row lacks a large value; set the table's REPLICA IDENTITY to FULL".to_owned()),
            },
            Some(r#""t""#) => Err(TRUNCATED.to_owned()),
            Some(other) => Err(format!("an event whose op is {other} can't be applied")),
            None => {
                Err("it is not one of Debezium's events, since it has no \"op\"; if they are flattened, create the \
                         table with envelope = 'debezium_flattened'"
                    .to_owned())
            }
        }
    }

    fn flattened(&mut self, row: &Payload) -> Result<Change, String> {
        let (fields, none) = (row.fields()?, Encodings::new());
        let is_delete = match fields.get(DELETED).filter(|_| !self.stores_deleted).map(|it| it.get().trim_matches('"'))
        {
            None | Some("false" | "null") => false,
            Some("true") if self.table.key.is_some() => true,
            Some("true") => {
                return Err(format!("it is marked as {DELETED}, and only a table with a primary key takes deletes"));
            }
            Some(_) => return Err(format!("its {DELETED} is neither true nor false")),
        };
        let connector = connector_of_row(fields);
        self.row(fields, row.hints.as_ref().map_or(&none, |hints| &hints.fields), connector, is_delete)
    }

    /// Converts a row to JSON that Freshet reads. Columns whose values are unavailable are left out, which makes it an
    /// update. A delete has only the key.
    fn row(
        &mut self,
        fields: &Fields,
        encodings: &Encodings,
        connector: Connector,
        is_delete: bool,
    ) -> Result<Change, String> {
        let (table, matcher) = (self.table, if is_delete { &mut self.old_rows } else { &mut self.rows });
        let by_column = matcher.by_column(fields)?;
        if let Some(first) = fields.keys().next().filter(|_| by_column.is_empty()) {
            return Err(matcher.names.none_is_a_column(first));
        }
        for (name, value) in fields.iter().filter(|(_, value)| value.get().starts_with('{')) {
            let is_value = encodings.get(name) == Some(&Encoding::VariableDecimal);
            if !is_value && !by_column.values().any(|(taken, _)| taken == name) {
                let has_field = |column| by_column.contains_key(&column);
                check_nested_json(&matcher.names, name, value.get(), &has_field).map_err(|error| error.to_string())?;
            }
        }
        let (mut out, mut kept, mut spelling, mut doubt) = (vec![b'{'], 0, None, None);
        let mut null_documents = NullDocuments::new();
        let has_formulas = !(table.constraints.checks.is_empty() && table.constraints.generated.is_empty());
        for (&index, &(name, json)) in &by_column {
            let (column, declared) = (&table.columns[index], table.declared.get(&index));
            let is_key = table.key.as_ref().is_some_and(|key| key.contains(&index));
            let in_column = |why| format!("column \"{}\": {why}", column.name);
            let encoding = encodings.get(name).unwrap_or(&Encoding::Unknown);
            if is_unavailable(json, encoding) {
                kept |= self.kept(index, is_key).map_err(in_column)?;
                continue;
            }
            if out.len() > 1 {
                out.push(b',');
            }
            serde_json::to_writer(&mut out, &column.name).expect("a vector can grow");
            out.push(b':');
            if let Some(document) = null_document(json, column.ty, encoding).filter(|_| !is_key && !has_formulas) {
                null_documents.push((index, document));
                out.extend(b"false");
                continue;
            }
            let (timestamp_unit, binary) = (table.timestamp_unit, self.source.binary);
            let destination = Destination { ty: column.ty, declared, is_key, timestamp_unit, binary, connector };
            destination.write(json, encoding, &mut out).map_err(in_column)?;
            spelling = match is_key.then(|| is_usual(json, column.ty, declared, encoding)).flatten() {
                None => spelling,
                Some(true) => spelling.or(USUAL),
                Some(false) => spelling::extend(spelling, index, json),
            };
            if is_delete && matches!(json, "0" | "0.0" | "\"\"" | "false") && connector == Connector::Postgres {
                doubt = Some(
                    "the deleted row's key may be a filler, since it is not the record's key; give the table the source's key",
                );
            }
        }
        out.push(b'}');
        let operation = match kept {
            _ if is_delete => Operation::Delete,
            0 => Operation::Insert,
            _ => Operation::Update { kept },
        };
        Ok(Change { operation, row: out, null_documents, is_bare_key: false, spelling, doubt })
    }

    /// The bits of [`Operation::Update`] that leave this column as it is.
    fn kept(&self, column: usize, is_key: bool) -> Result<u64, String> {
        let table = self.table;
        let spaces = (column..table.columns.len()).find(|at| table.spelled_by(*at) == Some(column)).unwrap_or(column);
        // The batch has NULL in place of the value. See `Catalog::never_null`.
        let must_not_be_null = self.source.envelope == Envelope::None && table.required.contains(&column);
        // The row that has the value may have expired.
        if is_key || spaces >= 64 || table.key.is_none() || must_not_be_null || table.expiry.is_some() {
            return Err("its value is unavailable; set the table's REPLICA IDENTITY to FULL".to_owned());
        }
        Ok(1 << column | 1 << spaces)
    }
}

fn null_document(json: &str, ty: Type, encoding: &Encoding) -> Option<Value> {
    let is_document = matches!((ty, encoding), (Type::Json | Type::Jsonb, Encoding::Unknown | Encoding::Text));
    let text = is_document.then(|| string(json))?.filter(|text| text.trim_ascii() == "null")?;
    freshet_scalar::parse(&text, ty).ok()
}

fn connector_of_event(event: &Fields) -> Connector {
    #[derive(Deserialize)]
    struct Source<'a> {
        connector: &'a str,
    }
    let source = event.get("source").and_then(|source| serde_json::from_str::<Source>(source.get()).ok());
    source.map_or(Connector::Unnamed, |source| Connector::named(source.connector))
}

fn connector_of_row(flattened: &Fields) -> Connector {
    let named = ["__connector", "__source_connector"].iter().find_map(|name| string(flattened.get(*name)?.get()));
    named.map_or(Connector::Unnamed, |name| Connector::named(&name))
}

/// Fails if the column would round or cut this value, which is a decimal or a time as Freshet reads it, or an array of them.
pub(super) fn check_exact(table: &Table, column: usize, json: &str) -> Result<(), String> {
    let (Column { name, ty }, declared) = (&table.columns[column], table.declared.get(&column));
    let scalar = if let Type::Array(element) = ty { element.ty() } else { *ty };
    // A float must print the same digits again, as in a key.
    let is_key = matches!(scalar, Type::Float4 | Type::Float8);
    let may_round = match scalar {
        Type::Numeric { .. } | Type::Date | Type::Float4 | Type::Float8 => true,
        _ => matches!(declared, Some(Declared::Places(..6))),
    };
    let destination =
        Destination { ty: *ty, declared, is_key, timestamp_unit: None, binary: None, connector: Connector::Any };
    let outcome = if may_round { destination.write(json, &Encoding::Plain, &mut Vec::new()) } else { Ok(()) };
    outcome.map_err(|why| format!("column \"{name}\": {why}"))
}

/// Whether a value of a key is in the one spelling that is usual for all values that equal it. `None` if no two keys of
/// the source can have this encoding of one value. Rows store what follows from this, so it must not change.
fn is_usual(json: &str, ty: Type, declared: Option<&Declared>, encoding: &Encoding) -> Option<bool> {
    const USUAL_COUNT_MIN: u64 = 100_000_000_000_000;
    if let Type::Array(element) = ty
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json)
    {
        return items.iter().filter_map(|item| is_usual(item.get(), element.ty(), declared, encoding.items())).min();
    }
    let Some(text) = string(json) else {
        // The table's `timestamp_unit` may change, so counts in two units may be read as the same instant.
        let has_no_unit = matches!(ty, Type::Timestamp | Type::TimestampTz)
            && matches!(encoding, Encoding::Unknown | Encoding::Plain);
        return has_no_unit.then(|| json.parse::<i64>().is_ok_and(|count| count.unsigned_abs() >= USUAL_COUNT_MIN));
    };
    Some(match (ty, declared) {
        _ if matches!(encoding, Encoding::Decimal(_)) => return None,
        (Type::Text, Some(Declared::Char(Some(length)))) => text.chars().count() == *length as usize,
        (Type::Text, Some(Declared::Char(None))) => !text.ends_with(' '),
        (Type::Text | Type::Int2 | Type::Int4 | Type::Int8, _) => return None,
        (Type::Bytea, _) => !text.starts_with("\\x"),
        (Type::Array(_), _) => false,
        _ if matches!(encoding, Encoding::Bytes | Encoding::Bits(_)) => return None,
        _ => freshet_scalar::parse(&text, ty).is_ok_and(|value| values::print_as_key(value, ty) == text),
    })
}
