//! Well-known text, in ISO's spelling and in PostGIS's extended one.

use super::{Writer, number};
use crate::modifier::unknown_kind;
use crate::shape::{Node, Nodes, Path};
use crate::{Dimensions, Error, Kind, Result, Shape, invalid, require};

const MIXED: &str = "can not mix dimensionality in a geometry";

pub(super) fn from_wkt(text: &str, srid: i32) -> Result<Vec<u8>> {
    let mut reader = Reader { text, at: 0 };
    let mut out = Writer::new(srid, reader.dimensions())?;
    reader.shape(&mut out)?;
    if reader.token().is_empty() { Ok(out.finish()) } else { Err(reader.error()) }
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Reader<'a> {
    fn error(&self) -> Error {
        invalid(format!("parse error - invalid geometry at position {}", self.at))
    }

    /// A parenthesis, a comma, or what stands between them and spaces. It is empty at the end.
    fn token(&mut self) -> &'a str {
        let rest = self.text[self.at..].trim_ascii_start();
        let end = rest.bytes().position(|byte| b"(),".contains(&byte) || byte.is_ascii_whitespace());
        let token = &rest[..end.map_or(rest.len(), |end| end.max(1))];
        self.at = self.text.len() - rest.len() + token.len();
        token
    }

    fn accept(&mut self, wanted: &str) -> bool {
        let mut ahead = *self;
        ahead.token().eq_ignore_ascii_case(wanted).then(|| *self = ahead).is_some()
    }

    fn expect(&mut self, wanted: &str) -> Result<()> {
        if self.token() == wanted { Ok(()) } else { Err(self.error()) }
    }

    /// Those that the first tag states, or else those of the first point.
    fn dimensions(mut self) -> Dimensions {
        loop {
            let (count, token) = (self.ordinates().1, self.token());
            match Dimensions::split(token).1 {
                _ if count > 0 || token.is_empty() => return Dimensions { z: count > 2, m: count > 3 },
                stated if stated.count() > 2 => return stated,
                _ => {}
            }
        }
    }

    /// Up to four numbers, and how many there are.
    fn ordinates(&mut self) -> ([f64; 4], usize) {
        let mut point = [0.0; 4];
        for count in 0..4 {
            let mut ahead = *self;
            let Ok(number) = ahead.token().parse() else { return (point, count) };
            (point[count], *self) = (number, ahead);
        }
        (point, 4)
    }

    fn point(&mut self, dimensions: Dimensions) -> Result<[f64; 4]> {
        match self.ordinates() {
            (_, ..2) => Err(self.error()),
            (point, count) => require(count == dimensions.count(), MIXED).map(|()| point),
        }
    }

    /// Reads `(item, ..)`, and returns the number of items.
    fn list(&mut self, mut item: impl FnMut(&mut Self) -> Result<()>) -> Result<usize> {
        self.expect("(")?;
        let mut count = 0;
        while count == 0 || self.accept(",") {
            item(self)?;
            count += 1;
        }
        self.expect(")").map(|()| count)
    }

    fn points(&mut self, out: &mut Writer) -> Result<()> {
        self.list(|this| out.point(&this.point(out.dimensions)?)).map(drop)
    }

    fn shape(&mut self, out: &mut Writer) -> Result<()> {
        let (name, mut stated) = Dimensions::split(self.token());
        let kind = Kind::named(name).ok_or_else(|| unknown_kind(name, self.error()))?;
        if let Some(tag) = ["Z", "M", "ZM"].into_iter().find(|tag| stated.count() == 2 && self.accept(tag)) {
            stated = Dimensions::split(tag).1;
        }
        require(stated.count() == 2 || stated == out.dimensions, MIXED)?;
        self.body(kind, out)
    }

    fn body(&mut self, kind: Kind, out: &mut Writer) -> Result<()> {
        match kind {
            _ if self.accept("EMPTY") => out.empty(kind),
            Kind::Point => {
                self.expect("(")?;
                out.lone_point(&self.point(out.dimensions)?)?;
                self.expect(")")
            }
            Kind::LineString => out.line(|out| self.points(out)),
            _ => out.list(kind, |out| self.list(|this| this.item(kind, out))),
        }
    }

    fn item(&mut self, of: Kind, out: &mut Writer) -> Result<()> {
        let mut ahead = *self;
        match of.member() {
            Some(Kind::Point) if ahead.ordinates().1 > 0 => out.lone_point(&self.point(out.dimensions)?),
            Some(member) => self.body(member, out),
            None if of == Kind::Polygon => out.ring(|out| self.points(out)),
            None => self.shape(out),
        }
    }
}

/// As `ST_AsText`, with at most so many decimal places.
pub fn to_wkt(shape: Shape, places: i32) -> String {
    Printer { out: String::new(), places, dimensions: shape.dimensions(), is_extended: false }.print(shape)
}

/// As `ST_AsEWKT`.
pub fn to_ewkt(shape: Shape, places: i32) -> String {
    let out = if shape.srid() == 0 { String::new() } else { format!("SRID={};", shape.srid()) };
    Printer { out, places, dimensions: shape.dimensions(), is_extended: true }.print(shape)
}

struct Printer {
    out: String,
    places: i32,
    dimensions: Dimensions,
    is_extended: bool,
}

impl Printer {
    fn print(mut self, shape: Shape) -> String {
        self.node(&mut shape.nodes(), None);
        self.out
    }

    fn list<T>(&mut self, items: impl Iterator<Item = T>, separator: char, mut item: impl FnMut(&mut Self, T)) {
        for (at, it) in items.enumerate() {
            self.out.extend((at > 0).then_some(separator));
            item(self, it);
        }
    }

    fn enclosed(&mut self, is_needed: bool, inside: impl FnOnce(&mut Self)) {
        self.out.extend(is_needed.then_some('('));
        inside(self);
        self.out.extend(is_needed.then_some(')'));
    }

    fn path(&mut self, path: Path) {
        self.list(path.points(), ',', |this, point| {
            this.list(point, ' ', |this, ordinate| number::write(ordinate, this.places, &mut this.out));
        });
    }

    fn node(&mut self, nodes: &mut Nodes, parent: Option<Kind>) {
        let node @ Node { kind, count, .. } = nodes.next().expect("a stored shape is whole");
        if parent.and_then(Kind::member).is_none() {
            self.out += &kind.name().to_ascii_uppercase();
            match (self.is_extended, self.dimensions.suffix()) {
                (true, "M") => self.out.push('M'),
                (true, _) | (_, "") => {}
                (false, suffix) => self.out.extend([" ", suffix, " "]),
            }
        }
        if count == 0 {
            self.out += if self.out.ends_with([' ', ',', '(']) { "EMPTY" } else { " EMPTY" };
            return;
        }
        self.enclosed(!self.is_extended || parent != Some(Kind::MultiPoint), |this| match kind.has_members() {
            true => this.list(0..count, ',', |this, _| this.node(nodes, Some(kind))),
            false => {
                this.list(node.paths(), ',', |this, path| this.enclosed(kind == Kind::Polygon, |this| this.path(path)))
            }
        });
    }
}
