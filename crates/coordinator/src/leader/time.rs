//! Keeps the cluster's time, which stamps each epoch and is the value of `now()`.
//!
//! That time never goes back, so following a clock that is ahead would empty windows and expire rows. It
//! therefore passes as the leader's monotonic clock does, and the nodes' wall clocks only steer it:
//!
//! - It follows the median of those clocks, so a minority can't move it by more than a few seconds.
//! - While it runs, it jumps only if no clock agrees with it any more, and only after a wait. So even the only clock of a
//!   cluster on one machine can be wrong for a while. Such a jump is a [leap](freshet_protocol::Leap), which ages no row.
//! - A leader that has not watched its predecessor can't know how long the cluster was down. It seals nothing until other clocks have told it.
//!   A gateway that has outlived that predecessor does know, and is believed before any wall clock.
//! - If its own clock fits the log, it goes on meanwhile. That clock may have stood still, so the others can yet outvote it.
//! - Those clocks may all be wrong, and so may a time that an earlier leader told but never sealed. So whatever a leader adds
//!   to the log's time without having watched it pass is a leap too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::gateway::Times;
use freshet_protocol::{Name, Timestamp};
use tokio::time::Instant;

/// While the cluster's time is ahead of the clocks, it passes at this rate, so that windows go on moving.
const RATE_MIN: f64 = 0.9;
/// A jump of all clocks is followed once it has lasted this long. A longer wait outlasts more mistakes, but leaves `now()`
/// behind for longer after a machine has slept.
const LEAP_WAIT: Duration = Duration::from_secs(300);
/// After the first other node has spoken, a new leader waits this long for a gateway and most of the workers.
const QUORUM_WAIT: Duration = Duration::from_secs(1);
/// And this long for a third clock, if the only two do not agree. It then goes by the earlier until a third comes.
const TIE_WAIT: Duration = Duration::from_secs(10);
/// A silent node's clock may have been set since, so it no longer counts after this long.
const READING_AGE_MAX: Duration = Duration::from_secs(10);
/// A clock is named in the status once it has been wrong for this long. One late message does not make it so.
const REPORT_AFTER: Duration = Duration::from_secs(2);
/// The most nodes that a problem names.
const NAMES_MAX: usize = 5;

/// What a clock showed at an instant.
#[derive(Clone, Copy)]
pub struct Reading {
    pub time: Timestamp,
    pub at: Instant,
}

impl Reading {
    fn project(self, now: Instant) -> Timestamp {
        self.time + (now - self.at)
    }
}

struct NodeClock {
    reading: Reading,
    wrong_since: Option<Instant>,
}

pub struct Timekeeper {
    /// The cluster's time. Until it is settled, this is only a lower bound.
    cluster: Reading,
    /// Whether a witness or a vote has said how long the cluster was down.
    is_settled: bool,
    /// Whether a time has been given out, as it may be before it is settled.
    has_begun: bool,
    /// Whether none is given out at present.
    is_held: bool,
    /// The gateways that came without the cluster's time. What they have kept since is this leader's own word.
    newcomers: BTreeSet<Name>,
    /// By the nodes' names, so that one which connects again does not count twice. The leader's own has none.
    clocks: BTreeMap<Option<Name>, NodeClock>,
    first_heard: Option<Instant>,
    has_heard_gateway: bool,
    /// The latest of the cluster's times that gateways have told since the last [`Timekeeper::advance`].
    witnessed: Option<Reading>,
    /// Since when the clocks have called for a leap.
    leap_due_since: Option<Instant>,
    /// The leaps that no epoch has recorded yet.
    pub unrecorded_leap: Duration,
}

impl Timekeeper {
    /// `sealed` is the time of the log's newest epoch.
    pub fn new(now: Instant, sealed: Timestamp) -> Timekeeper {
        Timekeeper {
            cluster: Reading { time: sealed, at: now },
            is_settled: false,
            has_begun: false,
            is_held: true,
            newcomers: BTreeSet::new(),
            clocks: BTreeMap::new(),
            first_heard: None,
            has_heard_gateway: false,
            witnessed: None,
            leap_due_since: None,
            unrecorded_leap: Duration::ZERO,
        }
    }

