//! Evaluates expressions a column at a time.
//!
//! Every subexpression is computed for all rows, and yields its errors as a sparse list beside its values. A row that
//! failed is NULL in the values. A call inherits its arguments' errors, except that `CASE`, `COALESCE`, `AND` and `OR`
//! drop those of rows that did not need the argument.

mod bulk;
pub(crate) mod cast;
pub(crate) mod caught;
mod check;
mod choice;
mod compare;
mod fold;
pub(crate) mod kernel;
mod magnitude;
pub(crate) mod output;

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Datum, UInt32Array};
use arrow::compute::{nullif, take};
use arrow::datatypes::Int64Type;
use freshet_plan::{Expr, ExprKind, Function, Type, Value};
use freshet_rows::{Codec, array_of, value_at};

use self::bulk::{Guard, Room};
pub use self::check::check_constants;
use self::compare::Constants;
pub use self::fold::{can_fail, fold, is_tame};
use self::kernel::{Call, Kernel, Memo};
pub use self::magnitude::whole_digits;
use crate::site::FailedCall;
use crate::{Error, Result, Site, builtins};

/// A row for which an expression failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowFailure {
    pub row: usize,
    pub error: Error,
}

/// An expression that is ready to be evaluated, by any number of threads.
#[derive(Clone)]
pub struct Program(Arc<(Node, Expr)>);

impl Program {
    /// Prepares an expression for evaluation. The expression must be well typed.
    pub fn compile(expr: &Expr) -> Self {
        Self::compile_remapped(expr, &|column| column)
    }

    /// Like [`Program::compile`], for batches that have the expression's columns at other positions. `position` maps
    /// each column to its place in those batches. Errors still refer to the expression as it was given.
    pub fn compile_remapped(expr: &Expr, position: &impl Fn(usize) -> usize) -> Self {
        let expr = fold(expr.clone());
        Self(Arc::new((Node::new(&expr.remap(position)), expr)))
    }

    /// Evaluates the expression for `len` rows. Returns the values, and the rows that failed, in order. A row that
    /// failed has the value NULL.
    pub fn evaluate(&self, columns: &[ArrayRef], len: usize) -> (ArrayRef, Vec<RowFailure>) {
        let (node, expr) = &*self.0;
        let result = node.evaluate_in_pieces(expr, columns, len);
        (result.expanded(len), result.failures)
    }
}

/// The value of an expression that reads no column.
pub fn constant(expr: &Expr) -> Result<Value> {
    let mut result = Node::new(expr).evaluate_in_pieces(expr, &[], 1);
    let value = result.failures.pop().map_or_else(|| Ok(value_at(&result.array, 0)), |failure| Err(failure.error));
    crate::builtins::note_constant(expr, &value);
    value
}

struct Node {
    step: Step,
    args: Vec<Node>,
    ty: Type,
    guard: Guard,
    /// The expression that this node was compiled from, for error messages. It is copied only once a row has failed
    /// here.
    source: OnceLock<Arc<Expr>>,
}

enum Step {
    Column(usize),
    Literal(ArrayRef),
    /// A function that returns NULL wherever an argument is NULL.
    Strict(Kernel, Memo),
    InConstants(Constants),
    Special(fn(Vec<Operand>, usize) -> Operand),
    Compare(freshet_plan::Comparison),
    HasBits(i64),
}

impl Node {
    fn new(expr: &Expr) -> Self {
        let (step, args) = match &expr.kind {
            ExprKind::Column(index) => (Step::Column(*index), &[][..]),
            ExprKind::Literal(value) => (Step::Literal(array_of(expr.ty, [value])), &[][..]),
            ExprKind::Call(Function::In, args) if let Some(constants) = Constants::new(&args[1..]) => {
                (Step::InConstants(constants), &args[..1])
            }
            ExprKind::Call(function, args) => (Step::call(function, args), &args[..]),
        };
        Self {
            step,
            args: args.iter().map(Self::new).collect(),
            ty: expr.ty,
            guard: Guard::of(expr),
            source: OnceLock::new(),
        }
    }

