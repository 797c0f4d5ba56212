//! The functions and operators on arrays and JSON whose types follow from those of their arguments.

use freshet_plan::{Element, Expr, ExprKind, Function, Type, Value};
use freshet_rows::array::List;

use super::coerce::{assign, cast, coerce, common_type, comparable, is_unknown, unify, width};
use super::functions::{case, equals_any, integer, resolve, text};
use super::operators::{binary, unary};
use super::overload::{self, undefined};
use super::zoned::zone_argument;
use crate::text::{array::multidimensional, array_items};
use crate::{Code, Result, fold};

const TEXTS: Type = Type::Array(Element::Text);

fn call(name: &str, args: Vec<Expr>, ty: Type) -> Expr {
    Expr::call(Function::Named(name.to_owned()), args, ty)
}

fn empty(ty: Type) -> Expr {
    Expr::literal(Value::Bytes(Vec::new()), ty)
}

/// The type of an array of such items.
pub fn array_type(item: Type) -> Result<Type> {
    item.array().ok_or_else(multidimensional)
}

/// `ARRAY[items]`. There must be at least one item, since the array's type is taken from them.
pub fn array(items: Vec<Expr>) -> Result<Expr> {
    Code::IndeterminateDatatype.unless(!items.is_empty(), "cannot determine type of empty array")?;
    let items = unify(items.into_iter().map(plain).collect::<Result<_>>()?)?;
    let ty = array_type(items[0].ty)?;
    // Items that read columns stay as they are written, so that they can be recognized as a query's grouping expressions.
    // So do computed texts, whose form tells whether they are of the type `char(n)`.
    let has_kind = items.iter().any(|item| item.ty == Type::Text && matches!(item.kind, ExprKind::Call(..)));
    let array = call("array", items, ty);
    Ok(if array.columns().is_empty() && !has_kind { fold(array) } else { array })
}

/// An array of items that already have this type.
fn array_of(element: Element, items: Vec<Expr>) -> Result<Expr> {
    if items.is_empty() { Ok(empty(Type::Array(element))) } else { array(items) }
}

/// Converts a value of a type that only the system catalog has, such as `regclass` or `int2vector`, to the
/// corresponding ordinary type. Other values are returned unchanged.
pub fn plain(expr: Expr) -> Result<Expr> {
    match expr.ty {
        Type::Vector(element) => coerce(expr, Type::Array(element)),
        Type::NamedOid => coerce(expr, Type::Oid),
        _ => Ok(expr),
    }
}

/// The argument as an array, with the type of its items and the subscript of the first.
fn as_array(name: &str, arg: &Expr) -> Result<(Expr, Type, i64)> {
    match arg.ty {
        Type::Array(element) => Ok((arg.clone(), element.ty(), 1)),
        Type::Vector(element) => Ok((plain(arg.clone())?, element.ty(), 0)),
        _ => Err(undefined(name, std::slice::from_ref(arg))),
    }
}

/// Converts an array and some items to a common element type. Returns the array, followed by each item wrapped in an
/// array of one.
fn together(name: &str, list: &Expr, items: &[Expr]) -> Result<Vec<Expr>> {
    let mut samples = items.to_vec();
    if !is_unknown(list) {
        samples.push(Expr::column(0, as_array(name, list)?.1));
    }
    let item_type =
        common_type(&samples).map_err(|_| undefined(name, &[std::slice::from_ref(list), items].concat()))?;
    let mut all = vec![coerce(plain(list.clone())?, array_type(item_type)?)?];
    for item in items {
        all.push(array(vec![coerce(item.clone(), item_type)?])?);
    }
    Ok(all)
}

/// Implements `array_cat`, which treats NULL as an empty array, unless both arguments are NULL.
fn concatenate(a: Expr, b: Expr) -> Result<Expr> {
    let both = unify(vec![plain(a)?, plain(b)?])?;
    let ty = as_array("array_cat", &both[0])?.0.ty;
    let is_item = |arg: &Expr| matches!(&arg.kind, ExprKind::Call(Function::Named(name), _) if name == "array");
    let or_empty = |arg: &Expr| resolve("coalesce", vec![arg.clone(), empty(ty)]);
    if both.iter().any(is_item) {
        return Ok(call("array_cat", both.iter().map(or_empty).collect::<Result<_>>()?, ty));
    }
    // The form below repeats its arguments, so a chain of it would double with each link.
    if both.iter().any(has_concatenation) {
        return Ok(Expr::call(Function::Named("array_cat or either".to_owned()), both, ty));
    }
    resolve("coalesce", [vec![call("array_cat", both.clone(), ty)], both].concat())
}

