//! Reads the backlogs of a sink from the workers, a bounded page at a time.
//!
//! Only twin A is read. It may yet stop a view as of its own checkpoint, which would take back what twin B has saved since.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use freshet_plan::{Sink, SinkView};
use freshet_protocol::backlog::{BacklogEpochs, BacklogId, BacklogPage, BacklogQuestion, BacklogReply, Survey};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::team::Replica;
use freshet_protocol::{Epoch, TeamId, Timestamp, VNODES, Vnode};
use freshet_rows::lookup::RowLayout;
use freshet_rows::{Changes, vnode_of};
use freshet_uplink::{Cluster, Uplink};
use futures::FutureExt;

/// Of all workers together. A worker computes no epoch while it makes its part, which takes a few milliseconds.
const PAGE_BYTES: u64 = 512 << 10;
/// With more workers than this, a page grows instead of each part shrinking.
const PAGE_SHARES_MAX: u64 = 32;
/// A span's first page has this many vnodes, and each other at most so many times as many as the one before.
const PAGE_GROWTH_MAX: u64 = 16;
/// A repartitioned span is read once for each part of it that has the size of so many pages.
const REGROUPED_PAGES_MAX: u64 = 256;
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
    views: Vec<SinkView>,
    /// Tests make it tiny.
    pub page_bytes: u64,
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

    fn is_repartitioned(&self, span: Span) -> bool {
        self.survey.repartitions.iter().any(|epoch| span.after < *epoch && *epoch <= span.upto)
    }
}

impl Backlogs {
    pub fn new(uplink: &Uplink, sink: &Sink) -> Backlogs {
        let team = TeamId::first(&sink.pool);
        Backlogs { uplink: uplink.only(Replica::of(&team)), team, views: sink.views.clone(), page_bytes: PAGE_BYTES }
    }

    /// The epoch of the pool's newest checkpoint, once the coordinator has told it.
    pub async fn checkpoint(&self) -> Epoch {
        let of_pool = |cluster: &Cluster| {
            Some(cluster.status()?.teams.iter().find(|team| team.name == self.team)?.checkpoint_epoch)
        };
        self.uplink.until(of_pool).await
    }

