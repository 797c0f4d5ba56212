//! Where a run's statements and events come from: a built-in generator, or a folder.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use freshet_client::Client;
use freshet_tidewater::{Share, View};

use crate::{
    Checks, Options, Shard,
    folder::{Cursor, Folder},
    workload::{self, Workload},
};

const INITIAL_BATCH_ROWS: usize = 100_000;
/// A folder's view with more rows than this is not checked, since all answers are held in memory as JSON.
const ANSWER_ROWS_MAX: usize = 200_000;

/// A run's workload. Tables are named by their position in [`tables`](Source::tables).
pub enum Source {
    Generated(Arc<dyn Workload>),
    Folder(Folder),
}

/// A table that a run writes to.
#[derive(Clone, Debug)]
pub struct Table {
    pub name: String,
    pub is_keyed: bool,
    /// The names of the key's columns. A generator shares out its rows by itself, and leaves this empty.
    pub key: Vec<String>,
}

/// One producer's share of one table.
#[derive(Clone)]
pub enum Reader {
    Generated { workload: Arc<dyn Workload>, table: usize, share: Share },
    Files(Arc<Mutex<Cursor>>),
}

impl Source {
    pub fn open(options: &Options) -> Result<Source> {
        match &options.workload {
            Some(path) => Folder::open(path).map(Source::Folder),
            None => workload::choose(options).map(Source::Generated),
        }
    }

    pub fn create_tables(&self) -> String {
        match self {
            Source::Generated(workload) => workload.create_tables(),
            Source::Folder(folder) => folder.schema().to_owned(),
        }
    }

    pub fn create_views(&self) -> String {
        match self {
            Source::Generated(workload) => {
                let views: String = workload.views().iter().map(View::create).collect();
                [workload.create_building_blocks(false), &views].concat()
            }
            Source::Folder(folder) => folder.view_statements().to_owned(),
        }
    }

    /// All tables that the schema creates.
    pub fn table_names(&self) -> Result<Vec<String>> {
        crate::folder::names_created(&self.create_tables(), &["table"])
    }

    /// The tables that get rows. They must have been created.
    pub async fn tables(&self, client: &Client) -> Result<Vec<Table>> {
        match self {
            Source::Generated(workload) => {
                let describe = |table: workload::Table| Table {
                    name: table.name.to_owned(),
                    is_keyed: table.is_keyed,
                    key: Vec::new(),
                };
                Ok(workload.tables().into_iter().map(describe).collect())
            }
            Source::Folder(folder) => {
                let mut keys = client.primary_keys().await?;
                let describe = |name: String| {
                    let key = keys.remove(&name).with_context(|| format!("the cluster has no table {name}"))?;
                    Ok(Table { name, is_keyed: !key.is_empty(), key })
                };
                self.table_names()?.into_iter().filter(|name| folder.has_rows(name)).map(describe).collect()
            }
        }
    }

    /// The rows that are loaded before the clock starts.
    pub fn initial_rows(
        &self,
        index: usize,
        table: &Table,
    ) -> Result<Box<dyn Iterator<Item = Result<RecordBatch>> + Send>> {
        match self {
            Source::Generated(workload) => {
                let batches = workload.initial_rows(index).into_iter().flat_map(|rows| {
                    let firsts = (0..rows.num_rows()).step_by(INITIAL_BATCH_ROWS);
                    firsts.map(move |first| Ok(rows.slice(first, INITIAL_BATCH_ROWS.min(rows.num_rows() - first))))
                });
                Ok(Box::new(batches))
            }
            Source::Folder(folder) => Ok(Box::new(folder.initial_rows(&table.name)?)),
        }
    }

    pub fn reader(
        &self,
        index: usize,
        table: &Table,
        producer: u64,
        options: &Options,
        shard: Shard,
        shift_ms: Option<i64>,
    ) -> Result<Reader> {
        let share = Share { index: producer, count: options.producers.get() };
        Ok(match self {
            Source::Generated(workload) => Reader::Generated { workload: workload.clone(), table: index, share },
            Source::Folder(folder) => {
                Reader::Files(Arc::new(Mutex::new(folder.cursor(table, share, shard, shift_ms)?)))
            }
        })
    }

    /// As [`Folder::shift_ms`].
    pub fn shift_ms(&self, started_at_ms: u64) -> Option<i64> {
        match self {
            Source::Generated(_) => None,
            Source::Folder(folder) => folder.shift_ms(started_at_ms),
        }
    }

    pub fn view_count(&self) -> usize {
        match self {
            Source::Generated(workload) => workload.views().len(),
            Source::Folder(folder) => folder.views().len(),
        }
    }

    /// The views that subscribers choose from.
    pub fn shown_views(&self) -> Vec<View> {
        match self {
            Source::Generated(workload) => workload.views(),
            Source::Folder(folder) => folder.shown_views(),
        }
    }

    /// The views whose answers are needed after the run: those to recompute, and those that subscribers hold.
    pub fn views_to_read(&self, options: &Options, checks: &Checks) -> Vec<String> {
        let mut views = BTreeSet::from_iter(self.sample_of_views(checks));
        if options.subscribers > 0 || matches!(self, Source::Generated(_)) {
            views.extend(self.shown_views().into_iter().map(|view| view.name));
        }
        views.into_iter().collect()
    }

    /// The views for an oracle to recompute. Those of a generated workload are chosen once its rows are counted.
    pub fn sample_of_views(&self, checks: &Checks) -> Vec<String> {
        match self {
            Source::Generated(_) => Vec::new(),
            Source::Folder(folder) => folder.sample_of_views(checks.verify_views),
        }
    }

    /// Answers with more rows than this are not kept.
    pub fn answer_rows_max(&self) -> Option<usize> {
        matches!(self, Source::Folder(_)).then_some(ANSWER_ROWS_MAX)
    }
}

impl Reader {
    /// The rows among some events. Each call must ask for later events than the one before. It may block.
    pub fn rows(&self, events: Range<u64>) -> Result<RecordBatch> {
        match self {
            Reader::Generated { workload, table, share } => Ok(workload.rows(*table, events, *share)),
            Reader::Files(cursor) => cursor.lock().unwrap().rows(events),
        }
    }
}