fn has_concatenation(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    matches!(function, Function::Named(name) if name == "array_cat") || args.iter().any(has_concatenation)
}

/// Applies `value` to the array's length. The result is NULL if `dimension` is not 1, or if the array is empty.
fn of_first_dimension(list: Expr, dimension: &Expr, value: impl FnOnce(Expr) -> Result<Expr>) -> Result<Expr> {
    let length = resolve("nullif", vec![call("cardinality", vec![list], Type::Int4), integer(0)])?;
    case(vec![(binary("=", coerce(dimension.clone(), Type::Int4)?, integer(1))?, value(length)?)], None)
}

/// Builds a call of an array function or operator. Returns `None` if the name and arguments are not those of one.
pub(super) fn array_function(name: &str, args: &[Expr]) -> Result<Option<Expr>> {
    let is_array = |arg: &Expr| matches!(arg.ty, Type::Array(_) | Type::Vector(_));
    let null = || Expr::literal(Value::Null, Type::Text);
    let one_text = |arg: &Expr| array(vec![coerce(arg.clone(), Type::Text)?]);
    Ok(Some(match (name, args) {
        ("cardinality", [list]) => call(name, vec![as_array(name, list)?.0], Type::Int4),
        ("array_length", [list, dimension]) => of_first_dimension(as_array(name, list)?.0, dimension, Ok)?,
        ("array_upper", [list, dimension]) => {
            let (list, _, first) = as_array(name, list)?;
            of_first_dimension(list, dimension, |length| binary("+", length, integer(first - 1)))?
        }
        ("array_lower", [list, dimension]) => {
            let (list, _, first) = as_array(name, list)?;
            of_first_dimension(list, dimension, |length| binary("+", binary("*", length, integer(0))?, integer(first)))?
        }
        ("array_ndims", [list]) => resolve("array_lower", vec![as_array(name, list)?.0, integer(1)])?,
        ("generate_subscripts rows", [list, dimension]) => {
            let (list, _, first) = as_array(name, list)?;
            let all = call("array subscripts", vec![list, integer(first)], Type::Array(Element::Int4));
            case(vec![(binary("=", dimension.clone(), integer(1))?, all)], None)?
        }
        ("array_cat", [a, b]) => concatenate(a.clone(), b.clone())?,
        ("array_append", [list, item]) | ("array_prepend", [item, list]) => {
            let mut both = together(name, list, std::slice::from_ref(item))?;
            if name == "array_prepend" {
                both.swap(0, 1);
            }
            concatenate(both.remove(0), both.remove(0))?
        }
        ("||", [a, b]) if args.iter().any(is_array) => match [a, b].map(|arg| is_array(arg) || is_unknown(arg)) {
            [true, true] => concatenate(a.clone(), b.clone())?,
            [true, false] => resolve("array_append", args.to_vec())?,
            [false, _] => resolve("array_prepend", args.to_vec())?,
        },
        ("array_positions", [list, _]) => call(name, together(name, list, &args[1..])?, Type::Array(Element::Int4)),
        ("array_position", [list, _]) => {
            let first = subscript(resolve("array_positions", args.to_vec())?, integer(1))?;
            if let Type::Vector(_) = list.ty { binary("-", first, integer(1))? } else { first }
        }
        ("array_remove", [list, _]) | ("array_replace", [list, _, _]) => {
            let mut all = together(name, list, &args[1..])?;
            let ty = all[0].ty;
            all.resize(3, empty(ty));
            call("array_replace", all, ty)
        }
        ("@>" | "&&", [a, b]) if args.iter().any(is_array) => {
            let both = unify(vec![plain(a.clone())?, plain(b.clone())?]).map_err(|error| match error.code {
                Code::DatatypeMismatch => undefined(name, args),
                _ => error,
            })?;
            call(if name == "@>" { "array contains" } else { "array overlaps" }, both, Type::Bool)
        }
        ("array_to_string", [list, separator, for_null @ ..]) if for_null.len() <= 1 => {
            let (list, item_type, _) = as_array(name, list)?;
            // Its items are printed in the session's time zone.
            let list = if item_type == Type::TimestampTz { cast(list, TEXTS)? } else { list };
            let for_null = one_text(for_null.first().unwrap_or(&null()))?;
            call(name, vec![list, coerce(separator.clone(), Type::Text)?, for_null], Type::Text)
        }
        ("string_to_array", [s, separator]) => {
            call(name, vec![coerce(s.clone(), Type::Text)?, one_text(separator)?], TEXTS)
        }
        ("string_to_array", [_, _, for_null]) => {
            resolve("array_replace", vec![resolve(name, args[..2].to_vec())?, for_null.clone(), null()])?
        }
        ("regexp_split_to_array" | "regexp_match" | "regexp_matches rows", [_, _]) => {
            resolve(name, [args, &[text("")]].concat())?
        }
        _ => return Ok(None),
    }))
}

