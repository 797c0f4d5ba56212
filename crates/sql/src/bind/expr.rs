//! Binds scalar expressions. Their syntax is taken apart here, and `freshet_scalar` resolves which operator a symbol
//! means for which types.

use freshet_plan::{Comparison, Element, Expr, Function, Type, Value};
use freshet_scalar::{self as scalar, binary, nested};
use sqlparser::ast::{self, BinaryOperator, FunctionArguments, Spanned, UnaryOperator};
use sqlparser::tokenizer::Span;

use super::Binder;
use super::first_use::Taken;
use super::function::positional;
use super::literal::{self, cast, literal};
use super::parameter::parameter_index;
use super::system::Object;
use crate::error::refuse;
use crate::limits::check_depth;
use crate::rel::exprs::{self, and, boolean, coalesce, compare, is_null, not, or};
use crate::rel::op_exprs;
use crate::syntax::{builtin_name, identifier, whole_identifier};
use crate::{Condition, Error, Result};

impl Binder<'_> {
    pub(super) fn expr(&mut self, written: &ast::Expr) -> Result<Expr> {
        let mut expr = self.nested(|binder| binder.expr_unchecked(written))?;
        self.context.trim_operands(&mut expr);
        self.context.note_texts(&expr);
        self.charge(expr)
    }

    /// Charges an expression's size to the statement's budget, and checks its depth. `BETWEEN` and similar forms repeat
    /// an operand, so an expression can be far larger than its text.
    pub(super) fn charge(&self, expr: Expr) -> Result<Expr> {
        self.context.budget.spend(exprs::size(&expr))?;
        self.context.check_expr_depth(&expr)?;
        Ok(expr)
    }

    pub(super) fn condition(&mut self, written: &ast::Expr) -> Result<Expr> {
        Ok(scalar::coerce(self.expr_near(written, Type::Bool)?, Type::Bool)?)
    }

    fn expr_unchecked(&mut self, written: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        if let (E::InSubquery { expr, subquery, negated }, true) = (written, self.is_policy) {
            return self.membership(expr, subquery, *negated);
        }
        if let Some(value) = self.subquery(written)? {
            return Ok(value);
        }
        let negate = |negated: bool, expr: Expr| if negated { not(expr) } else { expr };
        Ok(match written {
            E::Identifier(name) => self.bare_name(name)?,
            E::CompoundIdentifier(parts) => match &parts[..] {
                [.., table, name] => self.column(Some(&whole_identifier(table)), &identifier(name))?,
                _ => return Err(Error::unsupported(written)),
            },
            E::Nested(inner) => self.expr(inner)?,
            E::TypedString(typed) => self.context.as_written(literal(written)?, &typed.data_type),
            E::Value(_) | E::Interval(_) => match parameter_index(written) {
                Some(index) => self.parameter(index, written.span())?,
                None => literal(written)?,
            },
            E::Cast { kind: ast::CastKind::Cast | ast::CastKind::DoubleColon, expr, data_type, format: None } => {
                let cast = self.cast(expr, data_type)?;
                self.context.as_written(cast, data_type)
            }
            E::Cast { kind: ast::CastKind::TryCast, expr, data_type, format: None } => {
                self.or_null(|binder| binder.cast(expr, data_type))?
            }
            E::Collate { expr, collation } => {
                let is_bytewise = ["C", "POSIX", "default", "ucs_basic"].contains(&builtin_name(collation).as_str());
                refuse(!is_bytewise, "a collation other than \"C\"")?;
                self.expr(expr)?
            }
            E::UnaryOp { op: UnaryOperator::Not, expr } => not(self.condition(expr)?),
            E::UnaryOp { op: UnaryOperator::Minus, expr } => self.negative(expr)?,
            E::UnaryOp { op, expr } => {
                let result = scalar::unary(&op.to_string(), self.expr(expr)?)?;
                self.context.with_precision(result, false)
            }
            E::BinaryOp { left, op: BinaryOperator::Overlaps, right } => self.overlaps(left, right)?,
            E::IsJson { expr, kind, unique_keys: None, negated } => {
                let value = scalar::cast(self.expr(expr)?, Type::Text)?;
                let json = Expr::call(
                    Function::OrNull,
                    vec![Expr::call(Function::Cast, vec![value.clone()], Type::Json)],
                    Type::Json,
                );
                let kinds = match kind {
                    None | Some(ast::JsonPredicateType::Value) => "{null,string,number,boolean,array,object}",
                    Some(ast::JsonPredicateType::Scalar) => "{null,string,number,boolean}",
                    Some(ast::JsonPredicateType::Array) => "{array}",
                    Some(ast::JsonPredicateType::Object) => "{object}",
                };
                let kinds = nested::listed_items(&exprs::text(kinds))?.unwrap_or_default();
                let holds = coalesce(
                    scalar::in_list(scalar::resolve("json_typeof", vec![json])?, kinds, |_| false)?,
                    boolean(false),
                );
                negate(*negated, exprs::if_else(is_null(value), exprs::null(Type::Bool), holds))
            }
            E::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let operands = left_chain(written, op).into_iter().map(|operand| self.condition(operand));
                let function = if *op == BinaryOperator::And { Function::And } else { Function::Or };
                Expr::call(function, operands.collect::<Result<_>>()?, Type::Bool)
            }
            E::BinaryOp { left, op, right } => self.binary(left, op, right)?,
            E::IsNull(row) | E::IsNotNull(row) => {
                let test = if matches!(written, E::IsNull(_)) { is_null } else { exprs::is_not_null };
                let fields = self.row(row)?;
                fields.iter().for_each(|field| self.context.note_taken(field, Taken::Not));
                and(fields.into_iter().map(test).collect())
            }
            E::IsUnknown(expr) | E::IsNotUnknown(expr) => {
                negate(matches!(written, E::IsNotUnknown(_)), is_null(self.condition(expr)?))
            }
            E::IsTrue(expr) | E::IsNotTrue(expr) => {
                negate(matches!(written, E::IsNotTrue(_)), coalesce(self.condition(expr)?, boolean(false)))
            }
            E::IsFalse(expr) | E::IsNotFalse(expr) => {
                negate(matches!(written, E::IsFalse(_)), coalesce(self.condition(expr)?, boolean(true)))
            }
            E::IsDistinctFrom(left, right) | E::IsNotDistinctFrom(left, right) => {
                let (left, right) = self.operands(left, right)?;
                let same = left.into_iter().zip(right).map(|(left, right)| binary("is not distinct from", left, right));
                negate(matches!(written, E::IsDistinctFrom(..)), and(same.collect::<scalar::Result<_>>()?))
            }
            E::Between { expr, negated, low, high } => negate(*negated, self.between(expr, low, high)?),
            E::InList { expr, list, negated } => negate(*negated, self.in_list(expr, list)?),
            E::AnyOp { left, compare_op, right, .. } => self.over_array(left, compare_op, right, false)?,
            E::AllOp { left, compare_op, right } => self.over_array(left, compare_op, right, true)?,
            E::Like { negated, any, expr, pattern, escape_char }
            | E::ILike { negated, any, expr, pattern, escape_char } => {
                let op = if matches!(written, E::Like { .. }) { "~~" } else { "~~*" };
                self.like(
                    expr,
                    &format!("{}{op}", if *negated { "!" } else { "" }),
                    pattern,
                    *any,
                    escape_char.as_deref(),
                )?
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                let args: Vec<&ast::Expr> = [&**pattern].into_iter().chain(escape_char.as_deref()).collect();
                negate(*negated, binary("~", self.expr(expr)?, self.call("similar_to_escape", &args)?)?)
            }
            E::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())?
            }
            E::Function(function) => self.function(function)?,
            _ => self.special_function(written)?,
        })
    }

    fn cast(&mut self, operand: &ast::Expr, written: &ast::DataType) -> Result<Expr> {
        self.cast_if(operand, written, |_| Ok(()))
    }

    /// `check` may refuse the operand for its type.
    fn cast_if(&mut self, operand: &ast::Expr, written: &ast::DataType, check: fn(Type) -> Result<()>) -> Result<Expr> {
        if literal::item_type(written).and_then(Object::of_type) == Some(Object::Type) {
            // There are no arrays of `regtype`. An array of the types' names prints the same, so it is used instead.
            let oids = scalar::coerce(self.expr(operand)?, Type::Array(Element::Oid))?;
            return Ok(Expr::call(Function::Named("type names".to_owned()), vec![oids], Type::Array(Element::Text)));
        }
        if let Some(object) = Object::of_type(written) {
            let given = self.expr(operand)?;
            return self.cast_to_object(object, given);
        }
        let ty = super::data_type(written)?;
        if let (ast::Expr::Array(array), Some(item_type)) = (operand, literal::item_type(written)) {
            // An item that is an array is a second dimension, which must not be cast to one text.
            let is_no_array = |ty| refuse(matches!(ty, Type::Array(_)), "an array of arrays");
            // The cast gives the array its type, so the array may be empty.
            let items = array
                .elem
                .iter()
                .map(|item| self.nested(|binder| binder.cast_if(item, item_type, is_no_array)))
                .collect::<Result<Vec<_>>>()?;
            return Ok(if items.is_empty() {
                Expr::literal(Value::Bytes(Vec::new()), ty)
            } else {
                nested::array(items)?
            });
        }
        let operand = match self.later_use(operand) {
            Some(typed) if ty == Type::Text || typed.ty != Type::Text => typed.clone(),
            _ => self.expr_near(operand, ty)?,
        };
        if ty == Type::Text {
            self.context.note_taken(&operand, Taken::As(super::declared(written)));
        }
        check(operand.ty)?;
        let operand = if operand.ty != ty && matches!(ty, Type::Text | Type::Bytea) {
            self.context.printed(operand)
        } else {
            operand
        };
        if self.is_trying
            && let Some(Value::Text(constant)) = exprs::as_literal(&operand)
            && scalar::parse(constant, ty).is_err()
        {
            // The error must wait until the cast is evaluated, where `TRY` can catch it.
            return Ok(Expr::call(Function::Cast, vec![operand], ty));
        }
        Ok(self.context.redeclared(cast(operand, written)?, super::declared(written)))
    }

    /// `TRY(..)` and `TRY_CAST(..)`. An argument that is not supported is still refused.
    pub(super) fn or_null(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        let was_trying = std::mem::replace(&mut self.is_trying, true);
        let expr = bind(self);
        self.is_trying = was_trying;
        let expr = expr?;
        scalar::check_constants(&scalar::fold(expr.clone()))?;
        let ty = expr.ty;
        Ok(Expr::call(Function::OrNull, vec![expr], ty))
    }

    /// Binds a negation. A minus sign before a number is part of the literal, so that a type's smallest integer can be
    /// written.
    fn negative(&mut self, operand: &ast::Expr) -> Result<Expr> {
        Ok(match operand {
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
                scalar::number(&format!("-{digits}"))?
            }

            _ => scalar::unary("-", self.expr(operand)?)?,
        })
    }

    fn binary(&mut self, left: &ast::Expr, op: &BinaryOperator, right: &ast::Expr) -> Result<Expr> {
        if let Some(comparison) = comparison(op) {
            let (left, right) = self.operands(left, right)?;
            return compare_rows(left, comparison, right);
        }
        let symbol = match op {
            BinaryOperator::PGCustomBinaryOperator(name) => name.last().cloned().unwrap_or_default(),
            _ => op.to_string(),
        };
        let operands = [self.expr(left)?, self.expr(right)?];
        self.with_parameters(&[left, right], operands.into(), |mut args| {
            binary(&symbol, args.remove(0), args.remove(0))
        })
    }

    /// The two sides of a comparison, as rows of equal length.
    fn operands(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<(Vec<Expr>, Vec<Expr>)> {
        if parameter_index(left).is_some() && parameter_index(right).is_none() {
            return self.operands(right, left).map(|(right, left)| (left, right));
        }
        let left = self.row(left)?;
        let right = self.row_near(right, &left)?;
        Ok((left, right))
    }

    /// The fields of a row value. A table's name stands for all of its columns.
    pub(super) fn row(&mut self, written: &ast::Expr) -> Result<Vec<Expr>> {
        if let Some(table) = self.table_named(written) {
            return Ok(self.wildcard(Some(&table))?.into_iter().map(|(_, field)| field).collect());
        }
        row_fields(written).into_iter().map(|field| self.expr(field)).collect()
    }

    fn row_near(&mut self, written: &ast::Expr, other: &[Expr]) -> Result<Vec<Expr>> {
        let check =
            |len: usize| Condition::SYNTAX.unless(len == other.len(), "unequal number of entries in row expressions");
        if let (ast::Expr::Subquery(query), 2..) = (written, other.len()) {
            return self.only_row(query).and_then(|row| check(row.len()).map(|()| row));
        }
        let fields = row_fields(written);
        check(fields.len())?;
        fields.into_iter().zip(other).map(|(field, other)| self.expr_compared(field, other)).collect()
    }

    fn between(&mut self, value: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let (low, is_symmetric) = match low {
            // The parser does not know `SYMMETRIC`, so the `syntax` module has replaced that word with `NOT`.
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => (&**expr, true),
            _ => (low, false),
        };
        let low = self.operands(value, low)?;
        // A parameter has got its type from the first bound by now.
        let value = match parameter_index(value) {
            Some(index) => vec![self.parameter(index, Span::new(value.span().end, value.span().end))?],
            None => low.0.clone(),
        };
        let high = (value.clone(), self.row_near(high, &value)?);
        let compare = |(value, bound): &(Vec<_>, Vec<_>), how| compare_rows(value.clone(), how, bound.clone());
        let within = |low, high| Ok(and(vec![compare(low, Comparison::GtEq)?, compare(high, Comparison::LtEq)?]));
        if is_symmetric { Ok(or(vec![within(&low, &high)?, within(&high, &low)?])) } else { within(&low, &high) }
    }

    fn in_list(&mut self, left: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        let (written, mut left) = (left, self.row(left)?);
        if !is_row(written) && left.len() == 1 {
            let mut items = self.listed(written, &left, list)?;
            if parameter_index(written).is_some() {
                // It has its type by now. A quoted constant would take that of each item in turn.
                left = self.row(written)?;
            }
            let (value, mut alternatives) = (left.remove(0), Vec::new());
            let fixed = items.iter().flat_map(Expr::columns).filter(|id| self.is_fixed(*id)).collect();
            for item in self.context.take_unlisted(&value, &mut items, &fixed) {
                alternatives.push(self.charge(binary("=", value.clone(), item)?)?);
            }
            if !items.is_empty() || alternatives.is_empty() {
                self.context.convert_listed(&value, &mut items, &fixed);
                alternatives.push(scalar::in_list(value, items, |id| fixed.contains(&id))?);
            }
            return Ok(or(alternatives));
        }
        let rows = list.iter().map(|item| self.row_near(item, &left)).collect::<Result<Vec<_>>>()?;
        let equal = |row| self.charge(compare_rows(left.clone(), Comparison::Eq, row)?);
        Ok(or(rows.into_iter().map(equal).collect::<Result<_>>()?))
    }

    /// Binds the items of a list for one value. A parameter among them takes the type that the value and the list's
    /// constants have in common, and so does a value that is a parameter if there are several. Otherwise it takes that
    /// of all items.
    fn listed(&mut self, written: &ast::Expr, value: &[Expr], list: &[ast::Expr]) -> Result<Vec<Expr>> {
        let mut constants = value.to_vec();
        let mut items = Vec::new();
        for item in list {
            items.push(match parameter_index(item) {
                Some(_) => self.expr(item)?,
                None => self.row_near(item, value)?.remove(0),
            });
        }
        if list.iter().chain([written]).all(|it| parameter_index(it).is_none()) {
            return Ok(items);
        }
        let common = |exprs: &[Expr]| scalar::common_type(exprs).ok().filter(|ty| *ty != Type::Text);
        constants.extend(items.iter().filter(|item| item.columns().into_iter().all(|id| self.is_fixed(id))).cloned());
        let ty = common(&constants).unwrap_or(value[0].ty);
        for (item, bound) in list.iter().zip(&mut items).filter(|(item, _)| parameter_index(item).is_some()) {
            *bound = self.expr_near(item, ty)?;
        }
        let of_items = common(&items);
        // A quoted constant has no say, and may be one that only PostgreSQL's `numeric` holds, such as 'NaN'.
        let are_several = constants.len() > 2;
        constants.retain(|constant| constant.ty != Type::Text);
        let ty = match (common(&constants).filter(|_| are_several), of_items) {
            (Some(ty @ Type::Int8), Some(Type::Float8)) | (Some(ty), Some(Type::Float4)) => Some(ty),
            // The wider type holds all those integers, so it gives the same answers and refuses fewer values.
            (None | Some(Type::Int2 | Type::Int4 | Type::Int8), _) => of_items,
            (of_constants, _) => of_constants,
        };
        // A second attempt leaves it a text, which another use may need.
        if let Some(ty) = ty.filter(|_| !self.quotes_parameters) {
            self.infer(written, ty);
        }
        Ok(items)
    }

    /// Whether a column is an outer query's, or the result of a subquery or function that reads nothing of this query's rows.
    fn is_fixed(&self, id: usize) -> bool {
        let Some((own, outer)) = self.levels.split_last() else { return false };
        let is_outer = |id: usize| outer.iter().any(|level| level.scope.has(id));
        let are_fixed = |exprs: Vec<&Expr>| exprs.into_iter().flat_map(Expr::columns).all(|id| self.is_fixed(id));
        is_outer(id)
            || own.windows.iter().any(|window| window.var.id == id && are_fixed(window.arguments()))
            || own.series.iter().any(|(var, op)| var.id == id && are_fixed(op_exprs(op)))
            || own.unnesting.iter().flat_map(|it| &it.arrays).any(|(var, array)| var.id == id && are_fixed(vec![array]))
            || own.attachments.iter().any(|rel| rel.ids().contains(&id) && rel.free().into_iter().all(is_outer))
            || own
                .aggregates
                .iter()
                .any(|(var, call)| var.id == id && call.exprs().flat_map(Expr::columns).all(is_outer))
    }

    fn like(
        &mut self,
        left: &ast::Expr,
        op: &str,
        pattern: &ast::Expr,
        any: bool,
        escape: Option<&ast::Expr>,
    ) -> Result<Expr> {
        if let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = pattern
            && let ("all", [array]) = (builtin_name(name).as_str(), &positional(&list.args)?[..])
        {
            return self.over_array(left, &op, array, true);
        }
        let before = self.context.uses_met();
        let pattern = match escape {
            _ if any => return self.over_array(left, &op, pattern, false),
            Some(escape) => self.call("like_escape", &[pattern, escape])?,
            None => self.expr(pattern)?,
        };
        let (after, left) = (self.context.uses_met(), self.expr(left)?);
        self.context.met_sooner(before, after);
        Ok(binary(op, left, pattern)?)
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        whens: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand.map(|operand| self.expr(operand)).transpose()?;
        let mut branches = Vec::new();
        for ast::CaseWhen { condition, result } in whens {
            let condition = match &operand {
                Some(operand) => {
                    let (mut operand, other) = (operand.clone(), self.expr_near(condition, operand.ty)?);
                    // A bare constant is a `text` here, whichever kind of text it is compared with.
                    if exprs::as_literal(&operand).is_some()
                        && operand.ty == Type::Text
                        && self.context.declared(&other).is_some()
                    {
                        self.context.note_taken(&operand, Taken::As(None));
                        operand = super::padding::constant(operand, None);
                    }
                    binary("=", self.charge(operand)?, other)?
                }
                None => self.condition(condition)?,
            };
            branches.push((condition, self.expr(result)?));
        }
        Ok(scalar::case(branches, otherwise.map(|otherwise| self.expr(otherwise)).transpose()?)?)
    }
}

