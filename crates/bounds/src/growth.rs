//! What bounds the state of each view, in words for its users.
//!
//! It follows two things down the graph: what bounds the rows of a stream, and what each operator before it keeps of its input.
//! It knows nothing of the data. In particular it can't tell whether a column has few distinct values.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshet_plan::{
    Aggregate, AggregateFunction, AsOf, Catalog, Clock, Comparison, Expr, ExprKind, Frontier, Function, Graph, Join,
    JoinKind, Node, Op, Stream, Task, TopN, Totals, Type, Value, Window, WindowCall,
};
use freshet_protocol::{TableId, ViewId};

use crate::graph::{derive, left_width};
use crate::monotonic::is_time;
use crate::{Frontiers, GraphFrontiers, joins};

/// What limits a number of rows. Each is a weaker limit than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bound {
    #[default]
    Constant,
    Watermark,
    Window,
    /// The rows of a keyed table, or the distinct values of some columns.
    Keys,
    /// They grow with time, as the view's own rows do.
    Result,
    Nothing,
}

impl Bound {
    /// As the HTTP catalog has it.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Constant => ("constant", "has a constant size"),
            Self::Watermark => ("watermark", "is bounded by a watermark"),
            Self::Window => ("window", "is bounded by a sliding window"),
            Self::Keys => ("keys", "is bounded by the number of distinct keys"),
            Self::Result => ("result", "grows only with the result"),
            Self::Nothing => ("nothing", "grows for ever"),
        }
    }

    /// That of the rows which a frontier has not passed.
    fn before(frontier: &Frontier) -> Option<Self> {
        frontier.clocks().map(|clock| if clock == Clock::PreviousTime { Self::Window } else { Self::Watermark }).max()
    }
}

/// What bounds the state of one view, including what it shares with others.
pub struct ViewState {
    pub bound: Bound,
    /// A sentence or two for each kind of operator that keeps rows, the least bounded first.
    pub notes: Vec<String>,
}

impl std::fmt::Display for ViewState {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        writeln!(out, "State: it {}.", self.bound.words().1)?;
        self.notes.iter().try_for_each(|note| writeln!(out, "  {note}"))
    }
}

/// An operator's name, and what to change if nothing bounds it.
type Keeper = (&'static str, &'static str);

const AGGREGATE: Keeper = (
    "An aggregate",
    "Group by a window of a column that has a watermark, or add a condition such as `time > now() - INTERVAL '1 day'`.",
);
const RANKING: Keeper =
    ("A ranking of groups", "Add a condition such as `time > now() - INTERVAL '1 day'`, or rank within each window.");
const TOP: Keeper = (
    "A top-N",
    "Partition it by a window of a column that has a watermark, or add a condition such as `time > now() - INTERVAL '1 day'`.",
);
const WINDOW_FUNCTION: Keeper =
    ("A window function", "Order it by a column that has a watermark, or partition it by a window of such a column.");
const JOIN: Keeper = (
    "A join",
    "Give both tables a watermark and bound each side's time by the other's, or add a condition such as `time > now() - INTERVAL '1 day'`.",
);
const AS_OF: Keeper = (
    "An as-of join",
    "Give the times of both its sides a watermark, with the option `idle` for a table that seldom gets rows.",
);
const NEAREST: Keeper = (
    "A search for the nearest rows",
    "Read a table of latest positions, or add a condition such as `time > now() - INTERVAL '1 day'`.",
);
const FACTS: Keeper = (
    "The store for lookups and sliding windows",
    "Every view that shares it needs a condition such as `time > now() - INTERVAL '1 day'` on the same column. A lookup FOR SYSTEM_TIME AS OF needs no such store.",
);
const RESULT: Keeper =
    ("The result", "To keep only recent rows, add a condition such as `time > now() - INTERVAL '1 day'`.");

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kept {
    bound: Bound,
    keeper: Keeper,
    table: Option<TableId>,
}

/// What is known of one stream.
#[derive(Clone, Default)]
struct Growth {
    rows: Bound,
    /// For partial aggregates, whose `rows` are their groups: the rows that they aggregate.
    aggregated_rows: Bound,
    /// The table that most of the rows come from.
    table: Option<TableId>,
    retracts: bool,
    /// By the operators up to here.
    kept: BTreeSet<Kept>,
}

