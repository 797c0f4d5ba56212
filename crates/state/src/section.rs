//! Saving. A section describes one vnode, as records to be applied in order.
//!
//! It consists of [`Record`]s, and of markers, `TABLE node kind slot`, that say which table the next records are for.
//! A whole vnode is its present contents followed by the inverses of whatever happened after the epoch wanted, so
//! saving never has to wait for epochs in flight. That holds for each table by itself, so epochs may also run between two tables.
//!
//! Of a vnode's sorted runs a section holds only the descriptions, as [`RunEdit`]s. The records apply on top of the runs.
//! A run that replaces no other has taken over all that earlier records said of its tables.

use std::collections::BTreeSet;
use std::ops::Deref;

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_protocol::{VNODES, Vnode};

use crate::memory::append;
use crate::netting::Netting;
use crate::record::{Malformed, Reader, Record, tag, write_unsigned};
use crate::shard::Shard;
use crate::sorted::RunEdit;
use crate::state::{Node, SLOTS, State, flags};
use crate::table::{Kind, Table, TableName};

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
            self.bytes.reserve(std::mem::take(&mut self.expected));
            write_name(&mut self.bytes, table);
        }
        &mut self.bytes
    }
}

/// Sections that have all changes, and so far only some of the tables that are wanted in full.
pub(crate) struct Draft {
    upto: Step,
    /// For each vnode, its section and what is set aside.
    sections: Vec<[Section; 2]>,
    is_whole: Vec<bool>,
    is_flushed: Vec<bool>,
    large: BTreeSet<TableName>,
    /// The tables from this one on are still to be copied.
    next: Option<TableName>,
}

impl Draft {
    /// The sections, and then those that were set aside.
    pub fn finish(mut self) -> [Vec<(Vnode, Vec<u8>)>; 2] {
        assert!(self.next.is_none(), "all tables have been copied");
        [0, 1].map(|part| {
            let parts = self.sections.iter_mut().map(|parts| std::mem::take(&mut parts[part].bytes));
            (0..).map(Vnode).zip(parts).filter(|(_, bytes)| !bytes.is_empty()).collect()
        })
    }
}

impl State {
    /// Describes the owned vnodes, [`Vnode::SHARED`] among them, as of `upto`: those in `whole` in full, and the others
    /// by what changed after `after`. A vnode with nothing to say is left out.
    pub fn save(&self, after: impl Into<Step>, upto: impl Into<Step>, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let mut draft = self.describe_changes(after.into(), upto.into(), whole, &[], BTreeSet::new());
        self.copy_tables(&mut draft, u64::MAX);
        let [sections, _] = draft.finish();
        sections.into_iter().map(|(vnode, section)| (vnode, section.into())).collect()
    }

    /// The tables that exist after a step, from this name on.
    fn tables_at(&self, step: Step, first: TableName) -> impl Iterator<Item = impl Deref<Target = Table>> {
        let nodes = self.nodes.range(first.node()..).map(|(_, node)| node);
        let nodes = nodes.filter(move |node| node.dropped.is_none_or(|dropped| dropped > step));
        nodes.flat_map(Node::tables_to_read).filter(move |table| table.name >= first)
    }

    /// Begins a [`State::save`] in which all that the `flushed` vnodes hold of the `large` tables is set aside in sections of
    /// its own. A whole section then leaves it out.
    pub(crate) fn describe_changes(
        &self,
        after: Step,
        upto: Step,
        whole: &[Vnode],
        flushed: &[Vnode],
        large: BTreeSet<TableName>,
    ) -> Draft {
        let whole: Vec<_> = whole.iter().copied().filter(|it| self.vnodes.owned[it.index()]).collect();
        let (is_whole, is_flushed) = (flags(&whole), flags(flushed));
        let mut sections = vec![[Section::default(), Section::default()]; VNODES + 1];
        for (vnode, [section, set_aside]) in Vnode::all().zip(&mut sections) {
            if is_whole[vnode.index()] {
                for run in self.vnodes.disk.runs(vnode) {
                    RunEdit { replaces: Vec::new(), run: Some(run.clone()) }.write(&mut section.bytes);
                }
                let larger = if is_flushed[vnode.index()] { set_aside } else { section };
                larger.expected = self.size(vnode) as usize;
            } else {
                let last = self.vnodes.last_changes[vnode.index()].get();
                section.expected = last + last / 4;
            }
        }
        let tables = Vec::from_iter(self.tables_at(upto, TableName::default()));
        let mut netting = Netting::default();
        for table in &tables {
            let name = table.name;
            let write = |vnode: Vnode, record: &[u8]| append(sections[vnode.index()][0].of(name), record);
            netting.describe(table, (after, upto), |vnode| !is_whole[vnode.index()], write);
            let later = table.marks.by_vnode(|step| step > upto);
            for (vnode, bytes) in table.marks.by_vnode(|step| after < step && step <= upto).0 {
                if !is_whole[vnode.index()] {
                    let backlog = table.shards.get(vnode).and_then(Shard::backlog).expect("a mark has its log");
                    backlog.save(later.of(vnode)..later.of(vnode) + bytes, sections[vnode.index()][0].of(name));
                }
            }
        }
        for vnode in Vnode::all().filter(|vnode| !is_whole[vnode.index()]) {
            self.vnodes.last_changes[vnode.index()].set(sections[vnode.index()][0].bytes.len());
        }
        let next = (!whole.is_empty() || !flushed.is_empty()).then(TableName::default);
        Draft { upto, sections, is_whole, is_flushed, large, next }
    }

