//! Shapes as WKT, WKB and GeoJSON. The readers treat their input as hostile: each streams into a [`Writer`], and
//! allocates nothing by a count that the input states.

mod geojson;
mod number;
mod wkb;
mod wkt;
mod writer;

pub use self::geojson::{from_geojson, to_geojson};
pub use self::wkb::{from_wkb, to_hex, to_wkb};
pub use self::wkt::{to_ewkt, to_wkt};
pub(crate) use self::writer::{Writer, checked_srid};
use crate::{Result, Shape, build, invalid};

/// Reads WKT or WKB in hexadecimal, either of which may follow `SRID=n;`, or GeoJSON.
pub fn from_text(text: &str) -> Result<Vec<u8>> {
    let text = text.trim_ascii();
    let (srid, text) = match text.split_at_checked(5) {
        Some((start, rest)) if start.eq_ignore_ascii_case("SRID=") => {
            let split = rest.split_once(';').and_then(|(srid, rest)| Some((srid.trim_ascii().parse().ok()?, rest)));
            split.ok_or_else(|| invalid("parse error - invalid geometry: SRID= needs a number and a semicolon"))?
        }
        _ => (0, text),
    };
    let bytes = match text.bytes().next() {
        Some(b'0') => wkb::from_hex(text)?,
        Some(b'{') => from_geojson(text, 0)?,
        _ => return wkt::from_wkt(text, srid),
    };
    if srid == 0 { Ok(bytes) } else { build::with_srid(Shape::stored(&bytes), srid) }
}
