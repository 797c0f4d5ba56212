//! What the gateway and the coordinator decide: the catalog, and what each epoch consists of.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use freshet_plan::{Coverage, TeamCatalog};
use freshet_protocol::control::Sources;
use freshet_protocol::gateway::BuildChange;
use freshet_protocol::kept::{InputAfter, KeptId, Restore};
use freshet_protocol::work::{BuildStep, Input, Operation, Replayed, Slice, Work};
use freshet_protocol::{
    CatalogRef, CatalogVersion, Epoch, Extent, Kind, ObjectKey, TableId, Timestamp, VNODES, ViewId, Vnode,
};
use freshet_rows::encode_slice;
use freshet_sharing::Resumable;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

/// 2027-01-01.
const START: Timestamp = Timestamp(1_798_761_600_000_000);

pub struct Log {
    pub catalog: TeamCatalog,
    pub time: Timestamp,
    /// By epoch. The first stands for "before any input".
    pub epochs: Vec<Work>,
    /// By version.
    pub catalogs: Vec<Bytes>,
    /// By the offset of their extents.
    pub slices: Vec<Bytes>,
    /// As [`Coverage::first_epochs`], for every version.
    pub first_epochs: BTreeMap<(CatalogVersion, TableId), Epoch>,
    next: Work,
    watermarks: BTreeMap<TableId, Timestamp>,
    build: Option<Build>,
    rng: SmallRng,
}

/// What is left to feed.
struct Build {
    version: CatalogVersion,
    /// The kept checkpoints to copy from first, and their vnodes that are left.
    restoring: Vec<KeptId>,
    unrestored: Vec<Vnode>,
    replay: Vec<TableId>,
    resumed: InputAfter,
    /// `None` until those have been copied.
    inputs: Option<Vec<Input>>,
    fed: u16,
}

impl Log {
    pub fn new(rng: SmallRng) -> Self {
        Self {
            catalog: TeamCatalog::default(),
            time: START,
            epochs: vec![Work::default()],
            catalogs: vec![Bytes::new()],
            slices: Vec::new(),
            first_epochs: BTreeMap::new(),
            next: Work { epoch: Epoch(1), ..Work::default() },
            watermarks: BTreeMap::new(),
            build: None,
            rng,
        }
    }

    pub fn last(&self) -> Epoch {
        Epoch(self.next.epoch.0 - 1)
    }

    pub fn is_building(&self) -> bool {
        self.build.is_some()
    }

    pub fn alter(&mut self, mut catalog: TeamCatalog, stopped: &[ViewId], kept: &[Resumable]) {
        let is_new = |(id, view): (&ViewId, &freshet_plan::View)| {
            view.materialized.is_some() && !self.catalog.views.contains_key(id)
        };
        if self.is_building() && catalog.views.iter().any(is_new) {
            self.settle();
        }
        let first_retained = self.first_retained(&catalog);
        let whole = first_retained.iter().filter(|(_, first)| **first == Epoch(0)).map(|(table, _)| *table).collect();
        catalog.coverage = Coverage { whole, first_epochs: self.first_epochs.clone() };
        self.first_epochs.extend(first_retained.iter().map(|(table, first)| ((catalog.version, *table), *first)));
        match freshet_sharing::update_resuming(&self.catalog, &mut catalog, self.is_building(), stopped, kept) {
            BuildChange::Keep | BuildChange::Reduce => {}
            BuildChange::Cancel => self.build = None,
            BuildChange::Start { replay, resumed, .. } => {
                let seeds = catalog.build.iter().flat_map(|build| &build.seeds);
                self.next.built = self.catalog.version;
                self.build = Some(Build {
                    version: catalog.version,
                    restoring: seeds.filter_map(|seed| seed.kept).collect(),
                    unrestored: Vnode::all().chain([Vnode::SHARED]).collect(),
                    replay,
                    resumed: resumed.input,
                    inputs: None,
                    fed: 0,
                });
            }
        }
        self.next.catalog = CatalogRef { version: catalog.version, extent: None, since: self.next.epoch };
        self.catalogs.push(catalog.clone().into_cluster().encode().into());
        self.catalog = catalog;
    }

    /// For each table with a retention, the epoch after the last one whose rows have expired.
    fn first_retained(&self, catalog: &TeamCatalog) -> BTreeMap<TableId, Epoch> {
        let first = |table, retention| {
            let expired = self.epochs.iter().filter(|work| work.time <= self.time - retention);
            let last = expired.rev().find(|work| work.inputs.iter().any(|input| input.table == table));
            last.map_or(Epoch(0), |work| work.epoch.next())
        };
        catalog.tables.iter().filter_map(|(id, table)| Some((*id, first(*id, table.retention?)))).collect()
    }

