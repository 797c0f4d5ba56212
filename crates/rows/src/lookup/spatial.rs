//! The parts of a lookup that are about shapes: an area that they must meet, and a place by whose distance they sort.

use freshet_geo::sphere::Earth;
use freshet_geo::{BoxKey, Kind, Shape, build, plane, sphere};
use freshet_plan::Type;
use serde::{Deserialize, Serialize};

use super::{NULL, RowLayout};
use crate::codec::scalar::take_bytea;

/// Which box stands for a row's shape. A shape on which the query may fail wherever it is has a box without an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Extent {
    /// The one that `&&` compares.
    Bounds,
    /// For a geometry that is measured against one with this SRID.
    Plane(i32),
    Earth,
    /// For the distance to a geography, which fails for some polygons.
    PointsOfEarth,
}

/// A box that a row's box must meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Area {
    pub extent: Extent,
    key: u128,
}

/// A point that distances are measured from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The bits of its X and Y.
    place: [u64; 2],
    srid: i32,
    measure: Measure,
    /// It is the function's first argument.
    is_first: bool,
}

/// A function of two shapes that gives their distance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Measure {
    Plane,
    /// `<->` of geographies.
    Sphere,
    /// `ST_Distance` of geographies.
    Spheroid,
}

impl Extent {
    /// The box of all that is within `reach` of a shape.
    fn around(self, shape: Shape, reach: f64) -> BoxKey {
        match self {
            Extent::Bounds => BoxKey::of(shape.bounds()),
            Extent::Plane(srid) if shape.srid() == srid => BoxKey::of(plane::surroundings(shape, reach)),
            Extent::Earth => BoxKey::of(sphere::surroundings(shape, reach)),
            Extent::PointsOfEarth if shape.kind() == Kind::Point => Extent::Earth.around(shape, reach),
            Extent::Plane(_) | Extent::PointsOfEarth => BoxKey::everywhere(),
        }
    }
}

impl Area {
    pub fn around(shape: Shape, reach: f64, extent: Extent) -> Area {
        Area { extent, key: extent.around(shape, reach).0 }
    }

    pub fn key(self) -> BoxKey {
        BoxKey(self.key)
    }
}

impl Origin {
    /// `None` unless the shape is a point without Z or M.
    pub fn new(point: Shape, measure: Measure, is_first: bool) -> Option<Origin> {
        let place = point.bounds().filter(|_| point.kind() == Kind::Point && point.dimensions().count() == 2)?.low;
        Some(Origin { place: place.map(f64::to_bits), srid: point.srid(), measure, is_first })
    }

    fn point(self) -> freshet_geo::Result<Vec<u8>> {
        build::point(&self.place.map(f64::from_bits), self.srid)
    }

    pub fn extent(self) -> Extent {
        if self.measure == Measure::Plane { Extent::Plane(self.srid) } else { Extent::PointsOfEarth }
    }

    /// Appends a row's distance as a `float8` sorts. If it fails, the row sorts first, so that every page has its error.
    pub(super) fn write_distance(self, layout: &RowLayout, row: &[u8], column: usize, out: &mut Vec<u8>) {
        let distance = |shape: Shape| {
            let point = self.point()?;
            let [a, b] = if self.is_first { [Shape::stored(&point), shape] } else { [shape, Shape::stored(&point)] };
            match self.measure {
                Measure::Plane => plane::distance(a, b),
                Measure::Sphere => sphere::exact_distance(a, b, Earth::Sphere),
                Measure::Spheroid => sphere::distance(a, b, Earth::Spheroid),
            }
        };
        let bits = match layout.shape(row, column).map_or(Ok(None), |shape| distance(Shape::stored(&shape))) {
            Ok(None) => return out.extend_from_slice(NULL),
            Ok(Some(distance)) => distance.to_bits() | 1 << 63,
            Err(_) => 0,
        };
        out.push(1);
        out.extend(bits.to_be_bytes());
    }

    /// An area with all rows that sort up to a key which begins with a distance. `None` if that is NULL.
    pub fn area_up_to(self, sort_key: &[u8]) -> Option<Area> {
        let bits = u64::from_be_bytes(*sort_key.strip_prefix(&[1])?.first_chunk()?);
        Some(Area::around(Shape::stored(&self.point().ok()?), f64::from_bits(bits & !(1 << 63)), self.extent()))
    }
}

impl RowLayout {
    /// The EWKB in a column, unless that is NULL.
    fn shape(&self, row: &[u8], column: usize) -> Option<Vec<u8>> {
        let mut field = self.field(row, column);
        if field == NULL || !matches!(self.0[column].ty, Type::Geometry { .. } | Type::Geography { .. }) {
            return None;
        }
        let mut shape = Vec::with_capacity(field.len() + 8);
        take_bytea(&mut field, 0, &mut shape);
        Some(shape)
    }

    /// The box of the shape in a column. That of NULL meets nothing.
    pub fn box_of(&self, row: &[u8], column: usize, extent: Extent) -> BoxKey {
        self.shape(row, column).map_or(BoxKey::NOWHERE, |shape| extent.around(Shape::stored(&shape), 0.0))
    }
}
