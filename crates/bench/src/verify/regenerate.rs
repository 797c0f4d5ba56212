//! Has an oracle recompute a built-in workload, from a folder with the acknowledged rows. They must all fit in memory.

use std::{
    fs::{self, File},
    path::Path,
    sync::Arc,
};

use anyhow::Result;
use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    compute::{cast, filter_record_batch},
    datatypes::{DataType, Int64Type},
};
use foldhash::HashSet;
use freshet_tidewater::Share;
use parquet::arrow::ArrowWriter;
use rayon::prelude::*;

use super::{Expected, Input, oracle};
use crate::{folder::evenly_spread, workload::Workload};

/// Unless told otherwise, the oracle is given only as many views as keep views times rows below this.
const WORK_MAX: usize = 3_000_000_000;
const VIEWS_MIN: usize = 20;

/// Answers at most `views_max` views, evenly spread over the workload's.
pub async fn expect(
    program: &Path,
    workload: Arc<dyn Workload>,
    input: Input,
    views_max: Option<usize>,
) -> Result<Expected> {
    let folder = tempfile::tempdir()?;
    let names: Vec<_> = workload.views().into_iter().map(|view| view.name).collect();
    let path = folder.path().to_owned();
    let rows = tokio::task::spawn_blocking(move || write_folder(&path, &*workload, &input)).await??;
    let views = evenly_spread(&names, views_max.unwrap_or((WORK_MAX / rows.max(1)).max(VIEWS_MIN)));
    oracle::run(program, folder.path(), 0, &views, &views).await
}

/// Writes every table's rows as its initial ones, and counts them.
fn write_folder(folder: &Path, workload: &dyn Workload, input: &Input) -> Result<usize> {
    let mut views = workload.create_building_blocks(true).to_owned();
    views.extend(workload.views().iter().map(|view| format!("CREATE VIEW {} AS {};\n", view.name, view.query)));
    fs::write(folder.join("views.sql"), views)?;
    fs::write(folder.join("schema.sql"), workload.create_tables())?;
    fs::write(folder.join("workload.json"), r#"{"whole_answers": true}"#)?;
    fs::create_dir(folder.join("initial"))?;
    let mut rows = 0;
    for (index, table) in workload.tables().into_iter().enumerate() {
        let file = File::create(folder.join(format!("initial/{}.parquet", table.name)))?;
        let mut writer = ArrowWriter::try_new(file, workload.rows(index, 0..0, Share::ALL).schema(), None)?;
        for batch in rows_of(workload, index, input)? {
            rows += batch.num_rows();
            writer.write(&batch)?;
        }
        writer.close()?;
    }
    Ok(rows)
}

fn rows_of(workload: &dyn Workload, table: usize, input: &Input) -> Result<Vec<RecordBatch>> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Options,
        verify::{Cell, compare},
        workload,
    };

    const ORACLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/oracle");

    /// Two producers, each of which has abandoned some events.
    fn input(tables: usize, events: u64) -> Input {
        let ranges = |producer| [0..events / 2 - producer * 1000, events / 2 + 500..events];
        let lanes = (0..tables).flat_map(|table| [(table, 0), (table, 1)]);
        Input { producers: 2, events: lanes.map(|lane| (lane, ranges(lane.1).into())).collect() }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_fold_and_the_oracle_agree() {
        for (mix, hot_share) in [("families-40", 0.0), ("core", 0.3)] {
            let options = Options { mix: mix.into(), hot_share, per_minute: Some(4000), ..Options::default() };
            let (workload, input) = (workload::choose(&options).unwrap(), input(4, 300_000));
            let folded = workload.fold(&input).unwrap();
            for (name, rows) in expect(Path::new(ORACLE), workload, input, None).await.unwrap() {
                let rows: Vec<Vec<_>> = rows.iter().map(|row| row.iter().map(Cell::to_json).collect()).collect();
                assert!(!rows.is_empty(), "{name} tests nothing");
                assert_eq!(compare::difference(&folded[&name], &rows), None, "{name}");
            }
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_oracle_runs_the_bi_mix() {
        let workload = workload::choose(&Options { mix: "bi".into(), ..Options::default() }).unwrap();
        assert_eq!(expect(Path::new(ORACLE), workload, input(7, 20_000), Some(40)).await.unwrap().len(), 40);
    }
}
