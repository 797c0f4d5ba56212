//! What is done about workers whose memory or disk is full, or whose disk fails.

use freshet_protocol::control::{Identity, Pace, Progress, Vitals};
use freshet_protocol::gateway::TeamRules;
use freshet_protocol::kept::{Forgetful, KeptId, Restore};
use freshet_protocol::team::Replica;
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{CatalogRef, Generation, Peer, Rank, TableId, TeamId, VNODES, ViewId};

use super::saves::IDLE_CHECKPOINT_INTERVAL;
use super::*;
use crate::log::{Build, Entry, Ledger, Members, Record, ReplicaRecord};
use crate::seal::Builder;

const MEMORY: u64 = 256 << 20;
const TICK: Duration = Duration::from_millis(200);

/// A team whose workers say the same in each heartbeat, and write a checkpoint after each.
struct Bench {
    now: Instant,
    roster: Roster,
    doctor: Doctor,
    ledger: Ledger,
    vitals: Vec<Vitals>,
}

impl Bench {
    fn new(workers: u64) -> Bench {
        let now = Instant::now();
        let (mut roster, mut ledger) = (Roster::new(Duration::from_secs(1), now), Ledger::default());
        for number in 0..workers {
            let (name, address, replica) = (format!("w{number}").into(), "host:1".into(), Replica::default());
            let identity = Identity { name, address, replica, incarnation: number, threads: 1, memory_budget: MEMORY };
            let progress = Progress { done: Some(Epoch(0)), ..Progress::default() };
            roster.hello(now, Peer::Accepted(number), identity.clone(), progress);
            roster.note_reached(now, number);
            Arc::make_mut(&mut ledger.default_mut().members).workers.push(identity);
        }
        let vitals = Vitals {
            pace: Pace { busy: 0.9, effort: 1.0, ..Pace::default() },
            disk_read_micros: Some(5),
            ..Vitals::default()
        };
        Bench {
            now,
            roster,
            doctor: Doctor::new(now, ledger.default_replica().checkpoint),
            ledger,
            vitals: vec![vitals; workers as usize],
        }
    }

    /// The first restart within so many seconds: how many workers it keeps, and how many views it stops.
    fn run(&mut self, seconds: u32) -> Option<(usize, usize)> {
        self.first_restart(seconds).map(|(workers, stops)| (workers, stops.views.len()))
    }

    fn first_restart(&mut self, seconds: u32) -> Option<(usize, warden::Stops)> {
        (0..seconds * 5).find_map(|_| {
            self.now += TICK;
            for (vitals, number) in self.vitals.iter().zip(0..) {
                self.roster.heartbeat(self.now, &Peer::Accepted(number), vitals.clone());
            }
            Arc::make_mut(&mut self.ledger.default_mut().checkpoint).epoch.0 += 1;
            slow::review(self.now, &mut self.roster, Duration::ZERO, Duration::ZERO);
            match self.doctor.examine(self.now, &mut self.roster, &self.ledger.default_replica(), Default::default()) {
                Diagnosis::Restart { workers, stops, .. } => Some((workers.len(), stops)),
                _ => None,
            }
        })
    }

    fn fill_first_disk(&mut self) {
        (self.vitals[0].is_cache_full, self.vitals[0].hogs) = (true, vec![ViewId(1)]);
    }

    fn drop_last_member(&mut self) {
        Arc::make_mut(&mut self.ledger.default_mut().members).workers.pop();
    }
}

#[test]
fn a_hung_disk_gets_its_worker_given_up_until_it_answers() {
    let mut bench = Bench::new(3);
    bench.vitals[2].disk_wait_ms = 6000;
    assert_eq!(bench.run(1), Some((2, 0)));
    bench.drop_last_member();
    assert_eq!((bench.run(100), bench.roster.wanted(bench.now).len()), (None, 2));
    bench.vitals[2].disk_wait_ms = 0;
    assert_eq!((bench.run(10), bench.roster.wanted(bench.now).len()), (None, 3));
}

