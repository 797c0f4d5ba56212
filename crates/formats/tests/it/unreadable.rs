use std::io::Write;

use freshet_formats::Format::{Arrow, Csv, Json, Ndjson, Parquet};
use freshet_plan::Type;

use crate::read;

#[test]
fn a_separator_that_is_not_read_is_named() {
    for (body, name) in [
        ("id;v\tw\r\n1;2,5\r\n", "semicolons"),
        ("sep=;\nid;v\n1;2\n", "semicolons"),
        ("x,id\tv\n1\t2\n", "tabs"),
        ("id|v\n1|2\n", "vertical bars"),
    ] {
        assert!(read(Csv, Type::Text, body).contains(name), "{body}");
    }
    assert_eq!(read(Csv, Type::Text, "id,a;b,v\n1,,x;y\n"), r#"[1,"x;y"]"#);
}

#[test]
fn an_encoding_or_a_compression_that_is_not_read_is_named() {
    let utf16 = |text: &str, bytes: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(bytes));
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(b"id\n1\n").unwrap();
    let gzip = gzip.finish().unwrap();
    for (formats, body, name) in [
        (&[Csv, Ndjson][..], &utf16("\u{feff}id\r\n1\r\n", u16::to_le_bytes)[..], "UTF-16LE"),
        (&[Csv, Ndjson], &utf16("\u{feff}{\"id\": 1}", u16::to_be_bytes), "UTF-16BE"),
        (&[Csv, Ndjson], &utf16("id\n1\n", u16::to_le_bytes), "UTF-16"),
        (&[Csv, Ndjson, Arrow, Parquet], &gzip, "gzip"),
        (&[Csv, Ndjson], b"\x28\xb5\x2f\xfd\x04\x58\x29\0\0", "zstd"),
        (&[Csv, Ndjson], b"PK\x03\x04\x14\0\0\0", "zip"),
        (&[Csv, Ndjson, Arrow], b"PAR1\x15\0", "Parquet"),
        (&[Arrow], b"ARROW1\0\0", "Feather"),
        (&[Csv], b"BZh,id\n1,x\n", "row 1"),
    ] {
        for &format in formats {
            let error = read(format, Type::Text, body);
            assert!(error.contains(name), "{name} as {format:?}: {error}");
        }
    }
}

#[test]
fn a_header_chooses_semicolons_or_tabs() {
    for body in
        ["id;v\r\n1;2,5\r\n", "\"a,b\";\"id\";\"v\"\n;1;\"2,5\"\n", "id\tv\n1\t2,5\n", "\t\"id\"\tv\n0\t1\t2,5\n"]
    {
        assert_eq!(read(Csv, Type::Text, body), r#"[1,"2,5"]"#, "{body}");
    }
    assert_eq!(read(Csv, Type::Text, "id\t\n1\n"), "[1,null]");
    assert!(read(Csv, Type::Float8, "id;v\n1;2,5\n").contains("2,5"));
}

#[test]
fn json_is_an_object_or_an_array_of_them_on_any_lines() {
    let (one, two) = ("{\n  \"id\": 1\n,\r\n  \"v\": \"]\"\n}", "{\"v\": null, \"id\": 2}");
    for body in [format!(" [ {one} ,\n{two}]\n"), format!("{one}{two}"), format!("[][{one}] {two}")] {
        assert_eq!(read(Json, Type::Text, &body), r#"[1,"]"][2,null]"#, "{body}");
    }
    assert_eq!(read(Json, Type::Text, "[ ]"), "");
    for rest in [",]", "", ",", "{}]", ", 7]", ",[{}]]", "],", "]]"] {
        assert!(read(Json, Type::Text, format!("[{one}{rest}")).contains("row 2"), "{rest}");
    }
}
