//! PostGIS's `geometry` and `geography`: their encodings, measures and predicates. Start at [`Shape`].
//!
//! - A value is stored as little-endian EWKB, which is also what PostGIS sends. Every value comes from the one writer
//!   that checks it, so a [`Shape`] reads its bytes in place and trusts them.
//! - A result has the same bits on every machine. So this crate uses only IEEE arithmetic and `libm`, and never the
//!   standard library's trigonometry, which is the platform's. That rules out `geo`'s own geodesics.
//! - A released function never changes, since stored views retract what it computed.

mod boxes;
pub mod buffer;
pub mod build;
mod edges;
mod encoding;
mod modifier;
pub mod plane;
mod rect;
pub mod relate;
mod shape;
mod space;
pub mod sphere;
mod spheroid;

use std::borrow::Cow;

pub use boxes::{BoxKey, BoxTree};
pub use encoding::{from_geojson, from_text, from_wkb, to_ewkt, to_geojson, to_hex, to_wkb, to_wkt};
pub use modifier::Modifier;
pub use rect::Rect;
pub use shape::{Dimensions, Kind, Shape};
pub use space::Space;

/// The SRID of longitudes and latitudes on the WGS 84 spheroid. Every `geography` has it.
pub const WGS_84: i32 = 4326;

/// Why a shape or a call is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Error {
    Invalid(Cow<'static, str>),
    /// PostGIS would accept it.
    Unsupported(Cow<'static, str>),
    TooLarge(&'static str),
}

pub type Result<T> = std::result::Result<T, Error>;

fn invalid(message: impl Into<Cow<'static, str>>) -> Error {
    Error::Invalid(message.into())
}

fn require(holds: bool, message: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(invalid(message)) }
}
