//! A few rows with their counts, in order and back to back. No count is zero and no row is there twice.

use std::cmp::Ordering;
use std::ops::{Bound, Range};

use crate::memory::{append, copy};
use crate::order::compare;
use crate::record::{Reader, write_bytes, write_signed};

/// A run of several rows is split when it outgrows this. Runs are searched linearly and copied when they change.
pub(crate) const RUN_BYTES_MAX: usize = 512;

#[derive(Clone, Copy, Default)]
pub(crate) struct Run<'a>(pub &'a [u8]);

impl<'a> Run<'a> {
    /// Cuts it before the first row that is not `before`.
    #[inline]
    pub fn split(self, mut before: impl FnMut(&[u8]) -> bool) -> (Run<'a>, Run<'a>) {
        let (mut rest, mut ahead) = (self, self);
        while ahead.next().is_some_and(|(row, _)| before(row)) {
            rest = ahead;
        }
        (Run(&self.0[..self.0.len() - rest.0.len()]), rest)
    }

    #[inline]
    pub fn within(self, from: Bound<&[u8]>, to: Bound<&[u8]>) -> Run<'a> {
        let rest = match from {
            Bound::Unbounded => self,
            Bound::Included(from) => self.split(|row| compare(row, from).is_lt()).1,
            Bound::Excluded(from) => self.split(|row| compare(row, from).is_le()).1,
        };
        match to {
            Bound::Unbounded => rest,
            Bound::Included(to) => rest.split(|row| compare(row, to).is_le()).0,
            Bound::Excluded(to) => rest.split(|row| compare(row, to).is_lt()).0,
        }
    }

    /// The bytes that a row takes, and its count; or else where it would go, and zero.
    #[inline]
    pub fn locate(self, row: &[u8]) -> (Range<usize>, i64) {
        let (mut rest, mut front) = (self, [0; 8]);
        copy(&mut front[..row.len().min(8)], &row[..row.len().min(8)]);
        loop {
            // Most rows have a length and a count of one byte each, and are passed by their first eight bytes.
            while let Some(&[len @ 1..0x80, ref word @ ..]) = rest.0.first_chunk::<9>()
                && u64::from_be_bytes(*word) & u64::MAX << (64 - 8 * len.min(8)) < u64::from_be_bytes(front)
                && let Some([..0x80, later @ ..]) = rest.0.get(1 + usize::from(len)..)
            {
                rest.0 = later;
            }
            let start = self.0.len() - rest.0.len();
            match rest.next().map(|(other, count)| (compare(other, row), count)) {
                Some((Ordering::Less, _)) => {}
                Some((Ordering::Equal, count)) => return (start..self.0.len() - rest.0.len(), count),
                _ => return (start..start, 0),
            }
        }
    }

    /// Appends a row, unless its count is zero.
    #[inline]
    pub fn write(out: &mut Vec<u8>, row: &[u8], count: i64) {
        if count != 0 {
            write_bytes(out, row);
            write_signed(out, count);
        }
    }

    /// Makes `out` this run with `count` more of `row`, and returns the row's new count.
    #[inline]
    pub fn add(self, row: &[u8], count: i64, out: &mut Vec<u8>) -> i64 {
        let (place, old) = self.locate(row);
        out.clear();
        append(out, &self.0[..place.start]);
        Run::write(out, row, count.wrapping_add(old));
        append(out, &self.0[place.end..]);
        count.wrapping_add(old)
    }

    /// The rows of both, with their counts added.
    pub fn sum(self, other: Run) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.0.len() + other.0.len());
        let mut others = other.peekable();
        for (row, mut count) in self {
            while let Some((other, more)) = others.next_if(|(other, _)| compare(other, row).is_le()) {
                if other == row {
                    count = count.wrapping_add(more);
                } else {
                    Run::write(&mut out, other, more);
                }
            }
            Run::write(&mut out, row, count);
        }
        for (row, count) in others {
            Run::write(&mut out, row, count);
        }
        out
    }

    #[inline]
    pub fn is_too_long(self) -> bool {
        self.0.len() > RUN_BYTES_MAX && self.take(2).count() == 2
    }
}

impl<'a> Iterator for Run<'a> {
    type Item = (&'a [u8], i64);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let mut input = Reader(self.0);
        let item = (input.bytes()?, input.signed()?);
        self.0 = input.0;
        Some(item)
    }
}

impl DoubleEndedIterator for Run<'_> {
    /// Rows can only be parsed forwards, which is affordable because runs are short.
    fn next_back(&mut self) -> Option<Self::Item> {
        let mut ahead = *self;
        loop {
            let start = self.0.len() - ahead.0.len();
            let item = ahead.next()?;
            if ahead.0.is_empty() {
                self.0 = &self.0[..start];
                return Some(item);
            }
        }
    }
}
