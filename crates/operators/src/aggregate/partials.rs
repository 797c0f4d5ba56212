//! The pre-aggregation of all views over one input.

use freshet_plan::{AggregateCall, AggregateFunction, Partial, TotalsCall};
use freshet_rows::{Batch, Field};

use super::Accumulation;
use super::grouping::Grouper;
use super::pass::Pass;
use super::values::Scratch;
use crate::select::{Memo, Selector, Term, Terms, Wants};
use crate::{Emit, OverBudget, Transform};

pub struct Partials {
    selector: Selector,
    members: Vec<Member>,
    grouper: Grouper,
    scratch: Scratch,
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
}

impl Partials {
    pub fn new(partials: &[Partial]) -> Self {
        let mut terms = Terms::default();
        let members = partials.iter().map(|Partial { aggregate, append_only, .. }| {
            let group = aggregate.group.iter().map(|expr| (terms.add(expr), Field::key(expr.ty))).collect();
            let calls = aggregate.calls.iter().map(|call| Call::new(call, *append_only, &mut terms));
            Member { group, calls: calls.collect() }
        });
        let members: Vec<Member> = members.collect();
        let wants = partials.iter().zip(&members).map(|(partial, Member { group, calls })| {
            let of_calls = calls.iter().flat_map(|call| call.terms.iter().chain(&call.filter));
            let terms = group.iter().map(|(term, _)| term).chain(of_calls).copied().collect();
            Wants { filter: &partial.filter, lenient: false, terms }
        });
        let selector = Selector::new(&wants.collect::<Vec<_>>(), terms);
        Self { selector, members, grouper: Grouper::default(), scratch: Scratch::default() }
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
            skips_nulls: !matches!(call.function, AggregateFunction::Nth { .. }),
        }
    }
}

impl Transform for Partials {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.selector.gather(batch) { self.flush(out) } else { Ok(()) }
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let shared = Memo::default();
        self.selector.select(out, |members, chunk, rows, out| {
            let addends = if chunk.is_whole() { &shared } else { &Memo::default() };
            let mut pass = Pass { chunk, grouper: &mut self.grouper, scratch: &mut self.scratch, addends };
            members.iter().try_for_each(|&member| pass.member(&self.members[member as usize], member, rows, out))
        })
    }
}
