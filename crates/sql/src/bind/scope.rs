//! The columns that a `FROM` clause makes visible, and how a name finds one.

use freshet_plan::{Expr, LATE_SUFFIX, SortKey, cut_name, may_be_cut};
use sqlparser::ast;

use super::{Binder, Query};
use crate::rel::exprs::{if_else, is_null, null};
use crate::rel::{Rel, Var};
use crate::syntax::{identifier, whole_identifier};
use crate::{Condition, Error, Result};

#[derive(Clone, Default)]
pub struct Scope {
    pub columns: Vec<Named>,
    /// The `ORDER BY` of a subquery that stands alone in `FROM`. SQL does not promise that the outer query keeps it,
    /// but people rely on that.
    pub order: Vec<SortKey>,
    /// The ordinality of the rows that functions in `FROM` yield. An aggregate without an `ORDER BY` takes the rows in
    /// this order.
    pub positions: Vec<SortKey>,
    /// The functions in `FROM` that yield one column. The function's name or alias then also stands for that column.
    pub scalars: Vec<(String, Var)>,
    /// The system relations in `FROM`, each with the value of its hidden column `tableoid`.
    pub table_oids: Vec<(String, u32)>,
}

#[derive(Clone)]
pub struct Named {
    pub table: Option<String>,
    pub name: String,
    pub var: Var,
    /// `USING` has merged the column with the other side's, so it can be found only with its table's name.
    pub merged: bool,
    /// If an outer join may have padded the column's table with NULLs, a column that is NULL exactly in those rows.
    pub row_marker: Option<Var>,
}

impl Scope {
    pub fn new(table: Option<&str>, names: impl IntoIterator<Item = String>, vars: &[Var]) -> Self {
        let named = |(name, var): (String, &Var)| Named {
            table: table.map(str::to_owned),
            name,
            var: *var,
            merged: false,
            row_marker: None,
        };
        Self { columns: names.into_iter().zip(vars).map(named).collect(), ..Self::default() }
    }

    /// A dropped column has no name, and its values must stay out of reach, also of `table.*` and of the whole row.
    pub fn without_dropped(mut self) -> Self {
        self.columns.retain(|column| !column.name.is_empty());
        self
    }

    /// What `*` or `table.*` stands for.
    pub fn all(&self, table: Option<&str>) -> impl Iterator<Item = &Named> {
        self.columns.iter().filter(move |column| match table {
            Some(table) => column.table.as_deref() == Some(table),
            None => !column.merged,
        })
    }

    pub fn find(&self, table: Option<&str>, name: &str) -> Result<Option<Var>> {
        let mut found = self.all(table).filter(|column| column.name == name);
        match (found.next(), found.next()) {
            (Some(_), Some(_)) => Err(Condition::AMBIGUOUS_COLUMN
                .error(format!("column reference \"{name}\" is ambiguous"))
                .hint("Put its table's name before it, or rename one of the columns.")),
            (found, _) => Ok(found.map(|column| column.var)),
        }
    }

    /// The hidden column `tableoid`. Like the others, it is NULL where an outer join found no row.
    fn table_oid(&self, table: Option<&str>) -> Option<Expr> {
        let (table, oid) = self.table_oids.iter().find(|(name, _)| table.is_none_or(|table| table == name))?;
        let is_missing = is_null(self.all(Some(table)).next()?.var.expr());
        Some(if_else(is_missing, null(freshet_plan::Type::Oid), super::system::oid_literal(*oid)))
    }

    /// The order in which an aggregate or a window takes the rows, unless it has one of its own.
    pub fn row_order(&self) -> Vec<SortKey> {
        if self.order.is_empty() { self.positions.clone() } else { self.order.clone() }
    }

    pub fn has(&self, id: usize) -> bool {
        self.columns.iter().any(|column| column.var.id == id)
    }

    pub fn name_of(&self, id: usize) -> &str {
        self.columns.iter().find(|column| column.var.id == id).map_or("?column?", |column| &column.name)
    }

    /// The columns of both sides of a join.
    pub fn beside(mut self, right: Scope) -> Result<Scope> {
        let mut tables: Vec<&str> = right.columns.iter().filter_map(|column| column.table.as_deref()).collect();
        tables.dedup();
        if let Some(table) = tables.into_iter().find(|table| self.all(Some(table)).next().is_some()) {
            return Err(Condition::DUPLICATE_ALIAS
                .error(format!("table name \"{table}\" specified more than once"))
                .hint("Give one of them an alias."));
        }
        self.order = if self.columns.is_empty() { right.order } else { Vec::new() };
        self.columns.extend(right.columns);
        self.positions.extend(right.positions);
        self.scalars.extend(right.scalars);
        self.table_oids.extend(right.table_oids);
        Ok(self)
    }

    /// As a query's result.
    pub fn into_query(self, rel: Rel) -> Query {
        let (names, outputs) = self.all(None).map(|column| (column.name.clone(), column.var.expr())).unzip();
        Query { rel, names, outputs, order: Vec::new() }
    }
}

