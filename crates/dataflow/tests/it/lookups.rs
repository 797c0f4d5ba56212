//! Lookups that a second thread answers while the engine works.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use freshet_dataflow::local::Local;
use freshet_plan::{Type, Value};
use freshet_protocol::Epoch;
use freshet_protocol::engine::{ConcurrentReader, Engine};
use freshet_protocol::results::{Found, OnError, Question, Reply, Source};
use freshet_rows::lookup::{Collector, Condition, Lookup, NULL, RowLayout, SortColumn, Test};
use freshet_rows::{Changes, Codec};

use crate::Sql;

const KEYS: i64 = 3000;

fn start(members: usize) -> Local {
    let mut local = Local::new(members, 0);
    local.define(
        "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT);
         CREATE MATERIALIZED VIEW copy AS SELECT * FROM t;
         CREATE MATERIALIZED VIEW shares AS SELECT k, 100 / v AS v FROM t",
    );
    local.settle();
    local
}

/// Seals an epoch, and has the engines run it. They would otherwise wait until they are asked something.
fn finish_epoch(local: &mut Local) -> Epoch {
    let epoch = local.seal();
    local.engines().for_each(drop);
    epoch
}

/// Gives every key the number of the epoch in which it does so.
fn stamp_all(local: &mut Local) -> Epoch {
    let next = local.seal().next();
    local.insert("t", &(0..KEYS).map(|k| [k, next.0 as i64]).collect::<Vec<_>>());
    assert_eq!(finish_epoch(local), next);
    next
}

fn every_hundredth_key(source: Source, epoch: Epoch) -> Question {
    let keys = (0..KEYS).step_by(100).map(|k| Codec::keys(&[Type::Int8]).encode_values(&[Value::Int(k)])).collect();
    let lookup = Lookup { conditions: vec![Condition { column: 0, test: Test::OneOf(keys) }], ..Lookup::default() };
    Question::Lookups { source, epoch, lookups: vec![lookup.encode().into()], on_error: OnError::Refuse }
}

fn rows(reply: &Reply) -> Changes {
    let Reply::Lookups(found) = reply else { panic!("{reply:?}") };
    Changes::net(found.iter().flat_map(|(_, found)| {
        let Found::Rows(rows) = found else { panic!("{found:?}") };
        Changes::read(rows)
    }))
}

/// Has each engine answer the question, which shares its relation, and gives the engines' readers.
fn readers_after(local: &mut Local, question: &Question) -> Vec<Box<dyn ConcurrentReader>> {
    let mut readers = Vec::new();
    for engine in local.engines() {
        engine.answer(question);
        readers.extend(engine.concurrent_reader());
    }
    readers
}

#[test]
fn a_second_thread_sees_whole_epochs_while_later_ones_are_written_saved_and_forgotten() {
    let mut local = start(2);
    let (finished, is_over) = (&AtomicU64::new(stamp_all(&mut local).0), &AtomicBool::new(false));
    let answered = &AtomicU64::new(0);
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for source in [Source::Table(local.table("t")), Source::View(local.view("copy"))] {
            let mut readers = readers_after(&mut local, &every_hundredth_key(source, Epoch(finished.load(SeqCst))));
            threads.push(scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    let epoch = finished.load(SeqCst);
                    let question = every_hundredth_key(source, Epoch(epoch));
                    let replies: Option<Vec<_>> = readers.iter_mut().map(|reader| reader.answer(&question)).collect();
                    let Some(replies) = replies else { continue };
                    let (mut found, mut wanted) = (Changes::default(), Changes::default());
                    replies.iter().for_each(|reply| found.append(&rows(reply)));
                    for k in (0..KEYS).step_by(100) {
                        wanted
                            .push(&Codec::rows(&[Type::Int8; 2]).encode_values(&[k, epoch as i64].map(Value::Int)), 1);
                    }
                    let sorted = |rows: Changes| rows.iter().map(|(row, n)| (row.to_vec(), n)).collect::<BTreeSet<_>>();
                    assert_eq!(sorted(found), sorted(wanted), "{source:?} at epoch {epoch}");
                    answered.fetch_add(1, SeqCst);
                }
            }));
        }
        for round in 0..10_000 {
            if round >= 100 && answered.load(SeqCst) >= 1000 || threads.iter().any(|thread| thread.is_finished()) {
                break;
            }
            finished.store(stamp_all(&mut local).0, SeqCst);
            if round % 3 == 0 {
                local.checkpoint();
            }
        }
        is_over.store(true, SeqCst);
    });
    assert!(answered.load(SeqCst) >= 1000, "the second thread leaves nearly all to the engine");
}

