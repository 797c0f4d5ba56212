//! Limits how much text an expression produces, which can be a million times the size of its input.
//!
//! If a batch produces too much, it is split in halves and evaluated again, down to single rows. So whether a row fails
//! depends only on that row. The one exception is that the final results of a batch must fit in one column together:
//! see [`Error::OF_BATCH`].
//!
//! Evaluating a batch computes every branch of a `CASE` for all rows. If a single row produces too much text in that
//! way, it is evaluated once more with short-circuiting, so that it fails only for text that it really needs.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, GenericByteBuilder, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::{BinaryType, ByteArrayType, Utf8Type};
use freshet_plan::{Expr, ExprKind, Function, Type, held_as_bytes};
use freshet_rows::data_type;

use super::{Node, Operand, RowFailure, Step};
use crate::{Code, Error};

/// The most bytes of text that all steps of one evaluation may produce. It is twice the size of the largest batch that
/// a client can send.
pub(super) const TEXT_BYTES_MAX: usize = 128 << 20;
/// The same for several rows together, which can as well be evaluated apart. It must fit beside the smallest worker's state.
pub(super) const PIECE_BYTES_MAX: usize = 32 << 20;
/// The most bytes that the results for one batch may take. Arrow's 32-bit offsets would overflow at 2 GiB.
const RESULT_BYTES_MAX: usize = 256 << 20;

pub(super) fn too_much_text() -> Error {
    Code::LimitExceeded.error("an expression makes too much text")
}

/// The number of bytes that an evaluation may still produce.
#[derive(Clone)]
pub(super) struct Room(usize);

/// How a call can ignore the errors of arguments that a row does not need.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Guard {
    /// No error is ignored: the call fails if any argument does.
    None,
    Case,
    Coalesce,
    /// The error of any argument may be ignored, as in `AND`, `OR` and `TRY`.
    Any,
}

impl Guard {
    pub fn of(expr: &Expr) -> Self {
        match expr.kind {
            ExprKind::Call(Function::Case, _) => Self::Case,
            ExprKind::Call(Function::Coalesce, _) => Self::Coalesce,
            ExprKind::Call(Function::And | Function::Or | Function::OrNull | Function::Catch, _) => Self::Any,
            _ => Self::None,
        }
    }

    /// When a single row is evaluated: whether it needs the next argument, given the values of the earlier ones.
    fn needs_next(self, earlier: &[Operand]) -> bool {
        let is_present = |arg: &Operand| arg.array.is_valid(0);
        let holds = |condition: &Operand| is_present(condition) && condition.array.as_boolean().value(0);
        match self {
            Self::Any => true,
            _ if earlier.iter().any(|arg| !arg.failures.is_empty()) => false,
            Self::None => true,
            Self::Coalesce => !earlier.iter().any(is_present),
            Self::Case => match earlier.as_chunks::<2>() {
                (_, [condition]) => holds(condition),
                (branches, _) => !branches.iter().any(|[condition, _]| holds(condition)),
            },
        }
    }
}

impl Room {
    fn for_rows(rows: usize) -> Room {
        Room(if rows > 1 { PIECE_BYTES_MAX } else { TEXT_BYTES_MAX })
    }

    /// Charges a step's result, and returns whether it fits. A constant is charged once for each row, since the next
    /// step may copy it to all of them.
    pub fn take(&mut self, result: &Operand, len: usize) -> bool {
        let bytes = result.text_bytes().saturating_mul(if result.is_constant { len } else { 1 });
        let left = self.0.checked_sub(bytes).filter(|_| !result.has_overflowed());
        self.0 = left.unwrap_or(0);
        left.is_some()
    }
}

impl Operand {
    /// An operand in which every row has failed for producing too much text.
    pub(super) fn overflowed(ty: Type, len: usize) -> Operand {
        Self::failed(ty, len, &too_much_text())
    }

