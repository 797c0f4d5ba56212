//! What surrounds a query's body: `WITH`, `ORDER BY`, `LIMIT`. Also `VALUES`.

use std::ops::Range;

use freshet_plan::{Comparison, Expr, Function, Op, SortKey, TopN, Type, Value, WindowCall};
use freshet_scalar as scalar;
use sqlparser::ast::{self, LimitClause, OrderByKind, OrderBySort, SetExpr};

use super::expr::row_fields;
use super::scope::Scope;
use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::exprs::{as_literal, ascending, bigint, compare, integer, null};
use crate::rel::{Rel, Var};
use crate::syntax::identifier;
use crate::{Condition, Error, Result};

/// A common table expression. It is bound once, and copied to each place that reads it. The multi-query optimizer
/// merges the copies again.
pub struct Cte {
    name: String,
    /// `None` inside its own definition, where `RECURSIVE` makes the name visible.
    query: Option<Query>,
    /// The variables that it defines. Any others belong to outer queries.
    ids: Range<usize>,
}

pub fn alias_columns(alias: &ast::TableAlias) -> Vec<String> {
    alias.columns.iter().map(|column| identifier(&column.name)).collect()
}

pub fn sort_key(context: &crate::rel::Context, expr: Expr, written: &ast::OrderByExpr) -> Result<SortKey> {
    refuse(matches!(written.options.sort, Some(OrderBySort::Using(_))), "ORDER BY .. USING")?;
    let descending = written.options.sort == Some(OrderBySort::Desc);
    Ok(SortKey {
        expr: context.ranked(expr),
        descending,
        nulls_first: written.options.nulls_first.unwrap_or(descending),
    })
}

pub fn unsupported_recursion(name: &str) -> Error {
    Error::unsupported(format!("the recursion of \"{name}\"")).hint(
        "Only a SELECT that runs once can recurse over tables, and not for each row of an outer query. \
         Join as many levels as the data can have, or count with generate_series.",
    )
}

/// The longest `VALUES` list that [`Binder::numbered`] is used for. Its cost is quadratic, since each row tests every
/// row's number.
const NUMBERED_ROWS_MAX: usize = 64;

/// The clauses that follow a query's body.
#[derive(Clone, Copy)]
struct Clauses<'a> {
    order_by: &'a [ast::OrderByExpr],
    limit: Option<&'a ast::Expr>,
    offset: Option<&'a ast::Expr>,
    fetch: Option<&'a ast::Fetch>,
}

impl<'a> Clauses<'a> {
    fn of(query: &'a ast::Query) -> Result<Self> {
        let emits = query.locks.iter().any(crate::syntax::event_time::is_emit_clause);
        refuse(emits, "EMIT ON WINDOW CLOSE anywhere but at the end of a materialized view")?;
        refuse(!query.locks.is_empty(), "locking rows anywhere but in the outermost SELECT of a statement")?;
        let is_foreign = query.for_clause.is_some() || query.settings.is_some() || query.format_clause.is_some();
        refuse(is_foreign || !query.pipe_operators.is_empty(), "this clause of another dialect")?;
        let order_by = match query.order_by.as_ref().map(|order_by| &order_by.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            Some(OrderByKind::All(_)) => return Err(Error::unsupported("ORDER BY ALL")),
            None => &[],
        };
        let (limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(other) => return Err(Error::unsupported(other.to_string().trim())),
            None => (None, None),
        };
        Ok(Self { order_by, limit, offset, fetch: query.fetch.as_ref() })
    }

    fn has_limit(&self) -> bool {
        self.limit.is_some() || self.fetch.is_some()
    }

    /// These clauses together with those of their body, which is a query in parentheses. As in PostgreSQL,
    /// `(.. LIMIT 3) OFFSET 1` means `.. LIMIT 3 OFFSET 1`. `None` if that makes no difference, or if both have one clause.
    fn merged(self, body: &'a ast::Query) -> Result<Option<Self>> {
        let inner = Self::of(body)?;
        let picks_rows =
            matches!(&*body.body, SetExpr::Select(it) if matches!(it.distinct, Some(ast::Distinct::On(_))));
        let matters =
            inner.has_limit() || inner.offset.is_some() || picks_rows || matches!(*body.body, SetExpr::Query(_));
        let is_repeated = !self.order_by.is_empty() && !inner.order_by.is_empty()
            || self.has_limit() && inner.has_limit()
            || self.offset.is_some() && inner.offset.is_some();
        Ok((matters && !is_repeated).then(|| Self {
            order_by: if self.order_by.is_empty() { inner.order_by } else { self.order_by },
            limit: self.limit.or(inner.limit),
            offset: self.offset.or(inner.offset),
            fetch: self.fetch.or(inner.fetch),
        }))
    }

