//! Tells the expressions whose time a single row can make unbounded.

use freshet_plan::{Expr, ExprKind, Function, Type, held_as_bytes};

/// Whether one row's values in some of the columns can make it take far more time than their size accounts for.
pub fn can_run_away(expr: &Expr, is_suspect: &dyn Fn(usize) -> bool) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    if let Function::Named(name) = function {
        let is_long = |arg: &&Expr| matches!(arg.ty, Type::Text | held_as_bytes!()) && !arg.columns().is_empty();
        // A function of two long values may compare all their parts, unless it only concatenates them.
        let is_unbounded = ["regexp", "~", "repeat", "lpad", "rpad"].iter().any(|it| name.starts_with(it))
            || args.iter().filter(is_long).count() > 1 && !name.ends_with("cat");
        if is_unbounded && expr.columns().into_iter().any(is_suspect) {
            return true;
        }
    }
    args.iter().any(|arg| can_run_away(arg, is_suspect))
}