impl Growth {
    fn of_all(inputs: &[&Self]) -> Self {
        let Some(largest) = inputs.iter().rev().max_by_key(|input| input.rows) else { return Self::default() };
        Self {
            aggregated_rows: inputs.iter().map(|input| input.aggregated_rows).max().unwrap_or_default(),
            retracts: inputs.iter().any(|input| input.retracts),
            kept: BTreeSet::new(),
            ..**largest
        }
    }

    /// Notes that an operator keeps so many rows, or only those before a frontier.
    fn keep(&mut self, keeper: Keeper, rows: Bound, before: Option<Bound>) {
        self.kept.insert(Kept { bound: rows.min(before.unwrap_or(rows)), keeper, table: self.table });
    }

    /// The distinct values of columns with these types. There are ever new times.
    fn groups(&self, key: impl IntoIterator<Item = Type>) -> Bound {
        let of_column = |ty| if is_time(ty) { Bound::Nothing } else { Bound::Keys };
        self.rows.min(key.into_iter().map(of_column).max().unwrap_or_default())
    }

    fn aggregate(&mut self, aggregate: &Aggregate) {
        self.aggregated_rows = self.rows;
        self.rows = self.groups(aggregate.group.iter().filter(|it| !it.columns().is_empty()).map(|expr| expr.ty));
    }

    fn total(&mut self, totals: &Totals, groups: &Frontiers) {
        use AggregateFunction::*;
        let keeps_values = totals.calls.iter().any(|call| match call.function {
            Min | Max | Nth { skipped: 0, .. } => !totals.append_only,
            Percentile { .. } | Mode { .. } | StringAgg { .. } | ArrayAgg { .. } | Nth { .. } => true,
            _ => false,
        });
        // Whether its groups are indeed the result is known only at the sink.
        let rows = if keeps_values { self.aggregated_rows } else { self.rows.min(Bound::Result) };
        if totals.rankings.is_empty() {
            let open = groups.columns.range(..totals.group.len()).filter_map(|(_, it)| Bound::before(it)).min();
            self.keep(AGGREGATE, rows, open);
        } else {
            self.keep(RANKING, rows, None);
        }
        self.retracts |= !totals.calls.is_empty();
    }

    fn limit(&mut self, top: &TopN, input: &Frontiers) {
        let shown = top.limit.map_or(self.rows, |_| self.groups(top.partition.iter().map(|expr| expr.ty)));
        self.keep(TOP, if self.retracts { self.rows } else { shown }, unpassed(input, &top.partition));
        (self.rows, self.retracts) = (shown, true);
    }

    fn window(&mut self, window: &Window, input: &Frontiers) {
        let time = window.order.first().filter(|key| !key.descending && !key.nulls_first).map(|key| &key.expr);
        let mut trimmed = unpassed(input, time.filter(|_| window.calls.iter().all(has_bounded_reach)));
        if !window.is_sessions() {
            // The last few rows of each partition stay.
            trimmed = trimmed.map(|it| it.max(self.groups(window.partition.iter().map(|expr| expr.ty))));
        }
        self.keep(WINDOW_FUNCTION, self.rows, unpassed(input, &window.partition).or(trimmed));
        self.retracts = true;
    }

    fn join_as_of(&mut self, join: &AsOf, inputs: &[&Self], frontiers: &[Frontiers]) {
        let [left, right] = [0, 1].map(|side| unpassed(&frontiers[side], [&join.times[side]]));
        let last_of_each_key = left.and(right).map(|_| Bound::Keys);
        for (side, open) in [(1, last_of_each_key), (0, if join.looks_back() { right } else { last_of_each_key })] {
            (self.rows, self.table) = (inputs[side].rows, inputs[side].table);
            self.keep(AS_OF, self.rows, open);
        }
        self.retracts = true;
    }

