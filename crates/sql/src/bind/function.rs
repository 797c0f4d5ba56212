//! Binds function calls: decides which kind of function a name refers to, and handles those with a syntax of their own.

use freshet_plan::{Comparison, Declared, Expr, ExprKind, Function, Op, Type, Value};
use freshet_scalar as scalar;
use sqlparser::ast::{
    self, CeilFloorKind, DataType, DateTimeField, DuplicateTreatment, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, TimezoneInfo,
};

use super::aggregate::{aggregate_names, is_aggregate};
use super::expr::row_fields;
use super::first_use::Taken;
use super::literal::{cast, named_type};
use super::names::trim_function;
use super::table_function::Series;
use super::{Binder, Clause};
use crate::error::refuse;
use crate::rel::Var;
use crate::rel::exprs::{and, boolean, compare, if_else, integer, is_not_null, null, or, text};
use crate::syntax::{builtin_name, identifier, own_name};
use crate::{Condition, Error, Result};

/// The volatile functions, which are refused. Their results do not follow from the input, so neither two workers nor a
/// replay would agree on them.
const VOLATILE: &[&str] = &[
    "clock_timestamp",
    "currval",
    "gen_random_uuid",
    "nextval",
    "pg_sleep",
    "random",
    "setseed",
    "setval",
    "timeofday",
    "uuid_generate_v4",
];

/// A call as written.
pub struct Call<'a> {
    pub name: String,
    /// The arguments, of which `count(*)` has none.
    pub args: Vec<&'a ast::Expr>,
    /// The table in `count(table.*)`.
    pub table: Option<String>,
    pub distinct: bool,
    /// The `ORDER BY` inside the parentheses, or after `WITHIN GROUP`.
    pub order: &'a [ast::OrderByExpr],
    pub filter: Option<&'a ast::Expr>,
}

