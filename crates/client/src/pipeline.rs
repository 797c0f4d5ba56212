//! Keeps several of a producer's batches under way.
//!
//! The cluster takes a producer's batches only in the order of their numbers, so none is stored after one that was
//! refused. Each gets one attempt ahead of its turn. If that fails for any reason, the [`Producer`] sends it in its turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use crate::producer::{ACK_TIMEOUT, digest, leaves_doubt};
use crate::{Ack, Batch, Error, Producer};

/// Enough for a gateway to decode on several cores while earlier batches wait for their epoch.
const WINDOW_MAX: usize = 8;
/// The window doubles with each batch that is acknowledged within this time, and halves with each other one. So batches do
/// not compete for a slow link until they all time out.
const PROMPT: Duration = Duration::from_secs(2);

type Attempt = JoinHandle<Result<Ack, Error>>;

/// Whether an attempt that has failed so may still be on its way to a gateway.
fn may_yet_arrive(error: &Error) -> bool {
    leaves_doubt(error, false) && !matches!(error, Error::Refused { status: 413, .. } | Error::Overloaded { .. })
}

pub struct Pipeline {
    producer: Producer,
    under_way: VecDeque<(Batch, Instant, Attempt)>,
    window: usize,
    has_lost_attempt: bool,
    /// The batch that was last refused, and those that came after it.
    given_up: Vec<Batch>,
}

impl Pipeline {
    /// It takes only a producer [of a load](Producer::of_load), since a running hash would have to wait for each answer.
    pub fn new(producer: Producer) -> Pipeline {
        assert!(producer.is_of_load, "a pipeline carries no running hash");
        Pipeline { producer, under_way: VecDeque::new(), window: 1, has_lost_attempt: false, given_up: Vec::new() }
    }

    pub fn batches_under_way(&self) -> usize {
        self.under_way.len()
    }

    pub fn is_full(&self) -> bool {
        self.under_way.len() >= self.window
    }

    /// Begins to send the next batch.
    pub fn push(&mut self, batch: Batch) {
        let (client, name, sent) = (self.producer.client.clone(), self.producer.name.clone(), batch.clone());
        let seq = self.producer.next_seq + self.under_way.len() as u64;
        let attempt =
            tokio::spawn(async move { client.ingest_as(&name, seq, &[digest(&sent)], &sent, ACK_TIMEOUT).await });
        self.under_way.push_back((batch, Instant::now(), attempt));
    }

    /// Waits for the oldest batch's acknowledgement. If that batch is refused, the later ones are given up too.
    pub async fn pop(&mut self) -> Result<Option<(Batch, Ack)>, Error> {
        let Some((batch, began, attempt)) = self.under_way.pop_front() else { return Ok(None) };
        let attempt = attempt.await.expect("a request does not panic");
        let is_prompt = attempt.is_ok() && began.elapsed() < PROMPT;
        self.window = if is_prompt { WINDOW_MAX.min(2 * self.window) } else { self.window.div_ceil(2) };
        if let Ok(ack) = attempt {
            self.producer.next_seq += 1;
            return Ok(Some((batch, ack)));
        }
        if attempt.as_ref().is_err_and(|error| leaves_doubt(error, false)) {
            self.producer.in_doubt.get_or_insert_with(|| batch.clone());
        }
        let outcome = self.producer.send(&batch).await;
        if let Err(error) = &outcome {
            self.has_lost_attempt |= may_yet_arrive(error) || attempt.is_err_and(|error| may_yet_arrive(&error));
            self.given_up = vec![batch.clone()];
            for (batch, _, later) in self.under_way.drain(..) {
                self.given_up.push(batch);
                self.has_lost_attempt |=
                    !matches!(later.await, Ok(Err(Error::Refused { .. } | Error::Overloaded { .. })));
            }
        }
        outcome.map(|ack| Some((batch, ack)))
    }

    /// Goes on as another producer after a refusal, and returns the batches that were given up. `None` if the refused one
    /// may be stored after all.
    pub fn begin_again(&mut self, producer: Producer) -> Option<Vec<Batch>> {
        let is_refused = !self.given_up.is_empty() && !self.producer.is_in_doubt();
        is_refused.then(|| std::mem::replace(self, Pipeline::new(producer)).given_up)
    }

    /// Whether a batch that has failed, or was given up, may be stored all the same.
    pub fn is_in_doubt(&self) -> bool {
        self.has_lost_attempt || self.producer.is_in_doubt()
    }
}
