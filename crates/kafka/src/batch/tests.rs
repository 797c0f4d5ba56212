use std::io::Write;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::wire::Writer;

const BYTES_MAX: usize = 1 << 20;

fn signed(out: &mut Writer, number: i64) -> &mut Writer {
    out.varint(((number << 1) ^ (number >> 63)) as u64)
}

fn compress(codec: i16, bytes: &[u8]) -> Vec<u8> {
    match codec {
        0 => bytes.to_vec(),
        1 => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
        }
        2 => {
            let mut out = Writer::default();
            out.put(SNAPPY_BLOCKS).int(1).int(1);
            for block in bytes.chunks(7).map(|block| snap::raw::Encoder::new().compress_vec(block).unwrap()) {
                out.count(block.len()).put(block);
            }
            out.bytes
        }
        3 => {
            let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
            encoder.write_all(bytes).unwrap();
            encoder.finish().unwrap()
        }
        _ => zstd::bulk::compress(bytes, 1).unwrap(),
    }
}

fn seal(offset: i64, checked: &[u8]) -> Vec<u8> {
    let mut out = Writer::default();
    out.long(offset).count(checked.len() + 9).int(0).put([2]).int(crc_fast::crc32_iscsi(checked) as i32).put(checked);
    out.bytes
}

/// A batch whose records have these bytes both as their key and as their value.
fn batch(offset: i64, attributes: i16, producer: i64, values: &[&[u8]]) -> Vec<u8> {
    let mut records = Writer::default();
    for (index, value) in (0..).zip(values) {
        let mut record = Writer::default();
        signed(signed(record.put([0]), index), index);
        (0..2).for_each(|_| _ = signed(&mut record, value.len() as i64).put(value));
        signed(&mut records, record.bytes.len() as i64 + 1).put(record.bytes).put([0]);
    }
    let mut checked = Writer::default();
    checked.put(attributes.to_be_bytes()).count(values.len() - 1).long(100).long(900).long(producer).put([0; 6]);
    seal(offset, &checked.count(values.len()).put(compress(attributes & CODEC, &records.bytes)).bytes)
}

fn old_message(offset: i64, format: u8, codec: u8, value: &[u8]) -> Vec<u8> {
    let (mut checked, mut out) = (Writer::default(), Writer::default());
    checked.put([format, codec]).put(&7i64.to_be_bytes()[..8 * format as usize]).int(-1).count(value.len()).put(value);
    out.long(offset).count(checked.bytes.len() + 4).int(crc_fast::crc32_iso_hdlc(&checked.bytes) as i32);
    out.put(checked.bytes);
    out.bytes
}

fn unpacker(batches: Vec<u8>, aborted: &[(i64, i64)], from: u64) -> Unpacker {
    Unpacker::new(
        Fetched { end: 0, written: 0, aborted: aborted.to_vec(), batches: batches.into() },
        from,
        None,
        BYTES_MAX,
    )
}

fn unpack(batches: Vec<u8>, aborted: &[(i64, i64)], from: u64) -> Result<Vec<Item>> {
    let (mut unpacker, mut items) = (unpacker(batches, aborted, from), Vec::new());
    while !unpacker.is_done() {
        items.extend(unpacker.next_piece()?);
    }
    Ok(items)
}

fn record(offset: u64, timestamp: i64, value: &[u8]) -> Item {
    Item::Record(Record::new(offset, timestamp, Some(value), Some(value)))
}

/// A record of [`old_message`], which has no key.
fn keyless(offset: u64, timestamp: i64, value: &[u8]) -> Item {
    Item::Record(Record::new(offset, timestamp, None, Some(value)))
}

#[test]
fn a_fetch_may_begin_and_end_within_a_batch() {
    for codec in 0..=4 {
        let [first, second] = [batch(5, codec, 0, &[b"a", b"b"]), batch(9, codec | HAS_APPEND_TIME, 0, &[b"c"])];
        let batches = [&first, &second, &batch(10, codec, 0, &[b"d"])[..40]].concat();
        assert_eq!(offset_after(&batches.clone().into(), 6).unwrap(), 10);
        assert_eq!(unpack(batches, &[], 6).unwrap(), [record(6, 101, b"b"), record(9, 900, b"c")]);
    }
}

#[test]
fn aborted_transactions_are_hidden() {
    let (data, marker) = (IS_TRANSACTIONAL, IS_TRANSACTIONAL | IS_MARKER);
    let (abort, commit) = (&[0, 0, 0, 0], &[0, 0, 0, 1]);
    // The first producer aborts, commits and aborts. The second commits meanwhile.
    let log: [(i16, i64, &[u8]); 9] = [
        (data, 1, b"no"),
        (data, 2, b"a"),
        (marker, 2, commit),
        (data, 1, b"no"),
        (marker, 1, abort),
        (data, 1, b"b"),
        (marker, 1, commit),
        (data, 1, b"no"),
        (0, -1, b"c"),
    ];
    let batches =
        (10..).zip(log).flat_map(|(at, (attributes, producer, value))| batch(at, attributes, producer, &[value]));
    let (hidden, shown) = (|offset| Item::Hidden(offset..offset + 1), |offset, value| record(offset, 100, value));
    assert_eq!(
        unpack(batches.collect(), &[(3, 1), (17, 1)], 11).unwrap(),
        [shown(11, b"a"), hidden(12), hidden(13), hidden(14), shown(15, b"b"), hidden(16), hidden(17), shown(18, b"c")]
    );
}

