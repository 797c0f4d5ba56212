//! Spreads rows that have one order over many vnodes, and still tells each vnode where its rows stand.
//!
//! Rows are cut into fixed *ranges* of their first sort key, 32 between a number and its double. Each range is on one vnode. Beside
//! the rows, a sender tells all lanes what each range has gained. So each knows the sizes of all ranges, in the stage that brings the rows.

use std::collections::BTreeMap;

use freshet_plan::{Lanes, Value};
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Field, varint};
use freshet_state::{Key, Map};

use crate::change::{self, Change};
use crate::layout::Encoded;
use crate::{Outbox, counts};

/// Checkpoints depend on all three. Magnitudes beyond these bounds share the ranges of the bounds.
const MANTISSA_BITS: u32 = 5;
const MAGNITUDE_MIN: f64 = 1.0 / (1u64 << 32) as f64;
const MAGNITUDE_MAX: f64 = u64::MAX as f64;

/// The number of the range of a row that begins with this field. It never falls along the rows' order.
fn range_of(field: Field, mut row: &[u8]) -> i16 {
    let number = match field.take_value(&mut row) {
        Value::Null => return if field.nulls_first { i16::MIN } else { i16::MAX },
        Value::Int(integer) => integer as f64,
        Value::Numeric(units) => units as f64,
        Value::Float(bits) if f64::from_bits(bits).is_nan() => f64::INFINITY,
        Value::Float(bits) => f64::from_bits(bits),
        other => unreachable!("{other:?} is no number"),
    };
    let above_least = number.abs().clamp(MAGNITUDE_MIN, MAGNITUDE_MAX).to_bits() - MAGNITUDE_MIN.to_bits();
    let magnitude = (above_least >> (f64::MANTISSA_DIGITS - 1 - MANTISSA_BITS)) as i16;
    if (number < 0.0) == field.descending { magnitude } else { -magnitude }
}

/// Sends each row under the key of its range, and the ranges' gains to the shared vnode.
pub fn send(field: Field, rows: &Encoded, outbox: &mut Outbox) {
    let (first, lanes) = (outbox.own_vnode(&[]).index(), Lanes::RANGES.of(outbox.placement()));
    let mut gains = Sizes::default();
    for (_, row, count) in rows.iter() {
        let range = range_of(field, row);
        let vnode = Vnode(((first + range as u16 as usize % lanes) % VNODES) as u16);
        change::send(outbox, vnode, 0, &range.to_le_bytes(), row, count);
        gains.add(range, count);
    }
    let gains = gains.to_bytes();
    if !gains.is_empty() {
        change::send(outbox, Vnode::SHARED, 0, &[], &gains, 1);
    }
}

/// A number of rows for each of some ranges.
#[derive(Default)]
struct Sizes(BTreeMap<i16, i64>);

impl Sizes {
    fn add(&mut self, range: i16, rows: i64) {
        let size = self.0.entry(range).or_default();
        *size = counts::add(*size, rows);
    }

    fn add_bytes(&mut self, mut bytes: &[u8]) {
        while let Some(range) = bytes.split_off(..size_of::<i16>()) {
            self.add(read_range(range), varint::take_signed(&mut bytes).expect("each range has a size"));
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (range, size) in self.0.iter().filter(|(_, size)| **size != 0) {
            bytes.extend(range.to_le_bytes());
            varint::put_signed(&mut bytes, *size);
        }
        bytes
    }
}

fn read_range(key: &[u8]) -> i16 {
    i16::from_le_bytes(key.try_into().expect("it is the key of a range"))
}

/// Where some consecutive rows stand among all rows.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// How many rows come before them, and how many there are in all.
    pub offset: i64,
    pub total: i64,
}

/// Where each range stands, as the senders have told. A range's own rows may come in a later step of the epoch.
pub struct Standings {
    /// Each range with the rows up to its end, in order.
    ends: Vec<(i16, i64)>,
    pub have_moved: bool,
}

impl Standings {
    /// Takes the ranges' gains out of the changes, and adds them to the sizes that the map has in the shared vnode.
    pub fn update(map: &mut Map, changes: &mut Vec<Change>) -> Self {
        let (key, mut sizes, mut have_moved) = (Key::new(Vnode::SHARED, &[]), Sizes::default(), false);
        sizes.add_bytes(map.get(key).unwrap_or_default());
        for gains in changes.extract_if(.., |change| change.key.vnode() == Vnode::SHARED) {
            sizes.add_bytes(gains.row);
            have_moved = true;
        }
        match &sizes.to_bytes()[..] {
            [] => map.remove(key),
            bytes => map.put(key, bytes),
        }
        let ends = sizes.0.into_iter().scan(0, |end, (range, size)| {
            *end = counts::add(*end, size);
            Some((range, *end))
        });
        Self { ends: ends.collect(), have_moved }
    }

    /// That of the range with this key.
    pub fn of(&self, key: &[u8]) -> Standing {
        let end_of = |ranges: &[(i16, i64)]| ranges.last().map_or(0, |(_, end)| *end);
        let before = self.ends.partition_point(|(range, _)| *range < read_range(key));
        Standing { offset: end_of(&self.ends[..before]), total: end_of(&self.ends) }
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Type;
    use freshet_rows::Codec;

    use super::*;

    #[test]
    fn ranges_are_in_the_order_of_their_rows() {
        let floats = [0.0, 1e-300, 1e-10, 0.5, 1.0, 1.04, 7e18, 1e300, f64::INFINITY, f64::NAN];
        let floats = floats.map(|float| [float, -float].map(|float| Value::Float(float.to_bits())));
        let integers = [0, 1, 63, 64, 1 << 53, i64::MAX].map(|integer| [integer, !integer].map(Value::Int));
        let numerics = [0, 5, 1 << 70, 10i128.pow(37)].map(|units| [units, -units].map(Value::Numeric));
        let types = [Type::Float8, Type::Int8, Type::Numeric { precision: 38, scale: 2 }];
        for (ty, values) in types.into_iter().zip([&floats[..], &integers, &numerics]) {
            for (descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
                let field = Field::sort(ty, descending, nulls_first);
                let encode = |value| Codec::new([field]).encode_values(std::slice::from_ref(value));
                let mut rows = Vec::from_iter(values.as_flattened().iter().chain([&Value::Null]).map(encode));
                rows.sort();
                let mut ranges = Vec::from_iter(rows.iter().map(|row| range_of(field, row)));
                assert!(ranges.is_sorted(), "{ranges:?} of {ty:?}");
                ranges.dedup();
                assert!(ranges.len() > values.len(), "{ranges:?} of {ty:?}");
            }
        }
    }
}
