//! A bag against a model, through every state that its logs can be in: scanned, indexed, filed, netted and undone.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::{Epoch, Vnode};
use freshet_state::{Bag, Key, State};
use proptest::collection::vec;
use proptest::prelude::*;

const VNODE: Vnode = Vnode(7);
const KEYS: u8 = 40;

type Model = BTreeMap<(Vec<u8>, Vec<u8>), i64>;

fn open(state: &mut State, epoch: u64, is_stored_as_index: bool) -> Bag<'_> {
    let tables = state.tables(NodeId(1), Epoch(epoch));
    if is_stored_as_index { tables.index(0).into() } else { tables.bag(0) }
}

/// The lengths lie on both sides of what a record's short form can hold.
fn key_bytes(number: u8) -> Vec<u8> {
    vec![number; number.into()]
}

fn read(bag: &Bag) -> Model {
    let mut model = Model::new();
    for bytes in (0..KEYS).map(key_bytes) {
        let (key, before) = (Key::new(VNODE, &bytes), model.len());
        for (row, count) in bag.rows(key) {
            *model.entry((bytes.clone(), row.to_vec())).or_default() += count;
        }
        assert_ne!(bag.has_rows(key), Some(model.len() == before));
    }
    model
}

proptest! {
    #[test]
    fn logs_add_up_through_checkpoints_and_rollbacks(
        is_stored_as_index: bool,
        retracts: bool,
        epochs in vec((vec((prop_oneof![0..2u8, 0..KEYS], 0..12u8, -2..3i64, 0..40u8), 0..150), 0..4u8), 0..16),
    ) {
        let (mut state, mut follower, mut models, mut checkpoint) = (State::default(), State::default(), vec![Model::new()], 0);
        let mut sections = Vec::new();
        // Its vnode is preloaded, so it indexes what it loads.
        follower.restart(Epoch(0), &[], |_| false);
        for (changes, event) in epochs {
            let (epoch, mut model) = (models.len() as u64, models[models.len() - 1].clone());
            let mut bag = open(&mut state, epoch, is_stored_as_index);
            for (key, row, count, luck) in changes {
                let (bytes, row) = (key_bytes(key), vec![row; if (key, row) == (5, 0) { 20_000 } else { usize::from(row).pow(2) * 2 }]);
                let (key, count) = (Key::new(VNODE, &bytes), if retracts && count != 0 { count } else { count.max(1) });
                bag.add(key, &row, count);
                *model.entry((bytes.clone(), row.clone())).or_default() += count;
                if luck == 0 {
                    bag.file(key);
                    prop_assert_eq!(bag.filed_rows(key).count(&row), model[&(bytes.clone(), row)]);
                } else if luck < 4 {
                    bag.prepare(VNODE);
                }
            }
            model.retain(|_, count| *count != 0);
            prop_assert_eq!(&read(&bag), &model);
            drop(bag);
            models.push(model);

            if event == 0 {
                state.restart(Epoch(checkpoint), &[VNODE], |_| true);
                models.truncate(checkpoint as usize + 1);
            } else if event > 1 {
                // The last epoch is still in flight.
                let mut whole = State::default();
                for (copy, vnodes) in [(&mut follower, &[][..]), (&mut whole, &[VNODE])] {
                    for (vnode, section) in state.save(Epoch(checkpoint), Epoch(epoch - 1), vnodes) {
                        copy.load(vnode, false, &[section]).unwrap();
                    }
                    prop_assert_eq!(&read(&open(copy, epoch, is_stored_as_index)), &models[epoch as usize - 1]);
                }
                sections.extend(state.save(Epoch(checkpoint), Epoch(epoch - 1), &[]).into_iter().map(|(_, section)| section));
                whole.load(VNODE, true, &[freshet_state::sum_sections(&sections).unwrap().into()]).unwrap();
                prop_assert_eq!(&read(&open(&mut whole, epoch, is_stored_as_index)), &models[epoch as usize - 1]);
                checkpoint = epoch - 1;
                state.forget(Epoch(checkpoint));
            }
            prop_assert_eq!(&read(&open(&mut state, epoch, is_stored_as_index)), &models[models.len() - 1]);
        }
    }
}

#[test]
fn a_rollback_keeps_the_index_and_a_preloaded_log_has_one() {
    let add = |state: &mut State, epoch: u64, rows: std::ops::Range<u64>| {
        let mut bag = open(state, epoch, false);
        rows.for_each(|row| bag.add(Key::new(VNODE, &(row % 500).to_be_bytes()), &row.to_be_bytes(), 1));
        bag.settle(VNODE);
    };
    // An index that had to be built would take memory.
    let is_indexed = |state: &mut State| {
        let footprint = |state: &State| state.footprints().map(|(_, bytes)| bytes).sum::<u64>();
        let before = footprint(state);
        open(state, 2, false).settle(VNODE);
        footprint(state) == before
    };
    let (mut state, mut successor) = (State::default(), State::default());
    add(&mut state, 1, 0..10_000);
    add(&mut state, 2, 10_000..16_000);
    state.restart(Epoch(1), &[VNODE], |_| true);
    successor.restart(Epoch(0), &[], |_| false);
    successor.load(VNODE, true, &[state.save(Epoch(1), Epoch(1), &[VNODE]).remove(0).1]).unwrap();
    successor.restart(Epoch(1), &[VNODE], |_| true);
    for state in [&mut state, &mut successor] {
        assert!(is_indexed(state));
        assert_eq!(open(state, 2, false).rows(Key::new(VNODE, &7u64.to_be_bytes())).len(), 20);
    }
}

#[test]
fn a_log_stays_small_when_its_rows_repeat_are_replaced_or_expire() {
    let key = Key::new(VNODE, b"key");
    for kind in ["repeat", "replace", "expire"] {
        let mut state = State::default();
        for epoch in 1..200u64 {
            let mut bag = open(&mut state, epoch, false);
            for number in 100 * epoch..100 * epoch + 100 {
                bag.add(key, &(if kind == "repeat" { number % 50 } else { number }).to_be_bytes(), 1);
                if kind == "replace" && epoch > 1 {
                    bag.add(key, &(number - 100).to_be_bytes(), -1);
                }
            }
            if kind == "expire" {
                bag.expire_below(&(100 * epoch).to_be_bytes());
            }
            drop(bag);
            state.forget(Epoch(epoch));
            assert!(state.size(VNODE) < 30_000, "{kind}: {} bytes in epoch {epoch}", state.size(VNODE));
        }
    }
}
