//! Gateways' questions that wait for their epoch, and the epochs that paged reads keep readable.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshet_protocol::results::{Query, Reply};
use freshet_protocol::{Epoch, Generation, Peer, Rank};
use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Over all gateways, each of which has only a few open. Beyond it the oldest is turned away, and asked again.
const WAITING_MAX: usize = 4096;
/// If the thread for lookups has answered none for this long, the engine answers those that wait.
const READ_WAIT_MAX: Duration = Duration::from_secs(3);
/// A reader has this long to ask for its next page.
const PIN_IDLE: Duration = Duration::from_secs(20);
/// But only this long while the worker's memory is full. A worker can't tell a reader who has finished from one who will
/// go on to another relation, and producers must not wait long for either.
const PIN_IDLE_WHEN_FULL: Duration = Duration::from_secs(2);
/// A pinned epoch keeps every later undo record in memory, so no reader holds one for longer.
const PIN_MAX: Duration = Duration::from_secs(120);
/// A transaction may hold one this long, as for a dump of many tables, unless the worker's memory is full.
const SNAPSHOT_MAX: Duration = Duration::from_secs(6 * 3600);

struct Pin {
    first: Instant,
    last: Instant,
    is_snapshot: bool,
}

#[derive(Default)]
pub struct Questions {
    waiting: VecDeque<(Peer, Query)>,
    /// The lookups that are being answered beside the engine's jobs, in the order of their replies. The queue of the
    /// thread that answers them bounds them.
    being_read: VecDeque<(Peer, Query, oneshot::Receiver<Reply>)>,
    /// Since when the first of them has been seen waiting.
    first_read_since: Option<Instant>,
    pins: BTreeMap<Epoch, Pin>,
}

impl Questions {
    pub fn push(&mut self, peer: Peer, query: Query) {
        self.waiting.push_back((peer, query));
    }

    /// Keeps a lookup until the reply comes that [`crate::Compute::read_concurrently`] has promised.
    pub fn await_read(&mut self, peer: Peer, query: Query, reply: oneshot::Receiver<Reply>) {
        self.being_read.push_back((peer, query, reply));
    }

