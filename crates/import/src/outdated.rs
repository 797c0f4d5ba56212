//! Finds the views whose rows may differ from their queries', because of a fault of the release that planned or ran them.
//!
//! Their state can't be rewritten, and a view over a retention would lose rows if it were built again. So they are only noted in
//! [`Catalog::outdated`]. The gateways then build those again that lose nothing by it, and `doubts` asks about the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_plan::{Bound, Catalog, Comparison, Expr, ExprKind, Function, JoinKind, Op, Plan, Type, Value};
use freshet_protocol::ViewId;

use crate::finite_times::is_time;
use crate::tree::Tree;

pub fn note(catalog: &mut Catalog) {
    for (id, plan) in plans(catalog) {
        if may_be_wrong(catalog, id, &plan) {
            catalog.outdated.insert(catalog.origin(id));
        }
    }
}

/// The import into format 4 also noted the sound views whose only fault was [the earliest time](is_earliest_of_format_2).
pub fn acquit(catalog: &mut Catalog) {
    for (id, plan) in plans(catalog) {
        let origin = catalog.origin(id);
        if catalog.outdated.contains(&origin)
            && count(&*plan, &is_earliest_of_format_2) > 0
            && !may_be_wrong(catalog, id, &plan)
        {
            catalog.outdated.remove(&origin);
        }
    }
}

fn plans(catalog: &Catalog) -> Vec<(ViewId, Arc<Plan>)> {
    catalog.views.iter().filter_map(|(id, view)| Some((*id, view.materialized.as_ref()?.plan.clone()))).collect()
}

fn may_be_wrong(catalog: &mut Catalog, id: ViewId, plan: &Plan) -> bool {
    let (anew, meets_correction) = freshet_sql::plan_anew(catalog, id);
    // Of a call on constants only the result is left in a plan, or only a choice that depended on it.
    let is_misfolded = meets_correction && anew.as_ref() != Some(plan);
    let differs = |anew: Plan| has_stray_zone(plan, &anew) || has_other_constant(plan, &anew);
    is_misfolded || has_faulty_operator(catalog, plan) || anew.is_some_and(differs)
}

/// The planner of format 2 wrote the year 1 where today's writes `-infinity`. `finite_times` keeps such a plan right.
fn is_earliest_of_format_2(expr: &Expr) -> bool {
    const DAYS: i64 = -719_162;
    let earliest = if expr.ty == Type::Date { DAYS } else { DAYS * 86_400_000_000 };
    is_time(expr.ty) && expr.kind == ExprKind::Literal(Value::Int(earliest))
}

fn has_faulty_operator(catalog: &Catalog, plan: &Plan) -> bool {
    let is_unequal = |expr: &Expr| matches!(expr.kind, ExprKind::Call(Function::Compare(Comparison::NotEq), _));
    let is_faulty = match (&plan.op, &plan.inputs[..]) {
        // Its new column got the frontier of one that the join leaves out.
        (Op::Series { .. } | Op::Unnest(_), [input]) => {
            plan.types.last().is_some_and(|ty| is_time(*ty)) && has_join_with_watermarks(catalog, input)
        }
        // It missed rows where the clocks change.
        (Op::Window(window), _) => {
            let mut adds_days = false;
            let visit = |bound: Bound| {
                adds_days |= count(&bound, &|expr| calls(expr, "add in zone")) > 0;
                Ok(bound)
            };
            Tree::of(window).replace("Bound", visit).expect("a bound is read as what it was");
            adds_days
        }
        // It tests whole panes for what only one of their times fails.
        (Op::Join(join), [Plan { op: Op::Aggregate(panes), .. }, _]) if join.kind == JoinKind::Semi => {
            count(&join.condition, &is_unequal) > 0 && count(&panes.group.first(), &|it| calls(it, "date_bin")) > 0
        }
        _ => false,
    };
    is_faulty
        || count(&plan.op, &was_corrected) > 0
        || plan.inputs.iter().any(|input| has_faulty_operator(catalog, input))
}

