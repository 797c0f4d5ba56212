//! Splits a plan into a lookup and the rest.

use std::borrow::Cow;
use std::hash::{Hash, Hasher};

use freshet_plan::{Column, Counting, Expr, ExprKind, Function, Op, Plan, TopN, Type, Value};
use freshet_protocol::results::Source;
use freshet_rows::Codec;
use freshet_rows::lookup::{Condition, Lookup, RowLayout, SortColumn, Test, Visible, column_of};
use freshet_scalar::{can_fail, fold, text};

use crate::arrangement::Probe;
use crate::page::Paging;
use crate::sifter::rest_of_condition;
use crate::stage::Stage;
use crate::ties::with_ties_of_view;
use crate::{conditions, spatial};

/// An expression with more nodes than this is not light.
const LIGHT_NODES_MAX: usize = 100;

/// Nor is a query whose steps are larger than this together, by [`size_of_parts`]. Each of their constants may be copied
/// into every row.
const LIGHT_STEPS_BYTES_MAX: usize = 8 * 1024;
/// A plan, and the programs and names that are made from it, take about so many times its [`size_of_parts`].
const PLAN_COPIES: usize = 8;

/// A plan that reads one view or keyed table, ready to be evaluated.
pub struct Query {
    /// Of the source's rows.
    pub layout: RowLayout,
    /// Finds the rows to start from. If it has a limit, the query keeps only a window of them.
    pub lookup: Lookup,
    /// A few hundred rows take it well under a millisecond, whatever they are.
    pub is_light: bool,
    /// It reads `now()`, so it may change in any epoch.
    pub follows_time: bool,
    /// About how much memory it and its plan hold.
    pub bytes: usize,
    /// What the lookup's rows pass first: the rest of the row filter, and then the plan's first stateless steps.
    pub(crate) first_stages: Vec<Stage>,
    pub(crate) body: Body,
    /// The lookup's first conditions, which come from the row filter.
    pub visible: Visible,
    /// The only conditions that may choose which changes are looked at, if hidden ones can be among those.
    probed: Option<Lookup>,
    /// What is left of its `WHERE` beyond the lookup's conditions, and the types of the source's columns.
    pub(crate) rest_of_condition: Option<(Expr, Vec<Type>)>,
}

pub(crate) enum Body {
    /// The first stages are all that there is to it.
    Rows,
    Page {
        paging: Paging,
        last_stages: Vec<Stage>,
        bound_codec: Codec,
    },
    /// Any other plan is run whole by the engine's dataflow.
    Dataflow {
        plan: Plan,
        source: Source,
        columns: Vec<Column>,
    },
}

/// The stateless steps at the top of a plan, lowest first, and what is below them.
pub(crate) fn stateless_steps(mut plan: &Plan) -> (Vec<&Plan>, &Plan) {
    let mut steps = Vec::new();
    while let Op::Filter(_) | Op::Project(_) = plan.op {
        steps.insert(0, plan);
        plan = &plan.inputs[0];
    }
    (steps, plan)
}

pub(crate) fn reads(plan: &Plan, source: Source) -> bool {
    match (&plan.op, source) {
        (Op::View(id), Source::View(source)) => *id == source,
        (Op::Table(id), Source::Table(source)) | (Op::Late(id), Source::Late(source)) => *id == source,
        _ => false,
    }
}

/// The conditions that every row of `source` must pass to matter to the plan, after those of the reader's row filter.
pub fn common_lookup(plan: &Plan, source: Source, visible: &Visible) -> Lookup {
    let mut lookup = visible.lookup();
    lookup.conditions.extend(common_conditions(plan, source).unwrap_or_else(|| vec![conditions::impossible()]));
    lookup
}

/// What a lookup can tell of the rows that pass a row filter.
pub fn visible_through(row_filter: Option<&Expr>) -> Visible {
    let mut conditions = Vec::new();
    let is_partial =
        row_filter.is_some_and(|it| conditions::split_row_filter(&fold(it.clone()), &mut conditions).is_some());
    Visible { conditions, is_partial }
}

