//! A layout that is being worked on, with what follows from it, and the steps by which it can be changed.
//!
//! While some group has twins, each machine is on one *side*: its workers in such groups all serve twins A, or all twins B.
//! So no fault of a machine hits both twins of a team. That is given up if one machine has over two thirds of the workers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshet_protocol::team::{Replica, Twin, replica_workers_min};
use freshet_protocol::{Name, TeamId};

use super::lag::{self, Regrets};
use super::{Group, Home, Layout, Survey, Team};

/// A home gives workers up only while its state needs no more than this share of the memory of the others.
const MEMORY_SHARE_MAX: f64 = 0.75;

/// The fit workers of one home.
#[derive(Clone, Copy, Default)]
pub struct Staff {
    pub workers: usize,
    /// At their measured speeds.
    pub cores: f64,
    pub memory_bytes: f64,
}

/// The measurements from which the strains of other layouts are forecast.
///
/// Nobody knows how well a team scales, so a move has to pay in the worst case. A home that grows pays for its width. One that
/// shrinks gains nothing from being narrower, and meets as much friction as the most strained one has. So no move overshoots.
#[derive(Clone)]
struct Forecast {
    loads: BTreeMap<TeamId, f64>,
    /// By group, the workers that each of its homes has had.
    staffs: Vec<[Staff; 2]>,
    /// That of the most strained home.
    friction: f64,
    /// How much of any friction counts.
    friction_share: f64,
}

#[derive(Clone)]
pub struct Draft<'a> {
    pub survey: &'a Survey,
    pub groups: Vec<Group>,
    /// By position in the survey.
    pub homes: Vec<Option<Home>>,
    pub is_shared: bool,
    /// As [`Layout::weights`].
    pub weights: BTreeMap<TeamId, f64>,
    /// Without it the teams are judged by their weights.
    forecast: Option<Forecast>,
    pub reasons: Vec<String>,
    staffs: BTreeMap<Home, Staff>,
    /// For each worker, the number of its machine. For each machine, how many workers it has in each home.
    machines: Vec<usize>,
    residents: Vec<BTreeMap<Home, usize>>,
    has_sides: bool,
    pub fit_workers: usize,
}

impl<'a> Draft<'a> {
    /// No worker has a home in it yet.
    pub fn new(survey: &'a Survey, groups: Vec<Group>, weights: BTreeMap<TeamId, f64>) -> Draft<'a> {
        let (mut numbers, mut sizes) = (BTreeMap::<&Name, usize>::new(), Vec::<usize>::new());
        let mut machines = Vec::new();
        for worker in &survey.workers {
            let number = *numbers.entry(&worker.machine).or_insert(sizes.len());
            sizes.resize(numbers.len(), 0);
            sizes[number] += 1;
            machines.push(number);
        }
        Draft {
            survey,
            groups,
            homes: vec![None; survey.workers.len()],
            is_shared: false,
            weights,
            forecast: None,
            reasons: Vec::new(),
            staffs: BTreeMap::new(),
            residents: vec![BTreeMap::new(); sizes.len()],
            has_sides: sizes.iter().all(|size| 3 * size <= 2 * machines.len()),
            machines,
            fit_workers: survey.workers.iter().filter(|worker| worker.is_fit).count(),
        }
    }

    pub fn into_layout(self, regrets: Regrets) -> Layout {
        let homes = self.survey.workers.iter().zip(self.homes);
        Layout {
            homes: homes.filter_map(|(worker, home)| Some((worker.name.clone(), home?))).collect(),
            groups: self.groups,
            is_shared: self.is_shared,
            weights: self.weights,
            regrets,
        }
    }

    /// From now on strains are forecast from the present homes and their loads. A team that has not been measured has none.
    pub fn forecast_from_here(&mut self, friction_share: f64) {
        let loads = self.survey.teams.iter().map(|team| (team.id.clone(), team.load.unwrap_or(0.0))).collect();
        let of_group = |group| {
            let [a, b] = Twin::BOTH.map(|twin| self.staff(Home { group, twin }));
            [a, if self.groups[group].has_twins { b } else { a }]
        };
        let staffs = (0..self.groups.len()).map(of_group).collect();
        let forecast = Forecast { loads, staffs, friction: 0.0, friction_share };
        self.forecast = Some(forecast.clone());
        let friction = self.most_strained(self.all_homes()).map_or(0.0, |home| self.friction(home.group));
        self.forecast = Some(Forecast { friction, ..forecast });
    }

    /// Makes the cores that each team needs just now its weight.
    pub fn weigh_by_loads(&mut self) {
        for group in 0..self.groups.len() {
            let members = self.staff(Home { group, twin: Twin::A }).workers;
            let cores = |team: &Team| (team.id.clone(), lag::busy_cores(team.load.unwrap_or(0.0), members));
            let weights = Vec::from_iter(self.teams(group).map(cores));
            self.weights.extend(weights);
        }
    }

    pub fn homes_of(&self, group: usize) -> impl Iterator<Item = Home> + use<> {
        Twin::BOTH.into_iter().take(1 + usize::from(self.groups[group].has_twins)).map(move |twin| Home { group, twin })
    }

    pub fn all_homes(&self) -> impl Iterator<Item = Home> {
        (0..self.groups.len()).flat_map(|group| self.homes_of(group))
    }

    pub fn teams(&self, group: usize) -> impl Iterator<Item = &'a Team> {
        self.survey.teams.iter().filter(move |team| self.groups[group].teams.contains(&team.id))
    }