impl<'a> Call<'a> {
    fn of(function: &'a ast::Function) -> Result<Self> {
        let (name, filter) = (builtin_name(&function.name), function.filter.as_deref());
        refuse(function.null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS")?;
        let list = match &function.args {
            FunctionArguments::List(list) if function.parameters == FunctionArguments::None => list,
            FunctionArguments::None => {
                return Ok(Self { name, args: Vec::new(), table: None, distinct: false, order: &[], filter });
            }
            _ => return Err(Error::unsupported(function)),
        };
        let order = match &list.clauses[..] {
            [] => &function.within_group,
            [FunctionArgumentClause::OrderBy(order)] => order,
            [.., clause] => return Err(Error::unsupported(clause)),
        };
        let (args, table) = match (name.as_str(), &list.args[..]) {
            ("count", [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => (Vec::new(), None),
            ("count", [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))]) => {
                (Vec::new(), Some(own_name(table)))
            }
            (_, [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => {
                let error = Condition::UNDEFINED_FUNCTION.error(format!("function {name}(*) does not exist"));
                return Err(error.hint(did_you_mean(&name).unwrap_or("Only count takes * as its argument.".to_owned())));
            }
            (_, args) => (positional(args)?, None),
        };
        let distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        Ok(Self { name, args, table, distinct, order, filter })
    }

    /// The call, if it is a plain `array_agg`.
    pub fn array_agg(written: &'a ast::Expr) -> Option<Self> {
        match written {
            ast::Expr::Nested(inner) => Self::array_agg(inner),
            ast::Expr::Function(function) if function.over.is_none() => Self::of(function)
                .ok()
                .filter(|call| call.name == "array_agg" && call.args.len() == 1 && !call.distinct),
            _ => None,
        }
    }
}

pub fn positional(args: &[FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let plain = |arg| match arg {
        &FunctionArg::Unnamed(FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        _ => Err(Error::unsupported(format_args!("the argument {arg}"))),
    };
    args.iter().map(plain).collect()
}

/// The functions that can be called only with `OVER`.
const WINDOW_FUNCTIONS: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

impl Binder<'_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Expr> {
        if let Some(value) = self.sql_function(function)? {
            return Ok(value);
        }
        if let Some(interval) = self.make_interval(function)? {
            return Ok(interval);
        }
        let call = Call::of(function)?;
        if let Some(window) = &function.over {
            return self.window_function(&call, window);
        }
        if is_aggregate(&call.name) {
            return self.aggregate(&call);
        }
        let name = call.name.as_str();
        if WINDOW_FUNCTIONS.contains(&name) && call.order.is_empty() {
            let error = Condition::WRONG_OBJECT_TYPE.error(format!("window function {name} requires an OVER clause"));
            return Err(error.hint(format!("Write {name}(..) OVER (PARTITION BY .. ORDER BY ..).")));
        }

        let is_plain = !call.distinct && call.order.is_empty() && call.filter.is_none();
        refuse(!is_plain && name.starts_with("st_"), "a spatial aggregate")?;
        Condition::WRONG_OBJECT_TYPE
            .unless(is_plain, format_args!("{name} is not an aggregate function that Freshet has"))?;
        if let Some(value) = self.reader_function(name, &call.args)? {
            return Ok(value);
        }
        match (name, &call.args[..]) {
            ("statement_timestamp", [])
                if let Some(time) = self.context.environment.and_then(|it| it.statement_time) =>
            {
                self.context.environment.inspect(|session| session.reads_statement_time.set(true));
                Ok(Expr::literal(freshet_plan::Value::Int(time.0), Type::TimestampTz))
            }
            ("now" | "transaction_timestamp" | "statement_timestamp" | "current_timestamp", []) => self.now(),
            ("current_timestamp" | "localtimestamp", [places]) => {
                let zone = if name == "localtimestamp" { TimezoneInfo::None } else { TimezoneInfo::Tz };
                let ty = DataType::Timestamp(self.row_count(Some(places), "a precision")?, zone);
                cast(self.now()?, &ty)
            }
            ("gen_random_uuid" | "uuidv4" | "uuid_generate_v4" | "public.uuid_generate_v4", [])
                if self.random_uuid.is_some() =>
            {
                Ok(self.random_uuid.take().expect("it was just there").expr())
            }
            ("try", [arg]) => self.or_null(|binder| binder.expr(arg)),
            (
                "row_to_json" | "to_json" | "to_jsonb" | "json_build_object" | "jsonb_build_object"
                | "json_build_array" | "jsonb_build_array",
                args,
            ) => {
                let args = args.iter().map(|arg| self.json_argument(arg)).collect::<Result<Vec<_>>>()?;
                args.iter().for_each(|arg| self.context.note_taken(arg, Taken::Not));
                Ok(scalar::resolve(name.trim_start_matches("row_"), args)?)
            }
            ("localtimestamp", []) => Ok(scalar::cast(self.now()?, Type::Timestamp)?),
            ("current_date", []) => Ok(scalar::cast(self.now()?, Type::Date)?),
            ("localtime" | "current_time", []) => Ok(scalar::cast(self.now()?, Type::Time)?),
            ("age", [since]) => {
                let today = scalar::cast(scalar::cast(self.now()?, Type::Date)?, Type::Timestamp)?;
                Ok(scalar::resolve(name, vec![today, self.expr(since)?])?)
            }
            (_, args) if let Some(answer) = self.system_function(name, args)? => Ok(answer),
            ("pg_typeof", [arg]) => {
                self.context.asks_for_types.set(true);
                let is_bare = matches!(arg, ast::Expr::Value(_)) && super::parameter::parameter_index(arg).is_none();
                let arg = self.expr(arg)?;
                let brackets = if arg.ty == Type::Text { "" } else { "[]" };
                Ok(text(match self.context.declared(&arg) {
                    Some(Declared::Char(_)) => format!("character{brackets}"),
                    Some(Declared::Varchar(_)) => format!("character varying{brackets}"),
                    Some(Declared::Name) => format!("name{brackets}"),
                    _ if is_bare && arg.ty == Type::Text => "unknown".to_owned(),
                    _ => scalar::family_name(arg.ty),
                }))
            }

            ("name", [arg]) => {
                let arg = self.expr(arg)?;
                self.context.note_taken(&arg, Taken::As(Some(Declared::Name)));
                Ok(super::padding::as_name(scalar::cast(arg, Type::Text)?))
            }
            (_, [arg]) if let Some(ty) = named_type(name) => Ok(scalar::cast(self.expr(arg)?, ty)?),
            ("grouping", args @ [_, ..]) => self.grouping(args),
            ("generate_series", args) => match self.series(args)? {
                Series::Stepped(var, series) => self.output_series((var, series)),
                Series::Listed(source) => self.output_rows(name, &source),
            },
            (_, args) if let Some(source) = self.row_source(name, args)? => self.output_rows(name, &source),
            _ if VOLATILE.contains(&name) => Err(Error::unsupported(format_args!("the volatile function {name}"))
                .hint(
                    "A result must follow from the data alone. Send the value as a column, or use now() for the time.",
                )),
            (_, args) => self.call(name, args).map_err(|error| match did_you_mean(name) {
                Some(hint) if error.message.starts_with(&format!("function {name}(")) => error.hint(hint),
                _ => error,
            }),
        }
    }

    /// The column of a `generate_series` in the select list. Identical calls share one column, and different ones are
    /// refused.
    fn output_series(&mut self, (var, series): (Var, Op)) -> Result<Expr> {
        refuse(self.level().clause != Clause::Output, "a function that yields rows, outside FROM and the select list")?;
        let (var, known) = self.level().series.get_or_insert((var, series.clone()));
        refuse(*known != series, "a second function that yields other rows in one select list")?;
        Ok(var.expr())
    }

    pub(super) fn call(&mut self, name: &str, written: &[&ast::Expr]) -> Result<Expr> {
        let mut args = written.iter().map(|arg| self.expr(arg)).collect::<Result<Vec<_>>>()?;
        // A separator or a template is converted to `text` first.
        let printed = match name {
            "concat" | "octet_length" | "array_to_json" => 0..args.len(),
            "concat_ws" | "format" => 1..args.len(),
            "array_to_string" => 0..args.len().min(1),
            _ => 0..0,
        };
        match (name, &args[..]) {
            ("concat" | "concat_ws" | "format", _) => {
                printed.clone().for_each(|at| self.context.note_taken(&args[at], Taken::Not))
            }
            ("array_position" | "array_positions" | "array_remove" | "array_replace" | "array_append", [array, ..])
            | ("array_prepend", [_, array])
                if array.ty == Type::Array(freshet_plan::Element::Text) =>
            {
                args.iter().for_each(|item| self.context.note_taken(item, Taken::As(self.context.declared(array))))
            }
            _ => {}
        }
        // It is resolved as a subscript, whose operands say nothing about its own.
        if let ("array_position", [Expr { ty: Type::Array(element), .. }, _]) = (name, &args[..]) {
            self.infer(written[1], element.ty());
        }
        printed.for_each(|at| args[at] = self.context.printed(args[at].clone()));
        self.with_parameters(written, args, |args| scalar::resolve(name, args))
    }

    /// A name alone is a column, or else one of the functions that need no parentheses.
    pub(super) fn bare_name(&mut self, name: &ast::Ident) -> Result<Expr> {
        self.column(None, &identifier(name)).or_else(|error| match identifier(name).as_str() {
            name @ ("current_schema" | "current_role") => {
                self.other_names.borrow_mut().push(name.to_owned());
                match self.reader_function(name, &[])? {
                    Some(value) => Ok(value),
                    None => Ok(self.system_function(name, &[])?.expect("it is known")),
                }
            }
            _ => Err(error),
        })
    }

    /// Binds `make_interval`, the one function that is usually called with named arguments. `None` for any other
    /// function.
    fn make_interval(&mut self, function: &ast::Function) -> Result<Option<Expr>> {
        const UNITS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let (FunctionArguments::List(list), "make_interval") = (&function.args, builtin_name(&function.name).as_str())
        else {
            return Ok(None);
        };
        let mut sum = scalar::cast(text("0 secs"), Type::Interval)?;
        for (at, arg) in list.args.iter().enumerate() {
            let (unit, amount) = match arg {
                FunctionArg::Unnamed(amount) => (UNITS.get(at).map(|unit| (*unit).to_owned()), amount),
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
                    (Some(identifier(name)), arg)
                }
                FunctionArg::ExprNamed { arg, .. } => (None, arg),
            };
            let (Some(unit), FunctionArgExpr::Expr(amount)) =
                (unit.filter(|unit| UNITS.contains(&unit.as_str()) && at < UNITS.len()), amount)
            else {
                return Err(Condition::UNDEFINED_FUNCTION.error(format!("make_interval takes {}", UNITS.join(", "))));
            };
            let unit = scalar::cast(text(format!("1 {unit}")), Type::Interval)?;
            let amount = scalar::coerce(self.expr_near(amount, Type::Float8)?, Type::Float8)?;
            sum = scalar::binary("+", sum, scalar::binary("*", unit, amount)?)?;
        }
        Ok(Some(sum))
    }

    /// `(start, end) OVERLAPS (start, end)`, in which an end may be a length.
    pub(super) fn overlaps(&mut self, first: &ast::Expr, second: &ast::Expr) -> Result<Expr> {
        let mut points = Vec::new();
        for period in [first, second] {
            let [start, end] = row_fields(period)[..] else {
                return Err(Condition::SYNTAX.error("OVERLAPS takes two pairs"));
            };
            let (start, end) = (self.expr(start)?, self.expr(end)?);
            points
                .extend([start.clone(), if end.ty == Type::Interval { scalar::binary("+", start, end)? } else { end }]);
        }
        let points = scalar::unify(points)?;
        // If one end of a period is NULL, the period starts at the other, and its end is unknown.
        let ordered = |pair: &[Expr]| -> Result<_> {
            if let Some(end) = later_end(&pair[0], &pair[1]) {
                return Ok((pair[0].clone(), end));
            }
            let is_whole = and(pair.iter().cloned().map(is_not_null).collect());
            let end = if_else(is_whole, scalar::resolve("greatest", pair.to_vec())?, null(pair[0].ty));
            Ok((scalar::resolve("least", pair.to_vec())?, end))
        };
        let (first, second) = (ordered(&points[..2])?, ordered(&points[2..])?);
        let less = |left: &Expr, right: &Expr| compare(left.clone(), Comparison::Lt, right.clone());
        let starts_within = |later: &(Expr, Expr), earlier: &(Expr, Expr)| {
            (less(&earlier.0, &later.0), or(vec![less(&later.0, &earlier.1), less(&later.1, &earlier.1)]))
        };
        let both_end = (and(vec![is_not_null(first.1.clone()), is_not_null(second.1.clone())]), boolean(true));
        Ok(scalar::case(vec![starts_within(&first, &second), starts_within(&second, &first), both_end], None)?)
    }

    fn grouping(&mut self, args: &[&ast::Expr]) -> Result<Expr> {
        Condition::GROUPING.unless(self.level().clause != Clause::Other, "grouping operations are not allowed here")?;
        Condition::GROUPING.unless(args.len() < 32, "GROUPING must have fewer than 32 arguments")?;
        let args: Vec<Expr> = args.iter().map(|arg| self.expr(arg)).collect::<Result<_>>()?;
        let fresh = self.context.var(Type::Int4);
        Ok(super::aggregate::register(&mut self.level().groupings, fresh, args))
    }

    /// Binds the functions that have a syntax of their own, such as `EXTRACT(.. FROM ..)`.
    pub(super) fn special_function(&mut self, written: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        const PLAIN: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        match written {
            E::Extract { field, expr, .. } => {
                let field =
                    if let DateTimeField::Custom(name) = field { name.value.clone() } else { field.to_string() };
                Ok(scalar::resolve("extract", vec![text(field.to_lowercase()), self.expr(expr)?])?)
            }
            E::Ceil { expr, field } if *field == PLAIN => self.call("ceil", &[expr]),
            E::Floor { expr, field } if *field == PLAIN => self.call("floor", &[expr]),
            E::AtTimeZone { timestamp, time_zone } => self.call("timezone", &[time_zone, timestamp]),
            E::Position { expr, r#in } => self.call("strpos", &[r#in, expr]),
            E::Substring { expr, substring_from: None, substring_for: Some(length), .. } => {
                Ok(scalar::resolve("substring", vec![self.expr(expr)?, integer(1), self.expr(length)?])?)
            }
            E::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let name = if *shorthand { "substr" } else { "substring" };
                self.call(name, &present([Some(expr), substring_from.as_ref(), substring_for.as_ref()]))
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => self
                .call("overlay", &present([Some(expr), Some(overlay_what), Some(overlay_from), overlay_for.as_ref()])),
            E::Trim { trim_where, trim_what, expr, trim_characters } => {
                let mut args = present([Some(expr), trim_what.as_ref()]);
                args.extend(trim_characters.iter().flatten());
                self.call(trim_function(trim_where.as_ref()), &args)
            }
            E::CompoundFieldAccess { root, access_chain } => self.subscripts(root, access_chain),
            E::Array(array) => {
                Ok(scalar::nested::array(array.elem.iter().map(|item| self.expr(item)).collect::<Result<_>>()?)?)
            }
            E::Tuple(_) => Err(Error::unsupported(format_args!("{written} as a value"))
                .hint("There are no row types. Rows can be compared, and to_jsonb makes a value of one.")),
            _ => Err(Error::unsupported(written)),
        }
    }
}

/// A hint with the known function whose name is nearest to an unknown one.
fn did_you_mean(name: &str) -> Option<String> {
    /// No function has a name nearly this long, and the search takes time in proportion to the length.
    const NAME_BYTES_MAX: usize = 64;
    if name.len() > NAME_BYTES_MAX {
        return None;
    }
    let known =
        scalar::function_names().chain(aggregate_names()).chain(["coalesce", "greatest", "least", "nullif", "concat"]);
    let (distance, nearest) = known.map(|known| (strsim::osa_distance(name, known), known)).min()?;
    (1..=name.len().div_ceil(4)).contains(&distance).then(|| format!("Did you mean {nearest}?"))
}

fn present<'a>(args: impl IntoIterator<Item = Option<&'a Box<ast::Expr>>>) -> Vec<&'a ast::Expr> {
    args.into_iter().flatten().map(Box::as_ref).collect()
}

/// The end of a period in terms of its start, if it is that start, or that plus a constant which is not negative. A join can then keep
/// such periods in one order.
fn later_end(start: &Expr, end: &Expr) -> Option<Expr> {
    /// Such a cast is in UTC, and changes nothing.
    fn uncast(time: &Expr) -> &Expr {
        match &time.kind {
            ExprKind::Call(Function::Cast, args) if (args[0].ty, time.ty) == (Type::Timestamp, Type::TimestampTz) => {
                &args[0]
            }
            _ => time,
        }
    }
    match &uncast(end).kind {
        _ if end == start => Some(end.clone()),
        // A time of day wraps around at midnight.
        ExprKind::Call(Function::Add, args) if uncast(&args[0]) == uncast(start) && end.ty != Type::Time => {
            let span = scalar::fold(args[1].clone());
            let is_forward =
                matches!(span.kind, ExprKind::Literal(Value::Interval { months: 0.., days: 0.., micros: 0.. }));
            is_forward.then(|| Expr::call(Function::Add, vec![start.clone(), span], end.ty))
        }
        _ => None,
    }
}
