//! Deals one pool's workers out to its teams. None of it is durable: a new leader starts from who the members are.
//!
//! Each worker has one *home* team. A joiner goes to the team that needs it most, so a join or a leave moves vnodes only
//! within one team. Workers change teams at once if a team has lost most of its own, and otherwise only for a lasting gain.
//! Where moves are costly, only a team that is short of workers gets any, and from one other team at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_placement::{deal, neediest};
use freshet_protocol::team::{Replica, Twin, replica_workers_min, team_workers_min};
use freshet_protocol::{Name, TeamId};
use tokio::time::Instant;

use super::MoveCost;

/// Workers change teams for load only if the busiest team's workers have this many times as much to do as they would then.
const GAIN_MIN: f64 = 1.2;
/// And only if that has been so for this long. The time doubles with each deal in a row, so that a wrong model can't flap.
const PATIENCE: Duration = Duration::from_secs(8);
const DOUBLINGS_MAX: u32 = 4;
/// While the cost of moves is rising fast, this takes its place.
const EARLY_PATIENCE: Duration = Duration::from_secs(3);
/// While a team is strained, this gain is enough. The deal comes once it would have saved that team this much time, which
/// is about what a cheap move costs, and which doubles likewise.
const STRAINED_GAIN_MIN: f64 = 1.1;
const MOVE_COST: Duration = Duration::from_millis(400);
/// A deal counts as under way for this long.
const DEAL_LASTS: Duration = Duration::from_secs(5);
/// Deals are in a row if there is less than this between them.
const DEALS_FORGOTTEN_AFTER: Duration = Duration::from_secs(300);
/// Until some team's workers are this busy, their time is mostly the fixed cost of epochs, and says little about the load.
const BUSY_MIN: f64 = 0.25;
/// Some team's workers must be this busy for a deal while the cost of moves is rising, and once it is high, unless they are strained.
const EARLY_BUSY_MIN: f64 = 0.35;
const COSTLY_BUSY_MIN: f64 = 0.6;
/// A costly deal gives a team at most one more worker for so many that it has.
const COSTLY_STEP_PARTS: usize = 3;
/// A team whose workers can't hold its state has its weight raised by this factor, this often.
const SHORTAGE_FACTOR: f64 = 1.5;
const SHORTAGE_INTERVAL: Duration = Duration::from_secs(1);

/// What is known of a team just now.
#[derive(Default)]
pub struct Demand {
    pub replica: Replica,
    pub members: BTreeSet<Name>,
    /// As [`freshet_protocol::gateway::TeamRules::starting_share`].
    pub starting_share: Option<f32>,
    /// In workers' worth of time. `None` until it has been measured with its present members.
    pub load: Option<f64>,
    /// It hardly keeps up, or not at all.
    pub is_strained: bool,
    pub lacks_memory: bool,
}

/// A worker that the leader knows.
#[derive(Clone)]
pub struct Hand {
    pub name: Name,
    pub machine: Name,
    /// Whether its team can count on it. One that is down, slow or leaving keeps its home, in case it comes back.
    pub is_fit: bool,
}

#[derive(Default)]
pub struct Dealer {
    homes: BTreeMap<Name, Replica>,
    /// Each team's share of the work, as last measured or estimated.
    weights: BTreeMap<Replica, f64>,
    /// The workers that have come to their home from another team.
    pub transferred: BTreeSet<Name>,
    /// The pool has under two workers a team, so all of them serve every team.
    pub is_shared: bool,
    /// The workers that have not been fit yet. They count for no team, so their homes are chosen anew once they are.
    untried: BTreeSet<Name>,
    /// Since when a deal would have helped, and what moves cost then. The side that goes second gets the same kind of deal.
    uneven_since: Option<(Instant, MoveCost)>,
    /// How many deals for load there have been in a row, and when the last was.
    deals: Option<(u32, Instant)>,
    raised: Option<Instant>,
    /// It deals out one [side](super::Sides) of a pool with twins.
    pub is_for_twins: bool,
    /// Some replica is recovering, or the other side is changing its members.
    pub must_wait: bool,
    pub move_cost: MoveCost,
    is_redeal_due: bool,
}

impl Dealer {
    pub fn home(&self, worker: &Name) -> Option<&Replica> {
        self.homes.get(worker)
    }

    /// Whether the worker should be a member of the team.
    pub fn deals(&self, worker: &Name, team: &Replica) -> bool {
        self.is_shared && self.weights.contains_key(team) || self.home(worker) == Some(team)
    }

    pub fn weights(&self) -> BTreeMap<TeamId, f64> {
        self.weights.iter().map(|(replica, weight)| (replica.team.clone(), *weight)).collect()
    }

