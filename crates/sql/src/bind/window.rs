//! Window functions. Calls with the same partition and order share one operator.

use freshet_plan::{AggregateFunction, Bound, Comparison, Expr, Frame, Op, SortKey, Type, Value, Window, WindowCall};
use freshet_scalar::calendar::{EARLIEST_TIMESTAMP, LATEST_TIMESTAMP};
use freshet_scalar::{self as scalar, binary};
use sqlparser::ast::{self, NamedWindowExpr, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType};

use super::aggregate::{is_aggregate, keep_in_step};
use super::expr::row_fields;
use super::function::Call;
use super::guards::readers_of;
use super::query::sort_key;
use super::{Binder, Clause};
use crate::error::refuse;
use crate::limits::check_depth;
use crate::rel::exprs::{
    UP_TO_PEERS, WHOLE_PARTITION, ascending, bigint, coalesce, compare, count_rows, if_else, is_null, null, or_null,
    reads_any, reads_only,
};
use crate::rel::{Ids, Rel, Var, op_exprs};
use crate::syntax::identifier;
use crate::{Condition, Error, Result};

/// The most tiles for which the window operator computes `ntile` itself. With more, tracking where each tile starts
/// would cost more than numbering the rows.
const BOOKMARKED_TILES_MAX: i64 = 1024;

/// One call of a window function, with an operator of its own. Calls are merged into shared operators later.
pub struct WindowUse {
    pub var: Var,
    pub op: Op,
    /// Whether its window was written with an `ORDER BY`.
    pub is_ordered: bool,
}

struct Over {
    partition: Vec<Expr>,
    order: Vec<SortKey>,
    frame: Frame,
}