    fn join(&mut self, join: &Join, inputs: &[&Self], frontiers: &[Frontiers], width: usize) {
        let mut matched = [inputs[0].rows, inputs[1].rows];
        for side in 0..2 {
            let horizons = joins::horizons(join, side, &frontiers[1 - side], width);
            let mut open = horizons.iter().filter_map(|(_, horizon)| Bound::before(horizon)).min();
            if open.is_some() && inputs[1 - side].rows == Bound::Constant {
                (open, matched[side]) = (Some(Bound::Window), matched[side].min(Bound::Window));
            }
            let open = open.or(joins::crossing(join, &frontiers[1], width).map(|_| Bound::Window));
            let open = match crate::period_end(join, width) {
                // The present version of each key stays.
                Some(_) if side == 1 => open.map(|_| Bound::Keys),
                Some(_) => open,
                None => open.filter(|_| crate::spatial_sides(join, width).is_none()),
            };
            let Self { rows, table, .. } = *inputs[side];
            self.kept.insert(Kept { bound: rows.min(open.unwrap_or(rows)), keeper: JOIN, table });
        }
        self.rows = match join.kind {
            JoinKind::Semi => matched[0],
            JoinKind::Anti => inputs[0].rows,
            JoinKind::Inner => matched[0].max(matched[1]),
            JoinKind::Left | JoinKind::Full => self.rows,
        };
        self.retracts |= !matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
    }
}

/// Whether a row at the end of a partition leaves the results of most earlier rows alone.
fn has_bounded_reach(call: &WindowCall) -> bool {
    match call {
        WindowCall::Ntile(_) => false,
        WindowCall::FirstValue(_, frame)
        | WindowCall::LastValue(_, frame)
        | WindowCall::NthValue(_, _, frame)
        | WindowCall::Aggregate(_, frame) => frame.end != freshet_plan::Bound::Unbounded,
        _ => true,
    }
}

/// What bounds the rows for which none of these expressions is behind its frontier.
fn unpassed<'e>(input: &Frontiers, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<Bound> {
    exprs.into_iter().filter_map(|expr| Bound::before(&input.of_expr(expr)?)).min()
}

/// Tells what bounds each view of one graph.
pub struct StateBounds<'a> {
    catalog: &'a Catalog,
    graph: &'a Graph,
    frontiers: GraphFrontiers<'a>,
    sinks: BTreeMap<ViewId, Stream>,
    known: HashMap<Stream, Growth>,
}

impl<'a> StateBounds<'a> {
    pub fn new(catalog: &'a Catalog, graph: &'a Graph) -> Self {
        let sinks = graph.nodes.iter().filter_map(|(id, node)| match node.task {
            Task::Sink(view) => Some((view, Stream { node: *id, output: 0 })),
            _ => None,
        });
        let frontiers = GraphFrontiers::new(catalog, graph);
        Self { catalog, graph, frontiers, sinks: sinks.collect(), known: HashMap::new() }
    }

    /// `None` if the graph does not compute the view.
    pub fn of(&mut self, view: ViewId) -> Option<ViewState> {
        let Self { catalog, graph, frontiers, sinks, known } = self;
        let growth = derive(graph, known, *sinks.get(&view)?, |node, output, inputs| {
            let frontiers = Vec::from_iter(node.dependencies().map(|input| frontiers.of(*input).clone()));
            growth(catalog, graph, (node, output), inputs, &frontiers)
        });
        let note = |&Kept { bound, keeper: (keeper, advice), table }: &Kept| {
            let table = table.and_then(|id| catalog.tables.get(&id));
            let over = table.map(|table| format!(" over {}", table.name)).unwrap_or_default();
            match bound {
                Bound::Result if keeper == RESULT.0 => format!("{keeper} gains rows as time passes. {advice}"),
                Bound::Nothing => format!("{keeper}{over} {}. {advice}", bound.words().1),
                _ => format!("{keeper}{over} {}.", bound.words().1),
            }
        };
        let notes = growth.kept.iter().rev().filter(|kept| kept.bound > Bound::Constant).map(note).collect();
        Some(ViewState { bound: growth.kept.last().map(|kept| kept.bound).unwrap_or_default(), notes })
    }
}