/// `None` if the plan does not read the source.
fn common_conditions(plan: &Plan, source: Source) -> Option<Vec<Condition>> {
    let mut conditions = Vec::new();
    match &plan.op {
        _ if reads(plan, source) => Some(conditions),
        Op::Filter(predicate) if reads(&plan.inputs[0], source) => {
            conditions::split(predicate, &mut conditions);
            Some(conditions)
        }
        _ => plan.inputs.iter().filter_map(|input| common_conditions(input, source)).reduce(|mut common, other| {
            common.retain(|condition| other.contains(condition));
            common
        }),
    }
}

impl Query {
    /// `columns` are those of `source`, the only relation that the plan reads. `row_filter` is a predicate over them.
    pub fn new(plan: &Plan, source: Source, columns: &[Column], row_filter: Option<&Expr>) -> Query {
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        let mut builder = Builder {
            conditions: Vec::new(),
            stages: Vec::new(),
            names: columns.iter().map(|column| column.name.clone()).collect(),
            origins: (0..columns.len()).map(Some).collect(),
            distances: vec![None; columns.len()],
            measured: Vec::new(),
            is_light: true,
            steps_bytes: 0,
            can_fail: false,
        };
        if let Some(rest) =
            row_filter.and_then(|it| conditions::split_row_filter(&fold(it.clone()), &mut builder.conditions))
        {
            builder.is_light = is_light(&rest);
            builder.stages.push(Stage::hide(&types, &rest));
        }
        let visible = Visible { conditions: builder.conditions.clone(), is_partial: !builder.stages.is_empty() };
        let (layout, mut lookup) = (RowLayout::new(&types), Lookup::default());
        let narrowed = with_ties_of_view(plan);
        let (last_steps, below) = stateless_steps(&narrowed);
        let (first_stages, body) = match &below.op {
            _ if reads(below, source) => (builder.add(&last_steps, source), Body::Rows),
            Op::TopN(top @ TopN { counting: Counting::Rows, .. })
                if let (first_steps, leaf) = stateless_steps(&below.inputs[0])
                    && top.partition.is_empty()
                    && reads(leaf, source) =>
            {
                let first_stages = builder.add(&first_steps, source);
                let paging = Paging::new(top, &below.types, &builder.names);
                lookup.order = builder.window_order(top, &below.types);
                lookup.limit = (!lookup.order.is_empty()).then(|| paging.window_rows());
                builder.steps_bytes += size_of_parts(&top.order);
                builder.is_light &=
                    top.order.iter().all(|key| is_light(&key.expr)) && builder.steps_bytes <= LIGHT_STEPS_BYTES_MAX;
                let bound_codec = Codec::new(layout.sort_fields(&lookup.order));
                (first_stages, Body::Page { paging, last_stages: builder.add(&last_steps, source), bound_codec })
            }
            _ => {
                builder.conditions.extend(common_lookup(plan, source, &Visible::default()).conditions);
                builder.is_light = false;
                (builder.add(&[], source), Body::Dataflow { plan: plan.clone(), source, columns: columns.to_vec() })
            }
        };
        lookup.conditions = builder.conditions;
        let bytes = PLAN_COPIES * size_of_parts(&(plan, row_filter));
        let mut query = Query {
            layout,
            lookup,
            bytes,
            is_light: builder.is_light,
            follows_time: follows_time(plan),
            first_stages,
            body,
            visible,
            probed: None,
            rest_of_condition: rest_of_condition(plan, source).map(|rest| (rest, types)),
        };
        query.filter_first();
        query
    }