    /// Goes on from the cluster's time as this process knew it before it led.
    pub fn inherit(&mut self, reading: Reading) {
        self.note_gap(self.cluster.time, reading.time);
        (self.cluster, self.is_settled) = (reading, true);
    }

    fn note_gap(&mut self, from: Timestamp, to: Timestamp) {
        if !to.agrees_with(from) {
            self.unrecorded_leap += to.since(from);
        }
    }

    /// Notes what a node's clock shows. `node` is `None` for the leader itself.
    pub fn hear(&mut self, now: Instant, node: Option<&Name>, time: Timestamp) {
        self.first_heard = self.first_heard.or(node.map(|_| now));
        let reading = Reading { time, at: now };
        self.clocks.entry(node.cloned()).or_insert(NodeClock { reading, wrong_since: None }).reading = reading;
    }

    /// Notes a gateway's clock, and the cluster's time as it has kept that, if it has ever been told it.
    pub fn hear_gateway(&mut self, now: Instant, name: &Name, clock: Timestamp, kept: Option<Timestamp>) {
        self.hear(now, Some(name), clock);
        self.has_heard_gateway = true;
        if !self.is_settled {
            self.newcomers.extend(kept.is_none().then(|| name.clone()));
            self.is_held |= self.is_disputed(now);
        }
        let kept = kept.filter(|_| self.is_settled || !self.newcomers.contains(name));
        self.witnessed = kept.max(self.witnessed.map(|it| it.project(now))).map(|time| Reading { time, at: now });
    }

    /// The times as of the last [`Timekeeper::advance`], and what has passed since.
    pub fn times(&self, now: Instant) -> Option<Times> {
        let calendar = self.calendar(now).filter(|_| !self.is_held)?;
        let cluster = self.cluster.project(now);
        Some(Times { cluster, calendar, is_ahead: self.is_ahead(now, cluster) })
    }

    /// Whether most clocks are behind the cluster's time. Others' messages may have been held up, so unless the leader's
    /// own clock is behind too, that must have lasted.
    fn is_ahead(&self, now: Instant, cluster: Timestamp) -> bool {
        let is_behind = |clock: &NodeClock| {
            let shown = clock.reading.project(now);
            shown < cluster && !shown.agrees_with(cluster)
        };
        let is_own_behind = self.clocks.get(&None).is_some_and(is_behind);
        let is_sure = |clock: &NodeClock| is_own_behind || clock.wrong_since.is_some_and(|it| now - it >= REPORT_AFTER);
        let behind = self.clocks.values().filter(|clock| is_behind(clock) && is_sure(clock)).count();
        behind >= 2 && 2 * behind > self.clocks.len()
    }

    /// What most clocks show. If they are evenly split, the cluster's time decides. Where that can't, the later is taken,
    /// since the earlier might make expired tokens valid again.
    fn calendar(&self, now: Instant) -> Option<Timestamp> {
        let own = self.clocks.get(&None)?.reading.project(now);
        let mut times = self.shown(now);
        let middles = [(times.len() - 1) / 2, times.len() / 2];
        let [earlier, later] = middles.map(|middle| *times.select_nth_unstable(middle).1);
        let is_backed = earlier.agrees_with(later) || self.is_settled && earlier.agrees_with(self.cluster.project(now));
        let median = if is_backed { earlier } else { later };
        Some(if own.agrees_with(median) { own } else { median })
    }

    fn shown(&self, now: Instant) -> Vec<Timestamp> {
        self.clocks.values().map(|clock| clock.reading.project(now)).collect()
    }