    pub fn staff(&self, home: Home) -> Staff {
        self.staffs.get(&home).copied().unwrap_or_default()
    }

    pub fn load(&self, group: usize) -> f64 {
        let loads = self.forecast.as_ref().map_or(&self.weights, |forecast| &forecast.loads);
        self.groups[group].teams.iter().map(|team| loads[team]).sum()
    }

    fn friction(&self, group: usize) -> f64 {
        self.teams(group).map(|team| team.friction).fold(0.0, f64::max)
    }

    pub fn state_bytes(&self, group: usize) -> f64 {
        self.teams(group).map(|team| team.state_bytes).sum()
    }

    /// The share of the home's memory that its state takes, or would if none were on disk.
    pub fn memory_share(&self, home: Home) -> f64 {
        self.state_bytes(home.group) / self.staff(home).memory_bytes.max(1.0)
    }

    /// Whether so much memory is enough for the part of the group's state that can't go to disk.
    pub fn fits(&self, group: usize, memory_bytes: f64) -> bool {
        self.teams(group).map(|team| team.essential_bytes).sum::<f64>() <= MEMORY_SHARE_MAX * memory_bytes
    }

    fn strain_with(&self, Home { group, twin }: Home, staff: Staff) -> f64 {
        match &self.forecast {
            _ if staff.workers == 0 => f64::INFINITY,
            None => self.load(group) / staff.cores,
            Some(forecast) => {
                let had = forecast.staffs[group][twin as usize];
                let shrinks = staff.workers < had.workers;
                let friction = self.friction(group).max(if shrinks { forecast.friction } else { 0.0 });
                let teams = self.groups[group].teams.len();
                let [old, new] =
                    [had, staff].map(|it| lag::strain(self.load(group), it.workers.max(had.workers), it.cores, teams));
                // The busier a team is, the more of its friction comes from its load too.
                let eased = if new < old { old.min(1.0) * (1.0 - new / old) } else { 0.0 };
                let crowding = lag::crowding(staff.workers, staff.cores) / lag::crowding(had.workers, had.cores);
                (new + forecast.friction_share * friction * (1.0 - eased)) * crowding.max(1.0)
            }
        }
    }

    pub fn strain(&self, home: Home) -> f64 {
        self.strain_with(home, self.staff(home))
    }

    pub fn most_strained(&self, homes: impl Iterator<Item = Home>) -> Option<Home> {
        homes.max_by(|a, b| self.strain(*a).total_cmp(&self.strain(*b)).then(b.cmp(a)))
    }

    /// By the measured loads. A replica that has none is left out.
    pub fn strains(&self) -> BTreeMap<Replica, f64> {
        let mut strains = BTreeMap::new();
        let everyone = self.all_homes().fold(Staff::default(), |sum, home| sum.with(self.staff(home), 1.0));
        for home in self.all_homes() {
            let (teams, staff) = match self.is_shared {
                true => (Vec::from_iter(&self.survey.teams), everyone),
                false => (self.teams(home.group).collect(), self.staff(home)),
            };
            let load = teams.iter().filter_map(|team| team.load).sum();
            for team in self.teams(home.group).filter(|team| team.load.is_some() && staff.workers > 0) {
                let replica = Replica { team: team.id.clone(), twin: home.twin };
                strains.insert(replica, lag::strain(load, staff.workers, staff.cores, teams.len()) + team.friction);
            }
        }
        strains
    }

