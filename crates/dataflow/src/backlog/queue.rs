//! The stored form of a backlog: for each vnode, queues of entries in the order of their epochs.

use freshet_protocol::{Epoch, Timestamp, Vnode};
use freshet_rows::Changes;
use freshet_state::{Key, Map, Tables, Update};
use serde::{Deserialize, Serialize};

use crate::ledger::decode;

/// Rows of up to this size are stored behind their label. Larger ones are stored apart, so that a search reads little.
const INLINE_BYTES_MAX: usize = 512;

/// The slots of the entries' labels and rows, in the queues of [`Queues::open`].
pub const ENTRY_SLOTS: [u8; 2] = [1, 2];

/// A vnode has one queue of each kind.
#[derive(Clone, Copy)]
pub enum Kind {
    /// What the view's operator has reported.
    Changes,
    /// A snapshot, or how a view differs from its predecessor. It is worked out some epochs after the one that it is for.
    Differences,
}

pub const KINDS: [Kind; 2] = [Kind::Changes, Kind::Differences];

/// What is known of one vnode's queues.
#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    ends: [Ends; 2],
    /// The newest epoch of which an entry has been deleted, or [netted](Queues::net) with others.
    pub deleted: Epoch,
    /// The newest epoch whose difference has been worked out.
    pub compared: Epoch,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Ends {
    /// The queue has the entries with the numbers `first .. next`.
    first: u64,
    next: u64,
    /// Of all entries that it ever had.
    bytes: u64,
}

/// What is known of an entry beside its rows.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub epoch: Epoch,
    pub time: Timestamp,
    /// The entry's bytes are `start .. end` of all that the queue ever had.
    start: u64,
    end: u64,
}

pub struct Queues<'a> {
    heads: Map<'a>,
    labels: Map<'a>,
    rows: Map<'a>,
}

fn name(kind: Kind, number: u64) -> [u8; 8] {
    (number << 1 | kind as u64).to_be_bytes()
}

fn put(map: &mut Map, key: Key, head: &impl Serialize, tail: &[u8]) {
    map.update(key, |_, value| {
        postcard::to_io(head, &mut *value).expect("it is plain data");
        value.extend_from_slice(tail);
        Update::Put
    });
}

impl<'a> Queues<'a> {
    pub fn open(tables: Tables<'a>) -> Self {
        Queues::open_at(tables, 0)
    }

    /// They take three slots.
    pub fn open_at(tables: Tables<'a>, slot: u8) -> Self {
        Queues { heads: tables.map(slot), labels: tables.map(slot + 1), rows: tables.map(slot + 2) }
    }

    pub fn head(&self, vnode: Vnode) -> Head {
        self.heads.get(Key::new(vnode, &vnode.0.to_be_bytes())).map(decode).unwrap_or_default()
    }

    pub fn set_head(&mut self, vnode: Vnode, head: &Head) {
        put(&mut self.heads, Key::new(vnode, &vnode.0.to_be_bytes()), head, &[]);
    }

    pub fn push(&mut self, vnode: Vnode, kind: Kind, (epoch, time): (Epoch, Timestamp), rows: &[u8]) {
        let mut head = self.head(vnode);
        let ends = &mut head.ends[kind as usize];
        let label = Label { epoch, time, start: ends.bytes, end: ends.bytes + rows.len() as u64 };
        self.put_entry(Key::new(vnode, &name(kind, ends.next)), &label, rows);
        (ends.next, ends.bytes) = (ends.next + 1, label.end);
        self.set_head(vnode, &head);
    }

    fn put_entry(&mut self, key: Key, label: &Label, rows: &[u8]) {
        put(&mut self.labels, key, label, if label.is_inline() { rows } else { &[] });
        if !label.is_inline() {
            self.rows.put(key, rows);
        }
    }

    fn remove_entry(&mut self, key: Key, label: &Label) {
        self.labels.remove(key);
        if !label.is_inline() {
            self.rows.remove(key);
        }
    }

    /// Puts one entry in place of a vnode's changes up to an epoch, and gives the size that they had. It waits until the
    /// oldest is at most half of that, so that it copies no more than twice what is pushed.
    pub fn net(&mut self, vnode: Vnode, upto: Epoch) -> Option<usize> {
        let (mut head, kind) = (self.head(vnode), Kind::Changes);
        let Ends { first, next, .. } = head.ends[kind as usize];
        let end = self.after(vnode, &head, kind, upto).next().map_or(next, |(number, _)| number);
        let last = end.checked_sub(1).filter(|last| *last > first)?;
        let [oldest, newest] = [first, last].map(|number| self.label(vnode, kind, number));
        let bytes = Some(newest.end - oldest.start).filter(|bytes| *bytes >= 2 * oldest.bytes())?;
        let net = Changes::net((first..end).flat_map(|number| Changes::read(self.rows(vnode, kind, number))));
        for number in first..end {
            self.remove_entry(Key::new(vnode, &name(kind, number)), &self.label(vnode, kind, number));
        }
        let label = Label { start: newest.end - net.as_bytes().len() as u64, ..newest };
        self.put_entry(Key::new(vnode, &name(kind, last)), &label, net.as_bytes());
        (head.ends[kind as usize].first, head.deleted) = (last, head.deleted.max(label.epoch));
        self.set_head(vnode, &head);
        Some(bytes as usize)
    }

