//! Aggregate functions and their result types. A function that the operators do not implement is rewritten as a formula
//! over those that they do.

use std::collections::BTreeMap;

use freshet_plan::{AggregateCall, AggregateFunction, Expr, SortKey, Type, Value};
use freshet_scalar::{self as scalar, coerce, nested, resolve};
use sqlparser::ast;

use super::enums::{labelled, unranked};
use super::expr::row_fields;
use super::function::Call;
use super::query::sort_key;
use super::{Binder, Clause, bits, regression};
use crate::error::refuse;
use crate::rel::exprs::{self, count_rows, is_not_null, text};
use crate::rel::{Context, Ids, Var};
use crate::{Condition, Error, Result};

/// The aggregates of one argument.
const OF_ONE: &[&str] = &[
    "any_value",
    "avg",
    "bit_and",
    "bit_or",
    "bool_and",
    "bool_or",
    "count",
    "every",
    "max",
    "min",
    "stddev",
    "stddev_pop",
    "stddev_samp",
    "sum",
    "var_pop",
    "var_samp",
    "variance",
];
/// The statistical aggregates of two arguments.
const OF_PAIRS: &[&str] = &[
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_avgx",
    "regr_avgy",
    "regr_count",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
];
/// The aggregates that collect their input into one value.
const COLLECTING: &[&str] =
    &["array_agg", "json_agg", "json_object_agg", "jsonb_agg", "jsonb_object_agg", "string_agg"];
/// The ordered-set aggregates, which are written with `WITHIN GROUP`.
const WITHIN_GROUP: &[&str] = &["approx_percentile", "mode", "percentile_cont", "percentile_disc"];
/// The relative error of `approx_percentile`, unless its call gives one.
const PERCENTILE_ERROR: f64 = 0.01;

/// The names of all aggregate functions.
pub fn aggregate_names() -> impl Iterator<Item = &'static str> {
    [OF_ONE, OF_PAIRS, WITHIN_GROUP, COLLECTING].into_iter().flatten().copied()
}

pub fn is_aggregate(name: &str) -> bool {
    aggregate_names().any(|known| known == name)
}

/// Returns the variable that stands for `item`. If no equal item is listed yet, it is added with the variable `fresh`.
pub fn register<T: PartialEq>(items: &mut Vec<(Var, T)>, fresh: Var, item: T) -> Expr {
    if let Some((var, _)) = items.iter().find(|(_, other)| *other == item) {
        return var.expr();
    }
    items.push((fresh, item));
    fresh.expr()
}

/// An aggregate as the user wrote it, rewritten as the primitive calls that it needs. [`Formula::value`] combines their
/// results.
pub struct Formula {
    pub calls: Vec<AggregateCall>,
    name: String,
    /// What `json_agg` puts between its elements.
    json_separator: &'static str,
}

