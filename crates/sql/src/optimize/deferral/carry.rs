//! Carries the errors of a subquery along with its rows, so that a large one needs no witnesses.
//!
//! A row that fails stays in the relation and is marked by its error. It passes each condition that it might have passed,
//! and an aggregate hands its error on to its group. The plan then grows only by a constant factor, however many joins the
//! subquery has and however deep it is nested.
//!
//! A few operators can't take such a row, or could only do so without a key. Below those the error is raised again, by a
//! filter that then gets a witness.

use freshet_plan::{
    AggregateFunction, Comparison, Counting, Expr, ExprKind, Function, JoinKind, Op, TopN, Type, Value, WindowCall,
};
use freshet_rows::array::NULL_ITEM;
use freshet_scalar::{can_fail, cast};

use super::{Deferral, Deferred, Rows, Witness, first_of, is_harmless, is_time, without_raises};
use crate::Result;
use crate::optimize::as_of::extreme_as_limit;
use crate::optimize::push_down::push_down;
use crate::optimize::trim::{JoinOrder, trim};
use crate::rel::exprs::{
    WHOLE_PARTITION, aggregate, and, args, as_key, ascending, boolean, compare, equalities, if_else, integer,
    is_not_null, is_null, is_over, not, null, or, reads_any, reads_only, same, text,
};
use crate::rel::{Context, Ids, Rel, Var, ids};

/// The errors that a relation's rows carry.
#[derive(Default)]
struct Carried {
    /// A row has failed if one of these is not NULL.
    errors: Vec<Expr>,
    /// The columns whose values mean nothing in such a row.
    lost: Ids,
}

impl Carried {
    fn has_failed(&self) -> Expr {
        or(self.errors.iter().cloned().map(is_not_null).collect())
    }

    fn and(mut self, other: Self) -> Self {
        self.errors.extend(other.errors);
        self.lost.extend(other.lost);
        self
    }
}

/// Changes a lateral join so that the right side's rows carry their errors through it, and raise them above it.
pub(super) fn carry_out_of_lateral(context: &Context, join: Rel) -> Result<Rel> {
    let is_inner = join.join_kind() == Some(JoinKind::Inner);
    let (mut rows, mut on_top) = (context.copy(&join.inputs[1])?, Vec::new());
    while is_inner && is_harmless(&rows) {
        let input = rows.inputs.remove(0);
        on_top.push(std::mem::replace(&mut rows, input));
    }
    let mut deferral = Deferral::new(context, false, rows.free(), Default::default());
    deferral.name_columns(&join.inputs[0]);
    let columns = rows.columns();
    let Some(Deferred { witness, raise }) = deferral.defer(&mut rows, ids(&columns), Rows::Many)? else {
        return Ok(join);
    };
    let (left, _, mut on) = join.into_sides();
    let left = witness.into_iter().fold(left, |left, witness| left.join(JoinKind::Inner, witness, Vec::new()));

    // Each column raises the error too, so that no later condition can drop a row for a value that means nothing.
    let (own, renumbered) = (ids(&columns), context.renumbering(&ids(&columns)));
    rows.rename(&renumbered);
    let unless_failed = |value: Expr| if_else(raise.clone(), null(value.ty), value).remap(&renumbered);
    let columns = columns.into_iter().map(|var| (var, unless_failed(var.expr()))).collect();

    // An inner join becomes a left one, since the filter that raises the errors must not move into the subquery.
    let (mut is_kept, mut matching) = (boolean(true), Vec::new());
    if !is_inner {
        let has_failed = || is_not_null(args(&raise)[0].clone());
        let lenient = |it: Expr| if reads_any(&it, &own) { or(vec![has_failed(), it]).remap(&renumbered) } else { it };
        matching.extend(on.drain(..).map(lenient));
    } else if !rows.has_exactly_one_row() {
        is_kept = is_not_null(context.name(&mut rows, [boolean(true)])[0].expr());
    }
    let joined = left.join(JoinKind::Left, rows, matching).filter(vec![unless_failed(is_kept)]).map(columns);
    Ok(on_top.into_iter().rev().fold(joined, |rel, top| rel.then(top.op, top.defines)).filter(on))
}

