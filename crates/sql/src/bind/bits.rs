//! `bit_and` and `bit_or`, as one `bool_and` or `bool_or` for each bit. Unlike a bitwise operation, those can retract a
//! row.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, Type, Value};
use freshet_scalar::{binary, case};

use crate::rel::exprs::{aggregate, compare, not};
use crate::{Condition, Result};

const WIDTHS: [(Type, usize); 3] = [(Type::Int2, 16), (Type::Int4, 32), (Type::Int8, 64)];

/// The value of each bit of an integer type. In two's complement the highest bit's value is negative.
fn bits((ty, width): (Type, usize)) -> impl Iterator<Item = Expr> {
    (0..width).map(move |at| Expr::literal(Value::Int(if at + 1 == width { -1 << at } else { 1 << at }), ty))
}

pub fn calls(name: &str, arg: &Expr) -> Result<Vec<AggregateCall>> {
    let width = WIDTHS.into_iter().find(|(ty, _)| *ty == arg.ty);
    let width = width.ok_or_else(|| Condition::UNDEFINED_FUNCTION.error(format!("{name} takes an integer")))?;
    let function = if name == "bit_and" { AggregateFunction::BoolAnd } else { AggregateFunction::BoolOr };
    let is_set = |bit: Expr| Ok(compare(binary("&", arg.clone(), bit.clone())?, Comparison::Eq, bit));
    bits(width).map(|bit| is_set(bit).map(|is_set| aggregate(function.clone(), is_set))).collect()
}

/// Puts the results of [`calls`] together.
pub fn value(results: Vec<Expr>) -> Result<Expr> {
    let width = WIDTHS.into_iter().find(|(_, width)| *width == results.len()).expect("a result for each bit");
    let zero = Expr::literal(Value::Int(0), width.0);
    bits(width).zip(results).try_fold(zero.clone(), |all, (bit, is_set)| {
        Ok(binary("|", all, case(vec![(is_set.clone(), bit), (not(is_set), zero.clone())], None)?)?)
    })
}
