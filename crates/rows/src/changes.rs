//! A Z-set in row form. Each entry is an encoded row's length, its bytes, and its signed count.
//!
//! There is no header, so concatenating two encodings gives the encoding of both sets of changes.

use bytes::Bytes;

use crate::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, Malformed, varint};

/// A sequence of encoded rows with signed counts. A row may appear several times: see [`Changes::consolidate`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes(Vec<u8>);

impl Changes {
    /// An empty sequence, with room for this many bytes.
    pub fn with_capacity(bytes: usize) -> Changes {
        Changes(Vec::with_capacity(bytes))
    }

    /// Checks that untrusted bytes consist of whole entries. The rows inside them are not checked.
    pub fn check(mut bytes: &[u8]) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            take_change(&mut bytes).ok_or_else(|| Malformed("a change is cut short".into()))?;
        }
        Ok(())
    }

    /// Copies untrusted bytes, after [`Changes::check`] has accepted them.
    pub fn parse(bytes: &[u8]) -> Result<Changes, Malformed> {
        Self::check(bytes).map(|()| Changes(bytes.to_vec()))
    }

    /// The rows and counts in bytes that came from [`Changes::as_bytes`], without copying them.
    pub fn read(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], i64)> + Clone {
        std::iter::from_fn(move || take_change(&mut bytes))
    }

    /// Encodes a batch's rows, with their counts.
    pub fn from_batch(codec: &Codec, batch: &Batch) -> Changes {
        codec.encode(&batch.columns, batch.len()).iter().zip(batch.counts.iter().copied()).collect()
    }

    /// Appends one encoded row with its count.
    #[inline]
    pub fn push(&mut self, row: &[u8], count: i64) {
        varint::put_bytes(&mut self.0, row);
        varint::put_signed(&mut self.0, count);
    }

    /// Appends all of another sequence's entries.
    pub fn append(&mut self, other: &Changes) {
        self.0.extend_from_slice(&other.0);
    }

    /// Removes all changes, and keeps the allocation.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Each encoded row and its count, in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], i64)> + Clone {
        Self::read(&self.0)
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The encoding of all entries.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The encoding of all entries, without copying it.
    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    /// The net change: the counts of equal rows are added up, rows whose count is zero are removed, and the rest are
    /// sorted.
    #[must_use]
    pub fn consolidate(&self) -> Changes {
        Self::net(self.iter())
    }

    /// Like [`Changes::consolidate`], for any sequence of encoded rows and counts.
    pub fn net<'a>(changes: impl IntoIterator<Item = (&'a [u8], i64)>) -> Changes {
        // Most inputs are small, and without an initial capacity, reallocation would be most of their cost.
        let mut sorted = Vec::with_capacity(32);
        sorted.extend(changes);
        sorted.sort_unstable_by_key(|(row, _)| *row);
        sorted.dedup_by(|later, first| {
            let is_same_row = later.0 == first.0;
            if is_same_row {
                first.1 += later.1;
            }
            is_same_row
        });
        sorted.retain(|(_, count)| *count != 0);
        let mut net = Changes::with_capacity(sorted.iter().map(|(row, _)| row.len() + 2).sum());
        net.extend(sorted);
        net
    }

    /// Decodes all rows into one batch.
    pub fn to_batch(&self, codec: &Codec) -> Batch {
        codec.batch(self.iter())
    }

    /// Decodes the rows into batches of at most [`BATCH_ROWS_MAX`] rows and about [`BATCH_BYTES_MAX`] bytes.
    pub fn batches(&self, codec: &Codec) -> impl Iterator<Item = Batch> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let before = rest.len();
            let changes =
                std::iter::from_fn(
                    || {
                        if before - rest.len() < BATCH_BYTES_MAX { take_change(&mut rest) } else { None }
                    },
                );
            (before > 0).then(|| codec.batch(changes.take(BATCH_ROWS_MAX)))
        })
    }
}

#[inline]
fn take_change<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], i64)> {
    Some((varint::take_bytes(bytes)?, varint::take_signed(bytes)?))
}

impl<'a> Extend<(&'a [u8], i64)> for Changes {
    fn extend<I: IntoIterator<Item = (&'a [u8], i64)>>(&mut self, changes: I) {
        for (row, count) in changes {
            self.push(row, count);
        }
    }
}

impl<'a> FromIterator<(&'a [u8], i64)> for Changes {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], i64)>>(changes: I) -> Self {
        let mut all = Changes::default();
        all.extend(changes);
        all
    }
}
