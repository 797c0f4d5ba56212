//! Things that are due at some time, kept in order in an index, so that they are saved and moved with their vnodes.

use freshet_protocol::{Epoch, Vnode};
use freshet_rows::Changes;
use freshet_state::{Index, Key, Tables};

/// One queue of deadlines. An entry is a time and some bytes, with a count.
pub struct Deadlines {
    slot: u8,
    /// It tells apart the queues that share an index.
    key: [u8; 1],
    /// No entry is earlier. It is only a cache, which saves most epochs a look into each vnode.
    earliest: i64,
    asked: Option<Epoch>,
}

fn encode(time: i64) -> [u8; 8] {
    (time ^ i64::MIN).to_be_bytes()
}

fn split(entry: &[u8]) -> (i64, &[u8]) {
    let (time, bytes) = entry.split_first_chunk().expect("an entry begins with its time");
    (i64::from_be_bytes(*time) ^ i64::MIN, bytes)
}

impl Deadlines {
    pub fn new(slot: u8, queue: u8) -> Self {
        Self { slot, key: [queue], earliest: i64::MIN, asked: None }
    }

    pub fn open<'a>(&self, tables: Tables<'a>) -> Index<'a> {
        tables.index(self.slot)
    }

    /// Adds so many copies of an entry, or removes them.
    pub fn add(&mut self, index: &mut Index, vnode: Vnode, (time, bytes): (i64, &[u8]), count: i64) {
        self.earliest = self.earliest.min(time);
        index.append(Key::new(vnode, &self.key), &[&encode(time), bytes].concat(), count);
    }

    /// The vnodes that have entries `before` this time. It tells them only once in an epoch, so the caller must take their
    /// entries or defer that.
    pub fn due(&mut self, index: &Index, epoch: Epoch, before: i64) -> Vec<Vnode> {
        if self.asked.replace(epoch) == Some(epoch) || self.earliest >= before {
            return Vec::new();
        }
        let first = |vnode| Some((split(index.rows(Key::new(vnode, &self.key)).iter().next()?.0).0, vnode));
        let firsts = Vec::from_iter(index.vnodes().into_iter().filter_map(first));
        self.earliest = firsts.iter().map(|(time, _)| *time).min().unwrap_or(i64::MAX);
        firsts.into_iter().filter(|(time, _)| *time < before).map(|(_, vnode)| vnode).collect()
    }

    /// Removes a vnode's entries `before` this time, and returns their bytes and counts.
    pub fn take(&self, index: &mut Index, vnode: Vnode, before: i64) -> Changes {
        let key = Key::new(vnode, &self.key);
        let due: Changes = index.rows(key).iter().take_while(|(entry, _)| split(entry).0 < before).collect();
        due.iter().for_each(|(entry, count)| index.discard(key, entry, count));
        due.iter().map(|(entry, count)| (split(entry).1, count)).collect()
    }
}
