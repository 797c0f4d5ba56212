//! Avro in Confluent's framing: a zero, a schema's id in four bytes, and a datum.
//!
//! A datum is read with the schema that wrote it, and converted to JSON with every value in the form that Freshet
//! reads. So fields are matched to columns by name, and schemas may evolve freely.

use std::collections::BTreeMap;
use std::io::Write as _;
use std::sync::Arc;

use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::{DecimalSchema, NamesRef, RecordField, ResolvedSchema};
use apache_avro::types::Value as Avro;
use apache_avro::{BigDecimal, Schema, Uuid};
use freshet_formats::{FieldNames, write_value};
use freshet_plan::{Envelope, Table, Type, Value};
use num_bigint::BigInt;

use super::debezium::{self, Hints};
use super::schema::{self, Pruned, json_bytes};

/// The largest string or list in one record. The library allocates the size that a record declares before it reads the
/// data, so this must be bounded. It also bounds a record's size as JSON.
pub(super) const ALLOCATION_BYTES_MAX: usize = 64 * 1024 * 1024;
/// The most decimal places, as in PostgreSQL. A larger scale would only let a record waste memory.
const SCALE_MAX: usize = 16_383;

/// The id of a record's schema, and its datum.
pub(super) fn unframe(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (id, datum) = bytes.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), datum))
}

/// An id is unique only within a context of the registry, and a topic's keys and values may be in different ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SchemaId {
    pub number: u32,
    pub is_key: bool,
}

/// A schema from the registry.
pub(super) struct WriterSchema {
    /// The schemas that this one refers to, in dependency order, and last this schema itself.
    parts: Vec<Schema>,
    /// The same with strings and bytes in place of UUIDs and decimals, if it has any. Datums are decoded with these, so that
    /// a bad value fails only the field that has it.
    raw_parts: Option<Vec<Schema>>,
    /// What it is instead, if it has no parts.
    pub protobuf: Option<super::protobuf::Schema>,
    pub hints: Arc<Hints>,
    /// More than it takes of the memory.
    pub bytes: usize,
    /// Of its texts, if it is from a registry.
    pub digest: u64,
}

/// A schema would take more memory than there is room for.
#[derive(Debug)]
pub(super) struct TooLarge;

/// The schemas by their ids. An error says why the records with that id can't be read.
pub(super) type Schemas = BTreeMap<SchemaId, Result<WriterSchema, String>>;

/// The type of a column that is inferred from a field, as SQL.
fn column_type(schema: &Schema, names: &NamesRef) -> String {
    let name = match schema {
        Schema::Ref { name } if let Some(named) = names.get(name) => return column_type(named, names),
        Schema::Union(union) if let [only] | [Schema::Null, only] | [only, Schema::Null] = union.variants() => {
            return column_type(only, names);
        }
        Schema::Array(array) => return list_of(column_type(&array.items, names)),
        Schema::Decimal(DecimalSchema { precision, scale, .. }) if precision.get() <= 38 => {
            return format!("numeric({precision}, {scale})");
        }
        Schema::Decimal(_) | Schema::BigDecimal => "numeric",
        Schema::Boolean => "boolean",
        Schema::Int => "integer",
        Schema::Long => "bigint",
        Schema::Float => "real",
        Schema::Double => "float8",
        Schema::Bytes | Schema::Fixed(_) => "bytea",
        Schema::String | Schema::Enum(_) => "text",
        Schema::Uuid(_) => "uuid",
        Schema::Date => "date",
        Schema::TimeMillis | Schema::TimeMicros => "time",
        Schema::TimestampMillis | Schema::TimestampMicros | Schema::TimestampNanos => "timestamptz",
        Schema::LocalTimestampMillis | Schema::LocalTimestampMicros | Schema::LocalTimestampNanos => "timestamp",
        Schema::Duration(_) => "interval",
        _ => "jsonb",
    };
    name.to_owned()
}

/// The type of a column for a list of such items.
pub(super) fn list_of(item: String) -> String {
    if item == "jsonb" || item.ends_with(']') { "jsonb".to_owned() } else { item + "[]" }
}

impl WriterSchema {
    pub fn of_protobuf(schema: super::protobuf::Schema, bytes: usize) -> Self {
        WriterSchema {
            parts: Vec::new(),
            raw_parts: None,
            protobuf: Some(schema),
            hints: Arc::default(),
            bytes,
            digest: 0,
        }
    }