fn growth(
    catalog: &Catalog,
    graph: &Graph,
    (node, output): (&Node, usize),
    inputs: &[&Growth],
    frontiers: &[Frontiers],
) -> Growth {
    let mut this = Growth::of_all(inputs);
    // A view that this one reads has notes of its own.
    let own = node.dependencies().zip(inputs).filter(|(it, _)| !matches!(graph.nodes[&it.node].task, Task::Sink(_)));
    this.kept = own.flat_map(|(_, input)| &input.kept).copied().collect();
    let mut slide = |filter: &[Expr]| {
        if has_sliding_window(&graph.nodes[&node.inputs[0].node], filter) {
            this.rows = this.rows.min(Bound::Window);
        }
    };
    match &node.task {
        Task::Op(Op::Table(id) | Op::Late(id)) => {
            this.retracts = node.task == Task::Op(Op::Table(*id))
                && catalog.tables.get(id).is_some_and(|table| table.key.is_some());
            (this.rows, this.table) = (if this.retracts { Bound::Keys } else { Bound::Nothing }, Some(*id));
        }
        Task::Op(Op::Now) => this.retracts = true,
        // That only computes errors.
        Task::Select(members) if members[output].filter.iter().any(is_never_true) => this.rows = Bound::Constant,
        Task::Select(members) => slide(&members[output].filter),
        Task::Partials(members) => {
            slide(&members[output].filter);
            this.aggregate(&members[output].aggregate);
        }
        Task::Totals(totals) => this.total(totals, &Frontiers::union(&Vec::from_iter(frontiers))),
        Task::Op(Op::TopN(top)) | Task::Shortlist(top) => this.limit(top, &frontiers[0]),
        Task::Op(Op::Window(window)) => this.window(window, &frontiers[0]),
        Task::Op(Op::Join(join)) => this.join(join, inputs, frontiers, left_width(graph, node)),
        Task::Op(Op::AsOf(join)) => this.join_as_of(join, inputs, frontiers),
        Task::Op(Op::Nearest(_)) => {
            this.keep(NEAREST, this.rows, None);
            (this.rows, this.retracts) = (inputs[0].rows, true);
        }
        Task::Facts(facts) => {
            let moves_on = |table| !Frontiers::of_newest(catalog, table).columns.is_empty();
            let expiry = facts.expiry.as_ref().filter(|it| !this.retracts && it.newest_of.is_none_or(moves_on));
            this.keep(FACTS, this.rows, expiry.map(|_| Bound::Window));
        }
        Task::FactIndex(_) => this.keep(FACTS, this.rows, None),
        // A kernel's dimensions are left out, since most are there for other views. They are only copies of keyed tables.
        Task::Kernel(_) => this = Growth { retracts: true, ..inputs[0].clone() },
        Task::Sink(_) => {
            if this.rows < Bound::Nothing {
                let unshown = |kept: &Kept| Kept {
                    bound: if kept.bound == Bound::Result { Bound::Nothing } else { kept.bound },
                    ..*kept
                };
                this.kept = this.kept.iter().map(unshown).collect();
            }
            this.kept.insert(Kept { bound: this.rows.min(Bound::Result), keeper: RESULT, table: None });
            this.retracts = true;
        }
        _ => {}
    }
    this
}

/// Whether this is a kernel, and a reader with this filter wants only the facts beyond a bound that moves.
fn has_sliding_window(node: &Node, filter: &[Expr]) -> bool {
    let Task::Kernel(kernel) = &node.task else { return false };
    let is_lower_bound = |conjunct: &Expr| match &conjunct.kind {
        ExprKind::Call(Function::Compare(Comparison::Gt | Comparison::GtEq), sides) => {
            !sides[1].columns().is_empty() && kernel.lookups.iter().any(|it| it.window.as_ref() == Some(&sides[0]))
        }
        _ => false,
    };
    filter.iter().any(is_lower_bound)
}

fn is_never_true(condition: &Expr) -> bool {
    match &condition.kind {
        ExprKind::Call(Function::Case, args) => args.chunks(2).filter_map(<[Expr]>::last).all(is_never_true),
        kind => *kind == ExprKind::Literal(Value::Bool(false)),
    }
}
