//! Format 2 had no infinite times, and some of its plans rely on that. They can't be planned anew, since a view over a
//! retention would lose rows. So their tables go on refusing such times.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Expr, ExprKind, Function, JoinKind, Op, Plan, Relation, Type};

use crate::tree::Tree;

/// Fills in [`freshet_plan::Alterations::finite_for`].
pub fn require(catalog: &mut Catalog) {
    for (id, view) in &catalog.views {
        let Some(materialized) = &view.materialized else { continue };
        if !casts_to_time(&view.sql) && !needs_finite_times(&materialized.plan) {
            continue;
        }
        let (origin, mut seen, mut unvisited) = (catalog.origin(*id), BTreeSet::new(), view.reads.clone());
        while let Some(source) = unvisited.pop() {
            match source {
                _ if !seen.insert(source) => {}
                Relation::View(id) => unvisited.extend(catalog.views.get(&id).into_iter().flat_map(|it| &it.reads)),
                Relation::Table(id) => {
                    if let Some(table) = catalog.tables.get_mut(&id) {
                        table.alterations.finite_for.insert(origin, view.name.clone());
                    }
                }
            }
        }
    }
}

/// An infinite timestamp has no time of day. The planner took such a cast never to be NULL, and may have left it out.
fn casts_to_time(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    sql.match_indices("time").any(|(at, word)| {
        let (before, after) = (sql[..at].trim_end(), &sql[at + word.len()..]);
        (before.ends_with("::") || before.ends_with(" as") && after.trim_start().starts_with(['(', ')', 'w']))
            && !after.starts_with(|next: char| next.is_alphanumeric() || next == '_')
    })
}

fn needs_finite_times(plan: &Plan) -> bool {
    // A window whose bound comes from a table takes the year 1 to be the earliest time.
    let is_window = matches!(&plan.op, Op::Join(join) if join.kind == JoinKind::Semi && join.keys.is_empty())
        && plan.inputs.last().is_some_and(|bound| reads_relation(bound) && bound.types.iter().copied().any(is_time));
    let mut fails = false;
    let visit = |expr: Expr| {
        fails |= fails_unawares(&expr);
        Ok(expr)
    };
    Tree::of(&plan.op).replace("Expr", visit).expect("an expression is read as what it was");
    is_window || fails || plan.inputs.iter().any(needs_finite_times)
}

fn reads_relation(plan: &Plan) -> bool {
    matches!(plan.op, Op::Table(_) | Op::Late(_) | Op::View(_)) || plan.inputs.iter().any(reads_relation)
}

/// Whether it has a call that fails for an infinite time. Its operators expect no such failure, and would drop the row.
fn fails_unawares(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    let is_such = *function == Function::Subtract || matches!(function, Function::Named(name) if name == "extract");
    is_such && args.last().is_some_and(|arg| is_time(arg.ty)) || args.iter().any(fails_unawares)
}

pub fn is_time(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
}

#[cfg(test)]
mod tests {
    use freshet_plan::Join;
    use freshet_protocol::TableId;

    use super::*;

    #[test]
    fn only_plans_that_rely_on_finite_times_need_them() {
        let plan = |op, inputs| Plan { op, inputs, types: vec![Type::Timestamp] };
        let table = || plan(Op::Table(TableId(1)), Vec::new());
        let minus = |ty| {
            let call = Expr::call(Function::Subtract, vec![Expr::column(0, Type::Timestamp), Expr::column(1, ty)], ty);
            plan(Op::Filter(Expr::call(Function::IsNull, vec![call], Type::Bool)), vec![table()])
        };
        let window = |bound| {
            plan(Op::Join(Join { kind: JoinKind::Semi, keys: Vec::new(), condition: None }), vec![table(), bound])
        };
        assert!(needs_finite_times(&plan(Op::Union, vec![minus(Type::Timestamp)])));
        assert!(!needs_finite_times(&minus(Type::Interval)));
        assert!(needs_finite_times(&window(table())));
        assert!(!needs_finite_times(&window(plan(Op::Now, Vec::new()))));
        assert!(casts_to_time("SELECT count(at::TIME)") && casts_to_time("SELECT CAST(at AS time)"));
        assert!(!casts_to_time("SELECT at::timestamp AS time FROM t"));
    }
}