    pub fn with_digest(self, digest: u64) -> Self {
        WriterSchema { digest, ..self }
    }

    /// The name of each field, with the type of a column for it. `None` unless the schema is a record's.
    pub fn columns(&self) -> Option<Vec<(String, String)>> {
        if let Some(schema) = &self.protobuf {
            return Some(schema.columns());
        }
        let Schema::Record(record) = self.parts.last()? else { return None };
        let resolved = ResolvedSchema::new_with_schemata(self.parts.iter().collect()).ok()?;
        Some(record.fields.iter().map(|it| (it.name.clone(), column_type(&it.schema, resolved.get_names()))).collect())
    }

    pub fn field_names(&self) -> impl Iterator<Item = &str> {
        self.hints.field_names().chain(self.protobuf.iter().flat_map(super::protobuf::Schema::field_names))
    }

    /// The inner error says why the schema is not valid.
    pub fn parse(text: &str, references: &[String], room_bytes: usize) -> Result<Result<Self, String>, TooLarge> {
        if references.iter().map(String::as_str).chain([text]).any(|text| json_bytes(text) > room_bytes) {
            return Err(TooLarge);
        }
        let Pruned { texts, raw_texts, heap_bytes, stack_bytes } = match Pruned::new(text, references) {
            Ok(pruned) if pruned.heap_bytes + pruned.stack_bytes > room_bytes => return Err(TooLarge),
            Ok(pruned) => pruned,
            Err(why) => return Ok(Err(why)),
        };
        apache_avro::util::max_allocation_bytes(ALLOCATION_BYTES_MAX);
        Ok(stacker::grow(stack_bytes, || {
            let parsed = WriterSchema {
                parts: schema::parse(&texts)?,
                raw_parts: raw_texts.as_ref().map(schema::parse).transpose()?,
                protobuf: None,
                hints: Hints::of_avro(text, references).into(),
                bytes: heap_bytes + text.len(),
                digest: 0,
            };
            // No record is to blame if the names can't be resolved.
            Reader::new(&parsed, None)?;
            Ok(parsed)
        }))
    }
}

/// One datum as JSON, as a Kafka table reads it. It is public for the fuzzer.
pub fn avro_to_json(schema: &str, datum: &[u8]) -> Result<Vec<u8>, String> {
    let schema =
        WriterSchema::parse(schema, &[], ALLOCATION_BYTES_MAX).map_err(|TooLarge| "the schema is too large")?;
    Reader::new(&schema?, None)?.to_json(datum)
}

/// What the datums of a schema are read for.
#[derive(Clone, Copy)]
pub(super) struct Use<'a> {
    pub table: &'a Table,
    pub envelope: Envelope,
    pub is_key: bool,
}

impl Use<'_> {
    /// Whether a column may read the field that these names lead to.
    fn reads(self, path: &[&str]) -> bool {
        let is_read = |names: FieldNames, field| !names.columns([field]).is_ok_and(|columns| columns[0].is_none());
        match (self.envelope, path) {
            _ if self.is_key => true,
            (Envelope::Debezium, &["after", field]) => is_read(FieldNames::new(self.table), field),
            (Envelope::Debezium, &["before", field]) => is_read(FieldNames::of_key(self.table), field),
            (Envelope::Debezium, &[field]) => matches!(field, "before" | "after"),
            (Envelope::None | Envelope::Flattened, &[field]) => is_read(FieldNames::new(self.table), field),
            _ => true,
        }
    }

    /// See [`Reader::columns`].
    fn columns<'s>(self, root: &'s Schema, names: &NamesRef<'s>) -> BTreeMap<&'s str, usize> {
        match root {
            Schema::Ref { name } => names.get(name).map(|named| self.columns(named, names)).unwrap_or_default(),
            Schema::Union(union) => union.variants().iter().flat_map(|branch| self.columns(branch, names)).collect(),
            Schema::Record(record) => {
                let fields = || record.fields.iter().map(|field| field.name.as_str());
                let columns = self.field_names().columns(fields()).unwrap_or_default();
                fields().zip(columns).filter_map(|(field, column)| Some((field, column?))).collect()
            }
            _ => self.table.key.iter().flatten().take(self.is_key.into()).map(|column| ("", *column)).collect(),
        }
    }

    pub fn field_names(&self) -> FieldNames<'_> {
        if self.is_key { FieldNames::of_key(self.table) } else { FieldNames::new(self.table) }
    }
}

