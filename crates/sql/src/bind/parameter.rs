//! Parameters (`$n`). A statement is bound again for each set of values, which appear in it as literals.

use freshet_plan::{Expr, Type};
use freshet_scalar as scalar;
use sqlparser::ast;

use super::{Binder, Parameters};
use crate::limits::PARAMETERS_MAX;
use crate::rel::exprs::{self, null, text};
use crate::{Condition, Parameter, Result};

impl Binder<'_> {
    /// Binds an expression. If it is a parameter whose type is not known yet, it gets the type `ty`.
    pub(super) fn expr_near(&mut self, written: &ast::Expr, ty: Type) -> Result<Expr> {
        let expr = self.expr(written)?;
        self.infer(written, ty);
        Ok(expr)
    }

    /// Builds a call, and infers the types of any parameters among its arguments from the resolved function.
    pub(super) fn with_parameters(
        &mut self,
        written: &[&ast::Expr],
        args: Vec<Expr>,
        build: impl FnOnce(Vec<Expr>) -> scalar::Result<Expr>,
    ) -> Result<Expr> {
        let call = build(args)?;
        if exprs::args(&call).len() == written.len() {
            for (written, arg) in written.iter().zip(exprs::args(&call)) {
                self.infer(written, arg.ty);
            }
        }
        Ok(call)
    }

    /// Records `ty` as the expression's type, if it is a parameter whose type is not known yet.
    pub(super) fn infer(&mut self, written: &ast::Expr, ty: Type) {
        if let (Some(index), Parameters::Inferred(types)) = (parameter_index(written), &mut self.parameters) {
            // Drop a numeric's precision and scale, so that the parameter is not rounded to those of what it is
            // compared with.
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
