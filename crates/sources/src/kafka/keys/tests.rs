use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::*;
use crate::kafka::testing::{Fed, avro, check, record};

#[test]
fn a_tombstone_finds_its_key_or_is_refused() {
    for (ty, key, expected) in [
        ("bigint", &b"300"[..], "- 300"),
        ("bigint", br#"{"USERID": 300}"#, "- 300"),
        ("bigint", &300_i64.to_be_bytes(), "- 300"),
        ("bigint", &1_799_049_600_000_i64.to_be_bytes(), "- 1799049600000"),
        ("int", &(-2_i32).to_be_bytes(), "- -2"),
        ("int", b"abc", "! abc"),
        ("int", b"abcd", "! 'integer' or 'text'"),
        ("int", b"1234", "! 'json' or 'integer'"),
        ("int", b"\0\0\0\0\x037", "- 7"),
        ("int", b"\0\0\0\0\x03300", "! 'json' or 'integer'"),
        ("int", br#"{"schema": {"type": "int32"}, "payload": 7}"#, "- 7"),
        ("date", br#"{"schema": {"type": "int32", "name": "io.debezium.time.Date"}, "payload": 1}"#, "- 1970-01-02"),
        ("text", br#"{"schema": {}, "payload": {"userId": "a"}}"#, "- a"),
        ("text", b"007", "- 007"),
        ("text", br#""a""#, "! 'json' or 'text'"),
        ("text", b"{a}", "- {a}"),
        ("text", b"\0\0\0\0\x03\"a\"", "- a"),
        ("text", b"caf\xe9", "! binary"),
        ("text", &300_i64.to_be_bytes(), "! binary"),
        ("text", b"Struct{userId=a}", "! StringConverter"),
        ("bytea", b"\xff\\\\", r"- \xff5c5c"),
        ("timestamp", b"1799049600000", "- 2027-01-04 08:00:00"),
        ("timestamp", b"1799049600", "! seconds"),
    ] {
        // This row's record has no key, so it rules out no format.
        let row = json!({"userId": if ty.contains("int") { "1" } else { "2027-01-01" }}).to_string();
        let fed = Fed::new(&format!("userId {ty} PRIMARY KEY"), "");
        check(fed.records(&[(&[][..], Some(row.as_bytes())), (key, None)]), &["+ *", expected]);
    }
}

#[test]
fn tombstone_has_another_key_than_the_table() {
    let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    for (ty, key, id, tombstone, expected) in [
        ("int", "7", "1", "1", "! not the table's"),
        ("int", "7", "1", r#"{"id": 1}"#, "- 1"),
        ("int", r#"{"id": 1, "shop": 7}"#, "1", r#"{"id": 1, "shop": 8}"#, "! more fields"),
        ("int", "", "1", r#"{"schema": null, "payload": {"id": 1, "shop": 8}}"#, "! more fields"),
        ("int", r#"{"id": 7}"#, "1", r#"{"id": 1}"#, "! has its name"),
        ("int", "", "1", "1", "- 1"),
        ("int", "1", r#""1""#, "2", "- 2"),
        ("int", "shop", "1", "1", "! not the table's"),
        ("text", "user-a", r#""a""#, "user-a", "! not the table's"),
        ("text", "7", "7", "7", "- 7"),
        ("text", r#""a""#, r#""a""#, r#""b""#, "- b"),
        ("text", "a", r#""a""#, r#""b""#, r#"- "b""#),
        ("uuid", &uuid.to_uppercase(), &format!("\"{uuid}\""), uuid, "- *"),
    ] {
        let row = format!(r#"{{"id": {id}, "city": "Oslo"}}"#);
        let found = Fed::new(&format!("id {ty} PRIMARY KEY"), "").records(&[(key, Some(&row)), (tombstone, None)]);
        check(found, &["+ *", expected]);
    }
    check(Fed::new("id INT PRIMARY KEY", "").records(&[("1", None), (r#"{"id": 2}"#, None)]), &["- 2", "! no row"]);
}

#[test]
fn a_declared_format_settles_what_the_rows_leave_open() {
    for (option, expected) in [
        ("", "! kafka_key_format"),
        (", kafka_key_format = 'text'", "+ 1234, 1"),
        (", kafka_key_format = 'integer'", "+ 825373492, 1"),
    ] {
        check(Fed::new("id INT PRIMARY KEY, n INT", option).records(&[("1234", Some(r#"{"n": 1}"#))]), &[expected]);
    }
}

#[test]
fn json_uuid_keys_are_refused() {
    for (ty, id) in
        [("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), ("numeric", "1.5"), ("date", "2027-01-02"), ("int", "123")]
    {
        let (fed, key) = (Fed::new(&format!("id {ty} PRIMARY KEY, n INT"), ""), json!(id).to_string());
        let found = fed.records(&[(key.as_str(), Some(r#"{"n": 1}"#)), (&key, None)]);
        check(found, &[&format!("+ {id}, 1"), &format!("- {id}, NULL")]);
    }
    // The first is also an integer's four bytes, and the second may be a text that is too long.
    for ty in ["int", "varchar(2)"] {
        let fed = Fed::new(&format!("id {ty} PRIMARY KEY, n INT"), "");
        check(fed.records(&[(r#""12""#, Some(r#"{"n": 1}"#))]), &["! kafka_key_format"]);
    }
}

#[test]
fn an_imported_table_waits_for_a_key_that_a_new_one_refuses() {
    let (waits, text) = (&*format!("! {UNTOLD}"), ", kafka_key_format = 'text'");
    let (keyless, tombstone) = (("1234", Some(r#"{"n": 1}"#)), ("7", None));
    for (option, records, expected) in [
        ("", &[keyless, tombstone], [waits, waits]),
        (text, &[tombstone, keyless], ["- 7, NULL", "+ 1234, 1"]),
        ("", &[("7", Some(r#"{"id": 7}"#)), ("1234", None)], ["+ 7, NULL", "- 1234, NULL"]),
        ("", &[("7", Some(r#"{"id": 8}"#)), tombstone], ["+ 8, NULL", "! not the table's"]),
    ] {
        let mut mark = IMPORTED;
        check(Fed::new("id INT PRIMARY KEY, n INT", option).records_after(&mut mark, records), &expected);
        assert_ne!(mark & IMPORTED, 0);
    }
}

#[test]
fn a_key_of_several_columns_is_compared_with_its_rows() {
    let (row, tombstone) = (Some(r#"{"shop": 1, "id": 2}"#), (r#"{"shop": 1, "id": 2}"#, None));
    for (key, expected) in [
        (r#"{"shop": 1, "id": 2}"#, "- 1, 2"),
        (r#"{"id": "2", "SHOP": 1}"#, "- 1, 2"),
        (r#"{"shop": 1}"#, "- 1, 2"),
        ("", "- 1, 2"),
        (r#"{"shop": 1, "id": 7}"#, "! has its name"),
        (r#"{"schema": null, "payload": {"shop": 2, "id": 1}}"#, "! has its name"),
    ] {
        let fed = Fed::new("shop INT, id INT, PRIMARY KEY (shop, id)", "");
        check(fed.records(&[(key, row), tombstone]), &["+ 1, 2", expected]);
    }
}

#[test]
fn equal_numbers_refuse_no_tombstone() {
    for key in ["price", "item, price"] {
        let fed = Fed::new(&format!("item INT, price NUMERIC, PRIMARY KEY ({key})"), "");
        let of_record = if key == "price" { "1.5" } else { r#"{"item": 1, "price": 1.5}"# };
        check(fed.records(&[(of_record, Some(r#"{"item": 1, "price": 1.50}"#)), (of_record, None)]), &["+ *", "- *"]);
    }
}

#[test]
fn partial_key_is_not_compared() {
    let (fed, key) = (Fed::new("shop INT, id INT, PRIMARY KEY (shop, id)", ""), r#"{"shop": 1, "id": 2}"#);
    check(fed.records(&[(key, Some(r#"{"id": "2"}"#)), (key, None)]), &["+ 1, 2", "- 1, 2"]);
    let other = (key, Some(r#"{"id": 7}"#));
    check(fed.records(&[other, other, (key, None)]), &["+ 1, 7", "+ 1, 7", "! has its name"]);
}

#[test]
fn names_are_compared_after_the_keys_are_known_to_be_foreign() {
    let records = [("shop", Some(r#"{"id": 2}"#)), (r#"{"id": 7}"#, Some(r#"{"id": 1}"#)), (r#"{"id": 1}"#, None)];
    check(Fed::new("id INT PRIMARY KEY", "").records(&records), &["+ 2", "+ 1", "! has its name"]);
}

#[test]
fn upgraded_table_learns_from_skipped_records() {
    let (waits, row) = (&*format!("! {UNTOLD}"), Some(r#"{"id": 7}"#));
    let fed = Fed::new("id INT PRIMARY KEY", "");
    for (skipped, own, expected) in
        [("7", "7", "- 7"), ("test", "7", waits), ("\0\0\0\x07", "7", waits), ("test", "8", "! not the table's")]
    {
        let (mut earlier, mut evidence) = (0, KeyEvidence::from_mark(IMPORTED, None));
        fed.records_after(&mut earlier, &[(skipped, row)]);
        evidence.add_earlier(KeyEvidence::from_mark(earlier, None), false);
        let mut mark = evidence.to_mark(None);
        check(fed.records_after(&mut mark, &[(own, row)]), &["+ 7"]);
        check(fed.records_after(&mut mark, &[("7", None)]), &[expected]);
        let declared = Fed::new("id INT PRIMARY KEY", ", kafka_key_format = 'text'");
        check(declared.records_after(&mut mark, &[("7", None)]), &["- 7"]);
    }
}

/// A key's type, the name of its format, whether it needs a registry, and how it writes a key that prints as this text.
type Form = (&'static str, &'static str, Option<bool>, fn(&str) -> Vec<u8>);

const FORMS: [Form; 15] = [
    ("smallint", "integer", None, |key| key.parse::<i16>().unwrap().to_be_bytes().into()),
    ("int", "integer", None, |key| key.parse::<i32>().unwrap().to_be_bytes().into()),
    ("bigint", "integer", None, |key| key.parse::<i64>().unwrap().to_be_bytes().into()),
    ("bigint", "text", None, |key| key.into()),
    ("bigint", "json", None, |key| format!(r#"{{"id":{key}}}"#).into()),
    ("bigint", "json", None, |key| format!(r#"{{"schema":null,"payload":{key}}}"#).into()),
    ("bigint", "json", Some(false), |key| format!("\0\0\0\0\x01{key}").into()),
    ("bigint", "registry", Some(true), |key| avro(&[key.parse().unwrap()])),
    ("text", "text", None, |key| key.into()),
    ("text", "json", None, |key| json!(key).to_string().into()),
    ("text", "json", None, |key| json!({"id": key}).to_string().into()),
    ("text", "json", Some(false), |key| format!("\0\0\0\0\x01{}", json!(key)).into()),
    ("text", "registry", Some(true), |key| [avro(&[key.len() as i64]), key.into()].concat()),
    ("bytea", "bytes", Some(false), |key| freshet_scalar::text::bytea(key).unwrap()),
    ("bytea", "text", Some(false), |key| key.into()),
];

/// Keys as they are printed, of which many are each other's bytes in some other form.
fn confusable_keys(ty: &str, random: &mut StdRng) -> Vec<String> {
    let hex = |bytes: Vec<u8>| freshet_scalar::print(&Value::Bytes(bytes), Type::Bytea);
    let mut keys = BTreeSet::new();
    for digits in 1..9 {
        let number = random.random_range(0..10_i64.pow(digits)).to_string();
        let key = if ty == "bytea" { hex(number.into()) } else { number };
        for (.., write) in FORMS.iter().filter(|form| form.0 == if ty.contains("int") { "bigint" } else { ty }) {
            keys.extend(match ty {
                "bytea" => Some(hex(write(&key))),
                "text" => text(&write(&key)).map(str::to_owned),
                _ => big_endian(&write(&key)).map(|number| number.to_string()),
            });
        }
        keys.insert(key);
    }
    keys.retain(|key| (ty != "smallint" || key.parse::<i16>().is_ok()) && (ty != "int" || key.parse::<i32>().is_ok()));
    keys.into_iter().collect()
}

/// Each record is read with nothing but the mark that the log would have, as after a restart. The first is as random as any
/// other, as in a compacted topic.
#[test]
fn no_record_ever_changes_another_keys_row() {
    let mut applied = BTreeMap::<usize, usize>::new();
    for seed in 0..1500 {
        let (mut random, form) = (StdRng::seed_from_u64(seed), seed as usize % FORMS.len());
        let (ty, format, needs_registry, write) = FORMS[form];
        let [is_declared, has_own_key, is_avro, is_foreign] = [0.3, 0.7, 0.5, 0.2].map(|it| random.random_bool(it));
        let (is_avro, is_foreign) = (needs_registry.unwrap_or(is_avro), is_foreign && has_own_key);
        let columns = format!("id {ty} PRIMARY KEY, n INT");
        let option = if is_declared { format!(", kafka_key_format = '{format}'") } else { String::new() };
        let fields = [("n", r#""int""#), ("id", if ty == "text" { r#""string""# } else { r#""long""# })];
        let value_schema = record("Row", &fields[..=usize::from(has_own_key)]);
        let fed = if is_avro {
            Fed::avro(&columns, &option, [&value_schema, fields[1].1])
        } else {
            Fed::new(&columns, &option)
        };
        let mut keys = confusable_keys(ty, &mut random);
        // Until a row or the table says otherwise, an object of the key's columns is one by definition.
        let seems_object = |key: &str| format != "json" && object(&write(key)).is_some();
        let (all_keys, mut has_learned) = (keys.clone(), is_declared);
        keys.retain(|key| !seems_object(key));
        let other = if ty == "bytea" { r"\x00" } else { "-5" }.to_owned();
        let (mut mark, mut is_disproved) = (0, false);
        for _ in 0..40 {
            let keys = if has_learned && (is_declared || !is_foreign) { &all_keys } else { &keys };
            let (key, is_row) = (&keys[random.random_range(0..keys.len())], random.random_bool(0.6));
            let id = if is_foreign && random.random_bool(0.2) { &other } else { key };
            let value = match (is_avro, has_own_key) {
                (false, true) => json!({"n": 7, "id": id}).to_string().into_bytes(),
                (false, false) => br#"{"n": 7}"#.into(),
                (true, true) if ty == "text" => [avro(&[7, id.len() as i64]), id.clone().into()].concat(),
                (true, true) => avro(&[7, id.parse().unwrap()]),
                (true, false) => avro(&[7]),
            };
            let found = fed.records_after(&mut mark, &[(&write(key), is_row.then_some(&value))]).concat();
            let expected = if is_row { format!("+ {id}, 7") } else { format!("- {key}, NULL") };
            let names_column = format == "json" && write(key).starts_with(br#"{"id""#);
            let is_right = found == expected && (is_row || !is_disproved || names_column);
            let may_fail = !(is_row && (has_own_key || is_declared));
            assert!(is_right || may_fail && found.starts_with('!'), "seed {seed}: {found} for {expected}");
            has_learned |= is_row && is_right;
            is_disproved |= is_row && id != key;
            *applied.entry(form).or_default() += usize::from(is_right && !is_row);
        }
    }
    // Each form has about 1,600 tombstones.
    assert!(applied.values().all(|tombstones| *tombstones > 900), "too many were refused: {applied:?}");
}