/// Reads the datums of one schema.
pub(super) struct Reader<'a> {
    root: &'a Schema,
    resolved: ResolvedSchema<'a>,
    /// The same of [`WriterSchema::raw_parts`].
    raw_root: &'a Schema,
    raw_resolved: ResolvedSchema<'a>,
    datums: GenericDatumReader<'a>,
    pub hints: &'a Arc<Hints>,
    /// Without one, every field is read.
    purpose: Option<Use<'a>>,
    /// The column of each of the record's fields, or under `""` that of a key that is only a value. It is empty if the
    /// values are checked against their columns later.
    columns: BTreeMap<&'a str, usize>,
}

impl<'a> Reader<'a> {
    pub fn new(schema: &'a WriterSchema, purpose: Option<Use<'a>>) -> Result<Reader<'a>, String> {
        let raw_parts = schema.raw_parts.as_ref().unwrap_or(&schema.parts);
        let [root, raw_root] = [&schema.parts, raw_parts].map(|it| it.last().expect("a schema is its own last part"));
        let resolve = |parts: &'a [Schema]| {
            ResolvedSchema::new_with_schemata(parts.iter().collect()).map_err(|why| why.to_string())
        };
        let datums = GenericDatumReader::builder(raw_root).resolved_writer_schemata(resolve(raw_parts)?).build();
        let datums = datums.map_err(|why| why.to_string())?;
        let (resolved, raw_resolved) = (resolve(&schema.parts)?, resolve(raw_parts)?);
        // Debezium's records are checked once their encodings are decoded.
        let plain = purpose.filter(|it| it.envelope == Envelope::None && !schema.hints.is_flattened);
        let columns = plain.map(|it| it.columns(root, resolved.get_names())).unwrap_or_default();
        Ok(Reader { root, resolved, raw_root, raw_resolved, datums, hints: &schema.hints, purpose, columns })
    }

    pub fn to_json(&self, whole: &[u8]) -> Result<Vec<u8>, String> {
        let mut datum = whole;
        let value = self.datums.read_value(&mut datum).map_err(|error| format!("it is not valid Avro: {error}"))?;
        if !datum.is_empty() {
            return Err("it is not valid Avro: there are bytes after its end".to_owned());
        }
        if may_have_long_number(whole) && skip(&mut { whole }, self.raw_root, self.raw_resolved.get_names()).is_none() {
            return Err("it is not valid Avro: a number has more than 64 bits".to_owned());
        }
        let is_debezium = self.hints.is_flattened || self.purpose.is_some_and(|it| it.envelope != Envelope::None);
        let (names, purpose) = (self.resolved.get_names(), self.purpose);
        let mut writer = Writer {
            names,
            purpose,
            columns: &self.columns,
            is_debezium,
            path: Vec::new(),
            last_exact: None,
            out: Vec::new(),
        };
        writer.value(value, self.root)?;
        writer.check_exact("", 0)?;
        Ok(writer.out)
    }
}

/// Whether some ten bytes would be a number of over 64 bits. The library reads one without its highest bits.
fn may_have_long_number(datum: &[u8]) -> bool {
    datum.array_windows::<10>().any(|[first @ .., last]| (2..0x80).contains(last) && first.iter().all(|it| *it >= 0x80))
}

/// Passes over a value that the library has read, which bounds its depth and its number of items. `None` if it has a
/// number of over 64 bits.
fn skip(datum: &mut &[u8], schema: &Schema, names: &NamesRef) -> Option<()> {
    let size = match schema {
        Schema::Null => 0,
        Schema::Boolean => 1,
        Schema::Float => 4,
        Schema::Double => 8,
        Schema::Fixed(fixed) | Schema::Duration(fixed) => fixed.size,
        Schema::Bytes | Schema::String => take_long(datum)? as usize,
        Schema::Ref { name } => return skip(datum, names.get(name)?, names),
        Schema::Union(union) => {
            let branch = union.variants().get(take_long(datum)? as usize)?;
            return skip(datum, branch, names);
        }
        Schema::Record(record) => return record.fields.iter().try_for_each(|field| skip(datum, &field.schema, names)),
        Schema::Array(array) => return skip_blocks(datum, &[&array.items], names),
        Schema::Map(map) => return skip_blocks(datum, &[&Schema::String, &map.types], names),
        // The other types are numbers.
        _ => take_long(datum).map(|_| 0)?,
    };
    datum.split_off(..size).map(drop)
}

