//! The copies that a thread has used lately, in a form in which a join only has to index arrays.
//!
//! Each key of a path has a *slot*. By slot, the cache has the slots that the row refers to, and a code for each of its values.
//! One cache serves all shards of a thread, since their copies of a row are equal. It is filled on demand, is never saved,
//! and may be dropped between any two chunks.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray};
use arrow::datatypes::UInt32Type;
use freshet_operators::sizes::Size;
use freshet_plan::Type;
use freshet_rows::Codec;
use freshet_rowstore::{decode, split, unread};

use crate::interner::Interner;
use crate::kernel::Plan;

/// A column is coded for as long as it has no more values than this, and they have no more bytes.
const DICTIONARY_VALUES_MAX: Size = Size::new(1024);
const DICTIONARY_BYTES_MAX: usize = 64 * 1024;
const UNKNOWN: u32 = u32::MAX;

pub struct Cache {
    pub paths: Vec<Slots>,
    /// For those of the facts' columns that are coded. Only text is worth it there.
    pub facts: Vec<Option<Dictionary>>,
}

/// The values of a column.
#[derive(Default)]
pub struct Dictionary {
    values: Interner,
    /// It stays the same array until a value is added, so that readers can remember what they have computed from it.
    decoded: Option<ArrayRef>,
}

/// The cache of one path. Slot 0 is for keys with a NULL.
pub struct Slots {
    keys: Interner,
    pub is_filled: Vec<bool>,
    /// Where each slot's row is among the `bytes`.
    rows: Vec<Range<usize>>,
    bytes: Vec<u8>,
    pub widest: usize,
    /// For each column that is coded, its values and each slot's code.
    columns: Vec<Option<(Dictionary, Vec<u16>)>>,
    /// For each of the path's children, the slot that each slot refers to.
    pub links: Vec<Vec<u32>>,
    heavy_keys: Vec<u32>,
    /// Scratch space with a zero for each slot.
    positions: Vec<u32>,
}

/// The items at these positions.
#[inline]
pub fn gather<T: Copy + Into<u32>>(items: &[T], positions: &[u32]) -> Vec<u32> {
    positions.iter().map(|position| items[*position as usize].into()).collect()
}

pub fn dictionary(positions: Vec<u32>, values: ArrayRef) -> DictionaryArray<UInt32Type> {
    let len = values.len() as u32;
    assert!(positions.iter().fold(true, |all, position| all & (*position < len)));
    // SAFETY: that is all that Arrow would check, several times more slowly.
    unsafe { DictionaryArray::new_unchecked(positions.into(), values) }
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
        let decode = || Codec::rows(&[ty]).decode((0..len as u32).map(|code| self.values.get(code))).remove(0);
        Arc::new(dictionary(codes, self.decoded.get_or_insert_with(decode).clone()))
    }
}

impl Slots {
    fn new(columns: usize, children: usize) -> Self {
        let mut this = Self {
            keys: Interner::default(),
            is_filled: vec![true],
            rows: Vec::new(),
            bytes: Vec::new(),
            widest: 0,
            columns: (0..columns).map(|_| Some(Default::default())).collect(),
            links: vec![Vec::new(); children],
            heavy_keys: Vec::new(),
            positions: Vec::new(),
        };
        this.slots(&[]);
        this
    }

    /// The slot of each key.
    pub fn slots(&mut self, keys: &[&[u8]]) -> Vec<u32> {
        let mut slots = Vec::with_capacity(keys.len());
        self.keys.add_codes(keys, &mut slots);
        let len = self.keys.len();
        if self.rows.len() < len {
            self.is_filled.resize(len, false);
            self.rows.resize(len, 0..0);
            self.positions.resize(len, 0);
            self.columns.iter_mut().flatten().for_each(|(_, codes)| codes.resize(len, 0));
            self.links.iter_mut().for_each(|links| links.resize(len, 0));
        }
        slots
    }

