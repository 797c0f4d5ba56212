//! Finds an epoch's critical path in the workers' timelines.
//!
//! It walks backwards from the worker that finished last. A stage can begin only when every worker has ended the stage
//! before it, so the path goes on with the worker that ended that one last. The time between the two is explained by
//! whatever else the later worker was doing, and what remains was spent in the exchange.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshet_protocol::trace::{Activity, Delay, Hotspot, PathStep, Span};
use freshet_protocol::{Epoch, Name, Stage};
use tokio::time::Instant;

/// What the leader itself saw of an epoch.
pub struct Milestones {
    pub proposed: Instant,
    pub durable: Instant,
    /// Of the generation that finished the epoch.
    pub generation_began: Instant,
    /// Why that generation began, such as "crash of w2". It may be empty.
    pub generation_cause: String,
    pub finished: Instant,
}

/// One worker's activities, on the leader's clock. They appear later than they were, by the time that the report took.
pub struct Timeline(Vec<(Activity, Range<Instant>)>);

impl Timeline {
    pub fn new(received: Instant, spans: Vec<Span>) -> Timeline {
        let ago = |micros| received.checked_sub(Duration::from_micros(micros));
        let place = |span: Span| Some((span.activity, ago(span.began_micros_ago)?..ago(span.ended_micros_ago)?));
        Timeline(spans.into_iter().filter_map(place).collect())
    }

    /// The last such activity. A replay runs a stage again.
    fn last(&self, is_wanted: impl Fn(&Activity) -> bool) -> Option<&(Activity, Range<Instant>)> {
        self.0.iter().filter(|(activity, _)| is_wanted(activity)).max_by_key(|(_, time)| time.end)
    }

    /// For how much of a period the process did not run.
    fn paused(&self, period: &Range<Instant>) -> Duration {
        let pauses = self.0.iter().filter(|(activity, _)| *activity == Activity::Paused);
        pauses.map(|(_, time)| length(&overlap(time, period))).sum()
    }
}

fn overlap(a: &Range<Instant>, b: &Range<Instant>) -> Range<Instant> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Zero if it ends before it begins.
fn length(period: &Range<Instant>) -> Duration {
    period.end.saturating_duration_since(period.start)
}

/// A path in the making, from its end towards its beginning.
struct Walk<'a> {
    timelines: &'a BTreeMap<Name, Timeline>,
    /// All time from here on is accounted for.
    cursor: Instant,
    /// What the workers did before this was for another generation, or before the epoch existed.
    floor: Instant,
    steps: Vec<PathStep>,
}

/// The steps of the path, in order.
pub fn find(epoch: Epoch, milestones: &Milestones, timelines: &BTreeMap<Name, Timeline>) -> Vec<PathStep> {
    let Milestones { proposed, durable, generation_began, ref generation_cause, finished } = *milestones;
    let mut walk = Walk { timelines, cursor: finished, floor: durable.max(generation_began), steps: Vec::new() };
    let activities = timelines.values().flat_map(|timeline| &timeline.0);
    let stages = activities.filter_map(|(activity, _)| match activity {
        Activity::Stage(of, stage, _) if *of == epoch => Some(stage.0),
        _ => None,
    });
    let mut waiter: Option<(&Name, Stage)> = None;
    for stage in stages.max().into_iter().flat_map(|deepest| (0..=deepest).rev().map(Stage)) {
        let is_stage =
            |activity: &Activity| matches!(activity, Activity::Stage(of, at, _) if (*of, *at) == (epoch, stage));
        let runs = timelines.iter().filter_map(|(worker, timeline)| Some((worker, timeline.last(is_stage)?)));
        let Some((worker, (Activity::Stage(_, _, hotspot), time))) = runs.max_by_key(|(_, (_, time))| time.end) else {
            continue;
        };
        match waiter {
            Some((waiter, next)) => walk.wait(waiter, next, time.end, Some(worker)),
            None => walk.report(worker, time.end),
        }
        walk.compute(worker, stage, time.start, hotspot);
        waiter = Some((worker, stage));
    }
    if let Some((worker, stage)) = waiter {
        if let Some((_, time)) = timelines[worker].last(|activity| *activity == Activity::Read(epoch)) {
            walk.wait(worker, stage, time.end, None);
            let reading = walk.back_to_with_pauses(worker, stage, time.start);
            walk.push(reading, Delay::Read, Some((worker, stage)), format!("{worker} read its input from the store"));
        }
        walk.wait(worker, stage, walk.floor, None);
    }
    let before_generation = length(&(durable..generation_began));
    let description = match generation_cause.as_str() {
        "" => "it waited for a new generation of the same workers".to_owned(),
        cause => format!("it waited for a new generation, after the {cause}"),
    };
    walk.push(before_generation, Delay::NewGeneration, None, description);
    walk.push(durable - proposed, Delay::Log, None, "its log entry was written to the store".to_owned());
    walk.steps.into_iter().rev().collect()
}

