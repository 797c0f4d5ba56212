//! Gives the subscribers their turns: at once for a new epoch while they are few, and at a steady rate when they are many.
//!
//! A message costs a system call and a packet, however little changed. If every epoch woke a whole crowd, that would
//! take all the CPU there is, and each burst would overflow the queue of the network device. So subscribers stand in one
//! line, and whoever has had a turn goes to its back. The epochs that are published meanwhile go out merged.
//!
//! - A turn is due once there is a new epoch, or else after [`TURN_GAP_MAX`].
//! - Each keeps its place, so its messages are evenly spaced, and its neighbours want the same merges as it does.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::num::NonZeroU32;
use std::sync::Mutex;
use std::task::{Poll, Waker};
use std::time::Duration;

use freshet_uplink::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::lock;
use crate::teams::Visible;

/// Subscribers need turns in a stall too, to send `progress` on. A crowd that can't be served this often at the given
/// rate is served faster.
pub(crate) const TURN_GAP_MAX: Duration = Duration::from_millis(400);
/// Between two calls while turns are due. Each call wakes a few threads, which costs as much as a few messages.
const CALL_GAP: Duration = Duration::from_millis(4);
/// One call gives at most the turns of this long. At the default rate that is 450 packets, and a device queues 500 or more.
const BURST_MAX: Duration = Duration::from_millis(15);

/// A place in the line. It is good until it has been used, however often its holder starts and stops waiting.
#[derive(Clone, Copy)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
pub(crate) struct Pacer(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// At most one for each subscription, and for each that ended within the last [`TURN_GAP_MAX`] or so.
    places: VecDeque<Place>,
    /// The number of the ticket in front.
    front: u64,
    /// As [`Visible::publications`].
    visible: u64,
}

struct Place {
    /// What was visible when it was taken, and when that was.
    seen: u64,
    taken: Instant,
    waker: Option<Waker>,
}

impl Pacer {
    /// Look at what is visible only after this, and no epoch is missed.
    pub fn line_up(&self) -> Ticket {
        let mut line = lock(&self.0);
        let (ticket, seen) = (Ticket(line.front + line.places.len() as u64), line.visible);
        line.places.push_back(Place { seen, taken: Instant::now(), waker: None });
        ticket
    }

    pub fn turn(&self, ticket: Ticket) -> impl Future<Output = ()> {
        poll_fn(move |cx| {
            let mut line = lock(&self.0);
            let Some(ahead) = ticket.0.checked_sub(line.front) else { return Poll::Ready(()) };
            line.places[ahead as usize].waker = Some(cx.waker().clone());
            Poll::Pending
        })
    }

    /// Gives `rate` turns a second, as far as they are due.
    pub async fn run(&self, mut visible: watch::Receiver<Visible>, rate: NonZeroU32) {
        let (mut last_call, mut allowed, mut called) = (Instant::now(), 0.0, Vec::new());
        loop {
            let (now, publications) = (Instant::now(), visible.borrow_and_update().publications);
            let next_due = {
                let mut line = lock(&self.0);
                let rate = f64::from(rate.get()).max(line.places.len() as f64 / TURN_GAP_MAX.as_secs_f64());
                let earned = rate * (now - std::mem::replace(&mut last_call, now)).as_secs_f64();
                allowed = (allowed + earned).min(1.0 + rate * BURST_MAX.as_secs_f64());
                line.visible = publications;
                while allowed >= 1.0 && line.next_due(now) <= now {
                    called.extend(line.call());
                    allowed -= 1.0;
                }
                line.next_due(now)
            };
            called.drain(..).for_each(Waker::wake);
            if next_due <= now + CALL_GAP {
                sleep(CALL_GAP).await;
            } else {
                timeout_at(next_due, visible.changed()).await.ok();
            }
        }
    }
}

impl Line {
    /// Unless an epoch is published before.
    fn next_due(&self, now: Instant) -> Instant {
        match self.places.front() {
            Some(place) if place.seen < self.visible => now,
            Some(place) => place.taken + TURN_GAP_MAX,
            None => now + TURN_GAP_MAX,
        }
    }

    fn call(&mut self) -> Option<Waker> {
        self.front += 1;
        self.places.pop_front().expect("only a place that is due is called").waker
    }
}
