mod pinned;

use std::cmp::Ordering;

use freshet_plan::{Type, Value};
use freshet_protocol::Vnode;
use freshet_rows::*;
use proptest::prelude::*;

const TYPES: [Type; 14] = [
    Type::Bool,
    Type::Int2,
    Type::Int4,
    Type::Int8,
    Type::Float4,
    Type::Float8,
    Type::Numeric { precision: 38, scale: 2 },
    Type::Text,
    Type::Bytea,
    Type::Uuid,
    Type::Date,
    Type::Time,
    Type::Timestamp,
    Type::Interval,
];

fn float(value: f64) -> Value {
    Value::Float(value.to_bits())
}

/// Of every length, since the length decides the encoding.
fn integer(bits: u32) -> impl Strategy<Value = i128> {
    (any::<i128>(), 128 - bits..128).prop_map(|(value, shift)| value >> shift)
}

fn value(ty: Type) -> impl Strategy<Value = Value> {
    let int = |bits| integer(bits).prop_map(|value| Value::Int(value as i64)).boxed();
    let special = prop::sample::select(vec![0.0, -0.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY]);
    let present = match ty {
        Type::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Type::Int2 => int(16),
        Type::Int4 | Type::Date => int(32),
        Type::Float4 => prop_oneof![special, any::<f32>().prop_map(f64::from)].prop_map(float).boxed(),
        Type::Float8 => prop_oneof![special, any::<f64>()].prop_map(float).boxed(),
        Type::Numeric { .. } => integer(126).prop_map(Value::Numeric).boxed(),
        Type::Text => {
            prop_oneof![9 => "[ab\\x00]{0,2}", 1 => "[a\\x00\\x01é\\x{10ffff}]{0,20}"].prop_map(Value::Text).boxed()
        }
        freshet_plan::held_as_bytes!() => {
            prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..4).prop_map(Value::Bytes).boxed()
        }
        Type::Uuid => any::<[u8; 16]>().prop_map(|bytes| Value::Bytes(bytes.into())).boxed(),
        Type::Interval => (integer(32), integer(32), integer(53))
            .prop_map(|(months, days, micros)| Value::Interval {
                months: months as i32,
                days: days as i32,
                micros: micros as i64,
            })
            .boxed(),
        Type::Int8 | Type::Time | Type::Timestamp | Type::TimestampTz => int(64),
    };
    prop_oneof![1 => Just(Value::Null), 5 => present]
}

fn table() -> impl Strategy<Value = (Vec<Type>, Vec<(Vec<Value>, i64)>)> {
    prop::collection::vec(prop::sample::select(&TYPES[..]), 1..4).prop_flat_map(|types| {
        let row = (types.iter().map(|ty| value(*ty)).collect::<Vec<_>>(), -2..3i64);
        (Just(types), prop::collection::vec(row, 0..20))
    })
}

/// PostgreSQL's order.
fn compare(field: &Field, a: &Value, b: &Value) -> Ordering {
    let length =
        |months, days, micros| (i128::from(months) * 30 + i128::from(days)) * 86_400_000_000 + i128::from(micros);
    let ascending = match (a, b) {
        (Value::Null, _) | (_, Value::Null) => {
            let nulls_last = (*a == Value::Null).cmp(&(*b == Value::Null));
            return if field.nulls_first { nulls_last.reverse() } else { nulls_last };
        }
        (Value::Float(a), Value::Float(b)) => {
            let (a, b) = (f64::from_bits(*a), f64::from_bits(*b));
            a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan()))
        }
        (&Value::Interval { months, days, micros }, &Value::Interval { months: m, days: d, micros: u }) => {
            length(months, days, micros).cmp(&length(m, d, u))
        }
        _ => a.cmp(b),
    };
    if field.descending { ascending.reverse() } else { ascending }
}

