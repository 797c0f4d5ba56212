//! How workers store the rows of a view, an index or a keyed table, and which part of them a lookup has to read.

use freshet_plan::{Catalog, Placement, Type};
use freshet_protocol::Vnode;
use freshet_protocol::results::Source;

use super::{IndexRange, Lookup, RowLayout, is_comparable};
use crate::{Field, Partitioner};

/// A lookup that names more keys than this is cheaper as a scan.
const KEYS_MAX: usize = 4096;
/// So is one whose combinations of values take this many bytes more than the values themselves.
const REPEATED_BYTES_MAX: usize = 1 << 20;

/// The organization of a relation's rows. They are partitioned and looked up by their `key` columns, and the rows that
/// share a key are sorted by the `sorted` columns.
#[derive(Clone, Debug)]
pub struct IndexLayout {
    pub rows: RowLayout,
    pub key: Vec<usize>,
    pub sorted: Vec<usize>,
    /// Whether each vnode has all its rows in one sequence, sorted by the key first, so that a range of keys can be read.
    /// Otherwise each key's rows are stored apart.
    pub is_ordered: bool,
    /// Finds the vnode of a key.
    pub partitioner: Partitioner,
}

/// Where some of a lookup's rows are.
pub struct Place {
    pub vnode: Vnode,
    /// The rows' key. It is empty if they can have any.
    pub key: Vec<u8>,
    /// What their entries are stored under.
    pub filed_under: Vec<u8>,
}

impl IndexLayout {
    /// The layout of a relation, or `None` if its rows can only be scanned.
    ///
    /// An index is partitioned by its first column alone, so that a lookup which gives only that column goes to one
    /// vnode.
    pub fn of(catalog: &Catalog, source: Source) -> Option<IndexLayout> {
        let (columns, key, sorted) = match source {
            Source::Table(table) => {
                let table = catalog.tables.get(&table)?;
                (&table.columns, table.key.clone()?, Vec::new())
            }
            Source::View(view) => {
                let view = catalog.views.get(&view)?;
                match &view.index {
                    Some(names) => {
                        let position = |name: &String| view.columns.iter().position(|column| column.name == *name);
                        let mut key: Vec<usize> = names.iter().map(position).collect::<Option<_>>()?;
                        let sorted = key.split_off(1);
                        (&view.columns, key, sorted)
                    }
                    None => (&view.columns, view.materialized.as_ref()?.key.clone()?, Vec::new()),
                }
            }
            Source::Late(_) => return None,
        };
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        let is_usable = !key.is_empty() && key.iter().chain(&sorted).all(|column| is_comparable(types[*column]));
        let placement = catalog.placement(source);
        let is_index = matches!(source, Source::View(view) if catalog.views[&view].index.is_some());
        let is_ordered = is_index && placement == Placement::of_index(placement.seed);
        is_usable.then(|| IndexLayout { is_ordered, ..IndexLayout::new(&types, key, sorted, placement) })
    }

    pub(super) fn new(types: &[Type], key: Vec<usize>, sorted: Vec<usize>, placement: Placement) -> IndexLayout {
        let fields: Vec<Field> = key.iter().map(|column| Field::key(types[*column])).collect();
        let partitioner = Partitioner::new(placement, &fields);
        IndexLayout { rows: RowLayout::new(types), key, sorted, is_ordered: false, partitioner }
    }

    /// Appends what a row of this vnode is stored under.
    pub fn write_filing_key(&self, vnode: Vnode, row: &[u8], out: &mut Vec<u8>) {
        if self.is_ordered { out.extend(vnode.0.to_be_bytes()) } else { self.rows.write_key(row, &self.key, out) }
    }

    /// The columns of the key with which each entry begins.
    fn key_in_entries(&self) -> &[usize] {
        if self.is_ordered { &self.key } else { &[] }
    }

    /// Appends what is stored for a row: the columns that it is sorted by, and then the whole row.
    pub fn write_entry(&self, row: &[u8], out: &mut Vec<u8>) {
        self.rows.write_key(row, self.key_in_entries(), out);
        self.rows.write_key(row, &self.sorted, out);
        out.extend_from_slice(row);
    }