    /// Evaluates the node and its arguments. Returns `None` if that produces more text than `room` allows. `expr` is
    /// the expression that the node was compiled from.
    fn evaluate(&self, expr: &Expr, columns: &[ArrayRef], len: usize, room: &mut Room) -> Option<Operand> {
        let args = self.arguments(expr).map(|(arg, source)| arg.evaluate(source, columns, len, room));
        let args: Vec<_> = args.collect::<Option<_>>()?;
        let result = self.apply(expr, args, columns, len);
        (matches!(self.step, Step::Column(_)) || room.take(&result, len)).then_some(result)
    }

    /// Each argument's node, with what it was compiled from.
    fn arguments<'a>(&'a self, expr: &'a Expr) -> impl Iterator<Item = (&'a Node, &'a Expr)> {
        self.args.iter().zip(if let ExprKind::Call(_, sources) = &expr.kind { &sources[..] } else { &[] })
    }

    /// Evaluates this node alone, given the values of its arguments.
    fn apply(&self, expr: &Expr, args: Vec<Operand>, columns: &[ArrayRef], len: usize) -> Operand {
        freshet_limits::interruption_point();
        match &self.step {
            Step::Column(index) => Operand::new(columns[*index].clone(), self.ty),
            Step::Literal(array) => Operand { is_constant: true, ..Operand::new(array.clone(), self.ty) },
            Step::Strict(kernel, memo) => {
                let mut result =
                    kernel(&Call { args: &args, ty: self.ty, len, memo, piece_bytes_max: bulk::PIECE_BYTES_MAX });
                freshet_limits::note_computed(len);
                if !result.failures.is_empty() {
                    self.set_sites(expr, &args, &mut result.failures);
                }
                result.inherit(args)
            }
            Step::InConstants(constants) => Operand::boolean(constants.contain(&args[0].expanded(len))).inherit(args),
            Step::Compare(comparison) => {
                Operand::boolean(compare::compare(*comparison, &args[0], &args[1], len)).inherit(args)
            }
            Step::HasBits(bits) => {
                let words = args[0].expanded(len);
                Operand::boolean(BooleanArray::from_unary(words.as_primitive::<Int64Type>(), |word| word & bits != 0))
            }
            Step::Special(evaluate) => evaluate(args, len),
        }
    }

    /// Records this call as the place where these failures happened.
    #[cold]
    fn set_sites(&self, expr: &Expr, args: &[Operand], failures: &mut [RowFailure]) {
        let expression = self.source.get_or_init(|| Arc::new(expr.clone())).clone();
        let arguments = args.iter().filter(|arg| !arg.is_constant).map(|arg| (arg.array.clone(), arg.ty)).collect();
        let call = Arc::new(FailedCall { expression, arguments, printed: None });
        for failure in failures {
            failure.error.site = Site::new(call.clone(), failure.row);
        }
    }
}

impl Step {
    fn call(function: &Function, args: &[Expr]) -> Self {
        Self::Special(match function {
            Function::And => choice::all,
            Function::Or => choice::any,
            Function::Not => compare::not,
            Function::IsNull => compare::is_null,
            Function::IsNotDistinctFrom => compare::is_not_distinct,
            Function::In => compare::is_in,
            Function::OrNull => |mut args, _| Operand { failures: Vec::new(), ..args.remove(0) },
            Function::Catch => caught::catch,
            Function::Raise => caught::raise,
            Function::Case => choice::case,
            Function::Coalesce => choice::coalesce,
            Function::Named(name) if name == "greatest" => choice::greatest,
            Function::Named(name) if name == "least" => choice::least,
            Function::Named(name) if name == "nullif" => choice::null_if,
            Function::Named(name) if name == "array" => make_array,
            Function::Named(name) if name == "array_cat or either" => concatenate_arrays,
            Function::Compare(comparison) => return Self::Compare(*comparison),
            Function::Concerns(bits) => return Self::HasBits(*bits),
            Function::Cast => return Self::Strict(cast::cast, Memo::new()),
            _ => {
                let builtin = builtins::find(function, args).unwrap_or_else(|| panic!("no {function:?} of {args:?}"));
                return Self::Strict(builtin.kernel, Memo::new());
            }
        })
    }
}

