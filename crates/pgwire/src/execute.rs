//! Runs a portal: a statement with its parameters and, once it has begun, the rows that it has left.

use std::sync::{Arc, Mutex};

use freshet_gateway::Outcome;
use freshet_plan::Column;
use freshet_sql::{Control, Directive, Parameter, Statement};
use pgwire::messages::data::{FieldDescription, NoData, RowDescription};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};

use super::connection::{Connection, unless_cancelled};
use super::cursor::Cursor;
use super::transfer::{Encoding, Limit};
use super::wire::{RESULT_CHANGED, Result};
use super::{refusal, values};

/// The most portals that one connection may have open. Each may hold a subscription or a query's result.
const PORTALS_MAX: usize = 16;
/// The most bytes in all of a connection's portals, counting statements and parameters. Two of the largest messages
/// fit.
const PORTAL_BYTES_MAX: usize = 17 * 1024 * 1024;

/// The columns that the client was last told of, for a prepared statement or any of its portals. JDBC describes only the
/// first portal, and reads the rows of all later ones by that.
pub type Told = Arc<Mutex<Option<Vec<Column>>>>;

pub struct Portal {
    tag: &'static str,
    pub state: State,
    /// The format codes of the result's columns. See [`is_binary`].
    pub formats: Vec<i16>,
    /// What [`Portal::told`] was when the portal was made, unless the client has since described the portal itself.
    pub promised: Option<Vec<Column>>,
    /// That of its statement.
    pub told: Told,
    /// Whether the portal outlives its transaction, as with `WITH HOLD`.
    pub is_held: bool,
    /// The [stretch](freshet_sql::Settings::stretch) of the session in which it was made.
    stretch: u64,
    /// The size of the messages that the portal was made from.
    pub bytes: usize,
}

pub enum State {
    Empty,
    Bound(Statement, Vec<Parameter>),
    Open(Cursor),
    Done,
}

/// Whether the column or parameter at this position is in binary format. No codes mean text, and a single code applies
/// to all.
pub fn is_binary(formats: &[i16], at: usize) -> bool {
    formats.get(if formats.len() == 1 { 0 } else { at }) == Some(&1)
}

pub fn gives_rows(statement: &Statement) -> bool {
    ["SELECT", "SHOW", "EXPLAIN", "SUBSCRIBE", "FETCH"].contains(&statement.tag()) || statement.has_returning()
}

impl Portal {
    pub fn new(tag: &'static str, state: State) -> Portal {
        Portal {
            tag,
            state,
            formats: Vec::new(),
            promised: None,
            told: Told::default(),
            is_held: false,
            stretch: 0,
            bytes: 0,
        }
    }

    pub fn bound(statement: Statement, parameters: Vec<Parameter>) -> Portal {
        Portal::new(statement.tag(), State::Bound(statement, parameters))
    }

    pub fn open(tag: &'static str, cursor: Cursor) -> Portal {
        Portal::new(tag, State::Open(cursor))
    }

    /// Whether running it writes rows or changes the catalog.
    pub fn changes_something(&self) -> bool {
        let writes = matches!(self.tag, "INSERT" | "UPDATE" | "DELETE") || self.is_copy();
        matches!(&self.state, State::Bound(statement, _) if writes || statement.is_ddl())
    }

    /// Whether it is an `INSERT` that has yet to run.
    pub fn is_insert(&self) -> bool {
        self.tag == "INSERT" && self.statement().is_some()
    }

    pub fn is_copy(&self) -> bool {
        self.tag == "COPY"
    }

    pub fn statement(&self) -> Option<&Statement> {
        if let State::Bound(statement, _) = &self.state { Some(statement) } else { None }
    }

    /// The result's columns. The list is empty unless the portal is open.
    pub fn columns(&self) -> Vec<Column> {
        if let State::Open(cursor) = &self.state { cursor.columns.clone() } else { Vec::new() }
    }

    /// Whether it is a write that has yet to run, and will give rows.
    pub fn has_returning(&self) -> bool {
        self.statement().is_some_and(Statement::has_returning)
    }
}

/// Fails if the columns differ from those that the client was told of, as after a view is replaced. The client would
/// misread binary values, or file a value under another's name.
fn check_promise(promised: Option<&[Column]>, columns: &[Column]) -> freshet_gateway::Result<()> {
    let is_same = |(told, real): (&Column, &Column)| {
        told.name == real.name && values::oid_and_size(told.ty) == values::oid_and_size(real.ty)
    };
    match promised {
        Some(promised) if promised.len() != columns.len() || !promised.iter().zip(columns).all(is_same) => {
            Err(refusal("0A000", RESULT_CHANGED).hint("Prepare the statement again."))
        }
        _ => Ok(()),
    }
}

