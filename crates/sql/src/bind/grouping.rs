//! `GROUP BY`, with grouping sets. Each set is an aggregate of its own, and their union is the result.

use freshet_plan::Expr;
use sqlparser::ast::{self, FunctionArguments, GroupByExpr};

use super::Binder;
use super::expr::row_fields;
use super::function::positional;
use super::guards::readers_of_call;
use super::select::output_position;
use crate::limits::{GROUPING_SETS_MAX, too_complex};
use crate::rel::exprs::{integer, null, reads_any, replace};
use crate::rel::{Context, Ids, Rel, Var, op_exprs_mut};
use crate::syntax::{builtin_name, identifier};
use crate::{Condition, Error, Result};

type Sets = Vec<Vec<Expr>>;

impl Binder<'_> {
    /// Gives a column of its own to each output that a grouping set names and that could not be told apart by its
    /// expression: a constant, or a copy of an earlier output. It must be NULL exactly where a set leaves it out.
    pub(super) fn separate_keys(
        &mut self,
        rel: &mut Rel,
        written: &GroupByExpr,
        names: &[String],
        outputs: &mut [Expr],
    ) -> Result<()> {
        let GroupByExpr::Expressions(items, _) = written else { return Ok(()) };
        if !items.iter().any(|item| lists_of(item).is_some()) {
            return Ok(());
        }
        let mut positions = Vec::new();
        for key in items.iter().flat_map(keys_of) {
            positions.push(if self.is_input_column(&key)? { None } else { output_position(&key, names, outputs)? });
        }
        let original = outputs.to_vec();
        for at in (0..outputs.len()).filter(|at| positions.contains(&Some(*at))) {
            let expr = &original[at];
            let is_copy = original[..at].contains(expr) && positions.iter().any(|other| *other != Some(at));
            if (expr.columns().is_empty() || is_copy) && !self.reads_result(expr, self.levels.len() - 1) {
                let var = self.context.var_from(expr.ty, [expr]);
                // Clauses that are not bound yet may read the same subqueries, so those get no guard.
                let level = self.level();
                level.later_readers = level.attachments.iter().flat_map(Rel::columns).map(Var::expr).collect();
                self.attach(rel, [expr])?;
                self.level().later_readers.clear();
                let spelling = self.context.spelled(expr).map(|it| (self.context.new_spelling(var.id, var.ty), it));
                rel.update(|rel| rel.map([(var, expr.clone())].into_iter().chain(spelling).collect()));
                outputs[at] = var.expr();
            }
        }
        Ok(())
    }

    /// Unlike in `ORDER BY`, an input column hides an output of the same name.
    pub(super) fn is_input_column(&mut self, item: &ast::Expr) -> Result<bool> {
        let ast::Expr::Identifier(name) = item else { return Ok(false) };
        Ok(self.level().scope.find(None, &identifier(name))?.is_some())
    }

    /// The grouping sets of a `GROUP BY`, or `None` if there is no such clause.
    pub(super) fn grouping_sets(
        &mut self,
        written: &GroupByExpr,
        names: &[String],
        outputs: &[Expr],
    ) -> Result<Option<Sets>> {
        let items = match written {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => return Err(Error::unsupported(written)),
        };
        let mut product: Sets = vec![Vec::new()];
        for item in items {
            let sets = self.sets_of(item, names, outputs)?;
            check_count(product.len() * sets.len())?;
            product =
                product.iter().flat_map(|earlier| sets.iter().map(move |set| [&earlier[..], set].concat())).collect();
            self.context.budget.spend(product.iter().flatten().map(crate::rel::exprs::size).sum())?;
        }
        let is_selected_constant = |key: &Expr| key.columns().is_empty() && outputs.contains(key);
        if product.len() > 1 && product.iter().flatten().any(is_selected_constant) {
            return Err(Error::unsupported(
                "a constant that is written out both in a grouping set and in the select list",
            )
            .hint("In the grouping set, name it by its position or its alias."));
        }
        Ok((!items.is_empty()).then_some(product))
    }

    fn sets_of(&mut self, item: &ast::Expr, names: &[String], outputs: &[Expr]) -> Result<Sets> {
        let mut units = |lists: &[Vec<ast::Expr>]| -> Result<Sets> {
            check_count(lists.len())?;
            lists.iter().map(|list| list.iter().map(|expr| self.group_item(expr, names, outputs)).collect()).collect()
        };
        Ok(match item {
            ast::Expr::GroupingSets(lists) => {
                let mut sets = Vec::new();
                for list in lists {
                    let item = nested_sets(list).unwrap_or_else(|| ast::Expr::Tuple(list.clone()));
                    sets.extend(self.sets_of(&item, names, outputs)?);
                    check_count(sets.len())?;
                }
                sets
            }
            ast::Expr::Rollup(lists) => {
                let units = units(lists)?;
                (0..=units.len()).rev().map(|kept| units[..kept].concat()).collect()
            }
            ast::Expr::Cube(lists) => {
                let units = units(lists)?;
                let count = check_count(2_usize.saturating_pow(units.len() as u32))?;
                let subset = |omitted: usize| {
                    (0..units.len()).filter(|at| omitted >> at & 1 == 0).flat_map(|at| units[at].clone()).collect()
                };
                (0..count).map(subset).collect()
            }
            _ => vec![
                row_fields(item)
                    .into_iter()
                    .map(|expr| self.group_item(expr, names, outputs))
                    .collect::<Result<_>>()?,
            ],
        })
    }

    fn group_item(&mut self, item: &ast::Expr, names: &[String], outputs: &[Expr]) -> Result<Expr> {
        let expr =
            if self.is_input_column(item)? { self.expr(item)? } else { self.output_or_expr(item, names, outputs)? };
        let items: Ids = self.level().unnesting.iter().flat_map(|it| &it.arrays).map(|(item, _)| item.id).collect();
        if reads_any(&expr, &items) {
            return Err(
                Error::unsupported("grouping by a function that yields rows").hint("Call the function in FROM.")
            );
        }
        let message = "aggregate, window and set-returning functions are not allowed in GROUP BY";
        Condition::GROUPING.unless(!self.reads_result(&expr, self.levels.len() - 1), message)?;
        Ok(expr)
    }

    /// Whether the expression depends on an aggregate, a window function or a set-returning function of that query
    /// level.
    pub(super) fn reads_result(&self, expr: &Expr, level: usize) -> bool {
        let level = &self.levels[level];
        let aggregates = level.aggregates.iter().map(|it| it.0).chain(level.groupings.iter().map(|it| it.0));
        let later = level.windows.iter().map(|window| window.var).chain(level.series.iter().map(|it| it.0));
        let items = level.unnesting.iter().flat_map(|it| &it.arrays).map(|it| it.0);
        let mut results: Ids = aggregates.chain(later).chain(items).map(|var| var.id).collect();
        for attachment in &level.attachments {
            if !attachment.free().is_disjoint(&results) {
                results.extend(attachment.ids());
            }
        }
        reads_any(expr, &results)
    }

    /// Aggregates `rel`. What is evaluated afterwards (`exprs`, and the level's windows and subqueries) is
    /// rewritten to read the groups' columns.
    pub(super) fn group(&mut self, mut rel: Rel, mut sets: Sets, exprs: Vec<&mut Expr>) -> Result<Rel> {
        let context = self.context;
        let mut group = Group { context, input: rel.ids(), columns: Vec::new(), printed: Vec::new() };
        for expr in sets.iter().flatten() {
            group.var_of(expr);
        }
        let written = group.columns.len();

        let level = self.level();
        let windows = level.windows.iter_mut().flat_map(|window| op_exprs_mut(&mut window.op));
        let series = level.series.iter_mut().flat_map(|(_, op)| op_exprs_mut(op));
        let arrays = level.unnesting.iter_mut().flat_map(|it| &mut it.arrays).map(|(_, array)| array);
        let mut needed = Ids::new();
        for expr in exprs.into_iter().chain(windows).chain(series).chain(arrays) {
            group.rewrite(expr);
            needed.extend(expr.columns());
        }
        let mut later = level.attachments.clone();
        for attachment in later.iter_mut().rev() {
            if !attachment.ids().is_disjoint(&needed) {
                for expr in attachment.all_exprs_mut() {
                    group.rewrite(expr);
                }
                needed.extend(attachment.free());
            }
        }

        // A column that is functionally dependent on the group, as on a primary key, may be used as if it were grouped.
        if let Some(ungrouped) = group.columns.get(written..).filter(|columns| !columns.is_empty()) {
            let always = sets[0].iter().filter(|expr| sets.iter().all(|set| set.contains(expr)));
            let determined = rel.dependencies(context).closure(always.filter_map(Expr::as_column).collect());
            for (_, column) in ungrouped {
                let id = column.as_column().expect("only columns are added");
                if !determined.contains(&id) || sets.iter().any(Vec::is_empty) {
                    return Err(Condition::GROUPING.error(format!(
                        "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                        level.scope.name_of(id)
                    )));
                }
                for set in sets.iter_mut() {
                    set.push(column.clone());
                }
            }
        }

        let (mut calls, groupings) = (std::mem::take(&mut level.aggregates), std::mem::take(&mut level.groupings));
        calls.extend(context.spell_group(&group.columns));
        super::aggregate::keep_in_step(context, calls.iter_mut().map(|(_, call)| call))?;
        let in_group = |arg: &Expr| group.columns[..written].iter().any(|(_, expr)| expr == arg);
        let message = "arguments to GROUPING must be grouping expressions of the associated query level";
        Condition::GROUPING.unless(groupings.iter().flat_map(|(_, args)| args).all(in_group), message)?;
        let arguments: Vec<Expr> = calls.iter().flat_map(|(_, call)| readers_of_call(call)).collect();
        self.attach(&mut rel, sets.iter().flatten().chain(&arguments))?;
        self.level().attachments = later;

        let mask = |args: &[Expr], set: &[Expr]| {
            integer(args.iter().fold(0, |mask, arg| mask << 1 | i32::from(!set.contains(arg))))
        };
        if let [set] = &sets[..] {
            let masks = groupings.iter().map(|(var, args)| (*var, mask(args, set))).collect();
            return Ok(rel.aggregate(group.columns, calls).map(masks));
        }
        // Every branch defines the union's variables, by its aggregate or else as constants.
        let branch = |set: &Vec<Expr>| {
            let (kept, omitted): (Vec<_>, Vec<_>) =
                group.columns.iter().cloned().partition(|(_, expr)| set.contains(expr));
            let nulls = omitted.into_iter().map(|(var, _)| (var, null(var.ty)));
            let masks = groupings.iter().map(|(var, args)| (*var, mask(args, set)));
            context.budget.spend(calls.iter().flat_map(|(_, call)| call.exprs()).map(crate::rel::exprs::size).sum())?;
            Ok(context.copy(&rel)?.aggregate(kept, calls.clone()).map(nulls.chain(masks).collect()))
        };
        let inputs = sets.iter().map(branch).collect::<Result<_>>()?;
        let defines = group
            .columns
            .iter()
            .map(|it| it.0)
            .chain(calls.iter().map(|it| it.0))
            .chain(groupings.iter().map(|it| it.0));
        Ok(Rel { op: freshet_plan::Op::Union, inputs, defines: defines.collect() })
    }
}

