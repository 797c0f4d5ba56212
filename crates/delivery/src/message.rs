//! What a subscriber is told, and its JSON.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use freshet_protocol::results::{Failure, ViewError};
use freshet_protocol::{Name, PublicEpoch};
use serde_json::json;

use crate::encoded::{DeltaJson, Piecewise};
use crate::{CutShort, Deferred, Delta, Shape, Snapshot};

/// [`Json::fill`] stops at this size, so a large message is never held whole for one client.
const PIECE_BYTES_MAX: usize = 32 * 1024;
/// The error code for a subscriber who learns of a stop only after the `RESUME`.
pub(crate) const VIEW_RESUMED: &str = "view_resumed";
/// The code of the error with which a subscription ends if it can no longer follow a relation by an earlier name.
pub(crate) const VIEW_RENAMED: &str = "view_renamed";

pub struct Message {
    pub epoch: PublicEpoch,
    /// How long ago the epoch was sealed.
    pub lag: Duration,
    /// How long ago the slowest source of its views was last known to be read to its end.
    pub source_lag: Duration,
    pub body: Body,
}

/// Each view goes by the name that the subscriber asked for, which it may no longer have.
pub enum Body {
    /// Every view is in one of the two lists, in the order named.
    Snapshot {
        snapshots: Vec<(Name, Snapshot)>,
        errors: Vec<InError>,
    },
    /// Of the views that changed, and of those whose error is new. A view that is in error has no delta.
    Delta {
        after: PublicEpoch,
        deltas: VecDeque<(Name, Arc<Delta>)>,
        /// More views, for which there is room only once the others have been let go. There are none without `deltas`.
        deferred: VecDeque<(Name, Deferred)>,
        errors: Vec<InError>,
    },
    Progress,
    End(Reason),
}