    pub fn write(&mut self, table: TableId, operation: Operation, columns: &[ArrayRef]) {
        let watermark = self.next.watermarks.iter().find(|(id, _)| *id == table).map(|(_, watermark)| *watermark);
        let (mut start, rows) = (0, columns[0].len());
        while start < rows {
            let len = self.rng.random_range(1..=rows).min(rows - start);
            let object = ObjectKey { kind: Kind::Segment, born: self.next.epoch, nonce: 0 };
            let slice = Slice {
                bundled: None,
                extent: Extent { object, offset: self.slices.len() as u64, len: 0 },
                rows: len as u32,
                bytes: 0,
            };
            let position = self.next.inputs.last().map_or(0, |last| last.position + u64::from(last.slice.rows));
            self.next.inputs.push(Input { table, operation, slice, position, watermark, replayed: None });
            self.slices
                .push(encode_slice(&columns.iter().map(|column| column.slice(start, len)).collect::<Vec<_>>()).into());
            start += len;
        }
        if let Some(rule) = self.catalog.tables[&table].watermark {
            let newest = columns[rule.column]
                .as_primitive::<TimestampMicrosecondType>()
                .iter()
                .flatten()
                .filter(|time| !freshet_scalar::calendar::is_infinite(*time))
                .max();
            if let Some(reached) = newest.map(|newest| Timestamp(newest) - rule.delay) {
                self.watermarks.entry(table).and_modify(|old| *old = reached.max(*old)).or_insert(reached);
            }
        }
    }

    /// From now on, no version leaves the history of any present table.
    pub fn keep_all_versions(&mut self) {
        self.catalog.tables.keys().for_each(|table| self.next.kept_versions.add(*table, InputAfter::BEGINNING));
    }

    pub fn seal(&mut self) -> Epoch {
        if self.build.is_none() {
            self.next.built = self.catalog.version;
        }
        let build = self.build_step();
        let quiet = self.next.inputs.is_empty() && build.as_ref().is_none_or(|step| step.inputs.is_empty());
        let work = Work { time: self.time, quiet, build, ..std::mem::take(&mut self.next) };
        let watermarks = self.watermarks.iter().map(|(table, watermark)| (*table, *watermark)).collect();
        self.next =
            Work { epoch: work.epoch.next(), catalog: work.catalog, built: work.built, watermarks, ..Work::default() };
        self.next.kept_versions = work.kept_versions.clone();
        self.epochs.push(work);
        self.last()
    }

    /// Makes a run of the last so many epochs. The first gets the input of all, and only the last moves time and watermarks on.
    pub fn fold(&mut self, epochs: usize) {
        let start = self.epochs.len() - epochs;
        let (first, later) = self.epochs[start..].split_first_mut().expect("a run has an epoch");
        for (position, work) in later.iter_mut().enumerate() {
            assert!(work.catalog == first.catalog && first.build.is_none(), "a run has one catalog, and no backfill");
            let rows = first.inputs.last().map_or(0, |last| last.position + u64::from(last.slice.rows));
            first.inputs.extend(work.inputs.drain(..).map(|input| Input { position: rows + input.position, ..input }));
            (first.quiet, work.quiet) = (first.inputs.is_empty(), true);
            if position + 2 < epochs {
                (work.time, work.watermarks) = (first.time, first.watermarks.clone());
            }
        }
    }

    pub fn settle(&mut self) -> Epoch {
        self.seal();
        while self.is_building() {
            self.seal();
        }
        self.last()
    }

    fn build_step(&mut self) -> Option<BuildStep> {
        let Build { version, restoring, unrestored, replay, resumed, inputs, fed } = self.build.as_mut()?;
        if !restoring.is_empty() && !unrestored.is_empty() {
            let left = if self.rng.random_bool(0.5) { 0 } else { self.rng.random_range(0..unrestored.len()) };
            let object = ObjectKey { kind: Kind::State, born: Epoch(0), nonce: 0 };
            let indexes = vec![(Extent { object, offset: 0, len: 0 }, unrestored.split_off(left))];
            let sources = Sources { step: Epoch(0).into(), indexes };
            let restores = restoring.iter().map(|&kept| Restore { kept, sources: sources.clone() }).collect();
            return Some(BuildStep { version: *version, restores: Some(restores), ..BuildStep::default() });
        }
        let inputs = inputs.get_or_insert_with(|| {
            let all = self.epochs.iter().flat_map(|work| work.inputs.iter().map(|input| (work.epoch, input)));
            let wanted = all.filter_map(|(epoch, input)| {
                let has_expired = self.first_epochs.get(&(*version, input.table)).is_some_and(|first| epoch < *first);
                let (sealed, is_retained) = (Timestamp(epoch.0 as i64), replay.contains(&input.table) && !has_expired);
                let replayed = Some(Replayed { sealed, is_retained, epoch });
                (is_retained || resumed.includes(input.table, sealed)).then_some(Input { replayed, ..*input })
            });
            let mut inputs: Vec<_> = wanted.collect();
            inputs.shuffle(&mut self.rng);
            inputs
        });
        let last = self.rng.random_bool(0.4);
        let (left, upto) = if last {
            (0, VNODES as u16)
        } else {
            // Only a step that feeds no vnode overlaps with earlier epochs, so such steps must be common.
            let choices = [*fed, self.rng.random_range(*fed..=VNODES as u16), VNODES as u16];
            (self.rng.random_range(0..=inputs.len()), choices[self.rng.random_range(0..choices.len())])
        };
        let step = BuildStep {
            version: *version,
            inputs: inputs.split_off(left),
            vnodes: *fed..upto,
            scanned_rows: 0,
            restores: None,
            last,
        };
        *fed = upto;
        self.build.take_if(|_| last);
        Some(step)
    }
}
