//! Generates ranges of the event stream as Arrow record batches.

use std::{ops::Range, sync::Arc};

use arrow::array::{Float64Array, RecordBatch};

use crate::{
    CARGO, Fleet, KINDS, Move, Ping, REGIONS, STATUSES, Shipment,
    columns::{batch, bigints, dollars, integers, texts, timestamps},
    sizes::PORTS,
};

/// Tidewater's tables. The last three are used only by the BI mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Ports,
    Pings,
    Moves,
    Shipments,
    Carriers,
    Customers,
    Trucks,
}

impl Table {
    /// The table's name in SQL.
    pub fn name(self) -> &'static str {
        ["ports", "pings", "moves", "shipments", "carriers", "customers", "trucks"][self as usize]
    }

    /// Whether the table has a primary key, which is then its first column.
    pub fn is_keyed(self) -> bool {
        !matches!(self, Table::Pings | Table::Moves)
    }
}

/// One producer's part of the stream: number `index` of `count`. A key always belongs to the same share, so that its
/// rows are sent in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: u64,
    pub count: u64,
}

impl Share {
    /// The whole stream.
    pub const ALL: Share = Share { index: 0, count: 1 };

    /// Whether this share has the rows with this key.
    pub fn owns(self, key: u64) -> bool {
        self.count == 1 || key % self.count == self.index
    }
}

impl Fleet {
    /// The rows that a table holds before the first event, if it has any.
    pub fn initial_rows(&self, table: Table) -> Option<RecordBatch> {
        match table {
            Table::Ports => Some(ports(0..PORTS)),
            Table::Pings | Table::Moves | Table::Shipments => None,
            Table::Carriers | Table::Customers | Table::Trucks => Some(self.initial_dimension(table)),
        }
    }

    /// One share's rows for a table, among the events whose sequence numbers are in `events`, in order.
    pub fn rows(&self, table: Table, events: Range<u64>, share: Share) -> RecordBatch {
        let sequence = self.sequence(table, events.clone(), share);
        match table {
            Table::Ports => ports(0..0),
            Table::Pings => pings(&sequence.map(|seq| self.ping(seq)).collect::<Vec<_>>()),
            Table::Moves => moves(&sequence.map(|seq| self.gate_move(seq)).collect::<Vec<_>>()),
            Table::Shipments => shipments(&sequence.map(|seq| self.shipment(seq)).collect::<Vec<_>>()),
            Table::Carriers | Table::Customers | Table::Trucks => self.dimension_updates(table, events, share),
        }
    }

    /// The sequence numbers in `events` that are this share's pings, moves or shipments. For any other table there are
    /// none.
    pub fn sequence(&self, table: Table, events: Range<u64>, share: Share) -> impl Iterator<Item = u64> {
        let (digits, by_ten) = match table {
            Table::Pings => (0..7, share),
            Table::Moves => (7..9, share),
            Table::Shipments => (9..10, Share::ALL),
            _ => (0..0, share),
        };
        let first = events.start / 10;
        let first = first + (by_ten.index + by_ten.count - first % by_ten.count) % by_ten.count;
        let tens = (first..events.end.div_ceil(10)).step_by(by_ten.count as usize);
        tens.flat_map(move |ten| digits.clone().map(move |digit| ten * 10 + digit))
            .filter(move |seq| events.contains(seq))
            .filter(move |&seq| by_ten == share || share.owns(self.shipment_id(seq) as u64))
    }
}

fn ports(ids: Range<i64>) -> RecordBatch {
    let rows: Vec<_> = ids.collect();
    batch([
        ("port_id", integers(&rows, |&id| id as i32)),
        ("name", texts(&rows, |id| format!("port-{id}"))),
        ("region", texts(&rows, |&id| REGIONS[id as usize % REGIONS.len()])),
    ])
}

fn pings(rows: &[Ping]) -> RecordBatch {
    batch([
        ("seen_at", timestamps(rows, |ping| ping.seen_at)),
        ("truck_id", bigints(rows, |ping| ping.truck_id)),
        ("carrier_id", integers(rows, |ping| ping.carrier_id)),
        ("port_id", integers(rows, |ping| ping.port_id)),
        ("cargo", texts(rows, |ping| CARGO[ping.cargo])),
        ("speed_kph", integers(rows, |ping| ping.speed_kph)),
        ("temp_c", Arc::new(rows.iter().map(|ping| ping.temp_c).collect::<Float64Array>())),
    ])
}

fn moves(rows: &[Move]) -> RecordBatch {
    batch([
        ("seen_at", timestamps(rows, |row| row.seen_at)),
        ("visit_id", bigints(rows, |row| row.visit_id)),
        ("container_id", bigints(rows, |row| row.container_id)),
        ("truck_id", bigints(rows, |row| row.truck_id)),
        ("port_id", integers(rows, |row| row.port_id)),
        ("terminal", integers(rows, |row| row.terminal)),
        ("kind", texts(rows, |row| KINDS[row.kind])),
        ("weight_kg", integers(rows, |row| row.weight_kg)),
    ])
}

fn shipments(rows: &[Shipment]) -> RecordBatch {
    batch([
        ("shipment_id", bigints(rows, |row| row.shipment_id)),
        ("customer_id", integers(rows, |row| row.customer_id)),
        ("carrier_id", integers(rows, |row| row.carrier_id)),
        ("dest_port", integers(rows, |row| row.dest_port)),
        ("status", texts(rows, |row| STATUSES[row.status])),
        ("due_at", timestamps(rows, |row| row.due_at)),
        ("eta", timestamps(rows, |row| row.eta)),
        ("value_usd", dollars(rows, |row| row.value_cents)),
    ])
}
