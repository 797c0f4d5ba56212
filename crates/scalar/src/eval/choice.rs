//! `AND`, `OR`, `CASE`, `COALESCE` and similar forms. Where one argument decides a row's result, the errors of the
//! arguments that the row did not need are discarded.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{and_kleene, concat, interleave, nullif, or_kleene, take};
use arrow::datatypes::*;
use freshet_plan::Comparison;

use super::compare::compare;
use super::{Operand, RowFailure};
use crate::Code;

pub(super) fn all(args: Vec<Operand>, len: usize) -> Operand {
    connective(args, len, false)
}

pub(super) fn any(args: Vec<Operand>, len: usize) -> Operand {
    connective(args, len, true)
}

/// Evaluates `OR` if `decisive` is true, and `AND` otherwise. An argument that failed counts as NULL. So if a row's
/// result is not NULL, another argument decided it, and the failure is discarded.
fn connective(mut args: Vec<Operand>, len: usize, decisive: bool) -> Operand {
    let combine = if decisive { or_kleene } else { and_kleene };
    let result = args
        .iter()
        .map(|arg| arg.expanded(len).as_boolean().clone())
        .reduce(|a, b| combine(&a, &b).expect("both have a value for each row"))
        .unwrap_or_else(|| vec![!decisive; len].into());
    for arg in &mut args {
        arg.failures.retain(|failure| result.is_null(failure.row));
    }
    Operand::boolean(result).inherit(args)
}

pub(super) fn case(mut args: Vec<Operand>, len: usize) -> Operand {
    let (branches, _) = args.as_chunks::<2>();
    let conditions = branches.iter().map(|[condition, _]| is_true(condition.expanded(len).as_boolean()));
    let taken = first_true(conditions, len);
    let results: Vec<_> = branches.iter().map(|[_, result]| result).chain(args.last()).collect();
    let result = choose(&results, &taken);
    let last = args.len() - 1;
    for (position, arg) in args.iter_mut().enumerate() {
        let (branch, is_condition) = (position / 2, position % 2 == 0 && position != last);
        let taken = |failure: &RowFailure| taken[failure.row] as usize;
        arg.failures.retain(|failure| taken(failure) == branch || is_condition && branch < taken(failure));
    }
    result.inherit(args)
}

pub(super) fn coalesce(mut args: Vec<Operand>, len: usize) -> Operand {
    let taken = first_true(args[..args.len() - 1].iter().map(|arg| is_present(arg, len)), len);
    let result = choose(&args.iter().collect::<Vec<_>>(), &taken);
    for (position, arg) in args.iter_mut().enumerate() {
        arg.failures.retain(|failure| position <= taken[failure.row] as usize);
    }
    result.inherit(args)
}

pub(super) fn greatest(args: Vec<Operand>, len: usize) -> Operand {
    extreme(Comparison::Gt, args, len)
}

pub(super) fn least(args: Vec<Operand>, len: usize) -> Operand {
    extreme(Comparison::Lt, args, len)
}

/// Evaluates `greatest` or `least`, which ignore NULL arguments.
fn extreme(beats: Comparison, args: Vec<Operand>, len: usize) -> Operand {
    let first = Operand::new(args[0].expanded(len), args[0].ty);
    let best = args[1..].iter().fold(first, |best, next| {
        let replaces = &is_true(&compare(beats, next, &best, len)) | &!&is_present(&best, len);
        choose(&[next, &best], &first_true([replaces].into_iter(), len))
    });
    best.inherit(args)
}

pub(super) fn null_if(args: Vec<Operand>, len: usize) -> Operand {
    let equal = compare(Comparison::Eq, &args[0], &args[1], len);
    let array = nullif(&args[0].expanded(len), &equal).expect("both have a value for each row");
    Operand::new(array, args[0].ty).inherit(args)
}

fn is_true(condition: &BooleanArray) -> BooleanBuffer {
    condition.nulls().map_or_else(|| condition.values().clone(), |nulls| condition.values() & nulls.inner())
}

