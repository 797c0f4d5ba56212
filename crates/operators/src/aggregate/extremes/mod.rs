//! Minimums and maximums of numbers and times.
//!
//! Each value is known by its *rank*, an integer that is in the order of its encoded bytes. So the wanted value has the least
//! rank. Records and state hold ranks in [`list`]s, and only a result is ever encoded.

mod changes;
mod heap;
mod list;

pub use changes::{Extremes, Ranks, least};
use freshet_plan::Type;
use freshet_rows::{Field, varint};
pub use heap::{RankHeaps, is_note_of_ranks};

/// A rank and its count.
type Entry = (i64, i64);

/// The first byte of a note or of a record's part that has ranks. One with encoded values begins with their length.
const OF_RANKS: u8 = 0;

/// Maps a float's bits to an integer of the same order, and back.
#[inline(always)]
fn ordered(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

/// The bytes of the value that has a rank, and how many they are. It undoes [`crate::select::ordinals`].
#[inline(always)]
pub fn encode(field: Field, rank: i64) -> ([u8; 9], usize) {
    let ordinal = rank ^ -i64::from(field.descending);
    match field.ty {
        Type::Float4 | Type::Float8 => field.encode_float(f64::from_bits(ordered(ordinal) as u64)),
        _ => field.encode_integer(ordinal),
    }
}

/// Undoes [`encode`], for a type that has ranks. It is `None` for a `numeric` that needs more than 64 bits.
#[inline]
pub fn decode(field: Field, value: &[u8]) -> Option<i64> {
    let ordinal = match field.ty {
        Type::Float4 | Type::Float8 => match field.decode_float(value) {
            float if float.is_nan() => i64::MAX,
            float => ordered(float.to_bits() as i64),
        },
        _ => field.decode_integer(value).try_into().ok()?,
    };
    Some(ordinal ^ -i64::from(field.descending))
}

/// Writes the value that has a rank after its length, or else a length of zero.
#[inline(always)]
pub fn write_value(field: Field, rank: Option<i64>, out: &mut Vec<u8>) {
    let Some(rank) = rank else { return out.push(0) };
    let (bytes, len) = encode(field, rank);
    out.push(len as u8);
    varint::put_prefix(out, bytes, len);
}

#[cfg(test)]
mod tests {
    use freshet_plan::Value;
    use freshet_rows::{Codec, array_of};

    use super::*;

    #[test]
    fn a_stored_result_has_the_rank_that_its_rows_had() {
        let floats = [0.0, -0.0, 1.5, -2.25, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
        let floats = [Type::Float4, Type::Float8].map(|ty| floats.map(|float| (ty, Value::Float(float.to_bits()))));
        let numeric = Type::Numeric { precision: 38, scale: 2 };
        let integers = [0, -1, 221, 222, i64::MIN, i64::MAX]
            .map(|integer| [(Type::Int8, Value::Int(integer)), (numeric, Value::Numeric(i128::from(integer) * 2))]);
        for (ty, value) in floats.into_iter().flatten().chain(integers.into_iter().flatten()) {
            for descending in [false, true] {
                let (field, column) = (Field { descending, ..Field::row(ty) }, array_of(ty, [&value]));
                let rank = crate::select::ordinals(&column).map(|ordinals| ordinals[0] ^ -i64::from(descending));
                let bytes = Codec::new([field]).encode_values(std::slice::from_ref(&value));
                assert_eq!(decode(field, &bytes), rank, "{value:?}");
                assert!(rank.map(|rank| encode(field, rank)).is_none_or(|(again, len)| again[..len] == bytes));
            }
        }
    }
}
