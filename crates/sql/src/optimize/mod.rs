//! From a bound query to its plan. There are no statistics, and a standing query outlives any: each pass applies rules
//! that are right for all data, and the result depends on nothing but the query.

mod alternatives;
mod as_of;
mod clock_tables;
mod clock_terms;
mod closing;
mod constants;
mod decorrelate;
pub mod deferral;
mod differences;
mod differing;
mod early_limits;
mod extremes;
mod first_rows;
mod join_order;
mod kept_keys;
mod lower;
mod moving;
mod nearest;
mod notes;
mod panes;
mod partitions;
mod peaks;
mod periods;
mod points;
mod predicates;
mod push_down;
mod reducers;
mod single_rows;
mod sliding_panes;
mod snowflakes;
mod solving;
mod spans;
mod thresholds;
mod trim;
mod unnest;
mod view_ties;

use freshet_plan::{Expr, Op, Plan};

pub use closing::emit_on_close;
use notes::Before;
pub use notes::noting_passes;
pub use periods::Nearest;
pub use predicates::opposite;
use push_down::push_down;
use trim::JoinOrder;

pub use self::view_ties::optimize_query;
use crate::Result;
use crate::limits::{NESTING_MAX, OPERATORS_MAX, check_depth, too_complex};
use crate::rel::{Context, Rel, Var, exprs, ids, op_exprs};

/// The result of optimizing one query.
pub struct Optimized {
    pub plan: Plan,
    /// The columns that identify a row.
    pub key: Option<Vec<usize>>,
}

/// One step of optimization. Each is described in full at the top of the module that implements it.
#[derive(Clone, Copy, Debug)]
enum Pass {
    /// Refuses a query that has become too deep, or needs too many operators.
    CheckSize,
    /// Makes the copies of a CTE or a subquery break ties alike.
    SettleTies,
    /// Records the output columns that identify a row, if it can prove any. Otherwise the earlier key stands.
    FindKey,
    /// Removes the work whose results nobody reads.
    Trim(JoinOrder),
    /// Moves filters towards the sources.
    PushDownFilters,
    /// Makes a row of a lateral subquery fail only if an outer row asks for it.
    DeferLateralErrors,
    /// Turns correlated subqueries into ordinary joins.
    Decorrelate,
    /// Chooses the order of the joins.
    OrderJoins,
    /// Joins a single row to an aggregate's groups, instead of to its input.
    JoinSingleRowsLate,
    /// Turns a window function over a whole partition into a join with an aggregate.
    JoinPartitions,
    /// Moves limits towards the sources.
    SinkLimits,
    /// Rewrites aggregates that have a filter on a moving bound, such as `at > now() - '1 hour'`.
    SplitSpans,
    /// Derives `b.k = 7` from `a.k = 7 AND a.k = b.k`.
    SpreadConstants,
    /// Rewrites expressions over `now()` or a scalar subquery, so that a change of that value touches few rows.
    SettleMovingValues,
    /// Turns `x - bound > 1` into `x > 1 + bound`.
    SolveComparisons,
    /// Compares a moving bound in an `EXISTS` with each key's extreme.
    CompareExtremes,
    /// Turns a join with a table that holds the time into a sliding window.
    SplitClockJoins,
    /// Computes an aggregate only for the keys that the other side of its join keeps.
    AggregateKeptKeys,
    /// Moves semi and anti joins towards the sources.
    SinkSemiJoins,
    /// Gives each term that a filter compares with `now()` a join of its own.
    PartTerms,
    /// Has the filters of small tables without keys drop rows before the joins ahead of them.
    ReduceJoins,
    /// Moves limits below left lookups and moving bounds.
    LimitEarly,
    /// Turns a join on `a.x = b.x OR a.y = b.y` into one join for each alternative.
    SplitAlternatives,
    /// Turns two semi or anti joins with `<>` on one key into one.
    MergeDiffering,
    /// Gives a semi or anti join on an inequality only the highest and lowest values of each key.
    KeepExtremes,
}