/// `container[index]`, of an array or a `jsonb`.
pub fn subscript(container: Expr, index: Expr) -> Result<Expr> {
    if container.ty == Type::Jsonb {
        return resolve("#>", vec![container, array(vec![cast(index, Type::Text)?])?]);
    }
    if container.ty == Type::Text && !is_unknown(&container) {
        // In PostgreSQL, a `name` from the system catalog can be subscripted as an array of characters that begins at
        // 0. Here such names are text.
        return resolve("substring", vec![container, binary("+", index, integer(1))?, integer(1)]);
    }
    let (list, ty, first) = as_array("subscript", &container)?;
    let index = assign(index, Type::Int4)?;
    Ok(call("array item", vec![list, if first == 1 { index } else { binary("+", index, integer(1))? }], ty))
}

/// `list[from:to]`, in which either bound may be left out.
pub fn slice(list: Expr, from: Option<Expr>, to: Option<Expr>) -> Result<Expr> {
    let (list, _, first) = as_array("slice", &list)?;
    let bound = |bound: Option<Expr>, otherwise: i32| match bound {
        Some(bound) => binary("+", assign(bound, Type::Int4)?, integer(1 - first)),
        None => Ok(integer(otherwise.into())),
    };
    let ty = list.ty;
    Ok(call("array slice", vec![list, bound(from, 1)?, bound(to, i32::MAX)?], ty))
}

/// The items of an array, if it is written out or is a constant. The items of a quoted literal such as `'{1,2}'` are
/// still of unknown type.
pub fn listed_items(list: &Expr) -> Result<Option<Vec<Expr>>> {
    Ok(match (&list.kind, list.ty) {
        (ExprKind::Call(Function::Named(name), items), _) if name == "array" => Some(items.clone()),
        (ExprKind::Literal(Value::Bytes(bytes)), Type::Array(element)) => {
            Some(List { bytes, element }.values().map(|value| Expr::literal(value, element.ty())).collect())
        }
        (ExprKind::Literal(Value::Text(literal)), _) => {
            let item = |item: Option<String>| Expr::literal(item.map_or(Value::Null, Value::Text), Type::Text);
            Some(array_items(literal)?.into_iter().map(item).collect())
        }
        _ => None,
    })
}

/// `value op ANY (list)`, or `value op ALL (list)`, for a list whose items are not known beforehand.
pub fn quantified(value: Expr, op: &str, list: Expr, all: bool) -> Result<Expr> {
    if is_unknown(&list) {
        return Ok(Expr::literal(Value::Null, Type::Bool));
    }
    let (list, item_type, _) = as_array("ANY", &list)?;
    binary(op, value.clone(), Expr::column(0, item_type))?;
    let (value, item) = comparable(value, Expr::column(0, item_type))?;
    let tested = match (all, op) {
        (true, "=") => "<>",
        (true, "<>") => "=",
        (true, "<") => ">=",
        (true, "<=") => ">",
        (true, ">") => "<=",
        (true, ">=") => "<",
        _ => op,
    };
    let any = call("array any", vec![array(vec![value])?, text(tested), cast(list, array_type(item.ty)?)?], Type::Bool);
    if all { unary("not", any) } else { Ok(any) }
}

/// The value and the list, if [`quantified`] has made this of `value = ANY (list)`, and the items have the value's type.
pub fn equals_any_of(expr: &Expr) -> Option<(&Expr, &Expr)> {
    let ExprKind::Call(Function::Named(name), args) = &expr.kind else { return None };
    let ("array any", [wrapped, op, list]) = (name.as_str(), &args[..]) else { return None };
    let ExprKind::Call(Function::Named(wrapper), values) = &wrapped.kind else { return None };
    let ("array", [value], Type::Array(element)) = (wrapper.as_str(), &values[..], list.ty) else { return None };
    (*op == text("=") && value.ty == element.ty()).then_some((value, list))
}

