//! Makes scenarios, whose queries have exactly one right answer.
//!
//! - Every order that shows in the rows is total.
//! - Data floats are multiples of a quarter, so their sums are exact in any order. Inexact results are only ever a
//!   view's last columns, which nothing reads.
//! - An expression that can fail stands only where SQL says on which rows it is evaluated.
//! - Values come from small sets, so that keys meet and conditions hold.

mod aggregate;
mod class;
pub(super) mod dashboards;
mod data;
pub(super) mod event_time;
mod expression;
mod from;
pub(super) mod geofences;
mod idiom;
pub(super) mod large;
pub(super) mod retentions;
pub(super) mod rules;
mod script;
mod select;
pub(super) mod stops;
mod subquery;
pub(super) mod times;
pub(super) mod truncations;

use rand::prelude::*;

pub(super) use self::class::Class;
pub(super) use self::script::{idioms, scenario};

/// How many rows a scenario has. The more, the tamer its joins, since PostgreSQL recomputes them in every epoch.
#[derive(Clone, Copy, PartialEq)]
enum Scale {
    /// A dozen rows a table.
    Small,
    /// Ten times that.
    Medium,
    /// Ten thousand in the first table, half of them on one key. Only this many make operators spread, page and spill.
    Large,
}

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
    /// Draws this share of the constants instead of `shape`.
    variant: SmallRng,
    variety: f64,
    /// Draws the outermost `FROM` instead of `shape`.
    joins: Option<SmallRng>,
    relations: Vec<Relation>,
    /// The tables come first among the relations.
    tables: usize,
    /// The positions of those whose key is their first column.
    dimensions: Vec<usize>,
    scale: Scale,
    only_idioms: bool,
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

    fn is_family(&self) -> bool {
        self.variety > 0.5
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
