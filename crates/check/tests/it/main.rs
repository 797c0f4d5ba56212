//! The judge must pass a faultless history, and catch each way of doctoring it.

use std::{collections::BTreeMap, time::Duration};

use freshet_check::{Promise::*, *};
use freshet_client::{
    Ack, Column, Delta, Message, Placement, Rebalance, Row, Rows, Snapshot, Status, TeamPlacement, WorkerStatus,
};
use rand::{SeedableRng, rngs::StdRng};

const EPOCHS: u64 = 20;

fn json(rows: &[Vec<i64>]) -> Vec<Row> {
    rows.iter().map(|row| row.iter().map(|&value| value.into()).collect()).collect()
}

/// The rows of `these` that `those` has fewer copies of.
fn except(these: &[Vec<i64>], those: &[Vec<i64>]) -> Vec<Row> {
    let mut rest = these.to_vec();
    for row in those {
        rest.iter().position(|other| other == row).map(|at| rest.remove(at));
    }
    json(&rest)
}

fn message(epoch: u64, old: &Model, new: &Model) -> Message {
    let views = VIEWS.iter().zip([4, 1, 4, 2, 3, 1]).zip(old.views().into_iter().zip(new.views()));
    let (mut snapshots, mut deltas) = (BTreeMap::new(), BTreeMap::new());
    for (((name, _), width), (old, new)) in views {
        let columns = vec![Column { name: "c".into(), type_name: "bigint".into() }; width];
        snapshots.insert(name.to_string(), Snapshot { columns, key: None, rows: json(&new), error: None });
        if old != new {
            deltas.insert(name.to_string(), Delta { put: except(&new, &old), delete: except(&old, &new), error: None });
        }
    }
    match epoch {
        1 => Message::Snapshot { epoch, lag_ms: 0, source_lag_ms: 0, views: snapshots },
        _ => Message::Delta { after: epoch - 1, epoch, lag_ms: 0, source_lag_ms: 0, views: deltas },
    }
}

/// Two shards, each with a producer that sends one batch an epoch. The second's clock is an hour ahead.
fn faultless() -> Vec<History> {
    let mut histories = Vec::from([0, 1].map(|index| History {
        options: Options {
            prefix: String::new(),
            shard: (index, 2),
            producers: 1,
            duration: Duration::ZERO,
            grace: Duration::ZERO,
            seed: 0,
            pools: None,
        },
        producers: vec![Vec::new()],
        streams: vec![Stream { name: "s".into(), prompt: true, lasting: true, messages: Vec::new(), failure: None }],
        reads: Vec::new(),
        looks: vec![look(1, &["w1"], None), look(5, &["w1", "w2"], Some("w2"))],
        ended_ms: index * 3_600_000 + EPOCHS * 200 + 200,
    }));
    let (mut rng, mut old, mut new) = (StdRng::seed_from_u64(1), Model::default(), Model::default());
    for epoch in 1..=EPOCHS {
        let changes = [0, 1].map(|producer| Change::draw(&mut rng, producer, 2, epoch as i64));
        changes.iter().for_each(|change| new.apply(change));
        for ((producer, history), change) in (0..).zip(&mut histories).zip(&changes) {
            let (began_ms, rows) = (producer * 3_600_000 + epoch * 200, change.rows().len() as u64);
            let ack = |duplicate| {
                Answer::Ack(Ack { epoch, rows, late_rows: 0, duplicate, unverified: false, hash: None, warning: None })
            };
            history.producers[0].push(Sent {
                producer,
                seq: epoch,
                change: change.clone(),
                attempts: vec![Attempt { began_ms, ended_ms: began_ms + 100, answer: ack(false) }],
                repeat: Some(ack(true)),
                stale_repeat: Some(Answer::Unknown),
                spoiled: Some(Answer::Refused(400)),
                skipping: Some(Answer::Refused(409)),
            });
            history.streams[0].messages.push(Received { at_ms: began_ms + 150, message: message(epoch, &old, &new) });
            let reply = Ok(Rows { epoch, columns: Vec::new(), rows: json(&new.views()[0]) });
            history.reads.push(Read { view: 0, min_epoch: epoch, reply });
        }
        changes.iter().for_each(|change| old.apply(change));
    }
    histories
}

