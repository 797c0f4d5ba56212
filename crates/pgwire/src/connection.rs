//! One client's connection: handles its messages in order, and implements the simple query protocol.
//!
//! Outside `BEGIN`, a simple query is one transaction, and so are the extended protocol's messages up to a `Sync`. The
//! session holds the transaction, which is therefore rolled back when the connection ends.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::{Error, Grant, Memory, Session, hold_text};
use freshet_limits::Claim;
use freshet_plan::LATE_SUFFIX;
use freshet_protocol::Epoch;
use freshet_sql::Statement;
use futures::future::select;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, NoticeResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::execute::{Portal, State, gives_rows};
use super::extended::Prepared;
use super::startup::Greeted;
use super::wire::{Fault, Result, Wire, fields, violation};
use super::{Front, refusal};

/// A query whose result is not read for this long is closed, since it counts among its token's running
/// statements.
const IDLE_QUERY_MAX: Duration = Duration::from_secs(60);

/// How long a client has to take the error that ends its connection.
const FAREWELL_MAX: Duration = Duration::from_secs(10);

/// The bytes of prepared statements and portals that a connection may keep without charging the gateway's memory
/// budget. It is enough for a driver's statement cache.
const FREE_STATEMENT_BYTES: usize = 256 * 1024;

/// A connection whose open transaction holds more than this is closed if it is idle while the gateway is short of memory.
const IDLE_TRANSACTION_BYTES_MAX: usize = 1024 * 1024;

pub struct Connection {
    pub front: Arc<Front>,
    pub wire: Wire,
    pub grant: Grant,
    /// The values of the reported settings, as the client knows them.
    reported: Vec<String>,
    pub session: Session,
    pub cancel: Arc<Notify>,
    pub prepared: HashMap<String, Prepared>,
    /// The open portals, by name. A cursor is a portal too.
    pub portals: HashMap<String, Portal>,
    text_memory: Claim,
}

impl Connection {
    pub fn new(front: Arc<Front>, greeted: Greeted, client: IpAddr, cancel: Arc<Notify>) -> Connection {
        let Greeted { wire, grant, settings } = greeted;
        let client = grant.qualify(&client.to_string());
        let mut session = front.gateway.session(client, Epoch(0), grant.clone());
        let reported = settings.reported().map(|(_, value)| value.to_owned()).collect();
        session.settings = settings;
        let (prepared, portals) = Default::default();
        let text_memory = front.gateway.memory.text.claim();
        Connection { text_memory, front, wire, grant, reported, session, cancel, prepared, portals }
    }

    pub async fn run(mut self) {
        let grant = self.grant.clone();
        let ended = tokio::select! {
            ended = self.converse() => ended,
            () = grant.cut_off() => grant.is_valid().map_err(Fault::Fatal),
        };
        if let Err(Fault::Fatal(error) | Fault::Refused(error)) = ended {
            let farewell = async {
                self.wire.send_error("FATAL", &error).await?;
                self.wire.flush().await
            };
            timeout(FAREWELL_MAX, farewell).await.ok();
        }
    }

    async fn converse(&mut self) -> Result<()> {
        self.ready().await?;
        // After an error, the extended protocol ignores all messages up to the next `Sync`.
        let mut failed = false;
        loop {
            let request = self.receive().await?;
            if std::mem::take(&mut self.wire.has_news) {
                self.session.note_arrival();
            }
            let ends_exchange = matches!(request, Request::Query(_) | Request::Sync(_));
            let outcome = match request {
                Request::Terminate(_) => return Ok(()),
                Request::Sync(_) => Ok(()),
                _ if failed => continue,
                Request::Query(query) => self.simple_query(query.query).await,
                Request::Parse(parse) => self.parse(parse).await,
                Request::Bind(bind) => self.bind(bind).await,
                Request::Describe(describe) => self.describe(describe).await,
                Request::Execute(execute) => self.execute(execute).await,
                Request::Close(close) => self.close(close).await,
                Request::Flush(_) => self.wire.flush().await,
                // These are the remaining messages of a `COPY` that has failed.
                Request::CopyData(_) | Request::CopyDone(_) | Request::CopyFail(_) => Ok(()),
                _ => Err(violation("this message is out of place")),
            };
            self.wire.holding = None;
            let outcome = outcome.and_then(|()| self.account_for_statements());
            let mut outcome = self.check_inserts(outcome).await;
            if ends_exchange && outcome.is_ok() {
                outcome = unless_cancelled(&self.cancel, &mut self.wire, self.session.commit_request()).await;
            }
            failed = match outcome {
                Err(Fault::Refused(error)) => {
                    let error = self.session.fail(error);
                    self.close_undone();
                    self.wire.send_error("ERROR", &error).await.map(|()| !ends_exchange)?
                }
                outcome => outcome.map(|()| false)?,
            };
            if ends_exchange {
                self.ready().await?;
            }
        }
    }

