//! One column of the copies in a [cache](crate::cache), by slot, in the tightest form that its values allow.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, DictionaryArray};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::UInt32Type;
use freshet_operators::sizes::Size;
use freshet_plan::Type;
use freshet_rows::Codec;
use freshet_rowstore::numbers;

use crate::interner::Interner;

/// A column is coded for as long as it has no more values than this, and they have no more bytes.
const DICTIONARY_VALUES_MAX: Size = Size::new(1024);
const DICTIONARY_BYTES_MAX: usize = 64 * 1024;
/// Stands for NULL among [`Values::Numbers`]. A column that has this very number has [`Values::Fields`].
const NULL: i64 = i64::MIN + 1;

/// The distinct values of a column.
#[derive(Default)]
pub struct Dictionary {
    values: Interner,
    /// It stays the same array until a value is added, so that readers can remember what they have computed from it.
    decoded: Option<ArrayRef>,
}

/// A slot that has not been set is NULL.
pub enum Values {
    Coded(Dictionary, Vec<u16>),
    Numbers(Vec<i64>),
    /// The start and the length of each slot's field among the bytes.
    Fields(Vec<(usize, usize)>, Vec<u8>),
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
    fn presence(&mut self, field: &[u8]) -> u16 {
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

/// Each value's number, if all have one.
fn numbers_of(ty: Type, values: &dyn Array) -> Option<Vec<i64>> {
    let mut numbers = numbers::of(ty, values).filter(|numbers| !numbers.contains(&NULL))?;
    values.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|at| numbers[at] = NULL));
    Some(numbers)
}

/// Makes room for so many items, with less slack than doubling leaves.
pub fn grow<T: Clone>(items: &mut Vec<T>, len: usize, item: T) {
    if len > items.capacity() {
        items.reserve_exact(len - items.len() + items.len() / 4);
    }
    items.resize(len, item);
}

impl Values {
    pub fn new() -> Self {
        Self::Coded(Dictionary::default(), Vec::new())
    }

    pub fn grow(&mut self, slots: usize) {
        match self {
            Self::Coded(_, codes) => grow(codes, slots, 0),
            Self::Numbers(numbers) => grow(numbers, slots, NULL),
            Self::Fields(places, _) => grow(places, slots, (0, 0)),
        }
    }

    /// Forgets all slots. A dictionary stays, and with it what readers have computed from that.
    pub fn clear(&mut self) {
        match self {
            Self::Coded(_, codes) => *codes = Vec::new(),
            Self::Numbers(numbers) => *numbers = Vec::new(),
            Self::Fields(places, bytes) => (*places, *bytes) = Default::default(),
        }
    }

    pub fn footprint(&self) -> usize {
        match self {
            Self::Coded(dictionary, codes) => dictionary.values.footprint() + 2 * codes.capacity(),
            Self::Numbers(numbers) => size_of::<i64>() * numbers.capacity(),
            Self::Fields(places, bytes) => size_of::<(usize, usize)>() * places.capacity() + bytes.capacity(),
        }
    }

    /// As [`Values::set`], for a column of which readers ask only whether it is NULL.
    pub fn set_presence(&mut self, slots: &[u32], fields: &[&[u8]]) {
        let Self::Coded(dictionary, codes) = self else { unreachable!("it has two values") };
        slots.iter().zip(fields).for_each(|(slot, field)| codes[*slot as usize] = dictionary.presence(field));
    }

    pub fn set(&mut self, ty: Type, slots: &[u32], fields: &[&[u8]]) {
        fn put<T>(by_slot: &mut [T], slots: &[u32], items: impl IntoIterator<Item = T>) {
            slots.iter().zip(items).for_each(|(slot, item)| by_slot[*slot as usize] = item);
        }
        let fits = match self {
            Self::Coded(dictionary, by_slot) => {
                dictionary.codes(fields).map(|codes| put(by_slot, slots, codes.into_iter().map(|code| code as u16)))
            }
            Self::Numbers(by_slot) => {
                numbers_of(ty, &decode(ty, fields.iter().copied())).map(|it| put(by_slot, slots, it))
            }
            Self::Fields(places, bytes) => {
                for (slot, field) in slots.iter().zip(fields) {
                    let (start, len) = &mut places[*slot as usize];
                    if *len < field.len() {
                        *start = bytes.len();
                        bytes.resize(*start + field.len(), 0);
                    }
                    *len = field.len();
                    bytes[*start..*start + *len].copy_from_slice(field);
                }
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
        let encoded;
        let (mut next, fields) = match &*self {
            Self::Coded(dictionary, codes) => {
                let next =
                    if numbers::are_of(ty) { Self::Numbers(Vec::new()) } else { Self::Fields(Vec::new(), Vec::new()) };
                (next, Vec::from_iter(codes.iter().map(|code| dictionary.values.get((*code).into()))))
            }
            Self::Numbers(all) => {
                encoded = Codec::rows(&[ty]).encode(&[Self::of_numbers(ty, all.clone())], all.len());
                (Self::Fields(Vec::new(), Vec::new()), Vec::from_iter(encoded.iter()))
            }
            Self::Fields(..) => unreachable!("they allow any value"),
        };
        next.grow(fields.len());
        next.set(ty, &Vec::from_iter(0..fields.len() as u32), &fields);
        *self = next;
    }

    fn of_numbers(ty: Type, mut numbers: Vec<i64>) -> ArrayRef {
        let valid = BooleanBuffer::collect_bool(numbers.len(), |at| numbers[at] != NULL);
        numbers.iter_mut().for_each(|number| *number &= -i64::from(*number != NULL));
        numbers::column(ty, numbers, Some(valid.into()))
    }

    /// The values in some slots, as a dictionary. Unless it is coded, it asks for the distinct slots, and for each one's position
    /// among those.
    pub fn column<'d>(
        &mut self,
        ty: Type,
        slots: &[u32],
        distinct: impl FnOnce() -> &'d (Vec<u32>, ScalarBuffer<u32>),
    ) -> ArrayRef {
        if let Self::Coded(dictionary, codes) = self {
            return dictionary.column(ty, gather(codes, slots));
        }
        let (slots, positions) = distinct();
        let slots = slots.iter().map(|slot| *slot as usize);
        let values = match self {
            Self::Numbers(numbers) => Self::of_numbers(ty, slots.map(|slot| numbers[slot]).collect()),
            Self::Fields(places, bytes) => {
                let fields = slots.map(|slot| &bytes[places[slot].0..][..places[slot].1]);
                decode(ty, Vec::from_iter(fields.inspect(|field| freshet_state::prefetch(field.as_ptr()))))
            }
            Self::Coded(..) => unreachable!("that was handled"),
        };
        dictionary(positions.clone(), values)
    }

    /// Whether these slots are known to have the same values as those.
    pub fn are_equal(&self, these: &[u32], those: &[u32]) -> bool {
        let mut pairs = these.iter().zip(those).map(|(this, that)| [*this as usize, *that as usize]);
        match self {
            Self::Coded(_, codes) => pairs.all(|[this, that]| codes[this] == codes[that]),
            Self::Numbers(numbers) => pairs.all(|[this, that]| numbers[this] == numbers[that]),
            Self::Fields(places, bytes) => {
                let field = |slot: usize| &bytes[places[slot].0..][..places[slot].1];
                pairs.all(|[this, that]| field(this) == field(that))
            }
        }
    }
}
