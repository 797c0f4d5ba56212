//! Long random histories of a state that has next to no memory: it flushes, merges, evicts, steps back and is loaded
//! by successors, and must hold what ordinary collections do throughout.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::runs::RunChange;
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_state::{Key, MemoryStore, State, Unreadable};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::{Change, INDEX, MAP, Model, VNODES};

const BAG: NodeId = NodeId(70_000);

/// A state, and what a worker and the store keep for it.
struct Host {
    state: State,
    budget: u64,
    store: MemoryStore,
    checkpoint: Epoch,
    chains: BTreeMap<Vnode, Vec<Bytes>>,
    runs: Vec<Extent>,
    /// Merges that have ended, and are in no checkpoint yet.
    merged: Vec<RunChange>,
    is_moving: bool,
    /// It follows every checkpoint, as the new owner in a move does.
    copy: State,
}

impl Host {
    fn new(budget: u64) -> Self {
        let (state, store, checkpoint, chains, runs, merged) = Default::default();
        let mut host =
            Self { state, budget, store, checkpoint, chains, runs, merged, is_moving: false, copy: State::default() };
        host.copy.spill_beyond(budget, Arc::new(host.store.clone()));
        host.replace_state();
        host
    }

    /// As a successor would, from the checkpoint alone.
    fn replace_state(&mut self) {
        self.state = State::default();
        self.state.spill_beyond(self.budget, Arc::new(self.store.clone()));
        for (vnode, sections) in &self.chains {
            self.state.load(*vnode, true, sections).unwrap();
        }
        self.merged.clear();
    }

    /// `meanwhile` runs between any two tables that are copied, and before the commit. It says whether the save goes on.
    fn save(&mut self, upto: Epoch, whole: &[Vnode], mut meanwhile: impl FnMut(&mut State) -> bool) {
        let mut saving = self.state.begin_save(self.checkpoint, upto, whole, 0, self.is_moving);
        while !self.state.continue_save(&mut saving, 1) {
            if !meanwhile(&mut self.state) {
                return;
            }
            self.state.forget(self.checkpoint);
        }
        let capture = self.state.finish_save(saving);
        let mut changes = std::mem::take(&mut self.merged);
        changes.extend(capture.jobs.into_iter().flat_map(|job| job(&mut self.store).unwrap()));
        if !meanwhile(&mut self.state) {
            return;
        }
        self.chains.retain(|vnode, _| !whole.contains(vnode) && !capture.flushed.contains(vnode));
        let older: BTreeMap<_, _> = self.chains.iter().map(|(vnode, chain)| (*vnode, chain.len())).collect();
        let edits = changes.iter().map(|change| (change.vnode, change.section.clone()));
        for (vnode, section) in capture.sections.into_iter().chain(edits) {
            self.chains.entry(vnode).or_default().push(section);
        }
        for vnode in VNODES {
            let (chain, older) = (self.chains.get(&vnode).map_or(&[][..], Vec::as_slice), older.get(&vnode));
            self.copy.load(vnode, older.is_none(), &chain[*older.unwrap_or(&0)..]).unwrap();
        }
        for change in &changes {
            self.runs.retain(|extent| !change.removed.contains(extent));
            self.runs.extend(&change.added);
        }
        self.state.adopt(upto, changes.iter().map(|change| (change.vnode, &change.section[..])));
        self.store.collect_garbage(&self.runs);
        self.state.forget(self.checkpoint);
        self.state.balance_memory(0);
        self.checkpoint = upto;
        let sparse =
            self.runs.get(1).map(|extent| extent.object).filter(|_| upto.0.is_multiple_of(7)).into_iter().collect();
        self.merged = self.state.plan_merges(&sparse).map_or_else(Vec::new, |job| job(&mut self.store).unwrap());
    }

    fn commit(&mut self, epoch: u64) {
        self.save(Epoch(epoch), &[], |_| true);
    }

