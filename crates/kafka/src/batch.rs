//! Unpacks the batches of a fetch, as <https://kafka.apache.org/documentation/#messageformat> describes them.
//!
//! Formats 0 and 1 are from before Kafka 0.11, and are still found in old logs. Their batch is a single *message*, whose
//! value holds further messages if it is compressed.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;

use bytes::buf::Reader;
use bytes::{Buf, Bytes};

use crate::messages::Fetched;
use crate::wire::{Parser, offset, zigzag};
use crate::{Error, Result};

/// About how many bytes of records are unpacked at a time.
const PIECE_BYTES: usize = 256 << 10;

/// The bits of a batch's attributes.
const CODEC: i16 = 0x07;
const HAS_APPEND_TIME: i16 = 0x08;
const IS_TRANSACTIONAL: i16 = 0x10;
const IS_MARKER: i16 = 0x20;
/// The key of the marker that aborts a transaction, after two bytes of version.
const ABORT: [u8; 2] = [0, 0];
/// Java's Snappy begins with these bytes and eight more, and then has blocks that each begin with their length.
const SNAPPY_BLOCKS: &[u8] = b"\x82SNAPPY\0";
/// The header of an LZ4 frame in format 0, whose last byte is a checksum of the wrong bytes, and the header as it should be.
const OLD_LZ4_HEADER: &[u8] = b"\x04\x22\x4d\x18\x60\x40\x1a";
const LZ4_HEADER: &[u8] = b"\x04\x22\x4d\x18\x60\x40\x82";

#[derive(Debug, Default, PartialEq)]
pub struct Record {
    pub offset: u64,
    /// The time that Kafka keeps with the record, in milliseconds.
    pub timestamp: i64,
    pub key: Option<Vec<u8>>,
    /// A record without a value is a tombstone, which deletes the row of its key.
    pub value: Option<Vec<u8>>,
    /// As they are on the wire, without their number. [`Record::headers`] reads them.
    pub headers: Box<[u8]>,
}

impl Record {
    fn new(offset: u64, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>) -> Record {
        Record { offset, timestamp, key: key.map(<[u8]>::to_vec), value: value.map(<[u8]>::to_vec), headers: [].into() }
    }

    /// The name and the value of each header. A name may come several times.
    pub fn headers(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut rest = &self.headers[..];
        let mut field = move || zigzag(&mut rest).and_then(|length| nullable(&mut rest, length)).ok();
        std::iter::from_fn(move || Some((field()?.unwrap_or_default(), field()?)))
    }

    /// The value, or else the key.
    pub fn bytes(&self) -> Option<&[u8]> {
        self.value.as_deref().or(self.key.as_deref())
    }

    /// The memory that it takes.
    pub fn size(&self) -> usize {
        size_of::<Record>() + self.headers.len() + self.key.iter().chain(&self.value).map(Vec::len).sum::<usize>()
    }
}

/// What comes next in a partition.
#[derive(Debug, PartialEq)]
pub enum Item {
    Record(Record),
    /// These offsets belong to an aborted transaction, or to the marker that ends a transaction.
    Hidden(Range<u64>),
    /// The partition has no more records for now, and all offsets before this one have been passed.
    End(u64),
}

/// The fields that a batch and a message have in common. They are not yet checked against the checksum.
struct Entry {
    /// The first offset of a batch, and the last of a message.
    offset: u64,
    /// The offset after the last.
    end: u64,
    format: u8,
    checksum: u32,
    checked: Bytes,
}

impl Entry {
    /// Takes the first entry off these bytes, unless it is cut short.
    fn take(bytes: &mut Bytes) -> Result<Option<Entry>> {
        let mut rest = Parser::new(bytes.clone());
        let (Ok(first), Ok(entry)) = (rest.long(), rest.blob()) else { return Ok(None) };
        *bytes = rest.bytes;
        let (first, format, mut entry) = (offset(first)?, *entry.get(4).ok_or(Error::Damaged)?, Parser::new(entry));
        if format > 2 {
            return Err(Error::Other(format!("its records have the unknown format {format}")));
        }
        let _epoch_and_format = entry.take(if format == 2 { 5 } else { 0 })?;
        let (checksum, checked) = (entry.int()? as u32, entry.bytes.clone());
        let last = if format == 2 { entry.short().and_then(|_attributes| offset(entry.int()?.into()))? } else { 0 };
        Ok(Some(Entry { offset: first, end: first + last + 1, format, checksum, checked }))
    }