    /// Moves the reader's conditions behind the row filter. The time that the query takes would otherwise tell her which
    /// hidden rows pass them.
    fn filter_first(&mut self) {
        if let Some(Stage::Hide(filter)) = self.first_stages.first_mut() {
            let is_possible = |it: &mut Condition| it.test != conditions::impossible().test;
            filter.then_test(self.lookup.conditions.extract_if(self.visible.conditions.len().., is_possible));
        }
        // A probe always searches by a condition that has one value, so it passes over the rows that fail it.
        let is_equality = |it: &Condition| matches!(&it.test, Test::OneOf(values) if values.len() == 1);
        if self.finds_hidden_rows() || !self.visible.conditions.iter().all(is_equality) {
            self.probed = Some(self.visible.lookup());
        }
    }

    /// Selects the lookup's rows from runs of changes. `has_bound` is whether its window has one.
    pub fn probe(&self, has_bound: bool) -> Probe {
        Probe::new(self.probed.as_ref().unwrap_or(&self.lookup), has_bound && self.probes_by_bound())
    }

    /// Whether a window's bound may choose which changes are looked at. The reader chooses the order and the bound, so they
    /// must meet no hidden row either.
    pub fn probes_by_bound(&self) -> bool {
        self.probed.is_none()
    }

    /// Calls `keep` with the changes in `rows` that pass the lookup, are visible and sort up to the bound, tested in that
    /// order.
    pub fn select_visible(&self, probe: &Probe, bound: Option<&[u8]>, rows: &[u8], mut keep: impl FnMut(&[u8], i64)) {
        let mut sort_key = Vec::new();
        let keep_within = |row: &[u8], count| {
            let is_within = bound.is_none_or(|bound| {
                sort_key.clear();
                self.layout.write_sort_key(row, &self.lookup.order, &mut sort_key);
                *sort_key <= *bound
            });
            if is_within {
                keep(row, count);
            }
        };
        self.pass_visible(|offer| probe.select((&self.lookup, &self.layout), None, (rows, None), offer), keep_within);
    }

    /// Whether its conditions alone say that it needs no rows.
    pub fn needs_no_rows(&self) -> bool {
        self.lookup
            .conditions
            .iter()
            .any(|condition| matches!(&condition.test, Test::OneOf(values) if values.is_empty()))
    }

    /// Whether its lookup can find rows that the reader may not see, because the conditions cover only part of the
    /// row filter.
    pub fn finds_hidden_rows(&self) -> bool {
        self.visible.is_partial
    }

    /// Calls `keep` with the rows that the reader may see, of those that `offer` gives. They must have passed the lookup.
    pub fn pass_visible(&self, offer: impl FnOnce(&mut dyn FnMut(&[u8], i64)), mut keep: impl FnMut(&[u8], i64)) {
        match self.first_stages.first() {
            Some(Stage::Hide(filter)) => filter.pass(offer, keep),
            _ => offer(&mut keep),
        }
    }

    /// What to ask the workers for in place of a lookup. They must not count hidden rows towards its limit.
    pub fn for_workers<'a>(&self, lookup: &'a Lookup) -> Cow<'a, Lookup> {
        if self.finds_hidden_rows() {
            Cow::Owned(Lookup { limit: None, ..lookup.clone() })
        } else {
            Cow::Borrowed(lookup)
        }
    }

    /// Its lookup, with the limit only if that is sure to leave all rows from which a view of its plan would pick.
    pub fn into_sufficient_lookup(self) -> Lookup {
        let mut lookup = self.lookup;
        if lookup.order.is_empty() || self.first_stages.iter().any(Stage::drops_rows) {
            lookup.limit = None;
        }
        lookup
    }

    /// Whether it runs without the engine's dataflow, which takes a while to set up.
    pub fn is_simple(&self) -> bool {
        !matches!(self.body, Body::Dataflow { .. })
    }
}

