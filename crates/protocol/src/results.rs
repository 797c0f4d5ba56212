//! How a gateway gets results from the workers.
//!
//! Workers hold nothing on a gateway's behalf: it asks every member of one generation the same question, and the
//! answers together cover every vnode. Since epochs are deterministic, a complete set of answers is right even if the
//! generation has ended meanwhile; answers of different generations are never mixed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::backlog::{BacklogId, BacklogQuestion, BacklogReply};
use crate::{Epoch, Generation, Rank, TableId, ViewId, ViewSet, Vnode};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub id: u64,
    pub generation: Generation,
    /// Only this member may answer. An address may lead to another worker than the one that advertised it.
    pub to: Rank,
    pub question: Question,
}

/// A worker answers once it has finished the epoch asked for, however long that takes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// What changed in these views in each epoch of `after + 1 ..= upto`. The worker leaves out the views with the most
    /// changes, until the rest fit into `bytes_max`.
    Changes { views: ViewSet, after: Epoch, upto: Epoch, bytes_max: u64 },
    /// A page of about `bytes_max` of one view's changes in `after + 1 ..= upto`. The first page is `from` 0.
    ChangesPage { view: ViewId, after: Epoch, upto: Epoch, from: u64, bytes_max: u64 },
    /// A page of the rows at `epoch`: whole vnodes, from `from` upwards. If it has over `bytes_max`, only its size is given.
    /// With a `freshet_rows::lookup::Sieve`, it has only the rows and columns that pass.
    Contents { source: Source, epoch: Epoch, from: Vnode, on_error: OnError, bytes_max: u64, sieve: Option<Bytes> },
    /// All rows at `epoch` of those of these views that are small. It saves a question for each.
    SmallViews { views: Vec<ViewId>, epoch: Epoch },
    /// Some rows at `epoch` of a keyed view, an index or a keyed table. Each is a `freshet_rows::lookup::Lookup` that
    /// names the keys to look under.
    Lookups { source: Source, epoch: Epoch, lookups: Vec<Bytes>, on_error: OnError },
    /// What each operator has done here, once `epoch` has finished.
    Profile { epoch: Epoch },
    /// Keeps `epoch` readable for a while, as the page of a read that has more to come does.
    Keep { epoch: Epoch },
    /// Has one view's changes in one epoch kept for some seconds more, whatever their age and size.
    KeepChanges { view: ViewId, epoch: Epoch },
    /// About the changes that a sink has yet to send.
    Backlog { id: BacklogId, epoch: Epoch, asked: BacklogQuestion },
    /// A digest of the rows at `epoch` of each view that has rows to show.
    Digests { epoch: Epoch },
    /// Has a `freshet_scans::Job` run on these slices. It needs no state, so any worker answers, within [`SCAN_TIME_MAX`].
    Scan { job: Bytes, inputs: Vec<crate::work::Input> },
}

/// A worker declines a [`Question::Scan`] that it has not done by then. It is well below the time after which a gateway
/// doubts a silent connection.
pub const SCAN_TIME_MAX: std::time::Duration = std::time::Duration::from_secs(1);

/// A gateway takes a page of up to this size as it comes. It wants to be told first of a larger one, as of a very wide row.
pub const UNANNOUNCED_PAGE_BYTES_MAX: u64 = 4 << 20;

impl Question {
    /// The epoch that must have finished.
    pub fn epoch(&self) -> Epoch {
        match *self {
            Question::Changes { upto, .. } | Question::ChangesPage { upto, .. } => upto,
            Question::Profile { epoch } | Question::Keep { epoch } | Question::Digests { epoch } => epoch,
            Question::Scan { .. } => Epoch(0),
            Question::KeepChanges { epoch, .. } | Question::Backlog { epoch, .. } => epoch,
            Question::Contents { epoch, .. } | Question::SmallViews { epoch, .. } | Question::Lookups { epoch, .. } => {
                epoch
            }
        }
    }

    /// Whether it needs the state as it was at its epoch. A sink's backlog has its old epochs in the present state.
    pub fn reads_past_state(&self) -> bool {
        !self.is_about_changes() && !matches!(self, Question::Backlog { .. })
    }

    /// Whether it asks about changes, which workers keep for a minute. All else is read from their state.
    pub fn is_about_changes(&self) -> bool {
        matches!(self, Question::Changes { .. } | Question::ChangesPage { .. } | Question::KeepChanges { .. })
    }
}

/// What a question for a view's rows gets if the view is in error at that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnError {
    /// [`Reply::InError`].
    Refuse,
    /// The rows that do not fail. They are no answer to the view's query and must not be shown. But taking the view's
    /// changes back from them gives its rows at an epoch before the error.
    GiveRemainingRows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Source {
    View(ViewId),
    /// A keyed table.
    Table(TableId),
    /// The late rows of an append-only table.
    Late(TableId),
}

