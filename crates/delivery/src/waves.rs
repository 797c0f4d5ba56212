//! Wakes the subscribers: at once for a new epoch while they are few, and at a pace that they can afford when they are
//! many.
//!
//! A wave costs a system call for each subscriber, however little changed. If every epoch made one, a large crowd
//! would take all the CPU there is. So each wave is timed and followed by a rest in proportion, and the epochs that are
//! published meanwhile go out merged. All subscribers of a wave go to the same epoch, so they share those merges too.

use std::sync::Mutex;
use std::time::Duration;

use freshet_protocol::gateway::Sealed;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::lock;

/// In a stall there are waves all the same, for subscribers to send `progress` on.
pub(crate) const WAVE_GAP_MAX: Duration = Duration::from_millis(400);
/// Waves are spaced to be busy for a quarter of the time, as long as that keeps them no further apart than this.
const THRIFTY_PERIOD_MAX: Duration = Duration::from_millis(200);
/// Timers are no finer than this, and a rest so short would save nothing.
const REST_MIN: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub(crate) struct Wave {
    number: u64,
    pub shown: Sealed,
}

pub(crate) struct Waves(Mutex<(Wave, watch::Sender<()>)>);

impl Waves {
    pub fn new(shown: Sealed) -> Waves {
        Waves(Mutex::new((Wave { number: 0, shown }, watch::Sender::new(()))))
    }

    pub fn latest(&self) -> Wave {
        lock(&self.0).0
    }

    /// Waits for a later wave than this one. The wave lasts until all such futures have been polled or dropped.
    pub async fn after(&self, wave: Wave) {
        let next =
            Some(lock(&self.0)).filter(|latest| latest.0.number == wave.number).map(|latest| latest.1.subscribe());
        if let Some(mut next) = next {
            next.changed().await.ok();
        }
    }

    pub async fn run(&self, mut visible: watch::Receiver<Sealed>) {
        loop {
            let (shown, start) = (*visible.borrow_and_update(), Instant::now());
            let waiters = {
                let mut latest = lock(&self.0);
                let wave = Wave { number: latest.0.number + 1, shown };
                std::mem::replace(&mut *latest, (wave, watch::Sender::new(()))).1
            };
            waiters.send_replace(());
            timeout(WAVE_GAP_MAX, waiters.closed()).await.ok();
            let rest = rest_after(start.elapsed());
            if rest >= REST_MIN {
                sleep(rest).await;
            }
            timeout(WAVE_GAP_MAX.saturating_sub(start.elapsed()), visible.changed()).await.ok();
        }
    }
}

fn rest_after(wave: Duration) -> Duration {
    (wave * 4).min(THRIFTY_PERIOD_MAX).saturating_sub(wave)
}
