//! Holds producers back for the forks that advance, so that a flood can't take one further and further behind.
//!
//! A fork's *ration* is the rows a second that its tables take together. Other tables are not concerned, and a fork that
//! stands still holds back only a flood that it was holding already, for a few seconds.
//!
//! - A fork that is a few seconds behind limits only a *surge*. Its tables keep at least the rate that they had before, so a
//!   view that is too costly for the usual input falls behind alone.
//! - From half of `max_lag` on, its tables get half of what it computes, until it has caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_protocol::gateway::Batch;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, TableId, TeamId, Timestamp};
use tokio::time::Instant;

use super::Headway;

/// A fork is behind once it has work for this long.
const BEHIND: Duration = Duration::from_secs(3);
/// Its ration lasts this much longer, or all of a flood would get in whenever it had caught up.
const LINGER: Duration = Duration::from_secs(10);
/// The share of its pace that it is given while it is behind, and afterwards.
const SHARE_WHILE_BEHIND: f64 = 0.5;
const SHARE_AFTERWARDS: f64 = 1.5;
/// A fork that computes no more rows a second than this would all but close its tables. It limits a surge only later, and as
/// if it were this fast.
const PACE_MIN: f64 = 2000.0;
/// The usual rate is the higher of those over these times, and this much more is no surge.
const USUAL_SPANS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(10)];
const USUAL_HEADROOM: f64 = 1.25;
/// Those times end where the fork fell behind, but no longer ago than this.
const USUAL_AGE_MAX: Duration = Duration::from_secs(5);
/// An unused ration is saved for this many seconds.
const SAVED_SECONDS: f64 = 2.0;
/// While a large batch is being paid off, this share of the ration is still there for smaller ones.
const SPARE_SHARE: f64 = 0.5;

/// A fork in a pool that holds producers back.
pub struct Laggard<'a> {
    pub team: &'a TeamId,
    pub headway: &'a Headway,
    pub tables: BTreeSet<TableId>,
    pub max_lag: Duration,
}

struct Ration {
    tables: BTreeSet<TableId>,
    /// The rows a second that are no surge.
    usual: f64,
    /// The fork has been faster than [`PACE_MIN`], or has had work for half of `max_lag`.
    limits_surge: bool,
    /// The `max_lag` of which it has passed half.
    neared: Option<Duration>,
    /// When the ration was last used up while the fork advanced.
    flooded: Option<Instant>,
    was_behind: Instant,
    reviewed: Instant,
    /// `None` while nobody is held back.
    balance: Option<Balance>,
}

/// In rows.
#[derive(Clone, Copy)]
struct Balance {
    /// What a second adds.
    rate: f64,
    /// A batch of any size gets in while this is positive.
    credit: f64,
    /// Otherwise it must fit in this.
    spare: f64,
}

#[derive(Default)]
pub struct Rations {
    by_fork: BTreeMap<TeamId, Ration>,
    /// The rows of the latest epochs.
    history: VecDeque<(Timestamp, TableId, u64)>,
    /// The newest epoch in that, and its time.
    pub noted: Epoch,
    time: Timestamp,
}

impl Ration {
    fn review(&mut self, now: Instant, Laggard { headway, tables, max_lag, .. }: Laggard) {
        let elapsed = (now - std::mem::replace(&mut self.reviewed, now)).as_secs_f64();
        let pace = headway.pace().unwrap_or(self.usual.max(PACE_MIN));
        let seconds_of_work = headway.unfinished_rows() as f64 / pace.min(headway.pace_max());
        self.limits_surge |= pace > PACE_MIN || seconds_of_work > max_lag.as_secs_f64() / 2.0;
        if headway.lag(now) > max_lag / 2 {
            self.neared = Some(max_lag);
        }
        let share = if self.was_behind == now { SHARE_WHILE_BEHIND } else { SHARE_AFTERWARDS };
        let without_surge = self.usual.max(pace.max(PACE_MIN) * share);
        let rate = if !headway.is_advancing(now) {
            // Each second of a flood that gets in during a mere pause can be a minute of work.
            self.flooded.is_some_and(|flooded| now - flooded < LINGER).then_some(without_surge)
        } else if self.neared == Some(max_lag) {
            Some(pace.min(headway.pace_max()) * share)
        } else {
            let may_be_fast = headway.pace().is_none() && headway.pace_max() > PACE_MIN;
            (self.limits_surge || may_be_fast).then_some(without_surge)
        };
        if headway.is_advancing(now) && self.balance.is_some_and(|balance| balance.credit < 0.0) {
            self.flooded = Some(now);
        }
        self.tables = tables;
        self.balance = rate.map(|rate| {
            let Balance { credit, spare, .. } = self.balance.unwrap_or(Balance { rate, credit: rate, spare: 0.0 });
            Balance {
                rate,
                credit: (credit + rate * elapsed).min(rate * SAVED_SECONDS),
                spare: (spare + rate * elapsed * SPARE_SHARE).min(rate.max(1.0)),
            }
        });
    }

