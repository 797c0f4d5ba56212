//! Reads the backlogs of a sink from the workers, a bounded page at a time.
//!
//! Only twin A is read. It may yet stop a view as of its own checkpoint, which would take back what twin B has saved since.

mod route;
mod sieve;
mod tally;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use freshet_plan::{Sink, SinkView};
use freshet_protocol::backlog::{
    BacklogEpochs, BacklogId, BacklogPage, BacklogQuestion, BacklogReply, ForkedBacklog, Gap, GapCause, Survey,
};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::team::Replica;
use freshet_protocol::{Epoch, Generation, TeamId, Timestamp, VNODES, Vnode};
use freshet_rows::lookup::RowLayout;
use freshet_rows::{Changes, vnode_of};
use freshet_uplink::{Cluster, Uplink};
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use self::route::{Holder, Leg, Route, Term};
use self::sieve::Sieve;
pub use self::tally::{Crossing, Missing};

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
/// A survey does without a fork that takes longer, and the next asks it again.
const FORK_WAIT_MAX: Duration = Duration::from_secs(5);

/// Why a backlog can't be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BacklogError {
    #[error("another gateway has taken over")]
    Sent,
    #[error("its backlog is lost")]
    Lost,
    #[error("a fork that it was reading has been closed")]
    ForkClosed,
}

/// The backlogs of one sink's views.
pub struct Backlogs {
    uplink: Uplink,
    team: TeamId,
    views: Vec<SinkView>,
    /// When the workers of that team last answered.
    heard: Mutex<Instant>,
    /// Tests make it tiny.
    pub page_bytes: u64,
}

/// The epochs `after + 1 ..= upto`. The views that are read have an answer at `upto`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub after: Epoch,
    pub upto: Epoch,
}

impl Span {
    /// That of a gap and of the epoch which has ended it.
    pub fn of(gap: Gap) -> Span {
        Span { after: gap.before(), upto: gap.end.expect("it has ended") }
    }

    /// The least span around it that neither begins nor ends in one of these gaps.
    fn widened(mut self, gaps: &[Gap]) -> Span {
        while let Some(gap) = gaps.iter().find(|gap| gap.contains(self.upto)) {
            self.upto = gap.end.expect("a later epoch is in no gap");
        }
        Span { after: last_outside(gaps, self.after), ..self }
    }
}

/// The newest epoch up to this one that is in no gap.
fn last_outside(gaps: &[Gap], mut epoch: Epoch) -> Epoch {
    while let Some(gap) = gaps.iter().find(|gap| gap.contains(epoch)) {
        epoch = gap.before();
    }
    epoch
}

/// What a sink has yet to send.
pub struct Outstanding {
    pub survey: Survey,
    /// The newest epoch that may be sent. It is in a checkpoint, and in no gap. `None` if there is no such unsent epoch.
    pub ready: Option<Epoch>,
    /// For each view, the teams that have the epochs up to that one, and its own gaps.
    routes: Vec<Route>,
    after: Epoch,
}

impl Outstanding {
    /// The span that begins with the epoch `first` and has at least so many, if that many are ready. It is
    /// widened to whole gaps.
    pub fn span(&self, first: Epoch, epochs: u64) -> Option<Span> {
        let ready = self.ready.filter(|ready| first <= *ready)?;
        let upto = Epoch(first.0 + epochs - 1).min(ready);
        Some(Span { after: Epoch(first.0 - 1), upto }.widened(&self.survey.gaps))
    }

    /// From the newest epoch up to this one that is in no gap, to the next such epoch if that is ready.
    pub fn around(&self, epoch: Epoch) -> Span {
        match self.ready.filter(|ready| epoch <= *ready) {
            Some(_) => Span { after: epoch, upto: epoch }.widened(&self.survey.gaps),
            None => Span { after: last_outside(&self.survey.gaps, epoch), upto: epoch },
        }
    }

    /// Lets no later epoch than this one be ready.
    pub fn end_by(&mut self, epoch: Epoch) {
        let ready = self.ready.map(|ready| last_outside(&self.survey.gaps, ready.min(epoch)));
        self.ready = ready.filter(|ready| *ready > self.after && *ready >= self.survey.began);
    }

    /// Each gap, with the position of its view.
    pub fn gaps(&self) -> impl Iterator<Item = (usize, Gap)> {
        self.routes.iter().enumerate().flat_map(|(view, route)| route.gaps.iter().map(move |gap| (view, *gap)))
    }
}

