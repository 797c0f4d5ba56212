//! How two shapes lie to each other in the plane.
//!
//! PostGIS tests points against polygons itself, in plain floating point, and leaves all else to GEOS, whose tests are
//! exact. The two can disagree about a point that is a rounding error away from an edge, so this module divides the
//! cases in the same way.

use std::ops::ControlFlow;

use geo::kernels::{Kernel, Orientation, RobustKernel};
use geo::relate::IntersectionMatrix;
use geo::{Coord, Geometry, Intersects, Line, LineString, Point, Polygon, Relate, Validation};

use crate::edges::Edges;
use crate::shape::{Node, Path};
use crate::{Error, Kind, Rect, Result, Shape, invalid};

/// `geo` keeps every meeting of two edges in memory, and can't be interrupted. Neighbouring edges count too.
const CROSSINGS_MAX: usize = 1_000_000;
/// Its test of validity compares all pairs of a shape's rings, and all pairs of edges that lie above each other.
const SWEPT_PAIRS_MAX: usize = 10_000_000;
const RELATED_PATHS_MAX: usize = 1000;
const RELATED_POINTS_MAX: usize = 100_000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Location {
    Outside,
    OnEdge,
    Inside,
}

/// Positive if the point is left of the edge, and zero if it is in line with it.
#[inline]
fn side([a, b]: [Coord; 2], point: Coord) -> f64 {
    (b.x - a.x) * (point.y - a.y) - (point.x - a.x) * (b.y - a.y)
}

fn exact_side([a, b]: [Coord; 2], point: Coord) -> f64 {
    match RobustKernel::orient2d(a, b, point) {
        Orientation::CounterClockwise => 1.0,
        Orientation::Clockwise => -1.0,
        Orientation::Collinear => 0.0,
    }
}

/// How often a ring winds around a point. `None` if the point is on it.
#[inline]
fn winding(
    edges: impl Iterator<Item = [Coord; 2]>,
    point: Coord,
    side: impl Fn([Coord; 2], Coord) -> f64,
) -> Option<i32> {
    let mut turns = 0;
    for [a, b] in edges.filter(|[a, b]| (a.y <= point.y || b.y <= point.y) && (a.y >= point.y || b.y >= point.y)) {
        let side = side([a, b], point);
        if side == 0.0 && (a.x <= point.x || b.x <= point.x) && (a.x >= point.x || b.x >= point.x) {
            return None;
        }
        turns += i32::from(point.y < b.y && side > 0.0) - i32::from(point.y < a.y && side < 0.0);
    }
    Some(turns)
}

/// Where a point is among a shape's polygons. `encloses` says whether a ring does, or gives `None` for a point on it.
#[inline]
fn locate_by(shape: Shape, encloses: impl Fn(Path) -> Option<bool>) -> Location {
    let in_polygon = |polygon: Node| {
        let mut rings = polygon.paths().enumerate();
        let decided = rings.find_map(|(at, ring)| match encloses(ring) {
            None => Some(Location::OnEdge),
            Some(is_inside) => (is_inside != (at == 0)).then_some(Location::Outside),
        });
        decided.unwrap_or(Location::Inside)
    };
    let polygons = shape.parts().filter(|part| part.kind == Kind::Polygon);
    polygons.map(in_polygon).find(|it| *it != Location::Outside).unwrap_or(Location::Outside)
}

/// As PostGIS locates a point.
fn locate(shape: Shape, point: Coord) -> Location {
    freshet_limits::interruption_point();
    locate_by(shape, |ring| encloses(ring, point))
}

#[inline]
fn encloses(ring: Path, point: Coord) -> Option<bool> {
    winding(ring.edges().filter(|[a, b]| a != b), point, side).map(|turns| turns != 0)
}

/// The ring that keeps a point out of a polygon, if one does. PostGIS measures the distance only to that one.
pub(crate) fn separating_ring<'a>(polygon: Node<'a>, point: Coord) -> Option<Path<'a>> {
    polygon
        .paths()
        .enumerate()
        .find(|(at, ring)| encloses(*ring, point).unwrap_or(true) != (*at == 0))
        .map(|(_, ring)| ring)
}

/// As GEOS does. It also differs where a ring crosses itself, and so winds twice around a point.
fn locate_exactly(shape: Shape, point: Coord) -> Location {
    freshet_limits::interruption_point();
    locate_by(shape, |ring| winding(ring.edges(), point, exact_side).map(|turns| turns % 2 != 0))
}

fn starts(shape: Shape) -> impl Iterator<Item = Coord> {
    shape.parts().filter_map(|part| part.paths().flat_map(Path::coords).next())
}

/// Whether a point, line or polygon of `inner` begins in a polygon of `outer`, as PostGIS decides that for a distance.
pub(crate) fn has_part_inside(outer: Shape, inner: Shape) -> bool {
    starts(inner).any(|point| locate(outer, point) == Location::Inside)
}

fn is_polygons_and_points(a: Shape, b: Shape) -> bool {
    a.kind().is_one_or_many(Kind::Polygon) && b.kind().is_one_or_many(Kind::Point)
}

