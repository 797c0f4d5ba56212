//! Reads a view or table page by page. At most one page from each worker is held at a time.
//!
//! A page has whole rows, so it may be of any size. The workers only announce a large one. It is then asked for alone, and
//! no other reader on this gateway gets a large page until this one has claimed the memory, or has let the page go.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::results::{
    Answer, Failure, OnError, Question, Reply, Source, UNANNOUNCED_PAGE_BYTES_MAX, ViewError,
};
use freshet_protocol::{Epoch, Generation, Owners, Rank, ViewId, Vnode};
use futures::future::join_all;
use tokio::sync::OwnedMutexGuard;

use crate::Uplink;

/// Why the rows can't be read.
#[derive(Clone, Debug, PartialEq)]
pub enum Unread {
    /// The workers no longer hold that epoch, or vnodes or the view moved meanwhile. Start over at a later one.
    TooOld,
    /// The view is stopped or dropped, or has a row that is too wide for this gateway.
    Failed(Failure),
    /// The view's query fails at that epoch.
    InError(ViewError),
}

pub struct Contents {
    uplink: Uplink,
    source: Source,
    epoch: Epoch,
    on_error: OnError,
    sieve: Option<Bytes>,
    /// Set by the first pages. Where a member left off means nothing in another generation.
    generation: Option<Generation>,
    unfinished: Vec<(Rank, Vnode)>,
    /// The members whose next page is large.
    announced: Vec<(Rank, Vnode)>,
    /// Those of that generation, if the coordinator had named them by its first pages.
    owners: Option<Owners>,
    /// Where the members that had more to give stood after the last pages that were given.
    left_off: Vec<(Rank, Vnode)>,
    page_bytes_max: u64,
    /// It is held while the last page given is a large one that nobody has claimed.
    turn: Option<OwnedMutexGuard<()>>,
}

impl Contents {
    pub(crate) fn new(uplink: Uplink, source: Source, epoch: Epoch) -> Contents {
        Contents {
            uplink,
            source,
            epoch,
            on_error: OnError::Refuse,
            sieve: None,
            generation: None,
            unfinished: Vec::new(),
            announced: Vec::new(),
            owners: None,
            left_off: Vec::new(),
            page_bytes_max: u64::MAX,
            turn: None,
        }
    }

    /// Says what to read of a view that is in error. Without this, the read ends with [`Unread::InError`].
    #[must_use]
    pub fn on_error(self, on_error: OnError) -> Contents {
        Contents { on_error, ..self }
    }

    /// Has the workers send only what passes this encoded sieve.
    #[must_use]
    pub fn through(self, sieve: Option<Bytes>) -> Contents {
        Contents { sieve, ..self }
    }

    /// Has the read fail at a large page of more than this size.
    #[must_use]
    pub fn up_to(self, page_bytes_max: usize) -> Contents {
        Contents { page_bytes_max: page_bytes_max as u64, ..self }
    }

    /// Says that the last pages count towards a budget now. A reader that does not ask for the next at once must say so.
    pub fn note_claimed(&mut self) {
        self.turn = None;
    }

    /// Whether the next page is a large one.
    pub fn expects_large_page(&self) -> bool {
        !self.announced.is_empty()
    }

    /// Whether the last pages have been given.
    pub fn is_finished(&self) -> bool {
        self.generation.is_some() && self.unfinished.is_empty() && self.announced.is_empty()
    }

    /// For each vnode, whether the pages so far had its rows. `None` if that is not known. Ask only after some pages have come.
    pub fn given_vnodes(&self) -> Option<Vec<bool>> {
        let left_off = BTreeMap::from_iter(self.left_off.iter().copied());
        let is_given = |(vnode, owner): (Vnode, &Rank)| left_off.get(owner).is_none_or(|next| vnode < *next);
        Some(Vnode::all().zip(self.owners.as_ref()?.iter()).map(is_given).collect())
    }

    /// The next pages, of whole rows with counts, or `None` after the last. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Vec<Bytes>>, Unread> {
        self.note_claimed();
        let Contents { source, epoch, on_error, .. } = *self;
        let sieve = self.sieve.clone();
        let question =
            |from, bytes_max| Question::Contents { source, epoch, from, on_error, bytes_max, sieve: sieve.clone() };
        let answers: Vec<(Rank, Vnode, Answer)> = match (self.generation, self.announced.last()) {
            (None, _) => {
                let first = self.uplink.ask(question(Vnode(0), UNANNOUNCED_PAGE_BYTES_MAX)).await;
                self.generation = Some(first.generation);
                self.owners = self.uplink.cluster().owners_in(first.generation);
                (0..).zip(first.answers).map(|(rank, answer)| (Rank(rank), Vnode(0), answer)).collect()
            }
            _ if self.is_finished() => return Ok(None),
            (Some(generation), Some(&(rank, from))) => {
                let turn = self.uplink.large_page_turn.clone().lock_owned().await;
                let answer = self.uplink.ask_member(generation, rank, question(from, self.page_bytes_max)).await;
                self.turn = Some(turn);
                self.announced.pop();
                vec![(rank, from, answer.ok_or(Unread::TooOld)?)]
            }
            (Some(generation), None) => {
                let asked = self.unfinished.iter().map(|&(rank, from)| {
                    let answer = self.uplink.ask_member(generation, rank, question(from, UNANNOUNCED_PAGE_BYTES_MAX));
                    async move { Some((rank, from, answer.await?)) }
                });
                let answers = join_all(asked).await.into_iter().collect::<Option<_>>().ok_or(Unread::TooOld)?;
                self.unfinished.clear();
                answers
            }
        };
        let (mut pages, mut too_old) = (Vec::new(), false);
        for (rank, from, answer) in answers {
            match answer.reply {
                Reply::Contents { failure: Some(failure), .. } if failure.is_elsewhere() => too_old = true,
                Reply::Contents { failure: Some(failure), .. } => return Err(Unread::Failed(failure)),
                Reply::InError(error) => return Err(Unread::InError(error)),
                Reply::Contents { rows, next, .. } => {
                    pages.extend((!rows.is_empty()).then_some(rows));
                    self.unfinished.extend(next.map(|from| (rank, from)));
                }
                Reply::LargePage(bytes) if bytes <= self.page_bytes_max => self.announced.push((rank, from)),
                Reply::LargePage(_) => {
                    let message = "a row takes over half of this gateway's --memory";
                    let view = source.changes_id().unwrap_or(ViewId(0));
                    return Err(Unread::Failed(Failure::stopped(view, Failure::ROW_TOO_WIDE, message)));
                }
                _ => too_old = true,
            }
        }
        if too_old {
            return Err(Unread::TooOld);
        }
        self.left_off = [&self.unfinished[..], &self.announced].concat();
        Ok(Some(pages))
    }
}