#[test]
fn hung_disk_of_full_worker_stops_results_no_more() {
    let mut bench = Bench::new(3);
    bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = MEMORY);
    bench.run(5);
    bench.vitals[2].disk_wait_ms = 6000;
    assert_eq!(bench.run(1), Some((2, 0)));
}

#[test]
fn a_member_that_waits_for_the_store_is_given_up_only_if_the_others_can_do_without_it() {
    for (essential_bytes, restart) in [(MEMORY / 4, Some((2, 0))), (MEMORY, None)] {
        let mut bench = Bench::new(3);
        bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = essential_bytes);
        bench.run(5);
        bench.vitals[2].store_wait_ms = 6000;
        assert_eq!(bench.run(5), restart);
    }
}

#[test]
fn a_spare_worker_takes_over_from_an_only_member_whose_disk_hangs() {
    let mut bench = Bench::new(1);
    bench.vitals[0].disk_wait_ms = 6000;
    assert_eq!(bench.run(60), None);
    let spare =
        Identity { name: "w1".into(), incarnation: 1, ..bench.ledger.default_replica().members.workers[0].clone() };
    bench.roster.hello(bench.now, Peer::Accepted(1), spare, Progress::default());
    bench.roster.note_reached(bench.now, 1);
    bench.vitals.push(Vitals::default());
    assert_eq!(bench.run(1), Some((1, 0)));
}

#[test]
fn crash_of_full_worker_stops_results_only_for_a_while_unless_most_are_lost() {
    for (lost, restart) in [(2, Some((2, 0))), (3, None)] {
        let mut bench = Bench::new(4);
        bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = MEMORY);
        bench.run(5);
        (0..lost).for_each(|number| bench.roster.closed(&Peer::Accepted(number)));
        assert_eq!((bench.run(25), bench.run(60)), (None, restart));
    }
}

#[test]
fn survivors_that_serve_all_teams_need_the_memory_for_all() {
    // This team's state alone fits in its one survivor. The other teams had eight more workers.
    for (others_bytes, restart) in [(MEMORY / 2, Some((1, 0))), (2 * MEMORY, None)] {
        let mut bench = Bench::new(2);
        bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = MEMORY / 4);
        bench.run(5);
        bench.roster.deal.sharers = Sharers { essential_bytes: others_bytes, memory_budget: 8 * MEMORY };
        bench.roster.closed(&Peer::Accepted(1));
        assert_eq!(bench.run(60), restart);
        let names_the_sum = bench.doctor.shortage.is_some_and(|problem| problem.contains("needs 640 MiB"));
        assert_eq!(names_the_sum, restart.is_none());
    }
}

#[test]
fn a_team_whose_members_all_leave_waits_for_the_workers_that_it_is_dealt() {
    for (has_stayer, exits) in [(true, 0), (false, 2)] {
        let Bench { now, mut roster, ledger, .. } = Bench::new(2);
        roster.iter_mut().for_each(|known| known.progress.draining = true);
        roster.deal.has_stayer = has_stayer;
        let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.default_replica());
        let mut steering = Steering { roster, ..Steering::new(&config, now, Term(1), &ledger) };
        steering.consider_move(now, &ledger, true, false);
        assert_eq!(steering.roster.outbox.iter().filter(|(_, order)| *order == Order::Exit).count(), exits);
    }
}

