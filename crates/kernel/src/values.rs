//! One column of the copies in a [cache](crate::cache), by slot, in the tightest form that its values allow.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, DictionaryArray};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::UInt32Type;
use freshet_operators::sizes::Size;
use freshet_plan::Type;
use freshet_rows::{Codec, varint};
use freshet_rowstore::numbers;

use crate::interner::Interner;
use crate::narrow::{Narrow, grow};

/// A column is coded for as long as it has no more values than this, and they have no more bytes.
const DICTIONARY_VALUES_MAX: Size = Size::new(1024);
const DICTIONARY_BYTES_MAX: usize = 64 * 1024;

/// The distinct values of a column.
#[derive(Default)]
pub struct Dictionary {
    values: Interner,
    /// It stays the same array until a value is added, so that readers can remember what they have computed from it.
    decoded: Option<ArrayRef>,
}

/// A slot that has not been set is NULL.
pub enum Values {
    Coded(Dictionary, Narrow),
    /// Each is zero for NULL, or else tells its [distance](distances) from the first number that the column has had.
    Numbers(Option<i64>, Narrow),
    /// Where each slot's field is among the bytes. It is stored after its length.
    Fields(Narrow, Vec<u8>),
}

/// The items at these positions.
#[inline]
pub fn gather<T: Copy + Into<u32>>(items: &[T], positions: &[u32]) -> Vec<u32> {
    positions.iter().map(|position| items[*position as usize].into()).collect()
}

pub fn dictionary(positions: ScalarBuffer<u32>, values: ArrayRef) -> ArrayRef {
    let len = values.len() as u32;
    assert!(positions.iter().fold(true, |all, position| all & (*position < len)));
    let positions = arrow::array::UInt32Array::new(positions, None);
    // SAFETY: that is all that Arrow would check, several times more slowly.
    Arc::new(unsafe { DictionaryArray::<UInt32Type>::new_unchecked(positions, values) })
}

pub fn decode<'a>(ty: Type, fields: impl IntoIterator<Item = &'a [u8]>) -> ArrayRef {
    Codec::rows(&[ty]).decode(fields).remove(0)
}

impl Dictionary {
    /// `None` once the column has too many values.
    pub fn codes(&mut self, fields: &[&[u8]]) -> Option<Vec<u32>> {
        let mut codes = Vec::with_capacity(fields.len());
        for fields in fields.chunks(64) {
            self.values.add_codes(fields, &mut codes);
            if self.values.len() > DICTIONARY_VALUES_MAX.get() || self.values.bytes() > DICTIONARY_BYTES_MAX {
                return None;
            }
        }
        Some(codes)
    }

    /// The code of a field if the first value stands for all that are not NULL.
    fn presence(&mut self, field: &[u8]) -> u64 {
        if self.values.len() == 1 {
            self.codes(&[field]);
        }
        (!field.is_empty() && field != Interner::NULL).into()
    }

    pub fn column(&mut self, ty: Type, codes: Vec<u32>) -> ArrayRef {
        let len = self.values.len();
        self.decoded.take_if(|decoded| decoded.len() < len);
        let all = || decode(ty, (0..len as u32).map(|code| self.values.get(code)));
        dictionary(codes.into(), self.decoded.get_or_insert_with(all).clone())
    }
}

/// For each value, one more than its distance from the base, with the sign in the lowest bit. `None` unless all have one.
fn distances(ty: Type, values: &dyn Array, base: &mut Option<i64>) -> Option<Vec<u64>> {
    let distance = |(at, number): (usize, i64)| {
        if values.is_null(at) {
            return Some(0);
        }
        let distance = number.wrapping_sub(*base.get_or_insert(number));
        ((distance << 1 ^ distance >> 63) as u64).checked_add(1)
    };
    numbers::of(ty, values)?.into_iter().enumerate().map(distance).collect()
}

