//! The dimension tables of the BI mix. Their updates are sent in addition to the events, and each is for a uniformly
//! random key.

use std::{ops::Range, sync::Arc};

use arrow::array::{Int32Array, RecordBatch};

use crate::{
    Fleet, Share, Table,
    columns::{batch, bigints, dollars, integers, texts},
    sizes::{CARRIERS, CUSTOMERS, PORTS, TRUCKS},
};

pub const COUNTRIES: [&str; 12] = ["cn", "us", "de", "nl", "sg", "in", "br", "pl", "ae", "za", "kr", "es"];
pub const TIERS: [&str; 4] = ["bronze", "silver", "gold", "platinum"];
pub const SEGMENTS: [&str; 7] = ["retail", "food", "auto", "chemicals", "electronics", "pharma", "energy"];
pub const MAKES: [&str; 8] = ["volvo", "scania", "daf", "man", "iveco", "mack", "isuzu", "tata"];
pub const FUELS: [&str; 4] = ["diesel", "lng", "electric", "hydrogen"];
pub const MANAGERS: i64 = 60;

/// One version of a row. Some of its columns are derived from `key` alone, and the others from `draw`, which differs
/// for each update.
struct Version {
    key: u64,
    draw: u64,
}

/// How many keys a table has, and how many events pass between two of its updates.
fn size_and_period(table: Table) -> (i64, u64) {
    match table {
        Table::Trucks => (TRUCKS, 1_000),
        Table::Customers => (CUSTOMERS, 10_000),
        _ => (CARRIERS, 1_000_000),
    }
}

impl Fleet {
    pub(crate) fn initial_dimension(&self, table: Table) -> RecordBatch {
        let keys = 0..size_and_period(table).0 as u64;
        self.dimension(table, &keys.map(|key| Version { key, draw: key }).collect::<Vec<_>>())
    }

    pub(crate) fn dimension_updates(&self, table: Table, events: Range<u64>, share: Share) -> RecordBatch {
        let (size, period) = size_and_period(table);
        let versions = (events.start.div_ceil(period)..events.end.div_ceil(period))
            .map(|update| Version { key: self.dice().below(size, update, 30) as u64, draw: size as u64 + update })
            .filter(|version| share.owns(version.key));
        self.dimension(table, &versions.collect::<Vec<_>>())
    }

    fn dimension(&self, table: Table, rows: &[Version]) -> RecordBatch {
        let dice = self.dice();
        let word = |words: &[&'static str], id, field| words[dice.skewed(words.len() as i64, id, field) as usize];
        match table {
            Table::Trucks => batch([
                ("truck_id", bigints(rows, |row| row.key as i64)),
                // At first a truck has the carrier and the port of its pings.
                ("carrier_id", integers(rows, |row| dice.skewed(CARRIERS, row.draw, 4) as i32)),
                ("home_port", integers(rows, |row| dice.skewed(PORTS, row.draw, 5) as i32)),
                ("make", texts(rows, |row| word(&MAKES, row.key, 31))),
                ("fuel", texts(rows, |row| word(&FUELS, row.draw, 32))),
                ("axles", integers(rows, |row| 2 + dice.below(5, row.key, 33) as i32)),
                ("built_year", integers(rows, |row| 2005 + dice.below(22, row.key, 34) as i32)),
            ]),
            Table::Customers => {
                let manager = |row: &Version| {
                    (dice.uniform(row.draw, 37) >= 0.1).then(|| dice.below(MANAGERS, row.draw, 38) as i32)
                };
                batch([
                    ("customer_id", integers(rows, |row| row.key as i32)),
                    ("name", texts(rows, |row| format!("customer{}", row.key))),
                    ("country", texts(rows, |row| word(&COUNTRIES, row.key, 35))),
                    ("segment", texts(rows, |row| word(&SEGMENTS, row.draw, 36))),
                    ("manager_id", Arc::new(rows.iter().map(manager).collect::<Int32Array>())),
                    ("credit_usd", dollars(rows, |row| dice.below(100_000_000, row.draw, 39))),
                ])
            }
            _ => batch([
                ("carrier_id", integers(rows, |row| row.key as i32)),
                ("name", texts(rows, |row| format!("carrier{}", row.key))),
                ("country", texts(rows, |row| word(&COUNTRIES, row.key, 40))),
                ("tier", texts(rows, |row| word(&TIERS, row.draw, 41))),
                ("rating", integers(rows, |row| 1 + dice.below(5, row.draw, 42) as i32)),
            ]),
        }
    }
}
