//! The course of a scenario: what is written, created and dropped in which epoch.

use rand::prelude::*;

use super::data::Source;
use super::{Generator, Relation, Scale};
use crate::queries::scenario::{Kind, Scenario, Step, View};

/// How many times a table's rows a view may be guessed to have, and still be read by others.
const READABLE_GROWTH_MAX: f64 = 4.0;

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    scenario_of(seed, false)
}

/// Each of its views is an idiom, whose answer no query around it can hide.
pub(in crate::queries) fn idioms(seed: u64) -> Scenario {
    scenario_of(seed, true)
}

fn scenario_of(seed: u64, only_idioms: bool) -> Scenario {
    let mut rng = SmallRng::seed_from_u64(seed);
    let scale = match rng.random_range(0..100) {
        0..2 if !only_idioms => Scale::Large,
        2..12 => Scale::Medium,
        _ => Scale::Small,
    };
    let tables = rng.random_range(if scale == Scale::Large { 2..=3 } else { 1..=4 });
    let sources: Vec<_> = (0..tables).map(|position| Source::new(position, scale, &mut rng)).collect();
    let mut views = Views::new(&sources, scale, only_idioms, &mut rng);
    let (shaking, comparing) = (*[0.0, 0.2, 0.7].choose(&mut rng).unwrap(), rng.random_range(0.2..1.0));

    let (mut steps, mut minute) = (Vec::new(), 0);
    if rng.random_bool(0.7) {
        steps.extend(sources.iter().cycle().take(3 * tables).map(|source| source.write(minute, &mut rng)));
    }
    // A hot key is spread only some epochs after it is noticed.
    for epoch in 0..rng.random_range(if scale == Scale::Large { 16..28 } else { 6..18 }) {
        for _ in 0..rng.random_range(0..=2 * tables) {
            steps.push(sources.choose(&mut rng).unwrap().write(minute, &mut rng));
        }
        if rng.random_bool(if epoch == 0 {
            0.8
        } else if scale == Scale::Large {
            0.1
        } else {
            0.25
        }) {
            steps.push(Step::Create(views.create(&mut rng)));
        }
        steps.extend(rng.random_bool(0.25).then(|| Step::Drop(views.drop(&mut rng))));
        steps.extend(rng.random_bool(0.2).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=8);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(shaking).then_some(Step::Shake));
        steps.extend(rng.random_bool(comparing).then_some(Step::Compare));
    }
    let tables = sources.into_iter().map(|source| source.table).collect();
    Scenario { seed, members: rng.random_range(1..=4), tables, steps }
}

struct Views {
    /// What a new shape starts from. Its relations are those that exist.
    blank: Generator,
    /// Each query so far, as what wrote it.
    shapes: Vec<Generator>,
    /// Of the few `FROM` clauses that many views have in common.
    joins_seed: u64,
}

impl Views {
    fn new(sources: &[Source], scale: Scale, only_idioms: bool, rng: &mut SmallRng) -> Self {
        let watermarked = sources.iter().find(|source| matches!(source.table.kind, Kind::Watermarked(_)));
        let late = watermarked
            .map(|Source { relation, .. }| Relation { sql: format!("{}_late", relation.sql), ..relation.clone() });
        let blank = Generator {
            shape: rng.clone(),
            variant: rng.clone(),
            variety: 0.3,
            joins: None,
            relations: sources.iter().map(|source| source.relation.clone()).chain(late).collect(),
            tables: sources.len(),
            dimensions: (0..sources.len()).filter(|&table| sources[table].table.kind == Kind::Keyed(1)).collect(),
            scale,
            only_idioms,
            aliases: 0,
            subqueries: 0,
        };
        Self { blank, shapes: Vec::new(), joins_seed: rng.random() }
    }

    /// A family of one shape, or else some new shapes and some variants of old ones.
    fn create(&mut self, rng: &mut SmallRng) -> Vec<View> {
        if rng.random_bool(0.12) {
            let family = Generator { variety: 0.8, subqueries: rng.random_range(0..2), ..self.new_shape(rng) };
            return (0..rng.random_range(4..30)).map(|_| self.write(family.clone(), rng)).collect();
        }
        let count = rng.random_range(1..=12);
        let view = |_| match self.shapes.choose(rng) {
            Some(earlier) if rng.random_bool(0.3) => self.write(earlier.clone(), rng),
            _ => self.write(self.new_shape(rng), rng),
        };
        (0..count).map(view).collect()
    }

    fn new_shape(&self, rng: &mut SmallRng) -> Generator {
        let allowances: &[usize] =
            if self.blank.scale == Scale::Small { &[0, 0, 0, 1, 1, 1, 2, 2, 3, 5] } else { &[0, 0, 1] };
        Generator {
            shape: SmallRng::from_rng(rng),
            joins: rng.random_bool(0.3).then(|| SmallRng::seed_from_u64(self.joins_seed ^ rng.random_range(0..2))),
            subqueries: *allowances.choose(rng).unwrap(),
            ..self.blank.clone()
        }
    }

    fn write(&mut self, shape: Generator, rng: &mut SmallRng) -> View {
        let (is_materialized, name) = (rng.random_bool(0.94), format!("v{}", self.shapes.len()));
        let query = Generator { variant: SmallRng::from_rng(rng), ..shape.clone() }.view(is_materialized);
        self.shapes.push(shape);
        if query.rows <= READABLE_GROWTH_MAX * self.blank.relations[0].rows && rng.random_bool(0.4) {
            self.blank.relations.push(Relation { sql: name.clone(), ..query.clone() });
        }
        View { name, query: query.sql, is_materialized, zone: "UTC" }
    }

    fn drop(&mut self, rng: &mut SmallRng) -> String {
        let name = format!("v{}", rng.random_range(0..=self.shapes.len()));
        self.blank.relations.retain(|relation| relation.sql != name);
        name
    }
}
