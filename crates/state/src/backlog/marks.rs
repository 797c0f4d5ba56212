//! How many bytes each step has appended to each of a table's logs, and the table's use of that as a journal.

use std::collections::VecDeque;

use freshet_protocol::step::Step;
use freshet_protocol::{VNODES, Vnode};

use crate::key::Key;
use crate::shard::Shard;
use crate::table::{Kind, Table, Vnodes};

/// A vnode in the highest 16 bits, and a number of bytes in the others.
#[derive(Clone, Copy)]
struct Mark(u64);

impl Mark {
    #[inline]
    fn new(vnode: Vnode, bytes: usize) -> Self {
        Self(u64::from(vnode.0) << 48 | bytes as u64)
    }

    #[inline]
    fn get(self) -> (Vnode, usize) {
        (Vnode((self.0 >> 48) as u16), (self.0 % (1 << 48)) as usize)
    }
}

#[derive(Default)]
pub(crate) struct Marks {
    /// Oldest first, each with the sum of its marks.
    steps: VecDeque<(Step, usize, Vec<Mark>)>,
    /// How many marks there are, and their sum. Every survey of the memory asks every table for both.
    len: usize,
    bytes: usize,
}

impl Marks {
    #[inline]
    pub fn note(&mut self, step: Step, vnode: Vnode, bytes: usize) {
        if self.steps.back().is_none_or(|(last, ..)| *last != step) {
            assert!(self.steps.back().is_none_or(|(last, ..)| *last < step), "a bag sees its steps in order");
            self.steps.push_back((step, 0, Vec::with_capacity(self.steps.back().map_or(0, |last| last.2.len()))));
        }
        let (_, sum, marks) = self.steps.back_mut().expect("the step has begun");
        *sum += bytes;
        self.bytes += bytes;
        match marks.last_mut() {
            Some(last) if last.get().0 == vnode => last.0 += bytes as u64,
            _ => {
                marks.push(Mark::new(vnode, bytes));
                self.len += 1;
            }
        }
    }

    pub fn footprint(&self) -> usize {
        self.len * size_of::<Mark>()
    }

    /// How much all remembered steps have appended.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How much the steps of `(after, upto]` have appended.
    pub fn bytes_between(&self, after: Step, upto: Step) -> usize {
        self.steps.iter().filter(|(step, ..)| after < *step && *step <= upto).map(|(_, bytes, _)| bytes).sum()
    }

    /// How much the wanted steps have appended to each vnode, in the order of the vnodes.
    pub fn by_vnode(&self, is_wanted: impl Fn(Step) -> bool) -> Appended {
        let steps = self.steps.iter().filter(|(step, ..)| is_wanted(*step));
        let marks = steps.flat_map(|(.., marks)| marks).map(|mark| mark.get());
        if self.len > VNODES / 8 {
            let mut sums = vec![0; VNODES + 1];
            marks.for_each(|(vnode, bytes)| sums[vnode.index()] += bytes);
            return Appended((0..).map(Vnode).zip(sums).filter(|(_, bytes)| *bytes > 0).collect());
        }
        let mut marks: Vec<_> = marks.collect();
        marks.sort_unstable();
        let sum = |marks: &[(Vnode, usize)]| (marks[0].0, marks.iter().map(|(_, bytes)| bytes).sum());
        Appended(marks.chunk_by(|a, b| a.0 == b.0).map(sum).collect())
    }

    /// Keeps only the steps after this one.
    pub fn forget(&mut self, step: Step) {
        while let Some((_, bytes, marks)) = self.steps.pop_front_if(|(oldest, ..)| *oldest <= step) {
            self.bytes -= bytes;
            self.len -= marks.len();
        }
    }

    /// Keeps only the marks of the wanted vnodes.
    pub fn retain(&mut self, is_wanted: impl Fn(Vnode) -> bool) {
        for (_, sum, marks) in &mut self.steps {
            for (_, bytes) in marks.extract_if(.., |mark| !is_wanted(mark.get().0)).map(Mark::get) {
                *sum -= bytes;
                self.bytes -= bytes;
                self.len -= 1;
            }
        }
    }
}

/// Vnodes in order, each with a number of bytes.
pub(crate) struct Appended(pub Vec<(Vnode, usize)>);

impl Appended {
    pub fn of(&self, vnode: Vnode) -> usize {
        self.0.binary_search_by_key(&vnode, |(vnode, _)| *vnode).map_or(0, |at| self.0[at].1)
    }
}

impl Table {
    /// The logs' part of [`Table::undo`].
    pub fn undo_logs(&mut self, vnodes: &Vnodes, step: Step) {
        let marks = std::mem::take(&mut self.marks);
        let later = marks.by_vnode(|other| other > step);
        for (vnode, _) in marks.by_vnode(|_| true).0 {
            self.change(vnodes, vnode, |shard, _, _| shard.shrink_backlog(|backlog| backlog.undo(later.of(vnode))));
        }
    }

    /// The logs' part of [`Table::forget`].
    pub fn forget_logs(&mut self, vnodes: &Vnodes, step: Step) {
        for (vnode, bytes) in self.marks.by_vnode(|other| other <= step).0 {
            self.change(vnodes, vnode, |shard, _, _| {
                shard.shrink_backlog(|backlog| backlog.forget(bytes, vnode.index()))
            });
        }
        self.marks.forget(step);
    }

    /// The logs' part of [`Table::drop_flushed`]. Of a shard that has been taken out, it puts back the journal.
    pub fn keep_log_end(&mut self, vnodes: &Vnodes, vnode: Vnode, flushed: &Shard) {
        let Some(backlog) = flushed.backlog() else { return };
        let later = || backlog.journal(0..backlog.journaled);
        // A flush invalidates by itself what is cached of a bag, unless that is stored as an index.
        if self.name.kind() == Kind::Index {
            let keys = backlog.iter().chain(later()).map(|(key, ..)| key);
            for key in keys.chain(flushed.entries.iter().map(|(key, _)| key)) {
                vnodes.disk.invalidate(self.name, Key::new(vnode, key));
            }
        }
        if backlog.has_journal() {
            self.change(vnodes, vnode, |shard, _, _| shard.backlog_mut().add(later(), true));
        }
    }
}
