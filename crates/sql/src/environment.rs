//! What a statement can depend on beside the catalog: its session.

use std::cell::{Cell, RefCell};

use freshet_plan::{Catalog, Column, Plan, Reader, Relation, Type, Value};
use freshet_protocol::Timestamp;

use crate::bind::{Binder, Parameters, with_either_typing};
use crate::limits::on_large_stack;
use crate::rel::Context;
use crate::{Command, Description, Error, Parameter, Result, Settings, Statement, statement, syntax};

/// Runs a plan that reads only constants, and gives its rows with their counts.
pub type Evaluate<'a> = dyn Fn(&Plan) -> Result<Vec<(Vec<Value>, i64)>> + 'a;

/// The session in which a statement is planned.
pub struct Environment<'a> {
    /// The session's settings. Planning a query changes them if it calls `set_config`.
    pub settings: RefCell<Settings>,
    /// Whether the session may read the table or view of this name. The system catalog lists only what it may read or write.
    pub may_read: &'a dyn Fn(&str) -> bool,
    /// Whether the session may write to the table of this name.
    pub may_write: &'a dyn Fn(&str) -> bool,
    /// The session's client, whose claims a query may ask for.
    pub reader: Reader<'a>,
    /// Whether a statement that was planned has asked for them.
    pub reads_claims: Cell<bool>,
    /// The latest time that such a statement may read `FOR SYSTEM_TIME AS OF`.
    pub latest_past: Cell<Option<Timestamp>>,
    /// What the defaults of a write read as `now()`, and what makes their random UUIDs.
    pub now: Timestamp,
    pub random_uuid: fn() -> Value,
    /// `statement_timestamp()`, unless the statement is its transaction's first, for which that is `now()`.
    pub statement_time: Option<Timestamp>,
    /// Whether a statement that was planned has asked for that.
    pub reads_statement_time: Cell<bool>,
    /// Runs the steps of a `WITH RECURSIVE` while the query is planned.
    pub evaluate: &'a Evaluate<'a>,
    /// For the steps that read tables or views. Without it, they are refused.
    pub recursions: RefCell<Option<crate::Recursions>>,
}

/// A new session that may see everything, and that can't run a recursion.
impl Default for Environment<'_> {
    fn default() -> Self {
        Self {
            settings: RefCell::default(),
            may_read: &|_| true,
            may_write: &|_| true,
            reader: Reader::default(),
            reads_claims: Cell::default(),
            latest_past: Cell::default(),
            now: Timestamp(0),
            statement_time: None,
            reads_statement_time: Cell::default(),
            random_uuid: || Value::Null,
            evaluate: &|_| Err(Error::unsupported("recursion")),
            recursions: RefCell::default(),
        }
    }
}

impl Environment<'_> {
    /// Plans a statement with these values for its parameters.
    pub fn bind(&self, catalog: &Catalog, statement: &Statement, parameters: &[Parameter]) -> Result<Command> {
        self.bind_with_reads(catalog, statement, parameters).map(|(command, _)| command)
    }

    /// As [`Environment::bind`], with the relations that it names for reading. Its plan has no trace of a plain view.
    pub fn bind_with_reads(
        &self,
        catalog: &Catalog,
        statement: &Statement,
        parameters: &[Parameter],
    ) -> Result<(Command, Vec<Relation>)> {
        self.plan(catalog, statement, Parameters::Given(parameters)).map(|(command, _, reads)| (command, reads))
    }

    /// Finds the types of a statement's parameters and result. `declared` has the types that the client gave for the
    /// first parameters, and the others are inferred.
    pub fn describe(&self, catalog: &Catalog, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
        let (command, parameters, _) = self.plan(catalog, statement, Parameters::Inferred(declared.to_vec()))?;
        let columns = match command {
            Command::Select(select) => select.columns,
            Command::Write(crate::Write { returning: Some(returning), .. }) => returning.columns,
            Command::Explain(_) => vec![Column { name: "QUERY PLAN".to_owned(), ty: Type::Text }],
            Command::ShowSinks => freshet_plan::Sinks::shown_columns(),
            _ => Vec::new(),
        };
        Ok(Description { parameters, columns })
    }

    /// Plans a statement. Also returns the parameters' types, if they were to be inferred, and the relations that it names.
    fn plan(
        &self,
        catalog: &Catalog,
        statement: &Statement,
        parameters: Parameters,
    ) -> Result<(Command, Vec<Type>, Vec<Relation>)> {
        let zone = self.settings.borrow().time_zone();
        let plan = |quotes_parameters| {
            Context::planning(catalog, |context| {
                let find = |name: &str| catalog.find(name);
                context.environment = Some(self);
                context.reader = Some(self.reader);
                let mut binder = Binder::new(context, &find, parameters.clone());
                binder.search_path = self.settings.borrow().search_path();
                binder.quotes_parameters = quotes_parameters;
                let syntax = syntax::parse_statement(statement.sql())?;
                let plan = |binder: &mut Binder| statement::plan(context, binder, &syntax);
                let command = binder.with_settled_parameters(statement.sql(), &syntax, plan)?;
                self.reads_claims.update(|earlier| earlier || context.reads_claims.get());
                let inferred =
                    if let Parameters::Inferred(types) = &binder.parameters { types.clone() } else { Vec::new() };
                Ok((command, inferred.into_iter().map(|ty| ty.unwrap_or(Type::Text)).collect(), binder.into_reads()))
            })
        };
        on_large_stack(|| freshet_scalar::in_time_zone(&zone, || with_either_typing(&parameters, plan)))
    }
}
