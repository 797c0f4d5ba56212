//! The measures and predicates of a `geography`, in metres.
//!
//! As in PostGIS, an edge is an arc of a great circle, and the nearest points of two shapes are found on a sphere. Only
//! the distance between those is measured on the spheroid.

use std::f64::consts::{FRAC_PI_2, PI};

use geo::Coord;
use libm::{atan2, sincos};

use crate::plane::{fraction_along, line_and_point, sum_of_edges};
use crate::shape::{Node, Path};
use crate::spheroid::{self, ECCENTRICITY_SQUARED, EQUATORIAL_RADIUS, MEAN_RADIUS};
use crate::{Error, Kind, Rect, Result, Shape, WGS_84, build, invalid, require};

/// Places that are no more than so many radians apart, which is 0.3 µm, are the same. PostGIS has this tolerance too.
const TOUCHING: f64 = 5e-14;

/// On which figure of the earth a length is measured.
#[derive(Clone, Copy, PartialEq)]
pub enum Earth {
    Sphere,
    Spheroid,
}

impl Earth {
    fn length(self, edge: [Coord; 2]) -> f64 {
        match self {
            Self::Sphere => MEAN_RADIUS * Vector::of(edge[0]).angle(Vector::of(edge[1])),
            Self::Spheroid => spheroid::distance(edge),
        }
    }

    /// The smaller of the two parts into which a ring divides the earth.
    fn enclosed(self, ring: Path) -> f64 {
        let radius_squared = if self == Self::Sphere { MEAN_RADIUS * MEAN_RADIUS } else { spheroid::mean_square() };
        let (mut sum, mut turned) = (0.0, 0.0);
        for [a, b] in ring.edges() {
            let eastwards = libm::remainder(b.x - a.x, 360.0);
            turned += eastwards;
            sum += eastwards.signum()
                * match self {
                    Self::Sphere => {
                        let [from, to] = [a, b].map(|it| libm::tan(it.y.to_radians() / 2.0));
                        radius_squared * spheroid::turning([from, to], eastwards.abs().to_radians())
                    }
                    Self::Spheroid => spheroid::area_to_equator([a, b]),
                };
        }
        let hemisphere = 2.0 * PI * radius_squared;
        let part = if turned.abs() > 180.0 { (hemisphere - sum.abs()).abs() } else { sum.abs() };
        part.min((2.0 * hemisphere - part).abs())
    }
}

pub(crate) fn degrees_between(a: Coord, b: Coord) -> f64 {
    Vector::of(a).angle(Vector::of(b)).to_degrees()
}

pub(crate) fn checked_srid(srid: i32) -> Result<i32> {
    match srid {
        ..=0 | WGS_84 => Ok(WGS_84),
        _ => Err(invalid(format!("a geography must have the SRID 4326, and not {srid}"))),
    }
}

/// A `geometry` as a `geography`. As in PostGIS, coordinates that are out of range wrap around.
pub fn from_geometry(shape: Shape) -> Result<Vec<u8>> {
    let wrap = |[x, y, ..]: &mut [f64; 4]| {
        (*x, *y) = (nudged(*x, 180.0), nudged(*y, 90.0));
        if x.abs() > 180.0 || y.abs() > 90.0 {
            (*x, *y) = (longitude(*x), latitude(*y));
        }
    };
    let bytes = build::changed(shape, checked_srid(shape.srid())?, shape.dimensions(), wrap)?;
    let is_antipodal = |[a, b]: [Coord; 2]| {
        (a.y + b.y).abs() < 1e-9 && (((a.x - b.x).abs() - 180.0).abs() < 1e-9 || a.y.abs() > 90.0 - 1e-9)
    };
    let has_antipodes = Shape::stored(&bytes).paths().flat_map(Path::edges).any(is_antipodal);
    require(!has_antipodes, "Antipodal (180 degrees long) edge detected!").map(|()| bytes)
}

/// Takes a rounding error beyond the limit for the limit itself.
fn nudged(degrees: f64, limit: f64) -> f64 {
    if degrees.abs() <= limit + 1e-10 { degrees.clamp(-limit, limit) } else { degrees }
}

fn longitude(degrees: f64) -> f64 {
    match libm::remainder(degrees, 360.0) {
        -180.0 => 180.0,
        degrees => degrees + 0.0,
    }
}

