//! Assigns keys to vnodes by a [`Placement`]. Checkpoints depend on this function, so it can never change.
//!
//! Nobody knows how many groups an aggregate will have when it is created. But a key shows how many like it there can be: small
//! numbers and words are few, and large numbers, UUIDs and texts with many digits may be countless. So each key is hashed over
//! a number of vnodes that grows with its *entropy*. As a table's ids grow, its groups spread out, and no group ever has to move.

use freshet_plan::{Placement, Type, Value};
use freshet_protocol::{VNODES, Vnode};

use crate::codec::scalar::{int_tail, take_int, text_len_and_digits};
use crate::{Field, key_hash, vnode_of_hash};

/// Keys with more bits of entropy than this get twice the vnodes for each further bit. So a vnode has at most 262,144 keys of
/// each entropy, if that is estimated rightly.
const VNODE_BITS: u32 = 18;

/// Of a text without digits, which is taken for one of a few words. A text of countless such words is spread only as far as
/// [`Placement::vnodes_min`] says.
const WORD_BITS: u32 = 3;
/// Each byte of a text beyond these adds a bit.
const WORD_BYTES_MAX: usize = 32;
/// Of a date or a whole minute, since only the latest few of those change.
const PERIOD_BITS: u32 = 6;
const MINUTE_MICROS: i64 = 60_000_000;

#[derive(Clone, Debug)]
pub struct Partitioner {
    spread: Spread,
    fields: Vec<Field>,
}

impl Partitioner {
    /// For keys that are encoded as these ascending fields.
    pub fn new(placement: Placement, fields: &[Field]) -> Self {
        let is_fixed = placement.vnodes_min == placement.vnodes_max;
        Self { spread: Spread::new(placement), fields: if is_fixed { Vec::new() } else { fields.to_vec() } }
    }

    #[inline]
    pub fn vnode(&self, key: &[u8]) -> Vnode {
        self.spread.vnode(key, key_entropy(&self.fields, key), None)
    }

    /// All vnodes that can have keys.
    pub fn vnodes(&self) -> impl Iterator<Item = Vnode> {
        let Spread { placement, origin } = self.spread;
        (0..usize::from(placement.vnodes_max)).map(move |offset| Vnode(((origin + offset) % VNODES) as u16))
    }

    /// The vnode of all keys, if they have the same.
    pub fn only_vnode(&self) -> Option<Vnode> {
        (self.spread.placement.vnodes_max == 1).then(|| self.spread.among(&[], 1))
    }
}

/// A [`Partitioner`] for keys whose [`key_entropy`] is known already.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    placement: Placement,
    /// The keys are on the vnodes from this one on.
    origin: usize,
}

impl Spread {
    pub fn new(placement: Placement) -> Self {
        Self { placement, origin: hash(placement, &[]) }
    }

    /// With a `limit`, all keys are on at most so many vnodes.
    #[inline]
    pub fn vnode(&self, key: &[u8], entropy: u8, limit: Option<usize>) -> Vnode {
        let Placement { vnodes_min, vnodes_max, .. } = self.placement;
        let wanted = 1u16 << u32::from(entropy).saturating_sub(VNODE_BITS).min(VNODES.ilog2());
        match (usize::from(wanted.clamp(vnodes_min, vnodes_max)), limit) {
            (VNODES, None) => Vnode(hash(self.placement, key) as u16),
            (vnodes, _) => self.among(key, vnodes.min(limit.unwrap_or(VNODES))),
        }
    }

    #[inline]
    fn among(&self, key: &[u8], vnodes: usize) -> Vnode {
        let offset = match vnodes {
            1 => 0,
            _ if vnodes.is_power_of_two() => hash(self.placement, key) & (vnodes - 1),
            _ => hash(self.placement, key) % vnodes,
        };
        Vnode(((self.origin + offset) % VNODES) as u16)
    }
}

#[inline]
fn hash(placement: Placement, key: &[u8]) -> usize {
    vnode_of_hash(key_hash(key) ^ u64::from(placement.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15)).index()
}

/// Estimates the logarithm of how many keys like this one there can be. It is the saturating sum of that of each field by itself.
///
/// A DISTINCT clears some bits of a key's last byte. That does no harm unless it is the only byte of the last field.
#[inline]
pub fn key_entropy(fields: &[Field], mut key: &[u8]) -> u8 {
    let mut bits = 0u8;
    for field in fields {
        bits = bits.saturating_add(take_entropy(*field, &mut key) as u8);
    }
    bits
}

