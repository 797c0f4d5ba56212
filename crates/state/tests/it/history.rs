use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use bytes::Bytes;
use freshet_protocol::{Epoch, Vnode};
use freshet_state::{Key, State};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::model::{Change, INDEX, MAP, Model, VNODES, change, run};

const EPOCHS: usize = 5;

fn epochs() -> impl Strategy<Value = Vec<Vec<Change>>> {
    vec(vec(change(), 0..200), EPOCHS)
}

fn load(state: &mut State, fresh: bool, sections: Vec<(Vnode, Bytes)>) {
    sections.into_iter().for_each(|(vnode, section)| state.load(vnode, fresh, &[section]).unwrap());
}

proptest! {
    #[test]
    fn the_past_can_be_read_and_returned_to(epochs in epochs(), checkpoint in 0..=EPOCHS) {
        let mut state = State::default();
        let models = run(&mut state, &epochs);
        state.forget(Epoch(checkpoint as u64));
        for (epoch, model) in models.iter().enumerate().skip(checkpoint) {
            prop_assert_eq!(&Model::read(&mut state, Epoch(epoch as u64)), model);
        }
        state.restart(Epoch(checkpoint as u64), &VNODES, |_| true);
        prop_assert_eq!(&Model::read(&mut state, Epoch(99)), &models[checkpoint]);
        state.restart(Epoch(checkpoint as u64), &[], |_| true);
        prop_assert_eq!(VNODES.map(|vnode| state.size(vnode)), [0; 3]);
    }

    #[test]
    fn a_whole_save_and_an_increment_restore_an_epoch(epochs in epochs(), a in 0..=EPOCHS, b in 0..=EPOCHS) {
        let (mut state, mut copy) = (State::default(), State::default());
        let models = run(&mut state, &epochs);
        let (base, upto) = (a.min(b), a.max(b));
        load(&mut copy, true, state.save(Epoch(0), Epoch(base as u64), &VNODES));
        prop_assert_eq!(&Model::read(&mut copy, Epoch(0)), &models[base]);
        load(&mut copy, false, state.save(Epoch(base as u64), Epoch(upto as u64), &[]));
        prop_assert_eq!(&Model::read(&mut copy, Epoch(0)), &models[upto]);
    }

    #[test]
    fn damaged_sections_never_panic(epochs in epochs(), damage in vec(any::<(usize, u8)>(), 1..9), cut in any::<usize>()) {
        let (mut state, mut copy) = (State::default(), State::default());
        run(&mut state, &epochs);
        for (vnode, section) in state.save(Epoch(0), Epoch(3), &VNODES) {
            let (mut section, len) = (section.to_vec(), section.len());
            damage.iter().for_each(|(at, byte)| section[at % len.min(1 << (byte % 16))] = *byte);
            section.truncate(cut % (2 * len));
            let _ = copy.load(vnode, true, &[section.into()]);
        }
        Model::read(&mut copy, Epoch(0));
    }

    #[test]
    fn a_bag_adds_up_however_it_is_read_saved_and_undone(steps in vec((0..4u8, 0..40u8, -1..3i64, 0..50u8), 0..1500)) {
        let net = |state: &mut State| {
            let (bag, mut sums) = (state.tables(INDEX, Epoch(9)).bag(0), BTreeMap::<_, i64>::new());
            for key in 0..4 {
                bag.rows(Key::new(Vnode(0), &[key])).iter().for_each(|(row, count)| *sums.entry((key, row[0])).or_default() += count);
            }
            sums.into_iter().filter(|(_, count)| *count != 0).collect::<Vec<_>>()
        };
        let (mut state, mut copy, mut model, mut halfway) = (State::default(), State::default(), BTreeMap::<_, i64>::new(), Vec::new());
        for (steps, epoch) in steps.chunks(800).zip(1..) {
            for &(key, row, count, luck) in steps {
                let mut bag = state.tables(INDEX, Epoch(epoch)).bag(0);
                bag.add(Key::new(Vnode(0), &[key]), &vec![row; if row == 0 { 70_000 } else { row.into() }], count);
                *model.entry((key, row)).or_default() += count;
                if luck == 0 {
                    bag.prepare(Vnode(0));
                }
            }
            model.retain(|_, count| *count != 0);
            prop_assert_eq!(net(&mut state), Vec::from_iter(model.clone()));
            halfway = if epoch == 1 { net(&mut state) } else { halfway };
        }
        load(&mut copy, true, state.save(Epoch(0), Epoch(1), &VNODES));
        state.restart(Epoch(1), &VNODES, |_| true);
        prop_assert_eq!([net(&mut state), net(&mut copy)], [halfway.clone(), halfway]);
    }

    #[test]
    fn ranges_read_both_ways(rows in vec((0..900u16, -1..2i64), 0..2000), bounds in vec((0..3u8, 0..900u16), 40)) {
        let (mut state, mut model) = (State::default(), BTreeMap::<_, i64>::new());
        let mut index = state.tables(INDEX, Epoch(1)).index(0);
        let key = Key::new(Vnode(9), b"hot");
        for (row, count) in rows {
            index.add(key, &row.to_be_bytes(), count);
            *model.entry(row.to_be_bytes()).or_default() += count;
        }
        let bounds: Vec<_> = bounds.iter().map(|(kind, row)| (usize::from(*kind), row.to_be_bytes())).collect();
        for pair in bounds.chunks(2) {
            let [from, to] = [&pair[0], &pair[1]].map(|(kind, row)| [Unbounded, Included(&row[..]), Excluded(&row[..])][*kind]);
            let expected = model.iter().map(|(row, count)| (&row[..], *count));
            let expected: Vec<_> = expected.filter(|(row, count)| *count != 0 && RangeBounds::<[u8]>::contains(&(from, to), *row)).collect();
            prop_assert!(index.rows(key).range(from, to).eq(expected.iter().copied()));
            prop_assert!(index.rows(key).range(from, to).rev().eq(expected.iter().rev().copied()));
        }
    }
}