impl Binder<'_> {
    /// Binds a call of an aggregate. As in SQL, it belongs to the innermost query whose columns it reads.
    pub(super) fn aggregate(&mut self, call: &Call) -> Result<Expr> {
        let formula = self.formula(call)?;
        self.register_formula(formula)
    }

    /// Binds an aggregate that takes this call's one argument, filter and `ORDER BY`, but has a different function.
    pub(super) fn ordered_aggregate(
        &mut self,
        call: &Call,
        function: impl FnOnce(Vec<SortKey>) -> AggregateFunction,
    ) -> Result<Expr> {
        let (filter, order) = self.filter_and_order(call)?;
        let calls = vec![AggregateCall { filter, ..exprs::aggregate(function(order), self.expr(call.args[0])?) }];
        self.register_formula(Formula { calls, name: call.name.clone(), json_separator: "" })
    }

    /// `count(table.*)`, which leaves out the rows that an outer join has padded with NULLs.
    fn count_of(&self, table: &str, call: &Call) -> Result<AggregateCall> {
        let fields: Vec<Expr> = self.wildcard(Some(table))?.into_iter().map(|(_, field)| field).collect();
        let filter = self.row_marker(table).map(is_not_null);
        let arg = if call.distinct { row_as_text(fields)? } else { exprs::integer(1) };
        Ok(AggregateCall { filter, ..of_one("count", arg)? })
    }

    fn filter_and_order(&mut self, call: &Call) -> Result<(Option<Expr>, Vec<SortKey>)> {
        let order = match call.order {
            [] if !call.distinct && !WITHIN_GROUP.contains(&call.name.as_str()) => self.level().scope.row_order(),
            keys => keys.iter().map(|key| sort_key(self.context, self.expr(&key.expr)?, key)).collect::<Result<_>>()?,
        };
        Ok((call.filter.map(|filter| self.condition(filter)).transpose()?, order))
    }

    fn fraction(&mut self, written: &ast::Expr, what: &str) -> Result<f64> {
        match self.constant(written, Type::Float8, what)? {
            Value::Float(bits) if (0.0..=1.0).contains(&f64::from_bits(bits)) => Ok(f64::from_bits(bits)),
            Value::Null if matches!(self.parameters, super::Parameters::Inferred(_)) => Ok(0.0),
            _ => Err(Condition::INVALID_PARAMETER.error(format!("{what} must be between 0 and 1"))),
        }
    }

    fn separator(&mut self, written: &ast::Expr) -> Result<String> {
        Ok(if let Value::Text(separator) = self.constant(written, Type::Text, "a separator")? {
            separator
        } else {
            String::new()
        })
    }

    fn register_formula(&mut self, formula: Formula) -> Result<Expr> {
        for call in formula.calls.iter().filter(|call| call.distinct) {
            let has_rank = call.function.order().iter().any(|key| unranked(&key.expr).is_some());
            refuse(has_rank, "an aggregate with DISTINCT that is ordered by an enum")?;
            let is_by_arg = call.function.order().iter().all(|key| Some(&key.expr) == call.arg.as_ref());
            Condition::INVALID_COLUMN_REFERENCE
                .unless(is_by_arg, "an aggregate with DISTINCT can be ordered only by its argument")?;
        }
        let args: Vec<&Expr> = formula.calls.iter().flat_map(AggregateCall::exprs).collect();
        let innermost = self.levels.len() - 1;
        let level_of = |id| self.levels.iter().rposition(|level| level.scope.has(id)).unwrap_or(innermost);
        // What a subquery among the arguments reads counts as read by the aggregate.
        let mut read: Ids = args.iter().flat_map(|arg| arg.columns()).collect();
        let mut has_subquery = false;
        for attachment in self.levels[innermost].attachments.iter().rev() {
            if !attachment.ids().is_disjoint(&read) {
                read = &(&read - &attachment.ids()) | &attachment.free();
                has_subquery = true;
            }
        }
        let level = read
            .into_iter()
            .filter(|id| self.context.spelled_by(*id).is_none())
            .map(level_of)
            .max()
            .unwrap_or(innermost);
        refuse(
            has_subquery && level < innermost,
            "an aggregate of an outer query's columns with a subquery or now() in it",
        )?;
        let is_allowed = self.levels[level].clause != Clause::Other;
        Condition::GROUPING
            .unless(is_allowed, "aggregate functions are allowed only in the select list, HAVING and ORDER BY")?;
        let is_nested = args.iter().any(|arg| self.reads_result(arg, level));
        Condition::GROUPING
            .unless(!is_nested, "aggregate function calls cannot contain aggregate or window functions")?;
        let aggregates = &mut self.levels[level].aggregates;
        self.context.budget.spend(aggregates.len())?;
        formula.value(|call| {
            let (var, spelled) = (self.context.var_of_aggregate(&call), self.context.spelled_call(&call));
            let result = register(aggregates, var, call);
            if let Some(spelled) = spelled.filter(|_| result == var.expr()) {
                aggregates.push((self.context.new_spelling(var.id, var.ty), spelled));
            }
            result
        })
    }

    pub(super) fn formula(&mut self, call: &Call) -> Result<Formula> {
        let name = call.name.as_str();
        let (filter, mut order) = self.filter_and_order(call)?;
        let mut json_separator = ", ";
        let mut calls = match (name, &call.args[..]) {
            ("array_agg", [arg]) => vec![array_agg(nested::plain(self.expr(arg)?)?, order)?],
            ("json_agg" | "jsonb_agg", [arg]) => {
                let row = self.row_as_json(arg)?;
                let is_row = row.is_some();
                let mut arg = row.map_or_else(|| self.printed(arg), Ok)?;
                // With `DISTINCT`, the order must be by the argument itself.
                for key in order.iter_mut().filter(|_| call.distinct) {
                    key.expr = self.context.printed(key.expr.clone());
                }
                if is_row || arg.ty.array().is_none() {
                    arg = resolve(if name == "json_agg" { "to_json" } else { "to_jsonb" }, vec![arg])?;
                    json_separator = ", \n ";
                }
                vec![array_agg(arg, order)?]
            }
            ("json_object_agg" | "jsonb_object_agg", [key, value]) => {
                refuse(call.distinct, "DISTINCT in an aggregate of two arguments")?;
                let (key, value) = (self.printed(key)?, resolve("to_json", vec![self.json_argument(value)?])?);
                // The keys and the values must come in one order, even where the given one has ties.
                let order = [order, vec![exprs::ascending(key.clone()), exprs::ascending(value.clone())]].concat();
                vec![array_agg(resolve("to_json", vec![key])?, order.clone())?, array_agg(value, order)?]
            }
            ("count", []) => {
                vec![call.table.as_ref().map_or(Ok(count_rows(None)), |table| self.count_of(table, call))?]
            }
            ("count", [row]) if let Some(table) = self.table_named(row) => vec![self.count_of(&table, call)?],
            ("bit_and" | "bit_or", [arg]) => {
                let arg = self.expr(arg)?;
                self.context.budget.spend(64 * exprs::size(&arg))?;
                bits::calls(name, &arg)?
            }
            ("count", [row]) if row_fields(row).len() > 1 => {
                let fields = row_fields(row).into_iter().map(|field| self.expr(field)).collect::<Result<_>>()?;
                vec![of_one(name, row_as_text(fields)?)?]
            }
            ("string_agg", [arg, separator]) => {
                let separator = self.separator(separator)?;
                vec![exprs::aggregate(
                    AggregateFunction::StringAgg { separator, order },
                    coerce(self.expr(arg)?, Type::Text)?,
                )]
            }
            ("mode", []) if order.len() == 1 => {
                vec![exprs::aggregate(
                    AggregateFunction::Mode { descending: order[0].descending },
                    order[0].expr.clone(),
                )]
            }
            ("percentile_cont" | "percentile_disc", [fraction]) if order.len() == 1 => {
                let (key, continuous) = (&order[0], name == "percentile_cont");
                let fraction = self.fraction(fraction, "a percentile")?.to_bits();
                refuse(continuous && unranked(&key.expr).is_some(), "percentile_cont of an enum")?;
                let is_interpolated = continuous && key.expr.ty != Type::Interval;
                let arg = if is_interpolated { coerce(key.expr.clone(), Type::Float8)? } else { key.expr.clone() };
                vec![exprs::aggregate(
                    AggregateFunction::Percentile { fraction, continuous, descending: key.descending },
                    arg,
                )]
            }
            ("approx_percentile", [fraction, error @ ..]) if order.len() == 1 && error.len() <= 1 => {
                let (fraction, descending) = (self.fraction(fraction, "a percentile")?.to_bits(), order[0].descending);
                let error =
                    error.first().map_or(Ok(PERCENTILE_ERROR), |error| self.fraction(error, "a relative error"))?;
                let bits = (0..52).find(|bits| 0.5_f64.powi(bits + 1) <= error).unwrap_or(52);
                let args = vec![
                    coerce(order[0].expr.clone(), Type::Float8)?,
                    Expr::literal(Value::Int(bits.into()), Type::Int4),
                ];
                let bucket = Expr::call(freshet_plan::Function::Named("round to bits".into()), args, Type::Float8);
                vec![exprs::aggregate(
                    AggregateFunction::Percentile { fraction, continuous: false, descending },
                    bucket,
                )]
            }
            ("min" | "max", [arg]) => vec![of_one(name, self.context.ranked(self.expr(arg)?))?],
            (_, [arg]) if OF_ONE.contains(&name) => vec![of_one(name, self.expr(arg)?)?],
            (_, [y, x]) if OF_PAIRS.contains(&name) => {
                refuse(call.distinct, "DISTINCT in an aggregate of two arguments")?;
                regression::moments(coerce(self.expr(y)?, Type::Float8)?, coerce(self.expr(x)?, Type::Float8)?)?
            }
            _ => return Err(Condition::UNDEFINED_FUNCTION.error(format!("wrong arguments for the aggregate {name}"))),
        };
        for each in &mut calls {
            // Duplicates don't change a minimum or maximum, so `DISTINCT` can be dropped there.
            use AggregateFunction::{BoolAnd, BoolOr, Max, Min};
            each.distinct = call.distinct && !matches!(each.function, Min | Max | BoolAnd | BoolOr);
            each.filter = Expr::all(each.filter.take().into_iter().chain(filter.clone()).collect());
        }
        Ok(Formula { calls, name: call.name.clone(), json_separator })
    }
}