    /// Finds what follows `after`, and lets the workers delete the epochs up to `sent`.
    pub async fn survey(&self, after: Epoch, sent: Epoch) -> Result<Outstanding, BacklogError> {
        let (mut survey, checkpoint) = (Survey::default(), self.checkpoint().await);
        let mut ready = checkpoint;
        let (asked, twin) = (BacklogQuestion::Survey { after, sent }, Replica::of(&self.team).other_twin());
        for view in &self.views {
            if self.uplink.cluster().computed_by(&twin).is_some() {
                // Twin B only has to hear what it may delete, and the first poll sends the question.
                let question = Question::Backlog { id: view.backlog, epoch: checkpoint, asked };
                self.uplink.only(twin.clone()).ask(question).now_or_never();
            }
            for reply in self.ask(view.backlog, checkpoint, asked).await? {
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

    /// Begins to read the view at this position. Each epoch is a span of its own, but a gap is netted with its end.
    pub fn read<'a>(&'a self, view: usize, outstanding: &'a Outstanding, unread: Span) -> BacklogReader<'a> {
        BacklogReader {
            backlogs: self,
            outstanding,
            view: &self.views[view],
            unread,
            whole: VecDeque::new(),
            paged: None,
            page_vnodes: PAGE_GROWTH_MAX,
        }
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
                    Reply::Backlog(reply) if reply != BacklogReply::NotReady => replies.push(reply),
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

/// Some of the net change of one span. What a span and its vnodes hold does not depend on who has read them.
pub struct Piece {
    pub span: Span,
    /// The time of the span's first change.
    pub time: Timestamp,
    /// As [`BacklogPage::vnodes`]. All rows of one key are in the same vnode.
    pub vnodes: Vec<(Vnode, Bytes)>,
}

/// Gives one view's pieces in the order of their spans, and within a span in the order of their vnodes.
pub struct BacklogReader<'a> {
    backlogs: &'a Backlogs,
    outstanding: &'a Outstanding,
    view: &'a SinkView,
    /// The epochs that are neither in `whole` nor in `paged`.
    unread: Span,
    whole: VecDeque<Piece>,
    /// A span that is too large for one answer, its time, and the vnode to go on from.
    paged: Option<(Span, Timestamp, Vnode)>,
    /// How many vnodes a page asks for. Each worker gives at least one, so this is what bounds a page of many workers.
    page_vnodes: u64,
}

impl BacklogReader<'_> {
    /// Has it net all of its epochs as one span.
    #[must_use]
    pub fn merged(self) -> Self {
        let time = self.outstanding.survey.oldest.unwrap_or_default().1;
        let unread = Span { after: self.unread.upto, ..self.unread };
        BacklogReader { paged: Some((self.unread, time, Vnode(0))), unread, ..self }
    }

    pub async fn next(&mut self) -> Result<Option<Piece>, BacklogError> {
        loop {
            if let Some(piece) = self.whole.pop_front() {
                return Ok(Some(piece));
            } else if let Some((span, time, from)) = self.paged {
                if self.outstanding.is_repartitioned(span) {
                    self.regroup(span, time, from).await?;
                    continue;
                }
                let BacklogPage { vnodes, next } = self.read_page(span, from).await?;
                self.paged = next.map(|next| (span, time, next));
                return Ok(Some(Piece { span, time, vnodes }));
            } else if self.unread.after >= self.unread.upto {
                return Ok(None);
            }
            self.read_epochs().await?;
        }
    }

    fn bytes_max(&self) -> u64 {
        let Backlogs { uplink, team, .. } = self.backlogs;
        let members =
            uplink.cluster().placements.get(&Replica::of(team)).map_or(1, |placement| placement.names.len().max(1));
        (self.backlogs.page_bytes / members as u64).max(self.backlogs.page_bytes / PAGE_SHARES_MAX)
    }

    async fn read_epochs(&mut self) -> Result<(), BacklogError> {
        let (Span { after, upto }, bytes_max, mut all) = (self.unread, self.bytes_max(), BacklogEpochs::default());
        for reply in
            self.backlogs.ask(self.view.backlog, upto, BacklogQuestion::Epochs { after, upto, bytes_max }).await?
        {
            let BacklogReply::Epochs(epochs) = reply else { unreachable!("epochs were asked for") };
            all.entries.extend(epochs.entries);
            all.next = all.next.into_iter().chain(epochs.next).min().filter(|(next, _)| *next <= upto);
        }
        let span_from = |first| self.outstanding.span(first, 1).expect("it is not past the epochs that are ready");
        all.entries.sort_by_key(|(at, ..)| *at);
        let mut rest = &mut all.entries[..];
        while let Some((first, time)) = rest.first().map(|(at, ..)| *at).into_iter().chain(all.next).min() {
            let span = span_from(first);
            if all.next.is_some_and(|(next, _)| next <= span.upto) || self.outstanding.is_repartitioned(span) {
                // After other spans, it gets another chance to fit.
                self.paged = self.whole.is_empty().then_some((span, time, Vnode(0)));
                self.unread.after = if self.whole.is_empty() { span.upto } else { span.after };
                return Ok(());
            }
            let (entries, later) = rest.split_at_mut(rest.partition_point(|((epoch, _), ..)| *epoch <= span.upto));
            entries.sort_by_key(|(_, vnode, _)| *vnode);
            let vnodes = entries.chunk_by(|a, b| a.1 == b.1).filter_map(|entries| {
                let rows = Changes::net(entries.iter().flat_map(|(.., rows)| Changes::read(rows)));
                (!rows.is_empty()).then(|| (entries[0].1, rows.into_bytes()))
            });
            self.whole.push_back(Piece { span, time, vnodes: vnodes.collect() });
            rest = later;
        }
        self.unread.after = upto;
        Ok(())
    }

    /// Reads all of a span, files each row under the vnode of its key's plain hash, and keeps as many vnodes as fit.
    async fn regroup(&mut self, span: Span, time: Timestamp, from: Vnode) -> Result<(), BacklogError> {
        let layout = RowLayout::new(&Vec::from_iter(self.view.columns.iter().map(|column| column.ty)));
        let (mut kept, mut bytes, mut key) = (BTreeMap::<Vnode, Changes>::new(), 0, Vec::new());
        let (mut unread, mut until) = (Some(Vnode(0)), None);
        while let Some(first) = unread {
            let page = self.read_page(span, first).await?;
            unread = page.next;
            for (row, count) in page.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)) {
                key.clear();
                match &self.view.key {
                    Some(columns) => layout.write_key(row, columns, &mut key),
                    None => key.extend_from_slice(row),
                }
                let vnode = vnode_of(&key);
                if from <= vnode && until.is_none_or(|until| vnode < until) {
                    kept.entry(vnode).or_default().push(row, count);
                    bytes += row.len() as u64;
                }
            }
            while bytes > REGROUPED_PAGES_MAX * self.backlogs.page_bytes && kept.len() > 1 {
                let (vnode, rows) = kept.pop_last().expect("there are several");
                bytes -= rows.iter().map(|(row, _)| row.len() as u64).sum::<u64>();
                until = Some(vnode);
            }
        }
        let netted = kept.into_iter().map(|(vnode, rows)| (vnode, rows.consolidate().into_bytes()));
        self.whole.extend(netted.filter(|(_, rows)| !rows.is_empty()).map(|it| Piece { span, time, vnodes: vec![it] }));
        self.paged = until.map(|next| (span, time, next));
        Ok(())
    }

    async fn read_page(&mut self, span: Span, from: Vnode) -> Result<BacklogPage, BacklogError> {
        let (Span { after, upto }, bytes_max, mut all) = (span, self.bytes_max(), BacklogPage::default());
        let until = Vnode((u64::from(from.0) + self.page_vnodes).min(VNODES as u64) as u16);
        all.next = (until.index() < VNODES).then_some(until);
        let question = BacklogQuestion::Page { after, upto, from, until, bytes_max: 2 * bytes_max };
        for reply in self.backlogs.ask(self.view.backlog, upto, question).await? {
            let BacklogReply::Page(page) = reply else { unreachable!("a page was asked for") };
            all.vnodes.extend(page.vnodes);
            all.next = all.next.into_iter().chain(page.next).min();
        }
        all.vnodes.retain(|(vnode, _)| all.next.is_none_or(|next| *vnode < next));
        all.vnodes.sort_unstable_by_key(|(vnode, _)| *vnode);
        let (vnodes, bytes) =
            (u64::from(all.next.unwrap_or(until).0 - from.0), all.vnodes.iter().map(|(_, rows)| rows.len() as u64));
        self.page_vnodes =
            (vnodes * self.backlogs.page_bytes / bytes.sum::<u64>().max(1)).clamp(1, vnodes * PAGE_GROWTH_MAX);
        Ok(all)
    }
}
