//! Stores outlive binaries, and an upgrade rewrites no row. If a test here fails, the change is wrong, not the test.

use freshet_plan::{Element, Type, Value};
use freshet_rows::{Codec, array, jsonb, key_hash, numeric, vnode_of};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A value of each type that format 2 has, and the values that have special encodings.
fn values() -> Vec<(Type, Value)> {
    let float = |value: f64| Value::Float(value.to_bits());
    let mut values = vec![
        (Type::Bool, Value::Bool(true)),
        (Type::Int2, Value::Int(-32_768)),
        (Type::Int4, Value::Int(70_000)),
        (Type::Int8, Value::Int(0)),
        (Type::Int8, Value::Int(i64::MIN)),
        (Type::Int8, Value::Null),
        (Type::Float4, float(-1.5)),
        (Type::Float8, float(0.1)),
        (Type::Float8, float(-0.0)),
        (Type::Float8, float(f64::NAN)),
        (Type::Numeric { precision: 38, scale: 2 }, Value::Numeric(-12_345)),
        (Type::Numeric { precision: 38, scale: 2 }, Value::Numeric(10i128.pow(37))),
        (Type::Text, Value::Text(String::new())),
        (Type::Text, Value::Text("Å\u{1}z".into())),
        (Type::Uuid, Value::Bytes((1..=16).collect())),
        (Type::Date, Value::Int(20_454)),
        (Type::Time, Value::Int(86_399_999_999)),
        (Type::Timestamp, Value::Int(-1)),
        (Type::TimestampTz, Value::Int(1_767_225_600_000_000)),
        (Type::Interval, Value::Interval { months: 14, days: -3, micros: 5 }),
    ];
    let (mut text, mut number) = (Vec::new(), Vec::new());
    jsonb::put_string(&mut text, "b");
    numeric::put(&mut number, true, b"12500", 3);
    let held_as_bytes = [
        (Type::Bytea, vec![1, 0, 255]),
        (Type::Json, b"[1, 2]".to_vec()),
        (Type::Jsonb, jsonb::object(vec![("a", jsonb::array(&[text]))])),
        (Type::Array(Element::Int4), array::of_values(Element::Int4, [Value::Int(3), Value::Null])),
        (Type::VarNumeric, number),
    ];
    values.extend(held_as_bytes.map(|(ty, bytes)| (ty, Value::Bytes(bytes))));
    values
}

#[test]
fn every_type_is_encoded_hashed_and_placed_as_in_format_2() {
    let describe = |(ty, value): (Type, Value)| {
        let [row, key] =
            [Codec::rows(&[ty]), Codec::keys(&[ty])].map(|it| it.encode_values(std::slice::from_ref(&value)));
        format!("{ty:?}: row {} key {} hash {:016x} vnode {}\n", hex(&row), hex(&key), key_hash(&key), vnode_of(&key))
    };
    let found: String = values().into_iter().map(describe).collect();
    assert!(found == include_str!("pinned.txt"), "\n{found}");
}
