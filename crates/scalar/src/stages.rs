//! Splits an aggregate into two phases. The first aggregates by finer groups, and the second combines those partial
//! results.

use freshet_plan::{AggregateCall, AggregateFunction, Expr, Function, Type, Value};

use crate::binary;
use crate::decimal::numeric;

const FIRST: usize = 0;
const SECOND: usize = 1;
/// Ten trillion numbers of so many digits have a sum that fits.
const SUMMED_DIGITS_MAX: u8 = 25;

/// Whether a result can be out of range for a number of rows that a cluster could ever see.
pub fn can_overflow(call: &AggregateCall) -> bool {
    use AggregateFunction::*;
    match (&call.function, call.arg.as_ref().map(|arg| arg.ty)) {
        (Sum | Avg, Some(Type::Int2 | Type::Int4 | Type::Int8)) => false,
        (Sum | Avg, Some(Type::Numeric { scale, .. })) => {
            let whole = call.arg.as_ref().and_then(crate::whole_digits).unwrap_or(u8::MAX - scale);
            whole + scale > SUMMED_DIGITS_MAX
        }
        (Sum | Avg, Some(Type::VarNumeric)) => call.arg.as_ref().and_then(crate::whole_digits).is_none(),
        (Final { .. }, _) => true,
        (function, _) => {
            matches!(function, Sum | Avg | VarPop | VarSamp | StddevPop | StddevSamp | CovarPop | StringAgg { .. })
        }
    }
}

/// The aggregate calls of both phases. Those of the second take the results of the first as their arguments.
pub struct Stages {
    /// The number of grouping columns in each phase. A phase's results follow its grouping columns.
    widths: [usize; 2],
    pub calls: [Vec<AggregateCall>; 2],
}

impl Stages {
    /// Starts without any calls. `widths` gives the number of grouping columns in each phase.
    pub fn new(widths: [usize; 2]) -> Self {
        Self { widths, calls: Default::default() }
    }

    /// Splits a call over the two phases. Returns an expression for its result over the second phase's output, or
    /// `None` if the call can't be split. A sum of floats is rounded in both phases.
    pub fn add(&mut self, call: &AggregateCall) -> Option<Expr> {
        self.add_filtered(call, Vec::new())
    }

    /// Like [`Stages::add`], but the second phase takes only the finer groups for which every condition in `filter` is
    /// true.
    pub fn add_filtered(&mut self, call: &AggregateCall, filter: Vec<Expr>) -> Option<Expr> {
        if matches!(call.function, AggregateFunction::OrNull(_)) {
            return self.add_exactly(call, filter);
        }
        self.combine(call, filter, |stages, function, ty| {
            Some(stages.call(FIRST, AggregateCall { function, ty, ..call.clone() }))
        })
    }

    /// Like [`Stages::add_filtered`], for a sum, an average or a variance. The first phase passes on its exact internal
    /// sums, so nothing is rounded and nothing can overflow before the final result.
    pub fn add_exactly(&mut self, call: &AggregateCall, filter: Vec<Expr>) -> Option<Expr> {
        use AggregateFunction::*;
        let summed = if let OrNull(function) = &call.function { function } else { &call.function };
        if call.distinct || !matches!(summed, Sum | Avg | VarPop | VarSamp | StddevPop | StddevSamp | CovarPop) {
            return None;
        }
        let (function, arg) = (Box::new(call.function.clone()), call.arg.as_ref()?.ty);
        let sums =
            self.call(FIRST, AggregateCall { function: Partial(function.clone()), ty: Type::Bytea, ..call.clone() });
        let (function, filter) = (Final { function, arg }, Expr::all(filter));
        Some(self.call(SECOND, AggregateCall { function, arg: Some(sums), distinct: false, filter, ty: call.ty }))
    }

