//! One `SELECT`. All its expressions are bound over the columns of `FROM`; then its operators are stacked in SQL's order:
//! `WHERE`, grouping, `HAVING`, windows, `DISTINCT`.

use freshet_plan::{Expr, Op, SortKey, TopN};
use sqlparser::ast::{self, Distinct, SelectItem, SelectItemQualifiedWildcardKind};

use super::expr::{is_row, row_fields};
use super::guards::readers_of;
use super::names::column_name;
use super::query::sort_key;
use super::subquery::Conjunct;
use super::table_function::series_order;
use super::{Binder, Clause, Query};
use crate::error::refuse;
use crate::limits::{COLUMNS_MAX, too_complex};
use crate::rel::exprs::{ascending, reads_any, replace};
use crate::rel::{Ids, Rel, op_exprs};
use crate::syntax::{identifier, own_name};
use crate::{Condition, Error, Result};

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, order_by: &[ast::OrderByExpr]) -> Result<Query> {
        refuse(select.into.is_some(), "SELECT INTO")?;
        if select.qualify.is_some() {
            return Err(Error::unsupported("QUALIFY").hint("Put the query in FROM, and filter its columns with WHERE."));
        }
        let foreign_lists = [
            select.lateral_views.len(),
            select.connect_by.len(),
            select.cluster_by.len(),
            select.distribute_by.len(),
            select.sort_by.len(),
        ];
        let is_foreign = foreign_lists != [0; 5] || select.top.is_some() || select.prewhere.is_some();
        refuse(is_foreign, "this clause of another dialect")?;
        let (rel, scope) = self.tables(&select.from)?;
        self.within(scope, |binder| {
            let before_filter = binder.context.uses_met();
            let rel = binder.filter(rel, select.selection.as_ref())?;
            binder.outputs(rel, select, order_by, before_filter)
        })
    }

    /// `before_filter` is how many uses of parameters a trial had met before `WHERE`.
    fn outputs(
        &mut self,
        mut rel: Rel,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
        before_filter: usize,
    ) -> Result<Query> {
        let after_filter = self.context.uses_met();
        self.name_windows(&select.named_window)?;
        self.level().clause = Clause::Output;
        let (names, mut outputs) = self.select_list(&select.projection)?;
        self.context.met_sooner(before_filter, after_filter);
        let before_keys = self.context.uses_met();
        self.separate_keys(&mut rel, &select.group_by, &names, &mut outputs)?;
        let mut order = Vec::new();
        for key in order_by {
            for field in self.key_fields(&key.expr, &names, &outputs)? {
                let field = sort_key(self.context, field, key)?;
                // `NULLS FIRST` is about a row as a whole. Within it, NULL is always the greatest value.
                order.push(if is_row(&key.expr) { SortKey { nulls_first: field.descending, ..field } } else { field });
            }
        }
        let distinct_on = if let Some(Distinct::On(exprs)) = &select.distinct { &exprs[..] } else { &[] };
        let distinct_on = distinct_on.iter().map(|expr| self.key_fields(expr, &names, &outputs));
        let mut distinct_on = distinct_on.collect::<Result<Vec<_>>>()?.concat();
        distinct_on.iter_mut().for_each(|key| _ = self.context.rank_all(std::slice::from_mut(key)));
        self.level().clause = Clause::Having;
        let after_keys = self.context.uses_met();
        let mut having = self.conjuncts(select.having.as_ref())?;
        self.context.met_sooner(before_keys, after_keys);
        self.level().clause = Clause::Other;
        let sets = self.grouping_sets(&select.group_by, &names, &outputs)?;
        self.context.meet(&self.level().uses_in_windows);

        let level = self.level();
        if sets.is_some() || select.having.is_some() || !level.aggregates.is_empty() || !level.groupings.is_empty() {
            let exprs = outputs.iter_mut().chain(&mut distinct_on).chain(order.iter_mut().map(|key| &mut key.expr));
            let exprs = exprs.chain(having.iter_mut().flat_map(Conjunct::exprs_mut));
            rel = self.group(rel, sets.unwrap_or_else(|| vec![Vec::new()]), exprs.collect())?;
        } else if order.is_empty() && select.distinct != Some(Distinct::Distinct) {
            order.clone_from(&level.scope.order);
            if after_partition(&order, &distinct_on).is_none() {
                order.splice(..0, distinct_on.iter().cloned().map(ascending));
            }
        }
        let level = self.level();
        if !level.attachments.is_empty() {
            let last = outputs.iter().chain(&distinct_on).chain(order.iter().map(|key| &key.expr));
            let arrays = level.unnesting.iter().flat_map(|it| &it.arrays).map(|(_, array)| array);
            let ops = level.windows.iter().map(|window| &window.op).chain(level.series.iter().map(|(_, op)| op));
            let having = having.iter_mut().flat_map(Conjunct::exprs_mut).map(|expr| expr.clone());
            level.later_readers = last.chain(arrays).cloned().chain(ops.flat_map(readers_of)).chain(having).collect();
        }
        rel = self.apply_conjuncts(rel, having)?;
        rel = self.apply_windows(rel)?;
        let (series, unnesting) = (self.level().series.take(), self.level().unnesting.take());
        refuse(series.is_some() && unnesting.is_some(), "generate_series beside another function that yields rows")?;
        let mut yielded = Ids::new();
        // One row's items stay in their order.
        let keeps_order = select.distinct.is_none() && (select.from.is_empty() || !order.is_empty());
        if let Some((var, series)) = series {
            yielded.insert(var.id);
            if keeps_order {
                order.extend(series_order(var, &series)?);
            }
            self.attach(&mut rel, op_exprs(&series))?;
            rel = rel.then(series, vec![var]);
        }
        if let Some(unnesting) = unnesting {
            yielded.extend(unnesting.arrays.iter().map(|(item, _)| item.id));
            self.attach(&mut rel, unnesting.arrays.iter().map(|(_, array)| array))?;
            rel = unnesting.apply(rel)?;
            if keeps_order {
                order.push(ascending(unnesting.position.expr()));
            }
        }
        // PostgreSQL expands a set-returning function before or after `DISTINCT ON`, depending on its plan. Refuse the
        // cases in which that matters.
        let is_settled =
            yielded.is_empty() || distinct_on.is_empty() || distinct_on.iter().any(|key| reads_any(key, &yielded));
        refuse(!is_settled, "DISTINCT ON with a function that yields rows in the select list")?;
        self.attach(&mut rel, outputs.iter().chain(&distinct_on).chain(order.iter().map(|key| &key.expr)))?;

        let query = Query { rel, names, outputs, order };
        match select.distinct {
            Some(Distinct::Distinct) => self.distinct(query),
            Some(Distinct::On(_)) => first_of_each(query, distinct_on),
            Some(Distinct::All) | None => Ok(query),
        }
    }

    pub(super) fn select_list(&mut self, items: &[SelectItem]) -> Result<(Vec<String>, Vec<Expr>)> {
        let mut columns = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    let value = self.expr(expr)?;
                    columns.push((column_name(expr, &self.level().subquery_names), value));
                }
                SelectItem::ExprWithAlias { expr, alias } => columns.push((identifier(alias), self.expr(expr)?)),
                SelectItem::Wildcard(_) => columns.extend(self.wildcard(None)?),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    columns.extend(self.wildcard(Some(&own_name(table)))?);
                }
                _ => return Err(Error::unsupported(item)),
            }
            if columns.len() > COLUMNS_MAX {
                return Err(too_complex("has too many columns"));
            }
        }
        self.context.budget.spend(columns.len())?;
        Ok(columns.into_iter().unzip())
    }

    /// An item of `ORDER BY` or `DISTINCT ON`: an output's position or name, or else an expression.
    pub(super) fn output_or_expr(&mut self, written: &ast::Expr, names: &[String], outputs: &[Expr]) -> Result<Expr> {
        match output_position(written, names, outputs)? {
            Some(at) => self.charge(outputs[at].clone()),
            None => self.expr(written),
        }
    }

    /// As [`Self::output_or_expr`], for an item that may be a row. In its fields a number is no position, and an input's
    /// name comes before an output's.
    fn key_fields(&mut self, written: &ast::Expr, names: &[String], outputs: &[Expr]) -> Result<Vec<Expr>> {
        let field = |field: &ast::Expr| {
            let is_plain = is_row(written) && (matches!(field, ast::Expr::Value(_)) || self.is_input_column(field)?);
            if is_plain { self.expr(field) } else { self.output_or_expr(field, names, outputs) }
        };
        row_fields(written).into_iter().map(field).collect()
    }

    fn distinct(&self, mut query: Query) -> Result<Query> {
        let group = self.group_by_all(&mut query.outputs);
        let input = query.rel.ids();
        for SortKey { expr, .. } in &mut query.order {
            *expr =
                replace(expr, &mut |part| group.iter().find(|(_, output)| output == part).map(|(var, _)| var.expr()));
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            Condition::INVALID_COLUMN_REFERENCE.unless(!reads_any(expr, &input), message)?;
        }
        refuse(group.is_empty(), "DISTINCT without columns")?;
        let spellings = self.context.spell_group(&group);
        Ok(Query { rel: query.rel.aggregate(group, spellings), ..query })
    }
}

