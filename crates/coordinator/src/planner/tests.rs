mod reliefs;

use super::*;

/// A pool whose members follow each plan at once.
struct Bench {
    survey: Survey,
    layout: Layout,
}

fn worker(number: usize, per_machine: usize, threads: u16) -> Worker {
    let (name, machine) = (format!("w{number:03}").into(), format!("m{}", number / per_machine).into());
    Worker { name, machine, threads, speed: 1.0, memory_bytes: 4e9, is_fit: true, member_of: Vec::new() }
}

fn team(number: u32, starting_share: Option<f32>) -> Team {
    let id = if number == 0 { TeamId::default() } else { TeamId::numbered("default", number) };
    Team { id, starting_share, load: Some(0.0), ..Team::default() }
}

impl Bench {
    /// Its first team has just split teams with these shares off. It has no twins.
    fn new(workers: usize, per_machine: usize, threads: u16, shares: &[f32]) -> Bench {
        let survey = Survey {
            workers: (0..workers).map(|number| worker(number, per_machine, threads)).collect(),
            teams: vec![team(0, None)],
            elapsed: Duration::from_secs(1),
            has_heard_all: true,
            twins_obstacle: Some("twins are turned off"),
            move_lag: 1.0,
            pause: Duration::from_millis(500),
            ..Survey::default()
        };
        let mut bench = Bench { survey, layout: Layout::default() };
        bench.run(1);
        bench.survey.teams.extend(shares.iter().zip(1..).map(|(share, number)| team(number, Some(*share))));
        bench.run(1);
        bench.survey.teams.iter_mut().for_each(|team| team.starting_share = None);
        bench
    }

    fn of_24() -> Bench {
        Bench::new(24, 24, 1, &[0.8, 0.1])
    }

    /// Says how often a worker has changed its home.
    fn run(&mut self, seconds: u32) -> usize {
        let second = |_| {
            let after = plan(&self.survey, &self.layout).layout;
            let stays =
                |worker: &&Name| after.homes.get(*worker).is_none_or(|home| *home == self.layout.homes[*worker]);
            let moved = self.layout.homes.len() - self.layout.homes.keys().filter(stays).count();
            self.survey
                .workers
                .iter_mut()
                .filter(|it| it.is_fit)
                .for_each(|it| it.member_of = after.seats(&it.name).collect());
            self.survey.teams.iter_mut().for_each(|team| team.has_twin = after.has_twins(&team.id));
            self.layout = after;
            moved
        };
        (0..seconds).map(second).sum()
    }

    fn seconds_until_move(&mut self) -> Option<u32> {
        (1..=600).find(|_| self.run(1) > 0)
    }

    /// As the cores that two workers would be busy for.
    fn load(&mut self, loads: &[f64]) {
        self.survey.teams.iter_mut().zip(loads).for_each(|(team, load)| team.load = Some(load_of_one(*load, 2)));
    }

    fn members(&self, team: usize, twin: Twin) -> Vec<&Worker> {
        let replica = Replica { team: self.survey.teams[team].id.clone(), twin };
        self.survey.workers.iter().filter(|it| it.is_fit && self.layout.deals(&it.name, &replica)).collect()
    }

    fn sizes(&self) -> Vec<usize> {
        (0..self.survey.teams.len()).map(|team| self.members(team, Twin::A).len()).collect()
    }

    fn twins(&self) -> Vec<bool> {
        self.survey.teams.iter().map(|team| team.has_twin).collect()
    }
}

#[test]
fn workers_follow_a_lasting_load_and_not_a_swinging_one() {
    let mut bench = Bench::of_24();
    assert_eq!(bench.sizes(), [5, 14, 5]);
    for _ in 0..50 {
        bench.load(&[2.4, 1.5, 1.5]);
        assert_eq!(bench.run(2), 0);
        bench.load(&[1.5, 3.0, 1.5]);
        assert_eq!(bench.run(20), 0);
    }
    bench.load(&[2.4, 1.5, 1.5]);
    assert!(bench.run(20) > 0 && bench.sizes()[0] >= 9, "{:?}", bench.sizes());
    assert_eq!(bench.run(600), 0);
}

