//! A workload in a folder: anybody's schema, views and Parquet files. docs/how-to/bench-and-check.md describes the layout.

mod cursor;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
pub use cursor::Cursor;
use freshet_tidewater::{Share, View};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde::Deserialize;
use sqlparser::{
    dialect::PostgreSqlDialect,
    tokenizer::{Token, Tokenizer},
};

use crate::{Shard, source::Table};

/// The optional `workload.json`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    /// How many events there are, over all shards. By default the rows are counted.
    events: Option<u64>,
    /// The default of `--step`.
    step: Option<u64>,
    /// The views that subscribers choose from, the most popular first. By default they choose from all.
    shown: Option<Vec<String>>,
    /// If given, the files hold only this shard's rows. Otherwise they hold all rows, and each shard picks its own.
    shard: Option<Shard>,
    /// If given, the events follow the wall clock: this time of theirs, in milliseconds since 1970, becomes the start of the run.
    starts_at_ms: Option<i64>,
}

/// What is known of a folder without reading its rows.
pub struct Folder {
    path: PathBuf,
    schema: String,
    view_statements: String,
    views: Vec<String>,
    settings: Settings,
    /// Each table's files under `data/`, and how many rows they have.
    data: BTreeMap<String, (Vec<PathBuf>, u64)>,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Folder> {
        let read = |name: &str| {
            fs::read_to_string(path.join(name)).with_context(|| format!("can't read {}", path.join(name).display()))
        };
        let (schema, view_statements) = (read("schema.sql")?, read("views.sql")?);
        let mut settings = Settings::default();
        if path.join("workload.json").exists() {
            settings = serde_json::from_str(&read("workload.json")?).context("workload.json is not valid")?;
        }
        let mut data = BTreeMap::new();
        for table in names_created(&schema, &["table"])? {
            let files = files_of(&path.join("data"), &table)?;
            let rows = files.iter().map(|file| Ok(open(file)?.metadata().file_metadata().num_rows() as u64));
            let rows = rows.sum::<Result<u64>>()?;
            data.insert(table, (files, rows));
        }
        ensure!(
            data.values().any(|&(_, rows)| rows > 0),
            "{} has no events\nhint: Put each table's rows in data/TABLE.parquet, or in files under data/TABLE/.",
            path.display()
        );
        let views = names_created(&view_statements, &["materialized", "view"])?;
        Ok(Folder { path: path.to_owned(), schema, view_statements, views, settings, data })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn schema(&self) -> &str {
        &self.schema
    }

    pub fn view_statements(&self) -> &str {
        &self.view_statements
    }

    /// The materialized views, in the order of their creation.
    pub fn views(&self) -> &[String] {
        &self.views
    }

    pub fn events(&self) -> u64 {
        self.settings.events.unwrap_or_else(|| self.data.values().map(|(_, rows)| rows).sum())
    }

    pub fn step(&self) -> Option<u64> {
        self.settings.step
    }

    /// What is added to the events' timestamps in a run that starts at this time, if they follow the wall clock.
    pub fn shift_ms(&self, started_at_ms: u64) -> Option<i64> {
        Some(started_at_ms as i64 - self.settings.starts_at_ms?)
    }

    /// The views that subscribers choose from, as one family, so that the first are the most popular.
    pub fn shown_views(&self) -> Vec<View> {
        let names = self.settings.shown.as_ref().unwrap_or(&self.views);
        names.iter().map(|name| View { name: name.clone(), query: String::new(), family: Some(0) }).collect()
    }

    /// At most `count` views, evenly spread over all.
    pub fn sample_of_views(&self, count: Option<usize>) -> Vec<String> {
        evenly_spread(&self.views, count.unwrap_or(usize::MAX))
    }

    pub fn has_rows(&self, table: &str) -> bool {
        self.data[table].1 > 0 || files_of(&self.path.join("initial"), table).is_ok_and(|files| !files.is_empty())
    }

    /// The table's rows under `initial/`.
    pub fn initial_rows(&self, table: &str) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        Ok(cursor::batches(files_of(&self.path.join("initial"), table)?))
    }

    /// Reads one producer's share of a table, in the process that plays `shard`.
    pub fn cursor(&self, table: &Table, mut share: Share, shard: Shard, shift_ms: Option<i64>) -> Result<Cursor> {
        if let Some(own) = self.settings.shard {
            ensure!(own == shard, "{} holds the rows of --shard {}/{}", self.path.display(), own.index, own.count);
            ensure!(share.count >= shard.count, "each shard has rows of its own, so each needs one of the --producers");
            share = Share { index: share.index / shard.count, count: shard.part_of(share.count).count() as u64 };
        }
        let (files, rows) = &self.data[&table.name];
        Ok(Cursor::new(files.clone(), *rows, self.events(), table.key.clone(), share, shift_ms))
    }
}

/// The names that follow `CREATE` and the given lowercase keywords in some statements.
pub fn names_created(statements: &str, keywords: &[&str]) -> Result<Vec<String>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, statements).tokenize()?;
    let name_in = |statement: &[Token]| {
        let words = statement.iter().filter_map(|token| match token {
            Token::Word(word) if word.quote_style.is_some() => Some(word.value.clone()),
            Token::Word(word) => Some(word.value.to_lowercase()),
            _ => None,
        });
        let mut words = words.filter(|word| !["or", "replace", "if", "not", "exists"].contains(&word.as_str()));
        let matches =
            ["create"].iter().chain(keywords).all(|&keyword| words.next().is_some_and(|word| word == keyword));
        words.next().filter(|_| matches)
    };
    Ok(tokens.split(|token| *token == Token::SemiColon).filter_map(name_in).collect())
}

/// `TABLE.parquet`, or the Parquet files in `TABLE/` in the order of their names.
fn files_of(directory: &Path, table: &str) -> Result<Vec<PathBuf>> {
    let mut files = vec![directory.join(format!("{table}.parquet"))];
    if directory.join(table).is_dir() {
        files = fs::read_dir(directory.join(table))?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    }
    files.retain(|file| file.is_file() && file.extension().is_some_and(|extension| extension == "parquet"));
    files.sort();
    Ok(files)
}

fn open(path: &Path) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let open = || anyhow::Ok(ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?);
    open().with_context(|| format!("can't read {}", path.display()))
}

/// At most `count` of the names, evenly spread over all.
pub fn evenly_spread(names: &[String], count: usize) -> Vec<String> {
    let wanted = count.min(names.len());
    let sample = names.iter().enumerate().filter(|(position, _)| position * wanted % names.len() < wanted);
    sample.map(|(_, name)| name.clone()).collect()
}
