//! Tables, and writes to them.

use freshet_protocol::work::Operation;
use rand::prelude::*;

use super::{Class, Relation, Scale};
use crate::queries::scenario::{EVENT_TIME, Kind, Step, Table};

pub(super) struct Source {
    position: usize,
    pub table: Table,
    pub relation: Relation,
    /// How many times as many rows and keys it has as a small table.
    bulk: usize,
    /// The columns that have many distinct values.
    wide: Vec<bool>,
}

impl Source {
    pub fn new(position: usize, scale: Scale, rng: &mut SmallRng) -> Self {
        let kind = match rng.random_range(0..10) {
            _ if scale == Scale::Large && position == 1 => Kind::Keyed(1),
            0 | 1 => Kind::AppendOnly,
            2 | 3 => Kind::Watermarked(rng.random_range(0..15)),
            4 | 5 if scale != Scale::Large => Kind::Keyed(2),
            _ => Kind::Keyed(1),
        };
        let mut classes = vec![Class::Int, *[Class::Int, Class::Int, Class::Text].choose(rng).unwrap()];
        classes.extend((0..rng.random_range(1..=5)).map(|_| Class::random(rng)));
        if let Kind::Watermarked(_) = kind {
            classes[EVENT_TIME] = Class::Timestamp;
        }
        Self::with_classes(position, kind, classes, scale, rng)
    }

    pub fn with_classes(position: usize, kind: Kind, classes: Vec<Class>, scale: Scale, rng: &mut SmallRng) -> Self {
        let bulk = match scale {
            Scale::Small => 1,
            Scale::Large if position == 0 => 800,
            _ => 10,
        };
        let wide = classes.iter().map(|_| scale == Scale::Large && rng.random_bool(0.7)).collect();
        let types = classes.iter().map(|class| *class.column_types().choose(rng).unwrap()).collect();
        let name = format!("t{position}");
        let relation = Relation { sql: name.clone(), classes, rows: 16.0 * bulk as f64 };
        Self { position, table: Table { retention_minutes: None, name, types, kind }, relation, bulk, wide }
    }

    pub fn write(&self, minute: i64, rng: &mut SmallRng) -> Step {
        let key = if let Kind::Keyed(columns) = self.table.kind { columns } else { 0 };
        let operation = if key > 0 && rng.random_bool(0.3) { Operation::Delete } else { Operation::Insert };
        let count = rng.random_range(1..=if key > 0 && self.bulk < 100 { 8 } else { 3 } * self.bulk);
        // A few rows among many take other paths than many do.
        let count = if rng.random_bool(0.2) { count.min(3) } else { count };
        let mut cell = |(column, &class): (usize, &Class)| match (column, key) {
            (0, 1) if rng.random_bool(0.05) => Some(rng.random_range(0..4).to_string()),
            (0, 1) => Some(rng.random_range(0..12 * self.bulk).to_string()),
            _ if column < key => Some(class.key(rng)),
            _ if operation == Operation::Delete || rng.random_bool(0.15) => None,
            _ if self.table.types[column] == "bigint" && rng.random_bool(0.03) => Some("3000000000".to_owned()),
            _ if self.wide[column] => Some(wide_value(class, minute, rng)),
            _ => Some(class.value(minute, rng)),
        };
        let rows = (0..count).map(|_| self.relation.classes.iter().enumerate().map(&mut cell).collect()).collect();
        Step::Write { table: self.position, operation, rows }
    }
}

/// Half are the hot key, which changes after a while. The others thin out over a few thousand.
fn wide_value(class: Class, minute: i64, rng: &mut SmallRng) -> String {
    let bound = 3000 >> rng.random_range(0..8);
    let number = if rng.random_bool(0.5) { 1 + minute / 70 } else { rng.random_range(0..bound) };
    match class {
        Class::Int => number.to_string(),
        Class::Decimal | Class::Float => (number as f64 / 4.0).to_string(),
        Class::Text => format!("a{number}"),
        Class::Timestamp => {
            format!("{}:{:02}", &class.value(minute, rng)[.."2027-01-01 00:00".len()], rng.random_range(0..60))
        }
        _ => class.value(minute, rng),
    }
}