/// Makes the collecting aggregates that have the same `ORDER BY` break its ties alike, so that the items at one position
/// come from one row.
pub fn keep_in_step<'a>(context: &Context, calls: impl Iterator<Item = &'a mut AggregateCall>) -> Result<()> {
    use AggregateFunction::{ArrayAgg, Nth, StringAgg};
    let mut alike = BTreeMap::<Vec<SortKey>, (Vec<SortKey>, Vec<_>)>::new();
    for call in calls.filter(|call| !call.distinct) {
        if let (StringAgg { order, .. } | ArrayAgg { order } | Nth { order, .. }, Some(arg)) =
            (&mut call.function, &call.arg)
        {
            let (ties, orders) = alike.entry(order.clone()).or_default();
            if order.iter().all(|key| key.expr != *arg) {
                // Another call's filter may let a row pass for which this argument fails.
                exprs::intern(ties, exprs::ascending(exprs::or_null(arg.clone())));
                orders.push(order);
            }
        }
    }
    for (mut ties, orders) in alike.into_values().filter(|(ties, _)| ties.len() > 1) {
        ties.extend(Vec::from_iter(ties.iter().filter_map(|key| exprs::by_spelling(&key.expr))));
        context.budget.spend(orders.len() * ties.iter().map(|key| exprs::size(&key.expr)).sum::<usize>())?;
        orders.into_iter().for_each(|order| order.extend_from_slice(&ties));
    }
    Ok(())
}

