//! The pre-aggregation of all views over one input.

use std::collections::BTreeSet;

use freshet_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, Function, Partial, TotalsCall, Value};
use freshet_rows::{Batch, Field};
use freshet_scalar::can_fail;
use smallvec::SmallVec;

use super::messages::Records;
use super::pass::Pass;
use super::vector::Slots;
use super::{Accumulation, cells};
use crate::select::{Coding, Selector, Term, Terms, Wants};
use crate::{Emit, OverBudget, Transform};

pub struct Partials {
    cohorts: Vec<Cohort>,
}

/// Views that read the same chunks: one of the [`cells::families`], or all the others.
struct Cohort {
    selector: Selector,
    /// In ascending order, and the member of each.
    outputs: Vec<u32>,
    members: Vec<Member>,
    is_family: bool,
}

pub(super) struct Member {
    pub group: SmallVec<[(Term, Coding); 4]>,
    pub calls: Vec<Call>,
    pub slots: Slots,
    /// As [`Partial::is_distinct`].
    pub is_distinct: bool,
}

pub(super) struct Call {
    pub accumulation: Accumulation,
    /// What it is ordered by, and then its argument.
    pub terms: SmallVec<[Term; 2]>,
    pub filter: Option<Term>,
    /// If it adds up `CASE WHEN test THEN 1 ELSE 0 END`, that test. It then has no terms.
    pub indicator: Option<Term>,
    /// If it keeps values, its terms and how they are encoded.
    pub coded: SmallVec<[(Term, Coding); 1]>,
    /// Its filter is false, since another part of the aggregate feeds it.
    pub takes_nothing: bool,
    pub skips_nulls: bool,
    /// If it is a minimum or a maximum, the field in which the value that it wants is the least.
    pub extreme: Option<Field>,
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
        Self { cohorts }
    }
}

impl Cohort {
    fn new(
        partials: &[Partial],
        outputs: impl IntoIterator<Item = u32>,
        is_family: bool,
        concerns: Option<usize>,
    ) -> Self {
        let (mut terms, mut members, mut wants) = (Terms::default(), Vec::new(), Vec::new());
        for output in outputs {
            let Partial { filter, aggregate, append_only, is_distinct } = &partials[output as usize];
            let coding =
                |at| if *is_distinct && at + 1 == aggregate.group.len() { Coding::Blocks } else { Coding::Values };
            let group = aggregate.group.iter().enumerate();
            let group: SmallVec<_> =
                group.map(|(at, expr)| (terms.add(expr), coding(at)(Field::key(expr.ty)))).collect();
            let calls: Vec<_> =
                aggregate.calls.iter().map(|call| Call::new(call, *append_only, is_family, &mut terms)).collect();
            let of_calls = calls.iter().flat_map(|call| call.terms.iter().chain(&call.filter).chain(&call.indicator));
            let terms = group.iter().map(|(term, _)| term).chain(of_calls).copied().collect();
            wants.push(Wants { output, filter, lenient: false, terms });
            let slots = Slots::new(calls.iter().map(|call| &call.accumulation));
            members.push(Member { group, calls, slots, is_distinct: *is_distinct });
        }
        let outputs: Vec<u32> = wants.iter().map(|wants| wants.output).collect();
        // A family's cells are cut by all that is indexed.
        let calls =
            outputs.iter().filter(|_| !is_family).flat_map(|output| &partials[*output as usize].aggregate.calls);
        let tests: Vec<_> = calls.flat_map(|call| call.filter.iter().chain(indicated(call))).collect();
        Self { selector: Selector::new(&wants, &tests, terms, concerns), outputs, members, is_family }
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let batches = self.selector.take();
        if batches.is_empty() {
            return Ok(());
        }
        let mut chunks = self.selector.chunks(&batches);
        let mut summed = None;
        if let [chunk] = &mut chunks[..]
            && self.is_family
            && self.selector.concerns_all(chunk)
        {
            self.selector.prepare_classes(chunk, out)?;
            out.work(&self.outputs)?;
            if let Some((cells, sums)) = cells::condense(chunk, &self.selector, &self.members[0]) {
                (*chunk, summed) = (cells, Some(sums));
            }
        }
        let mut records = Records::new();
        self.selector.select(&chunks, out, |outputs, parts, out| {
            let pass = |output| Pass { parts, summed: summed.as_ref(), output };
            let member = |output| &self.members[self.outputs.partition_point(|other| other < output)];
            outputs.iter().try_for_each(|output| pass(*output).run(member(output), &mut records, out))
        })?;
        drop(chunks);
        self.selector.release();
        Ok(())
    }
}

impl Call {
    fn new(call: &AggregateCall, append_only: bool, is_family: bool, terms: &mut Terms) -> Self {
        assert!(!call.distinct, "the planner takes DISTINCT out of calls");
        let order = call.function.order();
        // A family adds up each of its arguments only once anyway.
        let indicator = indicated(call).filter(|_| !is_family);
        let arg = call.arg.as_ref().filter(|_| indicator.is_none());
        let accumulation = Accumulation::of(&TotalsCall::of(call), append_only);
        let fields = match &accumulation {
            Accumulation::Sums(_) => &[],
            Accumulation::Least(field) => std::slice::from_ref(field),
            Accumulation::Bag(fields) => &fields[..],
        };
        let own: SmallVec<_> = order.iter().map(|key| &key.expr).chain(arg).map(|expr| terms.add(expr)).collect();
        Self {
            coded: own.iter().copied().zip(fields.iter().copied().map(Coding::Values)).collect(),
            extreme: matches!(call.function, AggregateFunction::Min | AggregateFunction::Max).then(|| fields[0]),
            accumulation,
            filter: call.filter.as_ref().map(|filter| terms.add(filter)),
            takes_nothing: call
                .filter
                .as_ref()
                .is_some_and(|filter| filter.kind == ExprKind::Literal(Value::Bool(false))),
            terms: own,
            indicator: indicator.map(|test| terms.add(test)),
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
            // Cells are formed of one chunk at a time.
            if cohort.selector.gather(batch) || cohort.is_family && !cohort.selector.is_plain() {
                cohort.flush(out)?;
            }
        }
        Ok(())
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.cohorts.iter_mut().try_for_each(|cohort| cohort.flush(out))
    }
}