    /// The fewest workers that the home should have, so that none of them owns more vnodes than a leave may move.
    pub fn least(&self, home: Home) -> usize {
        let replicas: usize = self.all_homes().map(|home| self.groups[home.group].teams.len()).sum();
        let group = &self.groups[home.group];
        // A twin may have one worker, since the other hides its loss.
        let least =
            replica_workers_min(self.fit_workers, replicas, group.teams.len()).max(2 - usize::from(group.has_twins));
        least.min(self.fit_workers * group.teams.len() / replicas).max(1)
    }

    pub fn lacks_workers(&self, home: Home) -> bool {
        self.staff(home).workers < self.least(home)
    }

    pub fn name(&self, home: Home) -> String {
        let replica = |team: &TeamId| Replica { team: team.clone(), twin: home.twin }.to_string();
        Vec::from_iter(self.groups[home.group].teams.iter().map(replica)).join(" and ")
    }

    fn own_staff(&self, worker: usize) -> Staff {
        let worker = &self.survey.workers[worker];
        Staff { workers: 1, cores: f64::from(worker.threads.max(1)) * worker.speed, memory_bytes: worker.memory_bytes }
    }

    pub fn settle(&mut self, worker: usize, home: Home) {
        let (own, residents) = (self.own_staff(worker), &mut self.residents[self.machines[worker]]);
        let before = self.homes[worker].replace(home);
        for (home, sign) in before.map(|before| (before, -1)).into_iter().chain([(home, 1)]) {
            let count = residents.entry(home).or_default();
            *count = count.strict_add_signed(sign);
            if self.survey.workers[worker].is_fit {
                let staff = self.staffs.entry(home).or_default();
                *staff = staff.with(own, sign as f64);
            }
        }
    }

    /// The side that most workers of this worker's machine are on.
    fn side(&self, worker: usize) -> Option<Twin> {
        let mut counts = [0; 2];
        for (home, count) in &self.residents[self.machines[worker]] {
            counts[home.twin as usize] += count * usize::from(self.groups[home.group].has_twins);
        }
        (self.has_sides && counts != [0; 2]).then_some(if counts[1] > counts[0] { Twin::B } else { Twin::A })
    }

    pub fn may_live_in(&self, worker: usize, home: Home) -> bool {
        !self.groups[home.group].has_twins || self.side(worker).is_none_or(|side| side == home.twin)
    }

    /// How many workers of this worker's machine the home has. A team is spread over machines, so that it loses little with one.
    pub fn neighbours_in(&self, worker: usize, home: Home) -> usize {
        self.residents[self.machines[worker]].get(&home).copied().unwrap_or(0)
    }

    /// The worker that can best be spared for the taker, and the strain that its home would be left with.
    pub fn spare_worker(&self, taker: Home) -> Option<(usize, f64)> {
        let mut donors = Vec::new();
        for donor in self.all_homes().filter(|home| *home != taker) {
            // A home without workers comes before any other's least size.
            let keeps = if self.staff(taker).workers == 0 { 1 } else { self.least(donor) };
            let may_go = |worker: &usize| {
                self.homes[*worker] == Some(donor)
                    && self.survey.workers[*worker].is_fit
                    && self.may_live_in(*worker, taker)
                    && self.fits(donor.group, self.staff(donor).with(self.own_staff(*worker), -1.0).memory_bytes)
            };
            let spreading = |worker: &usize| {
                (self.neighbours_in(*worker, taker), Reverse(self.neighbours_in(*worker, donor)), Reverse(*worker))
            };
            if self.staff(donor).workers > keeps
                && let Some(worker) = (0..self.homes.len()).filter(may_go).min_by_key(spreading)
            {
                let left = self.staff(donor).with(self.own_staff(worker), -1.0);
                donors.push((left.workers < self.least(donor), worker, self.strain_with(donor, left)));
            }
        }
        let best = donors.into_iter().min_by(|a, b| a.0.cmp(&b.0).then(a.2.total_cmp(&b.2)));
        best.map(|(_, worker, strain)| (worker, strain))
    }

