//! Finds rows by their encoded bytes, without decoding them or evaluating an expression.
//!
//! A [`Lookup`] is the part of a query that workers run on a reader's behalf: columns compared with constants, and the
//! first rows in the order of some columns. It has none of the reader's expressions, so it can't fail, and its cost is
//! in proportion to the rows that it looks at. A gateway runs the same lookup on each epoch's changes.

mod collector;
mod index;
mod range;
mod sieve;
mod spatial;
mod visible;

use std::borrow::Cow;

use freshet_geo::BoxKey;
use freshet_plan::{Element, Expr, ExprKind, Function, Type};
use serde::{Deserialize, Serialize};

pub use collector::{Collected, Collector};
pub use index::{IndexLayout, Place};
pub use range::{IndexRange, Span};
pub use sieve::{Sieve, SievedPage};
pub use spatial::{Area, Extent, Measure, Origin};
pub use visible::Visible;

use crate::{Changes, Codec, Field, numeric};

/// How NULL is encoded in a row. It sorts above every value.
pub const NULL: &[u8] = &[0xff];
const NEGATIVE_ZERO: &[u8] = &[0x01, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
const ZERO: &[u8] = &[0x01, 0x80, 0, 0, 0, 0, 0, 0, 0];

/// Describes which rows of one view or table are wanted. Every column that it compares must be [`is_comparable`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// The conditions, all of which a row must pass.
    pub conditions: Vec<Condition>,
    pub order: Vec<SortColumn>,
    /// If set, only this many rows are wanted: the first ones in `order`, and any that tie with the last of them.
    pub limit: Option<u64>,
}

/// A test of one column, or a choice of such tests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub column: usize,
    pub test: Test,
}

/// A test of a column's value. The constants in it are encoded as [`Field::key`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    /// The value is one of these, which are sorted and distinct.
    OneOf(Vec<Vec<u8>>),
    /// The value is at least `from`, and less than `below`.
    Between { from: Vec<u8>, below: Vec<u8> },
    /// The row passes all conditions of one of these alternatives. The column is the first that they test.
    AnyOf(Vec<Vec<Condition>>),
    /// The value is a shape whose box meets the area.
    Meets(Area),
}

impl Condition {
    /// `last_box` spares the tests of several areas from each finding the row's box.
    #[inline]
    fn matches(&self, layout: &RowLayout, row: &[u8], last_box: &mut Option<(usize, Extent, BoxKey)>) -> bool {
        let key = || layout.key(row, self.column);
        match &self.test {
            Test::OneOf(values) => {
                let key = &*key();
                values.binary_search_by(|value| value[..].cmp(key)).is_ok()
            }
            Test::Between { from, below } => (&from[..]..&below[..]).contains(&&*key()),
            Test::AnyOf(alternatives) => {
                alternatives.iter().any(|all| all.iter().all(|it| it.matches(layout, row, last_box)))
            }
            Test::Meets(area) => {
                last_box.take_if(|(column, extent, _)| (*column, *extent) != (self.column, area.extent));
                let found = || (self.column, area.extent, layout.box_of(row, self.column, area.extent));
                area.key().meets(last_box.get_or_insert_with(found).2)
            }
        }
    }

    /// The last column that it tests.
    pub fn last_column(&self) -> usize {
        let Test::AnyOf(alternatives) = &self.test else { return self.column };
        alternatives.iter().flatten().map(Condition::last_column).fold(self.column, usize::max)
    }
}

/// One column of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortColumn {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
    /// It sorts by the bytes that it has in a row, as ties do. Those tell equal values apart, such as 0 and -0.
    pub is_spelled: bool,
    /// It is a shape, and sorts by its distance from here, ascending with NULL last.
    pub from: Option<Origin>,
}

/// Whether values of this type can be compared by the bytes that they have in a row.
pub fn is_comparable(ty: Type) -> bool {
    ty.has_one_form() || ty.is_float() || is_plain_numeric(ty)
}

/// The column whose bytes are those of the expression's value. A cast to a wider type of one kind changes no byte.
pub fn column_of(expr: &Expr) -> Option<usize> {
    match &expr.kind {
        ExprKind::Column(column) => is_comparable(expr.ty).then_some(*column),
        ExprKind::Call(Function::Cast, args) => {
            let is_wider = match (args[0].ty, expr.ty) {
                (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8) | (Type::Float4, Type::Float8) => true,
                (Type::Numeric { precision, scale }, Type::Numeric { precision: wider, scale: same }) => {
                    precision <= wider && scale == same
                }
                _ => false,
            };
            column_of(&args[0]).filter(|_| is_wider)
        }
        _ => None,
    }
}