impl Deferral<'_> {
    /// Returns the column that has each row's error.
    pub(super) fn carry_errors(&self, rel: &mut Rel, results: &Ids, rows: Rows) -> Result<Option<Expr>> {
        // Afterwards all that is computed is needed, and each condition is at the join whose key it may be.
        let trimmed = |rel| trim(self.context, JoinOrder::Open, rel, results.clone());
        rel.update(|rel| trimmed(push_down(trimmed(rel))));
        if rows == Rows::AtMostOne {
            self.limit_extreme(rel);
        }
        let mut carried = self.carry(rel)?;
        if rows == Rows::AtMostOne && !carried.errors.is_empty() && !rel.has_exactly_one_row() && !is_first_row(rel) {
            // Rows that fail may have passed the condition that leaves only one.
            let mut kept = rel.columns();
            kept.retain(|var| results.contains(&var.id));
            let least = |expr: Expr| (self.context.var(expr.ty), aggregate(AggregateFunction::Min, expr));
            let calls: Vec<_> = kept.iter().map(|var| var.expr()).chain(first_of(carried.errors)).map(least).collect();
            carried.errors = vec![calls[kept.len()].0.expr()];
            let named = kept.into_iter().zip(&calls).map(|(var, (least, _))| (var, least.expr())).collect();
            rel.update(|rel| rel.aggregate(Vec::new(), calls).map(named));
        }
        self.materialize(rel, &mut carried);
        Ok(carried.errors.pop())
    }

    /// Writes `SELECT max(at) .. WHERE at <= t.at` with a limit. A second call, for its error, would keep it from being
    /// recognized as an as-of lookup. The result has no row where the aggregate is NULL.
    fn limit_extreme(&self, rel: &mut Rel) {
        let can_fail = rel.sum(&|rel| rel.exprs().into_iter().filter(|it| self.is_deferred(it, false)).count()) > 0;
        let Some((top, time)) = extreme_as_limit(rel).filter(|(_, time)| can_fail && is_time(time.ty)) else { return };
        if time.as_column().is_some() && may_be_as_of(rel) {
            // A row whose time is NULL since it has failed is kept by the filter.
            let (result, present) = (rel.defines[0], is_not_null(time.clone()));
            rel.update(|rel| {
                rel.into_input().filter(vec![present]).then(Op::TopN(top), Vec::new()).map(vec![(result, time)])
            });
        }
    }

    /// Makes the rows that have failed raise their errors. Once that is softened, it drops them.
    fn raise(&self, rel: &mut Rel, carried: Carried) {
        let Some(error) = first_of(carried.errors) else { return };
        let raise = Expr::call(Function::Raise, vec![error.clone()], Type::Bool);
        let conjunct = if_else(raise, boolean(false), is_null(error));
        self.lost.borrow_mut().insert(conjunct.clone(), carried.lost);
        rel.update(|rel| rel.filter(vec![conjunct]));
    }

    /// Makes an error among these rows count for each outer row that runs the subquery. Returns false if it can't.
    fn fail_all(&self, rows: Rel, error: Option<Expr>) -> bool {
        let Some(error) = error else { return true };
        let rel = rows.filter(vec![is_not_null(error.clone())]);
        let is_possible = rel.free().is_subset(&self.outer);
        if is_possible {
            self.general.borrow_mut().push(Witness { rel, error, known: Ids::new() });
        }
        is_possible
    }

    /// Makes one column of the errors.
    fn materialize(&self, rel: &mut Rel, carried: &mut Carried) {
        let Some(error) = first_of(std::mem::take(&mut carried.errors)) else { return };
        carried.errors.push(self.context.name(rel, [error])[0].expr());
    }

    fn carry(&self, rel: &mut Rel) -> Result<Carried> {
        self.context.budget.spend(8)?;
        if rel.join_kind() == Some(JoinKind::Inner)
            && matches!(rel.inputs[1].op, Op::Series { .. } | Op::Unnest(_))
            && rel.inputs[1].inputs[0].is_unit()
        {
            // It only repeats each left row, which needs no join.
            rel.update(|rel| {
                let (left, items, on) = rel.into_sides();
                left.then(items.op, items.defines).filter(on)
            });
        }
        let first_lateral = self.lateral.borrow().len();
        let mut below = rel.inputs.iter_mut().map(|input| self.carry(input)).collect::<Result<Vec<_>>>()?;
        for (input, carried) in rel.inputs.iter_mut().zip(&mut below).filter(|(_, it)| !it.lost.is_empty()) {
            self.materialize(input, carried);
        }
        Ok(match &rel.op {
            Op::Filter(_) => {
                let conjuncts = rel.conjuncts();
                rel.update(Rel::into_input);
                self.carry_through_filter(rel, conjuncts, below.remove(0))?
            }
            Op::Join(join) if join.kind == JoinKind::Full => {
                self.carry_through_full_join(rel, [below.remove(0), below.remove(0)])
            }
            Op::Join(_) => self.carry_through_join(rel, below.remove(0), below.remove(0), first_lateral)?,
            Op::Project(_) | Op::Aggregate(_) | Op::Window(_) => self.carry_through(rel, below.remove(0)),
            Op::TopN(top) if !may_be_as_of(rel) || !self.loses_time(top, &below[0]) => {
                self.carry_through(rel, below.remove(0))
            }
            Op::Series { .. } | Op::Unnest(_) => self.carry_through_items(rel, below.remove(0))?,
            Op::Union if below.iter().any(|carried| !carried.errors.is_empty()) => {
                let (error, mut lost) = (*rel.defines.push_mut(self.context.var(Type::Text)), Ids::new());
                for (input, carried) in rel.inputs.iter_mut().zip(below) {
                    lost.extend(carried.lost);
                    input
                        .update(|input| input.map(vec![(error, first_of(carried.errors).unwrap_or(null(Type::Text)))]));
                }
                Carried { errors: vec![error.expr()], lost }
            }
            _ => {
                rel.inputs.iter_mut().zip(below).for_each(|(input, carried)| self.raise(input, carried));
                Carried::default()
            }
        })
    }

    /// Whether a limit is first ordered by a time that is unknown in a row that fails.
    fn loses_time(&self, top: &TopN, carried: &Carried) -> bool {
        let time = top.order.first().map(|key| &key.expr).filter(|it| is_time(it.ty));
        time.is_some_and(|it| reads_any(it, &carried.lost) || self.is_deferred(it, false))
    }

    /// For an operator with one input and no condition.
    fn carry_through(&self, rel: &mut Rel, mut carried: Carried) -> Carried {
        let is_lost = |expr: &Expr| reads_any(expr, &carried.lost) || self.is_deferred(expr, false);
        let lost_among = |exprs: &[Expr]| -> Vec<Var> {
            let is_kept = |at: usize| exprs.get(at).is_some_and(|expr| !is_lost(expr));
            rel.defines.iter().enumerate().filter(|(at, _)| !is_kept(*at)).map(|(_, var)| *var).collect()
        };
        // A row that fails may decide on any other of its partition.
        let all_but = |partition: &[Expr]| {
            &rel.ids() - &partition.iter().filter(|it| !is_lost(it)).filter_map(Expr::as_column).collect()
        };
        let lost = match &rel.op {
            Op::Project(exprs) => &carried.lost | &ids(&lost_among(exprs)),
            Op::Aggregate(aggregate) => ids(&lost_among(&aggregate.group)),
            Op::TopN(top) => all_but(&top.partition),
            Op::Window(window) => all_but(&window.partition),
            _ => unreachable!("it has no condition"),
        };
        // A limit prefers the rows that have failed. An as-of lookup needs its own order to be cheap, so it does that only
        // among the rows that are tied on the keys which it knows. It then fails as a scan of an index would.
        let known_keys = match &rel.op {
            Op::TopN(top) if may_be_as_of(rel) => top.order.iter().take_while(|key| !is_lost(&key.expr)).count(),
            _ => 0,
        };
        carried.errors.extend(self.soften_exprs(rel, &mut ids(&rel.defines), false));
        if carried.errors.is_empty() {
            return carried;
        }
        match &mut rel.op {
            Op::Aggregate(groups) => {
                groups.calls.extend(first_of(carried.errors).map(|error| aggregate(AggregateFunction::Min, error)));
                carried.errors = vec![rel.defines.push_mut(self.context.var(Type::Text)).expr()];
            }
            Op::TopN(top) if top.offset > 0 || top.counting != Counting::Rows => {
                // The row that has failed may not be among those that are kept, so all of its partition get its error.
                let error = first_of(carried.errors).expect("there is one");
                let (least, call) = (self.context.var(Type::Text), aggregate(AggregateFunction::Min, error));
                let calls = vec![(least, WindowCall::Aggregate(call, WHOLE_PARTITION))];
                rel.inputs[0].update(|input| input.window(top.partition.clone(), Vec::new(), calls));
                carried.errors = vec![least.expr()];
            }
            Op::TopN(top) => {
                self.materialize(&mut rel.inputs[0], &mut carried);
                top.order.insert(known_keys, ascending(is_null(carried.errors[0].clone())));
            }
            _ => {}
        }
        Carried { lost, ..carried }
    }

    /// A row for which a series or an array is unknown yields one item, which means nothing.
    fn carry_through_items(&self, rel: &mut Rel, mut carried: Carried) -> Result<Carried> {
        if rel.exprs().iter().all(|it| !reads_any(it, &carried.lost) && !self.is_deferred(it, false)) {
            return Ok(carried);
        }
        carried.errors.extend(self.soften_exprs(rel, &mut Ids::new(), false));
        self.materialize(&mut rel.inputs[0], &mut carried);
        for expr in rel.exprs_mut() {
            let any = match expr.ty {
                Type::Array(_) | Type::Vector(_) => Expr::literal(Value::Bytes(NULL_ITEM.to_vec()), expr.ty),
                Type::Date | Type::Timestamp | Type::TimestampTz => cast(text("2000-01-01"), expr.ty)?,
                _ => cast(text("1"), expr.ty)?,
            };
            *expr = if_else(carried.has_failed(), any, expr.clone());
        }
        carried.lost.extend(ids(&rel.defines));
        Ok(carried)
    }

    /// Whether the conjunct can be decided for each row, also for one that has failed.
    fn is_sound(&self, conjunct: &Expr, carried: &Carried) -> bool {
        !reads_any(conjunct, &carried.lost) && self.split(conjunct).1.is_none()
    }

    /// The conjunct, but true where it fails or can't be decided. Adds its error to `errors`.
    fn lenient(&self, conjunct: &Expr, carried: &Carried, errors: &mut Vec<Expr>) -> Expr {
        if self.is_sound(conjunct, carried) {
            return conjunct.clone();
        }
        let (softened, error) = match self.split(conjunct) {
            (softened, _) if self.is_trying && can_fail(&softened) => {
                (self.softened(conjunct), self.catch(conjunct, false))
            }
            parts => parts,
        };
        errors.extend(error.clone());
        let is_undecided = reads_any(conjunct, &carried.lost).then(|| carried.has_failed());
        or([softened].into_iter().chain(error.map(is_not_null)).chain(is_undecided).collect())
    }

    /// Whether a join would have no key left if the conjuncts that are not sound became lenient.
    fn loses_key(&self, conjuncts: &[Expr], carried: &Carried, is_key: impl Fn(&Expr) -> bool) -> bool {
        let mut keys = conjuncts.iter().filter(|conjunct| is_key(conjunct)).peekable();
        keys.peek().is_some() && keys.all(|key| !self.is_sound(key, carried))
    }

    fn carry_through_filter(&self, rel: &mut Rel, mut conjuncts: Vec<Expr>, mut carried: Carried) -> Result<Carried> {
        let columns = rel.ids();
        let outer = &conjuncts.iter().flat_map(Expr::columns).collect::<Ids>() - &columns;
        let is_key = |it: &Expr| as_key(it, &columns, &outer).is_some() && without_raises(it) == *it;
        if self.loses_key(&conjuncts, &carried, is_key) {
            // A row whose key fails could match any outer row.
            let keys: Vec<_> = conjuncts.iter().filter(|it| is_key(it)).collect();
            let sides = keys.iter().filter_map(|key| as_key(key, &columns, &outer));
            let error = first_of(sides.clone().filter_map(|key| self.catch(key.left, false)).collect());
            let of_outer = sides.filter(|key| !is_over(key.right, &self.outer));
            let of_outer: Vec<_> = of_outer.filter_map(|key| self.catch(key.right, false)).collect();
            let rows =
                self.context.copy(without_subqueries(rel, &keys.iter().flat_map(|it| it.columns()).collect()))?;
            let known = &rows.ids() | &outer;
            let guards = conjuncts.iter().filter(|it| reads_only(it, &known) && !can_fail(it)).cloned().collect();
            if conjuncts.iter().any(|it| reads_any(it, &carried.lost)) || !self.fail_all(rows.filter(guards), error) {
                self.raise(rel, carried);
                rel.update(|rel| rel.filter(conjuncts));
                return Ok(Carried::default());
            }
            self.lateral.borrow_mut().extend(of_outer);
            conjuncts.iter_mut().filter(|it| is_key(it)).for_each(|key| *key = self.split(key).0);
        }
        let mut errors = Vec::new();
        let lenient = conjuncts.iter().map(|conjunct| self.lenient(conjunct, &carried, &mut errors)).collect();
        rel.update(|rel| rel.filter(lenient));
        carried.errors.append(&mut errors);
        Ok(carried)
    }

    /// A row that fails keeps its place in a full join, but nothing can be said about which rows it would have matched.
    fn carry_through_full_join(&self, rel: &mut Rel, sides: [Carried; 2]) -> Carried {
        let (mut keys, columns) = (rel.conjuncts(), [0, 1].map(|side| rel.inputs[side].ids()));
        let others: Vec<_> = keys.extract_if(.., |it| as_key(it, &columns[0], &columns[1]).is_none()).collect();
        let (mut errors, mut of_pairs, mut is_matched) = (Vec::new(), Vec::new(), Vec::new());
        let mut on: Vec<_> = others.iter().map(|it| self.lenient(it, &Carried::default(), &mut of_pairs)).collect();
        on.extend(keys.iter().map(|key| self.split(key).0));
        for (side, (input, mut carried)) in rel.inputs.iter_mut().zip(sides).enumerate() {
            let own = keys.iter().filter_map(|key| as_key(key, &columns[side], &columns[1 - side]));
            carried.errors.extend(own.filter_map(|key| self.catch(key.left, false)));
            self.materialize(input, &mut carried);
            errors.append(&mut carried.errors);
            if !of_pairs.is_empty() {
                is_matched.push(self.context.name(input, [boolean(true)])[0].expr());
            }
        }
        errors.extend(first_of(of_pairs).map(|error| if_else(and(is_matched), error, null(Type::Text))));
        let Op::Join(join) = &mut rel.op else { unreachable!("it is a join") };
        join.condition = Expr::all(on);
        Carried { lost: if errors.is_empty() { Ids::new() } else { rel.ids() }, errors }
    }

    /// The errors in `self.lateral` from `first_lateral` on were found below this join.
    fn carry_through_join(
        &self,
        rel: &mut Rel,
        mut of_left: Carried,
        mut of_right: Carried,
        first_lateral: usize,
    ) -> Result<Carried> {
        let (kind, mut on) = (rel.join_kind().expect("it is a join"), rel.conjuncts());
        let [left, right] = &mut rel.inputs[..] else { unreachable!("it is a join") };
        let (left_ids, right_ids) = (left.ids(), right.ids());
        let of_keys: Vec<_> =
            self.lateral.borrow_mut().extract_if(first_lateral.., |it| reads_any(it, &left_ids)).collect();
        let is_misled = !of_keys.is_empty() || !right.free().is_disjoint(&of_left.lost);
        of_left.errors.extend(of_keys);
        if matches!(kind, JoinKind::Semi | JoinKind::Anti) {
            let is_sound = !is_misled && on.iter().all(|it| self.is_sound(it, &of_left));
            let error = first_of(of_right.errors.clone());
            if is_sound && (error.is_none() || self.fail_all(self.context.copy(right)?, error)) {
                return Ok(of_left);
            }
            self.raise(left, of_left);
            self.raise(right, of_right);
            return Ok(Carried::default());
        }
        let own = &left_ids | &right_ids;
        let correlated = on.extract_if(.., |it| kind == JoinKind::Inner && !reads_only(it, &own)).collect::<Vec<_>>();
        let is_key = |conjunct: &Expr| as_key(conjunct, &left_ids, &right_ids).is_some();
        let lost = &of_left.lost | &of_right.lost;
        let has_unknown_keys = !right.has_exactly_one_row()
            && (is_misled
                || !left.has_exactly_one_row() && self.loses_key(&on, &Carried { errors: Vec::new(), lost }, is_key));

        // A row whose key is unknown could match any row of the other side.
        let written: Vec<_> = on.extract_if(.., |conjunct| has_unknown_keys && is_key(conjunct)).collect();
        let pairs: Vec<_> = written.iter().filter_map(|key| as_key(key, &left_ids, &right_ids)).collect();
        let take_errors = |sides: Vec<&Expr>, input: &mut Rel, carried: &mut Carried, is_misled: bool| {
            let is_lost = is_misled || sides.iter().any(|side| reads_any(side, &carried.lost));
            let mut errors = if is_lost { std::mem::take(&mut carried.errors) } else { Vec::new() };
            errors.extend(sides.iter().filter_map(|side| self.catch(side, false)));
            let error = self.context.name(input, first_of(errors)).pop()?.expr();
            carried.errors.push(error.clone());
            Some(is_not_null(error))
        };
        let left_sides = pairs.iter().map(|pair| pair.left).collect();
        let bypasses = take_errors(left_sides, left, &mut of_left, has_unknown_keys && is_misled);
        let matches_all = take_errors(pairs.iter().map(|pair| pair.right).collect(), right, &mut of_right, false);
        // Such a left row passes the join without a match. Such a right row matches a second copy of each left row.
        let needs_bypass = bypasses.is_some();
        let (mut keys, mut is_original) = (Vec::new(), boolean(true));
        if let Some(matches_all) = &matches_all {
            let copy = self.context.var(Type::Int4);
            let twice = Op::Series { start: integer(0), stop: integer(1), step: integer(1) };
            left.update(|left| left.then(twice, vec![copy]));
            is_original = compare(copy.expr(), Comparison::Eq, integer(0));
            keys.push(compare(is_original.clone(), Comparison::Eq, not(matches_all.clone())));
            let only_if = |condition: Expr, side: &Expr| if_else(condition, self.softened(side), null(side.ty));
            for pair in pairs {
                keys.push(same(only_if(is_original.clone(), pair.left), only_if(not(matches_all.clone()), pair.right)));
                let is_given = || or(vec![matches_all.clone(), is_not_null(self.softened(pair.right))]);
                keys.extend((!pair.nulls_equal).then(is_given));
            }
        } else {
            keys.extend(written.iter().map(|key| self.split(key).0));
        }

        let is_outer = kind == JoinKind::Left || needs_bypass;
        let is_unsure = !of_right.errors.is_empty();
        if is_outer {
            self.materialize(right, &mut of_right);
        }
        let (mut carried, mut errors) = (of_left.and(of_right), Vec::new());
        let is_unsure = is_unsure || on.iter().any(|conjunct| !self.is_sound(conjunct, &carried));
        keys.extend(on.iter().map(|conjunct| self.lenient(conjunct, &carried, &mut errors)));
        let is_matched = self.context.var(Type::Bool);
        let drops_unmatched = is_outer && (kind == JoinKind::Inner || matches_all.is_some());
        if drops_unmatched || is_outer && !errors.is_empty() {
            right.update(|right| right.map(vec![(is_matched, boolean(true))]));
            errors = Vec::from_iter(first_of(errors).map(|it| if_else(is_matched.expr(), it, null(Type::Text))));
        }
        if needs_bypass || is_misled || is_outer && is_unsure {
            carried.lost.extend(right_ids);
        }
        carried.errors.append(&mut errors);
        rel.update(|rel| {
            let (left, right, _) = rel.into_sides();
            let joined = left.join(if is_outer { JoinKind::Left } else { JoinKind::Inner }, right, keys);
            let is_kept = and([is_original].into_iter().chain(bypasses.filter(|_| kind == JoinKind::Inner)).collect());
            joined.filter(Vec::from_iter(drops_unmatched.then(|| or(vec![is_not_null(is_matched.expr()), is_kept]))))
        });
        self.carry_through_filter(rel, correlated, carried)
    }
}

