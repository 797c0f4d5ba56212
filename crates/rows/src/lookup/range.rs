//! Turns a lookup's conditions and order into ranges of sorted entries.
//!
//! An entry begins with some columns, each ascending with NULL last. A range may have entries that fail the conditions,
//! so its reader still tests every row.

use super::{Condition, Lookup, NULL, SortColumn, Test, successor};

/// Some consecutive entries that a lookup reads, and in which direction.
#[derive(Debug, PartialEq)]
pub struct IndexRange {
    pub from: Vec<u8>,
    pub below: Option<Vec<u8>>,
    pub backwards: bool,
    /// The entries come in the lookup's order, as far as so many of their columns go. Once the limit has been reached,
    /// reading can stop when one of those changes. It is zero if the lookup has no limit or another order.
    pub ordered_columns: usize,
    /// Its entries all sort after those of the range before it, so the two have one limit.
    pub continues: bool,
    /// Whether a condition narrows it, beyond those that list values.
    pub(super) is_bounded: bool,
}

/// The entries from the first bytes on, and below the second. `None` is above all entries.
#[derive(Clone, PartialEq)]
pub struct Span(pub Vec<u8>, pub Option<Vec<u8>>);

/// A lookup with more combinations of listed values reads all that is between those of its last list.
const SPANS_MAX: usize = 65_536;

impl Lookup {
    /// Where its rows are among entries that are sorted by these columns. The spans are in order, and apart.
    pub fn spans(&self, mut columns: &[usize]) -> Vec<Span> {
        let mut prefixes = vec![Vec::new()];
        while let Some(values) = columns.first().and_then(|column| self.values(*column))
            && prefixes.len() * values.len() <= SPANS_MAX
        {
            prefixes = prefixes.iter().flat_map(|it| values.iter().map(|value| [&it[..], value].concat())).collect();
            columns = &columns[1..];
        }
        let spans = prefixes.iter().map(|prefix| Span::of(&self.conditions, prefix, columns));
        spans.filter(|span| !span.is_empty()).collect()
    }
}

impl IndexRange {
    /// The ranges within the entries that begin with `prefix`, which has `fixed` columns. `rest` are the columns after it.
    pub(super) fn all(lookup: &Lookup, prefix: &[u8], fixed: usize, rest: &[usize]) -> Vec<IndexRange> {
        let span = Span::of(&lookup.conditions, prefix, rest);
        let is_bounded = span != Span::beginning_with(prefix);
        let (first, ordered) = order_of(lookup, rest).unzip();
        let (backwards, ordered_columns) = (first.is_some_and(|it| it.descending), ordered.map_or(0, |it| fixed + it));
        let spans = match first {
            // The lookup wants the NULLs at the other end.
            Some(sort) if sort.descending != sort.nulls_first => {
                let null = [prefix, NULL].concat();
                let (values, nulls) =
                    (span.clone().and(Span(Vec::new(), Some(null.clone()))), span.and(Span(null, None)));
                if sort.nulls_first { vec![nulls, values] } else { vec![values, nulls] }
            }
            _ => vec![span],
        };
        let range = |(at, Span(from, below))| IndexRange {
            from,
            below,
            backwards,
            ordered_columns,
            continues: at > 0,
            is_bounded,
        };
        spans.into_iter().filter(|span| !span.is_empty()).enumerate().map(range).collect()
    }

    pub(super) fn fitness(&self) -> usize {
        2 * usize::from(self.is_bounded) + usize::from(self.ordered_columns > 0)
    }
}

