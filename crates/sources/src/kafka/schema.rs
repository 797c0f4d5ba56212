//! Prepares an Avro schema for the library, which limits neither its memory nor its recursion while it parses one.

use serde_json::Value as Json;

/// All that reading a datum needs of a schema. A writer's defaults, above all, are never used, and the library would
/// follow any chain of types to check them. Nor are its aliases, for each of which the library would copy the type.
const KEYWORDS: &[&str] =
    &["fields", "items", "logicalType", "name", "namespace", "precision", "scale", "size", "symbols", "type", "values"];
/// About what a JSON object takes in memory, and what any other value does.
const OBJECT_BYTES: usize = 700;
const VALUE_BYTES: usize = 64;
/// More than the library takes of the stack for each level of a schema.
const LEVEL_BYTES: usize = 32 << 10;
/// The library also compiles its patterns for names, the first time.
const STACK_BYTES_MIN: usize = 1 << 20;

/// A schema and those that it refers to, with nothing but their keywords.
pub(super) struct Pruned {
    pub root: String,
    pub references: Vec<String>,
    /// About the most memory that the library takes to parse them, apart from its stack.
    pub heap_bytes: usize,
    /// One reference leads to the next, so the stack may have to hold all their levels.
    pub stack_bytes: usize,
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
        let mut pruned = |text: &str| {
            let mut schema: Json = serde_json::from_str(text).map_err(|error| error.to_string())?;
            let (bytes, levels) = prune(&mut schema, 0, 0);
            (heap_bytes, stack_bytes) = (heap_bytes + bytes, stack_bytes + levels * LEVEL_BYTES);
            Ok::<_, String>(schema.to_string())
        };
        let (root, references) = (pruned(root)?, references.iter().map(|text| pruned(text)).collect::<Result<_, _>>()?);
        Ok(Pruned { root, references, heap_bytes, stack_bytes })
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
        assert!(!Pruned::new(schema, &[]).unwrap().root.contains("aliases"));
    }
}
