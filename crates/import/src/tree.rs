//! Converts a value to another type by the names of its fields and variants, so that only differences need code.
//!
//! Serde would drop a field that the new type lacks, and fill in a missing `Option`. So each result is turned back into
//! a tree, which must equal the one that it was made from. Types may be renamed, and fields and variants reordered.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_content::{Data, Deserializer, Serializer};

use crate::ImportError;

type Value = serde_content::Value<'static>;
type Result<T = ()> = std::result::Result<T, ImportError>;

/// These stand for the `None`, the empty list or set, and the empty map of any type.
pub const NONE: Option<()> = None;
pub const EMPTY: &[()] = &[];
pub const EMPTY_MAP: BTreeMap<(), ()> = BTreeMap::new();

/// A value with the names of its types, fields and variants.
pub struct Tree(Value);

/// The fields of one struct in a [`Tree`].
pub struct Fields<'a>(&'a mut Vec<(std::borrow::Cow<'static, str>, Value)>);

impl Tree {
    pub fn of(value: &impl Serialize) -> Tree {
        Tree(Serializer::new().serialize(value).expect("stored values are plain data"))
    }

    /// Changes the fields of every struct of this name, inner ones first.
    pub fn edit(&mut self, name: &str, mut change: impl FnMut(&mut Fields) -> Result) -> Result {
        visit(&mut self.0, &mut |value| match value {
            Value::Struct(found) if found.name == name => match &mut found.data {
                Data::Struct { fields } => change(&mut Fields(fields)),
                _ => Err(ImportError::Mismatch(format!("{name} has no named fields"))),
            },
            _ => Ok(()),
        })
    }

    /// Replaces every struct or enum of this name, inner ones first.
    pub fn replace<Old, New>(&mut self, name: &str, mut change: impl FnMut(Old) -> Result<New>) -> Result
    where
        Old: Serialize + DeserializeOwned,
        New: Serialize,
    {
        visit(&mut self.0, &mut |value| {
            if name_of(value) == Some(name) {
                *value = Tree::of(&change(Tree(std::mem::replace(value, Value::Unit)).into_type()?)?).0;
            }
            Ok(())
        })
    }

    /// Fails unless `T` has a place for all that is in the tree, and the tree has all that `T` needs.
    pub fn into_type<T: Serialize + DeserializeOwned>(self) -> Result<T> {
        let mismatch = |what| ImportError::Mismatch(format!("in {}, {what}", std::any::type_name::<T>()));
        let converted = Deserializer::new(self.0.clone()).deserialize().map_err(|error| mismatch(error.to_string()))?;
        compare(&self.0, &Tree::of(&converted).0).map_err(mismatch)?;
        Ok(converted)
    }
}

impl Fields<'_> {
    /// Adds a field.
    pub fn add(&mut self, field: &'static str, value: impl Serialize) -> Result {
        if self.0.iter().any(|(name, _)| name == field) {
            return Err(ImportError::Mismatch(format!("the field `{field}` exists already")));
        }
        self.0.push((field.into(), Tree::of(&value).0));
        Ok(())
    }

    /// A field's value, which has had all earlier edits.
    pub fn get<T: Serialize + DeserializeOwned>(&self, field: &str) -> Result<T> {
        Tree(self.0[self.position(field)?].1.clone()).into_type()
    }

    /// Gives a field another name.
    pub fn rename(&mut self, from: &str, to: &'static str) -> Result {
        let value = self.take(from)?.0;
        self.0.push((to.into(), value));
        Ok(())
    }

    /// Removes a field.
    pub fn take(&mut self, field: &str) -> Result<Tree> {
        Ok(Tree(self.0.remove(self.position(field)?).1))
    }

    fn position(&self, field: &str) -> Result<usize> {
        let position = self.0.iter().position(|(name, _)| name == field);
        position.ok_or_else(|| ImportError::Mismatch(format!("there is no field `{field}`")))
    }
}

fn name_of(value: &Value) -> Option<&str> {
    match value {
        Value::Struct(found) => Some(&found.name),
        Value::Enum(found) => Some(&found.name),
        _ => None,
    }
}