impl Backlogs {
    pub fn new(uplink: &Uplink, sink: &Sink) -> Backlogs {
        let team = TeamId::first(&sink.pool);
        let heard = Mutex::new(Instant::now());
        Backlogs { uplink: uplink.clone(), team, views: sink.views.clone(), heard, page_bytes: PAGE_BYTES }
    }

    /// For how long the pool's first team has answered no question.
    pub fn silence(&self) -> Duration {
        self.heard.lock().unwrap().elapsed()
    }

    /// The epoch of the pool's newest checkpoint, once the coordinator has told it.
    pub async fn checkpoint(&self) -> Epoch {
        self.uplink.until(|cluster| checkpoint_of(cluster, &self.team)).await
    }

    /// Finds what follows `after`, and lets the workers delete the epochs up to `sent`.
    pub async fn survey(&self, after: Epoch, sent: Epoch) -> Result<Outstanding, BacklogError> {
        let with_newest_fork = |cluster: &Cluster| {
            let forks = cluster.status()?.teams.iter().filter_map(|team| Some(team.name.forked_from()?.1));
            let checkpoint = checkpoint_of(cluster, &self.team)?;
            Some((checkpoint, forks.max().unwrap_or_default(), self.lacks_replay(cluster, checkpoint)))
        };
        // Any fork that this status lacks begins from this checkpoint, or from a later one.
        let (checkpoint, newest_fork, lacks_replay) = self.uplink.until(with_newest_fork).await;
        let asked = BacklogQuestion::Survey { after, sent: sent.min(checkpoint), newest_fork };
        let (mut survey, mut routes, mut ready) = (Survey::default(), Vec::new(), checkpoint);
        let twin = Replica::of(&self.team).other_twin();
        for view in &self.views {
            if self.uplink.cluster().computed_by(&twin).is_some() {
                // Twin B only has to hear what it may delete, and the first poll sends the question.
                let question = Question::Backlog { id: view.backlog, epoch: checkpoint, asked };
                self.uplink.only(twin.clone()).ask(question).now_or_never();
            }
            let first = self.survey_team(&self.team, view.backlog, asked).await?;
            let forks = first.survey.forks.iter().filter(|_| !first.survey.gaps.is_empty());
            let forks = join_all(forks.map(|(fork, copy)| self.survey_fork(fork, copy, view.backlog, asked))).await;
            let (lacks_forks, mut holders) = (lacks_replay || forks.iter().any(Option::is_none), vec![first]);
            let mut has_lost_fork = false;
            for fork in forks.into_iter().flatten() {
                match fork {
                    Err(BacklogError::Lost) => has_lost_fork = true,
                    fork => holders.push(fork?),
                }
            }
            let mut route = Route::find(&holders, lacks_forks, after)?;
            // That fork may have shown the epochs that no other team has.
            route.gaps.iter_mut().filter(|_| has_lost_fork).for_each(|gap| gap.cause = GapCause::Mixed);
            ready = ready.min(route.legs.last().map_or(after, |leg| leg.upto));
            for Holder { survey: Survey { began, oldest, bytes, .. }, .. } in holders {
                survey.add(Survey { began, oldest, bytes, ..Survey::default() });
            }
            let oldest = route.legs.iter().find_map(|leg| Some((leg.upto, leg.hop.as_ref()?.time)));
            survey.add(Survey { oldest, gaps: route.gaps.clone(), ..Survey::default() });
            routes.push(route);
        }
        let mut outstanding = Outstanding { ready: Some(checkpoint), survey, routes, after };
        outstanding.end_by(ready);
        Ok(outstanding)
    }

    /// Whether a fork for a replay may be too new for the first team to list it at this epoch. Unlike any other fork, it can
    /// have epochs of a gap that has ended before its adoption.
    fn lacks_replay(&self, cluster: &Cluster, checkpoint: Epoch) -> bool {
        let adopted = cluster.at_or_before(checkpoint).map(|sealed| sealed.skipped_by.adopted);
        let mut teams = cluster.status().into_iter().flat_map(|status| &status.teams);
        teams.any(|team| {
            let is_newer = team.name.forked_from().map(|(_, generation)| generation) > adopted;
            team.is_replay() && team.name.pool() == self.team.pool() && is_newer
        })
    }