/// Passes over the items of an array or a map, each of which has these parts.
fn skip_blocks(datum: &mut &[u8], parts: &[&Schema], names: &NamesRef) -> Option<()> {
    while let count @ (..=-1 | 1..) = take_long(datum)? {
        // A negative count is followed by the block's size.
        if count < 0 {
            take_long(datum)?;
        }
        (0..count.unsigned_abs()).flat_map(|_| parts).try_for_each(|part| skip(datum, part, names))?;
    }
    Some(())
}

fn take_long(datum: &mut &[u8]) -> Option<i64> {
    let size = datum.iter().take(10).position(|byte| *byte < 0x80)? + 1;
    let bits = datum.split_off(..size)?.iter().rfold(0, |bits, byte| bits << 7 | u128::from(byte & 0x7f));
    u64::try_from(bits).ok().map(|bits| (bits >> 1) as i64 ^ -((bits & 1) as i64))
}

/// The text of Avro's `big-decimal`, whose bytes have the units and then the scale.
fn big_decimal_text(mut bytes: &[u8]) -> Option<String> {
    let size = usize::try_from(take_long(&mut bytes)?).ok()?;
    let (units, scale) = (bytes.split_off(..size)?, take_long(&mut bytes)?);
    // The library prints a zero without its places, and a small number with an exponent that may be too large.
    let plain = decimal_text(units, scale).ok().filter(|_| scale >= 0);
    let scientific = || format!("{}e{}", BigInt::from_signed_bytes_be(units), -i128::from(scale)).parse::<BigDecimal>();
    plain.or_else(|| Some(scientific().ok()?.to_string()))
}

fn is_exact(schema: &Schema) -> bool {
    matches!(schema, Schema::Decimal(_) | Schema::BigDecimal | Schema::TimeMillis | Schema::TimeMicros)
        || matches!(schema, Schema::TimestampMillis | Schema::TimestampMicros | Schema::TimestampNanos)
        || matches!(schema, Schema::LocalTimestampMillis | Schema::LocalTimestampMicros | Schema::LocalTimestampNanos)
}

struct Writer<'a> {
    names: &'a NamesRef<'a>,
    purpose: Option<Use<'a>>,
    columns: &'a BTreeMap<&'a str, usize>,
    /// Debezium uses Avro's timestamps for those without a time zone, and has counts that stand for the infinities.
    is_debezium: bool,
    /// The names of the fields of records that the value is in.
    path: Vec<&'a str>,
    /// Where the last decimal or time begins, of which every digit counts.
    last_exact: Option<usize>,
    out: Vec<u8>,
}