    fn label(&self, vnode: Vnode, kind: Kind, number: u64) -> Label {
        decode(self.labels.get(Key::new(vnode, &name(kind, number))).expect("a queue has no holes"))
    }

    pub fn rows(&self, vnode: Vnode, kind: Kind, number: u64) -> &[u8] {
        let name = name(kind, number);
        let stored = self.labels.get(Key::new(vnode, &name)).expect("a queue has no holes");
        let (label, rest) = postcard::take_from_bytes::<Label>(stored).expect("it begins with a label");
        if label.is_inline() { rest } else { self.rows.get(Key::new(vnode, &name)).expect("a label has its rows") }
    }

    /// The numbers and labels of the entries that follow an epoch.
    pub fn after(
        &self,
        vnode: Vnode,
        head: &Head,
        kind: Kind,
        after: Epoch,
    ) -> impl Iterator<Item = (u64, Label)> + use<'_, 'a> {
        let Ends { first, next, .. } = head.ends[kind as usize];
        // An exponential search, since what is read is nearly always at the front.
        let (mut low, mut high) = (first, next);
        while low < high {
            let probe = (low + (low - first)).min(low.midpoint(high));
            if self.label(vnode, kind, probe).epoch <= after { low = probe + 1 } else { high = probe }
        }
        (low..next).map(move |number| (number, self.label(vnode, kind, number)))
    }

    /// Deletes a vnode's entries up to an epoch, for as long as `may_go_on` accepts their sizes. Tells whether all are gone.
    pub fn delete(&mut self, vnode: Vnode, upto: Epoch, mut may_go_on: impl FnMut(usize) -> bool) -> bool {
        let (mut head, mut has_changed, mut has_room) = (self.head(vnode), false, true);
        for kind in KINDS {
            let ends = &mut head.ends[kind as usize];
            while has_room && ends.first < ends.next {
                let label = self.label(vnode, kind, ends.first);
                if label.epoch > upto {
                    break;
                }
                self.remove_entry(Key::new(vnode, &name(kind, ends.first)), &label);
                (ends.first, head.deleted, has_changed) = (ends.first + 1, head.deleted.max(label.epoch), true);
                has_room = may_go_on(label.bytes() as usize);
            }
        }
        if has_changed {
            self.set_head(vnode, &head);
        }
        has_room
    }
}

impl Label {
    fn is_inline(&self) -> bool {
        self.bytes() <= INLINE_BYTES_MAX as u64
    }

    pub fn bytes(&self) -> u64 {
        self.end - self.start
    }
}

impl Head {
    /// The key of the oldest entry of changes, if there is any.
    pub fn front(&self) -> Option<[u8; 8]> {
        let Ends { first, next, .. } = self.ends[Kind::Changes as usize];
        (first < next).then(|| name(Kind::Changes, first))
    }

    /// The size of an entry and of all that follow it.
    pub fn bytes_from(&self, kind: Kind, label: &Label) -> u64 {
        self.ends[kind as usize].bytes - label.start
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::NodeId;
    use freshet_state::State;

    use super::*;

    #[test]
    fn a_netted_queue_stays_small_and_keeps_its_sum_and_its_unsent_epochs() {
        let (mut state, vnode) = (State::default(), Vnode(7));
        let row = |epoch: u64| epoch.to_be_bytes().repeat(1 + epoch as usize % 90);
        for epoch in 4..1000 {
            let mut queues = Queues::open(state.tables(NodeId(1), Epoch(epoch)));
            let change = Changes::net([(&row(epoch - 1)[..], -1), (&row(epoch)[..], 1)]);
            queues.push(vnode, Kind::Changes, (Epoch(epoch), Timestamp(0)), change.as_bytes());
            queues.net(vnode, Epoch(epoch - 3));

            let head = queues.head(vnode);
            let entries = Vec::from_iter(queues.after(vnode, &head, Kind::Changes, Epoch(0)));
            assert!(head.bytes_from(Kind::Changes, &entries[0].1) < 10_000);
            let unsent = entries.iter().map(|(_, label)| label.epoch.0).filter(|at| *at > epoch - 3);
            assert!(unsent.eq((epoch - 2).max(4)..=epoch) && head.deleted.0 <= epoch - 3);
            let all = entries.iter().flat_map(|(number, _)| Changes::read(queues.rows(vnode, Kind::Changes, *number)));
            assert!(Changes::net(all.chain([(&row(3)[..], 1), (&row(epoch)[..], -1)])).is_empty());
        }
    }
}
