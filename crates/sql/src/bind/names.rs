//! The name that PostgreSQL gives a column without `AS`.

use freshet_scalar::oid::KNOWN_TYPES;
use sqlparser::ast::{AccessExpr, DataType, Expr, Query, TrimWhereField};

use super::literal::{data_type, item_type};
use crate::syntax::{builtin_name, identifier, name_parts};

/// The default name of an output column. `subqueries` has the column names of the scalar subqueries in the expression.
pub fn column_name(expr: &Expr, subqueries: &[(Query, String)]) -> String {
    own_name(expr, subqueries).unwrap_or_else(|| fallback(expr).to_owned())
}

/// The name that the expression has by itself, as a column or a function does. Such a name survives a cast.
fn own_name(expr: &Expr, subqueries: &[(Query, String)]) -> Option<String> {
    let own_name = |inner| own_name(inner, subqueries);
    let name = match expr {
        Expr::Identifier(name) => return Some(identifier(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(identifier),
        Expr::Function(function) => return name_parts(&function.name).pop(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } | Expr::Collate { expr: inner, .. } => {
            return own_name(inner);
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain
                .iter()
                .rev()
                .find_map(|access| if let AccessExpr::Dot(field) = access { Some(field) } else { None });
            return own_name(field.unwrap_or(root));
        }
        Expr::Array(_) => "array",
        Expr::Case { else_result, .. } => return own_name(else_result.as_ref()?),
        Expr::Subquery(query) => {
            return subqueries.iter().find(|(other, _)| *other == **query).map(|(_, name)| name.clone());
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Extract { .. } => "extract",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where, .. } => trim_function(trim_where.as_ref()),
        _ => return None,
    };
    Some(name.to_owned())
}

pub fn trim_function(side: Option<&TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

fn fallback(expr: &Expr) -> &'static str {
    match expr {
        Expr::Nested(inner) => fallback(inner),
        Expr::Cast { data_type, .. } => internal_name(data_type),
        Expr::TypedString(typed) => internal_name(&typed.data_type),
        Expr::Interval(_) => "interval",
        Expr::Case { .. } => "case",
        _ => "?column?",
    }
}

pub fn internal_name(written: &DataType) -> &'static str {
    match (written, data_type(written).ok()) {
        (DataType::Varchar(_) | DataType::CharacterVarying(_) | DataType::CharVarying(_), _) => "varchar",
        (DataType::Char(_) | DataType::Character(_), _) => "bpchar",
        (DataType::Regclass, _) => "regclass",
        (DataType::Custom(name, _), _)
            if let Some(known) = KNOWN_TYPES.iter().find(|known| known.name == builtin_name(name)) =>
        {
            known.name
        }
        _ if let Some(item) = item_type(written) => internal_name(item),
        (_, Some(ty)) => freshet_scalar::oid::known_type(ty).name,
        (_, None) => "numeric",
    }
}
