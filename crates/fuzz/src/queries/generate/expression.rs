//! Scalar expressions and conditions over the columns in scope.

use rand::prelude::*;

use super::{Class, Generator, Scale};
use crate::queries::marks;

/// A column, or an expression that a query groups by.
#[derive(Clone, PartialEq)]
pub(super) struct Atom {
    pub sql: String,
    pub class: Class,
}

/// What an expression may refer to.
#[derive(Clone, Copy, Default)]
pub(super) struct Scope<'a> {
    pub atoms: &'a [Atom],
    /// The columns that aggregates take, where they are allowed.
    pub aggregated: Option<&'a [Atom]>,
    /// A window whose order is total, where window functions are allowed.
    pub window: Option<&'a str>,
}

impl<'a> Scope<'a> {
    pub fn of(atoms: &'a [Atom]) -> Self {
        Self { atoms, ..Self::default() }
    }
}

pub(super) const COMPARISONS: &[&str] = &["=", "=", "=", "<>", "<", "<=", ">", ">="];

impl Generator {
    /// Mostly that of something in scope.
    pub(super) fn class(&mut self, atoms: &[Atom]) -> Class {
        if atoms.is_empty() || self.chance(0.1) { Class::random(&mut self.shape) } else { self.pick(atoms).class }
    }

    pub(super) fn constant(&mut self, class: Class) -> String {
        let usual = class.literal(&mut self.shape);
        if self.chance(0.02) {
            format!("NULL::{}", class.column_types()[0])
        } else if self.variant.random_bool(self.variety) {
            class.literal(&mut self.variant)
        } else {
            usual
        }
    }

    pub(super) fn atom(&mut self, class: Class, atoms: &[Atom]) -> Option<String> {
        atoms.iter().filter(|atom| atom.class == class).choose(&mut self.shape).map(|atom| atom.sql.clone())
    }

    /// Most are just a column, as in real queries.
    pub(super) fn expression(&mut self, class: Class, scope: Scope) -> String {
        let depth = self.pick(&[0, 0, 0, 0, 1, 1, 2]);
        self.nested(class, scope, depth)
    }

    pub(super) fn condition(&mut self, scope: Scope) -> String {
        let depth = self.pick(&[1, 1, 1, 2, 2, 3]);
        self.nested(Class::Bool, scope, depth)
    }

    fn nested(&mut self, class: Class, scope: Scope, depth: usize) -> String {
        let (letter, upper) = (class.letter(), class.letter().to_ascii_uppercase());
        let sql = match self.below(10) {
            _ if depth == 0 => self.leaf(class, scope),
            0..6 if class == Class::Bool => self.test(scope, depth - 1),
            0..7 | 9 => {
                let template = self.pick(class.templates());
                self.fill(template, scope, depth - 1)
            }
            _ => {
                let template = self.pick(&[
                    "coalesce({x}, {X})",
                    "coalesce({x}, {x})",
                    "nullif({x}, {x})",
                    "greatest({x}, {x})",
                    "least({x}, {X})",
                    "CASE WHEN {b} THEN {x} ELSE {x} END",
                    "CASE WHEN {b} THEN {x} END",
                ]);
                self.fill(
                    &template.replace("{x}", &format!("{{{letter}}}")).replace("{X}", &format!("{{{upper}}}")),
                    scope,
                    depth - 1,
                )
            }
        };
        marks::expression(class, &sql)
    }

    pub(super) fn fill(&mut self, template: &str, scope: Scope, depth: usize) -> String {
        let mut pieces = template.split(['{', '}']);
        let mut sql = String::new();
        while let Some(text) = pieces.next() {
            sql += text;
            let Some(letter) = pieces.next().and_then(|hole| hole.chars().next()) else { continue };
            let class =
                Class::ALL.into_iter().find(|class| class.letter().eq_ignore_ascii_case(&letter)).expect("a class");
            sql += &if letter.is_uppercase() { self.constant(class) } else { self.nested(class, scope, depth) };
        }
        sql
    }

    fn leaf(&mut self, class: Class, scope: Scope) -> String {
        if scope.window.is_some() && self.chance(0.5) {
            return self.window_call(class, scope);
        }
        if let Some(columns) = scope.aggregated
            && (self.chance(0.6) || scope.atoms.iter().all(|atom| atom.class != class))
        {
            return self.aggregate_call(class, columns);
        }
        if self.may_nest(0.04) {
            return self.scalar_subquery(class, scope);
        }
        match self.atom(class, scope.atoms) {
            Some(atom) if self.chance(0.95) => atom,
            _ if class == Class::Bool => self.test(scope, 0),
            _ => self.constant(class),
        }
    }

    /// A comparison or one of its kin.
    fn test(&mut self, scope: Scope, depth: usize) -> String {
        if self.may_nest(0.4) {
            return self.subquery_test(scope);
        }
        let class = match self.class(scope.atoms) {
            Class::Bool => Class::Int,
            class => class,
        };
        let depth = self.below(depth + 1);
        let (left, not, comparison) =
            (self.nested(class, scope, depth), self.pick(&["", "", "NOT "]), self.pick(COMPARISONS));
        // Few rows would equal a constant of the other classes, and an empty view proves little.
        let choice =
            if matches!(class, Class::Int | Class::Text) || self.chance(0.3) { self.below(20) } else { self.below(15) };
        let comparison =
            if comparison == "=" && self.chance(0.5) { self.pick(&["<>", ">=", "<="]) } else { comparison };
        match choice {
            0..9 => format!("({left} {comparison} {})", self.constant(class)),
            9 => format!("({} {comparison} {left})", self.constant(class)),
            10..13 => format!("({left} {comparison} {})", self.nested(class, scope, depth)),
            13 | 14 => format!("({left} IS {not}NULL)"),
            15 => format!("({left} IS {not}DISTINCT FROM {})", self.nested(class, scope, depth)),
            16 => format!("({left} {not}BETWEEN {} AND {})", self.constant(class), self.constant(class)),
            17 if class == Class::Int => format!("(CASE WHEN {left} <> 0 THEN 10 / {left} END {comparison} 3)"),
            18 if self.chance(0.5) => {
                let other = self.pick(&["", "", " AND {i} = {I}", " AND {b}"]);
                let alternative = |_| format!("{left} = {}{}", self.constant(class), self.fill(other, scope, 0));
                format!("({})", (0..3).map(alternative).collect::<Vec<_>>().join(" OR "))
            }
            19 if class == Class::Int && self.chance(0.5) => format!("({left} <> 0 AND 10 / {left} {comparison} 3)"),
            _ => {
                let list: Vec<_> = (0..1 + self.below(5)).map(|_| self.constant(class)).collect();
                format!("({left} {not}IN ({}))", list.join(", "))
            }
        }
    }

    /// An integer that fails for some values of a column, or NULL if there is none.
    pub(super) fn hazard(&mut self, scope: Scope) -> String {
        let Some(column) = self.atom(Class::Int, scope.atoms) else { return "nullif(1, 1)".to_owned() };
        let constant = self.variant.random_range(-1..12);
        match self.below(4) {
            0 => format!("({column} * 100000000)::int"),
            1 if self.scale != Scale::Large => format!("(SELECT one.c0 FROM t0 one WHERE one.c0 / 2 + 4 = {column})"),
            _ => format!("(100 / ({column} - {constant}))").replace("- -", "+ "),
        }
    }
}
