//! Scenarios with as-of joins, histories, closed windows and expiring rows, over enough time for operators to forget.
//!
//! The queries are in `event_time.sql` and `clock_changes.sql`.
//! `t0` and `t1` have watermarks, and the rows of `t2` expire and have a history.

use rand::prelude::*;

use super::data::Source;
use super::{Class, Scale};
use crate::queries::scenario::{Kind, Scenario, Step, Table, View};

/// Each changes its clocks 15 or 20 minutes into a scenario. So midnight comes twice, the day before returns, the clocks
/// skip over midnight or on from it, or they go back and forward in the small hours.
const CHANGING_ZONES: &[&str] = &[
    "AAA-23:40BBB-23:50,J200,J2/0:10",
    "AAA-23:35BBB-23:50,J200,J2/0:05",
    "AAA-23:40BBB-23:50,J1/23:55,J200",
    "AAA-23:40BBB-23:50,J2/0,J200",
    "AAA-2:40BBB-2:50,J200,J1/3:05",
    "AAA-2:40BBB-2:50,J1/2:55,J200",
];

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    of_templates(seed, include_str!("event_time.sql"), "UTC")
}

pub(in crate::queries) fn with_clock_changes(seed: u64) -> Scenario {
    of_templates(seed, include_str!("clock_changes.sql"), CHANGING_ZONES[seed as usize % CHANGING_ZONES.len()])
}

fn of_templates(seed: u64, templates: &str, zone: &'static str) -> Scenario {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let kinds =
        [Kind::Watermarked(rng.random_range(0..15)), Kind::Watermarked(rng.random_range(0..15)), Kind::Keyed(1)];
    let source = |(position, kind)| {
        let mut source =
            Source::with_classes(position, kind, vec![Class::Int, Class::Int, Class::Timestamp], Scale::Small, rng);
        let retention_minutes = (kind == Kind::Keyed(1)).then(|| rng.random_range(0..30));
        source.table = Table { types: vec!["int", "int", source.table.types[2]], retention_minutes, ..source.table };
        source
    };
    let sources = Vec::from_iter(kinds.into_iter().enumerate().map(source));
    let templates = Vec::from_iter(templates.lines().filter(|line| !line.starts_with("--")));

    let (mut steps, mut minute, mut views) = (Vec::new(), 0, 0);
    for epoch in 0..rng.random_range(10..24) {
        steps.extend((0..rng.random_range(0..10)).map(|_| sources.choose(rng).unwrap().write(minute, rng)));
        if epoch == 0 || rng.random_bool(0.15) {
            let view = |_| {
                views += 1;
                let query = expand(templates.choose(rng).unwrap(), rng).replace("$zone", zone);
                View { name: format!("v{views}"), query, is_materialized: true, zone }
            };
            steps.push(Step::Create((0..6).map(view).collect()));
        }
        steps.extend(rng.random_bool(0.1).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=5);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(0.3).then_some(Step::Shake));
        steps.extend(rng.random_bool(0.7).then_some(Step::Compare));
    }
    let tables = sources.into_iter().map(|source| source.table).collect();
    let scenario = Scenario { seed, members: rng.random_range(1..=4), tables, steps };
    if rng.random_bool(0.3) { super::stops::with_stops(scenario) } else { scenario }
}

/// Draws one alternative of each `{a|b}`. Those that begin with the same letter and a colon, as in `{k:a|b}`, are drawn alike.
pub(crate) fn expand(template: &str, rng: &mut SmallRng) -> String {
    let draws: [u32; 26] = rng.random();
    let expand_one = |part: &str| {
        let Some((choice, rest)) = part.split_once('}') else { return part.to_owned() };
        let (draw, choice) = match choice.as_bytes() {
            [letter @ b'a'..=b'z', b':', ..] => (draws[usize::from(letter - b'a')], &choice[2..]),
            _ => (rng.random(), choice),
        };
        let alternatives = Vec::from_iter(choice.split('|'));
        [alternatives[draw as usize % alternatives.len()], rest].concat()
    };
    template.split('{').map(expand_one).collect()
}
