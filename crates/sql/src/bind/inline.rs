//! Calls of SQL functions. The body is bound in the call's place, with the arguments for its parameters.
//!
//! A body that is one expression becomes part of the caller's expression, so the optimizer sees through it. Any other
//! becomes a subquery. Either way it sees none of the caller's names.

use std::mem::{replace, take};

use freshet_plan::{Expr, Function, JoinKind, Op, PUBLIC, Returns, SqlFunction, TopN, Type, qualified_name};
use freshet_scalar as scalar;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, Spanned, TableFactor};
use sqlparser::tokenizer::Span;

use super::from::Tables;
use super::parameter::{of_any_size, parameter_index};
use super::scope::Scope;
use super::{Binder, Clause, Query};
use crate::error::refuse;
use crate::rel::exprs::{as_literal, if_else, is_null, not, null, or};
use crate::rel::{Rel, is_null_with};
use crate::syntax::{identifier, name_parts, parse_body, parse_expression};
use crate::{Condition, Error, Result};

/// What a binder knows about the SQL functions that it has met.
#[derive(Default)]
pub struct Inlining<'a> {
    /// Those that were called, also by other functions.
    pub called: std::collections::BTreeSet<u32>,
    /// The names of the statement's own calls that the search path has found outside `public`, each with the schema.
    pub searched: Vec<(Span, String)>,
    /// The functions whose bodies are being bound, outermost first, each with its arguments.
    open: Vec<(&'a SqlFunction, Vec<Expr>)>,
}

/// An argument as written, with its name if it has one.
type Written<'w> = (Option<String>, &'w ast::Expr);

/// An overload that takes as many arguments as a call has, with the position of each one's parameter.
struct Candidate<'a> {
    id: u32,
    function: &'a SqlFunction,
    positions: Vec<usize>,
}

impl<'a> Candidate<'a> {
    fn of((id, function): (u32, &'a SqlFunction), args: &[Written]) -> Option<Self> {
        let position = |(at, (name, _)): (usize, &Written)| match name {
            Some(name) => function.parameters.iter().position(|parameter| parameter.name == *name),
            None => Some(at).filter(|at| *at < function.parameters.len()),
        };
        let positions: Vec<usize> = args.iter().enumerate().map(position).collect::<Option<_>>()?;
        let mut parameters = function.parameters.iter().enumerate();
        let is_complete = parameters.all(|(at, parameter)| match positions.iter().filter(|it| **it == at).count() {
            0 => parameter.default.is_some(),
            given => given == 1,
        });
        is_complete.then_some(Self { id, function, positions })
    }

    fn types(&self) -> Vec<Type> {
        self.positions.iter().map(|at| self.function.parameters[*at].ty).collect()
    }
}

impl<'a> Binder<'a> {
    /// The value of a call, unless no SQL function has its name.
    pub(super) fn sql_function(&mut self, call: &ast::Function) -> Result<Option<Expr>> {
        let FunctionArguments::List(list) = &call.args else { return Ok(None) };
        let is_it = |other: &ast::Expr| matches!(other, ast::Expr::Function(other) if other == call);
        if let Some((_, known)) = self.level().subqueries.iter().find(|(other, _)| is_it(other)) {
            return Ok(Some(known.clone()));
        }
        let attachments = self.level().attachments.len();
        let Some((function, args)) = self.resolve_call(&call.name, &list.args)? else { return Ok(None) };
        let is_plain = call.over.is_none() && call.filter.is_none() && call.within_group.is_empty();
        Condition::WRONG_OBJECT_TYPE.unless(
            is_plain && list.clauses.is_empty() && list.duplicate_treatment.is_none(),
            format_args!("{} is neither an aggregate nor a window function", function.name),
        )?;
        let Returns::Value(ty) = function.returns else {
            return Err(Error::unsupported(format_args!("calling {} outside FROM", function.name))
                .hint("It returns rows. Write it in FROM, where it may read the tables before it."));
        };
        let value = self.value_of_call(function, args, ty)?;
        // A call that has become a subquery is remembered as one, so that `GROUP BY` and `ORDER BY` can repeat it.
        if self.level().clause == Clause::Output && self.level().attachments.len() > attachments && !self.is_trying {
            self.level().subqueries.push((ast::Expr::Function(call.clone()), value.clone()));
        }
        Ok(Some(value))
    }

