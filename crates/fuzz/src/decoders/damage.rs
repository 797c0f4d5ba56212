//! Ways to make bytes up, and to spoil them.

use rand::prelude::*;
use serde::de::DeserializeOwned;

/// Extreme lengths and counts, as words and as varints, and what means something in text.
const SPLINTERS: &[&[u8]] = &[
    &[0; 8],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
    &[0, 0, 0, 0x80],
    &[0, 0, 0, 0, 1, 0, 0, 0],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    b"\"",
    b"\\",
    b"\n",
    b"\r",
    b",",
    b":",
    b"-",
    b".",
    b"[",
    b"{",
    b"}",
    b"null",
    b"\\ud800",
    b"e999999999",
    b"e-32768",
    b"99999999999999999999999999999999999999999",
    b"\xc3",
    b"\xc3\xa9",
    b"\xf0\x9f\x8c\x8a",
];

/// Applies a few random edits.
pub(super) fn damaged(bytes: impl Into<Vec<u8>>, rng: &mut SmallRng) -> Vec<u8> {
    let mut bytes = bytes.into();
    for _ in 0..*[1, 1, 1, 2, 2, 3, 8].choose(rng).unwrap() {
        let (at, splinter) = (rng.random_range(0..=bytes.len()), SPLINTERS.choose(rng).unwrap().to_vec());
        let short = at..bytes.len().min(at + rng.random_range(1..8));
        let (range, with) = match (rng.random_range(0..100), bytes.get(at)) {
            (0..15, Some(byte)) => (at..at + 1, vec![byte ^ 1 << rng.random_range(0..8)]),
            (15..30, Some(byte)) => (at..at + 1, vec![byte.wrapping_add_signed(rng.random_range(-4..=4))]),
            (30..40, Some(_)) => (at..at + 1, vec![rng.random()]),
            (40..50, _) => (at..bytes.len().min(at + splinter.len()), splinter),
            (50..65, _) => (at & !3..bytes.len().min((at & !3) + splinter.len()), splinter),
            (65..75, _) => (short, Vec::new()),
            (75..80, _) => (at..bytes.len(), Vec::new()),
            (80..88, _) => {
                let to = rng.random_range(0..=bytes.len());
                (to..to, bytes[at..bytes.len().min(at + rng.random_range(1..200))].to_vec())
            }
            // Whatever this opens is nested deeply.
            (88, _) => (at..at, bytes[short].repeat(rng.random_range(1..30_000))),
            _ => (at..at, splinter),
        };
        bytes.splice(range, with);
    }
    bytes
}

/// The encoding of some value of the type. Small bytes make valid tags and short lists, so some soon decode.
pub(super) fn any_encoding<T: DeserializeOwned>(rng: &mut SmallRng) -> Vec<u8> {
    loop {
        let mut bytes: Vec<u8> = (0..400)
            .map(|_| rng.random_range(0..12_u8).min(rng.random_range(0..12)) / rng.random_range(1..8))
            .collect();
        bytes[0] = rng.random_range(0..12);
        if let Ok((_, rest)) = postcard::take_from_bytes::<T>(&bytes) {
            return bytes[..bytes.len() - rest.len()].to_vec();
        }
    }
}

pub(super) fn decodes_damaged<T: DeserializeOwned>(rng: &mut SmallRng) -> bool {
    postcard::from_bytes::<T>(&damaged(any_encoding::<T>(rng), rng)).is_ok()
}