    /// So many slots that no key leads to.
    pub fn spare_slots(&mut self, len: usize) -> Vec<u32> {
        let key = |number: u32| (number << 8 | u32::from(Interner::NULL[0])).to_le_bytes();
        self.slots(&Vec::from_iter(Vec::from_iter((0..len as u32).map(key)).iter().map(|key| &key[..])))
    }

    /// The key's copy has changed, or is no longer kept up to date.
    pub fn invalidate(&mut self, key: &[u8]) {
        if let Some(slot) = self.keys.find(Self::name(key)) {
            self.is_filled[slot as usize] = false;
        }
    }

    /// A window's key is empty, and must not be taken for NULL.
    #[inline]
    pub fn name(key: &[u8]) -> &[u8] {
        if key.is_empty() { &[0] } else { key }
    }

    pub fn key(&self, slot: u32) -> &[u8] {
        self.keys.get(slot)
    }

    /// The heavy key of each of these slots. `find` is asked once for each copy, since a key becomes heavy only in an edit.
    pub fn heavy_keys(&mut self, slots: &[u32], find: impl Fn(&[u8]) -> u32) -> Vec<u32> {
        self.heavy_keys.resize(self.rows.len(), UNKNOWN);
        let mut keys = gather(&self.heavy_keys, slots);
        for (key, slot) in keys.iter_mut().zip(slots).filter(|(key, _)| **key == UNKNOWN) {
            let known = &mut self.heavy_keys[*slot as usize];
            *key = if *known == UNKNOWN { find(self.keys.get(*slot)) } else { *known };
            *known = *key;
        }
        keys
    }

    /// Forgets all keys. The dictionaries stay, and with them what readers have computed from those.
    fn clear(&mut self) {
        let columns = std::mem::replace(self, Self::new(0, self.links.len())).columns;
        self.columns = columns.into_iter().map(|column| Some((column?.0, vec![0]))).collect();
    }

    pub fn row_bytes(&self, slot: u32) -> usize {
        self.rows[slot as usize].len()
    }

    /// Visits the wanted columns of the rows in these slots, as dictionaries.
    pub fn columns(
        &mut self,
        types: &[Type],
        slots: &[u32],
        is_wanted: impl Fn(usize) -> bool,
        mut visit: impl FnMut(usize, ArrayRef),
    ) {
        let mut uncoded = Vec::new();
        for (at, column) in self.columns.iter_mut().enumerate().filter(|(at, _)| is_wanted(*at)) {
            match column {
                Some((dictionary, codes)) => visit(at, dictionary.column(types[at], gather(codes, slots))),
                None => uncoded.push(at),
            }
        }
        if uncoded.is_empty() {
            return;
        }
        // The others are decoded once for each slot that occurs.
        let (mut distinct, mut positions, mut len) = (vec![0; slots.len() + 1], vec![0; slots.len()], 0);
        for row in 0..slots.len() {
            let known = &mut self.positions[slots[row] as usize];
            distinct[len as usize] = slots[row];
            len += u32::from(*known == 0);
            *known = std::hint::select_unpredictable(*known == 0, len, *known);
            positions[row] = *known - 1;
        }
        distinct.truncate(len as usize);
        distinct.iter().for_each(|slot| self.positions[*slot as usize] = 0);
        let rows: Vec<_> = distinct.iter().map(|slot| &self.bytes[self.rows[*slot as usize].clone()]).collect();
        rows.iter().for_each(|row| freshet_state::prefetch(row.as_ptr()));
        let values = decode(types, rows, |column| uncoded.contains(&column));
        let dictionary = dictionary(positions, unread(distinct.len()));
        uncoded.into_iter().for_each(|at| visit(at, Arc::new(dictionary.with_values(values[at].clone()))));
    }

    fn footprint(&self) -> usize {
        let each = size_of::<(bool, Range<usize>, u32)>() + 2 * self.columns.len() + 4 * self.links.len();
        let dictionaries: usize = self.columns.iter().flatten().map(|(it, _)| it.values.footprint()).sum();
        dictionaries + self.keys.footprint() + self.bytes.capacity() + self.rows.capacity() * each
    }
}

