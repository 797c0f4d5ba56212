//! Follows `now()` through a plan.

use std::collections::BTreeSet;

use freshet_plan::{Comparison, Expr, ExprKind, Function, JoinKind, Op, Plan, Type, Value};
use freshet_protocol::{TableId, Timestamp};
use freshet_scalar::{can_run_away, constant};

use crate::rest::reads_now;

/// In microseconds. Today every zone's offset is a multiple of it.
const QUARTER: i64 = 15 * 60 * 1_000_000;

/// Whether a value depends on which of several times `now()` is.
#[derive(Clone, PartialEq)]
pub(super) enum Flow {
    Same,
    /// It is computed from the time alone, and has these values.
    Differs(Vec<Value>),
    MayDiffer,
}

impl Flow {
    /// `now()` as this time, and as either end of its quarter of an hour. So only a value that is rounded to at least that
    /// much, and is therefore meant to be shared, can stay the same.
    pub fn around(now: Timestamp) -> Flow {
        let start = now.0 - now.0.rem_euclid(QUARTER);
        Flow::Differs([now.0, start, start + QUARTER - 1].map(Value::Int).into())
    }

    /// `now()` as two times that any rounding makes equal.
    pub fn microsecond_apart() -> Flow {
        Flow::Differs([1, 2].map(Value::Int).into())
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
        let times =
            flows.iter().find_map(|flow| if let Flow::Differs(values) = flow { Some(values.len()) } else { None });
        match times.and_then(|times| (0..times).map(value_at).collect::<Option<Vec<_>>>()) {
            Some(values) if values.iter().all(|value| *value == values[0]) => Flow::Same,
            Some(values) => Flow::Differs(values),
            None => Flow::MayDiffer,
        }
    }

    fn any(mut flows: impl Iterator<Item = Flow>) -> Flow {
        if flows.any(|flow| flow.moves()) { Flow::MayDiffer } else { Flow::Same }
    }
}

/// Columns of tables, by their positions.
pub(super) type Columns = BTreeSet<(TableId, usize)>;

/// For a table that has taken over the rows of an `old` one.
pub(super) fn follow(columns: &mut Columns, old: TableId, new: TableId) {
    columns.extend(Vec::from_iter(columns.iter().filter(|(table, _)| *table == old).map(|(_, at)| (new, *at))));
}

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
            Op::Nearest(_) => given.iter().any(Flow::moves),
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
            Op::Union
                if let [first, others @ ..] = &inputs[..]
                    && others.iter().all(|it| it.columns[at] == first.columns[at]) =>
            {
                first.columns[at].clone()
            }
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
        Op::Series { start, stop, step } => vec![start.clone(), stop.clone(), step.clone()],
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

/// Whether the plan loses no row as time passes, since it only asks for stored times to have come.
pub(super) fn only_gains(plan: &Plan) -> bool {
    if !reads_now(plan) {
        return true;
    }
    let flows = |input| Uses::of(input, &Flow::MayDiffer, &Columns::new()).columns;
    let given = Vec::from_iter(plan.inputs.iter().flat_map(flows));
    let moves = |expr: &Expr| Flow::of(expr, &given).moves();
    // The time itself, converted or shifted by a constant.
    fn rises(expr: &Expr) -> bool {
        let ExprKind::Call(_, args) = &expr.kind else { return expr.as_column().is_some() };
        let mut others = args.iter().filter(|arg| !matches!(arg.kind, ExprKind::Literal(_)));
        matches!(expr.ty, Type::TimestampTz | Type::Timestamp | Type::Date)
            && others.next().is_some_and(rises)
            && others.next().is_none()
    }
    let stays_true = |condition: &Expr| match &condition.kind {
        ExprKind::Call(Function::Compare(Comparison::Lt | Comparison::LtEq), args) if moves(&args[1]) => {
            !moves(&args[0]) && rises(&args[1])
        }
        ExprKind::Call(Function::Compare(Comparison::Gt | Comparison::GtEq), args) if moves(&args[0]) => {
            !moves(&args[1]) && rises(&args[0])
        }
        _ => !moves(condition),
    };
    let keeps_rows = match &plan.op {
        Op::Now | Op::Union => true,
        Op::Project(exprs) => exprs.iter().all(|expr| !moves(expr) || rises(expr)),
        Op::Filter(condition) => condition.conjuncts().into_iter().all(stays_true),
        Op::Join(join) => {
            let right = flows(&plan.inputs[1]);
            matches!(join.kind, JoinKind::Inner | JoinKind::Semi)
                && join.keys.iter().all(|key| !moves(&key.left) && !Flow::of(&key.right, &right).moves())
                && join.condition.iter().flat_map(Expr::conjuncts).all(stays_true)
        }
        _ => false,
    };
    keeps_rows && plan.inputs.iter().all(only_gains)
}
