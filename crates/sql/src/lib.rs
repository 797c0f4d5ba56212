//! Turns SQL in PostgreSQL's dialect into plans and changes of the catalog.

mod command;
mod error;

pub use command::*;
pub use error::*;
use freshet_plan::{Catalog, Type};

/// One statement, known to parse.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement {
    sql: String,
    tag: &'static str,
}

impl Statement {
    pub fn sql(&self) -> &str {
        &self.sql
    }

    /// PostgreSQL's command tag without counts: `SELECT`, `INSERT`, `CREATE TABLE`, `BEGIN`.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    pub fn is_ddl(&self) -> bool {
        self.tag.starts_with("CREATE") || self.tag.starts_with("DROP")
    }
}

/// Splits a script into its statements.
pub fn parse(_sql: &str) -> Result<Vec<Statement>> {
    Err(Error::unsupported("SQL"))
}

/// Applies DDL statements in order, to all but the catalog's `graph`, `build` and `epochs`, and tells whether anything
/// changed. The caller first sets `catalog.version` to the new version, and throws the catalog away after an error.
pub fn define(_catalog: &mut Catalog, _statements: &[Statement]) -> Result<bool> {
    Err(Error::unsupported("SQL"))
}

pub fn bind(_catalog: &Catalog, _statement: &Statement, _parameters: &[Parameter]) -> Result<Command> {
    Err(Error::unsupported("SQL"))
}

/// `declared` has the types that the client gave for the first parameters; the others are inferred.
pub fn describe(_catalog: &Catalog, _statement: &Statement, _declared: &[Option<Type>]) -> Result<Description> {
    Err(Error::unsupported("SQL"))
}
