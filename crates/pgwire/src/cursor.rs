//! Rows that a client has yet to take: a query's, or a subscription's.
//!
//! A subscription's rows begin with an epoch and a kind. Each message becomes its `delete` rows, its `insert` rows, and
//! then one `progress` row, which says that the epoch is complete. A `snapshot` row before them tells the client to
//! discard the rows that it has. An `error` row says that the view has no rows to show until the next `snapshot`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use freshet_delivery::{Body, CutShort, DeltaRows, InError, Message, Reason, Snapshot, Subscription};
use freshet_gateway::{Error, Kind, Result, Rows};
use freshet_limits::{Budget, Claim};
use freshet_plan::{Column, Type, Value};
use freshet_protocol::PublicEpoch;
use freshet_protocol::results::Failure;
use freshet_rows::{Batch, value_at};
use freshet_scalar::print;

/// The rows that are on their way to a client may take this much without a claim. Only a wide row makes them take more.
const UNCLAIMED_BYTES_MAX: usize = 512 << 10;
/// They are held as values, and their text as a message and in the socket's buffer.
const TEXT_COPIES: usize = 2;
/// A row and its text may together be this many times the size of their budget. All copies then fit into `--memory`.
const WIDEST_ROW_FACTOR: usize = 2;

pub type Row = Vec<Value>;

pub struct Cursor {
    pub columns: Vec<Column>,
    /// The rows that are ready to be sent, each with its number of remaining copies.
    ready: VecDeque<(Row, i64)>,
    /// The claim on the memory budget for the rows in `ready`, if they are wide.
    memory: Option<Claim>,
    source: Source,
    /// That of the last message of a subscription.
    source_lag: Duration,
}

enum Source {
    /// A query's result, and when it was last read.
    Query(Box<Rows>, Instant),
    Feed(Box<Feed>),
    Exhausted,
}

struct Feed {
    subscription: Subscription,
    /// The remaining rows of the message that is being sent.
    message: Option<(PublicEpoch, MessageRows)>,
}

enum MessageRows {
    Snapshot(Snapshot),
    Delta(DeltaRows),
}

impl MessageRows {
    async fn next_batch(&mut self) -> Result<Option<Batch>, CutShort> {
        match self {
            MessageRows::Snapshot(snapshot) => snapshot.next_batch().await,
            MessageRows::Delta(delta) => Ok(delta.next_batch()),
        }
    }
}

/// The columns of a subscription to a view with the given columns.
pub fn feed_columns(view: &[Column]) -> Vec<Column> {
    let own = [("_epoch", Type::Int8), ("_kind", Type::Text), ("_reason", Type::Text)];
    own.into_iter().map(|(name, ty)| Column { name: name.into(), ty }).chain(view.iter().cloned()).collect()
}

impl Cursor {
    pub fn of_query(rows: Box<Rows>) -> Cursor {
        Cursor {
            columns: rows.columns.clone(),
            ready: VecDeque::new(),
            source_lag: Duration::ZERO,
            memory: None,
            source: Source::Query(rows, Instant::now()),
        }
    }

    pub fn of_subscription(subscription: Subscription) -> Cursor {
        let columns = feed_columns(subscription.shapes().next().map_or(&[], |shape| &shape.columns));
        Cursor {
            columns,
            ready: VecDeque::new(),
            source_lag: Duration::ZERO,
            memory: None,
            source: Source::Feed(Feed { subscription, message: None }.into()),
        }
    }

    /// Whether this is a query whose result has not been read for at least `duration`.
    pub fn is_idle_for(&self, duration: Duration) -> bool {
        matches!(self.source, Source::Query(_, read) if read.elapsed() >= duration)
    }

    /// Whether this is a subscription that has sent everything it has so far.
    pub fn is_caught_up(&self) -> bool {
        self.ready.is_empty() && matches!(&self.source, Source::Feed(feed) if feed.message.is_none())
    }

    pub fn is_query(&self) -> bool {
        matches!(self.source, Source::Query(..))
    }

    pub fn is_subscription(&self) -> bool {
        matches!(self.source, Source::Feed(_))
    }

    /// Whether the cursor keeps a result, a snapshot or a delta in memory until the client has taken the rest.
    pub fn holds_rows(&self) -> bool {
        self.has_source() && !self.is_caught_up()
    }

    /// The next row, if there is one without waiting.
    pub fn take(&mut self) -> Option<Row> {
        if let Source::Query(_, read) = &mut self.source {
            *read = Instant::now();
        }
        let (row, copies) = self.ready.front_mut()?;
        *copies -= 1;
        if *copies > 0 { Some(row.clone()) } else { self.ready.pop_front().map(|(row, _)| row) }
    }

    /// Waits for more rows, and returns false after the last. It fails if the rows are wide, and `budget` has no room.
    pub async fn fill(&mut self, budget: &Budget) -> Result<bool> {
        self.memory = None;
        match &mut self.source {
            Source::Exhausted => return Ok(false),
            Source::Query(rows, _) => match rows.next().await? {
                Some(batch) => {
                    self.claim(&batch, budget)?;
                    self.ready.extend(batch.to_values());
                }
                None => self.source = Source::Exhausted,
            },
            Source::Feed(feed) => match &mut feed.message {
                Some((epoch, rows)) => match (*epoch, rows.next_batch().await) {
                    (_, Err(why)) => {
                        self.source = Source::Exhausted;
                        return Err(Error::unavailable(why.to_string()));
                    }
                    (epoch, Ok(Some(batch))) => {
                        self.claim(&batch, budget)?;
                        self.changes(epoch, batch.to_values());
                    }
                    (epoch, Ok(None)) => {
                        feed.message = None;
                        self.mark(epoch, "progress", None);
                    }
                },
                None => match feed.subscription.next().await {
                    Some(message) if has_other_columns(&message, &self.columns) => {
                        self.source = Source::Exhausted;
                        return Err(columns_changed());
                    }
                    Some(message) => self.accept(message),
                    None => self.source = Source::Exhausted,
                },
            },
        }
        tokio::task::coop::consume_budget().await;
        Ok(true)
    }

