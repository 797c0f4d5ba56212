//! The fields of a JSON object, and the columns that they are for.

use std::collections::BTreeMap;

use freshet_formats::FieldNames;
use serde_json::value::RawValue;

pub(super) type Fields<'a> = BTreeMap<String, &'a RawValue>;

/// `None` unless the JSON is an object.
pub(super) fn object(json: &[u8]) -> Option<Fields<'_>> {
    serde_json::from_slice(json).ok()
}

/// Finds fields' columns. A record nearly always has the fields of the one before, so it remembers the last outcome.
pub(super) struct Matcher<'a> {
    pub names: FieldNames<'a>,
    fields: Vec<String>,
    columns: Vec<Option<usize>>,
}

impl<'a> Matcher<'a> {
    pub fn new(names: FieldNames<'a>) -> Self {
        Matcher { names, fields: Vec::new(), columns: Vec::new() }
    }

    /// The column of each field, in the fields' order.
    pub fn columns(&mut self, fields: &Fields) -> Result<&[Option<usize>], String> {
        if !fields.keys().eq(&self.fields) {
            self.columns = self.names.columns(fields.keys().map(String::as_str)).map_err(|error| error.to_string())?;
            self.fields = fields.keys().cloned().collect();
        }
        Ok(&self.columns)
    }

    /// The name and the JSON of each column's field.
    pub fn by_column<'f>(&mut self, fields: &'f Fields) -> Result<BTreeMap<usize, (&'f str, &'f str)>, String> {
        let pairs = self.columns(fields)?.iter().zip(fields);
        Ok(pairs.filter_map(|(column, (name, value))| Some(((*column)?, (name.as_str(), value.get())))).collect())
    }
}
