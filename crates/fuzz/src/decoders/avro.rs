//! Avro datums, as a Kafka topic brings them. What is accepted must be JSON.

use rand::prelude::*;

use super::damage::damaged;
use super::memory::peak_bytes;

/// A datum may take 64 MiB as the library's values, and as much again as JSON in a buffer that doubles.
const PEAK_BYTES_MAX: usize = 200 << 20;

/// Types, each with a datum.
const LEAVES: &[(&str, &[u8])] = &[
    (r#""null""#, b""),
    (r#""boolean""#, b"\x01"),
    (r#""long""#, b"\xfe\x7f"),
    (r#""double""#, b"\0\0\0\0\0\0\xf0\x3f"),
    (r#""string""#, b"\x06a\"c"),
    (r#""bytes""#, b"\x04\0\xff"),
    (r#"{"type":"enum","name":"NAME","symbols":["a","b"]}"#, b"\x02"),
    (r#"{"type":"int","logicalType":"date"}"#, b"\x80\x01"),
    (r#"{"type":"long","logicalType":"time-micros"}"#, b"\x80\x01"),
    (r#"{"type":"long","logicalType":"timestamp-millis"}"#, b"\x80\x80\x01"),
    (r#"{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}"#, b"\x04\x80\x01"),
    (r#"{"type":"bytes","logicalType":"big-decimal"}"#, b"\x18\x02\x07\x80\x80\x80\x80\x80\x80\x80\x80\x80\x00"),
    (r#"{"type":"fixed","name":"NAME","size":12,"logicalType":"duration"}"#, &[1; 12]),
    (r#"{"type":"record","name":"NAME","fields":[{"name":"next","type":["null","NAME"]}]}"#, b"\x02\x02\0"),
];

fn any(depth: usize, rng: &mut SmallRng) -> (String, Vec<u8>) {
    let name = format!("n{}", rng.random::<u32>());
    if depth == 0 {
        let (schema, datum) = LEAVES.choose(rng).unwrap();
        return (schema.replace("NAME", &name), datum.to_vec());
    }
    let (inner, datum) = any(depth - 1, rng);
    match rng.random_range(0..3) {
        0 => (format!(r#"{{"type":"array","items":{inner}}}"#), [b"\x04", &datum[..], &datum, b"\0"].concat()),
        1 => (format!(r#"{{"type":"map","values":{inner}}}"#), [b"\x02\x02k", &datum[..], b"\0"].concat()),
        _ => {
            let (other, more) = any(0, rng);
            let fields = format!(r#"[{{"name":"a","type":["int",{inner}]}},{{"name":"b","type":{other}}}]"#);
            (format!(r#"{{"type":"record","name":"{name}","fields":{fields}}}"#), [b"\x02", &datum[..], &more].concat())
        }
    }
}

pub(super) fn datum(rng: &mut SmallRng) -> bool {
    let (schema, datum) = any(rng.random_range(0..4), rng);
    let schema =
        if rng.random_bool(0.1) { String::from_utf8_lossy(&damaged(schema, rng)).into_owned() } else { schema };
    let (json, peak) = peak_bytes(|| freshet_sources::avro_to_json(&schema, &damaged(datum, rng)));
    assert!(peak <= PEAK_BYTES_MAX, "it took {peak} bytes");
    json.map(|json| assert!(super::is_json(&json), "a datum is not JSON")).is_ok()
}

#[cfg(test)]
mod tests {
    use freshet_sources::avro_to_json;

    use super::*;

    #[test]
    fn a_datum_must_fill_its_record() {
        for seed in 0..300 {
            let (schema, datum) = any(seed as usize % 4, &mut SmallRng::seed_from_u64(seed));
            assert!(avro_to_json(&schema, &[&datum[..], &[0]].concat()).is_err(), "{schema}");
            assert!((0..datum.len()).all(|end| avro_to_json(&schema, &datum[..end]).is_err()), "{schema}");
        }
    }
}
