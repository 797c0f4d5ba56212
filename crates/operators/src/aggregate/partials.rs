//! The pre-aggregation of all views over one input.

use std::collections::BTreeSet;

use freshet_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, Function, Partial, TotalsCall, Value};
use freshet_rows::{Batch, Field};
use freshet_scalar::can_fail;
use indexmap::IndexMap;

use super::grouping::Grouper;
use super::pass::{Pass, Prepared};
use super::values::Scratch;
use super::vector::Slots;
use super::{Accumulation, cells};
use crate::select::{Selector, Term, Terms, Wants};
use crate::{Emit, OverBudget, Transform};

pub struct Partials {
    cohorts: Vec<Cohort>,
    grouper: Grouper,
    scratch: Scratch,
}

/// Views that read the same chunks: one of the [`cells::families`], or all the others.
struct Cohort {
    selector: Selector,
    /// By output.
    members: IndexMap<u32, Member>,
    is_family: bool,
}

pub(super) struct Member {
    pub group: Vec<(Term, Field)>,
    pub calls: Vec<Call>,
    pub slots: Slots,
    /// As [`Partial::is_distinct`].
    pub is_distinct: bool,
}

pub(super) struct Call {
    pub accumulation: Accumulation,
    /// What it is ordered by, and then its argument.
    pub terms: Vec<Term>,
    pub filter: Option<Term>,
    /// If it adds up `CASE WHEN test THEN 1 ELSE 0 END`, that test. It then has no terms.
    pub indicator: Option<Term>,
    /// It is a `count(*)`, and no other call has its filter. The rows that pass need not be listed.
    pub counts_alone: bool,
    pub skips_nulls: bool,
    pub is_extreme: bool,
    /// Its argument is the sums of an [`AggregateFunction::Partial`].
    pub is_final: bool,
}

impl Partials {
    pub fn new(partials: &[Partial], concerns: Option<usize>) -> Self {
        let families = cells::families(partials);
        let mut others: BTreeSet<u32> = (0..partials.len() as u32).collect();
        families.iter().flatten().for_each(|output| _ = others.remove(output));
        let mut cohorts: Vec<Cohort> =
            families.into_iter().map(|family| Cohort::new(partials, family, true, concerns)).collect();
        cohorts.extend((!others.is_empty()).then(|| Cohort::new(partials, others, false, concerns)));
        Self { cohorts, grouper: Grouper::default(), scratch: Scratch::default() }
    }
}

impl Cohort {
    fn new(
        partials: &[Partial],
        outputs: impl IntoIterator<Item = u32>,
        is_family: bool,
        concerns: Option<usize>,
    ) -> Self {
        let (mut terms, mut members, mut wants) = (Terms::default(), IndexMap::new(), Vec::new());
        for output in outputs {
            let Partial { filter, aggregate, append_only, is_distinct } = &partials[output as usize];
            let group: Vec<_> = aggregate.group.iter().map(|expr| (terms.add(expr), Field::key(expr.ty))).collect();
            let calls: Vec<_> = aggregate
                .calls
                .iter()
                .map(|call| Call::new(call, &aggregate.calls, *append_only, is_family, &mut terms))
                .collect();
            let of_calls = calls.iter().flat_map(|call| call.terms.iter().chain(&call.filter).chain(&call.indicator));
            let terms = group.iter().map(|(term, _)| term).chain(of_calls).copied().collect();
            wants.push(Wants { output, filter, lenient: false, terms });
            let slots = Slots::new(calls.iter().map(|call| &call.accumulation));
            members.insert(output, Member { group, calls, slots, is_distinct: *is_distinct });
        }
        // A family's cells are cut by all that is indexed.
        let calls =
            members.keys().filter(|_| !is_family).flat_map(|output| &partials[*output as usize].aggregate.calls);
        let tests: Vec<_> = calls.flat_map(|call| call.filter.iter().chain(indicated(call))).collect();
        Self { selector: Selector::new(&wants, &tests, terms, concerns), members, is_family }
    }

    fn flush(&mut self, grouper: &mut Grouper, scratch: &mut Scratch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Some(batch) = self.selector.take() else { return Ok(()) };
        let chunk = self.selector.chunk(&batch);
        let is_family = self.is_family && self.selector.concerns_all(&chunk);
        if is_family {
            self.selector.prepare_classes(&chunk, out)?;
            out.work(&self.members.keys().copied().collect::<Vec<_>>())?;
        }
        let typical = self.members.values().next().filter(|_| is_family);
        let condensed = typical.and_then(|member| cells::condense(&chunk, &self.selector, member, grouper));
        let (chunk, prepared) = condensed.unwrap_or((chunk, Prepared::default()));
        let matcher = self.selector.matcher(&chunk);
        self.selector.select(&matcher, out, |outputs, narrowed, rows, out| {
            let prepared = if narrowed.is_some() { &Prepared::default() } else { &prepared };
            let matcher = narrowed.is_none().then_some(&matcher);
            let mut pass = Pass { chunk: narrowed.unwrap_or(&chunk), matcher, grouper, scratch, prepared };
            outputs.iter().try_for_each(|output| pass.member(&self.members[output], *output, rows, out))
        })
    }
}

impl Call {
    fn new(call: &AggregateCall, all: &[AggregateCall], append_only: bool, is_family: bool, terms: &mut Terms) -> Self {
        assert!(!call.distinct, "the planner takes DISTINCT out of calls");
        let order = call.function.order();
        // A family adds up each of its arguments only once anyway.
        let indicator = indicated(call).filter(|_| !is_family);
        let arg = call.arg.as_ref().filter(|_| indicator.is_none());
        Self {
            accumulation: Accumulation::of(&TotalsCall::of(call), append_only),
            filter: call.filter.as_ref().map(|filter| terms.add(filter)),
            terms: order.iter().map(|key| &key.expr).chain(arg).map(|expr| terms.add(expr)).collect(),
            indicator: indicator.map(|test| terms.add(test)),
            counts_alone: call.arg.is_none() && all.iter().filter(|other| other.filter == call.filter).count() == 1,
            is_extreme: matches!(call.function, AggregateFunction::Min | AggregateFunction::Max),
            is_final: matches!(call.function, AggregateFunction::Final { .. }),
            skips_nulls: !matches!(call.function, AggregateFunction::Nth { .. } | AggregateFunction::ArrayAgg { .. }),
        }
    }
}

/// The test in `sum(CASE WHEN test THEN 1 ELSE 0 END)`, or in such an average. That is how BI tools count some rows, and
/// the filters' index can find those.
fn indicated(call: &AggregateCall) -> Option<&Expr> {
    let ExprKind::Call(Function::Case, branches) = &call.arg.as_ref()?.kind else { return None };
    let is = |expr: &Expr, number| expr.kind == ExprKind::Literal(Value::Int(number));
    let is_sum = matches!(call.function, AggregateFunction::Sum | AggregateFunction::Avg);
    match &branches[..] {
        [test, then, otherwise] if is_sum && is(then, 1) && is(otherwise, 0) && !can_fail(test) => Some(test),
        _ => None,
    }
}

impl Transform for Partials {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        for cohort in &mut self.cohorts {
            if cohort.selector.gather(batch) {
                cohort.flush(&mut self.grouper, &mut self.scratch, out)?;
            }
        }
        Ok(())
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.cohorts.iter_mut().try_for_each(|cohort| cohort.flush(&mut self.grouper, &mut self.scratch, out))
    }
}
