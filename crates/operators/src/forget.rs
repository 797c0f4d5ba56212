//! How operators let go of what no later row can need.
//!
//! The dataflow *sweeps* an operator's vnodes in turn, at a pace that follows its input. Nothing is emitted, and no answer
//! depends on whether or when a vnode has been swept.

use freshet_plan::{Expr, Value};
use freshet_protocol::Vnode;
use freshet_rows::{Changes, Codec};
use freshet_state::{Index, Key, Tables};

use crate::{Watermarks, watermark_of};

/// Times below which nothing changes any more. An operator with a key has one for each of its columns, and then perhaps others.
pub type Horizon = Vec<Option<i64>>;

/// An operator that can forget.
pub trait Forget {
    /// Its tables. Each of their keys begins with the encoded group or partition.
    fn slots(&self) -> Slots;

    fn horizon(&self, watermarks: &Watermarks) -> Horizon;

    /// Removes from one vnode what no change at or beyond the horizon can need.
    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon);
}

/// Some of a node's tables.
#[derive(Clone, Copy)]
pub struct Slots {
    pub maps: &'static [u8],
    pub indexes: &'static [u8],
    pub bags: &'static [u8],
    /// Those of the `indexes` that are used as bags.
    pub unordered_indexes: &'static [u8],
}

impl Slots {
    pub const NONE: Self = Self { maps: &[], indexes: &[], bags: &[], unordered_indexes: &[] };

    /// The owned vnodes in which they have anything.
    pub fn vnodes(self, tables: Tables) -> Vec<Vnode> {
        let of_maps = self.maps.iter().flat_map(|slot| tables.map(*slot).vnodes());
        let mut vnodes =
            Vec::from_iter(of_maps.chain(self.indexes.iter().flat_map(|slot| tables.index(*slot).vnodes())));
        vnodes.extend(self.bags.iter().flat_map(|slot| tables.bag(*slot).vnodes()));
        vnodes.sort_unstable();
        vnodes.dedup();
        vnodes
    }

    /// About how many bytes they have in a vnode.
    pub fn size(self, tables: Tables, vnode: Vnode) -> u64 {
        let of_maps = self.maps.iter().map(|slot| tables.map(*slot).size(vnode));
        let of_bags = self.bags.iter().map(|slot| tables.bag(*slot).size(vnode));
        of_maps.chain(of_bags).chain(self.indexes.iter().map(|slot| tables.index(*slot).size(vnode))).sum()
    }

    /// Removes a vnode's keys that are *closed*, which is to say behind the horizon in some column.
    pub(crate) fn remove_closed(self, tables: Tables, vnode: Vnode, key: &Codec, horizon: &[Option<i64>]) {
        let Some(is_closed) = closed_keys(key, horizon) else { return };
        for mut map in self.maps.iter().map(|slot| tables.map(*slot)) {
            let mut closed = Changes::default();
            map.for_each(vnode, |key, _| {
                if is_closed(key) {
                    closed.push(key, 1);
                }
            });
            for keys in Vec::from_iter(closed.iter().map(|(key, _)| Key::new(vnode, key))).chunks(map.prefetch_keys()) {
                map.prefetch(keys);
                keys.iter().for_each(|key| map.remove(*key));
            }
        }
        let ordered = self.indexes.iter().filter(|slot| !self.unordered_indexes.contains(slot));
        for mut index in ordered.map(|slot| tables.index(*slot)) {
            for (key, _) in keys_of(&index, vnode).iter().filter(|(key, _)| is_closed(key)) {
                remove_rows(&mut index, Key::new(vnode, key), None);
            }
        }
        let unordered = self.unordered_indexes.iter().map(|slot| tables.index(*slot));
        for mut bag in self.bags.iter().map(|slot| tables.bag(*slot)).chain(unordered.map(Into::into)) {
            let mut closed = Vec::new();
            bag.for_each_term(vnode, u64::MAX, |key, row, count| {
                closed.extend(is_closed(key.bytes()).then(|| (key.bytes().to_vec(), row.to_vec(), count)));
            });
            closed.iter().for_each(|(key, row, count)| bag.discard(Key::new(vnode, key), row, *count));
            if !closed.is_empty() {
                // Until then, each row and its removal would both be kept.
                bag.settle(vnode);
            }
        }
    }
}

/// Tests whether a key is behind the horizon in some column. It is `None` if no key can be.
pub(crate) fn closed_keys(key: &Codec, horizon: &[Option<i64>]) -> Option<impl Fn(&[u8]) -> bool> {
    let last = horizon[..key.fields().len()].iter().rposition(Option::is_some)?;
    let encode = |(field, time): (_, &Option<i64>)| {
        (field, time.map(|time| Codec::new([field]).encode_values(&[Value::Int(time)])))
    };
    let bounds = Vec::from_iter(key.fields().iter().copied().zip(&horizon[..=last]).map(encode));
    Some(move |mut key: &[u8]| {
        for (at, (field, bound)) in bounds.iter().enumerate() {
            // A last column of one byte may stand for a DISTINCT's block with a NULL in it.
            if bound.as_ref().is_some_and(|bound| key < &bound[..] && key.len() > 1 && !field.is_null(key)) {
                return true;
            }
            key = if at < last { &key[field.len(key)..] } else { key };
        }
        false
    })
}

/// Copies of a vnode's keys.
pub(crate) fn keys_of(index: &Index, vnode: Vnode) -> Changes {
    index.scan(vnode).map(|(key, _)| (key, 1)).collect()
}

/// Removes a key's rows that sort `below` these bytes, or all of them.
pub(crate) fn remove_rows(index: &mut Index, key: Key, below: Option<&[u8]>) {
    let rows: Changes = index.rows(key).iter().take_while(|(row, _)| below.is_none_or(|it| *row < it)).collect();
    rows.iter().for_each(|(row, count)| index.discard(key, row, count));
}

/// The horizon of expressions over the first input.
pub(crate) fn horizon_of<'e>(exprs: impl IntoIterator<Item = &'e Expr>, watermarks: &Watermarks) -> Horizon {
    exprs.into_iter().map(|expr| watermark_of(expr, 0, watermarks)).collect()
}