/// The passes, in the order in which they run.
const PASSES: &[Pass] = &[
    Pass::CheckSize,
    Pass::SettleTies,
    // Filters go first, so that what decorrelation copies is small and has its join keys.
    Pass::Trim(JoinOrder::Open),
    Pass::PushDownFilters,
    Pass::FindKey,
    Pass::DeferLateralErrors,
    Pass::Decorrelate,
    Pass::CheckSize,
    Pass::PushDownFilters,
    Pass::Trim(JoinOrder::Open),
    Pass::PushDownFilters,
    Pass::OrderJoins,
    Pass::PushDownFilters,
    Pass::Trim(JoinOrder::Final),
    Pass::FindKey,
    // The remaining passes make the plan cheaper to maintain. Its key can no longer be proved after them.
    Pass::JoinSingleRowsLate,
    Pass::JoinPartitions,
    Pass::PushDownFilters,
    Pass::SinkLimits,
    Pass::Trim(JoinOrder::Final),
    Pass::SplitSpans,
    Pass::SpreadConstants,
    Pass::PushDownFilters,
    Pass::Trim(JoinOrder::Final),
    Pass::SettleMovingValues,
    Pass::Trim(JoinOrder::Final),
    Pass::SolveComparisons,
    Pass::CompareExtremes,
    Pass::SplitClockJoins,
    Pass::AggregateKeptKeys,
    Pass::SinkSemiJoins,
    Pass::PartTerms,
    Pass::ReduceJoins,
    Pass::LimitEarly,
    Pass::SplitAlternatives,
    Pass::Trim(JoinOrder::Final),
    Pass::MergeDiffering,
    Pass::KeepExtremes,
    Pass::CheckSize,
];

/// The passes that run after lowering, on the plan in its canonical form, in which equal subplans can be recognized.
const PLAN_PASSES: &[(&str, PlanPass)] = &[
    ("FindAsOfJoins", |_, plan| periods::find_as_of_joins(plan)),
    ("FindNearest", |_, plan| nearest::find_nearest(plan)),
    ("AddUpPanes", |_, plan| panes::add_up_panes(plan)),
    ("FindPeaks", |_, plan| peaks::find_peaks(plan)),
    ("SlideByPanes", |context, plan| sliding_panes::slide_by_panes(context.catalog, plan)),
];

type PlanPass = fn(&Context, Plan) -> Plan;

/// Runs [`PASSES`] on a bound query, lowers it to a plan that yields `outputs`, and runs [`PLAN_PASSES`] on that.
pub fn optimize(context: &Context, rel: Rel, outputs: Vec<Expr>) -> Result<Optimized> {
    // Binding has put each time zone into the expressions that depend on it. In those that a rewrite adds, a day has 24 hours.
    freshet_scalar::in_time_zone(freshet_scalar::Zone::utc(), || run_passes(context, rel, outputs))
}

fn run_passes(context: &Context, rel: Rel, outputs: Vec<Expr>) -> Result<Optimized> {
    let vars: Vec<Var> = outputs.iter().map(|expr| context.var(expr.ty)).collect();
    let mut rel = rel.map(vars.iter().copied().zip(outputs).collect());
    let mut optimizer = Optimizer { context, outputs: &vars, key: None };
    for &pass in PASSES {
        let before = Before::new(&rel);
        rel = optimizer.run(pass, rel)?;
        before.note_if_changed(&rel, format_args!("{pass:?}"));
    }

    let mut plan = lower::lower(rel, &vars);
    for (name, pass) in PLAN_PASSES {
        let before = Before::new(&plan);
        plan = pass(context, plan);
        before.note_if_changed(&plan, format_args!("{name}"));
    }
    check_plan(context, &plan, 1, 0)?;
    Ok(Optimized { plan, key: optimizer.key })
}

/// What the passes over one query share.
struct Optimizer<'a, 'c> {
    context: &'a Context<'c>,
    /// The variables that hold the query's output columns.
    outputs: &'a [Var],
    /// What [`Pass::FindKey`] has found so far, as positions in `outputs`.
    key: Option<Vec<usize>>,
}

