//! Divides rows by the values of a filter's columns, so that each subscriber finds her own at once.
//!
//! A group takes some hundred bytes beside its rows, and millions of narrow rows may each have a value of their own. So only
//! the first values get a group. The other rows go into buckets by their hash, and are picked out when somebody asks.

use std::sync::Mutex;

use foldhash::HashMap;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Changes, Codec, key_hash};

use crate::delta::Filter;
use crate::{Shape, lock};

const GROUPS_MAX: usize = 1 << 15;
const BUCKETS: usize = 1 << 14;
/// What a group or a bucket takes beside its rows.
const GROUP_BYTES: usize = 192;

/// A `T` holds the rows of one group.
pub(crate) struct Groups<T> {
    groups: Mutex<HashMap<Box<[u8]>, T>>,
    /// Empty if every value has a group.
    buckets: Vec<Changes>,
}

/// The most that the groups of so many rows take beside those rows.
pub(crate) fn overhead_max(rows: usize) -> usize {
    GROUP_BYTES * rows.min(GROUPS_MAX + BUCKETS)
}

impl<T: Clone> Groups<T> {
    pub fn new<'a>(
        shape: &Shape,
        rows: impl Iterator<Item = (&'a [u8], i64)>,
        columns: &[usize],
        make: impl Fn(Changes) -> T,
    ) -> Groups<T> {
        let (mut groups, mut buckets) = (HashMap::<Box<[u8]>, Changes>::default(), Vec::new());
        shape.visit_with_values(rows, columns, |values, row, count| {
            if let Some(group) = groups.get_mut(values) {
                group.push(row, count);
            } else if groups.len() < GROUPS_MAX {
                groups.entry(values.into()).or_default().push(row, count);
            } else {
                buckets.resize(BUCKETS, Changes::default());
                buckets[bucket_of(values)].push(row, count);
            }
        });
        Groups { groups: Mutex::new(groups.into_iter().map(|(values, rows)| (values, make(rows))).collect()), buckets }
    }

    /// The rows that pass a filter on its columns, if there are any.
    pub fn get(&self, shape: &Shape, filter: &Filter, make: impl FnOnce(Changes) -> T) -> Option<T> {
        let mut groups = lock(&self.groups);
        if let Some(group) = groups.get(&filter.values) {
            return Some(group.clone());
        }
        let rows = shape.passing(self.buckets.get(bucket_of(&filter.values))?.iter(), filter);
        (!rows.is_empty()).then(|| groups.entry(filter.values.clone()).or_insert(make(rows)).clone())
    }

    /// What it takes beside the rows.
    pub fn overhead(&self) -> usize {
        GROUP_BYTES * (lock(&self.groups).len() + self.buckets.len())
    }
}

fn bucket_of(values: &[u8]) -> usize {
    key_hash(values) as usize % BUCKETS
}

impl Shape {
    /// A copy of the rows that pass a filter.
    pub(crate) fn passing<'a>(&self, rows: impl Iterator<Item = (&'a [u8], i64)>, filter: &Filter) -> Changes {
        let mut passing = Changes::default();
        self.visit_with_values(rows, &filter.columns, |values, row, count| {
            if *values == *filter.values {
                passing.push(row, count);
            }
        });
        passing
    }

    /// The size of what [`Shape::passing`] gives, but for long rows and large counts.
    pub(crate) fn bytes_passing<'a>(&self, rows: impl Iterator<Item = (&'a [u8], i64)>, filter: &Filter) -> usize {
        let mut bytes = 0;
        self.visit_with_values(rows, &filter.columns, |values, row, _| {
            bytes += if *values == *filter.values { row.len() + 2 } else { 0 };
        });
        bytes
    }

    /// Calls `visit` with each row's values in some columns, encoded as a key, and with the row and its count.
    fn visit_with_values<'a>(
        &self,
        mut rows: impl Iterator<Item = (&'a [u8], i64)>,
        columns: &[usize],
        mut visit: impl FnMut(&[u8], &[u8], i64),
    ) {
        let key_codec = self.key_codec(columns);
        loop {
            let (mut chunk, mut bytes) = (Vec::new(), 0);
            while chunk.len() < BATCH_ROWS_MAX
                && bytes < BATCH_BYTES_MAX
                && let Some((row, count)) = rows.next()
            {
                bytes += row.len();
                chunk.push((row, count));
            }
            if chunk.is_empty() {
                return;
            }
            let batch = self.codec.batch(chunk.iter().copied());
            let arrays: Vec<_> = columns.iter().map(|column| batch.columns[*column].clone()).collect();
            for (values, (row, count)) in key_codec.encode(&arrays, batch.len()).iter().zip(chunk) {
                visit(values, row, count);
            }
        }
    }

    pub(crate) fn key_codec(&self, columns: &[usize]) -> Codec {
        Codec::keys(&columns.iter().map(|column| self.types[*column]).collect::<Vec<_>>())
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Column, Type, Value};

    use super::*;

    #[test]
    fn filter_on_unique_values_outgrows_gateway() {
        let shape = Shape::new("v", &["id", "n"].map(|name| Column { name: name.into(), ty: Type::Int8 }), None);
        let row = |id, n| shape.codec.encode_values(&[Value::Int(id), Value::Int(n)]);
        let (mut rows, ids) = (Changes::default(), 4 * GROUPS_MAX as i64);
        (1..=2).for_each(|n| (0..ids).for_each(|id| rows.push(&row(id, n), n)));
        let groups = Groups::new(&shape, rows.iter(), &[0], |rows| rows);
        assert!(groups.overhead() <= overhead_max(usize::MAX));
        for id in (0..ids + 5000).step_by(997).flat_map(|id| [id, id]) {
            let values = shape.key_codec(&[0]).encode_values(&[Value::Int(id)]).into();
            let wanted = (id < ids).then(|| [(&row(id, 1)[..], 1), (&row(id, 2)[..], 2)].into_iter().collect());
            assert_eq!(groups.get(&shape, &Filter { columns: [0].into(), values }, |rows| rows), wanted);
        }
    }
}
