//! Finds the keys that a rewrite must delete from a topic of upserts, in bounded memory.

use std::collections::BTreeSet;

use anyhow::Result;
use rdkafka::Message;
use rdkafka::message::Headers;

use super::client::Brokers;
use super::records::ID_HEADER;

/// A topic with more stale keys than this is read several times, each time for another range of keys.
const KEYS_BYTES_MAX: usize = 32 << 20;
/// What a remembered key takes beside its bytes.
const KEY_BYTES: usize = 48;

/// A record replaces only those with its key in its own partition, so here a key begins with that.
pub fn placed(partition: i32, key: &[u8]) -> Vec<u8> {
    [&partition.to_be_bytes(), key].concat()
}

/// The [`placed`] keys from `start` on whose last record is a row that a sink has written, unless it is one of the
/// `spared` [writers](crate::destination::Target::writer).
pub fn find(brokers: &Brokers, topic: &str, spared: &[String], start: Vec<u8>) -> Result<KeyRange> {
    let (reader, spared) = (brokers.reader()?, Vec::from_iter(spared.iter().map(|writer| format!("{writer}-"))));
    let mut range = KeyRange::new(start, KEYS_BYTES_MAX);
    for partition in brokers.partitions(topic)? {
        if placed(partition + 1, &[]) <= range.start
            || range.end.as_ref().is_some_and(|end| *end <= placed(partition, &[]))
        {
            continue;
        }
        reader.read(topic, partition, true, |record| {
            if let Some(key) = record.key() {
                let id = record.headers().and_then(|all| all.iter().find(|it| it.key == ID_HEADER)?.value);
                let is_earlier = id.is_some_and(|id| !spared.iter().any(|it| id.starts_with(it.as_bytes())));
                range.note(&placed(partition, key), is_earlier && record.payload().is_some());
            }
            Ok(())
        })?;
    }
    Ok(range)
}

/// The stale keys from `start` to before `end`. The end comes closer whenever they outgrow their room.
pub struct KeyRange {
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    stale: BTreeSet<Vec<u8>>,
    bytes: usize,
    bytes_max: usize,
}

impl KeyRange {
    fn new(start: Vec<u8>, bytes_max: usize) -> KeyRange {
        KeyRange { start, end: None, stale: BTreeSet::new(), bytes: 0, bytes_max }
    }

    /// The empty range that ends where the first one starts.
    pub fn before_all() -> KeyRange {
        KeyRange { end: Some(Vec::new()), ..KeyRange::new(Vec::new(), 0) }
    }

    /// Where the next range starts, if there is one.
    pub fn into_end(self) -> Option<Vec<u8>> {
        self.end
    }

    /// Each with its partition.
    pub fn keys(&self) -> impl Iterator<Item = (i32, &[u8])> {
        self.stale.iter().map(|placed| {
            let (partition, key) = placed.split_first_chunk().expect("a key begins with its partition");
            (i32::from_be_bytes(*partition), key)
        })
    }

    /// Notes a key's newest record.
    pub fn note(&mut self, key: &[u8], is_stale: bool) {
        if key < &self.start[..] || self.end.as_ref().is_some_and(|end| key >= &end[..]) {
            return;
        }
        if is_stale && self.stale.insert(key.to_vec()) {
            self.bytes += KEY_BYTES + key.len();
        } else if !is_stale && self.stale.remove(key) {
            self.bytes -= KEY_BYTES + key.len();
        }
        while self.bytes > self.bytes_max && self.stale.len() > 1 {
            self.end = self.stale.pop_last().inspect(|key| self.bytes -= KEY_BYTES + key.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_stale_keys_are_the_same_in_any_amount_of_memory() {
        let records = Vec::from_iter((0..2000_u32).map(|n| ((n * 7919 % 331).to_string().into_bytes(), n % 3 > 0)));
        let last = BTreeMap::from_iter(records.iter().cloned());
        let expected = Vec::from_iter(last.into_iter().filter_map(|(key, is_stale)| is_stale.then_some(key)));
        for bytes_max in [0, 1000, usize::MAX] {
            let (mut found, mut unread) = (Vec::new(), Some(Vec::new()));
            while let Some(start) = unread {
                let mut range = KeyRange::new(start, bytes_max);
                records.iter().for_each(|(key, is_stale)| range.note(key, *is_stale));
                assert!(range.bytes <= bytes_max || range.stale.len() == 1);
                unread = range.end;
                found.extend(range.stale);
            }
            assert_eq!(found, expected);
        }
    }
}
