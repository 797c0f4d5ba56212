//! Finds the parts of a query that a lookup can test by a shape's box: a viewport, a radius and the nearest to a point.

use freshet_geo::{Modifier, Shape};
use freshet_plan::{Expr, ExprKind, Function, Type, Value};
use freshet_rows::lookup::{Area, Condition, Extent, Measure, Origin, Test};

/// A constant of up to so many bytes has about ten points.
const SMALL_SHAPE_BYTES_MAX: usize = 192;

/// A function of a column of shapes and a constant shape.
struct Call<'a> {
    name: &'a str,
    column: usize,
    constant: Shape<'a>,
    is_constant_first: bool,
    is_on_earth: bool,
    rest: &'a [Expr],
}

fn call(expr: &Expr) -> Option<Call<'_>> {
    let ExprKind::Call(Function::Named(name), args) = &expr.kind else { return None };
    let [a, b, rest @ ..] = &args[..] else { return None };
    let is_on_earth = a.ty.as_shape()? == Type::GEOGRAPHY;
    [(a, b, false), (b, a, true)].into_iter().find_map(|(column, constant, is_constant_first)| {
        let ExprKind::Literal(Value::Bytes(bytes)) = &constant.kind else { return None };
        let (column, constant) = (column.as_column()?, constant.ty.as_shape().map(|_| Shape::stored(bytes))?);
        Some(Call { name, column, constant, is_constant_first, is_on_earth, rest })
    })
}

/// A condition that a spatial predicate implies, and whether it demands no more.
pub(crate) fn by_box(predicate: &Expr) -> Option<(Condition, bool)> {
    let Call { name, column, constant, is_on_earth, rest, .. } = call(predicate)?;
    let reach = match (name, rest) {
        ("&&" | "st_intersects" | "st_covers" | "st_coveredby" | "st_contains" | "st_within", []) => 0.0,
        ("st_dwithin", [Expr { kind: ExprKind::Literal(Value::Float(bits)), .. }, ..]) => f64::from_bits(*bits),
        _ => return None,
    };
    let extent = match name {
        "&&" if is_on_earth => return None,
        _ if is_on_earth => Extent::Earth,
        "&&" => Extent::Bounds,
        _ => Extent::Plane(constant.srid()),
    };
    let test = (reach >= 0.0).then(|| Test::Meets(Area::around(constant, reach, extent)))?;
    Some((Condition { column, test }, extent == Extent::Bounds))
}

/// The column and the point, if the expression is the distance between such.
pub(crate) fn distance(expr: &Expr) -> Option<(usize, Origin)> {
    let call = call(expr).filter(|call| call.rest.is_empty())?;
    let measure = match (call.name, call.is_on_earth) {
        ("<->" | "st_distance", false) => Measure::Plane,
        ("<->", true) => Measure::Sphere,
        ("st_distance", true) => Measure::Spheroid,
        _ => return None,
    };
    Some((call.column, Origin::new(call.constant, measure, call.is_constant_first)?))
}

/// Whether it is `ST_X` or `ST_Y` of a column that holds only points, which can't fail.
pub(crate) fn is_coordinate(expr: &Expr) -> bool {
    let ExprKind::Call(Function::Named(name), args) = &expr.kind else { return false };
    let [Expr { kind: ExprKind::Column(_), ty: Type::Geometry { modifier } }] = args[..] else { return false };
    matches!(&name[..], "st_x" | "st_y") && Modifier(modifier).is_point()
}

/// Whether it is a function of shapes whose time, and the size of whose result, are in proportion to a row's shape.
pub(crate) fn is_linear(expr: &Expr) -> bool {
    let ExprKind::Call(Function::Named(name), _) = &expr.kind else { return false };
    match &name[..] {
        "st_x" | "st_y" | "st_asgeojson" | "st_astext" | "&&" => true,
        "<->" | "st_distance" | "st_dwithin" | "st_intersects" => {
            call(expr).is_some_and(|call| call.constant.bytes().len() <= SMALL_SHAPE_BYTES_MAX)
        }
        _ => false,
    }
}