/// Takes a field off a key, and estimates its entropy.
#[inline]
fn take_entropy(field: Field, key: &mut &[u8]) -> u32 {
    let bits_of = |number: i64| i64::BITS - number.unsigned_abs().leading_zeros();
    match field.ty {
        _ if field.is_null(key) => {
            *key = &key[1..];
            0
        }
        Type::Text => {
            let (len, digits) = text_len_and_digits(&key[..key.len() - 1]);
            *key = &key[len + 1..];
            WORD_BITS + (digits * 10 / 3 + len.saturating_sub(WORD_BYTES_MAX)).min(64) as u32
        }
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => {
            let time = take_int(key, 0);
            if field.ty == Type::Date || time % MINUTE_MICROS == 0 { PERIOD_BITS } else { bits_of(time) }
        }
        Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. } if int_tail(key[0]) < 8 => {
            bits_of(take_int(key, 0))
        }
        Type::Float4 | Type::Float8 => match field.take_value(key) {
            Value::Float(bits) => (f64::MANTISSA_DIGITS + 3).saturating_sub(bits.trailing_zeros()),
            other => unreachable!("{other:?} is no float"),
        },
        _ => {
            let len = field.len(key);
            *key = &key[len..];
            4 * len.min(16) as u32
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Codec, vnode_of};

    fn vnodes(placement: Placement, types: &[Type], row: impl Fn(i64) -> Vec<Value>) -> BTreeSet<u16> {
        let codec = Codec::keys(types);
        let partitioner = Partitioner::new(placement, codec.fields());
        (0..2000).map(|n| partitioner.vnode(&codec.encode_values(&row(n))).0).collect()
    }

    #[test]
    fn few_keys_stay_together_and_countless_ones_spread() {
        let placement = Placement { vnodes_min: 2, ..Placement::on_all_vnodes(7) };
        let used = |ty, value: &dyn Fn(i64) -> Value| {
            vnodes(placement, &[Type::Uuid, ty, Type::Bool], |n| vec![Value::Null, value(n), Value::Bool(false)]).len()
        };
        let word = |n: i64| n.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect();
        assert_eq!(used(Type::Int8, &|n| Value::Int(n - 1000)), 2);
        assert_eq!(used(Type::Text, &|n| Value::Text(word(n))), 2);
        assert_eq!(used(Type::Float8, &|n| Value::Float((n as f64 / 2.0).to_bits())), 2);
        assert_eq!(used(Type::Timestamp, &|n| Value::Int((30_000_000 + n) * MINUTE_MICROS)), 2);
        assert_eq!(used(Type::Int8, &|n| Value::Int(10_000_000 + n)), 64);
        assert!(used(Type::Int8, &|n| Value::Int(i64::MIN + n)) > 1400);
        assert!(used(Type::Text, &|n| Value::Text(format!("order-{n:09}"))) > 1400);
        assert!(used(Type::Timestamp, &|n| Value::Int(30_000_000 * MINUTE_MICROS + n)) > 1400);
        assert!(used(Type::Uuid, &|n| Value::Bytes(i128::from(n).to_le_bytes().to_vec())) > 1400);
    }

    #[test]
    fn digits_are_counted_in_texts_of_every_length() {
        let letters: Vec<char> = "/0é9:\u{0}5\u{7f}€1a23°456789".chars().collect();
        for text in (0..=letters.len()).map(|len| String::from_iter(&letters[..len])) {
            let key =
                Codec::keys(&[Type::Text; 2]).encode_values(&[Value::Text(text.clone()), Value::Text("77".into())]);
            let expected = (text.len(), text.bytes().filter(u8::is_ascii_digit).count());
            assert_eq!([text_len_and_digits(&key), text_len_and_digits(&key[..text.len()])], [expected; 2]);
        }
    }

    #[test]
    fn stored_keys_are_found_where_they_were_put() {
        let (types, row) =
            ([Type::Int8, Type::Text], |n: i64| vec![Value::Int(n * n), Value::Text(format!("z{}", n % 200))]);
        let by_hash = (0..2000).map(|n| vnode_of(&Codec::keys(&types).encode_values(&row(n))).0);
        assert_eq!(vnodes(Placement::BY_HASH, &types, row), by_hash.collect());
        let used = vnodes(Placement { vnodes_min: 2, ..Placement::on_all_vnodes(7) }, &types, row);
        assert_eq!((used.len(), used.iter().map(|vnode| u64::from(*vnode)).sum::<u64>()), (1457, 2_870_551));
    }
}
