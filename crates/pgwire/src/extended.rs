//! The extended protocol: a statement is prepared, bound to parameters as a portal, and executed.
//!
//! Preparing only parses. A portal is planned when it runs, against the catalog of that moment.

use freshet_gateway::{Error, hold_text};
use freshet_plan::Column;
use freshet_scalar::Zone;
use freshet_sql::{Description, Directive, Parameter, Statement};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, TARGET_TYPE_BYTE_PORTAL,
    TARGET_TYPE_BYTE_STATEMENT,
};

use super::connection::{Connection, unless_cancelled};
use super::cursor::feed_columns;
use super::execute::{Portal, State, Told, is_binary};
use super::wire::{Fault, Result};
use super::{refusal, values};

/// The most text in one connection's prepared statements, counting an extra kilobyte for each. Drivers keep about a
/// hundred statements.
const PREPARED_BYTES_MAX: usize = 10 * 1024 * 1024;
/// Larger parameters are parsed on a statement's thread, since that would hold up the threads that serve sockets.
const INLINE_PARAMETER_BYTES_MAX: usize = 16 * 1024;
/// The most bytes of requests that are looked at before their turns, and of their statements' text.
const AHEAD_BYTES_MAX: usize = 256 * 1024;

pub struct Prepared {
    /// `None` for an empty query string.
    statement: Option<Statement>,
    /// The OIDs of the parameters' types, as the client gave them or was told them. An unknown type is 0.
    oids: Vec<u32>,
    /// Those that the client gave.
    declared: Vec<u32>,
    told: Told,
}

impl Prepared {
    pub fn size(&self) -> usize {
        1024 + self.statement.as_ref().map_or(0, |statement| statement.sql().len()) + 8 * self.oids.len()
    }

    /// How many parameters it takes.
    fn wanted(&self) -> usize {
        self.statement.as_ref().map_or(0, Statement::parameters).max(self.declared.len())
    }

    fn lacks_types_for(&self, bind: &Bind) -> bool {
        let lacks_type =
            |at| is_binary(&bind.parameter_format_codes, at) && self.oids.get(at).is_none_or(|oid| *oid == 0);
        (0..bind.parameters.len()).any(lacks_type)
    }

    fn parser_of(&self, bind: &Bind, zone: Zone) -> impl FnOnce() -> freshet_gateway::Result<Vec<Parameter>> + use<> {
        let read = |(at, bytes): (usize, &Option<bytes::Bytes>)| {
            let ty = self.oids.get(at).copied().and_then(freshet_scalar::oid::type_of);
            (
                bytes.clone(),
                ty,
                self.declared.get(at).copied().unwrap_or(0),
                is_binary(&bind.parameter_format_codes, at),
            )
        };
        let given: Vec<_> = bind.parameters.iter().enumerate().map(read).collect();
        move || {
            let parameters = given.iter().map(|(bytes, ty, oid, binary)| {
                Ok(values::parameter(bytes.as_deref(), *ty, *binary, &zone)?.declared_as(*oid))
            });
            parameters.collect()
        }
    }

    /// What this request will bind, unless that fails or takes long to tell.
    fn foresee(&self, bind: &Bind, zone: Zone) -> Option<(Statement, Vec<Parameter>)> {
        let is_plain = bind.parameters.len() == self.wanted()
            && !self.lacks_types_for(bind)
            && parameter_bytes(bind) <= INLINE_PARAMETER_BYTES_MAX;
        let statement = self.statement.as_ref().filter(|_| is_plain)?;
        Some((statement.clone(), self.parser_of(bind, zone)().ok()?))
    }
}

fn parameter_bytes(bind: &Bind) -> usize {
    bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum()
}

fn no_such_statement(name: &str) -> Error {
    refusal("26000", format!("prepared statement \"{name}\" does not exist"))
}

