//! Chooses the team from which each epoch of a backlog is read.
//!
//! Invariant: a sink is sent every epoch at which some team has saved its view. Only the epochs that none has are netted.
//!
//! A view is the same in every team that has it at an epoch, so a reader may change teams at any epoch that both have. If
//! they have none in common, as after a stop or a replacement, the reader makes a [`Hop`].

use freshet_protocol::backlog::{Gap, GapCause, Survey};
use freshet_protocol::{Epoch, TeamId, Timestamp};

use super::{BacklogError, Span};

/// One team's copy of a backlog.
pub(super) struct Holder {
    pub team: TeamId,
    /// A fork's [`base`](freshet_protocol::backlog::ForkedBacklog::base).
    pub base: Option<Epoch>,
    pub checkpoint: Epoch,
    pub survey: Survey,
}

/// A team that is read from the end of the previous leg up to an epoch.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Leg {
    pub team: TeamId,
    pub upto: Epoch,
    /// It is set if the team lacks the epoch at which the previous leg has ended. The leg is then one span.
    pub hop: Option<Hop>,
}

/// Each copy of a backlog adds up to its view's rows, and two copies are equal up to a base. So the change from an epoch of
/// one to an epoch of the other is all that the second has since that base, less all that the first has.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Hop {
    pub from: TeamId,
    /// From the base to the end of the previous leg.
    pub taken_back: Span,
    /// Of the epoch at which it arrives.
    pub time: Timestamp,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Route {
    pub legs: Vec<Leg>,
    /// The epochs that no team has. The last is open if the route must wait there.
    pub gaps: Vec<Gap>,
    /// As [`Survey::repartitions`], of the legs.
    pub repartitions: Vec<Epoch>,
}

/// One team's net change in a span, as a part of a sum.
#[derive(Clone, Copy)]
pub(super) struct Term<'a> {
    pub team: &'a TeamId,
    pub span: Span,
    pub sign: i64,
    /// Whether it includes a snapshot that the sink does not want.
    pub is_whole: bool,
}

impl Leg {
    /// What the net change of some of its epochs is the sum of.
    pub fn terms(&self, span: Span) -> Vec<Term<'_>> {
        let own = Term { team: &self.team, span, sign: 1, is_whole: self.hop.is_some() };
        let Some(Hop { from, taken_back, .. }) = &self.hop else { return vec![own] };
        let added = Span { after: taken_back.after, ..span };
        vec![Term { span: added, ..own }, Term { team: from, span: *taken_back, sign: -1, ..own }]
    }
}

impl Holder {
    pub fn gap_at(&self, epoch: Epoch) -> Option<&Gap> {
        self.survey.gaps.iter().find(|gap| gap.contains(epoch))
    }

    fn has(&self, epoch: Epoch) -> bool {
        epoch <= self.checkpoint && self.gap_at(epoch).is_none()
    }

    /// The first epoch after this one that it has.
    fn next(&self, after: Epoch) -> Option<Epoch> {
        self.gap_at(after.next()).map_or(Some(after.next()), |gap| gap.end).filter(|next| self.has(*next))
    }

    /// Where the unbroken run of epochs ends that begins with this one.
    fn last(&self, first: Epoch) -> Epoch {
        let next_gap = self.survey.gaps.iter().find(|gap| gap.start > first);
        next_gap.map_or(self.checkpoint, |gap| gap.before().min(self.checkpoint))
    }
}

impl Route {
    /// From `after` to the checkpoint of the pool's first team, which is the first holder, or to a gap that must be waited for.
    ///
    /// A span must be the same whenever it is read. So a gap is crossed, or a hop is made, only once all teams have saved
    /// the epoch at its end. `lacks_forks` says that some have not answered.
    pub fn find(holders: &[Holder], lacks_forks: bool, after: Epoch) -> Result<Route, BacklogError> {
        let (mut route, mut at, end) = (Route::default(), after, holders[0].checkpoint);
        let settled = holders.iter().map(|holder| holder.checkpoint).min().filter(|_| !lacks_forks);
        while at < end {
            let ways = holders.iter().filter_map(|holder| Some((holder.next(at)?, !holder.has(at), holder)));
            let is_certain = |next, is_hop: bool| next == at.next() && !is_hop || Some(next) <= settled;
            let nearest = ways.min_by_key(|(next, is_hop, _)| (*next, *is_hop));
            let Some((next, is_hop, to)) = nearest.filter(|(next, is_hop, _)| is_certain(*next, *is_hop)) else {
                route.gaps.push(Gap { start: at.next(), end: None, cause: cause_of_wait(holders, at.next()) });
                break;
            };
            route
                .gaps
                .extend(to.gap_at(at.next()).map(|own| crossed(holders, Gap { start: at.next(), ..*own }, is_hop)));
            let leg = if is_hop {
                let from = holders.iter().find(|holder| holder.has(at)).ok_or(BacklogError::Lost)?;
                let taken_back = Span { after: from.base.into_iter().chain(to.base).fold(at, Epoch::min), upto: at };
                let hop = Hop { from: from.team.clone(), taken_back, time: to.survey.gap_ends[&next] };
                Leg { team: to.team.clone(), upto: next, hop: Some(hop) }
            } else {
                route.legs.pop_if(|last| last.team == to.team && last.hop.is_none());
                Leg { team: to.team.clone(), upto: to.last(next).min(end), hop: None }
            };
            route.repartitions.extend(to.survey.repartitions.iter().filter(|it| at < **it && **it <= leg.upto));
            at = leg.upto;
            route.legs.push(leg);
        }
        Ok(route)
    }
}

