//! One run of rows, sorted once for all lookups that differ only in their constants.
//!
//! Rows are sorted by a hash of the columns that those lookups compare for equality, and then by the first eight bytes
//! of the column that they have a range or a bound in. So the rows of one lookup are found by two binary searches. Some
//! others may be among them, and each row is tested in full.
//!
//! For lookups with an area, or with a bound on a distance, the rows of one hash are in an R-tree instead. So a moving
//! shape costs nothing to the maps that do not show it.

use bytes::Bytes;
use freshet_geo::{BoxKey, BoxTree};
use freshet_rows::lookup::{Area, Extent, Lookup, RowLayout, SortColumn, Test};
use freshet_rows::{Changes, key_hash, varint};

/// A list of more values than this is tested row by row, and not searched for.
const LISTED_VALUES_MAX: usize = 64;

/// What rows are sorted by. Lookups with equal keys share an arrangement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ArrangementKey {
    equal: Vec<usize>,
    ranged: Option<SortColumn>,
    /// A column of shapes, in place of the ranged one.
    boxed: Option<(usize, Extent)>,
}

/// A run of rows, and their order by one key.
pub struct Arrangement {
    rows: Bytes,
    /// A hash, a prefix, and where the row's change begins.
    entries: Vec<(u64, u64, usize)>,
    /// The boxes of the entries, if the key has a column of shapes.
    tree: Option<BoxTree>,
}

/// Selects one lookup's rows from runs of changes.
pub struct Probe {
    key: ArrangementKey,
    hashes: Vec<u64>,
    /// The least and the greatest prefix of the ranged column, unless the window's bound gives them.
    range: (u64, u64),
    /// Where the boxed column must be, unless the window's bound says that.
    area: Option<Area>,
    has_bound: bool,
}

/// As many of the bytes as fit, followed by `fill`.
fn prefix(bytes: &[u8], fill: u8) -> u64 {
    let (mut word, len) = ([fill; 8], bytes.len().min(8));
    word[..len].copy_from_slice(&bytes[..len]);
    u64::from_be_bytes(word)
}

impl Arrangement {
    /// `rows` are encoded changes.
    pub fn new(rows: Bytes, layout: &RowLayout, key: &ArrangementKey) -> Arrangement {
        let (mut entries, mut boxed, mut rest, mut bytes) = (Vec::new(), Vec::new(), &rows[..], Vec::new());
        loop {
            let offset = rows.len() - rest.len();
            let Some((row, _)) = varint::take_bytes(&mut rest).zip(varint::take_signed(&mut rest)) else { break };
            bytes.clear();
            layout.write_key(row, &key.equal, &mut bytes);
            let hash = key_hash(&bytes);
            if let Some((column, extent)) = key.boxed {
                boxed.push((hash, layout.box_of(row, column, extent), offset));
                continue;
            }
            bytes.clear();
            layout.write_sort_key(row, key.ranged.as_slice(), &mut bytes);
            entries.push((hash, prefix(&bytes, 0), offset));
        }
        entries.sort_unstable();
        boxed.sort_unstable();
        entries.extend(boxed.iter().map(|(hash, _, offset)| (*hash, 0, *offset)));
        entries.shrink_to_fit();
        let tree = key.boxed.map(|_| BoxTree::new(boxed.iter().map(|(_, key, _)| -> BoxKey { *key })));
        Arrangement { rows, entries, tree }
    }

    /// The memory that it holds beside the rows.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.tree.as_ref().map_or(0, BoxTree::bytes)
    }
}

