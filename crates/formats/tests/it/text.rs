use freshet_formats::Format::{Csv, Ndjson};
use freshet_formats::{PIECE_ROWS_MAX, decode};
use freshet_plan::{Column, Element, Type};
use freshet_protocol::work::Operation;

use crate::{MONEY, read, table};

#[test]
fn json_values_are_read_and_written_as_the_interface_says() {
    for (ty, given, written) in [
        (Type::Bool, "true", "true"),
        (Type::Int2, "-7", "-7"),
        (Type::Int4, "1234567", "1234567"),
        (Type::Int4, "\"12\"", "12"),
        (Type::Int8, "-9223372036854775808", "-9223372036854775808"),
        (Type::Float4, "0.1", "0.1"),
        (Type::Float8, "25e-1", "2.5"),
        (Type::Float8, "\"NaN\"", "\"NaN\""),
        (Type::Float8, "\"-Infinity\"", "\"-Infinity\""),
        (MONEY, "12.5", "\"12.50\""),
        (MONEY, "\"-0.005\"", "\"-0.01\""),
        (MONEY, "1e3", "\"1000.00\""),
        (Type::Text, r#""a\"\u00e9\n""#, r#""a\"é\n""#),
        (Type::Text, r#"{"a": [1, "}"]}"#, r#""{\"a\": [1, \"}\"]}""#),
        (Type::Text, "null", "null"),
        (Type::Jsonb, r#"{"b": 1.50, "a": [null, "\u00e9"]}"#, r#"{"a": [null, "é"], "b": 1.50}"#),
        (Type::Jsonb, r#""a string""#, r#""a string""#),
        (Type::Json, r#"{"b":1,  "b":2}"#, r#"{"b":1,  "b":2}"#),
        (Type::Array(Element::Int4), r#"[1, "2", null]"#, "[1,2,null]"),
        (Type::Array(Element::Text), r#""{a,\"b c\"}""#, r#"["a","b c"]"#),
        (Type::Array(Element::Jsonb), r#"[[1], "a"]"#, r#"[[1],"a"]"#),
        (Type::Array(Element::Timestamp), "[1798761601500, null]", r#"["2027-01-01T00:00:01.5",null]"#),
        (Type::Timestamp, "1798761600123", r#""2027-01-01T00:00:00.123""#),
        (Type::TimestampTz, r#""1798761600123""#, r#""2027-01-01T00:00:00.123Z""#),
        (Type::Bytea, r#""\\x00ff""#, r#""\\x00ff""#),
        (Type::Uuid, "\"A0EEBC999C0B4EF8BB6D6BB9BD380A11\"", "\"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11\""),
        (Type::Date, "\"2027-01-04\"", "\"2027-01-04\""),
        (Type::Time, "\"8:00\"", "\"08:00:00\""),
        (Type::Timestamp, "\"2027-01-04 08:00:00.123456\"", "\"2027-01-04T08:00:00.123456\""),
        (Type::Timestamp, "\"1969-12-31T23:59:59.5\"", "\"1969-12-31T23:59:59.5\""),
        (Type::TimestampTz, "\"2027-01-04T08:00:00+02:00\"", "\"2027-01-04T06:00:00Z\""),
        (
            Type::Array(Element::TimestampTz),
            r#"["2027-01-04 08:00+02", "infinity"]"#,
            r#"["2027-01-04T06:00:00Z","infinity"]"#,
        ),
        (Type::Interval, "\"90 minutes\"", "\"01:30:00\""),
    ] {
        assert_eq!(read(Ndjson, ty, format!("{{\"v\": {given}, \"id\": 1}}")), format!("[1,{written}]"));
        assert_eq!(read(Ndjson, ty, format!("{{\"v\": {written}, \"id\": 1}}")), format!("[1,{written}]"));
    }
}

#[test]
fn json_rows_may_differ_in_layout() {
    let body =
        "{\"id\":1,\"v\":2}\r\n\n{ \"v\" : 4 , \"other\": [{}], \"\\u0069d\":  3 }\n{\"id\":5}\n{\"id\": 6,\"v\":7}";
    assert_eq!(read(Ndjson, Type::Int4, body), "[1,2][3,4][5,null][6,7]");
}

#[test]
fn a_bad_json_row_is_named() {
    for (line, error) in [
        (&br#"{"id": 2, "v": "many"}"#[..], r#"row 2, column "v": invalid input syntax for type integer: "many""#),
        (br#"{"id": 2, "v": 5000000000}"#, r#"row 2, column "v": value "5000000000" is out of range for type integer"#),
        (br#"{"v": 1.5, "id": 2}"#, r#"row 2, column "v": invalid input syntax for type integer: "1.5""#),
        (br#"{"v": 1}"#, r#"row 2, column "id": a value is required, but it is NULL or missing"#),
        (br#"{"id": 2, "id": 3, "v": 4}"#, r#"row 2, column "id": it is given twice"#),
        (br#"{"id": 2, "v": "#, r#"row 2, column "v": invalid JSON: expected a value"#),
        (br#"{"id": 2, "v": NaN}"#, r#"row 2, column "v": invalid JSON: NaN and Infinity must be in quotes"#),
        (br#"{"id": 2,}"#, "row 2: invalid JSON: expected another field, or the end of the object"),
        (br#"{"id": 2} {"id": 3}"#, "row 2: there is text after the object"),
        (
            b"[2]",
            "row 2: a line must be a JSON object, not an array; `jq -c '.[]'` puts an array's items on lines of their own",
        ),
        (b"{\n}", "row 2: a line must be a whole JSON object; `jq -c .` puts each object on one line"),
        (b"{\"id\": \"\xff\"}", "row 2: the text is not UTF-8"),
    ] {
        assert_eq!(read(Ndjson, Type::Int4, [b"{\"id\": 1, \"v\": 1}\n", line].concat()), error);
    }
}

#[test]
fn csv_tells_null_from_empty() {
    let body = "\u{feff}v,other,id\r\n,x,1\r\n\"\",,2\n\n\"a,\"\"b\"\"\nc\",,3";
    assert_eq!(read(Csv, Type::Text, body), r#"[1,null][2,""][3,"a,\"b\"\nc"]"#);
}

#[test]
fn csv_as_people_type_it_is_read_or_warned_of() {
    assert_eq!(read(Csv, Type::Text, "id,v\n1,a\n \t \r\n2,b\n  "), r#"[1,"a"][2,"b"]"#);
    let table = freshet_plan::Table { key: None, required: Vec::new(), ..table(Type::Text) };
    let warning = |body: &str| {
        freshet_formats::decode_with_defaults(
            Csv,
            body.as_bytes(),
            &[],
            &table,
            (Operation::Insert, Default::default()),
            &mut drop,
        )
        .unwrap()
    };
    assert!(warning("id,v\n1,a\n,\n").unwrap().contains("nothing but separators"));
    assert!(warning("id, v\n1, a\n").unwrap().contains("a space after each comma"));
    assert_eq!(warning("id,v\n,a\n1, \n"), None);
}

#[test]
fn csv_splits_a_row_at_a_stray_return() {
    for sound in ["id\r1\r2\r", "id\r\n1\n2\r", "id,v\r\r\n1,\r\r\n2,\r\r\n"] {
        assert_eq!(read(Csv, Type::Text, sound), "[1,null][2,null]");
    }
    for mixed in ["id\n1\r2\n", "id\r1\n2\r", "id,v\r\n1,a\r2,b\r\n"] {
        assert!(read(Csv, Type::Text, mixed).contains("carriage return"), "{mixed:?}");
    }
}

#[test]
fn csv_line_breaks_that_split_no_row_may_differ() {
    for sound in ["id\r1\r2\n", "id\r1\r2\r\n", "id,v\n\r1,\n\r2,\n\r"] {
        assert_eq!(read(Csv, Type::Text, sound), "[1,null][2,null]");
    }
}

#[test]
fn a_bad_csv_row_is_named() {
    for (body, error) in [
        (&b"id,v\n1,1\n2,12345\n"[..], r#"row 2, column "v": numeric field overflow"#),
        (b"id,v\n1,\xff\n", r#"row 1, column "v": the text is not UTF-8"#),
        (b"id,v\n1,\"2\n", r#"row 1, column "v": the quote is never closed"#),
        (b"id,v\n1\n", r#"row 1, column "v": the row has fewer fields than the header"#),
        (b"id,v\n1,2,3\n", "row 1: the row has more fields than the header"),
        (b"id,id\n1,2\n", r#"column "id": it is given twice"#),
        (
            b"1,2\n",
            r#"the header names none of the columns; the nearest to "1" is "v"; the first line must be the header"#,
        ),
    ] {
        assert_eq!(read(Csv, MONEY, body), error);
    }
}

#[test]
fn a_delete_reads_only_the_key() {
    let pieces = decode(Ndjson, br#"{"id": 1, "v": "many"}"#, &table(Type::Int4), Operation::Delete).unwrap();
    assert_eq!(pieces[0].iter().map(|column| column.null_count()).collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn a_piece_of_a_table_with_many_columns_has_few_rows() {
    let mut wide = table(Type::Int8);
    wide.columns.extend((0..1000).map(|number| Column { name: format!("c{number}"), ty: Type::Int8 }));
    let pieces = decode(Ndjson, "{\"id\": 1}\n".repeat(3000).as_bytes(), &wide, Operation::Insert).unwrap();
    let rows: Vec<_> = pieces.iter().map(|piece| piece[0].len()).collect();
    assert_eq!(rows.iter().sum::<usize>(), 3000);
    assert!(rows.iter().all(|rows| rows * wide.columns.len() * 8 <= 8 << 20), "{rows:?}");
}

#[test]
fn a_large_batch_comes_in_pieces() {
    let body = "{\"id\": 1}\n".repeat(PIECE_ROWS_MAX + 1);
    let pieces = decode(Ndjson, body.as_bytes(), &table(Type::Text), Operation::Insert).unwrap();
    assert_eq!(pieces.iter().map(|piece| piece[1].len()).collect::<Vec<_>>(), [PIECE_ROWS_MAX, 1]);
}

#[test]
fn missing_fields_count_towards_the_limit() {
    let mut wide = table(MONEY);
    wide.columns.extend((0..1000).map(|n| Column { name: format!("c{n}"), ty: MONEY }));
    let error = decode(Ndjson, "{\"id\":1}\n".repeat(40_000).as_bytes(), &wide, Operation::Insert).unwrap_err();
    assert!(error.reason.contains("512 MiB"), "{error}");
}

/// Also the case `copy_drops_a_column`, since `COPY` is read as CSV.
#[test]
fn copy_drops_spaced_column() {
    for (name, header) in [("v ", "id,\"v \""), ("v ", "id,v "), (" v", "\n v,id"), ("v", "id, v "), ("v", " \"v\",id")]
    {
        let mut table = crate::table(Type::Int8);
        table.columns[1].name = name.into();
        let insert = freshet_protocol::work::Operation::Insert;
        let pieces = freshet_formats::decode(Csv, format!("{header}\n1,1\n").as_bytes(), &table, insert).unwrap();
        assert_eq!(pieces[0][1].null_count(), 0, "{header:?}");
    }
}

/// The part of that case in which an array is sent as text.
#[test]
fn batch_fills_memory() {
    let row = format!(r#"{{"id": 1, "v": "{{{}0}}"}}"#, "0,".repeat(500_000));
    assert!(crate::is_refused_early(Ndjson, Type::Int4.array().unwrap(), row.as_bytes()));
}

#[test]
fn column_type_not_kept() {
    let table = freshet_plan::Table {
        declared: [(1, freshet_plan::Declared::Char(Some(4)))].into(),
        ..crate::table(Type::Text)
    };
    let insert = freshet_protocol::work::Operation::Insert;
    let pieces = freshet_formats::decode(Csv, b"id,v\n1, ab  \n", &table, insert).unwrap();
    assert_eq!(freshet_rows::value_at(&pieces[0][1], 0), freshet_plan::Value::Text(" ab".into()));
}

#[test]
fn a_timestamp_keeps_only_its_declared_places() {
    let table = freshet_plan::Table {
        declared: [(1, freshet_plan::Declared::Places(1))].into(),
        ..crate::table(Type::Timestamp)
    };
    let insert = freshet_protocol::work::Operation::Insert;
    let pieces = freshet_formats::decode(Csv, b"id,v\n1,1970-01-01 00:00:01.26\n", &table, insert).unwrap();
    assert_eq!(freshet_rows::value_at(&pieces[0][1], 0), freshet_plan::Value::Int(1_300_000));
}

#[test]
fn a_field_may_have_the_whole_name_of_a_column_that_was_cut() {
    let mut table = crate::table(Type::Text);
    let (cut, whole) = ("a".repeat(63), "a".repeat(70));
    table.columns[1].name.clone_from(&cut);
    table.whole_names.insert(1, whole.clone());
    let id = &table.columns[0].name;
    for (field, nulls) in [(&cut, 0), (&whole, 0), (&format!("{cut}_other"), 1)] {
        let body = format!(r#"{{"{id}": 1, "{field}": "x"}}"#);
        let insert = freshet_protocol::work::Operation::Insert;
        let pieces = freshet_formats::decode(freshet_formats::Format::Ndjson, body.as_bytes(), &table, insert).unwrap();
        assert_eq!(pieces[0][1].null_count(), nulls, "{field}");
    }
    // A table that is restored from a dump has only the cut name.
    table.whole_names.clear();
    assert!(table.takes_field(1, &whole));
}

#[test]
fn a_long_name_is_cut() {
    let table =
        freshet_plan::Table { declared: [(1, freshet_plan::Declared::Name)].into(), ..crate::table(Type::Text) };
    let (insert, csv) = (freshet_protocol::work::Operation::Insert, format!("id,v\n1,{}\n", "é".repeat(40)));
    let pieces = freshet_formats::decode(Csv, csv.as_bytes(), &table, insert).unwrap();
    assert_eq!(freshet_rows::value_at(&pieces[0][1], 0), freshet_plan::Value::Text("é".repeat(31)));
}

#[test]
fn a_varchar_loses_only_the_spaces_beyond_its_length() {
    let table = freshet_plan::Table {
        declared: [(1, freshet_plan::Declared::Varchar(Some(2)))].into(),
        ..crate::table(Type::Text)
    };
    let insert = freshet_protocol::work::Operation::Insert;
    let pieces = freshet_formats::decode(Csv, "id,v\n1,é   \n2,abc \n".as_bytes(), &table, insert).unwrap();
    let values = [0, 1].map(|row| freshet_rows::value_at(&pieces[0][1], row));
    assert_eq!(values, ["é ", "abc "].map(|text| freshet_plan::Value::Text(text.into())));
}

#[test]
fn a_table_of_an_imported_view_refuses_infinite_times() {
    let dates = Type::Array(freshet_plan::Element::Date);
    for (ty, finite, infinite) in [(Type::Timestamp, "2027-01-04", "-Infinity"), (dates, "{2027-01-04}", "{infinity}")]
    {
        let mut table = table(ty);
        let body = format!("id,v\n1,{finite}\n2,\n3,{infinite}\n");
        let rows = |table: &_| decode(Csv, body.as_bytes(), table, Operation::Insert);
        let columns = rows(&table).unwrap().remove(0);
        table.alterations.finite_for.insert(freshet_protocol::ViewId(1), "old".into());
        for error in [rows(&table).unwrap_err(), freshet_formats::check_finite(&table, &columns).unwrap_err()] {
            assert!(error.row == Some(3) && error.reason.contains("\"old\""), "{error}");
        }
    }
}
