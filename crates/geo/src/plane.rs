//! The measures of a `geometry`, in the units of its coordinates. The formulas round as PostGIS's do.

use std::ops::ControlFlow;

use geo::{Coord, Intersects, Line};

use crate::edges::Edges;
use crate::relate::{has_part_inside, separating_ring};
use crate::shape::{Node, Path};
use crate::{Kind, Rect, Result, Shape, build, require};

fn between(a: Coord, b: Coord) -> f64 {
    libm::hypot(b.x - a.x, b.y - a.y)
}

fn edge_length([a, b]: [Coord; 2]) -> f64 {
    ((a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y)).sqrt()
}

/// The edge's point that is nearest to `point`, and how far that is.
fn nearest_on([a, b]: [Coord; 2], point: Coord) -> (Coord, f64) {
    let (along, offset) = (b - a, point - a);
    let square = along.x * along.x + along.y * along.y;
    match (offset.x * along.x + offset.y * along.y) / square {
        1.0.. => (b, between(point, b)),
        fraction if fraction > 0.0 => {
            (a + along * fraction, ((offset.x * along.y - offset.y * along.x) / square).abs() * square.sqrt())
        }
        _ => (a, between(point, a)),
    }
}

fn to_edge(point: Coord, edge: [Coord; 2]) -> f64 {
    nearest_on(edge, point).1
}

/// PostGIS picks a line's nearest edge by this, and its rounding decides between two that are equally near.
fn square_to_edge(point: Coord, [a, b]: [Coord; 2]) -> f64 {
    let dot = |a: Coord, b: Coord| a.x * b.x + a.y * b.y;
    let (along, offset) = (b - a, point - a);
    let across = offset.x * along.y - offset.y * along.x;
    match dot(offset, along) {
        ..=0.0 => dot(offset, offset),
        ahead if ahead >= dot(along, along) => dot(point - b, point - b),
        _ => across * across / dot(along, along),
    }
}

fn to_part(point: Coord, part: Node) -> f64 {
    freshet_limits::interruption_point();
    let path = if part.kind == Kind::Polygon { separating_ring(part, point) } else { part.paths().next() };
    path.and_then(|path| path.edges().map(|edge| to_edge(point, edge)).reduce(f64::min)).unwrap_or(0.0)
}

/// As `ST_Distance`. `None` if either is empty.
pub fn distance(a: Shape, b: Shape) -> Result<Option<f64>> {
    a.check_srids(b)?;
    if let Some((a, b)) = a.as_point().zip(b.as_point()) {
        return Ok(Some(between(a, b)));
    } else if a.is_empty() || b.is_empty() {
        return Ok(None);
    } else if let Some((points, other)) =
        [(a, b), (b, a)].into_iter().find(|(a, _)| a.kind().is_one_or_many(Kind::Point))
    {
        return Ok(points
            .coords()
            .flat_map(|point| other.parts().map(move |part| to_part(point, part)))
            .reduce(f64::min));
    } else if has_part_inside(a, b) || has_part_inside(b, a) {
        return Ok(Some(0.0));
    }
    let mut least = f64::INFINITY;
    let found = Edges::of(a).near(&Edges::of(b), least, |[a, b], [c, d]| {
        if Line::new(a, b).intersects(&Line::new(c, d)) {
            return ControlFlow::Break(());
        }
        let ends = [to_edge(a, [c, d]), to_edge(b, [c, d]), to_edge(c, [a, b]), to_edge(d, [a, b])];
        least = ends.into_iter().fold(least, f64::min);
        ControlFlow::Continue(least)
    });
    Ok(Some(found.continue_value().unwrap_or(0.0)))
}

/// As `ST_DWithin`.
pub fn is_within(a: Shape, b: Shape, reach: f64) -> Result<bool> {
    require(reach >= 0.0 || reach.is_nan(), "Tolerance cannot be less than zero")?;
    Ok(distance(a, b)?.is_some_and(|distance| distance <= reach))
}

/// A box that meets that of every shape within `reach` of this one, with room for the rounding of [`distance`].
pub fn surroundings(shape: Shape, reach: f64) -> Option<Rect> {
    let Rect { low, high } = if shape.kind() == Kind::Point { shape.bounds() } else { Rect::around(shape.coords()) }?;
    let magnitude = low.into_iter().chain(high).map(f64::abs).fold(0.0, f64::max);
    let margin = 1e-12 * magnitude + if reach > 0.0 { reach * (1.0 + 1e-12) } else { 0.0 };
    Some(Rect { low: low.map(|it| it - margin), high: high.map(|it| it + margin) })
}

