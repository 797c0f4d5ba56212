//! Fits values to the types `geometry` and `geography`.

pub use freshet_geo::Modifier;
use freshet_geo::{BoxKey, Shape, sphere};
use freshet_plan::{Expr, Function, Type, Value};

use crate::{Code, Error, Result};

/// The decimal places that PostGIS prints by default.
pub(crate) const PLACES: i32 = 15;

impl From<freshet_geo::Error> for Error {
    fn from(error: freshet_geo::Error) -> Self {
        match error {
            freshet_geo::Error::Invalid(message) => Code::InvalidParameter.error(message),
            freshet_geo::Error::Unsupported(message) => Code::NotSupported.error(message),
            freshet_geo::Error::TooLarge(message) => Code::LimitExceeded.error(message),
        }
    }
}

/// The type with this name, if that is `geometry` or `geography`. `words` are what stands in its parentheses.
pub fn named(name: &str, words: &[String]) -> Option<Result<Type>> {
    let plain = with_modifier(name, Modifier::NONE.0)?;
    let modifier = Modifier::parse(words, plain == Type::GEOGRAPHY).map_err(Error::from);
    modifier.map(|modifier| with_modifier(name, modifier.0)).transpose()
}

/// The type that PostGIS's catalog describes by this name and modifier, unless Freshet can't hold its values.
pub fn with_modifier(name: &str, modifier: i32) -> Option<Type> {
    match name {
        "geometry" if Modifier(modifier).is_supported(false) => Some(Type::Geometry { modifier }),
        "geography" if Modifier(modifier).is_supported(true) => Some(Type::Geography { modifier }),
        _ => None,
    }
}

/// The [`BoxKey`] of all within a `reach` of a shape, as a `uuid`. It is never NULL, and never fails: a shape that fails to be
/// computed meets all others, so that a join reports that error for each pair.
pub fn box_key(shape: Expr, reach: Option<Expr>) -> Expr {
    let or_else = |value: Expr, otherwise: Value| {
        let ty = value.ty;
        Expr::call(Function::Coalesce, vec![value, Expr::literal(otherwise, ty)], ty)
    };
    let empty = crate::parse("POINT EMPTY", Type::GEOMETRY).expect("it is a shape");
    let reach = reach.map_or(Expr::literal(Value::Float(0), Type::Float8), |reach| or_else(reach, Value::Float(0)));
    let key = Expr::call(Function::Named("box key".to_owned()), vec![or_else(shape, empty), reach], Type::Uuid);
    if !crate::can_fail(&key) {
        return key;
    }
    let everywhere = Value::Bytes(BoxKey::everywhere().0.to_be_bytes().into());
    or_else(Expr::call(Function::OrNull, vec![key], Type::Uuid), everywhere)
}

/// Converts the stored bytes of any shape.
pub(crate) fn convert(bytes: Vec<u8>, ty: Type) -> Result<Vec<u8>> {
    Ok(match ty {
        Type::Geometry { modifier } => Modifier(modifier).apply(bytes)?,
        Type::Geography { modifier } => Modifier(modifier).apply(sphere::from_geometry(Shape::stored(&bytes))?)?,
        _ => unreachable!("{ty:?} is no shape"),
    })
}

/// Reads WKB or EWKB that may be malformed.
pub fn from_binary(bytes: &[u8], ty: Type) -> Result<Vec<u8>> {
    convert(freshet_geo::from_wkb(bytes)?, ty)
}

/// What `to_json` and a cast to `json` make of a `geometry`.
pub(crate) fn to_json(shape: Shape) -> String {
    freshet_geo::to_geojson(shape, PLACES, 0)
}
