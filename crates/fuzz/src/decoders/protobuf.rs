//! Protobuf messages and their schemas, as a Kafka topic brings them. What is accepted must be JSON.

use rand::prelude::*;

use super::damage::damaged;

const SCHEMA: &str = r#"syntax = "proto3"; package p;
    import "google/protobuf/timestamp.proto"; import "google/protobuf/duration.proto";
    import "google/protobuf/struct.proto"; import "google/protobuf/wrappers.proto";
    message M {
        enum E { A = 0; B = 1; }
        M child = 1; repeated sint64 numbers = 2; map<int32, E> labels = 3; oneof choice { string text = 4; float real = 5; }
        google.protobuf.Timestamp at = 6; google.protobuf.Duration took = 7; google.protobuf.Value any = 8;
        google.protobuf.BytesValue bytes = 9;
    }"#;

/// A value for each field.
const FIELDS: &[&[u8]] = &[
    b"\x0a\x02\x0a\0",
    b"\x12\x03\x01\xfe\x7f",
    b"\x1a\x04\x08\x07\x10\x01",
    b"\x22\x03a\"c",
    b"\x2d\0\0\x80\x7f",
    b"\x32\x08\x08\xff\xff\xff\xff\x07\x10\x01",
    b"\x3a\x04\x08\x01\x10\x01",
    b"\x42\x0b\x2a\x09\x0a\x07\x0a\x01k\x12\x02\x32\0",
    b"\x4a\x04\x0a\x02\0\xff",
];

pub(super) fn message(rng: &mut SmallRng) -> bool {
    let message = Vec::from_iter((0..rng.random_range(1..6)).flat_map(|_| FIELDS.choose(rng).unwrap().to_vec()));
    let schema =
        if rng.random_bool(0.2) { String::from_utf8_lossy(&damaged(SCHEMA, rng)).into() } else { SCHEMA.to_owned() };
    let json = freshet_sources::protobuf_to_json(&schema, &damaged(message, rng));
    json.map(|json| assert!(super::is_json(&json), "a message is not JSON")).is_ok()
}