    /// The rows of an item of `FROM`, if it calls a SQL function. `before` has the columns that its arguments may read.
    pub(super) fn sql_function_rows(&mut self, factor: &TableFactor, before: &Scope) -> Result<Option<Tables>> {
        let (name, args, alias, with_ordinality) = match factor {
            TableFactor::Table { name, args: Some(list), alias, with_ordinality, .. } => {
                (name, &list.args, alias, *with_ordinality)
            }
            TableFactor::Function { name, args, alias, with_ordinality, .. } => (name, args, alias, *with_ordinality),
            _ => return Ok(None),
        };
        let query = self.within(before.clone(), |binder| {
            let Some((function, args)) = binder.resolve_call(name, args)? else { return Ok(None) };
            refuse(with_ordinality, "WITH ORDINALITY on a SQL function")?;
            binder.rows_of_call(function, args).map(Some)
        })?;
        let Some(mut query) = query else { return Ok(None) };
        let own_name = name_parts(name).pop().expect("a name has a part");
        let table = alias.as_ref().map_or(own_name, |alias| identifier(&alias.name));
        query.names.iter_mut().filter(|name| name.is_empty()).for_each(|name| name.clone_from(&table));
        self.aliased(query, Some(table), alias.as_ref()).map(Some)
    }

    /// Binds a function's body by itself, as `CREATE FUNCTION` must. Its mentions and calls become the binder's own.
    pub fn check_function(&mut self, function: &'a SqlFunction) -> Result<()> {
        let args = function.parameters.iter().map(|parameter| self.context.var(parameter.ty).expr()).collect();
        self.inlining.open.push((function, args));
        let query = self.query(&*parse_body(&function.body)?);
        self.inlining.open.pop();
        match &function.returns {
            Returns::Value(ty) => self.returned(function, query?.outputs, &[*ty])?,
            Returns::Rows(columns) => {
                self.returned(function, query?.outputs, &Vec::from_iter(columns.iter().map(|it| it.ty)))?
            }
        };
        let mut defaults = function.parameters.iter().filter_map(|it| Some((it.default.as_deref()?, it.ty)));
        defaults.try_for_each(|(default, ty)| {
            let mut alone =
                Binder { is_formula: true, ..Binder::new(self.context, &|_| None, self.parameters.clone()) };
            alone.within(Scope::default(), |binder| binder.default_argument(default, ty)).map(drop)
        })
    }

    /// What a name in a function's body stands for, if it is that of a parameter.
    pub(super) fn argument(&self, table: Option<&str>, name: &str) -> Option<Expr> {
        let (function, args) = self.inlining.open.last()?;
        let own_name = self.context.catalog.split_name(&function.name).1;
        let numbered = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
        let at = function.parameters.iter().position(|parameter| parameter.name == name).or(numbered)?;
        args.get(at).filter(|_| table.is_none_or(|table| table == own_name)).cloned()
    }

    /// The overload that a call means, and a value for each of its parameters.
    fn resolve_call(
        &mut self,
        name: &ObjectName,
        args: &[FunctionArg],
    ) -> Result<Option<(&'a SqlFunction, Vec<Expr>)>> {
        let catalog = self.context.catalog;
        if catalog.functions.all.is_empty() {
            return Ok(None);
        }
        let parts = name_parts(name);
        let (schemas, own_name) = match &parts[..] {
            [own] => (Vec::from_iter(catalog.searched(&self.search_path).into_iter().map(str::to_owned)), own),
            [.., schema, own] if catalog.has_schema(schema) => (vec![schema.clone()], own),
            _ => return Ok(None),
        };
        let mut overloads: Vec<(u32, &SqlFunction)> = Vec::new();
        for name in schemas.iter().map(|schema| qualified_name(schema, own_name)) {
            for (id, function) in catalog.functions.named(&name).filter(|(id, _)| *id < self.written_at) {
                // One that comes earlier on the path hides it.
                if overloads.iter().all(|(_, other)| other.signature() != function.signature()) {
                    overloads.push((id, function));
                }
            }
        }
        if overloads.is_empty() {
            return Ok(None);
        }
        refuse(self.is_formula, "a SQL function in a table's definition or in a default")?;
        let written = written_arguments(args)?;
        let candidates = overloads.into_iter().filter_map(|overload| Candidate::of(overload, &written)).collect();
        let bound = written.iter().map(|(_, arg)| self.expr(arg)).collect::<Result<Vec<_>>>()?;
        let Candidate { id, function, positions } = self.choose(own_name, candidates, (&written, &bound))?;

        let mut values = vec![None; function.parameters.len()];
        for (((_, written), bound), at) in written.iter().zip(bound).zip(positions) {
            let ty = function.parameters[at].ty;
            let value = if parameter_index(written).is_some() { self.expr_near(written, ty)? } else { bound };
            values[at] = Some(self.converted(value, ty)?);
        }
        let values = values.into_iter().zip(&function.parameters).map(|(value, parameter)| match value {
            Some(value) => Ok(value),
            None => self.default_argument(parameter.default.as_ref().expect("it is a candidate"), parameter.ty),
        });
        let values = values.collect::<Result<_>>()?;

        let schema = catalog.split_name(&function.name).0;
        self.inlining.searched.extend((parts.len() == 1 && schema != PUBLIC).then(|| (name.span(), schema.to_owned())));
        self.inlining.called.insert(id);
        Ok(Some((function, values)))
    }

