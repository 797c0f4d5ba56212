//! `INSERT`, `UPDATE` and `DELETE`, each as the query for the batch that it ingests.

use freshet_plan::{Expr, Relation, Table};
use freshet_protocol::TableId;
use freshet_scalar as scalar;
use sqlparser::ast::{self, AssignmentTarget, FromTable, SetExpr, TableFactor, TableObject, UpdateTableFromKind};

use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::Rel;
use crate::rel::exprs::null;
use crate::syntax::{identifier, name_parts, relation_name};
use crate::{Condition, Error, Result};

/// A table, and rows of all its columns.
pub type Batch = (TableId, Rel, Vec<Expr>);

impl<'a> Binder<'a> {
    pub fn insert(&mut self, insert: &ast::Insert) -> Result<Batch> {
        refuse(insert.returning.is_some(), "RETURNING")?;
        if insert.on.is_some() {
            return Err(Error::unsupported("ON CONFLICT").hint("A plain INSERT replaces the row of the same key."));
        }
        let (TableObject::TableName(name), Some(source)) = (&insert.table, &insert.source) else {
            return Err(Error::unsupported("INSERT without rows"));
        };
        let (id, table) = self.target(name)?;
        let mut targets = positions(table, insert.columns.iter())?;
        if targets.is_empty() {
            targets.extend(0..table.columns.len());
        }
        let check = |width: usize| {
            let fits = width == targets.len() || insert.columns.is_empty() && width < targets.len();
            Condition::SYNTAX.unless(fits, format_args!("INSERT has {width} expressions for {} columns", targets.len()))
        };
        let Query { rel, outputs, .. } = match &*source.body {
            SetExpr::Values(values)
                if source.with.is_none() && source.limit_clause.is_none() && source.fetch.is_none() =>
            {
                let rows = values.rows.iter().map(|row| {
                    check(row.len())?;
                    self.values_row(row, |binder, at, value| binder.stored(value, table, targets[at]))
                });
                rows.collect::<Result<_>>().and_then(|rows| self.values(rows))?
            }
            _ => self.query(source)?,
        };
        check(outputs.len())?;
        let mut row: Vec<Expr> = table.columns.iter().map(|column| null(column.ty)).collect();
        for (output, at) in outputs.into_iter().zip(targets) {
            row[at] = assign(output, table, at)?;
        }
        Ok((id, rel, row))
    }

    pub fn update(&mut self, update: &ast::Update) -> Result<Batch> {
        refuse(update.returning.is_some() || update.limit.is_some(), "RETURNING or LIMIT")?;
        let others = match &update.from {
            Some(UpdateTableFromKind::BeforeSet(others) | UpdateTableFromKind::AfterSet(others)) => &others[..],
            None => &[],
        };
        self.existing_rows(&update.table, others, update.selection.as_ref(), &update.assignments)
    }

    pub fn delete(&mut self, delete: &ast::Delete) -> Result<Batch> {
        refuse(delete.returning.is_some() || delete.limit.is_some(), "RETURNING or LIMIT")?;
        let (FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables)) = &delete.from;
        let [table] = &tables[..] else { return Err(Error::unsupported("deleting from several tables")) };
        self.existing_rows(table, delete.using.as_deref().unwrap_or_default(), delete.selection.as_ref(), &[])
    }

    /// The rows of a keyed table that meet a condition, with the assignments made.
    fn existing_rows(
        &mut self,
        target: &ast::TableWithJoins,
        others: &[ast::TableWithJoins],
        condition: Option<&ast::Expr>,
        assignments: &[ast::Assignment],
    ) -> Result<Batch> {
        let (TableFactor::Table { name, args: None, .. }, []) = (&target.relation, &target.joins[..]) else {
            return Err(Error::unsupported("changing anything but a table"));
        };
        let (id, table) = self.target(name)?;
        let Some(key) = &table.key else {
            return Err(Error::unsupported(format_args!("changing rows of the append-only table \"{}\"", table.name))
                .hint("Only a table with a primary key has rows that can be updated or deleted."));
        };
        let (rel, scope) = self.tables(&[std::slice::from_ref(target), others].concat())?;
        let mut row: Vec<Expr> = scope.columns[..table.columns.len()].iter().map(|column| column.var.expr()).collect();
        self.within(scope, |binder| {
            let mut rel = binder.filter(rel, condition)?;
            if !others.is_empty() {
                // A row that joins with several is changed once.
                let partition = key.iter().map(|at| row[*at].clone()).collect();
                let first = freshet_plan::TopN::first(partition, Vec::new());
                rel = rel.then(freshet_plan::Op::TopN(first), Vec::new());
            }
            for ast::Assignment { target, value } in assignments {
                let AssignmentTarget::ColumnName(name) = target else {
                    return Err(Error::unsupported("assigning a row"));
                };
                let at = positions(table, [name].into_iter())?[0];
                if key.contains(&at) {
                    return Err(
                        Error::unsupported("updating a primary key").hint("INSERT the new row and DELETE the old one.")
                    );
                }
                row[at] = binder.stored(value, table, at)?;
            }
            binder.attach(&mut rel, &row)?;
            Ok((id, rel, row))
        })
    }

    fn target(&self, name: &ast::ObjectName) -> Result<(TableId, &'a Table)> {
        let name = relation_name(name)?;
        match (self.find)(&name) {
            Some(Relation::Table(id)) => Ok((id, &self.context.catalog.tables[&id])),
            Some(Relation::View(_)) => {
                Err(Condition::WRONG_OBJECT_TYPE.error(format!("cannot change view \"{name}\"")))
            }
            None => Err(Condition::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist"))),
        }
    }

    /// A value for a table's column. Every column's default is NULL.
    fn stored(&mut self, value: &ast::Expr, table: &Table, at: usize) -> Result<Expr> {
        match value {
            ast::Expr::Identifier(word) if word.quote_style.is_none() && identifier(word) == "default" => {
                Ok(null(table.columns[at].ty))
            }
            _ => assign(self.expr_near(value, table.columns[at].ty)?, table, at),
        }
    }
}

fn assign(value: Expr, table: &Table, at: usize) -> Result<Expr> {
    let column = &table.columns[at];
    let assigned = scalar::assign(value, column.ty).map_err(Error::from);
    assigned.map_err(|error| Error { message: format!("column \"{}\": {}", column.name, error.message), ..error })
}

fn positions<'a>(table: &Table, names: impl Iterator<Item = &'a ast::ObjectName>) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for name in names.map(|name| name_parts(name).join(".")) {
        let Some(at) = table.columns.iter().position(|column| column.name == name) else {
            return Err(Condition::UNDEFINED_COLUMN
                .error(format!("column \"{name}\" of relation \"{}\" does not exist", table.name)));
        };
        Condition::DUPLICATE_COLUMN
            .unless(!positions.contains(&at), format_args!("column \"{name}\" specified more than once"))?;
        positions.push(at);
    }
    Ok(positions)
}
