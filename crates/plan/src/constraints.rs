//! A table's defaults, generated columns and checks. Gateways compute them before a row reaches the log, so workers and
//! replays know nothing of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Expr, Table};

/// What a table's definition says about its rows, beyond their types, their key and `NOT NULL`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Constraints {
    /// By their columns' positions. They read only [`Formula::NOW`] and [`Formula::RANDOM_UUID`].
    pub defaults: BTreeMap<usize, Formula>,
    /// By their columns' positions. They read the row's columns that are not generated.
    pub generated: BTreeMap<usize, Formula>,
    /// By their names. A row is refused if one of them is false.
    pub checks: BTreeMap<String, Formula>,
    /// The SQL of the constraints that are `NOT ENFORCED`, by their names. Nothing relies on them.
    pub unenforced: BTreeMap<String, String>,
    /// The `serial` and identity columns, by their positions. They have no default and are `NOT NULL`.
    pub identities: BTreeMap<usize, Identity>,
}

/// How a column gets a number in each row for which a statement gives none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The name under which the log counts the numbers that have been taken. A restart has a new one.
    pub counter: String,
    /// The first number of this counter.
    pub first: i64,
    /// What a restart begins with, unless it names a number.
    pub start: i64,
    /// It is positive.
    pub step: i64,
    /// The greatest number, if that is less than the column's type holds.
    pub max: Option<i64>,
    /// Whether an `INSERT` or an `UPDATE` is refused if it gives a value.
    pub is_always: bool,
}

/// An expression, both as SQL and bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    pub sql: String,
    pub expr: Expr,
}

impl Formula {
    /// In a default, the column with the time of the write, as a `timestamptz`.
    pub const NOW: usize = 0;
    /// In a default, the column that has another random UUID for each row.
    pub const RANDOM_UUID: usize = 1;

    /// Whether its [`Formula::NOW`] is the time of a statement, and not that of its transaction.
    pub fn reads_statement_time(&self) -> bool {
        self.sql.to_ascii_lowercase().contains("statement_timestamp()")
    }

    pub fn reads(&self, column: usize) -> bool {
        self.expr.columns().contains(&column)
    }
}

impl Table {
    /// The columns of its key whose defaults read the time.
    pub fn stamped_key_columns(&self) -> impl Iterator<Item = usize> {
        let is_stamped = |at: &usize| self.constraints.defaults.get(at).is_some_and(|it| it.reads(Formula::NOW));
        self.key.iter().flatten().copied().filter(is_stamped)
    }

    pub fn is_generated(&self, column: usize) -> bool {
        self.constraints.generated.contains_key(&column)
    }
}