    fn stored_bytes(&mut self) -> u64 {
        self.state.balance_memory(0).stored_bytes
    }
}

/// Mostly short, with common prefixes, and now and then longer than a block.
fn bytes(rng: &mut SmallRng, distinct: u32) -> Vec<u8> {
    let number = rng.random_range(0..distinct);
    let len = match number % 97 {
        0 => 0,
        1 => 5000,
        2..20 => 200,
        _ => 3,
    };
    [&vec![b'x'; len][..], &number.to_be_bytes()[(number % 3) as usize..]].concat().repeat(usize::from(number > 0))
}

/// An index has a few large keys, and many small ones.
fn index_key(rng: &mut SmallRng) -> Vec<u8> {
    let distinct = *[2, 20, 400].choose(rng).unwrap();
    bytes(rng, distinct)
}

/// Half of the keys are in a bag that is stored as an index.
fn bag_of<'a>(state: &'a mut State, epoch: Epoch, key: &[u8]) -> freshet_state::Bag<'a> {
    let tables = state.tables(BAG, epoch);
    if key.last().is_some_and(|byte| byte % 2 == 1) { tables.index(11).into() } else { tables.bag(11) }
}

/// The bags are given the same rows as the index.
fn run_epoch(state: &mut State, model: &mut Model, epoch: Epoch, rng: &mut SmallRng) {
    for _ in 0..rng.random_range(0..250) {
        let vnode = *VNODES.choose(rng).unwrap();
        if rng.random_bool(0.4) {
            let change = Change::Set(vnode, bytes(rng, 900), rng.random_bool(0.7).then(|| bytes(rng, 300)));
            model.apply(state, epoch, &change);
            continue;
        }
        let (key, row, count) = (index_key(rng), bytes(rng, 600), *[-1, 1, 1].choose(rng).unwrap());
        bag_of(state, epoch, &key).add(Key::new(vnode, &key), &row, count);
        if rng.random_bool(0.5) {
            model.apply(state, epoch, &Change::Add(vnode, key, row, count));
        } else {
            state.tables(INDEX, epoch).index(7).append(Key::new(vnode, &key), &row, count);
            *model.index.entry((vnode, key, row)).or_default() += count;
            model.index.retain(|_, count| *count != 0);
        }
    }
}

fn check_some_keys(state: &mut State, model: &Model, epoch: Epoch, rng: &mut SmallRng) {
    let keys: Vec<_> = (0..12).map(|_| (*VNODES.choose(rng).unwrap(), index_key(rng))).collect();
    let keys: Vec<_> = keys.iter().map(|(vnode, key)| Key::new(*vnode, key)).collect();
    let rows_of = |key: Key| {
        let rows = model.index.iter().filter(|((vnode, other, _), _)| *vnode == key.vnode() && other == key.bytes());
        rows.map(|((_, _, row), count)| (&row[..], *count)).collect::<Vec<_>>()
    };
    let index = state.tables(INDEX, epoch).index(7);
    index.prefetch(&keys[..8]);
    for &key in &keys {
        let mut expected = rows_of(key);
        assert_eq!(index.rows(key).is_empty(), expected.is_empty());
        let rows = [bytes(rng, 600), bytes(rng, 600)];
        let bounds: [Bound<&[u8]>; 2] =
            [0, 1].map(|end| *[Unbounded, Included(&rows[end][..]), Excluded(&rows[end][..])].choose(rng).unwrap());
        expected.retain(|(row, _)| RangeBounds::<[u8]>::contains(&(bounds[0], bounds[1]), *row));
        let (mut expected, mut range) = (expected.into_iter(), index.rows(key).range(bounds[0], bounds[1]));
        let backwards = *[0.0, 0.5, 1.0].choose(rng).unwrap();
        for _ in 0..=expected.len() {
            if rng.random_bool(backwards) {
                assert_eq!(range.next_back(), expected.next_back());
            } else {
                assert_eq!(range.next(), expected.next());
            }
        }
    }
    let vnode = keys[0].vnode();
    let scanned = index.scan(vnode).map(|(_, rows)| rows.iter().count()).sum::<usize>();
    assert_eq!(scanned, model.index.keys().filter(|(other, ..)| *other == vnode).count());
    drop(index);
    for &key in &keys {
        let mut bag = bag_of(state, epoch, key.bytes());
        match rng.random_range(0..12) {
            0 => bag.file(key),
            1..3 => bag.prepare(key.vnode()),
            3..8 => bag.prefetch_rows(&[key]),
            _ => {}
        }
        let mut sums = BTreeMap::<_, i64>::new();
        for (row, count) in bag.rows(key) {
            *sums.entry(row).or_default() += count;
        }
        assert_eq!(Vec::from_iter(sums), rows_of(key));
    }
}