/// The lists of a `ROLLUP`, a `CUBE` or `GROUPING SETS`.
fn lists_of(item: &ast::Expr) -> Option<&[Vec<ast::Expr>]> {
    match item {
        ast::Expr::GroupingSets(lists) | ast::Expr::Rollup(lists) | ast::Expr::Cube(lists) => Some(lists),
        _ => None,
    }
}

/// All keys that an item of `GROUP BY` names.
fn keys_of(item: &ast::Expr) -> Vec<ast::Expr> {
    let of_list = |list: &Vec<ast::Expr>| nested_sets(list).map_or_else(|| list.clone(), |sets| keys_of(&sets));
    match lists_of(item) {
        Some(lists) => lists.iter().flat_map(of_list).collect(),
        None => row_fields(item).into_iter().cloned().collect(),
    }
}

/// Recognizes a `ROLLUP` or `CUBE` inside `GROUPING SETS`, which the parser takes for a function call.
fn nested_sets(list: &[ast::Expr]) -> Option<ast::Expr> {
    let [ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(args), .. })] = list else {
        return None;
    };
    let units = positional(&args.args).ok()?.into_iter().map(|unit| row_fields(unit).into_iter().cloned().collect());
    match builtin_name(name).as_str() {
        "rollup" => Some(ast::Expr::Rollup(units.collect())),
        "cube" => Some(ast::Expr::Cube(units.collect())),
        _ => None,
    }
}

