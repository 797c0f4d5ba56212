mod arrow_stream;
mod epoch;
mod names;
mod parquet;
mod text;
mod unreadable;

use freshet_formats::{Format, JsonRows, decode};
use freshet_plan::{Column, Table, Type};
use freshet_protocol::work::Operation;

/// A key `id`, and a value `v`.
fn table(ty: Type) -> Table {
    let columns = vec![Column { name: "id".into(), ty: Type::Int8 }, Column { name: "v".into(), ty }];
    Table {
        name: "t".into(),
        columns,
        key: Some(vec![0]),
        required: vec![0],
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
    }
}

/// The rows of an insert as JSON, or the error.
fn read(format: Format, ty: Type, body: impl AsRef<[u8]>) -> String {
    let mut json = Vec::new();
    match decode(format, body.as_ref(), &table(ty), Operation::Insert) {
        Err(error) => return error.to_string(),
        Ok(pieces) => {
            for piece in pieces {
                let rows = JsonRows::new(&piece, &[Type::Int8, ty]);
                for row in 0..piece[0].len() {
                    rows.write_row(row, &mut json);
                    let mut alone = Vec::new();
                    freshet_formats::write_value(&freshet_rows::value_at(&piece[1], row), ty, &mut alone);
                    assert!(json.ends_with(&[b",", &alone[..], b"]"].concat()), "a value is written as in its column");
                }
            }
        }
    }
    String::from_utf8(json).unwrap()
}

const MONEY: Type = Type::Numeric { precision: 6, scale: 2 };

/// Whether a batch that would take over 16 MiB says so before it takes them. Only what is announced counts here.
fn is_refused_early(format: Format, ty: Type, body: &[u8]) -> bool {
    let limit = |announced| if announced > 16 << 20 { Err(()) } else { Ok(()) };
    freshet_limits::supervise(limit, || decode(format, body, &table(ty), Operation::Insert)).is_err()
}
