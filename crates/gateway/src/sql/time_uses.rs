//! Follows `now()` through a plan.

use std::collections::BTreeSet;

use freshet_plan::{Expr, ExprKind, Op, Plan, Type, Value};
use freshet_protocol::{TableId, Timestamp};
use freshet_scalar::{can_run_away, constant};

/// Whether a value would be another if `now()` were the second of two times, and not the first.
#[derive(Clone, PartialEq)]
pub(super) enum Flow {
    Same,
    /// It is computed from the time alone, and has these values.
    Differs([Value; 2]),
    MayDiffer,
}

impl Flow {
    pub fn between(times: [Timestamp; 2]) -> Flow {
        Flow::Differs(times.map(|time| Value::Int(time.0)))
    }

    pub fn moves(&self) -> bool {
        *self != Flow::Same
    }

    /// That of an expression over columns with these flows.
    pub fn of(expr: &Expr, columns: &[Flow]) -> Flow {
        let (function, args) = match &expr.kind {
            ExprKind::Column(at) => return columns.get(*at).cloned().unwrap_or(Flow::Same),
            ExprKind::Literal(_) => return Flow::Same,
            ExprKind::Call(function, args) => (function, args),
        };
        let flows = Vec::from_iter(args.iter().map(|arg| Flow::of(arg, columns)));
        if !flows.iter().any(Flow::moves) {
            return Flow::Same;
        }
        let value_at = |time: usize| {
            let known = |(arg, flow): (&Expr, &Flow)| match flow {
                Flow::Differs(values) => Some(Expr::literal(values[time].clone(), arg.ty)),
                _ => matches!(arg.kind, ExprKind::Literal(_)).then(|| arg.clone()),
            };
            let call =
                Expr::call(function.clone(), args.iter().zip(&flows).map(known).collect::<Option<_>>()?, expr.ty);
            if can_run_away(expr, &|_| true) { None } else { constant(&call).ok() }
        };
        match value_at(0).zip(value_at(1)) {
            Some((first, second)) if first == second => Flow::Same,
            Some(values) => Flow::Differs(values.into()),
            None => Flow::MayDiffer,
        }
    }

    fn any(mut flows: impl Iterator<Item = Flow>) -> Flow {
        if flows.any(|flow| flow.moves()) { Flow::MayDiffer } else { Flow::Same }
    }
}

/// Columns of tables, by their positions.
pub(super) type Columns = BTreeSet<(TableId, usize)>;

/// What a plan does with the time.
pub(super) struct Uses {
    pub columns: Vec<Flow>,
    pub is_in_condition: bool,
}

impl Uses {
    /// `now` is the flow of `now()` itself, and the `stored` columns may have the time too.
    pub fn of(plan: &Plan, now: &Flow, stored: &Columns) -> Uses {
        let inputs = Vec::from_iter(plan.inputs.iter().map(|input| Uses::of(input, now, stored)));
        let given = Vec::from_iter(inputs.iter().flat_map(|input| input.columns.iter().cloned()));
        let flow = |expr: &Expr| Flow::of(expr, &given);
        let exprs = if given.iter().any(Flow::moves) { exprs_of(&plan.op) } else { Vec::new() };
        let is_in_condition = match &plan.op {
            Op::Join(join) => {
                let sides =
                    join.keys.iter().flat_map(|key| [flow(&key.left), Flow::of(&key.right, &inputs[1].columns)]);
                Flow::any(join.condition.iter().map(flow).chain(sides)).moves()
            }
            _ => exprs.iter().any(|expr| tests_time(expr, &given)),
        };
        let column = |at: usize| match &plan.op {
            Op::Now => now.clone(),
            Op::Table(id) if stored.contains(&(*id, at)) => Flow::MayDiffer,
            Op::Project(exprs) => flow(&exprs[at]),
            Op::Aggregate(aggregate) => match aggregate.group.get(at) {
                Some(group) => flow(group),
                None => {
                    Flow::any(aggregate.calls.get(at - aggregate.group.len()).iter().flat_map(|it| &it.arg).map(flow))
                }
            },
            Op::Union => Flow::any(inputs.iter().map(|input| input.columns[at].clone())),
            _ => given.get(at).cloned().unwrap_or_else(|| Flow::any(exprs.iter().map(flow))),
        };
        Uses {
            columns: (0..plan.types.len()).map(column).collect(),
            is_in_condition: is_in_condition || inputs.iter().any(|input| input.is_in_condition),
        }
    }
}

/// What an operator with one input computes from it.
fn exprs_of(op: &Op) -> Vec<Expr> {
    match op {
        Op::Filter(expr) | Op::Unnest(expr) => vec![expr.clone()],
        Op::Project(exprs) => exprs.clone(),
        Op::Series { start, step, .. } => vec![start.clone(), step.clone()],
        Op::Aggregate(aggregate) => aggregate.exprs().cloned().collect(),
        Op::Window(window) => window.clone().exprs_mut().into_iter().map(|expr| expr.clone()).collect(),
        _ => Vec::new(),
    }
}

/// Whether some truth value within the expression depends on the time.
fn tests_time(expr: &Expr, columns: &[Flow]) -> bool {
    match &expr.kind {
        _ if expr.ty == Type::Bool => Flow::of(expr, columns).moves(),
        ExprKind::Call(_, args) => args.iter().any(|arg| tests_time(arg, columns)),
        _ => false,
    }
}
