//! Binds the expressions in a table's definition: defaults, generated columns and checks.

use freshet_plan::{Catalog, Expr, Formula, Relation, Type};
use freshet_protocol::TableId;
use freshet_scalar as scalar;
use sqlparser::ast;

use super::scope::Scope;
use super::write::assign;
use super::{Binder, Parameters};
use crate::error::refuse;
use crate::rel::{Context, Var};
use crate::{Error, Result};

/// Binds the default of a table's column.
pub fn default_formula(catalog: &Catalog, id: TableId, column: usize, written: &ast::Expr) -> Result<Formula> {
    let (context, table) = (Context::new(catalog), &catalog.tables[&id]);
    let [now, random_uuid] = [Type::TimestampTz, Type::Uuid].map(|ty| context.var(ty));
    assert_eq!((now.id, random_uuid.id), (Formula::NOW, Formula::RANDOM_UUID));
    bind(&context, Scope::default(), written, |binder| {
        (binder.level().now, binder.random_uuid) = (Some(now), Some(random_uuid));
        assign(binder.expr_near(written, table.columns[column].ty)?, table, column)
    })
}

/// Binds an expression over a table's row: that of a generated `column`, or without one that of a check.
pub fn row_formula(catalog: &Catalog, id: TableId, column: Option<usize>, written: &ast::Expr) -> Result<Formula> {
    let (context, table) = (Context::new(catalog), &catalog.tables[&id]);
    // These are the context's first variables, so each one's number is its column's position.
    let vars: Vec<Var> = table.columns.iter().map(|column| context.var(column.ty)).collect();
    context.declare(Relation::Table(id), &vars);
    let names = table.columns.iter().map(|column| column.name.clone());
    let scope = Scope::new(Some(catalog.split_name(&table.name).1), names, &vars).without_dropped();
    bind(&context, scope, written, |binder| match column {
        Some(column) => assign(binder.expr_near(written, table.columns[column].ty)?, table, column),
        None => binder.condition(written),
    })
}

fn bind(
    context: &Context,
    scope: Scope,
    written: &ast::Expr,
    bind: impl FnOnce(&mut Binder) -> Result<Expr>,
) -> Result<Formula> {
    let find = |name: &str| context.catalog.find(name);
    Binder { is_formula: true, ..Binder::new(context, &find, Parameters::Given(&[])) }.within(scope, |binder| {
        let expr = scalar::fold(bind(binder)?);
        if !binder.level().attachments.is_empty() {
            return Err(Error::unsupported("a subquery, or the time outside a DEFAULT, in a table's definition")
                .hint("A check or a generated column may read only its own row."));
        }
        refuse(expr.ty == Type::NamedOid, "the name of an object in a table's definition")?;
        scalar::check_constants(&expr)?;
        Ok(Formula { sql: written.to_string(), expr })
    })
}
