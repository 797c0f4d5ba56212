//! A checksum of a table's rows, which the database works out.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use freshet_plan::Type;
use freshet_scalar::type_name;
use postgres_protocol::escape::escape_identifier;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::session::TEXT_FUNCTION;
use super::types::{is_number, is_text};

/// It does not depend on the order of the rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checksum {
    pub rows: i64,
    /// By column, the sum of its values' hashes. NULL counts as 0, so an added or a dropped column leaves it valid.
    pub sums: BTreeMap<String, i64>,
}

impl Checksum {
    /// Adds the other's rows if `sign` is 1, and takes them away if it is -1.
    pub fn add(&mut self, other: &Checksum, sign: i64) {
        self.rows += sign * other.rows;
        for (column, sum) in &other.sums {
            *self.sums.entry(column.clone()).or_default() += sign * sum;
        }
    }

    pub fn agrees<'a>(&self, other: &Checksum, columns: impl IntoIterator<Item = &'a String>) -> bool {
        let sum = |checksum: &Checksum, column| checksum.sums.get(column).copied().unwrap_or_default();
        self.rows == other.rows && columns.into_iter().all(|column| sum(self, column) == sum(other, column))
    }
}

/// Each value is hashed together with its row's key, so that rows can't exchange values unnoticed.
pub struct Hasher {
    /// In SQL, the text that stands for each column's value.
    texts: BTreeMap<String, String>,
    key: Vec<String>,
}

/// A number has no trailing zeros, so its text is the same in every type that holds it.
fn text_of(value: &str, ty: &str) -> String {
    match is_number(ty) && ty.starts_with("numeric") {
        true => {
            format!("CASE WHEN scale({value}) > 0 THEN rtrim(rtrim({value}::text, '0'), '.') ELSE {value}::text END")
        }
        false => format!("{value}::text"),
    }
}

impl Hasher {
    /// `types` has the type of each column.
    pub fn new(types: &BTreeMap<String, String>, key: &[String]) -> Hasher {
        let texts = types.iter().map(|(column, ty)| (column.clone(), text_of(&escape_identifier(column), ty)));
        Hasher { texts: texts.collect(), key: key.to_vec() }
    }

    /// One that gives the same sums under the user's settings, and takes longer.
    pub fn under_any_settings(&self, types: &BTreeMap<String, String>) -> Hasher {
        let varying = types.iter().filter(|(_, ty)| !is_text(ty) && !is_number(ty));
        let fixed =
            varying.map(|(column, _)| (column.clone(), format!("{TEXT_FUNCTION}({})", escape_identifier(column))));
        Hasher { texts: self.texts.clone().into_iter().chain(fixed).collect(), key: self.key.clone() }
    }

    /// Has a column that went from the type `old` to `new` hashed as before, wherever it holds just what the sink would
    /// write now. `ty` is its type in the view.
    pub fn undo_retyping(&mut self, column: &str, ty: Type, old: &str, new: &str) {
        let name = escape_identifier(column);
        let former = format!("{name}::{old}");
        let is_builtin = ty.as_shape().is_none();
        let expected =
            if is_text(new) && is_builtin { format!("{name}::{}", type_name(ty)) } else { format!("{former}::{new}") };
        let text = if old == new || is_number(old) && is_number(new) {
            return;
        } else if is_text(old) {
            format!("CASE WHEN {name} IS NOT NULL THEN format('%s', {name}) END")
        } else {
            let text = text_of(&former, old);
            format!(
                "CASE WHEN format('%s', {expected}) = format('%s', {name}) THEN {text} ELSE '?' || {name}::text END"
            )
        };
        self.texts.insert(column.to_owned(), text);
    }

    /// An expression for the numbers of a relation's checksum. The relation has the table's columns.
    pub fn sums(&self, relation: &str) -> String {
        let key = Vec::from_iter(self.key.iter().filter_map(|column| self.texts.get(column).cloned())).join(", ");
        let texts = String::from_iter(self.texts.values().enumerate().map(|(at, text)| format!(", {text} AS t{at}")));
        let sum = |at| format!(", sum(pg_catalog.hashtextextended(t{at} COLLATE \"C\", seed) >> 32)");
        format!(
            "(SELECT pg_catalog.array_to_json(ARRAY[count(*){}]) \
             FROM (SELECT hashtext(ROW({key})::text COLLATE \"C\") AS seed{texts} FROM {relation} OFFSET 0) AS texts)",
            String::from_iter((0..self.texts.len()).map(sum))
        )
    }

    /// From the value of [`Self::sums`].
    pub fn checksum_of(&self, sums: Vec<Option<i64>>) -> Checksum {
        let mut numbers = sums.into_iter().map(Option::unwrap_or_default);
        Checksum { rows: numbers.next().unwrap_or_default(), sums: self.texts.keys().cloned().zip(numbers).collect() }
    }

    /// Of the rows that a query gives.
    pub async fn checksum(&self, client: &Client, query: &str) -> Result<Checksum> {
        let mut sums = read_sums(client, &format!("SELECT {}", self.sums(&format!("({query}) AS summed")))).await?;
        Ok(self.checksum_of(sums.pop().context("the database has given no result")?))
    }
}

/// Runs statements, the last of which gives one row of [`Hasher::sums`].
pub async fn read_sums(client: &Client, statements: &str) -> Result<Vec<Vec<Option<i64>>>> {
    let messages = client.simple_query(statements).await?;
    let mut rows =
        messages.iter().filter_map(|it| if let SimpleQueryMessage::Row(row) = it { Some(row) } else { None });
    let row = rows.next_back().context("the database has given no result")?;
    (0..row.len()).map(|at| Ok(serde_json::from_str(row.try_get(at)?.unwrap_or_default())?)).collect()
}
