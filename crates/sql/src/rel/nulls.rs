//! Nullability analysis. Every answer is conservative: when in doubt, a value may or may not be NULL.

use freshet_plan::{AggregateFunction, Expr, ExprKind, Function, JoinKind, Op, Type, Value, WindowCall};

use super::{Context, Ids, Rel};

/// The strict functions, which are NULL if any argument is. Only those that are common in conditions are listed.
const STRICT: &[&str] = &[
    "- v2",
    "abs",
    "add in zone",
    "age",
    "cast in zone",
    "cast v2",
    "checked zones",
    "date_bin",
    "date part",
    "date_trunc",
    "date_trunc in zone",
    "extract",
    "extract in zone",
    "extract v2",
    "ilike",
    "length",
    "like",
    "lower",
    "round",
    "substring",
    "textcat",
    "upper",
];

/// Functions that have a value whenever their arguments have.
const ALWAYS_VALUED: &[&str] = &[
    "- v2",
    "add in zone",
    "cast in zone",
    "cast v2",
    "checked zones",
    "date_bin",
    "date_trunc",
    "date_trunc in zone",
];

/// The arguments of which any one, if NULL, makes the expression NULL.
fn strict_args(expr: &Expr) -> &[Expr] {
    use Function::*;
    match &expr.kind {
        ExprKind::Call(Not | Compare(_) | Cast | Add | Subtract | Multiply | Divide | Modulo | Negate, args) => args,
        ExprKind::Call(Named(name), args) if STRICT.contains(&name.as_str()) => args,
        ExprKind::Call(In, args) => &args[..1],
        _ => &[],
    }
}

/// Whether the expression is NULL when all these variables are.
pub fn is_null_with(expr: &Expr, nulls: &Ids) -> bool {
    expr.as_column().is_some_and(|id| nulls.contains(&id))
        || strict_args(expr).iter().any(|arg| is_null_with(arg, nulls))
}

/// Whether an expression that reads only these variables may be computed from NULLs in place of a row that is missing.
/// It must be NULL then, and must not fail, as `x + 1 / coalesce(x, 0)` would.
pub fn is_null_without_row(expr: &Expr, columns: &Ids) -> bool {
    let with_nulls = || expr.substitute(&|_, ty| Expr::literal(Value::Null, ty));
    is_null_with(expr, columns) && freshet_scalar::constant(&with_nulls()).is_ok()
}

/// Whether the predicate is false or NULL when all these variables are NULL.
pub fn rejects_nulls(predicate: &Expr, nulls: &Ids) -> bool {
    match &predicate.kind {
        ExprKind::Call(Function::And, args) => args.iter().any(|arg| rejects_nulls(arg, nulls)),
        ExprKind::Call(Function::Or, args) => args.iter().all(|arg| rejects_nulls(arg, nulls)),
        ExprKind::Call(Function::Not, args) => match &args[0].kind {
            ExprKind::Call(Function::IsNull, tested) => is_null_with(&tested[0], nulls),
            _ => is_null_with(predicate, nulls),
        },
        _ => is_null_with(predicate, nulls),
    }
}

/// Whether the expression has a value whenever the `present` variables have.
pub fn never_null(expr: &Expr, present: &Ids) -> bool {
    match &expr.kind {
        ExprKind::Column(id) => present.contains(id),
        ExprKind::Literal(value) => *value != Value::Null,
        ExprKind::Call(Function::IsNull | Function::IsNotDistinctFrom, _) => true,
        ExprKind::Call(Function::Coalesce, args) => args.iter().any(|arg| never_null(arg, present)),
        ExprKind::Call(Function::Named(name), _) if !ALWAYS_VALUED.contains(&name.as_str()) => false,
        // An infinite timestamp has no time of day.
        ExprKind::Call(..) if expr.ty == Type::Time => false,
        ExprKind::Call(Function::Case | Function::OrNull | Function::Catch | Function::Raise, _) => false,
        ExprKind::Call(_, args) => args.iter().all(|arg| never_null(arg, present)),
    }
}

impl Rel {
    /// The columns that are never NULL.
    pub fn present(&self, context: &Context) -> Ids {
        let of = |input: usize| self.inputs[input].present(context);
        let defined = |is_present: &dyn Fn(usize) -> bool| -> Ids {
            self.defines.iter().enumerate().filter(|(at, _)| is_present(*at)).map(|(_, var)| var.id).collect()
        };
        let tested = || -> Ids {
            let rejected = |id: &usize| self.exprs().iter().any(|predicate| rejects_nulls(predicate, &[*id].into()));
            self.reads().into_iter().filter(rejected).collect()
        };
        match &self.op {
            Op::Late(id) if context.catalog.tables[id].key.is_some() => {
                defined(&|at| at < freshet_plan::version::WIDTH)
            }
            Op::AsOf(_) | Op::Closed(_) | Op::Nearest(_) => unreachable!("only a lowered plan has these"),
            Op::Table(id) | Op::Late(id) => defined(&|at| context.catalog.never_null(*id).contains(&at)),
            Op::View(_) => Ids::new(),
            Op::Values(rows) => defined(&|at| rows.iter().all(|row| row[at] != Value::Null)),
            Op::Now => defined(&|_| true),
            Op::Filter(_) => &of(0) | &tested(),
            Op::Project(exprs) => {
                let input = of(0);
                &defined(&|at| never_null(&exprs[at], &input)) | &input
            }
            Op::Union => (0..self.inputs.len()).fold(defined(&|_| true), |all, input| &all & &of(input)),
            Op::Series { .. } => &of(0) | &defined(&|_| true),
            Op::Unnest(_) => &of(0) | &defined(&|at| at == 1),
            Op::Join(join) => match join.kind {
                JoinKind::Inner => &(&of(0) | &of(1)) | &tested(),
                JoinKind::Left | JoinKind::Semi | JoinKind::Anti => of(0),
                JoinKind::Full => Ids::new(),
            },
            Op::Aggregate(aggregate) => {
                let input = of(0);
                defined(&|at| match aggregate.group.get(at) {
                    Some(expr) => never_null(expr, &input),
                    None => aggregate.calls[at - aggregate.group.len()].function == AggregateFunction::Count,
                })
            }
            Op::TopN(_) => of(0),
            Op::Window(window) => &of(0) | &defined(&|at| window.calls[at] == WindowCall::RowNumber),
        }
    }
}
