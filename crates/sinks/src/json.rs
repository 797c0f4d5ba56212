//! Writes rows as JSON objects, with values as subscribers get them.

use freshet_formats::JsonRows;
use freshet_plan::{SinkView, visible};

/// Some of a view's columns, each with its position and its name as the start of a member.
pub struct Members(Vec<(usize, String)>);

impl Members {
    pub fn of(view: &SinkView, positions: impl IntoIterator<Item = usize>) -> Members {
        let member = |at: usize| (at, format!("{}:", serde_json::Value::from(&*view.columns[at].name)));
        Members(positions.into_iter().map(member).collect())
    }

    pub fn all(view: &SinkView) -> Members {
        Members::of(view, 0..visible(&view.columns).len())
    }

    /// Appends the row as an object, or `null` for none.
    pub fn write(&self, rows: &JsonRows, row: Option<usize>, out: &mut Vec<u8>) {
        let Some(row) = row else { return out.extend_from_slice(b"null") };
        out.push(b'{');
        for (number, (position, name)) in self.0.iter().enumerate() {
            if number > 0 {
                out.push(b',');
            }
            out.extend_from_slice(name.as_bytes());
            rows.write_value(row, *position, out);
        }
        out.push(b'}');
    }
}
