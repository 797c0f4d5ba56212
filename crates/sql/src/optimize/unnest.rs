//! Evaluates a correlated relation for all values of its outer variables at once, after Neumann and Kemper's
//! "Unnesting Arbitrary Queries".
//!
//! The result has a *copy* of each outer variable. For each value that the outer side has, the rows whose copies equal it
//! (NULLs included) are the correlated relation's rows for that value. There may be rows for other values too.

use freshet_plan::{AggregateFunction, Comparison, Expr, JoinKind, Op};
use freshet_scalar::can_fail;

use super::decorrelate::hoistable;
use crate::Result;
use crate::rel::exprs::{bigint, coalesce, compare, equalities, is_not_null, reads_any, same};
use crate::rel::{Context, Deferring, Ids, Rel, Var, ids};

pub struct Unnester<'a> {
    context: &'a Context<'a>,
    /// A relation that has every value of the outer variables, and possibly others.
    source: &'a Rel,
    outer: Vec<Var>,
    /// Whether the domain is to be computed from as small a part of `source` as possible. See [`recomputed`].
    recomputes: bool,
}

impl<'a> Unnester<'a> {
    pub fn new(context: &'a Context, left: &'a mut Rel, right: &Rel) -> Self {
        let free = right.free();
        let outer: Vec<Var> = left.columns().into_iter().filter(|var| free.contains(&var.id)).collect();
        if !smallest_source(left, &ids(&outer)).is_repeatable() {
            left.settle_ties(context);
        }
        // The domain gains values that way, which must not make anything fail.
        let recomputes = context.deferring == Deferring::InRows
            && right.sum(&|rel| rel.exprs().into_iter().filter(|it| can_fail(it)).count()) == 0;
        Self { context, source: smallest_source(left, &ids(&outer)), outer, recomputes }
    }

    /// The condition for joining the outer side with an unnested relation.
    pub fn matches(&self, unnested: &Rel, copies: &[Var]) -> Vec<Expr> {
        self.equate(&self.outer, unnested, copies)
    }

    fn equate(&self, vars: &[Var], unnested: &Rel, copies: &[Var]) -> Vec<Expr> {
        let present = unnested.present(self.context);
        let equate = |(var, copy): (&Var, &Var)| match present.contains(&copy.id) {
            true => compare(var.expr(), Comparison::Eq, copy.expr()),
            false => same(var.expr(), copy.expr()),
        };
        vars.iter().zip(copies).map(equate).collect()
    }

    fn fresh_copies(&self) -> Vec<Var> {
        self.outer.iter().map(|var| self.context.var(var.ty)).collect()
    }

    /// The distinct values of the outer variables.
    fn domain(&self) -> Result<(Rel, Vec<Var>)> {
        let copies = self.fresh_copies();
        let group = copies.iter().zip(&self.outer).map(|(copy, var)| (*copy, var.expr())).collect();
        let source = match self.recomputes {
            true => recomputed(self.context, self.source, &ids(&self.outer))?,
            false => self.context.copy(self.source)?,
        };
        Ok((source.aggregate(group, Vec::new()), copies))
    }

    fn with_copies(&self, expr: &Expr, copies: &[Var]) -> Expr {
        expr.remap(&|id| self.outer.iter().position(|var| var.id == id).map_or(id, |at| copies[at].id))
    }

    fn is_independent(&self, rel: &Rel) -> bool {
        rel.free().is_disjoint(&ids(&self.outer))
    }

    pub fn unnest(&self, mut rel: Rel) -> Result<(Rel, Vec<Var>)> {
        if let Some((independent, conjuncts)) = hoistable(&rel, &ids(&self.outer)) {
            return self.attach_copies(independent, &conjuncts);
        }
        match &rel.op {
            Op::Join(join) => return self.unnest_join(join.kind, rel),
            Op::Union => {
                let copies = self.fresh_copies();
                for input in std::mem::take(&mut rel.inputs) {
                    let (input, own) = self.unnest(input)?;
                    rel.inputs.push(input.map(copies.iter().zip(own).map(|(copy, own)| (*copy, own.expr())).collect()));
                }
                rel.defines.extend(&copies);
                return Ok((rel, copies));
            }
            // An aggregate without `GROUP BY` has a row even for the outer values for which its input is empty.
            Op::Aggregate(aggregate) if aggregate.group.is_empty() => {
                let (grouped, own, counts) = group_by_outer(self, rel)?;
                let (domain, copies) = self.domain()?;
                let matched = self.equate(&copies, &grouped, &own);
                return Ok((domain.join(JoinKind::Left, grouped, matched).map(counts), copies));
            }
            _ => {}
        }
        self.unnest_unary(rel)
    }

    fn unnest_unary(&self, mut rel: Rel) -> Result<(Rel, Vec<Var>)> {
        let (input, mut copies) = self.unnest(rel.inputs.remove(0))?;
        rel.inputs.push(input);
        for expr in rel.exprs_mut() {
            *expr = self.with_copies(expr, &copies);
        }
        let columns: Vec<Expr> = copies.iter().map(|copy| copy.expr()).collect();
        match &mut rel.op {
            Op::Aggregate(aggregate) => {
                aggregate.group.splice(..0, columns);
                copies = self.fresh_copies();
                rel.defines.splice(..0, copies.clone());
            }
            Op::TopN(top) => top.partition.extend(columns),
            Op::Window(window) => window.partition.extend(columns),
            _ => {}
        }
        Ok((rel, copies))
    }