fn latitude(degrees: f64) -> f64 {
    match longitude(degrees) {
        degrees if degrees.abs() > 90.0 => 180_f64.copysign(degrees) - degrees,
        degrees => degrees,
    }
}

/// From the centre of a sphere whose radius is 1.
#[derive(Clone, Copy)]
struct Vector([f64; 3]);

impl Vector {
    fn of(place: Coord) -> Vector {
        let ((sin_x, cos_x), (sin_y, cos_y)) = (sincos(place.x.to_radians()), sincos(place.y.to_radians()));
        Vector([cos_y * cos_x, cos_y * sin_x, sin_y])
    }

    fn place(self) -> Coord {
        let [x, y, z] = self.0;
        Coord { x: atan2(y, x).to_degrees(), y: atan2(z, libm::hypot(x, y)).to_degrees() }
    }

    fn plus(self, factor: f64, other: Vector) -> Vector {
        Vector([0, 1, 2].map(|axis| self.0[axis] + factor * other.0[axis]))
    }

    fn minus(self, other: Vector) -> Vector {
        self.plus(-1.0, other)
    }

    fn dot(self, Vector([x, y, z]): Vector) -> f64 {
        self.0[0] * x + self.0[1] * y + self.0[2] * z
    }

    fn cross(self, Vector([d, e, f]): Vector) -> Vector {
        let [a, b, c] = self.0;
        Vector([b * f - c * e, c * d - a * f, a * e - b * d])
    }

    /// The cross product of two places. The difference keeps it precise when they are close.
    fn normal(self, other: Vector) -> Vector {
        self.cross(other.minus(self))
    }

    fn length(self) -> f64 {
        self.dot(self).sqrt()
    }

    /// `None` if it is too short to have a direction.
    fn unit(self) -> Option<Vector> {
        let length = self.length();
        (length > 1e-15).then(|| Vector(self.0.map(|part| part / length)))
    }

    fn angle(self, other: Vector) -> f64 {
        atan2(self.normal(other).length(), self.dot(other))
    }

    /// The straight distance, which orders pairs as their angles do.
    fn chord(self, other: Vector) -> f64 {
        self.minus(other).length()
    }
}

/// A place, with its coordinates unless it was computed.
#[derive(Clone, Copy)]
struct Place {
    vector: Vector,
    given: Option<Coord>,
}

impl Place {
    fn of(given: Coord) -> Place {
        Place { vector: Vector::of(given), given: Some(given) }
    }

    fn coord(self) -> Coord {
        self.given.unwrap_or_else(|| self.vector.place())
    }
}

#[derive(Clone, Copy)]
struct Arc {
    ends: [Place; 2],
    /// The pole on its left. `None` if it is a point.
    pole: Option<Vector>,
}

impl Arc {
    fn new(from: Place, to: Place) -> Arc {
        Arc { ends: [from, to], pole: from.vector.normal(to.vector).unit() }
    }

    /// The sine of a place's angle from the great circle, which is positive on its left.
    fn height(&self, point: Vector) -> f64 {
        self.pole.map_or(0.0, |pole| pole.dot(point.minus(self.ends[0].vector)))
    }

    fn nearest(&self, point: Vector) -> Place {
        let [from, to] = self.ends;
        let is_abreast =
            |pole: &Vector| from.vector.normal(point).dot(*pole) > 0.0 && to.vector.normal(point).dot(*pole) < 0.0;
        match self.pole.filter(is_abreast).and_then(|pole| point.plus(-self.height(point), pole).unit()) {
            Some(vector) => Place { vector, given: None },
            None if from.vector.chord(point) <= to.vector.chord(point) => from,
            None => to,
        }
    }

    /// Whether each has the other's ends on both of its sides, and they meet on this side of the earth.
    fn crosses(&self, other: &Arc) -> bool {
        let [a, b] = self.ends.map(|end| other.height(end.vector));
        let [c, d] = other.ends.map(|end| self.height(end.vector));
        [a, -b, -c, d].iter().all(|it| *it > TOUCHING / 2.0) || [a, -b, -c, d].iter().all(|it| *it < -TOUCHING / 2.0)
    }
}

