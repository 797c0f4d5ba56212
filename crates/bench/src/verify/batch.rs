//! The right answers from DataFusion's batch engine, over the regenerated rows. They must all fit in memory.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    compute::{cast, filter_record_batch},
    datatypes::{DataType, Int64Type},
    util::display::{ArrayFormatter, FormatOptions},
};
use datafusion::{datasource::MemTable, prelude::SessionContext};
use foldhash::HashSet;
use freshet_tidewater::Share;
use rayon::prelude::*;

use super::{Cell, Expected, Input};
use crate::workload::Workload;

/// Unless told otherwise, it is given only as many views as keep views times rows below this.
const WORK_MAX: usize = 3_000_000_000;
const VIEWS_MIN: usize = 20;
/// DataFusion gives a quotient of decimals at least this many digits, and the workloads' own decimals have fewer.
const QUOTIENT_SCALE_MIN: i8 = 6;

/// Answers at most `views_max` views, evenly spread over the workload's.
pub async fn run(workload: Arc<dyn Workload>, input: Input, views_max: Option<usize>) -> Result<Expected> {
    let (session, mut rows) = (SessionContext::new(), 1);
    for (index, table) in workload.tables().into_iter().enumerate() {
        let schema = workload.rows(index, 0..0, Share::ALL).schema();
        let (workload, input) = (workload.clone(), input.clone());
        let contents = tokio::task::spawn_blocking(move || regenerate(&*workload, index, &input)).await??;
        rows += contents.iter().map(RecordBatch::num_rows).sum::<usize>();
        session.register_table(table.name, Arc::new(MemTable::try_new(schema, vec![contents])?))?;
    }
    for statement in workload.create_building_blocks(true).lines() {
        session.sql(statement).await?;
    }
    let views = workload.views();
    let (total, wanted) = (views.len(), views_max.unwrap_or((WORK_MAX / rows).max(VIEWS_MIN)).min(views.len()));
    let mut expected = Expected::new();
    for (n, view) in views.into_iter().enumerate() {
        let answer = async {
            session.sql(&format!("CREATE VIEW {} AS {}", view.name, view.query)).await?;
            if n * wanted % total < wanted {
                let batches = session.table(view.name.as_str()).await?.collect().await?;
                let rows = batches.iter().map(cells).collect::<Result<Vec<_>>>()?;
                expected.insert(view.name.clone(), rows.into_iter().flatten().collect());
            }
            anyhow::Ok(())
        };
        answer.await.with_context(|| format!("the batch engine can't answer {}", view.name))?;
    }
    Ok(expected)
}

fn regenerate(workload: &dyn Workload, table: usize, input: &Input) -> Result<Vec<RecordBatch>> {
    let mut batches = Vec::from_iter(workload.initial_rows(table));
    batches.par_extend(input.pieces(table).into_par_iter().map(|(events, share)| workload.rows(table, events, share)));
    if workload.tables()[table].is_keyed {
        let mut seen = HashSet::default();
        for batch in batches.iter_mut().rev() {
            let keys = cast(batch.column(0), &DataType::Int64)?;
            let mut newest: Vec<_> =
                keys.as_primitive::<Int64Type>().values().iter().rev().map(|&key| seen.insert(key)).collect();
            newest.reverse();
            *batch = filter_record_batch(batch, &BooleanArray::from(newest))?;
        }
    }
    Ok(batches)
}

fn cells(batch: &RecordBatch) -> Result<Vec<Vec<Cell>>> {
    let mut rows = vec![Vec::new(); batch.num_rows()];
    for column in batch.columns() {
        let near = matches!(column.data_type(), DataType::Float64 | DataType::Decimal128(_, QUOTIENT_SCALE_MIN..));
        let texts = ArrayFormatter::try_new(column, &FormatOptions::new())?;
        for (at, row) in rows.iter_mut().enumerate() {
            row.push(match (column.is_null(at), near) {
                (true, _) => Cell::Null,
                (_, true) => Cell::Near(texts.value(at).to_string().parse()?),
                (_, false) => Cell::exact(texts.value(at)),
            });
        }
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, verify::compare, workload};

    /// Two producers, each of which has abandoned some events.
    fn input(tables: usize, events: u64) -> Input {
        let ranges = |producer| [0..events / 2 - producer * 1000, events / 2 + 500..events];
        let lanes = (0..tables).flat_map(|table| [(table, 0), (table, 1)]);
        Input { producers: 2, events: lanes.map(|lane| (lane, ranges(lane.1).into())).collect() }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_fold_and_the_batch_engine_agree() {
        for (mix, hot_share) in [("families-40", 0.0), ("core", 0.3)] {
            let options = Options { mix: mix.into(), hot_share, per_minute: Some(4000), ..Options::default() };
            let (workload, input) = (workload::choose(&options).unwrap(), input(4, 300_000));
            let folded = workload.fold(&input).unwrap();
            for (name, rows) in run(workload, input, None).await.unwrap() {
                let rows: Vec<Vec<_>> = rows.iter().map(|row| row.iter().map(Cell::to_json).collect()).collect();
                assert!(!rows.is_empty(), "{name} tests nothing");
                assert_eq!(compare::difference(&folded[&name], &rows), None, "{name}");
            }
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_batch_engine_runs_the_bi_mix() {
        let workload = workload::choose(&Options { mix: "bi".into(), ..Options::default() }).unwrap();
        assert_eq!(run(workload, input(7, 20_000), Some(40)).await.unwrap().len(), 40);
    }
}
