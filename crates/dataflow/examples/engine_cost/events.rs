//! The rows of each epoch: Tidewater's, or those of a folder of Parquet files.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::Int64Type;
use freshet_plan::Table;
use freshet_rows::data_type;
use freshet_tidewater::{Fleet, Mix, Share};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

pub enum Events {
    Tidewater(Mix, Fleet),
    Files {
        /// For each table in the catalog's order, its files.
        events: Vec<TableFiles>,
        /// A folder with the rows that tables start with. It need not exist.
        initial: PathBuf,
    },
}

impl Events {
    /// The columns of the rows that a table starts with, if it has any.
    pub fn initial_rows(&self, table: &Table) -> Option<Vec<ArrayRef>> {
        match self {
            Self::Tidewater(mix, fleet) => {
                let source = mix.tables().iter().find(|source| source.name() == table.name)?;
                Some(fleet.initial_rows(*source)?.columns().to_vec())
            }
            Self::Files { initial, .. } => {
                let batches =
                    open(&initial.join(format!("{}.parquet", table.name)))?.map(Result::unwrap).collect::<Vec<_>>();
                columns(table, &batches)
            }
        }
    }

    /// A row with the key of a keyed table's first row, and the other values of its last one.
    pub fn edit(&mut self, table: &Table) -> Option<Vec<ArrayRef>> {
        let key = table.key.as_ref()?;
        let row = |(position, column): (usize, &ArrayRef)| {
            column.slice(if key.contains(&position) { 0 } else { column.len() - 1 }, 1)
        };
        Some(self.initial_rows(table)?.iter().enumerate().map(row).collect())
    }

    /// The columns of a table's events with sequence numbers in `first..end`. Ranges must be asked for in order.
    pub fn rows(&mut self, index: usize, table: &Table, first: u64, end: u64) -> Option<Vec<ArrayRef>> {
        match self {
            Self::Tidewater(mix, fleet) => {
                let source = mix.tables().iter().find(|source| source.name() == table.name)?;
                Some(fleet.rows(*source, first..end, Share::ALL).columns().to_vec())
            }
            Self::Files { events, .. } => events[index].take(table, end),
        }
    }
}

/// A table's events, ordered by their sequence number in the column `_seq`.
pub struct TableFiles {
    reader: Box<dyn Iterator<Item = RecordBatch>>,
    unread: Option<RecordBatch>,
}

impl TableFiles {
    pub fn open(workload: &Path, table: &Table) -> Self {
        let folder = workload.join("data").join(&table.name);
        let parts = std::fs::read_dir(&folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        let files: BTreeSet<PathBuf> = parts.chain([folder.with_extension("parquet")]).collect();
        let batches = files.into_iter().filter_map(|file| open(&file)).flatten().map(Result::unwrap);
        Self { reader: Box::new(batches), unread: None }
    }

    fn take(&mut self, table: &Table, end: u64) -> Option<Vec<ArrayRef>> {
        let mut batches = Vec::new();
        while let Some(batch) = self.unread.take().or_else(|| self.reader.next()) {
            let due = batch["_seq"].as_primitive::<Int64Type>().values().partition_point(|seq| (*seq as u64) < end);
            batches.push(batch.slice(0, due));
            if due < batch.num_rows() {
                self.unread = Some(batch.slice(due, batch.num_rows() - due));
                break;
            }
        }
        columns(table, &batches)
    }
}

fn open(file: &Path) -> Option<ParquetRecordBatchReader> {
    let file = File::open(file).ok()?;
    Some(ParquetRecordBatchReaderBuilder::try_new(file).unwrap().with_batch_size(8192).build().unwrap())
}

/// The table's columns in these batches, or `None` if there is no batch.
fn columns(table: &Table, batches: &[RecordBatch]) -> Option<Vec<ArrayRef>> {
    let rows = concat_batches(&batches.first()?.schema(), batches).unwrap();
    Some(table.columns.iter().map(|column| cast(&rows[&column.name], &data_type(column.ty)).unwrap()).collect())
}
