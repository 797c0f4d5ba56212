//! Keeps a sink of events from netting epochs in silence.
//!
//! Invariant: before such a sink sends anything of a gap, either it has been found to leave none of the gap's events out, or
//! the catalog names the gap. A stop ends with a statement, which tells the sink to go on, unless another pool may have
//! shown its epochs. An error ends by itself, so if a sound row's events may be missing, the sink sends those that are
//! certain, and then waits for `ALTER SINK .. RESUME`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use freshet_delivery::sink_backlog::{Missing, Outstanding, Span};
use freshet_gateway::Planner;
use freshet_plan::{Catalog, Netting, SinkStart};
use freshet_protocol::Epoch;
use freshet_protocol::backlog::{Gap, GapCause};

use super::Runner;

/// What is known of the gaps that have yet to be sent.
#[derive(Default)]
pub(super) struct Judged {
    /// All that end by this epoch have been judged.
    upto: Epoch,
    /// The view and the first epoch of each error whose certain events are known.
    certain: BTreeSet<(usize, Epoch)>,
}

impl Judged {
    /// The errors of a view within a span whose certain events are to be sent, in order.
    pub(super) fn certain_in(&self, outstanding: &Outstanding, view: usize, span: Span) -> Vec<Gap> {
        let gaps = outstanding.gaps().filter(|(of, gap)| *of == view && self.certain.contains(&(view, gap.start)));
        gaps.map(|(_, gap)| gap).filter(|gap| span.after < gap.start && gap.start <= span.upto).collect()
    }
}

/// A sink sends no epoch after `last` until it is told to.
pub(super) struct Hold {
    pub last: Epoch,
    pub reason: String,
}

impl Runner<'_> {
    /// Names the gaps that are ready to be sent, and tells whether the sink must wait at one.
    pub(super) async fn name_gaps(&self, outstanding: &Outstanding, judged: &mut Judged) -> Result<Option<Hold>> {
        let (gateway, run) = (&self.target.context.gateway, self.target.run);
        let Some(ready) = outstanding.ready.filter(|_| !self.target.sink.settings.is_keyed()) else { return Ok(None) };
        // The first rows that a view has are its snapshot, whether that is sent or not.
        let precedes_snapshot = |gap: &Gap| {
            gap.start <= outstanding.survey.began && (run.start != SinkStart::Now || gap.cause == GapCause::Incomplete)
        };
        let is_due = |(_, gap): &(usize, Gap)| gap.end.is_some_and(|end| end <= ready) && !precedes_snapshot(gap);
        let gaps = Vec::from_iter(outstanding.gaps().filter(is_due));
        if gaps.is_empty() {
            return Ok(None);
        }
        let (mut nettings, position) = (Vec::new(), self.target.known().position);
        judged.certain.retain(|(_, start)| *start > position.sent);
        for (view, gap) in gaps.into_iter().filter(|(_, gap)| gap.end > Some(judged.upto)) {
            nettings.extend(self.judge(outstanding, view, gap, &mut judged.certain).await?);
            // With several views, it may have come there by the events of another.
            let is_begun = gap.contains(position.epoch) && self.target.sink.views.len() == 1;
            ensure!(
                !is_begun || gap.start <= position.sent || judged.certain.contains(&(view, gap.start)),
                "it has sent a part of an error's events, and the rest is lost. Send ALTER SINK .. RESUME FROM NOW"
            );
        }
        if !nettings.is_empty() {
            let name = move |catalog: &mut Catalog| {
                let sink = catalog.sinks.by_name.values_mut().find(|sink| sink.run == Ok(run));
                Ok(sink.is_some_and(|sink| sink.nettings.add(&nettings, ready)))
            };
            gateway.change_catalog(Planner::Own, name).await?;
        }
        judged.upto = judged.upto.max(ready);
        let newest = gateway.delivery.catalogs().newest().await?;
        let sink = newest.catalog.sinks.of_run(run).context("it has been halted or dropped")?;
        Ok(sink.nettings.held_after().map(|last| {
            let gaps = sink.nettings.describe(|epoch| gateway.uplink.public(epoch));
            let reason =
                format!("{gaps}, so events may be missing. ALTER SINK .. RESUME sends the net change of those epochs");
            Hold { last, reason }
        }))
    }

    /// `None` if the sink leaves out no event of this gap, which has ended.
    async fn judge(
        &self,
        outstanding: &Outstanding,
        view: usize,
        gap: Gap,
        certain: &mut BTreeSet<(usize, Epoch)>,
    ) -> Result<Option<Netting>> {
        let last = Epoch(Span::of(gap).upto.0 - 1);
        let mut certain_upto = gap.before();
        let holds_sink = match gap.cause {
            GapCause::Incomplete | GapCause::Stop => {
                let newest = self.target.context.gateway.delivery.catalogs().newest().await?;
                let sink = newest.catalog.sinks.of_run(self.target.run).context("it has been halted or dropped")?;
                sink.nettings.shown_elsewhere.contains(&sink.views[view].backlog)
            }
            GapCause::Mixed => true,
            GapCause::Error | GapCause::BadRow => {
                let crossing =
                    self.backlogs.examine(view, outstanding, gap, self.target.sink.settings.only_inserts).await?;
                if crossing.knows_certain_events {
                    certain.insert((view, gap.start));
                    certain_upto = last;
                }
                match crossing.missing {
                    Missing::Nothing => return Ok(None),
                    Missing::OfFailedRows => false,
                    Missing::PerhapsOfSoundRows => true,
                }
            }
        };
        let view = self.target.sink.views[view].name.clone();
        Ok(Some(Netting { view, first: gap.start, last, cause: gap.cause, holds_sink, certain_upto }))
    }

    /// Why the sink waits, if it does so at a gap that has not ended.
    pub(super) fn cause_of_wait(&self, outstanding: &Outstanding) -> Option<String> {
        let (view, gap) = outstanding.gaps().filter(|(_, gap)| gap.end.is_none()).min_by_key(|(_, gap)| gap.start)?;
        let (name, epoch) = (&self.target.sink.views[view].name, self.target.context.gateway.uplink.public(gap.start));
        let (forks, status) = (self.forks(), self.target.context.gateway.uplink.cluster().status().cloned());
        let mut teams = status.iter().flat_map(|status| &status.teams);
        if let Some(fork) = teams.find(|team| team.is_replay() && forks.iter().any(|(fork, _)| *fork == team.name)) {
            let (team, waits) = (&fork.name, if fork.waits_for.is_empty() { "" } else { ". It waits for " });
            return Some(format!(
                "screens may have shown the epochs of \"{name}\" from {epoch} on, and the fork {team} has yet to replay \
                 them{waits}{}. ALTER SINK .. RESUME FROM NOW discards them",
                fork.waits_for
            ));
        }
        let mut replaced = forks.into_iter().filter(|(_, copy)| !copy.has_view && !copy.is_stopped);
        if let Some((fork, _)) = replaced.find(|(fork, _)| self.lag_of(fork).is_some()) {
            return Some(format!(
                "the fork {fork} is still computing the last epochs of a view that has been replaced, from {epoch} on. \
                 To send only the net change of those that it has not finished, lower the pool's max_lag"
            ));
        }
        let cause = match gap.cause {
            GapCause::Incomplete => "it does not have all its rows yet",
            GapCause::Error | GapCause::BadRow => "it is in error",
            GapCause::Stop | GapCause::Mixed => {
                "it is forked off or stopped. Once a stopped view is resumed or replaced, its net change is sent"
            }
        };
        Some(format!("\"{name}\" can't be sent from epoch {epoch} on, because {cause}"))
    }
}
