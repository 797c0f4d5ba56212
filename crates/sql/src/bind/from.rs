//! `FROM`: tables, views, subqueries and the joins between them.

use freshet_plan::{Column, Declared, Expr, JoinKind, Op, Relation, cut_name};
use freshet_scalar as scalar;
use sqlparser::ast::{self, BinaryOperator, JoinConstraint, JoinOperator, Spanned, TableFactor};

use super::expr::chain;
use super::first_use::Taken;
use super::query::alias_columns;
use super::scope::{Named, Scope};
use super::{Binder, Mention, Parameters, Query};
use crate::rel::exprs::{boolean, coalesce, reads_any};
use crate::rel::{Rel, Var};
use crate::syntax::{name_parts, own_name, parse_query, relation_name, whole_identifier};
use crate::{Condition, Error, Result};

pub type Tables = (Rel, Scope);

impl Binder<'_> {
    pub(super) fn tables(&mut self, items: &[ast::TableWithJoins]) -> Result<Tables> {
        let (mut rel, mut scope) = (Rel::unit(), Scope::default());
        for (at, item) in items.iter().enumerate() {
            let (right, columns) = self.joins(item, &scope)?;
            rel = if at == 0 { right } else { rel.join(JoinKind::Inner, right, Vec::new()) };
            scope = scope.beside(columns)?;
            self.context.check_depth(rel.depth())?;
        }
        Ok((rel, scope))
    }

    /// `before` has the columns that `LATERAL` may read.
    fn joins(&mut self, item: &ast::TableWithJoins, before: &Scope) -> Result<Tables> {
        let mut left = self.factor(&item.relation, before)?;
        for join in &item.joins {
            let visible = Scope {
                columns: [&before.columns[..], &left.1.columns].concat(),
                scalars: [&before.scalars[..], &left.1.scalars].concat(),
                ..Scope::default()
            };
            let right = self.factor(&join.relation, &visible)?;
            let bind = if crate::syntax::event_time::is_as_of(join) { Self::as_of_join } else { Self::join };
            left = bind(self, left, right, &join.join_operator)?;
            self.context.check_depth(left.0.depth())?;
        }
        Ok(left)
    }

    fn factor(&mut self, factor: &TableFactor, before: &Scope) -> Result<Tables> {
        let (query, name, alias) = match factor {
            TableFactor::Table { name, alias, args: None, .. } if let Some(found) = self.find_system_relation(name) => {
                let query = self.system_relation(found)?;
                let (rel, mut scope) = self.aliased(query, Some(found.name.to_owned()), alias.as_ref())?;
                scope.table_oids.extend(scope.columns[0].table.clone().map(|table| (table, found.oid)));
                return Ok((rel, scope));
            }
            TableFactor::Table { name, alias, args: None, sample: None, version: None, .. } => {
                (self.relation(name, alias.is_none())?, Some(own_name(name)), alias)
            }
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                version: Some(ast::TableVersion::ForSystemTimeAsOf(time)),
                ..
            } => {
                let table = self.relation(name, false)?;
                (self.as_of_system_time(table, time, before)?, Some(relation_name(name)?), alias)
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let query = self.query(subquery)?;
                (
                    if let ast::SetExpr::Values(_) = *subquery.body { self.in_listed_order(query) } else { query },
                    None,
                    alias,
                )
            }
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                (self.within(before.clone(), |binder| binder.query(subquery))?, None, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let (rel, scope) = self.nested(|binder| binder.joins(table_with_joins, before))?;
                if alias.is_none() {
                    return Ok((rel, scope));
                }
                (scope.into_query(rel), None, alias)
            }
            _ if let Some(rows) = self.sql_function_rows(factor, before)? => return Ok(rows),
            _ => {
                let call = super::table_function::Call::of(factor).ok_or_else(|| Error::unsupported(factor))?;
                let query = self.within(before.clone(), |binder| binder.table_function(&call))?;
                let (rel, mut scope) = self.aliased(query, Some(call.name), call.alias.as_ref())?;
                scope.positions.clone_from(&scope.order);
                if let [Named { table: Some(name), var, .. }] = &scope.columns[..] {
                    scope.scalars.push((cut_name(name).to_owned(), *var));
                }
                return Ok((rel, scope));
            }
        };
        self.aliased(query, name, alias.as_ref())
    }

    pub(super) fn aliased(
        &self,
        mut query: Query,
        name: Option<String>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Tables> {
        query.rename(&alias.map(alias_columns).unwrap_or_default())?;
        let name = alias.map(|alias| whole_identifier(&alias.name)).or(name);
        query.outputs.iter().for_each(|output| self.context.note_taken(output, Taken::As(None)));
        let vars = self.context.name_spelled(&mut query.rel, query.outputs);
        let positions = self.yielding_order(&query.rel)?;
        Ok((query.rel, Scope { order: query.order, positions, ..Scope::new(name.as_deref(), query.names, &vars) }))
    }

    /// Binds the name of a CTE, a table or a view. A plain view is expanded. For `is_own_alias`, see [`Mention`].
    pub(super) fn relation(&mut self, written: &ast::ObjectName, is_own_alias: bool) -> Result<Query> {
        let name = own_name(written);
        let (catalog, cut) = (self.context.catalog, cut_name(&name));
        if let Some(query) = if written.0.len() == 1 { self.cte(cut)? } else { None } {
            let is_other = cut != name
                && !self.long_cte_names.contains(&name)
                && self.long_cte_names.iter().any(|it| cut_name(it) == cut);
            if is_other && ((self.find)(&name).is_some() || catalog.find_late_rows(self.find, &name).is_some()) {
                return Err(Condition::AMBIGUOUS_ALIAS
                    .error(format!("table reference \"{name}\" is ambiguous"))
                    .hint("Give the WITH query a name that differs within its first 63 bytes."));
            }
            return Ok(query);
        }
        let name = self.resolve_name(&relation_name(written)?)?;
        let is_searched = written.0.len() == 1 && catalog.split_name(&name).0 != freshet_plan::PUBLIC;
        let is_cut = catalog.whole_name(&name) != name;
        let name = catalog.whole_name(&name).to_owned();
        let late = || catalog.find_late_rows(self.find, &name).map(|id| (Relation::Table(id), true));
        let Some((relation, is_late)) = (self.find)(&name).map(|relation| (relation, false)).or_else(late) else {
            return Err(Condition::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist")));
        };
        self.reads.insert(relation);
        self.mentions.push(Mention { relation, is_late, span: written.span(), is_own_alias, is_cut, is_searched });
        match relation {
            Relation::Table(id) => {
                let table = &catalog.tables[&id];
                let all = self.source(if is_late { Op::Late(id) } else { Op::Table(id) }, &table.columns)?;
                let width = table.width_before(self.written_at);
                let visible = table.live_columns().take_while(|(at, _)| *at < width);
                let (names, outputs) =
                    visible.map(|(at, column)| (column.name.clone(), all.outputs[at].clone())).unzip();
                Ok(Query { names, outputs, ..all })
            }
            Relation::View(id) if catalog.views[&id].index.is_some() => {
                Err(Condition::WRONG_OBJECT_TYPE.error(format!("\"{name}\" is an index")))
            }
            Relation::View(id) if catalog.views[&id].materialized.is_some() => {
                let columns = &catalog.views[&id].columns;
                let (mut query, width) = (self.source(Op::View(id), columns)?, freshet_plan::visible(columns).len());
                query.names.truncate(width);
                query.outputs.truncate(width);
                Ok(query)
            }
            Relation::View(id) => {
                let view = &catalog.views[&id];
                self.context.budget.spend(view.sql.len())?;
                let mut binder = Binder {
                    depth: self.depth,
                    written_at: view.definition.next_id,
                    ..Binder::new(self.context, self.find, Parameters::Given(&[]))
                };
                let mut query = binder.view_query(view)?;
                // A plain view has no policies, so with row security it shows no rows.
                if self.context.reader.is_some_and(|it| it.obeys_policies()) && catalog.is_protected(relation) {
                    query.rel.update(|rel| rel.filter(vec![crate::rel::exprs::boolean(false)]));
                }
                Ok(Query { names: view.columns.iter().map(|column| column.name.clone()).collect(), ..query })
            }
        }
    }

    /// Binds a view's SQL, in the view's own time zone and without the session's search path.
    pub fn view_query(&mut self, view: &freshet_plan::View) -> Result<Query> {
        self.search_path = Default::default();
        let zone = freshet_scalar::Zone::stored(&view.definition.time_zone);
        freshet_scalar::in_time_zone(&zone, || self.query(&*parse_query(&view.sql)?))
    }

    pub(super) fn source(&self, op: Op, columns: &[Column]) -> Result<Query> {
        self.context.budget.spend(8 * columns.len())?;
        let vars: Vec<Var> = columns.iter().map(|column| self.context.var(column.ty)).collect();
        let scope = Scope::new(None, columns.iter().map(|column| column.name.clone()), &vars);
        let relation = match op {
            Op::Table(id) | Op::Late(id) => Some(Relation::Table(id)),
            Op::View(id) => Some(Relation::View(id)),
            _ => None,
        };
        if let Some(relation) = relation {
            self.context.declare(relation, &vars);
        }
        Ok(scope.into_query(Rel::source(op, vars)))
    }

    fn join(&mut self, left: Tables, right: Tables, operator: &JoinOperator) -> Result<Tables> {
        let (kind, mirrored, constraint) = match operator {
            JoinOperator::CrossJoin(JoinConstraint::None) => (JoinKind::Inner, false, None),
            JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinKind::Inner, false, Some(on)),
            JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinKind::Left, false, Some(on)),
            JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinKind::Left, true, Some(on)),
            JoinOperator::FullOuter(on) => (JoinKind::Full, false, Some(on)),
            _ => {
                return Err(Error::unsupported("this kind of join"));
            }
        };
        let ((mut left, mut left_scope), (mut right, mut right_scope)) = (left, right);
        if mirrored || kind == JoinKind::Full {
            self.mark_rows(&mut left, &mut left_scope);
        }
        if !mirrored && kind != JoinKind::Inner {
            self.mark_rows(&mut right, &mut right_scope);
        }
        if mirrored || kind == JoinKind::Full {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            Condition::INVALID_COLUMN_REFERENCE.unless(right.free().is_disjoint(&left.ids()), message)?;
        }
        if mirrored {
            std::mem::swap(&mut left, &mut right);
        }
        let shared: Vec<String> = match constraint {
            None => Vec::new(),
            Some(JoinConstraint::None) => return Err(Condition::SYNTAX.error("syntax error: JOIN needs ON or USING")),
            Some(JoinConstraint::On(on)) => {
                let scope = left_scope.beside(right_scope)?;
                return Ok((self.within(scope.clone(), |binder| binder.join_on(left, kind, right, on))?, scope));
            }
            Some(JoinConstraint::Using(names)) => names.iter().map(|name| name_parts(name).join(".")).collect(),
            Some(JoinConstraint::Natural) => {
                let in_both = |name: &String| right_scope.all(None).any(|column| column.name == *name);
                left_scope.all(None).map(|column| column.name.clone()).filter(in_both).collect()
            }
        };

        let (mut scopes, mut on, mut merged) = ([left_scope, right_scope], Vec::new(), Vec::new());
        for name in &shared {
            let [first, second] = scopes.each_mut().map(|scope| merge(scope, name));
            let pair = vec![first?, second?];
            self.context.trim_operands(on.push_mut(scalar::binary("=", pair[0].clone(), pair[1].clone())?));
            let (given, mut pair) = (pair.clone(), scalar::unify(pair)?);
            // An inner join shows the right value if that one alone needs no conversion, not even the loss of a declared
            // size. It matters where equal values can be spelled differently.
            let is_converted = |at: usize| {
                scalar::oid::oid_of(given[at].ty) != scalar::oid::oid_of(pair[at].ty)
                    || self.context.has_precision(&given[at])
            };
            let shows_right = match [0, 1].map(|at| self.context.declared_exactly(&given[at])) {
                [Some(Declared::Char(Some(_))), Some(Declared::Char(None))] => true,
                _ => !pair[0].ty.has_one_form() && is_converted(0) && !is_converted(1),
            };
            self.context.trim_alike(&mut pair);
            let value = match kind {
                JoinKind::Full => coalesce(pair.remove(0), pair.remove(0)),
                JoinKind::Inner => pair.remove(usize::from(shows_right)),
                _ => pair.remove(usize::from(mirrored)),
            };
            merged.push(self.context.with_precision(value, self.context.share_precision(&given)));
        }
        let mut rel = left.join(kind, right, on);
        let vars = self.context.name_spelled(&mut rel, merged);
        let [left_scope, right_scope] = scopes;
        Ok((rel, Scope::new(None, shared, &vars).beside(left_scope)?.beside(right_scope)?))
    }

    /// Gives a [`Named::row_marker`] to the columns of a side that an outer join will pad. A row whose columns are all NULL
    /// could not be told from a missing one otherwise.
    pub(super) fn mark_rows(&self, rel: &mut Rel, scope: &mut Scope) {
        let present = rel.present(self.context);
        let never_null = scope.columns.iter().map(|column| column.var).find(|var| present.contains(&var.id));
        let marker = never_null.unwrap_or_else(|| self.context.name(rel, [boolean(true)])[0]);
        for column in &mut scope.columns {
            column.row_marker.get_or_insert(marker);
        }
    }

    fn join_on(&mut self, mut left: Rel, kind: JoinKind, mut right: Rel, written: &ast::Expr) -> Result<Rel> {
        if kind == JoinKind::Inner {
            return self.filter(left.join(kind, right, Vec::new()), Some(written));
        }
        let mut on = Vec::new();
        for conjunct in chain(written, &BinaryOperator::And) {
            self.level().attachments.clear();
            self.level().now = None;
            let condition = self.condition(conjunct)?;
            let attachments = &self.level().attachments;
            let reads = |side: &Rel| attachments.iter().any(|attachment| !attachment.free().is_disjoint(&side.ids()));
            let (reads_left, reads_right) = (reads(&left), reads(&right));
            if attachments.is_empty() {
            } else if kind == JoinKind::Left && (reads_right || !reads_left && !reads_any(&condition, &left.ids())) {
                // The conjunct decides which right rows can match, so it becomes a filter on them. That filter is
                // lateral if it also reads the left side.
                self.level().now = None;
                right = self.filter(right, Some(conjunct))?;
                continue;
            } else if reads_left && reads_right {
                return Err(Error::unsupported("a subquery over both sides in the condition of a FULL JOIN"));
            } else {
                self.attach(if reads_right { &mut right } else { &mut left }, [&condition])?;
            }
            on.push(condition);
        }
        Ok(left.join(kind, right, on))
    }
}

/// Finds one side's column for `USING`, and marks it as merged.
fn merge(scope: &mut Scope, name: &str) -> Result<Expr> {
    let missing = || Condition::UNDEFINED_COLUMN.error(format!("column \"{name}\" of USING is not on both sides"));
    let var = scope.find(None, name)?.ok_or_else(missing)?;
    for Named { merged, .. } in scope.columns.iter_mut().filter(|column| column.name == name) {
        *merged = true;
    }
    Ok(var.expr())
}