proptest! {
    #[test]
    fn rows_decode_to_what_was_encoded((types, rows) in table(), descending: bool, nulls_first: bool) {
        let codec = Codec::new(types.iter().map(|ty| Field { descending, nulls_first, ..Field::row(*ty) }));
        let changes = Changes::from_batch(&codec, &Batch::from_values(&types, &rows));
        prop_assert_eq!(&changes.to_batch(&codec).to_values(), &rows);
        for ((encoded, _), (row, _)) in changes.iter().zip(&rows) {
            prop_assert_eq!(&codec.values(encoded), row);
            let followed = [encoded, &[7]].concat();
            prop_assert_eq!(codec.split(&followed), (encoded, &[7][..]));
        }
    }

    #[test]
    fn keys_sort_as_their_values((types, rows) in table(), descending: bool, nulls_first: bool) {
        let codec = Codec::new(types.iter().map(|ty| Field::sort(*ty, descending, nulls_first)));
        let keys = codec.encode(&Batch::from_values(&types, &rows).columns, rows.len());
        for ((a, _), a_key) in rows.iter().zip(keys.iter()) {
            prop_assert_eq!(codec.encode_values(&codec.values(a_key)), a_key);
            for ((b, _), b_key) in rows.iter().zip(keys.iter()) {
                let columns = codec.fields().iter().zip(a.iter().zip(b));
                let expected = columns.fold(Ordering::Equal, |order, (field, (a, b))| order.then(compare(field, a, b)));
                prop_assert_eq!(a_key.cmp(b_key), expected, "{:?} and {:?}", a, b);
            }
        }
    }

    #[test]
    fn slices_decode_to_what_was_encoded((types, rows) in table(), skip in 0..10usize, misalign in 0..2usize) {
        let skip = skip.min(rows.len());
        let columns = Batch::from_values(&types, &rows).columns;
        let columns: Vec<_> = columns.iter().map(|column| column.slice(skip, rows.len() - skip)).collect();
        let bytes = bytes::Bytes::from([vec![0; misalign], encode_slice(&columns)].concat()).slice(misalign..);
        let last = freshet_rows::decode_columns(bytes.clone(), &types, |at| at + 1 == types.len()).unwrap();
        prop_assert_eq!(last.last(), columns.last());
        prop_assert_eq!(decode_slice(bytes, &types), Ok(columns));
    }

    #[test]
    fn a_damaged_slice_never_panics((types, rows) in table(), at: prop::sample::Index, byte: u8, cut: bool) {
        let mut bytes = encode_slice(&Batch::from_values(&types, &rows).columns);
        let at = at.index(bytes.len());
        bytes[at] = byte;
        bytes.truncate(if cut { at } else { bytes.len() });
        if let Ok(columns) = decode_slice(bytes.into(), &types) {
            Codec::rows(&types).encode(&columns, columns[0].len());
        }
    }
}

#[test]
fn values_that_sql_calls_equal_have_one_key() {
    let codec = Codec::keys(&[Type::Float8, Type::Float8, Type::Interval]);
    let month = Value::Interval { months: 1, days: 0, micros: 0 };
    let days = Value::Interval { months: 0, days: 29, micros: 86_400_000_000 };
    let (a, b) = ([float(0.0), float(f64::NAN), month], [float(-0.0), float(-f64::NAN), days]);
    assert_eq!(codec.encode_values(&a), codec.encode_values(&b));
}

/// Checkpoints outlive binaries. If this fails, the change is wrong, not the test.
#[test]
fn the_encoding_and_the_hash_are_pinned() {
    let codec = Codec::keys(&[Type::Int4, Type::Int8, Type::Text, Type::Bool]);
    let key = codec.encode_values(&[Value::Int(7), Value::Int(-300), Value::Text("ab".into()), Value::Null]);
    assert_eq!(key, [0x18, 0x0f, 0xfe, 0xd4, b'c', b'd', 0x01, 0xff]);
    assert_eq!((key_hash(&[]), vnode_of(&[])), (0x2d06_8005_38d3_94c2, Vnode(5)));
}

#[test]
fn changes_concatenate_and_net() {
    let mut changes: Changes = [(&b"b"[..], 1), (b"a", 2), (b"", 1)].into_iter().collect();
    changes.append(&[(&b"b"[..], -1), (b"a", 1)].into_iter().collect());
    assert_eq!(changes.consolidate().iter().collect::<Vec<_>>(), [(&b""[..], 1), (b"a", 3)]);
    assert!(Changes::parse(&changes.as_bytes()[..2]).is_err());
}

/// Columns that share their values take 1 MiB, and their encoding 100 MiB.
#[test]
fn repeated_keys_fill_memory() {
    let (types, column) = ([Type::Text; 100], array_of(Type::Text, [&Value::Text("x".repeat(1 << 20))]));
    let limit = |bytes| if bytes > 10 << 20 { Err("too much") } else { Ok(()) };
    let encode = || Codec::rows(&types).encode(&vec![column; types.len()], 1).len();
    assert_eq!(freshet_limits::supervise(limit, encode), Err("too much"));
}
