//! Lifts filters above joins, so that views which filter differently still read one join.
//!
//! A lifted filter that can fail then does so only for rows that the join yields, as a WHERE clause should. Nothing is
//! lifted above a join that can itself fail, since other rows would reach it.

use std::collections::BTreeSet;

use freshet_bounds::{BEFORE_PERIOD_ENDS, BOXES_MEET, Surroundings};
use freshet_plan::{Expr, ExprKind, Fingerprint, Function, JoinKey, JoinKind, Plan};
use freshet_scalar::can_fail;

use super::pins::pinned_alike;
use super::{Needed, Normalizer};
use crate::crowds::Rewrite;
use crate::predicates::{conjuncts, null};
use crate::sources::{Conjuncts, Join, Query, Rows, Source, columns_of, fingerprint};

impl Normalizer<'_> {
    pub(super) fn join(&mut self, join: &freshet_plan::Join, left: &Plan, right: &Plan, needed: &Needed) -> Query {
        let width = left.types.len();
        let read = needed | &join.condition.iter().flat_map(Expr::columns).collect();
        let left_read = join.keys.iter().flat_map(|key| key.left.columns()).chain(read.range(..width).copied());
        let right_read =
            join.keys.iter().flat_map(|key| key.right.columns()).chain(read.range(width..).map(|at| at - width));
        let (is_full, is_padded) = (join.kind == JoinKind::Full, matches!(join.kind, JoinKind::Left | JoinKind::Full));
        let is_shared =
            [!is_full, matches!(join.kind, JoinKind::Inner | JoinKind::Semi)].map(|is| is && !join.keys.is_empty());
        let (left_read, right_read, checks) = (left_read.collect(), right_read.collect(), self.checks.len());
        let left_query = self.feeding_join(is_shared[0], |this| this.side(left, &left_read, is_full));
        let right_query = self.feeding_join(is_shared[1], |this| this.side(right, &right_read, is_padded));
        if let Some(query) = self.sliding_window(join, &left_query, &right_query, [left, right]) {
            return query;
        }
        let softened = match self.cardinality(right) {
            Some(_) if !is_full => self.check_bounds_apart(join, &left_query, &right_query),
            _ => join.clone(),
        };
        let softened = &self.check_apart(&softened, [&left_query, &right_query]);
        let mut query = match self.lookup_either_way(softened, &left_query, &right_query) {
            Some(query) => query,
            // A window's bound must not pass through a join, in which each of its moves would change every row.
            None if self.slides(&left_query.rows) || self.slides(&right_query.rows) => {
                assert!(self.lifts_windows, "no window is lifted on the second attempt");
                self.checks.truncate(checks);
                return self.lifting_windows(false, |this| this.join(join, left, right, needed));
            }
            None => self.other_join(softened, left_query, right_query),
        };
        if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
            query.columns.truncate(width);
        }
        query
    }

    fn lookup_either_way(&mut self, join: &freshet_plan::Join, left: &Query, right: &Query) -> Option<Query> {
        if let Some(query) = self.lookup(join, left, right) {
            return Some(query);
        }
        if join.kind != JoinKind::Inner {
            return None;
        }
        let width = left.columns.len();
        let mut query = self.lookup(&mirrored(join, width, right.columns.len()), right, left)?;
        query.columns.rotate_right(width);
        Some(query)
    }

    /// A join that is no lookup as it is written.
    fn other_join(&mut self, join: &freshet_plan::Join, left: Query, right: Query) -> Query {
        let Some((inner, distinct)) = self.unpin_semi_join(join, &left, &right) else {
            return self.general(join, left, right);
        };
        self.lookup_either_way(&inner, &left, &distinct).unwrap_or_else(|| self.general(&inner, left, distinct))
    }

    /// An input whose columns are NULL if the join pads it with NULLs.
    fn side(&mut self, plan: &Plan, needed: &Needed, padded: bool) -> Query {
        let query = self.normalize(plan, needed);
        let is_bare = |column: &Expr| column.as_column().is_some() || *column == null(column.ty);
        if padded && !query.columns.iter().all(is_bare) { self.fence(query) } else { query }
    }

    /// Only views with the same alias can share a join.
    ///
    /// Those that look up different things beforehand seldom want the same rows, so they get a join each. If that makes many
    /// joins, they get one together. Views that look nothing up never share it, since it can't forget rows by watermark.
    fn join_alias(&mut self, join: &freshet_plan::Join, left: &Query, right: &Query) -> Fingerprint {
        let lookups = [left, right].map(|side| -> BTreeSet<_> {
            let used = self.sources.lookups_for(side.rows.source, &columns_of(side.exprs()));
            used.into_iter()
                .filter_map(|index| self.sources.lookups.get_index(index))
                .map(|(alias, _)| *alias)
                .collect()
        });
        let sources = (left.rows.source, right.rows.source);
        let separate = fingerprint(&(sources, &lookups));
        if lookups.iter().all(BTreeSet::is_empty) {
            return separate;
        }
        let together = fingerprint(&(sources, join.kind, inline_keys(join, left, right)));
        if !self.sources.context.crowds.allow(Rewrite::SeparateJoins, together) {
            return together;
        }
        self.sources.context.crowds.count(Rewrite::SeparateJoins, together, separate);
        separate
    }

    pub(super) fn general(&mut self, join: &freshet_plan::Join, left: Query, right: Query) -> Query {
        let alias = self.join_alias(join, &left, &right);
        let append_only = join.kind == JoinKind::Inner
            && [&left, &right].iter().all(|side| self.sources.is_append_only(&side.rows, &side.columns));

        let mut output = left.clone();
        output.columns.extend(right.columns.iter().map(|column| self.sources.rename(alias, column)));
        // The exact test of a spatial join can fail. Above the join, it keeps no view from sharing the search by boxes.
        let width = left.columns.len();
        let spatial = freshet_bounds::spatial_sides(join, width).filter(|_| join.kind == JoinKind::Inner);
        let boxes_meet = spatial.map(|sides| {
            let keys = [0, width].into_iter().zip(sides).map(|(start, Surroundings { shape, reach })| {
                let inline = |expr: Expr| output.inline(&expr.remap(&|column| start + column));
                Surroundings { shape: inline(shape), reach: reach.map(inline) }.key()
            });
            Expr::call(Function::Named(BOXES_MEET.to_owned()), keys.collect(), freshet_plan::Type::Bool)
        });
        let stays = |conjunct: &&Expr| {
            if boxes_meet.is_some() {
                let is_period =
                    matches!(&conjunct.kind, ExprKind::Call(Function::Named(name), _) if name == BEFORE_PERIOD_ENDS);
                return is_period || compares_sides(conjunct, width) && !can_fail(&output.inline(conjunct));
            }
            join.kind != JoinKind::Inner
                || join.keys.is_empty()
                || compares_sides(conjunct, left.columns.len()) && !can_fail(&output.inline(conjunct))
        };
        let (staying, lifted): (Vec<_>, Vec<_>) = join.condition.iter().flat_map(Expr::conjuncts).partition(stays);
        let inline = |exprs: Vec<&Expr>| exprs.into_iter().flat_map(|expr| conjuncts(&output.inline(expr))).collect();
        let (mut staying, mut filter): (Conjuncts, Conjuncts) = (inline(staying), inline(lifted));
        let is_spatial = boxes_meet.is_some_and(|boxes_meet| staying.insert(boxes_meet));

        let (mut keys, condition) = (inline_keys(join, &left, &right), Expr::all(staying.into_iter().collect()));
        if join.kind == JoinKind::Inner
            && !keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&condition).any(can_fail)
        {
            keys = keys
                .into_iter()
                .chain(pinned_alike(&left.rows, &right.rows))
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect();
        }
        let mut join = Join { kind: join.kind, left: left.rows, right: right.rows, keys, condition, alias };
        if join.filters_commute_left() {
            filter.append(&mut join.left.filter);
        }
        if join.filters_commute_right() {
            filter.extend(std::mem::take(&mut join.right.filter).iter().map(|expr| self.sources.rename(alias, expr)));
        }
        let query =
            Query { rows: Rows { source: self.sources.add(Source::Join(join), append_only), filter }, ..output };
        // The exact test must rise no further, or the next join would store a fence with each pair.
        if is_spatial { self.fence(query) } else { query }
    }
}