    /// Where the conjuncts equate every outer variable with something of `rel`, that is its copy, and no domain is needed.
    fn attach_copies(&self, rel: Rel, conjuncts: &[Expr]) -> Result<(Rel, Vec<Var>)> {
        let outer = ids(&self.outer);
        let definition = |var: &Var| {
            conjuncts.iter().enumerate().find_map(|(at, conjunct)| {
                equalities(conjunct)
                    .find(|it| *it.left == var.expr() && !reads_any(it.right, &outer))
                    .map(|it| (at, it))
            })
        };
        let Some(definitions) = self.outer.iter().map(definition).collect::<Option<Vec<_>>>() else {
            let (domain, copies) = self.domain()?;
            let on = conjuncts.iter().map(|conjunct| self.with_copies(conjunct, &copies)).collect();
            return Ok((domain.join(JoinKind::Inner, rel, on), copies));
        };
        let copies = self.fresh_copies();
        let others = conjuncts.iter().enumerate().filter(|(at, _)| definitions.iter().all(|(used, _)| used != at));
        let mut rest: Vec<Expr> = others.map(|(_, conjunct)| self.with_copies(conjunct, &copies)).collect();
        let mut columns = Vec::new();
        for (copy, (_, equality)) in copies.iter().zip(definitions) {
            columns.push((*copy, equality.right.clone()));
            if !equality.nulls_equal {
                rest.push(is_not_null(copy.expr()));
            }
        }
        Ok((rel.map(columns).filter(rest), copies))
    }

    fn unnest_join(&self, kind: JoinKind, rel: Rel) -> Result<(Rel, Vec<Var>)> {
        let (mut left, mut right, mut on) = rel.into_sides();
        if kind == JoinKind::Inner && self.is_independent(&left) {
            std::mem::swap(&mut left, &mut right);
        }
        let (left, copies) = self.unnest(left)?;
        on = on.iter().map(|conjunct| self.with_copies(conjunct, &copies)).collect();
        if kind != JoinKind::Full && self.is_independent(&right) {
            return Ok((left.join(kind, right, on), copies));
        }
        let (right, right_copies) = self.unnest(right)?;
        on.extend(self.equate(&copies, &right, &right_copies));
        let joined = left.join(kind, right, on);
        if kind != JoinKind::Full {
            return Ok((joined, copies));
        }
        let merged = self.fresh_copies();
        let either = copies.iter().zip(right_copies).map(|(left, right)| coalesce(left.expr(), right.expr()));
        Ok((joined.map(merged.iter().copied().zip(either).collect()), merged))
    }
}

type Definitions = Vec<(Var, Expr)>;

/// Unnests an aggregate without `GROUP BY`, omitting the outer values for which its input is empty. A left join then
/// gives those NULLs, which is right for every call but `count` (the "count bug"). The third result redefines the
/// counts to be 0 there.
pub fn group_by_outer(unnester: &Unnester, mut rel: Rel) -> Result<(Rel, Vec<Var>, Definitions)> {
    let Op::Aggregate(aggregate) = &rel.op else { unreachable!("called for aggregates") };
    let mut counts = Vec::new();
    for (var, call) in rel.defines.iter_mut().zip(&aggregate.calls) {
        if call.function == AggregateFunction::Count {
            let count = std::mem::replace(var, unnester.context.var(var.ty));
            counts.push((count, coalesce(var.expr(), bigint(0))));
        }
    }
    let (grouped, copies) = unnester.unnest_unary(rel)?;
    Ok((grouped, copies, counts))
}

/// A copy of the [`smallest_source`]. If that ends in a projection which can't fail, the copy projects the smallest source
/// of what it reads. A subquery with a computed key would otherwise copy all subqueries before it, and double the plan.
fn recomputed(context: &Context, rel: &Rel, vars: &Ids) -> Result<Rel> {
    let source = smallest_source(rel, vars);
    let Op::Project(exprs) = &source.op else { return context.copy(source) };
    let needed = source.defines.iter().copied().zip(exprs.iter().cloned()).filter(|(var, _)| vars.contains(&var.id));
    let needed: Vec<_> = needed.collect();
    if needed.iter().any(|(_, expr)| can_fail(expr)) {
        return context.copy(source);
    }
    let read: Ids = needed.iter().flat_map(|(_, expr)| expr.columns()).chain(vars.iter().copied()).collect();
    Ok(recomputed(context, &source.inputs[0], &(&read & &source.inputs[0].ids()))?.map(needed))
}

/// The smallest part of `rel` that has all its values of `vars`.
pub fn smallest_source<'a>(rel: &'a Rel, vars: &Ids) -> &'a Rel {
    let inputs = match (&rel.op, rel.join_kind()) {
        (_, Some(JoinKind::Inner)) => &rel.inputs[..],
        (_, Some(JoinKind::Full)) => &[],
        // A filter right on a source costs nothing, and may drop much.
        (Op::Filter(_), _) if rel.inputs[0].inputs.is_empty() => &[],
        _ => rel.visible_inputs().get(..1).unwrap_or_default(),
    };
    inputs.iter().find(|input| vars.is_subset(&input.ids())).map_or(rel, |input| smallest_source(input, vars))
}
