//! The workloads that are built in, whose rows are generated.

use std::{ops::Range, sync::Arc};

use anyhow::{Result, anyhow};
use arrow::array::RecordBatch;
use freshet_client::{Batch, Format};
use freshet_tidewater::{Fleet, Mix, Share, View, to_arrow, to_csv, to_ndjson};

use crate::{
    Options,
    nexmark::Nexmark,
    verify::{self, Expected, Input},
};

#[derive(Clone, Copy, Debug)]
pub struct Table {
    pub name: &'static str,
    /// By its first column.
    pub is_keyed: bool,
}

/// Tables are named by their position in [`tables`](Workload::tables). Rows are a pure function of the arguments.
pub trait Workload: Send + Sync {
    fn tables(&self) -> Vec<Table>;

    fn create_tables(&self) -> String;

    /// Views that are not materialized, one statement a line. If `portable`, in SQL that the oracle knows too.
    fn create_building_blocks(&self, portable: bool) -> &'static str;

    fn views(&self) -> Vec<View>;

    fn initial_rows(&self, table: usize) -> Option<RecordBatch>;

    fn rows(&self, table: usize, events: Range<u64>, share: Share) -> RecordBatch;

    /// The answers of all views, if there is a shorter way to them than an oracle.
    fn fold(&self, input: &Input) -> Option<Expected>;
}

pub fn choose(options: &Options) -> Result<Arc<dyn Workload>> {
    if let Some(query) = options.mix.strip_prefix("nexmark-") {
        return Ok(Arc::new(Nexmark::new(query, options.per_minute())?));
    }
    let fleet = Fleet { hot_share: options.hot_share, ..Fleet::new(options.seed, options.per_minute()) };
    Ok(Arc::new(Tidewater { mix: options.mix.parse().map_err(|error| anyhow!("--mix: {error}"))?, fleet }))
}

pub fn encode(table: &str, rows: &RecordBatch, format: Format) -> Batch {
    let body = match format {
        Format::Arrow => to_arrow(rows),
        Format::Parquet => to_parquet(rows),
        Format::Ndjson => to_ndjson(rows),
        Format::Csv => to_csv(rows),
    };
    Batch::new(table, format, body)
}

struct Tidewater {
    mix: Mix,
    fleet: Fleet,
}

impl Workload for Tidewater {
    fn tables(&self) -> Vec<Table> {
        self.mix.tables().iter().map(|table| Table { name: table.name(), is_keyed: table.is_keyed() }).collect()
    }

    fn create_tables(&self) -> String {
        self.mix.create_tables()
    }

    fn create_building_blocks(&self, _: bool) -> &'static str {
        self.mix.create_building_blocks()
    }

    fn views(&self) -> Vec<View> {
        self.mix.views()
    }

    fn initial_rows(&self, table: usize) -> Option<RecordBatch> {
        self.fleet.initial_rows(self.mix.tables()[table])
    }

    fn rows(&self, table: usize, events: Range<u64>, share: Share) -> RecordBatch {
        self.fleet.rows(self.mix.tables()[table], events, share)
    }

    fn fold(&self, input: &Input) -> Option<Expected> {
        (self.mix != Mix::Bi).then(|| verify::fold(&self.fleet, self.mix, input))
    }
}

fn to_parquet(rows: &RecordBatch) -> Vec<u8> {
    let mut writer =
        parquet::arrow::ArrowWriter::try_new(Vec::new(), rows.schema(), None).expect("Parquet has its types");
    writer.write(rows).and_then(|()| writer.into_inner()).expect("a vector can grow")
}
