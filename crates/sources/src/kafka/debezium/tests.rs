use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freshet_plan::Value;
use freshet_scalar::calendar::{DAY, HOUR};
use serde_json::{Value as Json, json};

use super::unavailable::UNAVAILABLE;
use super::*;
use crate::kafka::testing::{Fed, check};

const EVENTS: &str = ", envelope = 'debezium'";
const FLATTENED: &str = ", envelope = 'debezium_flattened'";

/// Kafka Connect's schema of a field, from a type such as `string`, `MicroTime` or `Decimal 2`, with `[]` for an array.
fn schema(ty: &str) -> Json {
    let data = |name: &str, parameters| json!({"type": "bytes", "name": name, "parameters": parameters});
    match ty.split_once(' ').unwrap_or((ty, "")) {
        _ if let Some(items) = ty.strip_suffix("[]") => json!({"type": "array", "items": schema(items)}),
        ("Decimal", scale) => data("org.apache.kafka.connect.data.Decimal", json!({"scale": scale})),
        ("Bits", length) => data("io.debezium.data.Bits", json!({"length": length})),
        ("VariableScaleDecimal", _) => json!({"type": "struct", "name": "io.debezium.data.VariableScaleDecimal"}),
        ("Json", _) => json!({"type": "string", "name": "io.debezium.data.Json"}),
        ("unsigned", _) => json!({"type": "int64", "parameters": {"__debezium.source.column.type": "BIGINT UNSIGNED"}}),
        ("ZonedTimestamp" | "ZonedTime" | "Interval", _) => {
            json!({"type": "string", "name": format!("io.debezium.time.{ty}")})
        }
        _ if ty.starts_with(char::is_uppercase) => json!({"type": "int64", "name": format!("io.debezium.time.{ty}")}),
        _ => json!({"type": ty}),
    }
}

