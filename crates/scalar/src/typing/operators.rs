//! Operators, by the symbols that PostgreSQL gives them.

use freshet_plan::{Comparison, Expr, Function, Type};

use super::coerce::{cast, coerce, comparable, is_unknown, width};
use super::functions::resolve;
use super::nested::array_function;
use super::overload::{self, undefined};
use crate::{Code, Result};

/// Builds a typed call of a binary operator. `op` is its symbol (`~~` for `LIKE`, `~~*` for `ILIKE`), or one of `and`,
/// `or` and `is [not] distinct from`.
pub fn binary(op: &str, left: Expr, right: Expr) -> Result<Expr> {
    let compare = |function, left: Expr, right: Expr| {
        let mismatch = undefined(op, &[left.ty, right.ty].map(|ty| Expr::column(0, ty)));
        match comparable(left, right) {
            Ok((left, _)) if left.ty.as_shape().is_some() && ["<", "<=", ">", ">="].contains(&op) => {
                Err(Code::NotSupported.error(format!("the operator {op} is not supported for shapes")))
            }
            Ok((left, right)) => Ok(Expr::call(function, vec![left, right], Type::Bool)),
            Err(error) => Err(if error.code == Code::DatatypeMismatch { mismatch } else { error }),
        }
    };
    match op {
        "=" => compare(Function::Compare(Comparison::Eq), left, right),
        "<>" | "!=" => compare(Function::Compare(Comparison::NotEq), left, right),
        "<" => compare(Function::Compare(Comparison::Lt), left, right),
        "<=" => compare(Function::Compare(Comparison::LtEq), left, right),
        ">" => compare(Function::Compare(Comparison::Gt), left, right),
        ">=" => compare(Function::Compare(Comparison::GtEq), left, right),
        "is not distinct from" => compare(Function::IsNotDistinctFrom, left, right),
        "is distinct from" => unary("not", compare(Function::IsNotDistinctFrom, left, right)?),
        "and" => logical(Function::And, vec![left, right]),
        "or" => logical(Function::Or, vec![left, right]),
        "+" => arithmetic(Function::Add, left, right),
        "-" if left.ty == Type::Jsonb => resolve("jsonb_delete", vec![left, right]),
        "-" => arithmetic(Function::Subtract, left, right),
        "<@" => binary("@>", right, left),
        "*" => arithmetic(Function::Multiply, left, right),
        "/" => arithmetic(Function::Divide, left, right),
        "%" => arithmetic(Function::Modulo, left, right),
        "||" => concatenate(left, right),
        "!~~" | "!~~*" | "!~" | "!~*" => unary("not", binary(&op[1..], left, right)?),
        "^" => resolve("power", vec![left, right]),
        "^@" => resolve("starts_with", vec![left, right]),
        "~~" => resolve("like", vec![left, right]),
        "~~*" => resolve("ilike", vec![left, right]),
        _ => resolve(op, vec![left, right]),
    }
}

/// Builds a typed call of a unary operator. `op` is its symbol, or `not`.
pub fn unary(op: &str, arg: Expr) -> Result<Expr> {
    match op {
        "not" => logical(Function::Not, vec![arg]),
        "+" if width(arg.ty).is_some() => Ok(arg),
        "-" => overload::call(Function::Negate, vec![arg]),
        "@" => resolve("abs", vec![arg]),
        "|/" => resolve("sqrt", vec![arg]),
        "||/" => resolve("cbrt", vec![arg]),
        _ => resolve(op, vec![arg]),
    }
}

fn logical(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let args = args.into_iter().map(|arg| coerce(arg, Type::Bool)).collect::<Result<_>>()?;
    Ok(Expr::call(function, args, Type::Bool))
}

fn arithmetic(function: Function, left: Expr, right: Expr) -> Result<Expr> {
    // Arithmetic is done in `real` only if both operands are `real`. With any other number it is done in `double
    // precision`.
    let widen = |arg: Expr, other: Type| match arg.ty {
        Type::Float4 if other != Type::Float4 && width(other).is_some() => coerce(arg, Type::Float8),
        _ => Ok(arg),
    };
    let (left_type, right_type) = (left.ty, right.ty);
    overload::call(function, vec![widen(left, right_type)?, widen(right, left_type)?])
}

/// Implements `||` for arrays, `jsonb`, `bytea` and text. If one side is text, the other is cast to text.
fn concatenate(left: Expr, right: Expr) -> Result<Expr> {
    let args = [left, right];
    if let Some(joined) = array_function("||", &args)? {
        return Ok(joined);
    }
    if args.iter().all(|arg| arg.ty == Type::Jsonb || is_unknown(arg)) && !args.iter().all(is_unknown) {
        return resolve("jsonb_concat", args.into());
    }
    if args.iter().all(|arg| arg.ty == Type::Bytea || is_unknown(arg)) && !args.iter().all(is_unknown) {
        return resolve("byteacat", args.into());
    }
    if args.iter().all(|arg| arg.ty != Type::Text) {
        return Err(undefined("||", &args));
    }
    resolve("textcat", args.into_iter().map(|arg| cast(arg, Type::Text)).collect::<Result<_>>()?)
}