    /// The next such lookup, with its reply unless it needs a job after all.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<(Peer, Query, Option<Reply>)> {
        let Some((_, _, reply)) = self.being_read.front_mut() else { return Poll::Pending };
        let reply = ready!(reply.poll_unpin(cx)).ok();
        let (peer, query, _) = self.being_read.pop_front().expect("it was just there");
        self.first_read_since = None;
        Poll::Ready((peer, query, reply))
    }

    /// Has the engine answer the lookups whose thread is stuck. Call it at each tick.
    pub fn watch_reads(&mut self, now: Instant) {
        if !self.being_read.is_empty() && now - *self.first_read_since.get_or_insert(now) > READ_WAIT_MAX {
            self.waiting.extend(self.being_read.drain(..).map(|(peer, query, _)| (peer, query)));
            self.first_read_since = None;
        }
    }

    pub fn closed(&mut self, peer: &Peer) {
        self.waiting.retain(|(asker, _)| asker != peer);
    }

    /// One that will never be answered. `oldest` is the oldest generation that we may yet answer for.
    /// `me` is this worker's rank in it, if it is a member.
    pub fn next_superseded(&mut self, oldest: Generation, me: Option<Rank>) -> Option<(Peer, Query)> {
        let crowded = self.waiting.len() > WAITING_MAX;
        let is_misdirected = |query: &Query| query.generation == oldest && me.is_some_and(|me| me != query.to);
        let position =
            self.waiting.iter().position(|(_, query)| crowded || query.generation < oldest || is_misdirected(query))?;
        self.waiting.remove(position)
    }

    /// One that can be answered now: about changes if `live`, otherwise about contents.
    pub fn next_due(&mut self, generation: Generation, me: Rank, done: Epoch, live: bool) -> Option<(Peer, Query)> {
        let position = self.waiting.iter().position(|(_, Query { generation: asked, to, question, .. })| {
            (*asked, *to) == (generation, me) && question.epoch() <= done && question.is_about_changes() == live
        })?;
        self.waiting.remove(position)
    }

    pub fn pin(&mut self, now: Instant, epoch: Epoch) {
        self.pins.entry(epoch).or_insert(Pin { first: now, last: now, is_snapshot: false }).last = now;
    }

    /// Pins the epoch that a transaction reads.
    pub fn pin_snapshot(&mut self, now: Instant, epoch: Epoch) {
        self.pin(now, epoch);
        self.pins.entry(epoch).and_modify(|pin| pin.is_snapshot = true);
    }

    /// Whether a paged read keeps an epoch before this one readable.
    pub fn has_pin_before(&self, epoch: Epoch) -> bool {
        self.pins.range(..epoch).next().is_some()
    }

    /// The oldest epoch that somebody is still reading, or waiting to.
    pub fn oldest_needed(&mut self, now: Instant, is_memory_full: bool) -> Option<Epoch> {
        let idle_max = if is_memory_full { PIN_IDLE_WHEN_FULL } else { PIN_IDLE };
        let age_max = |pin: &Pin| if pin.is_snapshot && !is_memory_full { SNAPSHOT_MAX } else { PIN_MAX };
        self.pins.retain(|_, pin| now - pin.last < idle_max && now - pin.first < age_max(pin));
        let queries =
            self.waiting.iter().map(|(_, query)| query).chain(self.being_read.iter().map(|(_, query, _)| query));
        let reads = queries.filter(|query| query.question.reads_past_state());
        reads.map(|query| query.question.epoch()).chain(self.pins.keys().next().copied()).min()
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::results::Question;

    use super::*;

    #[test]
    fn a_long_dump_keeps_its_snapshot_until_memory_is_full() {
        let (mut questions, start) = (Questions::default(), Instant::now());
        questions.pin_snapshot(start, Epoch(5));
        let later = start + 10 * PIN_MAX;
        questions.pin_snapshot(later, Epoch(5));
        assert_eq!(questions.oldest_needed(later, false), Some(Epoch(5)));
        assert_eq!(questions.oldest_needed(later, true), None);
    }

    /// Two addresses may also differ as text and lead to one worker.
    #[test]
    fn shared_address_hides_rows() {
        let (mut questions, generation) = (Questions::default(), Generation(3));
        for rank in [1, 0] {
            let question = Question::SmallViews { views: Default::default(), epoch: Epoch(1) };
            questions.push(Peer::Accepted(0), Query { id: rank.into(), generation, to: Rank(rank), question });
        }
        assert_eq!(questions.next_due(generation, Rank(0), Epoch(1), false).unwrap().1.id, 0);
        assert_eq!(questions.next_superseded(generation, Some(Rank(0))).unwrap().1.id, 1);
    }

    #[test]
    fn stuck_lookups_are_never_answered() {
        let (mut questions, now, generation) = (Questions::default(), Instant::now(), Generation(1));
        let question = Question::Keep { epoch: Epoch(1) };
        let (_stuck, reply) = oneshot::channel();
        questions.await_read(Peer::Accepted(1), Query { id: 0, generation, to: Rank(0), question }, reply);
        for (waited, is_due) in [(Duration::ZERO, false), (READ_WAIT_MAX, false), (2 * READ_WAIT_MAX, true)] {
            questions.watch_reads(now + waited);
            assert_eq!(questions.next_due(generation, Rank(0), Epoch(1), false).is_some(), is_due);
        }
    }

    #[test]
    fn stuck_lookups_lose_their_epoch() {
        let (mut questions, question) = (Questions::default(), Question::Keep { epoch: Epoch(1) });
        let (_stuck, reply) = oneshot::channel();
        let query = Query { id: 0, generation: Generation(1), to: Rank(0), question };
        questions.await_read(Peer::Accepted(1), query, reply);
        assert_eq!(questions.oldest_needed(Instant::now(), false), Some(Epoch(1)));
    }
}