impl Connection {
    pub async fn parse(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.prepared.remove(&name);
        } else if self.prepared.contains_key(&name) {
            return Err(refusal("42P05", format!("prepared statement \"{name}\" already exists")).into());
        }
        let mut claim = self.front.gateway.memory.text.claim();
        hold_text(&mut claim, parse.query.len())?;
        let mut statements = self.session.parse(parse.query).await?;
        if statements.len() > 1 {
            return Err(refusal("42601", "cannot insert multiple commands into a prepared statement").into());
        }
        let prepared = Prepared {
            statement: statements.pop(),
            oids: parse.type_oids.clone(),
            declared: parse.type_oids,
            told: Told::default(),
        };
        let held: usize =
            self.prepared.iter().chain([(&name, &prepared)]).map(|(name, it)| name.len() + it.size()).sum();
        if held > PREPARED_BYTES_MAX {
            return Err(refusal("54000", "too many prepared statements").hint("DEALLOCATE some.").into());
        }
        self.prepared.insert(name, prepared);
        self.wire.send(ParseComplete::new()).await
    }

    pub async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.statement_name.clone().unwrap_or_default();
        let prepared = self.prepared.get(&name).ok_or_else(|| no_such_statement(&name))?;
        let (given, wanted) = (bind.parameters.len(), prepared.wanted());
        if given != wanted {
            let message = format!(
                "bind message supplies {given} parameters, but prepared statement \"{name}\" requires {wanted}"
            );
            return Err(refusal("08P01", message).hint("Give one value for each of $1 to the highest $n.").into());
        }
        if prepared.lacks_types_for(&bind) {
            self.infer(&name).await?;
        }
        let prepared = &self.prepared[&name];
        let parse = prepared.parser_of(&bind, self.session.settings.time_zone());
        let bytes = parameter_bytes(&bind);
        let parameters =
            if bytes <= INLINE_PARAMETER_BYTES_MAX { parse()? } else { self.session.start()?.compute(parse).await? };
        let mut portal = match &prepared.statement {
            Some(statement) => Portal::bound(statement.clone(), parameters),
            None => Portal::new("", State::Empty),
        };
        portal.bytes = prepared.size() + bytes;
        portal.formats = bind.result_column_format_codes;
        portal.promised.clone_from(&prepared.told.lock().unwrap());
        portal.told = prepared.told.clone();
        self.add_portal(bind.portal_name.unwrap_or_default(), portal)?;
        self.wire.send(BindComplete::new()).await
    }

    /// Infers the unknown types of a prepared statement's parameters, and returns its result's columns.
    async fn infer(&mut self, name: &str) -> Result<Vec<Column>> {
        let prepared = self.prepared.get_mut(name).ok_or_else(|| no_such_statement(name))?;
        let Some(statement) = &prepared.statement else { return Ok(Vec::new()) };
        let (source, gives_rows) = match statement.directive() {
            Some(Directive::Declare { source, .. } | Directive::CopyOut { source, .. }) => (source, false),
            _ => (statement, true),
        };
        let declared = prepared.oids.iter().map(|oid| freshet_scalar::oid::type_of(*oid)).collect();
        let of_columns = |columns| Description { parameters: Vec::new(), columns };
        let Description { parameters, columns } = match source.directive() {
            None => self.session.describe(source.clone(), declared).await?,
            Some(Directive::Subscribe(freshet_sql::Subscribe { query: Some(query), .. })) => {
                let Description { parameters, columns } = self.session.describe(query.clone(), declared).await?;
                Description { parameters, columns: feed_columns(&columns) }
            }
            Some(Directive::Subscribe(subscribe)) => {
                let all = format!("TABLE {}", freshet_sql::written_name_as_sql(&subscribe.view));
                let all = self.session.parse(all).await?.remove(0);
                of_columns(feed_columns(&self.session.describe(all, Vec::new()).await?.columns))
            }
            Some(Directive::Fetch { cursor, .. }) => {
                of_columns(self.portals.get(cursor).map(Portal::columns).unwrap_or_default())
            }
            Some(_) => Description::default(),
        };
        prepared.oids.resize(prepared.oids.len().max(parameters.len()), 0);
        for (oid, ty) in prepared.oids.iter_mut().zip(parameters).filter(|(oid, _)| **oid == 0) {
            *oid = values::oid_and_size(ty).0;
        }
        Ok(if gives_rows { columns } else { Vec::new() })
    }

    pub async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        if describe.target_type != TARGET_TYPE_BYTE_STATEMENT {
            let mut portal = self.take_portal(&name)?;
            self.session.expect_more(!self.wire.is_last_execute_next());
            // A write may run early only if its client has asked for that too.
            let runs_next = matches!(self.wire.next_request(), Some((b'E', body)) if body.split(|it| *it == 0).next() == Some(name.as_bytes()));
            match portal.has_returning() && !runs_next {
                true => self.describe_write(&mut portal).await?,
                false => self.describe_portal(&mut portal).await?,
            }
            self.portals.insert(name, portal);
            return Ok(());
        }
        let columns = self.infer(&name).await?;
        let prepared = self.prepared.get_mut(&name).expect("it was just described");
        *prepared.told.lock().unwrap() = Some(columns.clone());
        self.wire.send(ParameterDescription::new(prepared.oids.clone())).await?;
        if columns.is_empty() { self.wire.send(NoData::new()).await } else { self.send_columns(&columns, &[]).await }
    }

    /// Runs a portal. If that fails, the portal is closed.
    pub async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.take_portal(&name)?;
        if !self.session.settings.is_in_transaction() {
            // The client can't be waiting for this statement's reply yet, unless it is about to send a `COPY`'s data.
            let is_last = self.wire.is_sync_next(portal.changes_something() && !portal.is_copy()).await?;
            self.session.expect_more(!is_last);
        }
        if matches!(self.wire.next_request(), Some((b'B' | b'H', _))) {
            Box::pin(self.run_ahead(&portal)).await?;
        }
        let is_pipelined = portal.is_insert()
            && !portal.has_returning()
            && matches!(self.wire.next_without_flush(), Some((b'P' | b'B', _)));
        self.session.put_off_lookup(is_pipelined.then(|| self.wire.position()));
        let outcome = self.run_portal(&mut portal, u64::try_from(execute.max_rows).ok().filter(|rows| *rows > 0)).await;
        self.session.put_off_lookup(None);
        outcome?;
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Shows the session this portal's statement, and those that the requests which have arrived will execute after it.
    async fn run_ahead(&mut self, portal: &Portal) -> Result<()> {
        let State::Bound(statement, parameters) = &portal.state else { return Ok(()) };
        let (reach, mut claim) = (self.session.reach_from(statement), self.front.gateway.memory.text.claim());
        if reach == 0 || hold_text(&mut claim, 2 * AHEAD_BYTES_MAX).is_err() {
            return Ok(());
        }
        let (mut statements, mut bound, mut bytes) = (vec![(statement.clone(), parameters.clone())], None, 0);
        for request in self.wire.peek(AHEAD_BYTES_MAX) {
            match request {
                _ if statements.len() == reach || bytes > AHEAD_BYTES_MAX => break,
                Request::Bind(bind) if bind.portal_name.is_none() && bound.is_none() => {
                    let prepared = self.prepared.get(bind.statement_name.as_deref().unwrap_or_default());
                    let Some(it) = prepared.and_then(|it| it.foresee(&bind, self.session.settings.time_zone())) else {
                        break;
                    };
                    bytes += it.0.sql().len();
                    bound = Some(it);
                }
                Request::Execute(Execute { name: None, .. }) if bound.is_some() => statements.extend(bound.take()),
                Request::Describe(Describe { target_type: TARGET_TYPE_BYTE_PORTAL, name: None, .. })
                    if bound.is_some() => {}
                Request::Flush(_) => {}
                _ => break,
            }
        }
        if std::mem::take(&mut self.wire.has_news) {
            self.session.note_arrival();
        }
        unless_cancelled(&self.cancel, &mut self.wire, self.session.run_ahead(statements.into_iter())).await
    }

    /// Ends a run of inserts whose lookups were put off, unless the request with this `outcome` has succeeded and the next
    /// one continues that run. The first insert with a duplicate gets the error, and the requests after it get no reply.
    pub async fn check_inserts(&mut self, outcome: Result<()>) -> Result<()> {
        let Some(mut reply) = self.session.first_unchecked_reply() else { return outcome };
        // PostgreSQL would have skipped these after an error, so they must leave nothing behind that has a name.
        let continues = match self.wire.next_without_flush() {
            Some((b'P' | b'B', [0, ..])) => true,
            Some((b'D', [b'P', 0]) | (b'E', [0, ..])) => {
                self.portals.get("").is_some_and(|it| it.is_insert() && !it.has_returning())
            }
            _ => false,
        };
        match &outcome {
            Ok(()) if continues => return outcome,
            Ok(()) | Err(Fault::Refused(_)) => {}
            Err(_) => return outcome,
        }
        let look_up = async {
            self.session.look_up_keys().await.map_err(|(failed, error)| {
                reply = failed;
                error
            })
        };
        let checked = unless_cancelled(&self.cancel, &mut self.wire, look_up).await;
        checked.inspect_err(|_| self.wire.take_back(reply)).and(outcome)
    }

    pub async fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        if close.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.prepared.remove(&name);
        } else {
            self.portals.remove(&name);
        }
        self.wire.send(CloseComplete::new()).await
    }
}
