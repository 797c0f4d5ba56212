//! Lets a function that is written for one row read its arguments from columns.
//!
//! Each kind of parameter is a marker type that makes a *reader*, which is a closure from a row number to a plain Rust
//! value. The readers and the function's body are inlined into one loop, in [`Call::rows`].

use std::borrow::Cow;
use std::marker::PhantomData;
use std::str::FromStr;
use std::sync::OnceLock;

use arrow::array::{Array, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use freshet_geo::Shape;
use freshet_plan::{Element, Type, Value};
use freshet_rows::array::List;
use freshet_rows::{jsonb, value_at};

use super::bulk::too_much_text;
use super::output::Output;
use super::{Operand, RowFailure};
use crate::decimal::{numeric, scale_of};
use crate::text::JsonText;
use crate::{BigDecimal, Decimal, Error, Result};

pub(crate) type Kernel = fn(&Call) -> Operand;

/// Caches a call's [`Parsed`] argument, if that argument is a constant.
pub(crate) type Memo = OnceLock<Box<dyn std::any::Any + Send + Sync>>;

pub(crate) struct Call<'a> {
    pub args: &'a [Operand],
    /// The type of the result.
    pub ty: Type,
    pub len: usize,
    pub memo: &'a Memo,
    /// Once the results have more text than this, it overflows in place of going on to another row.
    pub piece_bytes_max: usize,
}

impl Call<'_> {
    /// Calls `compute` for each row in which no argument is NULL. The other rows' results are NULL.
    #[inline]
    pub fn rows<R: Output>(&self, compute: impl Fn(usize) -> Result<R>) -> Operand {
        let skipped = self.nulls();
        let mut builder = R::builder(self.len);
        let (mut failures, mut null_rows) = (Vec::new(), Vec::new());
        for row in 0..self.len {
            if R::text_bytes(&builder) > self.piece_bytes_max {
                return Operand::overflowed(self.ty, self.len);
            }
            if skipped.as_ref().is_none_or(|skipped| skipped.is_valid(row)) {
                match compute(row).and_then(|value| value.add_to(&mut builder, self.ty)) {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) if error == too_much_text() => return Operand::overflowed(self.ty, self.len),
                    Err(error) => failures.push(RowFailure { row, error }),
                }
                null_rows.push(row);
            }
            R::skip(&mut builder);
        }
        let nulls = NullBuffer::union(skipped.as_ref(), null_at(&null_rows, self.len).as_ref());
        Operand { failures, ..Operand::new(R::finish(builder, self.ty, nulls), self.ty) }
    }

    fn nulls(&self) -> Option<NullBuffer> {
        self.args.iter().filter(|arg| arg.array.null_count() > 0).fold(None, |nulls, arg| {
            if arg.is_constant {
                Some(NullBuffer::new_null(self.len))
            } else {
                NullBuffer::union(nulls.as_ref(), arg.array.nulls())
            }
        })
    }
}

fn null_at(rows: &[usize], len: usize) -> Option<NullBuffer> {
    (!rows.is_empty()).then(|| {
        let mut valid = vec![true; len];
        for &row in rows {
            valid[row] = false;
        }
        valid.into()
    })
}

/// Fails if a text is not valid for a parameter.
pub(crate) type Check = fn(&str) -> Result<()>;

pub(crate) trait Param {
    /// The SQL type that the parameter accepts, or `None` if it accepts several.
    const TYPE: Option<Type>;
    const CHECK: Option<Check> = None;
    type Item<'a>;

    fn reader<'a>(arg: &'a Operand, memo: &'a Memo) -> impl Fn(usize) -> Result<Self::Item<'a>>;
}

#[inline]
fn natives<T: ArrowPrimitiveType>(arg: &Operand) -> impl Fn(usize) -> T::Native {
    let (values, mask): (&[_], _) = (arg.array.as_primitive::<T>().values(), arg.mask());
    move |row| values[row & mask]
}

#[inline]
fn bytes<'a, T>(arg: &'a Operand, wrap: impl Fn(&'a [u8]) -> T) -> impl Fn(usize) -> T {
    let (array, mask) = (arg.array.as_binary::<i32>(), arg.mask());
    move |row| wrap(array.value(row & mask))
}

fn lists<'a>(arg: &'a Operand) -> impl Fn(usize) -> List<'a> {
    let Type::Array(element) = arg.ty else { unreachable!("{:?} is no array", arg.ty) };
    bytes(arg, move |bytes| List { bytes, element })
}

macro_rules! params {
    ($($name:ident: $ty:expr => $item:ty, |$arg:ident| $reader:expr;)*) => {$(
        pub(crate) struct $name;

        impl Param for $name {
            const TYPE: Option<Type> = $ty;
            type Item<'a> = $item;

            #[inline]
            fn reader<'a>($arg: &'a Operand, _: &'a Memo) -> impl Fn(usize) -> Result<Self::Item<'a>> {
                let read = $reader;
                move |row| Ok(read(row))
            }
        }
    )*};
}

