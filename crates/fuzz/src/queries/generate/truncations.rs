//! Scenarios in which tables are truncated and dropped among views that share operators.

use rand::prelude::*;

use crate::queries::scenario::{Scenario, Step};

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let mut scenario = if seed.is_multiple_of(4) { super::scenario(seed) } else { super::dashboards::scenario(seed) };
    let [mut rng, mut early] = [!seed, seed.rotate_left(32)].map(SmallRng::seed_from_u64);
    for step in std::mem::take(&mut scenario.steps) {
        let is_seal = matches!(step, Step::Seal(_));
        // A table that goes at once goes in the middle of a backfill.
        let is_dropped = matches!(step, Step::Create(_) | Step::Replan(_)) && early.random_bool(0.2) && seed % 2 == 1;
        scenario.steps.push(step);
        scenario.steps.extend(is_dropped.then(|| Step::DropTable(early.random_range(0..scenario.tables.len()))));
        if is_seal && rng.random_bool(0.25) {
            let table = rng.random_range(0..scenario.tables.len());
            scenario.steps.push(if rng.random_bool(0.6) { Step::Truncate(table) } else { Step::DropTable(table) });
        }
    }
    scenario
}