impl Connection {
    pub fn take_portal(&mut self, name: &str) -> Result<Portal> {
        let hint = "A cursor ends with its transaction, at an error, when its query is not read for a minute, and when it is half read while the gateway is short of memory.";
        Ok(self
            .portals
            .remove(name)
            .ok_or_else(|| refusal("34000", format!("cursor \"{name}\" does not exist")).hint(hint))?)
    }

    pub fn add_portal(&mut self, name: String, mut portal: Portal) -> Result<()> {
        if self.portals.contains_key(&name) && !name.is_empty() {
            return Err(refusal("42P03", format!("cursor \"{name}\" already exists")).into());
        }
        self.portals.remove(&name);
        portal.bytes += name.len();
        portal.stretch = self.session.settings.stretch();
        if self.portals.len() >= PORTALS_MAX
            || self.portals.values().chain([&portal]).map(|it| it.bytes).sum::<usize>() > PORTAL_BYTES_MAX
        {
            return Err(refusal("54000", "too many cursors are open").hint("CLOSE some.").into());
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Describes a portal's result. A query is started here, so that the columns are certain to be those of its rows.
    pub async fn describe_portal(&mut self, portal: &mut Portal) -> Result<()> {
        portal.promised = None;
        self.begin(portal).await?;
        let columns = match &portal.state {
            State::Open(cursor) => cursor.columns.clone(),
            State::Bound(statement, _) if let Some(Directive::Fetch { cursor, .. }) = statement.directive() => {
                let fetched = self.take_portal(cursor)?;
                self.portals.entry(cursor.clone()).or_insert(fetched).columns()
            }
            _ => return self.wire.send(NoData::new()).await,
        };
        *portal.told.lock().unwrap() = Some(columns.clone());
        self.send_columns(&columns, &portal.formats).await
    }

    /// Describes the result of a write with `RETURNING`, without running it.
    pub async fn describe_write(&mut self, portal: &mut Portal) -> Result<()> {
        let State::Bound(statement, parameters) = &portal.state else { unreachable!("it has yet to run") };
        let declared = |parameter: &Parameter| match parameter {
            Parameter::Typed(_, ty) | Parameter::Declared(_, ty, _) => Some(*ty),
            Parameter::Unknown(_) | Parameter::Literal(_) => None,
        };
        let columns =
            self.session.describe(statement.clone(), parameters.iter().map(declared).collect()).await?.columns;
        portal.promised = Some(columns.clone());
        *portal.told.lock().unwrap() = Some(columns.clone());
        self.send_columns(&columns, &portal.formats).await
    }

    pub async fn send_columns(&mut self, columns: &[Column], formats: &[i16]) -> Result<()> {
        let field = |(at, column): (usize, &Column)| {
            let (oid, size) = values::oid_and_size(column.ty);
            let modifier = freshet_scalar::oid::modifier_of(column.ty);
            FieldDescription::new(
                column.name.replace('\0', ""),
                0,
                0,
                oid,
                size,
                modifier,
                is_binary(formats, at).into(),
            )
        };
        self.wire.send(RowDescription::new(columns.iter().enumerate().map(field).collect())).await
    }

    /// Starts the portal's statement, if it is one that returns rows of its own.
    async fn begin(&mut self, portal: &mut Portal) -> Result<()> {
        if !matches!(portal.state, State::Empty) {
            self.session.check_not_failed(portal.statement())?;
        }
        if let State::Bound(statement, parameters) = &portal.state
            && gives_rows(statement)
            && portal.tag != "FETCH"
        {
            // A driver runs the statement again after this error, so a write must not have been applied by then.
            let promised = portal.promised.clone().filter(|_| statement.has_returning());
            self.session.check_columns_by(
                promised.map(|it| Box::new(move |real: &[Column]| check_promise(Some(&it), real)) as _),
            );
            let cursor = self.open(statement, parameters).await;
            self.session.check_columns_by(None);
            portal.state = State::Open(cursor?);
        }
        Ok(())
    }

    async fn open(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<Cursor> {
        let Some(Directive::Subscribe(subscribe)) = statement.directive() else {
            return match unless_cancelled(&self.cancel, &mut self.wire, self.session.run(statement, parameters)).await?
            {
                Outcome::Rows(rows) => Ok(Cursor::of_query(rows)),
                Outcome::Done { .. } => unreachable!("{} gives rows", statement.tag()),
            };
        };
        let subscribing =
            super::subscribe::open((&self.front.gateway, &self.grant, &self.session.settings), subscribe, parameters);
        Ok(Cursor::of_subscription(unless_cancelled(&self.cancel, &mut self.wire, subscribing).await?))
    }

    /// Runs a portal. If it reaches the `limit` on rows it is suspended, and the next call continues it.
    pub async fn run_portal(&mut self, portal: &mut Portal, limit: Option<u64>) -> Result<()> {
        self.begin(portal).await?;
        check_promise(portal.promised.as_deref(), &self.columns_of(portal))?;
        let tag = match std::mem::replace(&mut portal.state, State::Done) {
            State::Empty => return self.wire.send(EmptyQueryResponse::new()).await,
            State::Done => return Err(refusal("55000", "the portal has already been run").into()),
            State::Open(mut cursor) => {
                let sent = self
                    .send_rows(&mut cursor, Encoding::Rows(&portal.formats), Limit { rows: limit, waits: true })
                    .await?;
                portal.state = State::Open(cursor);
                if Some(sent) == limit {
                    return self.wire.send(PortalSuspended::new()).await;
                }
                tag_with(portal.tag, sent)
            }
            State::Bound(statement, parameters) => {
                let is_rolled_back = statement.control() == Some(&Control::Commit) && self.session.has_failed();
                let count = match statement.directive() {
                    Some(directive) => self.direct(directive, &parameters, &portal.formats).await?,
                    None => self.change(&statement, &parameters).await?,
                };
                tag_with(if is_rolled_back { "ROLLBACK" } else { portal.tag }, count)
            }
        };
        self.wire.send(CommandComplete::new(tag)).await
    }

    fn columns_of(&self, portal: &Portal) -> Vec<Column> {
        match &portal.state {
            State::Bound(statement, _) if let Some(Directive::Fetch { cursor, .. }) = statement.directive() => {
                self.portals.get(cursor).map(Portal::columns).or(portal.promised.clone()).unwrap_or_default()
            }
            _ => portal.columns(),
        }
    }

    /// Runs a statement that returns no rows. Returns the number of rows that it wrote.
    async fn change(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<u64> {
        let outcome = unless_cancelled(&self.cancel, &mut self.wire, self.session.run(statement, parameters)).await?;
        if let Some(control) = statement.control() {
            self.close_for(control);
        }
        match outcome {
            Outcome::Done { rows, .. } => Ok(rows),
            Outcome::Rows(_) => Ok(0),
        }
    }

    /// Closes the portals that were made after the point to which the session has been rolled back, if it has been.
    pub fn close_undone(&mut self) {
        if let Some(undone) = self.session.settings.take_undone() {
            self.portals.retain(|_, portal| portal.stretch < undone);
        }
    }

    /// Closes what does not outlive such a statement.
    fn close_for(&mut self, control: &Control) {
        self.close_undone();
        match control {
            Control::Commit | Control::Rollback => self.portals.retain(|_, portal| portal.is_held),
            Control::DiscardAll => {
                self.portals.clear();
                self.prepared.clear();
            }
            _ => {}
        }
    }

    /// Carries out a directive. Returns the number of rows sent or received.
    async fn direct(&mut self, directive: &Directive, parameters: &[Parameter], formats: &[i16]) -> Result<u64> {
        match directive {
            Directive::Subscribe(_) => unreachable!("its portal is open"),
            Directive::Declare { cursor, source, with_hold } => {
                let portal = Portal::open(source.tag(), self.open(source, parameters).await?);
                self.add_portal(
                    cursor.clone(),
                    Portal { is_held: *with_hold || !self.session.settings.is_in_transaction(), ..portal },
                )?;
            }
            Directive::Fetch { cursor: name, count } => {
                let mut portal = self.take_portal(name)?;
                self.begin(&mut portal).await?;
                let State::Open(cursor) = &mut portal.state else {
                    return Err(refusal("24000", "the portal has no rows").into());
                };
                let sent =
                    self.send_rows(cursor, Encoding::Rows(formats), Limit { rows: *count, waits: false }).await?;
                self.portals.insert(name.clone(), portal);
                return Ok(sent);
            }
            Directive::Close(Some(name)) => _ = self.take_portal(name)?,
            Directive::Close(None) => self.portals.clear(),
            Directive::Deallocate(Some(name)) => _ = self.prepared.remove(name),
            Directive::Deallocate(None) => self.prepared.retain(|name, _| name.is_empty()),
            Directive::CopyIn { table, columns, format } => return self.copy_in(table, columns, format).await,
            Directive::CopyOut { source, whole, format } => {
                let source = match whole {
                    Some(name) => &Statement::selecting(&self.session.columns_to_copy(name).await?, name)
                        .map_err(freshet_gateway::Error::from)?,
                    None => source,
                };
                let cursor = self.open(source, parameters).await?;
                return self.copy_out(cursor, format).await;
            }
        }
        Ok(0)
    }
}

fn tag_with(tag: &str, rows: u64) -> String {
    match tag {
        "INSERT" => format!("INSERT 0 {rows}"),
        "SELECT" | "SUBSCRIBE" => format!("SELECT {rows}"),
        "UPDATE" | "DELETE" | "FETCH" | "COPY" => format!("{tag} {rows}"),
        _ => tag.to_owned(),
    }
}