    fn check(&self) -> Result<Parser> {
        let crc = if self.format == 2 { crc_fast::crc32_iscsi } else { crc_fast::crc32_iso_hdlc };
        if crc(&self.checked) == self.checksum {
            Ok(Parser::new(self.checked.clone()))
        } else {
            Err(Error::Other(format!("the batch at offset {} fails its checksum", self.offset)))
        }
    }
}

/// The offset at which to fetch next, after a fetch at `from` has brought these batches.
pub(crate) fn offset_after(batches: &Bytes, mut from: u64) -> Result<u64> {
    let mut batches = batches.clone();
    while let Some(entry) = Entry::take(&mut batches)? {
        from = from.max(entry.end);
    }
    Ok(from)
}

/// The records of one batch. Each comes with the number of bytes that were unpacked for it.
type Records = Box<dyn Iterator<Item = Result<(Record, usize)>> + Send>;

/// Unpacks one partition's part of a fetch.
pub(crate) struct Unpacker {
    /// Its aborted transactions are those that have not begun yet, with the earliest last.
    fetched: Fetched,
    /// The producers that are within an aborted transaction.
    aborting: BTreeSet<i64>,
    records: Records,
    /// The offsets before this one are left out. The first batch may begin before the offset that was asked for.
    next: u64,
    /// The argument of the last item, if that is to be [`Item::End`].
    end: Option<u64>,
    bytes_max: usize,
    is_done: bool,
}

impl Unpacker {
    pub fn new(mut fetched: Fetched, next: u64, end: Option<u64>, bytes_max: usize) -> Unpacker {
        fetched.aborted.sort_unstable_by(|one, other| other.cmp(one));
        let records = Box::new(std::iter::empty());
        Unpacker { fetched, aborting: BTreeSet::new(), records, next, end, bytes_max, is_done: false }
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// Unpacks about [`PIECE_BYTES`], or one record if that is larger.
    pub fn next_piece(&mut self) -> Result<Vec<Item>> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES && !self.is_done {
            bytes += size_of::<Item>();
            if let Some((record, unpacked)) = self.records.next().transpose()? {
                bytes += unpacked;
                if record.offset >= self.next {
                    self.next = record.offset + 1;
                    items.push(Item::Record(record));
                }
            } else if let Some(entry) = Entry::take(&mut self.fetched.batches)? {
                items.extend(self.open(&entry)?);
            } else {
                items.extend(self.end.map(Item::End));
                self.is_done = true;
            }
        }
        Ok(items)
    }

    /// Goes on to the records of this entry, unless they are hidden.
    fn open(&mut self, entry: &Entry) -> Result<Option<Item>> {
        self.records = Box::new(std::iter::empty());
        if entry.format < 2 {
            self.records = messages(entry, self.bytes_max)?;
            return Ok(None);
        }
        let (attributes, producer, mut records) = batch(entry, self.bytes_max)?;
        while let Some((_, producer)) = self.fetched.aborted.pop_if(|(first, _)| *first < entry.end as i64) {
            self.aborting.insert(producer);
        }
        if attributes & IS_MARKER != 0 {
            let marker = records.next().transpose()?;
            if marker.and_then(|(marker, _)| marker.key).is_some_and(|key| key.get(2..4) == Some(&ABORT)) {
                self.aborting.remove(&producer);
            }
        } else if attributes & IS_TRANSACTIONAL == 0 || !self.aborting.contains(&producer) {
            self.records = records;
            return Ok(None);
        }
        let hidden = entry.offset.max(self.next)..entry.end;
        self.next = self.next.max(entry.end);
        Ok((!hidden.is_empty()).then_some(Item::Hidden(hidden)))
    }
}