    /// Has the next review give this twin of each team the workers that these weights call for.
    pub fn redeal(&mut self, twin: Twin, weights: &BTreeMap<TeamId, f64>) {
        self.weights = weights.iter().map(|(team, weight)| (Replica { team: team.clone(), twin }, *weight)).collect();
        self.is_redeal_due = true;
    }

    /// Whether it has just dealt workers out for the load, or will if the load stays as it is.
    pub fn is_dealing(&self, now: Instant) -> bool {
        self.uneven_since.is_some() || self.deals.is_some_and(|(_, last)| now - last < DEAL_LASTS)
    }

    fn least(&self, workers: usize, teams: usize) -> usize {
        let least = if self.is_for_twins {
            replica_workers_min(2 * workers, 2 * teams)
        } else {
            team_workers_min(workers, teams)
        };
        least.min(workers / teams)
    }

    /// The first of `teams` is the pool's first team. The workers of one machine are next to each other among the `hands`.
    /// Until `has_heard_all`, a team's workers may only have yet to call, so none is replaced.
    pub fn review(&mut self, now: Instant, teams: &[Demand], hands: &[Hand], has_heard_all: bool) {
        self.follow_teams(teams);
        let known: BTreeSet<&Name> = hands.iter().map(|hand| &hand.name).collect();
        self.homes.retain(|worker, home| {
            known.contains(worker) && !self.untried.contains(worker) && self.weights.contains_key(home)
        });
        let fit: Vec<&Name> = hands.iter().filter(|hand| hand.is_fit).map(|hand| &hand.name).collect();
        self.transferred = fit.iter().filter(|it| self.transferred.contains(**it)).map(|it| Name::clone(it)).collect();
        self.is_shared = has_heard_all && fit.len() < if self.is_for_twins { 1 } else { 2 } * teams.len();

        let size = |team: &Demand| fit.iter().filter(|worker| self.home(worker) == Some(&team.replica)).count();
        let mut sizes: Vec<usize> = teams.iter().map(size).collect();
        let mut weights: Vec<f64> = teams.iter().map(|team| self.weights[&team.replica]).collect();
        let least = self.least(fit.len(), teams.len());
        self.house_newcomers(teams, hands, &weights, &mut sizes, least);
        if !has_heard_all {
            return;
        }
        let due = deal(fit.len(), &weights, least);
        let is_costly = self.move_cost == MoveCost::High;
        // A twin that has any worker left can wait for more.
        let can_wait = |team: usize| is_costly && self.is_for_twins && self.must_wait && sizes[team] > 0;
        let depleted = (0..teams.len()).find(|&team| 2 * sizes[team] < due[team] && !can_wait(team));
        let due = if std::mem::take(&mut self.is_redeal_due) || self.raise_for_memory(now, teams, &mut weights) {
            deal(fit.len(), &weights, least)
        } else if let Some(team) = depleted {
            let spares_all = |after: &Vec<usize>| {
                after.iter().zip(&sizes).zip(&due).all(|((after, size), due)| after >= size || 4 * after >= 3 * due)
            };
            let after = from_one_donor(&weights, &sizes, least, team, due[team] - sizes[team]);
            after.filter(|after| is_costly && spares_all(after)).unwrap_or(due)
        } else if let Some(due) = self.deal_for_load(now, teams, &mut weights, &sizes, least) {
            due
        } else {
            return;
        };
        let loads = Vec::from_iter(teams.iter().map(|team| team.load.unwrap_or_default()));
        tracing::info!(pool = %teams[0].replica, from = ?sizes, to = ?due, loads = %format!("{loads:.1?}"), "dealing workers out to teams");
        self.transfer(teams, &fit, sizes, &due);
        self.weights = teams.iter().map(|team| team.replica.clone()).zip(weights).collect();
        self.uneven_since = None;
    }