    fn failed(ty: Type, len: usize, error: &Error) -> Operand {
        let failures = (0..len).map(|row| RowFailure { row, error: error.clone() }).collect();
        Operand { failures, ..Operand::new(new_null_array(&data_type(ty), len), ty) }
    }

    fn has_overflowed(&self) -> bool {
        self.failures.iter().any(|failure| failure.error == too_much_text())
    }

    pub(super) fn text_bytes(&self) -> usize {
        let offsets = match self.ty {
            Type::Text => self.array.as_string::<i32>().offsets(),
            held_as_bytes!() => self.array.as_binary::<i32>().offsets(),
            _ => return 0,
        };
        (offsets[offsets.len() - 1] - offsets[0]) as usize
    }
}

impl Node {
    pub(super) fn evaluate_in_pieces(&self, expr: &Expr, columns: &[ArrayRef], len: usize) -> Operand {
        self.evaluate(expr, columns, len, &mut Room::for_rows(len))
            .unwrap_or_else(|| self.piece_by_piece(expr, columns, len))
    }

    /// Evaluates a single row, and only the arguments that it needs. If there is too much text, the step that produced
    /// it fails.
    fn evaluate_lazily(&self, expr: &Expr, columns: &[ArrayRef], room: &mut Room) -> Operand {
        let mut args = Vec::with_capacity(self.args.len());
        for (arg, source) in self.arguments(expr) {
            args.push(if !self.guard.needs_next(&args) {
                Operand::new(new_null_array(&data_type(arg.ty), 1), arg.ty)
            } else if self.guard == Guard::Any {
                // Give each operand its own copy of the budget. Their order is arbitrary, so one operand's text must
                // not make another fail.
                arg.evaluate_lazily(source, columns, &mut room.clone())
            } else {
                arg.evaluate_lazily(source, columns, room)
            });
        }
        let result = self.apply(expr, args, columns, 1);
        if matches!(self.step, Step::Column(_)) || room.take(&result, 1) {
            result
        } else {
            Operand::overflowed(self.ty, 1)
        }
    }

    /// Evaluates a batch that produces too much text at once. The size of a piece is halved until a piece fits, and
    /// stays that small afterwards.
    fn piece_by_piece(&self, expr: &Expr, columns: &[ArrayRef], len: usize) -> Operand {
        let (mut arrays, mut failures, mut bytes) = (Vec::new(), Vec::new(), 0);
        let (mut start, mut rows) = (0, len.div_ceil(2));
        while start < len {
            rows = rows.min(len - start);
            let slices: Vec<_> = columns.iter().map(|column| column.slice(start, rows)).collect();
            let piece = match self.evaluate(expr, &slices, rows, &mut Room::for_rows(rows)) {
                Some(piece) => Operand { array: piece.expanded(rows), is_constant: false, ..piece },
                None if rows == 1 => {
                    Operand { is_constant: false, ..self.evaluate_lazily(expr, &slices, &mut Room(TEXT_BYTES_MAX)) }
                }
                None => {
                    rows = rows.div_ceil(2);
                    continue;
                }
            };
            bytes += piece.text_bytes();
            if bytes > RESULT_BYTES_MAX {
                return Operand::failed(self.ty, len, &Error::OF_BATCH);
            }
            failures.extend(piece.failures.into_iter().map(|it| RowFailure { row: start + it.row, ..it }));
            arrays.push(piece.array);
            start += rows;
        }
        let array = match self.ty {
            Type::Text => concat_strings::<Utf8Type>(arrays),
            held_as_bytes!() => concat_strings::<BinaryType>(arrays),
            _ => concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>()).expect("they fit one array"),
        };
        Operand { failures, ..Operand::new(array, self.ty) }
    }
}

/// Frees each piece once it is copied, so that the strings are never all held twice.
fn concat_strings<T: ByteArrayType>(pieces: Vec<ArrayRef>) -> ArrayRef {
    let mut whole = GenericByteBuilder::<T>::new();
    for piece in pieces {
        whole.append_array(piece.as_bytes()).expect("they fit one array");
    }
    Arc::new(whole.finish())
}
