//! The events. Of each ten, seven are pings, two are gate moves and one is a shipment upsert.

use sizes::*;
use time::*;

use crate::random::Dice;

/// How many there are of each. Ids count from zero.
pub mod sizes {
    pub const PORTS: i64 = 500;
    pub const TERMINALS: i64 = 8;
    pub const CARRIERS: i64 = 150;
    pub const CUSTOMERS: i64 = 20_000;
    pub const TRUCKS: i64 = 2_000_000;
    pub const CONTAINERS: i64 = 20_000_000;
    pub const SHIPMENTS: i64 = 20_000_000;
}

/// Event time, in microseconds.
pub mod time {
    /// 2027-01-01.
    pub const START: i64 = 1_798_761_600_000_000;
    pub const SECOND: i64 = 1_000_000;
    pub const MINUTE: i64 = 60 * SECOND;
    pub const HOUR: i64 = 60 * MINUTE;
}

pub const CARGO: [&str; 5] = ["dry", "reefer", "tank", "hazmat", "empty"];
pub const KINDS: [&str; 2] = ["gate_in", "gate_out"];
pub const STATUSES: [&str; 5] = ["booked", "loaded", "in_transit", "customs", "delivered"];
/// A port's region is its id modulo ten.
pub const REGIONS: [&str; 10] =
    ["baltic", "gulf", "north-sea", "med", "pacific", "atlantic", "china", "asean", "india", "africa"];

const FIRST_VISIT: u64 = 1_000_000_000_000;
/// How long one key stays hot, in minutes of event time.
const HOT_KEY_MINUTES: u64 = 20;

#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    pub seed: u64,
    /// Events in one minute of event time.
    pub per_minute: u64,
    /// The share of each table's events that fall on one key: a truck, a port and container, or a shipment.
    pub hot_share: f64,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Ping(Ping),
    Move(Move),
    Shipment(Shipment),
}

#[derive(Clone, Copy, Debug)]
pub struct Ping {
    pub seen_at: i64,
    pub truck_id: i64,
    pub carrier_id: i32,
    pub port_id: i32,
    /// An index into [`CARGO`].
    pub cargo: usize,
    pub speed_kph: i32,
    pub temp_c: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub seen_at: i64,
    pub visit_id: i64,
    pub container_id: i64,
    pub truck_id: i64,
    pub port_id: i32,
    pub terminal: i32,
    /// An index into [`KINDS`].
    pub kind: usize,
    pub weight_kg: i32,
}

#[derive(Clone, Copy, Debug)]
pub struct Shipment {
    pub shipment_id: i64,
    pub customer_id: i32,
    pub carrier_id: i32,
    pub dest_port: i32,
    /// An index into [`STATUSES`].
    pub status: usize,
    pub due_at: i64,
    pub eta: i64,
    pub value_cents: i64,
}

impl Fleet {
    pub fn new(seed: u64, per_minute: u64) -> Fleet {
        Fleet { seed, per_minute: per_minute.max(1), hot_share: 0.0 }
    }

    #[inline]
    pub fn event(&self, seq: u64) -> Event {
        match seq % 10 {
            0..7 => Event::Ping(self.ping(seq)),
            7 | 8 => Event::Move(self.gate_move(seq)),
            _ => Event::Shipment(self.shipment(seq)),
        }
    }

    /// The sequence number of the move by which a visit came in, unless that was before the stream began.
    pub fn arrival(&self, visit_id: i64) -> Option<u64> {
        (visit_id as u64).checked_sub(FIRST_VISIT).map(|slot| slot * 10 + 7)
    }

    #[inline]
    pub(crate) fn dice(&self) -> Dice {
        Dice { seed: self.seed }
    }

    /// Event time follows the send order, up to ten seconds out of order.
    #[inline]
    fn clock(&self, seq: u64) -> i64 {
        START + (seq as f64 * (MINUTE as f64 / self.per_minute as f64)) as i64 - self.dice().below(10 * SECOND, seq, 0)
    }

