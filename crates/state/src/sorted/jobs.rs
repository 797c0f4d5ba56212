//! The two ways in which a sorted run is made. Both run in the background, on data of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_protocol::Vnode;
use freshet_protocol::runs::{RunChange, RunError, RunReader, RunWriter};

use super::scan::{self, Item, Scan};
use super::writer::Writer;
use super::{RunEdit, SortedRun};
use crate::order::compare;
use crate::record::{Reader, Record};
use crate::section::Stretch;
use crate::table::{Kind, TableName};

/// The tables that exist, each with the bound below which its rows have expired for good.
#[derive(Default)]
pub struct LiveTables(pub BTreeMap<TableName, Option<Box<[u8]>>>);

impl LiveTables {
    pub fn bound(&self, table: TableName) -> Option<&[u8]> {
        self.0.get(&table)?.as_deref()
    }

    /// How many of a run's bytes belong to tables that were dropped, or whose rows in it have all expired.
    pub fn dead_bytes(&self, run: &SortedRun) -> u64 {
        let dead = run.tables().filter(|summary| match self.0.get(&summary.table) {
            Some(Some(bound)) => !summary.greatest_row.is_empty() && summary.greatest_row < &**bound,
            Some(None) => false,
            None => true,
        });
        dead.map(|summary| summary.bytes).sum()
    }
}

/// Turns what some tables of a vnode hold in memory into its newest run.
pub struct Flush {
    pub vnode: Vnode,
    /// The tables' contents as a section has them: in no order, and a later record overrides or adds to an earlier one.
    pub section: Vec<u8>,
    /// The bytes of the values in older runs that these replace.
    pub superseded_bytes: u64,
}

impl Flush {
    pub fn run(self, live: &LiveTables, out: &mut dyn RunWriter) -> Result<RunChange, RunError> {
        let (mut writer, mut garbage_bytes) = (Writer::new(out, live), self.superseded_bytes);
        let (mut input, mut items) = (Reader(&self.section), Vec::new());
        while !input.0.is_empty() {
            let stretch = Stretch::read(&mut input).expect("the section was just written");
            items.extend(stretch.records().map(|record| item_of(stretch.table, record)));
            items.sort_by(Item::order);
            for equal in items.chunk_by(|a, b| a.order(b).is_eq()) {
                let (&(mut item), older) = equal.split_last().expect("a chunk is not empty");
                for older in older {
                    item.absorb(older);
                }
                // A tombstone is garbage itself. A retraction is too, and so is the row that it cancels.
                if item.count < 0 {
                    garbage_bytes += 2 * (item.row.len() as u64 + 2);
                } else if item.count == 0 && item.table.kind() == Kind::Map {
                    garbage_bytes += item.key.len() as u64 + 2;
                }
                writer.push(item)?;
            }
            items.clear();
        }
        let run = writer.finish()?.map(|run| SortedRun { garbage_bytes, ..run });
        Ok(change(self.vnode, &[], run))
    }
}

fn item_of(table: TableName, record: Record<'_>) -> Item<'_> {
    match record {
        Record::Set { key, value } => {
            Item { table, key, row: value.unwrap_or_default(), count: value.is_some().into() }
        }
        Record::Add { key, row, count } => Item { table, key, row, count },
    }
}

/// Replaces neighbouring runs of a vnode by one, without what was overwritten, retracted, dropped or has expired.
pub struct Merge {
    pub vnode: Vnode,
    /// Oldest first.
    pub runs: Vec<Arc<SortedRun>>,
    /// Whether the vnode has no older run, so that tombstones have nothing left to hide.
    pub includes_oldest: bool,
}

impl Merge {
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    pub fn run(
        self,
        live: &LiveTables,
        reader: &dyn RunReader,
        out: &mut dyn RunWriter,
    ) -> Result<RunChange, RunError> {
        let mut writer = Writer::new(out, live);
        let has_live_bytes = |run: &&Arc<SortedRun>| run.tables().any(|summary| live.0.contains_key(&summary.table));
        let scans = self.runs.iter().rev().filter(has_live_bytes).map(|run| Scan::of_all(run)).collect();
        let mut current = None;
        scan::merge(reader, scans, |item| {
            if current.is_none_or(|(table, _)| table != item.table) {
                current = Some((item.table, live.0.get(&item.table)));
            }
            let Some((_, Some(bound))) = current else { return Ok(true) };
            let has_expired = bound.as_ref().is_some_and(|bound| compare(item.row, bound).is_lt());
            if !has_expired && (item.count != 0 || !self.includes_oldest) {
                writer.push(item)?;
            }
            Ok(true)
        })?;
        let mut merged = writer.finish()?;
        if let Some(merged) = merged.as_mut().filter(|_| !self.includes_oldest) {
            let garbage_bytes: u64 = self.runs.iter().map(|run| run.garbage_bytes).sum();
            merged.garbage_bytes = garbage_bytes.saturating_sub(self.bytes().saturating_sub(merged.bytes));
        }
        Ok(change(self.vnode, &self.runs, merged))
    }
}

fn change(vnode: Vnode, replaced: &[Arc<SortedRun>], run: Option<SortedRun>) -> RunChange {
    let added = run.iter().flat_map(|run| &run.extents).copied().collect();
    let removed = replaced.iter().flat_map(|run| &run.extents).copied().collect();
    let edit = RunEdit { replaces: replaced.iter().map(|run| run.id).collect(), run: run.map(Arc::new) };
    RunChange { vnode, section: edit.to_section(), added, removed }
}
