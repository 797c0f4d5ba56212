//! Tells the two sides of a spatial join apart. Points usually move and areas stay, so it is the areas that every worker
//! should have a copy of.

use freshet_plan::{Expr, ExprKind, Function, Type};
use freshet_scalar::shapes::Modifier;

use crate::rel::Rel;
use crate::rel::exprs::{args, is_over};

/// Whether one of the conjuncts is a spatial predicate on points from this relation.
pub fn gives_points(rel: &Rel, conjuncts: &[Expr]) -> bool {
    let calls = conjuncts.iter().filter(|it| matches!(it.kind, ExprKind::Call(Function::Named(_), _)));
    calls.flat_map(args).any(|arg| is_point(arg) && is_over(arg, &rel.ids()))
}

fn is_point(expr: &Expr) -> bool {
    match (&expr.kind, expr.ty) {
        (_, Type::Geometry { modifier } | Type::Geography { modifier }) if Modifier(modifier).is_point() => true,
        (ExprKind::Call(Function::Named(name), args), _) => {
            name == "st_point" || name == "st_makepoint" || name == "st_setsrid" && is_point(&args[0])
        }
        (ExprKind::Call(Function::Cast, args), ty) => ty.as_shape().is_some() && is_point(&args[0]),
        _ => false,
    }
}
