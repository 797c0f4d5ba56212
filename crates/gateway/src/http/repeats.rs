//! Keeps a request of SQL from running twice. A browser sends a request again by itself if a kept connection closes
//! before the reply, and the second may reach another gateway.
//!
//! So the log has the ids of recent requests, as marks. An id belongs to one of [`SETS`] sets, each of which keeps its newest
//! [`IDS_PER_SET`]. A set's changes are numbered, so of two gateways that add an id at once, only one succeeds.

use std::sync::Arc;

use freshet_protocol::gateway::{Batch, Sequence, Verdict};
use freshet_sql::Statement;
use freshet_uplink::Upload;
use futures::future::try_join_all;

use crate::error::OUTCOME_UNKNOWN;
use crate::sources::PRODUCER_PREFIX;
use crate::{Error, Gateway, Result};

/// Together these take about 5 MB of a coordinator's memory.
const SETS: u64 = 4096;
const IDS_PER_SET: u64 = 8;

/// Whether a second run could succeed and change more. Others need no id, so a `DROP` gets in while batches are held back.
fn may_count_twice(statements: &[Statement]) -> bool {
    let tags = || statements.iter().map(Statement::tag);
    // Several renames may be a swap.
    tags().any(|tag| matches!(tag, "INSERT" | "UPDATE" | "DELETE" | "TRUNCATE TABLE" | "ALTER SCHEMA"))
        || tags().filter(|tag| tag.starts_with("ALTER")).count() > 1
}

/// Records a request's id, and gives its statements back to be run. Fails if the id is recorded already.
pub(super) async fn unless_repeated(
    gateway: &Gateway,
    id: Option<u64>,
    statements: Vec<Statement>,
) -> Result<Vec<Statement>> {
    let Some(id) = id.filter(|_| may_count_twice(&statements)) else { return Ok(statements) };
    let name = |part: &str| Arc::from(format!("{PRODUCER_PREFIX}request:{}:{part}", id % SETS));
    let (changes, places) = (name("changes"), Vec::from_iter((0..IDS_PER_SET).map(|place| name(&place.to_string()))));
    // An unused place has the mark 0.
    let mark = id + 1;
    loop {
        let next = gateway.position(&changes).await? + 1;
        if try_join_all(places.iter().map(|place| gateway.position(place))).await?.contains(&mark) {
            let error = Error::unavailable("this request has arrived before, and the reply to that was lost");
            return Err(Error { sqlstate: OUTCOME_UNKNOWN, ..error }.hint("Look before you try again."));
        }
        let sequence = Some(Sequence { producer: changes.clone(), first: next, last: next });
        let marks = vec![(places[(next % IDS_PER_SET) as usize].clone(), mark)];
        match gateway.offer(Upload { batch: Batch { sequence, marks, ..Batch::default() }, writes: Vec::new() }).await?
        {
            Verdict::Applied(_) => return Ok(statements),
            Verdict::Duplicate(_) | Verdict::Gap { .. } => {}
            _ => return Err(Error::overloaded("the cluster is too far behind for more input")),
        }
    }
}
