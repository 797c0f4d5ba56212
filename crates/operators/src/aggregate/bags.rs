//! The calls that need all of a group's values: a minimum that may be retracted, a percentile, a joined text.

use freshet_plan::{AggregateFunction, TotalsCall, Value};
use freshet_rows::{Changes, Codec, Field, varint};
use freshet_state::{Key, Rows, Tables};

const VALUES: u8 = 0;

/// In place of a result, for a scalar subquery with several rows. No value is encoded so.
pub const TOO_MANY_ROWS: &[u8] = &[0];

pub struct Bags<'a> {
    tables: Tables<'a>,
    key: Vec<u8>,
}

impl<'a> Bags<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables, key: Vec::new() }
    }

    /// Applies changes to the bag of a group's `index`th call, and writes its result in place of the one `kept`.
    /// A result is encoded as [`result_field`] says, or empty if it is NULL.
    pub fn update<'b>(
        &mut self,
        group: Key,
        index: usize,
        (call, fields): (&TotalsCall, &[Field]),
        kept: &[u8],
        changes: impl Iterator<Item = &'b [u8]>,
        out: &mut Vec<u8>,
    ) {
        let mut changes = changes.flat_map(Changes::read).peekable();
        if changes.peek().is_none() {
            return varint::put_bytes(out, kept);
        }
        self.key.clear();
        self.key.extend_from_slice(group.bytes());
        varint::put(&mut self.key, index as u64);
        let key = Key::new(group.vnode(), &self.key);
        let mut table = self.tables.index(VALUES);
        changes.for_each(|(value, count)| _ = table.add(key, value, count));
        let values = table.rows(key);
        let first = values.iter().next().map(|(value, _)| value).unwrap_or_default();
        match &call.function {
            _ if values.is_empty() => varint::put_bytes(out, &[]),
            AggregateFunction::Single if values.iter().take(2).map(|(_, count)| count).sum::<i64>() > 1 => {
                varint::put_bytes(out, TOO_MANY_ROWS);
            }
            AggregateFunction::Percentile { fraction, continuous, .. } => {
                let result = percentile(values, fields[0], f64::from_bits(*fraction), *continuous);
                varint::put_bytes(out, &Codec::new([result_field(call)]).encode_values(&[result]));
            }
            AggregateFunction::StringAgg { separator, .. } => {
                varint::put_bytes(
                    out,
                    &Codec::new([result_field(call)]).encode_values(&[joined(values, fields, separator)]),
                );
            }
            _ => varint::put_bytes(out, first),
        }
    }
}

pub fn result_field(call: &TotalsCall) -> Field {
    Field { descending: call.function == AggregateFunction::Max, ..Field::row(call.ty) }
}

fn percentile(values: Rows, field: Field, fraction: f64, continuous: bool) -> Value {
    let len: i64 = values.iter().map(|(_, count)| count).sum();
    let at = |position: f64| {
        let mut seen = 0;
        let found = values.iter().find(|(_, count)| {
            seen += count;
            seen as f64 > position
        });
        found.map_or(Value::Null, |(value, _)| Codec::new([field]).values(value).remove(0))
    };
    if !continuous {
        return at((fraction * len as f64).ceil() - 1.0);
    }
    let position = fraction * (len - 1) as f64;
    match (at(position.floor()), at(position.ceil())) {
        (Value::Float(low), Value::Float(high)) if position.fract() != 0.0 => {
            let (low, high) = (f64::from_bits(low), f64::from_bits(high));
            Value::Float((low + position.fract() * (high - low)).to_bits())
        }
        (low, _) => low,
    }
}

fn joined(values: Rows, fields: &[Field], separator: &str) -> Value {
    let columns = Codec::new(fields.iter().copied()).decode(values.iter().map(|(value, _)| value));
    let texts = arrow::array::AsArray::as_string::<i32>(&columns[fields.len() - 1]);
    let repeated = values.iter().enumerate().flat_map(|(row, (_, count))| (0..count).map(move |_| texts.value(row)));
    Value::Text(repeated.collect::<Vec<_>>().join(separator))
}
