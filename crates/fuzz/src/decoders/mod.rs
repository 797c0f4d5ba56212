//! Damages valid bytes and hands them to the code that decodes them, which may accept them or refuse them, but must
//! not panic, hang or take much memory. Checksums are forged, so that the damage gets past them.

mod avro;
mod damage;
mod ingest;
mod memory;
mod peers;
mod protobuf;
mod shapes;
mod sql;
mod stored;

use std::time::Duration;

use anyhow::ensure;
use freshet_net::thread_cpu_time;
use rand::prelude::*;

use crate::campaign::{Campaign, Report, Tally, catch};

/// Makes up an input, damages it and decodes it. Returns whether the decoder accepted it.
type Attempt = fn(&mut SmallRng) -> bool;

const DECODERS: &[(&str, Attempt)] = &[
    ("ndjson", ingest::ndjson),
    ("csv", ingest::csv),
    ("arrow", ingest::arrow),
    ("parquet", ingest::parquet),
    ("avro", avro::datum),
    ("protobuf", protobuf::message),
    ("wkt", shapes::wkt),
    ("wkb", shapes::wkb),
    ("geojson", shapes::geojson),
    ("sql", sql::statement),
    ("message", peers::message),
    ("frame", peers::frame),
    ("block", stored::block),
    ("log", stored::log),
    ("slice", stored::slice),
    ("section", stored::section),
    ("catalog", stored::catalog),
];

/// It is CPU time, so that a busy machine changes no verdict. The inputs are at most a few hundred kilobytes.
const TIME_MAX: Duration = Duration::from_secs(20);
const HELD_BYTES_MAX: usize = freshet_formats::DECODED_BYTES_MAX;

/// Each decoder gets a thread, and the whole campaign.
pub fn run(campaign: &Campaign, only: Option<&str>) -> anyhow::Result<Report> {
    let chosen: Vec<_> = DECODERS.iter().filter(|(name, _)| only.is_none_or(|only| only == *name)).collect();
    ensure!(!chosen.is_empty(), "the decoders are {:?}", DECODERS.iter().map(|(name, _)| name).collect::<Vec<_>>());
    let campaign = &Campaign { threads: 1, ..campaign.clone() };
    std::thread::scope(|scope| {
        let start = |&(name, attempt)| {
            scope.spawn(move || {
                campaign.run(|| Ok(move |seed, tally: &mut Tally| Ok(judge(name, attempt, seed, tally))))
            })
        };
        let mut all = Report::default();
        for thread in chosen.into_iter().map(start).collect::<Vec<_>>() {
            let report = thread.join().expect("the fuzzer itself has a bug")?;
            all.findings.extend(report.findings);
            report.tally.0.into_iter().for_each(|(what, times)| all.tally.add(what, times));
        }
        Ok(all)
    })
}

fn judge(name: &str, attempt: Attempt, seed: u64, tally: &mut Tally) -> Option<String> {
    let start = thread_cpu_time();
    let (outcome, peak) = memory::peak_bytes(|| catch(|| attempt(&mut SmallRng::seed_from_u64(seed))));
    let time = thread_cpu_time() - start;
    let fault = match outcome {
        Err(panic) => panic,
        Ok(_) if peak > HELD_BYTES_MAX => format!("it held {peak} bytes at once"),
        Ok(_) if time > TIME_MAX => format!("it took {time:?}"),
        Ok(is_accepted) => {
            tally.add(format!("{name}: {}", if is_accepted { "accepted" } else { "refused" }), 1);
            return None;
        }
    };
    Some(format!("-- {name}: {fault}"))
}

/// It goes by the grammar, since a `serde_json::Value` can't hold every valid value. A string that is skipped is not
/// checked for UTF-8, so that is done first.
fn is_json(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_ok_and(|text| serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_valid_json_passes() {
        assert!(is_json(br#"[1e999, "\ud800"]"#));
        let bad_strings: [&[u8]; 5] = [b"\"\xff\"", b"\"\xed\xa0\x80\"", b"\"\n\"", br#""\x""#, br#""\u12zz""#];
        let others: [&[u8]; 7] = [b"", b"01", b"1.", b"NaN", b"[1,]", b"{1:2}", b"[] []"];
        for bytes in bad_strings.into_iter().chain(others) {
            assert!(!is_json(bytes), "{}", bytes.escape_ascii());
        }
    }
}