/// Whether it calls a function of format 2 whose correction gives other results.
fn was_corrected(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    let item = if let Type::Array(element) = expr.ty { element.ty() } else { expr.ty };
    match &args[..] {
        [text] if *function == Function::Cast => text.ty == Type::Text && (is_time(item) || item == Type::Time),
        [_] => calls(expr, "to_timestamp"),
        [value, _] => calls(expr, "to_char") && !is_time(value.ty) && !matches!(value.ty, Type::Time | Type::Interval),
        _ => false,
    }
}

fn has_join_with_watermarks(catalog: &Catalog, plan: &Plan) -> bool {
    let has_own = match &plan.op {
        Op::Join(join) => {
            join.kind == JoinKind::Inner
                && join.condition.is_some()
                && plan.inputs.iter().all(|it| may_have_watermark(catalog, it))
        }
        Op::View(id) => {
            let view = catalog.views.get(id).and_then(|view| view.materialized.as_ref());
            view.is_some_and(|it| has_join_with_watermarks(catalog, &it.plan))
        }
        _ => false,
    };
    has_own || plan.inputs.iter().any(|input| has_join_with_watermarks(catalog, input))
}

fn may_have_watermark(catalog: &Catalog, plan: &Plan) -> bool {
    match &plan.op {
        Op::Table(id) => catalog.tables.get(id).is_some_and(|table| table.watermark.is_some()),
        Op::View(_) => catalog.tables.values().any(|table| table.watermark.is_some()),
        _ => plan.inputs.iter().any(|input| may_have_watermark(catalog, input)),
    }
}

/// Whether it uses its zone where its query would not today, as a subquery's difference of times and `nullif` did.
fn has_stray_zone(plan: &Plan, anew: &Plan) -> bool {
    let zoned = |plan: &Plan| ["add in zone", "cast in zone", "nullif"].map(|name| count(plan, &|it| calls(it, name)));
    let own = zoned(plan);
    own[..2] != [0, 0] && zoned(anew) != own
}

/// Whether its query would get another text or time in the place of one that it has, as it does if a call on
/// constants is typed otherwise today.
fn has_other_constant(plan: &Plan, anew: &Plan) -> bool {
    let constants = |plan: &Plan| {
        let is_wanted = |expr: &Expr| {
            let item = if let Type::Array(element) = expr.ty { element.ty() } else { expr.ty };
            matches!(&expr.kind, ExprKind::Literal(value) if *value != Value::Null)
                && (is_time(item) || matches!(item, Type::Text | Type::Time))
                && !is_earliest_of_format_2(expr)
        };
        BTreeSet::from_iter(find(plan, &is_wanted))
    };
    let (own, new) = (constants(plan), constants(anew));
    own.difference(&new).any(|gone| new.difference(&own).any(|come| come.ty == gone.ty))
}

fn calls(expr: &Expr, function: &str) -> bool {
    matches!(&expr.kind, ExprKind::Call(Function::Named(name), _) if name == function)
}

fn count(value: &impl serde::Serialize, is_wanted: &dyn Fn(&Expr) -> bool) -> usize {
    find(value, is_wanted).len()
}

