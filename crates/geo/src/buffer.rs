//! `ST_Buffer`. Lines and polygons are widened by `geo`, whose overlay library does its own trigonometry in software.

use std::f64::consts::PI;
use std::ops::ControlFlow;

use geo::algorithm::buffer::{BufferStyle, LineCap, LineJoin};
use geo::orient::Direction;
use geo::{Buffer, Coord, LineString, MapCoordsInPlace, MultiPolygon, Orient, Polygon, unary_union};

use crate::edges::Edges;
use crate::encoding::Writer;
use crate::shape::{Node, Path};
use crate::sphere::TangentPlane;
use crate::{Dimensions, Error, Kind, Rect, Result, Shape, build, require};

/// The sides of a circle, as in PostGIS.
const SIDES: u32 = 32;
/// The library can't be interrupted. These bound its time by about a second.
const POINTS_MAX: usize = 20_000;
const NEAR_PAIRS_MAX: usize = 250_000;

/// Of a `geometry`.
pub fn in_plane(shape: Shape, radius: f64) -> Result<Vec<u8>> {
    write(&widened(shape, radius)?, shape.srid())
}

/// Of a `geography`, in metres.
pub fn on_earth(shape: Shape, metres: f64) -> Result<Vec<u8>> {
    if shape.is_empty() {
        return in_plane(shape, metres);
    }
    let plane = TangentPlane::under(shape, metres).ok_or(Error::Unsupported(
        "the buffer of a geography must stay within 500 km of its middle; use ST_DWithin".into(),
    ))?;
    let project = |[x, y, ..]: &mut [f64; 4]| (*x, *y) = plane.project(Coord { x: *x, y: *y }).x_y();
    let mut areas = widened(Shape::stored(&build::changed(shape, 0, Dimensions::default(), project)?), metres)?;
    areas.map_coords_in_place(|point| plane.place(point));
    write(&areas, shape.srid())
}

fn widened(shape: Shape, radius: f64) -> Result<MultiPolygon> {
    let Some(Rect { low, high }) = Rect::around(shape.coords()) else { return Ok(MultiPolygon::empty()) };
    let size = (high[0] - low[0]).max(high[1] - low[1]) + radius.abs();
    require(radius.is_finite() && (size == 0.0 || (1e-30..1e30).contains(&size)), "a buffer's size is out of range")?;
    if shape.point_count() > POINTS_MAX || has_many_near_edges(shape, 2.0 * radius.abs()) {
        return Err(Error::TooLarge(
            "a shape has too many points, or too many within the radius of each other, for a buffer",
        ));
    }
    let angle = 2.0 * PI / f64::from(SIDES);
    let style = BufferStyle::new(radius).line_join(LineJoin::Round(angle)).line_cap(LineCap::Round(angle));
    let of_part = |part: Node| {
        freshet_limits::interruption_point();
        let mut paths = part.paths().map(|path: Path| LineString::from_iter(path.coords()));
        let first = paths.next().expect("a part is not empty");
        match part.kind {
            _ if first.0.iter().all(|it| *it == first.0[0]) => circle(first.0[0], radius),
            Kind::Polygon => Polygon::new(first, paths.collect()).buffer_with_style(style.clone()),
            _ => first.buffer_with_style(style.clone()),
        }
    };
    let mut parts = Vec::from_iter(shape.parts().map(|part| of_part(part).orient(Direction::Default)));
    Ok(if parts.len() == 1 { parts.remove(0) } else { unary_union(&parts) }.orient(Direction::Reversed))
}

/// The outlines of such edges may all cross.
fn has_many_near_edges(shape: Shape, reach: f64) -> bool {
    let (edges, mut pairs) = (Edges::of(shape), 0);
    let count = |_, _| {
        pairs += 1;
        if pairs > NEAR_PAIRS_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(reach) }
    };
    edges.near(&edges, reach, count).is_break()
}

/// Clockwise from the east.
fn circle(centre: Coord, radius: f64) -> MultiPolygon {
    let corner = |at: u32| {
        let (sin, cos) = libm::sincos(-2.0 * PI * f64::from(at) / f64::from(SIDES));
        let [x, y] = [cos, sin].map(|it| if it.abs() < 5e-16 { 0.0 } else { it });
        centre + Coord { x, y } * radius
    };
    MultiPolygon::from_iter((radius > 0.0).then(|| Polygon::new((0..SIDES).map(corner).collect(), Vec::new())))
}

fn write(areas: &MultiPolygon, srid: i32) -> Result<Vec<u8>> {
    let polygon = |out: &mut Writer, area: &Polygon| {
        let mut rings = [area.exterior()].into_iter().chain(area.interiors());
        out.list(Kind::Polygon, |out| {
            rings.try_for_each(|ring| out.ring(|out| ring.0.iter().try_for_each(|it| out.point(&[it.x, it.y]))))?;
            Ok(1 + area.interiors().len())
        })
    };
    let mut out = Writer::new(srid, Dimensions::default())?;
    match &areas.0[..] {
        [] => out.empty(Kind::Polygon)?,
        [only] => polygon(&mut out, only)?,
        all => {
            out.list(Kind::MultiPolygon, |out| all.iter().try_for_each(|it| polygon(out, it)).map(|()| all.len()))?
        }
    }
    Ok(out.finish())
}