    /// Copies further tables of the whole and the flushed vnodes, until that comes to so many bytes. Returns whether all are done.
    pub(crate) fn copy_tables(&self, draft: &mut Draft, bytes: u64) -> bool {
        let Draft { upto, ref mut sections, ref is_whole, ref is_flushed, ref large, ref mut next } = *draft;
        let mut copied_bytes = 0;
        for table in next.take().into_iter().flat_map(|first| self.tables_at(upto, first)) {
            let name = table.name;
            if copied_bytes >= bytes {
                *next = Some(name);
                return false;
            }
            let (later, is_large) = (table.marks.by_vnode(|step| step > upto), large.contains(&name));
            let part = |vnode: Vnode| usize::from(is_large && is_flushed[vnode.index()]);
            let is_dumped = |vnode: Vnode| is_whole[vnode.index()] || part(vnode) == 1;
            for (vnode, shard) in table.shards.iter() {
                if is_dumped(vnode) && !shard.is_empty() {
                    let out = sections[vnode.index()][part(vnode)].of(name);
                    shard.backlog().inspect(|backlog| backlog.dump(later.of(vnode), out));
                    dump(shard, name.kind(), out);
                    copied_bytes += shard.weight().size as u64;
                }
            }
            let later: Vec<_> = table.journal.after(upto).filter(|change| is_dumped(change.vnode)).collect();
            for change in later.iter().rev() {
                change.inverse.write(sections[change.vnode.index()][part(change.vnode)].of(name));
            }
        }
        true
    }
}

/// Records of one table that follow each other in a section.
pub(crate) struct Stretch<'a> {
    pub table: TableName,
    pub records: &'a [u8],
    pub len: usize,
}

impl<'a> Stretch<'a> {
    pub fn read(input: &mut Reader<'a>) -> Result<Self, Malformed> {
        let table = read_name(input).ok_or(Malformed("it names no table"))?;
        let (start, mut len) = (input.0, 0);
        while input.0.first().is_some_and(|tag| *tag != tag::TABLE) {
            let record = Record::read(input).ok_or(Malformed("a record is cut short"))?;
            if matches!(record, Record::Set { .. }) != (table.kind() == Kind::Map) {
                return Err(Malformed("a record does not suit its table"));
            }
            len += 1;
        }
        Ok(Stretch { table, records: &start[..start.len() - input.0.len()], len })
    }

    /// Whether a bag's log has written it, as only that uses the short form.
    pub fn is_from_log(&self) -> bool {
        self.records.first().is_some_and(|tag| *tag >= tag::SHORT_ADD)
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let mut input = Reader(self.records);
        std::iter::from_fn(move || Record::read(&mut input))
    }
}

fn dump(shard: &Shard, kind: Kind, out: &mut Vec<u8>) {
    for key in shard.tombstones() {
        Record::Set { key, value: None }.write(out);
    }
    for (key, value) in shard.entries.iter() {
        match kind {
            Kind::Map => Record::Set { key, value: Some(value) }.write(out),
            Kind::Index | Kind::Bag => {
                shard.rows(key, value).iter().for_each(|(row, count)| Record::Add { key, row, count }.write(out))
            }
        }
    }
}

pub(crate) fn write_name(out: &mut Vec<u8>, table: TableName) {
    out.push(tag::TABLE);
    write_unsigned(out, table.node().0.into());
    out.extend([table.kind() as u8, table.slot()]);
}

fn read_name(input: &mut Reader) -> Option<TableName> {
    input.byte().filter(|byte| *byte == tag::TABLE)?;
    let node = NodeId(input.unsigned()?.try_into().ok()?);
    let kind = *Kind::ALL.get(usize::from(input.byte()?))?;
    Some(TableName::new(node, kind, input.byte().filter(|slot| *slot < SLOTS)?))
}