#[test]
fn damaged_input_wedges_replan_no_more() {
    for is_replan in [false, true] {
        let Bench { now, mut roster, mut ledger, .. } = Bench::new(1);
        let catalog = CatalogRef { version: freshet_protocol::CatalogVersion(1), ..CatalogRef::default() };
        let build = Builder::default().start(&ledger, catalog, Default::default(), &[], &[], &Default::default());
        let restores = Some(vec![Restore { kept: KeptId(1), sources: Default::default() }]);
        let step = BuildStep { restores, ..build.empty_step() };
        ledger.builds.insert(TeamId::default(), Build { ends_with_others: is_replan, ..build });
        ledger.epochs.push_back(Work { epoch: Epoch(1), ..Work::default() }.into());
        ledger.steps.insert(Epoch(1), [(TeamId::default(), step)].into());
        roster.heartbeat(now, &Peer::Accepted(0), Vitals { problem: Some("damaged".into()), ..Vitals::default() });
        let stall = warden::Stall { length: 10 * TICK, ..Default::default() };
        let stops = warden::Warden::default().review(now, &roster, &ledger.default_replica(), stall);
        assert_eq!(stops.views.iter().filter(|stop| stop.view.is_replan()).count(), usize::from(is_replan));
    }
}

#[test]
fn a_slow_disk_gets_its_worker_relieved_unless_all_disks_are_like_it() {
    for (slow_disks, wanted) in [(1, 2), (3, 3)] {
        let mut bench = Bench::new(3);
        bench.vitals[0].disk_wait_share = 0.9;
        bench.vitals[..slow_disks].iter_mut().for_each(|vitals| vitals.disk_read_micros = Some(2000));
        assert_eq!((bench.run(5), bench.roster.wanted(bench.now).len()), (None, wanted));
    }
}

#[test]
fn slow_worker_stops_view_never_since_that_worker_will_take_its_share_again() {
    let mut bench = Bench::new(2);
    bench.run(1);
    bench.drop_last_member();
    bench.fill_first_disk();
    assert_eq!(bench.run(300), None);
}

#[test]
fn a_joiner_that_can_not_be_dialed_does_not_keep_a_full_team_waiting() {
    let mut bench = Bench::new(1);
    let joiner =
        Identity { name: "w1".into(), incarnation: 1, ..bench.ledger.default_replica().members.workers[0].clone() };
    bench.roster.hello(bench.now, Peer::Accepted(1), joiner, Progress::default());
    bench.vitals.push(Vitals::default());
    bench.fill_first_disk();
    assert_eq!(bench.run(20), Some((1, 1)));
}

#[test]
fn members_flush_as_far_as_a_much_smaller_worker_needs() {
    for is_joiner in [true, false] {
        let mut bench = Bench::new(2);
        let mut members = Members::clone(bench.ledger.default_replica().members);
        members.workers[1].memory_budget = MEMORY / 64;
        bench.doctor.essential_bytes = MEMORY / 16;
        if is_joiner {
            let mut wanted = members.workers.clone();
            members.workers.pop();
            bench.doctor.delay_joiners(bench.now, &mut wanted, &mut bench.roster, &members);
        } else {
            bench.roster.iter_mut().take(1).for_each(|known| known.progress.draining = true);
            bench.doctor.retain_leavers(bench.now, &mut members.workers[1..].to_vec(), &mut bench.roster, &members);
        }
        assert_eq!(bench.roster.outbox, [(Peer::Accepted(0), Order::Spill(256))]);
    }
}

#[test]
fn leave_stops_view_only_if_the_rest_stay_full_for_over_a_minute() {
    let mut bench = Bench::new(2);
    bench.run(1);
    bench.drop_last_member();
    bench.roster.closed(&Peer::Accepted(1));
    bench.fill_first_disk();
    assert_eq!(bench.run(60), None);
    assert_eq!(bench.run(20), Some((1, 1)));
}

#[test]
fn no_view_is_stopped_while_a_merge_may_yet_free_the_disk() {
    let mut bench = Bench::new(1);
    bench.fill_first_disk();
    bench.vitals[0].is_merging = true;
    assert_eq!(bench.run(100), None);
    bench.vitals[0].is_merging = false;
    assert_eq!(bench.run(20), Some((1, 1)));
}

