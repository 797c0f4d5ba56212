//! pandas saves an index of evenly spaced integers as a note in the schema, and not as a field. The note also survives
//! when the rows are filtered or split among files, so the values can't be made from it.

use arrow::datatypes::Schema;
use serde::{Deserialize, Serialize};

const KEY: &str = "pandas";

#[derive(Deserialize, Serialize)]
struct Note {
    index_columns: [Range; 1],
}

#[derive(Deserialize, Serialize)]
struct Range {
    name: String,
}

/// Any other index is noted as the names of its fields.
fn note(schema: &Schema) -> Option<Note> {
    serde_json::from_str(schema.metadata().get(KEY)?).ok()
}

/// The name of the index, if it has one and its values were not saved.
pub(super) fn unsaved_index(schema: &Schema) -> Option<String> {
    note(schema).map(|Note { index_columns: [Range { name }] }| name)
}

/// Gives a schema as much of the metadata of `original` as [`unsaved_index`] needs. The whole can be large.
pub(crate) fn with_index_of(schema: Schema, original: &Schema) -> Schema {
    let entry = note(original).map(|note| (KEY.to_owned(), serde_json::json!(note).to_string()));
    schema.with_metadata(std::collections::HashMap::<_, _>::from_iter(entry))
}
