//! Keeps a sink of events from netting epochs in silence.
//!
//! Invariant: before such a sink sends the net change of a gap, either that has been found to have all the gap's events, or
//! the catalog names the gap. A stop ends with a statement, which tells the sink to go on, unless another pool may have
//! shown its epochs. An error ends by itself, so if events would go unsent, the sink waits for `ALTER SINK .. RESUME`. Only
//! those that are known to be the bad row's own are excepted.

use anyhow::{Context, Result};
use freshet_delivery::sink_backlog::{Outstanding, Span};
use freshet_gateway::Planner;
use freshet_plan::{Catalog, Netting, SinkStart};
use freshet_protocol::Epoch;
use freshet_protocol::backlog::{Gap, GapCause};

use super::Runner;

impl Runner<'_> {
    /// Names the gaps that are ready to be sent, and holds the sink before one if it must. It then gives the reason.
    /// `judged` remembers up to where that has been done.
    pub(super) async fn name_gaps(&self, outstanding: &mut Outstanding, judged: &mut Epoch) -> Result<Option<String>> {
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
        let mut nettings = Vec::new();
        for (view, gap) in gaps.into_iter().filter(|(_, gap)| gap.end > Some(*judged)) {
            nettings.extend(self.judge(outstanding, view, gap).await?);
        }
        if !nettings.is_empty() {
            let name = move |catalog: &mut Catalog| {
                let sink = catalog.sinks.by_name.values_mut().find(|sink| sink.run == Ok(run));
                Ok(sink.is_some_and(|sink| sink.nettings.add(&nettings, ready)))
            };
            gateway.change_catalog(Planner::Own, name).await?;
        }
        *judged = ready;
        let newest = gateway.delivery.catalogs().newest().await?;
        let sink = newest.catalog.sinks.of_run(run).context("it has been halted or dropped")?;
        let holding = sink.nettings.named.iter().filter(|netting| netting.holds_sink);
        let Some(first) = holding.map(|netting| netting.first).min() else { return Ok(None) };
        outstanding.end_by(Epoch(first.0 - 1));
        let gaps = sink.nettings.describe(|epoch| gateway.uplink.public(epoch));
        Ok(Some(format!("{gaps}, so events may be missing. ALTER SINK .. RESUME sends the net change of those epochs")))
    }

    /// `None` if the net change of this gap, which has ended, lacks no event.
    async fn judge(&self, outstanding: &Outstanding, view: usize, gap: Gap) -> Result<Option<Netting>> {
        let span = Span { after: gap.before(), upto: gap.end.expect("it has ended") };
        let holds_sink = match gap.cause {
            GapCause::Incomplete | GapCause::Stop => {
                let newest = self.target.context.gateway.delivery.catalogs().newest().await?;
                let sink = newest.catalog.sinks.of_run(self.target.run).context("it has been halted or dropped")?;
                sink.nettings.shown_elsewhere.contains(&sink.views[view].backlog)
            }
            GapCause::Mixed => true,
            GapCause::Error | GapCause::BadRow => {
                let net = self.backlogs.read(view, outstanding, span).tally().await?;
                let each = self.backlogs.read(view, outstanding, span).through_gaps().tally().await?;
                let knows_bad_row = gap.cause == GapCause::BadRow;
                match self.target.sink.settings.only_inserts {
                    true if each.inserts == net.inserts => return Ok(None),
                    true => !knows_bad_row || each.inserts - each.undone_inserts != net.inserts,
                    false if each.events == net.events => return Ok(None),
                    false => !knows_bad_row || each.new_rows - each.undone_rows != net.new_rows,
                }
            }
        };
        let (view, last) = (self.target.sink.views[view].name.clone(), Epoch(span.upto.0 - 1));
        Ok(Some(Netting { view, first: gap.start, last, cause: gap.cause, holds_sink }))
    }

    /// Why the sink waits, if it does so at a gap that has not ended.
    pub(super) fn cause_of_wait(&self, outstanding: &Outstanding) -> Option<String> {
        let (view, gap) = outstanding.gaps().filter(|(_, gap)| gap.end.is_none()).min_by_key(|(_, gap)| gap.start)?;
        let (name, epoch) = (&self.target.sink.views[view].name, self.target.context.gateway.uplink.public(gap.start));
        let mut replaced = self.forks().into_iter().filter(|(_, copy)| !copy.has_view && !copy.is_stopped);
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
