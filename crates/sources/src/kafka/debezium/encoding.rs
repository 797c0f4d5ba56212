//! How a field's values are encoded, by what Kafka Connect's schema or its Avro form says.

use std::collections::BTreeMap;

use freshet_plan::{TimestampUnit, Type};
use serde_json::Value as Json;

const VARIABLE_DECIMAL: &str = "io.debezium.data.VariableScaleDecimal";

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Encoding {
    /// There is no schema, so the column's type has to tell.
    Unknown,
    /// A number, a boolean or a structure that means what it says.
    Plain,
    Text,
    Bytes,
    /// A `BIGINT UNSIGNED` in the 64 bits of a signed number.
    Unsigned,
    /// An integer in bytes, with the point so many digits from the right.
    Decimal(i32),
    /// An object with such bytes and their scale.
    VariableDecimal,
    /// Up to so many bits, with the last of them first.
    Bits(u32),
    /// Days since 1970.
    Days,
    /// A timestamp, a time or an interval, as a count of this unit.
    Count(Type, TimestampUnit),
    /// A date or a time as an object, as `time.precision.mode=structured` writes it.
    Structured,
    Array(Box<Encoding>),
}

impl Encoding {
    /// The encoding of an array's items.
    pub fn items(&self) -> &Encoding {
        if let Encoding::Array(items) = self { items } else { &Encoding::Unknown }
    }

    /// `kind` is the type under Kafka Connect's name for it or Avro's.
    fn of(kind: &str, name: &Json, parameters: &Json) -> Encoding {
        use TimestampUnit::{Microseconds, Milliseconds, Nanoseconds};
        let name = name.as_str().unwrap_or_default();
        let time = ["io.debezium.time.", "org.apache.kafka.connect.data."].iter().find_map(|it| name.strip_prefix(it));
        let source_type = parameters["__debezium.source.column.type"].as_str().unwrap_or_default();
        match (time.unwrap_or_default(), kind) {
            ("Date", _) => Encoding::Days,
            ("Time", _) => Encoding::Count(Type::Time, Milliseconds),
            ("MicroTime", _) => Encoding::Count(Type::Time, Microseconds),
            ("NanoTime", _) => Encoding::Count(Type::Time, Nanoseconds),
            ("Timestamp", _) => Encoding::Count(Type::Timestamp, Milliseconds),
            ("MicroTimestamp", _) => Encoding::Count(Type::Timestamp, Microseconds),
            ("NanoTimestamp", _) => Encoding::Count(Type::Timestamp, Nanoseconds),
            ("MicroDuration", _) => Encoding::Count(Type::Interval, Microseconds),
            ("NanoDuration", _) => Encoding::Count(Type::Interval, Nanoseconds),
            (time, _) if time.starts_with("Structured") => Encoding::Structured,
            _ if let Some(scale) = number(&parameters["scale"]) => Encoding::Decimal(scale),
            // In Avro, all but the first use of a record's type are only its name.
            _ if name == VARIABLE_DECIMAL || kind == VARIABLE_DECIMAL => Encoding::VariableDecimal,
            _ if name == "io.debezium.data.Bits" => Encoding::Bits(number(&parameters["length"]).unwrap_or(u32::MAX)),
            (_, "int64" | "long") if source_type.starts_with("BIGINT UNSIGNED") => Encoding::Unsigned,
            (_, "bytes" | "fixed") => Encoding::Bytes,
            (_, "string") => Encoding::Text,
            (_, "") => Encoding::Unknown,
            _ => Encoding::Plain,
        }
    }

    fn of_connect(schema: &Json) -> Encoding {
        match schema.get("items") {
            Some(items) => Encoding::Array(Encoding::of_connect(items).into()),
            None => Encoding::of(schema["type"].as_str().unwrap_or_default(), &schema["name"], &schema["parameters"]),
        }
    }

    fn of_avro(ty: &Json) -> Encoding {
        let ty = not_null(ty);
        match (ty.get("items"), ty.as_str().or(ty["type"].as_str())) {
            (Some(items), _) => Encoding::Array(Encoding::of_avro(items).into()),
            // The Avro reader has already converted a logical type.
            (_, Some(kind)) if ty.get("logicalType").is_none() => {
                Encoding::of(kind, &ty["connect.name"], &ty["connect.parameters"])
            }
            _ => Encoding::Plain,
        }
    }