#[test]
fn a_full_worker_stops_a_view_over_a_retention_only_with_its_checkpoint_and_input_kept() {
    let (mut bench, view, table) = (Bench::new(1), ViewId(1), TableId(1));
    let views = || [view].into_iter().collect();
    bench.ledger.team_rules = vec![TeamRules {
        name: TeamId::default(),
        settings: Default::default(),
        views: views(),
        versions: Default::default(),
        ignored: Default::default(),
        starting_share: None,
        may_skip: false,
        owed_to_sinks: Default::default(),
        for_events: Default::default(),
        outlasting: Default::default(),
        replicates: false,
        forgetful: vec![Forgetful { view, origin: view, logged: vec![table], ..Forgetful::default() }],
    }];
    bench.fill_first_disk();
    let (_, stops) = bench.first_restart(20).unwrap();
    let Bench { mut ledger, .. } = bench;
    let checkpoint = Arc::clone(ledger.default_replica().checkpoint);
    let members = Members { generation: Generation(1), stopped: stops.views, ..Members::default() };
    let records = vec![Record::Replica(Replica::default(), ReplicaRecord::Members(members.into()))];
    ledger.apply(&Entry { term: ledger.term, leader: "c".into(), nonce: 0, follows: ledger.last_nonce, records });
    assert!(ledger.default_replica().members.has_stopped(view));
    let kept = ledger.keep.iter().next().unwrap();
    assert!(kept.views.contains_key(&view) && kept.input.0.contains_key(&table));
    assert_eq!(Vec::from_iter(ledger.keep.checkpoints()), [(kept.id, &checkpoint)]);
}

#[test]
fn leaves_overfill_survivor_never_since_they_wait_until_the_state_fits() {
    let mut bench = Bench::new(6);
    bench.roster.iter_mut().skip(1).for_each(|known| known.progress.draining = true);
    for (mebibytes, staying) in [(100, 6), (40, 6), (30, 1)] {
        bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = mebibytes << 20);
        bench.run(5);
        let mut wanted = bench.roster.wanted(bench.now);
        bench.doctor.retain_leavers(bench.now, &mut wanted, &mut bench.roster, bench.ledger.default_replica().members);
        assert_eq!((wanted.len(), bench.doctor.delayed_leave.is_some()), (staying, staying > 1));
    }
    assert_eq!(bench.roster.outbox.iter().filter(|(_, order)| *order == Order::Spill(20)).count(), 5);
}

#[test]
fn shortage_keeps_leaver_only_while_the_lost_worker_may_soon_return() {
    let mut bench = Bench::new(3);
    bench.vitals.iter_mut().for_each(|vitals| vitals.essential_bytes = MEMORY);
    bench.run(5);
    bench.roster.closed(&Peer::Accepted(2));
    bench.roster.iter_mut().take(1).for_each(|known| known.progress.draining = true);
    assert_eq!((bench.run(10), bench.doctor.shortage.is_some(), bench.roster.outbox.len()), (None, true, 0));
    assert_eq!(bench.run(10), None);
    bench.roster.outbox.dedup();
    assert_eq!(bench.roster.outbox, [(Peer::Accepted(0), Order::Exit)]);
}

#[test]
fn small_joiner_passes_memory() {
    let mut bench = Bench::new(2);
    let joiner = bench.ledger.default_replica().members.workers[1].clone();
    bench.drop_last_member();
    for (state, joiner_memory, joins) in
        [(MEMORY * 2, MEMORY, true), (MEMORY, MEMORY / 4, false), (MEMORY / 4, MEMORY / 4, true)]
    {
        bench.vitals[0].essential_bytes = state;
        bench.run(5);
        let members = &bench.ledger.default_replica().members;
        let mut wanted = vec![members.workers[0].clone(), Identity { memory_budget: joiner_memory, ..joiner.clone() }];
        bench.doctor.delay_joiners(bench.now, &mut wanted, &mut bench.roster, members);
        let is_flushing = bench.roster.outbox.drain(..).any(|(_, order)| order == Order::Spill(16));
        assert_eq!((wanted.len() == 2, is_flushing), (joins, !joins));
    }
}

