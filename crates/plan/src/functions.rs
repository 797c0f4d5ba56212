//! SQL functions. A call is replaced by the function's body when it is bound, so no plan refers to one.

use std::collections::BTreeMap;

use freshet_protocol::CatalogVersion;
use serde::{Deserialize, Serialize};

use crate::{Column, Type};

/// All functions that `CREATE FUNCTION` has made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SqlFunctions {
    /// By the numbers that they took from [`crate::Catalog::next_id`]. A function that is replaced keeps its number.
    pub all: BTreeMap<u32, SqlFunction>,
    /// The last version that created, replaced or dropped one. A live query that calls any is planned again then.
    pub changed: CatalogVersion,
}

/// One overload of a function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SqlFunction {
    /// With its schema, as a relation's name has it.
    pub name: String,
    pub parameters: Vec<FunctionParameter>,
    pub returns: Returns,
    /// Whether a NULL argument makes the result NULL, or leaves it without rows.
    pub is_strict: bool,
    /// A query, with the whole names of the relations that it reads and of the functions that it calls.
    pub body: String,
    /// [`crate::Catalog::next_id`] when the body was written. It does not see the columns and functions that came later.
    pub next_id: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionParameter {
    /// It is empty if the body can only say `$n`.
    pub name: String,
    pub ty: Type,
    /// As SQL.
    pub default: Option<String>,
}

/// What a function returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Returns {
    /// The value in the body's first row.
    Value(Type),
    /// All rows of the body. The one column of `SETOF type` has no name.
    Rows(Vec<Column>),
}

impl SqlFunction {
    /// The types of its parameters, which tell it from the other functions of its name.
    pub fn signature(&self) -> Vec<Type> {
        self.parameters.iter().map(|parameter| parameter.ty).collect()
    }
}

impl SqlFunctions {
    /// The overloads of a name.
    pub fn named<'a>(&'a self, name: &str) -> impl Iterator<Item = (u32, &'a SqlFunction)> {
        self.all.iter().filter(move |(_, function)| function.name == name).map(|(id, function)| (*id, function))
    }
}
