//! An aggregate in two stages: over finer groups first, and then over those.

use freshet_plan::{AggregateCall, AggregateFunction, Expr, Function, Type, Value};

use crate::binary;
use crate::decimal::numeric;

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
        use AggregateFunction::*;
        let wide = match call.arg.as_ref().map(|arg| arg.ty) {
            Some(Type::Int2 | Type::Int4 | Type::Int8) => Some(numeric(0)),
            Some(Type::Numeric { scale, .. }) => Some(numeric(scale)),
            other => other.filter(|ty| *ty == Type::Float8),
        };
        match call.function {
            _ if call.distinct => None,
            Min | Max | BoolAnd | BoolOr => Some(self.pair(call, call.function.clone(), [call.ty; 2])),
            Sum => Some(self.pair(call, Sum, [wide?, call.ty])),
            Count => {
                let count = self.pair(call, Count, [Type::Int8; 2]);
                Some(Expr::call(Function::Coalesce, vec![count, Expr::literal(Value::Int(0), Type::Int8)], Type::Int8))
            }
            Avg => {
                let (sum, count) = (self.pair(call, Sum, [wide?; 2]), self.pair(call, Count, [Type::Int8; 2]));
                binary("/", sum, count).ok().filter(|quotient| quotient.ty == call.ty)
            }
            _ => None,
        }
    }

    fn pair(&mut self, call: &AggregateCall, function: AggregateFunction, [first, second]: [Type; 2]) -> Expr {
        let columns = self.widths.map(|width| width + self.calls[0].len());
        self.calls[0].push(AggregateCall { function: function.clone(), ty: first, ..call.clone() });
        let function = if function == AggregateFunction::Count { AggregateFunction::Sum } else { function };
        let arg = Some(Expr::column(columns[0], first));
        self.calls[1].push(AggregateCall { function, arg, distinct: false, filter: None, ty: second });
        Expr::column(columns[1], second)
    }
}
