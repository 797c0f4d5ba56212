use freshet_protocol::gateway::{BuildChanges, Lock, LockId, Read, WrittenKeys};
use freshet_protocol::work::{Operation, Slice};
use freshet_protocol::{CatalogVersion, Extent, Kind, TeamId, Term};

use super::*;
use crate::log::{Entry, LEAPS_MAX, Record};

/// A leader whose entries are durable, and whose epochs are computed, at once.
struct Bench {
    now: Instant,
    sealer: Sealer,
    ledger: Ledger,
}

impl Bench {
    fn new() -> Bench {
        let now = Instant::now();
        Bench { now, sealer: Sealer::new(&Config::new("c".into(), "c".into()), now), ledger: Ledger::default() }
    }

    /// A second later, when the leader's clock reads `time`.
    fn seal(&mut self, time: Timestamp) -> Timestamp {
        self.now += Duration::from_secs(1);
        let admission = Admission::new(self.now, self.ledger.sealed().epoch, 0);
        let seal = self.sealer.seal(self.now, (time, Duration::ZERO), &self.ledger, &admission).expect("one is due");
        self.apply(seal);
        self.ledger.sealed().time
    }

    fn apply(&mut self, seal: Seal) {
        self.ledger.apply(&Entry {
            term: Term(1),
            leader: "c".into(),
            nonce: 0,
            follows: None,
            records: vec![Record::Seal(seal)],
        });
    }

    fn alter(&mut self, build: BuildChange) -> Verdict {
        self.define(Vec::new(), build)
    }

    fn define(&mut self, tables: Vec<TableRules>, build: BuildChange) -> Verdict {
        self.define_with(tables, build, None)
    }

