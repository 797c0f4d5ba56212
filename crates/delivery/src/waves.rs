//! Wakes the subscribers: at once for a new epoch while they are few, and at a pace that they can afford when they are
//! many.
//!
//! A wave costs a system call for each subscriber, however little changed. If every epoch made one, a large crowd
//! would take all the CPU there is. So each wave is timed and followed by a rest in proportion, and the epochs that are
//! published meanwhile go out merged.
//!
//! Subscribers wake in the order in which they began to wait, so each keeps its place from wave to wave. Its messages
//! are then evenly spaced, and its neighbours want the same merges as it does.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_protocol::gateway::Sealed;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::lock;

/// In a stall there are waves all the same, for subscribers to send `progress` on.
pub(crate) const WAVE_GAP_MAX: Duration = Duration::from_millis(400);
/// A wave and its rest last this many times as long as the wave, up to a limit.
const PERIOD_IN_WAVES: u32 = 6;
/// A wave that takes longer than this for each subscriber was kept from the CPU, and should not wait for it twice.
const WAKE_TIME_MAX: Duration = Duration::from_micros(8);
/// Timers are no finer than this, and a rest so short would save nothing.
const REST_MIN: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Wave(u64);

/// The latest wave, and the signal for the next.
#[derive(Default)]
pub(crate) struct Waves(Mutex<(Wave, Arc<Signal>)>);

/// Every waiter holds it, so it is dropped when the last of them has woken.
#[derive(Default)]
struct Signal {
    start: Notify,
    _finish: Option<oneshot::Sender<()>>,
}

impl Waves {
    pub fn latest(&self) -> Wave {
        lock(&self.0).0
    }

    /// Waits for a later wave than this one. The wave lasts until all such futures have been polled or dropped.
    pub async fn after(&self, wave: Wave) {
        let signal;
        let start = {
            let latest = lock(&self.0);
            signal = latest.1.clone();
            (latest.0 == wave).then(|| signal.start.notified())
        };
        if let Some(start) = start {
            start.await;
        }
    }

    pub async fn run(&self, mut visible: watch::Receiver<Sealed>, period_max: Duration) {
        let mut finished = oneshot::channel().1;
        for number in 1.. {
            visible.mark_unchanged();
            let ((finish, next_finished), start) = (oneshot::channel(), Instant::now());
            let next = (Wave(number), Arc::new(Signal { start: Notify::new(), _finish: Some(finish) }));
            let (_, signal) = std::mem::replace(&mut *lock(&self.0), next);
            let waiters = Arc::strong_count(&signal) as u32 - 1;
            signal.start.notify_waiters();
            drop(signal);
            timeout(WAVE_GAP_MAX, std::mem::replace(&mut finished, next_finished)).await.ok();
            let rest = rest_after(start.elapsed(), waiters, period_max.min(WAVE_GAP_MAX));
            if rest >= REST_MIN {
                sleep(rest).await;
            }
            timeout(WAVE_GAP_MAX.saturating_sub(start.elapsed()), visible.changed()).await.ok();
        }
    }
}

fn rest_after(wave: Duration, waiters: u32, period_max: Duration) -> Duration {
    (wave.min(WAKE_TIME_MAX * waiters) * PERIOD_IN_WAVES).min(period_max).saturating_sub(wave)
}