    /// The candidate whose conversions cost the least. A parameter of the statement may be read as a quoted literal.
    fn choose(
        &self,
        name: &str,
        candidates: Vec<Candidate<'a>>,
        (written, bound): (&[Written], &[Expr]),
    ) -> Result<Candidate<'a>> {
        let quoted = written.iter().zip(bound).map(|((_, it), bound)| self.quoted(it).unwrap_or_else(|| bound.clone()));
        for args in [bound, &Vec::from_iter(quoted)] {
            let costs = Vec::from_iter(candidates.iter().map(|it| scalar::cost_of_call(&it.types(), args)));
            let Some(least) = costs.iter().flatten().min() else { continue };
            let mut best = candidates.into_iter().zip(&costs).filter(|(_, cost)| cost.as_ref() == Some(least));
            return match (best.next(), best.next()) {
                (Some((only, _)), None) => Ok(only),
                _ => Err(Condition::AMBIGUOUS_FUNCTION
                    .error(format!("the call of function {name} fits more than one of its overloads"))
                    .hint("Cast the arguments to the types of the one that is meant.")),
            };
        }
        let types = Vec::from_iter(bound.iter().map(|arg| scalar::family_name(arg.ty))).join(", ");
        Err(Condition::UNDEFINED_FUNCTION
            .error(format!("function {name}({types}) does not exist"))
            .hint("SHOW FUNCTIONS lists the parameters that it takes."))
    }

    fn default_argument(&mut self, sql: &str, ty: Type) -> Result<Expr> {
        let value = self.expr(&parse_expression(sql)?)?;
        self.converted(value, ty)
    }

    /// As in PostgreSQL, a function's types have no sizes. So a value keeps its own scale, or its own kind of shape.
    fn converted(&self, value: Expr, ty: Type) -> Result<Expr> {
        let value = match ty {
            Type::VarNumeric => scalar::assign(value.clone(), ty).and_then(|_| scalar::cast_to_numeric(value))?,
            _ if of_any_size(value.ty) == ty => value,
            _ => scalar::assign(value, ty)?,
        };
        Ok(match as_literal(&value) {
            // A text literal would take any type, and the result of a cast does not.
            Some(_) if ty == Type::Text => Expr::call(Function::Cast, vec![value], ty),
            _ => self.context.redeclared(value, None),
        })
    }

    /// The columns of a function's body, in the types that it returns.
    fn returned(&self, function: &SqlFunction, outputs: Vec<Expr>, types: &[Type]) -> Result<Vec<Expr>> {
        let mismatch = |detail: &str| {
            let message = format!("return type mismatch in function {}: {detail}", function.name);
            Condition::INVALID_FUNCTION_DEFINITION.error(message)
        };
        if outputs.len() != types.len() {
            return Err(mismatch(&format!("its query has {} columns, and not {}", outputs.len(), types.len())));
        }
        let convert = |(output, ty): (Expr, &Type)| self.converted(output, *ty).map_err(|it| mismatch(&it.message));
        outputs.into_iter().zip(types).map(convert).collect()
    }

    fn value_of_call(&mut self, function: &'a SqlFunction, args: Vec<Expr>, ty: Type) -> Result<Expr> {
        let value = self.in_body(function, args.clone(), |binder, body| {
            if let Some(only) = only_expression(body) {
                let value = binder.expr(only)?;
                return Ok(binder.returned(function, vec![value], &[ty])?.remove(0));
            }
            let Query { mut rel, outputs, order, .. } = binder.query(body).map(|it| binder.in_listed_order(it))?;
            if !rel.has_at_most_one_row(binder.context) {
                rel = rel.then(Op::TopN(TopN::first(Vec::new(), order)), Vec::new());
            }
            let vars = binder.context.name(&mut rel, binder.returned(function, outputs, &[ty])?);
            Ok(binder.add_subquery(rel, &vars)?.remove(0))
        })?;
        // A guard would hide the body from the optimizer, so it is left out where the body is NULL by itself.
        let needs_guard = |arg: &Expr| {
            let nulls = arg.columns();
            let follows = nulls.len() == 1 && is_cast_of_column(arg) && is_null_with(&value, &nulls);
            function.is_strict && !follows && as_literal(arg).is_none_or(|it| *it == freshet_plan::Value::Null)
        };
        let guards = Vec::from_iter(args.into_iter().filter(needs_guard).map(is_null));
        Ok(if guards.is_empty() { value } else { if_else(or(guards), null(value.ty), value) })
    }