/// As `&&`, which compares rounded boxes and ignores the SRIDs.
pub fn boxes_overlap(a: Shape, b: Shape) -> bool {
    a.bounds().zip(b.bounds()).is_some_and(|(a, b)| {
        let ([a_low, a_high], [b_low, b_high]) = (a.rounded(), b.rounded());
        (0..2).all(|axis| a_low[axis] <= b_high[axis] && b_low[axis] <= a_high[axis])
    })
}

/// Both boxes, if they meet.
fn meeting_bounds(a: Shape, b: Shape) -> Result<Option<(Rect, Rect)>> {
    a.check_srids(b).map(|()| a.bounds().zip(b.bounds()).filter(|(a, b)| a.gap(b) <= 0.0))
}

fn edges_meet([a, b]: [Coord; 2], [c, d]: [Coord; 2]) -> bool {
    Line::new(a, b).intersects(&Line::new(c, d))
}

pub fn intersects(a: Shape, b: Shape) -> Result<bool> {
    if meeting_bounds(a, b)?.is_none() {
        return Ok(false);
    }
    if let Some((polygons, points)) = [(a, b), (b, a)].into_iter().find(|(a, b)| is_polygons_and_points(*a, *b)) {
        return Ok(points.coords().any(|point| locate(polygons, point) != Location::Outside));
    }
    let begins_in = |outer, inner| starts(inner).any(|point| locate_exactly(outer, point) != Location::Outside);
    let stop_at_meeting = |a, b| if edges_meet(a, b) { ControlFlow::Break(()) } else { ControlFlow::Continue(0.0) };
    Ok(begins_in(a, b) || begins_in(b, a) || Edges::of(a).near(&Edges::of(b), 0.0, stop_at_meeting).is_break())
}

/// Whether no point of `inner` is outside `outer`.
pub fn covers(outer: Shape, inner: Shape) -> Result<bool> {
    if !meeting_bounds(outer, inner)?.is_some_and(|(outer, inner)| outer.covers(&inner)) {
        Ok(false)
    } else if is_polygons_and_points(outer, inner) {
        Ok(inner.coords().all(|point| locate(outer, point) != Location::Outside))
    } else if inner.kind() == Kind::Point {
        intersects(outer, inner)
    } else {
        Ok(matrix(outer, inner)?.is_covers())
    }
}

/// Like [`covers`], but `inner` must not lie wholly on the boundary.
pub fn contains(outer: Shape, inner: Shape) -> Result<bool> {
    if !meeting_bounds(outer, inner)?.is_some_and(|(outer, inner)| outer.covers(&inner)) {
        Ok(false)
    } else if is_polygons_and_points(outer, inner) {
        let inside_yet = |is_any_inside, point| match locate(outer, point) {
            Location::Outside => None,
            location => Some(is_any_inside || location == Location::Inside),
        };
        Ok(inner.coords().try_fold(false, inside_yet) == Some(true))
    } else {
        Ok(matrix(outer, inner)?.is_contains())
    }
}

fn matrix(a: Shape, b: Shape) -> Result<IntersectionMatrix> {
    let (first, second) = (valid(a)?, valid(b)?);
    let (edges, mut crossings) = ([a, b].map(Edges::of), 0);
    // A valid line may cross itself.
    for (ours, theirs) in [(0, 0), (0, 1), (1, 1)] {
        let counted = edges[ours].near(&edges[theirs], 0.0, |a, b| {
            crossings += usize::from(edges_meet(a, b));
            if crossings > CROSSINGS_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(0.0) }
        });
        if counted.is_break() {
            return Err(Error::TooLarge(
                "the edges of these shapes cross too often to tell whether one holds the other",
            ));
        }
    }
    Ok(first.relate(&second))
}

/// The shape as `geo` has it. Its matrix is defined only for valid shapes.
fn valid(shape: Shape) -> Result<Geometry> {
    if shape.point_count() > RELATED_POINTS_MAX || shape.paths().count() > RELATED_PATHS_MAX {
        return Err(Error::TooLarge(
            "whether a shape holds a line or a polygon is limited to 100,000 points and 1,000 parts in each",
        ));
    }
    if Edges::of(shape).pairs_in_sweep() > SWEPT_PAIRS_MAX {
        return Err(Error::TooLarge("too many edges of a shape lie above each other to tell whether it is valid"));
    }
    let line = |path: Path| {
        let mut coords = Vec::from_iter(path.coords());
        coords.dedup();
        LineString(coords)
    };
    let polygon = |part: Node| {
        let mut rings = part.paths().map(line);
        Polygon::new(rings.next().expect("it is not empty"), rings.collect())
    };
    let geometry = match shape.kind().member().unwrap_or(shape.kind()) {
        Kind::Point => Geometry::MultiPoint(shape.coords().map(Point).collect()),
        Kind::LineString => Geometry::MultiLineString(shape.paths().map(line).collect()),
        Kind::Polygon => Geometry::MultiPolygon(shape.parts().map(polygon).collect()),
        _ => return Err(Error::Unsupported("this predicate is not supported for a GeometryCollection".into())),
    };
    if geometry.is_valid() {
        Ok(geometry)
    } else {
        Err(invalid("this predicate needs valid shapes, and one crosses itself or has no extent"))
    }
}
