//! Makes scenarios, whose queries have exactly one right answer.
//!
//! - Every order that shows in the rows is total.
//! - Data floats are multiples of a quarter, so their sums are exact in any order. Inexact results are only ever a
//!   view's last columns, which nothing reads.
//! - An expression that can fail stands only where SQL says on which rows it is evaluated.
//! - Values come from small sets, so that keys meet and conditions hold.

mod aggregate;
mod class;
mod expression;
mod from;
mod select;
mod subquery;

use freshet_protocol::work::Operation;
use rand::prelude::*;

pub(super) use self::class::Class;
use super::scenario::{EVENT_TIME, Kind, Scenario, Step, Table, View};

/// A guess at a view's rows, beyond which no other reads it. PostgreSQL recomputes it for each reader and epoch.
const READABLE_ROWS_MAX: f64 = 60.0;
const TABLE_ROWS: f64 = 16.0;
/// Some scenarios have so many times the rows, and so fewer joins.
const BULK: usize = 10;

/// A table, a view or a query, whose columns are `c0`, `c1` and so on.
#[derive(Clone)]
struct Relation {
    sql: String,
    classes: Vec<Class>,
    /// A guess.
    rows: f64,
}

/// Writes one query. It is a function of its seeds and its relations, so the same shape can be written again with
/// other constants, or around the same joins.
#[derive(Clone)]
struct Generator {
    shape: SmallRng,
    /// Draws a few of the constants instead of `shape`.
    variant: SmallRng,
    /// Draws the outermost `FROM` instead of `shape`.
    joins: Option<SmallRng>,
    relations: Vec<Relation>,
    /// The tables come first among the relations.
    tables: usize,
    aliases: usize,
    /// How many more subqueries there may be.
    subqueries: usize,
}

impl Generator {
    fn chance(&mut self, probability: f64) -> bool {
        self.shape.random_bool(probability)
    }

    fn below(&mut self, bound: usize) -> usize {
        self.shape.random_range(0..bound)
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("r{}", self.aliases)
    }

    /// Takes one from the allowance, if there is any left.
    fn may_nest(&mut self, probability: f64) -> bool {
        let nests = self.subqueries > 0 && self.chance(probability);
        self.subqueries -= usize::from(nests);
        nests
    }
}

pub(super) fn scenario(seed: u64) -> Scenario {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (tables, mut relations): (Vec<_>, Vec<_>) = (0..rng.random_range(1..=4)).map(|n| table(n, &mut rng)).unzip();
    let (mut steps, bulk) = (Vec::new(), if rng.random_bool(0.1) { BULK } else { 1 });
    relations.iter_mut().for_each(|table| table.rows *= bulk as f64);
    let watermarked = tables.iter().zip(&relations).filter(|(table, _)| matches!(table.kind, Kind::Watermarked(_)));
    let late = watermarked.map(|(_, table)| Relation { sql: format!("{}_late", table.sql), ..table.clone() });
    relations.extend(late.take(1).collect::<Vec<_>>());
    if rng.random_bool(0.7) {
        let first_writes = (0..3 * tables.len()).map(|write| write % tables.len());
        steps.extend(
            first_writes.map(|table| write(table, &tables[table], &relations[table].classes, 0, bulk, &mut rng)),
        );
    }
    let (mut minute, mut names, joins_seed) = (0, 0, rng.random::<u64>());
    // Each query so far, as what wrote it.
    let mut shapes = Vec::<Generator>::new();
    let (shaking, comparing) = (*[0.0, 0.2, 0.7].choose(&mut rng).unwrap(), rng.random_range(0.2..1.0));

    for epoch in 0..rng.random_range(6..18) {
        for _ in 0..rng.random_range(0..=2 * tables.len()) {
            let table = rng.random_range(0..tables.len());
            steps.push(write(table, &tables[table], &relations[table].classes, minute, bulk, &mut rng));
        }
        if rng.random_bool(if epoch == 0 { 0.8 } else { 0.25 }) {
            let mut views = Vec::new();
            for _ in 0..rng.random_range(1..=12) {
                let mut generator = match shapes.choose(&mut rng) {
                    Some(earlier) if rng.random_bool(0.3) => earlier.clone(),
                    _ => Generator {
                        shape: SmallRng::from_rng(&mut rng),
                        variant: rng.clone(),
                        joins: rng
                            .random_bool(0.3)
                            .then(|| SmallRng::seed_from_u64(joins_seed ^ rng.random_range(0..2))),
                        relations: relations.clone(),
                        tables: tables.len(),
                        aliases: 0,
                        subqueries: [0, 0, 0, 1, 1, 1, 2, 2, 3, 5][rng.random_range(0..if bulk > 1 { 4 } else { 10 })],
                    },
                };
                generator.variant = SmallRng::from_rng(&mut rng);
                shapes.push(generator.clone());
                let (is_materialized, name) = (rng.random_bool(0.94), format!("v{names}"));
                let query = generator.view(is_materialized);
                if query.rows <= READABLE_ROWS_MAX && rng.random_bool(0.4) {
                    relations.push(Relation { sql: name.clone(), ..query.clone() });
                }
                views.push(View { name, query: query.sql, is_materialized });
                names += 1;
            }
            steps.push(Step::Create(views));
        }
        if names > 0 && rng.random_bool(0.25) {
            let name = format!("v{}", rng.random_range(0..names));
            relations.retain(|relation| relation.sql != name);
            steps.push(Step::Drop(name));
        }
        let minutes = rng.random_range(0..=8);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(shaking).then_some(Step::Shake));
        steps.extend(rng.random_bool(comparing).then_some(Step::Compare));
    }
    Scenario { seed, members: rng.random_range(1..=4), tables, steps }
}

fn table(number: usize, rng: &mut SmallRng) -> (Table, Relation) {
    let kind = match rng.random_range(0..10) {
        0 | 1 => Kind::AppendOnly,
        2 | 3 => Kind::Watermarked(rng.random_range(0..15)),
        4 | 5 => Kind::Keyed(2),
        _ => Kind::Keyed(1),
    };
    let mut classes = vec![Class::Int, *[Class::Int, Class::Int, Class::Text].choose(rng).unwrap()];
    classes.extend((0..rng.random_range(1..=5)).map(|_| Class::random(rng)));
    if let Kind::Watermarked(_) = kind {
        classes[EVENT_TIME] = Class::Timestamp;
    }
    let types = classes.iter().map(|class| *class.column_types().choose(rng).unwrap()).collect();
    let name = format!("t{number}");
    (Table { name: name.clone(), types, kind }, Relation { sql: name, classes, rows: TABLE_ROWS })
}

fn write(position: usize, table: &Table, classes: &[Class], minute: i64, bulk: usize, rng: &mut SmallRng) -> Step {
    let key = if let Kind::Keyed(columns) = table.kind { columns } else { 0 };
    let operation = if key > 0 && rng.random_bool(0.3) { Operation::Delete } else { Operation::Insert };
    let count = rng.random_range(1..=bulk * if key > 0 { 8 } else { 3 });
    let mut cell = |(column, class): (usize, &Class)| match (column, key) {
        (0, 1) => Some(rng.random_range(0..12 * bulk).to_string()),
        _ if column < key => Some(class.key(rng)),
        _ => (operation == Operation::Insert && rng.random_bool(0.85)).then(|| class.value(minute, rng)),
    };
    let rows = (0..count).map(|_| classes.iter().enumerate().map(&mut cell).collect()).collect();
    Step::Write { table: position, operation, rows }
}
