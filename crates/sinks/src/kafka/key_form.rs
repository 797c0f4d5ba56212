//! Keeps the keys of a topic of upserts in one form, from each sink to the next.
//!
//! A key's bytes choose its partition, and a reader goes by what they mean. If one key were written in two ways, the reader
//! could get the old one's tombstone from one partition after the new row from another.

use anyhow::Result;
use freshet_plan::{KafkaSink, Type};
use freshet_scalar::type_name;
use serde::{Deserialize, Serialize};

use super::records::key_of;
use crate::destination::{Target, mismatch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyForm {
    is_avro: bool,
    /// In the order in which they are written, each with its type. All integers are written alike.
    columns: Vec<(String, String)>,
}

impl KeyForm {
    pub fn of(target: &Target, to: &KafkaSink) -> KeyForm {
        let columns = key_of(target).into_iter().flatten().map(|at| {
            let column = &target.sink.views[0].columns[at];
            let ty = if matches!(column.ty, Type::Int2 | Type::Int4) { Type::Int8 } else { column.ty };
            (column.name.clone(), type_name(ty).to_string())
        });
        KeyForm { is_avro: to.registry.is_some(), columns: columns.collect() }
    }

    /// Takes on the order of an earlier sink's key that has the same columns. Fails if keys could change partitions even so.
    pub fn follow(&mut self, earlier: &KeyForm, partitions: u32) -> Result<()> {
        let place = |name: &String| earlier.columns.iter().position(|(other, _)| other == name);
        if self.columns.len() != earlier.columns.len() || self.columns.iter().any(|(name, _)| place(name).is_none()) {
            return Ok(());
        }
        self.columns.sort_by_key(|(name, _)| place(name));
        match self == earlier || partitions == 1 {
            true => Ok(()),
            false => Err(mismatch(
                "the topic has these keys in other types or another format, and so in other partitions. \
                 Delete the topic, or choose another"
                    .into(),
            )),
        }
    }

    /// As [`key_of`], in this order.
    pub fn positions(&self, target: &Target) -> Option<Vec<usize>> {
        let (mut key, columns) = (key_of(target)?, &target.sink.views[0].columns);
        key.sort_by_key(|at| self.columns.iter().position(|(name, _)| *name == columns[*at].name));
        Some(key)
    }
}