/// The call that collects its argument into an array.
pub fn array_agg(arg: Expr, order: Vec<SortKey>) -> Result<AggregateCall> {
    let ty = nested::array_type(arg.ty)?;
    Ok(AggregateCall { ty, ..exprs::aggregate(AggregateFunction::ArrayAgg { order }, arg) })
}

fn of_one(name: &str, arg: Expr) -> Result<AggregateCall> {
    use AggregateFunction as F;
    use Type::*;
    let is_exact = matches!(arg.ty, Int2 | Int4 | Int8 | Numeric { .. } | VarNumeric);
    let spread = match name {
        "var_pop" => Some(F::VarPop),
        "var_samp" | "variance" => Some(F::VarSamp),
        "stddev_pop" => Some(F::StddevPop),
        "stddev_samp" | "stddev" => Some(F::StddevSamp),
        _ => None,
    };
    let (function, ty) = match (name, arg.ty, spread) {
        ("count", ..) => (F::Count, Int8),
        ("min" | "any_value", ty, _) => (F::Min, ty),
        ("max", ty, _) => (F::Max, ty),
        ("bool_and" | "every", ..) => return Ok(exprs::aggregate(F::BoolAnd, coerce(arg, Bool)?)),
        ("bool_or", ..) => return Ok(exprs::aggregate(F::BoolOr, coerce(arg, Bool)?)),
        ("sum" | "avg", Time, _) => return of_one(name, coerce(arg, Interval)?),
        ("sum", Int2 | Int4, _) => (F::Sum, Int8),
        ("sum", Int8, _) => (F::Sum, Numeric { precision: 38, scale: 0 }),
        ("sum", Numeric { scale, .. }, _) => (F::Sum, Numeric { precision: 38, scale }),
        ("sum", ty @ (Float4 | Float8 | Interval | VarNumeric), _) => (F::Sum, ty),
        ("avg", ..) if is_exact => (F::Avg, VarNumeric),
        ("avg", Float4 | Float8, _) => (F::Avg, Float8),
        ("avg", Interval, _) => (F::Avg, Interval),
        (_, _, Some(function)) if is_exact => (function, VarNumeric),
        (_, Float4 | Float8, Some(function)) => (function, Float8),
        (_, ty, _) => {
            let message = format!("function {name}({}) does not exist", scalar::type_name(ty));
            return Err(Error::new(Condition::UNDEFINED_FUNCTION, message).hint("Cast the argument to a number."));
        }
    };
    Ok(AggregateCall { ty, ..exprs::aggregate(function, arg) })
}