fn play(seed: u64) -> u64 {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut host = Host::new([0, 300_000, 3_000_000][seed as usize % 3]);
    let mut models = vec![Model::default()];
    let advance = |state: &mut State, models: &mut Vec<Model>, rng: &mut SmallRng| {
        let (mut model, epoch) = (models[models.len() - 1].clone(), Epoch(models.len() as u64));
        run_epoch(state, &mut model, epoch, rng);
        check_some_keys(state, &model, epoch, rng);
        models.push(model);
    };
    for _ in 0..60 {
        advance(&mut host.state, &mut models, rng);
        let some_epoch = Epoch(rng.random_range(host.checkpoint.0..models.len() as u64));
        match rng.random_range(0..12) {
            0..7 => {
                let whole: Vec<_> = VNODES.into_iter().filter(|_| rng.random_bool(0.2)).collect();
                host.is_moving = rng.random_bool(0.5);
                host.save(some_epoch, &whole, |state| {
                    if rng.random_bool(0.25) {
                        advance(state, &mut models, rng);
                    }
                    rng.random_bool(0.95)
                });
                let saved = &models[host.checkpoint.0 as usize];
                check_some_keys(&mut host.copy, saved, host.checkpoint, rng);
                assert!(rng.random_bool(0.8) || Model::read(&mut host.copy, host.checkpoint) == *saved, "seed {seed}");
            }
            7 => {
                host.state.restart(host.checkpoint, &VNODES, |_| true);
                models.truncate(host.checkpoint.0 as usize + 1);
            }
            8 => {
                host.replace_state();
                models.truncate(host.checkpoint.0 as usize + 1);
            }
            9 => {
                host.state.restart(host.checkpoint, &VNODES[1..], |_| true);
                host.state.load(VNODES[0], true, host.chains.get(&VNODES[0]).map_or(&[], Vec::as_slice)).unwrap();
                models.truncate(host.checkpoint.0 as usize + 1);
            }
            _ => assert!(Model::read(&mut host.state, some_epoch) == models[some_epoch.0 as usize], "seed {seed}"),
        }
    }
    let last = models.len() - 1;
    assert!(Model::read(&mut host.state, Epoch(last as u64)) == models[last], "seed {seed}");
    host.store.reads()
}

