//! Carries questions to other workers, and their answers back, for a gateway that can't reach those itself.
//!
//! It promises nothing: a gateway asks again, by another way, when no answer comes.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::results::{Answer, Query};
use freshet_protocol::{Address, Message, Peer};

/// Over all gateways. Beyond it the oldest is forgotten.
const ERRANDS_MAX: usize = 4096;

struct Errand {
    gateway: Peer,
    /// The gateway's own number for it.
    id: u64,
}

#[derive(Default)]
pub struct Courier {
    errands: BTreeMap<u64, Errand>,
    last_id: u64,
    /// Whom it has sent anything.
    dialed: BTreeSet<Address>,
}

impl Courier {
    pub fn carry(&mut self, gateway: Peer, to: Address, query: Query) -> (Peer, Message) {
        self.last_id += 1;
        self.errands.insert(self.last_id, Errand { gateway, id: query.id });
        if self.errands.len() > ERRANDS_MAX {
            self.errands.pop_first();
        }
        self.dialed.insert(to.clone());
        (Peer::Dialed(to), Message::Query(Query { id: self.last_id, ..query }))
    }

    pub fn bring_back(&mut self, from: Address, answer: Answer) -> Option<(Peer, Message)> {
        let Errand { gateway, id } = self.errands.remove(&answer.id)?;
        Some((gateway, Message::AnswerFrom(from, Answer { id, ..answer })))
    }

    /// Whom it has dialed since the last call.
    pub fn take_dialed(&mut self) -> BTreeSet<Address> {
        std::mem::take(&mut self.dialed)
    }
}
