//! Turns SQL in PostgreSQL's dialect into plans and changes of the catalog.
//!
//! A query passes through `syntax`, `bind` (which makes a `rel`) and `optimize`. Planning reads nothing but the statement
//! and the catalog, so every gateway makes the same plan of it; and `limits` bounds what any statement can cost.

mod bind;
mod command;
mod define;
mod error;
mod explain;
mod limits;
mod live;
mod optimize;
mod rel;
mod statement;
mod syntax;

use freshet_plan::{Catalog, Column, Type};

use bind::{Binder, Parameters};
pub use command::*;
use define::Definer;
pub use define::swap::{abandon_swap, define_or_stage, swap};
pub use error::{Condition, Error, Result};
pub use explain::describe_operator;
pub use limits::STACK_BYTES;
use limits::on_large_stack;
pub use live::{LiveSelect, bind_live};
use rel::Context;
pub use syntax::{CopyFormat, Directive, Subscribe};

/// One statement, known to parse.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement {
    sql: String,
    tag: &'static str,
    directive: Option<Box<Directive>>,
    /// It says `OR REPLACE`.
    replaces: bool,
}

impl Statement {
    pub fn sql(&self) -> &str {
        &self.sql
    }

    /// PostgreSQL's command tag without counts: `SELECT`, `INSERT`, `CREATE TABLE`, `BEGIN`.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    /// Such a statement is not bound, but carried out by the connection that it came on.
    pub fn directive(&self) -> Option<&Directive> {
        self.directive.as_deref()
    }

    /// The table or view that it resumes, if it is an `ALTER .. RESUME`.
    pub fn resumes(&self) -> Option<String> {
        if !self.tag.starts_with("ALTER") {
            return None;
        }
        match on_large_stack(|| syntax::parse_statement(&self.sql)) {
            Ok(syntax::Syntax::Resume(_, name)) => Some(name),
            _ => None,
        }
    }

    /// Whether it is a query or a write.
    pub fn touches_rows(&self) -> bool {
        matches!(self.tag, "SELECT" | "INSERT" | "UPDATE" | "DELETE")
    }

    pub fn is_ddl(&self) -> bool {
        ["CREATE", "ALTER", "DROP", "TRUNCATE"].iter().any(|verb| self.tag.starts_with(verb))
    }

    /// Whether it is DDL that leaves all existing tables and views as they are.
    pub fn only_creates(&self) -> bool {
        self.tag.starts_with("CREATE") && !self.replaces
    }
}

/// Splits a script into its statements.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    on_large_stack(|| syntax::split(sql))
}

/// Applies DDL statements in order, to all but the catalog's `graph`, `build` and `epochs`, and tells whether anything
/// changed. The caller first sets `catalog.version` to the new version, and throws the catalog away after an error.
///
/// A view that they replace is gone at once. A running cluster uses [`define_or_stage`], so that it is never without one.
pub fn define(catalog: &mut Catalog, statements: &[Statement]) -> Result<bool> {
    Definer::new(catalog).apply_all(statements)
}

pub fn bind(catalog: &Catalog, statement: &Statement, parameters: &[Parameter]) -> Result<Command> {
    plan(catalog, statement, Parameters::Given(parameters)).map(|(command, _)| command)
}

/// `declared` has the types that the client gave for the first parameters; the others are inferred.
pub fn describe(catalog: &Catalog, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
    let (command, parameters) = plan(catalog, statement, Parameters::Inferred(declared.to_vec()))?;
    let columns = match command {
        Command::Select(select) => select.columns,
        Command::Explain(_) => vec![Column { name: "QUERY PLAN".to_owned(), ty: Type::Text }],
        Command::Show(name) => vec![Column { name, ty: Type::Text }],
        _ => Vec::new(),
    };
    Ok(Description { parameters, columns })
}

/// Also gives the parameters' types, if they were to be inferred.
fn plan(catalog: &Catalog, statement: &Statement, parameters: Parameters) -> Result<(Command, Vec<Type>)> {
    on_large_stack(|| {
        let (context, find) = (Context::new(catalog), |name: &str| catalog.find(name));
        let mut binder = Binder::new(&context, &find, parameters);
        let command = statement::plan(&context, &mut binder, &syntax::parse_statement(statement.sql())?)?;
        let inferred = if let Parameters::Inferred(types) = binder.parameters { types } else { Vec::new() };
        Ok((command, inferred.into_iter().map(|ty| ty.unwrap_or(Type::Text)).collect()))
    })
}