#[test]
fn a_move_comes_the_sooner_the_more_it_saves_and_the_less_state_it_takes() {
    let wait = |load, state_bytes| {
        let mut bench = Bench::of_24();
        bench.load(&[load, 1.0, 1.0]);
        bench.survey.teams.iter_mut().for_each(|team| team.state_bytes = state_bytes);
        bench.seconds_until_move()
    };
    assert!(wait(4.0, 0.0) == Some(1) && wait(4.0, 1e10) > Some(3) && wait(2.0, 0.0) > Some(3));
    assert_eq!([wait(2.0, 1e10), wait(0.7, 0.0)], [None; 2]);
}

#[test]
fn only_a_grave_imbalance_is_mended_while_an_earlier_move_goes_on() {
    let wait = |load| {
        let mut bench = Bench::of_24();
        bench.survey.is_moving = true;
        bench.load(&[load, 3.0, 1.5]);
        bench.seconds_until_move()
    };
    assert_eq!([wait(2.0), wait(6.0)], [None, Some(2)]);
}

#[test]
fn a_plan_before_any_worker_has_come_leaves_later_teams_their_shares() {
    let mut bench = Bench::new(0, 24, 1, &[]);
    bench.survey.is_unused = true;
    bench.run(2);
    bench.survey.workers = (0..24).map(|number| worker(number, 24, 1)).collect();
    bench.run(1);
    bench.survey.is_unused = false;
    bench.survey.teams.extend([team(1, Some(0.8)), team(2, Some(0.1))]);
    bench.run(1);
    assert_eq!(bench.sizes(), Bench::of_24().sizes());
}

#[test]
fn a_team_that_is_behind_with_idle_members_gets_no_more_of_them() {
    let mut bench = Bench::of_24();
    bench.load(&[0.3, 1.2, 0.3]);
    bench.survey.teams[1].friction = 0.9;
    assert_eq!(bench.run(600), 0);
}

#[test]
fn cores_count_and_not_workers() {
    let mut bench = Bench::new(24, 24, 1, &[0.5]);
    let slow = Vec::from_iter(bench.members(0, Twin::A).iter().map(|it| it.name.clone()));
    bench.survey.workers.iter_mut().filter(|it| slow.contains(&it.name)).for_each(|it| it.speed = 0.5);
    bench.load(&[3.0, 3.0]);
    bench.run(60);
    assert!(bench.sizes()[0] >= 15, "{:?}", bench.sizes());
}

#[test]
fn no_donor_is_left_without_the_memory_for_its_state() {
    let mut bench = Bench::of_24();
    bench.survey.teams[1].essential_bytes = 3e10;
    bench.load(&[20.0, 0.1, 0.1]);
    bench.run(100);
    assert_eq!(bench.sizes()[1], 10);
}

#[test]
fn a_team_whose_state_does_not_fit_gets_workers_at_once() {
    let mut bench = Bench::of_24();
    (bench.survey.teams[2].essential_bytes, bench.survey.teams[2].lacks_memory) = (3e10, true);
    bench.run(1);
    assert_eq!(bench.sizes()[2], 10);
}

#[test]
fn a_leave_and_a_join_move_no_other_worker() {
    let mut bench = Bench::of_24();
    bench.load(&[1.2, 2.4, 1.2]);
    let leaver = bench.members(0, Twin::A)[0].name.clone();
    bench.survey.workers.retain(|it| it.name != leaver);
    assert_eq!((bench.run(600), bench.sizes()), (0, vec![4, 14, 5]));
    bench.survey.workers.push(worker(99, 100, 1));
    assert_eq!((bench.run(600), bench.sizes()), (0, vec![5, 14, 5]));
}