impl<'a> Writer<'a> {
    /// Writes a value as JSON. The schema is walked beside the value, because only it has a decimal's scale.
    fn value(&mut self, value: Avro, schema: &'a Schema) -> Result<(), String> {
        if self.out.len() > ALLOCATION_BYTES_MAX {
            return Err(format!("it takes over {} MiB as JSON", ALLOCATION_BYTES_MAX >> 20));
        }
        if is_exact(schema) {
            self.last_exact = Some(self.out.len());
        }
        match (value, schema) {
            (value, Schema::Ref { name }) => {
                self.value(value, self.names.get(name).ok_or_else(|| format!("the type {name} is not defined"))?)?;
            }
            (Avro::Union(branch, value), Schema::Union(union)) => {
                self.value(*value, &union.variants()[branch as usize])?
            }
            (Avro::Record(values), Schema::Record(record)) => {
                self.object(values.into_iter().zip(&record.fields), Self::field)?;
            }
            (Avro::Map(values), Schema::Map(map)) => {
                self.object(BTreeMap::from_iter(values).into_iter().map(|entry| (entry, &*map.types)), Self::value)?;
            }
            (Avro::Array(values), Schema::Array(array)) => {
                self.out.push(b'[');
                for (index, value) in values.into_iter().enumerate() {
                    if index > 0 {
                        self.out.push(b',');
                    }
                    self.value(value, &array.items)?;
                }
                self.out.push(b']');
            }
            (Avro::Bytes(bytes) | Avro::Fixed(_, bytes), Schema::Uuid(_)) => {
                Uuid::from_slice(&bytes).map_err(|_| "a UUID does not have 16 bytes")?;
                write_value(&Value::Bytes(bytes), Type::Uuid, &mut self.out);
            }
            // However a UUID is spelled, it is one row's key. Any other column gets the text as it is, and judges it.
            (Avro::String(text), Schema::Uuid(_))
                if (text.len() != 36 || text.bytes().any(|byte| byte.is_ascii_uppercase()))
                    && let Some(id) = Uuid::try_parse(&text).ok().filter(|_| self.is_in_key()) =>
            {
                write_value(&Value::Bytes(id.as_bytes().to_vec()), Type::Uuid, &mut self.out);
            }
            (Avro::Bytes(units) | Avro::Fixed(_, units), Schema::Decimal(decimal)) => {
                if units.is_empty() {
                    return Err("a decimal has no bytes".to_owned());
                }
                self.out.extend(decimal_text(&units, decimal.scale.try_into().unwrap_or(i64::MAX))?.bytes());
            }
            (Avro::Date(days), _) if self.is_debezium => {
                let (value, ty) = debezium::date(days.into())?;
                write_value(&value, ty, &mut self.out);
            }
            (Avro::TimestampMillis(count) | Avro::TimestampMicros(count) | Avro::TimestampNanos(count), _)
                if let Some(infinity) = debezium::infinity(count).filter(|_| self.is_debezium) =>
            {
                write_value(&Value::Int(infinity), Type::Timestamp, &mut self.out);
            }
            // The column rounds these digits as it does those of any text, and two keys may differ by them.
            (Avro::TimestampNanos(nanos) | Avro::LocalTimestampNanos(nanos), _) if nanos % 1000 != 0 => {
                const SECOND: i64 = 1_000_000_000;
                self.out.push(b'"');
                freshet_scalar::text::write_timestamp(nanos.div_euclid(SECOND) * 1_000_000, b'T', &mut self.out);
                let zone = if matches!(schema, Schema::TimestampNanos) && !self.is_debezium { "Z" } else { "" };
                write!(self.out, ".{:09}{zone}\"", nanos.rem_euclid(SECOND)).expect("a vector can grow");
            }
            (Avro::Bytes(bytes), Schema::BigDecimal) => {
                self.out.extend(big_decimal_text(&bytes).ok_or("a decimal is not valid")?.bytes());
            }
            (value, _) => {
                let (value, ty) = scalar(value)?;
                let ty = if ty == Type::TimestampTz && self.is_debezium { Type::Timestamp } else { ty };
                write_value(&value, ty, &mut self.out);
            }
        }
        Ok(())
    }

    /// Whether the value may be for a column of the table's key, or for a part of one.
    fn is_in_key(&self) -> bool {
        self.purpose.is_some_and(|Use { table, envelope, is_key }| {
            let field = self.path.get(usize::from(envelope == Envelope::Debezium));
            let names = FieldNames::of_key(table);
            let column = field.and_then(|field| names.columns([*field]).ok()?[0]);
            is_key || column.is_some_and(|column| table.key.iter().flatten().any(|key| *key == column))
        })
    }

    /// A value that can't be written, such as a date that is out of range, matters only if a column reads it.
    fn field(&mut self, value: Avro, field: &'a RecordField) -> Result<(), String> {
        let start = self.out.len();
        self.path.push(&field.name);
        let mut outcome = self.value(value, &field.schema);
        if outcome.is_err()
            && self.out.len() <= ALLOCATION_BYTES_MAX
            && self.purpose.is_some_and(|it| !it.reads(&self.path))
        {
            self.out.truncate(start);
            self.out.extend(b"null");
            outcome = Ok(());
        }
        self.path.pop();
        outcome.and_then(|()| self.check_exact(&field.name, start))
    }