/// Each step is an epoch: since when its catalog holds, the member's wait for the store, and the checkpoint to write.
fn check_saves(store_refusal: Option<String>, steps: &[(u64, u32, u64)]) {
    let Bench { now, roster, mut ledger, mut vitals, .. } = Bench::new(1);
    let config = Config::new("c".into(), "c".into());
    let mut steering = Steering { roster, ..Steering::new(&config, now, Term(1), &ledger.default_replica()) };
    let (now, admission) = (now + IDLE_CHECKPOINT_INTERVAL, Admission::new(now, Epoch(0), 0));
    vitals[0].store_refusal = store_refusal;
    for (epoch, &(since, store_wait_ms, saved)) in (1..).map(Epoch).zip(steps) {
        let catalog = CatalogRef { since: Epoch(since), ..CatalogRef::default() };
        ledger.epochs.push_back(Arc::new(Work { epoch, catalog, ..Work::default() }));
        (steering.dispatched, vitals[0].store_wait_ms) = (epoch, store_wait_ms);
        steering.roster.heartbeat(now, &Peer::Accepted(0), vitals[0].clone());
        steering.order_save(now, &ledger.default_replica(), &admission);
        assert_eq!(steering.saving.map(|save| save.step.epoch), Some(Epoch(saved)), "in epoch {epoch}");
    }
}

#[test]
fn checkpoint_fills_store_until_its_view_is_dropped() {
    // The second order is the one without rewrites.
    let steps = [(1, 0, 1), (1, 60_000, 2), (1, 60_000, 2), (4, 0, 2), (4, 60_000, 5), (4, 60_000, 5)];
    check_saves(Some("no room".into()), &steps);
}

#[test]
fn catalog_changes_starve_slow_checkpoints() {
    check_saves(None, &[1, 2, 3, 4, 5].map(|since| (since, 60_000, 1)));
}

#[test]
fn handover_on_full_store_stops_epochs() {
    let Bench { now, roster, mut ledger, mut vitals, .. } = Bench::new(1);
    let members = Arc::make_mut(&mut ledger.default_mut().members);
    (members.weights, members.owners) = (vec![Members::THREAD_WEIGHT], vec![Rank(0); VNODES].into());
    let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.default_replica());
    let mut steering = Steering { roster, ..Steering::new(&config, now, Term(1), &ledger) };
    let target =
        Target::new(ledger.members, ledger.members.workers.clone(), Vec::new(), |_| Cause::Slow, &steering.roster);
    steering.begin_move(now, &ledger, target, false);
    let save = SaveOrder { step: Epoch(0).into(), compact: false, is_moving: false, spread: Duration::ZERO };
    // Each step has the checkpoint that is being written, whether the store refuses it, and whether the epochs wait.
    let steps = [
        (None, false, true),
        (Some(save), false, true),
        (Some(save), true, false),
        (Some(save), false, false),
        (None, false, true),
    ];
    for (step, (saving, is_refused, is_handing_over)) in steps.into_iter().enumerate() {
        (vitals[0].store_wait_ms, vitals[0].store_refusal) = (60_000, is_refused.then(|| "no room".into()));
        steering.roster.heartbeat(now, &Peer::Accepted(0), vitals[0].clone());
        steering.saving = saving;
        steering.advance_move(now, &ledger, true, false);
        assert_eq!(steering.is_handing_over(), is_handing_over, "in step {step}");
    }
}

#[test]
fn a_member_that_the_store_refuses_is_named() {
    let Bench { now, roster, ledger, mut vitals, .. } = Bench::new(2);
    let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.default_replica());
    let mut steering = Steering { roster, ..Steering::new(&config, now, Term(1), &ledger) };
    assert_eq!(steering.store_refusal(&ledger), None);
    vitals[1].store_refusal = Some("no room".into());
    steering.roster.heartbeat(now, &Peer::Accepted(1), vitals[1].clone());
    assert_eq!(steering.store_refusal(&ledger).unwrap(), "store: w1 can't write checkpoints: no room");
}