#[test]
fn old_formats_are_read() {
    let wrapped = |last, format, offsets: [i64; 2]| {
        let inner = [old_message(offsets[0], format, 0, b"x"), old_message(offsets[1], format, 0, b"y")].concat();
        old_message(last, format, 1, &compress(1, &inner))
    };
    let batches = [old_message(1, 0, 0, b"a"), wrapped(3, 0, [2, 3]), wrapped(8, 1, [0, 2])].concat();
    assert_eq!(
        unpack(batches, &[], 1).unwrap(),
        [keyless(1, -1, b"a"), keyless(2, -1, b"x"), keyless(3, -1, b"y"), keyless(6, 7, b"x"), keyless(8, 7, b"y")]
    );
}

#[test]
fn kafka_old_lz4_is_not_read() {
    let inner = old_message(4, 0, 0, b"x");
    let mut frame = Writer::default();
    frame.put(b"\x04\x22\x4d\x18\x60\x40\x1a").put((inner.len() as u32 | 1 << 31).to_le_bytes()).put(inner).int(0);
    assert_eq!(unpack(old_message(4, 0, 3, &frame.bytes), &[], 0).unwrap(), [keyless(4, -1, b"x")]);
}

#[test]
fn kafka_strong_zstd_is_not_read() {
    let unpacked_bytes = |length| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        let frame = encoder.window_log(27).and_then(|()| encoder.write_all(&vec![7; length])).and(encoder.finish());
        Ok::<_, Error>(decompress(4, frame.unwrap().into(), BYTES_MAX)?.read_to_end(&mut Vec::new())?)
    };
    assert_eq!(unpacked_bytes(BYTES_MAX).unwrap(), BYTES_MAX);
    assert!(unpacked_bytes(BYTES_MAX + 1).is_err());
}

#[test]
fn kafka_skips_trailing_bytes() {
    let whole = batch(0, 0, 0, &[b"a", b"b"]).split_off(21);
    let (head, records) = whole.split_at(40);
    let (first, second) = records.split_at(records.len() / 2);
    let with = |codec: i16, count: i32, records: &[u8]| {
        unpack(seal(0, &[&codec.to_be_bytes(), &head[2..36], &count.to_be_bytes(), records].concat()), &[], 0)
    };
    for codec in [0, 1, 3, 4] {
        let frames = [compress(codec, first), compress(codec, second)].concat();
        assert_eq!(with(codec, 2, &frames).unwrap(), [record(0, 100, b"a"), record(1, 101, b"b")], "{codec}");
        assert!(with(codec, 1, &frames).is_err(), "{codec}");
    }
    for codec in 0..=4 {
        for more in 1..30 {
            assert!(with(codec, 2, &[compress(codec, records), vec![b'x'; more]].concat()).is_err(), "{codec}, {more}");
        }
    }
    let with_tail = |tail: &[u8]| {
        let fields = [&first[1..first.len() - 1], tail].concat();
        with(0, 1, &[&[2 * fields.len() as u8][..], &fields].concat())
    };
    // Two headers, of which the second has no value.
    assert!(with_tail(b"\x04\x02k\x02v\x02k\x01").is_ok());
    assert!(with_tail(&[&[0], second].concat()).is_err());

    let frames = [0, 1].map(|offset| compress(3, &old_message(offset, 1, 0, b"x"))).concat();
    assert_eq!(unpack(old_message(1, 1, 3, &frames), &[], 0).unwrap(), [keyless(0, 7, b"x"), keyless(1, 7, b"x")]);
}

#[test]
fn kafka_batch_outgrows_memory() {
    let (small, large) = (vec![0; 10_000], vec![0; BYTES_MAX]);
    for codec in [1, 3, 4] {
        let mut unpacker = unpacker(batch(0, codec, 0, &[&small[..]; 200]), &[], 0);
        assert!((1..=PIECE_BYTES / small.len()).contains(&unpacker.next_piece().unwrap().len()));
    }
    for codec in 0..=4 {
        assert!(unpack(batch(0, codec, 0, &[&large]), &[], 0).is_err());
    }
}

#[test]
fn kafka_fetch_outgrows_memory() {
    let value = vec![0; PIECE_BYTES];
    let batches = (0..10).flat_map(|offset| batch(offset, 1, 0, &[&value])).collect();
    assert_eq!(unpacker(batches, &[], 0).next_piece().unwrap().len(), 1);
}

#[test]
fn damage_is_an_error_or_leaves_the_records_in_order() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut checked = batch(0, random.random_range(0..=4), 0, &[b"one", b"two", b"three"]).split_off(21);
        let (mut unsealed, at) = (seal(0, &checked), random.random_range(0..checked.len()));
        checked[at] ^= random.random_range(1..=255);
        unsealed[21 + at] = checked[at];
        assert!(unpack(unsealed, &[], 0).is_err());
        let records = unpack(seal(0, &checked), &[], 0).unwrap_or_default().into_iter();
        assert!(
            records
                .filter_map(|item| if let Item::Record(record) = item { Some(record.offset) } else { None })
                .is_sorted()
        );
    }
}
