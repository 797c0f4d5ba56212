//! Puts infinite times into a scenario's rows, and has its views made in several time zones.

use rand::prelude::*;

use crate::queries::scenario::{Scenario, Step, View};

/// A scenario starts at midnight UTC on 1 January. After 40 minutes, the clocks of the third zone go forward and those
/// of the fourth go back. In the fifth, midnight comes after 45 minutes. The last falls back across the start of
/// 2 January after 30 minutes.
const ZONES: &[&str] = &[
    "UTC",
    "America/New_York",
    "AAA-2BBB,J1/2:40,J200",
    "AAA-2BBB,J200,J1/3:40",
    "AAA0:45",
    "AAA-23:10BBB-23:50,J200,J2/0:20",
];

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let mut scenario = [super::scenario, super::idioms, super::dashboards::scenario][seed as usize % 3](seed);
    let Scenario { tables, steps, .. } = &mut scenario;
    let rng = &mut SmallRng::seed_from_u64(seed);
    let views = steps.iter().flat_map(|step| if let Step::Create(views) = step { &views[..] } else { &[] });
    let views = Vec::from_iter(views.cloned());
    // PostgreSQL computes a view in its reader's zone, so views that read one another must have the same.
    let stands_alone =
        |view: &View| views.iter().all(|other| !other.query.contains(&view.name) && !view.query.contains(&other.name));
    // PostgreSQL's `age` is nearly a month where the later of two instants has the earlier local time.
    let zones = if views.iter().any(|view| view.query.contains("age(")) { &ZONES[..3] } else { ZONES };
    let usual_zone = zones.choose(rng).unwrap();
    let infinite_share = *[0.0, 0.03, 0.15].choose(rng).unwrap();
    for step in steps {
        match step {
            Step::Create(views) => {
                for view in views {
                    view.zone = if stands_alone(view) { zones.choose(rng).unwrap() } else { usual_zone };
                }
            }
            Step::Write { table, rows, .. } => {
                for (cell, ty) in rows.iter_mut().flat_map(|row| row.iter_mut().zip(&tables[*table].types)) {
                    if (ty.starts_with("timestamp") || *ty == "date")
                        && cell.is_some()
                        && rng.random_bool(infinite_share)
                    {
                        *cell = ["infinity", "-infinity"].choose(rng).map(|name| name.to_string());
                    }
                }
            }
            _ => {}
        }
    }
    scenario
}