impl Source {
    /// The name under which [`Question::Changes`] asks for it. Tables and views are numbered together, so a keyed table
    /// goes by its own number. No changes are kept of late rows.
    pub fn changes_id(self) -> Option<ViewId> {
        match self {
            Source::View(view) => Some(view),
            Source::Table(table) => Some(ViewId(table.0)),
            Source::Late(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub id: u64,
    /// The newest epoch that this worker has finished, so that a gateway that is behind can ask for more at once.
    pub done: Epoch,
    pub reply: Reply,
}

/// `rows` are everywhere whole rows with signed counts (`freshet_rows::Changes`), and may be concatenated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// A view may have several changes for an epoch, which have no row in common. `failures` names the views that
    /// are stopped or dropped. One worker gives the `errors`: those in force at `after`, and every change up to `upto`.
    Changes {
        changes: Vec<Change>,
        failures: Vec<Failure>,
        errors: Vec<ErrorChange>,
        /// The changes that did not fit. A view's are either all here or all in `changes`.
        left_out: Vec<ChangeSize>,
    },
    /// `next` is where the following page starts. It means something only to this worker, in this generation.
    ChangesPage {
        changes: Vec<Change>,
        next: Option<u64>,
    },
    /// `next` is where the following page starts. `failure` is set if the view is stopped or dropped.
    Contents {
        rows: Bytes,
        next: Option<Vnode>,
        failure: Option<Failure>,
    },
    /// The page that was asked for has this many bytes, which is more than the question allows.
    LargePage(u64),
    /// One worker gives this in place of [`Reply::Contents`] if the view is in error at that epoch. The others' rows are
    /// then no answer to the query.
    InError(ViewError),
    /// Of a view in neither list this worker has no rows. For one that is left out, ask for its contents.
    SmallViews {
        rows: Vec<(ViewId, Bytes)>,
        left_out: Vec<ViewId>,
    },
    /// By the lookup's position in the question, which may be listed once for each of the worker's threads. Of one that is not listed this worker has no rows. If the relation has
    /// failed or is in error, the reply is the one to [`Question::Contents`].
    Lookups(Vec<(u32, Found)>),
    Profile(Vec<OperatorProfile>),
    Kept,
    Backlog(BacklogReply),
    /// That is no longer retained. Ask about a later epoch.
    TooOld,
    /// This worker has left that generation. Ask the members of the next.
    Superseded,
    /// This worker's share of each digest. All members' shares add up to it, wrapping around.
    Digests(Vec<(ViewId, u64)>),
    /// An encoded `freshet_scans::Outcome`, unless the worker leaves the slices to the gateway.
    Scanned(Option<Bytes>),
}

/// One worker's part of the answer to one lookup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Found {
    Rows(Bytes),
    /// The earlier lookups took all the time that one question may. Ask again.
    Postponed,
    /// It alone would take more than that. Read the relation in pages.
    TooMany,
}

/// Why a [`Reply`] is of no use, from the most hopeful reason to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortfall {
    Nothing,
    /// A later epoch may do.
    TooOld,
    /// A view is stopped or dropped.
    Failed,
    /// The team does not compute a view, or did not yet.
    Elsewhere,
}

/// Once a worker has read this much for [`Question::SmallViews`], it leaves out the remaining views.
const SMALL_VIEWS_BYTES_MAX: usize = 1 << 20;

impl Reply {
    /// What it lacks of what was asked for. Another team that computes the same views may do better.
    pub fn shortfall(&self) -> Shortfall {
        let of = |failure: &Failure| if failure.is_elsewhere() { Shortfall::Elsewhere } else { Shortfall::Failed };
        match self {
            Reply::Changes { failures, .. } => failures.iter().map(of).max().unwrap_or(Shortfall::Nothing),
            Reply::Contents { failure, .. } => failure.as_ref().map_or(Shortfall::Nothing, of),
            Reply::InError(_) | Reply::LargePage(_) | Reply::Lookups(_) | Reply::SmallViews { .. } => {
                Shortfall::Nothing
            }
            Reply::ChangesPage { .. } | Reply::Profile(_) | Reply::Kept => Shortfall::Nothing,
            Reply::Backlog(_) | Reply::Digests(_) | Reply::Scanned(_) => Shortfall::Nothing,
            Reply::TooOld | Reply::Superseded => Shortfall::TooOld,
        }
    }