impl Probe {
    /// `has_bound` is whether [`Probe::select`] will be given one.
    pub fn new(lookup: &Lookup, has_bound: bool) -> Probe {
        let mut columns: Vec<usize> = lookup.conditions.iter().map(|condition| condition.column).collect();
        columns.sort_unstable();
        columns.dedup();
        let (mut equal, mut keys) = (Vec::new(), vec![Vec::new()]);
        for column in columns {
            if let Some(values) = lookup.values(column).filter(|values| keys.len() * values.len() <= LISTED_VALUES_MAX)
            {
                equal.push(column);
                keys = keys.iter().flat_map(|key| values.iter().map(|value| [&key[..], value].concat())).collect();
            }
        }
        let mut hashes: Vec<u64> = keys.iter().map(|key| key_hash(key)).collect();
        hashes.sort_unstable();
        hashes.dedup();

        let by_bound = lookup.order.first().copied().filter(|_| has_bound);
        let by_range = lookup.conditions.iter().find(|it| matches!(it.test, Test::Between { .. })).map(|it| it.column);
        let range = by_range.and_then(|column| lookup.range(column));
        let by_distance = by_bound.and_then(|sort| Some((sort.column, sort.from?.extent())));
        let mut areas = lookup.conditions.iter().filter(|_| by_distance.is_none());
        let by_area = areas.find_map(|it| if let Test::Meets(area) = it.test { Some((it.column, area)) } else { None });
        let boxed = by_distance.or(by_area.map(|(column, area)| (column, area.extent)));
        let ranged = by_bound.or(by_range.map(SortColumn::ascending)).filter(|_| boxed.is_none());
        Probe {
            key: ArrangementKey { equal, ranged, boxed },
            hashes,
            range: range.map_or((0, u64::MAX), |(from, below)| (prefix(from, 0), prefix(below, 0xff))),
            area: by_area.map(|(_, area)| area),
            has_bound: by_bound.is_some(),
        }
    }

    /// Of the arrangement that it can search. `None` if it would have to look at every row anyway.
    pub fn key(&self) -> Option<&ArrangementKey> {
        (!self.key.equal.is_empty() || self.key.ranged.is_some() || self.key.boxed.is_some()).then_some(&self.key)
    }

    /// Whether it was made for a lookup that has a bound.
    pub fn has_bound(&self) -> bool {
        self.has_bound
    }

    /// Visits the changes in `rows` that pass the lookup and sort up to the bound. An arrangement, if there is one, must
    /// be of those rows and this probe's key.
    pub fn select<'a>(
        &self,
        (lookup, layout): (&Lookup, &RowLayout),
        bound: Option<&[u8]>,
        (rows, arrangement): (&'a [u8], Option<&'a Arrangement>),
        mut visit: impl FnMut(&'a [u8], i64),
    ) {
        let mut sort_key = Vec::new();
        let mut test = |(row, count): (&'a [u8], i64)| {
            if !lookup.matches(layout, row) {
                return;
            }
            if let Some(bound) = bound {
                sort_key.clear();
                layout.write_sort_key(row, &lookup.order, &mut sort_key);
                if *sort_key > *bound {
                    return;
                }
            }
            visit(row, count);
        };
        let Some(Arrangement { rows, entries, tree }) = arrangement else { return Changes::read(rows).for_each(test) };
        let mut test = |offset: usize| test(Changes::read(&rows[offset..]).next().expect("an entry is of a change"));
        let area = || self.area.or_else(|| lookup.order.first()?.from?.area_up_to(bound?));
        if let Some(tree) = tree
            && let Some(area) = area()
        {
            let mut found = Vec::new();
            for hash in &self.hashes {
                let among = entries.partition_point(|it| it.0 < *hash)..entries.partition_point(|it| it.0 <= *hash);
                tree.find_among(area.key(), &among, &mut found);
            }
            return found.into_iter().for_each(|at| test(entries[at].2));
        }
        let (least, greatest) = match bound {
            _ if tree.is_some() => (0, 0),
            // The bound may go on with a second column where a row's prefix has zeros.
            Some(bound) if self.has_bound => (0, prefix(bound, 0xff)),
            _ => self.range,
        };
        for hash in &self.hashes {
            let start = entries.partition_point(|entry| (entry.0, entry.1) < (*hash, least));
            for (.., offset) in entries[start..].iter().take_while(|entry| entry.0 == *hash && entry.1 <= greatest) {
                test(*offset);
            }
        }
    }
}
