//! The views over `pings`.

use freshet_tidewater::{CARGO, Event, Table, standard::speed_limit, time::HOUR};

use super::{Answers, Cell, Events, cube::Cube, timestamp, top};

#[derive(Default)]
struct Totals {
    /// Speeds, by hour, cargo and band.
    all: Cube<(i64, usize, usize)>,
    /// Speeds over the carrier's limit, by carrier and cargo.
    speeding: Cube<(i32, usize)>,
    /// Speeds over 120, by truck.
    racing: Cube<i64>,
    /// Reefers' tenths of a degree, by carrier and whether there was a reading.
    reefers: Cube<(i32, bool)>,
}

pub fn answer(events: &Events, answers: &mut Answers) {
    let parts = events.fold(Table::Pings, |totals: &mut Totals, _, event| {
        let Event::Ping(ping) = event else { unreachable!() };
        let speed = ping.speed_kph;
        totals.all.add((ping.seen_at / HOUR, ping.cargo, usize::from(speed > 0) + usize::from(speed >= 60)), speed);
        if speed as usize > speed_limit(ping.carrier_id as usize) {
            totals.speeding.add((ping.carrier_id, ping.cargo), speed);
        }
        if speed > 120 {
            totals.racing.add(ping.truck_id, speed);
        }
        if CARGO[ping.cargo] == "reefer" {
            let tenths = (ping.temp_c.unwrap_or(0.0) * 10.0).round() as i64;
            totals.reefers.add((ping.carrier_id, ping.temp_c.is_some()), tenths);
        }
    });
    let Totals { mut all, mut speeding, mut racing, mut reefers } = Totals::default();
    for part in parts {
        all.merge(part.all);
        speeding.merge(part.speeding);
        racing.merge(part.racing);
        reefers.merge(part.reefers);
    }

    let total = all.roll_up(|_| Some(()));
    answers.extend("ping_total", [row![total.count(()), total.get(()).map(|speeds| speeds.sum)]]);
    let bands = all.roll_up(|(_, _, band)| Some(["parked", "slow", "fast"][band]));
    answers.extend("speed_bands", bands.groups().map(|(band, speeds)| row![band, speeds.count]));
    for ((hour, cargo), speeds) in all.roll_up(|(hour, cargo, _)| Some((hour, cargo))).groups() {
        answers.extend("hourly_pings", [row![timestamp(hour * HOUR), CARGO[cargo], speeds.count]]);
    }
    for ((carrier, cargo), speeds) in speeding.groups() {
        answers.push("speeding_carrier", carrier, row![CARGO[cargo], speeds.count, speeds.max]);
    }
    let speeders = top(racing.groups(), 10, |(truck, speeds)| (-speeds.count, *truck));
    answers.extend("top_speeders", speeders.map(|(truck, speeds)| row![truck, speeds.count]));
    answers.extend("blind_reefers", [row![reefers.roll_up(|(_, reported)| Some(reported)).count(false)]]);
    for (carrier, _) in reefers.roll_up(|(carrier, _)| Some(carrier)).groups() {
        let tenths = reefers.get((carrier, true));
        let (mean, max) = (tenths.map(|tenths| tenths.mean() / 10.0), tenths.map(|tenths| tenths.max as f64 / 10.0));
        answers.extend("reefer_temps", [row![carrier, mean, max]]);
    }
}