/// Like [`quantified`], for a list of expressions that is known. The result is an `IN`, `AND` or `OR`, which the
/// planner can analyze.
pub fn quantified_over(value: Expr, op: &str, items: Vec<Expr>, all: bool) -> Result<Expr> {
    // An array that has a `real` rounds its other items, and a quoted item takes the type of the numbers beside it.
    let is_mixed = items.iter().any(is_unknown) && items.iter().any(|item| width(item.ty).is_some());
    let items = if is_mixed || items.iter().any(|item| item.ty == Type::Float4) { unify(items)? } else { items };
    match (op, all) {
        _ if items.is_empty() => Ok(Expr::literal(Value::Bool(all), Type::Bool)),
        ("=", false) => equals_any(value, items),
        ("<>", true) => unary("not", equals_any(value, items)?),
        _ => {
            let each = items.into_iter().map(|item| coerce(binary(op, value.clone(), item)?, Type::Bool));
            Ok(Expr::call(if all { Function::And } else { Function::Or }, each.collect::<Result<_>>()?, Type::Bool))
        }
    }
}

/// A value that has one spelling, and is equal for exactly the rows for which `value` is.
pub fn with_one_form(value: Expr) -> Expr {
    if value.ty.has_one_form() { value } else { call("key bytes", vec![value], Type::Bytea) }
}

fn to_json(value: Expr) -> Expr {
    if value.ty == Type::Json { value } else { call("to_json", vec![value, zone_argument()], Type::Json) }
}

fn all_to_json<'a>(values: impl Iterator<Item = &'a Expr>) -> Result<Expr> {
    array_of(Element::Json, values.cloned().map(to_json).collect())
}

/// A row as a JSON object, as `row_to_json` writes it.
pub fn row_to_json(fields: Vec<(String, Expr)>) -> Result<Expr> {
    let (names, values): (Vec<_>, Vec<_>) = fields.into_iter().map(|(name, value)| (text(&name), value)).unzip();
    resolve("json object", vec![all_to_json(names.iter())?, all_to_json(values.iter())?, text("{k:v}")])
}

/// Builds a call of one of the JSON functions that are defined in terms of builtins. Returns `None` for any other
/// function.
pub(super) fn json_function(name: &str, args: &[Expr]) -> Result<Option<Expr>> {
    let (ty, action) = match (name.strip_prefix("json_"), name.strip_prefix("jsonb_"), name) {
        (Some(action), ..) => (Type::Json, action),
        (_, Some(action), _) => (Type::Jsonb, action),
        (.., "to_json" | "array_to_json") => (Type::Json, "of any"),
        (.., "to_jsonb") => (Type::Jsonb, "of any"),
        _ => return Ok(None),
    };
    let document = || {
        coerce(args[0].clone(), ty).map_err(|error| if is_unknown(&args[0]) { error } else { undefined(name, args) })
    };
    let read = |function: &str, more: Vec<Expr>| {
        overload::call(Function::Named(function.to_owned()), [vec![document()?], more].concat())
    };
    let path = |steps: &[Expr]| coerce(array(steps.to_vec())?, TEXTS);
    Ok(Some(match (action, args) {
        ("of any", [value]) if value.ty == ty => value.clone(),
        ("of any", [value]) => cast(to_json(value.clone()), ty)?,
        ("build_array", _) => cast(resolve("json array", vec![all_to_json(args.iter())?, text(", ")])?, ty)?,
        ("build_object", _) => {
            Code::InvalidParameter
                .unless(args.len().is_multiple_of(2), "argument list must have even number of elements")?;
            let (keys, values) = (all_to_json(args.iter().step_by(2))?, all_to_json(args.iter().skip(1).step_by(2))?);
            cast(resolve("json object", vec![keys, values, text("{k : v}")])?, ty)?
        }
        ("typeof" | "array_length", [_]) => read(&format!("json {action}"), Vec::new())?,
        ("array_elements rows", [_]) => read("json element rows", Vec::new())?,
        ("object_keys rows", [_]) => read("json key rows", Vec::new())?,
        ("each rows", [_]) => read("json member rows", Vec::new())?,
        ("extract_path", [_, steps @ ..]) if !steps.is_empty() => read("#>", vec![path(steps)?])?,
        ("extract_path_text", [_, steps @ ..]) if !steps.is_empty() => read("#>>", vec![path(steps)?])?,
        ("exists", [_, key]) => read("?", vec![key.clone()])?,
        _ => return Ok(None),
    }))
}
