//! What nodes read from the store.

use bytes::Bytes;
use freshet_coordinator::{Entry, Ledger};
use freshet_dataflow::local::Local;
use freshet_plan::{Catalog, NodeId};
use freshet_protocol::index::Index;
use freshet_protocol::work::Input;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{Codec, decode_slice, encode_slice};
use freshet_state::{Key, State};
use freshet_store::{Block, LeaderHint};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::damage::{damaged, decodes_damaged};
use super::ingest::Sample;
use super::sql::define;
use crate::queries;

pub(super) fn block(rng: &mut SmallRng) -> bool {
    let bytes = encode_slice(&Sample::new(rng).arrays());
    let payload = damaged(lz4_flex::block::compress(&bytes), rng);
    let length = if rng.random_bool(0.8) { bytes.len() as u32 } else { rng.random::<u32>() >> rng.random_range(0..32) };
    let format = rng.random_range(1..=2_u8);
    let checksum =
        xxh3_64_with_seed(&payload, u64::from(format) << 32 | u64::from(length)) ^ xxh3_64_with_seed(b"path", 0);
    let stored = [&[format][..], &length.to_le_bytes(), &checksum.to_le_bytes(), &payload].concat();
    Block::unpack(&if rng.random_bool(0.1) { damaged(stored, rng) } else { stored }.into(), "path", 0).is_ok()
}

/// Entries, snapshots, and the indexes that they name.
pub(super) fn log(rng: &mut SmallRng) -> bool {
    let decoders = [
        decodes_damaged::<Entry>,
        decodes_damaged::<Ledger>,
        decodes_damaged::<Index>,
        decodes_damaged::<Vec<Input>>,
        decodes_damaged::<LeaderHint>,
    ];
    decoders.choose(rng).unwrap()(rng)
}

pub(super) fn slice(rng: &mut SmallRng) -> bool {
    let sample = Sample::new(rng);
    let Ok(columns) = decode_slice(damaged(encode_slice(&sample.arrays()), rng).into(), &sample.types()) else {
        return false;
    };
    let codec = Codec::rows(&sample.types());
    codec.decode(codec.encode(&columns, columns[0].len()).iter());
    true
}

/// A whole section and an incremental one. What is loaded must be fit to be read, changed and saved again.
pub(super) fn section(rng: &mut SmallRng) -> bool {
    const VNODE: Vnode = Vnode(7);
    let change = |state: &mut State, epoch, rng: &mut SmallRng| {
        let tables = state.tables(NodeId(1), epoch);
        for _ in 0..rng.random_range(1..100) {
            let [key, value] = [4, 40].map(|most| vec![rng.random_range(0..4); rng.random_range(0..most)]);
            let key = Key::new(VNODE, &key);
            match rng.random_range(0..30) {
                0 => tables.index(0).expire_below(&value),
                1..4 => tables.map(0).remove(key),
                4..10 => tables.map(0).put(key, &value),
                _ => _ = tables.index(0).add(key, &value, *[-1, 1, 1, 2].choose(rng).unwrap()),
            }
        }
    };
    let [mut saver, mut loader] = [(); 2].map(|()| State::default());
    [&mut saver, &mut loader].into_iter().for_each(|state| state.restart(Epoch(0), &[], |_| true));
    let mut sections = Vec::<Bytes>::new();
    for (epoch, whole) in [(1, &[VNODE][..]), (2, &[])] {
        change(&mut saver, Epoch(epoch), rng);
        sections.extend(saver.save(Epoch(epoch - 1), Epoch(epoch), whole).into_iter().map(|(_, section)| section));
    }
    if let Some(section) = sections.choose_mut(rng) {
        *section = damaged(section.clone(), rng).into();
    }
    let is_accepted = loader.load(VNODE, true, &sections).is_ok();
    if is_accepted {
        change(&mut loader, Epoch(1), rng);
        loader.save(Epoch(0), Epoch(1), &[VNODE]);
    }
    loader.restart(Epoch(0), &[], |_| true);
    is_accepted
}

pub(super) fn catalog(rng: &mut SmallRng) -> bool {
    const TRIES: usize = 50;
    let ((tables, views), mut local) = (queries::statements(rng.random()), Local::new(1, 0));
    for sql in [tables].iter().chain(views.iter().take(3)) {
        let _ = local.alter(|catalog| define(catalog, sql));
    }
    // Making one costs far more than decoding it.
    let bytes = local.catalog().clone().into_cluster().encode();
    (0..TRIES).filter(|_| Catalog::decode(&damaged(bytes.clone(), rng)).is_ok()).count() > 0
}