#[test]
fn the_second_thread_leaves_to_the_engine_whatever_needs_a_refusal() {
    let mut local = start(1);
    let source = Source::View(local.view("shares"));
    let share = |local: &mut Local| {
        let question = every_hundredth_key(source, stamp_all(local));
        let mut reader = readers_after(local, &question).remove(0);
        assert_eq!(reader.answer(&question), Some(local.engines().next().unwrap().answer(&question)));
        (reader, question)
    };

    let (mut reader, _) = share(&mut local);
    local.insert("t", &[[1, 0]]);
    let in_error = every_hundredth_key(source, finish_epoch(&mut local));
    assert_eq!(readers_after(&mut local, &in_error)[0].answer(&in_error), None);
    share(&mut local);
    assert_eq!(reader.answer(&in_error), None, "an epoch stays in error after the view has healed");

    let (mut reader, forgotten) = share(&mut local);
    stamp_all(&mut local);
    local.checkpoint();
    assert_eq!(reader.answer(&forgotten), None);

    let (mut reader, before_move) = share(&mut local);
    local.rebalance(2);
    assert_eq!(reader.answer(&before_move), None);

    let (mut reader, _) = share(&mut local);
    local.define("DROP MATERIALIZED VIEW shares");
    assert_eq!(reader.answer(&every_hundredth_key(source, finish_epoch(&mut local))), None);
}

#[test]
fn the_last_whole_epoch_can_be_looked_up_on_workers_that_began_in_the_middle_of_the_next() {
    let mut local = start(2);
    let epoch = stamp_all(&mut local);
    let mut local = local.in_tiny_steps();
    let sources = [Source::Table(local.table("t")), Source::View(local.view("copy"))];
    let found = |local: &mut Local| {
        sources.map(|source| {
            let parts = Vec::from_iter(local.engines().map(|it| rows(&it.answer(&every_hundredth_key(source, epoch)))));
            Changes::net(parts.iter().flat_map(Changes::iter))
        })
    };
    let before = found(&mut local);
    assert!(before.iter().all(|rows| rows.iter().count() == KEYS as usize / 100));
    local.insert("t", &(0..KEYS).map(|k| [k, 99]).collect::<Vec<_>>());
    local.seal();
    assert!(local.checkpoint_after_steps(1));
    local.crash(3);
    assert!(found(&mut local) == before);
}

/// The index has several times what one lookup may read.
#[test]
fn the_first_rows_of_a_large_index_are_found_as_they_were_at_an_earlier_epoch() {
    const ROWS: i64 = 400_000;
    const BASE: i64 = 1 << 60;
    let mut local = Local::new(2, 0);
    local.define("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT); CREATE INDEX by_v ON t (v, k)");
    local.settle();
    // Half of the rows tie in `v`.
    local.insert("t", &(0..ROWS).map(|k| [BASE + k, BASE + k.min(ROWS / 2)]).collect::<Vec<_>>());
    let epoch = finish_epoch(&mut local);
    local.insert("t", &[[BASE + ROWS - 1, 0], [BASE + ROWS, BASE + ROWS], [BASE + 8, BASE + ROWS]]);
    finish_epoch(&mut local);

    let (source, codec) = (Source::View(local.view("by_v")), Codec::rows(&[Type::Int8; 2]));
    let mut first_keys = |conditions, descending| {
        let order =
            [1, 0].map(|column| SortColumn { descending, nulls_first: descending, ..SortColumn::ascending(column) });
        let lookup = Lookup { conditions, order: order.into(), limit: Some(3) };
        let question =
            Question::Lookups { source, epoch, lookups: vec![lookup.encode().into()], on_error: OnError::Refuse };
        let mut collector = Collector::new(lookup, RowLayout::new(&[Type::Int8; 2]));
        for engine in local.engines() {
            rows(&engine.answer(&question)).iter().for_each(|(row, count)| _ = collector.add(row, count));
        }
        Vec::from_iter(collector.finish().rows.iter().map(|(row, _)| codec.values(row).remove(0)))
    };
    let keys = |offsets: [i64; 3]| offsets.map(|k| Value::Int(BASE + k));
    assert_eq!(first_keys(Vec::new(), true), keys([ROWS - 1, ROWS - 2, ROWS - 3]));
    let from = Codec::keys(&[Type::Int8]).encode_values(&[Value::Int(BASE + 7)]);
    let range = Condition { column: 1, test: Test::Between { from, below: NULL.into() } };
    assert_eq!(first_keys(vec![range], false), keys([7, 8, 9]));
}