impl Cache {
    pub fn new(plan: &Plan) -> Self {
        Self {
            paths: plan.shape.paths.iter().map(|path| Slots::new(path.types.len(), path.children.len())).collect(),
            facts: plan.shape.fact_types.iter().map(|ty| (*ty == Type::Text).then(Dictionary::default)).collect(),
        }
    }

    pub fn footprint(&self) -> usize {
        self.paths.iter().map(Slots::footprint).sum()
    }

    /// If it is larger than this, it forgets the keys of its largest path, and of the paths that lead there.
    pub fn trim(&mut self, plan: &Plan, bytes_max: usize) {
        if self.footprint() > bytes_max {
            let largest = (0..self.paths.len()).max_by_key(|path| self.paths[*path].footprint());
            std::iter::successors(largest, |path| plan.shape.paths[*path].parent)
                .for_each(|path| self.paths[path].clear());
            if self.footprint() > bytes_max {
                *self = Self::new(plan);
            }
        }
    }

    /// The slots that `len` facts or copies refer to on a path. `fields` must have the columns of its key.
    pub fn referred_slots(&mut self, plan: &Plan, path: usize, fields: &[Vec<&[u8]>], len: usize) -> Vec<u32> {
        let (key, slots) = (&plan.keys[path], &mut self.paths[path]);
        if let Some(column) = key.as_field {
            return slots.slots(&fields[column]);
        }
        if plan.terms[path].is_some() {
            return slots.slots(&[Slots::name(&[])]).repeat(len);
        }
        let types = plan.shape.paths[path].parent.map_or(&plan.shape.fact_types, |it| &plan.shape.paths[it].types);
        let mut columns = vec![unread(len); types.len()];
        for &at in &key.columns {
            columns[at] = Codec::rows(&[types[at]]).decode(fields[at].iter().copied()).remove(0);
        }
        let keys = key.each(&columns, len);
        slots.slots(&Vec::from_iter((0..len).map(|at| keys.get(at).map_or(Interner::NULL, Slots::name))))
    }

    /// Puts copies into slots.
    pub fn fill(&mut self, plan: &Plan, path: usize, slots: &[u32], rows: &[&[u8]]) {
        let mut fields = split(&plan.shape.paths[path].types, rows.to_vec(), |_| true);
        for (at, child) in plan.shape.paths[path].children.iter().enumerate() {
            let referred = self.referred_slots(plan, *child, &fields, rows.len());
            slots.iter().zip(referred).for_each(|(slot, to)| self.paths[path].links[at][*slot as usize] = to);
        }
        let own = &mut self.paths[path];
        for ((column, fields), is_valued) in
            own.columns.iter_mut().zip(&mut fields).zip(&plan.interests.paths[path].is_valued)
        {
            let Some((dictionary, by_slot)) = column else { continue };
            if !is_valued {
                slots.iter().zip(fields).for_each(|(slot, field)| by_slot[*slot as usize] = dictionary.presence(field));
                continue;
            }
            match dictionary.codes(fields) {
                Some(codes) => slots.iter().zip(codes).for_each(|(slot, code)| by_slot[*slot as usize] = code as u16),
                None => *column = None,
            }
        }
        for (&slot, row) in slots.iter().zip(rows) {
            let place = &mut own.rows[slot as usize];
            if place.len() < row.len() {
                place.start = own.bytes.len();
                own.bytes.resize(place.start + row.len(), 0);
            }
            place.end = place.start + row.len();
            own.bytes[place.clone()].copy_from_slice(row);
            own.is_filled[slot as usize] = true;
            own.heavy_keys.get_mut(slot as usize).into_iter().for_each(|key| *key = UNKNOWN);
            own.widest = own.widest.max(row.len());
        }
    }
}
