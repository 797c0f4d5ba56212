//! One change to a table, as journals and checkpoints spell it, and the integers and strings that it is made of.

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
}

impl<'a> Record<'a> {
    pub fn key(self) -> &'a [u8] {
        let (Record::Set { key, .. } | Record::Add { key, .. }) = self;
        key
    }

    #[inline]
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

    #[inline(always)]
    pub fn read(input: &mut Reader<'a>) -> Option<Self> {
        match input.byte()? {
            tag::PUT => Some(Record::Set { key: input.bytes()?, value: Some(input.bytes()?) }),
            tag::REMOVE => Some(Record::Set { key: input.bytes()?, value: None }),
            tag::ADD => Some(Record::Add { key: input.bytes()?, row: input.bytes()?, count: input.signed()? }),
            _ => None,
        }
    }
}

/// LEB128.
#[inline]
pub(crate) fn write_unsigned(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub(crate) fn unsigned_len(number: usize) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

#[inline]
pub(crate) fn write_signed(out: &mut Vec<u8>, number: i64) {
    write_unsigned(out, ((number << 1) ^ (number >> 63)) as u64);
}

#[inline]
pub(crate) fn write_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    write_unsigned(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The bytes that are still to be read. Each method gives `None` if they end too soon.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    #[inline]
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

    #[inline]
    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    #[inline]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let len = self.unsigned()?;
        self.take(len as usize)
    }
}