/// Adds up the edges of a shape's parts of these kinds.
pub(crate) fn sum_of_edges(shape: Shape, kinds: &[Kind], length: impl Fn([Coord; 2]) -> f64) -> f64 {
    let of_part = |part: Node| part.paths().map(|path| path.edges().map(&length).sum::<f64>()).sum::<f64>();
    shape.parts().filter(|part| kinds.contains(&part.kind)).map(of_part).fold(0.0, |sum, part| sum + part)
}

pub fn length(shape: Shape) -> f64 {
    sum_of_edges(shape, &[Kind::LineString], edge_length)
}

pub fn perimeter(shape: Shape) -> f64 {
    sum_of_edges(shape, &[Kind::Polygon], edge_length)
}

pub fn area(shape: Shape) -> f64 {
    let of_ring = |ring: Path| {
        let origin = ring.coords().next().expect("a ring has points").x;
        let terms = ring.edges().zip(ring.coords().skip(2)).map(|([a, b], c)| (b.x - origin) * (a.y - c.y));
        (terms.sum::<f64>() / 2.0).abs()
    };
    let of_polygon = |polygon: Node| polygon.paths().map(of_ring).reduce(|rest, hole| rest - hole);
    shape.parts().filter(|part| part.kind == Kind::Polygon).filter_map(of_polygon).fold(0.0, |sum, part| sum + part)
}

/// As `ST_Azimuth`: radians clockwise from north. `None` if the points are the same.
pub fn azimuth(from: Shape, to: Shape) -> Result<Option<f64>> {
    require(from.kind() == Kind::Point && to.kind() == Kind::Point, "Argument must be POINT geometries")?;
    from.check_srids(to)?;
    require(!from.is_empty() && !to.is_empty(), "Error extracting point")?;
    let ends = from.as_point().zip(to.as_point()).filter(|(from, to)| from != to);
    let turn = std::f64::consts::TAU;
    Ok(ends.map(|(from, to)| libm::fmod(turn + turn / 4.0 - libm::atan2(to.y - from.y, to.x - from.x), turn)))
}

/// The arguments of `ST_LineLocatePoint`. `None` if either is empty.
pub(crate) fn line_and_point<'a>(line: Shape<'a>, point: Shape) -> Result<Option<(Path<'a>, Coord)>> {
    require(line.kind() == Kind::LineString, "line_locate_point: 1st arg isn't a line")?;
    require(point.kind() == Kind::Point, "line_locate_point: 2nd arg isn't a point")?;
    line.check_srids(point).map(|()| line.paths().next().zip(point.as_point()))
}

/// How far along a path its first point of least `distance` is, from 0 to 1. `nearest` gives an edge's point, and that distance.
pub(crate) fn fraction_along(
    path: Path,
    nearest: impl Fn([Coord; 2]) -> (Coord, f64),
    length: impl Fn([Coord; 2]) -> f64,
) -> f64 {
    let (mut least, mut along, mut total) = (f64::INFINITY, 0.0, 0.0);
    for edge in path.edges() {
        let (point, distance) = nearest(edge);
        if distance < least {
            (least, along) = (distance, total + length([edge[0], point]));
        }
        total += length(edge);
    }
    match total > 0.0 {
        true => (along / total).min(1.0),
        // PostGIS has the point at the end of the first edge then.
        false => f64::from(path.len() == 2),
    }
}

/// As `ST_LineLocatePoint`.
pub fn locate_on_line(line: Shape, point: Shape) -> Result<Option<f64>> {
    Ok(line_and_point(line, point)?.map(|(path, point)| {
        fraction_along(path, |edge| (nearest_on(edge, point).0, square_to_edge(point, edge)), edge_length)
    }))
}

/// As `ST_LineInterpolatePoint`, for a line without Z or M.
pub fn point_along(line: Shape, fraction: f64) -> Result<Vec<u8>> {
    require((0.0..=1.0).contains(&fraction), "line_interpolate_point: 2nd arg isn't within [0,1]")?;
    require(line.kind() == Kind::LineString, "line_interpolate_point: 1st arg isn't a line")?;
    if line.dimensions().count() > 2 {
        return Err(crate::Error::Unsupported("ST_LineInterpolatePoint with Z or M is not supported".into()));
    }
    let (total, mut passed) = (length(line), 0.0);
    let inside = line.paths().flat_map(Path::edges).filter(|_| fraction < 1.0).find_map(|[a, b]| {
        let (before, share) = (passed, between(a, b) / total);
        passed += share;
        (fraction < passed).then(|| a + (b - a) * ((fraction - before) / share))
    });
    build::point_or_empty(inside.or_else(|| line.coords().last()), line.srid())
}