/// The output that an item names by its position or its name, if it does.
pub fn output_position(written: &ast::Expr, names: &[String], outputs: &[Expr]) -> Result<Option<usize>> {
    match written {
        ast::Expr::Nested(inner) => output_position(inner, names, outputs),
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(position, _), .. }) => {
            let found = position.parse::<usize>().ok().filter(|position| (1..=outputs.len()).contains(position));
            let missing = || format!("position {position} is not in the select list");
            Ok(Some(found.ok_or_else(|| Condition::INVALID_COLUMN_REFERENCE.error(missing()))? - 1))
        }
        ast::Expr::Identifier(name) => {
            let name = identifier(name);
            let found: Vec<usize> = (0..names.len()).filter(|at| names[*at] == name).collect();
            let is_clear = found.iter().all(|at| outputs[*at] == outputs[found[0]]);
            Condition::AMBIGUOUS_COLUMN.unless(is_clear, format_args!("\"{name}\" is ambiguous"))?;
            Ok(found.first().copied())
        }
        _ => Ok(None),
    }
}

/// Plans `DISTINCT ON` as a top-1 of each partition.
fn first_of_each(query: Query, partition: Vec<Expr>) -> Result<Query> {
    let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
    let order =
        after_partition(&query.order, &partition).ok_or_else(|| Condition::INVALID_COLUMN_REFERENCE.error(message))?;
    let top = TopN::first(partition, order.to_vec());
    Ok(Query { rel: query.rel.then(Op::TopN(top), Vec::new()), ..query })
}

/// The sort keys that follow those of the partition. `None` unless the order begins with the partition's expressions.
fn after_partition<'a>(order: &'a [SortKey], partition: &[Expr]) -> Option<&'a [SortKey]> {
    let (leading, rest) = order.split_at(order.iter().take_while(|key| partition.contains(&key.expr)).count());
    (rest.is_empty() || partition.iter().all(|expr| leading.iter().any(|key| key.expr == *expr))).then_some(rest)
}
