//! Writes the stored form, and is the one place that decides what a shape may be.

use crate::shape::{HAS_M, HAS_SRID, HAS_Z, Nodes};
use crate::{Dimensions, Error, Kind, Result, invalid, require};

/// About a million points. The largest time zone has 35,000.
const BYTES_MAX: usize = 16 << 20;
/// Collections within collections. Readers and printers recurse this deep.
const DEPTH_MAX: usize = 16;
/// A product of three coordinates can't overflow, so no result is infinite or NaN.
const ORDINATE_MAX: f64 = 1e100;
const SRID_MAX: i32 = 999_999;
/// PostGIS gives an empty point this NaN in each ordinate.
const ABSENT: u64 = 0x7ff8 << 48;

/// As in PostGIS, a negative SRID means none.
pub fn checked_srid(srid: i32) -> Result<i32> {
    require(srid <= SRID_MAX, "an SRID must be at most 999999").map(|()| srid.max(0))
}

/// Where a list's count stands in the output.
#[must_use]
pub struct Count(usize);

pub struct Writer {
    bytes: Vec<u8>,
    srid: i32,
    pub dimensions: Dimensions,
    depth: usize,
}

impl Writer {
    pub fn new(srid: i32, dimensions: Dimensions) -> Result<Self> {
        // The capacity holds any point.
        Ok(Self { bytes: Vec::with_capacity(48), srid: checked_srid(srid)?, dimensions, depth: 0 })
    }

    #[inline]
    fn put(&mut self, bytes: &[u8]) -> Result<()> {
        if self.bytes.len() + bytes.len() > BYTES_MAX {
            return Err(Error::TooLarge("a shape may take at most 16 MiB, which is about a million points"));
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn header(&mut self, kind: Kind) -> Result<()> {
        let has_srid = self.bytes.is_empty() && self.srid != 0;
        let flags = [(self.dimensions.z, HAS_Z), (self.dimensions.m, HAS_M), (has_srid, HAS_SRID)];
        let word = flags.iter().filter(|(is_set, _)| *is_set).fold(kind as u32, |word, (_, flag)| word | flag);
        self.put(&[1])?;
        self.put(&word.to_le_bytes())?;
        if has_srid { self.put(&self.srid.to_le_bytes()) } else { Ok(()) }
    }

    fn open(&mut self) -> Result<Count> {
        self.put(&[0; 4]).map(|()| Count(self.bytes.len() - 4))
    }

    fn close(&mut self, Count(at): Count, count: usize) {
        self.bytes[at..at + 4].copy_from_slice(&(count as u32).to_le_bytes());
    }

    /// Adds a point to the open path. Values beyond the shape's dimensions are ignored.
    #[inline]
    pub fn point(&mut self, ordinates: &[f64]) -> Result<()> {
        ordinates[..self.dimensions.count()].iter().try_for_each(|ordinate| {
            require(ordinate.abs() <= ORDINATE_MAX, "a coordinate must be a number between -1e100 and 1e100")?;
            self.put(&ordinate.to_le_bytes())
        })
    }

    pub fn empty(&mut self, kind: Kind) -> Result<()> {
        self.header(kind)?;
        match kind {
            Kind::Point => (0..self.dimensions.count()).try_for_each(|_| self.put(&ABSENT.to_le_bytes())),
            _ => self.open().map(drop),
        }
    }

    pub fn lone_point(&mut self, ordinates: &[f64]) -> Result<()> {
        self.header(Kind::Point)?;
        self.point(ordinates)
    }

    /// Returns the bytes of the points that `points` has added.
    fn path(&mut self, points: impl FnOnce(&mut Self) -> Result<()>) -> Result<&[u8]> {
        let (count, start) = (self.open()?, self.bytes.len());
        points(self)?;
        self.close(count, (self.bytes.len() - start) / (8 * self.dimensions.count()));
        Ok(&self.bytes[start..])
    }

    pub fn line(&mut self, points: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.header(Kind::LineString)?;
        let stride = 8 * self.dimensions.count();
        require(self.path(points)?.len() != stride, "geometry requires more points")
    }

    pub fn ring(&mut self, points: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let stride = 8 * self.dimensions.count();
        let bytes = self.path(points)?;
        require(bytes.len() >= 4 * stride, "geometry requires more points")?;
        require(bytes[..16] == bytes[bytes.len() - stride..][..16], "geometry contains non-closed rings")
    }

    /// Writes a polygon, or a shape that has members. `items` adds the rings or the members, and returns their number.
    pub fn list(&mut self, kind: Kind, items: impl FnOnce(&mut Self) -> Result<usize>) -> Result<()> {
        if self.depth == DEPTH_MAX {
            return Err(Error::TooLarge("a shape's collections may be nested at most 16 deep"));
        }
        self.header(kind)?;
        let count = self.open()?;
        self.depth += 1;
        let items = items(self)?;
        self.depth -= 1;
        self.close(count, items);
        Ok(())
    }

    /// Writes the next of a stored shape's nodes with its members. `change` may alter each point.
    pub fn copy(&mut self, nodes: &mut Nodes, change: &impl Fn(&mut [f64; 4])) -> Result<()> {
        let node = nodes.next().ok_or_else(|| invalid("a shape lacks a member"))?;
        let changed = |ordinates: &mut dyn Iterator<Item = f64>| {
            let mut point = std::array::from_fn(|_| ordinates.next().unwrap_or(0.0));
            change(&mut point);
            point
        };
        let add = |out: &mut Self, path: crate::shape::Path| {
            path.points().try_for_each(|mut point| out.point(&changed(&mut point)))
        };
        match node.kind {
            _ if node.count == 0 => self.empty(node.kind),
            Kind::Point => self.header(Kind::Point).and_then(|()| node.paths().try_for_each(|path| add(self, path))),
            Kind::LineString => self.line(|out| node.paths().try_for_each(|path| add(out, path))),
            Kind::Polygon => self.list(node.kind, |out| {
                node.paths().try_for_each(|path| out.ring(|out| add(out, path))).map(|()| node.count)
            }),
            _ => self
                .list(node.kind, |out| (0..node.count).try_for_each(|_| out.copy(nodes, change)).map(|()| node.count)),
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}