/// The lines of `values.txt`: the source's type or its connector, a value, a column's type, and the outcome.
fn values() -> impl Iterator<Item = [&'static str; 4]> {
    let lines = include_str!("values.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(|line| Vec::from_iter(line.split('|').map(str::trim)).try_into().unwrap())
}

/// An event and the two flattened records that have this value in the field `V`, each with the options of its table.
fn records(source: &str, value: &str) -> [(&'static str, String); 3] {
    let connector = source.strip_prefix('@');
    let (mut field, name) = (schema(source), connector.filter(|name| !name.is_empty()));
    field["field"] = "V".into();
    let of_row = json!({"type": "struct", "field": "after", "fields": [field]});
    let wrapped = |schema: &Json, json| {
        if connector.is_some() { json } else { format!(r#"{{"schema": {schema}, "payload": {json}}}"#) }
    };
    let (named, row) = (json!(name), format!(r#""id": 1, "V": {value}"#));
    let event = format!(r#"{{"op": "c", "source": {{"connector": {named}}}, "after": {{{row}}}}}"#);
    [
        (EVENTS, wrapped(&json!({"fields": [of_row]}), event)),
        (FLATTENED, wrapped(&of_row, format!(r#"{{{row}, "__connector": {named}}}"#))),
        ("", wrapped(&of_row, format!(r#"{{{row}, "__connector": {named}, "__deleted": "false"}}"#))),
    ]
}

#[test]
fn each_value_is_stored_as_the_source_has_it_or_is_refused() {
    let mut wrong = Vec::new();
    for [source, value, column, expected] in values() {
        let (column, option) =
            column.split_once(" WITH ").map_or((column, String::new()), |(ty, it)| (ty, format!(", {it}")));
        for (envelope, record) in records(source, value) {
            let found =
                Fed::new(&format!("id INT PRIMARY KEY, v {column}"), &format!("{envelope}{option}")).values(&[&record]);
            let is_right = match expected.strip_prefix("! ") {
                Some(words) => found[0].starts_with('!') && found[0].contains(words),
                None => found == [format!("+ 1, {expected}")],
            };
            if !is_right {
                wrong.push(format!("{source} {value} as {column}{envelope}: {found:?}, not {expected}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Any value in any encoding for any column, whole or cut short, is a row or an error.
#[test]
fn no_mismatch_of_value_and_column_panics() {
    let all = Vec::from_iter(values());
    for (step, [_, _, column, _]) in all.iter().enumerate() {
        let column = column.split(" WITH ").next().unwrap();
        let key = if step % 2 == 0 || column == "json" { "id" } else { "v" };
        let table = Fed::new(&format!("id INT, v {column}, PRIMARY KEY ({key})"), EVENTS);
        let event = |at: usize| records(all[at][0], all[(at * 7 + step) % all.len()][1])[0].1.clone();
        let events =
            Vec::from_iter((0..all.len()).map(event).flat_map(|it| [it[..it.len() - step % 40].to_owned(), it]));
        assert_eq!(table.values(&Vec::from_iter(events.iter().map(String::as_str))).len(), events.len());
    }
}

#[test]
fn debezium_timestamp_near_1970_has_wrong_unit() {
    use freshet_plan::TimestampUnit::{Microseconds, Milliseconds, Nanoseconds};
    let read = |count, places: Option<u8>, connector| match unit::encoding(
        count,
        (Type::Timestamp, places.map(Declared::Places).as_ref()),
        None,
        connector,
    ) {
        Ok(Encoding::Count(_, Milliseconds)) => Some(count * 1000),
        Ok(Encoding::Count(_, Microseconds)) => Some(count),
        Ok(Encoding::Count(_, Nanoseconds)) => Some(count / 1000),
        other => other.ok().map(|other| panic!("{other:?}")),
    };
    // Each hour from 1950 to 1989, and a day of each month from the year 1 to 9999.
    let near = (-7305 * DAY..7305 * DAY).step_by(HOUR as usize);
    for time in near.chain((-719_162 * DAY..2_932_897 * DAY).step_by(30 * DAY as usize)) {
        for connector in [Connector::Postgres, Connector::MySql, Connector::Oracle, Connector::Other] {
            assert_eq!([read(time / 1000, Some(3), connector), read(time, Some(6), connector)], [Some(time); 2]);
            let nanos = time.checked_mul(1000).filter(|_| matches!(connector, Connector::Oracle | Connector::Other));
            for count in [time / 1000, time].into_iter().chain(nanos) {
                assert!(read(count, None, connector).is_none_or(|stored| stored == time), "{count} from {connector:?}");
            }
        }
    }
}

#[test]
fn debezium_tombstone_misses_unusual_time() {
    let key = r#"{"AT": 11847427200000000}"#;
    let insert = |source: &str| format!(r#"{{"op": "c", {source} "after": {key}}}"#);
    let (unnamed, named) = (insert(""), insert(r#""source": {"connector": "postgresql"},"#));
    let found = Fed::new("at TIMESTAMP PRIMARY KEY", EVENTS).records(&[
        (key, Some(&unnamed)),
        (key, Some(&named)),
        (key, None),
    ]);
    check(found, &["+ 2345-06-07 00:00:00", "- 2345-06-07 00:00:00", "! the unit"]);
}

#[test]
fn debezium_update_leaves_old_key() {
    for (op, before, record_key, expected) in [
        ("u", r#"{"ID": 1}"#, r#"{"shop": 7}"#, "! changes the table's key"),
        ("u", r#"{"id": 1}"#, "", "! changes the table's key"),
        ("u", r#"{"id": 0}"#, r#"{"Id": 2}"#, "+ 2"),
        ("u", r#"{"id": 2}"#, "", "+ 2"),
        ("u", r#"{"id": null}"#, "", "+ 2"),
        ("u", "null", "", "+ 2"),
        ("d", r#"{"id": 0, "shop": 7}"#, r#"{"shop": 7}"#, "! filler"),
        ("d", r#"{"ID": 0}"#, r#"{"ID": 0}"#, "- 0"),
        ("t", "null", "", "! truncated"),
    ] {
        let event = format!(
            r#"{{"op": "{op}", "source": {{"connector": "postgresql"}}, "before": {before}, "after": {{"id": 2}}}}"#
        );
        check(Fed::new("id INT PRIMARY KEY", EVENTS).records(&[(record_key, Some(&event))]), &[expected]);
    }
}

#[test]
fn field_in_mixed_case_is_dropped() {
    let table = Fed::new("id INT PRIMARY KEY, deviceId TEXT, first_name TEXT", EVENTS);
    for (after, expected) in [
        (r#"{"ID": 1, "deviceId": "a", "FirstName": "b"}"#, "+ 1, a, b"),
        (r#"{"id": 1, "deviceId": "a", "DEVICEID": "b"}"#, "! twice"),
        (r#"{"id": 1, "device": {"deviceId": "a"}}"#, "! nested"),
        (r#"{"other": 1}"#, "! none of its fields"),
    ] {
        check(table.values(&[&format!(r#"{{"op": "c", "after": {after}}}"#)]), &[expected]);
    }
}

#[test]
fn an_update_that_needs_the_old_row_is_rejected_if_rows_expire() {
    let update = format!(r#"{{"op": "u", "after": {{"id": 1, "name": "{UNAVAILABLE}", "at": null}}}}"#);
    let options = format!("{EVENTS}, ttl_expiration_expression = 'at'");
    check(Fed::new("id INT PRIMARY KEY, name TEXT, at TIMESTAMPTZ", &options).values(&[&update]), &["! unavailable"]);
}

#[test]
fn flattened_delete_keeps_row() {
    let deleted = r#"{"id": 1, "name": null, "__deleted": "true"}"#;
    let unchanged = format!(r#"{{"id": 1, "name": "{UNAVAILABLE}"}}"#);
    let wrapped = format!(r#"{{"schema": {{}}, "payload": {deleted}}}"#);
    for (columns, record, expected) in [
        ("id INT PRIMARY KEY, name TEXT", deleted, "- 1, NULL"),
        ("id INT PRIMARY KEY, name TEXT", r#"{"id": 1, "__deleted": true}"#, "- 1, NULL"),
        ("id INT PRIMARY KEY, name TEXT", &wrapped, "- 1, NULL"),
        ("id INT PRIMARY KEY, name TEXT", r#"{"id": 1, "__deleted": "maybe"}"#, "! __deleted"),
        ("id INT PRIMARY KEY, name TEXT", r#"{"id": 1, "name": "__deleted"}"#, "+ 1, __deleted"),
        ("id INT, name TEXT", deleted, "! __deleted"),
        ("id INT PRIMARY KEY, __deleted BOOL", deleted, "+ 1, t"),
        ("id INT PRIMARY KEY, name TEXT", &unchanged, "~ 1, NULL"),
        ("id INT PRIMARY KEY, name TEXT NOT NULL", &unchanged, "! unavailable"),
        ("id INT, name TEXT", &unchanged, "! unavailable"),
        ("id INT, payload JSONB", r#"{"schema": {}, "payload": {"id": 1, "payload": "[2]"}}"#, "+ 1, [2]"),
        ("payload JSONB", r#"{"schema": {}, "payload": {"a": 1}}"#, r#"+ {"a": 1}"#),
    ] {
        check(Fed::new(columns, "").values(&[record]), &[expected]);
    }
}

#[test]
fn debezium_placeholder_overwrites_value() {
    let list = |item: fn(u8) -> String| format!("[{}]", Vec::from_iter(UNAVAILABLE.bytes().map(item)).join(","));
    let array = |scale: Option<i32>| Encoding::Array(scale.map_or(Encoding::Unknown, Encoding::Decimal).into());
    let map = format!(r#"{{"{UNAVAILABLE}":"{UNAVAILABLE}"}}"#);
    let hex = freshet_scalar::print(&Value::Bytes(UNAVAILABLE.into()), Type::Bytea);
    for (json, scale) in [
        (Json::from(&*map).to_string(), None),
        (map, None),
        (Json::from(BASE64_STANDARD.encode(UNAVAILABLE)).to_string(), None),
        (Json::from([&*hex]).to_string(), None),
        (Json::from(&hex[2..]).to_string(), None),
        (list(|byte| byte.to_string()), None),
        (list(|byte| format!("{byte}.0")), None),
        (list(|byte| format!(r#""{}""#, BASE64_STANDARD.encode((i16::from(byte) * 10).to_be_bytes()))), Some(1)),
        (list(|byte| format!(r#"{{"scale":0,"value":"{}"}}"#, BASE64_STANDARD.encode([byte]))), None),
    ] {
        assert!(is_unavailable(&json, &array(scale)), "{json}");
    }
    let quoted = format!(r#"{{"note":"{UNAVAILABLE}"}}"#);
    for json in [quoted, list(|byte| format!("{byte}.5")), list(|_| "95".to_owned()), "[95]".to_owned()] {
        assert!(!is_unavailable(&json, &array(None)), "{json}");
    }
}

#[test]
fn debezium_keys_merge_by_declaration() {
    for (ty, source, exact, inexact) in [
        ("timestamp(0)", "@", "1799049600000", "1799049600100"),
        ("timestamp(0)", "MicroTimestamp", "1799049600000000", "1799049600100000"),
        ("timestamptz(1)", "@", r#""2027-01-04T08:00:00.500000Z""#, r#""2027-01-04T08:00:00.510000Z""#),
        ("timestamp", "NanoTimestamp", "1799049600000001000", "1799049600000001100"),
        ("time(1)", "@", r#""04:00:10.000Z""#, r#""04:00:10.010Z""#),
        ("date", "@", "20000", r#""2027-01-04T08:00:00Z""#),
        ("varchar(2)", "@", r#""a ""#, r#""a  ""#),
        ("numeric(9, 1)", "@", r#""1.50""#, r#"{"scale": 2, "value": "ZQ=="}"#),
        ("numeric(9, 1)[]", "@", "[1.5, null]", "[1.5, 1.51]"),
        ("real", "@", "1.0E-4", "16777217"),
    ] {
        let table = Fed::new(&format!("v {ty} PRIMARY KEY"), EVENTS);
        let (exact, inexact) = (&records(source, exact)[0].1, &records(source, inexact)[0].1);
        check(table.values(&[exact, inexact]), &["+ *", "! the key"]);
        let [exact, inexact] =
            [exact, inexact].map(|event| event.replace(r#""c""#, r#""d""#).replace("after", "before"));
        check(table.values(&[&exact, &inexact]), &["- *", "! the key"]);
    }
}