/// The attributes, the producer and the records of a batch of format 2. A marker's record has its key, and no value.
fn batch(entry: &Entry, bytes_max: usize) -> Result<(i16, i64, Records)> {
    let mut batch = entry.check()?;
    let (attributes, _last, first_time, last_time) = (batch.short()?, batch.int()?, batch.long()?, batch.long()?);
    let (producer, _epoch, _sequence, count) = (batch.long()?, batch.short()?, batch.int()?, batch.int()?);
    // Compaction may leave a batch with no records, and then with nothing to decompress either.
    let codec = if batch.bytes.is_empty() { 0 } else { attributes & CODEC };
    let mut input = decompress(codec, batch.bytes, bytes_max)?;
    let (mut offsets, first, mut left) = (entry.offset..entry.end, entry.offset, count);
    let mut read = move || {
        if left <= 0 {
            return if input.fill_buf()?.is_empty() { Ok(None) } else { Err(Error::Damaged) };
        }
        left -= 1;
        let length = usize::try_from(zigzag(&mut input)?).map_err(|_| Error::Damaged)?;
        if length > bytes_max {
            return Err(Error::TooLarge("a record"));
        }
        let mut bytes = vec![0; length];
        input.read_exact(&mut bytes)?;
        let mut fields = bytes.get(1..).ok_or(Error::Damaged)?;
        let (time, offset) = (first_time.wrapping_add(zigzag(&mut fields)?), first + offset(zigzag(&mut fields)?)?);
        if !offsets.contains(&offset) {
            return Err(Error::Damaged);
        }
        offsets.start = offset + 1;
        let mut field = || {
            let length = zigzag(&mut fields)?;
            nullable(&mut fields, length)
        };
        let (key, value) = (field()?, field()?.filter(|_| attributes & IS_MARKER == 0));
        let headers = headers(fields)?.into();
        let time = if attributes & HAS_APPEND_TIME == 0 { time } else { last_time };
        Ok(Some((Record { headers, ..Record::new(offset, time, key, value) }, length)))
    };
    let named = move |error| Error::Other(format!("the batch at offset {first} can't be read: {error}"));
    Ok((attributes, producer, Box::new(std::iter::from_fn(move || read().map_err(named).transpose()))))
}

/// The headers must fill the rest of a record, or its length would hide the records that follow.
fn headers(mut fields: &[u8]) -> Result<&[u8]> {
    let (count, headers) = (zigzag(&mut fields)?, fields);
    for _name_or_value in 0..count.saturating_mul(2) {
        let length = zigzag(&mut fields)?;
        nullable(&mut fields, length)?;
    }
    if fields.is_empty() { Ok(headers) } else { Err(Error::Damaged) }
}

/// Takes so many bytes, or none if the length is negative.
fn nullable<'a>(fields: &mut &'a [u8], length: i64) -> Result<Option<&'a [u8]>> {
    usize::try_from(length).ok().map(|length| fields.split_off(..length).ok_or(Error::Damaged)).transpose()
}

/// The records of a message of format 0 or 1.
fn messages(entry: &Entry, bytes_max: usize) -> Result<Records> {
    let (attributes, outer) = message(entry)?;
    if attributes & CODEC == 0 {
        return Ok(Box::new([Ok((outer, entry.checked.len()))].into_iter()));
    }
    // The inner offsets count back from the last of them, so all must be unpacked before the first is known.
    let mut inner = Vec::new();
    let input = decompress(attributes & CODEC, outer.value.unwrap_or_default().into(), bytes_max)?;
    if input.take(bytes_max as u64 + 1).read_to_end(&mut inner)? > bytes_max {
        return Err(Error::TooLarge("a batch of an old format"));
    }
    let mut inner = Bytes::from(inner);
    let shift = entry.end.checked_sub(offset_after(&inner, 0)?).ok_or(Error::Damaged)?;
    let mut read = move || {
        let Some(entry) = Entry::take(&mut inner)? else {
            return if inner.is_empty() { Ok(None) } else { Err(Error::Damaged) };
        };
        let (_, record) = Some(message(&entry)?).filter(|(inner, _)| inner & CODEC == 0).ok_or(Error::Damaged)?;
        let timestamp = if attributes & HAS_APPEND_TIME == 0 { record.timestamp } else { outer.timestamp };
        Ok(Some((Record { offset: record.offset + shift, timestamp, ..record }, entry.checked.len())))
    };
    Ok(Box::new(std::iter::from_fn(move || read().transpose())))
}