    async fn receive(&mut self) -> Result<Request> {
        loop {
            self.portals
                .retain(|_, it| !matches!(&it.state, State::Open(cursor) if cursor.is_idle_for(IDLE_QUERY_MAX)));
            let Memory { statements, delivery, .. } = &self.front.gateway.memory;
            let holds = |portal: &Portal| matches!(&portal.state, State::Open(cursor) if cursor.holds_rows());
            let any_holds = self.portals.values().any(holds);
            tokio::select! {
                biased;
                () = self.front.stopping.cancelled() => return Err(stopping()),
                request = self.wire.receive(&self.front.gateway.memory.text) => return request,
                _ = select(Box::pin(statements.eviction()), Box::pin(delivery.eviction())), if any_holds => {
                    self.portals.retain(|_, portal| !holds(portal));
                }
                () = statements.eviction(), if self.session.held_bytes() > IDLE_TRANSACTION_BYTES_MAX => {
                    let message = "the transaction was rolled back, since it was idle while others needed its memory";
                    return Err(Fault::Fatal(Error::overloaded(message)));
                }
                () = sleep(IDLE_QUERY_MAX / 4), if !self.portals.is_empty() => {}
            }
        }
    }

    /// Charges the text of the prepared statements and portals to the gateway's memory budget. If it does not fit, the
    /// connection ends.
    fn account_for_statements(&mut self) -> Result<()> {
        let portals = self.portals.iter().map(|(name, portal)| name.len() + portal.bytes);
        let bytes: usize = self.prepared.iter().map(|(name, it)| name.len() + it.size()).chain(portals).sum();
        if let Err(error) = hold_text(&mut self.text_memory, bytes.saturating_sub(FREE_STATEMENT_BYTES)) {
            return Err(Fault::Fatal(error));
        }
        Ok(())
    }

    async fn ready(&mut self) -> Result<()> {
        let is_in_transaction = self.session.settings.is_in_transaction();
        if !is_in_transaction {
            self.portals.retain(|_, portal| portal.is_held);
        }
        self.session.end_exchange();
        for notice in std::mem::take(&mut self.session.notices) {
            self.wire.send_notice(&notice).await?;
        }
        for (table, rows) in std::mem::take(&mut self.session.late_rows) {
            let (rows, were, are) =
                if rows == 1 { ("1 row".into(), "was", "is") } else { (format!("{rows} rows"), "were", "are") };
            let message = format!("{rows} {were} behind the watermark of {table}, and {are} in {table}{LATE_SUFFIX}");
            let warning = refusal("01000", message).hint("No view of the table has a late row.");
            self.wire.send(NoticeResponse::new(fields("WARNING", &warning))).await?;
        }
        for ((name, value), known) in self.session.settings.reported().zip(&mut self.reported) {
            if value != known {
                value.clone_into(known);
                self.wire.send(ParameterStatus::new(name.into(), value.into())).await?;
            }
        }
        let status = match (is_in_transaction, self.session.has_failed()) {
            (false, _) => TransactionStatus::Idle,
            (true, false) => TransactionStatus::Transaction,
            (true, true) => TransactionStatus::Error,
        };
        self.wire.send(ReadyForQuery::new(status)).await
    }

    async fn simple_query(&mut self, sql: String) -> Result<()> {
        self.grant.is_valid()?;
        let gateway = self.front.gateway.clone();
        let mut claim = gateway.memory.text.claim();
        hold_text(&mut claim, sql.len())?;

        let statements = unless_cancelled(&self.cancel, &mut self.wire, self.session.parse(sql)).await?;
        if statements.is_empty() {
            return self.wire.send(EmptyQueryResponse::new()).await;
        }
        let mut rest = &statements[..];
        for run in statements.chunk_by(|first, second| first.is_ddl() && second.is_ddl()) {
            unless_cancelled(&self.cancel, &mut self.wire, self.session.look_ahead(rest)).await?;
            rest = &rest[run.len()..];
            match run {
                [statement] => self.simple_statement(statement).await?,
                // Consecutive DDL statements are applied as one change of the catalog, with one backfill.
                ddl => {
                    unless_cancelled(&self.cancel, &mut self.wire, self.session.run_ddl(ddl)).await?;
                    for statement in ddl {
                        self.wire.send(CommandComplete::new(statement.tag().into())).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn simple_statement(&mut self, statement: &Statement) -> Result<()> {
        let mut portal = Portal::bound(statement.clone(), Vec::new());
        if gives_rows(statement) {
            self.describe_portal(&mut portal).await?;
        }
        self.run_portal(&mut portal, None).await
    }
}

pub fn stopping() -> Fault {
    Fault::Fatal(Error { sqlstate: "57P01", ..Error::unavailable("this gateway is shutting down") })
}

/// Runs `work`, unless the client cancels it or hangs up first. The future is then dropped, which interrupts the work.
pub async fn unless_cancelled<T>(
    cancel: &Notify,
    wire: &mut Wire,
    work: impl Future<Output = freshet_gateway::Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        () = cancel.notified() => Err(cancelled()),
        outcome = work => Ok(outcome?),
        () = wire.hung_up() => Err(Fault::Gone),
    }
}

pub fn cancelled() -> Fault {
    refusal("57014", "canceling statement due to user request").hint("Nothing was applied.").into()
}
