//! Requests to the coordinator, from when they are ready until their verdicts.
//!
//! When the leader is lost, a numbered batch is offered again, since its number keeps it from applying twice. So a
//! failover costs its producer no retry. But the first offer may have applied, so only success is passed on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::TableId;
use freshet_protocol::gateway::{Batch, Request, Retained, Ticket, Verdict};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Room, Unanswered};

/// How long a request waits for there to be a leader: about one failover.
pub(crate) const LEADER_WAIT_MAX: Duration = Duration::from_secs(3);

/// Whoever waits for a verdict. Dropping it tells them that the outcome is unknown.
pub(crate) struct Waiter {
    pub reply: oneshot::Sender<Result<Verdict, Unanswered>>,
    /// Held until the verdict, so that a coordinator that holds batches back also holds their producers back.
    pub room: Option<Room>,
}

impl Waiter {
    pub fn tell(self, outcome: Result<Verdict, Unanswered>) {
        self.reply.send(outcome).ok();
    }
}

type MakeRequest = Box<dyn FnOnce(Ticket) -> Request + Send>;

pub(crate) enum Unsent {
    Offer(Batch),
    OfferAgain(Batch),
    Other(MakeRequest),
    /// Its answer goes to this sender, and then its waiter is told that it has been answered.
    Retained(TableId, oneshot::Sender<Arc<Retained>>),
}

struct Sent {
    waiter: Waiter,
    /// If it may be offered again.
    numbered: Option<Batch>,
    is_repeat: bool,
    retained: Option<oneshot::Sender<Arc<Retained>>>,
}

#[derive(Default)]
pub(crate) struct Requests {
    unsent: VecDeque<(Unsent, Waiter, Instant)>,
    sent: BTreeMap<Ticket, Sent>,
    last_ticket: Ticket,
}

impl Requests {
    pub fn push(&mut self, request: Unsent, waiter: Waiter, now: Instant) {
        self.unsent.push_back((request, waiter, now));
    }

    /// Whether a batch that has been stored is waiting for its verdict.
    pub fn has_open_offer(&self) -> bool {
        let mut waiters =
            self.unsent.iter().map(|(_, waiter, _)| waiter).chain(self.sent.values().map(|it| &it.waiter));
        waiters.any(|waiter| waiter.room.is_some())
    }

    /// What to send to the leader, in order. Nothing is sent for a caller who has left: it may be retrying elsewhere.
    pub fn flush(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        for (unsent, waiter, _) in self.unsent.drain(..).filter(|(_, waiter, _)| !waiter.reply.is_closed()) {
            self.last_ticket += 1;
            let ticket = self.last_ticket;
            let is_repeat = matches!(unsent, Unsent::OfferAgain(_));
            let (mut numbered, mut retained) = (None, None);
            match unsent {
                Unsent::Offer(batch) | Unsent::OfferAgain(batch) => {
                    numbered = batch.sequence.is_some().then(|| batch.clone());
                    match requests.last_mut() {
                        Some(Request::Offer(offers)) => offers.push((ticket, batch)),
                        _ => requests.push(Request::Offer(vec![(ticket, batch)])),
                    }
                }
                Unsent::Other(make) => requests.push(make(ticket)),
                Unsent::Retained(table, answer) => {
                    requests.push(Request::Retained(ticket, table));
                    retained = Some(answer);
                }
            }
            self.sent.insert(ticket, Sent { waiter, numbered, is_repeat, retained });
        }
        requests
    }

    pub fn settle(&mut self, ticket: Ticket, verdict: Verdict) {
        let is_certain = |sent: &Sent| !sent.is_repeat || verdict.is_applied();
        if let Some(sent) = self.sent.remove(&ticket).filter(is_certain) {
            sent.waiter.tell(Ok(verdict));
        }
    }

    /// Passes on the answer to a [`Request::Retained`].
    pub fn settle_retained(&mut self, ticket: Ticket, retained: Option<Arc<Retained>>) {
        let Some(Sent { waiter, retained: Some(answer), .. }) = self.sent.remove(&ticket) else { return };
        let Some(retained) = retained else { return waiter.tell(Ok(Verdict::Unknown)) };
        let verdict = Verdict::Applied(retained.upto);
        answer.send(retained).ok();
        waiter.tell(Ok(verdict));
    }

    /// The connection has ended, and with it any hope of verdicts for what it carried.
    pub fn abandon_sent(&mut self, now: Instant) {
        for Sent { waiter, numbered, .. } in std::mem::take(&mut self.sent).into_values().rev() {
            if let Some(batch) = numbered {
                self.unsent.push_front((Unsent::OfferAgain(batch), waiter, now));
            }
        }
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((unsent, waiter, _)) = self.unsent.pop_front_if(|(_, _, since)| now > *since + LEADER_WAIT_MAX) {
            let is_repeat = matches!(unsent, Unsent::OfferAgain(_));
            waiter.tell(Err(if is_repeat { Unanswered::Unknown } else { Unanswered::NoLeader }));
        }
        self.sent.retain(|_, sent| !sent.waiter.reply.is_closed());
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Epoch;
    use freshet_protocol::gateway::Sequence;

    use super::*;

    /// What the producer is told if the leader is lost, and the next gives this verdict on whatever it is offered.
    fn after_failover(sequence: Option<Sequence>, verdict: Verdict) -> Option<Verdict> {
        let (mut requests, (reply, mut told)) = (Requests::default(), oneshot::channel());
        let batch = Batch { sequence, ..Batch::default() };
        requests.push(Unsent::Offer(batch), Waiter { reply, room: None }, Instant::now());
        requests.flush();
        requests.abandon_sent(Instant::now());
        if let Some(Request::Offer(offers)) = requests.flush().pop() {
            requests.settle(offers[0].0, verdict);
        }
        told.try_recv().ok()?.ok()
    }

    #[test]
    fn only_a_numbered_batch_is_offered_again_and_only_its_success_is_certain() {
        let numbered = || Some(Sequence { producer: "p".into(), first: 1, last: 1 });
        let applied = Verdict::Applied(Epoch(7));
        assert_eq!(after_failover(numbered(), applied), Some(applied));
        assert_eq!(after_failover(None, applied), None);
        assert_eq!(after_failover(numbered(), Verdict::Duplicate(Epoch(6))), None);
        assert_eq!(after_failover(numbered(), Verdict::Overloaded), None);
    }
}
