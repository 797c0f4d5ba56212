//! GeoJSON's geometry objects.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::value::RawValue;

use super::{Writer, number};
use crate::shape::{Node, Nodes, Path};
use crate::{Dimensions, Error, Kind, Result, Shape, WGS_84, invalid};

#[derive(Deserialize)]
struct Object<'a> {
    #[serde(borrow, rename = "type")]
    kind: Cow<'a, str>,
    coordinates: Option<&'a RawValue>,
    geometries: Option<&'a RawValue>,
    crs: Option<Crs>,
}

#[derive(Deserialize)]
struct Crs {
    properties: CrsProperties,
}

#[derive(Deserialize)]
struct CrsProperties {
    name: String,
}

/// `srid` is for an object without a `crs`.
pub fn from_geojson(text: &str, srid: i32) -> Result<Vec<u8>> {
    let object = Object::parse(text)?;
    let srid = object.crs.as_ref().map_or(Ok(srid), |crs| srid_named(&crs.properties.name))?;
    let read = |z| {
        let (mut out, mut has_z) = (Writer::new(srid, Dimensions { z, m: false })?, false);
        object.read(&mut out, &mut has_z).map(|()| (out.finish(), has_z))
    };
    // If any position has an altitude, all get one.
    match read(false)? {
        (bytes, false) => Ok(bytes),
        (_, true) => Ok(read(true)?.0),
    }
}

fn srid_named(name: &str) -> Result<i32> {
    match name.rsplit_once(':') {
        Some((_, "CRS84")) => Ok(WGS_84),
        Some((authority, code))
            if authority.contains("EPSG")
                && let Ok(code) = code.parse() =>
        {
            Ok(code)
        }
        _ => Err(malformed("its crs must name an EPSG code")),
    }
}

fn malformed(reason: &str) -> Error {
    invalid(format!("invalid GeoJSON representation: {reason}"))
}

impl<'a> Object<'a> {
    fn parse(text: &'a str) -> Result<Self> {
        let parsed = text.trim_ascii_start().starts_with('{').then(|| serde_json::from_str(text).ok());
        parsed.flatten().ok_or_else(|| malformed("it must be a JSON object with a type"))
    }

    fn read(&self, out: &mut Writer, has_z: &mut bool) -> Result<()> {
        match (Kind::named(&self.kind), self.coordinates, self.geometries) {
            (None, ..) => Err(malformed("its type must be a geometry's, such as Point, and not Feature")),
            (Some(Kind::GeometryCollection), _, None) => Err(malformed("it has no geometries")),
            (Some(kind @ Kind::GeometryCollection), _, Some(members)) => out.list(kind, |out| {
                Reader { rest: members.get(), has_z }.list(|this| Object::parse(this.value()?)?.read(out, this.has_z))
            }),
            (Some(kind), Some(coordinates), _) => Reader { rest: coordinates.get(), has_z }.body(kind, out),
            (Some(_), None, _) => Err(malformed("it has no coordinates")),
        }
    }
}

/// Reads nested arrays, which are known to be valid JSON.
struct Reader<'a, 'z> {
    rest: &'a str,
    has_z: &'z mut bool,
}

