//! Refuses the writes in which a transaction's `now()` would cost rows in silence.

use freshet_plan::{Expr, ExprKind, Function, Op, Plan, Table, Type};
use freshet_protocol::Epoch;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_sql::{Condition, RepeatedKeys, Write};

use super::now::has_view_over_now;
use super::schema::Schema;
use super::stored::{duplicate_key, keys_of};
use super::write::{relations_read, tables_behind};
use super::{Running, Session};
use crate::{Error, Result};

/// The time by which a transaction has last chosen rows of a table, to copy them to another.
#[derive(Clone, Copy)]
pub(super) enum ChosenBy {
    OwnTime,
    /// That of this epoch, through a view over `now()`.
    View(Epoch),
}

impl Session {
    /// Fails if a plain `INSERT` has `now()` in its key, and would replace an earlier row of its transaction. So does PostgreSQL.
    pub(super) async fn check_timed_keys(
        &self,
        running: &Running,
        table: &Table,
        (write, batches): (&Write, &[Batch]),
    ) -> Result<()> {
        let is_timed =
            is_plain_insert(running, write) && table.key.iter().flatten().any(|at| timed_columns(&write.plan)[*at]);
        let Some(own) = self.transaction.tables.get(&write.table).filter(|_| is_timed).cloned() else { return Ok(()) };
        let (of_table, batches) = (table.clone(), batches.to_vec());
        if !running.compute(move || Ok(keys_of(&of_table, &batches).iter().any(|key| own.has_row(key)))).await? {
            return Ok(());
        }
        Err(duplicate_key(table, "the transaction has one now(), and has written this key before")
            .hint("For a new row write statement_timestamp(), or commit first. To replace the row, use ON CONFLICT DO UPDATE."))
    }

    /// Fails if a `DELETE` goes by a view over `now()` that is later than the time by which the transaction has copied rows
    /// of its table. The write has read this epoch.
    pub(super) fn check_copied_in_time(&mut self, schema: &Schema, write: &Write, epoch: Epoch) -> Result<()> {
        let catalog = &schema.stored.catalog;
        let is_by_view = self.settings.snapshot().is_none() && has_view_over_now(catalog, relations_read(write));
        if write.operation == Operation::Insert && (is_by_view || chooses_by_now(&write.plan)) {
            let chosen_by = if chooses_by_now(&write.plan) { ChosenBy::OwnTime } else { ChosenBy::View(epoch) };
            let copied = tables_behind(catalog, relations_read(write)).into_iter().filter(|it| *it != write.table);
            self.transaction.copied.extend(copied.map(|table| (table, chosen_by)));
        }
        if write.operation == Operation::Insert || !is_by_view || chooses_by_now(&write.plan) {
            return Ok(());
        }
        let name = &schema.catalog().tables[&write.table].name;
        let message =
            format!("a view over now() has moved on since the time by which the transaction copied rows of \"{name}\"");
        let error = match self.transaction.copied.get(&write.table) {
            Some(ChosenBy::OwnTime) => freshet_sql::Error::new(Condition::NOT_IN_PREREQUISITE_STATE, message).into(),
            Some(ChosenBy::View(then)) if *then < epoch => Error::conflict(message),
            Some(ChosenBy::View(_)) | None => return Ok(()),
        };
        Err(error
            .hint("This would delete rows uncopied. Use REPEATABLE READ, or delete by the same condition on now()."))
    }
}

fn is_plain_insert(running: &Running, write: &Write) -> bool {
    running.statement().get().is_some_and(|it| it.tag() == "INSERT") && write.repeated_keys != RepeatedKeys::Refused
}

/// A key with the very microsecond of `now()` is meant to be new, but another gateway may have given that out too. So it
/// counts as left out, which makes the `INSERT` fail where it would replace a row.
pub(super) fn guard_stamped_keys(running: &Running, schema: &Schema, write: &mut Write) {
    let table = &schema.catalog().tables[&write.table];
    let Some(key) = table.key.as_ref().filter(|_| is_plain_insert(running, write)) else { return };
    let written = Uses::of(&write.plan, only_converts).columns;
    let is_default =
        |at| write.stamped.contains(at) && reads(&table.constraints.defaults[at].expr, &[true], only_converts);
    write.omitted.extend(key.iter().filter(|at| written[**at] || is_default(*at)));
}

fn only_converts(expr: &Expr) -> bool {
    let ExprKind::Call(function, _) = &expr.kind else { return false };
    let is_cast = *function == Function::Cast || matches!(function, Function::Named(name) if name == "cast in zone");
    is_cast && expr.ty == Type::Timestamp
}

/// Whether an expression reads one of the `timed` columns, through calls that each `count`.
fn reads(expr: &Expr, timed: &[bool], count: fn(&Expr) -> bool) -> bool {
    match &expr.kind {
        ExprKind::Column(at) => timed.get(*at) == Some(&true),
        ExprKind::Literal(_) => false,
        ExprKind::Call(_, args) => count(expr) && args.iter().any(|arg| reads(arg, timed, count)),
    }
}

/// Whether a value is not rounded to a day or another span, which many moments share.
fn is_exact(expr: &Expr) -> bool {
    let rounds = |name: &str| name.starts_with("date_trunc") || name.starts_with("date_bin");
    expr.ty != Type::Date && !matches!(&expr.kind, ExprKind::Call(Function::Named(name), _) if rounds(name))
}

/// What a plan does with `now()`.
struct Uses {
    /// For each of its columns, whether that is computed from it.
    columns: Vec<bool>,
    is_in_condition: bool,
}

impl Uses {
    /// It follows the time only through the expressions that `count`.
    fn of(plan: &Plan, count: fn(&Expr) -> bool) -> Uses {
        let inputs = Vec::from_iter(plan.inputs.iter().map(|input| Uses::of(input, count)));
        let timed = Vec::from_iter(inputs.iter().flat_map(|input| input.columns.iter().copied()));
        let is_timed = |expr: &Expr| reads(expr, &timed, count);
        let is_in_condition = match &plan.op {
            Op::Filter(condition) => is_timed(condition),
            Op::Join(join) => {
                join.condition.iter().any(is_timed)
                    || join.keys.iter().any(|key| is_timed(&key.left) || reads(&key.right, &inputs[1].columns, count))
            }
            _ => false,
        };
        let column = |at: usize| match &plan.op {
            Op::Now => true,
            Op::Project(exprs) => is_timed(&exprs[at]),
            Op::Aggregate(aggregate) => aggregate.group.get(at).is_some_and(is_timed),
            Op::Union => inputs.iter().any(|input| input.columns[at]),
            _ => timed.get(at) == Some(&true),
        };
        Uses {
            columns: (0..plan.types.len()).map(column).collect(),
            is_in_condition: is_in_condition || inputs.iter().any(|input| input.is_in_condition),
        }
    }
}

fn chooses_by_now(plan: &Plan) -> bool {
    Uses::of(plan, |_| true).is_in_condition
}

/// For each of a plan's columns, whether it tells the moment of its `now()` from others.
pub(super) fn timed_columns(plan: &Plan) -> Vec<bool> {
    Uses::of(plan, is_exact).columns
}
