//! Reads a view or table page by page. At most one page from each worker is held at a time.

use bytes::Bytes;
use freshet_protocol::results::{Answer, Failure, OnError, Question, Reply, Source, ViewError};
use freshet_protocol::{Epoch, Generation, Rank, Vnode};
use futures::future::join_all;

use crate::Uplink;

/// Why the rows can't be read.
#[derive(Clone, Debug, PartialEq)]
pub enum Unread {
    /// The workers no longer hold that epoch, or vnodes or the view moved meanwhile. Start over at a later one.
    TooOld,
    /// The view is stopped or dropped.
    Failed(Failure),
    /// The view's query fails at that epoch.
    InError(ViewError),
}

pub struct Contents {
    uplink: Uplink,
    source: Source,
    epoch: Epoch,
    on_error: OnError,
    /// Set by the first pages. Where a member left off means nothing in another generation.
    generation: Option<Generation>,
    unfinished: Vec<(Rank, Vnode)>,
}

impl Contents {
    pub(crate) fn new(uplink: Uplink, source: Source, epoch: Epoch) -> Contents {
        Contents { uplink, source, epoch, on_error: OnError::Refuse, generation: None, unfinished: Vec::new() }
    }

    /// Says what to read of a view that is in error. Without this, the read ends with [`Unread::InError`].
    #[must_use]
    pub fn on_error(self, on_error: OnError) -> Contents {
        Contents { on_error, ..self }
    }

    /// Whether the last pages have been given.
    pub fn is_finished(&self) -> bool {
        self.generation.is_some() && self.unfinished.is_empty()
    }

    /// The next pages, of whole rows with counts, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<Bytes>>, Unread> {
        let question =
            |from| Question::Contents { source: self.source, epoch: self.epoch, from, on_error: self.on_error };
        let answers: Vec<(Rank, Answer)> = match self.generation {
            None => {
                let first = self.uplink.ask(question(Vnode(0))).await;
                self.generation = Some(first.generation);
                (0..).map(Rank).zip(first.answers).collect()
            }
            Some(_) if self.is_finished() => return Ok(None),
            Some(generation) => {
                let asked = self.unfinished.iter().map(|&(rank, from)| {
                    let answer = self.uplink.ask_member(generation, rank, question(from));
                    async move { Some((rank, answer.await?)) }
                });
                join_all(asked).await.into_iter().collect::<Option<_>>().ok_or(Unread::TooOld)?
            }
        };
        self.unfinished.clear();
        let (mut pages, mut too_old) = (Vec::new(), false);
        for (rank, answer) in answers {
            match answer.reply {
                Reply::Contents { failure: Some(failure), .. } if failure.is_elsewhere() => too_old = true,
                Reply::Contents { failure: Some(failure), .. } => return Err(Unread::Failed(failure)),
                Reply::InError(error) => return Err(Unread::InError(error)),
                Reply::Contents { rows, next, .. } => {
                    pages.extend((!rows.is_empty()).then_some(rows));
                    self.unfinished.extend(next.map(|from| (rank, from)));
                }
                _ => too_old = true,
            }
        }
        if too_old { Err(Unread::TooOld) } else { Ok(Some(pages)) }
    }
}
