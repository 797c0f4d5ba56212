//! The basic types of Kafka's protocol. In the *flexible* versions of a message, lengths are varints, and each structure
//! ends with a list of tagged fields.

use std::io::Read;

use bytes::{Buf, Bytes};

use crate::{Error, Result};

/// The body of a request.
#[derive(Default)]
pub(crate) struct Writer {
    pub bytes: Vec<u8>,
    pub is_flexible: bool,
}

impl Writer {
    pub fn put(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.bytes.extend(bytes.as_ref());
        self
    }

    pub fn int(&mut self, number: i32) -> &mut Self {
        self.put(number.to_be_bytes())
    }

    pub fn long(&mut self, number: i64) -> &mut Self {
        self.put(number.to_be_bytes())
    }

    /// The length of an array or of bytes.
    pub fn count(&mut self, count: usize) -> &mut Self {
        if self.is_flexible { self.varint(count as u64 + 1) } else { self.int(count as i32) }
    }

    pub fn string(&mut self, text: &str) -> &mut Self {
        if self.is_flexible { self.count(text.len()) } else { self.put((text.len() as i16).to_be_bytes()) }.put(text)
    }

    pub fn end_structure(&mut self) -> &mut Self {
        if self.is_flexible { self.varint(0) } else { self }
    }

    pub fn varint(&mut self, mut number: u64) -> &mut Self {
        while number > 0x7f {
            self.put([number as u8 | 0x80]);
            number >>= 7;
        }
        self.put([number as u8])
    }
}

/// What is left of an answer.
pub(crate) struct Parser {
    pub bytes: Bytes,
    pub is_flexible: bool,
}

impl Parser {
    pub fn new(bytes: Bytes) -> Parser {
        Parser { bytes, is_flexible: false }
    }

    pub fn take(&mut self, count: usize) -> Result<Bytes> {
        if count <= self.bytes.len() { Ok(self.bytes.split_to(count)) } else { Err(Error::Damaged) }
    }

    pub fn short(&mut self) -> Result<i16> {
        Ok(self.bytes.try_get_i16()?)
    }

    pub fn int(&mut self) -> Result<i32> {
        Ok(self.bytes.try_get_i32()?)
    }

    pub fn long(&mut self) -> Result<i64> {
        Ok(self.bytes.try_get_i64()?)
    }

    /// Reads an error code, and fails unless it is zero.
    pub fn success(&mut self) -> Result<()> {
        success(self.short()?)
    }

    /// The length of an array or of bytes. Null counts as empty.
    pub fn count(&mut self) -> Result<usize> {
        Ok(if self.is_flexible { self.varint()?.saturating_sub(1) } else { self.int()?.max(0) as usize })
    }

    pub fn blob(&mut self) -> Result<Bytes> {
        let length = self.count()?;
        self.take(length)
    }

    pub fn string(&mut self) -> Result<String> {
        let length = if self.is_flexible { self.count()? } else { self.short()?.max(0) as usize };
        let text = self.take(i16::try_from(length).map_err(|_| Error::Damaged)? as usize)?;
        Ok(String::from_utf8_lossy(&text).into_owned())
    }

    pub fn skip_ints(&mut self) -> Result<()> {
        let count = self.count()?;
        self.take(count.saturating_mul(4)).map(drop)
    }

    pub fn end_structure(&mut self) -> Result<()> {
        for _ in 0..if self.is_flexible { self.varint()? } else { 0 } {
            let _tag = self.varint()?;
            let length = self.varint()?;
            self.take(length)?;
        }
        Ok(())
    }

    fn varint(&mut self) -> Result<usize> {
        varint(&mut (&mut self.bytes).reader()).map(|number| number as usize).map_err(|_| Error::Damaged)
    }
}

pub(crate) fn success(code: i16) -> Result<()> {
    if code == 0 { Ok(()) } else { Err(Error::Refused(code)) }
}

/// Checks an offset. Below this limit, adding a count to it can't overflow.
pub(crate) fn offset(number: i64) -> Result<u64> {
    if (0..1 << 62).contains(&number) { Ok(number as u64) } else { Err(Error::Damaged) }
}

fn varint(input: &mut impl Read) -> Result<u64> {
    let (mut number, mut byte) = (0, [0]);
    for shift in (0..64).step_by(7) {
        input.read_exact(&mut byte)?;
        number |= u64::from(byte[0] & 0x7f) << shift;
        if byte[0] < 0x80 {
            return Ok(number);
        }
    }
    Err(Error::Damaged)
}

/// A signed varint, as records have them.
pub(crate) fn zigzag(input: &mut impl Read) -> Result<i64> {
    varint(input).map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
}
