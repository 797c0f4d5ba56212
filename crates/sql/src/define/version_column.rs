//! The option `version_column`, with which an older row never replaces a newer one of its key.

use freshet_plan::{Expr, ExprKind, Function, Table, Type, Value};
use freshet_scalar as scalar;
use sqlparser::ast;

use super::table::position;
use crate::bind::literal;
use crate::error::refuse;
use crate::{Condition, Error, Result};

const INVALID: Condition = Condition::INVALID_TABLE_DEFINITION;

pub(super) fn set(table: &mut Table, name: &ast::Expr) -> Result<()> {
    let Value::Text(name) = scalar::constant(&scalar::coerce(literal(name)?, Type::Text)?)? else {
        return Err(Condition::INVALID_PARAMETER.error("version_column must be the name of a column"));
    };
    let at = position(&table.columns, &name)?;
    let key = table.key.as_ref().ok_or_else(|| INVALID.error("the option version_column needs a primary key"))?;
    INVALID.unless(!key.contains(&at), "the version column can't be in the primary key")?;
    let is_ordered = matches!(
        table.columns[at].ty,
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Date | Type::Timestamp | Type::TimestampTz
    );
    INVALID.unless(is_ordered, "the version column must be an integer, a date or a timestamp")?;
    if let Err(place) = table.required.binary_search(&at) {
        table.required.insert(place, at);
    }
    (table.version_column, table.replaces_rows) = (Some(at), true);
    Ok(())
}

/// Fails if the table's other options do not go with its version column.
pub(super) fn check(table: &Table) -> Result<()> {
    let Some(at) = table.version_column else { return Ok(()) };
    INVALID.unless(table.replaces_rows, "a table with a version_column can't have on_conflict = 'error'")?;
    refuse(table.is_generated(at), "a generated version column")?;
    // Otherwise a row that arrives expired would hold off an older one only if both came in one step of an epoch.
    if table.expiry.as_ref().is_some_and(|expiry| !rises_with(&expiry.time, at)) {
        let name = &table.columns[at].name;
        return Err(Error::unsupported("this ttl_expiration_expression beside a version_column")
            .hint(format!("Add days or less to the version, as in $${name} + INTERVAL '30 days'$$.")));
    }
    Ok(())
}

/// Whether the time never falls as the column rises, and reads no other.
fn rises_with(time: &Expr, column: usize) -> bool {
    let has_no_months = |span: &Expr| matches!(span.kind, ExprKind::Literal(Value::Interval { months: 0, .. }));
    match &time.kind {
        ExprKind::Literal(_) => true,
        ExprKind::Column(read) => *read == column,
        ExprKind::Call(function, args) => match (function, &args[..]) {
            (Function::OrNull, [inner]) => rises_with(inner, column),
            (Function::Cast, [inner]) => inner.ty != Type::Text && rises_with(inner, column),
            (Function::Add, [inner, span]) => has_no_months(span) && rises_with(inner, column),
            _ => false,
        },
    }
}