fn arcs(path: Path) -> impl Iterator<Item = Arc> {
    let mut places = path.coords().map(Place::of);
    let mut last = places.next().expect("a path has points");
    let lone = (path.len() == 1).then(|| Arc::new(last, last));
    places.map(move |next| Arc::new(std::mem::replace(&mut last, next), next)).chain(lone)
}

/// The middle of the box around some places, unless one of them is a quarter turn or more away from it.
fn centre(places: &[Vector]) -> Option<Vector> {
    let extreme =
        |axis: usize, pick: fn(f64, f64) -> f64| places.iter().map(|it| it.0[axis]).reduce(pick).unwrap_or(0.0);
    let centre = Vector([0, 1, 2].map(|axis| extreme(axis, f64::min) + extreme(axis, f64::max) + 0.0)).unit()?;
    places.iter().all(|place| place.dot(centre) > 1e-6).then_some(centre)
}

/// Whether a point is in a polygon, unless it is on an edge. The inside is the part within the ring's hemisphere.
fn encloses(polygon: Node, point: Vector) -> Result<bool> {
    for (at, ring) in polygon.paths().enumerate() {
        let corners = Vec::from_iter(ring.coords().map(Vector::of));
        let centre = centre(&corners)
            .ok_or(Error::Unsupported("a geography polygon that spans a hemisphere is not supported".into()))?;
        // Seen from the middle of the earth, on the plane that touches it at the centre, each edge is straight.
        let axis = Vector(if centre.0[2].abs() < 0.5 { [0.0, 0.0, 1.0] } else { [1.0, 0.0, 0.0] });
        let (east, north) = (axis.cross(centre), centre.cross(axis.cross(centre)));
        let project = |place: Vector| Coord { x: place.dot(east), y: place.dot(north) } / place.dot(centre);
        let is_inside = point.dot(centre) > 1e-7 && {
            let origin = project(point);
            let edges = corners.windows(2).map(|ends| [project(ends[0]) - origin, project(ends[1]) - origin]);
            let crossed = edges.filter(|[a, b]| (a.y > 0.0) != (b.y > 0.0) && (a.x * b.y > a.y * b.x) == (b.y > 0.0));
            crossed.count() % 2 == 1
        };
        if is_inside != (at == 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn has_part_inside(outer: Shape, inner: Shape) -> Result<bool> {
    for polygon in outer.parts().filter(|part| part.kind == Kind::Polygon) {
        for start in inner.parts().filter_map(|part| part.paths().flat_map(Path::coords).next()) {
            freshet_limits::interruption_point();
            if encloses(polygon, Vector::of(start))? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The nearest points of two shapes that are not empty. `None` if the shapes meet.
fn nearest(a: Shape, b: Shape) -> Result<Option<[Coord; 2]>> {
    if let Some((a, b)) = a.as_point().zip(b.as_point()) {
        let is_far = (a.y - b.y).abs() > 1e-9 || Vector::of(a).chord(Vector::of(b)) > TOUCHING;
        return Ok(is_far.then_some([a, b]));
    } else if has_part_inside(a, b)? || has_part_inside(b, a)? {
        return Ok(None);
    }
    let (few, many) = if a.bytes().len() <= b.bytes().len() { (a, b) } else { (b, a) };
    let (kept, mut least, mut pair) = (Vec::from_iter(few.paths().flat_map(arcs)), f64::INFINITY, None);
    for arc in many.paths().flat_map(arcs) {
        freshet_limits::interruption_point();
        for other in &kept {
            for (from, to) in [(&arc, other), (other, &arc)] {
                for end in &from.ends[..if from.pole.is_some() { 2 } else { 1 }] {
                    let found = to.nearest(end.vector);
                    if end.vector.chord(found.vector) < least {
                        (least, pair) = (end.vector.chord(found.vector), Some([*end, found]));
                    }
                }
            }
            if least <= TOUCHING || arc.crosses(other) {
                return Ok(None);
            }
        }
    }
    Ok(pair.map(|pair| pair.map(Place::coord)))
}

/// As `<->` on the sphere. `None` if either is empty.
pub fn exact_distance(a: Shape, b: Shape, earth: Earth) -> Result<Option<f64>> {
    if a.is_empty() || b.is_empty() {
        return Ok(None);
    }
    Ok(Some(nearest(a, b)?.map_or(0.0, |pair| earth.length(pair))))
}

/// As `ST_Distance`, which rounds to 10 nm.
pub fn distance(a: Shape, b: Shape, earth: Earth) -> Result<Option<f64>> {
    Ok(exact_distance(a, b, earth)?.map(|metres| (metres * 1e8).round() / 1e8))
}

/// As `ST_DWithin`.
pub fn is_within(a: Shape, b: Shape, metres: f64, earth: Earth) -> Result<bool> {
    Ok(exact_distance(a, b, earth)?.is_some_and(|distance| distance <= metres))
}

pub fn intersects(a: Shape, b: Shape) -> Result<bool> {
    Ok(!a.is_empty() && !b.is_empty() && nearest(a, b)?.is_none())
}

pub fn covers(outer: Shape, inner: Shape) -> Result<bool> {
    let is_supported = outer.kind().is_one_or_many(Kind::Polygon) && inner.kind() == Kind::Point;
    if !is_supported && !outer.is_empty() && !inner.is_empty() {
        return Err(Error::Unsupported("ST_Covers of geographies is supported only for polygons and a point".into()));
    }
    intersects(outer, inner)
}

/// As in PostGIS, a collection has the sum of all its edges both for its length and for its perimeter.
fn edges_of(shape: Shape, kind: Kind, earth: Earth) -> f64 {
    let kinds = if shape.kind() == Kind::GeometryCollection { &[Kind::LineString, Kind::Polygon][..] } else { &[kind] };
    sum_of_edges(shape, kinds, |edge| earth.length(edge))
}

pub fn length(shape: Shape, earth: Earth) -> f64 {
    edges_of(shape, Kind::LineString, earth)
}

pub fn perimeter(shape: Shape, earth: Earth) -> f64 {
    edges_of(shape, Kind::Polygon, earth)
}

/// In square metres.
pub fn area(shape: Shape, earth: Earth) -> f64 {
    let of_polygon = |part: Node| part.paths().map(|ring| earth.enclosed(ring)).reduce(|rest, hole| rest - hole);
    shape.parts().filter(|part| part.kind == Kind::Polygon).filter_map(of_polygon).fold(0.0, |sum, part| sum + part)
}

/// As `&&`, which compares boxes in space, with axes through the earth's centre, rounded as those in a plane are.
pub fn boxes_overlap(a: Shape, b: Shape) -> bool {
    let sides = |shape: Shape| shape.parts().map(box_in_space).reduce(|a, b| [0, 1, 2].map(|it| span(a[it], b[it])));
    let rounded = |[low, high]: [f64; 2]| Rect { low: [low; 2], high: [high; 2] }.rounded().map(|it| it[0]);
    let meet = |(a, b): ([f32; 2], [f32; 2])| a[0] <= b[1] && b[0] <= a[1];
    sides(a).zip(sides(b)).is_some_and(|(a, b)| a.map(rounded).into_iter().zip(b.map(rounded)).all(meet))
}

fn span(a: [f64; 2], b: [f64; 2]) -> [f64; 2] {
    [a[0].min(b[0]), a[1].max(b[1])]
}

/// The least and the greatest value along each axis.
fn box_in_space(part: Node) -> [[f64; 2]; 3] {
    let mut sides = [[1.0, -1.0]; 3];
    for arc in part.paths().flat_map(arcs) {
        for (axis, side) in sides.iter_mut().enumerate() {
            let ends = [-1.0, 1.0].map(|end| Vector([0, 1, 2].map(|it| if it == axis { end } else { 0.0 })));
            let places = arc.ends.into_iter().chain(ends.map(|end| arc.nearest(end)));
            *side = places.fold(*side, |side, place| span(side, [place.vector.0[axis]; 2]));
        }
    }
    // A polygon that surrounds an axis may bulge up to its end.
    for axis in [2, 1, 0].into_iter().filter(|_| part.kind == Kind::Polygon) {
        if (0..3).all(|other| other == axis || sides[other][0] < 0.0 && sides[other][1] > 0.0) {
            let [low, high] = sides[axis];
            sides[axis] = [if low > 0.0 { low } else { -1.0 }, if high < 0.0 { high } else { 1.0 }];
        }
    }
    sides
}

/// The plane that touches the spheroid in a shape's middle, with coordinates in metres. Places are projected onto it from
/// the earth's centre, which keeps edges straight.
pub(crate) struct TangentPlane {
    origin: Vector,
    /// Eastwards, northwards and upwards.
    axes: [Vector; 3],
}

impl TangentPlane {
    /// Within so many metres of the origin, lengths are off by less than 0.7%.
    const REACH_MAX: f64 = 500_000.0;

    /// `None` if it is too small for all that is within so many metres of the shape.
    pub fn under(shape: Shape, metres: f64) -> Option<TangentPlane> {
        let corners = Vec::from_iter(shape.coords().map(Vector::of));
        let middle = shape.as_point().or_else(|| Some(centre(&corners)?.place()))?;
        let (up, (sin, cos)) = (Vector::of(middle), sincos(middle.x.to_radians()));
        let east = Vector([-sin, cos, 0.0]);
        let fits = corners.iter().all(|it| MEAN_RADIUS * it.angle(up) + metres.max(0.0) <= Self::REACH_MAX);
        let radius = EQUATORIAL_RADIUS / (1.0 - ECCENTRICITY_SQUARED * up.0[2] * up.0[2]).sqrt();
        let origin = Vector(Self::towards(middle).0.map(|it| it * radius));
        fits.then(|| TangentPlane { origin, axes: [east, up.cross(east), up] })
    }

    /// The direction of a place from the earth's centre.
    fn towards(place: Coord) -> Vector {
        let [x, y, z] = Vector::of(place).0;
        Vector([x, y, z * (1.0 - ECCENTRICITY_SQUARED)])
    }

    pub fn project(&self, place: Coord) -> Coord {
        let ([east, north, up], ray) = (self.axes, Self::towards(place));
        let back = self.origin.plus(-self.origin.dot(up) / ray.dot(up), ray);
        Coord { x: -back.dot(east), y: -back.dot(north) }
    }

    pub fn place(&self, point: Coord) -> Coord {
        let [x, y, z] = self.origin.plus(point.x, self.axes[0]).plus(point.y, self.axes[1]).0;
        Vector([x, y, z / (1.0 - ECCENTRICITY_SQUARED)]).place()
    }
}

/// As `ST_LineLocatePoint`.
pub fn locate_on_line(line: Shape, point: Shape) -> Result<Option<f64>> {
    Ok(line_and_point(line, point)?.map(|(path, point)| {
        let point = Vector::of(point);
        let nearest = |[from, to]: [Coord; 2]| {
            let found = Arc::new(Place::of(from), Place::of(to)).nearest(point);
            (found.coord(), found.vector.chord(point))
        };
        fraction_along(path, nearest, spheroid::distance)
    }))
}

/// A box of longitudes and latitudes around every place within so many metres of the shape. One that would cross the
/// date line or hold a pole has all longitudes.
pub fn surroundings(shape: Shape, metres: f64) -> Option<Rect> {
    /// No way on the spheroid is shorter than that between the same coordinates on a sphere of this radius.
    const RADIUS_MIN: f64 = 6_330_000.0;
    let (centre, radius) = match shape.as_point() {
        Some(point) => (point, 0.0),
        None if shape.is_empty() => return None,
        None => {
            // A cap of less than a hemisphere has every arc between its places, and what those enclose.
            let corners = Vec::from_iter(shape.coords().map(Vector::of));
            let Some(centre) = centre(&corners) else {
                return Some(Rect { low: [-180.0, -90.0], high: [180.0, 90.0] });
            };
            (centre.place(), 2.0 * libm::asin(corners.iter().map(|it| it.chord(centre)).fold(0.0, f64::max) / 2.0))
        }
    };
    let radius = radius + if metres > 0.0 { metres / RADIUS_MIN } else { 0.0 } + 1e-9;
    let (height, to_pole) = (radius.to_degrees(), FRAC_PI_2 - centre.y.abs().to_radians());
    let width =
        if radius < 0.99 * to_pole { libm::asin(libm::sin(radius) / libm::sin(to_pole)).to_degrees() } else { 360.0 };
    let (west, east) =
        if centre.x.abs() + width < 180.0 { (centre.x - width, centre.x + width) } else { (-180.0, 180.0) };
    Some(Rect { low: [west, (centre.y - height).max(-90.0)], high: [east, (centre.y + height).min(90.0)] })
}