/// If entries that are sorted by these columns give a limited lookup's order: its first column, and how many agree.
fn order_of(lookup: &Lookup, columns: &[usize]) -> Option<(SortColumn, usize)> {
    lookup.limit?;
    let varies = |column: usize| lookup.values(column).is_none_or(|values| values.len() != 1);
    let mut wanted = lookup
        .order
        .iter()
        .take_while(|sort| !sort.is_spelled && sort.from.is_none())
        .filter(|sort| varies(sort.column));
    let first = *wanted.next().filter(|sort| columns.first() == Some(&sort.column))?;
    let agrees = |column: &&usize| {
        !varies(**column)
            || wanted.next().is_some_and(|sort| {
                let places_nulls = sort.descending == sort.nulls_first || lookup.range(sort.column).is_some();
                sort.column == **column && sort.descending == first.descending && places_nulls
            })
    };
    Some((first, 1 + columns[1..].iter().take_while(agrees).count()))
}

impl Span {
    fn beginning_with(prefix: &[u8]) -> Span {
        Span(prefix.to_vec(), prefix.iter().any(|byte| *byte < 0xff).then(|| successor(prefix)))
    }

    /// One that has all entries which begin with `prefix`, go on with these columns, and pass the conditions.
    fn of(conditions: &[Condition], prefix: &[u8], columns: &[usize]) -> Span {
        let (mut span, after) = (Span::beginning_with(prefix), |bytes: &[u8]| [prefix, bytes].concat());
        let Some((first, rest)) = columns.split_first() else { return span };
        let (nothing, mut is_fixed) = (|| Span(Vec::new(), Some(Vec::new())), false);
        for Condition { column, test } in conditions {
            span = span.and(match test {
                Test::AnyOf(alternatives) => {
                    alternatives.iter().map(|all| Span::of(all, prefix, columns)).fold(nothing(), Span::or)
                }
                Test::Meets(_) => Span(Vec::new(), None),
                _ if column != first => Span(Vec::new(), None),
                Test::Between { from, below } => Span(after(from), Some(after(below))),
                Test::OneOf(values) => match &values[..] {
                    [] => nothing(),
                    [value] if !std::mem::replace(&mut is_fixed, true) => Span::of(conditions, &after(value), rest),
                    [least, ..] => Span(after(least), Span::beginning_with(&after(&values[values.len() - 1])).1),
                },
            });
        }
        span
    }

    fn is_empty(&self) -> bool {
        self.1.as_ref().is_some_and(|below| *below <= self.0)
    }

    fn and(self, other: Span) -> Span {
        Span(self.0.max(other.0), self.1.into_iter().chain(other.1).min())
    }

    /// It also has all that is between the two.
    fn or(self, other: Span) -> Span {
        match (self.is_empty(), other.is_empty()) {
            (true, _) => other,
            (_, true) => self,
            _ => Span(self.0.min(other.0), self.1.zip(other.1).map(|(a, b)| a.max(b))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is(column: usize, value: u8) -> Condition {
        Condition { column, test: Test::OneOf(vec![vec![value]]) }
    }

    fn above(column: usize, value: u8) -> Condition {
        Condition { column, test: Test::Between { from: vec![value + 1], below: NULL.into() } }
    }

    #[test]
    fn a_comparison_of_rows_begins_at_its_row() {
        let test = Test::AnyOf(vec![vec![above(0, 5)], vec![is(0, 5), above(1, 7)]]);
        let order = [0, 1].map(SortColumn::ascending).into();
        let lookup = Lookup { conditions: vec![Condition { column: 0, test }], order, limit: Some(3) };
        let [range] = &IndexRange::all(&lookup, &[], 0, &[0, 1])[..] else { panic!() };
        assert_eq!((&range.from[..], range.below.as_deref(), range.ordered_columns), (&[5, 8][..], Some(NULL), 2));
    }

    #[test]
    fn nulls_are_read_last_in_a_descending_order_that_asks_for_that() {
        let order = vec![SortColumn { descending: true, ..SortColumn::ascending(1) }];
        let ranges = IndexRange::all(&Lookup { conditions: vec![is(0, 9)], order, limit: Some(1) }, &[9], 1, &[1]);
        let seen = Vec::from_iter(ranges.iter().map(|it| (&it.from[..], it.backwards, it.continues)));
        assert_eq!(seen, [(&[9][..], true, false), (&[9, 0xff], true, true)]);
    }
}