fn look(epoch: u64, names: &[&str], joiner: Option<&str>) -> Look {
    let vnodes = (4096 / names.len()) as u16;
    let worker =
        |name: &&str| WorkerStatus { name: name.to_string(), state: "active".into(), vnodes, ..Default::default() };
    let join = |name: &str| Rebalance { epoch, cause: "join".into(), worker: name.into(), ..Default::default() };
    let (workers, rebalances) = (names.iter().map(worker).collect(), joiner.map(join).into_iter().collect());
    let owners = names.iter().cycle().take(4096).map(|name| name.to_string()).collect();
    let status = Status { state: "healthy".into(), workers, rebalances, ..Default::default() };
    Look { at_ms: 0, status, placement: Some(Placement { epoch, owners, teams: Vec::new() }) }
}

fn broken(doctor: impl FnOnce(&mut History)) -> Vec<Promise> {
    let mut histories = faultless();
    doctor(&mut histories[1]);
    judge(&histories, Some(Duration::from_secs(2))).unwrap().broken()
}

fn payment(history: &mut History) -> &mut Sent {
    history.producers[0][2..].iter_mut().find(|sent| matches!(sent.change, Change::Pay(_))).unwrap()
}

fn edit_payment(history: &mut History, edit: impl FnOnce(&mut Vec<[i64; 4]>, &mut Ack)) {
    let sent = payment(history);
    sent.repeat = None;
    let (Change::Pay(rows), Answer::Ack(ack)) = (&mut sent.change, &mut sent.attempts[0].answer) else { panic!() };
    edit(rows, ack);
    ack.rows = rows.len() as u64;
}

#[test]
fn a_faultless_history_passes_whatever_the_clocks_say() {
    let verdict = judge(&faultless(), Some(Duration::from_secs(2))).unwrap();
    assert!(verdict.passes() && verdict.findings.len() == 10 && verdict.stalls.is_empty(), "{verdict}");
}

#[test]
fn a_missing_shard_or_an_empty_run_does_not_pass() {
    assert!(judge(&faultless()[..1], None).is_err());
    let empty = |history| History { producers: Vec::new(), streams: Vec::new(), reads: Vec::new(), ..history };
    assert!(!judge(&faultless().into_iter().map(empty).collect::<Vec<_>>(), None).unwrap().passes());
}

#[test]
fn rows_that_are_lost_or_extra_or_in_another_epoch_are_caught() {
    assert_eq!(broken(|it| edit_payment(it, |rows, _| rows.push(rows[0]))), [Exact, Consistent]);
    assert_eq!(broken(|it| edit_payment(it, |rows, _| rows.truncate(rows.len() - 1))), [Exact, Consistent]);
    assert_eq!(broken(|it| edit_payment(it, |_, ack| ack.epoch += 1)), [Exact, Consistent]);
}

#[test]
fn false_acknowledgements_are_caught() {
    let fresh = Some(Answer::Ack(Ack {
        epoch: 99,
        rows: 1,
        late_rows: 0,
        duplicate: false,
        unverified: false,
        hash: None,
        warning: None,
    }));
    assert_eq!(broken(|it| payment(it).repeat = fresh.clone()), [Idempotent]);
    assert_eq!(broken(|it| payment(it).stale_repeat = fresh.clone()), [Idempotent]);
    assert_eq!(broken(|it| payment(it).spoiled = fresh.clone()), [Refused]);
    assert_eq!(broken(|it| payment(it).skipping = fresh.clone()), [Refused]);
    assert_eq!(broken(|it| edit_payment(it, |_, ack| ack.duplicate = true)), [Idempotent]);
    assert!(broken(|it| edit_payment(it, |_, ack| ack.epoch -= 2)).contains(&Ordered));
    assert_eq!(broken(|it| it.producers[0].last_mut().unwrap().attempts[0].answer = Answer::Unknown), [Acknowledged]);
}

