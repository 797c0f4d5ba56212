//! What a subscriber receives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Refusal};

pub type Row = Vec<serde_json::Value>;

/// Each message holds whole epochs of all the views named. `lag_ms` is how long ago its epoch was sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    Snapshot { epoch: Epoch, lag_ms: u64, views: BTreeMap<String, Snapshot> },
    Delta { after: Epoch, epoch: Epoch, lag_ms: u64, views: BTreeMap<String, Delta> },
    Progress { epoch: Epoch, lag_ms: u64 },
    End { epoch: Epoch, reason: String, error: Option<Refusal> },
}

/// A message without its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Heading {
    #[serde(rename = "type")]
    pub kind: Kind,
    pub after: Option<Epoch>,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Snapshot,
    Delta,
    Progress,
    End,
}

impl Message {
    pub fn heading(&self) -> Heading {
        let (kind, after) = match self {
            Message::Snapshot { .. } => (Kind::Snapshot, None),
            Message::Delta { after, .. } => (Kind::Delta, Some(*after)),
            Message::Progress { .. } => (Kind::Progress, None),
            Message::End { .. } => (Kind::End, None),
        };
        Heading { kind, after, epoch: self.epoch() }
    }

    pub fn epoch(&self) -> Epoch {
        let (Message::Snapshot { epoch, .. }
        | Message::Delta { epoch, .. }
        | Message::Progress { epoch, .. }
        | Message::End { epoch, .. }) = self;
        *epoch
    }

    pub fn lag_ms(&self) -> Option<u64> {
        match self {
            Message::Snapshot { lag_ms, .. } | Message::Delta { lag_ms, .. } | Message::Progress { lag_ms, .. } => {
                Some(*lag_ms)
            }
            Message::End { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// As PostgreSQL names it.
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

/// A view's rows, or else its error and nothing more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Snapshot {
    pub columns: Vec<Column>,
    /// The columns that identify a row. Without any the view is a bag.
    pub key: Option<Vec<usize>>,
    pub rows: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ViewError>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Delta {
    pub put: Vec<Row>,
    /// Keys, or whole rows of a bag.
    pub delete: Vec<Row>,
    /// The view is in this error, and has no rows to show until the next snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ViewError>,
}
