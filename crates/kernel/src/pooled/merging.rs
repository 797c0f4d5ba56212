//! Puts together the batches that a kernel has made on several lanes, since a reader pays a fixed cost for each batch.

use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, UInt32Type};
use foldhash::HashMap;
use freshet_operators::sizes::Size;
use freshet_plan::Type;
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec, column_bytes};
use freshet_rowstore::unread;

use crate::values::{Dictionary, dictionary};

/// Batches are put together up to so many rows, and up to this size if a reader copied out all their values.
const ROWS_MAX: Size = Size::new(16 * 1024);
const BYTES_MAX: usize = 8 * BATCH_BYTES_MAX;
/// From this size on, the two sides of a replay stay apart, so that readers evaluate the arrays which those share only once.
const SIDE_ROWS_MIN: Size = Size::new(256);
/// A dictionary of so few values, as that of a window's bounds, is translated even if it serves only one epoch.
const FEW_VALUES: Size = Size::new(8);

pub struct Merger {
    /// One for each column before those that tell the readers' rows.
    columns: Vec<Common>,
}

/// Each lane has its own dictionary for a column of few values. Readers remember what they have computed from only one, which is this.
struct Common {
    ty: Type,
    dictionary: Dictionary,
    len: usize,
    /// The lanes' dictionaries that have been seen. One that is seen again is a lasting one, and gets the common code of each value.
    known: Vec<(Weak<dyn Array>, Option<Vec<u32>>)>,
}

/// Batches are put together only if they agree in this.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Form {
    /// Those that are not [`unread`], each with whether it is a dictionary.
    columns: Vec<(usize, bool)>,
    side: i64,
}

struct Group<'a> {
    form: Form,
    batches: Vec<&'a Batch>,
    rows: usize,
    bytes: usize,
}

/// What has been made, by the addresses of what it was made of. So arrays and positions that were shared stay shared.
#[derive(Default)]
struct Made {
    arrays: HashMap<Vec<usize>, ArrayRef>,
    positions: HashMap<Vec<(usize, usize, u32)>, ScalarBuffer<u32>>,
}

fn address(array: &ArrayRef) -> usize {
    Arc::as_ptr(array).addr()
}

impl Merger {
    pub fn new(types: &[Type]) -> Self {
        let common = |ty: &Type| Common { ty: *ty, dictionary: Dictionary::default(), len: 0, known: Vec::new() };
        Self { columns: types.iter().map(common).collect() }
    }

    /// The same rows, in fewer batches.
    pub fn merge(&mut self, batches: &[Batch]) -> Vec<Batch> {
        let (groups, mut seen) = (groups(batches), vec![Vec::new(); self.columns.len()]);
        for group in &groups {
            for (column, _) in group.form.columns.iter().filter(|(_, is_dictionary)| *is_dictionary) {
                let of_batch = |batch: &&Batch| batch.columns[*column].as_dictionary::<UInt32Type>().values().clone();
                seen[*column].extend(group.batches.iter().map(of_batch));
            }
        }
        let commons = Vec::from_iter(self.columns.iter_mut().zip(seen).map(|(common, seen)| common.learn(seen)));
        let mut made = Made::default();
        let merge = |Group { form, batches, rows, .. }: Group| {
            let mut columns = vec![unread(rows); batches[0].columns.len()];
            for (column, is_dictionary) in form.columns {
                let parts = Vec::from_iter(batches.iter().map(|batch| &batch.columns[column]));
                let Made { arrays, positions } = &mut made;
                let make = || match is_dictionary {
                    true => self.columns[column].concat(&parts, commons[column].as_ref(), positions),
                    false => concat(&parts),
                };
                let sources = parts.iter().map(|part| address(part)).collect();
                columns[column] = arrays.entry(sources).or_insert_with(make).clone();
            }
            Batch::new(columns, Vec::from_iter(batches.iter().map(|batch| &batch.counts[..])).concat())
        };
        groups.into_iter().map(merge).collect()
    }
}

fn groups(batches: &[Batch]) -> Vec<Group<'_>> {
    let (mut groups, mut open) = (Vec::<Group>::new(), HashMap::<Form, usize>::default());
    for batch in batches {
        let side = if batch.len() < SIDE_ROWS_MIN.get() { 0 } else { batch.counts[0].signum() };
        let (mut form, mut bytes) = (Form { columns: Vec::new(), side }, 0);
        for (at, column) in batch.columns.iter().enumerate().filter(|(_, column)| !column.data_type().is_null()) {
            let values = column.as_dictionary_opt::<UInt32Type>().map(|it| it.values());
            bytes += column_bytes(column, batch.len()) + batch.len() * values.map_or(0, longest);
            form.columns.push((at, values.is_some()));
        }
        let fits = |group: &Group| group.rows + batch.len() <= ROWS_MAX.get() && group.bytes + bytes <= BYTES_MAX;
        let at = open.get(&form).copied().filter(|at| fits(&groups[*at])).unwrap_or_else(|| {
            open.insert(form.clone(), groups.len());
            groups.push(Group { form, batches: Vec::new(), rows: 0, bytes: 0 });
            groups.len() - 1
        });
        let group = &mut groups[at];
        (group.rows, group.bytes) = (group.rows + batch.len(), group.bytes + bytes);
        group.batches.push(batch);
    }
    groups
}