#[test]
fn no_worker_owns_more_than_a_leave_may_move() {
    for (workers, threads) in [(20, 1), (33, 1), (50, 6), (150, 1)] {
        let bench = Bench::new(workers, 4, threads, &[0.9, 0.05, 0.01, 0.01]);
        for worker in &bench.survey.workers {
            let seats = (0..5).filter(|team| bench.members(*team, Twin::A).iter().any(|it| it.name == worker.name));
            let owned = seats.map(|team| 1.0 / bench.sizes()[team] as f64).sum::<f64>() / 5.0;
            assert!(owned <= 1.0 / workers as f64 + 0.05 + 1e-9, "{:?}", bench.sizes());
        }
    }
}

#[test]
fn no_team_is_left_without_workers_and_all_share_only_from_when_they_must_until_there_are_plenty() {
    let mut bench = Bench::of_24();
    for (survivors, do_share) in [(12, false), (5, false), (3, false), (2, true), (1, true), (5, true), (6, false)] {
        bench.survey.workers.iter_mut().zip(0..).for_each(|(worker, number)| worker.is_fit = number < survivors);
        bench.run(1);
        let sizes = bench.sizes();
        assert!(!sizes.contains(&0) && (sizes == [survivors; 3]) == do_share, "{survivors}: {sizes:?}");
        if do_share {
            bench.survey.workers.iter_mut().filter(|it| !it.is_fit).for_each(|it| it.member_of.clear());
            bench.layout = Layout::default();
        }
    }
}

/// Each team's cost rises with its width to some power, and it falls behind at some busy share. The planner knows neither.
#[test]
fn a_steady_load_never_sends_workers_back_however_the_teams_scale() {
    for (power, limit) in [0.0, 0.3, 0.6].into_iter().flat_map(|power| [0.4, 0.6, 0.9].map(|limit| (power, limit))) {
        let mut bench = Bench::new(50, 1, 6, &[0.3, 0.16, 0.15, 0.14, 0.1, 0.09]);
        let (cores, mut history) = ([8.0, 20.0, 45.0, 10.0, 35.0, 10.0, 5.0], vec![bench.sizes()]);
        for _ in 0..900 {
            let sizes = bench.sizes();
            for ((team, workers), cores) in bench.survey.teams.iter_mut().zip(sizes).zip(cores) {
                let busy = cores * (workers as f64 / 7.0).powf(power);
                team.load = Some(load_of_one(busy, workers));
                let strain = lag::strain(load_of_one(busy, workers), workers, 6.0 * workers as f64, 1);
                team.friction = if busy > limit * 6.0 * workers as f64 { (1.2 - strain).max(0.0) } else { 0.0 };
            }
            if bench.run(1) > 0 {
                history.push(bench.sizes());
            }
        }
        let is_one_way = |team| {
            let sizes = Vec::from_iter(history.iter().map(|sizes: &Vec<usize>| sizes[team]));
            sizes.is_sorted() || sizes.iter().rev().is_sorted()
        };
        assert!((2..=4).contains(&history.len()) && (0..7).all(is_one_way), "{power}, {limit}: {history:?}");
        assert!(history.iter().flatten().all(|workers| *workers <= 16), "{power}, {limit}: {history:?}");
    }
}

#[test]
fn a_young_load_is_dealt_out_before_it_causes_lag_and_in_the_move_that_ends_the_twins() {
    let after = |is_young| {
        let mut bench = Bench::new(50, 1, 6, &[0.3, 0.16, 0.15, 0.14, 0.1, 0.09]);
        bench.survey.twins_obstacle = None;
        bench.run(10);
        assert_eq!(bench.twins(), [true; 7]);
        bench.survey.is_young = is_young;
        bench.load(&[0.5, 2.0, 14.0, 1.0, 2.0, 1.0, 0.5]);
        let seconds = bench.seconds_until_move();
        (seconds, bench.twins().contains(&true), bench.sizes()[2] > 8)
    };
    assert_eq!(after(true), (Some(1), false, true));
    assert!(after(false).1);
}