#[test]
fn a_preload_is_unseen_until_it_is_owned() {
    let (mut owner, mut host) = (State::default(), State::default());
    let models = run(&mut owner, &[vec![Change::Set(Vnode(0), vec![1], Some(vec![2]))]]);
    host.restart(Epoch(0), &[], |_| false);
    load(&mut host, true, owner.save(Epoch(0), Epoch(1), &[]));
    assert_eq!(Model::read(&mut host, Epoch(1)), models[0]);
    assert_eq!(host.save(Epoch(0), Epoch(1), &VNODES), []);
    host.restart(Epoch(1), &[Vnode(0)], |_| true);
    assert_eq!(Model::read(&mut host, Epoch(1)), models[1]);
}

#[test]
fn a_dropped_node_lasts_while_it_can_be_returned_to() {
    let mut state = State::default();
    let models = run(&mut state, &[vec![Change::Set(Vnode(0), vec![1], Some(vec![2]))]]);
    state.retain_nodes(Epoch(2), |node| node != MAP);
    assert_eq!(state.save(Epoch(0), Epoch(1), &VNODES).len(), 1);
    assert_eq!(state.save(Epoch(0), Epoch(2), &VNODES), []);
    state.restart(Epoch(1), &VNODES, |_| true);
    state.forget(Epoch(2));
    assert_eq!(Model::read(&mut state, Epoch(2)), models[1]);
    state.retain_nodes(Epoch(3), |node| node != MAP);
    state.forget(Epoch(3));
    assert_eq!(state.size(Vnode(0)), 0);
}

#[test]
fn a_node_that_was_not_yet_born_when_its_worker_left_survives_the_return() {
    let (mut owner, mut stale) = (State::default(), State::default());
    let models = run(&mut owner, &[vec![Change::Set(Vnode(0), vec![1], Some(vec![2]))]]);
    stale.tables(MAP, Epoch(1));
    stale.retain_nodes(Epoch(1), |node| node != MAP);
    stale.restart(Epoch(5), &[], |_| true);
    load(&mut stale, true, owner.save(Epoch(0), Epoch(1), &VNODES));
    stale.forget(Epoch(5));
    assert_eq!(Model::read(&mut stale, Epoch(5)), models[1]);
}

#[test]
fn expired_rows_go_and_no_others() {
    const WINDOW: u32 = 20;
    let mut state = State::default();
    let mut sizes = Vec::new();
    for epoch in WINDOW..400 {
        let mut index = state.tables(INDEX, Epoch(epoch.into())).index(0);
        for serial in 0..200u32 {
            let (key, row) =
                ([epoch, serial].map(u32::to_be_bytes).concat(), [epoch, serial].map(u32::to_be_bytes).concat());
            index.add(Key::new(Vnode(serial as u16 % 50), if serial % 2 == 0 { &key } else { b"hot" }), &row, 1);
        }
        index.expire_below(&(epoch - WINDOW).to_be_bytes());
        let needed = (epoch - WINDOW).saturating_sub(2).to_be_bytes();
        let keys = index.vnodes().into_iter().flat_map(|vnode| index.scan(vnode));
        let live: usize = keys.map(|(_, rows)| rows.range(Included(&needed), Unbounded).count()).sum();
        assert_eq!(live as u32, 200 * (epoch - WINDOW + 1).min(WINDOW + 3), "epoch {epoch}");
        drop(index);
        state.forget(Epoch((epoch - 2).into()));
        sizes.push(Vnode::all().map(|vnode| state.size(vnode)).sum::<u64>());
    }
    assert!(sizes[sizes.len() - 1] < 2 * sizes[WINDOW as usize]);
}

#[test]
fn large_shards_that_fill_alike_do_not_grow_together() {
    let (mut state, mut footprints) = (State::default(), Vec::new());
    for epoch in 1..=400u64 {
        let mut map = state.tables(MAP, Epoch(epoch)).map(0);
        for serial in epoch * 2560..(epoch + 1) * 2560 {
            map.put(Key::new(Vnode(serial as u16 % 128), &serial.to_le_bytes()), &[0; 20]);
        }
        drop(map);
        state.forget(Epoch(epoch));
        footprints.push(state.footprints().map(|(_, bytes)| bytes).sum::<u64>());
    }
    let worst = footprints[200..].windows(2).map(|pair| pair[1] * 100 / pair[0]).max();
    assert!(worst < Some(103), "an epoch grew the table to {worst:?}%");
}
