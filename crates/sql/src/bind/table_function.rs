//! Functions in `FROM`: `generate_series`, those that take arrays and JSON apart, and the windows `TUMBLE`, `HOP` and `SESSION`.

use freshet_plan::{Expr, Op, SortKey, Type, Value, WindowCall};
use freshet_scalar::{self as scalar, binary};
use sqlparser::ast::{self, FunctionArguments, TableFactor};

use super::array::RowSource;
use super::function::positional;
use super::scope::Scope;
use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::exprs::{as_literal, ascending, bigint, boolean, if_else, integer, is_not_null, null, text};
use crate::rel::{Rel, Var, op_exprs};
use crate::syntax::{builtin_name, identifier};
use crate::{Condition, Error, Result};

pub struct Call<'a> {
    pub name: String,
    pub alias: &'a Option<ast::TableAlias>,
    /// The arguments, or `None` if some are named or are not plain expressions.
    args: Option<Vec<&'a ast::Expr>>,
    with_ordinality: bool,
}

impl<'a> Call<'a> {
    pub fn of(factor: &'a TableFactor) -> Option<Self> {
        let (name, args, alias, with_ordinality) = match factor {
            TableFactor::Table { name, args: Some(list), alias, with_ordinality, .. } => {
                (name, &list.args, alias, *with_ordinality)
            }
            TableFactor::Function { name, args, alias, with_ordinality, .. } => (name, args, alias, *with_ordinality),
            TableFactor::TableFunction { expr: ast::Expr::Function(function), alias } => {
                let FunctionArguments::List(list) = &function.args else { return None };
                (&function.name, &list.args, alias, false)
            }
            TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                let args = Some(array_exprs.iter().collect());
                return Some(Self { name: "unnest".to_owned(), alias, args, with_ordinality: *with_ordinality });
            }
            _ => return None,
        };
        Some(Self { name: builtin_name(name), alias, args: positional(args).ok(), with_ordinality })
    }
}

/// A call of `generate_series`.
pub enum Series {
    /// Its column and its operator.
    Stepped(Var, Op),
    /// The operator knows no time zones, so a series by the days of one is computed as an array.
    Listed(RowSource),
}

/// The order in which a series yields its values.
pub fn series_order(var: Var, series: &Op) -> Result<Vec<SortKey>> {
    let Op::Series { step, .. } = series else { unreachable!("it is a series") };
    let falls = scalar::fold(binary("<", step.clone(), text("0"))?);
    if as_literal(&falls).is_some() {
        return Ok(vec![SortKey { descending: falls == boolean(true), ..ascending(var.expr()) }]);
    }
    let when_falling = if_else(falls, var.expr(), null(var.ty));
    Ok(vec![SortKey { descending: true, ..ascending(when_falling) }, ascending(var.expr())])
}