fn visit(value: &mut Value, change: &mut impl FnMut(&mut Value) -> Result) -> Result {
    let mut each = |child: &mut Value| visit(child, change);
    match value {
        Value::Seq(values) | Value::Tuple(values) => values.iter_mut().try_for_each(each)?,
        Value::Map(entries) => entries.iter_mut().flat_map(|(key, value)| [key, value]).try_for_each(each)?,
        Value::Option(Some(value)) => each(value)?,
        Value::Struct(found) => each_value(&mut found.data, each)?,
        Value::Enum(found) => each_value(&mut found.data, each)?,
        _ => return Ok(()),
    }
    change(value)
}

fn each_value(data: &mut Data<'static>, mut each: impl FnMut(&mut Value) -> Result) -> Result {
    match data {
        Data::Unit => Ok(()),
        Data::NewType { value } => each(value),
        Data::Tuple { values } => values.iter_mut().try_for_each(each),
        Data::Struct { fields } => fields.iter_mut().map(|(_, value)| value).try_for_each(each),
    }
}

/// The error says where the first difference is.
fn compare(old: &Value, new: &Value) -> std::result::Result<(), String> {
    match (old, new) {
        (Value::Seq(old), Value::Seq(new)) | (Value::Tuple(old), Value::Tuple(new)) if old.len() == new.len() => {
            old.iter().zip(new).try_for_each(|(old, new)| compare(old, new))
        }
        (Value::Map(old), Value::Map(new)) if old.len() == new.len() => {
            old.iter().zip(new).try_for_each(|(old, new)| compare(&old.0, &new.0).and(compare(&old.1, &new.1)))
        }
        (Value::Option(Some(old)), Value::Option(Some(new))) => compare(old, new),
        (Value::Struct(old), Value::Struct(new)) => compare_data(&old.name, &old.data, &new.data),
        (Value::Enum(old), Value::Enum(new)) if old.variant == new.variant => {
            compare_data(&old.variant, &old.data, &new.data)
        }
        // Their bits are the same, so NaN is itself.
        (Value::Number(old), Value::Number(new)) if old == new || format!("{old:?}") == format!("{new:?}") => Ok(()),
        _ if old == new => Ok(()),
        _ => Err(format!("{old:?} has become {new:?}").chars().take(300).collect()),
    }
}

fn compare_data(name: &str, old: &Data<'static>, new: &Data<'static>) -> std::result::Result<(), String> {
    match (old, new) {
        (Data::Unit, Data::Unit) => Ok(()),
        (Data::NewType { value: old }, Data::NewType { value: new }) => compare(old, new),
        (Data::Tuple { values: old }, Data::Tuple { values: new }) if old.len() == new.len() => {
            old.iter().zip(new).try_for_each(|(old, new)| compare(old, new))
        }
        (Data::Struct { fields: old }, Data::Struct { fields: new }) => {
            if let Some((field, _)) = new.iter().find(|(field, _)| !old.iter().any(|(other, _)| other == field)) {
                return Err(format!("nothing says what the field `{field}` of {name} gets"));
            }
            old.iter().try_for_each(|(field, old)| match new.iter().find(|(other, _)| other == field) {
                Some((_, new)) => compare(old, new),
                None => Err(format!("the field `{field}` of {name} would be lost")),
            })
        }
        _ => Err(format!("{name} has another shape")),
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        a: u32,
        b: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Fewer {
        a: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct More {
        b: u32,
        c: Option<u8>,
        a: u32,
    }

    #[test]
    fn a_field_is_neither_dropped_nor_filled_in_unless_an_edit_says_so() {
        let old = || Tree::of(&vec![Old { a: 1, b: 2 }]);
        assert!(old().into_type::<Vec<Fewer>>().unwrap_err().to_string().contains("`b` of Old would be lost"));
        assert!(old().into_type::<Vec<More>>().unwrap_err().to_string().contains("`c` of Old gets"));
        let mut edited = old();
        edited.edit("Old", |fields| fields.add("c", Some(3u8))).unwrap();
        assert_eq!(edited.into_type::<Vec<More>>().unwrap(), [More { a: 1, b: 2, c: Some(3) }]);
    }
}
