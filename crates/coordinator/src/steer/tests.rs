use freshet_protocol::control::Progress;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::step::Step;
use freshet_protocol::team::Replica;
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{DEFAULT_POOL, Peer, Rank, VNODES};

use super::*;
use crate::log::{Checkpoint, Ledger, Members};

#[test]
fn lagging_team_takes_no_workers() {
    let mut ledger = Ledger::default();
    ledger.replicas.0.insert(Replica::first("side"), Default::default());
    ledger.recent.push_back(Sealed { epoch: Epoch(5000), ..ledger.sealed() });
    for (pool, caught_up) in [("side", 101), (DEFAULT_POOL, 5001)] {
        let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.replica(&Replica::first(pool)));
        let steering = Steering { dispatched: Epoch(100), ..Steering::new(&config, Instant::now(), Term(1), &ledger) };
        assert_eq!(steering.catch_up_epoch(&ledger, false), Epoch(caught_up));
    }
}

#[test]
fn a_lagging_team_that_keeps_pausing_saves_whole_epochs_too() {
    let (mut ledger, now) = (Ledger::default(), Instant::now());
    let within = Some(Step::first_of(Epoch(8)));
    ledger.default_mut().partial = Some(Arc::new(Checkpoint { epoch: Epoch(7), within, ..Checkpoint::default() }));
    let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.default_replica());
    let mut steering = Steering { dispatched: Epoch(64), ..Steering::new(&config, now, Term(1), &ledger) };
    steering.order_save(now, &ledger, &Admission::new(now, Epoch(7), 0));
    assert_eq!(steering.saving.map(|save| save.step), Some(Epoch(8).into()));
}

/// One after another turns slow, every three seconds, during an epoch that gives no checkpoint.
#[test]
fn slow_workers_restart_large_epoch_ever_more_rarely() {
    let worker = |incarnation| {
        let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::default());
        Identity { name, address, replica, incarnation, threads: 1, memory_budget: 1 << 30 }
    };
    let (mut ledger, began) = (Ledger::default(), Instant::now());
    let (workers, weights) = (Vec::from_iter((0..32).map(worker)), vec![Members::THREAD_WEIGHT; 32]);
    let owners = Vec::from_iter((0..VNODES).map(|vnode| Rank(vnode as u16 % 32))).into();
    ledger.default_mut().members = Arc::new(Members { workers, weights, owners, ..Members::default() });
    let mut steering = Steering::new(&Config::new("c".into(), "c".into()), began, Term(1), &ledger.default_replica());
    let (mut admission, mut restarts) = (Admission::new(began, Epoch(0), 0), vec![0]);
    steering.dispatched = Epoch(1);
    admission.observe_progress(began, Epoch(1));
    for tick in 0..900 {
        let (now, roster) = (began + Duration::from_millis(100 * tick), &mut steering.roster);
        for number in 0..32 {
            let peer = Peer::Accepted(number);
            if !roster.knows(&peer) {
                roster.hello(now, peer.clone(), worker(number), Progress::default());
                roster.note_reached(now, number);
            }
            let known = roster.heard_from(now, &peer).unwrap();
            known.progress.hosted = steering.moving.as_ref().map(|it| it.round);
            known.vitals.pace.effort = 1.0;
            known.vitals.disk_error = (number < tick / 30).then(String::new);
        }
        for record in steering.decide(now, &ledger.default_replica(), &admission, Generation(tick)) {
            if let ReplicaRecord::Members(members) = record {
                ledger.default_mut().members = members;
                steering.started(now, &ledger.default_replica());
                restarts.push(tick / 10);
            }
        }
    }
    assert!((4..=7).contains(&restarts.len()), "it began again at the seconds {restarts:?}");
}

/// The member finishes no epoch meanwhile, as if each took minutes.
#[test]
fn lagging_team_takes_no_workers_until_its_dispatched_epochs_are_done() {
    let worker = |incarnation| {
        let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::first("side"));
        Identity { name, address, replica, incarnation, threads: 1, memory_budget: 1 << 30 }
    };
    let mut ledger = Ledger::default();
    ledger.replicas.0.insert(Replica::first("side"), Default::default());
    let owners = vec![Rank(0); VNODES].into();
    let members =
        Members { workers: vec![worker(0)], weights: vec![Members::THREAD_WEIGHT], owners, ..Members::default() };
    ledger.replicas.0.get_mut(&Replica::first("side")).unwrap().members = Arc::new(members);
    let (config, ledger, sealed) =
        (Config::new("c".into(), "c".into()), ledger.replica(&Replica::first("side")), Instant::now());
    let mut admission = Admission::new(sealed, Epoch(0), 0);
    let build = BuildStep {
        version: Default::default(),
        inputs: Vec::new(),
        vnodes: 0..1,
        scanned_rows: 1,
        restores: None,
        last: true,
    };
    admission.sealed(sealed, &Work { epoch: Epoch(1), build: Some(build), ..Work::default() });
    let mut steering = Steering { dispatched: Epoch(64), ..Steering::new(&config, sealed, Term(1), &ledger) };
    let mut joins = |joiner, second| {
        let joined = (0..20).any(|tick| {
            let now = sealed + Duration::from_secs(second) + Duration::from_millis(100) * tick;
            for number in [0, joiner] {
                let (peer, roster) = (Peer::Accepted(number), &mut steering.roster);
                if !roster.knows(&peer) {
                    roster.hello(now, peer.clone(), worker(number), Progress::default());
                    roster.note_reached(now, number);
                }
                roster.heard_from(now, &peer).unwrap().progress.hosted = steering.moving.as_ref().map(|it| it.round);
            }
            let records = steering.decide(now, &ledger, &admission, Generation(1));
            records.iter().any(|record| matches!(record, ReplicaRecord::Members(_)))
        });
        steering.started(sealed, &ledger);
        joined
    };
    assert!(!joins(1, 0), "a pool that keeps up has a short pause instead");
    assert!(joins(1, 20));
    assert!(joins(2, 30), "it has not caught up with the last change");
    assert!(!joins(2, 40), "a joiner that keeps failing would let no checkpoint come");
}
