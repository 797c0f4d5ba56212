//! Well-known binary, in either byte order, with PostGIS's flags or ISO's numbers for Z and M.

use super::Writer;
use crate::modifier::curves;
use crate::shape::{HAS_M, HAS_SRID, HAS_Z};
use crate::{Dimensions, Kind, Result, Shape, invalid, require};

pub fn from_wkb(bytes: &[u8]) -> Result<Vec<u8>> {
    let mut reader = Reader { rest: bytes, is_big_endian: false };
    let Header { kind, dimensions, srid } = reader.header()?;
    let mut out = Writer::new(srid, dimensions)?;
    reader.body(kind, &mut out)?;
    require(reader.rest.is_empty(), "invalid WKB: there are bytes after the shape").map(|()| out.finish())
}

pub(super) fn from_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |digit: u8| char::from(digit).to_digit(16);
    let (pairs, odd) = text.as_bytes().as_chunks();
    let bytes: Option<Vec<u8>> =
        pairs.iter().map(|&[high, low]| Some((digit(high)? << 4 | digit(low)?) as u8)).collect();
    from_wkb(&bytes.filter(|_| odd.is_empty()).ok_or_else(|| invalid("invalid WKB: it is not pairs of hex digits"))?)
}

/// A shape's text in PostgreSQL's protocol.
pub fn to_hex(shape: Shape) -> String {
    let digits = shape.bytes().iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.map(|digit| char::from(b"0123456789ABCDEF"[usize::from(digit)])).collect()
}

/// ISO's WKB, which has no SRID.
pub fn to_wkb(shape: Shape) -> Vec<u8> {
    let dimensions = shape.dimensions();
    let offset = 1000 * u32::from(dimensions.z) + 2000 * u32::from(dimensions.m);
    let mut out = Vec::with_capacity(shape.bytes().len());
    let mut nodes = shape.nodes();
    while let Some(node) = nodes.next() {
        let (kind, count) = (node.kind, if nodes.skip_if_empty(node) { 0 } else { node.count });
        out.push(1);
        out.extend((kind as u32 + offset).to_le_bytes());
        match (kind, count) {
            (Kind::Point, 0) => out.extend((0x7ff8_u64 << 48).to_le_bytes().repeat(dimensions.count())),
            (Kind::Point | Kind::LineString, 1) => {}
            _ => out.extend((count as u32).to_le_bytes()),
        }
        for path in node.paths() {
            out.extend((kind != Kind::Point).then(|| (path.len() as u32).to_le_bytes()).into_iter().flatten());
            out.extend(path.points().flatten().flat_map(f64::to_le_bytes));
        }
    }
    out
}

struct Header {
    kind: Kind,
    dimensions: Dimensions,
    srid: i32,
}

struct Reader<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
}

impl Reader<'_> {
    /// Returns them in little-endian order.
    fn take<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (&(mut bytes), rest) =
            self.rest.split_first_chunk().ok_or_else(|| invalid("invalid WKB: it ends too early"))?;
        self.rest = rest;
        if self.is_big_endian {
            bytes.reverse();
        }
        Ok(bytes)
    }

    fn word(&mut self) -> Result<u32> {
        self.take().map(u32::from_le_bytes)
    }

    fn header(&mut self) -> Result<Header> {
        let [order] = self.take()?;
        require(order <= 1, "invalid WKB: a shape must begin with its byte order, 0 or 1")?;
        self.is_big_endian = order == 0;
        let word = self.word()?;
        let number = word & !(HAS_Z | HAS_M | HAS_SRID);
        let kind = match (number / 1000, number % 1000) {
            (..4, 8..=17) => return Err(curves()),
            (..4, number) if let Some(kind) = Kind::numbered(number) => kind,
            _ => return Err(invalid(format!("invalid WKB: unknown type {number}"))),
        };
        let dimensions =
            Dimensions { z: word & HAS_Z != 0 || number / 1000 % 2 == 1, m: word & HAS_M != 0 || number >= 2000 };
        Ok(Header { kind, dimensions, srid: if word & HAS_SRID == 0 { 0 } else { self.word()? as i32 } })
    }

    fn point(&mut self, dimensions: Dimensions) -> Result<[f64; 4]> {
        let mut point = [0.0; 4];
        for ordinate in &mut point[..dimensions.count()] {
            *ordinate = f64::from_le_bytes(self.take()?);
        }
        Ok(point)
    }

    fn points(&mut self, out: &mut Writer) -> Result<()> {
        (0..self.word()?).try_for_each(|_| out.point(&self.point(out.dimensions)?))
    }

    fn body(&mut self, kind: Kind, out: &mut Writer) -> Result<()> {
        match kind {
            Kind::Point => match self.point(out.dimensions)? {
                [x, y, ..] if x.is_nan() && y.is_nan() => out.empty(kind),
                point => out.lone_point(&point),
            },
            Kind::LineString => out.line(|out| self.points(out)),
            _ => out.list(kind, |out| {
                let count = self.word()?;
                (0..count).try_for_each(|_| self.item(kind, out)).map(|()| count as usize)
            }),
        }
    }

    fn item(&mut self, of: Kind, out: &mut Writer) -> Result<()> {
        if of == Kind::Polygon {
            return out.ring(|out| self.points(out));
        }
        let Header { kind, dimensions, .. } = self.header()?;
        require(of.member().is_none_or(|member| member == kind), "invalid WKB: a member is of the wrong type")?;
        require(dimensions == out.dimensions, "can not mix dimensionality in a geometry")?;
        self.body(kind, out)
    }
}