impl Binder<'_> {
    /// The one row that a scalar function yields in `FROM`, with its ordinality.
    fn one_row(&mut self, value: Expr, column: String) -> Result<Query> {
        let mut rel = Rel::unit();
        self.attach(&mut rel, [&value])?;
        Ok(Query { rel, names: vec![column; 2], outputs: vec![value, bigint(1)], order: Vec::new() })
    }
    pub(super) fn table_function(&mut self, call: &Call) -> Result<Query> {
        let args = call.args.as_deref().ok_or_else(|| Error::unsupported("a named argument"))?;
        // The one column of a function that has an alias takes that name.
        let column = call.alias.as_ref().map_or(call.name.clone(), |alias| identifier(&alias.name));
        let mut query = match (call.name.as_str(), args) {
            ("generate_series", _) => self.series_rows(args, column)?,
            ("unnest", [_, _, ..]) => {
                let sources = args
                    .iter()
                    .map(|array| self.row_source("unnest", &[array]).map(|source| source.expect("unnest is one")));
                let sources = sources.collect::<Result<Vec<_>>>()?;
                self.rows_of(&sources, "unnest")?
            }
            ("json_to_record" | "jsonb_to_record", [object]) => {
                let ty = if call.name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
                let (object, mut rel) = (scalar::coerce(self.expr_near(object, ty)?, ty)?, Rel::unit());
                self.attach(&mut rel, [&object])?;
                let outputs = [Self::record_columns(&object, call.alias.as_ref())?, vec![bigint(1)]].concat();
                Query { rel, names: vec![column; outputs.len()], outputs, order: Vec::new() }
            }
            ("json_to_recordset" | "jsonb_to_recordset", [_]) => {
                let source = self.row_source(&call.name.replace("to_recordset", "array_elements"), args)?;
                let mut query = self.rows_of(source.as_slice(), &column)?;
                query.outputs.splice(..1, Self::record_columns(&query.outputs[0], call.alias.as_ref())?);
                Query { names: vec![column; query.outputs.len()], ..query }
            }
            (name, _) if let Some(source) = self.row_source(name, args)? => self.rows_of(&[source], &column)?,
            (name, _) if let Some(query) = self.system_rows(name, args)? => query,
            (name, _) if let Some(value) = self.system_function(name, args)? => self.one_row(value, column)?,
            ("tumble" | "hop" | "session", [table, time, rest @ ..]) => {
                refuse(call.with_ordinality, "WITH ORDINALITY on a window")?;
                return self.time_windows(&call.name, table, time, rest);
            }
            (name, _) if let Ok(value) = self.call(name, args) => self.one_row(value, column)?,
            (name, _) if name.starts_with("st_") => return Err(Error::unsupported(format_args!("{name} in FROM"))),
            (name, _) => {
                return Err(Condition::UNDEFINED_FUNCTION
                    .error(format!("no function {name} with {} arguments yields rows", args.len()))
                    .hint("FROM can call generate_series, unnest, jsonb_array_elements, jsonb_each, TUMBLE, HOP, SESSION and their kin."));
            }
        };
        // So far the last column is the ordinality, or NULL if that is not known.
        if call.with_ordinality {
            refuse(
                query.outputs.last() == Some(&null(Type::Int8)),
                "WITH ORDINALITY on a series that is not of integers",
            )?;
            *query.names.last_mut().expect("there are columns") = "ordinality".to_owned();
        } else {
            query.names.pop();
            query.outputs.pop();
        }
        Ok(query)
    }

    pub(super) fn series(&mut self, args: &[&ast::Expr]) -> Result<Series> {
        let mut args = args.iter().map(|arg| self.expr(arg)).collect::<Result<Vec<_>>>()?;
        let wrong = || {
            Condition::UNDEFINED_FUNCTION
                .error("generate_series takes two or three numbers, or two timestamps and an interval")
        };
        let (ty, step_type) = match scalar::common_type(args.get(..2).ok_or_else(wrong)?)? {
            Type::Timestamp => (Type::Timestamp, Type::Interval),
            Type::Date | Type::TimestampTz => (Type::TimestampTz, Type::Interval),
            _ => {
                if args.len() == 2 {
                    args.push(integer(1));
                }
                match scalar::common_type(&args)? {
                    Type::Int2 => (Type::Int4, Type::Int4),
                    ty @ (Type::Int4 | Type::Int8 | Type::Numeric { .. } | Type::VarNumeric) => (ty, ty),
                    _ => return Err(wrong()),
                }
            }
        };
        let [start, stop, step] = args.try_into().map_err(|_| wrong())?;
        let (start, stop, step) =
            (scalar::coerce(start, ty)?, scalar::coerce(stop, ty)?, scalar::coerce(step, step_type)?);
        Ok(match scalar::zoned_series([&start, &stop, &step]) {
            Some(array) => Series::Listed(RowSource::of_items(array)),
            None => Series::Stepped(self.context.var(ty), Op::Series { start, stop, step }),
        })
    }

    fn series_rows(&mut self, args: &[&ast::Expr], column: String) -> Result<Query> {
        let (var, series) = match self.series(args)? {
            Series::Stepped(var, series) => (var, series),
            Series::Listed(source) => return self.rows_of(&[source], &column),
        };
        let Op::Series { start, step, .. } = &series else { unreachable!("it is a series") };
        let mut ordinality = null(Type::Int8);
        if let Type::Int4 | Type::Int8 = var.ty {
            let distance = binary("-", scalar::cast(var.expr(), Type::Int8)?, start.clone())?;
            ordinality = binary("+", binary("/", distance, step.clone())?, integer(1))?;
        }
        let order = series_order(var, &series)?;
        let mut rel = Rel::unit();
        self.attach(&mut rel, op_exprs(&series))?;
        Ok(Query {
            rel: rel.then(series, vec![var]),
            names: vec![column; 2],
            outputs: vec![var.expr(), ordinality],
            order,
        })
    }

    /// The rows of these set-returning functions side by side, followed by their ordinality. A column without a name of
    /// its own is called `column`.
    pub(super) fn rows_of(&mut self, sources: &[RowSource], column: &str) -> Result<Query> {
        let mut columns = Vec::new();
        for source in sources {
            columns.extend(source.columns(self.unnest(&source.array))?);
        }
        let (unnesting, mut rel) = (self.level().unnesting.take().expect("there is a source"), Rel::unit());
        self.attach(&mut rel, sources.iter().map(|source| &source.array))?;
        let position = unnesting.position.expr();
        columns.push((None, position.clone()));
        let (names, outputs) =
            columns.into_iter().map(|(name, value)| (name.unwrap_or(column).to_owned(), value)).unzip();
        Ok(Query { rel: unnesting.apply(rel)?, names, outputs, order: vec![ascending(position)] })
    }

    /// A table's rows, each with the `window_start` and `window_end` of every window that it is in.
    fn time_windows(
        &mut self,
        function: &str,
        table: &ast::Expr,
        time: &ast::Expr,
        rest: &[&ast::Expr],
    ) -> Result<Query> {
        let mut query = match table {
            ast::Expr::Identifier(name) => self.relation(&vec![name.clone()].into(), false)?,
            ast::Expr::CompoundIdentifier(name) => self.relation(&name.clone().into(), false)?,
            ast::Expr::Subquery(query) => self.query(query)?,
            _ => return Err(Condition::SYNTAX.error(format!("the first argument of {function} must be a table"))),
        };
        let vars = self.context.name_spelled(&mut query.rel, query.outputs);
        let scope = Scope::new(None, query.names, &vars);
        let mut query = scope.clone().into_query(query.rel);
        let bounds = self.within(scope, |binder| {
            let time = binder.descriptor(time)?;
            let time = scalar::coerce(time.clone(), if time.ty == Type::TimestampTz { time.ty } else { Type::Timestamp })?;
            match (function, rest) {
                ("tumble", [size, offset @ ..]) if offset.len() <= 1 => {
                    let size = binder.length(size)?;
                    let start = binder.bin(&size, time, offset)?;
                    Ok([start.clone(), shifted("+", start, size)?])
                }
                ("hop", [slide, size, offset @ ..]) if offset.len() <= 1 => {
                    let (slide, size) = (binder.length(slide)?, binder.length(size)?);
                    // If the size is a whole number of slides, a row's windows depend only on the slide that it falls
                    // in. The optimizer can then aggregate by panes.
                    let stop = binder.bin(&slide, time.clone(), offset)?;
                    let before = match span(&size) % span(&slide) {
                        0 => shifted("-", stop.clone(), size.clone())?,
                        _ => binder.bin(&slide, shifted("-", time, size.clone())?, offset)?,
                    };
                    let start = shifted("+", before, slide.clone())?;
                    let var = binder.context.var(stop.ty);
                    query.rel.update(|rel| rel.then(Op::Series { start, stop, step: slide }, vec![var]));
                    Ok([var.expr(), shifted("+", var.expr(), size)?])
                }
                ("session", [gap, keys @ ..]) => {
                    let keys = keys.iter().map(|key| binder.descriptor(key)).collect::<Result<_>>()?;
                    let gap = binder.length(gap)?;
                    binder.sessions(&mut query.rel, time, gap, keys)
                }
                _ => Err(Condition::UNDEFINED_FUNCTION.error(format!("wrong number of arguments to {function}")).hint(
                    "Write TUMBLE(table, time, size), HOP(table, time, slide, size) or SESSION(table, time, gap, key, ..).",
                )),
            }
        })?;
        query.names.extend(["window_start", "window_end"].map(str::to_owned));
        query.outputs.extend(bounds);
        Ok(query)
    }

    /// Binds the name of a column, which may also be written as `DESCRIPTOR(column)`.
    fn descriptor(&mut self, written: &ast::Expr) -> Result<Expr> {
        match written {
            ast::Expr::Identifier(name) => self.column(None, &identifier(name)),
            ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
                if builtin_name(name) == "descriptor" && list.args.len() == 1 =>
            {
                self.descriptor(positional(&list.args)?[0])
            }
            _ => Err(Condition::SYNTAX.error("a window's time and keys must be names of columns")),
        }
    }

    fn length(&mut self, written: &ast::Expr) -> Result<Expr> {
        let length = Expr::literal(self.constant(written, Type::Interval, "a window's length")?, Type::Interval);
        let is_fixed = matches!(as_literal(&length), Some(&Value::Interval { months: 0, days, micros }) if days >= 0 && micros >= 0 && (days, micros) != (0, 0));
        Condition::INVALID_PARAMETER
            .unless(is_fixed, "a window's length must be positive, and not in months or years")?;
        Ok(length)
    }

    /// The start of the interval of length `stride` that contains `time`. Intervals are aligned with 1970, shifted by
    /// the offset if there is one.
    fn bin(&mut self, stride: &Expr, time: Expr, offset: &[&ast::Expr]) -> Result<Expr> {
        let mut origin = Expr::literal(Value::Int(0), time.ty);
        if let [offset] = offset {
            let offset = self.constant(offset, Type::Interval, "a window's offset")?;
            origin = shifted("+", origin, Expr::literal(offset, Type::Interval))?;
        }
        Ok(scalar::resolve("date_bin", vec![stride.clone(), time, origin])?)
    }

    /// A session starts at a row that comes more than `gap` after the one before, and ends `gap` after its last row.
    /// A session is identified by its start and not by a sequence number, so that a new session changes no other.
    fn sessions(&self, rel: &mut Rel, time: Expr, gap: Expr, keys: Vec<Expr>) -> Result<[Expr; 2]> {
        let [start, last] = [(); 2].map(|()| self.context.var(time.ty));
        let gap_micros = i64::try_from(span(&gap)).unwrap_or(i64::MAX);
        let calls =
            vec![(start, WindowCall::SessionFirst { gap_micros }), (last, WindowCall::SessionLast { gap_micros })];
        rel.update(|rel| rel.filter(vec![is_not_null(time.clone())]).window(keys, vec![ascending(time)], calls));
        Ok([start.expr(), shifted("+", last.expr(), gap)?])
    }
}

/// Moves a time by a window's length. A window's days have 24 hours in every time zone, as those of `date_bin` have.
fn shifted(op: &str, time: Expr, length: Expr) -> scalar::Result<Expr> {
    scalar::in_time_zone(scalar::Zone::utc(), || binary(op, time, length))
}

/// A window's length in microseconds.
fn span(length: &Expr) -> i128 {
    let Some(&Value::Interval { days, micros, .. }) = as_literal(length) else {
        unreachable!("a length is a constant")
    };
    i128::from(days) * i128::from(scalar::calendar::DAY) + i128::from(micros)
}
