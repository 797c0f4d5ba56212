//! Has the workers keep an epoch readable for a relayed snapshot, or its changes for a deferred delta, and tells whether they do.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_protocol::results::{Question, Reply};
use freshet_protocol::{Epoch, ViewId};
use freshet_uplink::{Uplink, watch};
use futures::future::join;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::{Route, lock};

/// How often the workers are asked.
const INTERVAL: Duration = Duration::from_secs(1);
/// Workers that have not answered for this long are given up.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// What the workers do about the epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Keeping {
    /// Their answer has yet to come, or is overdue.
    Unknown,
    /// They can read it. If they keep its rows, they can read all later epochs too.
    Kept,
    /// They have lost it or are silent, or nobody has wanted it for too long. This is final.
    Lapsed,
}

pub(crate) struct Keeper {
    pub epoch: Epoch,
    pub route: Route,
    status: Arc<Mutex<Status>>,
    changes: watch::Receiver<()>,
    task: AbortHandle,
}

struct Status {
    keeping: Keeping,
    wanted_at: Instant,
}

impl Keeper {
    /// It lapses once [`Keeper::extend`] has not been called for `idle_max`.
    pub fn start(uplink: &Uplink, route: Route, epoch: Epoch, idle_max: Duration) -> Keeper {
        Keeper::asking(uplink, route, Question::Keep { epoch }, idle_max)
    }

    /// As [`Keeper::start`], but only for one view's changes in that epoch.
    pub fn of_changes(uplink: &Uplink, route: Route, view: ViewId, epoch: Epoch, idle_max: Duration) -> Keeper {
        Keeper::asking(uplink, route, Question::KeepChanges { view, epoch }, idle_max)
    }

    fn asking(uplink: &Uplink, route: Route, question: Question, idle_max: Duration) -> Keeper {
        let epoch = question.epoch();
        let status = Arc::new(Mutex::new(Status { keeping: Keeping::Unknown, wanted_at: Instant::now() }));
        let (uplink, shared, (changed, changes)) = (uplink.among(route.teams()), status.clone(), watch::channel(()));
        let task = tokio::spawn(async move {
            let set = |keeping| {
                if std::mem::replace(&mut lock(&shared).keeping, keeping) != keeping {
                    changed.send_replace(());
                }
            };
            while lock(&shared).wanted_at.elapsed() < idle_max
                && ask(&uplink, &question, || set(Keeping::Unknown)).await
            {
                set(Keeping::Kept);
                sleep(INTERVAL).await;
            }
            set(Keeping::Lapsed);
        });
        Keeper { epoch, route, status, changes, task: task.abort_handle() }
    }

    /// Notes that the epoch is still wanted.
    pub fn extend(&self) {
        lock(&self.status).wanted_at = Instant::now();
    }

    /// What the workers do now, and a signal for when that changes.
    pub fn keeping(&self) -> (Keeping, watch::Receiver<()>) {
        let mut changes = self.changes.clone();
        changes.mark_unchanged();
        (lock(&self.status).keeping, changes)
    }

    /// Completes when it has lapsed, which it does not for idleness meanwhile.
    pub async fn lapse(&self) {
        while let (Keeping::Unknown | Keeping::Kept, mut changes) = self.keeping() {
            self.extend();
            _ = timeout(INTERVAL, changes.changed()).await;
        }
    }
}

/// Returns whether the workers keep the epoch. While one is late, the others are reminded, and `is_late` is called.
async fn ask(uplink: &Uplink, question: &Question, is_late: impl Fn()) -> bool {
    let ask = || uplink.ask(question.clone());
    let remind = async {
        sleep(INTERVAL).await;
        loop {
            is_late();
            _ = join(timeout(INTERVAL, ask()), sleep(INTERVAL)).await;
        }
    };
    tokio::select! {
        biased;
        asked = timeout(SILENCE_MAX, ask()) => asked.is_ok_and(|it| it.answers.iter().all(|it| it.reply == Reply::Kept)),
        never = remind => never,
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.task.abort();
    }
}
