//! A store against a list of rows, through appends, rollbacks and moves.

use freshet_plan::{Type, Value};
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{Batch, array_of};
use freshet_rowstore::{Changes, KeyId, RowId, RowStore};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const TYPES: [Type; 2] = [Type::Int8, Type::Date];
const VALUES: i64 = 5;

type Row = ((Vec<Value>, i64), Vnode, Epoch);

fn value(number: i64) -> Value {
    if number == 0 { Value::Null } else { Value::Int(number) }
}

fn changes_of(rows: &[Row]) -> Changes {
    let batch = Batch::from_values(&TYPES, &Vec::from_iter(rows.iter().map(|row| row.0.clone())));
    Changes { batch, vnodes: rows.iter().map(|row| row.1).collect(), arrivals: rows.iter().map(|row| row.2).collect() }
}

/// By vnode, and within one in the order given.
fn by_vnode(rows: impl Iterator<Item = Row>) -> Vec<Row> {
    let mut rows: Vec<Row> = rows.collect();
    rows.sort_by_key(|row| row.1);
    rows
}

/// Each value of each key has the model's rows as of this step.
fn check(store: &mut RowStore, model: &[(Step, Row)], at: Step) {
    for (key, number) in (0..TYPES.len()).flat_map(|key| (0..VALUES).map(move |number| (key, number))) {
        let slot = store.slots(KeyId(key), &[array_of(TYPES[key], [&value(number)])], 1)[0];
        let mut ids: Vec<RowId> = store.rows_of(KeyId(key), slot).filter(|row| *row < store.end_at(at)).collect();
        ids.reverse();
        let Changes { batch, vnodes, arrivals } = store.read(&ids, &[0, 1]);
        let found = batch.to_values().into_iter().zip(vnodes).zip(arrivals).map(|((row, vnode), at)| (row, vnode, at));
        let expected = model.iter().filter(|(step, row)| *step <= at && row.0.0[key] == value(number));
        assert_eq!(by_vnode(found), by_vnode(expected.map(|(_, row)| row.clone())));
    }
}

#[test]
fn every_key_has_its_rows_at_every_step_since_the_checkpoint() {
    for seed in 0..100 {
        let (mut rng, mut store) = (SmallRng::seed_from_u64(seed), RowStore::new(TYPES.into(), vec![vec![0], vec![1]]));
        let (mut model, mut steps) = (Vec::<(Step, Row)>::new(), vec![Step::first_of(Epoch(1))]);
        for _ in 0..40 {
            let earlier = steps[rng.random_range(0..steps.len())];
            match rng.random_range(0..8) {
                0 => {
                    store.undo(earlier);
                    steps.retain(|step| *step <= earlier);
                }
                1 => {
                    // The odd vnodes leave, and come back from a checkpoint in two parts.
                    let leaves = |vnode: Vnode| vnode.0 % 2 == 1;
                    let saved = [store.changes(None, steps[0], leaves), store.changes(Some(steps[0]), earlier, leaves)];
                    store.retain(earlier, |vnode| !leaves(vnode));
                    for changes in saved {
                        store.append(earlier, changes);
                    }
                    steps = vec![earlier];
                }
                _ => {
                    let step = if rng.random() {
                        steps[steps.len() - 1].next_round()
                    } else {
                        Step::first_of(steps[steps.len() - 1].epoch.next())
                    };
                    let count = rng.random_range(0..6);
                    let mut row = || {
                        let values = TYPES.map(|_| value(rng.random_range(0..VALUES))).into();
                        ((values, if rng.random() { 1 } else { -1 }), Vnode(rng.random_range(0..4)), step.epoch)
                    };
                    let rows: Vec<Row> = (0..count).map(|_| row()).collect();
                    store.append(step, changes_of(&rows));
                    model.extend(rows.into_iter().map(|row| (step, row)));
                    steps.push(step);
                }
            }
            model.retain(|(step, _)| Some(step) <= steps.last());
            check(&mut store, &model, steps[rng.random_range(0..steps.len())]);
        }
    }
}
