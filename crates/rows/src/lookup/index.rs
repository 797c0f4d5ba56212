//! How workers store the rows of a view, an index or a keyed table, and which part of them a lookup has to read.

use freshet_plan::{Catalog, Placement, Type};
use freshet_protocol::results::Source;

use super::{Lookup, RowLayout, is_comparable, successor};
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
    /// Finds the vnode of a key.
    pub partitioner: Partitioner,
}

/// The part of one key's entries that a lookup reads, and in which direction.
#[derive(Debug, Default, PartialEq)]
pub struct IndexRange {
    pub from: Vec<u8>,
    pub below: Option<Vec<u8>>,
    pub backwards: bool,
    /// The index's first sorted column that has several values in the range, if the lookup sorts by that column
    /// first. Once the limit has been reached, reading can then stop as soon as this column's value changes.
    pub ordered_by: Option<usize>,
    /// How many of the index's `sorted` columns narrow the range or give the order.
    pub columns_used: usize,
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
        is_usable.then(|| IndexLayout::new(&types, key, sorted, catalog.placement(source)))
    }

    pub(super) fn new(types: &[Type], key: Vec<usize>, sorted: Vec<usize>, placement: Placement) -> IndexLayout {
        let fields: Vec<Field> = key.iter().map(|column| Field::key(types[*column])).collect();
        IndexLayout { rows: RowLayout::new(types), key, sorted, partitioner: Partitioner::new(placement, &fields) }
    }

    /// Appends what is stored for a row under its key: the `sorted` columns, and then the whole row.
    pub fn write_entry(&self, row: &[u8], out: &mut Vec<u8>) {
        self.rows.write_key(row, &self.sorted, out);
        out.extend_from_slice(row);
    }

    /// The row in an entry.
    pub fn row<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        self.sorted.iter().fold(entry, |rest, column| &rest[self.rows.0[*column].len(rest)..])
    }

    /// The keys under which the lookup's rows can be. `None` if its conditions don't list the values of every key
    /// column, or list too many combinations or too large ones.
    pub fn keys(&self, lookup: &Lookup) -> Option<Vec<Vec<u8>>> {
        self.key.iter().try_fold(vec![Vec::new()], |keys, column| combine(&keys, lookup.values(*column)?, KEYS_MAX))
    }

    /// The ranges of each key's entries in which the lookup's rows can be: one for each combination of the values that it
    /// lists for the first sorted columns.
    pub fn ranges(&self, lookup: &Lookup) -> impl Iterator<Item = IndexRange> {
        let keys: usize = self.key.iter().map(|column| lookup.values(*column).map_or(1, <[_]>::len)).product();
        let (mut prefixes, mut fixed) = (vec![Vec::new()], 0);
        while let Some(values) = self.sorted.get(fixed).and_then(|column| lookup.values(*column))
            && let Some(longer) = combine(&prefixes, values, KEYS_MAX / keys.max(1))
        {
            (prefixes, fixed) = (longer, fixed + 1);
        }
        prefixes.into_iter().map(move |prefix| self.range(lookup, prefix, fixed))
    }

    /// `prefix` has the values of the first `fixed` sorted columns.
    fn range(&self, lookup: &Lookup, prefix: Vec<u8>, fixed: usize) -> IndexRange {
        let mut range = IndexRange { from: prefix.clone(), columns_used: fixed, ..IndexRange::default() };
        range.below = prefix.iter().any(|byte| *byte < 0xff).then(|| successor(&prefix));
        let Some(&next) = self.sorted.get(fixed) else { return range };
        let bounds = lookup.range(next);
        if let Some((from, below)) = bounds {
            range.from.extend_from_slice(from);
            range.below = Some([&prefix[..], below].concat());
        }
        let varies = |column: usize| lookup.values(column).is_none_or(|values| values.len() != 1);
        let first = lookup.order.iter().take_while(|sort| !sort.is_spelled).find(|sort| varies(sort.column));
        // Entries are stored with NULL last. That gives the lookup's order if it puts NULL at the matching end, or if
        // its bounds exclude NULL.
        if let Some(sort) =
            first.filter(|it| it.column == next && (it.descending == it.nulls_first || bounds.is_some()))
        {
            range.backwards = sort.descending;
            range.ordered_by = Some(next);
        }
        range.columns_used += usize::from(bounds.is_some() || range.ordered_by.is_some());
        range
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