    fn define_with(&mut self, tables: Vec<TableRules>, build: BuildChange, batch: Option<Batch>) -> Verdict {
        let extent = Extent { object: ObjectKey { kind: Kind::Catalog, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let base = self.ledger.sealed().catalog.version;
        let builds = BuildChanges { by_team: [(TeamId::default(), build)].into(), end_together: false };
        self.sealer.alter(
            (Peer::Accepted(0), 0),
            CatalogChange { new_expiries: Vec::new(), base, extent, tables, teams: Vec::new(), builds, batch },
        );
        self.seal(Timestamp(0));
        self.sealer.verdicts.pop().expect("it was judged").1
    }
}

/// Its table has a retention and a watermark.
fn bench_with_retention(retention: Duration) -> Bench {
    let mut bench = Bench::new();
    let (altered, resumed) = Default::default();
    let rules = TableRules {
        id: TABLE,
        retention: Some(retention),
        altered,
        watermark_delay: Some(Duration::ZERO),
        watermark_idle: None,
        resumed,
        holds_errors: false,
        has_expiry: false,
        history: None,
    };
    bench.define(vec![rules], BuildChange::Keep);
    bench
}

fn next_seal(bench: &mut Bench, time: Timestamp, leap: Duration) -> Seal {
    bench.now += Duration::from_secs(1);
    let admission = Admission::new(bench.now, bench.ledger.sealed().epoch, 0);
    bench.sealer.seal(bench.now, (time, leap), &bench.ledger, &admission).expect("one is due")
}

#[test]
fn many_restarts_do_not_make_a_long_leap_count() {
    let mut bench = bench_with_retention(Duration::from_hours(1));
    let sealed = bench.seal(Timestamp(0) + Duration::from_hours(2));
    for leap in [Duration::from_hours(720)].into_iter().chain([Duration::from_secs(10); 2 * LEAPS_MAX]) {
        let time = bench.ledger.sealed().time + leap;
        let seal = next_seal(&mut bench, time, leap);
        bench.apply(seal);
        assert!(bench.ledger.retains(TABLE, sealed) && bench.ledger.leaps.len() <= LEAPS_MAX + 1);
    }
}

#[test]
fn the_watermark_trails_senders_that_have_all_been_ahead_for_a_day() {
    let mut bench = bench_with_retention(Duration::from_hours(1));
    let at = |hour| Timestamp(0) + Duration::from_hours(hour);
    let epochs =
        [(100, None, None), (123, None, None), (124, Some(1), Some(1)), (125, None, Some(1)), (149, None, Some(125))];
    for (hour, newest, watermark) in epochs {
        let seal = next_seal(&mut bench, at(hour), Duration::ZERO);
        bench.apply(Seal { ahead: vec![TABLE], newest: Vec::from_iter(newest.map(|it| (TABLE, at(it)))), ..seal });
        assert_eq!(bench.ledger.tables[&TABLE].watermark, watermark.map(at), "in hour {hour}");
    }
}

/// After the downtime, producers have the idle time to send what they have held.
#[test]
fn downtime_holds_an_idle_watermark_back() {
    let (mut bench, seconds) = (bench_with_retention(Duration::from_hours(1)), Duration::from_secs);
    let rules = bench.ledger.tables[&TABLE].rules;
    let rules = TableRules { watermark_delay: Some(seconds(600)), watermark_idle: Some(seconds(10)), ..rules };
    bench.define(vec![rules], BuildChange::Keep);
    for (time, leap, watermark) in [(1000, 0, 400), (1500, 500, 400), (1509, 0, 409), (1511, 0, 911)] {
        let seal = next_seal(&mut bench, Timestamp(0) + seconds(time), seconds(leap));
        bench.apply(seal);
        assert_eq!(bench.ledger.tables[&TABLE].watermark, Some(Timestamp(0) + seconds(watermark)), "at {time}");
    }
}

#[test]
fn a_leap_expires_nothing_and_is_forgotten_once_no_retention_reaches_it() {
    let (mut bench, seconds) = (bench_with_retention(Duration::from_secs(10)), Duration::from_secs);
    let sealed = bench.seal(Timestamp(0) + seconds(100));
    let leap = seconds(86_400);
    bench.now += seconds(1);
    let admission = Admission::new(bench.now, bench.ledger.sealed().epoch, 0);
    let seal = bench.sealer.seal(bench.now, (sealed + leap + seconds(1), leap), &bench.ledger, &admission);
    bench.apply(seal.expect("one is due"));
    for age in 2..15 {
        bench.seal(sealed + leap + seconds(age));
        assert_eq!(bench.ledger.retains(TABLE, sealed), age < 10, "after {age} s");
    }
    assert!(bench.ledger.leaps.is_empty());
}

#[test]
fn a_build_that_has_ended_can_not_be_cancelled() {
    let mut bench = Bench::new();
    assert_eq!(
        bench.alter(BuildChange::Start {
            replay: Vec::new(),
            scan: Vec::new(),
            whole: Vec::new(),
            resumed: Default::default()
        }),
        Verdict::Applied(Epoch(1))
    );
    assert!(bench.ledger.builds.is_empty(), "with nothing to feed, its first step is its last");
    assert_eq!(bench.alter(BuildChange::Cancel), Verdict::Conflict);
    assert_eq!(bench.ledger.sealed().catalog.version, CatalogVersion(1));
    assert_eq!(bench.alter(BuildChange::Keep), Verdict::Applied(Epoch(3)));
}

#[test]
fn drop_at_end_of_backfill_empties_older_join_no_more() {
    let mut bench = Bench::new();
    bench.alter(BuildChange::Start {
        replay: Vec::new(),
        scan: Vec::new(),
        whole: Vec::new(),
        resumed: Default::default(),
    });
    assert_eq!(bench.alter(BuildChange::Reduce), Verdict::Conflict, "the build has ended, and freed the older plans");
}

#[test]
fn a_build_that_needs_every_row_is_refused_once_one_has_expired() {
    for (age, is_refused) in [(9, false), (11, true)] {
        let (mut bench, (altered, resumed)) = (Bench::new(), Default::default());
        let retention = Some(Duration::from_secs(10));
        let rules = TableRules {
            id: TABLE,
            retention,
            altered,
            watermark_delay: None,
            watermark_idle: None,
            resumed,
            holds_errors: false,
            has_expiry: false,
            history: None,
        };
        bench.define(vec![rules], BuildChange::Keep);
        bench.write(1, key(1), None);
        let sealed = bench.seal(Timestamp(0));
        bench.seal(sealed + Duration::from_secs(age));
        let (replay, whole) = (vec![TABLE], vec![TABLE]);
        let start = BuildChange::Start { replay, scan: Vec::new(), whole, resumed: Default::default() };
        assert_eq!(bench.define(vec![rules], start) == Verdict::Conflict, is_refused);
    }
}

const TABLE: TableId = TableId(1);
const GATEWAY: Peer = Peer::Accepted(0);

impl Bench {
    /// With one table, at epoch 1.
    fn with_table() -> Bench {
        let mut bench = Bench::new();
        let (altered, resumed) = Default::default();
        let rules = TableRules {
            id: TABLE,
            retention: None,
            altered,
            watermark_delay: None,
            watermark_idle: None,
            resumed,
            holds_errors: false,
            has_expiry: false,
            history: None,
        };
        assert_eq!(bench.define(vec![rules], BuildChange::Keep), Verdict::Applied(Epoch(1)));
        bench
    }

    /// Offers a batch of one row. `read` is the epoch that its statement has read, and its lock.
    fn write(&mut self, ticket: Ticket, keys: Keys, read: Option<(u64, Option<LockId>)>) {
        self.sealer.offer(self.now, (GATEWAY, ticket), Bench::batch(keys, read));
    }

    fn batch(keys: Keys, read: Option<(u64, Option<LockId>)>) -> Batch {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let (slices, operation) = (vec![Slice::new(extent, 1, 0)], Operation::Insert);
        let writes = vec![Write {
            table: TABLE,
            altered: Default::default(),
            operation,
            slices,
            event_times: Default::default(),
        }];
        let read = read.map(|(epoch, lock)| Read { epoch: Epoch(epoch), expires: None, lock });
        Batch { writes, keys: vec![WrittenKeys { table: TABLE, keys, is_checked: true }], read, ..Batch::default() }
    }

    fn lock(&mut self, id: LockId, keys: Keys) {
        self.sealer.locks.ask(self.now, (GATEWAY, id), Lock { id, table: TABLE, keys });
    }

    /// Seals an epoch, and gives the tickets that were applied and those that met a conflict.
    fn judge(&mut self) -> (Vec<Ticket>, Vec<Ticket>) {
        let mut verdicts = self.sealer.grant_locks(self.now + Duration::from_secs(1), &self.ledger);
        self.seal(Timestamp(0));
        verdicts.append(&mut self.sealer.verdicts);
        let (conflicts, applied): (Vec<_>, Vec<_>) = verdicts.iter().partition(|(_, it)| *it == Verdict::Conflict);
        assert!(applied.iter().all(|(_, verdict)| matches!(verdict, Verdict::Applied(_))), "{verdicts:?}");
        let tickets = |verdicts: Vec<&(Asker, Verdict)>| verdicts.iter().map(|((_, ticket), _)| *ticket).collect();
        (tickets(applied), tickets(conflicts))
    }
}

fn key(hash: u32) -> Keys {
    Keys::Hashes(vec![hash])
}

#[test]
fn the_offered_load_counts_the_rows_that_are_held_back() {
    let mut bench = Bench::with_table();
    for ticket in 0..2000 {
        bench.now += Duration::from_millis(10);
        bench.write(ticket, Keys::Any, None);
    }
    let Demand { rows, waiting_rows, waited } = bench.sealer.demands(bench.now)[&TABLE];
    assert_eq!((rows, waiting_rows, waited.as_millis()), (2000, 2000, 19_990));
    bench.seal(Timestamp(0));
    let later = bench.sealer.demands(bench.now + Duration::from_secs(30))[&TABLE];
    assert_eq!((later.rows, later.waiting_rows), (2000, 0));
}

#[test]
fn concurrent_writes_lost_no_more_since_only_the_first_writer_of_a_key_applies() {
    let mut bench = Bench::with_table();
    for (ticket, hash) in [(1, 7), (2, 7), (3, 8)] {
        bench.write(ticket, key(hash), Some((1, None)));
    }
    assert_eq!(bench.judge(), (vec![1, 3], vec![2]));
    bench.write(4, Keys::Any, Some((1, None)));
    bench.write(5, key(7), Some((2, None)));
    bench.write(6, Keys::Any, None);
    bench.write(7, key(9), Some((2, None)));
    assert_eq!(bench.judge(), (vec![5, 6], vec![4, 7]));
}

#[test]
fn a_new_leader_refuses_a_statement_that_read_before_the_last_epoch_of_the_old_one() {
    let mut bench = Bench::with_table();
    bench.write(1, key(7), None);
    bench.judge();
    bench.sealer = Bench::new().sealer;
    bench.write(2, key(7), Some((1, None)));
    bench.write(3, key(7), Some((2, None)));
    assert_eq!(bench.judge(), (vec![3], vec![2]));
}

#[test]
fn dead_leader_halves_script_no_more_since_the_next_leader_knows_who_wrote_a_table() {
    let mut bench = Bench::with_table();
    for writer in [None, Some(7), Some(7)] {
        bench.write(1, key(1), None);
        bench.sealer.offers[0].batch.writer = writer;
        bench.judge();
        bench.sealer = Bench::new().sealer;
    }
    bench.judge();
    let mut of_others = |writer| bench.sealer.last_write_of_others(&[(TABLE, Keys::Any)], writer, &bench.ledger);
    assert_eq!((of_others(7), of_others(8)), (Epoch(2), Epoch(4)));
}

#[test]
fn a_change_of_the_catalog_and_its_batch_apply_together_or_not_at_all() {
    let mut bench = Bench::with_table();
    bench.lock(10, Keys::Any);
    bench.judge();
    bench.sealer = Bench::new().sealer;
    bench.write(1, key(7), None);
    assert_eq!(bench.judge(), (vec![1], vec![]));
    let tables = vec![bench.ledger.tables[&TABLE].rules];
    let mut define =
        |read| bench.define_with(tables.clone(), BuildChange::Keep, Some(Bench::batch(key(7), Some((read, None)))));
    assert_eq!((define(2), define(3)), (Verdict::Conflict, Verdict::Applied(Epoch(5))));
    bench.write(2, key(7), Some((4, None)));
    assert_eq!(bench.judge(), (vec![], vec![2]), "the change has written the key");
}

#[test]
fn rows_that_come_with_ddl_wait_for_room_and_ddl_alone_passes_them() {
    let mut bench = Bench::with_table();
    let extent = Extent { object: ObjectKey { kind: Kind::Catalog, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
    let (base, tables) = (bench.ledger.sealed().catalog.version, vec![bench.ledger.tables[&TABLE].rules]);
    for (ticket, batch) in [(1, Some(Bench::batch(Keys::Any, None))), (2, None)] {
        let (tables, teams, builds) = (tables.clone(), Vec::new(), BuildChanges::default());
        bench.sealer.alter(
            (GATEWAY, ticket),
            CatalogChange { new_expiries: Vec::new(), base, extent, tables, teams, builds, batch },
        );
    }
    for (wait, ticket, verdict) in
        [(Duration::ZERO, 2, Verdict::Applied(Epoch(2))), (OFFER_WAIT_MAX * 2, 1, Verdict::Overloaded)]
    {
        bench.now += wait;
        let mut admission = Admission::new(bench.now, bench.ledger.sealed().epoch, 0);
        admission.short_of_memory = Some("w".into());
        let seal = bench.sealer.seal(bench.now, (Timestamp(0), Duration::ZERO), &bench.ledger, &admission).unwrap();
        assert!(seal.work.inputs.is_empty());
        assert_eq!(std::mem::take(&mut bench.sealer.verdicts), [((GATEWAY, ticket), verdict)]);
        bench.apply(seal);
    }
}

#[test]
fn a_lock_holds_back_only_its_keys_and_the_batches_that_waited_go_before_the_next_lock() {
    let mut bench = Bench::with_table();
    bench.lock(10, key(7));
    bench.lock(11, key(7));
    assert_eq!(bench.judge(), (vec![10], vec![]));
    bench.write(1, Keys::Any, None);
    bench.write(2, key(8), None);
    bench.write(3, key(7), Some((2, None)));
    assert_eq!(bench.judge(), (vec![2], vec![3]));
    bench.sealer.locks.hear_from(bench.now, &GATEWAY);
    bench.write(4, key(7), Some((1, Some(10))));
    assert_eq!(bench.judge(), (vec![4, 1], vec![]));
    assert_eq!(bench.judge(), (vec![11], vec![]));

    bench.write(5, key(7), None);
    assert_eq!(bench.judge(), (vec![5], vec![]), "a gateway that falls silent loses its lock");
}

#[test]
fn slow_update_holds_up_producers() {
    let mut bench = Bench::with_table();
    bench.lock(10, key(7));
    bench.lock(11, key(7));
    assert_eq!(bench.judge(), (vec![10], vec![]));
    bench.write(1, key(7), None);
    assert_eq!(bench.judge(), (vec![], vec![]));
    bench.sealer.locks.hear_from(bench.now, &GATEWAY);
    bench.sealer.locks.release(10);
    assert_eq!(bench.judge(), (vec![1], vec![]), "a batch waits for one lock, and not for a queue of them");
    assert_eq!(bench.judge(), (vec![11], vec![]));
}

#[test]
fn batches_are_compared_within_their_epoch_and_under_a_new_leader() {
    use freshet_protocol::replay::Proof;
    let mut bench = Bench::new();
    let send = |bench: &mut Bench, batches: &[(u64, u64, Option<u64>)]| {
        for &(seq, digest, after) in batches {
            let sequence = Some(Sequence { producer: "p".into(), first: seq, last: seq });
            let batch = Batch { sequence, proof: Some(Proof { digest, after }), ..Batch::default() };
            bench.sealer.offer(bench.now, (GATEWAY, 0), batch);
        }
        bench.seal(Timestamp(0));
        Vec::from_iter(bench.sealer.verdicts.drain(..).map(|(_, verdict)| match verdict {
            Verdict::Compared(_, found) => found.likeness,
            other => panic!("{other:?}"),
        }))
    };
    let found = send(&mut bench, &[(1, 10, None), (2, 20, None), (1, 10, None), (2, 21, None), (3, 30, Some(7))]);
    assert_eq!(found, [Likeness::New, Likeness::New, Likeness::Same, Likeness::Other, Likeness::Other]);
    bench.sealer = Bench::new().sealer;
    let found = send(&mut bench, &[(1, 11, None), (2, 20, None), (3, 30, None)]);
    assert_eq!(found, [Likeness::Other, Likeness::Same, Likeness::New]);
}

#[test]
fn producer_names_fill_coordinator() {
    let mut bench = Bench::new();
    let name = |token: &str, number: u32| format!("token:{token}/{number}{}", "x".repeat(1 << 20));
    let send = |bench: &mut Bench, producer: String, seq| {
        let sequence = Some(Sequence { producer: producer.into(), first: seq, last: seq });
        bench.sealer.offer(bench.now, (GATEWAY, 0), Batch { sequence, ..Batch::default() });
        bench.seal(Timestamp(0));
        bench.sealer.verdicts.pop().expect("it was judged").1
    };
    let refused = (0..100).find(|number| send(&mut bench, name("weak", *number), 1) == Verdict::TooManyProducers);
    assert_eq!(refused, Some(32));
    bench.sealer = Bench::new().sealer;
    assert_eq!(send(&mut bench, name("weak", 32), 1), Verdict::TooManyProducers, "also under a new leader");
    assert!(matches!(send(&mut bench, name("weak", 0), 1), Verdict::Duplicate(_)));
    assert!(matches!(send(&mut bench, name("weak", 0), 2), Verdict::Applied(_)));
    assert!(matches!(send(&mut bench, name("weaker", 0), 1), Verdict::Applied(_)));
}

#[test]
fn healthy_while_epochs_stand() {
    for default_keeps_up in [true, false] {
        let mut bench = Bench::new();
        let stuck = Admission::new(bench.now, Epoch(0), 0);
        for _ in 0..100 {
            bench.now += Duration::from_secs(1);
            if default_keeps_up {
                bench.sealer.default_computed = bench.ledger.sealed().epoch;
            }
            let seal = bench.sealer.seal(bench.now, (Timestamp(0), Duration::ZERO), &bench.ledger, &stuck);
            assert_eq!(bench.sealer.is_paused, seal.is_none());
            seal.into_iter().for_each(|seal| bench.apply(seal));
        }
        assert_eq!(bench.ledger.sealed().epoch, Epoch(if default_keeps_up { 100 } else { OPEN_EPOCHS_MAX }));
    }
}

#[test]
fn cheap_rows_let_in_costly_ones() {
    let (mut bench, cheap, costly) = (Bench::new(), TableId(1), TableId(2));
    let (altered, resumed) = Default::default();
    let rules = |id| TableRules {
        id,
        retention: None,
        altered,
        watermark_delay: None,
        watermark_idle: None,
        resumed,
        holds_errors: false,
        has_expiry: false,
        history: None,
    };
    bench.define(vec![rules(cheap), rules(costly)], BuildChange::Keep);
    let mut admission = Admission::new(bench.now, Epoch(1), 0);
    // Offers twenty batches of 5,000 rows, and gives the number that get in. Their epoch is computed if `is_quick`.
    let mut flood = |table, is_quick: bool| {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        bench.sealer.offers.clear();
        for ticket in 0..20 {
            let slices = vec![Slice::new(extent, 5000, 0)];
            let writes =
                vec![Write { table, altered, operation: Operation::Insert, slices, event_times: Default::default() }];
            bench.sealer.offer(bench.now, (GATEWAY, ticket), Batch { writes, ..Batch::default() });
        }
        bench.now += Duration::from_millis(100);
        let Some(seal) = bench.sealer.seal(bench.now, (Timestamp(0), Duration::ZERO), &bench.ledger, &admission) else {
            return 0;
        };
        let work = Arc::clone(&seal.work);
        admission.sealed(bench.now, &work);
        bench.apply(seal);
        if is_quick {
            admission.observe(bench.now, work.epoch, 1, Some(0.1));
            admission.saved(work.epoch, 0.0);
        }
        work.inputs.len()
    };
    assert_eq!((0..30).map(|_| flood(cheap, true)).max(), Some(20));
    assert_eq!((0..10).map(|_| flood(costly, false)).sum::<usize>(), 1);
    // A table whose rows turn out to be cheap soon has the whole window.
    assert_eq!((0..30).map(|_| flood(costly, true)).max(), Some(20));
}

#[test]
fn a_swamped_cluster_refuses_numbered_batches_before_their_producers_give_up() {
    for (backlog_rows, refused) in [(100_000, vec![1]), (10, vec![])] {
        let (mut bench, extent) = (
            Bench::new(),
            Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 },
        );
        let mut admission = Admission::new(bench.now, Epoch(0), 0);
        let slice = Slice::new(extent, backlog_rows, 0);
        let inputs = vec![Input {
            table: TABLE,
            operation: Operation::Insert,
            slice,
            position: 0,
            watermark: None,
            replayed: None,
        }];
        admission.sealed(bench.now, &Work { epoch: Epoch(1), inputs, ..Work::default() });
        admission.observe(bench.now, Epoch(0), 2, Some(1.0));
        let sequence = Some(Sequence { producer: "p".into(), first: 1, last: 1 });
        bench.sealer.offer(bench.now + Duration::from_secs(1), (GATEWAY, 0), Batch::default());
        bench.sealer.offer(bench.now + Duration::from_secs(1), (GATEWAY, 1), Batch { sequence, ..Batch::default() });
        bench.sealer.seal(
            bench.now + Duration::from_secs(4),
            (Timestamp(0), Duration::ZERO),
            &bench.ledger,
            &admission,
        );
        assert_eq!(Vec::from_iter(bench.sealer.verdicts.iter().map(|((_, ticket), _)| *ticket)), refused);
    }
}

#[test]
fn floods_do_not_shut_out_a_batch_that_spans_their_tables() {
    let (mut bench, tables) = (Bench::new(), [1, 2, 3, 4, 5, 6].map(TableId));
    let (altered, resumed) = Default::default();
    let rules = |id| TableRules {
        id,
        retention: None,
        altered,
        watermark_delay: None,
        watermark_idle: None,
        resumed,
        holds_errors: false,
        has_expiry: false,
        history: None,
    };
    bench.define(tables.map(rules).into(), BuildChange::Keep);
    let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
    let batch = |tables: &[TableId], rows| {
        let slices = vec![Slice::new(extent, rows, 0)];
        let write = |&table| Write {
            table,
            altered,
            operation: Operation::Insert,
            slices: slices.clone(),
            event_times: Default::default(),
        };
        Batch { writes: tables.iter().map(write).collect(), ..Batch::default() }
    };
    // The workers compute 20,000 rows a second. One batch fills its table's share, and some table always has one waiting.
    let (mut admission, mut credit) = (Admission::new(bench.now, Epoch(1), 0), 0);
    for tick in 0..300 {
        bench.now += Duration::from_millis(100);
        for table in tables {
            if !bench.sealer.offers.iter().any(|offer| offer.asker.1 == 0 && offer.batch.writes[0].table == table) {
                bench.sealer.offer(bench.now, (GATEWAY, 0), batch(&[table], 10_000));
            }
        }
        if tick == 100 {
            bench.sealer.offer(bench.now, (Peer::Accepted(1), 1), batch(&tables, 1));
        }
        if let Some(seal) = bench.sealer.seal(bench.now, (Timestamp(0), Duration::ZERO), &bench.ledger, &admission) {
            admission.sealed(bench.now, &seal.work);
            bench.apply(seal);
        }
        credit = admission.backlog_rows().min(credit + 2000);
        let epochs = (admission.computed().0..=bench.ledger.sealed().epoch.0).map(Epoch);
        let computed = epochs.take_while(|epoch| admission.rows_upto(*epoch) <= credit).last().unwrap();
        credit -= admission.rows_upto(computed);
        admission.observe(bench.now, computed, 1, Some(1.0));
        admission.saved(computed, 0.0);
    }
    let verdict = bench.sealer.verdicts.iter().find(|((_, ticket), _)| *ticket == 1);
    assert!(matches!(verdict, Some((_, Verdict::Applied(_)))), "{verdict:?}");
}

#[test]
fn a_write_in_the_same_epoch_as_a_session_s_own_does_not_pass_for_its_own() {
    let mut bench = Bench::with_table();
    let mut last_of_others = |writers: &[Option<WriterId>]| {
        for writer in writers {
            bench.write(0, key(1), None);
            bench.sealer.offers.back_mut().expect("it was offered").batch.writer = *writer;
        }
        bench.judge();
        [Keys::Any, key(1), key(2)].map(|keys| bench.sealer.last_write_of_others(&[(TABLE, keys)], 7, &bench.ledger).0)
    };
    assert_eq!(last_of_others(&[Some(7), Some(7)]), [0, 0, 0]);
    assert_eq!(last_of_others(&[None, Some(7)]), [3, 3, 0]);
    assert_eq!(last_of_others(&[Some(7)]), [3, 3, 0]);
    assert_eq!(last_of_others(&[Some(7), Some(8)]), [5, 5, 0]);
}

/// The epoch that brings a catalog is the first in which its views, or its forks, have a step.
#[test]
fn no_pool_ends_a_build_before_that_of_a_sink_even_in_the_catalogs_first_epoch() {
    for has_sink in [false, true] {
        let (mut bench, keeper) = (Bench::new(), freshet_protocol::team::Replica::first("keeper"));
        let records = vec![Record::Replica(keeper.clone(), crate::log::ReplicaRecord::Opened(Vec::new()))];
        bench.ledger.apply(&Entry { term: Term(1), leader: "c".into(), nonce: 0, follows: None, records });
        bench.seal(Timestamp(0));
        let views = || [freshet_protocol::ViewId(1)].into_iter().collect();
        let shower = freshet_protocol::gateway::TeamRules { views: views(), ..Default::default() };
        let mut teams = vec![shower.clone(), shower];
        teams[1].name = keeper.team.clone();
        teams[1].outlasting = if has_sink { views() } else { Default::default() };
        let (replay, scan, whole, resumed) = Default::default();
        let start = BuildChange::Start { replay, scan, whole, resumed };
        let by_team = teams.iter().map(|team| (team.name.clone(), start.clone())).collect();
        let change = CatalogChange {
            base: bench.ledger.sealed().catalog.version,
            extent: Extent { object: ObjectKey { kind: Kind::Catalog, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 },
            tables: Vec::new(),
            new_expiries: Vec::new(),
            builds: BuildChanges { by_team, end_together: false },
            teams,
            batch: None,
        };
        bench.sealer.builders.of(&keeper.team).short_of_memory = true;
        bench.sealer.alter((Peer::Accepted(0), 0), change);
        bench.seal(Timestamp(0));
        assert!(bench.ledger.builds.contains_key(&keeper.team));
        assert_eq!(bench.ledger.builds.contains_key(&TeamId::default()), has_sink);
    }
}