    /// The row in an entry.
    pub fn row<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        &entry[self.front(entry, usize::MAX).len()..]
    }

    /// The first so many of the columns that an entry is sorted by.
    pub fn front<'a>(&self, entry: &'a [u8], columns: usize) -> &'a [u8] {
        let columns = self.key_in_entries().iter().chain(&self.sorted).take(columns);
        &entry[..columns.fold(0, |at, column| at + self.rows.0[*column].len(&entry[at..]))]
    }

    /// The keys under which the lookup's rows can be. `None` if its conditions don't list the values of every key
    /// column, or list too many combinations or too large ones.
    pub fn keys(&self, lookup: &Lookup) -> Option<Vec<Vec<u8>>> {
        self.key.iter().try_fold(vec![Vec::new()], |keys, column| combine(&keys, lookup.values(*column)?, KEYS_MAX))
    }

    /// Whether the lookup lists no keys, but has a range of them or wants only the first ones. It then reads all vnodes.
    pub fn is_read_across(&self, lookup: &Lookup) -> bool {
        let helps = |range: &IndexRange| range.is_bounded || range.ordered_columns > 0;
        self.is_ordered && lookup.values(self.key[0]).is_none() && self.ranges(lookup, &[]).iter().all(helps)
    }

    /// Where the lookup's rows can be. `None` if they must be found by a scan.
    pub fn places(&self, lookup: &Lookup) -> Option<Vec<Place>> {
        let place = |vnode: Vnode, key: Vec<u8>| {
            let filed_under = if self.is_ordered { vnode.0.to_be_bytes().into() } else { key.clone() };
            Place { vnode, key, filed_under }
        };
        if self.is_read_across(lookup) {
            return Some(self.partitioner.vnodes().map(|vnode| place(vnode, Vec::new())).collect());
        }
        Some(self.keys(lookup)?.into_iter().map(|key| place(self.partitioner.vnode(&key), key)).collect())
    }

    /// The ranges of entries in which the lookup's rows of a [`Place::key`] can be: those for each combination of the
    /// values that it lists for the first sorted columns.
    pub fn ranges(&self, lookup: &Lookup, key: &[u8]) -> Vec<IndexRange> {
        if key.is_empty() {
            return IndexRange::all(lookup, &[], 0, &[&self.key[..], &self.sorted].concat());
        }
        let keys: usize = self.key.iter().map(|column| lookup.values(*column).map_or(1, <[_]>::len)).product();
        let (mut prefixes, mut fixed) = (vec![if self.is_ordered { key.to_vec() } else { Vec::new() }], 0);
        while let Some(values) = self.sorted.get(fixed).and_then(|column| lookup.values(*column))
            && let Some(longer) = combine(&prefixes, values, KEYS_MAX / keys.max(1))
        {
            (prefixes, fixed) = (longer, fixed + 1);
        }
        let (in_prefix, rest) = (self.key_in_entries().len() + fixed, &self.sorted[fixed..]);
        prefixes.iter().flat_map(|prefix| IndexRange::all(lookup, prefix, in_prefix, rest)).collect()
    }

    /// How well it suits a lookup that it has [places](IndexLayout::places) for. More is better.
    pub fn fitness(&self, lookup: &Lookup) -> (bool, usize, usize) {
        let Some(keys) = self.keys(lookup) else {
            return (false, 0, self.ranges(lookup, &[]).first().map_or(usize::MAX, IndexRange::fitness));
        };
        let listed = self.sorted.iter().take_while(|column| lookup.values(**column).is_some()).count();
        let first = keys.first().and_then(|key| self.ranges(lookup, key).into_iter().next());
        first.map_or((true, usize::MAX, 0), |range| (true, listed, range.fitness()))
    }
}

/// Each prefix followed by each value. `None` if those are too many or too large.
fn combine(prefixes: &[Vec<u8>], values: &[Vec<u8>], count_max: usize) -> Option<Vec<Vec<u8>>> {
    let repeats = |parts: &[Vec<u8>], times: usize| parts.iter().map(Vec::len).sum::<usize>() * times.saturating_sub(1);
    let fits = prefixes.len() * values.len() <= count_max
        && repeats(prefixes, values.len()) + repeats(values, prefixes.len()) <= REPEATED_BYTES_MAX;
    fits.then(|| prefixes.iter().flat_map(|it| values.iter().map(|value| [&it[..], value].concat())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lookup::{Condition, Test};

    #[test]
    fn lookup_fills_workers() {
        let layout = IndexLayout::new(&[Type::Text, Type::Int4], vec![0, 1], Vec::new(), Placement::BY_HASH);
        let keys = |name_bytes: usize, numbers: u16| {
            let values = [vec![vec![b'x'; name_bytes]], (0..numbers).map(|n| n.to_be_bytes().to_vec()).collect()];
            let conditions = (0..).zip(values).map(|(column, values)| Condition { column, test: Test::OneOf(values) });
            layout.keys(&Lookup { conditions: conditions.collect(), ..Lookup::default() }).map(|keys| keys.len())
        };
        assert_eq!([keys(100, 4096), keys(2_000_000, 1), keys(250_000, 4096)], [Some(4096), Some(1), None]);
    }
}