#[test]
fn no_twin_outlasts_producers_that_wait_for_busy_workers() {
    let mut bench = Bench::of_24();
    bench.survey.twins_obstacle = None;
    bench.run(10);
    bench.load(&[0.1, 3.6, 0.1]);
    (bench.survey.holds_back, bench.survey.teams[2].load) = (true, None);
    bench.run(1);
    assert_eq!(bench.twins(), [false; 3]);
}

#[test]
fn teams_share_large_workers_only_in_a_pool_that_is_small_for_so_many_teams() {
    let seats = |workers| {
        let bench = Bench::new(workers, 1, 6, &[0.3, 0.25, 0.2, 0.1, 0.1]);
        bench.survey.workers.iter().map(|worker| worker.member_of.len()).sum::<usize>() / workers
    };
    assert_eq!([50, 36, 24, 12].map(seats), [1, 1, 2, 3]);
}

#[test]
fn each_team_is_spread_over_the_machines() {
    let bench = Bench::new(48, 6, 1, &[0.4, 0.3]);
    for team in 0..3 {
        let members = bench.members(team, Twin::A);
        let most = members.chunk_by(|a, b| a.machine == b.machine).map(<[_]>::len).max().unwrap();
        assert!(most <= members.len().div_ceil(8) + 1, "{most} of {}", members.len());
    }
}

#[test]
fn a_large_worker_serves_several_teams_and_a_new_leader_moves_nothing() {
    let mut bench = Bench::new(20, 1, 6, &[0.3, 0.25, 0.2, 0.1, 0.1]);
    assert!(bench.survey.workers.iter().all(|worker| worker.member_of.len() > 1));
    let seats = |bench: &Bench| {
        Vec::from_iter(
            bench.survey.workers.iter().map(|it| std::collections::BTreeSet::from_iter(it.member_of.clone())),
        )
    };
    let before = seats(&bench);
    (bench.layout, bench.survey.has_heard_all) = (Layout::default(), false);
    bench.survey.workers.iter_mut().for_each(|worker| worker.is_fit = false);
    bench.run(1);
    bench.survey.workers.iter_mut().for_each(|worker| worker.is_fit = true);
    bench.survey.has_heard_all = true;
    bench.run(100);
    assert_eq!(seats(&bench), before);
}

#[test]
fn twins_get_what_is_left_over_team_by_team_and_give_way_within_seconds() {
    let mut bench = Bench::of_24();
    bench.survey.twins_obstacle = None;
    let mut twins_after = |seconds, loads: [f64; 3]| {
        bench.load(&loads);
        bench.run(seconds);
        bench.twins()
    };
    assert_eq!(twins_after(600, [1.5, 3.5, 1.5]), [false; 3]);
    assert_eq!(twins_after(60, [0.3, 2.6, 0.3]), [true, false, true]);
    assert_eq!(twins_after(60, [0.3, 0.6, 0.3]), [true; 3]);
    assert_eq!(twins_after(3, [3.0, 6.0, 3.0]), [false; 3]);
    assert_eq!(bench.layout.twins_reason(&TeamId::default()), "the load needs over half of the workers");
}

#[test]
fn twins_that_floods_keep_ending_come_back_ever_more_slowly() {
    let mut bench = Bench::new(24, 24, 1, &[]);
    bench.survey.twins_obstacle = None;
    let waits = [(); 4].map(|()| {
        bench.load(&[0.0]);
        let wait = bench.seconds_until_move().unwrap();
        bench.load(&[9.0]);
        assert_eq!(bench.seconds_until_move(), Some(1));
        wait
    });
    assert!(waits[0] == 5 && waits.is_sorted_by(|a, b| 3 * a < 2 * b), "{waits:?}");
}

