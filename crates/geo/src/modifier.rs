//! What a column allows, as in `geometry(Point, 4326)`.

use std::fmt;

use crate::encoding::{Writer, checked_srid};
use crate::{Dimensions, Error, Kind, Result, Shape, WGS_84, build, invalid, sphere};

/// A type's modifier, as PostGIS numbers it in `pg_attribute.atttypmod`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Modifier(pub i32);

impl Modifier {
    /// It allows any shape.
    pub const NONE: Modifier = Modifier(-1);

    /// Reads what stands between the parentheses.
    pub fn parse(words: &[String], is_geography: bool) -> Result<Modifier> {
        let (name, srid) = match words {
            [] => return Ok(Self::NONE),
            [name] => (name, 0),
            [name, srid] => (name, srid.parse().map_err(|_| invalid("the SRID of a type must be an integer"))?),
            _ => return Err(invalid("a geometry type has at most two modifiers")),
        };
        let (stem, Dimensions { z, m }) = Dimensions::split(name.trim());
        let kind = match Kind::named(stem) {
            Some(kind) => kind as i32,
            None if stem.eq_ignore_ascii_case("geometry") => 0,
            None => return Err(unknown_kind(stem, invalid(format!("Invalid geometry type modifier: {name:.64}")))),
        };
        let srid = if is_geography { sphere::checked_srid(srid)? } else { checked_srid(srid)? };
        Ok(Modifier(srid << 8 | kind << 2 | i32::from(z) << 1 | i32::from(m)))
    }

    /// Whether [`Modifier::parse`] can give one that PostGIS has given.
    pub fn is_supported(self, is_geography: bool) -> bool {
        self == Self::NONE
            || (self.kind().is_some() || self.kind_number() == 0) && (!is_geography || self.srid() == WGS_84)
    }

    pub fn is_point(self) -> bool {
        self.kind() == Some(Kind::Point)
    }

    fn srid(self) -> i32 {
        self.0 >> 8
    }

    fn kind_number(self) -> u32 {
        (self.0 >> 2 & 0x3f) as u32
    }

    fn kind(self) -> Option<Kind> {
        Kind::numbered(self.kind_number())
    }

    fn dimensions(self) -> Dimensions {
        Dimensions { z: self.0 & 2 != 0, m: self.0 & 1 != 0 }
    }

    /// The shape as such a column stores it. One without an SRID gets the column's, and a single one becomes a multiple.
    pub fn apply(self, bytes: Vec<u8>) -> Result<Vec<u8>> {
        if self == Self::NONE {
            return Ok(bytes);
        }
        let shape = Shape::stored(&bytes);
        let (srid, kind, has, needs) = (shape.srid(), shape.kind(), shape.dimensions(), self.dimensions());
        if self.srid() != 0 && srid != self.srid() {
            return match srid {
                0 => self.apply(build::with_srid(shape, self.srid())?),
                _ => Err(invalid(format!("Geometry SRID ({srid}) does not match column SRID ({})", self.srid()))),
            };
        }
        match self.kind().filter(|wanted| *wanted != kind) {
            None => {}
            Some(wanted) if wanted.member() == Some(kind) => return self.apply(build::multiple(shape)?),
            // Some programs write an empty point like this.
            Some(Kind::Point) if kind == Kind::MultiPoint && shape.is_empty() => {
                let mut out = Writer::new(srid, has)?;
                out.empty(Kind::Point)?;
                return self.apply(out.finish());
            }
            Some(wanted) => {
                let (kind, wanted) = (kind.name(), wanted.name());
                return Err(invalid(format!("Geometry type ({kind}) does not match column type ({wanted})")));
            }
        }
        match [('Z', has.z, needs.z), ('M', has.m, needs.m)].into_iter().find(|(_, has, needs)| has != needs) {
            Some((letter, true, _)) => Err(invalid(format!("Geometry has {letter} dimension but column does not"))),
            Some((letter, ..)) => Err(invalid(format!("Column has {letter} dimension but geometry does not"))),
            None => Ok(bytes),
        }
    }
}

/// With its parentheses, as it follows the type's name.
impl fmt::Display for Modifier {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (name, suffix) = (self.kind().map_or("Geometry", Kind::name), self.dimensions().suffix());
        match self.srid() {
            ..0 => Ok(()),
            0 => write!(out, "({name}{suffix})"),
            srid => write!(out, "({name}{suffix},{srid})"),
        }
    }
}

/// The error for a name that is not a [`Kind`]'s.
pub(crate) fn unknown_kind(name: &str, otherwise: Error) -> Error {
    const OF_POSTGIS: &str =
        "CircularString CompoundCurve CurvePolygon MultiCurve MultiSurface PolyhedralSurface Triangle Tin";
    if OF_POSTGIS.split(' ').any(|known| known.eq_ignore_ascii_case(name)) { curves() } else { otherwise }
}

pub(crate) fn curves() -> Error {
    Error::Unsupported("curves, triangles and surfaces are not supported".into())
}
