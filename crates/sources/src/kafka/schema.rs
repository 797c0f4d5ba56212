//! Prepares an Avro schema for the library, which limits neither its memory nor its recursion while it parses one.

use std::sync::Once;

use apache_avro::{AvroResult, Schema, validator};
use serde_json::Value as Json;

/// All that reading a datum needs of a schema. A writer's defaults, above all, are never used, and the library would
/// follow any chain of types to check them. Nor are its aliases, for each of which the library would copy the type.
const KEYWORDS: &[&str] =
    &["fields", "items", "logicalType", "name", "namespace", "precision", "scale", "size", "symbols", "type", "values"];
/// The logical types of which the library refuses some values, and with them the whole datum.
const FALLIBLE_TYPES: &[&str] = &["big-decimal", "decimal", "uuid"];
/// About what a JSON object takes in memory, and what any other value does.
const OBJECT_BYTES: usize = 700;
const VALUE_BYTES: usize = 64;
/// More than the library takes of the stack for each level of a schema.
const LEVEL_BYTES: usize = 32 << 10;
/// The library also compiles its patterns for names, the first time.
const STACK_BYTES_MIN: usize = 1 << 20;

/// The texts of the schemas that one refers to, and last its own.
type Texts = Vec<String>;

/// A schema and those that it refers to, with nothing but their keywords.
pub(super) struct Pruned {
    pub texts: Texts,
    /// The same without the [`FALLIBLE_TYPES`], if there are any.
    pub raw_texts: Option<Texts>,
    /// About the most memory that the library takes to parse them, apart from its stack.
    pub heap_bytes: usize,
    /// One reference leads to the next, so the stack may have to hold all their levels.
    pub stack_bytes: usize,
}

/// Lets any name pass. Names play no part in decoding, and Debezium makes namespaces of whatever a topic's prefix is.
struct AnyName;

impl validator::SchemaNameValidator for AnyName {
    fn validate(&self, name: &str) -> AvroResult<usize> {
        Ok(name.rfind('.').map_or(0, |dot| dot + 1))
    }
}

impl validator::SchemaNamespaceValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

impl validator::EnumSymbolNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

impl validator::RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

/// Parses texts of a [`Pruned`], for which it needs that much stack. The schemas are in the same order.
pub(super) fn parse(texts: &Texts) -> Result<Vec<Schema>, String> {
    static RELAXED: Once = Once::new();
    RELAXED.call_once(|| {
        _ = validator::set_schema_name_validator(Box::new(AnyName));
        _ = validator::set_schema_namespace_validator(Box::new(AnyName));
        _ = validator::set_enum_symbol_name_validator(Box::new(AnyName));
        _ = validator::set_record_field_name_validator(Box::new(AnyName));
    });
    let (root, references) = texts.split_last().expect("a schema has a text");
    let (root, mut parts) = Schema::parse_str_with_list(root, references).map_err(|error| error.to_string())?;
    parts.push(root);
    Ok(parts)
}

/// About the most memory that a text takes as a JSON value.
pub(super) fn json_bytes(text: &str) -> usize {
    let weight = |byte| match byte {
        b'{' => OBJECT_BYTES,
        b'[' | b',' | b':' => VALUE_BYTES,
        _ => 1,
    };
    text.bytes().map(weight).sum()
}

impl Pruned {
    /// It takes the [`json_bytes`] of one text at a time.
    pub fn new(root: &str, references: &[String]) -> Result<Pruned, String> {
        let (mut heap_bytes, mut stack_bytes) = (0, STACK_BYTES_MIN);
        let (mut texts, mut raw_texts) = (Texts::new(), Texts::new());
        for text in references.iter().map(String::as_str).chain([root]) {
            let mut schema: Json = serde_json::from_str(text).map_err(|error| error.to_string())?;
            let (bytes, levels) = prune(&mut schema, 0, 0);
            (heap_bytes, stack_bytes) = (heap_bytes + bytes, stack_bytes + levels * LEVEL_BYTES);
            texts.push(schema.to_string());
            remove_fallible_types(&mut schema);
            raw_texts.push(schema.to_string());
        }
        let raw_texts = Some(raw_texts).filter(|raw| *raw != texts);
        Ok(Pruned { heap_bytes: heap_bytes * (1 + usize::from(raw_texts.is_some())), texts, raw_texts, stack_bytes })
    }
}

fn remove_fallible_types(value: &mut Json) {
    match value {
        Json::Object(fields) => {
            fields.retain(|key, value| key != "logicalType" || !FALLIBLE_TYPES.iter().any(|name| value == name));
            fields.values_mut().for_each(remove_fallible_types);
        }
        Json::Array(items) => items.iter_mut().for_each(remove_fallible_types),
        _ => {}
    }
}

/// Removes all but the keywords. Returns the memory that the library needs for the rest, and its number of levels.
///
/// The library copies a value for each of the `objects` around it that is a type, and gives each name its own copy of
/// the namespace, which has at most `namespace_bytes`.
fn prune(value: &mut Json, mut objects: usize, mut namespace_bytes: usize) -> (usize, usize) {
    let copies = 2 + objects / 2;
    let (bytes, children): (usize, Vec<&mut Json>) = match value {
        Json::Object(fields) => {
            fields.retain(|key, _| KEYWORDS.contains(&key.as_str()));
            // The library lacks this other word for a record.
            if fields.contains_key("fields") && fields.get("type").is_some_and(|ty| ty == "error") {
                fields["type"] = "record".into();
            }
            let names = ["name", "namespace"].into_iter().filter_map(|key| fields.get(key)?.as_str());
            (objects, namespace_bytes) = (objects + 1, names.map(str::len).fold(namespace_bytes, usize::max));
            (OBJECT_BYTES, fields.values_mut().collect())
        }
        Json::Array(items) => (VALUE_BYTES, items.iter_mut().collect()),
        Json::String(text) => (VALUE_BYTES + text.len() + namespace_bytes, Vec::new()),
        _ => (VALUE_BYTES, Vec::new()),
    };
    let children = children.into_iter().map(|child| prune(child, objects, namespace_bytes));
    children.fold((copies * bytes, 1), |(bytes, levels), (more, below)| (bytes + more, levels.max(below + 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avro_aliases_abort_gateway() {
        let schema = r#"{"type": "record", "name": "E", "aliases": ["a", "b"], "fields": []}"#;
        assert!(!Pruned::new(schema, &[]).unwrap().texts[0].contains("aliases"));
    }
}