#[test]
fn twins_need_workers_and_memory_and_outlast_the_loss_of_the_twentieth_worker() {
    let has_twins = |change: fn(&mut Survey), later: fn(&mut Survey)| {
        let mut bench = Bench::new(20, 20, 1, &[]);
        bench.survey.twins_obstacle = None;
        change(&mut bench.survey);
        bench.run(600);
        later(&mut bench.survey);
        bench.run(600);
        bench.twins()[0]
    };
    let shrink = |survey: &mut Survey| (survey.is_small, survey.workers[0].is_fit) = (true, false);
    assert!(has_twins(|_| {}, shrink) && !has_twins(shrink, |_| {}));
    assert!(!has_twins(|survey| survey.has_just_grown = true, |_| {}));
    assert!(!has_twins(|survey| survey.teams[0].state_bytes = 2.6e10, |_| {}));
    assert!(has_twins(|_| {}, |survey| survey.teams[0].state_bytes = 2.6e10));
    assert!(!has_twins(|_| {}, |survey| survey.teams[0].state_bytes = 3e10));
}

#[test]
fn no_machine_serves_both_twins_unless_it_has_most_workers() {
    let on_b = |bench: &Bench| {
        let machines = bench.survey.workers.chunk_by(|a, b| a.machine == b.machine);
        Vec::from_iter(machines.map(|all| all.iter().filter(|it| it.member_of[0].twin == Twin::B).count()))
    };
    for (workers, per_machine, expected) in [(24, 24, &[12][..]), (24, 12, &[0, 12]), (24, 8, &[0, 8, 0])] {
        let mut bench = Bench::new(workers, per_machine, 1, &[]);
        bench.survey.twins_obstacle = None;
        bench.run(10);
        assert_eq!(on_b(&bench), expected);
        if per_machine == workers {
            bench.survey.workers.extend((24..48).map(|number| worker(number, 24, 1)));
            bench.run(10);
            assert_eq!(on_b(&bench), [0, 24]);
        }
    }
}

/// The plan's own assertions are the judge, and so is the end of each call.
#[test]
fn any_history_of_a_pool_has_a_plan_that_staffs_every_team() {
    for seed in 0..300u64 {
        let mut state = seed;
        let mut draw = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % below
        };
        let (per_machine, mut made) = (1 + draw(12), 0);
        let mut bench = Bench::new(1 + draw(40), per_machine, 1 + draw(8) as u16, &[]);
        (bench.survey.twins_obstacle, bench.survey.forces_twins) = (None, seed % 4 == 0);
        for _ in 0..150 {
            let Survey { workers, teams, is_small, .. } = &mut bench.survey;
            let (some_worker, some_team) = (draw(workers.len()), draw(teams.len()));
            made += 1;
            match draw(12) {
                0 => workers.push(worker(100 + made, per_machine, 1 + draw(8) as u16)),
                1 if workers.len() > 1 => _ = workers.remove(some_worker),
                2 => workers[some_worker..].iter_mut().take(1 + draw(20)).for_each(|it| it.is_fit = false),
                3 => workers.iter_mut().for_each(|it| it.is_fit = true),
                4 => (workers[some_worker].speed, workers[some_worker].memory_bytes) = (0.3, 1e9),
                5 if teams.len() < 12 => teams.push(team(made as u32, Some(draw(100) as f32 / 100.0))),
                6 if some_team > 0 => _ = teams.remove(some_team),
                7 => teams
                    .iter_mut()
                    .for_each(|it| (it.starting_share, it.load) = (None, Some(draw(40).pow(2) as f64 / 200.0))),
                8 => {
                    let (team, bytes) = (&mut teams[some_team], draw(20).pow(2) as f64 * 1e8);
                    (team.state_bytes, team.essential_bytes, team.lacks_memory) = (bytes, bytes, draw(4) == 0);
                }
                9 => *is_small = !*is_small,
                10 if draw(4) == 0 => bench.layout = Layout::default(),
                _ => teams.iter_mut().for_each(|it| it.lacks_memory = false),
            }
            bench.run(2);
            let has_workers = bench.survey.workers.iter().any(|worker| worker.is_fit);
            assert!(!has_workers || !bench.sizes().contains(&0), "seed {seed}: {:?}", bench.layout);
        }
    }
}