/// What is known so far of why no team has this epoch. A team that runs the view knows best.
fn cause_of_wait(holders: &[Holder], epoch: Epoch) -> GapCause {
    let mut causes = holders.iter().filter_map(|holder| Some(holder.gap_at(epoch)?.cause));
    causes.find(|cause| *cause == GapCause::Incomplete || cause.is_error()).unwrap_or(GapCause::Stop)
}

/// A gap of the team that is read across it, with what the other teams know of those epochs.
fn crossed(holders: &[Holder], gap: Gap, is_hop: bool) -> Gap {
    let mut others = holders.iter().flat_map(|holder| &holder.survey.gaps);
    let overlaps = |other: &Gap| other.contains(gap.start) || gap.contains(other.start);
    let hides_changes = match gap.cause {
        GapCause::Error | GapCause::BadRow => is_hop,
        GapCause::Incomplete | GapCause::Stop | GapCause::Mixed => {
            others.any(|other| (other.cause.is_error() || other.cause == GapCause::Mixed) && overlaps(other))
        }
    };
    Gap { cause: if hides_changes { GapCause::Mixed } else { gap.cause }, ..gap }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Generation;

    use super::*;

    /// A fork's number is also its base. The fork 0 is the first team, and a gap that ends at 0 is open.
    fn holder(fork: u64, checkpoint: u64, gaps: &[(u64, u64)]) -> Holder {
        let team = if fork == 0 { TeamId::default() } else { TeamId::default().fork(Generation(fork)) };
        let gap =
            |&(start, end)| Gap { start: Epoch(start), end: (end > 0).then_some(Epoch(end)), cause: GapCause::Stop };
        let gap_ends = gaps.iter().map(|(_, end)| (Epoch(*end), Timestamp(0))).collect();
        let survey = Survey { gaps: gaps.iter().map(gap).collect(), gap_ends, ..Survey::default() };
        Holder { team, base: (fork > 0).then_some(Epoch(fork)), checkpoint: Epoch(checkpoint), survey }
    }

    /// The first team has saved epoch 50, and has this gap.
    fn route<const N: usize>(gap: (u64, u64), forks: [Holder; N], lacks_forks: bool, after: u64) -> String {
        let holders = Vec::from_iter([holder(0, 50, &[gap])].into_iter().chain(forks));
        let Ok(Route { legs, gaps, .. }) = Route::find(&holders, lacks_forks, Epoch(after)) else {
            return "lost".into();
        };
        let less = |hop: Hop| format!(" less {} since {}", hop.from, hop.taken_back.after.0);
        let legs = legs.into_iter().map(|it| format!("{} to {}{}", it.team, it.upto.0, it.hop.map_or("".into(), less)));
        let gaps = gaps.iter().map(|gap| format!("{} at {}", gap.end.map_or("wait", |_| "gap"), gap.start.0));
        Vec::from_iter(legs.chain(gaps)).join(", ").replace("default/", "")
    }

    #[test]
    fn every_epoch_that_a_fork_has_saved_is_read() {
        let forks = [holder(8, 50, &[(22, 0)]), holder(9, 50, &[(11, 20), (33, 0)])];
        assert_eq!(route((11, 30), forks, true, 5), "default to 10, f8 to 21, f9 to 32, default to 50");
        assert_eq!(route((11, 0), [holder(8, 60, &[])], true, 5), "default to 10, f8 to 50");
        assert_eq!(route((11, 0), [holder(8, 50, &[(22, 0)])], false, 5), "default to 10, f8 to 21, wait at 22");
        let in_error = [holder(8, 50, &[(15, 17), (33, 0)])];
        assert_eq!(route((11, 30), in_error, false, 5), "default to 10, f8 to 32, default to 50, gap at 15");
    }

    #[test]
    fn a_gap_is_netted_only_once_no_fork_can_fill_it() {
        let stopped = |checkpoint| [holder(8, checkpoint, &[(22, 0)])];
        assert_eq!(route((15, 30), stopped(50), true, 15), "f8 to 21, wait at 22");
        assert_eq!(route((15, 30), stopped(29), false, 15), "f8 to 21, wait at 22");
        assert_eq!(route((21, 30), stopped(30), false, 21), "default to 30 less f8 since 8, default to 50, gap at 22");
        assert_eq!(route((11, 30), [], false, 5), "default to 50, gap at 11");
    }

    #[test]
    fn teams_without_a_common_epoch_leave_no_gap() {
        let forks = [holder(7, 50, &[(21, 0)]), holder(9, 50, &[(15, 21)])];
        assert_eq!(route((15, 0), forks, false, 15), "f7 to 20, f9 to 21 less f7 since 7, f9 to 50");
    }

    #[test]
    fn a_reader_within_a_gap_goes_on_only_with_a_fork() {
        assert_eq!(route((15, 30), [holder(8, 40, &[])], false, 15), "f8 to 40, default to 50");
        assert_eq!(route((15, 30), [], true, 15), "wait at 16");
        assert_eq!(route((15, 30), [], false, 15), "lost");
    }
}