/// Those of the expressions in a value, and of their parts, that are wanted.
fn find(value: &impl serde::Serialize, is_wanted: &dyn Fn(&Expr) -> bool) -> Vec<Expr> {
    let mut found = Vec::new();
    let visit = |expr: Expr| {
        found.extend(is_wanted(&expr).then(|| expr.clone()));
        Ok(expr)
    };
    Tree::of(value).replace("Expr", visit).expect("an expression is read as what it was");
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a view with the first query is outdated, if it has the plan of the second.
    fn is_outdated(query: &str, planned_as: &str) -> bool {
        let ddl = format!(
            "CREATE TABLE t (at TIMESTAMPTZ, n INT, WATERMARK FOR at AS at - INTERVAL '1 minute');
             CREATE VIEW met AS SELECT a.* FROM t a JOIN t b ON a.n = b.n AND b.at > a.at;
             CREATE MATERIALIZED VIEW v WITH (timezone = 'Europe/Oslo') AS {planned_as}"
        );
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &freshet_sql::parse(&ddl).unwrap()).unwrap();
        catalog.views.values_mut().next_back().unwrap().sql = query.to_owned();
        note(&mut catalog);
        !catalog.outdated.is_empty()
    }

    #[test]
    fn the_earliest_time_of_format_2_makes_no_view_outdated() {
        for ty in ["date", "timestamp", "timestamptz"] {
            let [today, earlier, other] = ["-infinity", "0001-01-01", "0002-01-01"]
                .map(|time| format!("SELECT greatest(at::{ty}, '{time}') AS at FROM t"));
            let mut catalog = Catalog::default();
            let ddl = format!(
                "CREATE TABLE t (at {ty}); CREATE MATERIALIZED VIEW sound AS {earlier}; CREATE MATERIALIZED VIEW wrong AS {other}"
            );
            freshet_sql::define(&mut catalog, &freshet_sql::parse(&ddl).unwrap()).unwrap();
            catalog.views.values_mut().for_each(|view| view.sql.clone_from(&today));
            let wrong = BTreeSet::from_iter(catalog.views.keys().next_back().copied());
            note(&mut catalog);
            assert_eq!(catalog.outdated, wrong, "{ty}");
            catalog.outdated = catalog.views.keys().copied().collect();
            acquit(&mut catalog);
            assert_eq!(catalog.outdated, wrong, "{ty}");
        }
    }

    #[test]
    fn only_views_that_an_earlier_release_may_have_got_wrong_are_outdated() {
        let panes =
            "SELECT count(*) FROM t WHERE at >= date_bin('1 hour', now(), '2020-01-01Z') - INTERVAL '5 hours' AND at";
        let pairs = [
            (
                "SELECT count(DISTINCT n) FROM HOP(#, at, INTERVAL '1 hour', INTERVAL '2 hours') GROUP BY window_start",
                "met",
                "t",
            ),
            (
                "SELECT count(DISTINCT n) FROM HOP((TABLE # UNION ALL SELECT * FROM # WHERE n > 0), at, INTERVAL '1 hour', INTERVAL '2 hours') GROUP BY window_start",
                "met",
                "t",
            ),
            ("SELECT count(*) OVER (ORDER BY at RANGE '#' PRECEDING) FROM t", "1 day", "24 hours"),
        ];
        for (template, faulty, sound) in pairs {
            let [faulty, sound] = [faulty, sound].map(|it| template.replace('#', it));
            assert!(is_outdated(&faulty, &faulty) && !is_outdated(&sound, &sound), "{template}");
        }
        let unequal = format!("{panes} <> date_bin('1 hour', now(), '2020-01-01Z')");
        let by_panes =
            "SELECT * FROM (SELECT date_bin('1 hour', at, '2020-01-01Z') AS pane, max(at) FROM t GROUP BY 1) p
            WHERE greatest(pane, max) <> now()";
        assert!(is_outdated(&unequal, by_panes) && !is_outdated(&unequal, &unequal));
        let [difference, sum] = ["b.at - a.at < INTERVAL '1 day'", "b.at < a.at + INTERVAL '1 day'"]
            .map(|condition| format!("SELECT (SELECT count(*) FROM t b WHERE b.n = a.n AND {condition}) FROM t a"));
        assert!(is_outdated(&difference, &sum) && !is_outdated(&sum, &sum));
        let folded = "SELECT n, to_char(100, 'FM999.') AS tag FROM t";
        assert!(is_outdated(folded, "SELECT n, '100.' AS tag FROM t") && !is_outdated(folded, folded));
        for (template, earlier) in [("SELECT n + # AS m FROM t", "4"), ("SELECT n FROM t WHERE # = 4", "4")] {
            let query = template.replace('#', "length(to_char(100, 'FM999.'))");
            assert!(is_outdated(&query, &template.replace('#', earlier)) && !is_outdated(&query, &query), "{query}");
        }
        assert!(!is_outdated("SELECT n + length(to_char(100, 'FM999')) AS m FROM t", "SELECT 3 + n + 0 AS m FROM t"));
        let corrected =
            "SELECT to_char(n, 'FM9.') AS a, to_char(at, 'YYYY') AS b, to_timestamp(n), n::text::date FROM t";
        assert!(!is_outdated(corrected, corrected));
        assert!(was_corrected(&Expr::call(Function::Cast, vec![Expr::column(0, Type::Text)], Type::Date)));
    }
}
