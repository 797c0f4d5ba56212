//! Makes shapes from numbers and from other shapes.

use geo::Coord;

use crate::encoding::Writer;
use crate::{Dimensions, Kind, Rect, Result, Shape};

/// A point from its X and Y, which Z and then M may follow.
pub fn point(ordinates: &[f64], srid: i32) -> Result<Vec<u8>> {
    let mut out = Writer::new(srid, Dimensions { z: ordinates.len() > 2, m: ordinates.len() > 3 })?;
    out.lone_point(ordinates).map(|()| out.finish())
}

pub(crate) fn point_or_empty(place: Option<Coord>, srid: i32) -> Result<Vec<u8>> {
    let mut out = Writer::new(srid, Dimensions::default())?;
    match place {
        Some(Coord { x, y }) => out.lone_point(&[x, y])?,
        None => out.empty(Kind::Point)?,
    }
    Ok(out.finish())
}

/// As `ST_MakeEnvelope`.
pub fn rectangle([left, bottom]: [f64; 2], [right, top]: [f64; 2], srid: i32) -> Result<Vec<u8>> {
    let corners = [[left, bottom], [left, top], [right, top], [right, bottom], [left, bottom]];
    let mut out = Writer::new(srid, Dimensions::default())?;
    out.list(Kind::Polygon, |out| out.ring(|out| corners.iter().try_for_each(|it| out.point(it))).map(|()| 1))?;
    Ok(out.finish())
}

/// As `ST_Envelope`: the bounding box as a polygon, or as a line or a point if it is no more than that.
pub fn envelope(shape: Shape) -> Result<Vec<u8>> {
    let Some(Rect { low, high }) = shape.bounds() else { return Ok(shape.bytes().to_vec()) };
    let mut out = Writer::new(shape.srid(), Dimensions::default())?;
    match [0, 1].map(|axis| low[axis] == high[axis]) {
        [true, true] => out.lone_point(&low)?,
        [false, false] => return rectangle(low, high, shape.srid()),
        _ => out.line(|out| out.point(&low).and_then(|()| out.point(&high)))?,
    }
    Ok(out.finish())
}

pub(crate) fn changed(
    shape: Shape,
    srid: i32,
    dimensions: Dimensions,
    change: impl Fn(&mut [f64; 4]),
) -> Result<Vec<u8>> {
    let mut out = Writer::new(srid, dimensions)?;
    out.copy(&mut shape.nodes(), &change).map(|()| out.finish())
}

pub fn with_srid(shape: Shape, srid: i32) -> Result<Vec<u8>> {
    changed(shape, srid, shape.dimensions(), |_| {})
}

/// As `ST_Force2D`.
pub fn flat(shape: Shape) -> Result<Vec<u8>> {
    if shape.is_empty() {
        let mut out = Writer::new(shape.srid(), Dimensions::default())?;
        return out.empty(shape.kind()).map(|()| out.finish());
    }
    changed(shape, shape.srid(), Dimensions::default(), |_| {})
}

/// As `ST_Multi`.
pub fn multiple(shape: Shape) -> Result<Vec<u8>> {
    let Some(kind) = Kind::numbered(shape.kind() as u32 + 3).filter(|kind| kind.member() == Some(shape.kind())) else {
        return Ok(shape.bytes().to_vec());
    };
    let mut out = Writer::new(shape.srid(), shape.dimensions())?;
    out.list(kind, |out| if shape.is_empty() { Ok(0) } else { out.copy(&mut shape.nodes(), &|_| {}).map(|()| 1) })?;
    Ok(out.finish())
}
