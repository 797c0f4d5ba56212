//! The operators and the table options that go by time: as-of joins, closed windows, expiry and history.

use serde::{Deserialize, Serialize};

use crate::{Column, Comparison, Expr, Frontier, JoinKey, SortKey, Table, Type};

/// An as-of join. It yields each left row once, followed by the right row of its key that is nearest to it in time, or by NULLs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AsOf {
    pub keys: Vec<JoinKey>,
    /// The left side's time and the right side's. They have the same type, which may be any.
    pub times: [Expr; 2],
    /// How the left time must compare with the right one. It is an inequality.
    pub comparison: Comparison,
    /// Of the right rows with the same time, the first in this order counts. Remaining ties break on the whole row.
    pub ties: Vec<SortKey>,
}

impl AsOf {
    /// Whether a left row is given an earlier right row, and not a later one.
    pub fn looks_back(&self) -> bool {
        matches!(self.comparison, Comparison::Gt | Comparison::GtEq)
    }

    /// The expressions over each side's columns.
    pub fn exprs_mut(&mut self) -> [Vec<&mut Expr>; 2] {
        let (mut left, mut right): (Vec<_>, Vec<_>) =
            self.keys.iter_mut().map(|key| (&mut key.left, &mut key.right)).unzip();
        let [left_time, right_time] = &mut self.times;
        left.push(left_time);
        right.extend(self.ties.iter_mut().map(|key| &mut key.expr).chain([right_time]));
        [left, right]
    }
}

/// One way in which a row becomes final: this time of it falls behind its frontier.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closing {
    pub time: Expr,
    pub frontier: Frontier,
}

/// When the rows of a keyed table are deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowExpiry {
    /// A `timestamptz` over the table's columns, which can't fail. A row goes in the first epoch whose time is past it.
    pub time: Expr,
    /// The option as it was written. Once that is taken away this is `None`, and the time is always NULL.
    pub sql: Option<String>,
}

/// A row of a keyed table's [history](Table::history) has these columns, and then those of the table.
pub mod version {
    /// The time of the epoch that wrote it.
    pub const SINCE: usize = 0;
    /// That epoch, which decides between versions with the same time.
    pub const EPOCH: usize = 1;
    /// False for a deletion.
    pub const IS_PRESENT: usize = 2;
    pub const WIDTH: usize = 3;
}

impl Table {
    /// The columns of its [`crate::Op::Late`]: its own, or for a keyed table those of its history.
    pub fn side_columns(&self) -> Vec<Column> {
        let of_version = [("valid_from", Type::TimestampTz), ("epoch", Type::Int8), ("is_present", Type::Bool)];
        let of_version = of_version.into_iter().filter(|_| self.key.is_some());
        of_version.map(|(name, ty)| Column { name: name.to_owned(), ty }).chain(self.columns.clone()).collect()
    }
}