impl Binder<'_> {
    /// The `WINDOW` clause.
    pub(super) fn name_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        check_depth(definitions.len())?;
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let spec = match definition {
                NamedWindowExpr::NamedWindow(other) => self.named_window(other)?,
                NamedWindowExpr::WindowSpec(spec) => self.complete(spec)?,
            };
            self.level().named_windows.push((identifier(name), spec));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<WindowSpec> {
        let name = identifier(name);
        let found = self.level().named_windows.iter().find(|(other, _)| *other == name).map(|(_, spec)| spec.clone());
        found.ok_or_else(|| Condition::UNDEFINED_OBJECT.error(format!("window \"{name}\" does not exist")))
    }

    /// Completes a window's definition with the clauses that it inherits from a named window.
    fn complete(&mut self, spec: &WindowSpec) -> Result<WindowSpec> {
        let Some(name) = &spec.window_name else { return Ok(spec.clone()) };
        let base = self.named_window(name)?;
        let only_adds = spec.partition_by.is_empty() && (base.order_by.is_empty() || spec.order_by.is_empty());
        Condition::WINDOWING.unless(
            only_adds && base.window_frame.is_none(),
            format_args!("cannot override a clause of window {name}"),
        )?;
        Ok(WindowSpec {
            order_by: [&base.order_by[..], &spec.order_by].concat(),
            window_frame: spec.window_frame.clone(),
            ..base
        })
    }

    pub(super) fn window_function(&mut self, call: &Call, window: &WindowType) -> Result<Expr> {
        let is_allowed = self.level().clause == Clause::Output;
        Condition::WINDOWING.unless(is_allowed, "window functions are allowed only in the select list and ORDER BY")?;
        // Its arguments may hold aggregates, but no windows.
        self.level().clause = Clause::Having;
        let (before, over) = (self.context.uses_met(), self.over(window));
        let uses = self.context.put_off(before);
        self.level().uses_in_windows.extend(uses);
        let value = over.and_then(|over| self.window_value(call, &over));
        self.level().clause = Clause::Output;
        value
    }

    fn over(&mut self, window: &WindowType) -> Result<Over> {
        let spec = match window {
            WindowType::NamedWindow(name) => self.named_window(name)?,
            WindowType::WindowSpec(spec) => self.complete(spec)?,
        };
        let partition =
            spec.partition_by.iter().flat_map(row_fields).map(|expr| self.expr(expr)).collect::<Result<_>>()?;
        let order = spec
            .order_by
            .iter()
            .map(|key| sort_key(self.context, self.expr(&key.expr)?, key))
            .collect::<Result<Vec<_>>>()?;
        let mut over = Over { partition, order, frame: UP_TO_PEERS };
        if let Some(ast::WindowFrame { units, start_bound: start, end_bound }) = &spec.window_frame {
            let end = end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow);
            let is_valid = side(start) <= side(end)
                && *start != WindowFrameBound::Following(None)
                && *end != WindowFrameBound::Preceding(None);
            Condition::WINDOWING.unless(is_valid, "a window's frame cannot end before it starts")?;
            if *units == WindowFrameUnits::Groups {
                // A frame in `GROUPS` mode is a `RANGE` frame over the rows' dense ranks.
                Condition::WINDOWING.unless(!over.order.is_empty(), "GROUPS mode requires an ORDER BY clause")?;
                over.order = vec![ascending(self.window_call(&over, WindowCall::DenseRank, Type::Int8))];
            }
            over.frame =
                Frame { start: self.bound(start, *units, &over.order)?, end: self.bound(end, *units, &over.order)? };
        }
        if let [key] = &mut over.order[..] {
            // A range's bound can have a wider type than the sort key, as a date minus an interval has.
            let limits = [&mut over.frame.start, &mut over.frame.end].into_iter().filter_map(|bound| match bound {
                Bound::Range(limit) => Some(limit),
                _ => None,
            });
            let all: Vec<&mut Expr> = limits.chain([&mut key.expr]).collect();
            let unified = scalar::unify_to_compare(all.iter().map(|expr| (*expr).clone()).collect())?;
            for (expr, unified) in all.into_iter().zip(unified) {
                *expr = unified;
            }
        }
        if over.order.is_empty() {
            let bounds = [&mut over.frame.start, &mut over.frame.end];
            for bound in bounds.into_iter().filter(|bound| **bound == Bound::Peers) {
                *bound = Bound::Unbounded;
            }
        }
        Ok(over)
    }

    fn bound(&mut self, bound: &WindowFrameBound, units: WindowFrameUnits, order: &[SortKey]) -> Result<Bound> {
        let offset = match bound {
            WindowFrameBound::CurrentRow if units == WindowFrameUnits::Rows => return Ok(Bound::Rows(0)),
            WindowFrameBound::CurrentRow => return Ok(Bound::Peers),
            WindowFrameBound::Preceding(None) | WindowFrameBound::Following(None) => return Ok(Bound::Unbounded),
            WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) => offset,
        };
        let invalid = || Condition::INVALID_PARAMETER.error("a frame's offset must be neither negative nor NULL");
        if units == WindowFrameUnits::Rows {
            let rows = self.row_count(Some(offset), "a frame's offset")?.ok_or_else(invalid)?;
            return Ok(Bound::Rows(side(bound) * rows as i64));
        }
        let [key] = order else {
            return Err(Condition::WINDOWING.error("RANGE with an offset requires exactly one ORDER BY column"));
        };
        let offset = match key.expr.ty {
            ty @ (Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval) => {
                let mut span = self.constant(offset, Type::Interval, "a frame's offset")?;
                // As in adding an interval to a time of day, its months and days do not count.
                if let (Type::Time, Value::Interval { months, days, .. }) = (ty, &mut span) {
                    (*months, *days) = (0, 0);
                }
                Expr::literal(span, Type::Interval)
            }
            ty => scalar::fold(self.expr_near(offset, ty)?),
        };
        let is_negative = scalar::fold(binary("<", offset.clone(), crate::rel::exprs::text("0"))?);
        if is_negative != crate::rel::exprs::boolean(false) {
            return Err(invalid());
        }
        let op = if (side(bound) < 0) == key.descending { "+" } else { "-" };
        let limit = match units {
            WindowFrameUnits::Range => range_limit(key.expr.clone(), op, offset)?,
            _ => binary(op, key.expr.clone(), offset)?,
        };
        Ok(Bound::Range(limit))
    }

    fn window_value(&mut self, call: &Call, over: &Over) -> Result<Expr> {
        let name = call.name.as_str();
        if is_aggregate(name) {
            refuse(call.distinct, "DISTINCT in a window function")?;
            refuse(!call.order.is_empty(), "an ordered aggregate over a window")?;
            let mut formula = self.formula(call)?;
            for each in &mut formula.calls {
                let keeps_nulls = matches!(each.function, AggregateFunction::ArrayAgg { .. });
                refuse(keeps_nulls && call.filter.is_some(), &format!("{name} with FILTER over a window"))?;
                if let AggregateFunction::StringAgg { order, .. } | AggregateFunction::ArrayAgg { order } =
                    &mut each.function
                {
                    // The window's order replaces the call's. Only `json_object_agg` keeps its last two sort keys,
                    // which pair up the object's keys and values.
                    let kept = order.split_off(order.len() - if name.ends_with("object_agg") { 2 } else { 0 });
                    *order = [over.order.clone(), kept].concat();
                }
            }
            return formula.value(|call| {
                self.window_call(over, WindowCall::Aggregate(call.clone(), over.frame.clone()), call.ty)
            });
        }
        let is_plain = !call.distinct && call.order.is_empty() && call.filter.is_none();
        Condition::WRONG_OBJECT_TYPE.unless(is_plain, format_args!("{name} is not an aggregate function"))?;
        let count = |binder: &mut Self, frame| {
            binder.window_call(over, WindowCall::Aggregate(count_rows(None), frame), Type::Int8)
        };
        let float = |expr| scalar::cast(expr, Type::Float8);
        Ok(match (name, &call.args[..]) {
            ("row_number", []) => self.window_call(over, WindowCall::RowNumber, Type::Int8),
            ("rank", []) => self.window_call(over, WindowCall::Rank, Type::Int8),
            ("dense_rank", []) => self.window_call(over, WindowCall::DenseRank, Type::Int8),
            ("percent_rank", []) => {
                let before = binary("-", self.window_call(over, WindowCall::Rank, Type::Int8), bigint(1))?;
                let others = scalar::resolve(
                    "greatest",
                    vec![binary("-", count(self, WHOLE_PARTITION), bigint(1))?, bigint(1)],
                )?;
                binary("/", float(before)?, float(others)?)?
            }
            ("cume_dist", []) => binary("/", float(count(self, UP_TO_PEERS))?, float(count(self, WHOLE_PARTITION))?)?,
            ("ntile", [tiles]) => {
                let tiles = self.positive(tiles, "the argument of ntile")?;
                if tiles <= BOOKMARKED_TILES_MAX {
                    return Ok(self.window_call(over, WindowCall::Ntile(tiles as u32), Type::Int4));
                }
                let number = self.window_call(over, WindowCall::RowNumber, Type::Int8);
                ntile(number, count(self, WHOLE_PARTITION), bigint(tiles))?
            }
            ("lag" | "lead", [arg, rest @ ..]) if rest.len() <= 2 => {
                self.shift(over, arg, rest, if name == "lag" { -1 } else { 1 })?
            }
            ("first_value" | "last_value", [arg]) => {
                let (arg, frame) = (self.expr(arg)?, over.frame.clone());
                let pick = if name == "first_value" { WindowCall::FirstValue } else { WindowCall::LastValue };
                self.window_call(over, pick(arg.clone(), frame), arg.ty)
            }
            ("nth_value", [arg, nth]) => {
                let (arg, nth) = (self.expr(arg)?, self.positive(nth, "the position of nth_value")?);
                let ty = arg.ty;
                self.window_call(over, WindowCall::NthValue(arg, nth as u32 - 1, over.frame.clone()), ty)
            }
            _ => {
                return Err(Error::new(
                    Condition::UNDEFINED_FUNCTION,
                    format!("no window function {name} takes these arguments"),
                ));
            }
        })
    }

    pub(super) fn positive(&mut self, written: &ast::Expr, what: &str) -> Result<i64> {
        match self.constant(written, Type::Int4, what)? {
            Value::Int(value @ 1..) => Ok(value),
            _ => Err(Condition::INVALID_PARAMETER.error(format!("{what} must be greater than zero"))),
        }
    }

    fn shift(&mut self, over: &Over, arg: &ast::Expr, rest: &[&ast::Expr], direction: i64) -> Result<Expr> {
        let default = rest.get(1).map_or(Ok(null(Type::Text)), |default| self.expr(default))?;
        let values = vec![self.expr(arg)?, default];
        let mut values: [Expr; 2] = scalar::unify(values)?.try_into().expect("two in, two out");
        self.context.trim_alike(&mut values);
        let [arg, default] = values;
        let ty = arg.ty;
        Ok(match rest.first().map_or(Ok(Value::Int(1)), |offset| self.constant(offset, Type::Int4, "an offset"))? {
            Value::Int(offset) => {
                self.window_call(over, WindowCall::Shift { arg, offset: direction * offset, default }, ty)
            }
            _ => null(ty),
        })
    }

    fn window_call(&mut self, over: &Over, call: WindowCall, ty: Type) -> Expr {
        // An aggregate over the whole partition does not depend on the order, so drop it and save the sorting.
        let is_unordered = matches!(&call, WindowCall::Aggregate(_, frame) if *frame == WHOLE_PARTITION);
        let order = if is_unordered { Vec::new() } else { over.order.clone() };
        let var = self.context.var_of_window(&call, ty);
        let spelled = self.context.spelled_window(var, &call);
        let window = Window { partition: over.partition.clone(), order, ties: Vec::new(), calls: Vec::new() };
        let calling = |call| Op::Window(Window { calls: vec![call], ..window.clone() });
        let (op, is_ordered) = (calling(call), !over.order.is_empty());
        if let Some(known) = self.level().windows.iter().find(|known| known.op == op) {
            return known.var.expr();
        }
        self.level().windows.push(WindowUse { var, op, is_ordered });
        if let Some(call) = spelled {
            let var = self.context.new_spelling(var.id, ty);
            self.level().windows.push(WindowUse { var, op: calling(call), is_ordered });
        }
        var.expr()
    }

    pub(super) fn apply_windows(&mut self, mut rel: Rel) -> Result<Rel> {
        let mut waiting = std::mem::take(&mut self.level().windows);
        self.attach(&mut rel, &Vec::from_iter(waiting.iter().flat_map(|window| readers_of(&window.op))))?;
        // Windows without an order go on top, where the optimizer can turn them into joins. An ntile goes first.
        let results: Ids = waiting.iter().map(|window| window.var.id).collect();
        waiting.sort_by_key(|WindowUse { op, .. }| {
            let Op::Window(window) = op else { unreachable!("it is a window") };
            let is_ready = op_exprs(op).iter().all(|expr| !reads_any(expr, &results));
            (window.order.is_empty(), tiles(&window.calls).is_none() || !is_ready)
        });
        let (columns, given_order) = (rel.ids(), self.level().scope.row_order());
        let given_order =
            if given_order.iter().all(|key| reads_only(&key.expr, &columns)) { given_order } else { Vec::new() };
        for unordered in waiting.iter_mut().filter(|it| !it.is_ordered) {
            if let Op::Window(window) = &mut unordered.op
                && let [WindowCall::Aggregate(call, _)] = &mut window.calls[..]
                && let AggregateFunction::StringAgg { order, .. } | AggregateFunction::ArrayAgg { order } =
                    &mut call.function
            {
                order.splice(..0, given_order.iter().cloned());
            }
        }
        let mut tiled: Vec<(Vec<Expr>, Vec<SortKey>, Var)> = Vec::new();
        while let Some(first) = waiting.first() {
            let Op::Window(Window { partition, order, calls, .. }) = first.op.clone() else {
                unreachable!("it is a window")
            };
            let first_tiles = tiles(&calls);
            let missing: Ids = waiting.iter().map(|window| window.var.id).collect();
            let mut calls = Vec::new();
            waiting.retain(|WindowUse { var, op, .. }| match op {
                Op::Window(window)
                    if (&window.partition, &window.order, tiles(&window.calls))
                        == (&partition, &order, first_tiles)
                        && !op_exprs(op).iter().any(|expr| reads_any(expr, &missing)) =>
                {
                    calls.push((*var, window.calls[0].clone()));
                    false
                }
                _ => true,
            });
            // An ntile has an operator to itself, so the other calls over its window take peers in the order of their tiles.
            let earlier =
                tiled.iter().filter(|it| (&it.0, &it.1) == (&partition, &order)).map(|it| ascending(it.2.expr()));
            let ties = given_order.iter().filter(|_| order.is_empty()).cloned().chain(earlier).collect();
            tiled.extend(first_tiles.map(|_| (partition.clone(), order.clone(), calls[0].0)));
            keep_in_step(
                self.context,
                calls
                    .iter_mut()
                    .filter_map(|(_, call)| if let WindowCall::Aggregate(call, _) = call { Some(call) } else { None }),
            )?;
            let (defines, calls) = calls.into_iter().unzip();
            rel = rel.then(Op::Window(Window { partition, order, ties, calls }), defines);
            self.context.check_depth(rel.depth())?;
        }
        Ok(rel)
    }
}