    /// A column without a name is to get that of the function or its alias.
    fn rows_of_call(&mut self, function: &'a SqlFunction, args: Vec<Expr>) -> Result<Query> {
        let mut inputs = Rel::unit();
        let columns = match &function.returns {
            Returns::Rows(columns) => columns,
            Returns::Value(ty) => {
                let outputs = vec![self.value_of_call(function, args, *ty)?];
                self.attach(&mut inputs, &outputs)?;
                return Ok(Query { rel: inputs, names: vec![String::new()], outputs, order: Vec::new() });
            }
        };
        self.attach(&mut inputs, &args)?;
        let Query { mut rel, outputs, order, .. } = self.in_body(function, args.clone(), |it, body| it.query(body))?;
        if !inputs.is_unit() {
            rel = inputs.join(JoinKind::Inner, rel, Vec::new());
        }
        let guards = args.into_iter().filter(|_| function.is_strict).map(|arg| not(is_null(arg)));
        let (names, types): (_, Vec<_>) = columns.iter().map(|column| (column.name.clone(), column.ty)).unzip();
        Ok(Query {
            rel: rel.filter(guards.collect()),
            names,
            outputs: self.returned(function, outputs, &types)?,
            order,
        })
    }

    /// Runs `bind` on the function's body, with all names of the caller hidden.
    fn in_body<T>(
        &mut self,
        function: &'a SqlFunction,
        args: Vec<Expr>,
        bind: impl FnOnce(&mut Self, &ast::Query) -> Result<T>,
    ) -> Result<T> {
        let is_it =
            |(open, _): &(&SqlFunction, _)| open.name == function.name && open.parameters == function.parameters;
        Condition::INVALID_OBJECT_DEFINITION
            .unless(!self.inlining.open.iter().any(is_it), format_args!("function {} calls itself", function.name))?;
        self.context.budget.spend(function.body.len())?;
        let body = parse_body(&function.body)?;

        let scopes = Vec::from_iter(self.levels.iter_mut().map(|level| take(&mut level.scope)));
        let (clause, subqueries) =
            (replace(&mut self.level().clause, Clause::Other), take(&mut self.level().subqueries));
        let (ctes, path, outer_names) = (take(&mut self.ctes), take(&mut self.search_path), self.outer_names.take());
        let written_at = replace(&mut self.written_at, function.next_id);
        let (mentions, policy_subqueries) = (self.mentions.len(), self.policy_subqueries.len());
        self.inlining.open.push((function, args));

        let bound = self.nested(|binder| bind(binder, &body));

        self.inlining.open.pop();
        self.levels.iter_mut().zip(scopes).for_each(|(level, scope)| level.scope = scope);
        (self.level().clause, self.level().subqueries) = (clause, subqueries);
        (self.ctes, self.search_path, self.outer_names, self.written_at) = (ctes, path, outer_names.into(), written_at);
        let reads_relation =
            self.mentions.drain(mentions..).count() > 0 || self.policy_subqueries.len() > policy_subqueries;
        refuse(self.is_policy && reads_relation, "a function that reads a table or a view in a policy")?;
        bound.map_err(|error| match self.inlining.open.is_empty() {
            true => Error { message: format!("{} (in function {})", error.message, function.name), ..error },
            false => error,
        })
    }
}

fn is_cast_of_column(expr: &Expr) -> bool {
    match &expr.kind {
        freshet_plan::ExprKind::Call(Function::Cast, args) => {
            !matches!(args[0].ty, Type::Json | Type::Jsonb) && is_cast_of_column(&args[0])
        }
        _ => expr.as_column().is_some(),
    }
}

fn written_arguments(args: &[FunctionArg]) -> Result<Vec<Written<'_>>> {
    let mut written: Vec<Written> = Vec::new();
    for arg in args {
        written.push(match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => {
                let is_in_order = written.iter().all(|(name, _)| name.is_none());
                Condition::SYNTAX.unless(is_in_order, "positional argument cannot follow named argument")?;
                (None, value)
            }
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
            | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg: FunctionArgExpr::Expr(value), .. } => {
                (Some(identifier(name)), value)
            }
            _ => return Err(Error::unsupported(format_args!("the argument {arg}"))),
        });
    }
    Ok(written)
}

/// The expression of a body that is `SELECT expression` and nothing more.
fn only_expression(body: &ast::Query) -> Option<&ast::Expr> {
    let ast::SetExpr::Select(select) = &*body.body else { return None };
    let [item @ (ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. })] =
        &select.projection[..]
    else {
        return None;
    };
    // The syntax tree has too many kinds of clause to ask for each.
    (select.from.is_empty() && body.to_string() == format!("SELECT {item}")).then_some(expr)
}