    /// The forks that the sink has left behind once it has sent this epoch, and that will never have a later one.
    pub async fn spent_forks(&self, sent: Epoch) -> Vec<(BacklogId, TeamId)> {
        let mut spent = Vec::new();
        for view in &self.views {
            for (fork, copy) in view.forks.iter().filter(|(_, copy)| !copy.has_view) {
                let is_spent = match self.survey_fork(fork, copy, view.backlog, only_survey(sent)).await {
                    Some(Ok(it)) => {
                        it.survey.forks.get(fork).is_some_and(|reached| !reached.has_view)
                            && it.gap_at(sent).is_some_and(|gap| gap.end.is_none())
                    }
                    // It has nothing to send, but it must put in doubt each gap that it could have filled.
                    Some(Err(BacklogError::Lost)) => {
                        let first = self.survey_team(&self.team, view.backlog, only_survey(sent)).await;
                        first.is_ok_and(|first| first.survey.gaps.is_empty())
                    }
                    Some(Err(BacklogError::Sent | BacklogError::ForkClosed)) | None => false,
                };
                spent.extend(is_spent.then(|| (view.backlog, fork.clone())));
            }
        }
        spent
    }

    /// `None` if the fork does not answer just now.
    async fn survey_fork(
        &self,
        fork: &TeamId,
        copy: &ForkedBacklog,
        id: BacklogId,
        asked: BacklogQuestion,
    ) -> Option<Result<Holder, BacklogError>> {
        match timeout(FORK_WAIT_MAX, self.survey_team(fork, id, asked)).await.ok()? {
            Err(BacklogError::ForkClosed) => None,
            surveyed => Some(surveyed.map(|holder| Holder { base: Some(copy.base), ..holder })),
        }
    }

    async fn survey_team(&self, team: &TeamId, id: BacklogId, asked: BacklogQuestion) -> Result<Holder, BacklogError> {
        let mut survey = Survey::default();
        let checkpoint = self.uplink.until(|cluster| checkpoint_of(cluster, team)).await;
        for reply in self.ask(team, id, checkpoint, asked).await? {
            let BacklogReply::Survey(part) = reply else { unreachable!("a survey was asked for") };
            survey.add(part);
        }
        let last_known = survey.gaps.get(Survey::GAPS_MAX - 1).map_or(checkpoint, |gap| gap.start);
        Ok(Holder { team: team.clone(), base: None, checkpoint: checkpoint.min(last_known), survey })
    }

    /// Begins to read the view at this position. Each epoch is a span of its own, but a gap of this view is netted with its end.
    pub fn read<'a>(&'a self, view: usize, outstanding: &'a Outstanding, unread: Span) -> BacklogReader<'a> {
        BacklogReader {
            backlogs: self,
            outstanding,
            view: &self.views[view],
            gaps: &outstanding.routes[view].gaps,
            repartitions: &outstanding.routes[view].repartitions,
            legs: &outstanding.routes[view].legs,
            upto: unread.upto,
            leg: None,
            terms: Vec::new(),
            unread: Span { upto: unread.after, ..unread },
            whole: VecDeque::new(),
            paged: None,
            page_vnodes: PAGE_GROWTH_MAX,
            sieve: None,
        }
    }

