//! What a statement asks for, once its names and types are known.

use freshet_plan::{Column, Declared, Element, Expr, Op, Plan, SortKey, Type, Value};
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, Timestamp, ViewId};

/// A planned statement, as the gateway has to carry it out.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// DDL, which [`crate::define`] applies.
    Define,
    Select(Select),
    Write(Write),
    Explain(Explain),
    /// `SHOW SINKS`, whose rows only a gateway knows. They have the [`freshet_plan::Sinks::shown_columns`].
    ShowSinks,
    /// `SET`, `BEGIN`, `COMMIT` and their like, which concern only the session.
    Nothing,
}

/// A query to run once. Its plan reads only materialized views and tables.
#[derive(Clone, Debug, PartialEq)]
pub struct Select {
    /// Yields `columns`, followed by any extra columns that only `order` needs.
    pub plan: Plan,
    pub columns: Vec<Column>,
    /// How to sort the plan's rows. Every key is one of its columns.
    pub order: Vec<SortKey>,
}

/// `INSERT`, `UPDATE` or `DELETE`: run the plan like a [`Select`]'s, and ingest its rows as one batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub table: TableId,
    pub operation: Operation,
    /// Yields all of the table's columns, in their types, followed by any that only `repeated_keys`, `order` or `returning` needs.
    /// The caller
    /// must still compute generated columns, and test `NOT NULL` and checks.
    pub plan: Plan,
    pub repeated_keys: RepeatedKeys,
    /// Whether it is a `COPY` or an `INSERT` without `ON CONFLICT`, into a keyed table. Unless that table replaces rows, the
    /// caller must refuse a key that is repeated or has a row.
    pub is_plain_insert: bool,
    /// The columns that it leaves out, if the table does replace rows. The caller must refuse to replace a row that has
    /// a value in one of them.
    pub omitted: Vec<usize>,
    /// The columns for which the caller must compute the default, since it is random and the rows are those of a query.
    pub random: Vec<usize>,
    /// The columns of the key that a plain `INSERT` leaves to a default of the time, in all of its rows.
    pub stamped: Vec<usize>,
    /// Those that it leaves to such a default in only some of its rows.
    pub partly_stamped: Vec<usize>,
    /// What the defaults read as `now()`.
    pub now: Timestamp,
    /// The identity columns in which the caller must put a new number in place of each NULL.
    pub numbered: Vec<usize>,
    /// The order in which the rows get those numbers, and are returned. Every key is one of the plan's columns.
    pub order: Vec<SortKey>,
    pub returning: Option<Returning>,
    /// Whether it is a `SELECT .. FOR UPDATE`, which writes its rows as they are. Its transaction must not commit if another
    /// has written one of them meanwhile, even without changing it.
    pub is_lock: bool,
}

impl Write {
    /// One that inserts or replaces whole rows, which the caller has. Its plan has none.
    pub fn of_given_rows(table: TableId, types: Vec<Type>) -> Write {
        Write {
            table,
            operation: Operation::Insert,
            plan: Plan { op: Op::Values(Vec::new()), inputs: Vec::new(), types },
            repeated_keys: RepeatedKeys::LastWins,
            is_plain_insert: false,
            omitted: Vec::new(),
            random: Vec::new(),
            stamped: Vec::new(),
            partly_stamped: Vec::new(),
            now: Timestamp::default(),
            numbered: Vec::new(),
            order: Vec::new(),
            returning: None,
            is_lock: false,
        }
    }
}

/// What a write gives its client for each of its rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Returning {
    pub columns: Vec<Column>,
    /// Over the columns of the write's plan, once the caller has completed them.
    pub values: Vec<Expr>,
}

/// What becomes of two rows of one statement that have the same key.
#[derive(Clone, Debug, PartialEq)]
pub enum RepeatedKeys {
    /// There can be none, or [`Write::is_plain_insert`] rules them out, or the plan is one `Op::Values` with the rows as they
    /// were written, of which the last wins.
    LastWins,
    /// The last in this order wins. Two that tie in it are refused. Every key is one of the plan's columns.
    ByOrder(Vec<SortKey>),
    /// They are refused, as `ON CONFLICT DO UPDATE` demands.
    Refused,
}

/// What an `EXPLAIN` shows.
#[derive(Clone, Debug, PartialEq)]
pub enum Explain {
    /// The plan of a query, with one operator on each line.
    Text(String),
    /// `EXPLAIN MATERIALIZED VIEW name` asks for the view's part of the shared dataflow.
    View(ViewId),
    /// `EXPLAIN ANALYZE MATERIALIZED VIEW name` asks for that with each operator's rows, CPU time and state.
    Analysis(ViewId),
}

/// The value of a `$n`.
#[derive(Clone, Debug, PartialEq)]
pub enum Parameter {
    /// Text that takes its type from its context, as a quoted literal does. `None` is NULL.
    Unknown(Option<String>),
    /// A number or a boolean, as SQL writes it. Where that does not fit, it is read as a quoted literal.
    Literal(String),
    /// Text is read as a quoted literal where it does not fit, since JDBC declares all strings as `varchar`.
    Typed(Value, Type),
    /// A text, or an array of them, for which it matters whether it is a `char(n)`, a `varchar` or neither.
    Declared(Value, Type, Option<Declared>),
}

impl Parameter {
    /// Notes the type that the client has named for it, as an OID. It is 0 if the client has left that to the server.
    pub fn declared_as(self, oid: u32) -> Parameter {
        use freshet_scalar::oid::{BPCHAR, BPCHAR_ARRAY, VARCHAR, VARCHAR_ARRAY};
        let Parameter::Typed(value, ty @ (Type::Text | Type::Array(Element::Text))) = self else { return self };
        match (oid, value) {
            (BPCHAR | BPCHAR_ARRAY, value) => Parameter::Declared(value, ty, Some(Declared::Char(None))),
            (0, Value::Text(text)) if crate::bind::has_several_readings(&text) => Parameter::Unknown(Some(text)),
            (_, value) if freshet_scalar::unpadded(value.clone(), ty) == value => Parameter::Typed(value, ty),
            (0, value) => Parameter::Typed(value, ty),
            (VARCHAR | VARCHAR_ARRAY, value) => Parameter::Declared(value, ty, Some(Declared::Varchar(None))),
            (_, value) => Parameter::Declared(value, ty, None),
        }
    }
}

/// The types of a statement's parameters and result, whatever the parameters' values are.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// The result's columns. The list is empty for a statement that returns no rows.
    pub columns: Vec<Column>,
}
