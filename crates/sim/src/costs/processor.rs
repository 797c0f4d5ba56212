//! Turns what a job costs into the time that it takes on its machine.
//!
//! A machine that runs below its full speed is not evenly slow. Its host takes the processor away for milliseconds at a time.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::control::{Pace, Stolen};
use freshet_protocol::engine::{ConcurrentStages, Engine, EngineTimes, Halt, Inspection, LazyPayloads, Next, StageEnd};
use freshet_protocol::step::Step;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Stage};
use freshet_worker::{Compute, Config, Job};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::Costs;
use super::engine::CostEngine;
use crate::world::{Dice, Slowdown};

/// For how long a host takes a processor away, on average.
const STALL_MICROS: f64 = 6000.0;
/// A robbed machine loses this share of its time, and waits for this long on average whenever it wakes up.
const ROBBED_SHARE: f64 = 0.65;
const ROBBED_WAKING_MICROS: f64 = 60_000.0;
/// Timers count whole milliseconds, and would round every short job up.
const TIMER_STEP: Duration = Duration::from_millis(1);
/// A machine's speed stays between this and 1.
const SPEED_MIN: f64 = 0.25;
/// The speeds that machines tend to, each as likely as the others. Hosts withheld 17% at the median, and 38% to 65% of a sixth.
const USUAL_SPEEDS: [f64; 12] = [0.99, 0.97, 0.94, 0.91, 0.88, 0.84, 0.81, 0.77, 0.72, 0.65, 0.5, 0.35];
const DRIFT_INTERVAL: Duration = Duration::from_secs(2);
/// In each interval a speed changes by up to this share, and goes this share of the way back to its usual one.
const DRIFT_STEP: f64 = 0.15;
const DRIFT_PULL: f64 = 0.15;
/// A machine gets another usual speed about once in this time.
const USUAL_SPEED_LASTS: Duration = Duration::from_secs(600);

/// The processors of one worker, which all its seats share.
#[derive(Clone)]
pub struct Cores {
    pub machine: usize,
    pub slowdown: Slowdown,
    /// When the jobs that have been submitted will have ended.
    pub free_at: Arc<Mutex<Instant>>,
}

/// Runs the jobs of one seat. With several threads, its stages run beside those and beside each other.
pub struct Processor {
    costs: Costs,
    cores: Cores,
    engine: CostEngine,
    threads: f64,
    dice: Dice,
    /// It ends with the last job.
    timer: Pin<Box<Sleep>>,
    job_ends: Instant,
    /// The last unbroken time in which it has work.
    spell: (Instant, Instant),
    /// The time that it may yet compute until the host takes the processor away, in units of the mean time between two such stalls.
    until_stall: f64,
    /// Since the last heartbeat, which was at `since`: the jobs' wall time and their CPU time.
    since: Instant,
    wall_micros: f64,
    cpu_micros: f64,
    /// The time in which it had any work, and the sum of that over the threads.
    busy_micros: f64,
    thread_micros: f64,
    /// The part of the last spell that was still to come at that heartbeat.
    carried_micros: f64,
    stretch: f64,
}

impl Processor {
    pub fn new(costs: Costs, cores: Cores, config: &Config, mut dice: Dice) -> Processor {
        let now = Instant::now();
        Processor {
            engine: CostEngine::new(costs.clone(), config.replica.team.clone()),
            threads: config.threads.into(),
            costs,
            cores,
            until_stall: dice.within(0.0..2.0),
            dice,
            timer: Box::pin(sleep_until(now)),
            job_ends: now,
            spell: (now, now),
            busy_micros: 0.0,
            since: now,
            wall_micros: 0.0,
            cpu_micros: 0.0,
            thread_micros: 0.0,
            carried_micros: 0.0,
            stretch: 1.0,
        }
    }

    fn is_robbed(&self) -> bool {
        self.costs.setup.has_robbed_machines && self.cores.machine % 10 == 9
    }

    fn wall_micros(&mut self, cpu_micros: f64) -> f64 {
        let speed = if self.is_robbed() { 1.0 - ROBBED_SHARE } else { self.costs.speed_of(self.cores.machine) };
        let speed = speed / f64::from(self.cores.slowdown.load(Relaxed));
        self.until_stall -= cpu_micros * (speed.recip() - 1.0) / STALL_MICROS;
        let mut wall = cpu_micros;
        while self.until_stall < 0.0 {
            self.until_stall += self.dice.within(0.0..2.0);
            wall += STALL_MICROS * self.dice.within(0.0..2.0);
        }
        wall
    }

