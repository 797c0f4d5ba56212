//! Reads a stored shape in place.

use geo::Coord;

use crate::{Rect, Result, invalid};

pub(crate) const HAS_Z: u32 = 1 << 31;
pub(crate) const HAS_M: u32 = 1 << 30;
pub(crate) const HAS_SRID: u32 = 1 << 29;

/// The kinds of shape, with their numbers in WKB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Point = 1,
    LineString,
    Polygon,
    MultiPoint,
    MultiLineString,
    MultiPolygon,
    GeometryCollection,
}

impl Kind {
    const ALL: [Kind; 7] = [
        Self::Point,
        Self::LineString,
        Self::Polygon,
        Self::MultiPoint,
        Self::MultiLineString,
        Self::MultiPolygon,
        Self::GeometryCollection,
    ];

    pub(crate) fn numbered(number: u32) -> Option<Kind> {
        Self::ALL.get(number.checked_sub(1)? as usize).copied()
    }

    pub(crate) fn named(name: &str) -> Option<Kind> {
        Self::ALL.into_iter().find(|kind| kind.name().eq_ignore_ascii_case(name))
    }

    pub fn name(self) -> &'static str {
        ["Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"]
            [self as usize - 1]
    }

    /// The kind of all its members, if it is one of the three multiples.
    pub(crate) fn member(self) -> Option<Kind> {
        Self::numbered((self as u32).checked_sub(3)?).filter(|member| !member.has_members())
    }

    pub(crate) fn has_members(self) -> bool {
        self as u32 > Self::Polygon as u32
    }

    pub(crate) fn is_one_or_many(self, member: Kind) -> bool {
        self.member().unwrap_or(self) == member
    }
}

/// What each point has beside its X and Y. Both are carried along, and no measure or predicate reads them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dimensions {
    pub z: bool,
    pub m: bool,
}

impl Dimensions {
    pub fn count(self) -> usize {
        2 + usize::from(self.z) + usize::from(self.m)
    }

    pub(crate) fn suffix(self) -> &'static str {
        ["", "M", "Z", "ZM"][2 * usize::from(self.z) + usize::from(self.m)]
    }

    /// Splits a name such as `PointZM`, in any case.
    pub(crate) fn split(name: &str) -> (&str, Dimensions) {
        let rest = name.strip_suffix(['m', 'M']);
        let stem = rest.unwrap_or(name).strip_suffix(['z', 'Z']);
        (stem.or(rest).unwrap_or(name), Dimensions { z: stem.is_some(), m: rest.is_some() })
    }
}

/// A `geometry` or a `geography`.
#[derive(Clone, Copy, Debug)]
pub struct Shape<'a>(&'a [u8]);

impl<'a> Shape<'a> {
    /// The bytes must be ones that this crate has returned.
    pub fn stored(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Its EWKB.
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    fn word(self, at: usize) -> u32 {
        u32::from_le_bytes(*self.0[at..].first_chunk().expect("a stored shape is whole"))
    }

    pub fn kind(self) -> Kind {
        Kind::numbered(self.word(1) & 0xff).expect("a stored shape has a kind")
    }

    pub fn dimensions(self) -> Dimensions {
        Dimensions { z: self.word(1) & HAS_Z != 0, m: self.word(1) & HAS_M != 0 }
    }

    /// Zero means that it has none.
    pub fn srid(self) -> i32 {
        if self.word(1) & HAS_SRID == 0 { 0 } else { self.word(5) as i32 }
    }

    pub(crate) fn nodes(self) -> Nodes<'a> {
        Nodes { rest: self.0, stride: 8 * self.dimensions().count() }
    }

    /// Its points, lines and polygons that are not empty, at any depth.
    pub(crate) fn parts(self) -> impl Iterator<Item = Node<'a>> {
        self.nodes().filter(|node| node.count > 0 && !node.kind.has_members())
    }

    pub(crate) fn paths(self) -> impl Iterator<Item = Path<'a>> {
        self.parts().flat_map(Node::paths)
    }

    pub(crate) fn coords(self) -> impl Iterator<Item = Coord> {
        self.paths().flat_map(Path::coords)
    }

    /// Its place, if it is one point.
    #[inline]
    pub(crate) fn as_point(self) -> Option<Coord> {
        if self.word(1) & 0xff != Kind::Point as u32 {
            return None;
        }
        let ordinates = &self.0[if self.word(1) & HAS_SRID == 0 { 5 } else { 9 }..];
        Some(Coord { x: float(ordinates), y: float(&ordinates[8..]) }).filter(|point| !point.x.is_nan())
    }

    pub fn is_empty(self) -> bool {
        self.parts().next().is_none()
    }

    pub fn point_count(self) -> usize {
        self.paths().map(Path::len).sum()
    }

    /// `None` if it is empty. As in PostGIS, a hole does not count even if it sticks out of its polygon.
    pub fn bounds(self) -> Option<Rect> {
        if let Some(point) = self.as_point() {
            return Rect::around([point]);
        }
        Rect::around(self.parts().filter_map(|part| part.paths().next()).flat_map(Path::coords))
    }

    /// A point's X, Y, Z or M, by its letter. `None` if it lacks that.
    pub fn ordinate(self, letter: char) -> Result<Option<f64>> {
        if self.kind() != Kind::Point {
            return Err(invalid(format!("Argument to ST_{letter}() must have type POINT")));
        }
        if let 'X' | 'Y' = letter {
            return Ok(self.as_point().map(|point| if letter == 'X' { point.x } else { point.y }));
        }
        let Dimensions { z, m } = self.dimensions();
        let present = [('X', true), ('Y', true), ('Z', z), ('M', m)].into_iter().filter(|(_, has)| *has);
        let values = self.paths().flat_map(Path::points).flatten();
        Ok(present.zip(values).find(|((name, _), _)| *name == letter).map(|(_, value)| value))
    }

    /// Fails unless both are in one system of coordinates.
    pub(crate) fn check_srids(self, other: Shape) -> Result<()> {
        if self.srid() == other.srid() {
            return Ok(());
        }
        let [a, b] = [self, other].map(|shape| format!("({}, {})", shape.kind().name(), shape.srid()));
        Err(invalid(format!("Operation on mixed SRID geometries {a} != {b}")))
    }
}

