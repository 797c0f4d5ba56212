use std::time::Duration;

use freshet_dataflow::local::{Local, Unread};
use freshet_plan::Type;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{OnError, Question, Reply, Source};
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::Changes;
use freshet_rows::lookup::{Lookup, Sieve};

use crate::Sql;

fn with_copy() -> Local {
    let mut local = Local::new(2, 0);
    local.define("CREATE TABLE t (k INT PRIMARY KEY, v BIGINT); CREATE MATERIALIZED VIEW copy AS SELECT * FROM t");
    local.settle();
    local
}

#[test]
fn changes_are_kept_for_a_minute_through_moves_and_then_refused() {
    let mut local = with_copy();
    let epochs: Vec<Epoch> = (0..100)
        .map(|second| {
            local.insert("t", &[[second % 7, second]]);
            local.pass_time(Duration::from_secs(1));
            local.seal()
        })
        .collect();
    local.checkpoint();
    let (view, last) = (local.view("copy"), epochs[99]);
    let recent = local.changes(view, epochs[39], last).unwrap();
    assert_eq!(recent.len(), 60);
    assert_eq!(local.changes(view, epochs[0], last), Err(Unread::TooOld));

    for members in [4, 1, 3, 2, 5] {
        local.rebalance(members);
        local.checkpoint();
        local.crash(members);
        assert_eq!(local.changes(view, epochs[39], last).as_ref(), Ok(&recent));
        // A new owner may know more than the last one did, but must never pass off a part as the whole.
        assert!(local.changes(view, epochs[0], last).ok().is_none_or(|changes| changes.len() == 99));
    }
}

#[test]
fn a_jump_of_the_clock_forgets_no_recent_error() {
    let mut local = with_copy();
    local.define("CREATE MATERIALIZED VIEW ratio AS SELECT 1 / v FROM t");
    let held = local.settle();
    for (v, seconds) in [(0, 1), (1, 1), (0, 3600), (1, 1)] {
        local.insert("t", &[[1, v]]);
        local.pass_time(Duration::from_secs(seconds));
        local.seal();
    }
    let (view, last) = (local.view("ratio"), local.seal());
    assert!(local.changes(view, held, last).is_ok());
}

#[test]
fn contents_come_in_pages_and_at_older_epochs() {
    let mut local = with_copy();
    let rows = |v| (0..200_000).map(|k| [k, v]).collect::<Vec<_>>();
    local.insert("t", &rows(i64::MAX));
    let epoch = local.seal();
    let sources = [Source::View(local.view("copy")), Source::Table(local.table("t"))];
    let before = local.contents(sources[0], epoch).unwrap();
    assert_eq!(before.iter().count(), 200_000);

    local.insert("t", &rows(0));
    local.seal();
    assert!(sources.iter().all(|source| local.contents(*source, epoch).as_ref() == Ok(&before)));
    local.checkpoint();
    assert_eq!(local.contents(sources[0], epoch), Err(Unread::TooOld));
}

#[test]
fn a_page_of_an_older_epoch_is_small_although_its_rows_have_been_deleted_since() {
    let mut local = with_copy();
    local.insert("t", &(0..200_000).map(|k| [k, i64::MAX]).collect::<Vec<_>>());
    let epoch = local.seal();
    local.send("t", Operation::Delete, &(0..200_000).map(|k| [k, 0]).collect::<Vec<_>>());
    local.seal();
    for source in [Source::View(local.view("copy")), Source::Table(local.table("t"))] {
        assert_eq!(local.contents(source, epoch).unwrap().iter().count(), 200_000);
        for engine in local.engines() {
            let reply = engine.answer(&Question::Contents {
                sieve: None,
                source,
                epoch,
                from: Vnode(0),
                on_error: OnError::Refuse,
                bytes_max: u64::MAX,
            });
            assert!(matches!(reply, Reply::Contents { rows, next: Some(_), .. } if rows.len() < 600 << 10));
        }
    }
}

#[test]
fn a_sieve_reads_further_than_a_page_only_in_memory() {
    let sieve = Sieve { types: vec![Type::Int4, Type::Int8], lookup: Lookup::default(), columns: Vec::new() };
    for (mut local, is_on_disk) in [(Local::new(1, 0), false), (Local::spilling(1, 0), true)] {
        local.define("CREATE TABLE t (k INT PRIMARY KEY, v BIGINT)");
        local.insert("t", &(0..60_000).map(|k| [k, i64::MAX]).collect::<Vec<_>>());
        let (epoch, source) = (local.seal(), Source::Table(local.table("t")));
        local.checkpoint();
        for engine in local.engines() {
            let [plain_end, sieved_end] = [None, Some(sieve.encode().into())].map(|sieve| {
                let (from, on_error, bytes_max) = (Vnode(0), OnError::Refuse, u64::MAX);
                match engine.answer(&Question::Contents { sieve, source, epoch, from, on_error, bytes_max }) {
                    Reply::Contents { next, .. } => next,
                    other => panic!("{other:?}"),
                }
            });
            assert!(plain_end.is_some());
            assert_eq!(sieved_end, plain_end.filter(|_| is_on_disk));
        }
    }
}