/// A view that has no rows to show, because its query fails at the message's epoch.
#[derive(Clone)]
pub struct InError {
    pub name: Name,
    pub error: Arc<ViewError>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reason {
    ViewDropped,
    ViewFailed(Box<Failure>),
    Unauthorized,
}

impl From<Failure> for Reason {
    fn from(failure: Failure) -> Reason {
        match failure.code.as_str() {
            "view_dropped" => Reason::ViewDropped,
            "forbidden" => Reason::Unauthorized,
            _ => Reason::ViewFailed(failure.into()),
        }
    }
}

/// A message on its way into JSON, which has no line break.
pub struct Json {
    message: Message,
    begun: bool,
    /// How many views have been begun.
    views: usize,
    /// A snapshot's rows are being written, and whether there has been one yet.
    rows: Option<bool>,
    /// Shared bytes that are still to be copied.
    rest: Bytes,
    /// What follows them of a delta that is too large to copy at once.
    pieces: Option<Box<dyn Iterator<Item = Bytes> + Send>>,
    /// Or the rest of a delta whose JSON is too large to share.
    piecewise: Option<Box<Piecewise>>,
    /// The delta that those are of, which holds the claim on their memory.
    written: Option<Arc<Delta>>,
}

impl From<Message> for Json {
    fn from(message: Message) -> Json {
        Json {
            message,
            begun: false,
            views: 0,
            rows: None,
            rest: Bytes::new(),
            pieces: None,
            piecewise: None,
            written: None,
        }
    }
}

impl Json {
    /// Appends the next piece, and tells whether it was the last. Most messages are one piece.
    pub async fn fill(&mut self, out: &mut Vec<u8>) -> Result<bool, CutShort> {
        let limit = out.len() + PIECE_BYTES_MAX;
        if !std::mem::replace(&mut self.begun, true) {
            self.message.write_head(out);
        }
        while out.len() < limit {
            if !self.rest.is_empty() {
                let len = self.rest.len().min(limit - out.len());
                out.extend_from_slice(&self.rest[..len]);
                self.rest.advance(len);
                if self.rest.is_empty() {
                    // This frees a chunk's room, before the next one is waited for.
                    self.rest = Bytes::new();
                }
            } else if let Some(piecewise) = &mut self.piecewise {
                match Box::pin(piecewise.next_chunk()).await {
                    Some(chunk) => self.rest = chunk,
                    None => self.piecewise = None,
                }
            } else if let Some(piece) = self.pieces.as_mut().and_then(Iterator::next) {
                self.rest = piece;
            } else if !self.advance(out, limit).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes the next bit of the body, or leaves it to be copied. False once the message is closed.
    async fn advance(&mut self, out: &mut Vec<u8>, limit: usize) -> Result<bool, CutShort> {
        let comma: &[u8] = if self.views > 0 || !self.message.body.errors().is_empty() { b"," } else { b"" };
        match (&mut self.message.body, &mut self.rows) {
            (Body::Progress | Body::End(_), _) => return Ok(false),
            (Body::Delta { deltas, deferred, .. }, _) if deltas.is_empty() && !deferred.is_empty() => {
                (self.written, self.pieces, self.rest) = (None, None, Bytes::new());
                let delta = Box::pin(deferred[0].1.load()).await?;
                deltas.extend(deferred.pop_front().map(|(name, _)| name).zip(delta));
            }
            (Body::Delta { deltas, .. }, _) if !deltas.is_empty() => {
                out.extend_from_slice(comma);
                let (name, delta) = &deltas[0];
                write_key(name, out);
                match delta.json().await {
                    DeltaJson::Shared(json) => match json.whole().filter(|whole| out.len() + whole.len() <= limit) {
                        Some(whole) => out.extend_from_slice(whole),
                        None => self.pieces = Some(Box::new(json.pieces())),
                    },
                    DeltaJson::TooLarge(lists) => self.piecewise = Some(Piecewise::new(delta, lists).into()),
                }
                (self.views, self.written) = (self.views + 1, deltas.pop_front().map(|(_, delta)| delta));
            }
            (Body::Snapshot { snapshots, .. }, Some(any)) => match snapshots[self.views - 1].1.next_json().await? {
                Some(rows) => self.rest = if std::mem::replace(any, true) { rows } else { rows.slice(1..) },
                None => {
                    out.extend_from_slice(b"]}");
                    self.rows = None;
                }
            },
            (Body::Snapshot { snapshots, .. }, None) if self.views < snapshots.len() => {
                out.extend_from_slice(comma);
                let (name, snapshot) = &snapshots[self.views];
                write_key(name, out);
                snapshot.shape.write_head(out);
                (self.views, self.rows) = (self.views + 1, Some(false));
            }
            _ => {
                out.extend_from_slice(b"}}");
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Begins a member of an object.
fn write_key(name: &str, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, name).expect("a vector takes any write");
    out.push(b':');
}

impl Message {
    /// All of it but the views that have rows.
    fn write_head(&self, out: &mut Vec<u8>) {
        let (epoch, lag) = (self.epoch.0, self.lag.as_millis() as u64);
        let source_lag = self.source_lag.as_millis() as u64;
        let lags = format_args!(r#""lag_ms":{lag},"source_lag_ms":{source_lag}"#);
        let written = match &self.body {
            Body::Snapshot { .. } => write!(out, r#"{{"type":"snapshot","epoch":{epoch},{lags},"views":{{"#),
            Body::Delta { after, .. } => {
                write!(out, r#"{{"type":"delta","after":{after},"epoch":{epoch},{lags},"views":{{"#)
            }
            Body::Progress => write!(out, r#"{{"type":"progress","epoch":{epoch},{lags}}}"#),
            Body::End(reason) => write!(out, r#"{{"type":"end","epoch":{epoch},"reason":{}}}"#, reason.json()),
        };
        written.expect("a vector takes any write");
        for (index, InError { name, error }) in self.body.errors().iter().enumerate() {
            let comma = if index > 0 { "," } else { "" };
            write!(out, r#"{comma}{}:{{"error":{}}}"#, json!(**name), json!(**error))
                .expect("a vector takes any write");
        }
    }
}

impl Body {
    /// The views that it says are in error.
    pub fn errors(&self) -> &[InError] {
        match self {
            Body::Snapshot { errors, .. } | Body::Delta { errors, .. } => errors,
            Body::Progress | Body::End(_) => &[],
        }
    }
}

impl Reason {
    pub fn name(&self) -> &'static str {
        match self {
            Reason::ViewDropped => "view_dropped",
            Reason::ViewFailed(_) => "view_failed",
            Reason::Unauthorized => "unauthorized",
        }
    }

    fn json(&self) -> String {
        let Reason::ViewFailed(failure) = self else { return json!(self.name()).to_string() };
        let hint = match &*failure.code {
            VIEW_RESUMED => "It is running again. Subscribe without `after`, to begin with a snapshot.",
            VIEW_RENAMED => "It has not been dropped. Subscribe to it under its present name.",
            _ => failure.hint(),
        };
        let error = json!({"code": failure.code, "message": failure.message, "hint": hint});
        format!(r#"{},"error":{error}"#, json!(self.name()))
    }
}

impl Shape {
    /// A snapshot's part for this view, up to its first row.
    fn write_head(&self, out: &mut Vec<u8>) {
        let column =
            |column: &freshet_plan::Column| json!({"name": column.name, "type": freshet_scalar::type_name(column.ty)});
        let columns = self.columns.iter().map(column).collect::<serde_json::Value>();
        write!(out, r#"{{"columns":{columns},"key":{},"rows":["#, json!(self.key)).expect("a vector takes any write");
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::ViewId;

    use super::*;

    #[test]
    fn only_a_stopped_view_is_told_to_resume() {
        let json = |failure: Failure| Reason::ViewFailed(failure.into()).json();
        assert!(json(Failure::out_of_memory(ViewId(1))).contains("RESUME"));
        let too_costly = json(Failure::stopped(ViewId(1), "query_too_costly", ""));
        assert!(!too_costly.contains("RESUME"), "{too_costly}");
    }
}
