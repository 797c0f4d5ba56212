//! The standard views, computed by hand in one parallel pass over the events. Memory does not grow with their number,
//! so it can check a run of billions. A test holds it against the oracle.

/// A row of anything that converts to a cell.
macro_rules! row {
    ($($cell:expr),*) => { vec![$(Cell::from($cell)),*] };
}

mod cube;
mod moves;
mod pings;
mod shipments;

use std::sync::atomic::AtomicU64;

use freshet_tidewater::{Event, Fleet, Mix, Table};
use rayon::prelude::*;

use super::{Cell, Expected, Input};

pub fn fold(fleet: &Fleet, mix: Mix, input: &Input) -> Expected {
    let mut answers = Answers(mix.views().into_iter().map(|view| (view.name, Vec::new())).collect());
    let events = Events { fleet, mix, input };
    pings::answer(&events, &mut answers);
    moves::answer(&events, &mut answers);
    shipments::answer(&events, &mut answers);
    answers.0
}

struct Events<'a> {
    fleet: &'a Fleet,
    mix: Mix,
    input: &'a Input,
}

impl Events<'_> {
    fn position(&self, table: Table) -> usize {
        let tables = self.mix.tables();
        tables.iter().position(|&other| other == table).unwrap_or(tables.len())
    }

    /// Gives each of a table's events and its sequence number to `add`, in no order. Returns each thread's total.
    fn fold<T: Default + Send>(&self, table: Table, add: impl Fn(&mut T, u64, Event) + Sync) -> Vec<T> {
        let pieces = self.input.pieces(self.position(table));
        let each = pieces.len().div_ceil(rayon::current_num_threads()).max(1);
        let totals = pieces.par_chunks(each).map(|pieces| {
            let mut total = T::default();
            for (events, share) in pieces {
                self.fleet
                    .sequence(table, events.clone(), *share)
                    .for_each(|seq| add(&mut total, seq, self.fleet.event(seq)));
            }
            total
        });
        totals.collect()
    }
}

/// It ignores the views that are not in the mix.
struct Answers(Expected);

impl Answers {
    fn wants(&self, view: &str) -> bool {
        self.0.contains_key(view)
    }

    fn extend(&mut self, view: &str, rows: impl IntoIterator<Item = Vec<Cell>>) {
        if let Some(answer) = self.0.get_mut(view) {
            answer.extend(rows);
        }
    }

    fn push(&mut self, family: &str, member: impl std::fmt::Display, row: Vec<Cell>) {
        self.extend(&format!("{family}_{member}"), [row]);
    }
}

/// The first few by a key.
fn top<T, K: Ord>(items: impl IntoIterator<Item = T>, count: usize, key: impl Fn(&T) -> K) -> impl Iterator<Item = T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable_by_key(key);
    items.into_iter().take(count)
}

fn zeros(count: i64) -> Vec<AtomicU64> {
    (0..count).map(|_| AtomicU64::new(0)).collect()
}

fn dollars(cents: i64) -> Cell {
    Cell::exact(format_args!("{}.{:02}", cents / 100, cents % 100))
}

fn timestamp(micros: i64) -> Cell {
    let time = arrow::temporal_conversions::timestamp_us_to_datetime(micros).expect("event time is near the present");
    Cell::exact(format_args!("{time:?}"))
}

impl From<i64> for Cell {
    fn from(value: i64) -> Cell {
        Cell::exact(value)
    }
}

impl From<i32> for Cell {
    fn from(value: i32) -> Cell {
        Cell::exact(value)
    }
}

impl From<&str> for Cell {
    fn from(value: &str) -> Cell {
        Cell::exact(value)
    }
}

impl From<f64> for Cell {
    fn from(value: f64) -> Cell {
        Cell::Near(value)
    }
}

impl<T: Into<Cell>> From<Option<T>> for Cell {
    fn from(value: Option<T>) -> Cell {
        value.map_or(Cell::Null, Into::into)
    }
}
