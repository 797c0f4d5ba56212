//! What a worker keeps of a page of rows before it sends them to a query.

use freshet_plan::Type;
use serde::{Deserialize, Serialize};

use super::{Collector, Condition, Lookup, NULL, RowLayout, Test};
use crate::Changes;

/// The rows and columns of a relation that a query needs. Like a [`Lookup`], it can't fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sieve {
    /// Of the relation's columns, as the query knows them.
    pub types: Vec<Type>,
    /// Its limit applies to each page by itself.
    pub lookup: Lookup,
    /// In ascending order.
    pub columns: Vec<usize>,
}

impl Sieve {
    /// One that passes the whole rows which match any of some lookups. `None` if one of them matches all.
    pub fn for_any<'a>(lookups: impl Iterator<Item = &'a Lookup>, layout: &RowLayout) -> Option<Sieve> {
        let alternatives = lookups.map(|it| (!it.conditions.is_empty()).then(|| it.conditions.clone()));
        let alternatives: Vec<Vec<Condition>> = alternatives.collect::<Option<_>>()?;
        let conditions = vec![Condition { column: alternatives.first()?[0].column, test: Test::AnyOf(alternatives) }];
        let types = Vec::from_iter(layout.0.iter().map(|field| field.ty));
        Some(Sieve { columns: (0..types.len()).collect(), types, lookup: Lookup { conditions, ..Lookup::default() } })
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a sieve is plain data")
    }

    /// Returns `None` if the bytes are malformed.
    pub fn decode(bytes: &[u8]) -> Option<Sieve> {
        let sieve: Sieve = postcard::from_bytes(bytes).ok()?;
        let exist = sieve.lookup.columns().chain(sieve.columns.iter().copied()).all(|it| it < sieve.types.len());
        (exist && sieve.columns.is_sorted_by(|a, b| a < b)).then_some(sieve)
    }

    /// Begins an empty page.
    pub fn page(&self) -> SievedPage<'_> {
        let layout = RowLayout::new(&self.types);
        let first_rows = self.lookup.limit.map(|_| Collector::new(self.lookup.clone(), layout.clone()));
        SievedPage { sieve: self, layout, first_rows, rows: Changes::default(), narrowed: Vec::new() }
    }
}

pub struct SievedPage<'a> {
    sieve: &'a Sieve,
    layout: RowLayout,
    /// Under a limit, the rows stay whole here until all have been offered.
    first_rows: Option<Collector>,
    rows: Changes,
    narrowed: Vec<u8>,
}

impl SievedPage<'_> {
    #[inline]
    pub fn offer(&mut self, row: &[u8], count: i64) {
        match &mut self.first_rows {
            Some(collector) => _ = collector.add(row, count),
            None if self.sieve.lookup.matches(&self.layout, row) => self.push(row, count),
            None => {}
        }
    }

    fn push(&mut self, mut row: &[u8], count: i64) {
        if self.sieve.columns.len() == self.sieve.types.len() {
            return self.rows.push(row, count);
        }
        self.narrowed.clear();
        let mut next = 0;
        for &column in &self.sieve.columns {
            let mut value = row;
            for field in &self.layout.0[next..=column] {
                (value, row) = row.split_at(field.len(row));
            }
            self.narrowed.extend_from_slice(if value.is_empty() { NULL } else { value });
            next = column + 1;
        }
        self.rows.push(&self.narrowed, count);
    }

    /// The size of what it holds.
    pub fn bytes(&self) -> usize {
        self.first_rows.as_ref().map_or(self.rows.as_bytes().len(), Collector::bytes)
    }

    pub fn finish(mut self) -> Changes {
        let first_rows = self.first_rows.take().map(Collector::finish).unwrap_or_default();
        for (row, count) in first_rows.rows.iter() {
            self.push(row, count);
        }
        self.rows
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Value;

    use super::*;
    use crate::Codec;
    use crate::lookup::SortColumn;

    #[test]
    fn a_page_has_its_first_rows_and_a_column_that_a_row_lacks_is_null() {
        let types = vec![Type::Int8, Type::Text, Type::Int8];
        let lookup = Lookup { order: vec![SortColumn::ascending(0)], limit: Some(2), ..Lookup::default() };
        let sieve = Sieve::decode(&Sieve { types: types.clone(), lookup, columns: vec![1, 2] }.encode()).unwrap();
        let mut page = sieve.page();
        for (id, width) in [(3, 3), (1, 2), (4, 3), (2, 3)] {
            let row = [Value::Int(id), Value::Text(format!("row {id}")), Value::Int(-id)];
            page.offer(&Codec::rows(&types[..width]).encode_values(&row[..width]), 1);
        }
        let expected = [("row 1", Value::Null), ("row 2", Value::Int(-2))];
        assert_eq!(
            page.finish().to_batch(&Codec::rows(&types[1..])).to_values(),
            expected.map(|(text, last)| (vec![Value::Text(text.into()), last], 1))
        );
        for columns in [vec![3], vec![1, 0]] {
            assert_eq!(Sieve::decode(&Sieve { columns, ..sieve.clone() }.encode()), None);
        }
    }
}
