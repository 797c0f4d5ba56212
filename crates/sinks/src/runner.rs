//! Sends one run: waits for its lease, and then moves its backlogs to the destination, through any failure of either.

mod gaps;

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context as _, Result};
use freshet_delivery::sink_backlog::{BacklogError, BacklogReader, Backlogs, Outstanding, Span};
use freshet_gateway::Planner;
use freshet_gateway::sinks::problem_prefix;
use freshet_plan::{Catalog, Sink, SinkDestination, SinkHalt};
use freshet_protocol::backlog::ForkedBacklog;
use freshet_protocol::{Epoch, TeamId};
use freshet_sources::Context;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::gaps::Judged;
use crate::destination::{Destination, IDLE_CHECK_INTERVAL, Target};
use crate::events::{Chunk, Decoded, Position};
use crate::lease::{Lease, Progress, Spells};
use crate::{kafka, parquet, postgres, webhook};

/// How often a sink that has sent everything looks for a new checkpoint.
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How often the backlog is measured, and the workers are told what they may delete.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// Another gateway may take over from one that has had no answer from the workers for this long, or no
/// catalog from the store.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(30);
/// A sink gets this fraction of its `max_backlog` to come back under that. So neither a long shutdown of the cluster nor a
/// wrong clock discards changes that the destination would take at once.
const GRACE_DIVISOR: u32 = 100;
/// A team that is no further behind than this is not named as the cause of a wait, and adds nothing to the sink's lag.
const TEAM_LAG_QUIET: Duration = Duration::from_secs(5);
/// The wait after a failure doubles between these.
const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(5);
/// One round sends about this much of a long backlog, so that a failure does not undo hours of work.
const ROUND_BYTES: u64 = 128 << 20;

/// It never ends. `definitions` has the run's newest definition.
pub async fn run(context: Context, name: String, number: u32, mut definitions: watch::Receiver<Sink>) {
    let lease = Lease::new(context.gateway.clone(), number);
    loop {
        let acquired = lease.acquire().await;
        // The last holder's problem stands until this gateway has done better, so that the state does not flicker.
        let mut inherited = context.gateway.problems_of_sources();
        inherited.retain(|problem| problem.starts_with(&format!("{}is waiting", problem_prefix(&name))));
        let work = async {
            loop {
                let sink = definitions.borrow_and_update().clone();
                let run = sink.run.expect("a halted sink has no runner");
                let runner = Runner {
                    backlogs: Backlogs::new(&context.gateway.uplink, &sink),
                    target: Target { context: &context, name: &name, sink: &sink, run, progress: &lease.progress },
                    lease: &lease,
                };
                context.report(std::mem::take(&mut inherited).into_iter().filter(|_| !sink.is_paused).collect());
                tokio::select! {
                    Ok(()) = definitions.changed() => {}
                    never = runner.watch_backlog() => match never {},
                    never = runner.release_forks() => match never {},
                    never = runner.send_and_retry(), if !sink.is_paused => match never {},
                }
                // The statement may have mended the trouble, so it gets its time anew.
                lease.note_attempt(false);
                lease.progress.lock().unwrap().spells = Spells::default();
            }
        };
        tokio::select! {
            // A gateway that was frozen must notice that its lease has ended before it sends more.
            biased;
            () = lease.hold(acquired) => context.report(Vec::new()),
            () = work => {}
        }
    }
}

/// What a span is read for.
#[derive(Clone, Copy)]
enum Pass {
    Preview,
    Write,
}

/// What one commit sends.
struct Round<'a> {
    outstanding: &'a Outstanding,
    judged: &'a Judged,
    span: Span,
    /// It is within the span if the sink must wait there.
    end: Position,
}

struct Runner<'a> {
    target: Target<'a>,
    backlogs: Backlogs,
    lease: &'a Lease,
}