impl Walk<'_> {
    /// Moves the cursor back, and returns the period that it has passed over.
    fn back_to(&mut self, time: Instant) -> Range<Instant> {
        let start = time.max(self.floor).min(self.cursor);
        start..std::mem::replace(&mut self.cursor, start)
    }

    /// Makes a step of the time for which the worker was paused, and returns the rest.
    fn back_to_with_pauses(&mut self, worker: &Name, stage: Stage, time: Instant) -> Duration {
        let period = self.back_to(time);
        let paused = self.timelines[worker].paused(&period);
        self.pause(worker, stage, paused);
        length(&period).saturating_sub(paused)
    }

    fn push(&mut self, took: Duration, cause: Delay, place: Option<(&Name, Stage)>, description: String) {
        let (worker, stage) = place.map(|(worker, stage)| (worker.clone(), stage)).unzip();
        let duration_ms = took.as_millis() as u32;
        if duration_ms > 0 {
            self.steps.push(PathStep { duration_ms, cause, stage, worker, hotspot: None, description });
        }
    }

    fn pause(&mut self, worker: &Name, stage: Stage, took: Duration) {
        self.push(took, Delay::Paused, Some((worker, stage)), format!("the process of {worker} did not get to run"));
    }

    fn report(&mut self, worker: &Name, since: Instant) {
        let took = length(&self.back_to(since));
        self.push(took, Delay::Report, None, format!("the coordinator had yet to hear that {worker} had finished"));
    }

    fn compute(&mut self, worker: &Name, stage: Stage, since: Instant, hotspot: &Option<Hotspot>) {
        let took = self.back_to_with_pauses(worker, stage, since);
        let mut description = format!("{worker} computed stage {stage}");
        if let Some(Hotspot { operator, view, micros, vnode }) = hotspot {
            description += &format!(", {} ms of it in operator {operator}", micros / 1000);
            description.extend(view.iter().map(|view| format!(" (for {view})")));
            description.extend(vnode.iter().map(|vnode| format!(", mostly on vnode {vnode}")));
        }
        let steps_before = self.steps.len();
        self.push(took, Delay::Compute, Some((worker, stage)), description);
        if let Some(step) = self.steps.get_mut(steps_before) {
            step.hotspot.clone_from(hotspot);
        }
    }

    /// Explains why a worker did not begin a stage at `since`, when the last `sender` had ended the stage before it.
    fn wait(&mut self, worker: &Name, stage: Stage, since: Instant, sender: Option<&Name>) {
        let (period, timeline) = (self.back_to(since), &self.timelines[worker]);
        let paused = timeline.paused(&period);
        self.pause(worker, stage, paused);
        let mut unexplained = length(&period).saturating_sub(paused);

        let mut occupations: BTreeMap<(Delay, &str), Duration> = BTreeMap::new();
        for (activity, time) in &timeline.0 {
            let occupation = match activity {
                Activity::Read(_) | Activity::Restore | Activity::Paused => continue,
                Activity::Stage(..) => (Delay::OtherEpoch, "computed other epochs"),
                Activity::Checkpoint => (Delay::Checkpoint, "prepared a checkpoint"),
                Activity::Answer => (Delay::Answer, "answered gateways"),
                Activity::Load => (Delay::Load, "stepped back to a checkpoint or took in vnodes"),
                Activity::Housekeeping => (Delay::Housekeeping, "measured and trimmed its state"),
            };
            let time = overlap(time, &period);
            *occupations.entry(occupation).or_default() += length(&time).saturating_sub(timeline.paused(&time));
        }
        for ((cause, doing), took) in occupations {
            unexplained = unexplained.saturating_sub(took);
            self.push(took, cause, Some((worker, stage)), format!("before stage {stage}, {worker} {doing}"));
        }

        let Some(sender) = sender else {
            // Earlier epochs could not finish before the last worker had its vnodes.
            let restores = self.timelines.iter().filter_map(|(name, timeline)| {
                let (_, time) = timeline.last(|activity| *activity == Activity::Restore)?;
                Some((length(&overlap(time, &period)).min(unexplained), time.end, name))
            });
            if let Some((took, _, restorer)) = restores.max() {
                unexplained -= took;
                self.push(
                    took,
                    Delay::Restore,
                    Some((restorer, stage)),
                    format!("{restorer} got its vnodes from the store"),
                );
            }
            let description = format!("{worker} waited for its order or for earlier epochs");
            return self.push(unexplained, Delay::Queue, Some((worker, stage)), description);
        };
        // Any worker may be a relay on the way, so one that stood still for most of the time is taken for the cause.
        let pauses = self.timelines.iter().map(|(name, timeline)| (timeline.paused(&period), name));
        match pauses.filter(|(_, name)| *name != worker).max() {
            Some((paused, relay)) if paused > length(&period) / 2 => self.pause(relay, stage, unexplained),
            _ => {
                let description = format!("stage {stage}'s records went from {sender} to {worker}");
                self.push(unexplained, Delay::Exchange, Some((worker, stage)), description);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Activities = [(Activity, Range<u64>)];

    /// The path of epoch 1, which is durable after 5 ms and finishes after 1,000. Times are in milliseconds.
    fn path(workers: &[(&str, &Activities)]) -> Vec<String> {
        let proposed = Instant::now();
        let at = |ms| proposed + Duration::from_millis(ms);
        let milestones = Milestones {
            proposed,
            durable: at(5),
            generation_began: proposed,
            generation_cause: String::new(),
            finished: at(1000),
        };
        let timeline = |spans: &Activities| {
            Timeline(spans.iter().map(|(activity, time)| (activity.clone(), at(time.start)..at(time.end))).collect())
        };
        let timelines = workers.iter().map(|(name, spans)| ((*name).into(), timeline(spans))).collect();
        let describe =
            |step: PathStep| format!("{} {:?} {}", step.duration_ms, step.cause, step.worker.unwrap_or_default());
        find(Epoch(1), &milestones, &timelines).into_iter().map(describe).collect()
    }

    fn computing(stage: u16) -> Activity {
        Activity::Stage(Epoch(1), Stage(stage), None)
    }

    #[test]
    fn the_path_follows_the_last_worker_of_each_stage() {
        let a = [(Activity::Read(Epoch(1)), 5..105), (computing(0), 105..300), (computing(1), 310..320)];
        let b = [(computing(0), 5..6), (Activity::Checkpoint, 200..500), (computing(1), 520..1000)];
        let expected = ["5 Log ", "100 Read a", "195 Compute a", "20 Exchange b", "200 Checkpoint b", "480 Compute b"];
        assert_eq!(path(&[("a", &a), ("b", &b)]), expected);
    }

    #[test]
    fn a_pause_is_told_from_computing_and_from_a_slow_link() {
        let a = [(computing(0), 5..500), (Activity::Paused, 10..490), (computing(1), 990..1000)];
        let relay = [(computing(0), 5..6), (Activity::Paused, 450..985), (computing(1), 985..986)];
        let expected = ["5 Log ", "15 Compute a", "480 Paused a", "490 Paused relay", "10 Compute a"];
        assert_eq!(path(&[("a", &a), ("relay", &relay)]), expected);
    }
}
