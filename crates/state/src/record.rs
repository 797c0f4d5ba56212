//! One change to a table, as journals and checkpoints spell it, and the integers and strings that it is made of.

use crate::memory::append;

/// Stored bytes that no `save` could have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a checkpoint section is malformed: {0}")]
pub struct Malformed(pub(crate) &'static str);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record<'a> {
    /// Of a map. No value removes the key.
    Set { key: &'a [u8], value: Option<&'a [u8]> },
    /// Of an index.
    Add { key: &'a [u8], row: &'a [u8], count: i64 },
}

/// The first byte of whatever a section holds. These numbers are part of the stored format.
pub(crate) mod tag {
    pub const PUT: u8 = 1;
    pub const REMOVE: u8 = 2;
    pub const ADD: u8 = 3;
    pub const TABLE: u8 = 4;
    pub const RUN: u8 = 5;
    /// A bit that marks the short form of [`ADD`], for a count of 1 or -1. It has no count, and no length before its key.
    pub const SHORT_ADD: u8 = 0x80;
    /// A bit that a bag's log may set in either form. It means nothing in a section.
    pub const STRUCK: u8 = 0x40;
    /// The bit that makes a short form's count -1.
    pub const RETRACTS: u8 = 0x20;
    /// The bits that hold the length of a short form's key.
    pub const KEY_LEN: u8 = 0x1f;
}

impl<'a> Record<'a> {
    pub fn key(self) -> &'a [u8] {
        let (Record::Set { key, .. } | Record::Add { key, .. }) = self;
        key
    }

    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Record::Set { key, value } => {
                out.push(if value.is_some() { tag::PUT } else { tag::REMOVE });
                write_bytes(out, key);
                value.inspect(|value| write_bytes(out, value));
            }
            Record::Add { key, row, count } => {
                out.push(tag::ADD);
                write_bytes(out, key);
                write_bytes(out, row);
                write_signed(out, count);
            }
        }
    }

    /// As [`Record::write`], but in the short form if it has one.
    #[inline(always)]
    pub fn write_briefly(self, out: &mut Vec<u8>) {
        match self {
            Record::Add { key, row, count: count @ (-1 | 1) } if key.len() <= tag::KEY_LEN.into() => {
                out.push(tag::SHORT_ADD | count as u8 & tag::RETRACTS | key.len() as u8);
                append(out, key);
                write_bytes(out, row);
            }
            _ => self.write(out),
        }
    }

    #[inline(always)]
    pub fn read(input: &mut Reader<'a>) -> Option<Self> {
        match input.byte()? {
            short @ tag::SHORT_ADD.. => {
                let count = if short & tag::RETRACTS == 0 { 1 } else { -1 };
                Some(Record::Add { key: input.take((short & tag::KEY_LEN).into())?, row: input.bytes()?, count })
            }
            tag::PUT => Some(Record::Set { key: input.bytes()?, value: Some(input.bytes()?) }),
            tag::REMOVE => Some(Record::Set { key: input.bytes()?, value: None }),
            long if long & !tag::STRUCK == tag::ADD => {
                Some(Record::Add { key: input.bytes()?, row: input.bytes()?, count: input.signed()? })
            }
            _ => None,
        }
    }
}

/// LEB128.
#[inline(always)]
pub(crate) fn write_unsigned(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub(crate) fn unsigned_len(number: usize) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

#[inline(always)]
pub(crate) fn write_signed(out: &mut Vec<u8>, number: i64) {
    write_unsigned(out, ((number << 1) ^ (number >> 63)) as u64);
}

#[inline(always)]
pub(crate) fn write_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    write_unsigned(out, bytes.len() as u64);
    append(out, bytes);
}

/// The bytes that are still to be read. Each method gives `None` if they end too soon.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn byte(&mut self) -> Option<u8> {
        let (first, rest) = self.0.split_first()?;
        self.0 = rest;
        Some(*first)
    }

    #[inline(always)]
    pub fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        let (taken, rest) = self.0.split_at_checked(len)?;
        self.0 = rest;
        Some(taken)
    }

    #[inline(always)]
    pub fn unsigned(&mut self) -> Option<u64> {
        let first = self.byte()?;
        if first < 0x80 {
            return Some(first.into());
        }
        let mut number = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    #[inline(always)]
    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let len = self.unsigned()?;
        self.take(len as usize)
    }
}
