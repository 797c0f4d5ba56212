//! Makes the copies of a relation break ties alike.
//!
//! A top-N or a window breaks ties on the columns that are read above it. Each copy of a CTE, for one, is trimmed to the
//! columns that its own reader needs, so the copies would pick different rows. Their order must then leave no tie.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use freshet_plan::{Counting, Expr, ExprKind, Function, Op, WindowCall};

use super::exprs::{ascending, by_spelling, intern, replace};
use super::{Context, Ids, Rel, Var, ids, op_exprs_mut};

impl Rel {
    /// Settles the ties of every operator that may occur more than once: that sorts rows of the same sources in the
    /// same way as another.
    pub fn settle_ties_of_copies(&mut self, context: &Context) {
        // A copy in a subquery may differ in that its errors are deferred, which also adds operators and calls.
        fn bare(expr: &Expr) -> Expr {
            replace(expr, &mut |part| match &part.kind {
                ExprKind::Call(Function::OrNull, args) => Some(bare(&args[0])),
                _ => None,
            })
        }
        // Both walks visit the operators in one order.
        // Returns a hash of the sources.
        fn shape(rel: &Rel, shapes: &mut Vec<u64>) -> u64 {
            let (mut hasher, mut op) = (DefaultHasher::new(), rel.op.clone());
            let sources = rel.inputs.iter().map(|input| shape(input, shapes)).reduce(u64::wrapping_add);
            if let Op::Window(window) = &mut op {
                window.calls.clear();
            }
            op_exprs_mut(&mut op).into_iter().for_each(|expr| *expr = bare(expr).remap(&|_| 0));
            (sources, op).hash(&mut hasher);
            sources.unwrap_or(*shapes.push_mut(hasher.finish()))
        }
        fn settle(context: &Context, rel: &mut Rel, are_copies: &mut impl Iterator<Item = bool>) {
            rel.inputs.iter_mut().for_each(|input| settle(context, input, are_copies));
            if are_copies.next() == Some(true) {
                rel.settle_own_ties(context);
            }
        }
        if self.is_repeatable() {
            return;
        }
        let (mut shapes, mut counts) = (Vec::new(), HashMap::<u64, usize>::new());
        shape(self, &mut shapes);
        shapes.iter().for_each(|shape| *counts.entry(*shape).or_default() += 1);
        settle(context, self, &mut shapes.iter().map(|shape| counts[shape] > 1));
    }

    /// Settles all ties in a relation that is about to be copied.
    pub fn settle_ties(&mut self, context: &Context) {
        self.inputs.iter_mut().for_each(|input| input.settle_ties(context));
        self.settle_own_ties(context);
    }

    fn settle_own_ties(&mut self, context: &Context) {
        let (partition, order, keys) = match &mut self.op {
            Op::TopN(top) if top.counting == Counting::Rows => (&top.partition, &[][..], &mut top.order),
            Op::Window(window) if window.calls.iter().any(WindowCall::breaks_ties) => {
                (&window.partition, &window.order[..], &mut window.ties)
            }
            _ => return,
        };
        let sorted = order.iter().chain(&*keys).map(|key| &key.expr);
        let known: Ids = partition.iter().chain(sorted).filter_map(Expr::as_column).collect();
        let dependencies = self.inputs[0].dependencies(context);
        if !dependencies.is_key(known.clone()) {
            let columns = self.inputs[0].identifying_columns(context);
            keys.extend(columns.iter().filter(|var| !known.contains(&var.id)).map(|var| ascending(var.expr())));
            if !dependencies.is_key(ids(&columns)) {
                for key in columns.iter().filter_map(|var| by_spelling(&var.expr())) {
                    intern(keys, key);
                }
            }
        }
    }

    /// Columns that tell apart any two rows that differ: a key, or else all that are not computed from the others.
    pub fn identifying_columns(&self, context: &Context) -> Vec<Var> {
        fn given(rel: &Rel) -> Vec<Var> {
            let own = rel.defines.iter().filter(|_| !matches!(rel.op, Op::Project(_)));
            // The one row of a scalar subquery follows from the row that it is joined to.
            let is_scalar = rel.is_product() && rel.inputs[1].has_exactly_one_row();
            let inputs = if is_scalar { &rel.inputs[..1] } else { rel.visible_inputs() };
            inputs.iter().flat_map(given).chain(own.copied()).collect()
        }
        let columns = given(self);
        match self.dependencies(context).key_among(&Vec::from_iter(columns.iter().map(|var| var.id))) {
            Some(key) => key.into_iter().map(|at| columns[at]).collect(),
            None => columns,
        }
    }
}
