//! Parameters (`$n`). A statement is bound again for each set of values, which appear in it as literals.
//!
//! A parameter has the type that it came with, or else the one that its first use gives it. Clients are careless about
//! types, so where that type does not fit, the value is read as a quoted literal.

use freshet_plan::{Element, Expr, Function, Type, Value};
use freshet_scalar as scalar;
use freshet_scalar::text::{JsonText, from_json};
use sqlparser::ast::{self, Spanned};
use sqlparser::tokenizer::Span;

use super::first_use::STAND_IN;
use super::{Binder, Parameters};
use crate::limits::PARAMETERS_MAX;
use crate::rel::exprs::{self, null, text};
use crate::{Condition, Parameter, Result};

/// Binds a statement, and if that fails and it has parameters, again with [`Binder::quotes_parameters`].
pub fn with_either_typing<T>(parameters: &Parameters, bind: impl Fn(bool) -> Result<T>) -> Result<T> {
    match bind(false) {
        Err(error)
            if error.condition != Condition::AMBIGUOUS_PARAMETER && !matches!(parameters, Parameters::Given([])) =>
        {
            bind(true)
        }
        bound => bound,
    }
}

impl Binder<'_> {
    /// Binds an expression. If it is a parameter whose type is not known yet, it gets the type `ty`.
    pub(super) fn expr_near(&mut self, written: &ast::Expr, ty: Type) -> Result<Expr> {
        let expr = self.expr(written)?;
        self.infer(written, ty);
        if let (Type::Array(_), Some(array)) = (ty, self.json_array(written)) {
            return Ok(array);
        }
        // A number that a client has read from a `real` equals it again only as a `real`.
        let may_convert = self.later_use(written).is_some() || !matches!(ty, Type::Text | Type::Float4);
        let fits = || may_convert && scalar::assign(Expr::column(0, expr.ty), ty).is_ok();
        Ok(self.quoted(written).filter(|_| !fits()).unwrap_or(expr))
    }

    /// As [`Self::expr_near`], for what is compared with `other`. A number stays one beside a quoted number, which has no
    /// type to give it.
    pub(super) fn expr_compared(&mut self, written: &ast::Expr, other: &Expr) -> Result<Expr> {
        if let (Some(index), Parameters::Given(given)) = (parameter_index(written), &self.parameters)
            && let (Some(Parameter::Literal(value)), Some(Value::Text(quoted))) =
                (given.get(index), exprs::as_literal(other))
            && let (Ok(number), Ok(_)) = (scalar::number(value), scalar::number(quoted))
        {
            return Ok(scalar::cast_to_numeric(number)?);
        }
        self.expr_near(written, other.ty)
    }

    /// Builds a call, and infers the types of any parameters among its arguments from the resolved function.
    pub(super) fn with_parameters(
        &mut self,
        written: &[&ast::Expr],
        args: Vec<Expr>,
        build: impl Fn(Vec<Expr>) -> scalar::Result<Expr>,
    ) -> Result<Expr> {
        let call = if written.iter().any(|arg| parameter_index(arg).is_some()) {
            let pairs = || written.iter().zip(args.iter().cloned());
            // A text literal would take any type, and the result of a cast does not.
            let as_declared = pairs().map(|(written, arg)| match self.is_declared_text(written) {
                true => Expr::call(Function::Cast, vec![arg], Type::Text),
                false => arg,
            });
            let with_arrays = || {
                let arrays = Vec::from_iter(written.iter().map(|written| self.json_array(written)));
                arrays.iter().flatten().next()?;
                let call =
                    build(arrays.iter().zip(&args).map(|(it, arg)| it.as_ref().unwrap_or(arg).clone()).collect());
                // As a `jsonb`, the text of an empty array would be an object.
                let fits = |(array, arg): (&Option<_>, &Expr)| array.is_none() || matches!(arg.ty, Type::Array(_));
                call.ok()
                    .filter(|it| exprs::args(it).len() == args.len() && arrays.iter().zip(exprs::args(it)).all(fits))
            };
            build(as_declared.collect())
                .or_else(|_| build(pairs().map(|(written, arg)| self.quoted(written).unwrap_or(arg)).collect()))
                .or_else(|error| with_arrays().ok_or(error))?
        } else {
            build(args)?
        };
        if exprs::args(&call).len() == written.len() {
            for (written, arg) in written.iter().zip(exprs::args(&call)) {
                self.infer(written, arg.ty);
            }
        }
        Ok(call)
    }

    /// Records `ty` as the expression's type, if it is a parameter whose type is not known yet.
    pub(super) fn infer(&mut self, written: &ast::Expr, ty: Type) {
        let Some(index) = parameter_index(written) else { return };
        if self.context.is_on_trial(index) {
            self.parameter_types.entry((index, Some(written.span()))).or_insert(of_any_size(ty));
        } else {
            self.settle(index, of_any_size(ty));
        }
    }

    /// Gives a parameter its type, unless it has one.
    pub(super) fn settle(&mut self, index: usize, ty: Type) {
        match &mut self.parameters {
            Parameters::Inferred(types) if self.context.trial.is_none() => {
                types.resize(types.len().max(index + 1), None);
                types[index].get_or_insert(ty)
            }
            _ => self.parameter_types.entry((index, None)).or_insert(ty),
        };
    }

    /// The expression as a quoted literal, if it is a parameter that may be read as one.
    pub(super) fn quoted(&self, written: &ast::Expr) -> Option<Expr> {
        let index = parameter_index(written)?;
        let Parameters::Given(given) = &self.parameters else {
            return self.context.marked(index, written.span(), STAND_IN).map(|marked| text(&marked));
        };
        let (Parameter::Literal(value) | Parameter::Unknown(Some(value))) = given.get(index)? else { return None };
        Some(text(self.context.marked(index, written.span(), value).as_ref().unwrap_or(value)))
    }

    /// The expression as the quoted literal of an array, if it is a parameter whose value is a JSON array.
    fn json_array(&self, written: &ast::Expr) -> Option<Expr> {
        let Parameters::Given(given) = &self.parameters else { return None };
        let Parameter::Unknown(Some(value)) = given.get(parameter_index(written)?)? else { return None };
        let json = JsonText::new(Some(value).filter(|value| value.starts_with('['))?).ok()?;
        let ty = Type::Array(Element::Text);
        Some(text(scalar::print(&from_json(json, ty).ok()?, ty)))
    }

    /// The parameter in the type that an earlier use has given it, if the expression is one and that matters.
    pub(super) fn later_use(&self, written: &ast::Expr) -> Option<&Expr> {
        parameter_index(written).and_then(|_| self.later_uses.get(&written.span()))
    }

    fn is_declared_text(&self, written: &ast::Expr) -> bool {
        parameter_index(written).filter(|_| !self.quotes_parameters).is_some_and(|index| match &self.parameters {
            Parameters::Inferred(types) => types[index] == Some(Type::Text),
            Parameters::Given(given) => matches!(given[index], Parameter::Typed(_, Type::Text)),
        })
    }

    pub(super) fn parameter(&mut self, index: usize, span: Span) -> Result<Expr> {
        if let Some(typed) = self.later_uses.get(&span) {
            return Ok(typed.clone());
        }
        let known = self.parameter_types.get(&(index, self.context.is_on_trial(index).then_some(span))).copied();
        match &mut self.parameters {
            Parameters::Inferred(types) => {
                types.resize(types.len().max(index + 1), None);
                let ty = types[index].or(known).unwrap_or(Type::Text);
                let marked = self.context.marked(index, span, STAND_IN);
                Ok(marked.map_or(Ok(null(ty)), |marked| scalar::cast(text(&marked), ty))?)
            }
            Parameters::Given(given) => match given.get(index) {
                Some(Parameter::Typed(value, ty)) => Ok(Expr::literal(value.clone(), *ty)),
                Some(Parameter::Declared(value, ty, declared)) => {
                    let literal = Expr::literal(value.clone(), *ty);
                    Ok(if self.quotes_parameters { literal } else { super::padding::constant(literal, *declared) })
                }
                Some(Parameter::Unknown(None)) => Ok(null(Type::Text)),
                Some(parameter @ (Parameter::Literal(value) | Parameter::Unknown(Some(value)))) => {
                    let marked = self.context.marked(index, span, value);
                    let value = marked.as_ref().unwrap_or(value);
                    let typed = match (parameter, known) {
                        _ if self.quotes_parameters => None,
                        (Parameter::Literal(_), _) => match value.parse() {
                            Ok(truth) => Some(Expr::literal(Value::Bool(truth), Type::Bool)),
                            Err(_) => scalar::number(value).ok(),
                        },
                        (_, Some(ty)) if ty.is_numeric() => scalar::cast_to_numeric(text(value)).ok(),
                        (_, Some(ty)) => scalar::cast(text(value), ty).ok(),
                        (_, None) => None,
                    };
                    Ok(typed.unwrap_or_else(|| text(value)))
                }
                None => Err(Condition::UNDEFINED_PARAMETER.error(format!("there is no parameter ${}", index + 1))),
            },
        }
    }
}

/// Drops a numeric's precision and scale, so that a parameter is not rounded to those of what it is compared with.
pub fn of_any_size(ty: Type) -> Type {
    scalar::oid::type_of(scalar::oid::oid_of(ty)).unwrap_or(ty)
}

/// The index of the parameter that an expression is, in however many parentheses.
pub fn parameter_index(mut written: &ast::Expr) -> Option<usize> {
    while let ast::Expr::Nested(inner) = written {
        written = inner;
    }
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = written else {
        return None;
    };
    name.strip_prefix('$')?.parse::<usize>().ok().filter(|number| *number <= PARAMETERS_MAX)?.checked_sub(1)
}
