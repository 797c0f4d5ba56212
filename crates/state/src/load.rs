//! Loading. A successor computes nothing until it has loaded, so most of that work needs no [`State`]: any thread can
//! decode a vnode's sections into shards, which the state's own thread then only has to install.

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::Vnode;

use crate::key::Key;
use crate::record::{Malformed, Reader, Record, tag};
use crate::section::Stretch;
use crate::shard::Shard;
use crate::sorted::RunEdit;
use crate::state::State;
use crate::table::{Kind, TableName, VnodeSet};

/// A vnode's sections, checked and ready for [`State::install`].
pub struct Decoded<'a> {
    vnode: Vnode,
    edits: Vec<RunEdit>,
    contents: Contents<'a>,
}

enum Contents<'a> {
    /// All that the vnode has in memory.
    Whole(Vec<(TableName, Shard)>),
    /// Changes to what it has already, by table.
    Changes(Vec<Stretch<'a>>),
}

impl<'a> Decoded<'a> {
    /// Decodes sections, oldest first, which apply on top of the vnode's state or, if `fresh`, of nothing. It skips the
    /// records of the nodes that are not wanted. Those must never be read.
    pub fn new(
        vnode: Vnode,
        fresh: bool,
        sections: &'a [Bytes],
        is_wanted: impl Fn(NodeId) -> bool,
    ) -> Result<Self, Malformed> {
        let (mut stretches, mut edits) = (Vec::<Stretch>::new(), Vec::new());
        for section in sections {
            let mut input = Reader(section);
            while let Some(&tag) = input.0.first() {
                if tag == tag::RUN {
                    let edit =
                        RunEdit::read(&mut input).ok_or(Malformed("a sorted run's description makes no sense"))?;
                    if !stretches.is_empty() {
                        let flushed = flushed_tables(&edit);
                        stretches.retain(|stretch| flushed.binary_search(&stretch.table).is_err());
                    }
                    edits.push(edit);
                } else {
                    stretches.push(Stretch::read(&mut input)?);
                }
            }
        }
        stretches.retain(|stretch| is_wanted(stretch.table.node()));
        // A table at a time, so that its shard is allocated once and stays in the cache.
        stretches.sort_by_key(|stretch| stretch.table);
        if !fresh {
            return Ok(Decoded { vnode, edits, contents: Contents::Changes(stretches) });
        }
        let summaries = edits.iter().flat_map(|edit| &edit.run).flat_map(|run| run.tables());
        let (stored, mut scratch): (foldhash::HashSet<u64>, _) =
            (summaries.map(|summary| summary.table.bits()).collect(), Vec::new());
        let build = |stretches: &[Stretch]| {
            let (table, mut shard) = (stretches[0].table, Shard::default());
            apply(stretches, vnode, &mut shard, stored.contains(&table.bits()), &mut scratch);
            (table, shard)
        };
        let shards = stretches.chunk_by(|a, b| a.table == b.table).map(build).collect();
        Ok(Decoded { vnode, edits, contents: Contents::Whole(shards) })
    }
}

impl Decoded<'_> {
    /// For a fresh vnode that is only preloaded: does all that [`State::install`] would, but for the bookkeeping.
    pub fn warmed(self) -> Option<Decoded<'static>> {
        let (Decoded { vnode, edits, contents: Contents::Whole(mut shards) }, mut scratch) = (self, Vec::new()) else {
            return None;
        };
        shards.iter_mut().for_each(|(_, shard)| shard.warm(vnode, &mut scratch));
        Some(Decoded { vnode, edits, contents: Contents::Whole(shards) })
    }
}

/// The tables whose earlier records a new run has taken over, in order. A merge has none, since it changes no contents.
fn flushed_tables(edit: &RunEdit) -> Vec<TableName> {
    let flushed = edit.run.iter().filter(|_| edit.replaces.is_empty());
    flushed.flat_map(|run| run.tables()).map(|summary| summary.table).collect()
}