/// The bytes of the longest value, if their sizes vary.
fn longest(values: &ArrayRef) -> usize {
    let offsets = match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().value_offsets(),
        DataType::Binary => values.as_binary::<i32>().value_offsets(),
        _ => return 0,
    };
    offsets.iter().zip(&offsets[1..]).fold(0, |most, (start, end)| most.max(end - start)) as usize
}

fn concat(parts: &[&ArrayRef]) -> ArrayRef {
    if let [only] = parts {
        return Arc::clone(only);
    }
    arrow::compute::concat(&Vec::from_iter(parts.iter().map(|part| &***part))).expect("a bounded batch")
}

impl Common {
    /// Translates those of these dictionaries that are worth it. Returns the common values, if there are any.
    fn learn(&mut self, mut seen: Vec<ArrayRef>) -> Option<ArrayRef> {
        if seen.is_empty() {
            return None;
        }
        seen.sort_unstable_by_key(address);
        seen.dedup_by_key(|values| address(values));
        self.known.retain(|(values, _)| values.strong_count() > 0);
        let translated = self.known.iter().filter_map(|(_, codes)| codes.as_ref());
        // It has mostly values that no lane has any more.
        if self.len > 2 * translated.map(Vec::len).max().unwrap_or(0) {
            self.forget();
        }
        for values in seen {
            let at = self.position(&values);
            if at.is_none() {
                self.known.push((Arc::downgrade(&values), None));
            }
            let (is_worth_it, at) =
                (at.is_some() || values.len() <= FEW_VALUES.get(), at.unwrap_or(self.known.len() - 1));
            if is_worth_it && self.known[at].1.is_none() {
                let fields = Codec::rows(&[self.ty]).encode(std::slice::from_ref(&values), values.len());
                self.known[at].1 = self.dictionary.codes(&Vec::from_iter(fields.iter()));
                if self.known[at].1.is_none() {
                    self.forget();
                }
            }
        }
        let values = self.dictionary.column(self.ty, Vec::new()).as_dictionary::<UInt32Type>().values().clone();
        self.len = values.len() - 1;
        Some(values)
    }

    fn forget(&mut self) {
        self.dictionary = Dictionary::default();
        self.known.iter_mut().for_each(|(_, codes)| *codes = None);
    }

    fn position(&self, values: &ArrayRef) -> Option<usize> {
        self.known.iter().position(|(known, _)| known.as_ptr().addr() == address(values))
    }

    /// One dictionary for all parts. It has the `common` values, and those of each part's dictionary that was not translated.
    fn concat(
        &self,
        parts: &[&ArrayRef],
        common: Option<&ArrayRef>,
        made: &mut HashMap<Vec<(usize, usize, u32)>, ScalarBuffer<u32>>,
    ) -> ArrayRef {
        let (mut sources, mut places) = (Vec::<&ArrayRef>::new(), Vec::new());
        for part in parts.iter().map(|part| part.as_dictionary::<UInt32Type>()) {
            let codes = self.position(part.values()).and_then(|at| self.known[at].1.as_deref());
            let source = common.filter(|_| codes.is_some()).unwrap_or(part.values());
            let earlier = sources.iter().take_while(|other| address(other) != address(source));
            let (count, first) = earlier.fold((0, 0), |(count, first), other| (count + 1, first + other.len() as u32));
            sources.extend((count == sources.len()).then_some(source));
            places.push((part.keys().values(), codes, first));
        }
        if let ([only], [(_, None, _)]) = (parts, &places[..]) {
            return Arc::clone(only);
        }
        let make = || {
            let mut all = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
            for &(positions, codes, first) in &places {
                match codes {
                    Some(codes) => all.extend(positions.iter().map(|at| first + codes[*at as usize])),
                    None => all.extend(positions.iter().map(|at| first + at)),
                }
            }
            ScalarBuffer::from(all)
        };
        let untranslated = places
            .iter()
            .map(|(own, codes, first)| codes.is_none().then_some((own.as_ptr().addr(), own.len(), *first)));
        let positions = match untranslated.collect() {
            Some(key) => made.entry(key).or_insert_with(make).clone(),
            None => make(),
        };
        dictionary(positions, concat(&sources))
    }
}