/// A shape or one of its members.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub kind: Kind,
    /// How many paths it has, or else how many members, which are the nodes that follow it.
    pub count: usize,
    bytes: &'a [u8],
    stride: usize,
}

impl<'a> Node<'a> {
    /// A polygon's rings, the outer one first. A point and a line have one path, unless they are empty.
    pub fn paths(self) -> impl Iterator<Item = Path<'a>> {
        let mut rest = self.bytes;
        (0..if self.kind.has_members() { 0 } else { self.count }).map(move |_| {
            let len = if self.kind == Kind::Point { 1 } else { take_word(&mut rest) as usize };
            Path { bytes: take(&mut rest, len * self.stride), stride: self.stride }
        })
    }
}

/// The nodes of a shape, each before its members.
#[derive(Clone)]
pub(crate) struct Nodes<'a> {
    rest: &'a [u8],
    stride: usize,
}

impl Nodes<'_> {
    /// Whether the node that came last has no point at any depth. If so, its members are skipped.
    pub fn skip_if_empty(&mut self, node: Node) -> bool {
        if !node.kind.has_members() {
            return node.count == 0;
        }
        let mut ahead = self.clone();
        let is_empty = (0..node.count).all(|_| ahead.next().is_some_and(|member| ahead.skip_if_empty(member)));
        is_empty.then(|| *self = ahead).is_some()
    }
}

impl<'a> Iterator for Nodes<'a> {
    type Item = Node<'a>;

    #[inline]
    fn next(&mut self) -> Option<Node<'a>> {
        self.rest.split_off_first()?;
        let word = take_word(&mut self.rest);
        take(&mut self.rest, if word & HAS_SRID == 0 { 0 } else { 4 });
        let kind = Kind::numbered(word & 0xff).expect("a stored shape has a kind");
        let stated = if matches!(kind, Kind::Point | Kind::LineString) { 0 } else { take_word(&mut self.rest) };
        let bytes = self.rest;
        let mut skip_path = || {
            let len = take_word(&mut self.rest) as usize;
            !take(&mut self.rest, len * self.stride).is_empty()
        };
        let count = match kind {
            Kind::LineString => skip_path().into(),
            Kind::Polygon => (0..stated).filter(|_| skip_path()).count(),
            Kind::Point => (!float(take(&mut self.rest, self.stride)).is_nan()).into(),
            _ => stated as usize,
        };
        Some(Node { kind, count, bytes, stride: self.stride })
    }
}

/// A series of points.
#[derive(Clone, Copy)]
pub(crate) struct Path<'a> {
    bytes: &'a [u8],
    stride: usize,
}

impl Path<'_> {
    pub fn len(self) -> usize {
        self.bytes.len() / self.stride
    }

    /// All ordinates of each point.
    pub fn points(self) -> impl Iterator<Item = impl Iterator<Item = f64>> {
        self.bytes.chunks_exact(self.stride).map(|point| point.chunks_exact(8).map(float))
    }

    #[inline]
    pub fn coords(self) -> impl Iterator<Item = Coord> + Clone {
        self.bytes.chunks_exact(self.stride).map(|point| Coord { x: float(point), y: float(&point[8..]) })
    }

    /// A lone point is one edge without a length.
    #[inline]
    pub fn edges(self) -> impl Iterator<Item = [Coord; 2]> {
        let ends = Path { bytes: &self.bytes[if self.bytes.len() > self.stride { self.stride } else { 0 }..], ..self };
        self.coords().zip(ends.coords()).map(<[Coord; 2]>::from)
    }
}

#[inline]
fn take<'a>(bytes: &mut &'a [u8], len: usize) -> &'a [u8] {
    bytes.split_off(..len).expect("a stored shape is whole")
}

#[inline]
fn take_word(bytes: &mut &[u8]) -> u32 {
    u32::from_le_bytes(take(bytes, 4).try_into().expect("it has four bytes"))
}

#[inline]
fn float(bytes: &[u8]) -> f64 {
    f64::from_le_bytes(*bytes.first_chunk().expect("a stored shape is whole"))
}
