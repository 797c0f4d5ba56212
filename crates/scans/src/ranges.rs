//! The least and greatest value of a column.

use arrow::array::ArrayRef;
use freshet_plan::Type;
use freshet_rows::Codec;
use freshet_rows::lookup::Test;
use serde::{Deserialize, Serialize};

/// The start of a value as a key, filled up with zeros. Values that differ in it are in the same order.
pub type Head = [u8; 16];

pub fn head(key: &[u8]) -> Head {
    std::array::from_fn(|at| key.get(at).copied().unwrap_or(0))
}

/// NULL counts as the greatest value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueRange {
    pub least: Head,
    pub most: Head,
}

impl ValueRange {
    /// `None` if the column is empty.
    pub fn of(column: &ArrayRef, ty: Type) -> Option<ValueRange> {
        let keys = Codec::keys(&[ty]).encode(std::slice::from_ref(column), column.len());
        Some(ValueRange { least: head(keys.iter().min()?), most: head(keys.iter().max()?) })
    }

    /// Whether it is sure that no value in it passes.
    pub fn fails(self, test: &Test) -> bool {
        let ValueRange { least, most } = self;
        match test {
            Test::Between { from, below } => most < head(from) || head(below) < least,
            Test::OneOf(values) => {
                values.get(values.partition_point(|it| head(it) < least)).is_none_or(|it| most < head(it))
            }
            Test::AnyOf(_) | Test::Meets(_) => false,
        }
    }
}