/// `is_stored` says whether the vnode's sorted runs may hold some of the table.
fn apply(stretches: &[Stretch], vnode: Vnode, shard: &mut Shard, is_stored: bool, scratch: &mut Vec<u8>) {
    let mut table = stretches[0].table;
    if stretches.iter().any(Stretch::is_from_log) {
        // It is a bag that is stored as an index.
        table = TableName::new(table.node(), Kind::Bag, table.slot());
    }
    let is_new = shard.is_empty() && table.kind() != Kind::Bag;
    if is_new {
        // Enough if every record has a key of its own.
        let len = stretches.iter().map(|stretch| stretch.len).sum();
        shard.entries.reserve(len, stretches.iter().map(|stretch| stretch.records.len()).sum::<usize>() + 2 * len);
    }
    for stretch in stretches {
        for record in stretch.records() {
            shard.apply(table, vnode, record, None, scratch);
            if is_stored && let Record::Set { key, value: None } = record {
                shard.add_tombstone(Key::new(vnode, key));
            }
        }
    }
    if is_new {
        shard.entries.trim();
    }
}

impl State {
    /// Applies a vnode's sections, oldest first, on top of its state or, if `fresh`, of nothing.
    pub fn load(&mut self, vnode: Vnode, fresh: bool, sections: &[Bytes]) -> Result<(), Malformed> {
        self.install(Decoded::new(vnode, fresh, sections, |_| true)?)
    }

    /// Loading is not journaled, and reads no sorted run.
    pub fn install(&mut self, Decoded { vnode, edits, contents }: Decoded) -> Result<(), Malformed> {
        let is_fresh = matches!(contents, Contents::Whole(_));
        if is_fresh {
            self.clear(&[vnode]);
        }
        for edit in &edits {
            let replaced = self.vnodes.disk.apply(vnode, edit)?;
            self.account(vnode, None, &replaced);
            for summary in edit.run.iter().flat_map(|run| run.tables()) {
                self.nodes
                    .entry(summary.table.node())
                    .or_default()
                    .table(summary.table)
                    .gain_stored(vnode, summary.bytes);
            }
            if !is_fresh {
                self.drop_shards(vnode, &flushed_tables(edit));
            }
        }
        // Results wait for an owned vnode, so its logs are indexed only as far as they are read.
        let is_preloaded = !self.vnodes.owned[vnode.index()];
        let warm = |shard: &mut Shard, scratch: &mut Vec<u8>| {
            if is_preloaded {
                shard.warm(vnode, scratch);
            }
        };
        match contents {
            Contents::Whole(shards) => {
                for (name, loaded) in shards {
                    let mut table = self.nodes.entry(name.node()).or_default().table(name);
                    table.change(&self.vnodes, vnode, |shard, _, scratch| {
                        *shard = loaded;
                        warm(shard, scratch);
                    });
                }
            }
            Contents::Changes(stretches) => {
                for stretches in stretches.chunk_by(|a, b| a.table == b.table) {
                    let name = stretches[0].table;
                    let mut table = self.nodes.entry(name.node()).or_default().table(name);
                    let is_stored = table.is_stored(vnode);
                    table.change(&self.vnodes, vnode, |shard, _, scratch| {
                        apply(stretches, vnode, shard, is_stored, scratch);
                        warm(shard, scratch);
                    });
                }
            }
        }
        Ok(())
    }

    /// Empties these vnodes. That visits every table, so it is much quicker for many at once than for each.
    pub fn clear(&mut self, vnodes: &[Vnode]) {
        if vnodes.iter().any(|vnode| self.size(*vnode) > 0) {
            let gone = VnodeSet::of(vnodes.iter().copied());
            for mut table in self.nodes.values().flat_map(|node| node.tables()) {
                table.clear(&self.vnodes, &gone);
            }
        }
        for &vnode in vnodes {
            self.forget_runs(vnode);
        }
    }

    /// What these tables hold of a vnode in memory is now in its newest run.
    fn drop_shards(&mut self, vnode: Vnode, tables: &[TableName]) {
        for &name in tables {
            self.nodes[&name.node()].table(name).take_shard(&self.vnodes, vnode);
        }
        self.vnodes.disk.invalidate_vnode(vnode);
    }
}
