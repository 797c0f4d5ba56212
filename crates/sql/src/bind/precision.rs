//! Whether a `numeric` has a declared precision in PostgreSQL's sense. That decides which side `JOIN .. USING` shows.
//!
//! A table's `numeric(p, s)` and a cast to that type have one. An expression that only picks among values keeps it if all
//! of them have the same, and any other loses it. Our types do not tell, since each fixed scale comes with a precision.
//! Where a cast or a sign changes nothing but this fact, a cast to the value's own type stands for the change. Constant
//! folding removes it.

use freshet_plan::{Declared, Expr, ExprKind, Function, Type};
use sqlparser::ast::DataType;

use super::padding::retyped;
use crate::rel::exprs::args;
use crate::rel::{Context, Var};

fn item_type(ty: Type) -> Type {
    if let Type::Array(element) = ty { element.ty() } else { ty }
}

/// Whether the type is a `numeric` with a fixed scale, or an array of them.
pub fn has_fixed_scale(ty: Type) -> bool {
    matches!(item_type(ty), Type::Numeric { .. })
}

/// What holds for a value of this type if nothing else is known of it.
fn suggests_precision(ty: Type) -> bool {
    matches!(item_type(ty), Type::Numeric { precision: ..38, .. })
}

/// `nullif` converts its first argument in order to compare it, and casts the result back. This finds that argument.
fn restored_by_nullif(cast: &Expr) -> Option<&Expr> {
    let ExprKind::Call(Function::Named(name), compared) = &args(cast)[0].kind else { return None };
    let ExprKind::Call(Function::Cast, first) = &compared.first()?.kind else { return None };
    Some(&first[0]).filter(|first| name == "nullif" && first.ty == cast.ty)
}

impl Context<'_> {
    pub(super) fn has_precision(&self, value: &Expr) -> bool {
        if !item_type(value.ty).is_numeric() {
            return false;
        }
        match &value.kind {
            ExprKind::Column(id) if let Some(Declared::Precision(has)) = self.declared.borrow().get(id) => *has,
            ExprKind::Call(Function::Cast, args) if args[0].ty == value.ty => !self.has_precision(&args[0]),
            ExprKind::Call(Function::Cast, _) if let Some(first) = restored_by_nullif(value) => {
                self.has_precision(first)
            }
            ExprKind::Call(Function::Case, branches) => {
                let (whens, otherwise) = branches.as_chunks::<2>();
                !otherwise.is_empty() && self.share_precision(whens.iter().map(|[_, value]| value).chain(otherwise))
            }
            ExprKind::Call(Function::Coalesce | Function::OrNull, args) => self.share_precision(args),
            ExprKind::Call(Function::Named(name), args) => match name.as_str() {
                "array" | "greatest" | "least" => self.share_precision(args),
                "array item" | "array slice" | "nullif" => self.has_precision(&args[0]),
                _ => false,
            },
            ExprKind::Column(_) | ExprKind::Literal(_) | ExprKind::Call(Function::Cast, _) => {
                suggests_precision(value.ty)
            }
            _ => false,
        }
    }

    /// Whether all of these values have the same declared precision and scale.
    pub(super) fn share_precision<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> bool {
        let mut first = None;
        values.into_iter().all(|it| *first.get_or_insert(it.ty) == it.ty && self.has_precision(it)) && first.is_some()
    }

    /// The same value, with or without a declared precision.
    pub(super) fn with_precision(&self, value: Expr, has: bool) -> Expr {
        if item_type(value.ty).is_numeric() && self.has_precision(&value) != has { retyped(value) } else { value }
    }

    /// The result of a cast to this type, with a declared precision if the type names one.
    pub(super) fn as_written(&self, cast: Expr, written: &DataType) -> Expr {
        self.with_precision(cast, super::data_type(written).is_ok_and(has_fixed_scale))
    }

    /// Records whether a variable has a declared precision.
    pub(super) fn note_precision(&self, var: Var, has: bool) -> Var {
        if item_type(var.ty).is_numeric() {
            self.declared.borrow_mut().insert(var.id, Declared::Precision(has));
        }
        var
    }

    /// What must be kept beside the type of a column with these values, if anything.
    pub fn declared_precision(&self, value: &Expr) -> Option<Declared> {
        let has = self.has_precision(value);
        (has != suggests_precision(value.ty)).then_some(Declared::Precision(has))
    }
}
