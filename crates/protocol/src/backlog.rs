//! How a gateway reads a sink's *backlog*: the changes of one view that have yet to reach the sink's destination.
//!
//! A backlog is state of the workers. Only epochs that are in a checkpoint are read, so what has been sent is never
//! computed again. A read names vnodes and no worker, so any generation can continue it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Generation, TeamId, Timestamp, Vnode};

/// Backlogs are numbered together with tables and views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BacklogId(pub u32);

/// A [fork](crate::fork)'s copy of a backlog. The fork stays open, and keeps what it has saved, until the sink is past that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkedBacklog {
    /// Up to this epoch it equals the first team's backlog. No team deletes a later one while the copy is listed, but
    /// the fork nets those that have been sent.
    pub base: Epoch,
    /// Whether the fork has the sink's view, or one that is staged to replace that.
    pub has_view: bool,
    /// Whether the catalog has stopped the last such views that it had.
    pub is_stopped: bool,
}

/// What a team owes to sinks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OwedToSinks {
    #[default]
    Nothing,
    /// It must keep its checkpoint, even past its `max_lag`, and save every epoch that a screen may have shown.
    SavedEpochs,
    /// It must also compute each view up to the epoch that takes the view away, however long ago that was sealed.
    AllEpochs,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BacklogQuestion {
    /// Asks for a [`Survey`] of the epochs that follow `after`. The log has recorded that those up to `sent` have
    /// arrived, so the workers may delete them. But a worker knows the [base](ForkedBacklog::base) of every fork from before
    /// `sent` only if its catalog has adopted the one that is named after `newest_fork`.
    Survey { after: Epoch, sent: Epoch, newest_fork: Generation },
    /// Asks for the changes of as many whole epochs of `after + 1 ..= upto` as fit into `bytes_max`.
    Epochs { after: Epoch, upto: Epoch, bytes_max: u64 },
    /// Asks for about `bytes_max` of the net change in `after + 1 ..= upto`, as whole vnodes of `from .. until`. It
    /// includes a snapshot that the sink does not want only if `is_whole` is set.
    Page { after: Epoch, upto: Epoch, from: Vnode, until: Vnode, bytes_max: u64, is_whole: bool },
    /// Asks for the [`Doubt`]s of `after + 1 ..= upto`.
    Doubts { after: Epoch, upto: Epoch },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BacklogReply {
    Survey(Survey),
    Epochs(BacklogEpochs),
    Page(BacklogPage),
    /// In order, each with its epoch and that epoch's time. Only one worker knows them.
    Doubts(Vec<((Epoch, Timestamp), Doubt)>),
    /// The backlog has not begun, or has been dropped, or the snapshot that was asked for is still being copied.
    NotReady,
    /// Another gateway has sent these epochs, and they are deleted.
    Sent,
    /// The pool has begun again without its state, so changes are missing.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The backlog's first epoch.
    pub began: Epoch,
    /// The first epoch that may have changes, and its time.
    pub oldest: Option<(Epoch, Timestamp)>,
    pub bytes: u64,
    /// In order, and at most [`Survey::GAPS_MAX`] for one backlog. Only one worker knows them.
    pub gaps: Vec<Gap>,
    /// The time of each epoch that ends one of them.
    pub gap_ends: BTreeMap<Epoch, Timestamp>,
    /// The epochs in which a view with another placement took over. A key's old and new rows are then in different vnodes.
    pub repartitions: Vec<Epoch>,
    /// The forks that may fill those gaps. They come from the same worker, so that they are no older.
    pub forks: BTreeMap<TeamId, ForkedBacklog>,
}

impl Survey {
    pub const GAPS_MAX: usize = 1000;

    /// Adds what another thread or worker has found, or the survey of another backlog.
    pub fn add(&mut self, other: Survey) {
        self.began = self.began.max(other.began);
        self.oldest = self.oldest.into_iter().chain(other.oldest).min();
        self.bytes += other.bytes;
        self.gaps.extend(other.gaps);
        self.gap_ends.extend(other.gap_ends);
        self.repartitions.extend(other.repartitions);
        self.forks.extend(other.forks);
    }
}

/// The epochs `start .. end`, at which the view had no answer. Their changes count only when they are netted with those of `end`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub start: Epoch,
    pub end: Option<Epoch>,
    pub cause: GapCause,
}

/// Why a view had no answer. Backlogs store the position of a variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapCause {
    /// It did not have all its rows yet.
    Incomplete,
    /// It was stopped. In one team's backlog, it may also have been in another team.
    Stop,
    /// The backlog has each epoch's changes of the rows that did not fail.
    Error,
    /// Some epochs were computed and can't be read, as when a view in error is stopped.
    Mixed,
    /// As `Error`, and the changes of its first epoch are known to be those of the one written row that caused it.
    BadRow,
}

impl GapCause {
    /// Whether the view was in error, and never stopped.
    pub fn is_error(self) -> bool {
        matches!(self, GapCause::Error | GapCause::BadRow)
    }

    /// The cause of a gap that has had this one, and then the other.
    #[must_use]
    pub fn and(self, other: GapCause) -> GapCause {
        match (self, other) {
            (GapCause::Incomplete | GapCause::Error, GapCause::BadRow) => GapCause::Error,
            (GapCause::BadRow, GapCause::Error) => GapCause::BadRow,
            (GapCause::Incomplete, cause) | (cause, GapCause::Incomplete) => cause,
            _ if self == other => self,
            _ => GapCause::Mixed,
        }
    }
}

impl Gap {
    /// The last epoch before it.
    pub fn before(&self) -> Epoch {
        Epoch(self.start.0 - 1)
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        self.start <= epoch && self.end.is_none_or(|end| epoch < end)
    }
}

/// What an epoch has changed about which rows of a view in error can't be relied on. Backlogs store it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Doubt {
    /// So many more errors, or fewer, are about failed rows that can bear only on these rows of the view.
    Errors(DoubtedRows, i64),
    /// Another view has taken over, which has none of the earlier errors, and may have others.
    Switch,
    /// From here on, there is no telling.
    Unknown,
}

/// The rows of a view that have certain values in some columns of their key. Without any column, those are all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DoubtedRows {
    pub columns: Vec<usize>,
    /// Of those values, encoded as a key.
    pub hash: u64,
    /// Whether sound rows may go into the same rows of the view, as they do into a group.
    pub are_shared: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BacklogPage {
    /// Ascending. Each has net changes in the order of their bytes, as `freshet_rows::Changes`.
    pub vnodes: Vec<(Vnode, Bytes)>,
    /// The first vnode that was asked for and did not fit.
    pub next: Option<Vnode>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BacklogEpochs {
    /// Each has its epoch and that epoch's time. They are not netted, and a vnode may have several for one epoch.
    pub entries: Vec<((Epoch, Timestamp), Vnode, Bytes)>,
    /// The first epoch that was left out, if any was, and its time.
    pub next: Option<(Epoch, Timestamp)>,
}
