//! What a rewrite has to know about a relation before it copies it, or changes which rows reach it.
//!
//! A *scan* is a table or a view under any filters and projections.

use freshet_plan::{Expr, JoinKind, Op};
use freshet_scalar::{can_fail, can_overflow};

use super::exprs::is_pin;
use super::{Context, Ids, Rel, ids};

impl Rel {
    /// What is below the filters and projections at the top.
    pub fn scanned(&self) -> &Rel {
        if matches!(self.op, Op::Filter(_) | Op::Project(_)) { self.inputs[0].scanned() } else { self }
    }

    pub fn scanned_mut(&mut self) -> &mut Rel {
        if matches!(self.op, Op::Filter(_) | Op::Project(_)) { self.inputs[0].scanned_mut() } else { self }
    }

    /// Whether this is a scan of a table with a [pin](is_pin). Without statistics, that is the best sign that few rows pass.
    pub fn is_pinned(&self) -> bool {
        matches!(self.scanned().op, Op::Table(_)) && self.any(&|rel| rel.conjuncts().iter().any(is_pin))
    }

    /// Whether this is a scan of a table without a key.
    pub fn is_append_only(&self, context: &Context) -> bool {
        matches!(&self.scanned().op, Op::Table(id) if context.catalog.tables[id].key.is_none())
    }

    /// Whether this operator or any below it can raise an error.
    pub fn can_fail(&self) -> bool {
        self.any(&|rel| {
            rel.exprs().into_iter().any(can_fail)
                || matches!(&rel.op, Op::Aggregate(aggregate) if aggregate.calls.iter().any(can_overflow))
        })
    }

    /// Whether it reads a table with a watermark. A join can drop such rows from its state as time passes, but not if they
    /// come through a lookup or an aggregate, which may bring them back.
    pub fn has_watermark(&self, context: &Context) -> bool {
        self.any(&|rel| matches!(&rel.op, Op::Table(id) if context.catalog.tables[id].watermark.is_some()))
    }

    pub fn reads_now(&self) -> bool {
        self.any(&|rel| rel.op == Op::Now)
    }

    /// A copy that shares no variable with the original, and the function that gives each variable's new number.
    pub fn renamed_copy(&self, context: &Context) -> (Rel, impl Fn(usize) -> usize + use<>) {
        fn defined(rel: &Rel) -> Ids {
            rel.inputs.iter().flat_map(defined).chain(ids(&rel.defines)).collect()
        }
        let (mut copy, new_id) = (self.clone(), context.renumbering(&defined(self)));
        copy.rename(&new_id);
        (copy, new_id)
    }

    /// A semi join with a copy of `reducer`, which the query also reads elsewhere.
    pub fn reduced_by(self, context: &Context, reducer: &Rel, on: &[Expr]) -> Rel {
        let (copy, new_id) = reducer.renamed_copy(context);
        self.join(JoinKind::Semi, copy, on.iter().map(|conjunct| conjunct.remap(&new_id)).collect())
    }

    fn any(&self, test: &impl Fn(&Rel) -> bool) -> bool {
        test(self) || self.inputs.iter().any(|input| input.any(test))
    }
}
