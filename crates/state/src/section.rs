//! Saving and loading. A section describes one vnode, as records to be applied in order.
//!
//! It consists of [`Record`]s, and of markers, `TABLE node kind slot`, that say which table the next records are for.
//! A whole vnode is its present contents followed by the inverses of whatever happened after the epoch wanted, so
//! saving never has to wait for epochs in flight.

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::{Epoch, VNODES, Vnode};

use crate::backlog::Backlog;
use crate::record::{Malformed, Reader, Record, tag, write_unsigned};
use crate::shard::Shard;
use crate::state::{SLOTS, State, flags};
use crate::table::Kind;

type TableName = (NodeId, Kind, u8);

#[derive(Clone, Default)]
struct Section {
    bytes: Vec<u8>,
    table: Option<TableName>,
    /// A guess at its length, to save growing it.
    expected: usize,
}

impl Section {
    /// Where to write this table's next record.
    #[inline]
    fn of(&mut self, table: TableName) -> &mut Vec<u8> {
        if self.table.replace(table) != Some(table) {
            let (node, kind, slot) = table;
            self.bytes.reserve(std::mem::take(&mut self.expected));
            self.bytes.push(tag::TABLE);
            write_unsigned(&mut self.bytes, node.0.into());
            self.bytes.extend([kind as u8, slot]);
        }
        &mut self.bytes
    }
}

impl State {
    /// Describes the owned vnodes, [`Vnode::SHARED`] among them, as of `upto`: those in `whole` in full, and the others
    /// by what changed after `after`. A vnode with nothing to say is left out.
    pub fn save(&self, after: Epoch, upto: Epoch, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let whole: Vec<_> = whole.iter().copied().filter(|vnode| self.vnodes.owned[vnode.index()]).collect();
        let is_whole = flags(&whole);
        let mut sections = vec![Section::default(); VNODES + 1];
        for (vnode, section) in Vnode::all().zip(&mut sections) {
            let last = self.vnodes.last_changes[vnode.index()].get();
            section.expected = if is_whole[vnode.index()] { self.size(vnode) as usize } else { last + last / 4 };
        }
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.dropped.is_none_or(|dropped| dropped > upto)) {
            for (kind, slot, table) in node.tables() {
                let name = (*id, kind, slot);
                for change in table.journal.between(after, upto).filter(|change| !is_whole[change.vnode.index()]) {
                    sections[change.vnode.index()].of(name).extend_from_slice(change.forward);
                }
                if whole.is_empty() {
                    continue;
                }
                for (vnode, shard) in table.shards.iter() {
                    if is_whole[vnode.index()] && !shard.is_empty() {
                        dump(shard, kind, sections[vnode.index()].of(name));
                    }
                }
                let later: Vec<_> = table.journal.after(upto).filter(|change| is_whole[change.vnode.index()]).collect();
                later.iter().rev().for_each(|change| change.inverse.write(sections[change.vnode.index()].of(name)));
            }
        }
        for vnode in Vnode::all().filter(|vnode| !is_whole[vnode.index()]) {
            self.vnodes.last_changes[vnode.index()].set(sections[vnode.index()].bytes.len());
        }
        let sections = (0..).map(Vnode).zip(sections).filter(|(_, section)| !section.bytes.is_empty());
        sections.map(|(vnode, section)| (vnode, section.bytes.into())).collect()
    }

    /// Applies a vnode's sections, oldest first, on top of its state or, if `fresh`, of nothing. Loading is not
    /// journaled.
    pub fn load(&mut self, vnode: Vnode, fresh: bool, sections: &[Bytes]) -> Result<(), Malformed> {
        if fresh && self.size(vnode) > 0 {
            for node in self.nodes.values() {
                node.tables().for_each(|(_, _, mut table)| table.clear(&self.vnodes, vnode));
            }
        }
        let mut stretches = Vec::new();
        for section in sections {
            let mut input = Reader(section);
            while !input.0.is_empty() {
                stretches.push(Stretch::read(&mut input)?);
            }
        }
        // A table at a time, so that its shard is allocated once and stays in the cache.
        stretches.sort_by_key(|stretch| stretch.table);
        for stretches in stretches.chunk_by(|a, b| a.table == b.table) {
            let (node, kind, slot) = stretches[0].table;
            let mut table = self.nodes.entry(node).or_default().table(kind, slot);
            table.change(&self.vnodes, vnode, |shard, _, scratch| apply(stretches, vnode, shard, scratch));
        }
        Ok(())
    }
}

/// Records of one table that follow each other in a section.
struct Stretch<'a> {
    table: TableName,
    records: &'a [u8],
    len: usize,
}

impl<'a> Stretch<'a> {
    fn read(input: &mut Reader<'a>) -> Result<Self, Malformed> {
        let table @ (_, kind, _) = read_name(input).ok_or(Malformed("it names no table"))?;
        let (start, mut len) = (input.0, 0);
        while input.0.first().is_some_and(|tag| *tag != tag::TABLE) {
            let record = Record::read(input).ok_or(Malformed("a record is cut short"))?;
            if matches!(record, Record::Set { .. }) != (kind == Kind::Map) {
                return Err(Malformed("a record does not suit its table"));
            }
            len += 1;
        }
        Ok(Stretch { table, records: &start[..start.len() - input.0.len()], len })
    }
}

fn apply(stretches: &[Stretch], vnode: Vnode, shard: &mut Shard, scratch: &mut Vec<u8>) {
    let (_, kind, _) = stretches[0].table;
    let is_new = shard.is_empty() && kind != Kind::Bag;
    if is_new {
        // Enough if every record has a key of its own.
        let len = stretches.iter().map(|stretch| stretch.len).sum();
        shard.entries.reserve(len, stretches.iter().map(|stretch| stretch.records.len()).sum::<usize>() + 2 * len);
    }
    for stretch in stretches {
        let mut input = Reader(stretch.records);
        while let Some(record) = Record::read(&mut input) {
            shard.apply(kind, vnode, record, scratch);
        }
    }
    if is_new {
        shard.entries.trim();
    }
}

fn dump(shard: &Shard, kind: Kind, out: &mut Vec<u8>) {
    let deferred = shard.backlog().into_iter().flat_map(Backlog::iter);
    deferred.for_each(|(key, row, count)| Record::Add { key, row, count }.write(out));
    for (key, value) in shard.entries.iter() {
        match kind {
            Kind::Map => Record::Set { key, value: Some(value) }.write(out),
            Kind::Index | Kind::Bag => {
                shard.rows(key, value).iter().for_each(|(row, count)| Record::Add { key, row, count }.write(out))
            }
        }
    }
}

fn read_name(input: &mut Reader) -> Option<TableName> {
    input.byte().filter(|byte| *byte == tag::TABLE)?;
    let node = NodeId(input.unsigned()?.try_into().ok()?);
    let kind = *Kind::ALL.get(usize::from(input.byte()?))?;
    Some((node, kind, input.byte().filter(|slot| *slot < SLOTS)?))
}