fn check_count(sets: usize) -> Result<usize> {
    if sets > GROUPING_SETS_MAX { Err(too_complex("has too many grouping sets")) } else { Ok(sets) }
}

/// The expressions of all grouping sets.
struct Group<'a> {
    context: &'a Context<'a>,
    /// The columns that aggregation hides.
    input: Ids,
    columns: Vec<(Var, Expr)>,
    /// Each column that is a `char(n)` of several lengths, with the expression that prints it before it is grouped.
    printed: Vec<(Var, Expr)>,
}

impl Group<'_> {
    fn find(&self, expr: &Expr) -> Option<Var> {
        self.columns.iter().find(|(_, known)| known == expr).map(|(var, _)| *var)
    }

    fn var_of(&mut self, expr: &Expr) -> Var {
        freshet_limits::interruption_point();
        if let Some(var) = self.find(expr) {
            return var;
        }
        let var = self.context.var_from(expr.ty, [expr]);
        self.columns.push((var, expr.clone()));
        if let Some(spelled) = self.context.spelled(expr) {
            self.context.new_spelling(var.id, var.ty);
            self.printed.push((var, spelled));
        }
        var
    }

    /// Rewrites an expression to read the group's columns. An ungrouped input column is added to the group, and the
    /// caller decides whether that is allowed.
    fn rewrite(&mut self, expr: &mut Expr) {
        *expr = replace(expr, &mut |part| match part.as_column() {
            Some(id) if self.input.contains(&id) => match self.context.spelled_by(id) {
                Some(value) => self.context.spelling_of(self.var_of(&value.expr()).id),
                None => Some(self.var_of(part)),
            }
            .map(Var::expr),
            _ => {
                let printed = || self.printed.iter().find(|(_, known)| known == part);
                let grouped = self.find(part).map(Var::expr);
                let grouped = grouped.or_else(|| printed().map(|(var, _)| self.context.printed(var.expr())));
                grouped.filter(|_| !part.columns().is_empty())
            }
        });
    }
}
