//! Scenarios in which rows expire between one `CREATE` and the next, so that views of one table cover different rows.

use rand::prelude::*;

use crate::queries::scenario::{Kind, Scenario, Step, View};

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let mut rng = SmallRng::seed_from_u64(seed.rotate_left(32) ^ 1);
    let mut scenario = match rng.random_range(0..8) {
        0 => super::scenario(seed),
        1 => super::truncations::scenario(seed),
        2..5 => super::stops::scenario(seed),
        _ => super::dashboards::scenario(seed),
    };
    for table in scenario.tables.iter_mut().filter(|table| table.kind == Kind::AppendOnly) {
        table.retention_minutes = [1, 5, 5, 20].choose(&mut rng).copied();
    }
    let mut postponed: Vec<View> = Vec::new();
    for step in std::mem::take(&mut scenario.steps) {
        match step {
            // PostgreSQL fixes what a plain view covers when it is created, and Freshet only when it is read.
            Step::Create(views) => postponed.extend(views.into_iter().map(|it| View { is_materialized: true, ..it })),
            Step::Seal(_) if !postponed.is_empty() => {
                let count = rng.random_range(1..=postponed.len().div_ceil(2));
                scenario.steps.extend([Step::Create(postponed.drain(..count).collect()), step]);
            }
            // It is refused if it would cost a view the rows that have expired.
            Step::Truncate(_) => {}
            _ => scenario.steps.push(step),
        }
    }
    scenario
}
