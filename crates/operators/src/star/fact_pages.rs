//! Appended facts that share a key, sent and stored together as one *page* of columns.
//!
//! In a small dimension every key has many facts in each batch. A page costs one record and one entry for all of them, and
//! about a third of the bytes that they take as rows. Facts that may be retracted are never paged, since a retraction must
//! meet the row that it cancels. Nor are those that are ordered, since only a range of them is read.

use arrow::array::ArrayRef;
use bytes::Bytes;
use freshet_plan::Type;
use freshet_rows::{BATCH_BYTES_MAX, Batch, decode_slice, encode_slice};

use super::fact_store::FactCodec;
use crate::select::sort_by_bucket;

/// Fewer facts cost less as rows.
const PAGE_ROWS_MIN: usize = 32;
const PAGE_ROWS_MAX: usize = 1024;
/// Wider facts gain little, and would make pages that take much memory to unpack.
const ROW_BYTES_MAX: usize = 512;
/// Facts are gathered up to this many rows or bytes before they are sorted by key.
const GATHERED_ROWS_MAX: usize = 64 * 1024;
const GATHERED_BYTES_MAX: usize = 4 * BATCH_BYTES_MAX;
/// If under a third of the gathered facts would go into pages, paging pauses for this many times their number.
const SKIPPED_PER_TRIED: usize = 16;

/// Gathers facts on the sending side, and makes pages of those whose key is frequent.
#[derive(Default)]
pub struct Pager {
    gathered: Vec<Batch>,
    rows: usize,
    bytes: usize,
    /// How many facts are still to be sent as rows without a look at their keys.
    skipping: usize,
}

impl Pager {
    /// Takes these facts and returns true, unless they are to be sent as rows at once.
    pub fn gather(&mut self, facts: &Batch) -> bool {
        let is_wide = facts.bytes() > facts.len() * ROW_BYTES_MAX;
        if self.skipping > 0 || is_wide || facts.counts.iter().any(|count| *count != 1) {
            self.skipping = self.skipping.saturating_sub(facts.len());
            return false;
        }
        self.rows += facts.len();
        self.bytes += facts.bytes();
        self.gathered.push(facts.clone());
        true
    }

    pub fn is_full(&self) -> bool {
        self.rows >= GATHERED_ROWS_MAX || self.bytes >= GATHERED_BYTES_MAX
    }

    /// Gives `send` a key, a page and its number of facts for each page that it makes. Returns the facts that are left over.
    pub fn flush(&mut self, codec: &FactCodec, mut send: impl FnMut(&[u8], &[u8], usize)) -> Vec<Batch> {
        let Self { gathered, rows, skipping, .. } = std::mem::take(self);
        self.skipping = skipping;
        if rows < PAGE_ROWS_MIN {
            return gathered;
        }
        let facts = Batch::concat(gathered.iter());
        let keys = codec.distinct_keys(&facts);
        let (order, starts) = sort_by_bucket(&keys.of_row, keys.len());
        let (mut paged, mut pages, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        // No dimension row can ever match a key with a NULL.
        for (key, ends) in keys.iter().zip(starts.windows(2)).filter_map(|(key, ends)| Some((key?, ends))) {
            for rows in order[ends[0] as usize..ends[1] as usize].chunks(PAGE_ROWS_MAX) {
                if rows.len() < PAGE_ROWS_MIN {
                    rest.extend_from_slice(rows);
                } else {
                    pages.push((key, paged.len()..paged.len() + rows.len()));
                    paged.extend_from_slice(rows);
                }
            }
        }
        if 2 * paged.len() < rest.len() {
            self.skipping = SKIPPED_PER_TRIED * rows;
            return gathered;
        }
        let paged = facts.take(paged);
        for (key, rows) in pages {
            let columns: Vec<_> = paged.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect();
            send(key, &encode_slice(&columns), rows.len());
        }
        facts.take(rest).chunks().collect()
    }
}

/// The columns of a page's facts, which have these types.
pub fn read(page: &[u8], types: &[Type]) -> Vec<ArrayRef> {
    decode_slice(Bytes::copy_from_slice(page), types).expect("a page was stored")
}
