//! Scenarios with spatial joins, in which points move and fences are redrawn. The queries are in `geofences.sql`.

use freshet_protocol::work::Operation;
use rand::prelude::*;

use super::event_time::expand;
use crate::queries::scenario::{Kind, Scenario, Step, Table, View};
use crate::shapes::draw::{AREAS, KINDS, Region};

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (region, types) = match rng.random() {
        true => (Region::of_earth(rng), ["geography(Point)", "geography"]),
        false => (Region::of_plane(rng), ["geometry(Point, 4326)", "geometry(Geometry, 4326)"]),
    };
    let kinds = [Kind::Watermarked(5), Kind::Keyed(1), Kind::Keyed(1), Kind::Keyed(1)];
    let tables = Vec::from_iter(kinds.into_iter().enumerate().map(|(at, kind)| Table {
        name: format!("t{at}"),
        types: vec!["int", "int", "timestamp", types[at / 2]],
        kind,
        retention_minutes: (at == 2).then_some(1000),
    }));
    // With many rows, a probe seeks past most of them, and an epoch's probes share a tree.
    let (keys, size) = *[(6, 1.5), (30, 0.6), (150, 0.15)].choose(rng).unwrap();
    let templates = Vec::from_iter(include_str!("geofences.sql").lines().filter(|line| !line.starts_with("--")));

    let (mut steps, mut minute, mut views) = (Vec::new(), 0, 0);
    for epoch in 0..rng.random_range(6..14) {
        for _ in 0..rng.random_range(if epoch == 0 { 6..9 } else { 0..5 }) {
            let (table, count) = (rng.random_range(0..4), *[1, 2, keys / 2].choose(rng).unwrap());
            let row = |_| {
                let shape = region.shape([&["POINT"][..], &["POINT"], &AREAS, &KINDS][table], size, rng);
                // PostGIS fails to measure a geography with an empty member.
                let shape =
                    if shape.contains("EMPTY") && shape.contains('(') { "POINT EMPTY".to_owned() } else { shape };
                let time = format!("2027-01-01 00:{:02}", (minute + rng.random_range(0..4)).min(59));
                let cells = [
                    rng.random_range(0..keys).to_string(),
                    rng.random_range(0..3).to_string(),
                    time,
                    format!("SRID=4326;{shape}"),
                ];
                cells
                    .into_iter()
                    .enumerate()
                    .map(|(at, cell)| (at % 2 == 0 || rng.random_bool(0.95)).then_some(cell))
                    .collect()
            };
            let rows = (0..count).map(row).collect();
            let operation = if table > 0 && rng.random_bool(0.15) { Operation::Delete } else { Operation::Insert };
            steps.push(Step::Write { table, operation, rows });
        }
        if epoch == 0 || rng.random_bool(0.15) {
            let view = |_| {
                views += 1;
                let reach = format!("{:e}::float8", region.reach(rng) * size);
                let query = expand(templates.choose(rng).unwrap(), rng).replace("$r", &reach);
                View { name: format!("v{views}"), query, is_materialized: true, zone: "UTC" }
            };
            steps.push(Step::Create((0..6).map(view).collect()));
        }
        steps.extend(rng.random_bool(0.1).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=4);
        minute += minutes;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(0.4).then_some(Step::Shake));
        steps.extend(rng.random_bool(0.7).then_some(Step::Compare));
    }
    Scenario { seed, members: rng.random_range(1..=4), tables, steps }
}