/// The operands of `a AND b AND ..`, found without recursion, since generated SQL can have thousands.
pub fn chain<'a>(expr: &'a ast::Expr, operator: &BinaryOperator) -> Vec<&'a ast::Expr> {
    let (mut operands, mut unvisited) = (Vec::new(), vec![expr]);
    while let Some(expr) = unvisited.pop() {
        match expr {
            ast::Expr::BinaryOp { left, op, right } if op == operator => unvisited.extend([&**right, left]),
            ast::Expr::Nested(inner) => unvisited.push(inner),
            _ => operands.push(expr),
        }
    }
    operands
}

/// Like [`chain`], but `a AND (b AND c)` keeps two operands, so that the second is still recognized if it is a `GROUP
/// BY` key.
fn left_chain<'a>(mut expr: &'a ast::Expr, operator: &BinaryOperator) -> Vec<&'a ast::Expr> {
    let mut later = Vec::new();
    loop {
        expr = match expr {
            ast::Expr::BinaryOp { left, op, right } if op == operator => {
                later.push(&**right);
                left
            }
            ast::Expr::Nested(inner) => inner,
            _ => return [expr].into_iter().chain(later.into_iter().rev()).collect(),
        }
    }
}

/// The fields of `(a, b)` or `ROW(a, b)`. Anything else is a row of one.
pub fn row_fields(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::Tuple(fields) => fields.iter().collect(),
        ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if builtin_name(name) == "row" =>
        {
            positional(&list.args).unwrap_or(vec![expr])
        }
        _ => vec![expr],
    }
}