#[test]
fn any_history_holds_what_the_model_does() {
    let seeds = std::env::var("SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    assert!((0..seeds).map(play).sum::<u64>() > 1000 * seeds, "hardly anything was spilled");
}

fn put_serials(state: &mut State, epoch: u64, serials: std::ops::Range<u64>) {
    let mut map = state.tables(MAP, Epoch(epoch)).map(0);
    for serial in serials {
        map.put(Key::new(Vnode(serial as u16 % 16), &serial.to_be_bytes()), &[epoch as u8; 40]);
    }
}

#[test]
fn memory_stays_level_small_tables_stay_resident_and_new_keys_read_nothing() {
    const BUDGET: u64 = 2 << 20;
    let mut host = Host::new(BUDGET);
    for epoch in 1..=400 {
        put_serials(&mut host.state, epoch, epoch * 2000..(epoch + 1) * 2000);
        host.state.tables(INDEX, Epoch(epoch)).map(0).put(Key::new(Vnode(epoch as u16 % 16), b"few"), &[epoch as u8]);
        host.commit(epoch);
        let resident = host.state.balance_memory(0).resident_bytes;
        assert!(resident < BUDGET * 9 / 10, "{resident} bytes in epoch {epoch}");
    }
    assert!(host.stored_bytes() > 15 * BUDGET);
    let misses = BTreeMap::from_iter(host.state.take_misses());
    assert!(!misses.contains_key(&INDEX) && misses[&MAP] < 400 * 2000 / 10, "{misses:?}");
}

#[test]
fn a_large_shared_vnode_leaves_room_for_input() {
    const BUDGET: u64 = 4 << 20;
    let mut host = Host::new(BUDGET);
    for epoch in 1..=200u64 {
        while host.state.size(Vnode::SHARED) < BUDGET / 2 && epoch == 1 {
            let key = host.state.size(Vnode::SHARED).to_be_bytes();
            host.state.tables(INDEX, Epoch(1)).map(0).put(Key::new(Vnode::SHARED, &key), &[0; 500]);
        }
        put_serials(&mut host.state, epoch, epoch * 500..(epoch + 1) * 500);
        host.commit(epoch);
        let resident = host.state.balance_memory(0).resident_bytes;
        assert!(epoch < 3 || resident < BUDGET * 85 / 100, "{resident} bytes in epoch {epoch}");
    }
}

#[test]
fn overwritten_expired_and_dropped_state_gives_its_space_back() {
    let mut host = Host::new(0);
    for epoch in 1..=100u64 {
        put_serials(&mut host.state, epoch, 0..2000);
        let mut index = host.state.tables(INDEX, Epoch(epoch)).index(0);
        for serial in 0..2000u16 {
            let row = [&epoch.to_be_bytes()[..], &[0; 32]].concat();
            index.append(Key::new(Vnode(16 + serial % 16), &serial.to_be_bytes()), &row, 1);
        }
        index.expire_below(&epoch.saturating_sub(10).to_be_bytes());
        drop(index);
        host.commit(epoch);
        let live = 2000 * 50 + 13 * 2000 * 44;
        assert!(host.stored_bytes() < 2 * live, "{} bytes in epoch {epoch}", host.stored_bytes());
    }
    let index = host.state.tables(INDEX, Epoch(100)).index(0);
    let rows = index.rows(Key::new(Vnode(16), &[0, 0])).range(Included(&90u64.to_be_bytes()), Unbounded).count();
    assert_eq!(rows, 11);
    drop(index);
    host.state.retain_nodes(Epoch(101), |_| false);
    (101..106).for_each(|epoch| host.commit(epoch));
    assert_eq!(host.runs, []);
}

/// 16,000 keys, and a fifth as many of another node, on a disk that is full.
fn host_with_full_disk() -> Host {
    let mut host = Host::new(256 << 10);
    put_serials(&mut host.state, 1, 0..16_000);
    for serial in 0..3200u16 {
        host.state.tables(INDEX, Epoch(1)).map(0).put(Key::new(Vnode(serial % 16), &serial.to_be_bytes()), &[0; 46]);
    }
    (1..20).for_each(|epoch| host.commit(epoch));
    host.store.fill_disk();
    host
}

#[test]
fn deletes_free_no_disk_no_longer_once_it_is_full() {
    let mut host = host_with_full_disk();
    let before = host.stored_bytes();
    for serial in 0..3200u64 {
        let (mut map, bytes) = (host.state.tables(MAP, Epoch(20)).map(0), serial.to_be_bytes());
        let key = Key::new(Vnode(serial as u16 % 16), &bytes);
        assert!(map.get(key).is_some());
        map.remove(key);
    }
    (20..30).for_each(|epoch| host.commit(epoch));
    assert!(host.stored_bytes() < before * 9 / 10, "{} of {before} bytes are left", host.stored_bytes());
}

#[test]
fn stop_frees_no_disk_no_longer_once_it_is_full() {
    let mut host = host_with_full_disk();
    let runs = host.runs.clone();
    host.state.retain_nodes(Epoch(20), |node| node != INDEX);
    (20..30).for_each(|epoch| host.commit(epoch));
    let bytes = |runs: &[Extent]| runs.iter().map(|run| run.len).sum::<u32>();
    assert!(bytes(&host.runs) < bytes(&runs) * 19 / 20, "{} of {} bytes are left", bytes(&host.runs), bytes(&runs));
}

/// A pool that is opened again begins at the default pool's checkpoint, which may be earlier than its own last one.
#[test]
fn rows_that_had_expired_are_kept_after_a_restart_at_an_earlier_checkpoint() {
    let (mut host, key) = (Host::new(0), Key::new(Vnode(3), b"key"));
    host.state.tables(INDEX, Epoch(50)).index(0).expire_below(&50u64.to_be_bytes());
    host.state.forget(Epoch(50));
    host.state.restart(Epoch(0), &[], |_| true);
    for epoch in 1..=20u64 {
        host.state.tables(INDEX, Epoch(epoch)).index(0).append(key, &epoch.to_be_bytes(), 1);
        host.commit(epoch);
    }
    assert_eq!(host.state.tables(INDEX, Epoch(21)).index(0).rows(key).iter().count(), 20);
}

#[test]
fn a_range_of_a_large_key_reads_few_blocks() {
    let (mut host, key) = (Host::new(0), Key::new(Vnode(3), b"hot"));
    for epoch in 1..=4u64 {
        let mut index = host.state.tables(INDEX, Epoch(epoch)).index(0);
        (0..100_000u64).for_each(|row| index.append(key, &(row * 4 + epoch).to_be_bytes(), 1));
        drop(index);
        host.commit(epoch);
    }
    let (before, index) = (host.store.reads(), host.state.tables(INDEX, Epoch(5)).index(0));
    let [from, to] = [200_000u64, 200_100].map(u64::to_be_bytes);
    assert_eq!(index.rows(key).range(Included(&from), Excluded(&to)).count(), 100);
    assert_eq!(index.rows(key).iter().next_back(), Some((&400_000u64.to_be_bytes()[..], 1)));
    assert!(host.store.reads() - before < 60, "{} reads of 1,000 blocks", host.store.reads() - before);
}

#[test]
fn a_run_that_is_lost_for_good_gives_no_answer() {
    let mut host = Host::new(0);
    put_serials(&mut host.state, 1, 0..100);
    host.commit(1);
    host.replace_state();
    host.store.collect_garbage([]);
    let read = || host.state.tables(MAP, Epoch(2)).map(0).get(Key::new(Vnode(0), &[0; 8])).is_some();
    assert!(catch_unwind(AssertUnwindSafe(read)).unwrap_err().is::<Unreadable>());
}

#[test]
fn damaged_descriptions_of_runs_are_refused_or_unreadable() {
    let mut host = Host::new(0);
    put_serials(&mut host.state, 1, 0..5000);
    host.commit(1);
    let section = host.chains[&Vnode(0)].concat();
    for bit in 0..section.len() * 8 {
        let (mut damaged, mut state) = (section.clone(), State::default());
        damaged[bit / 8] ^= 1 << (bit % 8);
        state.spill_beyond(0, Arc::new(host.store.clone()));
        if state.load(Vnode(0), true, &[damaged.into()]).is_ok() {
            let read = || {
                let map = state.tables(MAP, Epoch(2)).map(0);
                map.get(Key::new(Vnode(0), &4992u64.to_be_bytes()));
                map.scan(Vnode(0)).count()
            };
            assert!(catch_unwind(AssertUnwindSafe(read)).err().is_none_or(|panic| panic.is::<Unreadable>()));
        }
    }
}
