//! Tells a gateway whether the one that runs a commit is gone.
//!
//! This is only a failure detector. A wrong answer has the commit given up, and nothing of it is applied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::Peer;
use freshet_protocol::gateway::RunnerId;
use tokio::time::Instant;

/// A runner is given up after this much silence. One that this leader has not heard of is silent from the first question.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The same if its connection has closed. A gateway that lives is back sooner.
const DISCONNECTED_MAX: Duration = Duration::from_millis(1500);
/// After this much silence it is forgotten.
const MEMORY_MAX: Duration = Duration::from_secs(60);

/// When each runner was last heard from, and on which connection.
#[derive(Default)]
pub(super) struct Runners(BTreeMap<RunnerId, (Instant, Option<Peer>)>);

impl Runners {
    pub fn hear(&mut self, now: Instant, runner: RunnerId, gateway: &Peer) {
        self.0.retain(|_, (heard, _)| now - *heard < MEMORY_MAX);
        self.0.insert(runner, (now, Some(gateway.clone())));
    }

    pub fn is_gone(&mut self, now: Instant, runner: RunnerId, connected: &BTreeSet<Peer>) -> bool {
        let (heard, gateway) = self.0.entry(runner).or_insert((now, None));
        let has_closed = gateway.as_ref().is_some_and(|gateway| !connected.contains(gateway));
        now - *heard > if has_closed { DISCONNECTED_MAX } else { SILENCE_MAX }
    }
}
