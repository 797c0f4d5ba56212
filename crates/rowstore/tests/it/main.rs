//! Each layout against a plain model of it.

use std::collections::BTreeMap;

use freshet_plan::{NodeId, Type, Value};
use freshet_protocol::{Epoch, Timestamp, Vnode};
use freshet_rows::{Batch, Codec};
use freshet_rowstore::{
    Block, Blocks, FieldBuffer, IndexOf, Pages, Postings, Presence, Ranges, RowId, Rows, Segments, StoredRow,
};
use freshet_state::{Key, State};
use rand::prelude::*;

const NODE: NodeId = NodeId(0);
const VNODE: Vnode = Vnode(7);

const TYPES: [Type; 7] = [
    Type::Int8,
    Type::Float8,
    Type::Text,
    Type::Numeric { precision: 38, scale: 2 },
    Type::Bool,
    Type::Timestamp,
    Type::Int2,
];

/// The greater `wildness` is, the more of a page's layouts it rules out.
fn random_row(rng: &mut SmallRng, wildness: usize, text_bytes: usize) -> Vec<Value> {
    let (small, any) = (rng.random_range(-500..500), rng.random::<i64>());
    let mut kind = || rng.random_range(0..=wildness);
    let mut row = vec![
        Value::Int([7, small, any, i64::MIN, i64::MAX][kind()]),
        Value::Float([small as f64, small as f64 / 1000.0, any as f64 / 3.0, -0.0, f64::INFINITY][kind()].to_bits()),
        Value::Text("é".repeat(any as usize % (text_bytes / 2 + 1))),
        Value::Numeric([0, small.into(), any.into(), 1000, i128::from(any) << 40][kind()]),
        Value::Bool(any < 0),
        Value::Int([1_000_000, 1000, 1, 1, 1][kind()] * (1_700_000_000 + small)),
        Value::Int(small),
    ];
    if let Some(value) = row.get_mut(rng.random_range(0..20)).filter(|_| !wildness.is_multiple_of(3)) {
        *value = Value::Null;
    }
    row
}

/// It reads the rows in both ways.
fn values(rows: &Rows) -> Vec<(Vec<Value>, i64)> {
    let (values, mut buffer) =
        (Batch::new(rows.columns(&TYPES, |_| true), rows.counts()).to_values(), FieldBuffer::default());
    let fields = rows.fields(&TYPES, |_| true, &mut buffer);
    for (at, (row, _)) in values.iter().enumerate() {
        assert_eq!(
            Vec::from_iter(fields.iter().flat_map(|it| it[at]).copied()),
            Codec::rows(&TYPES).encode_values(row)
        );
    }
    values
}

#[test]
fn appended_rows_are_found_by_their_ids_until_their_epoch_is_undone() {
    let (mut rng, mut state) = (SmallRng::seed_from_u64(0), State::default());
    let (mut model, mut number) = (Vec::new(), 0);
    for (epoch, (len, text_bytes)) in
        (1..=20).map(Epoch).zip([(1, 0), (9000, 30), (300, 9000), (50, 30)].into_iter().cycle())
    {
        // The first rows are from before the table had its last column.
        let width = TYPES.len() - usize::from(epoch.0 < 8);
        let mut rows = Vec::from_iter((0..len).map(|_| random_row(&mut rng, epoch.0 as usize % 5, text_bytes)));
        rows.iter_mut().for_each(|row| row[width..].fill(Value::Null));
        let bytes = Vec::from_iter(rows.iter().map(|row| Codec::rows(&TYPES[..width]).encode_values(&row[..width])));
        let stored = Vec::from_iter(bytes.iter().map(|bytes| StoredRow { bytes, count: rng.random_range(1..3) }));
        let mut rows = rows.into_iter().zip(stored.iter().map(|row| row.count));
        let (mut blocks, mut rest) = (Blocks(state.tables(NODE, epoch).map(0)), &stored[..]);
        while !rest.is_empty() {
            let mut block = Vec::new();
            let len = Block::write(number, Timestamp(-5), &TYPES[..width], rest, &mut block);
            blocks.append(VNODE, Block::read(&block));
            let ((ids, read), written) = (blocks.rows(VNODE, number), Vec::from_iter(rows.by_ref().take(len)));
            assert!(values(&read) == written && Block::read(&block).rows().0 == ids);
            model.extend(ids.into_iter().zip(written).map(|(id, row)| (epoch, id, row)));
            (number, rest) = (number + 1, &rest[len..]);
        }
    }

    state.restart(Epoch(19), &[VNODE], |_| true);
    model.retain(|(epoch, ..)| *epoch <= Epoch(19));
    let mut blocks = Blocks(state.tables(NODE, Epoch(20)).map(0));
    assert_eq!(blocks.all(VNODE).iter().map(|block| blocks.rows(VNODE, *block).0.len()).sum::<usize>(), model.len());
    model.retain(|_| rng.random_bool(0.2));
    let (ids, mut rows): (Vec<_>, Vec<_>) = model.into_iter().map(|(_, id, row)| ((VNODE, id), row)).unzip();
    assert!(values(&blocks.read(&ids).0) == rows);

    blocks.all(VNODE).into_iter().for_each(|block| _ = blocks.erase(VNODE, block, &TYPES, |column| column % 2 == 1));
    rows.iter_mut().flat_map(|(row, _)| row.iter_mut().step_by(2)).for_each(|value| *value = Value::Null);
    assert!(values(&blocks.read(&ids).0) == rows && blocks.time(VNODE, 0) == Some(Timestamp(-5)));
}

