//! Binds `ASOF JOIN`, `FOR SYSTEM_TIME AS OF`, and the expression by which a table's rows expire.

use freshet_plan::{Catalog, Comparison, Expr, JoinKind, Op, Relation, SortKey, Table, Type, version};
use freshet_scalar as scalar;
use sqlparser::ast::{self, BinaryOperator, JoinConstraint, JoinOperator};

use super::expr::chain;
use super::from::Tables;
use super::scope::Scope;
use super::{Binder, Parameters, Query};
use crate::error::refuse;
use crate::optimize::Nearest;
use crate::rel::exprs::{as_across, as_key, ascending, compare, or_null, reads_any};
use crate::rel::{Context, Var};
use crate::syntax::parse_expression;
use crate::{Condition, Error, Result};

impl Binder<'_> {
    pub(super) fn as_of_join(&mut self, left: Tables, right: Tables, operator: &JoinOperator) -> Result<Tables> {
        let (kind, written) = match operator {
            JoinOperator::Join(JoinConstraint::On(on)) | JoinOperator::Inner(JoinConstraint::On(on)) => {
                (JoinKind::Inner, on)
            }
            JoinOperator::Left(JoinConstraint::On(on)) | JoinOperator::LeftOuter(JoinConstraint::On(on)) => {
                (JoinKind::Left, on)
            }
            _ => {
                return Err(
                    Error::unsupported("this kind of ASOF JOIN").hint("Write ASOF [LEFT] JOIN table ON condition.")
                );
            }
        };
        let ((left, left_scope), (mut right, mut right_scope)) = (left, right);
        if kind == JoinKind::Left {
            self.mark_rows(&mut right, &mut right_scope);
        }
        let scope = left_scope.beside(right_scope)?;
        let bound = self.within(scope.clone(), |binder| {
            let bound = chain(written, &BinaryOperator::And).into_iter().map(|it| binder.condition(it));
            let bound = bound.collect::<Result<Vec<_>>>()?;
            refuse(!binder.level().attachments.is_empty(), "a subquery or now() in the condition of an ASOF JOIN")?;
            Ok(bound)
        })?;
        let mut on = Vec::from_iter(bound.iter().flat_map(Expr::conjuncts).cloned());

        let (outer, inner) = (left.ids(), right.ids());
        let right = right.filter(on.extract_if(.., |conjunct| !reads_any(conjunct, &outer)).collect());
        let keys = on.iter().filter_map(|it| as_key(it, &outer, &inner)).map(|key| key.right.clone()).collect();
        let others = on.iter().filter(|it| reads_any(it, &inner) && as_key(it, &outer, &inner).is_none());
        let (time, comparison, bound) = match others.map(|it| as_across(it, &inner, &outer)).collect::<Vec<_>>()[..] {
            [Some(inequality)] if inequality.1 != Comparison::NotEq => inequality,
            _ => {
                return Err(Condition::SYNTAX
                    .error("ASOF JOIN needs exactly one inequality between its sides, beside any equalities")
                    .hint("Write ON a.key = b.key AND a.time >= b.time, and put other comparisons into WHERE."));
            }
        };
        let (periods, is_nearest) =
            Nearest { keys, time, comparison, bound, ties: Vec::new() }.periods(self.context, right);
        on.push(is_nearest);
        Ok((left.join(kind, periods, on), scope))
    }

    /// The rows that a keyed table had at a time. `table` is the plain table, and `before` has the columns that the time may read.
    pub(super) fn as_of_system_time(&mut self, table: Query, time: &ast::Expr, before: &Scope) -> Result<Query> {
        let catalog = self.context.catalog;
        let (id, key) = match table.rel.op {
            Op::Table(id) if let Table { key: Some(key), history: Some(_), .. } = &catalog.tables[&id] => (id, key),
            _ => {
                return Err(Condition::NOT_IN_PREREQUISITE_STATE
                    .error("FOR SYSTEM_TIME needs a table with a primary key that keeps its history")
                    .hint("First send ALTER TABLE name SET (history = '30 days')."));
            }
        };
        let is_restricted = self.context.reader.is_some_and(|it| it.obeys_policies());
        refuse(
            is_restricted && catalog.is_protected(Relation::Table(id)),
            "reading the history of a table with row security",
        )?;
        let bound = self.within(before.clone(), |binder| {
            let bound = scalar::coerce(binder.expr_near(time, Type::TimestampTz)?, Type::TimestampTz)?;
            refuse(!binder.level().attachments.is_empty(), "a subquery or now() after FOR SYSTEM_TIME AS OF")?;
            Ok(bound)
        })?;

        if let Some(session) = self.context.environment {
            let time = match scalar::fold(bound.clone()).kind {
                freshet_plan::ExprKind::Literal(freshet_plan::Value::Int(time)) => time,
                _ => i64::MAX,
            };
            session.latest_past.update(|latest| latest.max(Some(freshet_protocol::Timestamp(time))));
        }

        let mut versions = table.rel;
        let keys = key.iter().map(|column| versions.defines[*column].expr()).collect();
        let head = Vec::from_iter(
            catalog.tables[&id].side_columns()[..version::WIDTH].iter().map(|it| self.context.var(it.ty)),
        );
        versions.op = Op::Late(id);
        versions.defines.splice(..0, head.iter().copied());
        let (since, is_present) = (head[version::SINCE].expr(), head[version::IS_PRESENT].expr());
        let ties = vec![SortKey { descending: true, ..ascending(head[version::EPOCH].expr()) }];
        let nearest = Nearest { keys, time: &since, comparison: Comparison::LtEq, bound: &bound, ties };
        let (periods, is_nearest) = nearest.periods(self.context, versions);
        Ok(Query {
            rel: periods.filter(vec![compare(since, Comparison::LtEq, bound), is_nearest, is_present]),
            ..table
        })
    }
}

/// Binds a table's `ttl_expiration_expression`, over its columns by position. Where it fails, the row never expires.
pub fn expiry_time(catalog: &Catalog, table: &Table, sql: &str) -> Result<Expr> {
    let (context, find) = (Context::new(catalog), |name: &str| catalog.find(name));
    // These are the context's first variables, so each one's number is its column's position.
    let vars: Vec<Var> = table.columns.iter().map(|column| context.var(column.ty)).collect();
    let scope = Scope::new(None, table.columns.iter().map(|column| column.name.clone()), &vars);
    let written = parse_expression(sql)?;
    Binder { is_formula: true, ..Binder::new(&context, &find, Parameters::Given(&[])) }.within(scope, |binder| {
        let bind =
            || Ok::<_, Error>(scalar::coerce(binder.expr_near(&written, Type::TimestampTz)?, Type::TimestampTz)?);
        let time = scalar::fold(scalar::in_time_zone(scalar::Zone::utc(), bind)?);
        if !binder.level().attachments.is_empty() {
            return Err(Condition::INVALID_OBJECT_DEFINITION
                .error("ttl_expiration_expression can read only its own row, and not now() or a subquery")
                .hint("Write the time at which the row expires, as in $$delivered_at + INTERVAL '90 days'$$."));
        }
        scalar::check_constants(&time)?;
        Ok(or_null(time))
    })
}