pub fn is_row(expr: &ast::Expr) -> bool {
    !matches!(row_fields(expr)[..], [only] if std::ptr::eq(only, expr))
}

pub fn comparison(op: &BinaryOperator) -> Option<Comparison> {
    match op {
        BinaryOperator::Eq => Some(Comparison::Eq),
        BinaryOperator::NotEq => Some(Comparison::NotEq),
        BinaryOperator::Lt => Some(Comparison::Lt),
        BinaryOperator::LtEq => Some(Comparison::LtEq),
        BinaryOperator::Gt => Some(Comparison::Gt),
        BinaryOperator::GtEq => Some(Comparison::GtEq),
        _ => None,
    }
}

/// Compares two row values. They are ordered by the first field in which they differ.
pub fn compare_rows(left: Vec<Expr>, comparison: Comparison, right: Vec<Expr>) -> Result<Expr> {
    check_depth(2 * left.len())?;
    let symbol = freshet_scalar::text::symbol(comparison);
    let fields = left.into_iter().zip(right).map(|(left, right)| binary(symbol, left, right));
    let mut fields = fields.collect::<scalar::Result<Vec<_>>>()?;
    let strict = match comparison {
        Comparison::Eq => return Ok(and(fields)),
        Comparison::NotEq => return Ok(or(fields)),
        Comparison::Lt | Comparison::LtEq => Comparison::Lt,
        Comparison::Gt | Comparison::GtEq => Comparison::Gt,
    };
    let last = fields.pop().ok_or_else(|| Error::unsupported("comparing rows without fields"))?;
    Ok(fields.iter().rfold(last, |later, field| {
        let by = |comparison| compare(exprs::args(field)[0].clone(), comparison, exprs::args(field)[1].clone());
        or(vec![by(strict), and(vec![by(Comparison::Eq), later])])
    }))
}
