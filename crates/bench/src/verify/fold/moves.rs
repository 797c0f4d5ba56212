//! The views over `moves`, `visits` and `container_now`.

use std::sync::atomic::Ordering::Relaxed;

use freshet_tidewater::{
    Event, KINDS, Move, REGIONS, Table,
    sizes::{CONTAINERS, PORTS, TERMINALS, TRUCKS},
    time::{MINUTE, SECOND},
};

use super::{Answers, Cell, Events, cube::Cube, timestamp, top, zeros};

const GATE_IN: usize = 0;
const WORDS_PER_FLEET: i64 = TRUCKS / 64;

#[derive(Default)]
struct Totals {
    /// Weights, by port, minute and kind.
    gates: Cube<(i32, i64, usize)>,
    /// Seconds of dwell, by port, terminal and whether the visit was heavy and long.
    visits: Cube<(i32, i32, bool)>,
}

pub fn answer(events: &Events, answers: &mut Answers) {
    let move_at = |seq| match events.fleet.event(seq) {
        Event::Move(found) => found,
        other => unreachable!("{other:?} is not a move"),
    };
    // Each container's newest move by its sequence number, which is never zero.
    let newest = zeros(CONTAINERS);
    // A bit for each truck at each terminal of the ports whose trucks are counted.
    let counted_ports = (0..PORTS).take_while(|port| answers.wants(&format!("trucks_port_{port}"))).count() as i64;
    let trucks = zeros(counted_ports * TERMINALS * WORDS_PER_FLEET);
    let table = events.position(Table::Moves);

    let parts = events.fold(Table::Moves, |totals: &mut Totals, seq, event| {
        let Event::Move(this) = event else { unreachable!() };
        totals.gates.add((this.port_id, this.seen_at / MINUTE, this.kind), this.weight_kg);
        let rank = |of: Move| (of.seen_at, of.visit_id, of.kind);
        let if_newer = |old| (old == 0 || rank(this) > rank(move_at(old))).then_some(seq);
        let _ = newest[this.container_id as usize].fetch_update(Relaxed, Relaxed, if_newer);
        let terminal = i64::from(this.port_id) * TERMINALS + i64::from(this.terminal);
        if let Some(word) = trucks.get((terminal * WORDS_PER_FLEET + this.truck_id / 64) as usize) {
            word.fetch_or(1 << (this.truck_id % 64), Relaxed);
        }
        let arrival = events.fleet.arrival(this.visit_id).filter(|_| this.kind != GATE_IN);
        if let Some(came) = arrival.filter(|&seq| events.input.contains(table, seq)).map(move_at)
            && (0..=30 * MINUTE).contains(&(this.seen_at - came.seen_at))
        {
            let dwell = this.seen_at / SECOND - came.seen_at / SECOND;
            totals.visits.add((came.port_id, came.terminal, came.weight_kg > 25_000 && dwell > 900), dwell);
        }
    });
    let Totals { mut gates, mut visits } = Totals::default();
    for part in parts {
        gates.merge(part.gates);
        visits.merge(part.visits);
    }

    for ((port, minute, kind), weights) in gates.groups() {
        answers.push("gates_port", port, row![timestamp(minute * MINUTE), KINDS[kind], weights.count, weights.sum]);
    }
    let kinds = gates.roll_up(|(_, _, kind)| Some(KINDS[kind]));
    answers.extend("move_total", kinds.groups().map(|(kind, weights)| row![kind, weights.count, weights.sum]));
    for (terminal, words) in (0..).zip(trucks.chunks(WORDS_PER_FLEET as usize)) {
        let count: i64 = words.iter().map(|word| i64::from(word.load(Relaxed).count_ones())).sum();
        if count > 0 {
            answers.push("trucks_port", terminal / TERMINALS, row![terminal % TERMINALS, count]);
        }
    }
    answer_visits(&visits, answers);

    let mut yards = Cube::default();
    let latest = newest.iter().map(|seq| seq.load(Relaxed)).filter(|&seq| seq > 0).map(move_at);
    latest.filter(|last| last.kind == GATE_IN).for_each(|last| yards.add(last.port_id, last.weight_kg));
    answers.extend("yard_stock", yards.groups().map(|(port, weights)| row![port, weights.count, weights.sum]));
    let fullest = top(yards.groups(), 10, |(port, weights)| (-weights.count, *port));
    answers.extend("fullest_yards", fullest.map(|(port, weights)| row![port, weights.count]));
}

fn answer_visits(visits: &Cube<(i32, i32, bool)>, answers: &mut Answers) {
    for ((port, terminal), dwell) in visits.roll_up(|(port, terminal, _)| Some((port, terminal))).groups() {
        answers.push("dwell_port", port, row![terminal, dwell.count, dwell.mean(), dwell.max]);
    }
    let heavy = visits.roll_up(|(_, terminal, heavy)| heavy.then_some(terminal));
    answers.extend("heavy_dwell", heavy.groups().map(|(terminal, dwell)| row![terminal, dwell.count]));
    let ports = visits.roll_up(|(port, ..)| Some(port));
    answers
        .extend("dwell_by_port", ports.groups().map(|(port, dwell)| row![port, dwell.count, dwell.mean(), dwell.max]));
    let busy = ports.groups().filter(|(_, dwell)| dwell.count >= 10);
    let slowest = top(busy, 10, |(port, dwell)| (-(i128::from(dwell.sum) << 64) / i128::from(dwell.count), *port));
    answers.extend("slowest_ports", slowest.map(|(port, dwell)| row![port, dwell.mean()]));
    let regions = ports.roll_up(|port| Some(REGIONS[port as usize % REGIONS.len()]));
    answers.extend("dwell_by_region", regions.groups().map(|(region, dwell)| row![region, dwell.count, dwell.max]));
}