impl Binder<'_> {
    /// The table in a `FROM` clause that this name means. Two relations may share their first 63 bytes, so the whole
    /// name comes first.
    fn table_meant<'a>(&'a self, written: &'a str) -> &'a str {
        let columns = || self.levels.iter().rev().flat_map(|level| &level.scope.columns);
        let tables = || columns().filter_map(|column| column.table.as_deref());
        if !may_be_cut(cut_name(written)) || tables().any(|table| table == written) {
            return written;
        }
        tables().find(|table| cut_name(table) == cut_name(written)).unwrap_or(written)
    }

    /// As [`Self::table_meant`], but refuses a name of which it is unclear whether it is whole or cut.
    fn qualifier<'a>(&'a self, written: &'a str) -> Result<&'a str> {
        let meant = self.table_meant(written);
        if !may_be_cut(cut_name(written)) {
            return Ok(meant);
        }
        // A table's late rows and bad records are other relations, even if its name is all that is left of theirs.
        let is_cut_from = |cut: &str, whole: &str| {
            cut == cut_name(whole)
                && !cut.ends_with(LATE_SUFFIX)
                && !["", LATE_SUFFIX, "_errors"].contains(&&whole[cut.len()..])
        };
        let is_rival = |other: &str| match meant == written {
            true => is_cut_from(other, written) || is_cut_from(written, other),
            false => other != meant && cut_name(other) == cut_name(written),
        };
        for level in self.levels.iter().rev() {
            let mut tables = level.scope.columns.iter().filter_map(|column| column.table.as_deref());
            let is_last = level.scope.all(Some(meant)).next().is_some();
            if !(is_last && meant == written) && tables.any(is_rival) {
                return Err(Condition::AMBIGUOUS_ALIAS
                    .error(format!("table reference \"{written}\" is ambiguous"))
                    .hint("Give the tables aliases that differ within their first 63 bytes."));
            }
            if is_last {
                break;
            }
        }
        Ok(meant)
    }

    /// Resolves a column's name. The innermost query that has the column, or its table, decides.
    pub(super) fn column(&self, table: Option<&str>, name: &str) -> Result<Expr> {
        let table = table.map(|table| self.qualifier(table)).transpose()?;
        let scopes = || self.levels.iter().rev().map(|level| &level.scope);
        for (distance, scope) in scopes().enumerate() {
            match (scope.find(table, name)?, table) {
                (Some(var), None) if distance > 0 => {
                    self.outer_names.borrow_mut().push((name.to_owned(), distance));
                    return Ok(var.expr());
                }
                (Some(var), _) => return Ok(var.expr()),
                (None, _) if let Some(oid) = scope.table_oid(table).filter(|_| name == "tableoid") => return Ok(oid),
                (None, None) if let Some((_, var)) = scope.scalars.iter().find(|(function, _)| function == name) => {
                    return Ok(var.expr());
                }
                (None, Some(table)) if scope.all(Some(table)).next().is_some() => {
                    return Err(no_such_column(&format!("{table}.{name}"), scope.all(Some(table))));
                }
                _ => {}
            }
        }
        let argument = self.argument(table, name).ok_or_else(|| match table {
            Some(table) => no_such_table(table),
            None => no_such_column(name, scopes().flat_map(|scope| scope.all(None))),
        })?;
        // A function's parameters are like the columns of a query around its body.
        self.outer_names.borrow_mut().extend(table.is_none().then(|| (name.to_owned(), self.levels.len())));
        Ok(argument)
    }

    /// The table that a bare name refers to, unless a column has that name.
    pub(super) fn table_named(&self, written: &ast::Expr) -> Option<String> {
        let ast::Expr::Identifier(name) = written else { return None };
        let (table, name) = (whole_identifier(name), identifier(name));
        let columns = || self.levels.iter().flat_map(|level| &level.scope.columns);
        let meant = self.table_meant(&table);
        let is_table = columns().any(|column| column.table.as_deref() == Some(meant));
        let is_row = is_table && columns().all(|column| column.name != name) && self.column(None, &name).is_err();
        self.other_names.borrow_mut().extend((is_row && self.is_policy).then_some(name));
        is_row.then_some(table)
    }

    /// The [`Named::row_marker`] of a table.
    pub(super) fn row_marker(&self, table: &str) -> Option<Expr> {
        let table = self.table_meant(table);
        let column = self.levels.iter().rev().find_map(|level| level.scope.all(Some(table)).next())?;
        column.row_marker.map(|marker| marker.expr())
    }

    pub(super) fn wildcard(&self, table: Option<&str>) -> Result<Vec<(String, Expr)>> {
        let table = table.map(|table| self.qualifier(table)).transpose()?;
        let reach = if table.is_some() { self.levels.len() } else { 1 };
        let scopes = self.levels.iter().rev().take(reach).map(|level| &level.scope);
        let columns = |scope: &Scope| scope.all(table).map(|it| (it.name.clone(), it.var.expr())).collect::<Vec<_>>();
        scopes.map(columns).find(|columns| !columns.is_empty()).ok_or_else(|| match table {
            Some(table) => no_such_table(table),
            None => Condition::SYNTAX.error("SELECT * with no tables specified is not valid"),
        })
    }
}

fn no_such_table(table: &str) -> Error {
    Condition::UNDEFINED_TABLE.error(format!("missing FROM-clause entry for table \"{table}\""))
}

fn no_such_column<'a>(name: &str, others: impl Iterator<Item = &'a Named>) -> Error {
    const LISTED_MAX: usize = 20;
    let error = Condition::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"));
    let others: Vec<&str> =
        others.map(|column| column.name.as_str()).filter(|name| !name.is_empty()).take(LISTED_MAX).collect();
    if others.is_empty() { error } else { error.hint(format!("The columns here include {}.", others.join(", "))) }
}
