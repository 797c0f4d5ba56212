//! A leader that reaches the store but not its cluster can't tell whether it or the cluster is at fault.
//!
//! So it stops writing for a moment, and a standby takes over and tries. It first logs how much it could reach: a
//! successor that does no worse knows that the rest is really gone, and carries on with what there is.

use std::time::Duration;

use freshet_protocol::DEFAULT_POOL;

use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::log::Reach;

/// Long enough for a standby to take over.
const YIELD_FOR: Duration = Duration::from_millis(2200);
/// A leader that serves other teams is silent only for this long, and for the time of so many entries of its own. That is
/// enough for a standby with as good a way to the store.
const BRIEF_YIELD_FOR: Duration = Duration::from_millis(400);
const BRIEF_YIELD_ENTRIES: u32 = 4;
/// If none did, or it was no better, the leader carries on for this long before it asks again.
const YIELD_INTERVAL: Duration = Duration::from_secs(8);
/// A leader that serves other teams holds them up by yielding, so it waits this many times longer after each attempt
/// in one outage, up to the limit. If another coordinator has tried, it waits that long at once.
const SERVING_BACKOFF: u32 = 4;
const SERVING_YIELD_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Debug, PartialEq)]
pub enum Response {
    CarryOn,
    Yield(Reach),
    KeepSilent,
}

pub struct CutOff {
    leading_since: Instant,
    /// What the predecessor could reach, if it yielded.
    predecessor: Option<Reach>,
    /// When it last yielded, and for how long it keeps silent.
    yielded: Option<(Instant, Duration)>,
    /// When another coordinator last had its chance in the present outage, and how long until a serving leader gives the next.
    offered: Option<(Instant, Duration)>,
    /// How long the last entry took.
    pub entry_took: Duration,
}

impl CutOff {
    pub fn new(now: Instant, predecessor: Option<Reach>) -> CutOff {
        CutOff { leading_since: now, predecessor, yielded: None, offered: None, entry_took: Duration::ZERO }
    }

    fn respond(&mut self, now: Instant, reach: Reach, serves_others: bool) -> Response {
        match self.yielded.map(|(since, lasts)| (now - since, lasts)) {
            Some((silent, lasts)) if silent < lasts => Response::KeepSilent,
            Some((silent, _)) if silent < YIELD_INTERVAL => Response::CarryOn,
            _ if now - self.leading_since < YIELD_INTERVAL && self.predecessor.is_some_and(|it| it <= reach) => {
                self.offered = Some((now, SERVING_YIELD_INTERVAL));
                Response::CarryOn
            }
            _ if serves_others && self.offered.is_some_and(|(offered, wait)| now - offered < wait) => Response::CarryOn,
            _ => {
                tracing::warn!(?reach, "most of the cluster is out of reach; letting a standby try, if there is one");
                let brief = (BRIEF_YIELD_FOR + self.entry_took * BRIEF_YIELD_ENTRIES).min(YIELD_FOR);
                let wait = self.offered.map_or(YIELD_INTERVAL, |(_, wait)| wait * SERVING_BACKOFF);
                self.yielded = Some((now, if serves_others { brief } else { YIELD_FOR }));
                self.offered = Some((now, wait.min(SERVING_YIELD_INTERVAL)));
                Response::Yield(reach)
            }
        }
    }
}

impl Leader {
    pub(super) fn respond_to_isolation(&mut self, now: Instant) -> Response {
        let any_gateway = self.ledger.ingested_rows == 0 || now - self.gateway_heard <= YIELD_FOR;
        let steering = &self.default_crew().steering;
        let (mut members, mut cut_off) = (0, 0);
        for (crew, ledger) in self.crews_of(DEFAULT_POOL).map(|crew| (crew, self.ledger.replica(&crew.id))) {
            members += ledger.members.workers.len();
            let is_cut_off = |crew: &Crew| crew.steering.is_cut_off(now, &self.ledger.replica(&crew.id));
            let is_lost = is_cut_off(crew) && self.started_twin_of(crew).is_none_or(is_cut_off);
            cut_off += if is_lost { ledger.members.workers.len() } else { 0 };
        }
        if any_gateway && 2 * cut_off <= members {
            self.cut_off.offered = None;
            return Response::CarryOn;
        }
        let workers = steering.roster.in_touch(now);
        let is_served = |crew: &Crew| {
            !crew.id.team.is_in_default_pool()
                && self.ledger.has_views(&crew.id.team)
                && !crew.steering.is_recovering(now, &self.ledger.replica(&crew.id))
        };
        let serves_others = any_gateway && self.crews.values().any(is_served);
        self.cut_off.respond(now, Reach { any_gateway, workers }, serves_others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reach(workers: usize) -> Reach {
        Reach { any_gateway: true, workers }
    }

    #[test]
    fn two_coordinators_do_not_hand_a_shrunken_cluster_back_and_forth() {
        let now = Instant::now();
        assert_eq!(CutOff::new(now, None).respond(now, reach(1), false), Response::Yield(reach(1)));
        assert_eq!(CutOff::new(now, Some(reach(1))).respond(now, reach(1), false), Response::CarryOn);
    }

    #[test]
    fn a_successor_that_reaches_less_hands_it_back() {
        let now = Instant::now();
        assert_eq!(CutOff::new(now, Some(reach(1))).respond(now, reach(0), false), Response::Yield(reach(0)));
    }

    #[test]
    fn silent_worker_stalls_other_crews() {
        // The milliseconds of each silence, in a minute of outage.
        let silences = |predecessor, serves_others| {
            let began = Instant::now();
            let (mut cut_off, mut silences) = (CutOff::new(began, predecessor), Vec::new());
            for millis in (0..60_000).step_by(100) {
                match cut_off.respond(began + Duration::from_millis(millis), reach(0), serves_others) {
                    Response::Yield(_) => silences.push(100),
                    Response::KeepSilent => *silences.last_mut().unwrap() += 100,
                    Response::CarryOn => {}
                }
            }
            silences
        };
        assert_eq!(silences(None, true), [400; 3]);
        assert_eq!(silences(Some(reach(0)), true), [0; 0]);
        assert_eq!(silences(None, false), [2200; 8]);
    }
}