    /// How many sort keys are written for this `body`, if any.
    fn sort_keys(&self, body: &SetExpr) -> Option<usize> {
        match (self.order_by, body) {
            ([], SetExpr::Query(inner)) => Clauses::of(inner).ok()?.sort_keys(&inner.body),
            ([], _) => None,
            (keys, _) => Some(keys.iter().map(|key| row_fields(&key.expr).len()).sum()),
        }
    }
}

impl Binder<'_> {
    pub fn query(&mut self, query: &ast::Query) -> Result<Query> {
        let (mut body, mut clauses, outer_ctes) = (&*query.body, Clauses::of(query)?, self.ctes.len());
        let bound = self.nested(|binder| {
            if let Some(with) = &query.with {
                binder.with(with)?;
            }
            while let SetExpr::Query(inner) = body
                && let Some(merged) = clauses.merged(inner)?
            {
                if let Some(with) = &inner.with {
                    binder.with(with)?;
                }
                (body, clauses) = (&inner.body, merged);
            }
            let rows = match body {
                SetExpr::Select(select) => binder.select(select, clauses.order_by)?,
                body => binder.body(body).and_then(|body| binder.order_outputs(body, clauses.order_by))?,
            };
            binder.limit(rows, clauses, clauses.sort_keys(body))
        })?;
        self.ctes.truncate(outer_ctes);
        self.context.check_depth(bound.rel.depth())?;
        Ok(bound)
    }

    pub(super) fn body(&mut self, body: &SetExpr) -> Result<Query> {
        match body {
            SetExpr::Select(select) => self.select(select, &[]),
            SetExpr::Query(query) => self.query(query),
            SetExpr::SetOperation { .. } => self.nested(|binder| binder.set_operation(body)),
            SetExpr::Values(values) => {
                let rows = values.rows.iter().map(|row| self.values_row(row, |binder, _, value| binder.expr(value)));
                rows.collect::<Result<_>>().and_then(|rows| self.values(rows))
            }
            _ => Err(Error::unsupported("a query that changes data")),
        }
    }

    fn with(&mut self, with: &ast::With) -> Result<()> {
        let first = self.ctes.len();
        for cte in &with.cte_tables {
            let name = identifier(&cte.alias.name);
            self.long_cte_names.extend(Some(crate::syntax::whole_identifier(&cte.alias.name)).filter(|it| *it != name));
            let is_new = self.ctes[first..].iter().all(|other| other.name != name);
            Condition::DUPLICATE_ALIAS
                .unless(is_new, format_args!("WITH query name \"{name}\" specified more than once"))?;
            let (defined, start) = (self.ctes.len(), self.context.reserve(0));
            self.context.budget.spend(defined)?;
            if with.recursive {
                self.ctes.push(Cte { name: name.clone(), query: None, ids: 0..0 });
            }
            let (levels, depth) = (self.levels.len(), self.depth);
            let mut query = match self.query(&cte.query) {
                Err(error) if with.recursive && error == unsupported_recursion(&name) => {
                    debug_assert_eq!((levels, depth), (self.levels.len(), self.depth));
                    self.ctes.truncate(defined + 1);
                    self.nested(|binder| binder.recursion(&name, cte))?
                }
                query if matches!(*cte.query.body, SetExpr::Values(_)) => self.in_listed_order(query?),
                query => query?,
            };
            query.rename(&alias_columns(&cte.alias))?;
            self.ctes.truncate(defined);
            self.add_cte(&name, query, start);
        }
        Ok(())
    }

    /// `start` is the first of the variables that the query defines.
    pub(super) fn add_cte(&mut self, name: &str, query: Query, start: usize) {
        self.ctes.push(Cte { name: name.to_owned(), query: Some(query), ids: start..self.context.reserve(0) });
    }

    pub(super) fn has_cte(&self, name: &str) -> bool {
        self.ctes.iter().any(|cte| cte.name == name)
    }

    /// A copy of the CTE of this name, with variables of its own.
    pub(super) fn cte(&self, name: &str) -> Result<Option<Query>> {
        let Some(Cte { query, ids, .. }) = self.ctes.iter().rev().find(|cte| cte.name == name) else { return Ok(None) };
        let query = query.as_ref().ok_or_else(|| unsupported_recursion(name))?;
        self.context.budget.spend(ids.len())?;
        let shift = self.context.reserve(ids.len()) - ids.start;
        let new_id = |id: usize| if ids.contains(&id) { id + shift } else { id };
        let declared =
            Vec::from_iter(self.context.declared.borrow().range(ids.clone()).map(|(id, it)| (new_id(*id), *it)));
        self.context.declared.borrow_mut().extend(declared);
        let spelling = |(id, it): (&usize, &Var)| (new_id(*id), Var { id: new_id(it.id), ..*it });
        let spellings = Vec::from_iter(self.context.spellings.borrow().range(ids.clone()).map(spelling));
        self.context.spellings.borrow_mut().extend(spellings);
        let mut rel = self.context.copy(&query.rel)?;
        rel.rename(&new_id);
        self.context.budget.spend(query.outputs.iter().map(crate::rel::exprs::size).sum())?;
        let outputs = query.outputs.iter().map(|expr| expr.remap(&new_id)).collect();
        let order = query.order.iter().map(|key| SortKey { expr: key.expr.remap(&new_id), ..*key }).collect();
        Ok(Some(Query { rel, names: query.names.clone(), outputs, order }))
    }

    /// `ORDER BY` after anything but a plain `SELECT` sees only the result's columns.
    fn order_outputs(&mut self, mut query: Query, order_by: &[ast::OrderByExpr]) -> Result<Query> {
        if order_by.is_empty() {
            return Ok(query);
        }
        let vars = self.context.name_spelled(&mut query.rel, query.outputs);
        let scope = Scope::new(None, query.names, &vars);
        let mut query = scope.clone().into_query(query.rel);
        self.within(scope, |binder| {
            for key in order_by {
                query.order.push(sort_key(
                    binder.context,
                    binder.output_or_expr(&key.expr, &query.names, &query.outputs)?,
                    key,
                )?);
            }
            binder.attach(&mut query.rel, query.order.iter().map(|key| &key.expr))?;
            Ok(query)
        })
    }

    fn limit(&mut self, mut query: Query, written: Clauses, written_keys: Option<usize>) -> Result<Query> {
        let offset = self.row_count(written.offset, "OFFSET")?.unwrap_or(0);
        let limit = match written.fetch {
            Some(fetch) if fetch.percent || written.limit.is_some() => return Err(Error::unsupported(fetch)),
            Some(ast::Fetch { quantity: None, .. }) => Some(1),
            Some(fetch) => self.row_count(fetch.quantity.as_ref(), "FETCH")?,
            None => self.row_count(written.limit, "LIMIT")?,
        };
        if offset > 0 || limit.is_some() {
            query = self.in_listed_order(query);
        }
        let mut top = TopN { offset, limit, ..TopN::first(Vec::new(), query.order.clone()) };
        let with_ties = written.fetch.is_some_and(|fetch| fetch.with_ties);
        if with_ties && let Some(limit @ 1..) = limit {
            // A filter on the rank takes the place of the limit, so that the last row's peers are kept.
            top.limit = None;
            Condition::SYNTAX.unless(!top.order.is_empty(), "WITH TIES cannot be specified without ORDER BY clause")?;
            // Peers agree on the keys that are written. Those after them only keep the items of one row in order.
            let peers = top.order.iter().take(written_keys.unwrap_or(usize::MAX)).cloned().collect();
            let rank = self.context.var(Type::Int8);
            let last = bigint((offset + limit).try_into().unwrap_or(i64::MAX));
            query.rel = (query.rel.window(Vec::new(), peers, vec![(rank, WindowCall::Rank)])).filter(vec![compare(
                rank.expr(),
                Comparison::LtEq,
                last,
            )]);
        }
        if top.offset > 0 || top.limit.is_some() {
            query.rel = query.rel.then(Op::TopN(top), Vec::new());
        }
        Ok(query)
    }

    /// The constant number of rows in a clause such as `LIMIT`. `None` if it is missing or NULL.
    pub(super) fn row_count(&mut self, count: Option<&ast::Expr>, clause: &str) -> Result<Option<u64>> {
        let Some(count) = count else { return Ok(None) };
        let Value::Int(count) = self.constant(count, Type::Int8, clause)? else { return Ok(None) };
        u64::try_from(count)
            .map(Some)
            .map_err(|_| Condition::INVALID_PARAMETER.error(format!("{clause} must not be negative")))
    }

    /// Evaluates an argument that must be a constant, because an operator needs it at planning time.
    pub(super) fn constant(&mut self, written: &ast::Expr, ty: Type, what: &str) -> Result<Value> {
        let expr = scalar::assign(self.within(Scope::default(), |binder| binder.expr_near(written, ty))?, ty)?;
        refuse(!expr.columns().is_empty(), &format!("{what} that is not a constant"))?;
        Ok(scalar::constant(&expr)?)
    }

    /// One row of `VALUES`, as a query of its own, since it may hold subqueries.
    pub(super) fn values_row(
        &mut self,
        row: &[ast::Expr],
        bind: impl Fn(&mut Self, usize, &ast::Expr) -> Result<Expr>,
    ) -> Result<Query> {
        self.within(Scope::default(), |binder| {
            let outputs =
                row.iter().enumerate().map(|(at, value)| bind(binder, at, value)).collect::<Result<Vec<_>>>()?;
            let mut rel = Rel::unit();
            binder.attach(&mut rel, &outputs)?;
            Ok(Query { rel, names: Vec::new(), outputs, order: Vec::new() })
        })
    }

    pub(super) fn values(&mut self, mut rows: Vec<Query>) -> Result<Query> {
        let vars = self.align(&mut rows, "VALUES list")?;
        let defines = self.context.spell_branches(&vars, &mut rows);
        let constants =
            |row: &Query| row.outputs.iter().map(|expr| as_literal(&scalar::fold(expr.clone())).cloned()).collect();
        let rel = match rows.iter().map(constants).collect() {
            Some(rows) => Rel::source(Op::Values(rows), defines),
            None if rows.len() <= NUMBERED_ROWS_MAX && rows.iter().all(|row| row.rel.is_unit()) => {
                self.numbered(&defines, &rows)
            }
            None => Rel::union(defines, rows.into_iter().map(|row| (row.rel, row.outputs)).collect()),
        };
        Ok(Scope::new(None, (1..=vars.len()).map(|number| format!("column{number}")), &vars).into_query(rel))
    }

    /// Makes the rows of a `VALUES` list come out in the order in which they are written. SQL does not promise that,
    /// but tools rely on it.
    pub(crate) fn in_listed_order(&self, mut query: Query) -> Query {
        if let Op::Values(rows) = &mut query.rel.op
            && rows.len() > 1
            && query.order.is_empty()
        {
            let position = self.context.var(Type::Int8);
            for (row, at) in rows.iter_mut().zip(0..) {
                row.push(Value::Int(at));
            }
            query.rel.defines.push(position);
            query.order.push(ascending(position.expr()));
        }
        query
    }

    /// Plans `VALUES` as a series of row numbers and a `CASE` on the number. Under `LATERAL` that needs no state,
    /// whereas a union would.
    fn numbered(&self, vars: &[Var], rows: &[Query]) -> Rel {
        let number = self.context.var(Type::Int4);
        let column = |(at, var): (usize, &Var)| {
            let branches = rows
                .iter()
                .zip(1..)
                .flat_map(|(row, n)| [compare(number.expr(), Comparison::Eq, integer(n)), row.outputs[at].clone()]);
            (*var, Expr::call(Function::Case, branches.chain([null(var.ty)]).collect(), var.ty))
        };
        let series = Op::Series { start: integer(1), stop: integer(rows.len() as i32), step: integer(1) };
        Rel::unit().then(series, vec![number]).map(vars.iter().enumerate().map(column).collect())
    }
}