/// The number of tiles, if the only call is an ntile.
fn tiles(calls: &[WindowCall]) -> Option<u32> {
    if let [WindowCall::Ntile(tiles)] = calls { Some(*tiles) } else { None }
}

/// The limit `key + offset` or `key - offset` of a `RANGE` frame. It may lie beyond the values of the key's type.
fn range_limit(key: Expr, op: &str, offset: Expr) -> scalar::Result<Expr> {
    let wider = match (key.ty, offset.ty) {
        (Type::Time, _) => Type::Interval,
        (Type::Int2 | Type::Int4, Type::Int2 | Type::Int4) => Type::Int8,
        (Type::Int2 | Type::Int4 | Type::Int8, Type::Int2 | Type::Int4 | Type::Int8) => {
            Type::Numeric { precision: 38, scale: 0 }
        }
        (ty, _) => ty,
    };
    let limit = binary(op, if wider == key.ty { key.clone() } else { scalar::cast(key.clone(), wider)? }, offset)?;
    let ty @ (Type::Timestamp | Type::TimestampTz) = limit.ty else { return Ok(limit) };
    let beyond = Expr::literal(Value::Int(if op == "+" { LATEST_TIMESTAMP + 1 } else { EARLIEST_TIMESTAMP - 1 }), ty);
    Ok(coalesce(or_null(limit), if_else(is_null(key), null(ty), beyond)))
}