/// Whether it is a plain `numeric`, or an array of them.
pub fn is_plain_numeric(ty: Type) -> bool {
    matches!(ty, Type::VarNumeric | Type::Array(Element::VarNumeric))
}

/// The least byte string that is greater than every string with this prefix. If the prefix is all `0xff` there is none,
/// and the result is a string that is greater than every encoded value, including NULL.
pub fn successor(prefix: &[u8]) -> Vec<u8> {
    match prefix.iter().rposition(|byte| *byte < 0xff) {
        Some(last) => [&prefix[..last], &[prefix[last] + 1]].concat(),
        None => [prefix, &[0xff; 16]].concat(),
    }
}

/// The fields of a relation's encoded rows, which are needed to find a column's bytes in a row.
#[derive(Clone, Debug, PartialEq)]
pub struct RowLayout(Vec<Field>);

impl RowLayout {
    /// The layout of rows that were encoded by [`crate::Codec::rows`] with these types.
    pub fn new(types: &[Type]) -> RowLayout {
        RowLayout(types.iter().copied().map(Field::row).collect())
    }

    /// One column's bytes, as they are in the row. A row from before the column was added has [`NULL`].
    #[inline]
    pub fn field<'a>(&self, row: &'a [u8], column: usize) -> &'a [u8] {
        let start = self.0[..column].iter().fold(0, |at, field| at + field.len(&row[at..]));
        if start == row.len() { NULL } else { &row[start..start + self.0[column].len(&row[start..])] }
    }

    /// Gives the rows from before a column was added their [`NULL`], so that equal rows have equal bytes.
    pub fn pad(&self, changes: Changes) -> Changes {
        let missing = |row: &[u8]| {
            let mut at = 0;
            let is_absent = |field: &&Field| {
                let is_absent = at == row.len();
                at += if is_absent { 0 } else { field.len(&row[at..]) };
                is_absent
            };
            self.0.iter().filter(is_absent).count()
        };
        if changes.iter().all(|(row, _)| missing(row) == 0) {
            return changes;
        }
        let mut padded = Changes::default();
        for (row, count) in changes.iter() {
            padded.push(&[row, &NULL.repeat(missing(row))].concat(), count);
        }
        padded.consolidate()
    }

    /// One column's bytes as [`Field::key`] would encode them.
    #[inline]
    pub fn key<'a>(&self, row: &'a [u8], column: usize) -> Cow<'a, [u8]> {
        let bytes = self.field(row, column);
        match self.0[column].ty {
            Type::Float4 | Type::Float8 if bytes == NEGATIVE_ZERO => ZERO.into(),
            Type::VarNumeric if bytes != NULL => numeric_key(bytes),
            ty @ Type::Array(Element::VarNumeric) => recoded_key(ty, bytes),
            _ => bytes.into(),
        }
    }

    /// Appends some columns as [`Field::key`] would encode them.
    #[inline]
    pub fn write_key(&self, row: &[u8], columns: &[usize], out: &mut Vec<u8>) {
        for column in columns {
            out.extend_from_slice(&self.key(row, *column));
        }
    }

    /// Appends some columns as [`Field::sort`] would encode them.
    #[inline]
    pub fn write_sort_key(&self, row: &[u8], order: &[SortColumn], out: &mut Vec<u8>) {
        for sort in order {
            if let Some(origin) = sort.from {
                origin.write_distance(self, row, sort.column, out);
            } else if sort.is_spelled {
                out.extend_from_slice(self.field(row, sort.column));
            } else {
                sort.write(&self.key(row, sort.column), out);
            }
        }
    }

    /// The fields of a sort key.
    pub fn sort_fields(&self, order: &[SortColumn]) -> impl Iterator<Item = Field> {
        order.iter().map(|sort| {
            let field = if sort.from.is_some() { Field::row(Type::Float8) } else { self.0[sort.column] };
            if sort.is_spelled { field } else { Field::sort(field.ty, sort.descending, sort.nulls_first) }
        })
    }
}

/// The key of a plain `numeric`, from the bytes that it has in a row.
fn numeric_key(field: &[u8]) -> Cow<'_, [u8]> {
    // A field has one byte before its value and two after it. Within it only zeros are escaped, and they are rare.
    let (value, end) = field[1..].split_at(field.len() - 3);
    if value.contains(&0) {
        return recoded_key(Type::VarNumeric, field);
    }
    let len = numeric::canonical(value).len();
    if len == value.len() { field.into() } else { [&field[..1 + len], end].concat().into() }
}

/// The key of any value, from the bytes that it has in a row.
fn recoded_key(ty: Type, mut field: &[u8]) -> Cow<'static, [u8]> {
    Codec::keys(&[ty]).encode_values(&[Field::row(ty).take_value(&mut field)]).into()
}