    /// Those that come together go to their teams in runs, so that a machine serves few teams.
    fn house_newcomers(
        &mut self,
        teams: &[Demand],
        hands: &[Hand],
        weights: &[f64],
        sizes: &mut [usize],
        least: usize,
    ) {
        let mut free = Vec::new();
        for hand in Vec::from_iter(hands.iter().filter(|hand| !self.homes.contains_key(&hand.name))) {
            if let Some(team) = present_team(&hand.name, teams, weights, sizes) {
                sizes[team] += usize::from(hand.is_fit);
                self.homes.insert(hand.name.clone(), teams[team].replica.clone());
            } else {
                free.push(hand);
            }
        }
        let needy = |sizes: &[usize]| {
            let too_small = neediest((0..teams.len()).filter(|team| sizes[*team] < least), weights, sizes);
            too_small.or_else(|| neediest(0..teams.len(), weights, sizes)).expect("a pool has a team")
        };
        free.sort_by_key(|hand| !hand.is_fit);
        let mut homes = Vec::new();
        for _ in free.iter().filter(|hand| hand.is_fit) {
            let team = needy(sizes);
            sizes[team] += 1;
            homes.push(team);
        }
        homes.sort_unstable();
        self.untried = free[homes.len()..].iter().map(|hand| hand.name.clone()).collect();
        homes.resize(free.len(), needy(sizes));
        self.homes.extend(free.iter().zip(homes).map(|(hand, team)| (hand.name.clone(), teams[team].replica.clone())));
    }

    /// A new team takes its weight from the first team, and one that has ended gives it back.
    fn follow_teams(&mut self, teams: &[Demand]) {
        let first = &teams[0];
        if self.weights.is_empty() {
            let staffed = teams.iter().filter(|team| team.starting_share.is_none());
            self.weights = staffed.map(|team| (team.replica.clone(), team.members.len().max(1) as f64)).collect();
        }
        let ended = self.weights.extract_if(.., |id, _| teams.iter().all(|team| team.replica != *id));
        let whole = ended.map(|(_, weight)| weight).sum::<f64>() + self.weights[&first.replica];
        let mut left = whole;
        for team in teams {
            self.weights.entry(team.replica.clone()).or_insert_with(|| {
                let weight = whole * team.starting_share.map_or(0.0, f64::from);
                left -= weight;
                weight
            });
        }
        self.weights.insert(first.replica.clone(), left.max(0.0));
    }

    fn raise_for_memory(&mut self, now: Instant, teams: &[Demand], weights: &mut [f64]) -> bool {
        let is_due = self.raised.is_none_or(|raised| now - raised >= SHORTAGE_INTERVAL);
        if self.is_shared || !is_due || !teams.iter().any(|team| team.lacks_memory) {
            return false;
        }
        self.raised = Some(now);
        let total: f64 = weights.iter().sum();
        for (team, weight) in teams.iter().zip(weights) {
            *weight *= if team.lacks_memory { SHORTAGE_FACTOR } else { 1.0 } / total;
        }
        true
    }

    /// The teams' new sizes, once a deal has been worth its cost for long enough. The weights then follow.
    fn deal_for_load(
        &mut self,
        now: Instant,
        teams: &[Demand],
        weights: &mut Vec<f64>,
        sizes: &[usize],
        least: usize,
    ) -> Option<Vec<usize>> {
        let (since, cost) = self.uneven_since.take().unwrap_or((now, self.move_cost));
        let cost = if cost == MoveCost::Rising { cost } else { self.move_cost };
        let measured: Vec<f64> = teams.iter().map(|team| team.load).collect::<Option<_>>()?;
        let (busy, is_strained) = (highest(&measured, sizes), teams.iter().any(|team| team.is_strained));
        let loads = if busy >= BUSY_MIN { measured } else { weights.clone() };
        let due = deal(sizes.iter().sum(), &loads, least);
        let gain = highest(&loads, sizes) / highest(&loads, &due);
        let is_uneven = gain > if is_strained { STRAINED_GAIN_MIN } else { GAIN_MIN };
        let is_wanted = match cost {
            MoveCost::Low => is_uneven || sizes.iter().any(|size| *size < least),
            MoveCost::Rising => is_uneven && busy >= EARLY_BUSY_MIN,
            MoveCost::High => {
                is_uneven
                    && (busy >= COSTLY_BUSY_MIN
                        || neediest(0..teams.len(), &loads, sizes).is_some_and(|it| teams[it].is_strained))
            }
        };
        if !is_wanted || self.is_shared {
            return None;
        }
        self.uneven_since = Some((since, cost));
        let deals = self.deals.filter(|(_, last)| now - *last < DEALS_FORGOTTEN_AFTER).map_or(0, |(deals, _)| deals);
        let waited = (now - since) / (1 << deals.min(DOUBLINGS_MAX));
        let has_paid = is_strained && waited.as_secs_f64() * (gain - 1.0) >= MOVE_COST.as_secs_f64();
        let has_waited = match cost {
            MoveCost::Low => has_paid || waited >= PATIENCE,
            MoveCost::Rising => has_paid || waited >= EARLY_PATIENCE,
            // It takes several such deals to do what one of the others does.
            MoveCost::High => now - since >= PATIENCE,
        };
        if self.must_wait || !has_waited {
            return None;
        }
        let due = if cost == MoveCost::High { one_step(&loads, sizes, &due, least)? } else { due };
        *weights = if cost == MoveCost::High { due.iter().map(|size| *size as f64).collect() } else { loads };
        self.deals = Some((deals + 1, now));
        Some(due)
    }