/// The inverse of [`distances`].
fn of_distances(ty: Type, base: Option<i64>, distances: Vec<u64>) -> ArrayRef {
    let (valid, base) = (BooleanBuffer::collect_bool(distances.len(), |at| distances[at] != 0), base.unwrap_or(0));
    let number = |stored: u64| {
        let distance = (stored.wrapping_sub(1) >> 1) as i64 ^ ((stored & 1) as i64 - 1);
        base.wrapping_add(distance) & -i64::from(stored != 0)
    };
    numbers::column(ty, distances.into_iter().map(number).collect(), Some(valid.into()))
}

/// The fields of [`Values::Fields`] in these slots.
fn fields_in<'a>(places: &Narrow, bytes: &'a [u8], slots: &[u32]) -> Vec<&'a [u8]> {
    let mut fields = places.gather(slots, |place| {
        freshet_state::prefetch(bytes.as_ptr().wrapping_add(place as usize));
        &bytes[place as usize..]
    });
    fields.iter_mut().for_each(|field| *field = varint::take_bytes(field).expect("a whole field was stored"));
    fields
}

impl Values {
    pub fn new() -> Self {
        Self::Coded(Dictionary::default(), Narrow::default())
    }

    /// The first field is empty, and so is NULL.
    fn no_fields() -> Self {
        Self::Fields(Narrow::default(), vec![0])
    }

    pub fn grow(&mut self, slots: usize) {
        let (Self::Coded(_, by_slot) | Self::Numbers(_, by_slot) | Self::Fields(by_slot, _)) = self;
        by_slot.grow(slots);
    }

    /// Forgets all slots. A dictionary stays, and with it what readers have computed from that.
    pub fn clear(&mut self) {
        match self {
            Self::Coded(_, codes) => *codes = Narrow::default(),
            Self::Numbers(..) => *self = Self::Numbers(None, Narrow::default()),
            Self::Fields(..) => *self = Self::no_fields(),
        }
    }

    pub fn footprint(&self) -> usize {
        match self {
            Self::Coded(dictionary, codes) => dictionary.values.footprint() + codes.footprint(),
            Self::Numbers(_, distances) => distances.footprint(),
            Self::Fields(places, bytes) => places.footprint() + bytes.capacity(),
        }
    }

    /// As [`Values::set`], for a column of which readers ask only whether it is NULL.
    pub fn set_presence(&mut self, slots: &[u32], fields: &[&[u8]]) {
        let Self::Coded(dictionary, codes) = self else { unreachable!("it has two values") };
        codes.set(slots, Vec::from_iter(fields.iter().map(|field| dictionary.presence(field))).into_iter());
    }

    pub fn set(&mut self, ty: Type, slots: &[u32], fields: &[&[u8]]) {
        let fits = match self {
            Self::Coded(dictionary, by_slot) => {
                dictionary.codes(fields).map(|codes| by_slot.set(slots, codes.iter().map(|code| u64::from(*code))))
            }
            Self::Numbers(base, by_slot) => distances(ty, &decode(ty, fields.iter().copied()), base)
                .map(|distances| by_slot.set(slots, distances.iter().copied())),
            Self::Fields(by_slot, bytes) => {
                let (mut places, mut stored) = (by_slot.gather(slots, |place| place), Vec::new());
                for (place, field) in places.iter_mut().zip(fields) {
                    stored.clear();
                    varint::put_bytes(&mut stored, field);
                    let former = varint::take_bytes(&mut &bytes[*place as usize..]).map_or(0, <[u8]>::len);
                    if former < field.len() {
                        *place = bytes.len() as u64;
                        grow(bytes, *place as usize + stored.len(), 0);
                    }
                    bytes[*place as usize..][..stored.len()].copy_from_slice(&stored);
                }
                by_slot.set(slots, places.iter().copied());
                Some(())
            }
        };
        if fits.is_none() {
            self.loosen(ty);
            self.set(ty, slots, fields);
        }
    }