/// `ARRAY[..]`, which keeps the arguments that are NULL. An array is encoded as the row of its items would be.
fn make_array(args: Vec<Operand>, len: usize) -> Operand {
    let ty = args[0].ty.array().expect("an array can hold them");
    if args.iter().map(|arg| arg.text_bytes()).sum::<usize>() > bulk::TEXT_BYTES_MAX {
        return Operand::overflowed(ty, len);
    }
    let columns: Vec<_> = args.iter().map(|arg| arg.expanded(len)).collect();
    let rows = Codec::rows(&vec![args[0].ty; args.len()]).encode(&columns, len);
    Operand::new(Arc::new(BinaryArray::from_iter_values(rows.iter())), ty).inherit(args)
}

/// A NULL counts as an empty array, unless both are NULL.
fn concatenate_arrays(args: Vec<Operand>, len: usize) -> Operand {
    let columns: Vec<_> = args.iter().map(|arg| arg.expanded(len)).collect();
    let [left, right] = [0, 1].map(|at| arrow::array::AsArray::as_binary::<i32>(&columns[at]));
    if left.iter().chain(right).flatten().map(<[u8]>::len).sum::<usize>() > bulk::TEXT_BYTES_MAX {
        return Operand::overflowed(args[0].ty, len);
    }
    let both = left.iter().zip(right).map(|(a, b)| a.or(b).map(|_| [a, b].map(Option::unwrap_or_default).concat()));
    Operand::new(Arc::new(BinaryArray::from_iter(both)), args[0].ty).inherit(args)
}

/// The values of a subexpression for a batch, and the rows for which it failed.
pub(crate) struct Operand {
    array: ArrayRef,
    ty: Type,
    /// Whether the array has a single value that stands for every row. Only literals are represented in this way.
    is_constant: bool,
    /// The failures, sorted by row, with at most one for each row.
    failures: Vec<RowFailure>,
}

impl Operand {
    fn new(array: ArrayRef, ty: Type) -> Self {
        Self { array, ty, is_constant: false, failures: Vec::new() }
    }

    fn boolean(array: BooleanArray) -> Self {
        Self::new(Arc::new(array), Type::Bool)
    }

    /// A mask for turning a row number into a position in the array without a branch: `row & mask` is 0 for a constant,
    /// and `row` otherwise.
    fn mask(&self) -> usize {
        if self.is_constant { 0 } else { usize::MAX }
    }

    /// The array with one value for each row, in which a constant is repeated.
    fn expanded(&self, len: usize) -> ArrayRef {
        if self.is_constant && len != 1 {
            freshet_limits::before_allocating(self.text_bytes().saturating_mul(len));
            take(&self.array, &UInt32Array::from(vec![0; len]), None).expect("a batch of a literal fits an array")
        } else {
            self.array.clone()
        }
    }

    /// Adds the arguments' failures to this result, and makes those rows NULL. If a row has several errors, the first
    /// argument's wins, and the call's own comes last.
    fn inherit(mut self, args: Vec<Operand>) -> Self {
        if args.iter().all(|arg| arg.failures.is_empty()) {
            return self;
        }
        self.failures = args.into_iter().flat_map(|arg| arg.failures).chain(self.failures).collect();
        self.failures.sort_by_key(|failure| failure.row);
        self.failures.dedup_by_key(|failure| failure.row);
        let mut failed = vec![false; self.array.len()];
        for failure in &self.failures {
            failed[failure.row] = true;
        }
        self.array = nullif(&self.array, &failed.into()).expect("both have a value for each row");
        self
    }
}

impl Datum for Operand {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.is_constant)
    }
}
