//! Scenarios in which tables are truncated and dropped among views that share operators.

use rand::prelude::*;

use crate::queries::scenario::{Scenario, Step};

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let mut scenario = if seed.is_multiple_of(4) { super::scenario(seed) } else { super::dashboards::scenario(seed) };
    let mut rng = SmallRng::seed_from_u64(!seed);
    for step in std::mem::take(&mut scenario.steps) {
        let is_seal = matches!(step, Step::Seal(_));
        scenario.steps.push(step);
        if is_seal && rng.random_bool(0.25) {
            let table = rng.random_range(0..scenario.tables.len());
            scenario.steps.push(if rng.random_bool(0.6) { Step::Truncate(table) } else { Step::DropTable(table) });
        }
    }
    scenario
}
