//! An aggregate in two stages: over finer groups first, and then over those.

use freshet_plan::{AggregateCall, AggregateFunction, Expr, Function, Type, Value};

use crate::binary;
use crate::decimal::numeric;

const FIRST: usize = 0;
const SECOND: usize = 1;

/// The calls of both stages. The second's combine the results of the first's.
pub struct Stages {
    /// How many columns each stage's groups have.
    widths: [usize; 2],
    pub calls: [Vec<AggregateCall>; 2],
}

impl Stages {
    pub fn new(widths: [usize; 2]) -> Self {
        Self { widths, calls: Default::default() }
    }

    /// The call's result over the output of the second stage, if it can be had so. A sum of floats is rounded twice.
    pub fn add(&mut self, call: &AggregateCall) -> Option<Expr> {
        self.add_filtered(call, Vec::new())
    }

    /// As [`Stages::add`], for a call that only takes the finer groups for which all of `filter` is true.
    pub fn add_filtered(&mut self, call: &AggregateCall, filter: Vec<Expr>) -> Option<Expr> {
        self.combine(call, filter, |stages, function, ty| {
            Some(stages.call(FIRST, AggregateCall { function, ty, ..call.clone() }))
        })
    }

    /// As [`Stages::add_filtered`], for a sum, an average or a variance. The first stage passes on its exact sums, so nothing
    /// is rounded or can overflow before the end.
    pub fn add_exactly(&mut self, call: &AggregateCall, filter: Vec<Expr>) -> Option<Expr> {
        use AggregateFunction::*;
        if call.distinct || !matches!(call.function, Sum | Avg | VarPop | VarSamp | StddevPop | StddevSamp) {
            return None;
        }
        let (function, arg) = (Box::new(call.function.clone()), call.arg.as_ref()?.ty);
        let sums =
            self.call(FIRST, AggregateCall { function: Partial(function.clone()), ty: Type::Bytea, ..call.clone() });
        let (function, filter) = (Final { function, arg }, Expr::all(filter));
        Some(self.call(SECOND, AggregateCall { function, arg: Some(sums), distinct: false, filter, ty: call.ty }))
    }

    /// As [`Stages::add_filtered`], for a call whose argument is `arg` over the finer groups. The first stage only counts.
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

    /// `partial` gives a function's result for one finer group, in the type that it is asked for.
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
            other => other.filter(|ty| *ty == Type::Float8),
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