    /// Moves the fewest workers that give each team its `due`. They go in runs, so that a machine serves few teams.
    fn transfer(&mut self, teams: &[Demand], fit: &[&Name], mut sizes: Vec<usize>, due: &[usize]) {
        for &worker in fit.iter().rev() {
            let from = teams.iter().position(|team| team.replica == self.homes[worker]).expect("a home is a team");
            if let Some(to) = (0..teams.len()).find(|to| sizes[*to] < due[*to]).filter(|_| sizes[from] > due[from]) {
                sizes[from] -= 1;
                sizes[to] += 1;
                self.homes.insert(worker.clone(), teams[to].replica.clone());
                self.transferred.insert(worker.clone());
            }
        }
    }
}

/// The highest load on one worker.
fn highest(loads: &[f64], sizes: &[usize]) -> f64 {
    loads.iter().zip(sizes).map(|(load, size)| load / (*size).max(1) as f64).fold(0.0, f64::max)
}

/// The sizes after the team that can best spare them has given the `taker` so many workers.
fn from_one_donor(loads: &[f64], sizes: &[usize], least: usize, taker: usize, count: usize) -> Option<Vec<usize>> {
    let donors = (0..sizes.len()).filter(|&team| team != taker && sizes[team] >= count + least.max(1));
    let load_after = |team: &usize| loads[*team] / (sizes[*team] - count) as f64;
    let (donor, mut after) = (donors.min_by(|a, b| load_after(a).total_cmp(&load_after(b)))?, sizes.to_vec());
    after[donor] -= count;
    after[taker] += count;
    Some(after)
}

/// The sizes after one team has helped the busiest towards its `due`, and has stayed clearly better off than that was.
fn one_step(loads: &[f64], sizes: &[usize], due: &[usize], least: usize) -> Option<Vec<usize>> {
    let taker = neediest(0..sizes.len(), loads, sizes)?;
    let most = due[taker].saturating_sub(sizes[taker]).min(sizes[taker].div_ceil(COSTLY_STEP_PARTS));
    let bearable = highest(loads, sizes) / STRAINED_GAIN_MIN;
    let is_bearable = |after: &Vec<usize>| {
        (0..sizes.len()).all(|team| after[team] >= sizes[team] || loads[team] <= bearable * after[team] as f64)
    };
    (1..=most).rev().find_map(|count| from_one_donor(loads, sizes, least, taker, count).filter(is_bearable))
}

/// A member stays where it is. In a split it is a member of the first team too, which it is about to leave.
fn present_team(worker: &Name, teams: &[Demand], weights: &[f64], sizes: &[usize]) -> Option<usize> {
    let is_member = |team: &usize| teams[*team].members.contains(worker);
    neediest((1..teams.len()).filter(is_member), weights, sizes).or(Some(0).filter(is_member))
}

#[cfg(test)]
mod tests {
    use freshet_protocol::TeamId;

    use super::*;

    /// A pool of 24 workers that has just split two teams off.
    struct Bench {
        now: Instant,
        dealer: Dealer,
        teams: Vec<Demand>,
        hands: Vec<Hand>,
    }

    impl Bench {
        fn new() -> Bench {
            let hands = Vec::from_iter((0..24).map(|number| Hand {
                name: format!("w{number:02}").into(),
                machine: "".into(),
                is_fit: true,
            }));
            let team = |number, members, starting_share| {
                let replica = Replica::of(&TeamId::numbered("default", number));
                Demand { replica, members, starting_share, load: Some(0.0), is_strained: false, lacks_memory: false }
            };
            let all = hands.iter().map(|hand| hand.name.clone()).collect();
            let teams = vec![team(0, all, None), team(1, [].into(), Some(0.5)), team(2, [].into(), Some(0.25))];
            let mut bench = Bench { now: Instant::now(), dealer: Dealer::default(), teams, hands };
            bench.run(1);
            bench
        }

        /// Says how often a worker has changed teams.
        fn run(&mut self, seconds: u32) -> usize {
            let second = |_| {
                let before = self.dealer.homes.clone();
                self.now += Duration::from_secs(1);
                self.dealer.review(self.now, &self.teams, &self.hands, true);
                before.iter().filter(|(worker, home)| self.dealer.home(worker) != Some(home)).count()
            };
            (0..seconds).map(second).sum()
        }

