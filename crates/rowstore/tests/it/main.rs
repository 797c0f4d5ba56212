//! Each layout against a plain model of it.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::{Epoch, Vnode};
use freshet_rowstore::{Block, Pages, Postings, Presence, Ranges, RowId, StoredRow};
use freshet_state::{Key, State};
use rand::prelude::*;

const NODE: NodeId = NodeId(0);
const VNODE: Vnode = Vnode(7);

#[test]
fn appended_rows_are_found_by_their_ids_until_their_epoch_is_undone() {
    let (mut rng, mut state) = (SmallRng::seed_from_u64(0), State::default());
    let (mut model, mut blocks) = (Vec::new(), 0);
    for (epoch, (len, width)) in (1..).map(Epoch).zip([(1, 0), (20_000, 30), (300, 9000), (50, 30)]) {
        let bytes: Vec<Vec<u8>> = (0..len).map(|_| vec![rng.random(); rng.random_range(0..=width)]).collect();
        let rows: Vec<_> = bytes.iter().map(|bytes| StoredRow { bytes, count: rng.random_range(1..3) }).collect();
        let (mut pages, mut rest) = (Pages(state.tables(NODE, epoch).map(0)), &rows[..]);
        while !rest.is_empty() {
            let mut block = Vec::new();
            let written = rest.split_off(..Block::write(blocks, rest, &mut block)).unwrap();
            pages.append(VNODE, Block::read(&block));
            let stored = pages.rows(VNODE, &pages.of_block(VNODE, blocks));
            assert!(stored.iter().map(|(_, row)| row).eq(written));
            assert!(Block::read(&block).rows().eq(stored.iter().copied()));
            model.extend(stored.iter().map(|(id, row)| (epoch, *id, row.bytes.to_vec(), row.count)));
            blocks += 1;
        }
    }

    state.restart(Epoch(3), &[VNODE], |_| true);
    model.retain(|(epoch, ..)| *epoch <= Epoch(3));
    let pages = Pages(state.tables(NODE, Epoch(4)).map(0));
    assert_eq!(pages.all(VNODE, true).iter().map(|block| pages.rows(VNODE, block).len()).sum::<usize>(), model.len());
    model.retain(|_| rng.random_bool(0.2));
    let (read, _) = pages.read(&Vec::from_iter(model.iter().map(|(_, id, ..)| (VNODE, *id))));
    assert!(read.into_iter().eq(model.iter().map(|(.., bytes, count)| StoredRow { bytes, count: *count })));
}

#[test]
fn rows_whose_hashes_collide_keep_their_ids_and_leave_nothing_behind() {
    let (mut rng, mut state) = (SmallRng::seed_from_u64(1), State::default());
    let (mut pages, mut model) = (Pages(state.tables(NODE, Epoch(1)).map(0)), BTreeMap::<u8, (RowId, i64)>::new());
    for _ in 0..20_000 {
        let row = rng.random::<u8>();
        let before = model.remove(&row);
        let count = before.filter(|_| rng.random()).map_or(1, |(_, count)| -count);
        let (id, presence) = pages.add(VNODE, u32::from(row % 3) * 32, StoredRow { bytes: &[row], count }).unwrap();
        assert!(before.is_none_or(|(known, _)| known == id) && model.values().all(|(other, _)| *other != id));
        let after = before.map_or(0, |(_, count)| count) + count;
        let expected = [Presence::Came, Presence::Stayed, Presence::Went];
        assert_eq!(presence, expected[usize::from(before.is_some()) + usize::from(after == 0)]);
        if after != 0 {
            assert_eq!(pages.read(&[(VNODE, id)]).0, [StoredRow { bytes: &[row], count: after }]);
            model.insert(row, (id, after));
        }
    }
    assert_eq!(pages.rows(VNODE, &pages.all(VNODE, false).concat()).len(), model.len());

    let lone = |count| StoredRow { bytes: b"lone", count };
    assert!(pages.add(Vnode(8), 0, lone(i64::MAX)).is_some());
    assert_eq!(pages.add(Vnode(8), 0, lone(1)), None);
    assert!(pages.add(Vnode(8), 0, lone(-i64::MAX)).is_some());
    assert_eq!(pages.0.vnodes(), [VNODE]);
}

#[test]
fn postings_and_ranges_find_exactly_the_rows_that_were_added_and_not_removed() {
    let (mut rng, mut state) = (SmallRng::seed_from_u64(2), State::default());
    let (tables, key) = (state.tables(NODE, Epoch(1)), Key::new(VNODE, b"key"));
    let (mut postings, mut ranges) = (Postings::new(tables.bag(0)), Ranges(tables.index(1)));
    let any_number = |rng: &mut SmallRng| rng.random::<u64>() >> rng.random_range(0..64);
    let (mut model, mut id) = (Vec::new(), 0);
    for round in 0..50 {
        let mut rows = Vec::new();
        for _ in 0..rng.random_range(1..300) {
            id += rng.random_range(1..2 << round);
            rows.push((any_number(&mut rng), RowId(id)));
        }
        let ids: Vec<RowId> = rows.iter().map(|(_, id)| *id).collect();
        for sign in [1, -1].into_iter().take(1 + round % 2) {
            postings.add(key, &ids, sign);
            ranges.add(key, &mut rows, sign);
        }
        model.extend(rows.into_iter().filter(|_| round % 2 == 0));
    }
    model.sort_by_key(|(_, id)| *id);
    for _ in 0..200 {
        let (first, range) = (model.choose(&mut rng).unwrap().1, any_number(&mut rng)..=any_number(&mut rng));
        let (mut later, mut within) = (Vec::new(), Vec::new());
        postings.visit(key, first, |id| later.push(id));
        ranges.visit(key, std::slice::from_ref(&range), |id, _| within.push(id));
        later.sort();
        within.sort();
        assert!(later.into_iter().eq(model.iter().map(|row| row.1).filter(|id| *id >= first)));
        assert!(within.into_iter().eq(model.iter().filter(|row| range.contains(&row.0)).map(|row| row.1)));
    }
}