#[test]
fn broken_streams_are_caught() {
    let stream = |doctor: fn(&mut Vec<Received>)| broken(|it| doctor(&mut it.streams[0].messages));
    assert_eq!(stream(|messages| drop(messages.remove(5))), [Gapless]);
    assert_eq!(stream(|messages| messages.insert(5, messages[5].clone())), [Gapless]);
    assert_eq!(stream(|messages| drop(messages.remove(0))), [Gapless]);
    assert_eq!(stream(|messages| drop(messages.pop())), [Delivered]);
    let false_calm = |messages: &mut Vec<Received>| {
        messages[19].message = Message::Progress { epoch: 20, lag_ms: 0, source_lag_ms: 0 }
    };
    assert_eq!(stream(false_calm), [Exact]);
    assert_eq!(stream(|messages| messages[5..].iter_mut().for_each(|received| received.at_ms += 3000)), [Fresh]);
}

#[test]
fn stale_reads_are_caught() {
    assert_eq!(broken(|it| it.reads[9].reply = it.reads[3].reply.clone()), [Consistent]);
    assert_eq!(broken(|it| it.reads[3].reply.as_mut().unwrap().epoch = 15), [Consistent]);
}

#[test]
fn unfair_placements_are_caught() {
    assert_eq!(broken(|it| it.looks[1].status.workers[0].vnodes += 2), [Balanced]);
    assert_eq!(broken(|it| it.looks[1].placement.as_mut().unwrap().owners[0] = "w3".into()), [Balanced]);
}

#[test]
fn a_crash_at_the_epoch_of_the_last_placement_is_not_put_down_to_the_next_leave() {
    let broken_with_crash_of = |worker: &str| {
        let mut last = look(9, &["w1", "w2"], None);
        for (epoch, cause, worker) in [(5, "crash", worker), (9, "leave", "w3")] {
            let (cause, worker) = (cause.into(), worker.into());
            last.status.rebalances.push(Rebalance { epoch, cause, worker, ..Default::default() });
        }
        broken(|it| it.looks = vec![look(5, &["w1", "w2", "w3", "w4"], None), last])
    };
    assert_eq!(broken_with_crash_of("w4"), []);
    // This crash led to the first placement, so it does not explain where the vnodes of w4 went.
    assert_eq!(broken_with_crash_of("w5"), [Balanced]);
}

#[test]
fn unfair_placements_of_teams_are_caught() {
    // Beside the team that w2 joins there are others, each with its name, its owner and its number of vnodes.
    let broken_with = |before: &[(&str, &str, usize)], after: &[(&str, &str, usize)]| {
        broken(|it| {
            for (look, others) in it.looks.iter_mut().zip([before, after]) {
                let Placement { epoch, owners, teams } = look.placement.as_mut().unwrap();
                teams.push(TeamPlacement { name: "default".into(), epoch: *epoch, owners: owners.clone() });
                for &(name, owner, vnodes) in others {
                    teams.push(TeamPlacement { name: name.into(), epoch: 1, owners: vec![owner.into(); vnodes] });
                }
                *owners = teams.iter().flat_map(|team| team.owners.clone()).collect();
            }
        })
    };
    let other = ("default/1", "w8", 4096);
    assert_eq!(broken_with(&[other], &[other, ("default/2", "w9", 4096)]), []);
    assert_eq!(broken_with(&[other], &[("default/1", "w7", 4096), ("default/2", "w9", 4096)]), [Balanced]);
    assert_eq!(broken_with(&[other], &[other, ("default/2", "w9", 8192)]), [Balanced]);
    assert_eq!(broken(|it| it.looks[1].placement.as_mut().unwrap().owners.extend_from_within(..)), [Balanced]);
}