        fn load(&mut self, loads: [f64; 3]) {
            self.teams.iter_mut().zip(loads).for_each(|(team, load)| team.load = Some(load));
        }

        fn sizes(&self) -> Vec<usize> {
            let size = |team: &Demand| {
                self.hands.iter().filter(|it| it.is_fit && self.dealer.deals(&it.name, &team.replica)).count()
            };
            self.teams.iter().map(size).collect()
        }
    }

    #[test]
    fn workers_follow_a_lasting_load_and_not_a_swinging_one() {
        let mut bench = Bench::new();
        assert_eq!(bench.sizes(), [6, 12, 6]);
        for _ in 0..50 {
            bench.load([6.0, 3.0, 3.0]);
            assert_eq!(bench.run(5), 0);
            bench.load([3.1, 5.8, 3.1]);
            assert_eq!(bench.run(20), 0);
        }
        bench.load([6.0, 3.0, 3.0]);
        assert_eq!((bench.run(600), bench.sizes()), (6, vec![12, 6, 6]));
    }

    #[test]
    fn a_strained_team_gets_workers_the_sooner_the_more_it_gains_but_not_while_its_twin_moves() {
        let seconds_until_deal = |loads, must_wait| {
            let mut bench = Bench::new();
            bench.load(loads);
            (bench.teams[0].is_strained, bench.dealer.must_wait) = (true, must_wait);
            (0..60).find(|_| bench.run(1) > 0)
        };
        assert_eq!(seconds_until_deal([12.0, 3.0, 3.0], false), Some(1));
        assert_eq!(seconds_until_deal([6.0, 9.0, 5.0], false), Some(3));
        assert_eq!(seconds_until_deal([6.0, 11.0, 5.5], false), None);
        assert_eq!(seconds_until_deal([12.0, 3.0, 3.0], true), None);
    }

    #[test]
    fn a_costly_deal_waits_for_a_need_and_takes_from_one_team() {
        let mut bench = Bench::new();
        bench.dealer.move_cost = MoveCost::High;
        bench.load([3.0, 1.0, 1.0]);
        assert_eq!(bench.run(100), 0);
        bench.load([4.5, 1.0, 1.0]);
        assert_eq!((bench.run(100), bench.sizes()), (2, vec![8, 10, 6]));
        bench.teams[0].is_strained = true;
        assert_eq!((bench.run(10), bench.sizes()), (3, vec![11, 7, 6]));
    }

    #[test]
    fn a_load_that_has_just_begun_gets_its_workers_before_they_are_needed() {
        let mut bench = Bench::new();
        (bench.dealer.move_cost, bench.dealer.must_wait) = (MoveCost::Rising, true);
        bench.load([3.0, 1.5, 1.5]);
        assert_eq!(bench.run(3), 0);
        (bench.dealer.move_cost, bench.dealer.must_wait) = (MoveCost::High, false);
        assert_eq!((bench.run(1), bench.sizes()), (6, vec![12, 6, 6]));
    }

    #[test]
    fn workers_that_come_together_are_dealt_in_runs_although_they_were_unfit_at_first() {
        let mut bench = Bench::new();
        let hand = |number| Hand { name: format!("w{number}").into(), machine: "".into(), is_fit: false };
        bench.hands.extend((24..48).map(hand));
        bench.run(1);
        bench.hands.iter_mut().for_each(|hand| hand.is_fit = true);
        bench.run(1);
        assert_eq!(bench.sizes(), [12, 24, 12]);
        assert_eq!(
            bench.hands[24..].chunk_by(|a, b| bench.dealer.home(&a.name) == bench.dealer.home(&b.name)).count(),
            3
        );
    }

    #[test]
    fn a_leave_and_a_join_move_no_other_worker() {
        let mut bench = Bench::new();
        bench.load([3.0, 6.0, 3.0]);
        bench.hands[0].is_fit = false;
        assert_eq!((bench.run(100), bench.sizes()), (0, vec![5, 12, 6]));
        bench.hands.push(Hand { name: "joiner".into(), machine: "".into(), is_fit: true });
        assert_eq!((bench.run(100), bench.sizes()), (0, vec![6, 12, 6]));
    }

    #[test]
    fn no_team_is_left_without_workers() {
        let mut bench = Bench::new();
        for (survivors, sizes) in [(12, [3, 6, 3]), (6, [2, 2, 2]), (5, [5, 5, 5]), (1, [1, 1, 1])] {
            bench.hands[survivors..].iter_mut().for_each(|hand| hand.is_fit = false);
            bench.run(1);
            assert_eq!(bench.sizes(), sizes);
        }
    }
}
