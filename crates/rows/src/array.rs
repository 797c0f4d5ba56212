//! The encoding of a SQL array: its items one after another, each encoded as a [`Field::row`].
//!
//! A NULL item sorts after every value, and an array sorts before any longer one that it is a prefix of. So the bytes
//! sort as PostgreSQL sorts arrays.

use std::borrow::Cow;
use std::iter::{Enumerate, Map};

use arrow::array::ArrayRef;
use freshet_plan::{Element, Type, Value};

use crate::{Codec, Field, array_of, jsonb, numeric};

/// The encoding of an item that is NULL.
pub const NULL_ITEM: &[u8] = &[0xff];

/// [`interruptible`] has an interruption point once for so many items.
const ITEMS_PER_CHECK: usize = 4096;

/// Lets a supervisor see the memory that a pass over the items of one value takes. It can be fifty times the value's size.
pub fn interruptible<T, I: Iterator<Item = T>>(items: I) -> Map<Enumerate<I>, impl FnMut((usize, T)) -> T + Clone> {
    items.enumerate().map(|(position, item)| {
        if (position + 1) % ITEMS_PER_CHECK == 0 {
            freshet_limits::interruption_point();
        }
        item
    })
}

/// A view of one encoded array that is not NULL.
#[derive(Clone, Copy, Debug)]
pub struct List<'a> {
    pub bytes: &'a [u8],
    pub element: Element,
}

impl<'a> List<'a> {
    /// The bytes of each item. Concatenating any of them gives a valid array again.
    pub fn items(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        let (field, mut rest) = (Field::row(self.element.ty()), self.bytes);
        interruptible(std::iter::from_fn(
            move || if rest.is_empty() { None } else { rest.split_off(..field.len(rest)) },
        ))
    }

    /// The value of each item.
    pub fn values(self) -> impl Iterator<Item = Value> {
        self.items().map(move |item| self.value_of(item))
    }

    /// The value of one of its [`List::items`].
    pub fn value_of(self, mut item: &[u8]) -> Value {
        Field::row(self.element.ty()).take_value(&mut item)
    }

    /// The items as a column.
    pub fn column(self) -> ArrayRef {
        Codec::rows(&[self.element.ty()]).decode(self.items()).remove(0)
    }

    /// The array with each item in its canonical form, so that arrays which are equal in SQL get equal bytes.
    pub fn canonical(self) -> Cow<'a, [u8]> {
        let ty = self.element.ty();
        if ty.has_one_form() {
            return self.bytes.into();
        }
        let (keys, column) = (Codec::keys(&[ty]), self.column());
        let len = column.len();
        of_column(self.element, &keys.decode(keys.encode(&[column], len).iter()).remove(0)).into()
    }
}

/// The array that has a column's values as its items.
pub fn of_column(element: Element, column: &ArrayRef) -> Vec<u8> {
    Codec::rows(&[element.ty()]).encode(std::slice::from_ref(column), column.len()).iter().collect::<Vec<_>>().concat()
}

/// The array of these values.
pub fn of_values(element: Element, values: impl IntoIterator<Item = Value>) -> Vec<u8> {
    let column = array_of(element.ty(), &interruptible(values.into_iter()).collect::<Vec<_>>());
    of_column(element, &column)
}

/// The canonical form of a `jsonb` value, a plain `numeric` or an array, in which values that are equal in SQL have equal
/// bytes. It is only for comparing. Values of other types are returned unchanged.
pub fn canonical_bytes(ty: Type, bytes: &[u8]) -> Cow<'_, [u8]> {
    match ty {
        Type::Jsonb => jsonb::Jsonb(jsonb::sortable(bytes)).canonical(),
        Type::VarNumeric => numeric::canonical(bytes).into(),
        Type::Array(element) => List { bytes, element }.canonical(),
        _ => bytes.into(),
    }
}