    /// Fails if this field of the whole record, whose value begins at `start`, would be rounded by its column.
    fn check_exact(&self, field: &str, start: usize) -> Result<(), String> {
        let column = self.columns.get(field).filter(|_| self.last_exact >= Some(start));
        let (Some(Use { table, .. }), Some(column), []) = (self.purpose, column, &self.path[..]) else {
            return Ok(());
        };
        debezium::check_exact(table, *column, str::from_utf8(&self.out[start..]).expect("JSON is UTF-8"))
    }

    fn object<S>(
        &mut self,
        fields: impl Iterator<Item = ((String, Avro), S)>,
        write: fn(&mut Self, Avro, S) -> Result<(), String>,
    ) -> Result<(), String> {
        self.out.push(b'{');
        for (index, ((name, value), schema)) in fields.enumerate() {
            if index > 0 {
                self.out.push(b',');
            }
            serde_json::to_writer(&mut self.out, &name).expect("a vector can grow");
            self.out.push(b':');
            write(self, value, schema)?;
        }
        self.out.push(b'}');
        Ok(())
    }
}

fn scalar(value: Avro) -> Result<(Value, Type), String> {
    Ok(match value {
        Avro::Null => (Value::Null, Type::Text),
        Avro::Boolean(value) => (Value::Bool(value), Type::Bool),
        Avro::Int(value) => (Value::Int(value.into()), Type::Int8),
        Avro::Long(value) => (Value::Int(value), Type::Int8),
        Avro::Float(value) => (Value::Float(f64::from(value).to_bits()), Type::Float4),
        Avro::Double(value) => (Value::Float(value.to_bits()), Type::Float8),
        Avro::Bytes(bytes) | Avro::Fixed(_, bytes) => (Value::Bytes(bytes), Type::Bytea),
        Avro::String(text) | Avro::Enum(_, text) => (Value::Text(text), Type::Text),
        Avro::Date(days) => temporal(days.into(), Type::Date)?,
        Avro::TimeMillis(millis) => temporal(i64::from(millis) * 1000, Type::Time)?,
        Avro::TimeMicros(micros) => temporal(micros, Type::Time)?,
        Avro::TimestampMillis(millis) => temporal(millis.saturating_mul(1000), Type::TimestampTz)?,
        Avro::TimestampMicros(micros) => temporal(micros, Type::TimestampTz)?,
        Avro::TimestampNanos(nanos) => temporal(nanos.div_euclid(1000), Type::TimestampTz)?,
        Avro::LocalTimestampMillis(millis) => temporal(millis.saturating_mul(1000), Type::Timestamp)?,
        Avro::LocalTimestampMicros(micros) => temporal(micros, Type::Timestamp)?,
        Avro::LocalTimestampNanos(nanos) => temporal(nanos.div_euclid(1000), Type::Timestamp)?,
        Avro::Duration(span) => {
            let (months, days, millis) = (u32::from(span.months()), u32::from(span.days()), u32::from(span.millis()));
            (Value::Text(format!("{months} months {days} days {millis} milliseconds")), Type::Text)
        }
        _ => return Err("a value does not match its schema".to_owned()),
    })
}

/// A date from its days, or a time or timestamp from its microseconds. It fails if the value is out of the type's
/// range.
pub(super) fn temporal(count: i64, ty: Type) -> Result<(Value, Type), String> {
    use freshet_scalar::calendar;
    let is_in_range = match ty {
        Type::Date => calendar::date(count).is_ok(),
        Type::Time => (0..=calendar::DAY).contains(&count),
        _ => calendar::timestamp(count).is_ok(),
    };
    if is_in_range { Ok((Value::Int(count), ty)) } else { Err("a date or time is out of range".to_owned()) }
}