impl<'a> Reader<'a, '_> {
    /// Skips these characters if they come next.
    fn accept(&mut self, wanted: &str) -> bool {
        let rest = wanted.chars().try_fold(self.rest, |rest, next| rest.trim_ascii_start().strip_prefix(next));
        rest.map(|rest| self.rest = rest).is_some()
    }

    fn value(&mut self) -> Result<&'a str> {
        let mut values = serde_json::Deserializer::from_str(self.rest).into_iter::<&RawValue>();
        let value = values.next().and_then(|value| value.ok()).ok_or_else(|| malformed("a value is missing"))?;
        self.rest = &self.rest[values.byte_offset()..];
        Ok(value.get())
    }

    fn list(&mut self, mut item: impl FnMut(&mut Self) -> Result<()>) -> Result<usize> {
        if !self.accept("[") {
            return Err(malformed("its arrays are not nested as its type needs"));
        }
        let mut count = 0;
        while !self.accept("]") {
            item(self)?;
            self.accept(",");
            count += 1;
        }
        Ok(count)
    }

    fn position(&mut self) -> Result<[f64; 3]> {
        let (mut position, mut at) = ([0.0; 3], 0..3);
        let count = self.list(|this| {
            let number = this.value()?.parse().map_err(|_| malformed("a position must be an array of numbers"))?;
            at.next().into_iter().for_each(|at| position[at] = number);
            Ok(())
        })?;
        *self.has_z |= count > 2;
        if count < 2 { Err(malformed("a position needs two numbers")) } else { Ok(position) }
    }

    fn positions(&mut self, out: &mut Writer) -> Result<()> {
        self.list(|this| out.point(&this.position()?)).map(drop)
    }

    fn body(&mut self, kind: Kind, out: &mut Writer) -> Result<()> {
        match (kind, kind.member()) {
            _ if self.accept("[]") || kind == Kind::Polygon && self.accept("[[]]") => out.empty(kind),
            (Kind::Point, _) => out.lone_point(&self.position()?),
            (Kind::LineString, _) => out.line(|out| self.positions(out)),
            (_, Some(member)) => out.list(kind, |out| self.list(|this| this.body(member, out))),
            (_, None) => out.list(kind, |out| self.list(|this| out.ring(|out| this.positions(out)))),
        }
    }
}

/// As `ST_AsGeoJSON`, with at most so many decimal places. It leaves out M, and an SRID that is `implied`.
pub fn to_geojson(shape: Shape, places: i32, implied: i32) -> String {
    let crs = match shape.srid() {
        srid if srid == 0 || srid == implied => String::new(),
        srid => format!(r#""crs":{{"type":"name","properties":{{"name":"EPSG:{srid}"}}}},"#),
    };
    let mut printer = Printer { out: String::new(), places, ordinates: 2 + usize::from(shape.dimensions().z) };
    printer.object(&mut shape.nodes(), &crs);
    printer.out
}

struct Printer {
    out: String,
    places: i32,
    ordinates: usize,
}

impl Printer {
    fn list<T>(&mut self, items: impl Iterator<Item = T>, mut item: impl FnMut(&mut Self, T)) {
        self.out.push('[');
        for (at, it) in items.enumerate() {
            self.out.extend((at > 0).then_some(','));
            item(self, it);
        }
        self.out.push(']');
    }

    fn position(&mut self, point: impl Iterator<Item = f64>) {
        self.list(point.take(self.ordinates), |this, ordinate| number::write(ordinate, this.places, &mut this.out));
    }

    fn path(&mut self, path: Path) {
        self.list(path.points(), Self::position);
    }

    fn object(&mut self, nodes: &mut Nodes, crs: &str) {
        let node = nodes.next().expect("a stored shape is whole");
        let member = if node.kind == Kind::GeometryCollection { "geometries" } else { "coordinates" };
        self.out.extend([r#"{"type":""#, node.kind.name(), "\",", crs, "\"", member, "\":"]);
        self.contents(node, nodes);
        self.out.push('}');
    }

    fn contents(&mut self, node: Node, nodes: &mut Nodes) {
        if nodes.skip_if_empty(node) {
            return self.out.push_str("[]");
        }
        match node.kind {
            Kind::Point => self.position(node.paths().flat_map(Path::points).flatten()),
            Kind::LineString => node.paths().for_each(|path| self.path(path)),
            Kind::Polygon => self.list(node.paths(), Self::path),
            Kind::GeometryCollection => self.list(0..node.count, |this, _| this.object(nodes, "")),
            _ => self.list(0..node.count, |this, _| this.contents(nodes.next().expect("it has its members"), nodes)),
        }
    }
}
