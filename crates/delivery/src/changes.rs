//! Gets views' changes from the workers, without ever taking in more than there is room for.
//!
//! A question for changes names a size, and each worker leaves out its largest views to keep to that. For such a view the
//! gateway first asks how large each epoch is, then claims the memory, and only then reads the changes, in pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_protocol::results::{Answer, ErrorChange, Question, Reply};
use freshet_protocol::{Epoch, Generation, Rank, TeamId, ViewId, ViewSet};
use freshet_uplink::{Answers, Cluster, Uplink};
use futures::future::join_all;

use crate::readable::Skips;
use crate::ring::Run;

/// A longer message would keep the answers about other views waiting on its connection.
const ANSWER_BYTES_MAX: usize = 4 << 20;
/// Each worker may always send this much, so that small views go on however short memory is.
const ANSWER_BYTES_MIN: usize = 16 << 10;
/// The pages that one read has on their way take about one in so many of the budget's bytes.
const PAGES_SHARE: usize = 16;

/// What one of so many workers may send, if all together are to send about `bytes`.
pub(crate) fn share_of_worker(bytes: usize, workers: usize) -> u64 {
    (bytes / workers.max(1)).clamp(ANSWER_BYTES_MIN, ANSWER_BYTES_MAX) as u64
}

/// What one team has said of some views, for a range of epochs.
pub(crate) struct Runs {
    pub team: TeamId,
    pub skips: Skips,
    /// It lacks the views that have not changed, and its runs lack their skips.
    pub by_view: BTreeMap<ViewId, Run>,
}

impl Runs {
    async fn new(uplink: &Uplink, team: TeamId, by_view: BTreeMap<ViewId, Run>, after: Epoch, upto: Epoch) -> Runs {
        // The workers may have heard of an epoch before this gateway has.
        let is_known = |cluster: &Cluster| !team.is_fork() || cluster.at_or_after(upto).is_some();
        let skips = uplink.until(|cluster| is_known(cluster).then(|| Skips::of(cluster, &team, after, upto))).await;
        Runs { team, skips, by_view }
    }

    pub fn take(&mut self, view: ViewId) -> Run {
        Run { skips: self.skips.clone(), ..self.by_view.remove(&view).unwrap_or_default() }
    }
}

/// Asks for the changes of `after + 1 ..= upto`, at most `bytes_max` from each worker. Also gives the newest epoch that
/// every worker has finished.
pub(crate) async fn ask(
    uplink: &Uplink,
    views: ViewSet,
    after: Epoch,
    upto: Epoch,
    bytes_max: u64,
) -> (Option<Runs>, Epoch) {
    let (team, Answers { answers, .. }) = uplink.ask_whoever(Question::Changes { views, after, upto, bytes_max }).await;
    let done = answers.iter().map(|answer| answer.done).min().unwrap_or(upto).max(upto);
    let Some(by_view) = gather(answers) else { return (None, done) };
    (Some(Runs::new(uplink, team, by_view, after, upto).await), done)
}

/// Joins the workers' parts. `None` if any of them no longer has its own.
fn gather(answers: Vec<Answer>) -> Option<BTreeMap<ViewId, Run>> {
    let (mut parts, mut runs) = (Vec::new(), BTreeMap::<ViewId, Run>::new());
    for answer in answers {
        let Reply::Changes { changes, failures, errors, left_out } = answer.reply else { return None };
        parts.extend(changes.into_iter().filter(|change| !change.rows.is_empty()));
        for failure in failures {
            runs.entry(failure.view).or_default().failure.get_or_insert(failure);
        }
        for ErrorChange { epoch, view, error } in errors {
            runs.entry(view).or_default().errors.insert(epoch, error.map(Arc::new));
        }
        for size in left_out {
            runs.entry(size.view).or_default().is_left_out = true;
        }
    }
    parts.sort_unstable_by_key(|part| (part.view, part.epoch));
    for parts in parts.chunk_by(|a, b| (a.view, a.epoch) == (b.view, b.epoch)) {
        let run = runs.entry(parts[0].view).or_default();
        let rows = match parts {
            _ if run.is_left_out => continue,
            [only] => only.rows.clone(),
            _ => Bytes::from(parts.iter().map(|part| &part.rows[..]).collect::<Vec<_>>().concat()),
        };
        run.changes.push((parts[0].epoch, rows));
    }
    Some(runs)
}

