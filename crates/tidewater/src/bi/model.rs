//! The tables as a BI tool sees them: facts, the lookups that can be joined to them, and what each field is good for.

use crate::{
    CARGO, KINDS, REGIONS, STATUSES,
    dimensions::{COUNTRIES, FUELS, MAKES, MANAGERS, SEGMENTS, TIERS},
    sizes::*,
};

use Kind::*;

pub struct Source {
    pub table: &'static str,
    /// Expressions in which `@` stands for the table's alias.
    pub fields: &'static [(&'static str, Kind)],
    pub lookups: &'static [Lookup],
}

/// A join on the whole key of another table.
pub struct Lookup {
    pub column: &'static str,
    pub target: &'static Source,
    pub key: &'static str,
    pub alias: &'static str,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// One of a few words: to filter and group by.
    Word(&'static [&'static str]),
    /// One of a few numbers from the first to the second: to filter and group by.
    Code(i64, i64),
    /// One of this many: to filter by, count distinctly and rank.
    Id(i64),
    /// Text with many values: to rank.
    Name,
    /// An exact quantity, mostly between these bounds: to filter by and aggregate.
    Amount(i64, i64),
    /// The same, but a float.
    Reading(i64, i64),
    /// To take the earliest or latest of.
    Time,
    /// An expression with a few values: to group by.
    Bucket,
    /// A condition: to filter by.
    Flag,
}

const fn lookup(column: &'static str, target: &'static Source, key: &'static str, alias: &'static str) -> Lookup {
    Lookup { column, target, key, alias }
}

pub static PINGS: Source = Source {
    table: "pings",
    fields: &[
        ("@.cargo", Word(&CARGO)),
        ("@.carrier_id", Id(CARRIERS)),
        ("@.port_id", Id(PORTS)),
        ("@.speed_kph", Amount(0, 124)),
        ("@.temp_c", Reading(-22, -8)),
        ("@.seen_at", Time),
        ("date_trunc('hour', @.seen_at)", Bucket),
        ("@.speed_kph / 25", Bucket),
        ("CASE WHEN @.speed_kph = 0 THEN 'parked' WHEN @.speed_kph < 90 THEN 'legal' ELSE 'speeding' END", Bucket),
        ("@.temp_c IS NOT NULL", Flag),
    ],
    lookups: &[
        lookup("truck_id", &TRUCK, "truck_id", "truck"),
        lookup("carrier_id", &CARRIER, "carrier_id", "carrier"),
        lookup("port_id", &PORT, "port_id", "port"),
    ],
};

pub static MOVES: Source = Source {
    table: "moves",
    fields: &[
        ("@.kind", Word(&KINDS)),
        ("@.terminal", Code(0, TERMINALS - 1)),
        ("@.port_id", Id(PORTS)),
        ("@.truck_id", Id(TRUCKS)),
        ("@.weight_kg", Amount(2000, 30_000)),
        ("@.seen_at", Time),
        ("date_trunc('hour', @.seen_at)", Bucket),
        ("CAST(extract(hour FROM @.seen_at) AS INT)", Bucket),
        ("@.weight_kg / 5000", Bucket),
    ],
    lookups: &[lookup("truck_id", &TRUCK, "truck_id", "truck"), lookup("port_id", &PORT, "port_id", "port")],
};

pub static SHIPMENT_FACTS: Source = Source {
    table: "shipments",
    fields: &[
        ("@.status", Word(&STATUSES)),
        ("@.customer_id", Id(CUSTOMERS)),
        ("@.carrier_id", Id(CARRIERS)),
        ("@.dest_port", Id(PORTS)),
        ("@.value_usd", Amount(100, 100_000)),
        ("@.eta", Time),
        ("@.due_at", Time),
        ("date_trunc('day', @.due_at)", Bucket),
        ("CASE WHEN @.value_usd < 10000 THEN 'small' WHEN @.value_usd < 60000 THEN 'medium' ELSE 'large' END", Bucket),
        ("@.eta > @.due_at", Flag),
        ("@.eta > @.due_at + INTERVAL '6' HOUR", Flag),
    ],
    lookups: &[
        lookup("customer_id", &CUSTOMER, "customer_id", "customer"),
        lookup("carrier_id", &CARRIER, "carrier_id", "carrier"),
        lookup("dest_port", &PORT, "port_id", "port"),
    ],
};

pub static VISITS: Source = Source {
    table: "visits",
    fields: &[
        ("@.terminal", Code(0, TERMINALS - 1)),
        ("@.port_id", Id(PORTS)),
        ("@.dwell_s", Amount(60, 1500)),
        ("@.weight_kg", Amount(2000, 30_000)),
        ("date_trunc('hour', @.left_at)", Bucket),
        ("@.dwell_s / 300", Bucket),
    ],
    lookups: &[lookup("port_id", &PORT, "port_id", "port")],
};

static TRUCK: Source = Source {
    table: "trucks",
    fields: &[
        ("@.make", Word(&MAKES)),
        ("@.fuel", Word(&FUELS)),
        ("@.axles", Code(2, 6)),
        ("@.built_year", Code(2005, 2026)),
        ("@.built_year / 5 * 5", Bucket),
    ],
    lookups: &[lookup("carrier_id", &CARRIER, "carrier_id", "haulier"), lookup("home_port", &PORT, "port_id", "home")],
};

static CARRIER: Source = Source {
    table: "carriers",
    fields: &[("@.country", Word(&COUNTRIES)), ("@.tier", Word(&TIERS)), ("@.rating", Code(1, 5)), ("@.name", Name)],
    lookups: &[],
};

static CUSTOMER: Source = Source {
    table: "customers",
    fields: &[
        ("@.country", Word(&COUNTRIES)),
        ("@.segment", Word(&SEGMENTS)),
        ("@.manager_id", Id(MANAGERS)),
        ("@.credit_usd", Amount(0, 1_000_000)),
        ("@.name", Name),
        ("@.manager_id IS NULL", Flag),
    ],
    lookups: &[],
};

static PORT: Source = Source {
    table: "ports",
    fields: &[("@.region", Word(&REGIONS)), ("upper(@.region)", Bucket), ("@.name LIKE 'port-1%'", Flag)],
    lookups: &[],
};
