//! An expression as text, for plans and for error messages.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};

use super::{print, type_name};
use crate::original;

/// The expression as SQL, or close to it. `column` names a column by its position.
pub fn expression(shown: &Expr, column: &dyn Fn(usize) -> String) -> String {
    let list = |args: &[Expr]| args.iter().map(|arg| expression(arg, column)).collect::<Vec<_>>().join(", ");
    match &shown.kind {
        _ if let Some(text) = crate::eval::caught::description(shown) => text.to_owned(),
        ExprKind::Column(at) => column(*at),
        ExprKind::Literal(value) => literal(value, shown.ty),
        ExprKind::Call(function, args) if original(function) != *function => {
            expression(&Expr::call(original(function), args.clone(), shown.ty), column)
        }
        ExprKind::Call(Function::Named(name), args) if name == "checked zones" => operand(&args[0], column),
        ExprKind::Call(Function::Cast, args) => format!("{}::{}", operand(&args[0], column), type_name(shown.ty)),
        ExprKind::Call(function @ Function::Named(name), args) if infix(function).is_none() => {
            format!("{name}({})", list(args))
        }
        ExprKind::Call(function, args) => match infix(function) {
            Some(symbol) => {
                args.iter().map(|arg| operand(arg, column)).collect::<Vec<_>>().join(&format!(" {symbol} "))
            }
            None => format!("{}({})", format!("{function:?}").to_lowercase(), list(args)),
        },
    }
}

/// As [`expression`], but in parentheses if it could not stand beside an operator without them.
pub fn operand(inner: &Expr, column: &dyn Fn(usize) -> String) -> String {
    match &inner.kind {
        ExprKind::Call(function, _) if infix(&original(function)).is_some() => {
            format!("({})", expression(inner, column))
        }
        _ => expression(inner, column),
    }
}

/// A value as it would be written in a query.
pub fn literal(value: &Value, ty: Type) -> String {
    match (value, ty) {
        (Value::Null, _) => "NULL".to_owned(),
        (Value::Bool(value), _) => value.to_string(),
        (
            _,
            Type::Int2
            | Type::Int4
            | Type::Int8
            | Type::Float4
            | Type::Float8
            | Type::Numeric { .. }
            | Type::VarNumeric,
        ) => print(value, ty),
        _ => format!("'{}'", print(value, ty)),
    }
}

/// The operator that stands for a comparison.
pub fn symbol(comparison: Comparison) -> &'static str {
    match comparison {
        Comparison::Eq => "=",
        Comparison::NotEq => "<>",
        Comparison::Lt => "<",
        Comparison::LtEq => "<=",
        Comparison::Gt => ">",
        Comparison::GtEq => ">=",
    }
}

fn infix(function: &Function) -> Option<&'static str> {
    Some(match function {
        Function::And => "AND",
        Function::Or => "OR",
        Function::Compare(comparison) => symbol(*comparison),
        Function::IsNotDistinctFrom => "IS NOT DISTINCT FROM",
        Function::Add => "+",
        Function::Subtract => "-",
        Function::Multiply => "*",
        Function::Divide => "/",
        Function::Modulo => "%",
        Function::Named(name) if name == "textcat" => "||",
        _ => return None,
    })
}
