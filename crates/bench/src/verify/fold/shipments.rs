//! The views over `shipments`, from each shipment's last version.

use std::sync::atomic::Ordering::Relaxed;

use freshet_tidewater::{
    Event, REGIONS, STATUSES, Table,
    sizes::{CARRIERS, PORTS, SHIPMENTS},
    standard::{Family, desk},
};

use super::{Answers, Cell, Events, cube::Cube, dollars, timestamp, top, zeros};

/// Every desk's least value is a multiple of this.
const BRACKET_CENTS: i64 = 900_000;

pub fn answer(events: &Events, answers: &mut Answers) {
    // By sequence number, which is never zero.
    let last = zeros(SHIPMENTS);
    events.fold(Table::Shipments, |(), seq, event| {
        let Event::Shipment(shipment) = event else { unreachable!() };
        last[shipment.shipment_id as usize].fetch_max(seq, Relaxed);
    });

    let (mut values, mut due, mut open, mut late_values) = <(Cube<_>, Cube<_>, Cube<_>, Cube<_>)>::default();
    let mut late_ports = Cube::default();
    let mut at_risk = vec![Vec::new(); CARRIERS as usize];
    for seq in last.iter().map(|seq| seq.load(Relaxed)).filter(|&seq| seq > 0) {
        let Event::Shipment(it) = events.fleet.event(seq) else { unreachable!() };
        let (region, is_late) = (it.dest_port as usize % REGIONS.len(), it.eta > it.due_at);
        values.add((it.status, region, it.value_cents / BRACKET_CENTS), it.value_cents);
        if STATUSES[it.status] == "delivered" {
            continue;
        }
        due.add(it.status, it.due_at);
        open.add(it.carrier_id, is_late);
        if is_late {
            late_values.add((it.customer_id, it.status), it.value_cents);
            late_ports.add(it.dest_port, 1);
            at_risk[it.carrier_id as usize].push((it.value_cents, it.shipment_id, it.dest_port));
        }
    }

    for (status, cents) in values.roll_up(|(status, ..)| Some(status)).groups() {
        answers.extend("shipment_total", [row![STATUSES[status], cents.count, dollars(cents.sum)]]);
    }
    for member in 0..Family::Desk.members_max() {
        let (watched, least) = desk(member);
        let counts = |region, bracket| region == watched && bracket * BRACKET_CENTS >= least as i64 * 100;
        for (status, cents) in
            values.roll_up(|(status, region, bracket)| counts(region, bracket).then_some(status)).groups()
        {
            answers.push("desk", member, row![STATUSES[status], cents.count, dollars(cents.sum)]);
        }
    }
    answers.extend("oldest_due", due.groups().map(|(status, due)| row![STATUSES[status], timestamp(due.min)]));
    answers.extend("late_share", open.groups().map(|(carrier, late)| row![carrier, late.count, late.sum]));
    for ((customer, status), cents) in late_values.groups() {
        answers.push("late_customer", customer, row![STATUSES[status], cents.count, dollars(cents.sum)]);
    }
    let customers = late_values.roll_up(|(customer, _)| Some(customer));
    let worst = top(customers.groups(), 20, |(customer, cents)| (-cents.sum, *customer));
    answers.extend("worst_customers", worst.map(|(customer, cents)| row![customer, dollars(cents.sum)]));
    for (carrier, shipments) in at_risk.into_iter().enumerate() {
        for (cents, shipment, port) in top(shipments, 10, |&(cents, shipment, _)| (-cents, shipment)) {
            answers.push("at_risk_carrier", carrier, row![shipment, port, dollars(cents)]);
        }
    }

    answers.extend("late_by_port", late_ports.groups().map(|(port, late)| row![port, late.count]));
    let all_late: i64 = late_ports.groups().map(|(_, late)| late.count).sum();
    for port in 0..PORTS as i32 {
        let (name, late) = (format!("port-{port}"), late_ports.count(port));
        if REGIONS[port as usize % REGIONS.len()] == "baltic" {
            answers.extend("port_board", [row![&name[..], late]]);
        }
        if late * 2000 <= all_late {
            answers.extend("quiet_ports", [row![&name[..]]]);
        }
    }
}
