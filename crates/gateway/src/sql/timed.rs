//! Refuses the writes in which a transaction's `now()` would cost rows in silence.

use freshet_plan::{Expr, ExprKind, Function, Op, Plan, Table, Type, Value};
use freshet_protocol::Epoch;
use freshet_rows::{Batch, value_at};
use freshet_sql::{Condition, RepeatedKeys, Write};

use super::now::has_view_over_now;
use super::schema::Schema;
use super::stored::duplicate_key;
use super::write::{relations_read, tables_behind};
use super::{Running, Session};
use crate::ingest::encode_keys;
use crate::{Error, Result};

/// The earliest time by which a transaction has chosen rows of a table, to copy them to another.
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
        let own = self.transaction.tables.get(&write.table).filter(|_| is_plain_insert(running, write)).cloned();
        let (Some(own), Some(key)) = (own, table.key.clone()) else { return Ok(()) };
        let is_timed = key.iter().any(|at| timed_columns(&write.plan)[*at]);
        let now = self.transaction.now.map(|now| Value::Int(now.0));
        let (of_table, batches) = (table.clone(), batches.to_vec());
        let collides = move |batch: &Batch| {
            // The client may have read `now()`, and sent it back.
            let has_now = |row| key.iter().any(|at| Some(value_at(&batch.columns[*at], row)) == now);
            encode_keys(&of_table, &batch.columns)
                .iter()
                .enumerate()
                .any(|(row, it)| own.has_row(it) && (is_timed || has_now(row)))
        };
        if !running.compute(move || Ok(batches.iter().any(collides))).await? {
            return Ok(());
        }
        Err(duplicate_key(table, "the transaction has one now(), and has written this key before")
            .hint("For a new row write statement_timestamp(), or commit first. To replace the row, use ON CONFLICT DO UPDATE."))
    }

    /// Fails if a `DELETE` or an `UPDATE` goes by another time than that by which the transaction has copied rows
    /// of its table. The write has read this epoch.
    pub(super) fn check_copied_in_time(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        epoch: Epoch,
    ) -> Result<()> {
        let catalog = &schema.stored.catalog;
        let is_by_view = self.settings.snapshot().is_none() && has_view_over_now(catalog, relations_read(write));
        if running.statement().get().is_none_or(|it| it.tag() == "INSERT") {
            for table in tables_behind(catalog, relations_read(write)).into_iter().filter(|it| *it != write.table) {
                if chooses_by_now(&write.plan) {
                    self.transaction.copied.insert(table, ChosenBy::OwnTime);
                } else if is_by_view {
                    self.transaction.copied.entry(table).or_insert(ChosenBy::View(epoch));
                }
            }
            return Ok(());
        }
        let name = &schema.catalog().tables[&write.table].name;
        let message = format!(
            "a view over now() has a time of its own, so this goes by another than the one by which the transaction copied rows of \"{name}\""
        );
        let refusal = |message| Error::from(freshet_sql::Error::new(Condition::NOT_IN_PREREQUISITE_STATE, message));
        let error = match self.transaction.copied.get(&write.table) {
            Some(ChosenBy::OwnTime) if is_by_view => refusal(message),
            Some(ChosenBy::View(then)) if is_by_view && *then < epoch => Error::conflict(message),
            Some(ChosenBy::View(_)) if !is_by_view && chooses_by_now(&write.plan) => refusal(message),
            Some(ChosenBy::OwnTime | ChosenBy::View(_)) | None => return Ok(()),
        };
        Err(error.hint("This would change rows uncopied. Use REPEATABLE READ, or only the same condition on now()."))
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

/// Whether a value is not rounded to an hour or more, in which case many statements are meant to share it.
fn is_exact(expr: &Expr) -> bool {
    let is_coarse = |field: &Expr| {
        matches!(&field.kind, ExprKind::Literal(Value::Text(field))
            if ["hour", "day", "week", "month", "quarter", "year"].iter().any(|it| field.eq_ignore_ascii_case(it)))
    };
    let rounds = matches!(&expr.kind, ExprKind::Call(Function::Named(name), args) if name.starts_with("date_trunc") && is_coarse(&args[0]));
    expr.ty != Type::Date && !rounds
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
            Op::Aggregate(aggregate) => match aggregate.group.get(at) {
                Some(group) => is_timed(group),
                None => {
                    aggregate.calls.get(at - aggregate.group.len()).is_some_and(|call| call.arg.iter().any(is_timed))
                }
            },
            Op::Series { start: source, .. } | Op::Unnest(source) if at == timed.len() => is_timed(source),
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
