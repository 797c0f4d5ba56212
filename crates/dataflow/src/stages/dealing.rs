//! Deals a stage's input to the lanes.

use bytes::Bytes;
use freshet_operators::Records;
use freshet_protocol::Epoch;
use freshet_rows::Malformed;

use crate::source::Reading;

/// A lane that reads any of a table runs all its readers. So it gets about this many rows or bytes, if there are too few for all.
const DEALT_ROWS: u64 = 4096;
const DEALT_BYTES: u64 = 512 << 10;
/// One task sorts about this much of the payloads by lane.
const SORTED_BYTES: usize = 512 << 10;

/// Divides each table's slices evenly among as many lanes as they are worth. Lanes take turns, from epoch to epoch too.
pub fn deal_slices(mut readings: Vec<Reading>, lanes: usize, epoch: Epoch) -> Vec<Vec<Reading>> {
    let weight = |it: &Reading| (u64::from(it.input.slice.rows) * DEALT_BYTES / DEALT_ROWS).max(it.size() as u64 + 1);
    readings.sort_by_key(|reading| reading.input.table);
    let (mut places, mut first) = (Vec::new(), epoch.0);
    for of_table in readings.chunk_by(|a, b| a.input.table == b.input.table) {
        let (total, mut before) = (of_table.iter().map(weight).sum::<u64>(), 0);
        let parts = total.div_ceil(DEALT_BYTES).min(lanes.min(of_table.len()) as u64);
        for weight in of_table.iter().map(weight) {
            places.push((first + (before + weight / 2) * parts / total) % lanes as u64);
            before += weight;
        }
        first += parts;
    }
    let mut hands = Vec::from_iter((0..lanes).map(|_| Vec::new()));
    readings.into_iter().zip(places).for_each(|(reading, lane)| hands[lane as usize].push(reading));
    hands
}

/// Cuts payloads between their runs, and bundles the pieces, so that each bundle is work for one task. There is at least one.
pub fn bundle(payloads: Vec<Bytes>) -> Result<Vec<Vec<Bytes>>, Malformed> {
    let (mut bundles, mut open, mut room) = (Vec::new(), Vec::new(), SORTED_BYTES);
    for mut payload in payloads {
        while payload.len() >= room {
            let mut rest = &payload[..];
            while payload.len() - rest.len() < room {
                Records::take(&mut rest)?;
            }
            open.push(payload.split_to(payload.len() - rest.len()));
            bundles.push(std::mem::take(&mut open));
            room = SORTED_BYTES;
        }
        room -= payload.len();
        open.push(payload);
    }
    bundles.push(open);
    Ok(bundles)
}