/// Where a bound lies: -1 before the current row, 0 at it, and 1 after it.
fn side(bound: &WindowFrameBound) -> i64 {
    match bound {
        WindowFrameBound::Preceding(_) => -1,
        WindowFrameBound::CurrentRow => 0,
        WindowFrameBound::Following(_) => 1,
    }
}

/// Computes `ntile` from a row's number and the partition's size. The first `rows % tiles` tiles have one row more than
/// the others.
fn ntile(number: Expr, rows: Expr, tiles: Expr) -> scalar::Result<Expr> {
    let (small, extra) = (binary("/", rows.clone(), tiles.clone())?, binary("%", rows, tiles)?);
    let (large, index) = (binary("+", small.clone(), bigint(1))?, binary("-", number, bigint(1))?);
    let is_in_large = compare(index.clone(), Comparison::Lt, binary("*", extra.clone(), large.clone())?);
    let tile =
        if_else(is_in_large, binary("/", index.clone(), large)?, binary("/", binary("-", index, extra)?, small)?);
    scalar::cast(binary("+", tile, bigint(1))?, Type::Int4)
}

impl WindowUse {
    /// What the function reads apart from its window.
    pub(super) fn arguments(&self) -> Vec<&Expr> {
        let Op::Window(window) = &self.op else { unreachable!("it is a window") };
        match &window.calls[0] {
            WindowCall::Aggregate(call, _) => call.arg.iter().chain(&call.filter).collect(),
            WindowCall::Shift { arg, default, .. } => vec![arg, default],
            WindowCall::FirstValue(arg, _) | WindowCall::LastValue(arg, _) | WindowCall::NthValue(arg, ..) => vec![arg],
            _ => Vec::new(),
        }
    }
}