    fn rows_of(&self, batch: &Batch) -> f64 {
        let writes = batch.writes.iter().filter(|write| self.tables.contains(&write.table));
        writes.flat_map(|write| &write.slices).map(|slice| f64::from(slice.rows)).sum()
    }

    fn admits(&self, batch: &Batch) -> bool {
        self.balance.is_none_or(|balance| balance.credit > 0.0 || self.rows_of(batch) <= balance.spare)
    }
}

impl Rations {
    pub fn note_epoch(&mut self, work: &Work) {
        (self.noted, self.time) = (work.epoch, work.time);
        for inputs in work.inputs.chunk_by(|a, b| a.table == b.table) {
            let rows = inputs.iter().map(|input| u64::from(input.slice.rows)).sum();
            self.history.push_back((work.time, inputs[0].table, rows));
        }
        while self.history.pop_front_if(|(time, ..)| work.time.since(*time) > USUAL_SPANS[1] + USUAL_AGE_MAX).is_some()
        {
        }
    }

    pub fn review<'a>(&mut self, now: Instant, forks: impl Iterator<Item = Laggard<'a>>) {
        let mut before = std::mem::take(&mut self.by_fork);
        for fork in forks {
            let (lag, rows) = (fork.headway.lag(now), fork.headway.unfinished_rows() as f64);
            let is_behind = lag > BEHIND.min(fork.max_lag / 2)
                || fork.headway.pace().is_some_and(|pace| rows > pace * BEHIND.as_secs_f64());
            let mut ration = match before.remove(fork.team) {
                Some(ration) if is_behind => Ration { was_behind: now, ..ration },
                Some(ration) if now - ration.was_behind < LINGER => ration,
                None if is_behind => {
                    let usual = self.rate_until(lag.min(USUAL_AGE_MAX), &fork.tables) * USUAL_HEADROOM;
                    Ration {
                        tables: BTreeSet::new(),
                        usual,
                        limits_surge: false,
                        neared: None,
                        flooded: None,
                        was_behind: now,
                        reviewed: now,
                        balance: None,
                    }
                }
                _ => continue,
            };
            let team = fork.team.clone();
            ration.review(now, fork);
            self.by_fork.insert(team, ration);
        }
    }

    /// The rows a second that these tables got until so long ago.
    fn rate_until(&self, ago: Duration, tables: &BTreeSet<TableId>) -> f64 {
        let rate = |span: Duration| {
            let counts = |(time, table, _): &&(Timestamp, TableId, u64)| {
                let age = self.time.since(*time);
                age > ago && age <= ago + span && tables.contains(table)
            };
            self.history.iter().filter(counts).map(|(.., rows)| *rows as f64).sum::<f64>() / span.as_secs_f64()
        };
        USUAL_SPANS.into_iter().map(rate).fold(0.0, f64::max)
    }

    pub fn admit(&self, batch: &Batch) -> bool {
        self.by_fork.values().all(|ration| ration.admits(batch))
    }

    /// Gives a test for the waiting batches, in their order: whether one would have to wait for more than so long.
    pub fn forecast(&self) -> impl FnMut(&Batch, Duration) -> bool {
        let mut balances = Vec::from_iter(self.by_fork.values().filter_map(|ration| Some((ration, ration.balance?))));
        move |batch, wait_max| {
            let is_hopeless = balances.iter().any(|(ration, Balance { rate, credit, spare })| {
                let (rows, coming) = (ration.rows_of(batch), rate * wait_max.as_secs_f64());
                credit + coming <= 0.0 && rows > (spare + coming * SPARE_SHARE).clamp(0.0, rate.max(1.0))
            });
            for (ration, balance) in balances.iter_mut().filter(|_| !is_hopeless) {
                let rows = ration.rows_of(batch);
                balance.credit -= rows;
                balance.spare -= if rows <= balance.rate.max(1.0) { rows } else { 0.0 };
            }
            is_hopeless
        }
    }

    /// A fork for which this batch must wait.
    pub fn holder_of(&self, batch: &Batch) -> Option<&TeamId> {
        self.by_fork.iter().find(|(_, ration)| !ration.admits(batch)).map(|(team, _)| team)
    }

    pub fn is_empty(&self) -> bool {
        self.by_fork.is_empty()
    }

    /// The batch goes into an epoch.
    pub fn charge(&mut self, batch: &Batch) {
        for ration in self.by_fork.values_mut() {
            let rows = ration.rows_of(batch);
            if let Some(Balance { credit, spare, .. }) = &mut ration.balance {
                *spare = if *credit > 0.0 { *spare } else { (*spare - rows).max(0.0) };
                *credit -= rows;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::gateway::Write;
    use freshet_protocol::work::{Input, Operation, Slice};
    use freshet_protocol::{Extent, Generation, Kind, ObjectKey};

    use super::super::Sighting;
    use super::*;

    const TICK: Duration = Duration::from_millis(100);
    const MAX_LAG: Duration = Duration::from_secs(200);

    fn batch(table: u32, rows: u32) -> Batch {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let (slices, (altered, event_times)) = (vec![Slice::new(extent, rows, 0)], Default::default());
        let write = Write { table: TableId(table), altered, operation: Operation::Insert, slices, event_times };
        Batch { writes: vec![write], ..Batch::default() }
    }

    /// A fork that reads table 1.
    struct Scene {
        now: Instant,
        rations: Rations,
        headway: Headway,
        sighting: Sighting,
        /// The rows that are left of each unfinished epoch.
        backlog: VecDeque<f64>,
    }

    impl Scene {
        fn new() -> Scene {
            let (now, (rations, sighting, backlog)) = (Instant::now(), Default::default());
            Scene { now, rations, headway: Headway::new(now, false), sighting, backlog }
        }

        /// Offers so many rows a second while the fork computes `pace`. Gives the share of them that got in.
        fn run(&mut self, seconds: u32, offered: u32, pace: u32) -> f64 {
            let (team, batch, mut admitted) = (TeamId::default().fork(Generation(2)), batch(1, offered / 10), 0);
            for _ in 0..seconds * 10 {
                self.now += TICK;
                let (epoch, time) = (self.rations.noted.next(), self.rations.time + TICK);
                let mut work = Work { epoch, time, quiet: !self.rations.admit(&batch), ..Work::default() };
                if !work.quiet {
                    self.rations.charge(&batch);
                    let (Write { table, operation, .. }, slice) = (batch.writes[0].clone(), batch.writes[0].slices[0]);
                    work.inputs.push(Input { table, operation, slice, position: 0, watermark: None, replayed: None });
                    admitted += 1;
                }
                self.backlog.push_back(if work.quiet { 0.0 } else { f64::from(offered / 10) });
                self.rations.note_epoch(&work);
                self.headway.sealed(self.now, &team, &work);

                let mut left = f64::from(pace) / 10.0;
                while let Some(rows) = self.backlog.pop_front_if(|rows| *rows <= left) {
                    (left, self.sighting.computed) = (left - rows, self.sighting.computed.next());
                }
                self.backlog.front_mut().into_iter().for_each(|rows| *rows -= left);
                self.sighting.advances += u64::from(pace > 0);
                self.headway.observe(self.now, self.sighting);
                let fork =
                    Laggard { team: &team, headway: &self.headway, tables: [TableId(1)].into(), max_lag: MAX_LAG };
                self.rations.review(self.now, std::iter::once(fork));
                assert!(self.rations.admit(&self::batch(2, 1_000_000)), "it does not read that table");
            }
            f64::from(admitted) / f64::from(seconds * 10)
        }

        fn lag(&self) -> Duration {
            self.headway.lag(self.now)
        }
    }

    #[test]
    fn flood_stops_forked_view_never_since_a_surge_is_held_to_its_pace() {
        let mut scene = Scene::new();
        scene.run(20, 1000, 20_000);
        for _ in 0..60 {
            scene.run(10, 200_000, 20_000);
            assert!(scene.lag() < Duration::from_secs(20), "{:?}", scene.lag());
        }
        assert!(scene.run(100, 200_000, 20_000) > 0.08, "the fork is kept busy");
    }

    #[test]
    fn a_view_that_is_too_costly_for_the_usual_input_falls_behind_alone_until_half_of_max_lag() {
        let mut scene = Scene::new();
        scene.run(20, 10_000, 100_000);
        assert_eq!(scene.run(150, 10_000, 5000), 1.0);
        for _ in 0..100 {
            scene.run(10, 10_000, 5000);
            assert!(scene.lag() < MAX_LAG + Duration::from_secs(5) && scene.headway.standstill().is_zero());
        }
    }

    #[test]
    fn a_view_that_spins_holds_nobody_back_even_if_it_was_doing_so() {
        for seconds_of_flood in [0, 20, 400] {
            let mut scene = Scene::new();
            scene.run(20, 50_000, 100_000);
            scene.run(seconds_of_flood, 100_000, 10_000);
            scene.run(2, 50_000, 0);
            assert_eq!(scene.run(10, 50_000, 0), 1.0);
            assert_eq!(scene.run(200, 100_000, 0), 1.0);
            assert!(scene.headway.standstill() > MAX_LAG);
        }
    }

    #[test]
    fn new_generations_do_not_hide_an_epoch_that_never_ends() {
        let mut scene = Scene::new();
        for generation in 1..=5 {
            scene.sighting.generation = Generation(generation);
            scene.run(1, 100_000, 10);
            scene.run(12, 100_000, 0);
            assert_eq!(scene.run(30, 100_000, 0), 1.0);
        }
        assert!(scene.headway.standstill() > MAX_LAG);
    }

    #[test]
    fn spinner_after_slow_row_closes_its_table_for_under_two_seconds() {
        let mut scene = Scene::new();
        for _ in 0..3 {
            scene.run(1, 1000, 100);
            scene.run(2, 1000, 0);
            assert_eq!(scene.run(70, 1000, 0), 1.0);
        }
        assert!(scene.headway.standstill() > MAX_LAG, "it holds nobody back, so it must not go on for ever");
    }

    #[test]
    fn new_leader_forgets_standstill_no_more() {
        let mut scene = Scene::new();
        (scene.headway, scene.sighting.stuck) = (Headway::new(scene.now, true), MAX_LAG * 2);
        scene.run(1, 1000, 100);
        scene.run(9, 1000, 0);
        assert!(scene.headway.standstill() > MAX_LAG);
    }

    #[test]
    fn flood_of_fork_holds_other_tables_back_no_more_since_few_of_its_batches_wait() {
        let mut scene = Scene::new();
        scene.run(20, 100_000, 10_000);
        for (rows, waiting) in [(20_000, 0..2), (1000, 1..25)] {
            let mut is_hopeless = scene.rations.forecast();
            let mut waits = |table, rows| !is_hopeless(&batch(table, rows), Duration::from_secs(2));
            assert!(waiting.contains(&(0..100).filter(|_| waits(1, rows)).count()));
            assert!(waits(2, 1_000_000));
        }
    }

    #[test]
    fn slow_fork_lets_whole_flood_in_no_more() {
        let mut scene = Scene::new();
        scene.run(20, 100, 500);
        scene.run(5, 100_000, 500);
        assert!(scene.run(30, 100_000, 500) < 0.02);
    }

    #[test]
    fn a_pause_of_the_fork_lets_no_flood_in() {
        let mut scene = Scene::new();
        scene.run(20, 100_000, 10_000);
        assert!(scene.run(8, 100_000, 0) < 0.2);
    }

    #[test]
    fn small_batches_pass_while_a_large_one_is_paid_off() {
        let mut scene = Scene::new();
        scene.run(5, 100_000, 10_000);
        while scene.run(1, 10_000_000, 10_000) == 0.0 {}
        scene.run(1, 100, 10_000);
        assert_eq!(scene.run(30, 100, 10_000), 1.0);
    }
}
