//! What a subscriber receives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Refusal};

/// One row's values, as JSON.
pub type Row = Vec<serde_json::Value>;

/// One message of a subscription. It covers whole epochs of all the subscribed views. `lag_ms` is how long ago its
/// epoch was sealed, and `source_lag_ms` how long ago the views' slowest source was last known to be read to its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    Snapshot {
        epoch: Epoch,
        lag_ms: u64,
        #[serde(default)]
        source_lag_ms: u64,
        views: BTreeMap<String, Snapshot>,
    },
    Delta {
        after: Epoch,
        epoch: Epoch,
        lag_ms: u64,
        #[serde(default)]
        source_lag_ms: u64,
        views: BTreeMap<String, Delta>,
    },
    Progress {
        epoch: Epoch,
        lag_ms: u64,
        #[serde(default)]
        source_lag_ms: u64,
    },
    End {
        epoch: Epoch,
        reason: String,
        error: Option<Refusal>,
    },
}

/// A message's type and epochs, without its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Heading {
    #[serde(rename = "type")]
    pub kind: Kind,
    pub after: Option<Epoch>,
    pub epoch: Epoch,
}

/// The type of a [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Snapshot,
    Delta,
    Progress,
    End,
}

impl Message {
    /// The message's type and epochs.
    pub fn heading(&self) -> Heading {
        let (kind, after) = match self {
            Message::Snapshot { .. } => (Kind::Snapshot, None),
            Message::Delta { after, .. } => (Kind::Delta, Some(*after)),
            Message::Progress { .. } => (Kind::Progress, None),
            Message::End { .. } => (Kind::End, None),
        };
        Heading { kind, after, epoch: self.epoch() }
    }

    /// The epoch that the subscriber is at after this message.
    pub fn epoch(&self) -> Epoch {
        let (Message::Snapshot { epoch, .. }
        | Message::Delta { epoch, .. }
        | Message::Progress { epoch, .. }
        | Message::End { epoch, .. }) = self;
        *epoch
    }

    /// How long before the message was sent its epoch was sealed. An `End` has no lag.
    pub fn lag_ms(&self) -> Option<u64> {
        match self {
            Message::Snapshot { lag_ms, .. } | Message::Delta { lag_ms, .. } | Message::Progress { lag_ms, .. } => {
                Some(*lag_ms)
            }
            Message::End { .. } => None,
        }
    }

    /// It is 0 for views without a source, and counts from 1970 for a source that has never been read to its end.
    pub fn source_lag_ms(&self) -> Option<u64> {
        match self {
            Message::Snapshot { source_lag_ms, .. }
            | Message::Delta { source_lag_ms, .. }
            | Message::Progress { source_lag_ms, .. } => Some(*source_lag_ms),
            Message::End { .. } => None,
        }
    }
}

/// A column of a view or of a query's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// The type's name in PostgreSQL, such as `bigint`.
    #[serde(rename = "type")]
    pub type_name: String,
}

/// Why a view's query fails on the present data. The view heals when the cause is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ViewError {
    /// PostgreSQL's name for the condition, such as `division_by_zero`.
    pub code: String,
    pub message: String,
    /// The call that failed, if it is known.
    pub expression: Option<String>,
}

/// All rows of a view. If the view is in error, only `error` is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Snapshot {
    pub columns: Vec<Column>,
    /// The positions of the columns that identify a row. `None` if the view is a multiset, which may hold duplicates.
    pub key: Option<Vec<usize>>,
    pub rows: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ViewError>,
}

/// The net change to one view. Apply `delete` first, and then `put`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Delta {
    pub put: Vec<Row>,
    /// The keys of the rows to remove, or whole rows if the view has no key.
    pub delete: Vec<Row>,
    /// If this is set, the view is in error, and has no rows until the next snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ViewError>,
}