    /// Answers [`Question::SmallViews`] from the answers about each view's first page.
    pub fn small_views(views: &[ViewId], epoch: Epoch, mut answer: impl FnMut(&Question) -> Reply) -> Reply {
        let (mut small, mut left_out, mut bytes) = (Vec::new(), Vec::new(), 0);
        for &view in views {
            let first_page = Question::Contents {
                source: Source::View(view),
                epoch,
                from: Vnode(0),
                on_error: OnError::Refuse,
                bytes_max: UNANNOUNCED_PAGE_BYTES_MAX,
                sieve: None,
            };
            let Some(Reply::Contents { rows, next, failure: None }) =
                (bytes < SMALL_VIEWS_BYTES_MAX).then(|| answer(&first_page))
            else {
                left_out.push(view);
                continue;
            };
            bytes += rows.len();
            match next {
                Some(_) => left_out.push(view),
                None => small.extend((!rows.is_empty()).then_some((view, rows))),
            }
        }
        Reply::SmallViews { rows: small, left_out }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub epoch: Epoch,
    pub view: ViewId,
    pub rows: Bytes,
}

/// Stands for a [`Change`] that was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeSize {
    pub epoch: Epoch,
    pub view: ViewId,
    /// Its rows take no more than this.
    pub bytes: u64,
}

/// From this epoch on, a view is in this error, or in none. Its changes go on meanwhile, without the rows that fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorChange {
    pub epoch: Epoch,
    pub view: ViewId,
    pub error: Option<ViewError>,
}

/// Why a view's query fails on the data of some epoch. It lasts only as long as its cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewError {
    /// PostgreSQL's name for the condition, such as `division_by_zero`.
    pub code: String,
    /// What went wrong, in which expression, and on which value. It is the only field that may show data.
    pub message: String,
    /// The call that failed, such as `100 / sum(n)`, if it is known.
    pub expression: Option<String>,
}

impl ViewError {
    /// The vnode that keeps the errors of all views. Only its owner can say that a view is in error.
    pub const VNODE: Vnode = Vnode(0);

    /// The same error for somebody who may not see the data: its message has only the code and the expression.
    #[must_use]
    pub fn without_value(&self) -> ViewError {
        let condition = self.code.replace('_', " ");
        let message = match &self.expression {
            Some(expression) => format!("{condition}, in {expression}"),
            None => condition,
        };
        ViewError { message, ..self.clone() }
    }
}

/// A view is not computed at all, because it was stopped or dropped. Nothing can be said of it at any epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub view: ViewId,
    /// The interface's error code, such as `out_of_memory`.
    pub code: String,
    pub message: String,
}

impl Failure {
    pub const ELSEWHERE: &str = "view_in_other_pool";
    /// A team's answer for a view that exists, and that it does not compute. No client sees it.
    pub fn elsewhere(view: ViewId) -> Failure {
        Failure::stopped(view, Failure::ELSEWHERE, "the view is in another pool")
    }

    pub fn is_elsewhere(&self) -> bool {
        self.code == Failure::ELSEWHERE
    }

    pub fn dropped(view: ViewId) -> Failure {
        Failure::stopped(view, "view_dropped", "the view was dropped")
    }

    /// A view's failure with this code and message.
    pub fn stopped(view: ViewId, code: &str, message: &str) -> Failure {
        Failure { view, code: code.into(), message: message.into() }
    }

    pub fn out_of_memory(view: ViewId) -> Failure {
        Failure::stopped(view, "out_of_memory", "the view, or one that it reads, was stopped for lack of memory")
    }

    pub const REPLICAS_DISAGREE: &str = "replicas_disagree";
    pub const ROW_TOO_WIDE: &str = "row_too_wide";

    /// What the user can do about it.
    pub fn hint(&self) -> &'static str {
        if self.code == "query_too_costly" {
            "Narrow the live query, or make a materialized view of it. The view that it reads is running."
        } else if self.code == Failure::ROW_TOO_WIDE {
            "Delete that row, or use a gateway whose --memory is over twice its size. The view is running."
        } else if self.code == Failure::REPLICAS_DISAGREE {
            "This is a bug in Freshet. Please report it, and send ALTER MATERIALIZED VIEW name RESUME."
        } else {
            "Remove the rows that cause it or add workers, and then send ALTER MATERIALIZED VIEW name RESUME."
        }
    }
}

/// What one operator has done since the dataflow last changed, and what it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorProfile {
    /// The operator's node in the catalog's graph.
    pub node: u32,
    pub cpu_micros: u64,
    pub rows_in: u64,
    pub rows_out: u64,
    pub state_bytes: u64,
}

impl OperatorProfile {
    /// Adds another worker's share of the same operator.
    pub fn add(&mut self, other: &Self) {
        self.node = other.node;
        self.cpu_micros += other.cpu_micros;
        self.rows_in += other.rows_in;
        self.rows_out += other.rows_out;
        self.state_bytes += other.state_bytes;
    }
}