    /// The key below `n` that is hot around `seq`, if the event falls on it.
    #[inline]
    fn hot(&self, n: i64, seq: u64) -> Option<i64> {
        let is_hot = self.hot_share > 0.0 && self.dice().uniform(seq, 22) < self.hot_share;
        is_hot.then(|| self.dice().below(n, seq / (self.per_minute * HOT_KEY_MINUTES), 23))
    }

    #[inline]
    pub(crate) fn ping(&self, seq: u64) -> Ping {
        let dice = self.dice();
        let truck_id = self.hot(TRUCKS, seq).unwrap_or_else(|| dice.below(TRUCKS, seq, 1));
        let truck = truck_id as u64;
        let cargo = dice.skewed(CARGO.len() as i64, truck, 2) as usize;
        let reports = CARGO[cargo] == "reefer" && dice.uniform(seq, 3) >= 0.01;
        Ping {
            seen_at: self.clock(seq),
            truck_id,
            carrier_id: dice.skewed(CARRIERS, truck, 4) as i32,
            port_id: dice.skewed(PORTS, truck, 5) as i32,
            cargo,
            speed_kph: (dice.below(150, seq, 6) - 25).max(0) as i32,
            temp_c: reports.then(|| ((dice.uniform(seq, 7) * 14.0 - 22.0) * 10.0).round_ties_even() / 10.0),
        }
    }

    #[inline]
    pub(crate) fn gate_move(&self, seq: u64) -> Move {
        let (dice, leaving, slot) = (self.dice(), seq % 10 == 8, seq / 10);
        // A visit leaves 1 to 25 minutes after it came, by its lane; each leaves exactly once.
        let stay = (slot % 25 + 1) * (self.per_minute / 250).max(1) * 25;
        let visit = FIRST_VISIT + slot - if leaving { stay } else { 0 };
        // Both moves of a visit must agree on whether it is hot.
        let hot = |n| self.hot(n, self.arrival(visit as i64)?);
        Move {
            seen_at: self.clock(seq),
            visit_id: visit as i64,
            container_id: hot(CONTAINERS).unwrap_or_else(|| dice.below(CONTAINERS, visit, 8)),
            truck_id: hot(TRUCKS).unwrap_or_else(|| dice.below(TRUCKS, seq, 9)),
            port_id: hot(PORTS).unwrap_or_else(|| dice.skewed(PORTS, visit, 10)) as i32,
            terminal: dice.below(TERMINALS, visit, 11) as i32,
            kind: leaving.into(),
            weight_kg: 2000 + dice.below(28_000, visit, 12) as i32,
        }
    }

    #[inline]
    pub(crate) fn shipment_id(&self, seq: u64) -> i64 {
        let dice = self.dice();
        self.hot(SHIPMENTS, seq).unwrap_or_else(|| match dice.uniform(seq, 13) < 0.5 {
            true => dice.skewed(SHIPMENTS, seq, 14),
            false => dice.below(SHIPMENTS, seq, 14),
        })
    }

    #[inline]
    pub(crate) fn shipment(&self, seq: u64) -> Shipment {
        let (dice, shipment_id) = (self.dice(), self.shipment_id(seq));
        let shipment = shipment_id as u64;
        let due_at = START + dice.below(240, shipment, 15) * HOUR;
        Shipment {
            shipment_id,
            customer_id: dice.skewed(CUSTOMERS, shipment, 17) as i32,
            carrier_id: dice.skewed(CARRIERS, shipment, 18) as i32,
            dest_port: dice.skewed(PORTS, shipment, 19) as i32,
            status: dice.below(STATUSES.len() as i64, seq, 20) as usize,
            due_at,
            eta: due_at + (dice.below(2880, seq, 21) - 2160) * MINUTE,
            value_cents: 10_000 + dice.below(9_990_000, shipment, 16),
        }
    }
}
