//! There is no array type, but an array that is written out is a list of expressions.

use freshet_plan::{Comparison, Expr, Type, Value};
use freshet_scalar::{self as scalar, binary};
use sqlparser::ast;

use super::Binder;
use super::literal::cast;
use crate::rel::exprs::{and, as_literal, compare, integer, not, null, or, text};
use crate::{Condition, Error, Result};

impl Binder<'_> {
    /// `left op ANY (array)` and `left op ALL (array)`.
    pub(super) fn over_array(
        &mut self,
        left: &ast::Expr,
        op: &impl ToString,
        array: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        let (left, op, items) = (self.expr(left)?, op.to_string(), self.array_items(array)?);
        match (op.as_str(), all, items.len()) {
            ("=", false, 1..) => Ok(scalar::in_list(left, items)?),
            ("<>", true, 1..) => Ok(not(scalar::in_list(left, items)?)),
            _ => {
                let each = items.into_iter().map(|item| self.charge(binary(&op, left.clone(), item)?));
                each.collect::<Result<_>>().map(if all { and } else { or })
            }
        }
    }

    pub(super) fn array_items(&mut self, array: &ast::Expr) -> Result<Vec<Expr>> {
        use ast::ArrayElemTypeDef::SquareBracket;
        match array {
            ast::Expr::Nested(inner) => self.array_items(inner),
            ast::Expr::Array(array) => array.elem.iter().map(|item| self.expr(item)).collect(),
            ast::Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(ty, _)), .. } => {
                self.nested(|binder| binder.array_items(expr))?.into_iter().map(|item| cast(item, ty)).collect()
            }
            _ => array_elements(&self.expr(array)?),
        }
    }

    /// `array[position]`
    pub(super) fn array_item(&mut self, array: &ast::Expr, position: &ast::Expr) -> Result<Expr> {
        let position = scalar::assign(self.expr_near(position, Type::Int4)?, Type::Int4)?;
        let items = self.array_items(array)?;
        let branch = |(item, at)| Ok((compare(self.charge(position.clone())?, Comparison::Eq, integer(at)), item));
        first_of(items.into_iter().zip(1..).map(branch).collect::<Result<_>>()?)
    }

    pub(super) fn array_position(&mut self, array: &ast::Expr, wanted: &ast::Expr) -> Result<Expr> {
        let (items, wanted) = (self.array_items(array)?, self.expr(wanted)?);
        let branch =
            |(item, at)| Ok((binary("is not distinct from", self.charge(wanted.clone())?, item)?, integer(at)));
        first_of(items.into_iter().zip(1..).map(branch).collect::<Result<_>>()?)
    }
}

fn first_of(branches: Vec<(Expr, Expr)>) -> Result<Expr> {
    if branches.is_empty() { Ok(null(Type::Text)) } else { Ok(scalar::case(branches, None)?) }
}

/// The elements of an array constant such as `'{1,"a b",NULL}'`, still of unknown type.
fn array_elements(array: &Expr) -> Result<Vec<Expr>> {
    let body = match as_literal(array) {
        Some(Value::Null) => return Ok(vec![null(Type::Text)]),
        Some(Value::Text(array)) => array.trim().strip_prefix('{').and_then(|array| array.strip_suffix('}')),
        _ => None,
    };
    let body =
        body.ok_or_else(|| Error::unsupported("an array value").hint("Write ARRAY[..], '{..}' or a subquery."))?;
    let (mut elements, mut element) = (Vec::new(), String::new());
    let (mut in_quotes, mut was_quoted) = (false, false);
    let mut chars = body.chars().chain((!body.trim().is_empty()).then_some(','));
    while let Some(char) = chars.next() {
        match char {
            '\\' => element.extend(chars.next()),
            '"' => (in_quotes, was_quoted) = (!in_quotes, true),
            ',' if !in_quotes => {
                let element = std::mem::take(&mut element);
                elements.push(match std::mem::take(&mut was_quoted) {
                    true => text(element),
                    false if element.trim_end().eq_ignore_ascii_case("null") => null(Type::Text),
                    false => text(element.trim_end()),
                });
            }
            ' ' if !in_quotes && (was_quoted || element.is_empty()) => {}
            _ => element.push(char),
        }
    }
    Condition::SYNTAX.unless(!in_quotes && element.is_empty(), "malformed array literal")?;
    Ok(elements)
}