impl Optimizer<'_, '_> {
    fn run(&mut self, pass: Pass, mut rel: Rel) -> Result<Rel> {
        let context = self.context;
        Ok(match pass {
            Pass::CheckSize => {
                check_size(context, &rel)?;
                rel
            }
            Pass::SettleTies if context.is_frugal() => {
                rel.settle_ties(context);
                rel
            }
            Pass::SettleTies => {
                rel.settle_ties_of_copies(context);
                rel
            }
            Pass::FindKey => {
                let outputs: Vec<usize> = self.outputs.iter().map(|var| var.id).collect();
                if let Some(key) = rel.dependencies(context).key_among(&outputs) {
                    self.key = Some(key);
                }
                rel
            }
            Pass::Trim(order) => trim::trim(context, order, rel, ids(self.outputs)),
            Pass::PushDownFilters => push_down(rel),
            Pass::DeferLateralErrors => deferral::defer_lateral_errors(context, rel)?,
            Pass::Decorrelate => decorrelate::decorrelate(context, rel)?,
            Pass::OrderJoins => join_order::order_joins(context, rel),
            Pass::JoinSingleRowsLate => single_rows::join_single_rows_late(context, rel),
            Pass::JoinPartitions => partitions::join_partitions(context, rel, false)?,
            Pass::SinkLimits => first_rows::sink_limits(context, rel),
            Pass::SplitSpans => {
                let moving = moving::moving_values(&rel).iter().flat_map(Rel::ids).collect();
                spans::split_spans(context, &mut rel, &moving)?;
                rel
            }
            Pass::SpreadConstants => constants::spread_constants(rel),
            Pass::SettleMovingValues => moving::settle_moving_values(context, rel)?,
            Pass::SolveComparisons => solving::solve_comparisons(rel),
            Pass::CompareExtremes => thresholds::compare_extremes(context, rel),
            Pass::SplitClockJoins => clock_tables::split_clock_joins(context, rel, &ids(self.outputs))?,
            Pass::AggregateKeptKeys => kept_keys::aggregate_kept_keys(context, rel),
            Pass::SinkSemiJoins => join_order::sink_semi_joins(context, rel),
            Pass::PartTerms => moving::part_terms(context, rel),
            Pass::ReduceJoins => reducers::reduce_joins(context, rel),
            Pass::LimitEarly => early_limits::limit_early(context, rel),
            Pass::SplitAlternatives => alternatives::split_alternatives(context, rel)?,
            Pass::MergeDiffering => differing::merge_differing(context, rel),
            Pass::KeepExtremes => extremes::keep_extremes(context, rel)?,
        })
    }
}

fn check_size(context: &Context, rel: &Rel) -> Result<()> {
    context.check_depth(rel.depth())?;
    let operators_max = OPERATORS_MAX * context.room().operators;
    if rel.sum(&|_| 1) > operators_max { Err(too_complex("needs too many operators")) } else { Ok(()) }
}

/// `stages` counts the operators with state above this one.
fn check_plan(context: &Context, plan: &Plan, depth: usize, stages: usize) -> Result<()> {
    let has_state =
        matches!(plan.op, Op::Join(_) | Op::AsOf(_) | Op::Nearest(_) | Op::Aggregate(_) | Op::TopN(_) | Op::Window(_));
    let stages = stages + usize::from(has_state);
    context.check_depth(depth)?;
    check_depth(stages.div_ceil(context.room().stages))?;
    if depth + op_exprs(&plan.op).into_iter().map(exprs::depth).max().unwrap_or(0) > NESTING_MAX {
        return Err(too_complex("is nested too deeply"));
    }
    for expr in op_exprs(&plan.op) {
        context.check_expr_depth(expr)?;
        freshet_scalar::check_constants(expr)?;
    }
    plan.inputs.iter().try_for_each(|input| check_plan(context, input, depth + 1, stages))
}
