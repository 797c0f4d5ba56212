//! A minimum or maximum whose values may be retracted.
//!
//! A group keeps its values as [ranks](super::extremes) for as long as it gets nothing else. It keeps encoded values, in a
//! [`crate::heap`], if they have no ranks, as texts and very large `numeric`s have none, or if it comes from a store of format 2.

use freshet_rows::{Changes, Field, varint};
use freshet_state::Tables;

use super::bags::{BagKey, PAGES, RANK_PAGES};
use super::extremes::{self, RankHeaps, Ranks, is_note_of_ranks};
use super::group::{Written, put_bytes, take_bytes};
use crate::heap::{Head, Heaps};

pub struct Minimums<'a> {
    tables: Tables<'a>,
    of_ranks: RankHeaps<'a>,
    of_values: Option<Heaps<'a>>,
    changes: Changes,
    key: Vec<u8>,
    note: Vec<u8>,
}

impl<'a> Minimums<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        let (of_values, changes, key, note) = Default::default();
        Self { tables, of_ranks: RankHeaps::new(tables, RANK_PAGES), of_values, changes, key, note }
    }

    /// Applies the records' parts to a call that had this result and note, and writes the new ones.
    #[inline(always)]
    pub fn update(
        &mut self,
        bag: BagKey,
        field: Field,
        (result, note): (&[u8], &[u8]),
        parts: &[&[u8]],
        new: &mut Written,
    ) {
        let are_ranks = is_note_of_ranks(note) && parts.iter().all(|part| Ranks::are_in(part));
        let least = || if result.is_empty() { Some(None) } else { extremes::decode(field, result).map(Some) };
        let Some(old) = are_ranks.then(least).flatten() else {
            return self.update_values(bag, field, (result, note), parts, new);
        };
        let least = varint::put_written(&mut new.hidden, |out| self.of_ranks.update(bag, (old, note), parts, out));
        if least == old {
            put_bytes(&mut new.shown, result);
        } else {
            extremes::write_value(field, least, &mut new.shown);
        }
    }

    fn update_values(
        &mut self,
        bag: BagKey,
        field: Field,
        (result, note): (&[u8], &[u8]),
        parts: &[&[u8]],
        new: &mut Written,
    ) {
        self.changes.clear();
        if note.is_empty() && !result.is_empty() {
            self.changes.push(result, 1);
        }
        let mut add_rank = |(rank, count)| {
            let (value, len) = extremes::encode(field, rank);
            self.changes.push(&value[..len], count);
        };
        if !note.is_empty() && is_note_of_ranks(note) {
            self.of_ranks.drain(bag, extremes::decode(field, result), note).iter().copied().for_each(&mut add_rank);
        }
        let heaps = self.of_values.get_or_insert_with(|| Heaps::new(self.tables.index(PAGES)));
        let mut update = heaps
            .open(bag.write(&mut self.key), if is_note_of_ranks(note) { Head::default() } else { Head::read(note) });
        for part in parts {
            match Ranks::read(part) {
                Some(ranks) => ranks.visit(&mut add_rank),
                None => update.change(Changes::read(take_bytes(&mut &**part))),
            }
        }
        update.change(self.changes.iter());
        self.note.clear();
        update.close(1, &mut self.note);
        // A heap with just one value needs no note, since that value is the result.
        let head = Head::read(&self.note);
        varint::put_bytes(&mut new.hidden, if head.has_one_value_at_most() { &[] } else { &self.note });
        varint::put_bytes(&mut new.shown, head.values().next().unwrap_or_default().0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use freshet_plan::{NodeId, Type, Value};
    use freshet_protocol::{Epoch, Vnode};
    use freshet_rows::Codec;
    use freshet_state::{Key, State};
    use rand::prelude::*;

    use super::super::extremes::Extremes;
    use super::super::grouping::Groups;
    use super::*;

    const EPOCHS: u64 = 150;

    fn encoded(field: Field, value: i128) -> Vec<u8> {
        Codec::new([field]).encode_values(&[Value::Numeric(value)])
    }

    /// As a sender writes it: with ranks if all values have them.
    fn part(field: Field, changes: &[(i128, i64)]) -> Vec<u8> {
        let rank = |(value, _): &(i128, i64)| Some(i64::try_from(*value).ok()? ^ -i64::from(field.descending));
        let (mut part, weights) = (Vec::new(), Vec::from_iter(changes.iter().map(|change| change.1)));
        if let Some(ranks) = changes.iter().map(rank).collect::<Option<Vec<_>>>() {
            Extremes::new(&Groups::new(ranks.len(), [].into_iter()), &ranks, &weights).write(0, &mut part);
            return take_bytes(&mut &part[..]).to_vec();
        }
        varint::put_written(&mut part, |part| {
            for (value, count) in changes {
                varint::put_bytes(part, &encoded(field, *value));
                varint::put_signed(part, *count);
            }
        });
        part
    }

    #[test]
    fn a_large_heap_frees_its_waste_a_little_in_each_epoch() {
        const WINDOW: u64 = 200;
        const PACE: u64 = 1000;
        let in_order = |number: u64| i128::from(number * 1000 + number * 7919 % 5000);
        let scattered = |number: u64| i128::from(number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24);
        for value in [in_order, scattered] as [fn(u64) -> i128; 2] {
            let field = Field { descending: true, ..Field::row(Type::Numeric { precision: 38, scale: 0 }) };
            let (mut state, mut old, mut model) = (State::default(), Written::default(), BTreeMap::new());
            let (bag, pages) = (BagKey { group: Key::new(Vnode(0), b"key"), call: 0 }, Key::new(Vnode(0), b"key\0"));
            for epoch in 1..6 * WINDOW {
                let batch = |epoch, count| Vec::from_iter((0..PACE).map(|at| (value(epoch * PACE + at), count)));
                let batches = [batch(epoch, 1), if epoch > WINDOW { batch(epoch - WINDOW, -1) } else { Vec::new() }];
                for (value, count) in batches.concat() {
                    *model.entry(value).or_insert(0) += count;
                    if model[&value] == 0 {
                        model.remove(&value);
                    }
                }
                let parts = Vec::from_iter(batches.iter().filter(|it| !it.is_empty()).map(|it| part(field, it)));
                let (tables, mut new) = (state.tables(NodeId(0), Epoch(epoch)), Written::default());
                let [result, note] =
                    [&old.shown, &old.hidden].map(|it| varint::take_bytes(&mut &it[..]).unwrap_or_default());
                let slices = Vec::from_iter(parts.iter().map(Vec::as_slice));
                Minimums::new(tables).update(bag, field, (result, note), &slices, &mut new);
                assert_eq!(take_bytes(&mut &new.shown[..]), encoded(field, *model.last_key_value().unwrap().0));

                let (index, mut written) = (tables.index(RANK_PAGES), 0);
                index.changes_after(Epoch(epoch - 1), |_, _, page, _| written += page.len());
                let (size, filed) = (index.rows(pages).size(), parts.concat().len());
                assert!(written < 20 * filed + 100_000, "{written} bytes were written for {filed} in epoch {epoch}");
                assert!(size < 3 * 6 * (WINDOW * PACE) as usize, "the pages have {size} bytes in epoch {epoch}");
                assert!(epoch > WINDOW || written < 2 * filed, "pages without waste were rewritten in epoch {epoch}");
                old = new;
            }
        }
    }

    #[test]
    fn the_result_is_right_and_waste_is_freed_however_values_come_and_go() {
        for seed in 0..120 {
            let (mut random, mut state, mut old) =
                (SmallRng::seed_from_u64(seed), State::default(), Written::default());
            let field = Field { descending: random.random(), ..Field::row(Type::Numeric { precision: 38, scale: 0 }) };
            let (key, mut model, pace) =
                (Key::new(Vnode(0), b"key"), BTreeMap::new(), [3, 30, 400][random.random_range(..3usize)]);
            for epoch in 1..=EPOCHS {
                let mut changes = Vec::from_iter(model.clone());
                match seed % 3 {
                    0 => changes.reverse(),
                    1 => changes.shuffle(&mut random),
                    _ => {}
                }
                if epoch < EPOCHS {
                    changes.truncate(random.random_range(0..pace).max(changes.len().saturating_sub(3 * pace)));
                    for _ in 0..random.random_range(0..pace * 3 / 2) {
                        let value: i128 = match seed % 5 {
                            0 => random.random_range(-20..20),
                            1 => i128::from(epoch) * 1000 + random.random_range(0..3000),
                            2 => (random.random::<i64>() >> random.random_range(0..64)).into(),
                            3 => random.random::<i64>().saturating_mul(2).into(),
                            _ if random.random_ratio(1, 40 * pace as u32) => random.random::<i128>() >> 30,
                            _ => random.random::<i32>().into(),
                        };
                        changes.push((value, [1, 1, 1, 2, 1 << 40][random.random_range(..5usize)]));
                    }
                }
                changes.iter().for_each(|(value, count)| *model.entry(*value).or_insert(0) -= count);
                model.retain(|_, retraction| *retraction != 0);
                changes.shuffle(&mut random);
                let parts = Vec::from_iter(changes.chunks(random.random_range(1..2 * pace)).map(|it| part(field, it)));
                let parts = Vec::from_iter(parts.iter().map(Vec::as_slice).filter(|part| !part.is_empty()));

                let (tables, mut new) = (state.tables(NodeId(0), Epoch(epoch)), Written::default());
                let [result, note] =
                    [&old.shown, &old.hidden].map(|it| varint::take_bytes(&mut &it[..]).unwrap_or_default());
                Minimums::new(tables).update(BagKey { group: key, call: 0 }, field, (result, note), &parts, &mut new);
                let best = if field.descending { model.last_key_value() } else { model.first_key_value() };
                let best = best.map(|(value, _)| encoded(field, *value)).unwrap_or_default();
                assert_eq!(take_bytes(&mut &new.shown[..]), best, "seed {seed}, epoch {epoch}");
                let [ranks, values] =
                    [RANK_PAGES, PAGES].map(|slot| tables.index(slot).rows(Key::new(Vnode(0), b"key\0")).size());
                assert!(ranks <= 400 * pace + 8192, "seed {seed} has {ranks} bytes in epoch {epoch}");
                assert!(!model.is_empty() || (ranks, values, &new.hidden[..]) == (0, 0, &[0]), "seed {seed}");
                old = new;
            }
        }
    }
}
