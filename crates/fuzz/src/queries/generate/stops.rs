//! Scenarios in which views over a retention are stopped, and resumed some epochs later.

use rand::prelude::*;

use crate::queries::scenario::{Kind, Scenario, Step};

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    with_stops(match seed % 16 {
        0 => super::large::scenario(seed),
        1..8 => super::scenario(seed),
        _ => super::dashboards::scenario(seed),
    })
}

pub(super) fn with_stops(mut scenario: Scenario) -> Scenario {
    let mut rng = SmallRng::seed_from_u64(!scenario.seed);
    for table in scenario.tables.iter_mut().filter(|table| !matches!(table.kind, Kind::Keyed(_))) {
        table.retention_minutes = rng.random_bool(0.8).then_some(1_000_000);
    }
    let (mut names, share) = (Vec::new(), *[0.1, 0.5, 1.0].choose(&mut rng).expect("there are some"));
    for step in std::mem::take(&mut scenario.steps) {
        if let Step::Create(views) = &step {
            names.extend(views.iter().map(|view| view.name.clone()));
        }
        let is_seal = matches!(step, Step::Seal(_));
        scenario.steps.push(step);
        match rng.random_range(0..10) {
            0 | 1 if is_seal => {
                let views = names.iter().filter(|_| rng.random_bool(share)).cloned().collect();
                scenario.steps.push(Step::Stop { views, after_checkpoint: rng.random_bool(0.7) });
            }
            2..5 if is_seal => scenario.steps.push(Step::Resume { together: rng.random_bool(0.7) }),
            _ => {}
        }
    }
    scenario.steps.push(Step::Resume { together: true });
    scenario
}
