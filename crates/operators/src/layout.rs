//! How joins, top-Ns and windows spell a row: as a key, and as bytes that sort by some expressions and then by the
//! whole row. A column that is itself one of those expressions is not spelled again.

use arrow::array::ArrayRef;
use freshet_plan::{Expr, SortKey, Type, Value, Window};
use freshet_rows::{Batch, Codec, Field, Rows};

use crate::{Errors, Evaluator};

pub struct Layout {
    /// The key's expressions, the order's, the remaining columns, and the extras.
    fields: Evaluator,
    key: Codec,
    order: Codec,
    row: Codec,
    /// The row's fields, and then the extras.
    extended: Codec,
    /// For each column that is kept, its position among the fields.
    positions: Vec<usize>,
}

/// A batch in a [`Layout`], without the rows for which that failed.
pub struct Encoded {
    pub key_columns: Vec<ArrayRef>,
    pub keys: Rows,
    pub rows: Rows,
    pub counts: arrow::buffer::ScalarBuffer<i64>,
}

impl Layout {
    pub fn new(types: &[Type], key: &[Expr], order: &[SortKey]) -> Self {
        Self::custom(types, key, order, 0..types.len(), &[])
    }

    /// `kept` are the columns that decoding is to give back. `extras` follow each row, for the caller to read.
    pub fn custom(
        types: &[Type],
        key: &[Expr],
        order: &[SortKey],
        kept: impl IntoIterator<Item = usize>,
        extras: &[(Expr, Field)],
    ) -> Self {
        let mut exprs: Vec<Expr> = key.iter().chain(order.iter().map(|sort| &sort.expr)).cloned().collect();
        let sorted = exprs.len();
        let position = |column: usize| {
            // Keys are canonical, which for these types loses something.
            let lossy = !types[column].has_one_form();
            exprs[..sorted].iter().position(|expr| !lossy && expr.as_column() == Some(column)).unwrap_or_else(|| {
                exprs.push(Expr::column(column, types[column]));
                exprs.len() - 1
            })
        };
        let positions = kept.into_iter().map(position).collect();
        let order = order.iter().map(|sort| Field::sort(sort.expr.ty, sort.descending, sort.nulls_first));
        let row = order.clone().chain(exprs[sorted..].iter().map(|expr| Field::row(expr.ty)));
        Self {
            fields: Evaluator::new(exprs.iter().chain(extras.iter().map(|(expr, _)| expr))),
            key: Codec::new(key.iter().map(|expr| Field::key(expr.ty))),
            order: Codec::new(order),
            row: Codec::new(row.clone()),
            extended: Codec::new(row.chain(extras.iter().map(|(_, field)| *field))),
            positions,
        }
    }

    /// The layout of a window's rows. They are sorted by its order and its ties, but [`Layout::order`] has only the former.
    pub fn of_window(types: &[Type], window: &Window, extras: &[(Expr, Field)]) -> Self {
        let keys = [&window.order[..], &window.ties].concat();
        let layout = Self::custom(types, &window.partition, &keys, 0..types.len(), extras);
        Self { order: Codec::new(layout.order.fields()[..window.order.len()].iter().copied()), ..layout }
    }

    /// Parts a row from whatever follows it.
    pub fn split<'a>(&self, bytes: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        self.row.split(bytes)
    }

    pub fn extras(&self) -> &[Field] {
        &self.extended.fields()[self.row.fields().len()..]
    }

    pub fn key(&self) -> &Codec {
        &self.key
    }

    /// A row's first sort key, which must be a time, unless that is NULL.
    pub fn time_of(&self, mut row: &[u8]) -> Option<i64> {
        if let Value::Int(time) = self.order.fields()[0].take_value(&mut row) { Some(time) } else { None }
    }

    /// The bytes with which the rows that have this time begin.
    pub fn encode_time(&self, time: i64) -> Vec<u8> {
        let (bytes, len) = self.order.fields()[0].encode_integer(time);
        bytes[..len].to_vec()
    }

    /// Of the front of each row.
    pub fn order(&self) -> &Codec {
        &self.order
    }

    pub fn encode(&self, batch: &Batch, errors: &mut dyn Errors) -> Encoded {
        let Batch { columns: mut key_columns, counts } = self.fields.evaluate(batch, None, errors);
        let rows = self.extended.encode(&key_columns.split_off(self.key.fields().len()), counts.len());
        Encoded { keys: self.key.encode(&key_columns, counts.len()), key_columns, rows, counts }
    }

    /// The kept columns of these keys and rows.
    pub fn decode<'a>(&self, entries: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Vec<ArrayRef> {
        let (mut keys, rows): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        self.decode_rows(self.key.take_columns(&mut keys), rows)
    }

    /// As [`Layout::decode`], given the decoded fields of the keys.
    pub fn decode_rows(&self, mut fields: Vec<ArrayRef>, mut rows: Vec<&[u8]>) -> Vec<ArrayRef> {
        fields.extend(self.row.take_columns(&mut rows));
        self.positions.iter().map(|position| fields[*position].clone()).collect()
    }
}

impl Encoded {
    /// Each key, row and count.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8], i64)> {
        self.keys.iter().zip(self.rows.iter()).zip(&self.counts).map(|((key, row), count)| (key, row, *count))
    }
}

/// The least bytes above all that start with `prefix`, unless there are none.
pub fn above(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}
