//! The options of a table that go by time: `ttl_expiration_expression`, `history`, `watermark` and `idle`.

use freshet_plan::{Catalog, RowExpiry, Table, Type, Value, Watermark};
use freshet_scalar as scalar;
use sqlparser::ast::{self, SqlOption};

use super::table::duration;
use crate::bind::{expiry_time, literal};
use crate::rel::exprs::null;
use crate::syntax::identifier;
use crate::{Condition, Result};

/// Applies the option if it is one of these, and tells whether it was.
pub(super) fn set_option(catalog: &Catalog, table: &mut Table, option: &SqlOption) -> Result<bool> {
    let SqlOption::KeyValue { key, value } = option else { return Ok(false) };
    let (name, is_null) = (identifier(key), matches!(value, ast::Expr::Value(it) if it.value == ast::Value::Null));
    let needs =
        |what: &str| Condition::INVALID_TABLE_DEFINITION.error(format!("the option {name} needs a table with {what}"));
    match name.as_str() {
        "ttl_expiration_expression" | "history" if table.key.is_none() => {
            return Err(needs("a primary key").hint("A table of events can have a retention."));
        }
        "ttl_expiration_expression" => {
            table.expiry = match scalar::constant(&scalar::coerce(literal(value)?, Type::Text)?)? {
                Value::Text(sql) => Some(RowExpiry { time: expiry_time(catalog, table, &sql)?, sql: Some(sql) }),
                _ => table.expiry.as_ref().map(|_| RowExpiry { time: null(Type::TimestampTz), sql: None }),
            }
        }
        "history" => table.history = Some(duration(value)?),
        "watermark" | "idle" => {
            let lacks_one = || {
                needs("a watermark").hint("Write WATERMARK FOR column AS column - INTERVAL '1 minute' in CREATE TABLE.")
            };
            let watermark = table.watermark.as_mut().ok_or_else(lacks_one)?;
            match name.as_str() {
                "watermark" => watermark.delay = duration(value)?,
                _ if is_null => watermark.idle = watermark.idle.map(|_| Watermark::NO_LONGER_IDLE),
                _ => watermark.idle = Some(duration(value)?),
            }
        }
        _ => return Ok(false),
    }
    Ok(true)
}