    /// Whether some clock says that more time has passed, while there is a gateway that would stamp rows with too early a one.
    fn is_disputed(&self, now: Instant) -> bool {
        let steady = self.cluster.project(now);
        self.has_heard_gateway && self.shown(now).iter().any(|time| *time > steady && !time.agrees_with(steady))
    }

    /// The cluster's time, unless it is not known yet. The leader's own clock must have been heard.
    /// `workers` is how many the log says that the cluster has.
    pub fn advance(&mut self, now: Instant, workers: usize) -> Option<Timestamp> {
        self.clocks.retain(|node, clock| node.is_none() || now - clock.reading.at < READING_AGE_MAX);
        let mut times = self.shown(now);
        // Of two middle ones it takes the earlier, since being behind can be mended.
        let middle = (times.len() - 1) / 2;
        let median = *times.select_nth_unstable(middle).1;
        let own = self.clocks[&None].reading.project(now);
        let wanted = if own.agrees_with(median) { own } else { median };
        if let Some(kept) = self.witnessed.take().map(|it| it.project(now)) {
            // A standby that was paused has taken an old epoch for a new one.
            let inherited = self.cluster.project(now);
            let has_missed_time = kept > inherited && !kept.agrees_with(inherited) && kept.agrees_with(wanted);
            if !self.is_settled || has_missed_time {
                self.inherit(Reading { time: kept.max(self.cluster.time), at: now });
            }
        }
        let steady = self.cluster.project(now);
        let slowest = self.cluster.time + (now - self.cluster.at).mul_f64(RATE_MIN);

        let leap_due_since = self.leap_due_since.take().unwrap_or(now);
        let has_guess = self.has_begun || own.agrees_with(steady);
        // A guess is not given up before a gateway has spoken, which may be a witness.
        let has_votes = self.has_heard_enough(now, &times, median, workers) && (self.has_heard_gateway || !has_guess);
        let is_tied = times.len() >= 2 && self.waited(now) >= TIE_WAIT;
        self.is_held = !(self.is_settled || has_votes || is_tied || has_guess && !self.is_disputed(now));
        let time = if self.is_held {
            return None;
        } else if !self.is_settled && (has_votes || !has_guess) {
            self.is_settled = has_votes;
            self.note_gap(self.cluster.time, wanted);
            wanted.max(self.cluster.time)
        } else if wanted.agrees_with(steady) {
            wanted.max(slowest)
        } else if times.iter().any(|time| time.agrees_with(steady) && !time.agrees_with(wanted)) {
            steady
        } else if wanted < steady {
            slowest
        } else if times.len() < 2 {
            steady
        } else if now - leap_due_since < LEAP_WAIT {
            self.leap_due_since = Some(leap_due_since);
            steady
        } else {
            self.unrecorded_leap += wanted.since(steady);
            wanted
        };
        (self.cluster, self.has_begun) = (Reading { time, at: now }, true);
        for clock in self.clocks.values_mut() {
            let is_wrong = !clock.reading.project(now).agrees_with(time);
            clock.wrong_since = is_wrong.then(|| clock.wrong_since.unwrap_or(now));
        }
        Some(time)
    }

    fn waited(&self, now: Instant) -> Duration {
        self.first_heard.map_or(Duration::ZERO, |first| now - first)
    }

    fn has_heard_enough(&self, now: Instant, times: &[Timestamp], median: Timestamp, workers: usize) -> bool {
        let is_confirmed = times.iter().filter(|time| time.agrees_with(median)).count() >= 2;
        let has_quorum = self.has_heard_gateway && times.len() - 1 > workers / 2;
        is_confirmed && has_quorum || (is_confirmed || times.len() >= 3) && self.waited(now) >= QUORUM_WAIT
    }