params! {
    Int2: Some(Type::Int2) => i16, |arg| natives::<Int16Type>(arg);
    Int4: Some(Type::Int4) => i32, |arg| natives::<Int32Type>(arg);
    Int8: Some(Type::Int8) => i64, |arg| natives::<Int64Type>(arg);
    Float4: Some(Type::Float4) => f32, |arg| natives::<Float32Type>(arg);
    Float8: Some(Type::Float8) => f64, |arg| natives::<Float64Type>(arg);
    Time: Some(Type::Time) => i64, |arg| natives::<Time64MicrosecondType>(arg);
    Timestamp: Some(Type::Timestamp) => i64, |arg| natives::<TimestampMicrosecondType>(arg);
    Date: Some(Type::Date) => i64, |arg| {
        let days = natives::<Date32Type>(arg);
        move |row| i64::from(days(row))
    };
    Numeric: Some(numeric(0)) => Decimal, |arg| {
        let (units, scale) = (natives::<Decimal128Type>(arg), scale_of(arg.ty));
        move |row| Decimal { units: units(row), scale }
    };
    VarNumeric: Some(Type::VarNumeric) => BigDecimal, |arg| {
        let fixed = (arg.ty != Type::VarNumeric).then(|| (natives::<Decimal128Type>(arg), scale_of(arg.ty)));
        let varying = (arg.ty == Type::VarNumeric).then(|| bytes(arg, BigDecimal::read));
        move |row| match (&fixed, &varying) {
            (Some((units, scale)), _) => BigDecimal::small(units(row), (*scale).into()),
            (_, read) => read.as_ref().expect("it is one or the other")(row),
        }
    };
    Interval: Some(Type::Interval) => crate::Interval, |arg| {
        let intervals = natives::<IntervalMonthDayNanoType>(arg);
        move |row| crate::Interval::from(intervals(row))
    };
    Bool: Some(Type::Bool) => bool, |arg| {
        let (array, mask) = (arg.array.as_boolean(), arg.mask());
        move |row: usize| array.value(row & mask)
    };
    Text: Some(Type::Text) => &'a str, |arg| {
        let (array, mask) = (arg.array.as_string::<i32>(), arg.mask());
        move |row: usize| {
            // Only functions of text can take long over one batch.
            freshet_limits::note_computed(1);
            freshet_limits::interruption_point();
            array.value(row & mask)
        }
    };
    Bytea: Some(Type::Bytea) => &'a [u8], |arg| bytes(arg, |bytes| bytes);
    Uuid: Some(Type::Uuid) => &'a [u8], |arg| move |row: usize| arg.array.as_fixed_size_binary().value(row & arg.mask());
    Json: Some(Type::Json) => JsonText<'a>, |arg| bytes(arg, JsonText::stored);
    Jsonb: Some(Type::Jsonb) => jsonb::Jsonb<'a>, |arg| bytes(arg, jsonb::Jsonb);
    Geometry: Some(Type::GEOMETRY) => Shape<'a>, |arg| bytes(arg, Shape::stored);
    Geography: Some(Type::GEOGRAPHY) => Shape<'a>, |arg| bytes(arg, Shape::stored);
    TextArray: Some(Type::Array(Element::Text)) => List<'a>, |arg| lists(arg);
    Int4Array: Some(Type::Array(Element::Int4)) => List<'a>, |arg| lists(arg);
    JsonArray: Some(Type::Array(Element::Json)) => List<'a>, |arg| lists(arg);
    JsonbArray: Some(Type::Array(Element::Jsonb)) => List<'a>, |arg| lists(arg);
    AnyArray: None => List<'a>, |arg| lists(arg);
    Any: None => (Value, Type), |arg| move |row: usize| (value_at(&arg.array, row & arg.mask()), arg.ty);
}

/// A text parameter that is parsed into a `T`, such as a pattern. If it is a constant, it is parsed only once. A
/// function may have at most one parameter of this kind, since a call has one [`Memo`].
pub(crate) struct Parsed<T>(PhantomData<T>);

impl<T: FromStr<Err = Error> + Clone + Send + Sync + 'static> Param for Parsed<T> {
    const TYPE: Option<Type> = Some(Type::Text);
    const CHECK: Option<Check> = Some(|text| text.parse::<T>().map(drop));
    type Item<'a> = Cow<'a, T>;

    #[inline]
    fn reader<'a>(arg: &'a Operand, memo: &'a Memo) -> impl Fn(usize) -> Result<Cow<'a, T>> {
        let texts = arg.array.as_string::<i32>();
        let constant = arg.is_constant.then(|| {
            let parsed = memo.get_or_init(|| Box::new(texts.value(0).parse::<T>()));
            parsed.downcast_ref::<Result<T>>().expect("a call has one parsed argument")
        });
        move |row| match constant {
            Some(parsed) => parsed.as_ref().map(Cow::Borrowed).map_err(Error::clone),
            None => texts.value(row).parse().map(Cow::Owned),
        }
    }
}

/// A text parameter that is one of a few words, such as flags. Unlike a [`Parsed`] it is not cached, because it is
/// cheap to parse for each row.
pub(crate) struct Word<T>(PhantomData<T>);

impl<T: FromStr<Err = Error>> Param for Word<T> {
    const TYPE: Option<Type> = Some(Type::Text);
    const CHECK: Option<Check> = Some(|text| text.parse::<T>().map(drop));
    type Item<'a> = T;

    #[inline]
    fn reader<'a>(arg: &'a Operand, memo: &'a Memo) -> impl Fn(usize) -> Result<T> {
        let read = Text::reader(arg, memo);
        move |row| read(row)?.parse()
    }
}
