//! Nexmark, the usual benchmark of streaming engines: an auction site's people, auctions and bids. One query at a time.

use std::ops::Range;

use ::nexmark::{
    EventGenerator,
    config::NexmarkConfig,
    event::{Auction, Bid, Event, EventType, Person},
};
use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use freshet_tidewater::{
    Share, View,
    columns::{batch, bigints, texts, timestamps},
    time::START,
};

use crate::{
    verify::{Expected, Input},
    workload::{Table, Workload},
};

/// Each table's name and kind of event, and where that kind comes in each round of fifty events.
const TABLES: [(&str, EventType, Range<u64>); 3] =
    [("person", EventType::Person, 0..1), ("auction", EventType::Auction, 1..4), ("bid", EventType::Bid, 4..ROUND)];
const ROUND: u64 = 50;

pub struct Nexmark {
    view: View,
    generator: EventGenerator,
}

impl Nexmark {
    pub fn new(name: &str, per_minute: u64) -> Result<Nexmark> {
        let mut queries =
            include_str!("queries.sql").split_terminator(";\n").filter_map(|text| text.trim().split_once('\n'));
        let (_, query) = (queries.find(|(comment, _)| comment.starts_with(&format!("-- {name}:"))))
            .context("--mix: Nexmark's queries here are q0 to q9, q11, and q15 to q20")?;
        let rate = per_minute as usize;
        let (base_time, us_per_unit) = (START as u64 / 1000, 60_000_000);
        let config = NexmarkConfig { base_time, first_rate: rate, next_rate: rate, us_per_unit, ..Default::default() };
        let view = View { name: name.to_owned(), query: query.to_owned(), family: None };
        Ok(Nexmark { view, generator: EventGenerator::new(config) })
    }
}

impl Workload for Nexmark {
    fn tables(&self) -> Vec<Table> {
        TABLES.map(|(name, ..)| Table { name, is_keyed: false }).into()
    }

    fn create_tables(&self) -> String {
        include_str!("schema.sql").to_owned()
    }

    fn create_building_blocks(&self, portable: bool) -> &'static str {
        if portable { include_str!("portable_windows.sql") } else { include_str!("windows.sql") }
    }

    fn views(&self) -> Vec<View> {
        vec![self.view.clone()]
    }

    fn initial_rows(&self, _: usize) -> Option<RecordBatch> {
        None
    }

    fn rows(&self, table: usize, events: Range<u64>, share: Share) -> RecordBatch {
        let (_, kind, places) = TABLES[table].clone();
        // The generator numbers the events of one kind by themselves.
        let before = |event: u64| {
            event / ROUND * (places.end - places.start) + (event % ROUND).clamp(places.start, places.end) - places.start
        };
        let mut numbers = (before(events.start)..before(events.end)).filter(|&number| share.owns(number)).peekable();
        let first = numbers.peek().copied().unwrap_or(0);
        let generator = self.generator.clone().with_type_filter(kind).with_offset(first).with_step(share.count);
        let (mut new_people, mut new_auctions, mut new_bids) = (Vec::new(), Vec::new(), Vec::new());
        for event in generator.take(numbers.count()) {
            match event {
                Event::Person(person) => new_people.push(person),
                Event::Auction(auction) => new_auctions.push(auction),
                Event::Bid(bid) => new_bids.push(bid),
            }
        }
        match kind {
            EventType::Person => people(&new_people),
            EventType::Auction => auctions(&new_auctions),
            EventType::Bid => bids(&new_bids),
        }
    }

    fn fold(&self, _: &Input) -> Option<Expected> {
        None
    }
}

fn people(rows: &[Person]) -> RecordBatch {
    batch([
        ("id", bigints(rows, |row| row.id as i64)),
        ("name", texts(rows, |row| &row.name)),
        ("email_address", texts(rows, |row| &row.email_address)),
        ("credit_card", texts(rows, |row| &row.credit_card)),
        ("city", texts(rows, |row| &row.city)),
        ("state", texts(rows, |row| &row.state)),
        ("date_time", timestamps(rows, |row| row.date_time as i64 * 1000)),
        ("extra", texts(rows, |row| &row.extra)),
    ])
}

fn auctions(rows: &[Auction]) -> RecordBatch {
    batch([
        ("id", bigints(rows, |row| row.id as i64)),
        ("item_name", texts(rows, |row| &row.item_name)),
        ("description", texts(rows, |row| &row.description)),
        ("initial_bid", bigints(rows, |row| row.initial_bid as i64)),
        ("reserve", bigints(rows, |row| row.reserve as i64)),
        ("date_time", timestamps(rows, |row| row.date_time as i64 * 1000)),
        ("expires", timestamps(rows, |row| row.expires as i64 * 1000)),
        ("seller", bigints(rows, |row| row.seller as i64)),
        ("category", bigints(rows, |row| row.category as i64)),
        ("extra", texts(rows, |row| &row.extra)),
    ])
}

fn bids(rows: &[Bid]) -> RecordBatch {
    batch([
        ("auction", bigints(rows, |row| row.auction as i64)),
        ("bidder", bigints(rows, |row| row.bidder as i64)),
        ("price", bigints(rows, |row| row.price as i64)),
        ("channel", texts(rows, |row| &row.channel)),
        ("url", texts(rows, |row| &row.url)),
        ("date_time", timestamps(rows, |row| row.date_time as i64 * 1000)),
        ("extra", texts(rows, |row| &row.extra)),
    ])
}
