//! Makes a scenario smaller for as long as it still shows the same kind of finding.

use std::time::{Duration, Instant};

use super::marks;
use super::play::Finding;
use super::scenario::{Scenario, Step};

const TIME_MAX: Duration = Duration::from_secs(30);

pub(super) fn shrink(
    scenario: Scenario,
    finding: Finding,
    play: impl FnMut(&Scenario) -> Option<Finding>,
) -> (Scenario, Finding) {
    let mut shrinker = Shrinker { scenario, finding, play, deadline: Instant::now() + TIME_MAX, progressed: true };
    while std::mem::take(&mut shrinker.progressed) {
        shrinker.drop_other_views();
        shrinker.drop_steps();
        shrinker.attempt(Scenario { members: 1, ..shrinker.scenario.clone() }, shrinker.scenario.members > 1);
        shrinker.simplify_steps(fewer_items);
        shrinker.simplify_steps(simpler_queries);
    }
    (shrinker.scenario, shrinker.finding)
}

struct Shrinker<P> {
    scenario: Scenario,
    finding: Finding,
    play: P,
    deadline: Instant,
    progressed: bool,
}

impl<P: FnMut(&Scenario) -> Option<Finding>> Shrinker<P> {
    /// Keeps the candidate if it is smaller and shows the finding.
    fn attempt(&mut self, candidate: Scenario, is_smaller: bool) -> bool {
        let finding = (is_smaller && Instant::now() < self.deadline).then(|| (self.play)(&candidate)).flatten();
        let Some(finding) = finding.filter(|finding| finding.kind == self.finding.kind) else { return false };
        (self.scenario, self.finding, self.progressed) = (candidate, finding, true);
        true
    }

    /// Most findings need only their own view and those that it reads.
    fn drop_other_views(&mut self) {
        let mut candidate = self.scenario.clone();
        let (mut mentions, mut is_smaller) = (self.finding.detail.replace(':', " "), false);
        for step in candidate.steps.iter_mut().rev() {
            let Step::Create(views) = step else { continue };
            for position in (0..views.len()).rev() {
                if mentions.split(' ').any(|word| word == views[position].name) {
                    mentions = format!("{mentions} {}", views[position].query);
                } else {
                    views.remove(position);
                    is_smaller = true;
                }
            }
        }
        self.attempt(candidate, is_smaller);
    }

    /// In runs that halve.
    fn drop_steps(&mut self) {
        for run in [32, 16, 8, 4, 2, 1] {
            for start in (0..self.scenario.steps.len()).step_by(run).rev() {
                let mut candidate = self.scenario.clone();
                candidate.steps.drain(start..candidate.steps.len().min(start + run));
                self.attempt(candidate, true);
            }
        }
    }

    fn simplify_steps(&mut self, variants: fn(&Step) -> Vec<Step>) {
        for position in 0..self.scenario.steps.len() {
            // After a success the variants are new, but the earlier ones would mostly fail again.
            let mut tried = 0;
            while let Some(step) = variants(&self.scenario.steps[position]).into_iter().nth(tried) {
                let mut candidate = self.scenario.clone();
                candidate.steps[position] = step;
                tried += usize::from(!self.attempt(candidate, true));
            }
        }
    }
}

fn fewer_items(step: &Step) -> Vec<Step> {
    fn without_each<T: Clone>(items: &[T]) -> impl Iterator<Item = Vec<T>> {
        let run = items.len().div_ceil(8).max(1);
        let starts = (0..items.len()).step_by(run).filter(|_| items.len() > 1);
        starts.map(move |start| [&items[..start], &items[items.len().min(start + run)..]].concat())
    }
    match step {
        &Step::Write { table, operation, ref rows } => {
            without_each(rows).map(|rows| Step::Write { table, operation, rows }).collect()
        }
        Step::Create(views) => without_each(views).map(Step::Create).collect(),
        _ => Vec::new(),
    }
}

fn simpler_queries(step: &Step) -> Vec<Step> {
    let Step::Create(views) = step else { return Vec::new() };
    let with = |position: usize, query| {
        let mut views = views.clone();
        views[position].query = query;
        Step::Create(views)
    };
    let queries = views
        .iter()
        .enumerate()
        .flat_map(|(at, view)| marks::simpler(&view.query).into_iter().map(move |query| (at, query)));
    queries.map(|(position, query)| with(position, query)).collect()
}