impl Join {
    /// Whether a filter on left columns may be applied before the join as well as after it.
    pub fn filters_commute_left(&self) -> bool {
        let mut exprs = self.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&self.condition);
        self.kind != JoinKind::Full && !exprs.any(can_fail)
    }

    pub fn filters_commute_right(&self) -> bool {
        self.kind == JoinKind::Inner && self.filters_commute_left()
    }
}

pub(super) fn inline_keys(join: &freshet_plan::Join, left: &Query, right: &Query) -> Vec<JoinKey> {
    let inline = |key: &JoinKey| JoinKey { left: left.inline(&key.left), right: right.inline(&key.right), ..*key };
    join.keys.iter().map(inline).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Whether it compares something of one side with something of the other. Only that can narrow a join's probes.
pub(super) fn compares_sides(conjunct: &Expr, left_width: usize) -> bool {
    let ExprKind::Call(Function::Compare(_), args) = &conjunct.kind else { return false };
    let sides = |arg: &Expr| arg.columns().into_iter().map(|column| column < left_width).collect::<BTreeSet<_>>();
    let (first, second) = (sides(&args[0]), sides(&args[1]));
    first.len() == 1 && second.len() == 1 && first != second
}

/// An inner join with its sides exchanged.
fn mirrored(join: &freshet_plan::Join, left_width: usize, right_width: usize) -> freshet_plan::Join {
    let mirror = |key: &JoinKey| JoinKey { left: key.right.clone(), right: key.left.clone(), ..*key };
    let position = |position| (position + right_width) % (left_width + right_width);
    freshet_plan::Join {
        kind: JoinKind::Inner,
        keys: join.keys.iter().map(mirror).collect(),
        condition: join.condition.as_ref().map(|condition| condition.remap(&position)),
    }
}
