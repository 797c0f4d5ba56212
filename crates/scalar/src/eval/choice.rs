//! The forms in which one argument decides a row, so that the others' errors may not count.

use arrow::array::{Array, AsArray, BooleanArray, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{and_kleene, interleave, nullif, or_kleene};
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

/// A failed argument is NULL, so a row that is known in the end was decided by another.
fn connective(mut args: Vec<Operand>, len: usize, decisive: bool) -> Operand {
    let combine = if decisive { or_kleene } else { and_kleene };
    let result = args
        .iter()
        .map(|arg| arg.expanded(len).as_boolean().clone())
        .reduce(|a, b| combine(&a, &b).expect("both have a value for each row"))
        .unwrap_or_else(|| vec![!decisive; len].into());
    args.iter_mut().for_each(|arg| arg.failures.retain(|failure| result.is_null(failure.row)));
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
        arg.failures.retain(|failure| taken[failure.row] == branch || is_condition && branch < taken[failure.row]);
    }
    result.inherit(args)
}

pub(super) fn coalesce(mut args: Vec<Operand>, len: usize) -> Operand {
    let taken = first_true(args[..args.len() - 1].iter().map(|arg| is_present(arg, len)), len);
    let result = choose(&args.iter().collect::<Vec<_>>(), &taken);
    for (position, arg) in args.iter_mut().enumerate() {
        arg.failures.retain(|failure| position <= taken[failure.row]);
    }
    result.inherit(args)
}

pub(super) fn greatest(args: Vec<Operand>, len: usize) -> Operand {
    extreme(Comparison::Gt, args, len)
}

pub(super) fn least(args: Vec<Operand>, len: usize) -> Operand {
    extreme(Comparison::Lt, args, len)
}

/// Ignores NULLs.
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
fn first_true(
    conditions: impl DoubleEndedIterator<Item = BooleanBuffer> + ExactSizeIterator,
    len: usize,
) -> Vec<usize> {
    let mut first = vec![conditions.len(); len];
    for (position, condition) in conditions.enumerate().rev() {
        condition.set_indices().for_each(|row| first[row] = position);
    }
    first
}

fn choose(options: &[&Operand], taken: &[usize]) -> Operand {
    let arrays: Vec<_> = options.iter().map(|option| option.array.as_ref()).collect();
    let masks: Vec<_> = options.iter().map(|option| option.mask()).collect();
    let positions: Vec<_> = taken.iter().enumerate().map(|(row, &option)| (option, row & masks[option])).collect();
    match interleave(&arrays, &positions) {
        Ok(array) => Operand::new(array, options[0].ty),
        Err(error) => {
            let error = Code::LimitExceeded.error(error.to_string());
            let failures = (0..taken.len()).map(|row| RowFailure { row, error: error.clone() }).collect();
            Operand { failures, ..Operand::new(new_null_array(arrays[0].data_type(), taken.len()), options[0].ty) }
        }
    }
}