#[test]
fn the_view_with_the_most_changes_is_left_out_and_comes_whole_in_pages() {
    let mut local = with_copy();
    local.define("CREATE MATERIALIZED VIEW few AS SELECT * FROM t WHERE k < 50");
    let after = local.settle();
    let mut upto = after;
    for v in 0..3 {
        local.insert("t", &(0..2000).map(|k| [k, v]).collect::<Vec<_>>());
        upto = local.seal();
    }
    let (view, few) = (local.view("copy"), local.view("few"));
    for engine in local.engines() {
        let views = || [view, few].into_iter().collect();
        let whole = engine.answer(&Question::Changes { views: views(), after, upto, bytes_max: u64::MAX });
        let Reply::Changes { changes: mut whole, .. } = whole else { panic!("{whole:?}") };
        let bounded = engine.answer(&Question::Changes { views: views(), after, upto, bytes_max: 10_000 });
        let Reply::Changes { changes, left_out, .. } = bounded else { panic!("{bounded:?}") };
        assert_eq!(changes, whole.extract_if(.., |change| change.view == few).collect::<Vec<_>>());
        assert_eq!(left_out.len(), whole.len());
        assert!(left_out.iter().zip(&whole).all(|(size, change)| size.bytes >= change.rows.len() as u64));

        let (mut paged, mut page) = (Vec::new(), Some(0));
        while let Some(from) = page {
            let reply = engine.answer(&Question::ChangesPage { view, after, upto, from, bytes_max: 999 });
            let Reply::ChangesPage { changes, next } = reply else { panic!("{reply:?}") };
            assert!(changes.iter().map(|change| change.rows.len()).sum::<usize>() <= 999 + 20);
            paged.extend(changes);
            page = next;
        }
        let rows = |changes: &[freshet_protocol::results::Change]| -> Vec<(Epoch, Vec<u8>, i64)> {
            let each = changes.iter().flat_map(|it| Changes::read(&it.rows).map(|(row, n)| (it.epoch, row.into(), n)));
            each.collect()
        };
        assert_eq!(rows(&paged), rows(&whole));
    }
}

#[test]
fn a_write_that_changes_nothing_is_no_change() {
    let mut local = with_copy();
    local.insert("t", &[[1, 1]]);
    let after = local.seal();
    local.insert("t", &[[1, 2], [1, 1]]);
    let upto = local.seal();
    assert_eq!(local.changes(local.view("copy"), after, upto), Ok([].into()));
}

#[test]
fn what_is_dropped_is_freed_and_never_looks_unchanged() {
    let mut local = with_copy();
    local.insert("t", &(0..10_000).map(|k| [k, k]).collect::<Vec<_>>());
    let (view, after) = (local.view("copy"), local.seal());
    local.checkpoint();
    local.define("DROP TABLE t CASCADE");
    let upto = local.seal();
    assert!(matches!(local.changes(view, after, upto), Err(Unread::Failed(failure)) if failure.code == "view_dropped"));

    local.rebalance(3);
    for _ in 0..3 {
        for _ in 0..100 {
            local.seal();
            local.pass_time(Duration::from_secs(1));
        }
        local.checkpoint();
    }
    assert!(local.engines().all(|engine| Vnode::all().all(|vnode| engine.size(vnode) == 0)));
}

#[test]
fn the_meter_names_the_view_that_holds_the_most() {
    let mut local = with_copy();
    local.define(
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t;
         CREATE MATERIALIZED VIEW pairs AS SELECT a.k, b.k AS other FROM t a JOIN t b USING (v)",
    );
    local.insert("t", &(0..10_000).map(|k| [k, k / 4]).collect::<Vec<_>>());
    local.settle();
    let pairs = local.view("pairs");
    for engine in local.engines() {
        let (busy, idle) = (engine.meter(), engine.meter());
        assert_eq!(busy.hogs, [pairs]);
        assert_eq!((idle.bytes, idle.hogs, idle.costliest), (busy.bytes, busy.hogs, Vec::new()));
    }
}
