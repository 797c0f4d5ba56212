//! Makes a query break its ties as a materialized view of it does.
//!
//! A tie is broken by all columns that are read above it. A view also reads the [spelling](freshet_plan::Declared::SpellingOf)
//! of each `bpchar` that it shows, for its own readers. Stored views must keep their plans, so a query reads those too.

use freshet_plan::{Expr, Op, Plan};

use super::{Optimized, optimize};
use crate::Result;
use crate::rel::exprs::coalesce;
use crate::rel::{Context, Rel};

/// As [`optimize`], for a query that shows so many of its `outputs`, and only sorts by the others.
pub fn optimize_query(context: &Context, rel: Rel, mut outputs: Vec<Expr>, shown: usize) -> Result<Optimized> {
    let spelled = Vec::from_iter((0..shown).filter_map(|at| Some((at, context.spelled(&outputs[at])?))));
    if spelled.is_empty() || rel.is_repeatable() {
        return optimize(context, rel, outputs);
    }
    let mut columns = Vec::from_iter(outputs.iter().enumerate().map(|(at, output)| Expr::column(at, output.ty)));
    for (at, spelling) in spelled {
        // A spelling is NULL exactly where its value is, so this is the value. But no later step can leave the spelling out.
        columns[at] = coalesce(columns[at].clone(), Expr::column(outputs.len(), spelling.ty));
        outputs.push(spelling);
    }
    let Optimized { plan, key } = optimize(context, rel, outputs)?;
    let key = key.filter(|key| key.iter().all(|at| *at < columns.len()));
    let types = columns.iter().map(|column| column.ty).collect();
    Ok(Optimized { plan: Plan { op: Op::Project(columns), inputs: vec![plan], types }, key })
}