impl SortColumn {
    /// Ascending order with NULL last, which is the order of [`Field::key`].
    pub fn ascending(column: usize) -> SortColumn {
        SortColumn { column, descending: false, nulls_first: false, is_spelled: false, from: None }
    }

    #[inline]
    fn write(self, key: &[u8], out: &mut Vec<u8>) {
        if key == NULL {
            out.push(if self.nulls_first { 0x00 } else { 0xff });
        } else if self.descending {
            out.extend(key.iter().map(|byte| !byte));
        } else {
            out.extend_from_slice(key);
        }
    }
}

impl Lookup {
    /// Whether a row passes the conditions.
    #[inline]
    pub fn matches(&self, layout: &RowLayout, row: &[u8]) -> bool {
        let mut last_box = None;
        self.conditions.iter().all(|condition| condition.matches(layout, row, &mut last_box))
    }

    /// The list of values that the conditions allow for a column, if one of them is a [`Test::OneOf`].
    pub fn values(&self, column: usize) -> Option<&[Vec<u8>]> {
        self.tests(column).find_map(|test| if let Test::OneOf(values) = test { Some(&values[..]) } else { None })
    }

    /// The narrowest range that the conditions give for a column, as in [`Test::Between`].
    pub fn range(&self, column: usize) -> Option<(&[u8], &[u8])> {
        let ranges = self.tests(column).filter_map(|test| match test {
            Test::Between { from, below } => Some((&from[..], &below[..])),
            Test::OneOf(_) | Test::AnyOf(_) | Test::Meets(_) => None,
        });
        ranges.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)))
    }

    fn tests(&self, column: usize) -> impl Iterator<Item = &Test> {
        self.conditions.iter().filter(move |condition| condition.column == column).map(|condition| &condition.test)
    }

    /// Serializes the lookup, to send it to the workers.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a lookup is plain data")
    }

    /// Deserializes a lookup. Returns `None` if the bytes are malformed, or name a column that the layout lacks.
    pub fn decode(bytes: &[u8], layout: &RowLayout) -> Option<Lookup> {
        let lookup: Lookup = postcard::from_bytes(bytes).ok()?;
        let exist = lookup.columns().all(|column| column < layout.0.len());
        exist.then_some(lookup)
    }

    fn columns(&self) -> impl Iterator<Item = usize> {
        self.conditions.iter().map(Condition::last_column).chain(self.order.iter().map(|it| it.column))
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Value;

    use super::*;

    #[test]
    fn numeric_array_has_no_index() {
        let ty = Type::Array(Element::VarNumeric);
        let key = |digits: &str, scale| {
            let mut bytes = Vec::new();
            numeric::put(&mut bytes, false, digits.as_bytes(), scale);
            let array = crate::array::of_values(Element::VarNumeric, [Value::Bytes(bytes), Value::Null]);
            RowLayout::new(&[ty]).key(&Codec::rows(&[ty]).encode_values(&[Value::Bytes(array)]), 0).into_owned()
        };
        assert!(is_comparable(ty));
        assert_eq!(key("15", 1), key("1500", 3));
        assert!(key("1500", 3) < key("151", 2));
        assert_eq!(*RowLayout::new(&[ty]).key(NULL, 0), *NULL);
    }

    #[test]
    fn a_sort_key_taken_from_a_row_is_the_one_that_its_values_give() {
        let types = [Type::Text, Type::Float8, Type::Int8, Type::VarNumeric];
        let number = |digits: &str, scale| {
            let mut bytes = Vec::new();
            numeric::put(&mut bytes, false, digits.as_bytes(), scale);
            Value::Bytes(bytes)
        };
        let (layout, float) = (RowLayout::new(&types), |value: f64| Value::Float(value.to_bits()));
        for values in [
            [Value::Text("ab".into()), float(-0.0), Value::Int(-70_000), number("150", 2)],
            [Value::Null, float(2.5), Value::Null, Value::Null],
            [Value::Null, Value::Null, Value::Null, number("15", 1)],
            [Value::Text(String::new()), Value::Null, Value::Int(i64::MAX), number("10", 130)],
        ] {
            for (descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
                let (order, mut key) = (
                    [0, 1, 2, 3].map(|column| SortColumn { descending, nulls_first, ..SortColumn::ascending(column) }),
                    Vec::new(),
                );
                layout.write_sort_key(&Codec::rows(&types).encode_values(&values), &order, &mut key);
                assert_eq!(key, Codec::new(layout.sort_fields(&order)).encode_values(&values));
            }
        }
    }
}
