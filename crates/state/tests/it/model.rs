//! What a map and an index should hold, and how to read the real ones back.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::{Epoch, Vnode};
use freshet_state::{Key, State};
use proptest::prelude::*;

/// The map belongs to one node and the index to another, as if at different stages.
pub const MAP: NodeId = NodeId(1);
pub const INDEX: NodeId = NodeId(300);
pub const VNODES: [Vnode; 3] = [Vnode(0), Vnode(4095), Vnode::SHARED];

#[derive(Clone, Debug)]
pub enum Change {
    Set(Vnode, Vec<u8>, Option<Vec<u8>>),
    Add(Vnode, Vec<u8>, Vec<u8>, i64),
}

/// Few enough keys and rows to meet again, with lengths on both sides of every threshold.
pub fn change() -> impl Strategy<Value = Change> {
    let vnode = || prop::sample::select(&VNODES[..]);
    let bytes = |values: u8| {
        (0..values, prop_oneof![8 => 0..4usize, 2 => 60..66usize, 2 => 124..131usize, 1 => Just(600)])
            .prop_map(|(value, len)| vec![value; len])
    };
    prop_oneof![
        (vnode(), bytes(8), prop::option::weighted(0.6, bytes(3)))
            .prop_map(|(v, key, value)| Change::Set(v, key, value)),
        (vnode(), 0..3usize, bytes(6), -1..2i64).prop_map(|(v, key, row, count)| Change::Add(
            v,
            vec![7; key],
            row,
            count
        )),
    ]
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub map: BTreeMap<(Vnode, Vec<u8>), Vec<u8>>,
    pub index: BTreeMap<(Vnode, Vec<u8>, Vec<u8>), i64>,
}

impl Model {
    pub fn apply(&mut self, state: &mut State, epoch: Epoch, change: &Change) {
        match change.clone() {
            Change::Set(vnode, key, value) => {
                let mut map = state.tables(MAP, epoch).map(0);
                let probe = Key::new(vnode, &key);
                map.prefetch(&[probe]);
                let old = match value {
                    Some(ref value) => self.map.insert((vnode, key.clone()), value.clone()),
                    None => self.map.remove(&(vnode, key.clone())),
                };
                assert_eq!(map.get(probe), old.as_deref());
                match value {
                    Some(value) => map.put(probe, &value),
                    None => map.remove(probe),
                }
            }
            Change::Add(vnode, key, row, count) => {
                let mut index = state.tables(INDEX, epoch).index(7);
                let expected = self.index.entry((vnode, key.clone(), row.clone())).or_default();
                assert_eq!(index.rows(Key::new(vnode, &key)).count(&row), *expected);
                *expected += count;
                assert_eq!(index.add(Key::new(vnode, &key), &row, count), *expected);
                self.index.retain(|_, count| *count != 0);
            }
        }
    }

    pub fn read(state: &mut State, epoch: Epoch) -> Self {
        let mut model = Self::default();
        state.tables(MAP, epoch).map(0).scan_at(
            epoch,
            |_| true,
            |vnode, key, value| {
                assert!(model.map.insert((vnode, key.into()), value.into()).is_none());
            },
        );
        state.tables(INDEX, epoch).index(7).scan_at(
            epoch,
            |_| true,
            |vnode, key, row, count| {
                assert!(model.index.insert((vnode, key.into(), row.into()), count).is_none());
            },
        );
        model
    }
}

/// Runs epochs 1, 2, .. and returns what there should be after each, from epoch 0 on.
pub fn run(state: &mut State, epochs: &[Vec<Change>]) -> Vec<Model> {
    let mut models = vec![Model::default()];
    for (changes, epoch) in epochs.iter().zip(1..) {
        let mut model = models[models.len() - 1].clone();
        changes.iter().for_each(|change| model.apply(state, Epoch(epoch), change));
        models.push(model);
    }
    models
}
