//! Requests to the coordinator, from when they are ready until their verdicts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::gateway::{Batch, Request, Ticket, Verdict};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Room, Unanswered};

/// How long a request waits for there to be a leader: about one failover.
pub(crate) const LEADER_WAIT_MAX: Duration = Duration::from_secs(3);

/// Whoever waits for a verdict. Dropping it tells them that the outcome is unknown.
pub(crate) struct Waiter {
    pub reply: oneshot::Sender<Result<Verdict, Unanswered>>,
    /// Held until the verdict, so that a coordinator that holds batches back also holds their producers back.
    pub _room: Option<Room>,
}

impl Waiter {
    pub fn tell(self, outcome: Result<Verdict, Unanswered>) {
        self.reply.send(outcome).ok();
    }
}

pub(crate) type MakeRequest = Box<dyn FnOnce(Ticket) -> Request + Send>;

pub(crate) enum Unsent {
    Offer(Batch),
    Other(MakeRequest),
}

#[derive(Default)]
pub(crate) struct Requests {
    unsent: VecDeque<(Unsent, Waiter, Instant)>,
    sent: BTreeMap<Ticket, Waiter>,
    last_ticket: Ticket,
}

impl Requests {
    pub fn push(&mut self, request: Unsent, waiter: Waiter, now: Instant) {
        self.unsent.push_back((request, waiter, now));
    }

    /// What to send to the leader, in order. Nothing is sent for a caller who has left: it may be retrying elsewhere.
    pub fn flush(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        for (unsent, waiter, _) in self.unsent.drain(..).filter(|(_, waiter, _)| !waiter.reply.is_closed()) {
            self.last_ticket += 1;
            let ticket = self.last_ticket;
            self.sent.insert(ticket, waiter);
            match (unsent, requests.last_mut()) {
                (Unsent::Offer(batch), Some(Request::Offer(offers))) => offers.push((ticket, batch)),
                (Unsent::Offer(batch), _) => requests.push(Request::Offer(vec![(ticket, batch)])),
                (Unsent::Other(make), _) => requests.push(make(ticket)),
            }
        }
        requests
    }

    pub fn settle(&mut self, ticket: Ticket, verdict: Verdict) {
        if let Some(waiter) = self.sent.remove(&ticket) {
            waiter.tell(Ok(verdict));
        }
    }

    /// The connection has ended, and with it any hope of verdicts for what it carried.
    pub fn abandon_sent(&mut self) {
        self.sent.clear();
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((_, waiter, _)) = self.unsent.pop_front_if(|(_, _, since)| now > *since + LEADER_WAIT_MAX) {
            waiter.tell(Err(Unanswered::NoLeader));
        }
        self.sent.retain(|_, waiter| !waiter.reply.is_closed());
    }
}
