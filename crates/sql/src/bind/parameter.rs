//! `$n`. A statement is bound anew for each set of values, which stand in it as literals.

use freshet_plan::{Expr, Type};
use freshet_scalar as scalar;
use sqlparser::ast;

use super::{Binder, Parameters};
use crate::limits::PARAMETERS_MAX;
use crate::rel::exprs::{self, null, text};
use crate::{Condition, Parameter, Result};

impl Binder<'_> {
    /// Binds an expression that, should it be a parameter of unknown type, has this one.
    pub(super) fn expr_near(&mut self, written: &ast::Expr, ty: Type) -> Result<Expr> {
        self.expr(written).inspect(|_| self.infer(written, ty))
    }

    /// Builds a call, whose arguments' types tell those of the parameters among them.
    pub(super) fn with_parameters(
        &mut self,
        written: &[&ast::Expr],
        args: Vec<Expr>,
        build: impl FnOnce(Vec<Expr>) -> scalar::Result<Expr>,
    ) -> Result<Expr> {
        let call = build(args)?;
        if exprs::args(&call).len() == written.len() {
            written.iter().zip(exprs::args(&call)).for_each(|(written, arg)| self.infer(written, arg.ty));
        }
        Ok(call)
    }

    /// Notes the type of an expression, should it be a parameter whose type is not known yet.
    pub(super) fn infer(&mut self, written: &ast::Expr, ty: Type) {
        if let (Some(index), Parameters::Inferred(types)) = (parameter_index(written), &mut self.parameters) {
            // A parameter is not rounded to the places of what it is compared with.
            types[index].get_or_insert(scalar::oid::type_of(scalar::oid::oid_of(ty)).unwrap_or(ty));
        }
    }

    pub(super) fn parameter(&mut self, index: usize) -> Result<Expr> {
        match &mut self.parameters {
            Parameters::Inferred(types) => {
                types.resize(types.len().max(index + 1), None);
                Ok(null(types[index].unwrap_or(Type::Text)))
            }
            Parameters::Given(given) => match given.get(index) {
                Some(Parameter::Typed(value, ty)) => Ok(Expr::literal(value.clone(), *ty)),
                Some(Parameter::Unknown(value)) => Ok(value.as_deref().map_or(null(Type::Text), text)),
                None => Err(Condition::UNDEFINED_PARAMETER.error(format!("there is no parameter ${}", index + 1))),
            },
        }
    }
}

pub fn parameter_index(written: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = written else {
        return None;
    };
    name.strip_prefix('$')?.parse::<usize>().ok().filter(|number| *number <= PARAMETERS_MAX)?.checked_sub(1)
}
