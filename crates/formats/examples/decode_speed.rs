//! Times each format on one batch of events: `cargo run --release -p freshet-formats --example decode_speed [SEED]`.

use std::fmt::Write;
use std::hint::black_box;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use freshet_formats::{Format, JsonRows, decode};
use freshet_plan::{Column, Table, Type};
use freshet_protocol::work::Operation;
use rand::prelude::*;

const ROWS: usize = 10_000;
const ROUNDS: usize = 200;

fn main() {
    let mut rng = StdRng::seed_from_u64(std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("a seed")));
    let names = ["seen_at", "truck_id", "carrier_id", "port_id", "cargo", "speed_kph", "temp_c"];
    let types = [Type::Timestamp, Type::Int8, Type::Int4, Type::Int4, Type::Text, Type::Int4, Type::Float8];
    let columns = names.iter().zip(types).map(|(name, ty)| Column { name: (*name).into(), ty }).collect();
    let table = Table {
        name: "pings".into(),
        columns,
        key: None,
        required: vec![],
        declared: Default::default(),
        whole_names: Default::default(),
        watermark: None,
        retention: None,
        expiry: None,
        history: None,
        timestamp_unit: None,
        replaces_rows: false,
        version_column: None,
        constraints: Default::default(),
        alterations: Default::default(),
    };

    let (mut ndjson, mut csv) = (String::new(), names.join(",") + "\n");
    for _ in 0..ROWS {
        let [second, micros, truck, carrier, port, speed] =
            [60, 1_000_000, 500_000, 150, 300, 130].map(|n| rng.random_range(0..n));
        let at = format!("2027-01-04T08:00:{second:02}.{micros:06}");
        let cargo = ["dry", "reefer", "tank", "empty"].choose(&mut rng).unwrap();
        let temp = (*cargo == "reefer").then(|| format!("{:.1}", rng.random_range(-25.0..10.0)));
        let (temp, json_temp) = (temp.as_deref().unwrap_or(""), temp.as_deref().unwrap_or("null"));
        writeln!(csv, "{at},{truck},{carrier},{port},{cargo},{speed},{temp}").unwrap();
        write!(ndjson, r#"{{"seen_at": "{at}", "truck_id": {truck}, "carrier_id": {carrier}, "port_id": {port}, "#)
            .unwrap();
        writeln!(ndjson, r#""cargo": "{cargo}", "speed_kph": {speed}, "temp_c": {json_temp}}}"#).unwrap();
    }
    let read = |format, body: &[u8]| decode(format, body, &table, Operation::Insert).unwrap().remove(0);
    let expected = read(Format::Csv, csv.as_bytes());
    let batch = RecordBatch::try_from_iter(names.into_iter().zip(expected.clone())).unwrap();
    let mut arrow = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    arrow.write(&batch).unwrap();

    let camel_case = ndjson.replace("_at", "At").replace("_id", "Id").replace("_kph", "Kph").replace("_c", "C");
    assert_eq!(read(Format::Ndjson, camel_case.as_bytes()), expected);
    time("camelCase JSON", || drop(black_box(read(Format::Ndjson, camel_case.as_bytes()))));
    let sparse = camel_case.replace(r#", "cargo": "dry""#, "").replace('}', r#", "unit": {"make": "x", "age": 3}}"#);
    time("sparse, nested", || drop(black_box(read(Format::Ndjson, sparse.as_bytes()))));
    for (format, body) in
        [(Format::Ndjson, ndjson.into()), (Format::Csv, csv.into()), (Format::Arrow, arrow.into_inner().unwrap())]
    {
        assert_eq!(read(format, &body), expected);
        time(&format!("{format:?}"), || drop(black_box(read(format, &body))));
    }
    let (json, mut out) = (JsonRows::new(&expected, &types), Vec::new());
    time("writing JSON", || {
        out.clear();
        (0..ROWS).for_each(|row| json.write_row(row, &mut out));
    });
}

fn time(name: &str, mut batch: impl FnMut()) {
    let start = Instant::now();
    (0..ROUNDS).for_each(|_| batch());
    println!("{name:>14}: {:6.1} ns a row", start.elapsed().as_nanos() as f64 / (ROUNDS * ROWS) as f64);
}
