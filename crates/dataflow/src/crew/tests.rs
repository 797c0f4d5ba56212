use std::cmp::Reverse;
use std::sync::mpsc::{Sender, channel};

use freshet_protocol::Epoch;

use super::*;

const LONG: u64 = 100_000_000;

/// Adds so many tasks, which run until their senders are dropped.
fn add(crew: &Crew, count: usize, epoch: u64, nanos: u64) -> Vec<Sender<()>> {
    let task = |_| {
        let (end, ended) = channel();
        let work = Box::new(move |_: &_, _: &_| {
            _ = ended.recv();
            Vec::new()
        });
        (end, Task { urgency: Urgency { epoch: Some(Epoch(epoch)), nanos: Reverse(nanos) }, need: Need::Nothing, work })
    };
    let (ends, tasks): (_, Vec<_>) = (0..count).map(task).unzip();
    crew.add(tasks);
    ends
}

fn running(crew: &Crew) -> usize {
    crew.pool.floor().shift(crew.shift).running
}

#[test]
fn engines_share_the_threads_and_none_starves() {
    let pool = Pool::new(4, usize::MAX);
    let crews = [(); 3].map(|()| Crew::new(&pool, 1, false));
    let _ends = [add(&crews[0], 9, 1, LONG), add(&crews[1], 9, 2, LONG), add(&crews[2], 9, 2, LONG)];
    assert_eq!(crews.each_ref().map(running), [4, 1, 1]);
}

#[test]
fn the_oldest_epoch_of_any_engine_gets_the_threads_that_become_free() {
    let pool = Pool::new(4, 0);
    let crews = [(); 3].map(|()| Crew::new(&pool, 1, false));
    let first = add(&crews[0], 4, 3, LONG);
    let _ends = [add(&crews[1], 9, 2, LONG), add(&crews[2], 9, 1, LONG)];
    drop(first);
    crews[0].finish();
    assert_eq!(crews.each_ref().map(running), [0, 1, 3]);
}

#[test]
fn a_brief_stage_starts_at_once_beside_long_tasks_of_an_older_epoch() {
    for threads in [1, 6] {
        let crew = Crew::new(&Pool::new(threads, usize::MAX), 1, false);
        let _long = add(&crew, 20, 1, LONG);
        let _brief = add(&crew, 1, 2, 1000);
        assert_eq!(running(&crew), threads + 1);
    }
}

#[test]
fn a_fork_that_spins_takes_no_thread_from_a_team_and_keeps_one_itself() {
    let pool = Pool::new(3, 0);
    let [fork, team, late_fork] = [true, false, true].map(|is_fork| Crew::new(&pool, 1, is_fork));
    let _ends = [add(&fork, 9, 1, LONG), add(&team, 9, 50, LONG), add(&late_fork, 9, 1, LONG)];
    assert_eq!([&fork, &team, &late_fork].map(running), [3, 3, 1]);
}

#[test]
fn a_paused_engine_holds_up_no_other() {
    let pool = Pool::new(2, 0);
    let [paused, other] = [(); 2].map(|()| Crew::new(&pool, 1, false));
    let pause = paused.pause();
    let ends = [add(&paused, 2, 1, LONG), add(&other, 2, 2, LONG)];
    assert_eq!([&paused, &other].map(running), [0, 2]);
    drop((ends, pause));
    paused.finish();
}

#[test]
fn a_task_does_not_wait_for_a_thread_that_never_wakes_up() {
    let (pool, (done, is_done)) = (Pool::new(2, 0), channel());
    let crew = Crew::new(&pool, 1, false);
    let first = add(&crew, 1, 1, LONG);
    let work = Box::new(move |_: &_, _: &_| done.send(()).map(|()| Vec::new()).unwrap());
    let urgency = Urgency { epoch: Some(Epoch(1)), nanos: Reverse(LONG) };
    let mut floor = pool.floor();
    floor.add(crew.shift, vec![Task { urgency, need: Need::Nothing, work }]);
    // Its thread is not told of it.
    let due = floor.next(None).unwrap();
    floor.unstarted.push(due);
    drop((floor, first));
    is_done.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    crew.finish();
    let _both = add(&crew, 2, 2, LONG);
    assert_eq!(running(&crew), 2);
}
