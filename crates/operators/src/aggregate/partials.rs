//! The pre-aggregation of all views over one input.

use std::collections::BTreeSet;

use freshet_plan::{AggregateCall, AggregateFunction, Partial, TotalsCall};
use freshet_rows::{Batch, Field};
use indexmap::IndexMap;

use super::grouping::Grouper;
use super::pass::{Pass, Prepared};
use super::values::Scratch;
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
}

pub(super) struct Call {
    pub accumulation: Accumulation,
    /// What it is ordered by, and then its argument.
    pub terms: Vec<Term>,
    pub filter: Option<Term>,
    pub skips_nulls: bool,
    pub is_extreme: bool,
    /// Its argument is the sums of an [`AggregateFunction::Partial`].
    pub is_final: bool,
}

impl Partials {
    pub fn new(partials: &[Partial]) -> Self {
        let families = cells::families(partials);
        let mut others: BTreeSet<u32> = (0..partials.len() as u32).collect();
        families.iter().flatten().for_each(|output| _ = others.remove(output));
        let mut cohorts: Vec<Cohort> = families.into_iter().map(|family| Cohort::new(partials, family, true)).collect();
        cohorts.extend((!others.is_empty()).then(|| Cohort::new(partials, others, false)));
        Self { cohorts, grouper: Grouper::default(), scratch: Scratch::default() }
    }
}

impl Cohort {
    fn new(partials: &[Partial], outputs: impl IntoIterator<Item = u32>, is_family: bool) -> Self {
        let (mut terms, mut members, mut wants) = (Terms::default(), IndexMap::new(), Vec::new());
        for output in outputs {
            let Partial { filter, aggregate, append_only } = &partials[output as usize];
            let group: Vec<_> = aggregate.group.iter().map(|expr| (terms.add(expr), Field::key(expr.ty))).collect();
            let calls: Vec<_> = aggregate.calls.iter().map(|call| Call::new(call, *append_only, &mut terms)).collect();
            let of_calls = calls.iter().flat_map(|call| call.terms.iter().chain(&call.filter));
            let terms = group.iter().map(|(term, _)| term).chain(of_calls).copied().collect();
            wants.push(Wants { output, filter, lenient: false, terms });
            members.insert(output, Member { group, calls });
        }
        // A family's cells are cut by all that is indexed.
        let calls =
            members.keys().filter(|_| !is_family).flat_map(|output| &partials[*output as usize].aggregate.calls);
        let tests: Vec<_> = calls.filter_map(|call| call.filter.as_ref()).collect();
        Self { selector: Selector::new(&wants, &tests, terms), members, is_family }
    }

    fn flush(&mut self, grouper: &mut Grouper, scratch: &mut Scratch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Some(batch) = self.selector.take() else { return Ok(()) };
        let chunk = self.selector.chunk(&batch);
        if self.is_family {
            self.selector.prepare_classes(&chunk, out)?;
            out.work(&self.members.keys().copied().collect::<Vec<_>>())?;
        }
        let typical = self.members.values().next().filter(|_| self.is_family);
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
    fn new(call: &AggregateCall, append_only: bool, terms: &mut Terms) -> Self {
        assert!(!call.distinct, "the planner takes DISTINCT out of calls");
        let order = call.function.order();
        Self {
            accumulation: Accumulation::of(&TotalsCall::of(call), append_only),
            filter: call.filter.as_ref().map(|filter| terms.add(filter)),
            terms: order.iter().map(|key| &key.expr).chain(&call.arg).map(|expr| terms.add(expr)).collect(),
            is_extreme: matches!(call.function, AggregateFunction::Min | AggregateFunction::Max),
            is_final: matches!(call.function, AggregateFunction::Final { .. }),
            skips_nulls: !matches!(call.function, AggregateFunction::Nth { .. } | AggregateFunction::ArrayAgg { .. }),
        }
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