/// Whether a limit leaves the relation at most one row.
fn is_first_row(rel: &Rel) -> bool {
    match &rel.op {
        Op::Project(_) | Op::Filter(_) => is_first_row(&rel.inputs[0]),
        Op::TopN(top) => top.partition.is_empty() && top.limit == Some(1) && top.counting == Counting::Rows,
        _ => false,
    }
}

/// Whether a limit's rows are compared with the outer row by an inequality. It then needs its own order to be cheap.
fn may_be_as_of(limit: &Rel) -> bool {
    let outer = limit.free();
    let is_bound = |it: &Expr| {
        matches!(it.kind, ExprKind::Call(Function::Compare(_), _))
            && equalities(it).count() == 0
            && reads_any(it, &outer)
    };
    limit.sum(&|rel| rel.conjuncts().into_iter().filter(is_bound).count()) > 0
}

/// The relation without the subqueries on top of it, as far as it has all those columns that are `read`.
fn without_subqueries<'a>(mut rel: &'a Rel, read: &Ids) -> &'a Rel {
    let read = read & &rel.ids();
    let mut next = rel;
    while let Op::Filter(_) | Op::Project(_) | Op::Join(_) = next.op
        && next.inputs.get(1).is_none_or(|it| it.has_exactly_one_row() && next.join_kind() != Some(JoinKind::Full))
        && read.is_subset(&next.inputs[0].ids())
    {
        rel = if next.inputs.len() > 1 { &next.inputs[0] } else { rel };
        next = &next.inputs[0];
    }
    rel
}
