//! Comparisons and tests, none of which can fail.
//!
//! Arrow's kernels order most types as PostgreSQL does. The others are normalized first: floats, whose two zeros are
//! equal and whose NaN is greater than everything else; intervals, which compare by their total length; and `jsonb`, a
//! plain `numeric` and arrays, which compare by their canonical bytes.

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Datum, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::{boolean, cmp};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    IntervalMonthDayNanoType,
};
use arrow::error::ArrowError;
use foldhash::HashSet;
use freshet_plan::{Comparison, Expr, ExprKind, Type, Value};
use freshet_rows::array::canonical_bytes;

use super::Operand;
use crate::Interval;

type Kernel = fn(&dyn Datum, &dyn Datum) -> Result<BooleanArray, ArrowError>;

pub(super) fn compare(comparison: Comparison, left: &Operand, right: &Operand, len: usize) -> BooleanArray {
    let kernel = match comparison {
        Comparison::Eq => cmp::eq,
        Comparison::NotEq => cmp::neq,
        Comparison::Lt => cmp::lt,
        Comparison::LtEq => cmp::lt_eq,
        Comparison::Gt => cmp::gt,
        Comparison::GtEq => cmp::gt_eq,
    };
    apply(kernel, left, right, len)
}

fn apply(kernel: Kernel, left: &Operand, right: &Operand, len: usize) -> BooleanArray {
    let (left, right) = (in_arrow_order(left), in_arrow_order(right));
    let result =
        if left.is_constant && right.is_constant { kernel(&left.expanded(len), &right) } else { kernel(&left, &right) };
    result.unwrap_or_else(|error| panic!("{:?} and {:?} do not compare: {error}", left.ty, right.ty))
}

fn in_arrow_order(operand: &Operand) -> Operand {
    fn map<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
        array: &ArrayRef,
        f: impl Fn(From::Native) -> To::Native,
    ) -> ArrayRef {
        std::sync::Arc::new(array.as_primitive::<From>().unary::<_, To>(f))
    }
    // Adding zero makes a negative zero positive.
    let array = match operand.ty {
        Type::Float4 => {
            map::<Float32Type, Float32Type>(&operand.array, |x| if x.is_nan() { f32::NAN } else { x + 0.0 })
        }
        Type::Float8 => {
            map::<Float64Type, Float64Type>(&operand.array, |x| if x.is_nan() { f64::NAN } else { x + 0.0 })
        }
        Type::Interval => map::<IntervalMonthDayNanoType, Decimal128Type>(&operand.array, |x| Interval::from(x).span()),
        ty @ (Type::Jsonb | Type::VarNumeric | Type::Array(_)) if !ty.has_one_form() => {
            let values = operand.array.as_binary::<i32>().iter().map(|bytes| Some(canonical_bytes(ty, bytes?)));
            std::sync::Arc::new(BinaryArray::from_iter(values))
        }
        _ => operand.array.clone(),
    };
    Operand { is_constant: operand.is_constant, ..Operand::new(array, operand.ty) }
}

pub(super) fn is_not_distinct(args: Vec<Operand>, len: usize) -> Operand {
    Operand::boolean(apply(cmp::not_distinct, &args[0], &args[1], len)).inherit(args)
}

pub(super) fn not(args: Vec<Operand>, len: usize) -> Operand {
    Operand::boolean(boolean::not(args[0].expanded(len).as_boolean()).expect("it can't fail")).inherit(args)
}

pub(super) fn is_null(args: Vec<Operand>, len: usize) -> Operand {
    Operand::boolean(boolean::is_null(&args[0].expanded(len)).expect("it can't fail")).inherit(args)
}

pub(super) fn is_in(args: Vec<Operand>, len: usize) -> Operand {
    let matches = args[1..].iter().map(|item| Operand::boolean(compare(Comparison::Eq, &args[0], item, len)));
    super::choice::any(matches.collect(), len).inherit(args)
}

/// An `IN` list of literals, in a form that takes one lookup a row.
pub(super) struct Constants {
    members: Members,
    has_null: bool,
}

enum Members {
    /// A table of whether each integer from `least` on is a member. Its last entry is false, and is used for every
    /// value outside the range.
    Dense {
        least: i64,
        present: Vec<bool>,
    },
    Integers(HashSet<i64>),
    Texts(HashSet<String>),
}

/// The widest range of integers for which a table is used. It is small enough to stay in the L1 cache.
const DENSE_RANGE_MAX: u64 = 4096;

/// The fewest texts for which a hash set is used. Fewer are quicker to compare one by one.
const HASHED_TEXTS_MIN: usize = 4;

impl Constants {
    /// Returns `None` unless the list has only integer or text literals, and enough of them for a lookup to pay.
    pub fn new(list: &[Expr]) -> Option<Self> {
        let (mut integers, mut texts, mut has_null) = (HashSet::default(), HashSet::default(), false);
        for item in list {
            match (&item.kind, item.ty) {
                (ExprKind::Literal(Value::Int(value)), Type::Int2 | Type::Int4 | Type::Int8) => {
                    _ = integers.insert(*value)
                }
                (ExprKind::Literal(Value::Text(text)), _) => _ = texts.insert(text.clone()),
                (ExprKind::Literal(Value::Null), _) => has_null = true,
                _ => return None,
            }
        }
        let members = match integers.iter().min().zip(integers.iter().max()) {
            Some((&least, &greatest)) if greatest.abs_diff(least) < DENSE_RANGE_MAX => {
                let present = (least..=greatest).map(|value| integers.contains(&value)).chain([false]).collect();
                Members::Dense { least, present }
            }
            Some(_) => Members::Integers(integers),
            None if texts.len() < HASHED_TEXTS_MIN => return None,
            None => Members::Texts(texts),
        };
        Some(Self { members, has_null })
    }

    pub fn contain(&self, array: &ArrayRef) -> BooleanArray {
        let found = match &self.members {
            Members::Dense { least, present } => {
                test_integers(array, |value| present[(value.wrapping_sub(*least) as usize).min(present.len() - 1)])
            }
            Members::Integers(integers) => test_integers(array, |value| integers.contains(&value)),
            Members::Texts(texts) => {
                let array = array.as_string::<i32>();
                BooleanBuffer::collect_bool(array.len(), |row| texts.contains(array.value(row)))
            }
        };
        // With a NULL in the list, what is not found is unknown.
        let known = self.has_null.then(|| NullBuffer::new(found.clone()));
        BooleanArray::new(found, NullBuffer::union(array.nulls(), known.as_ref()))
    }
}

fn test_integers(array: &ArrayRef, test: impl Fn(i64) -> bool) -> BooleanBuffer {
    fn each<T: ArrowPrimitiveType<Native: Into<i64>>>(
        array: &PrimitiveArray<T>,
        test: impl Fn(i64) -> bool,
    ) -> BooleanBuffer {
        BooleanArray::from_unary(array, |value| test(value.into())).into_parts().0
    }
    match array.data_type() {
        DataType::Int16 => each(array.as_primitive::<Int16Type>(), test),
        DataType::Int32 => each(array.as_primitive::<Int32Type>(), test),
        _ => each(array.as_primitive::<Int64Type>(), test),
    }
}