    /// Gives the neediest of these homes one more worker, if it has too few or the donor stays better off than it was.
    pub fn help_one_of(&mut self, takers: &[Home]) -> bool {
        let mut takers = takers.to_vec();
        let need = |home: &Home| (self.staff(*home).workers == 0, self.lacks_workers(*home));
        takers.sort_by(|a, b| need(b).cmp(&need(a)).then(self.strain(*b).total_cmp(&self.strain(*a))));
        let helped = takers.into_iter().find_map(|taker| {
            let (worker, left) = self.spare_worker(taker)?;
            (self.lacks_workers(taker) || left < self.strain(taker) * (1.0 - 1e-9)).then_some((worker, taker))
        });
        helped.inspect(|(worker, taker)| self.settle(*worker, *taker)).is_some()
    }

    /// Gives these homes their shares of the workers.
    pub fn fill(&mut self, takers: &[Home]) {
        // Workers of very unequal sizes could be passed round for ever.
        for _ in 0..self.homes.len() {
            if !self.help_one_of(takers) {
                break;
            }
        }
    }

    /// Divides the group's workers between two twins, and says whether both have some.
    pub fn make_twins(&mut self, group: usize) -> bool {
        let [a, b] = Twin::BOTH.map(|twin| Home { group, twin });
        let mut units = BTreeMap::<usize, Vec<usize>>::new();
        for worker in (0..self.homes.len()).filter(|worker| self.homes[*worker] == Some(a)) {
            units.entry(if self.has_sides { self.machines[worker] } else { worker }).or_default().push(worker);
        }
        let mut units = Vec::from_iter(units.into_values().map(|unit| (self.side(unit[0]), unit)));
        units.sort_by_key(|(side, unit)| (side.is_none(), Reverse(unit.len())));
        let mut sizes = [0; 2];
        for (side, unit) in units {
            let twin = side.unwrap_or(if sizes[1] < sizes[0] { Twin::B } else { Twin::A });
            sizes[twin as usize] += unit.iter().filter(|worker| self.survey.workers[**worker].is_fit).count();
            unit.into_iter().for_each(|worker| self.settle(worker, Home { group, twin }));
        }
        self.groups[group].has_twins = true;
        self.fill(&Vec::from_iter([a, b].into_iter().filter(|home| self.lacks_workers(*home))));
        [a, b].into_iter().all(|home| self.staff(home).workers > 0)
    }

    pub fn end_twins(&mut self, group: usize, obstacle: &'static str) {
        let [a, b] = Twin::BOTH.map(|twin| Home { group, twin });
        for worker in 0..self.homes.len() {
            if self.homes[worker] == Some(b) {
                self.settle(worker, a);
            }
        }
        if std::mem::take(&mut self.groups[group].has_twins) {
            self.reasons.push(format!("the twins of {} became one, since {obstacle}", self.name(a)));
        }
        self.groups[group].obstacle = obstacle;
    }

    /// For each home that differs from that draft of the same groups: the state that a core of its members must load meanwhile.
    ///
    /// A home that grows loads nothing, but its joiners do so while they still serve their former homes.
    pub fn loads_from(&self, before: &Draft) -> Vec<(Home, f64)> {
        let change = |home: &Home| self.staff(*home).workers.cmp(&before.staff(*home).workers);
        let bytes_a_core = |home: Home| self.state_bytes(home.group) / self.staff(home).cores;
        let of_joiners = self.all_homes().filter(|home| change(home).is_gt()).map(bytes_a_core).fold(0.0, f64::max);
        let loaded = |home: Home| {
            let given_up = (1.0 - self.staff(home).cores / before.staff(home).cores).max(0.0);
            (home, if change(&home).is_gt() { 0.0 } else { of_joiners.max(given_up * bytes_a_core(home)) })
        };
        self.all_homes().filter(|home| change(home).is_ne()).map(loaded).collect()
    }

    pub fn assert_memory_is_kept(&self, before: &Draft) {
        for home in self.all_homes() {
            let (memory_bytes, had) = (self.staff(home).memory_bytes, before.staff(home).memory_bytes);
            let is_kept = memory_bytes >= had * (1.0 - 1e-9) || self.fits(home.group, memory_bytes * (1.0 + 1e-9));
            assert!(is_kept, "{} would be over its memory", self.name(home));
        }
    }
}

impl Staff {
    fn with(self, other: Staff, sign: f64) -> Staff {
        Staff {
            workers: self.workers.strict_add_signed(sign as isize * other.workers as isize),
            cores: self.cores + sign * other.cores,
            memory_bytes: self.memory_bytes + sign * other.memory_bytes,
        }
    }
}