    /// What an operator should know of the clocks.
    pub fn problem(&self, now: Instant) -> Option<String> {
        let is_wrong =
            |(_, clock): &(_, &NodeClock)| clock.wrong_since.is_some_and(|since| now - since >= REPORT_AFTER);
        let (wrong, time): (Vec<_>, _) = (self.clocks.iter().filter(is_wrong).collect(), self.times(now)?.cluster);
        let describe = |(node, clock): &(&Option<Name>, &NodeClock)| {
            let shown = clock.reading.project(now);
            let direction = if shown > time { "ahead" } else { "behind" };
            format!(
                "{} is {:.0} s {direction}",
                node.as_deref().unwrap_or("the leader"),
                shown.distance(time).as_secs_f64()
            )
        };
        let named = wrong.iter().take(NAMES_MAX).map(describe).reduce(|all, next| format!("{all}, {next}"))?;
        let consequence = if self.leap_due_since.is_some() {
            format!("Unless a clock is set back, now() follows within {} s", LEAP_WAIT.as_secs())
        } else if self.clocks.len() == 1 && self.calendar(now)? > time {
            "now() follows no jump that only one clock has made".to_owned()
        } else if self.is_ahead(now, time) {
            "now() never goes back, so it passes slowly, and rows that only it would expire are refused. If the clocks are \
             right, stop all nodes and run freshet set-time"
                .to_owned()
        } else if wrong.len() == self.clocks.len() {
            "now() never goes back, so it passes slowly until the clocks have caught up".to_owned()
        } else {
            "Set those clocks right. now() goes by the others".to_owned()
        };
        Some(format!(
            "{} of {} clocks are off the cluster's time: {named}. {consequence}",
            wrong.len(),
            self.clocks.len()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400;
    const START: i64 = 1_800_000_000;

    /// A leader, a gateway that has just started, and some workers, each of which tells its clock ten times a second.
    struct Cluster {
        keeper: Timekeeper,
        began: Instant,
        elapsed: Duration,
    }

    impl Cluster {
        fn after_downtime(seconds: i64) -> Cluster {
            let began = Instant::now();
            let keeper = Timekeeper::new(began, Timestamp((START - seconds) * 1_000_000));
            Cluster { keeper, began, elapsed: Duration::ZERO }
        }

        /// Runs with clocks that are so many seconds ahead, the leader's first. Gives how far ahead the cluster then is.
        fn run(&mut self, seconds: u32, errors: &[i64]) -> Option<i64> {
            let mut ahead = None;
            for _ in 0..seconds * 10 {
                self.elapsed += Duration::from_millis(100);
                let (now, truth) = (self.began + self.elapsed, Timestamp(START * 1_000_000) + self.elapsed);
                let before = self.keeper.cluster.time;
                for (node, error) in errors.iter().enumerate() {
                    let name: Option<Name> = (node > 0).then(|| format!("n{node}").into());
                    let clock = Timestamp(truth.0 + error * 1_000_000);
                    match &name {
                        Some(gateway) if node == 1 => {
                            let told = self.keeper.times(now).filter(|_| self.keeper.has_heard_gateway);
                            self.keeper.hear_gateway(now, gateway, clock, told.map(|it| it.cluster));
                        }
                        _ => self.keeper.hear(now, name.as_ref(), clock),
                    }
                }
                let time = self.keeper.advance(now, 3);
                assert!(time.is_none_or(|time| time >= before), "time goes back");
                ahead = time.map(|time| (time.0 - truth.0 + 500_000).div_euclid(1_000_000));
            }
            ahead
        }

        /// Before the first run, from one that has kept the right time though its clock is so many seconds ahead.
        fn hear_gateway(&mut self, error: i64) {
            let [clock, kept] = [START + error, START].map(|seconds| Timestamp(seconds * 1_000_000));
            self.keeper.hear_gateway(self.began, &"n3".into(), clock, Some(kept));
        }

        /// How many seconds the time by which tokens expire is ahead.
        fn calendar(&self) -> i64 {
            let times = self.keeper.times(self.began + self.elapsed).unwrap();
            (times.calendar - self.elapsed).0 / 1_000_000 - START
        }

        fn is_ahead(&self) -> bool {
            self.keeper.times(self.began + self.elapsed).unwrap().is_ahead
        }

        fn problem(&self) -> String {
            self.keeper.problem(self.began + self.elapsed).unwrap_or_default()
        }
    }

    #[test]
    fn one_wrong_clock_is_named_and_ignored_from_the_start_or_later() {
        for (node, error, downtime) in [(0, DAY, 0), (0, DAY, 600), (0, -DAY, 600), (1, DAY, 600), (2, -DAY, 0)] {
            let (mut cluster, mut errors) = (Cluster::after_downtime(downtime), [0; 3]);
            errors[node] = error;
            let name = ["the leader", "n1", "n2"][node];
            for _ in 0..2 {
                assert_eq!((cluster.run(900, &errors), cluster.is_ahead()), (Some(0), false));
                assert!(cluster.problem().contains(&format!("{name} is {DAY} s")), "{}", cluster.problem());
                assert_eq!((cluster.run(1, &[0; 3]), cluster.problem()), (Some(0), String::new()));
            }
        }
    }

    #[test]
    fn a_machine_with_most_of_the_nodes_is_one_clock() {
        for error in [DAY, -DAY] {
            let mut cluster = Cluster::after_downtime(0);
            cluster.run(1, &[0; 5]);
            assert_eq!(cluster.run(900, &[error, error, error, error, 0]), Some(0));
        }
    }

    #[test]
    fn a_jump_of_all_clocks_is_followed_only_if_it_lasts() {
        let mut cluster = Cluster::after_downtime(0);
        cluster.run(1, &[0; 3]);
        for error in [DAY, 40, DAY] {
            assert_eq!(cluster.run(290, &[error; 3]), Some(0));
            assert!(cluster.problem().contains("now() follows"));
            assert_eq!(cluster.run(1, &[0; 3]), Some(0));
        }
        assert_eq!(cluster.run(301, &[DAY; 3]), Some(DAY));
        assert_eq!((cluster.keeper.unrecorded_leap.as_secs(), cluster.problem()), (DAY as u64, String::new()));
    }

    #[test]
    fn downtime_is_a_leap_once_another_clock_confirms_it() {
        let mut cluster = Cluster::after_downtime(DAY);
        assert_eq!(cluster.run(60, &[0]), None);
        assert_eq!(cluster.run(5, &[0, -DAY]), None, "one of the two is wrong");
        assert_eq!(cluster.run(1, &[0, -DAY, 0]), Some(0));
        assert_eq!(cluster.keeper.unrecorded_leap.as_secs(), DAY as u64 + 65);
    }

    #[test]
    fn a_start_with_wrong_clocks_ages_no_row() {
        // A gateway may have the wrong time from a leader that died before it had sealed an epoch.
        for has_witness in [false, true] {
            let mut cluster = Cluster::after_downtime(1);
            let (sealed, wrong) = (cluster.keeper.cluster.time, Timestamp((START + 30 * DAY) * 1_000_000));
            cluster.keeper.hear_gateway(cluster.began, &"n1".into(), wrong, has_witness.then_some(wrong));
            assert_eq!(cluster.run(2, &[30 * DAY; 3]), Some(30 * DAY));
            let leap =
                freshet_protocol::Leap { to: cluster.keeper.cluster.time, length: cluster.keeper.unrecorded_leap };
            assert!(leap.to.ago(Duration::from_secs(3), &[leap]) < sealed);
        }
    }

    #[test]
    fn a_leader_that_starts_while_all_clocks_are_ahead_believes_a_gateway_that_has_kept_the_time() {
        let mut cluster = Cluster::after_downtime(2);
        cluster.keeper.hear(cluster.began, None, Timestamp((START + DAY) * 1_000_000));
        for worker in ["n1", "n2"] {
            cluster.keeper.hear(cluster.began, Some(&worker.into()), Timestamp((START + DAY) * 1_000_000));
        }
        assert_eq!(cluster.keeper.advance(cluster.began, 2), None, "the workers were quicker than the gateway");
        cluster.hear_gateway(DAY);
        assert_eq!(cluster.run(60, &[DAY; 4]), Some(0));
        assert_eq!(
            cluster.keeper.times(cluster.began + cluster.elapsed).unwrap().calendar.0,
            (START + DAY + 60) * 1_000_000
        );
    }

    #[test]
    fn a_standby_that_was_paused_learns_the_time_from_a_gateway() {
        let mut cluster = Cluster::after_downtime(200);
        cluster.keeper.inherit(cluster.keeper.cluster);
        cluster.hear_gateway(0);
        assert_eq!(
            (cluster.run(1, &[0; 3]), cluster.keeper.unrecorded_leap),
            (Some(0), Duration::from_millis(200_100))
        );
    }

    #[test]
    fn time_goes_on_after_a_leader_whose_clock_was_ahead_and_comes_right() {
        let mut cluster = Cluster::after_downtime(-60);
        assert_eq!(cluster.run(100, &[0; 3]), Some(50));
        assert!(cluster.problem().contains("passes slowly") && cluster.is_ahead());
        assert_eq!((cluster.run(510, &[0; 3]), cluster.is_ahead()), (Some(0), false));
    }

    #[test]
    fn leader_whose_clock_stood_still_outvotes_all() {
        for (downtime, alone, tied) in [(20, 0, 0), (3600, 60, 0), (3600, 1, 5), (DAY, 1, 60)] {
            let mut cluster = Cluster::after_downtime(downtime);
            cluster.run(alone, &[-downtime]);
            assert_eq!(cluster.run(tied, &[-downtime, 0]), (tied > 10).then_some(-downtime));
            assert!(tied <= 10 || cluster.calendar() == 0);
            assert_eq!(cluster.run(3, &[-downtime, 0, 0]), Some(0));
            assert!(cluster.problem().starts_with("1 of 3 clocks are off the cluster's time: the leader"));
            assert!(cluster.keeper.unrecorded_leap.as_secs() >= downtime as u64);
        }
    }

    #[test]
    fn a_gateway_is_not_welcomed_with_a_time_that_its_clock_disputes() {
        let mut cluster = Cluster::after_downtime(3600);
        cluster.run(1, &[-3600]);
        let now = cluster.began + cluster.elapsed;
        cluster.keeper.hear_gateway(now, &"n1".into(), Timestamp(START * 1_000_000), None);
        assert!(cluster.keeper.times(now).is_none());
    }

    #[test]
    fn workers_do_not_outvote_a_quick_restart_before_a_gateway_has_spoken() {
        let mut cluster = Cluster::after_downtime(0);
        for worker in ["n1", "n2"] {
            cluster.keeper.hear(cluster.began, Some(&worker.into()), Timestamp((START + DAY) * 1_000_000));
        }
        assert_eq!(cluster.run(5, &[0]), Some(0));
        cluster.hear_gateway(DAY);
        assert_eq!(cluster.run(3, &[0]), Some(0));
    }

    #[test]
    fn one_wrong_clock_of_two_neither_revives_nor_ends_a_token() {
        for errors in [[0, -DAY], [-DAY, 0], [0, DAY], [DAY, 0]] {
            let mut cluster = Cluster::after_downtime(0);
            cluster.run(1, &[0; 3]);
            assert_eq!((cluster.run(60, &errors), cluster.calendar()), (Some(0), 0), "{errors:?}");
        }
    }

    #[test]
    fn a_leader_that_is_left_alone_does_not_follow_its_own_jump() {
        for error in [20, DAY] {
            let mut cluster = Cluster::after_downtime(0);
            cluster.run(1, &[0; 3]);
            assert_eq!(cluster.run(900, &[error]), Some(0));
            assert!(cluster.problem().contains("only one clock"));
            assert_eq!(cluster.run(1, &[error, 0, 0]), Some(0));
        }
    }
}
