//! Lets a family share a join although its constant stands below an aggregate, a top-N, a window or an `EXISTS`.
//!
//! A *pin* is a conjunct such as `tenant = 7`. If what feeds a join differs in its pins, each view has a join of its
//! own, with its own copy of the other side. So once there are many, their pinned terms are grouped by, or partitioned
//! by, and the pins rise like any filter. That costs what one view without them would.
//!
//! Rows that no view wants are then evaluated too, so nothing that a pin rises above may be able to fail.

use freshet_plan::{Aggregate, Comparison, Expr, ExprKind, Function, Join, JoinKey, JoinKind, Op, Type, WindowCall};
use freshet_scalar::{can_fail, can_overflow};
use serde::Serialize;

use super::join::inline_keys;
use super::{Normalizer, step};
use crate::crowds::Rewrite;
use crate::sources::{Conjuncts, Query, Rows, fingerprint};

pub(super) struct Pin {
    pub term: Expr,
    constant: Expr,
}

impl Pin {
    fn of(conjunct: &Expr) -> Option<Self> {
        let ExprKind::Call(Function::Compare(Comparison::Eq), args) = &conjunct.kind else { return None };
        matches!(args[1].kind, ExprKind::Literal(_)).then(|| Self { term: args[0].clone(), constant: args[1].clone() })
    }

    /// The same pin on the column that now holds its term.
    pub fn on(self, column: Expr) -> Expr {
        Expr::call(Function::Compare(Comparison::Eq), vec![column, self.constant], Type::Bool)
    }
}

impl Normalizer<'_> {
    /// Takes the pins out of the input of an operator that evaluates `exprs`, if it feeds a join in many views.
    pub(super) fn unpin<'e>(
        &mut self,
        rows: &mut Rows,
        operator: &impl Serialize,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Vec<Pin> {
        if !self.feeds_join || rows.filter.iter().any(can_fail) || exprs.into_iter().any(can_fail) {
            return Vec::new();
        }
        let (pinning, rest): (Conjuncts, Conjuncts) = rows.filter.iter().cloned().partition(|it| Pin::of(it).is_some());
        let pins: Vec<Pin> = pinning.iter().filter_map(Pin::of).collect();
        let family = fingerprint(&(rows.source, &rest, Vec::from_iter(pins.iter().map(|pin| &pin.term)), operator));
        if self.sources.context.crowds.allow(Rewrite::KeepPins, family) {
            self.sources.context.crowds.count(Rewrite::KeepPins, family, fingerprint(&pinning));
            return Vec::new();
        }
        rows.filter = rest;
        pins
    }

    /// Likewise for an aggregate, which gets their terms as its last groups.
    pub(super) fn unpin_aggregate(&mut self, rows: &mut Rows, aggregate: &mut Aggregate) -> Vec<Pin> {
        if aggregate.group.is_empty() || aggregate.calls.iter().any(can_overflow) {
            return Vec::new();
        }
        let pins = self.unpin(rows, aggregate, aggregate.exprs());
        aggregate.group.extend(pins.iter().map(|pin| pin.term.clone()));
        pins
    }

    /// Likewise for a top-N or a window. Their terms become the input's last columns.
    pub(super) fn unpin_partitions(&mut self, op: &mut Op, Query { rows, columns }: &mut Query) -> Vec<Pin> {
        let mut written = op.clone();
        let partition = match op {
            Op::TopN(top) => &mut top.partition,
            Op::Window(window) if !window.calls.iter().any(|call| matches!(call, WindowCall::Aggregate(..))) => {
                &mut window.partition
            }
            _ => return Vec::new(),
        };
        let operator = fingerprint(&(&written, &*columns));
        let pins =
            self.unpin(rows, &operator, step::exprs(&mut written).into_iter().map(|expr| &*expr).chain(&*columns));
        for pin in &pins {
            partition.push(Expr::column(columns.len(), pin.term.ty));
            columns.push(pin.term.clone());
        }
        pins
    }

    /// A semi join whose right side is pinned, as an inner join with that side's distinct keys and terms.
    pub(super) fn unpin_semi_join(&mut self, join: &Join, left: &Query, right: &Query) -> Option<(Join, Query)> {
        let keys = inline_keys(join, left, right);
        if join.kind != JoinKind::Semi || join.condition.is_some() || keys.iter().any(|key| can_fail(&key.left)) {
            return None;
        }
        let (mut rows, mut group) =
            (right.rows.clone(), Vec::from_iter(join.keys.iter().map(|key| right.inline(&key.right))));
        let pins = self.feeding_join(true, |this| this.unpin(&mut rows, &(left.rows.source, &keys), &group));
        if pins.is_empty() {
            return None;
        }
        group.extend(pins.iter().map(|pin| pin.term.clone()));
        let mut distinct = self.totals(&rows, Aggregate { group, calls: Vec::new() });
        distinct.pin_columns(join.keys.len(), pins);
        let keys =
            join.keys.iter().zip(&distinct.columns).map(|(key, right)| JoinKey { right: right.clone(), ..key.clone() });
        Some((Join { kind: JoinKind::Inner, keys: keys.collect(), condition: None }, distinct))
    }

    pub(super) fn feeding_join<T>(&mut self, feeds_join: bool, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.feeds_join, feeds_join);
        let result = work(self);
        self.feeds_join = outer;
        result
    }
}

impl Query {
    /// Puts the pins on the columns from `first` on, which are there for nothing else, and removes those.
    pub(super) fn pin_columns(&mut self, first: usize, pins: Vec<Pin>) {
        let columns = self.columns.drain(first..first + pins.len());
        self.rows.filter.extend(columns.zip(pins).map(|(column, pin)| pin.on(column)));
    }
}

/// Keys that follow from both sides being pinned alike. Without them the shared join would pair all tenants' rows.
pub(super) fn pinned_alike(left: &Rows, right: &Rows) -> Vec<JoinKey> {
    let pins = |rows: &Rows| -> Vec<Pin> {
        rows.filter.iter().filter_map(Pin::of).filter(|pin| pin.term.ty != Type::Bool && !can_fail(&pin.term)).collect()
    };
    let of_right = pins(right);
    let key = |left: Pin| {
        let right = of_right.iter().find(|right| right.constant == left.constant && right.term.ty == left.term.ty)?;
        Some(JoinKey { left: left.term, right: right.term.clone(), nulls_equal: false })
    };
    pins(left).into_iter().filter_map(key).collect()
}
