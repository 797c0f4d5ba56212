//! Scalar expressions. They are fully typed: every coercion is an explicit cast.

use serde::{Deserialize, Serialize};

use crate::{Type, Value};

/// A scalar expression, with the type of its result.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Expr {
    pub kind: ExprKind,
    pub ty: Type,
}

/// The form of an [`Expr`]. A column is identified by its position in the operator's input.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ExprKind {
    Column(usize),
    Literal(Value),
    Call(Function, #[serde(deserialize_with = "crate::depth::nested")] Vec<Expr>),
}

/// A scalar function or operator. All are deterministic: `now()` is not a function but a relation, [`crate::Op::Now`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Takes any number of arguments. A false one makes the result false even if another fails, so their order is
    /// irrelevant.
    And,
    /// Takes any number of arguments. A true one makes the result true even if another fails.
    Or,
    Not,
    IsNull,
    /// Compares two arguments of the same type.
    Compare(Comparison),
    IsNotDistinctFrom,
    /// Whether the first argument equals any of the others.
    In,
    /// The arguments are conditions and results in turn, and then the `ELSE`. Only the branch that is taken can fail.
    Case,
    Coalesce,
    /// Casts its argument to the expression's type.
    Cast,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    /// Any other function, by PostgreSQL's name for it (`date_trunc`, `like`, `textcat`).
    Named(String),
    /// Yields its argument, or NULL where evaluating that fails. In SQL it is written `TRY`.
    OrNull,
    /// Whether the argument, which is one half of a star join's [`crate::star::Readers`], has any of these bits set.
    /// Only the optimizer creates this call.
    Concerns(i64),
    /// The error of its first argument as a text, or NULL where that does not fail. The second argument is a constant,
    /// by which the error names the expression.
    Catch,
    /// Fails with an error that [`Function::Catch`] has made, and is NULL where there is none.
    Raise,
}

/// A comparison operator.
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
    /// A reference to the input's column at `index`.
    pub fn column(index: usize, ty: Type) -> Self {
        Self { kind: ExprKind::Column(index), ty }
    }

    /// A constant.
    pub fn literal(value: Value, ty: Type) -> Self {
        Self { kind: ExprKind::Literal(value), ty }
    }

    /// A call whose arguments already have the types that the function needs.
    pub fn call(function: Function, args: Vec<Expr>, ty: Type) -> Self {
        Self { kind: ExprKind::Call(function, args), ty }
    }

    /// The column's position, if the expression is a bare column.
    pub fn as_column(&self) -> Option<usize> {
        if let ExprKind::Column(index) = self.kind { Some(index) } else { None }
    }

    /// The conjunction of these conditions, or `None` if there are none.
    pub fn all(mut conjuncts: Vec<Expr>) -> Option<Expr> {
        if conjuncts.len() > 1 { Some(Self::call(Function::And, conjuncts, Type::Bool)) } else { conjuncts.pop() }
    }

    /// The operands of this expression's nested `AND`s, or else the expression itself.
    pub fn conjuncts(&self) -> Vec<&Expr> {
        match &self.kind {
            ExprKind::Call(Function::And, args) => args.iter().flat_map(Expr::conjuncts).collect(),
            _ => vec![self],
        }
    }

    /// The columns that the expression reads.
    pub fn columns(&self) -> std::collections::BTreeSet<usize> {
        let mut columns = std::collections::BTreeSet::new();
        self.for_each_column(&mut |index, _| _ = columns.insert(index));
        columns
    }

    /// Visits each reference to a column, with its type.
    pub fn for_each_column(&self, visit: &mut impl FnMut(usize, Type)) {
        match &self.kind {
            ExprKind::Column(index) => visit(*index, self.ty),
            ExprKind::Literal(_) => {}
            ExprKind::Call(_, args) => args.iter().for_each(|arg| arg.for_each_column(visit)),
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

    /// As [`Expr::remap`], in place.
    pub fn renumber(&mut self, column: &impl Fn(usize) -> usize) {
        match &mut self.kind {
            ExprKind::Column(index) => *index = column(*index),
            ExprKind::Literal(_) => {}
            ExprKind::Call(_, args) => args.iter_mut().for_each(|arg| arg.renumber(column)),
        }
    }

    /// Renumbers the columns that the expression reads.
    #[must_use]
    pub fn remap(&self, column: &impl Fn(usize) -> usize) -> Expr {
        self.substitute(&|index, ty| Self::column(column(index), ty))
    }
}
