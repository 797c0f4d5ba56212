//! Prints a plan as text, with one operator on each line, above its inputs. `#n` is an input's column by position. A
//! join counts its left columns first.

use freshet_plan::{
    AggregateCall, AggregateFunction, Bound, Catalog, Counting, Expr, Frame, Op, Plan, SortKey, WindowCall,
};
use freshet_scalar::text;

pub fn explain(catalog: &Catalog, plan: &Plan) -> String {
    let mut text = String::new();
    let mut unvisited = vec![(0, plan)];
    while let Some((depth, plan)) = unvisited.pop() {
        let width = plan.inputs.first().map_or(0, |input| input.types.len());
        text.push_str(&format!("{}{}\n", "  ".repeat(depth), describe_operator(catalog, &plan.op, width)));
        unvisited.extend(plan.inputs.iter().rev().map(|input| (depth + 1, input)));
    }
    text
}

/// Describes an operator in one line. `width` is the number of columns of its first input.
pub fn describe_operator(catalog: &Catalog, op: &Op, width: usize) -> String {
    match op {
        Op::Table(id) => format!("Table {}", catalog.tables[id].name),
        Op::Late(id) if catalog.tables[id].key.is_some() => format!("History {}", catalog.tables[id].name),
        Op::Late(id) => format!("Late {}", catalog.tables[id].name),
        Op::View(id) => format!("View {}", catalog.views[id].name),
        Op::Values(rows) => format!("Values rows={}", rows.len()),
        Op::Now => "Now".to_owned(),
        Op::Filter(predicate) => format!("Filter {}", expr(predicate)),
        Op::Project(exprs) => format!("Project {}", list(exprs, expr)),
        Op::Union => "Union".to_owned(),
        Op::Unnest(array) => format!("Unnest {}", expr(array)),
        Op::Series { start, stop, step } => format!("Series {}", list([start, stop, step], expr)),
        Op::Join(join) => {
            format!("Join {:?}{}{}", join.kind, keys(&join.keys, width), labelled("if", &join.condition, expr))
        }
        Op::AsOf(join) => {
            let times = vec![join.times[0].clone(), join.times[1].remap(&|at| at + width)];
            let nearest = Expr::call(freshet_plan::Function::Compare(join.comparison), times, freshet_plan::Type::Bool);
            format!("AsOf Join{}{}", keys(&join.keys, width), labelled("nearest", [&nearest], expr))
        }
        Op::Nearest(join) => {
            let shapes = [join.shapes[0].clone(), join.shapes[1].remap(&|at| at + width)];
            let (keys, condition) = (keys(&join.keys, width), labelled("if", &join.condition, expr));
            format!("Nearest Join{keys}{condition}{} count=[{}]", labelled("shapes", &shapes, expr), join.count)
        }
        Op::Closed(closings) => format!("Closed{}", labelled("by", closings, |closing| expr(&closing.time))),
        Op::Aggregate(aggregate) => {
            format!(
                "Aggregate{}{}",
                labelled("group", &aggregate.group, expr),
                labelled("calls", &aggregate.calls, call)
            )
        }
        Op::TopN(top) => {
            let offset = labelled("offset", (top.offset > 0).then_some(top.offset), |rows| rows.to_string());
            let unit = match top.counting {
                Counting::Rows => "",
                Counting::Ranks => " ranks",
                Counting::DenseRanks => " dense ranks",
            };
            let limit = labelled("limit", top.limit, |limit| format!("{limit}{unit}"));
            format!("TopN{}{offset}{limit}", over(&top.partition, &top.order))
        }
        Op::Window(window) => {
            let (order, ties) = (over(&window.partition, &window.order), over(&[], &window.ties));
            let ties = ties.replacen("order", "ties", 1);
            format!("Window{order}{ties}{}", labelled("calls", &window.calls, window_call))
        }
    }
}

fn keys(keys: &[freshet_plan::JoinKey], width: usize) -> String {
    labelled("keys", keys, |key| {
        let equals = if key.nulls_equal { "IS NOT DISTINCT FROM" } else { "=" };
        format!("{} {equals} {}", operand(&key.left), operand(&key.right.remap(&|at| at + width)))
    })
}

fn list<T>(items: impl IntoIterator<Item = T>, show: impl Fn(T) -> String) -> String {
    items.into_iter().map(show).collect::<Vec<_>>().join(", ")
}

/// Prints ` label=[items]`, or nothing if there are no items.
fn labelled<T>(label: &str, items: impl IntoIterator<Item = T>, show: impl Fn(T) -> String) -> String {
    let items = list(items, show);
    if items.is_empty() { items } else { format!(" {label}=[{items}]") }
}

fn over(partition: &[Expr], order: &[SortKey]) -> String {
    labelled("partition", partition, expr) + &labelled("order", order, sort_key)
}

fn sort_key(key: &SortKey) -> String {
    let direction = match (key.descending, key.nulls_first) {
        (false, false) => "",
        (false, true) => " NULLS FIRST",
        (true, false) => " DESC NULLS LAST",
        (true, true) => " DESC",
    };
    expr(&key.expr) + direction
}

fn call(call: &AggregateCall) -> String {
    let name = match &call.function {
        AggregateFunction::OrNull(function) => format!("try_{function:?}").to_lowercase(),
        AggregateFunction::Percentile { fraction, .. } => format!("percentile[{}]", f64::from_bits(*fraction)),
        AggregateFunction::ArrayAgg { order } => format!("array_agg[{}]", list(order, sort_key)),
        AggregateFunction::StringAgg { order, .. } => format!("string_agg[{}]", list(order, sort_key)),
        other => format!("{other:?}").to_lowercase(),
    };
    let arg = call.arg.as_ref().map_or("*".to_owned(), expr);
    format!("{name}({}{arg}){}", if call.distinct { "DISTINCT " } else { "" }, labelled("if", &call.filter, expr))
}

fn window_call(window_call: &WindowCall) -> String {
    let bound = |bound: &Bound| match bound {
        Bound::Unbounded => "unbounded".to_owned(),
        Bound::Rows(rows) => format!("{rows:+} rows"),
        Bound::Peers => "peers".to_owned(),
        Bound::Range(limit) => expr(limit),
    };
    let frame = |frame: &Frame| labelled("frame", [&frame.start, &frame.end], bound);
    match window_call {
        WindowCall::RowNumber => "row_number()".to_owned(),
        WindowCall::Ntile(tiles) => format!("ntile({tiles})"),
        WindowCall::SessionFirst { gap_micros } => format!("session_first(gap={gap_micros} us)"),
        WindowCall::SessionLast { gap_micros } => format!("session_last(gap={gap_micros} us)"),
        WindowCall::Rank => "rank()".to_owned(),
        WindowCall::DenseRank => "dense_rank()".to_owned(),
        WindowCall::Shift { arg, offset, default } => format!("lead({}, {offset}, {})", expr(arg), expr(default)),
        WindowCall::FirstValue(arg, within) => format!("first_value({}){}", expr(arg), frame(within)),
        WindowCall::LastValue(arg, within) => format!("last_value({}){}", expr(arg), frame(within)),
        WindowCall::NthValue(arg, skipped, within) => {
            format!("nth_value({}, {}){}", expr(arg), skipped + 1, frame(within))
        }
        WindowCall::Aggregate(aggregate, within) => call(aggregate) + &frame(within),
    }
}

fn operand(inner: &Expr) -> String {
    text::operand(inner, &|at| format!("#{at}"))
}

fn expr(shown: &Expr) -> String {
    text::expression(shown, &|at| format!("#{at}"))
}