/// Prints a decimal that is given as a big-endian integer in two's complement, with the point `scale` digits from the
/// right. A negative scale adds zeros.
pub(super) fn decimal_text(units: &[u8], scale: i64) -> Result<String, String> {
    let units = BigInt::from_signed_bytes_be(units);
    // Ten bits hold three digits.
    if scale.unsigned_abs() > SCALE_MAX as u64 || units.bits() > SCALE_MAX as u64 * 10 / 3 {
        return Err("a decimal has too many digits".to_owned());
    }
    let (units, scale) = (units * BigInt::from(10).pow(scale.min(0).unsigned_abs() as u32), scale.max(0) as usize);
    let mut digits = format!("{:0>width$}", units.magnitude().to_string(), width = scale + 1);
    if scale > 0 {
        digits.insert(digits.len() - scale, '.');
    }
    Ok(if units < BigInt::ZERO { format!("-{digits}") } else { digits })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avro_zero_loses_its_places() {
        let read = |units: u8| avro_to_json(r#"{"type": "bytes", "logicalType": "big-decimal"}"#, &[6, 2, units, 4]);
        assert_eq!([0, 0xff].map(|units| read(units).unwrap()), [&b"0.00"[..], b"-0.01"]);
    }

    #[test]
    fn debezium_prefix_with_hyphen_refuses_events() {
        let schema = r#"{"type": "error", "name": "9-lives", "namespace": "shop-prod.1", "fields": [
            {"name": "a b", "type": {"type": "enum", "name": "é-x.E-1", "symbols": ["not set"]}},
            {"name": "c", "type": "é-x.E-1"}]}"#;
        assert_eq!(avro_to_json(schema, &[0, 0]).unwrap(), br#"{"a b":"not set","c":"not set"}"#);
    }

    #[test]
    fn avro_unread_uuid_refuses_record() {
        let mut catalog = freshet_plan::Catalog::default();
        let sql = "CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)";
        freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
        let purpose = Use { table: catalog.tables.values().next().unwrap(), envelope: Envelope::None, is_key: false };
        let read = |field: &str, ty: &str, logical: &str, value: &str| {
            let ty = serde_json::json!({ "type": ty, "logicalType": logical, "precision": 5 });
            let schema =
                serde_json::json!({ "type": "record", "name": "R", "fields": [{ "name": field, "type": ty }] });
            let schema = WriterSchema::parse(&schema.to_string(), &[], usize::MAX).unwrap().unwrap();
            let datum = [&[2 * value.len() as u8], value.as_bytes()].concat();
            let json = Reader::new(&schema, Some(purpose)).unwrap().to_json(&datum).ok()?;
            Some(serde_json::from_slice::<serde_json::Value>(&json).unwrap()[field].take())
        };
        for logical in ["uuid", "decimal", "big-decimal"] {
            assert_eq!(read("unread", "bytes", logical, ""), Some(serde_json::Value::Null));
            assert_eq!(read("note", "bytes", logical, ""), None);
        }
        let capitals = "550E8400-E29B-41D4-A716-446655440000";
        assert_eq!(read("unread", "string", "uuid", "").unwrap(), "");
        assert_eq!(read("note", "string", "uuid", capitals).unwrap(), capitals);
        assert_eq!(read("id", "string", "uuid", capitals).unwrap(), capitals.to_lowercase());
    }

    #[test]
    fn avro_long_loses_high_bits() {
        let schema = r#"{"type": "record", "name": "r", "fields": [
            {"name": "a", "type": {"type": "map", "values": ["null", "bytes"]}},
            {"name": "b", "type": {"type": "array", "items": {"type": "fixed", "name": "f", "size": 1}}},
            {"name": "c", "type": "f"}, {"name": "d", "type": "float"}, {"name": "n", "type": "long"}]}"#;
        // The bytes in the map look like a number that is too long.
        let start = [&[2, 2, b'k', 2, 20][..], &[0x80; 9], &[2, 0], &[1, 2, 0xff, 0], &[0xff], &[0x80; 4]].concat();
        let read = |last: u8| avro_to_json(schema, &[&start[..], &[0xff; 9], &[last]].concat());
        assert!(read(1).unwrap().ends_with(format!("{}}}", i64::MIN).as_bytes()));
        assert!(read(3).unwrap_err().contains("64 bits"));
    }

    #[test]
    fn debezium_keys_merge_by_nanoseconds() {
        let schema = WriterSchema::parse(r#"{"type": "long", "logicalType": "timestamp-nanos"}"#, &[], usize::MAX);
        let schema = schema.unwrap().unwrap();
        let reader = Reader::new(&schema, None).unwrap();
        // These bytes are 1 and -1.
        assert_eq!(reader.to_json(&[2]).unwrap(), br#""1970-01-01T00:00:00.000000001Z""#);
        assert_eq!(reader.to_json(&[1]).unwrap(), br#""1969-12-31T23:59:59.999999999Z""#);
    }
}
