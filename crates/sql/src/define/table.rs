//! What `CREATE TABLE` means.

use std::time::Duration;

use freshet_plan::{Catalog, Column, Table, TimestampUnit, Type, Value, Watermark};
use freshet_protocol::TableId;
use freshet_scalar::{self as scalar};
use sqlparser::ast::{self, BinaryOperator, ColumnOption, SqlOption, TableConstraint};

use super::check_columns;
use super::source::is_source_option;
use crate::bind::{data_type, declared, enums, literal};
use crate::limits::{COLUMNS_MAX, too_complex};
use crate::syntax::{CreateTable, identifier, serial_type, whole_identifier};
use crate::{Condition, Error, Result};

const INVALID: Condition = Condition::INVALID_TABLE_DEFINITION;

pub fn table(catalog: &Catalog, create: &CreateTable) -> Result<Table> {
    if create.columns.len() > COLUMNS_MAX {
        return Err(too_complex("has too many columns"));
    }
    let (mut columns, mut required, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    for (at, column) in create.columns.iter().enumerate() {
        columns.push(Column { name: identifier(&column.name), ty: column_type(&column.data_type)? });
        // Its other options are bound once the table is in the catalog.
        required.extend(is_required(column).then_some(at));
        keys.extend(
            column.options.iter().filter(|it| matches!(it.option, ColumnOption::PrimaryKey(_))).map(|_| vec![at]),
        );
    }
    check_columns(&columns)?;
    for constraint in &create.constraints {
        if let TableConstraint::PrimaryKey(key) = constraint {
            keys.push(key_positions(&columns, &key.columns)?);
        }
    }
    INVALID.unless(keys.len() <= 1, "a table can have only one primary key")?;
    INVALID.unless(create.watermarks.len() <= 1, "a table can have only one watermark")?;
    let key = keys.pop();
    required.extend(key.iter().flatten());
    required.sort_unstable();
    required.dedup();

    let watermark = create.watermarks.first().map(|(column, expr)| watermark(&columns, column, expr)).transpose()?;
    let mut table = Table {
        name: create.name.clone(),
        columns,
        key,
        required,
        declared: (0..).zip(&create.columns).filter_map(|(at, it)| Some((at, declared(&it.data_type)?))).collect(),
        whole_names: (0..).zip(&create.columns).filter_map(|(at, it)| Some((at, whole_name(it)?))).collect(),
        watermark,
        retention: None,
        expiry: None,
        history: None,
        timestamp_unit: None,
        replaces_rows: false,
        version_column: None,
        constraints: Default::default(),
        alterations: Default::default(),
    };
    for option in create.options.iter().filter(|option| !is_source_option(option)) {
        set_option(catalog, &mut table, option)?;
    }
    if table.key.is_some() && (watermark.is_some() || table.retention.is_some()) {
        return Err(INVALID
            .error("a table with a primary key can have neither a watermark nor a retention")
            .hint("It keeps each key's newest row. Leave out the primary key for a table of events."));
    }
    (0..create.columns.len()).for_each(|at| _ = table.add_spelling(at));
    Ok(table)
}

/// Whether a column is `NOT NULL`, as a `serial` or an identity column always is.
pub(super) fn is_required(column: &ast::ColumnDef) -> bool {
    let requires = |it: &ast::ColumnOptionDef| {
        matches!(it.option, ColumnOption::NotNull | ColumnOption::Generated { generation_expr: None, .. })
    };
    serial_type(&column.data_type).is_some() || column.options.iter().any(requires)
}

/// A column may have a type that no cast has.
pub(super) fn column_type(written: &ast::DataType) -> Result<Type> {
    match (enums::labels(written), written) {
        (None, _) => serial_type(written).map_or_else(|| data_type(written), Ok),
        (Some(_), ast::DataType::Array(_)) => Ok(Type::Array(freshet_plan::Element::Text)),
        (Some(_), _) => Ok(Type::Text),
    }
}

/// Keeps the labels of a table's new column, if it is an enum.
pub(super) fn note_enum(catalog: &mut Catalog, table: TableId, written: &ast::DataType) -> Result<()> {
    let Some(labels) = enums::labels(written) else { return Ok(()) };
    // Nothing here checks that a value is one of the labels.
    if catalog.followed(table).is_none() {
        return Err(
            Error::unsupported("an enum in a table that does not follow PostgreSQL").hint("Use TEXT with a CHECK.")
        );
    }
    let kept = catalog.enums.entry(enums::hash(&labels)).or_insert_with(|| labels.clone());
    INVALID.unless(*kept == labels, "another enum's labels have the same hash")
}

/// The positions of the columns that a key lists.
pub(super) fn key_positions(columns: &[Column], key: &[ast::IndexColumn]) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for part in key {
        let ast::Expr::Identifier(name) = &part.column.expr else {
            return Err(Error::unsupported("a key on an expression"));
        };
        let at = position(columns, &identifier(name))?;
        Condition::DUPLICATE_COLUMN
            .unless(!positions.contains(&at), format_args!("{name} appears twice in the key"))?;
        positions.push(at);
    }
    Ok(positions)
}

/// The name that was written for the column, if that has been cut.
pub(super) fn whole_name(column: &ast::ColumnDef) -> Option<String> {
    Some(whole_identifier(&column.name)).filter(|whole| *whole != identifier(&column.name))
}