fn is_present(arg: &Operand, len: usize) -> BooleanBuffer {
    arg.expanded(len).nulls().map_or_else(|| BooleanBuffer::new_set(len), |nulls| nulls.inner().clone())
}

/// For each row, the position of the first condition that holds, or the number of conditions if none does.
fn first_true(conditions: impl DoubleEndedIterator<Item = BooleanBuffer> + ExactSizeIterator, len: usize) -> Vec<u32> {
    const BITS: [u32; 32] = {
        let (mut bits, mut bit) = ([0; 32], 0);
        while bit < 32 {
            bits[bit] = 1 << bit;
            bit += 1;
        }
        bits
    };
    let mut first = vec![conditions.len() as u32; len];
    for (position, condition) in conditions.enumerate().rev() {
        let words = condition.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> 32) as u32]);
        // In this form it is compiled to vector instructions.
        for (first, word) in first.chunks_mut(32).zip(words) {
            for (first, bit) in first.iter_mut().zip(BITS) {
                *first = if word & bit != 0 { position as u32 } else { *first };
            }
        }
    }
    first
}

fn choose(options: &[&Operand], taken: &[u32]) -> Operand {
    let numbers = match options[0].array.data_type() {
        DataType::Int32 => choose_numbers::<Int32Type>,
        DataType::Int64 => choose_numbers::<Int64Type>,
        DataType::Float64 => choose_numbers::<Float64Type>,
        DataType::Decimal128(..) => choose_numbers::<Decimal128Type>,
        DataType::Timestamp(..) => choose_numbers::<TimestampMicrosecondType>,
        _ => return choose_any(options, taken),
    };
    Operand::new(numbers(options, taken), options[0].ty)
}

/// It spares the lists of positions that Arrow's kernels want.
fn choose_numbers<T: ArrowPrimitiveType>(options: &[&Operand], taken: &[u32]) -> ArrayRef {
    let numbers = Vec::from_iter(options.iter().map(|it| (&it.array.as_primitive::<T>().values()[..], it.mask())));
    let number = |(row, option): (usize, &u32)| {
        let (numbers, mask) = numbers[*option as usize];
        numbers[row & mask]
    };
    let nulls = options.iter().any(|option| option.array.null_count() > 0).then(|| {
        let nulls = Vec::from_iter(options.iter().map(|option| (option.array.nulls(), option.mask())));
        NullBuffer::new(BooleanBuffer::collect_bool(taken.len(), |row| {
            let (nulls, mask) = nulls[taken[row] as usize];
            nulls.is_none_or(|nulls| nulls.is_valid(row & mask))
        }))
    });
    let chosen = PrimitiveArray::<T>::new(Vec::from_iter(taken.iter().enumerate().map(number)).into(), nulls);
    Arc::new(chosen.with_data_type(options[0].array.data_type().clone()))
}

fn choose_any(options: &[&Operand], taken: &[u32]) -> Operand {
    let arrays: Vec<_> = options.iter().map(|option| option.array.as_ref()).collect();
    let masks: Vec<_> = options.iter().map(|option| option.mask()).collect();
    let chosen = if options.iter().all(|option| option.is_constant) {
        concat(&arrays).and_then(|constants| take(&constants, &UInt32Array::from(taken.to_vec()), None))
    } else {
        let position = |(row, option): (usize, &u32)| (*option as usize, row & masks[*option as usize]);
        interleave(&arrays, &taken.iter().enumerate().map(position).collect::<Vec<_>>())
    };
    match chosen {
        Ok(array) => Operand::new(array, options[0].ty),
        Err(error) => {
            let error = Code::LimitExceeded.error(error.to_string());
            let failures = (0..taken.len()).map(|row| RowFailure { row, error: error.clone() }).collect();
            Operand { failures, ..Operand::new(new_null_array(arrays[0].data_type(), taken.len()), options[0].ty) }
        }
    }
}
