//! A one-off query has the same answer when workers compute it in parts.

use std::collections::BTreeMap;

use freshet_dataflow::OneShot;
use freshet_plan::{Op, Plan, Type, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::{Input, Operation, Slice};
use freshet_protocol::{Epoch, Extent, Kind, ObjectKey, TableId, Timestamp, version};
use freshet_rows::{Batch, Changes, Codec, encode_slice};
use freshet_scans::{Job, Outcome, PARTS, StoredTable, Task, run_job, split};

use crate::campaign::Tally;

/// The last of them is left to the gateway.
const SHARES: usize = 4;

/// All rows that each table was ever given, whatever its key.
pub(super) type Written = BTreeMap<TableId, Vec<(Vec<Value>, i64)>>;

/// Splits the plan at each of its tables in turn. The error says how the answers differ.
pub(super) fn compare(plan: &Plan, written: &Written, now: Timestamp, tally: &mut Tally) -> Result<(), String> {
    let mut tables = BTreeMap::new();
    find_tables(plan, &mut tables);
    let rows = |(id, types): (&TableId, &Vec<Type>)| {
        (Source::Table(*id), Batch::from_values(types, written.get(id).map_or(&[], Vec::as_slice)))
    };
    let fed = BTreeMap::from_iter(tables.iter().map(rows));
    let (plain, timed) = (answer(plan, &fed, now), freshet_sql::at_time(plan, now));
    let values = |rows: &Option<Changes>| rows.as_ref().map(|it| it.to_batch(&Codec::rows(&plan.types)).to_values());
    // A condition that has moved down may spare a row that fails.
    let expected = if timed == *plan { plain.clone() } else { answer(&timed, &fed, now) };
    if plain.is_some() && plain != expected {
        return Err(format!("has {:?} with the time as a constant, and else {:?}", values(&expected), values(&plain)));
    }
    tally.add("answers compared: with the time as a constant", u64::from(timed != *plan));
    for (&id, types) in &tables {
        let Some(split) = split(&timed, id, &|_| true) else { continue };
        let (mut rest, all) = (fed.clone(), &fed[&Source::Table(id)]);
        let others = tables.iter().filter(|(other, _)| **other != id).map(|(other, types)| {
            let source = Source::Table(*other);
            (source, types.clone(), Changes::from_batch(&Codec::rows(types), &fed[&source]).into_bytes())
        });
        let job = Job {
            table: StoredTable { id, types: types.clone(), watermark_column: None },
            columns: (0..types.len()).collect(),
            row_filter: None,
            ranged: Vec::new(),
            task: Task::Run { plan: split.part.clone(), now, others: others.collect() },
        };
        let (mut own, mut results) = (Vec::new(), Changes::default());
        for share in 0..SHARES {
            let positions = Vec::from_iter((share as u32..all.len() as u32).step_by(SHARES));
            let slice = (encode_slice(&all.take(positions.clone()).columns).into(), any_input(id));
            match run_job(&job.encode(), vec![slice]).filter(|_| share < SHARES - 1) {
                Some(outcome) => {
                    results.extend(Changes::read(&version::decode::<Outcome>(&outcome).expect("it is one").rows))
                }
                None => own.extend(positions),
            }
        }
        rest.insert(Source::Table(id), all.take(own));
        rest.insert(Source::Table(PARTS), results.to_batch(&Codec::rows(&split.part.types)));
        let in_parts = answer(&split.whole, &rest, now);
        if in_parts != expected {
            return Err(format!("has {:?} in parts, and {:?} in one", values(&in_parts), values(&expected)));
        }
        tally.add("answers compared: in parts", 1);
    }
    Ok(())
}

fn find_tables(plan: &Plan, tables: &mut BTreeMap<TableId, Vec<Type>>) {
    if let Op::Table(id) = plan.op {
        tables.insert(id, plan.types.clone());
    }
    plan.inputs.iter().for_each(|input| find_tables(input, tables));
}

fn any_input(table: TableId) -> Input {
    let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
    let slice = Slice::new(extent, 0, 0);
    Input { table, operation: Operation::Insert, slice, position: 0, watermark: None, replayed: None }
}

/// `None` if it fails.
fn answer(plan: &Plan, fed: &BTreeMap<Source, Batch>, now: Timestamp) -> Option<Changes> {
    let (mut query, mut rows) = (OneShot::new(plan, now), Changes::default());
    fed.iter().for_each(|(source, rows)| query.feed(*source, rows.clone()));
    query.finish().ok()?.iter().for_each(|batch| rows.append(&Changes::from_batch(&Codec::rows(&plan.types), batch)));
    Some(rows.consolidate())
}
