//! Chooses the team from which each epoch of a backlog is read.
//!
//! While a view is forked off, the first team's backlog has a gap, and the forks' backlogs have the changes. A view is the
//! same in every team that has it at an epoch, so a reader may change teams at any epoch that is in a gap of neither.

use freshet_protocol::backlog::{Gap, Survey};
use freshet_protocol::{Epoch, TeamId};

use super::BacklogError;

/// One team's copy of a backlog.
pub(super) struct Holder {
    pub team: TeamId,
    pub checkpoint: Epoch,
    pub survey: Survey,
}

/// A team that is read from the end of the previous leg up to an epoch.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Leg {
    pub team: TeamId,
    pub upto: Epoch,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Route {
    pub legs: Vec<Leg>,
    /// The epochs that no team has.
    pub gaps: Vec<Gap>,
}

impl Holder {
    fn gap_at(&self, epoch: Epoch) -> Option<&Gap> {
        self.survey.gaps.iter().find(|gap| gap.contains(epoch))
    }

    /// How far it leads from an epoch, and whether that is across a gap.
    fn reach(&self, from: Epoch) -> Option<(bool, Epoch)> {
        if self.gap_at(from).is_some() || from >= self.checkpoint {
            return None;
        }
        if let Some(gap) = self.gap_at(from.next()) {
            return Some((true, gap.end.filter(|end| *end <= self.checkpoint)?));
        }
        let next_gap = self.survey.gaps.iter().find(|gap| gap.start > from);
        Some((false, next_gap.map_or(self.checkpoint, |gap| gap.before().min(self.checkpoint))))
    }
}

impl Route {
    /// From `after` to the first team's checkpoint, or to a gap that must be waited for. It has at least one leg.
    ///
    /// A gap is entered only if checkpoints lead all the way across, since a fork may yet be given up.
    /// `awaits_forks` says that there are other forks than these, which may come to fill a gap.
    pub fn find(first: &Holder, forks: &[Holder], awaits_forks: bool, after: Epoch) -> Result<Route, BacklogError> {
        let mut route = Route::default();
        for gap in &first.survey.gaps {
            let (from, end) = (gap.before().max(after), gap.end.filter(|end| *end <= first.checkpoint));
            route.legs.push(Leg { team: first.team.clone(), upto: from.min(first.checkpoint) });
            let is_final = end.is_some_and(|end| !awaits_forks && forks.iter().all(|fork| end <= fork.checkpoint));
            let across = |forks| Route::across(first, forks, from, end?);
            match across(forks).or_else(|| across(&[])) {
                Some(bridge) if is_final || bridge.gaps.is_empty() => {
                    route.legs.extend(bridge.legs);
                    route.gaps.extend(bridge.gaps);
                }
                None if is_final => return Err(BacklogError::Lost),
                _ => {
                    route.gaps.push(*gap);
                    return Ok(route.joined());
                }
            }
        }
        route.legs.push(Leg { team: first.team.clone(), upto: first.checkpoint });
        Ok(route.joined())
    }

    /// The way from one epoch to another that nets the fewest.
    fn across(first: &Holder, forks: &[Holder], mut from: Epoch, end: Epoch) -> Option<Route> {
        let mut route = Route::default();
        while from < end {
            let ways = [first].into_iter().chain(forks).filter_map(|holder| Some((holder.reach(from)?, &holder.team)));
            let ((is_gap, upto), team) = ways.filter(|((is_gap, upto), _)| !is_gap || *upto <= end).min()?;
            route.gaps.extend(is_gap.then_some(Gap { start: from.next(), end: Some(upto) }));
            from = upto.min(end);
            route.legs.push(Leg { team: team.clone(), upto: from });
        }
        Some(route)
    }

    /// Makes one of each team's consecutive legs.
    fn joined(self) -> Route {
        let legs = self.legs.chunk_by(|a, b| a.team == b.team).filter_map(<[Leg]>::last);
        Route { legs: legs.cloned().collect(), ..self }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Generation;

    use super::*;

    /// The fork 0 is the first team, and a gap that ends at 0 is open.
    fn holder(fork: u64, checkpoint: u64, gaps: &[(u64, u64)]) -> Holder {
        let team = if fork == 0 { TeamId::default() } else { TeamId::default().fork(Generation(fork)) };
        let gap = |&(start, end)| Gap { start: Epoch(start), end: (end > 0).then_some(Epoch(end)) };
        let survey = Survey { gaps: gaps.iter().map(gap).collect(), ..Survey::default() };
        Holder { team, checkpoint: Epoch(checkpoint), survey }
    }

    fn route(first: &Holder, forks: &[Holder], awaits_forks: bool, after: u64) -> String {
        let Ok(Route { legs, gaps }) = Route::find(first, forks, awaits_forks, Epoch(after)) else {
            return "lost".into();
        };
        let legs = legs.iter().map(|leg| format!("{} to {}", leg.team, leg.upto.0));
        Vec::from_iter(legs.chain(gaps.iter().map(|gap| format!("gap at {}", gap.start.0)))).join(", ")
    }

    #[test]
    fn a_gap_is_crossed_on_forks_and_netted_only_once_none_can_fill_it() {
        let first = &holder(0, 50, &[(11, 30)]);
        let forks = [holder(1, 50, &[(22, 0)]), holder(2, 50, &[(11, 20), (33, 0)])];
        assert_eq!(route(first, &forks, true, 5), "default to 10, default/f1 to 21, default/f2 to 30, default to 50");
        assert_eq!(route(first, &forks[..1], true, 5), "default to 10, gap at 11");
        assert_eq!(route(first, &[holder(1, 29, &[])], false, 5), "default to 10, gap at 11");
        assert_eq!(route(first, &[], false, 5), "default to 50, gap at 11");
        assert_eq!(route(first, &forks[..1], false, 5), "default to 50, gap at 11", "the second fork was given up");
        let in_error = [holder(1, 50, &[(15, 17), (33, 0)])];
        assert_eq!(route(first, &in_error, false, 5), "default to 10, default/f1 to 30, default to 50, gap at 15");
    }

    #[test]
    fn a_reader_within_a_gap_goes_on_only_with_a_fork() {
        let first = &holder(0, 50, &[(15, 30)]);
        assert_eq!(route(first, &[holder(1, 50, &[])], false, 15), "default to 15, default/f1 to 30, default to 50");
        assert_eq!(route(first, &[], true, 15), "default to 15, gap at 15");
        assert_eq!(route(first, &[], false, 15), "lost");
    }
}