/// Follows a plan's stateless steps upwards from its source.
struct Builder {
    conditions: Vec<Condition>,
    stages: Vec<Stage>,
    /// Of the columns at this height.
    names: Vec<String>,
    /// For each of them, the source's column that has the same bytes.
    origins: Vec<Option<usize>>,
    /// For each of them, the order that it gives if it is the distance of a source's column from a point.
    distances: Vec<Option<SortColumn>>,
    /// The distances that were computed so far. They may fail, which `can_fail` leaves out.
    measured: Vec<SortColumn>,
    is_light: bool,
    /// Of the steps so far, by [`size_of_parts`].
    steps_bytes: usize,
    /// A step so far may fail on some row.
    can_fail: bool,
}

impl Builder {
    /// Returns the stages since the last call.
    fn add(&mut self, steps: &[&Plan], source: Source) -> Vec<Stage> {
        for step in steps {
            let input = &step.inputs[0];
            let exprs = match &step.op {
                Op::Filter(predicate) => {
                    let is_lowest = reads(input, source);
                    let rest = if is_lowest {
                        conditions::split(predicate, &mut self.conditions)
                    } else {
                        Some(predicate.clone())
                    };
                    self.stages.extend(rest.iter().map(|rest| Stage::filter(&input.types, &self.names, rest)));
                    self.can_fail |= rest.iter().any(can_fail);
                    Vec::from_iter(rest)
                }
                Op::Project(exprs) => {
                    self.stages.push(Stage::project(&input.types, &self.names, exprs));
                    self.names =
                        exprs.iter().map(|expr| text::expression(expr, &|at| self.names[at].clone())).collect();
                    let origin = |expr: &Expr| self.origins[expr.as_column().or_else(|| column_of(expr))?];
                    let distances = Vec::from_iter(exprs.iter().map(|expr| self.distance(expr)));
                    let mut others = exprs.iter().zip(&distances).filter(|(_, distance)| distance.is_none());
                    self.can_fail |= others.any(|(expr, _)| can_fail(expr) && !spatial::is_coordinate(expr));
                    self.measured.extend(distances.iter().flatten());
                    (self.origins, self.distances) = (exprs.iter().map(origin).collect(), distances);
                    exprs.clone()
                }
                other => unreachable!("{other:?} is not a stateless step"),
            };
            self.steps_bytes += size_of_parts(&exprs);
            self.is_light &= exprs.iter().all(is_light) && self.steps_bytes <= LIGHT_STEPS_BYTES_MAX;
        }
        std::mem::take(&mut self.stages)
    }

    fn distance(&self, expr: &Expr) -> Option<SortColumn> {
        if let Some(column) = expr.as_column() {
            return self.distances[column];
        }
        let (column, origin) = spatial::distance(expr)?;
        Some(SortColumn { from: Some(origin), ..SortColumn::ascending(self.origins[column]?) })
    }

    /// The source's columns that a window's entries begin with. There are none if the query needs all its rows, as it
    /// does when a row beyond the page could put it in error.
    fn window_order(&self, top: &TopN, input: &[Type]) -> Vec<SortColumn> {
        // The rows for which the first key fails sort first, if that is a distance.
        let first = top.order.first().filter(|key| !key.descending && !key.nulls_first);
        let nearest = first.and_then(|key| self.distance(&key.expr));
        let keys = &top.order[usize::from(nearest.is_some())..];
        let hides_error =
            self.measured.iter().any(|it| Some(*it) != nearest) || keys.iter().any(|key| can_fail(&key.expr));
        if top.limit.is_none() || self.can_fail || hides_error {
            return Vec::new();
        }
        let sort_column = |key: &freshet_plan::SortKey| {
            let column = self.origins[column_of(&key.expr)?]?;
            Some(SortColumn {
                descending: key.descending,
                nulls_first: key.nulls_first,
                ..SortColumn::ascending(column)
            })
        };
        let mut order: Vec<SortColumn> = nearest.into_iter().chain(keys.iter().map_while(sort_column)).collect();
        if order.len() < top.order.len() {
            return order;
        }
        // Ties break on the row. The source's first column is mostly a key, so up to it, rows that tie need not all be held.
        for (origin, ty) in self.origins.iter().zip(input) {
            let is_settled = |sort: &SortColumn| sort.column == 0 || Some(sort.column) == *origin && ty.has_one_form();
            let Some(column) = origin.filter(|_| !order.iter().filter(|it| it.from.is_none()).any(is_settled)) else {
                break;
            };
            order.push(SortColumn { is_spelled: !ty.has_one_form(), ..SortColumn::ascending(column) });
        }
        order
    }
}