impl Runner<'_> {
    async fn survey(&self) -> Result<Outstanding, BacklogError> {
        self.backlogs.survey(self.target.known().position.sent, self.lease.logged()).await
    }

    fn report(&self, reason: Option<String>) {
        let problem = |reason| format!("{}is waiting: {reason}", problem_prefix(self.target.name));
        self.target.context.report(reason.map(problem).into_iter().collect());
    }

    /// The forks that have copies of its backlogs.
    fn forks(&self) -> Vec<(TeamId, ForkedBacklog)> {
        let held = self.target.context.gateway.delivery.catalogs().held();
        let views = held.catalog.sinks.of_run(self.target.run).into_iter().flat_map(|sink| &sink.views);
        views.flat_map(|view| view.forks.clone()).collect()
    }

    /// That of the team's twin A, which alone is read. `None` unless it is over [`TEAM_LAG_QUIET`].
    fn lag_of(&self, team: &TeamId) -> Option<Duration> {
        let cluster = self.target.context.gateway.uplink.cluster();
        let team = cluster.status()?.teams.iter().find(|it| it.name == *team)?;
        let lag = Duration::from_millis(team.twins.first().map_or(team.lag_ms, |twin| twin.lag_ms));
        (lag > TEAM_LAG_QUIET).then_some(lag)
    }

    fn has_newest_catalog(&self) -> bool {
        let gateway = &self.target.context.gateway;
        let held = gateway.delivery.catalogs().held().catalog.version;
        gateway.uplink.cluster().newest().is_none_or(|newest| newest.catalog.version <= held)
    }

    /// Whether any epoch that has not been sent may have changes.
    fn may_have_news(&self) -> bool {
        let (cluster, sent) = (self.target.context.gateway.uplink.cluster(), self.target.known().position.sent);
        cluster.newest().is_some_and(|newest| !cluster.was_quiet(sent, newest.epoch))
    }

    /// Measures the backlog whatever the destination and the workers do, and halts the sink if the backlog is too old or lost.
    async fn watch_backlog(&self) -> Infallible {
        let (Progress { mut oldest, mut spells, .. }, mut waits_for_forks) = (self.target.known(), false);
        let (mut survey, mut watched, mut had_catalog) = (pin!(self.survey()), Instant::now(), Instant::now());
        loop {
            let next_round = Instant::now() + SURVEY_INTERVAL;
            let surveyed = timeout(SURVEY_INTERVAL, &mut survey).await;
            let passed = std::mem::replace(&mut watched, Instant::now()).elapsed();
            spells.unanswered = if surveyed.is_ok() { Duration::ZERO } else { spells.unanswered + passed };
            if let Ok(surveyed) = surveyed {
                match surveyed {
                    Ok(Outstanding { survey, .. }) => {
                        self.target.progress.lock().unwrap().backlog_bytes = survey.bytes;
                        oldest = survey.oldest.map(|(_, time)| time);
                        waits_for_forks = survey.gaps.iter().any(|gap| gap.end.is_none());
                    }
                    Err(BacklogError::Lost) => self.halt(SinkHalt::BacklogLost).await,
                    Err(BacklogError::Sent | BacklogError::ForkClosed) => {}
                }
                survey.set(self.survey());
            } else if spells.unanswered > SURVEY_WAIT_MAX {
                self.report(Some(format!("the workers of the pool {} do not answer", self.target.sink.pool)));
            }
            let (now, silence) = (self.target.context.gateway.uplink.now(), self.backlogs.silence());
            if self.has_newest_catalog() {
                had_catalog = Instant::now();
            }
            self.lease.note_isolation(silence.max(had_catalog.elapsed()) > SILENCE_MAX);
            if silence > TEAM_LAG_QUIET && self.may_have_news() {
                oldest.get_or_insert(now - silence);
            }
            // Each epoch that a team has yet to compute may have changes, and the log is kept for those.
            let forks = self.forks().into_iter().filter(|_| waits_for_forks).map(|(fork, _)| fork);
            let lags = forks.chain([TeamId::first(&self.target.sink.pool)]).filter_map(|team| self.lag_of(&team));
            let max_backlog = self.target.sink.settings.max_backlog;
            let oldest = lags.map(|lag| now - lag).chain(oldest).min();
            let is_overdue = oldest.is_some_and(|time| now.since(time) > max_backlog);
            spells.overdue = if is_overdue { spells.overdue + passed } else { Duration::ZERO };
            {
                let mut progress = self.target.progress.lock().unwrap();
                (progress.oldest, progress.spells) = (oldest, spells);
            }
            if spells.overdue > max_backlog / GRACE_DIVISOR {
                self.halt(SinkHalt::MaxBacklog).await;
            }
            tokio::time::sleep_until(next_round).await;
        }
    }

    /// If it fails, the next survey has it tried again.
    async fn halt(&self, halt: SinkHalt) {
        let run = self.target.run;
        let change = move |catalog: &mut Catalog| {
            let sink = catalog.sinks.by_name.values_mut().find(|sink| sink.run == Ok(run));
            Ok(sink.map(|sink| sink.run = Err(halt)).is_some())
        };
        _ = self.target.context.gateway.change_catalog(Planner::Own, change).await;
    }

    /// Lets each fork close once the log says that its changes have been sent.
    async fn release_forks(&self) -> Infallible {
        let gateway = &self.target.context.gateway;
        loop {
            sleep(SURVEY_INTERVAL).await;
            let held = gateway.delivery.catalogs().held();
            let sink = held.catalog.sinks.of_run(self.target.run);
            let Some(backlogs) = sink.map(|sink| Backlogs::new(&gateway.uplink, sink)) else { continue };
            let spent = backlogs.spent_forks(self.lease.logged()).await;
            if !spent.is_empty() {
                let release = move |catalog: &mut Catalog| Ok(catalog.sinks.release_forks(&spent));
                _ = gateway.change_catalog(Planner::Own, release).await;
            }
        }
    }

    async fn send_and_retry(&self) -> Infallible {
        let mut backoff = BACKOFF_MIN;
        loop {
            let before = self.target.known().position;
            let Err(error) = self.open_and_send().await;
            self.report(Some(format!("{error:#}")));
            self.lease.note_attempt(true);
            backoff = if self.target.known().position > before { BACKOFF_MIN } else { (backoff * 2).min(BACKOFF_MAX) };
            sleep(backoff).await;
        }
    }

    async fn open_and_send(&self) -> Result<Infallible> {
        let target = &self.target;
        match &target.sink.settings.destination {
            SinkDestination::Webhook(to) => self.send(webhook::Webhook::open(target, to).await?).await,
            SinkDestination::Postgres(to) => self.send(postgres::Postgres::open(target, to).await?).await,
            SinkDestination::Kafka(to) => self.send(kafka::Kafka::open(target, to).await?).await,
            SinkDestination::Parquet(to) => self.send(parquet::Parquet::open(target, to).await?).await,
        }
    }

    async fn send(&self, mut destination: impl Destination) -> Result<Infallible> {
        let mut judged = Judged::default();
        loop {
            let (began, checkpoint) = (Instant::now(), self.backlogs.checkpoint().await);
            let mut outstanding = self.survey().await?;
            let hold = self.name_gaps(&outstanding, &mut judged).await?;
            let limit = hold.as_ref().map(|hold| self.limit(&mut outstanding, hold.last));
            let span = next_span(&outstanding);
            if let Some(span) = span {
                let end = limit.into_iter().fold(Position::end_of(span.upto), Position::min);
                let end = end.max(self.target.known().position);
                let round = Round { outstanding: &outstanding, judged: &judged, span, end };
                while destination.needs_preview().await? {
                    self.read_round(&mut destination, &round, Pass::Preview).await?;
                }
                self.read_round(&mut destination, &round, Pass::Write).await?;
                destination.commit(end).await?;
                self.target.advance(end, 0);
            }
            self.lease.note_attempt(false);
            self.report(hold.map(|hold| hold.reason).or_else(|| self.cause_of_wait(&outstanding)));
            if span.map(|span| span.upto) == outstanding.ready {
                tokio::time::sleep_until(began + self.target.sink.settings.commit_interval * u32::from(span.is_some()))
                    .await;
                let mut checked = Instant::now();
                while self.backlogs.checkpoint().await <= checkpoint {
                    // A cluster that rests makes no checkpoint, but its destinations may still change.
                    if checked.elapsed() > IDLE_CHECK_INTERVAL && self.target.known().commits > 0 {
                        destination.commit(self.target.known().position).await?;
                        checked = Instant::now();
                    }
                    sleep(CHECKPOINT_POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Lets no more be ready than it takes to send the epochs up to `last`, and gives the position after those.
    fn limit(&self, outstanding: &mut Outstanding, last: Epoch) -> Position {
        let around = outstanding.around(last);
        let limit = Position { sent: around.after, ..Position::end_of(last) };
        outstanding.end_by(if self.target.known().position < limit { around.upto } else { around.after });
        limit
    }

    async fn read_round(&self, destination: &mut impl Destination, round: &Round<'_>, pass: Pass) -> Result<()> {
        let (Round { outstanding, judged, span, end }, begun) = (round, self.target.known().position);
        for view in (0..self.target.sink.views.len()).filter(|_| span.after < span.upto) {
            let mut rest = *span;
            for gap in judged.certain_in(outstanding, view, rest) {
                let before = self.backlogs.read(view, outstanding, Span { upto: gap.before(), ..rest });
                self.read_view(destination, view, before, begun..=*end, pass).await?;
                let certain = self.backlogs.read_certain(view, outstanding, gap).await?;
                let certain = certain.context("another team has taken over the epochs of an error")?;
                self.read_view(destination, view, certain, begun..=*end, pass).await?;
                rest.after = Span::of(gap).upto;
            }
            let reader = self.backlogs.read(view, outstanding, rest);
            let reader = if self.target.sink.settings.merges_epochs() { reader.merged() } else { reader };
            self.read_view(destination, view, reader, begun..=*end, pass).await?;
        }
        Ok(())
    }

    /// Passes on the events that follow the first of these positions, up to the second, which ends an epoch.
    async fn read_view(
        &self,
        destination: &mut impl Destination,
        view: usize,
        mut reader: BacklogReader<'_>,
        unsent: RangeInclusive<Position>,
        pass: Pass,
    ) -> Result<()> {
        let (Target { sink, context, .. }, writer) = (&self.target, &self.target.writer());
        let (last, end) = unsent.into_inner();
        while let Some(piece) = reader.next().await?.filter(|piece| piece.span.upto <= end.epoch) {
            if piece.span.upto < last.epoch {
                continue;
            }
            let (span, time, decoded) = (piece.span, piece.time, Decoded::new(&sink.views[view], &piece));
            let (epoch, columns, types) = (context.gateway.uplink.public(span.upto), &decoded.columns, &decoded.types);
            let from = if span.upto == last.epoch { last.place + 1 } else { 0 };
            for events in decoded.chunks(from, sink.settings.only_inserts) {
                let chunk = Chunk { view, span, epoch, time, writer, columns, types, events };
                match pass {
                    Pass::Preview => destination.preview(&chunk)?,
                    Pass::Write => destination.write(&chunk).await?,
                }
                if self.target.known().position > last {
                    self.report(None);
                }
                // The lease is renewed on this task.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}

/// The epochs to send next. It is empty, and ends at the newest that is ready, if nothing has changed.
fn next_span(outstanding: &Outstanding) -> Option<Span> {
    let ready = outstanding.ready?;
    let first = outstanding.survey.oldest.map_or(Epoch(u64::MAX), |(epoch, _)| epoch);
    let rounds = outstanding.survey.bytes.div_ceil(ROUND_BYTES).max(1);
    outstanding.span(first, ready.0.saturating_sub(first.0) / rounds + 1).or(Some(Span { after: ready, upto: ready }))
}
