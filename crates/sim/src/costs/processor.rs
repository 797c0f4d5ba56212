//! Turns what a job costs into the time that it takes on its machine.
//!
//! A machine that runs below its full speed is not evenly slow. Its host takes the processor away for milliseconds at a time.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use freshet_protocol::control::Pace;
use freshet_protocol::engine::Inspection;
use freshet_worker::{Compute, Config, Job};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::Costs;
use super::engine::CostEngine;
use crate::world::{Dice, Slowdown};

/// For how long a host takes a processor away, on average.
const STALL_MICROS: f64 = 6000.0;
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

/// Runs the jobs of one seat.
pub struct Processor {
    costs: Costs,
    cores: Cores,
    engine: CostEngine,
    threads: f64,
    dice: Dice,
    /// It ends with the last job.
    timer: Pin<Box<Sleep>>,
    /// When the last job begins and ends.
    job: (Instant, Instant),
    /// The time that it may yet compute until the host takes the processor away, in units of the mean time between two such stalls.
    until_stall: f64,
    /// Since the last heartbeat, which was at `since`: the jobs' wall time and their CPU time.
    since: Instant,
    wall_micros: f64,
    cpu_micros: f64,
    /// The same wall time, summed over the threads.
    thread_micros: f64,
    /// The part of the last job that was still to come at that heartbeat.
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
            job: (now, now),
            since: now,
            wall_micros: 0.0,
            cpu_micros: 0.0,
            thread_micros: 0.0,
            carried_micros: 0.0,
            stretch: 1.0,
        }
    }

    fn wall_micros(&mut self, cpu_micros: f64) -> f64 {
        let speed = self.costs.speed_of(self.cores.machine) / f64::from(self.cores.slowdown.load(Relaxed));
        self.until_stall -= cpu_micros * (speed.recip() - 1.0) / STALL_MICROS;
        let mut wall = cpu_micros;
        while self.until_stall < 0.0 {
            self.until_stall += self.dice.within(0.0..2.0);
            wall += STALL_MICROS * self.dice.within(0.0..2.0);
        }
        wall
    }
}

impl Compute for Processor {
    fn submit(&mut self, job: Job) {
        job(&mut self.engine);
        let effort = self.engine.take_effort();
        let shared = effort.cpu_micros / self.threads;
        let cpu = shared.max(effort.serial_micros);
        let wall = self.wall_micros(cpu);
        (self.cpu_micros, self.wall_micros) = (self.cpu_micros + cpu, self.wall_micros + wall);
        // Other seats have the cores that a long burst leaves idle.
        let taken = if cpu > 0.0 { wall * shared / cpu } else { 0.0 };
        self.costs.accounts().busy_micros += taken;
        self.thread_micros += taken * self.threads;
        let mut free_at = self.cores.free_at.lock().expect("adding does not panic");
        let begins = Instant::now().max(*free_at).max(self.job.1);
        *free_at = Instant::now().max(*free_at) + Duration::from_micros(taken as u64);
        self.job = (begins, begins + Duration::from_micros(wall as u64));
        if self.job.1 - TIMER_STEP > Instant::now() {
            self.timer.as_mut().reset(self.job.1 - TIMER_STEP);
        }
    }

    fn poll_paid(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.job.1 - TIMER_STEP > Instant::now() { self.timer.as_mut().poll(cx) } else { Poll::Ready(()) }
    }

    fn interrupt(&mut self) {}

    fn inspect(&mut self) -> Inspection {
        Inspection { has_advanced: true, ..Inspection::default() }
    }

    fn pace(&mut self) -> Pace {
        let (now, (begins, ends)) = (Instant::now(), self.job);
        let window = now - std::mem::replace(&mut self.since, now);
        let (wall, cpu) = (std::mem::take(&mut self.wall_micros), std::mem::take(&mut self.cpu_micros));
        if cpu > 0.0 {
            self.stretch = wall / cpu;
        }
        let to_come = (ends - now.max(begins)).as_micros() as f64;
        let busy = wall + std::mem::replace(&mut self.carried_micros, to_come) - to_come;
        let busy = (busy / window.as_micros() as f64).clamp(0.0, 1.0);
        let threads_at_once = (std::mem::take(&mut self.thread_micros) / wall.max(1.0)).max(1.0);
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
