//! What each step did to one table, with enough to take it back.
//!
//! Tables of different stages are at different steps at one time, but each table sees its own steps in order.

use std::collections::VecDeque;

use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::memory::{append_all, prefetch};
use crate::record::{Reader, Record, tag, write_bytes};

/// A step's changes go on in a new buffer once they have passed this size, so that growing it never copies much.
const BUFFER_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Journal {
    /// Only those that changed something, oldest first. A large one has several entries.
    steps: VecDeque<(Step, Vec<u8>)>,
    /// The capacity of their buffers. Every survey of the memory asks every table for it.
    footprint: usize,
}

pub(crate) struct Change<'a> {
    pub vnode: Vnode,
    /// The record that makes the change, as written.
    pub forward: &'a [u8],
    /// The record that takes it back.
    pub inverse: Record<'a>,
}

impl Journal {
    /// `old` is the value that a map's key had before.
    #[inline(always)]
    pub fn write(&mut self, step: Step, vnode: Vnode, record: Record, old: Option<&[u8]>) {
        let [low, high] = vnode.0.to_le_bytes();
        // Where all lengths take one byte and the buffer need not grow, the parts are copied at one go.
        if let Some((last, out)) = self.steps.back_mut()
            && *last == step
            && let Record::Set { key, value } = record
            && let (new_len, old_len) = (value.map_or(0, <[u8]>::len), old.map_or(0, <[u8]>::len))
            && key.len() | new_len | old_len < 0x80
            && out.len() + key.len() + new_len + old_len + 7 <= out.capacity().min(BUFFER_BYTES)
        {
            let head = |tag| [low, high, tag, key.len() as u8];
            let (of_new, of_old) = ([new_len as u8], [1, old_len as u8]);
            match (value, old) {
                (Some(new), Some(old)) => return append_all(out, [&head(tag::PUT), key, &of_new, new, &of_old, old]),
                (Some(new), None) => return append_all(out, [&head(tag::PUT), key, &of_new, new, &[0]]),
                (None, Some(old)) => return append_all(out, [&head(tag::REMOVE), key, &of_old, old]),
                (None, None) => {}
            }
        }
        self.write_any(step, vnode, record, old);
    }

    fn write_any(&mut self, step: Step, vnode: Vnode, record: Record, old: Option<&[u8]>) {
        if self.steps.back().is_none_or(|(last, bytes)| *last != step || bytes.len() >= BUFFER_BYTES) {
            self.begin(step);
        }
        let (_, out) = self.steps.back_mut().expect("the step has begun");
        let capacity = out.capacity();
        out.extend_from_slice(&vnode.0.to_le_bytes());
        record.write(out);
        if let Record::Set { .. } = record {
            out.push(old.is_some().into());
            old.inspect(|old| write_bytes(out, old));
        }
        self.footprint += out.capacity() - capacity;
    }

    #[cold]
    fn begin(&mut self, step: Step) {
        let mut expected = 0;
        if let Some((last, bytes)) = self.steps.back() {
            assert!(*last <= step, "a table changed in step {step} after {last}");
            expected = bytes.len() + bytes.len() / 8;
        }
        self.steps.push_back((step, Vec::with_capacity(expected)));
        self.footprint += expected;
    }

    /// The changes of each step in `(after, upto]`, oldest first.
    pub fn steps_between(&self, after: Step, upto: Step) -> impl Iterator<Item = Changes<'_>> {
        let steps = self.steps.iter().filter(move |(step, _)| after < *step && *step <= upto);
        steps.map(|(_, bytes)| changes(bytes))
    }

    /// How much was written in the steps of `(after, upto]`.
    pub fn bytes_between(&self, after: Step, upto: Step) -> usize {
        self.steps.iter().filter(|(step, _)| after < *step && *step <= upto).map(|(_, bytes)| bytes.len()).sum()
    }

    pub fn of(&self, step: Step) -> impl Iterator<Item = Change<'_>> {
        self.steps.iter().filter(move |(of, _)| *of == step).flat_map(|(_, bytes)| changes(bytes))
    }

    pub fn after(&self, step: Step) -> impl Iterator<Item = Change<'_>> {
        self.steps_after(step).flatten()
    }

    pub fn steps_after(&self, after: Step) -> impl DoubleEndedIterator<Item = impl Iterator<Item = Change<'_>>> {
        self.steps.iter().filter(move |(step, _)| after < *step).map(|(_, bytes)| changes(bytes))
    }

    /// Keeps only what it takes to step back to `step`.
    pub fn forget(&mut self, step: Step) {
        while let Some((_, bytes)) = self.steps.pop_front_if(|(oldest, _)| *oldest <= step) {
            self.footprint -= bytes.capacity();
        }
    }

    pub fn footprint(&self) -> usize {
        self.footprint
    }
}

fn changes(bytes: &[u8]) -> Changes<'_> {
    Changes(Reader(bytes))
}

pub(crate) struct Changes<'a>(Reader<'a>);

impl<'a> Iterator for Changes<'a> {
    type Item = Change<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Change<'a>> {
        // Each change is found only by reading the one before, and the journal has long left the processor's cache.
        [512, 576].into_iter().for_each(|ahead| prefetch(self.0.0.as_ptr().wrapping_add(ahead)));
        Change::read(&mut self.0)
    }
}

impl<'a> Change<'a> {
    #[inline(always)]
    fn read(input: &mut Reader<'a>) -> Option<Self> {
        let vnode = Vnode(u16::from_le_bytes([input.byte()?, input.byte()?]));
        let start = input.0;
        let record = Record::read(input)?;
        let forward = &start[..start.len() - input.0.len()];
        let inverse = match record {
            Record::Set { key, .. } => {
                Record::Set { key, value: if input.byte()? == 0 { None } else { input.bytes() } }
            }
            Record::Add { key, row, count } => Record::Add { key, row, count: count.wrapping_neg() },
        };
        Some(Change { vnode, forward, inverse })
    }
}