    /// When the engine's last call ends, if it can't begin before then.
    fn schedule(&mut self, earliest: Instant) -> Instant {
        let effort = self.engine.take_effort();
        let shared = effort.cpu_micros / self.threads;
        let cpu = shared.max(effort.serial_micros);
        let wall = self.wall_micros(cpu);
        (self.cpu_micros, self.wall_micros) = (self.cpu_micros + cpu, self.wall_micros + wall);
        // Other work has the cores that a long burst leaves idle.
        let taken = if cpu > 0.0 { wall * shared / cpu } else { 0.0 };
        self.costs.accounts().busy_micros += taken;
        self.thread_micros += taken * self.threads;
        let waking = if self.is_robbed() { ROBBED_WAKING_MICROS * self.dice.within(0.0..2.0) } else { 0.0 };
        let mut free_at = self.cores.free_at.lock().expect("adding does not panic");
        let begins = (Instant::now() + Duration::from_micros(waking as u64)).max(*free_at).max(earliest);
        *free_at = Instant::now().max(*free_at) + Duration::from_micros(taken as u64);
        let ends = begins + Duration::from_micros(wall as u64);
        self.busy_micros += (ends - begins.max(self.spell.1)).as_micros() as f64;
        self.spell = if begins > self.spell.1 { (begins, ends) } else { (self.spell.0, self.spell.1.max(ends)) };
        ends
    }

    fn end_in_time(&mut self, next: Result<Next, Halt>, end: StageEnd) {
        let ends = self.schedule(Instant::now());
        tokio::spawn(async move {
            sleep_until(ends - TIMER_STEP / 2).await;
            end(next, None);
        });
    }
}

impl ConcurrentStages for Processor {
    fn can_begin(&self, work: &Work) -> bool {
        work.build.is_none()
    }

    fn begin(&mut self, work: Work, step: Step, slices: Vec<Bytes>, end: StageEnd) {
        let next = self.engine.begin(&work, step, slices);
        self.end_in_time(next, end);
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: LazyPayloads, end: StageEnd) {
        let next = self.engine.resume(epoch, stage, payloads());
        self.end_in_time(next, end);
    }

    fn take_times(&mut self) -> EngineTimes {
        Default::default()
    }
}

impl Compute for Processor {
    fn submit(&mut self, job: Job) {
        job(&mut self.engine);
        self.job_ends = self.schedule(self.job_ends);
        if self.job_ends - TIMER_STEP > Instant::now() {
            self.timer.as_mut().reset(self.job_ends - TIMER_STEP);
        }
    }

    fn poll_paid(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.job_ends - TIMER_STEP > Instant::now() { self.timer.as_mut().poll(cx) } else { Poll::Ready(()) }
    }

    fn concurrent_stages(&mut self) -> Option<&mut dyn ConcurrentStages> {
        (self.threads > 1.0).then_some(self)
    }

    fn stolen(&self) -> Stolen {
        let of_wanted = if self.is_robbed() { ROBBED_SHARE as f32 } else { 0.0 };
        Stolen { of_wanted, of_all: of_wanted * 0.5 }
    }

    fn interrupt(&mut self) {}

    fn inspect(&mut self) -> Inspection {
        Inspection { has_advanced: true, ..Inspection::default() }
    }

    fn pace(&mut self) -> Pace {
        let (now, (begins, ends)) = (Instant::now(), self.spell);
        let window = now - std::mem::replace(&mut self.since, now);
        let (wall, cpu) = (std::mem::take(&mut self.wall_micros), std::mem::take(&mut self.cpu_micros));
        if cpu > 0.0 {
            self.stretch = wall / cpu;
        }
        let to_come = (ends - now.max(begins)).as_micros() as f64;
        let had = std::mem::take(&mut self.busy_micros);
        let busy = had + std::mem::replace(&mut self.carried_micros, to_come) - to_come;
        let busy = (busy / window.as_micros() as f64).clamp(0.0, 1.0);
        let threads_at_once = (std::mem::take(&mut self.thread_micros) / had.max(1.0)).max(1.0);
        Pace { busy: busy as f32, busy_threads: (busy * threads_at_once) as f32, effort: 100.0 * self.stretch as f32 }
    }
}

/// Has the speeds of so many machines drift, for ever.
pub async fn drift(costs: &Costs, machines: usize, mut dice: Dice) {
    let mut usual = Vec::from_iter((0..machines).map(|_| dice.pick(&USUAL_SPEEDS)));
    costs.accounts().speeds = usual.iter().copied().enumerate().collect();
    loop {
        sleep(DRIFT_INTERVAL).await;
        for (speed, usual) in costs.accounts().speeds.values_mut().zip(&mut usual) {
            if dice.chance(DRIFT_INTERVAL.div_duration_f64(USUAL_SPEED_LASTS)) {
                *usual = dice.pick(&USUAL_SPEEDS);
            }
            let step = *speed * dice.within(-DRIFT_STEP..DRIFT_STEP) + DRIFT_PULL * (*usual - *speed);
            *speed = (*speed + step).clamp(SPEED_MIN, 1.0);
        }
    }
}