pub(super) fn unsupported_constraint(constraint: &impl std::fmt::Display) -> Error {
    Error::unsupported(constraint)
        .hint("A table can have PRIMARY KEY, NOT NULL, DEFAULT, CHECK, GENERATED ALWAYS AS (..) and identity columns.")
}

pub(super) fn position(columns: &[Column], name: &str) -> Result<usize> {
    let found = columns.iter().position(|column| column.name == name);
    found.ok_or_else(|| Condition::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")))
}

fn watermark(columns: &[Column], name: &str, expr: &ast::Expr) -> Result<Watermark> {
    let column = position(columns, name)?;
    let is_timestamp = matches!(columns[column].ty, Type::Timestamp | Type::TimestampTz);
    INVALID.unless(is_timestamp, format_args!("the watermark's column \"{name}\" must be a timestamp"))?;
    let is_column = |expr: &ast::Expr| matches!(expr, ast::Expr::Identifier(ident) if identifier(ident) == name);
    let delay = match expr {
        ast::Expr::BinaryOp { left, op: BinaryOperator::Minus, right } if is_column(left) => duration(right)?,
        _ if is_column(expr) => Duration::ZERO,
        _ => {
            return Err(INVALID
                .error("a watermark must be its column less an interval")
                .hint(format!("Write WATERMARK FOR {name} AS {name} - INTERVAL '5 minutes'.")));
        }
    };
    Ok(Watermark { column, delay, idle: None })
}

/// Applies an option that both `CREATE TABLE` and `ALTER TABLE ... SET` take.
pub(super) fn set_option(catalog: &Catalog, table: &mut Table, option: &SqlOption) -> Result<()> {
    match option {
        SqlOption::KeyValue { key, value } if identifier(key) == "retention" => {
            table.retention = Some(duration(value)?)
        }
        SqlOption::KeyValue { key, value } if identifier(key) == "timestamp_unit" => {
            table.timestamp_unit = timestamp_unit(value)?
        }
        SqlOption::KeyValue { key, value } if identifier(key) == "on_conflict" => {
            table.replaces_rows = replaces_rows(value)?;
            INVALID.unless(table.key.is_some(), "the option on_conflict needs a table with a primary key")?;
        }
        SqlOption::KeyValue { key, value } if identifier(key) == "version_column" => {
            super::version_column::set(table, value)?
        }
        _ if super::lifetimes::set_option(catalog, table, option)? => {}
        // Only its name is repeated, since its value might be a password.
        _ => {
            return Err(Condition::INVALID_PARAMETER
                .error(format!("unrecognized option {}", option.to_string().split(' ').next().unwrap_or_default()))
                .hint(
                    "A table can have a retention, as in (retention = '1 day'), a timestamp_unit, an on_conflict, a \
                     version_column, a ttl_expiration_expression, a history, and for its watermark the options watermark and idle. \
                     CREATE TABLE also takes a kafka_topic or a postgres_table.",
                ));
        }
    }
    Ok(())
}

/// NULL stands for the default.
fn replaces_rows(expr: &ast::Expr) -> Result<bool> {
    let word = match expr {
        ast::Expr::Value(value) if value.value == ast::Value::Null => return Ok(false),
        ast::Expr::Value(value) => value.clone().into_string(),
        _ => None,
    };
    match word.map(|word| word.to_ascii_lowercase()).as_deref() {
        Some("error") => Ok(false),
        Some("replace") => Ok(true),
        _ => Err(Condition::INVALID_PARAMETER.error("on_conflict must be 'error' or 'replace'")),
    }
}

/// NULL takes the unit away again.
fn timestamp_unit(expr: &ast::Expr) -> Result<Option<TimestampUnit>> {
    let named = |name: &str| TimestampUnit::ALL.into_iter().find(|unit| unit.name().eq_ignore_ascii_case(name));
    let unit = match expr {
        ast::Expr::Value(value) if value.value == ast::Value::Null => return Ok(None),
        ast::Expr::Value(value) => value.clone().into_string().and_then(|name| named(&name)),
        _ => None,
    };
    let units = "timestamp_unit must be 'seconds', 'milliseconds', 'microseconds' or 'nanoseconds'";
    unit.map(Some).ok_or_else(|| Condition::INVALID_PARAMETER.error(units))
}

/// Reads an interval as a duration. A month counts as 30 days, as it does when PostgreSQL compares intervals.
pub(super) fn duration(expr: &ast::Expr) -> Result<Duration> {
    const DAY_MICROS: i128 = 86_400_000_000;
    /// About 1,000 years, which keeps sums with timestamps far from overflow.
    const MICROS_MAX: i128 = 1_000 * 366 * DAY_MICROS;
    let micros = match scalar::constant(&scalar::coerce(literal(expr)?, Type::Interval)?)? {
        Value::Interval { months, days, micros } => {
            (i128::from(months) * 30 + i128::from(days)) * DAY_MICROS + i128::from(micros)
        }
        _ => -1,
    };
    let in_range = (0..=MICROS_MAX).contains(&micros);
    Condition::INVALID_PARAMETER.unless(in_range, format_args!("{expr} must be between zero and 1,000 years"))?;
    Ok(Duration::from_micros(micros as u64))
}
