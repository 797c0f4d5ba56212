//! `ALTER COLUMN .. TYPE`, `SET NOT NULL` and `DROP NOT NULL`.

use freshet_plan::{Column, Declared, Relation, Table, Type};
use freshet_protocol::TableId;
use sqlparser::ast;

use super::Definer;
use super::rewrite::Rewrite;
use super::table::{column_type, position};
use crate::bind::{declared, default_formula, row_formula};
use crate::error::refuse;
use crate::syntax::{identifier, parse_expression, serial_type};
use crate::{Condition, Result};

impl Definer<'_> {
    /// Tells whether that changed anything.
    pub(super) fn set_type(
        &mut self,
        column: &str,
        (written, using): (&ast::DataType, Option<&ast::Expr>),
        rewrite: &mut Rewrite,
    ) -> Result<bool> {
        let id = rewrite.id;
        self.check_not_errors_table(id)?;
        refuse(serial_type(written).is_some(), "changing a column's type to serial")?;
        let table = &self.catalog.tables[&id];
        let (at, ty, new) = (position(&table.columns, column)?, column_type(written)?, declared(written));
        let old = table.declared.get(&at).copied();
        let is_column = |expr: &ast::Expr| matches!(expr, ast::Expr::Identifier(name) if identifier(name) == column);
        let only_casts = |using: &ast::Expr| match using {
            ast::Expr::Cast { expr, data_type, .. } => is_column(expr) && data_type == written,
            other => is_column(other),
        };
        let keeps_values = ty == table.columns[at].ty && using.is_none_or(only_casts);
        if keeps_values && old == new {
            return Ok(false);
        }
        let is_read = |table: &Table| table.expiry.as_ref().is_some_and(|it| it.time.columns().contains(&at));
        refuse(is_read(table), "changing the type of a column by which rows expire")?;
        refuse(table.version_column == Some(at), "changing the type of a version column")?;
        let is_special = |it| matches!(it, Some(Declared::Char(None) | Declared::Enum(_)));
        refuse(is_special(old) || is_special(new), "changing a type from or to an enum, or a bpchar without a length")?;
        if table.constraints.identities.contains_key(&at) {
            super::identity::greatest(ty)?;
        }
        if keeps_values && room(ty, old).zip(room(ty, new)).is_some_and(|(old, new)| old <= new) {
            return self.redefine(id, |this| this.retype(id, at, ty, new)).map(|()| true);
        }
        let is_first = at < rewrite.before.columns.len() && !rewrite.converted.contains_key(&at);
        refuse(!is_first, "changing the type of a column that the same statement has added or changed")?;
        let is_read = table.constraints.generated.values().any(|formula| formula.reads(at));
        refuse(is_read, "changing the type of a column that a generated column reads")?;

        // The new value is bound as that of a further column, so that the names mean the old ones.
        let mut wider = rewrite.before.clone();
        let last = wider.columns.len();
        wider.columns.push(Column { name: String::new(), ty });
        wider.declared.extend(new.map(|declared| (last, declared)));
        let present = self.catalog.tables.insert(id, wider).expect("it has a name");
        let itself = ast::Expr::Identifier(ast::Ident::with_quote('"', column));
        let converted = row_formula(self.catalog, id, Some(last), using.unwrap_or(&itself));
        self.catalog.tables.insert(id, present);
        let converted = converted.map_err(|error| match using {
            None => error.hint(format!("Say how to convert the values, as in USING {itself}::{written}.")),
            Some(_) => error,
        });
        rewrite.converted.insert(at, converted?.expr);
        (rewrite.writes, rewrite.replaces) = (true, true);
        self.retype(id, at, ty, new).map(|()| true)
    }

    /// Gives a column a type, and binds the formulas again that depend on it.
    fn retype(&mut self, id: TableId, at: usize, ty: Type, declared: Option<Declared>) -> Result<()> {
        let table = self.altered(id);
        table.columns[at].ty = ty;
        table.declared.remove(&at);
        table.declared.extend(declared.map(|declared| (at, declared)));
        let mut constraints = table.constraints.clone();
        if let Some(default) = constraints.defaults.get_mut(&at) {
            *default = default_formula(self.catalog, id, at, &parse_expression(&default.sql)?)?;
        }
        for (column, formula) in
            constraints.generated.iter_mut().filter(|(it, formula)| **it == at || formula.reads(at))
        {
            *formula = row_formula(self.catalog, id, Some(*column), &parse_expression(&formula.sql)?)?;
        }
        for check in constraints.checks.values_mut().filter(|check| check.reads(at)) {
            *check = row_formula(self.catalog, id, None, &parse_expression(&check.sql)?)?;
        }
        *self.constraints(id) = constraints;
        Ok(())
    }

    /// Tells whether that changed anything.
    pub(super) fn set_required(&mut self, id: TableId, column: &str, is_required: bool) -> Result<bool> {
        self.check_not_errors_table(id)?;
        let table = &self.catalog.tables[&id];
        let at = position(&table.columns, column)?;
        if table.required.contains(&at) == is_required {
            return Ok(false);
        }
        if is_required {
            let required = &mut self.altered(id).required;
            required.insert(required.partition_point(|it| *it < at), at);
            return Ok(true);
        }
        let is_needed = table.key.iter().flatten().any(|it| *it == at)
            || table.constraints.identities.contains_key(&at)
            || table.version_column == Some(at);
        let message = format_args!("column \"{column}\" is in a primary key, or is an identity or a version column");
        Condition::INVALID_TABLE_DEFINITION.unless(!is_needed, message)?;
        // A plan may rely on the column's having no NULL.
        self.redefine(id, |this| {
            this.altered(id).required.retain(|it| *it != at);
            Ok(())
        })?;
        Ok(true)
    }

    /// Changes what is declared of a table, but none of its rows. The views that would be planned otherwise are built again.
    pub(super) fn redefine(&mut self, id: TableId, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let key = |this: &Self, view| Some(this.bind_again(view, true).ok()?.optimized?.key);
        let readers = self.all_readers([Relation::Table(id)]);
        let meanings = Vec::from_iter(readers.iter().map(|reader| (self.meaning(*reader), key(self, *reader))));
        change(self)?;
        self.catalog.redefined.insert(Relation::Table(id), self.catalog.version);
        for (reader, before) in readers.into_iter().zip(meanings) {
            let view = &self.catalog.views[&reader];
            let has_inputs = view.named_reads().iter().all(|read| self.catalog.defined_in(*read).is_some());
            if has_inputs && before.1.is_some() && (self.meaning(reader), key(self, reader)) == before {
                // It keeps its state, and only passes the declarations on.
                let declared = self.bind_again(reader, true)?.declared;
                self.catalog.views.get_mut(&reader).expect("it was just bound").definition.declared = declared;
                self.catalog.redefined.insert(Relation::View(reader), self.catalog.version);
            } else {
                self.make_again(reader)?;
            }
        }
        Ok(())
    }
}

/// How long a text may be in a column that stores it as it is given.
fn room(ty: Type, declared: Option<Declared>) -> Option<u32> {
    match declared {
        _ if ty != Type::Text => None,
        None | Some(Declared::Varchar(None)) => Some(u32::MAX),
        Some(Declared::Varchar(length)) => length,
        Some(_) => None,
    }
}