    /// Begins to read the events that are certain in an error that has ended. They add up to its net change, and each
    /// piece's span reaches from the beginning of the gap to the epoch of its events. `None` if they are not known.
    pub async fn read_certain<'a>(
        &'a self,
        view: usize,
        outstanding: &'a Outstanding,
        gap: Gap,
    ) -> Result<Option<BacklogReader<'a>>, BacklogError> {
        let (span @ Span { after, upto }, mut doubts) = (Span::of(gap), Vec::new());
        let reader = self.read(view, outstanding, span).through_gaps();
        let leg = reader.legs.iter().find(|leg| leg.upto >= upto).expect("the gap is on the route");
        for reply in self.ask(&leg.team, reader.view.backlog, upto, BacklogQuestion::Doubts { after, upto }).await? {
            let BacklogReply::Doubts(part) = reply else { unreachable!("doubts were asked for") };
            doubts.extend(part);
        }
        Ok(sieve::explain(&doubts, gap).then(|| {
            let sieve = Sieve::new(reader.view, gap, doubts, reader.repartitions.contains(&upto));
            BacklogReader { sieve: Some(sieve), ..reader }
        }))
    }

    async fn ask(
        &self,
        team: &TeamId,
        id: BacklogId,
        epoch: Epoch,
        asked: BacklogQuestion,
    ) -> Result<Vec<BacklogReply>, BacklogError> {
        let uplink = self.uplink.only(Replica::of(team));
        let is_closed = |cluster: &Cluster| cluster.status().is_some() && checkpoint_of(cluster, team).is_none();
        loop {
            let answers = tokio::select! {
                biased;
                () = uplink.until(|cluster| is_closed(cluster).then_some(())), if team.is_fork() => {
                    return Err(BacklogError::ForkClosed);
                }
                answers = uplink.ask(Question::Backlog { id, epoch, asked }) => answers.answers,
            };
            if *team == self.team {
                *self.heard.lock().unwrap() = Instant::now();
            }
            let (members, mut replies) = (answers.len(), Vec::new());
            for answer in answers {
                match answer.reply {
                    Reply::Backlog(BacklogReply::Sent) => return Err(BacklogError::Sent),
                    Reply::Backlog(BacklogReply::Lost) => return Err(BacklogError::Lost),
                    Reply::Backlog(BacklogReply::NotReady) | Reply::TooOld | Reply::Superseded => {}
                    Reply::Backlog(reply) => replies.push(reply),
                    _ => unreachable!("a backlog was asked for"),
                }
            }
            if replies.len() == members && members > 0 {
                return Ok(replies);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// A survey that lets the workers delete nothing.
fn only_survey(after: Epoch) -> BacklogQuestion {
    BacklogQuestion::Survey { after, sent: Epoch(0), newest_fork: Generation(0) }
}

fn layout_of(view: &SinkView) -> RowLayout {
    RowLayout::new(&Vec::from_iter(view.columns.iter().map(|column| column.ty)))
}

/// Appends a row's key, or all of the row if the view has none.
fn write_key(view: &SinkView, layout: &RowLayout, row: &[u8], key: &mut Vec<u8>) {
    match &view.key {
        Some(columns) => layout.write_key(row, columns, key),
        None => key.extend_from_slice(row),
    }
}

fn checkpoint_of(cluster: &Cluster, team: &TeamId) -> Option<Epoch> {
    Some(cluster.status()?.teams.iter().find(|status| status.name == *team)?.checkpoint_epoch)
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
    /// Those of this view alone.
    gaps: &'a [Gap],
    repartitions: &'a [Epoch],
    /// The legs that it has yet to begin, and the epoch at which it ends.
    legs: &'a [Leg],
    upto: Epoch,
    /// The present one.
    leg: Option<&'a Leg>,
    /// What the span in `paged` is the sum of.
    terms: Vec<Term<'a>>,
    /// The epochs of that leg that are neither in `whole` nor in `paged`.
    unread: Span,
    whole: VecDeque<Piece>,
    /// A span that is too large for one answer, its time, and the vnode to go on from.
    paged: Option<(Span, Timestamp, Vnode)>,
    /// How many vnodes a page asks for. Each worker gives at least one, so this is what bounds a page of many workers.
    page_vnodes: u64,
    sieve: Option<Sieve<'a>>,
}

impl<'a> BacklogReader<'a> {
    /// Has it net all its epochs as one span, whichever teams have them.
    #[must_use]
    pub fn merged(mut self) -> Self {
        let span = Span { upto: self.upto, ..self.unread };
        for leg in std::mem::take(&mut self.legs) {
            let part = Span { after: self.unread.after, upto: leg.upto.min(span.upto) };
            if part.after < part.upto {
                self.terms.extend(leg.terms(part));
                self.unread.after = part.upto;
            }
        }
        let (_, time) = self.outstanding.survey.oldest.unwrap_or_default();
        self.paged = (!self.terms.is_empty()).then_some((span, time, Vnode(0)));
        self
    }

    /// Has it give each epoch of an error too. Those have false rows, so they must not be sent as they are.
    fn through_gaps(self) -> Self {
        BacklogReader { gaps: &[], ..self }
    }

    pub async fn next(&mut self) -> Result<Option<Piece>, BacklogError> {
        loop {
            if let Some(piece) = self.sieve.as_mut().and_then(|sieve| sieve.passed.pop_front()) {
                return Ok(Some(piece));
            }
            match (self.next_unsifted().await?, &mut self.sieve) {
                (piece, None) => return Ok(piece),
                (Some(piece), Some(sieve)) => sieve.take(&piece),
                (None, Some(sieve)) => {
                    sieve.finish();
                    return Ok(sieve.passed.pop_front());
                }
            }
        }
    }

    async fn next_unsifted(&mut self) -> Result<Option<Piece>, BacklogError> {
        loop {
            if let Some(piece) = self.whole.pop_front() {
                return Ok(Some(piece));
            } else if let Some((span, time, from)) = self.paged {
                if self.terms.len() > 1 || self.is_repartitioned(span) {
                    self.regroup(span, time, from).await?;
                    continue;
                }
                let BacklogPage { vnodes, next } = self.read_page(self.terms[0], from).await?;
                self.paged = next.map(|next| (span, time, next));
                return Ok(Some(Piece { span, time, vnodes }));
            }
            match self.leg.filter(|_| self.unread.after < self.unread.upto) {
                None => {
                    let Some(leg) = self.legs.split_off_first() else { return Ok(None) };
                    (self.leg, self.unread.upto) = (Some(leg), leg.upto.min(self.upto));
                }
                Some(leg @ Leg { hop: Some(hop), .. }) => self.begin_paging(leg, self.unread, hop.time),
                Some(leg) => self.read_epochs(leg).await?,
            }
        }
    }

    fn begin_paging(&mut self, leg: &'a Leg, span: Span, time: Timestamp) {
        (self.terms, self.paged, self.unread.after) = (leg.terms(span), Some((span, time, Vnode(0))), span.upto);
    }

    fn is_repartitioned(&self, span: Span) -> bool {
        self.repartitions.iter().any(|epoch| span.after < *epoch && *epoch <= span.upto)
    }

    fn bytes_max(&self, team: &TeamId) -> u64 {
        let uplink = &self.backlogs.uplink;
        let members =
            uplink.cluster().placements.get(&Replica::of(team)).map_or(1, |placement| placement.names.len().max(1));
        (self.backlogs.page_bytes / members as u64).max(self.backlogs.page_bytes / PAGE_SHARES_MAX)
    }

    async fn read_epochs(&mut self, leg: &'a Leg) -> Result<(), BacklogError> {
        let (Span { after, upto }, bytes_max, mut all) =
            (self.unread, self.bytes_max(&leg.team), BacklogEpochs::default());
        for reply in self
            .backlogs
            .ask(&leg.team, self.view.backlog, upto, BacklogQuestion::Epochs { after, upto, bytes_max })
            .await?
        {
            let BacklogReply::Epochs(epochs) = reply else { unreachable!("epochs were asked for") };
            all.entries.extend(epochs.entries);
            all.next = all.next.into_iter().chain(epochs.next).min().filter(|(next, _)| *next <= upto);
        }
        all.entries.sort_by_key(|(at, ..)| *at);
        let mut rest = &mut all.entries[..];
        while let Some((first, time)) = rest.first().map(|(at, ..)| *at).into_iter().chain(all.next).min() {
            let span = Span { after: Epoch(first.0 - 1), upto: first }.widened(self.gaps);
            assert!(after <= span.after && span.upto <= upto, "a leg begins or ends in a gap of its view");
            if all.next.is_some_and(|(next, _)| next <= span.upto) || self.is_repartitioned(span) {
                // After other spans, it gets another chance to fit.
                match self.whole.is_empty() {
                    true => self.begin_paging(leg, span, time),
                    false => self.unread.after = span.after,
                }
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
        let layout = layout_of(self.view);
        let (mut kept, mut bytes, mut key) = (BTreeMap::<Vnode, Changes>::new(), 0, Vec::new());
        let (mut unread, mut until) = (Vec::from_iter(self.terms.iter().map(|term| (*term, Vnode(0)))), None);
        while let Some((term, first)) = unread.pop() {
            let page = self.read_page(term, first).await?;
            unread.extend(page.next.map(|next| (term, next)));
            for (row, count) in page.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)) {
                key.clear();
                write_key(self.view, &layout, row, &mut key);
                let vnode = vnode_of(&key);
                if from <= vnode && until.is_none_or(|until| vnode < until) {
                    kept.entry(vnode).or_default().push(row, count.wrapping_mul(term.sign));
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

    async fn read_page(&mut self, term: Term<'_>, from: Vnode) -> Result<BacklogPage, BacklogError> {
        let Term { team, span: Span { after, upto }, is_whole, .. } = term;
        let (bytes_max, mut all) = (self.bytes_max(team), BacklogPage::default());
        let until = Vnode((u64::from(from.0) + self.page_vnodes).min(VNODES as u64) as u16);
        all.next = (until.index() < VNODES).then_some(until);
        let question = BacklogQuestion::Page { after, upto, from, until, bytes_max: 2 * bytes_max, is_whole };
        for reply in self.backlogs.ask(team, self.view.backlog, upto, question).await? {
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