/// The attributes and the content of one message.
fn message(entry: &Entry) -> Result<(i16, Record)> {
    let mut message = entry.check()?;
    let attributes = message.short()? & 0xff;
    let timestamp = if entry.format == 0 { -1 } else { message.long()? };
    let mut fields = &message.bytes[..];
    let mut field = || {
        let length = fields.try_get_i32()?;
        nullable(&mut fields, length.into())
    };
    let record = Record::new(entry.offset, timestamp, field()?, field()?);
    if fields.is_empty() { Ok((attributes, record)) } else { Err(Error::Damaged) }
}

/// Reads all frames of LZ4. The library reports an end after each.
struct Lz4Frames(lz4_flex::frame::FrameDecoder<Reader<Bytes>>);

impl Read for Lz4Frames {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let read = self.0.read(buffer)?;
            if read > 0 || buffer.is_empty() || self.0.get_ref().get_ref().is_empty() {
                return Ok(read);
            }
        }
    }
}

fn decompress(codec: i16, bytes: Bytes, bytes_max: usize) -> Result<Box<dyn BufRead + Send>> {
    Ok(match codec {
        0 => Box::new(bytes.reader()),
        1 => Box::new(BufReader::new(flate2::bufread::MultiGzDecoder::new(bytes.reader()))),
        2 => Box::new(unsnap(bytes, bytes_max)?.reader()),
        3 => {
            let is_old = bytes.starts_with(OLD_LZ4_HEADER);
            let bytes = if is_old { [LZ4_HEADER, &bytes[LZ4_HEADER.len()..]].concat().into() } else { bytes };
            Box::new(BufReader::new(Lz4Frames(lz4_flex::frame::FrameDecoder::new(bytes.reader()))))
        }
        4 => unzstd(bytes, bytes_max)?,
        _ => return Err(Error::Other(format!("its records have the unknown compression {codec}"))),
    })
}

/// Reading in pieces takes as much memory as the frame's window. At the highest levels Java's producer declares one of up to
/// 128 MiB, however small the batch is. Such a batch is unpacked whole, which needs no window.
fn unzstd(bytes: Bytes, bytes_max: usize) -> Result<Box<dyn BufRead + Send>> {
    let mut decoder = zstd::Decoder::with_buffer(bytes.clone().reader())?;
    decoder.window_log_max(bytes_max.ilog2().clamp(10, 30))?;
    let mut input = BufReader::new(decoder);
    if input.fill_buf().is_ok() {
        return Ok(Box::new(input));
    }
    let why = "a batch that Zstandard compressed is damaged, or too large for this gateway's --memory";
    let whole = zstd::bulk::decompress(&bytes, bytes_max).map_err(|error| Error::Other(format!("{why}: {error}")))?;
    Ok(Box::new(Bytes::from(whole).reader()))
}

/// Snappy can't be read in pieces, but it expands its input at most about twenty times.
fn unsnap(bytes: Bytes, bytes_max: usize) -> Result<Bytes> {
    let (has_blocks, mut input, mut output) = (bytes.starts_with(SNAPPY_BLOCKS), Parser::new(bytes), Vec::new());
    input.take(if has_blocks { SNAPPY_BLOCKS.len() + 8 } else { 0 })?;
    while !input.bytes.is_empty() {
        let block = if has_blocks { input.blob()? } else { std::mem::take(&mut input.bytes) };
        let (start, length) = (output.len(), snap::raw::decompress_len(&block).map_err(std::io::Error::from)?);
        if length > bytes_max - start {
            return Err(Error::TooLarge("a batch that Snappy compressed"));
        }
        output.resize(start + length, 0);
        snap::raw::Decoder::new().decompress(&block, &mut output[start..]).map_err(std::io::Error::from)?;
    }
    Ok(output.into())
}

#[cfg(test)]
mod tests;