    /// Takes the next form, which allows more values.
    #[cold]
    fn loosen(&mut self, ty: Type) {
        let (Self::Coded(_, by_slot) | Self::Numbers(_, by_slot) | Self::Fields(by_slot, _)) = &*self;
        let (slots, encoded) = (Vec::from_iter(0..by_slot.len() as u32), OnceCell::new());
        let (mut next, fields) = match &*self {
            Self::Coded(dictionary, codes) => (
                if numbers::are_of(ty) { Self::Numbers(None, Narrow::default()) } else { Self::no_fields() },
                codes.gather(&slots, |code| dictionary.values.get(code as u32)),
            ),
            Self::Numbers(base, distances) => {
                let values = of_distances(ty, *base, distances.gather(&slots, |it| it));
                (
                    Self::no_fields(),
                    encoded.get_or_init(|| Codec::rows(&[ty]).encode(&[values], slots.len())).iter().collect(),
                )
            }
            Self::Fields(..) => unreachable!("they allow any value"),
        };
        next.grow(slots.len());
        next.set(ty, &slots, &fields);
        *self = next;
    }

    /// The values in some slots, as a dictionary. Unless it is coded, it asks for the distinct slots, and for each one's position
    /// among those.
    pub fn column<'d>(
        &mut self,
        ty: Type,
        slots: &[u32],
        distinct: impl FnOnce() -> &'d (Vec<u32>, ScalarBuffer<u32>),
    ) -> ArrayRef {
        let (positions, values) = match self {
            Self::Coded(dictionary, codes) => return dictionary.column(ty, codes.gather(slots, |code| code as u32)),
            Self::Numbers(base, distances) => {
                let (slots, positions) = distinct();
                (positions, of_distances(ty, *base, distances.gather(slots, |it| it)))
            }
            Self::Fields(places, bytes) => {
                let (slots, positions) = distinct();
                (positions, decode(ty, fields_in(places, bytes, slots)))
            }
        };
        dictionary(positions.clone(), values)
    }

    /// Whether these slots are known to have the same values as those.
    pub fn are_equal(&self, these: &[u32], those: &[u32]) -> bool {
        match self {
            Self::Coded(_, by_slot) | Self::Numbers(_, by_slot) => by_slot.are_equal(these, those),
            Self::Fields(places, bytes) => fields_in(places, bytes, these) == fields_in(places, bytes, those),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_operators::sizes::Sizes;
    use freshet_plan::Value;
    use freshet_rows::value_at;

    use super::*;

    #[test]
    fn a_slot_keeps_its_value_through_all_forms() {
        let integers =
            || (0..64).flat_map(|bits| [1i64 << bits, !(1 << bits), i64::MAX >> bits]).chain([i64::MIN + 1; 2]);
        let columns: [(Type, Vec<Value>); 4] = [
            (Type::Int8, integers().map(Value::Int).collect()),
            (Type::Float8, integers().map(|it| Value::Float((it as f64 / 3.0).to_bits())).collect()),
            (Type::Numeric { precision: 38, scale: 2 }, (0..120).map(|bits| Value::Numeric(-1 << bits)).collect()),
            (Type::Text, (0..400).map(|len| Value::Text("é".repeat(len * 7 % 150))).collect()),
        ];
        for ((ty, values), seed) in columns.iter().flat_map(|column| (0..8).map(move |seed| (column, seed))) {
            let (mut column, mut model, all) = (Values::new(), vec![Value::Null; 11], Vec::from_iter(0..11));
            column.grow(model.len());
            for (at, value) in values.iter().enumerate() {
                let (slot, value) = (at * at % 10, if at % 9 == 4 { &Value::Null } else { value });
                let field = Codec::rows(&[*ty]).encode_values(std::slice::from_ref(value));
                Sizes::Drawn { seed, least: 1 }.apply(|| column.set(*ty, &[slot as u32], &[&field]));
                model[slot] = value.clone();
                let distinct = (all.clone(), all.clone().into());
                let read = arrow::compute::cast(&column.column(*ty, &all, || &distinct), &freshet_rows::data_type(*ty))
                    .unwrap();
                assert_eq!(Vec::from_iter((0..11).map(|slot| value_at(&read, slot))), model);
            }
        }
    }
}