    /// Like [`Stages::add_filtered`], for a call whose argument is the same for all rows of a finer group. `arg`
    /// computes it from the first phase's output, so that phase only has to count rows.
    pub fn add_late(&mut self, call: &AggregateCall, arg: Expr, mut filter: Vec<Expr>) -> Option<Expr> {
        let count = AggregateCall { function: AggregateFunction::Count, arg: None, ty: Type::Int8, ..call.clone() };
        let copies = self.call(FIRST, count);
        filter.push(binary(">", copies.clone(), bigint(0)).ok()?);
        self.combine(call, filter, |_, function, ty| match function {
            AggregateFunction::Sum if ty == Type::Float8 => None,
            AggregateFunction::Sum => {
                let product = binary("*", Expr::call(Function::Cast, vec![arg.clone()], ty), copies.clone());
                product.ok().filter(|product| product.ty == ty)
            }
            AggregateFunction::Count => {
                let is_null = Expr::call(Function::IsNull, vec![arg.clone()], Type::Bool);
                Some(Expr::call(Function::Case, vec![is_null, bigint(0), copies.clone()], Type::Int8))
            }
            _ => Some(arg.clone()),
        })
    }

    /// Has the first phase count the rows that pass a filter. Returns the condition that a finer group has any.
    pub fn has_rows(&mut self, filter: Option<Expr>) -> Expr {
        let count = AggregateCall { function: AggregateFunction::Count, arg: None, distinct: false, filter, ty: Type::Int8 };
        binary(">", self.call(FIRST, count), bigint(0)).expect("both are integers")
    }

    /// Adds the second phase's calls for `call`. `partial` must give a function's result for one finer group, in the
    /// type that it is asked for.
    fn combine(
        &mut self,
        call: &AggregateCall,
        filter: Vec<Expr>,
        mut partial: impl FnMut(&mut Self, AggregateFunction, Type) -> Option<Expr>,
    ) -> Option<Expr> {
        use AggregateFunction::*;
        let wide = match call.arg.as_ref().map(|arg| arg.ty) {
            Some(Type::Int2 | Type::Int4 | Type::Int8) => Some(numeric(0)),
            Some(Type::Numeric { scale, .. }) => Some(numeric(scale)),
            other => other.filter(|ty| matches!(ty, Type::Float8 | Type::VarNumeric)),
        };
        let mut both = |function: AggregateFunction, [first, second]: [Type; 2]| {
            let arg = Some(partial(self, function.clone(), first)?);
            let (function, filter) = (if function == Count { Sum } else { function }, Expr::all(filter.clone()));
            Some(self.call(SECOND, AggregateCall { function, arg, distinct: false, filter, ty: second }))
        };
        match call.function {
            _ if call.distinct => None,
            Min | Max | BoolAnd | BoolOr => both(call.function.clone(), [call.ty; 2]),
            Sum => both(Sum, [wide?, call.ty]),
            Count => Some(Expr::call(Function::Coalesce, vec![both(Count, [Type::Int8; 2])?, bigint(0)], Type::Int8)),
            Avg => {
                let (sum, count) = (both(Sum, [wide?; 2])?, both(Count, [Type::Int8; 2])?);
                // A sum can be `-0`, but the average of such values is `0`.
                let sum = if sum.ty == Type::Float8 { binary("+", sum, bigint(0)).ok()? } else { sum };
                binary("/", sum, count).ok().filter(|quotient| quotient.ty == call.ty)
            }
            _ => None,
        }
    }

    /// Adds a call to a stage unless it is there already, and returns its column.
    fn call(&mut self, stage: usize, call: AggregateCall) -> Expr {
        let (calls, ty) = (&mut self.calls[stage], call.ty);
        let position = calls.iter().position(|known| *known == call).unwrap_or_else(|| {
            calls.push(call);
            calls.len() - 1
        });
        Expr::column(self.widths[stage] + position, ty)
    }
}

fn bigint(value: i64) -> Expr {
    Expr::literal(Value::Int(value), Type::Int8)
}
