//! One JSON object a line. A value is read as its text would be, so `12.5` and `"12.5"` are the same.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, Error, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::RowError;
use crate::target::Target;

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    let mut start = 0;
    for end in memchr::memchr_iter(b'\n', body).chain([body.len()]) {
        let line = body[start..end].trim_ascii();
        start = end + 1;
        if line.is_empty() {
            continue;
        }
        let line = simdutf8::basic::from_utf8(line).map_err(|_| target.error(0, None, "the text is not UTF-8"))?;
        let (mut json, mut refused) = (serde_json::Deserializer::from_str(line), None);
        let read = json.deserialize_map(Row { target, refused: &mut refused }).and_then(|()| json.end());
        read.map_err(|error| refused.unwrap_or_else(|| target.error(0, None, error)))?;
        target.end_row()?;
    }
    Ok(())
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Row<'a, 'b> {
    target: &'a mut Target<'b>,
    refused: &'a mut Option<RowError>,
}

impl<'de> Visitor<'de> for Row<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some((Text(name), value)) = map.next_entry::<Text, &RawValue>()? {
            let Some(column) = self.target.column(&name) else { continue };
            let text = match value.get() {
                "null" => continue,
                quoted if quoted.starts_with('"') => serde_json::from_str::<Text>(quoted).map_err(M::Error::custom)?.0,
                other => other.into(),
            };
            if let Err(error) = self.target.set(column, &text) {
                *self.refused = Some(error);
                return Err(M::Error::custom("refused"));
            }
        }
        Ok(())
    }
}
