//! There is no array type, but an array that is written out is a list of expressions, and one that is cut from a text
//! is a function for its length and one for its items. Likewise JSON is only ever a text on its way to `->>`.

use freshet_plan::{Comparison, Expr, Op, Type, Value};
use freshet_scalar::{self as scalar, binary};
use sqlparser::ast::{self, BinaryOperator, DataType, FunctionArguments};

use super::Binder;
use super::function::positional;
use super::literal::cast;
use crate::error::refuse;
use crate::rel::Var;
use crate::rel::exprs::{and, as_literal, boolean, compare, if_else, integer, not, null, or, text};
use crate::syntax::builtin_name;
use crate::{Condition, Error, Result};

/// The functions that cut a text into an array, each with the one that yields the same as rows.
const CUTTERS: &[(&str, &str)] =
    &[("string_to_array", "string_to_table"), ("regexp_split_to_array", "regexp_split_to_table"), ("regexp_match", "")];

pub enum Array {
    Listed(Vec<Expr>),
    Cut(&'static str, Vec<Expr>),
}

impl Array {
    pub fn length(&self) -> Result<Expr> {
        match self {
            Self::Listed(items) => Ok(integer(items.len() as i32)),
            Self::Cut(function, args) => Ok(scalar::resolve(&format!("{function} length"), args.clone())?),
        }
    }
}

impl Binder<'_> {
    pub(super) fn array(&mut self, written: &ast::Expr) -> Result<Array> {
        match written {
            ast::Expr::Nested(inner) => self.nested(|binder| binder.array(inner)),
            ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
                if let Some((function, _)) = CUTTERS.iter().find(|(function, _)| *function == builtin_name(name)) =>
            {
                self.cut(function, &positional(&list.args)?)
            }
            _ => Ok(Array::Listed(self.array_items(written)?)),
        }
    }

    fn cut(&mut self, function: &'static str, args: &[&ast::Expr]) -> Result<Array> {
        refuse(args.len() != 2, &format!("{function} with other than two arguments"))?;
        Ok(Array::Cut(function, args.iter().map(|arg| self.expr(arg)).collect::<Result<_>>()?))
    }

    /// The array whose items a function yields as rows, if it is such a one.
    pub(super) fn unnested(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<Array>> {
        match (CUTTERS.iter().find(|(_, as_rows)| *as_rows == name), args) {
            (Some((function, _)), _) => self.cut(function, args).map(Some),
            (None, [array]) if name == "unnest" => self.array(array).map(Some),
            _ => Ok(None),
        }
    }

    /// The operator that counts an array's items, and its column.
    pub(super) fn positions(&self, array: &Array) -> Result<(Var, Op)> {
        Ok((self.context.var(Type::Int4), Op::Series { start: integer(1), stop: array.length()?, step: integer(1) }))
    }

    /// `array[position]`
    pub(super) fn item(&self, array: Array, position: Expr) -> Result<Expr> {
        match array {
            Array::Listed(items) => {
                let branch =
                    |(item, at)| Ok((compare(self.charge(position.clone())?, Comparison::Eq, integer(at)), item));
                first_of(items.into_iter().zip(1..).map(branch).collect::<Result<_>>()?)
            }
            Array::Cut(function, args) => {
                Ok(scalar::resolve(&format!("{function} item"), [args, vec![position]].concat())?)
            }
        }
    }

    /// `json -> key`, as a text that is still JSON.
    pub(super) fn json_member(&mut self, json: &ast::Expr, key: &ast::Expr) -> Result<Expr> {
        let json = match json {
            ast::Expr::Nested(inner) => return self.nested(|binder| binder.json_member(inner, key)),
            ast::Expr::BinaryOp { left, op: BinaryOperator::Arrow, right } => {
                self.nested(|binder| binder.json_member(left, right))?
            }
            ast::Expr::Cast { expr, data_type: DataType::JSON | DataType::JSONB, .. } => self.expr(expr)?,
            _ => {
                return Err(
                    Error::unsupported("a JSON value").hint("Cast a text where it is read: payload::json ->> 'key'.")
                );
            }
        };
        Ok(scalar::resolve("json member", vec![json, self.expr(key)?])?)
    }

    /// `left op ANY (array)` and `left op ALL (array)`.
    pub(super) fn over_array(
        &mut self,
        left: &ast::Expr,
        op: &impl ToString,
        array: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        let (left, op) = (self.expr(left)?, op.to_string());
        let items = match (self.array(array)?, op.as_str(), all) {
            (Array::Listed(items), ..) => items,
            (Array::Cut("string_to_array", args), "=", false) => {
                // Even NULL is not in an empty array.
                let is_empty = binary("=", args[0].clone(), text(""))?;
                let has = scalar::resolve("string_to_array has", [args, vec![left]].concat())?;
                return Ok(if_else(is_empty, boolean(false), has));
            }
            _ => return Err(Error::unsupported(format_args!("{op} with all items of {array}"))),
        };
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
