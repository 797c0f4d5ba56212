//! Scalar expressions. They are fully typed: every coercion is an explicit cast.

use serde::{Deserialize, Serialize};

use crate::{Type, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Expr {
    pub kind: ExprKind,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ExprKind {
    Column(usize),
    Literal(Value),
    Call(Function, #[serde(deserialize_with = "crate::depth::nested")] Vec<Expr>),
}

/// All are deterministic. `now()` is not a function but a relation, [`crate::Op::Now`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Of any number of arguments. A false one makes the result false even if another fails, so order is irrelevant.
    And,
    /// Likewise, with a true one.
    Or,
    Not,
    IsNull,
    /// Of two arguments of one type.
    Compare(Comparison),
    IsNotDistinctFrom,
    /// The first argument among the others.
    In,
    /// Conditions and results in turn, then the `ELSE`. Only the branch taken can fail.
    Case,
    Coalesce,
    /// To the expression's type.
    Cast,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    /// Any other, by PostgreSQL's name for it (`date_trunc`, `like`, `textcat`).
    Named(String),
    /// Its argument, or NULL where that fails. In SQL it is `TRY`.
    OrNull,
    /// Whether one half of a star join's [`crate::star::Readers`] has any of these bits. SQL has no word for it either.
    Concerns(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
}

impl Comparison {
    /// The same comparison with its sides exchanged.
    #[must_use]
    pub fn flipped(self) -> Self {
        match self {
            Self::Lt => Self::Gt,
            Self::LtEq => Self::GtEq,
            Self::Gt => Self::Lt,
            Self::GtEq => Self::LtEq,
            symmetric => symmetric,
        }
    }
}

impl Expr {
    pub fn column(index: usize, ty: Type) -> Self {
        Self { kind: ExprKind::Column(index), ty }
    }

    pub fn literal(value: Value, ty: Type) -> Self {
        Self { kind: ExprKind::Literal(value), ty }
    }

    pub fn call(function: Function, args: Vec<Expr>, ty: Type) -> Self {
        Self { kind: ExprKind::Call(function, args), ty }
    }

    pub fn as_column(&self) -> Option<usize> {
        if let ExprKind::Column(index) = self.kind { Some(index) } else { None }
    }

    /// The conjunction of these, or `None` of none.
    pub fn all(mut conjuncts: Vec<Expr>) -> Option<Expr> {
        if conjuncts.len() > 1 { Some(Self::call(Function::And, conjuncts, Type::Bool)) } else { conjuncts.pop() }
    }

    pub fn conjuncts(&self) -> Vec<&Expr> {
        match &self.kind {
            ExprKind::Call(Function::And, args) => args.iter().flat_map(Expr::conjuncts).collect(),
            _ => vec![self],
        }
    }

    /// The columns that it reads, in order and once each.
    pub fn columns(&self) -> std::collections::BTreeSet<usize> {
        match &self.kind {
            ExprKind::Column(index) => [*index].into(),
            ExprKind::Literal(_) => [].into(),
            ExprKind::Call(_, args) => args.iter().flat_map(Expr::columns).collect(),
        }
    }

    /// Replaces each column by an expression.
    #[must_use]
    pub fn substitute(&self, column: &impl Fn(usize, Type) -> Expr) -> Expr {
        match &self.kind {
            ExprKind::Column(index) => column(*index, self.ty),
            ExprKind::Literal(_) => self.clone(),
            ExprKind::Call(function, args) => {
                Self::call(function.clone(), args.iter().map(|arg| arg.substitute(column)).collect(), self.ty)
            }
        }
    }

    /// Renumbers its columns.
    #[must_use]
    pub fn remap(&self, column: &impl Fn(usize) -> usize) -> Expr {
        self.substitute(&|index, ty| Self::column(column(index), ty))
    }
}