    /// Whether only a type with a name has this encoding.
    fn is_named(&self) -> bool {
        match self {
            Encoding::Unknown | Encoding::Plain | Encoding::Text | Encoding::Bytes => false,
            Encoding::Array(items) => items.is_named(),
            _ => true,
        }
    }
}

fn number<T: std::str::FromStr>(parameter: &Json) -> Option<T> {
    parameter.as_str()?.parse().ok()
}

/// An Avro type itself or, for a union of one type and `null`, that type.
fn not_null(ty: &Json) -> &Json {
    match ty.as_array().map(Vec::as_slice) {
        Some([null, other] | [other, null]) if null == "null" => other,
        Some([only]) => only,
        _ => ty,
    }
}

/// By the fields' names.
pub(super) type Encodings = BTreeMap<String, Encoding>;

/// What a schema says about a record.
#[derive(Default)]
pub(in crate::kafka) struct Hints {
    /// Of the record's own fields, if it is a row or a key.
    pub(super) fields: Encodings,
    /// Of the fields in `before` and `after`, if it is an event.
    pub(super) row: Encodings,
    /// Of the record itself, if it is a key that is only a value.
    pub(super) whole: Option<Encoding>,
    /// Whether the record is a row or a key that Debezium has written.
    pub is_flattened: bool,
}

impl Hints {
    /// The Avro library drops Kafka Connect's attributes, so this reads the texts of a schema and of those that it refers to.
    pub fn of_avro(text: &str, references: &[String]) -> Hints {
        let parse = |text: &str| serde_json::from_str::<Json>(text).unwrap_or_default();
        let encodings = |record: &Json| {
            let encoding = |field: &Json| Some((field["name"].as_str()?.to_owned(), Encoding::of_avro(&field["type"])));
            Encodings::from_iter(fields_of(record).filter_map(encoding))
        };
        let named = |name: &Json| {
            let unqualified = |name: &Json| Some(name.as_str()?.rsplit('.').next()?.to_owned());
            let name = Some(unqualified(name)?);
            references.iter().map(|text| parse(text)).find(|other| unqualified(&other["name"]) == name)
        };
        let root = not_null(&parse(text)).clone();
        let schema = named(&root).unwrap_or(root);
        let rows = fields_of(&schema).filter(|field| field["name"] == "before" || field["name"] == "after");
        let rows = Vec::from_iter(rows.map(|field| not_null(&field["type"])));
        // If `after` has a type of its own, that counts.
        let row = match rows.iter().rfind(|ty| ty.is_object()) {
            Some(row) => encodings(row),
            None => encodings(&rows.first().and_then(|name| named(name)).unwrap_or_default()),
        };
        let (fields, name) = (encodings(&schema), schema["connect.name"].as_str().unwrap_or_default());
        let is_json = |field: &Json| not_null(&field["type"])["connect.name"] == "io.debezium.data.Json";
        let is_flattened = name.ends_with(".Value")
            || name.ends_with(".Key")
            || fields.values().chain([&Encoding::of_avro(&schema)]).any(Encoding::is_named)
            || fields_of(&schema).any(is_json);
        Hints { fields, row, whole: Some(Encoding::of_avro(&schema)), is_flattened }
    }

    pub(super) fn of_connect(schema: &Json) -> Hints {
        let encodings = |record: &Json| {
            let encoding = |field: &Json| Some((field["field"].as_str()?.to_owned(), Encoding::of_connect(field)));
            Encodings::from_iter(fields_of(record).filter_map(encoding))
        };
        let rows = ["after", "before"].iter().find_map(|name| fields_of(schema).find(|field| field["field"] == *name));
        let whole = Some(Encoding::of_connect(schema));
        Hints { fields: encodings(schema), row: rows.map(encodings).unwrap_or_default(), whole, is_flattened: true }
    }

    pub fn field_names(&self) -> impl Iterator<Item = &str> {
        self.fields.keys().map(String::as_str)
    }
}

fn fields_of(schema: &Json) -> impl Iterator<Item = &Json> {
    schema["fields"].as_array().into_iter().flatten()
}