/// Whether its cost is bounded by the size of the row. Functions of text can take any time, or make any amount of it.
/// So can arithmetic on a plain `numeric`.
fn is_light(expr: &Expr) -> bool {
    fn visit(expr: &Expr, nodes: &mut usize) -> bool {
        *nodes += 1;
        let ExprKind::Call(function, args) = &expr.kind else {
            return !matches!(&expr.kind, ExprKind::Literal(Value::Text(text)) if text.len() > 1024);
        };
        let is_sized = |expr: &Expr| freshet_rows::data_type(expr.ty).is_primitive() || expr.ty == Type::Bool;
        let is_bounded = !matches!(function, Function::Named(_))
            || is_sized(expr) && args.iter().all(is_sized)
            || spatial::is_linear(expr);
        let is_long = expr.ty == Type::VarNumeric && !matches!(function, Function::Case | Function::Coalesce);
        is_bounded && !is_long && *nodes <= LIGHT_NODES_MAX && args.iter().all(|arg| visit(arg, nodes))
    }
    visit(expr, &mut 0)
}

/// The bytes of all that a plan or an expression is made of: about 32 for a node, and a constant's own. They are counted as
/// they would be hashed, which reaches every part.
fn size_of_parts(whole: &impl Hash) -> usize {
    struct Counter(usize);
    impl Hasher for Counter {
        fn write(&mut self, bytes: &[u8]) {
            self.0 += bytes.len();
        }

        fn finish(&self) -> u64 {
            self.0 as u64
        }
    }
    let mut counter = Counter(0);
    whole.hash(&mut counter);
    counter.0
}

fn follows_time(plan: &Plan) -> bool {
    plan.op == Op::Now || plan.inputs.iter().any(follows_time)
}

