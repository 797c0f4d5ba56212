//! What each kind of table costs, in time and bytes a row, with even and with skewed keys.
//!
//! `cargo run --release -p freshet-state --example speed -- [ROWS] [SEED]`

use std::time::Instant;

use freshet_plan::NodeId;
use freshet_protocol::{Epoch, VNODES, Vnode};
use freshet_state::{Key, PREFETCH_KEYS, State, Tables};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPOCH_ROWS: u64 = 128 * 1024;

/// A key of 8 bytes, and 24 more.
type Row = ([u8; 8], [u8; 24]);
type Write = fn(Tables, &[Key], &[Row]);

fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

fn put(tables: Tables, keys: &[Key], rows: &[Row]) {
    let mut map = tables.map(0);
    keys.iter().zip(rows).for_each(|(key, (_, value))| map.put(*key, value));
}

fn prefetch_and_put(tables: Tables, keys: &[Key], rows: &[Row]) {
    tables.map(0).prefetch(keys);
    put(tables, keys, rows);
}

fn add_to_index(tables: Tables, keys: &[Key], rows: &[Row]) {
    let mut index = tables.index(0);
    index.prefetch(keys);
    keys.iter().zip(rows).for_each(|(key, (_, row))| _ = index.add(*key, row, 1));
}

fn add_to_bag(tables: Tables, keys: &[Key], rows: &[Row]) {
    let mut bag = tables.bag(0);
    bag.prefetch(keys);
    keys.iter().zip(rows).for_each(|(key, (_, row))| bag.add(*key, row, 1));
}

fn measure(name: &str, rows: &[Row], write: Write) {
    let (mut state, started, mut last) = (State::default(), Instant::now(), Epoch(0));
    for rows in rows.chunks(EPOCH_ROWS as usize) {
        last = last.next();
        for rows in rows.chunks(PREFETCH_KEYS) {
            let vnode = |key| Vnode((mix(u64::from_be_bytes(key)) % VNODES as u64) as u16);
            let keys: Vec<_> = rows.iter().map(|(key, _)| Key::new(vnode(*key), key)).collect();
            write(state.tables(NodeId(0), last), &keys, rows);
        }
        state.forget(last);
    }
    let each = started.elapsed().as_nanos() / rows.len() as u128;
    let bytes = state.footprints().map(|(_, bytes)| bytes).sum::<u64>() / rows.len() as u64;

    let sections = state.save(last, last, &Vnode::all().collect::<Vec<_>>());
    let megabytes = sections.iter().map(|(_, section)| section.len()).sum::<usize>() as f64 / 1e6;
    let (mut copy, started) = (State::default(), Instant::now());
    sections.into_iter().for_each(|(vnode, section)| copy.load(vnode, true, &[section]).expect("it was saved"));
    println!(
        "{name:28} {each:5} ns {bytes:4} bytes, loads at {:5.0} MB/s",
        megabytes / started.elapsed().as_secs_f64()
    );
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|arg| arg.parse().expect("a number"));
    let (len, seed): (u64, u64) = (numbers.next().unwrap_or(10_000_000), numbers.next().unwrap_or(1));
    let rows = |key: fn(u64) -> u64| -> Vec<Row> {
        let row = |noise: u64| (key(noise).to_be_bytes(), std::array::from_fn(|at| (mix(noise) >> (at % 8 * 8)) as u8));
        (0..len).map(|serial| row(mix(seed << 40 | serial))).collect()
    };
    let distinct = rows(|noise| noise);
    measure("map, no prefetch", &distinct, put);
    measure("map", &distinct, prefetch_and_put);
    measure("index, distinct keys", &distinct, add_to_index);
    measure("bag, distinct keys", &distinct, add_to_bag);
    let skewed = rows(|noise| 501f64.powf((noise >> 11) as f64 / (1u64 << 53) as f64) as u64);
    measure("index, 500 skewed keys", &skewed, add_to_index);
    measure("bag, 500 skewed keys", &skewed, add_to_bag);
}
