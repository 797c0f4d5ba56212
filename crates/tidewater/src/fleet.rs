//! Generates the events. Of every ten, seven are trucks' pings, two are moves through a port's gate, and one is an
//! upsert of a shipment.

use sizes::*;
use time::*;

use crate::random::Dice;

/// How many there are of each kind of entity. Their ids count from zero.
pub mod sizes {
    /// The number of ports.
    pub const PORTS: i64 = 500;
    /// The number of terminals in each port.
    pub const TERMINALS: i64 = 8;
    /// The number of carriers, which operate the trucks.
    pub const CARRIERS: i64 = 150;
    /// The number of customers.
    pub const CUSTOMERS: i64 = 20_000;
    /// The number of trucks.
    pub const TRUCKS: i64 = 2_000_000;
    /// The number of containers.
    pub const CONTAINERS: i64 = 20_000_000;
    /// The number of shipments.
    pub const SHIPMENTS: i64 = 20_000_000;
}

/// Event time, in microseconds.
pub mod time {
    /// The time of the first event: the start of 2027-01-01.
    pub const START: i64 = 1_798_761_600_000_000;
    /// The microseconds in a second.
    pub const SECOND: i64 = 1_000_000;
    /// The microseconds in a minute.
    pub const MINUTE: i64 = 60 * SECOND;
    /// The microseconds in an hour.
    pub const HOUR: i64 = 60 * MINUTE;
}

/// The kinds of cargo.
pub const CARGO: [&str; 5] = ["dry", "reefer", "tank", "hazmat", "empty"];
/// The directions of a move through a gate.
pub const KINDS: [&str; 2] = ["gate_in", "gate_out"];
/// The states that a shipment can be in.
pub const STATUSES: [&str; 5] = ["booked", "loaded", "in_transit", "customs", "delivered"];
/// The regions. A port is in the region whose index is the port's id modulo ten.
pub const REGIONS: [&str; 10] =
    ["baltic", "gulf", "north-sea", "med", "pacific", "atlantic", "china", "asean", "india", "africa"];

const FIRST_VISIT: u64 = 1_000_000_000_000;
/// How long one key stays hot, in minutes of event time.
const HOT_KEY_MINUTES: u64 = 20;

/// The generator of the event stream.
#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    pub seed: u64,
    /// The number of events in one minute of event time.
    pub per_minute: u64,
    /// The fraction of each table's events that have the current hot key, which is a truck, a port and a container, or
    /// a shipment.
    pub hot_share: f64,
}

/// One event of the stream.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    Ping(Ping),
    Move(Move),
    Shipment(Shipment),
}

/// A truck's report of its speed and temperature.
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

/// A container's move into or out of a port.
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

/// The new state of a shipment.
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
    /// A stream without hot keys, with `per_minute` events in each minute of event time.
    pub fn new(seed: u64, per_minute: u64) -> Fleet {
        Fleet { seed, per_minute: per_minute.max(1), hot_share: 0.0 }
    }

    /// The event with this sequence number.
    #[inline]
    pub fn event(&self, seq: u64) -> Event {
        match seq % 10 {
            0..7 => Event::Ping(self.ping(seq)),
            7 | 8 => Event::Move(self.gate_move(seq)),
            _ => Event::Shipment(self.shipment(seq)),
        }
    }

    /// The sequence number of the `gate_in` move that began a visit. `None` if that was before the stream began.
    pub fn arrival(&self, visit_id: i64) -> Option<u64> {
        (visit_id as u64).checked_sub(FIRST_VISIT).map(|slot| slot * 10 + 7)
    }

    #[inline]
    pub(crate) fn dice(&self) -> Dice {
        Dice { seed: self.seed }
    }

    /// An event's time. It rises with the sequence number, but is up to ten seconds out of order.
    #[inline]
    fn clock(&self, seq: u64) -> i64 {
        START + (seq as f64 * (MINUTE as f64 / self.per_minute as f64)) as i64 - self.dice().below(10 * SECOND, seq, 0)
    }

    /// The current hot key among `n` keys, if this event is one of those that have it.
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
        // A visit ends 1 to 25 minutes after it began. The length of the stay depends only on the slot modulo 25, and
        // is a multiple of 25 slots, so each visit ends exactly once.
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