/// Encodes a row as text that differs exactly if the rows differ, for `count(DISTINCT (a, b))`.
fn row_as_text(fields: Vec<Expr>) -> Result<Expr> {
    let mut parts = Vec::new();
    for field in fields {
        let field = scalar::cast(nested::with_one_form(field), Type::Text)?;
        parts.extend([resolve("length", vec![field.clone()])?, text(":"), field]);
    }
    Ok(resolve("concat", parts)?)
}

impl Formula {
    /// The aggregate's value. `result` gives the expression for the result of one primitive call.
    pub fn value(self, result: impl FnMut(AggregateCall) -> Expr) -> Result<Expr> {
        let counting_rows = |call: AggregateCall| match call.arg.as_ref().and_then(exprs::as_literal) {
            Some(value) if call.function == AggregateFunction::Count && *value != Value::Null && !call.distinct => {
                AggregateCall { arg: None, ..call }
            }
            _ => call,
        };
        let labels = self.calls[0].arg.as_ref().and_then(unranked).map(|[_, labels]| labels.clone());
        let mut results: Vec<Expr> = self.calls.into_iter().map(counting_rows).map(result).collect();
        let json_type = if self.name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        match self.name.as_str() {
            "jsonb_agg" => Ok(resolve("to_jsonb", results)?),
            "json_agg" => {
                let elements = resolve("json_array_elements rows", vec![resolve("to_json", results)?])?;
                Ok(resolve("json array", vec![elements, text(self.json_separator)])?)
            }
            "json_object_agg" | "jsonb_object_agg" => {
                results.push(text("{ k : v }"));
                Ok(scalar::cast(resolve("json object", results)?, json_type)?)
            }
            "bit_and" | "bit_or" => bits::value(results),
            name if OF_PAIRS.contains(&name) => regression::value(name, results),
            "min" | "max" | "mode" | "percentile_disc" if let Some(labels) = labels => {
                Ok(labelled(results.remove(0), labels))
            }
            _ => Ok(results.remove(0)),
        }
    }
}