#[test]
fn segments_have_the_ids_of_the_blocks_that_have_not_gone() {
    // The last two are long, and their hashes agree in the bits that a rank has.
    let mut hashes = std::collections::HashMap::new();
    let long = |number: u64| format!("a long key {number}").into_bytes();
    let alike = (0..).find_map(|it| Some([it, hashes.insert(freshet_rows::key_hash(&long(it)) >> 32, it)?])).unwrap();
    let short = (0..300u64).map(|number| (number * number * number).to_le_bytes()[..1 + number as usize % 8].to_vec());
    let keys = Vec::from_iter(short.chain(alike.map(long)).collect::<std::collections::BTreeSet<_>>());
    for (seed, (leaf_bytes, segment_bytes_max)) in (0..).zip([(1, 1), (40, 5000), (2048, 1 << 19), (1 << 20, 1 << 20)])
    {
        let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), State::default());
        let map = state.tables(NODE, Epoch(1)).map(0);
        let (mut segments, index) = (Segments { map, leaf_bytes, segment_bytes_max }, IndexOf(VNODE, 3));
        let mut model = BTreeMap::<u64, BTreeMap<&[u8], Vec<RowId>>>::new();
        for round in 0..400 {
            // Blocks go out of order, and some come again.
            let block = if rng.random_bool(0.6) { round } else { rng.random_range(0..=round) };
            for gone in
                (0..rng.random_range(0..round / 100 * 3 + 1)).map(|_| rng.random_range(0..=round)).chain([block])
            {
                assert_eq!(segments.remove(index, gone), model.remove(&gone).is_some());
            }
            let lists = model.entry(block).or_default();
            for place in 0..1 << rng.random_range(0..9) >> 1 {
                lists.entry(keys.choose(&mut rng).unwrap()).or_default().push(RowId(block << 14 | (place * 100)));
            }
            segments.add(index, block, 1);
            if rng.random_bool(0.3) {
                continue;
            }
            let mut lists = BTreeMap::<_, Vec<RowId>>::new();
            let waiting = segments.waiting(index).into_iter().flat_map(|block| &model[&block]);
            waiting.for_each(|(key, ids)| lists.entry(*key).or_default().extend(ids));
            segments.file(index, lists.iter().map(|(key, ids)| (*key, &ids[..])));

            let sought = Vec::from_iter((0..1 << (round % 10)).map(|_| &keys.choose(&mut rng).unwrap()[..]));
            let mut found = vec![Vec::new(); sought.len()];
            segments.visit(index, &sought, |key, id| found[key].push(id));
            for (key, mut ids) in sought.into_iter().zip(found) {
                ids.sort();
                assert!(ids.iter().eq(model.values().filter_map(|lists| lists.get(key)).flatten()), "{seed}, {round}");
            }
        }
        match seed % 2 {
            0 => segments.clear(index),
            _ => model.keys().for_each(|block| assert!(segments.remove(index, *block))),
        }
        assert_eq!(segments.map.size(VNODE), 0);
    }
}

#[test]
fn a_packed_row_takes_only_the_bits_in_which_its_page_varies() {
    let mut rng = SmallRng::seed_from_u64(0);
    let bytes = Vec::from_iter((0..4096).map(|_| Codec::rows(&TYPES).encode_values(&random_row(&mut rng, 0, 8))));
    let (rows, mut block) = (Vec::from_iter(bytes.iter().map(|bytes| StoredRow { bytes, count: 1 })), Vec::new());
    assert_eq!(Block::write(0, Timestamp(0), &TYPES, &rows, &mut block), rows.len());
    assert!(block.len() < 6 * rows.len(), "{}", block.len());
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
    assert_eq!(pages.rows(VNODE, &pages.all(VNODE).concat()).len(), model.len());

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