/// What the members of one generation have of one view's changes in a range of epochs, before any of it is read.
pub(crate) struct Survey {
    view: ViewId,
    after: Epoch,
    upto: Epoch,
    team: TeamId,
    generation: Generation,
    /// The members that have any of the changes.
    holders: Vec<Rank>,
    /// The bytes of each epoch that has changes, over all members.
    pub sizes: BTreeMap<Epoch, usize>,
    /// The view's errors or its failure, and no changes yet.
    pub run: Run,
}

impl Survey {
    /// Surveys `after + 1 ..= upto`. `None` if the workers no longer have all of that.
    pub async fn take(uplink: &Uplink, view: ViewId, after: Epoch, upto: Epoch) -> Option<Survey> {
        let question = Question::Changes { views: [view].into_iter().collect(), after, upto, bytes_max: 0 };
        let (team, Answers { generation, answers }) = uplink.ask_whoever(question).await;
        let (mut holders, mut sizes) = (Vec::new(), BTreeMap::<Epoch, usize>::new());
        for (rank, answer) in (0..).map(Rank).zip(&answers) {
            let Reply::Changes { left_out, .. } = &answer.reply else { return None };
            holders.extend((!left_out.is_empty()).then_some(rank));
            for size in left_out {
                *sizes.entry(size.epoch).or_default() += size.bytes as usize;
            }
        }
        let mut runs = Runs::new(uplink, team, gather(answers)?, after, upto).await;
        let run = Run { is_left_out: false, ..runs.take(view) };
        Some(Survey { view, after, upto, team: runs.team, generation, holders, sizes, run })
    }

    /// The memory that its changes need.
    pub fn bytes(&self) -> usize {
        self.sizes.values().sum()
    }

    /// Keeps the first epoch that has changes, and as many more as fit into `bytes_max`. Returns the last epoch kept.
    pub fn shorten(&mut self, bytes_max: usize) -> Epoch {
        let mut total = 0;
        let excess = self.sizes.iter().enumerate().find(|(position, (_, bytes))| {
            total += **bytes;
            *position > 0 && total > bytes_max
        });
        if let Some((_, (&first_dropped, _))) = excess {
            self.upto = Epoch(first_dropped.0 - 1);
            self.sizes.split_off(&first_dropped);
            self.run.errors.split_off(&first_dropped);
        }
        self.upto
    }

    /// Leaves the changes with the workers, and only tells which epochs have any.
    pub fn leave_unread(self) -> Run {
        Run { unheld: self.sizes.into_keys().map(|epoch| (epoch, self.team.clone())).collect(), ..self.run }
    }

    /// Reads the changes, for which `memory` has been claimed. `None` if the generation ends, or if the view or its changes
    /// go meanwhile. Another survey then tells which.
    pub async fn read(self, uplink: &Uplink, memory: &Claim) -> Option<Run> {
        assert!(memory.bytes() >= self.bytes(), "memory is claimed before changes are read");
        let Survey { view, after, upto, generation, .. } = self;
        let mut epochs: BTreeMap<Epoch, Vec<u8>> =
            self.sizes.iter().map(|(epoch, bytes)| (*epoch, Vec::with_capacity(*bytes))).collect();
        let mut unfinished: Vec<(Rank, u64)> = self.holders.iter().map(|rank| (*rank, 0)).collect();
        while !unfinished.is_empty() {
            let bytes_max = share_of_worker(memory.budget().capacity() / PAGES_SHARE, unfinished.len());
            let asked = unfinished.drain(..).map(|(rank, from)| async move {
                let question = Question::ChangesPage { view, after, upto, from, bytes_max };
                (rank, uplink.ask_member(generation, rank, question).await)
            });
            for (rank, answer) in join_all(asked).await {
                let Reply::ChangesPage { changes, next } = answer?.reply else { return None };
                for change in changes {
                    epochs.get_mut(&change.epoch)?.extend_from_slice(&change.rows);
                }
                unfinished.extend(next.map(|from| (rank, from)));
            }
        }
        Some(Run { changes: epochs.into_iter().map(|(epoch, rows)| (epoch, rows.into())).collect(), ..self.run })
    }
}
