//! A leader that reaches the store but not its cluster can't tell whether it or the cluster is at fault.
//!
//! So it stops writing for a moment, and a standby takes over and tries. It first logs how much it could reach: a
//! successor that does no worse knows that the rest is really gone, and carries on with what there is.
//!
//! A pool other than the default one must not cost the others a change of leader in vain. So the leader yields for it only
//! once a standby has reached one of its silent workers.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::control::Identity;
use freshet_protocol::{DEFAULT_POOL, Message, Name};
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
/// While a pool is silent, the standbys knock at one of its workers this often. A team that can go on without them has by then.
const KNOCK_INTERVAL: Duration = Duration::from_secs(1);
/// A pool that has been silent for this long is among the problems.
const SILENCE_REPORTED_AFTER: Duration = Duration::from_secs(3);

/// Most workers of a pool with views do not answer.
struct Silence {
    since: Instant,
    knocks: u32,
    /// The incarnation of the worker that the standbys last knocked at.
    knocked: Option<u64>,
    is_reached_by_standby: bool,
}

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
    /// By pool.
    silences: BTreeMap<Name, Silence>,
}

impl CutOff {
    pub fn new(now: Instant, predecessor: Option<Reach>) -> CutOff {
        let (yielded, offered, entry_took, silences) = Default::default();
        CutOff { leading_since: now, predecessor, yielded, offered, entry_took, silences }
    }

    pub fn note_reached_by_standby(&mut self, incarnation: u64) {
        for silence in self.silences.values_mut().filter(|silence| silence.knocked == Some(incarnation)) {
            silence.is_reached_by_standby = true;
        }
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
        self.review_silences(now);
        let silences = &self.cut_off.silences;
        let is_default_lost = silences.contains_key(DEFAULT_POOL);
        if any_gateway && !is_default_lost && !silences.values().any(|silence| silence.is_reached_by_standby) {
            self.cut_off.offered = None;
            return Response::CarryOn;
        }
        // Only the default pool counts, so that a successor never keeps the lead for another pool at its cost.
        let workers = self.default_crew().steering.roster.in_touch(now);
        let is_served = |crew: &Crew| {
            !crew.id.team.is_in_default_pool()
                && self.ledger.has_views(&crew.id.team)
                && !crew.steering.is_recovering(now, &self.ledger.replica(&crew.id))
        };
        let serves_others = any_gateway && (!is_default_lost || self.crews.values().any(is_served));
        self.cut_off.respond(now, Reach { any_gateway, workers }, serves_others)
    }

    /// For the status.
    pub(super) fn silent_pools(&self, now: Instant) -> impl Iterator<Item = String> {
        let lasting = self.cut_off.silences.iter().filter(move |(_, it)| now - it.since > SILENCE_REPORTED_AFTER);
        lasting
            .map(|(pool, _)| format!("most workers of the pool {pool} do not answer coordinator {}", self.config.name))
    }

    fn review_silences(&mut self, now: Instant) {
        let mut before = std::mem::take(&mut self.cut_off.silences);
        let is_yielding_for_others = before.values().any(|silence| silence.is_reached_by_standby);
        for pool in self.crews.keys().filter(|replica| replica.is_first()).map(|first| first.team.pool()) {
            let Some(workers) = self.silent_workers(now, pool) else { continue };
            let fresh = Silence { since: now, knocks: 0, knocked: None, is_reached_by_standby: false };
            if pool == DEFAULT_POOL && !before.contains_key(pool) && is_yielding_for_others {
                // The waits of another pool's outage must not delay the help for this one.
                self.cut_off.offered = None;
            }
            let mut silence = before.remove(pool).unwrap_or(fresh);
            if pool != DEFAULT_POOL && now - silence.since >= KNOCK_INTERVAL * (silence.knocks + 1) {
                let worker = &workers[silence.knocks as usize % workers.len()];
                (silence.knocks, silence.knocked) = (silence.knocks + 1, Some(worker.incarnation));
                let knock = Message::KnockFor(worker.address.clone(), worker.incarnation);
                self.outbox.extend(self.rest.standbys.iter().map(|standby| (standby.clone(), knock.clone())));
            }
            self.cut_off.silences.insert(pool.into(), silence);
        }
    }

    /// The members that the leader does not hear, if their teams are most of a pool that anything waits for.
    fn silent_workers(&self, now: Instant, pool: &str) -> Option<Vec<Identity>> {
        let is_cut_off = |crew: &Crew| crew.steering.is_cut_off(now, &self.ledger.replica(&crew.id));
        let size = |crew: &Crew| self.ledger.replica(&crew.id).members.workers.len();
        let is_lost = |crew: &&Crew| is_cut_off(crew) && self.started_twin_of(crew).is_none_or(is_cut_off);
        let lost = Vec::from_iter(self.crews_of(pool).filter(is_lost));
        let (all, cut_off): (usize, usize) =
            (self.crews_of(pool).map(size).sum(), lost.iter().copied().map(size).sum());
        let is_awaited = pool == DEFAULT_POOL || self.crews_of(pool).any(|crew| self.ledger.has_views(&crew.id.team));
        let silent =
            lost.into_iter().flat_map(|crew| crew.steering.silent_members(now, &self.ledger.replica(&crew.id)));
        (is_awaited && 2 * cut_off > all).then(|| silent.collect())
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
