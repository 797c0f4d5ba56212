//! The standard views: twenty one-offs, and seven families whose members differ in their constants.

use crate::{REGIONS, View};

const LATE: &str = "status <> 'delivered' AND eta > due_at";

/// A set of views that differ only in their constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    DwellPort,
    LateCustomer,
    GatesPort,
    AtRiskCarrier,
    SpeedingCarrier,
    Desk,
    TrucksPort,
}

/// Each family, its name, and how many members it has among the standard 1,200 views.
pub const FAMILIES: [(Family, &str, usize); 7] = [
    (Family::DwellPort, "dwell_port", 300),
    (Family::LateCustomer, "late_customer", 250),
    (Family::GatesPort, "gates_port", 150),
    (Family::AtRiskCarrier, "at_risk_carrier", 150),
    (Family::SpeedingCarrier, "speeding_carrier", 150),
    (Family::Desk, "desk", 100),
    (Family::TrucksPort, "trucks_port", 80),
];

/// The twenty views that are in no family.
pub fn one_offs() -> impl Iterator<Item = View> {
    include_str!("../sql/one_offs.sql").lines().map(|statement| {
        let definition = statement.trim_start_matches("CREATE MATERIALIZED VIEW ").trim_end_matches(';');
        let (name, query) = definition.split_once(" AS ").expect("each line creates a view");
        View { name: name.to_owned(), query: query.to_owned(), family: None }
    })
}

/// The speed above which a carrier's trucks count as speeding.
pub fn speed_limit(carrier: usize) -> usize {
    80 + carrier * 7 % 30
}

/// The region that a desk watches, and the least value in dollars that it cares about.
pub fn desk(member: usize) -> (usize, usize) {
    (member % REGIONS.len(), member / REGIONS.len() * 9000)
}

impl Family {
    /// The family's view number `n`.
    pub fn member(self, n: usize) -> View {
        let query = match self {
            Family::DwellPort => format!(
                "SELECT terminal, count(*) AS visits, avg(dwell_s) AS avg_s, max(dwell_s) AS max_s FROM visits \
                 WHERE port_id = {n} GROUP BY terminal"
            ),
            Family::LateCustomer => format!(
                "SELECT status, count(*) AS late, sum(value_usd) AS usd FROM shipments \
                 WHERE customer_id = {n} AND {LATE} GROUP BY status"
            ),
            Family::GatesPort => format!(
                "SELECT date_trunc('minute', seen_at) AS minute_start, kind, count(*) AS n, sum(weight_kg) AS kg \
                 FROM moves WHERE port_id = {n} GROUP BY 1, 2"
            ),
            Family::AtRiskCarrier => format!(
                "SELECT shipment_id, dest_port, value_usd FROM shipments WHERE carrier_id = {n} AND {LATE} \
                 ORDER BY value_usd DESC, shipment_id LIMIT 10"
            ),
            Family::SpeedingCarrier => format!(
                "SELECT cargo, count(*) AS n, max(speed_kph) AS top FROM pings \
                 WHERE carrier_id = {n} AND speed_kph > {} GROUP BY cargo",
                speed_limit(n)
            ),
            Family::Desk => format!(
                "SELECT s.status, count(*) AS n, sum(s.value_usd) AS usd FROM shipments s \
                 JOIN ports p ON p.port_id = s.dest_port \
                 WHERE p.region = '{}' AND s.value_usd >= {} GROUP BY s.status",
                REGIONS[desk(n).0],
                desk(n).1
            ),
            Family::TrucksPort => format!(
                "SELECT terminal, count(DISTINCT truck_id) AS trucks FROM moves WHERE port_id = {n} GROUP BY terminal"
            ),
        };
        View { name: format!("{}_{n}", FAMILIES[self as usize].1), query, family: Some(self as usize) }
    }

    /// The most members that can have any rows, since there are only so many ports, carriers and values.
    pub fn members_max(self) -> usize {
        match self {
            Family::DwellPort | Family::GatesPort | Family::TrucksPort => 500,
            Family::AtRiskCarrier | Family::SpeedingCarrier => 150,
            Family::Desk => 120,
            Family::LateCustomer => usize::MAX,
        }
    }
}