/// Whether [`Query::new`] is certain to be quick. It computes the plan's constants, which can take any time.
pub fn is_light_plan(plan: &Plan) -> bool {
    let is_light_step = match &plan.op {
        Op::Filter(predicate) => is_light(predicate),
        Op::Project(exprs) => exprs.iter().all(is_light),
        Op::TopN(top) => top.order.iter().all(|key| is_light(&key.expr)),
        _ => plan.inputs.is_empty(),
    };
    is_light_step && plan.inputs.iter().all(is_light_plan)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use freshet_plan::Comparison;
    use freshet_protocol::ViewId;

    use super::*;

    fn compare(column: usize, comparison: Comparison, value: i64) -> Expr {
        let args = vec![Expr::column(column, Type::Int4), Expr::literal(Value::Int(value), Type::Int4)];
        Expr { kind: ExprKind::Call(Function::Compare(comparison), args), ty: Type::Bool }
    }

    #[test]
    fn hidden_value_by_time() {
        let (view, types) = (ViewId(1), vec![Type::Int4; 3]);
        let columns = ["id", "owner", "salary"].map(|name| Column { name: name.into(), ty: Type::Int4 });
        let wanted = Expr::all(vec![compare(0, Comparison::Eq, 1), compare(2, Comparison::Gt, 100)]).unwrap();
        let source = Plan { op: Op::View(view), inputs: Vec::new(), types: types.clone() };
        let plan = Plan { op: Op::Filter(wanted), inputs: vec![source], types: types.clone() };
        let policy = compare(1, Comparison::NotEq, 0);
        let query = Query::new(&plan, Source::View(view), &columns, Some(&policy));

        let row = |values: [i64; 3]| Codec::rows(&types).encode_values(&values.map(Value::Int));
        let rows = [[1, 0, 50], [1, 0, 150], [1, 7, 50], [1, 7, 150]].map(row);
        assert_eq!(query.lookup.conditions, [], "neither an id nor a salary decides what is read");
        let mut kept = Vec::new();
        query.pass_visible(|offer| rows.iter().for_each(|row| offer(row, 1)), |row, _| kept.push(row.to_vec()));
        assert_eq!(kept, rows[3..]);
    }

    /// Also `sorted_changes_tell_hidden_value_by_time`.
    #[test]
    fn page_tells_hidden_value_by_time() {
        let (view, types) = (ViewId(1), vec![Type::Int4; 3]);
        let columns = ["id", "owner", "salary"].map(|name| Column { name: name.into(), ty: Type::Int4 });
        let source = Plan { op: Op::View(view), inputs: Vec::new(), types: types.clone() };
        let op = Op::Filter(compare(2, Comparison::Gt, 100));
        let plan = Plan { op, inputs: vec![source.clone()], types: types.clone() };
        let query = |plan: &Plan, comparison| {
            let mut query = Query::new(plan, Source::View(view), &columns, Some(&compare(1, comparison, 5)));
            query.lookup.order = vec![SortColumn::ascending(2)];
            query
        };
        for (comparison, meets_hidden_rows) in
            [(Comparison::NotEq, true), (Comparison::Lt, true), (Comparison::Eq, false)]
        {
            let of_policy = query(&source, comparison).probe(false);
            for has_bound in [false, true] {
                assert_eq!(query(&plan, comparison).probe(has_bound).key() == of_policy.key(), meets_hidden_rows);
            }
        }

        let row = |values: [i64; 3]| Codec::rows(&types).encode_values(&values.map(Value::Int));
        let rows = [[1, 5, 150], [2, 7, 50], [3, 7, 150], [4, 7, 200], [5, 7, 201]].map(row);
        let changes: freshet_rows::Changes = rows.iter().map(|row| (&row[..], 1)).collect();
        let (query, mut bound, mut kept) = (query(&plan, Comparison::NotEq), Vec::new(), Vec::new());
        query.layout.write_sort_key(&rows[3], &query.lookup.order, &mut bound);
        query.select_visible(&query.probe(true), Some(&bound), changes.as_bytes(), |row, _| kept.push(row.to_vec()));
        assert_eq!(kept, rows[2..4]);

        // Running the policy passes interruption points, whose number stands in for its time.
        let hidden: freshet_rows::Changes = [(&rows[0][..], 1)].into_iter().collect();
        let [short, beyond] = [&rows[1], &rows[3]].map(|last| {
            let (points, mut bound) = (Rc::new(Cell::new(0)), Vec::new());
            query.layout.write_sort_key(last, &query.lookup.order, &mut bound);
            let counted = points.clone();
            let count = move |_| {
                counted.update(|points| points + 1);
                Ok::<_, ()>(())
            };
            let select = || query.select_visible(&query.probe(true), Some(&bound), hidden.as_bytes(), |_, _| {});
            freshet_limits::supervise(count, select).unwrap();
            points.get()
        });
        assert!(short > 0 && short == beyond, "the policy passed {short} and {beyond} points");
    }

    #[test]
    fn light_query_fills_memory() {
        let is_light = |constants: usize| {
            let (view, columns) = (ViewId(1), [Column { name: "id".into(), ty: Type::Int4 }]);
            let source = Plan { op: Op::View(view), inputs: Vec::new(), types: vec![Type::Int4] };
            let exprs = vec![Expr::literal(Value::Text("x".repeat(1000)), Type::Text); constants];
            let plan = Plan { op: Op::Project(exprs), inputs: vec![source], types: vec![Type::Text; constants] };
            Query::new(&plan, Source::View(view), &columns, None).is_light
        };
        assert!(is_light(1) && !is_light(100));
    }
}