    /// A row can't be divided, so it may overdraw the budget, unless others have done so already.
    fn claim(&mut self, batch: &Batch, budget: &Budget) -> Result<()> {
        if batch.bytes() <= UNCLAIMED_BYTES_MAX {
            return Ok(());
        }
        let columns = self.columns[self.columns.len() - batch.columns.len()..].iter().zip(&batch.columns);
        let printed = |(column, values): (&Column, &ArrayRef)| {
            (0..batch.len()).map(|row| print(&value_at(values, row), column.ty).len()).sum::<usize>()
        };
        let text_bytes: usize = columns.map(printed).sum();
        let refusal = if batch.bytes() + text_bytes > WIDEST_ROW_FACTOR * budget.capacity() {
            let error = Error::new(Kind::TooLarge, Failure::ROW_TOO_WIDE, "a row is too wide for this gateway");
            error.hint("Subscribe over HTTP, which sends a row in pieces, or give the gateway more --memory.")
        } else if budget.claimed() > budget.capacity() {
            budget.report_shortage();
            Error::overloaded("this gateway has no room for a row this wide at the moment")
        } else {
            self.memory.insert(budget.claim()).force(batch.bytes() + text_bytes * TEXT_COPIES);
            return Ok(());
        };
        // These rows are lost to the cursor, so it must give no later ones.
        self.source = Source::Exhausted;
        Err(refusal)
    }

    pub fn has_source(&self) -> bool {
        !matches!(self.source, Source::Exhausted)
    }

    /// Ends a subscription with a row that says why. Returns false for any other cursor.
    pub fn end(&mut self, reason: Reason) -> bool {
        let Source::Feed(feed) = &mut self.source else { return false };
        let message = feed.subscription.end(reason);
        self.accept(message);
        true
    }

    fn accept(&mut self, Message { epoch, body, source_lag, .. }: Message) {
        self.source_lag = source_lag;
        if let Some(InError { error, .. }) = body.errors().first() {
            if matches!(body, Body::Snapshot { .. }) {
                self.mark(epoch, "snapshot", None);
            }
            self.mark(epoch, "error", Some(format!("{}: {}", error.code, error.message)));
            return self.mark(epoch, "progress", None);
        }
        match body {
            Body::Snapshot { mut snapshots, .. } => {
                if let Source::Feed(feed) = &mut self.source {
                    feed.message = snapshots.pop().map(|(_, snapshot)| (epoch, MessageRows::Snapshot(snapshot)));
                }
                self.mark(epoch, "snapshot", None);
            }
            Body::Delta { mut deltas, .. } => {
                if let Source::Feed(feed) = &mut self.source {
                    feed.message =
                        deltas.pop_front().map(|(_, delta)| (epoch, MessageRows::Delta(DeltaRows::new(delta))));
                }
            }
            Body::Progress => self.mark(epoch, "progress", None),
            Body::End(reason) => {
                let detail = if let Reason::ViewFailed(failure) = &reason {
                    format!(": {}", failure.message)
                } else {
                    String::new()
                };
                self.mark(epoch, "end", Some(format!("{}{detail}", reason.name())));
                self.source = Source::Exhausted;
            }
        }
    }

    fn changes(&mut self, epoch: PublicEpoch, rows: Vec<(Row, i64)>) {
        for (row, count) in rows {
            let head = head(epoch, if count < 0 { "delete" } else { "insert" }, None);
            self.ready.push_back((head.into_iter().chain(row).collect(), count.abs()));
        }
    }

    fn mark(&mut self, epoch: PublicEpoch, kind: &str, reason: Option<String>) {
        let is_lagging = kind == "progress" && !self.source_lag.is_zero();
        let reason = if is_lagging { Some(format!("source_lag_ms: {}", self.source_lag.as_millis())) } else { reason };
        let mut row = head(epoch, kind, reason).to_vec();
        row.resize(self.columns.len(), Value::Null);
        self.ready.push_back((row, 1));
    }
}

fn has_other_columns(message: &Message, columns: &[Column]) -> bool {
    let Body::Snapshot { snapshots, .. } = &message.body else { return false };
    snapshots.iter().any(|(_, snapshot)| feed_columns(&snapshot.shape.columns) != columns)
}

/// The protocol can't change a result's columns midway. That is no `end`, since the view goes on. PostgreSQL gives this
/// SQLSTATE when a prepared statement's columns have changed.
fn columns_changed() -> Error {
    let message = "the columns of what you subscribe to have changed, and those of a running result can't";
    Error { sqlstate: "0A000", ..Error::new(Kind::Invalid, "columns_changed", message) }
        .hint("Run the SUBSCRIBE again. It begins with a snapshot that has the new columns.")
}

fn head(epoch: PublicEpoch, kind: &str, reason: Option<String>) -> [Value; 3] {
    [Value::Int(epoch.0 as i64), Value::Text(kind.into()), reason.map_or(Value::Null, Value::Text)]
}
