//! Reads the backlogs of a sink from the workers, a bounded page at a time.

use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::backlog::{BacklogId, BacklogPage, BacklogQuestion, BacklogReply, Survey};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::team::Replica;
use freshet_protocol::{Epoch, Name, TeamId, Vnode};

use crate::Uplink;

/// Of all workers together. A worker computes no epoch while it makes its part, which takes a few milliseconds.
const PAGE_BYTES: u64 = 1 << 20;
const WORKER_PAGE_BYTES_MIN: u64 = 32 << 10;
/// How long to wait for a backlog that is [not ready](BacklogReply::NotReady).
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Why a backlog can't be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BacklogError {
    #[error("another gateway has taken over")]
    Sent,
    #[error("its backlog is lost")]
    Lost,
}

/// The backlogs of one sink's views.
pub struct Backlogs {
    uplink: Uplink,
    team: TeamId,
    ids: Vec<BacklogId>,
}

/// The epochs `after + 1 ..= upto`. All of a sink's views have an answer at `upto`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub after: Epoch,
    pub upto: Epoch,
}

/// What a sink has yet to send.
pub struct Outstanding {
    pub survey: Survey,
    /// The newest epoch that may be sent. It is in a checkpoint, and in no gap. `None` if there is no such unsent epoch.
    pub ready: Option<Epoch>,
}

impl Outstanding {
    /// The span that begins with the epoch `first` and has at least so many, if that many are ready. It ends in no gap.
    pub fn span(&self, first: Epoch, epochs: u64) -> Option<Span> {
        let ready = self.ready.filter(|ready| first <= *ready)?;
        let mut upto = Epoch(first.0 + epochs - 1).min(ready);
        while let Some(gap) = self.survey.gaps.iter().find(|gap| gap.contains(upto)) {
            upto = gap.end.expect("a later epoch is in no gap");
        }
        Some(Span { after: Epoch(first.0 - 1), upto })
    }
}

impl Backlogs {
    pub fn new(uplink: &Uplink, pool: Name, ids: Vec<BacklogId>) -> Backlogs {
        let team = TeamId::first(&pool);
        Backlogs { uplink: uplink.among([team.clone()]), team, ids }
    }

    /// The epoch of the pool's newest checkpoint, once the coordinator has told it.
    pub async fn checkpoint(&self) -> Epoch {
        let of_pool = |cluster: &crate::Cluster| {
            Some(cluster.status()?.teams.iter().find(|team| team.name == self.team)?.checkpoint_epoch)
        };
        self.uplink.until(of_pool).await
    }

    /// Finds what follows `after`, and lets the workers delete the epochs up to `sent`.
    pub async fn survey(&self, after: Epoch, sent: Epoch) -> Result<Outstanding, BacklogError> {
        let (mut survey, checkpoint) = (Survey::default(), self.checkpoint().await);
        let mut ready = checkpoint;
        for &id in &self.ids {
            for reply in self.ask(id, checkpoint, BacklogQuestion::Survey { after, sent }).await? {
                let BacklogReply::Survey(part) = reply else { unreachable!("a survey was asked for") };
                if let Some(last_known) = part.gaps.get(Survey::GAPS_MAX - 1) {
                    ready = ready.min(last_known.start);
                }
                survey.add(part);
            }
        }
        while let Some(gap) = survey.gaps.iter().find(|gap| gap.contains(ready)) {
            ready = Epoch(gap.start.0 - 1);
        }
        Ok(Outstanding { ready: (ready > after && ready >= survey.began).then_some(ready), survey })
    }

    /// Begins to read the net change of the view at this position.
    pub fn read(&self, view: usize, span: Span) -> SpanReader<'_> {
        SpanReader { backlogs: self, id: self.ids[view], span, from: Some(Vnode(0)), later: None }
    }

    async fn ask(
        &self,
        id: BacklogId,
        epoch: Epoch,
        asked: BacklogQuestion,
    ) -> Result<Vec<BacklogReply>, BacklogError> {
        loop {
            let answers = self.uplink.ask(Question::Backlog { id, epoch, asked }).await.answers;
            let (members, mut replies) = (answers.len(), Vec::new());
            for answer in answers {
                match answer.reply {
                    Reply::Backlog(BacklogReply::Sent) => return Err(BacklogError::Sent),
                    Reply::Backlog(BacklogReply::Lost) => return Err(BacklogError::Lost),
                    Reply::Backlog(reply @ (BacklogReply::Survey(_) | BacklogReply::Page(_))) => replies.push(reply),
                    _ => {}
                }
            }
            if replies.len() == members && members > 0 {
                return Ok(replies);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

pub struct SpanReader<'a> {
    backlogs: &'a Backlogs,
    id: BacklogId,
    span: Span,
    from: Option<Vnode>,
    /// Once all pages have been read: the first epoch after the span that may have changes.
    pub later: Option<Epoch>,
}

impl SpanReader<'_> {
    /// The next vnodes that have changes, as in [`BacklogPage::vnodes`]. Their rows do not depend on who has read them.
    pub async fn next(&mut self) -> Result<Option<Vec<(Vnode, Bytes)>>, BacklogError> {
        let (Some(from), Span { after, upto }) = (self.from, self.span) else { return Ok(None) };
        let Backlogs { uplink, team, .. } = self.backlogs;
        let members =
            uplink.cluster().placements.get(&Replica::of(team)).map_or(1, |placement| placement.names.len().max(1));
        let bytes_max = (PAGE_BYTES / members as u64).max(WORKER_PAGE_BYTES_MIN);
        let mut all = BacklogPage { later: self.later, ..BacklogPage::default() };
        for reply in self.backlogs.ask(self.id, upto, BacklogQuestion::Page { after, upto, from, bytes_max }).await? {
            let BacklogReply::Page(page) = reply else { unreachable!("a page was asked for") };
            all.vnodes.extend(page.vnodes);
            all.next = all.next.into_iter().chain(page.next).min();
            all.later = all.later.into_iter().chain(page.later).min();
        }
        all.vnodes.retain(|(vnode, _)| all.next.is_none_or(|next| *vnode < next));
        all.vnodes.sort_unstable_by_key(|(vnode, _)| *vnode);
        (self.from, self.later) = (all.next, all.later);
        Ok(Some(all.vnodes))
    }
}
