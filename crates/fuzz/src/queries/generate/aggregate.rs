//! Calls of aggregate and window functions.

use super::expression::{Atom, Scope};
use super::{Class, Generator};
use crate::queries::marks;

impl Generator {
    pub(super) fn aggregate_call(&mut self, class: Class, columns: &[Atom]) -> String {
        let scope = Scope::of(columns);
        let (filter, direction) = (self.filter(scope), self.direction());
        match (class, self.below(12)) {
            (Class::Text, 0..4) => {
                let (arg, key) = (self.expression(class, scope), self.column_expression(columns).sql);
                format!("string_agg({arg}, ',' ORDER BY {key}{direction}, {arg} || ''){filter}")
            }
            (Class::Int | Class::Decimal | Class::Timestamp, 0) => {
                let (fraction, arg) = (self.pick(&["0", "0.25", "0.5", "0.9", "1"]), self.expression(class, scope));
                format!("percentile_disc({fraction}) WITHIN GROUP (ORDER BY {arg}{direction}){filter}")
            }
            (_, 3) if self.chance(0.3) => {
                format!("mode() WITHIN GROUP (ORDER BY {}{direction}){filter}", self.expression(class, scope))
            }
            (_, 4) if self.chance(0.3) => {
                let (arg, key) = (self.expression(class, scope), self.column_expression(columns).sql);
                let tie = format!("coalesce({arg})");
                format!("(array_agg({arg} ORDER BY {key}{direction}, {tie}){filter})[{}]", self.pick(&[1, 1, 2]))
            }
            (_, choice) => {
                let distinct = if choice == 1 || choice == 2 { "DISTINCT " } else { "" };
                self.common_call(class, scope, distinct, &filter)
            }
        }
    }

    /// One of those that work over windows too. `suffix` has the `FILTER` and `OVER`.
    fn common_call(&mut self, class: Class, scope: Scope, distinct: &str, suffix: &str) -> String {
        let any_class = self.class(scope.atoms);
        let (function, arg_class) = match (class, self.below(10)) {
            (Class::Int, 0..3) => return format!("count(*){suffix}"),
            (Class::Int, 3 | 4) => ("count", any_class),
            (Class::Decimal, 0) => ("avg", Class::Int),
            (Class::Decimal, 1) => ("avg", Class::Decimal),
            (Class::Decimal, 2) => (self.pick(&["var_pop", "var_samp", "stddev_pop", "stddev_samp"]), Class::Int),
            (Class::Int | Class::Decimal | Class::Float | Class::Interval, 0..8) => ("sum", class),
            (Class::Bool, _) => (self.pick(&["bool_and", "bool_or"]), class),
            _ => (self.pick(&["min", "max"]), class),
        };
        let arg = match self.expression(arg_class, scope) {
            // PostgreSQL keeps too few places of a large variance for them to be rounded again.
            arg if function.contains('_') && arg_class == Class::Int => format!("{arg} % 1000"),
            arg if function != "count" && matches!(arg_class, Class::Uuid | Class::Json) => format!("{arg}::text"),
            arg => arg,
        };
        let call = format!("{function}({distinct}{arg}){suffix}");
        match (function, class) {
            // The sum of a `bigint` is a `numeric`.
            ("sum", Class::Int) => format!("({call})::bigint"),
            (_, Class::Uuid) => format!("({call})::uuid"),
            (_, Class::Json) => format!("({call})::jsonb"),
            ("sum" | "count" | "min" | "max" | "bool_and" | "bool_or", _) => call,
            _ => format!("round({call}, 3)"),
        }
    }

    /// One whose last digits depend on how it is computed.
    pub(super) fn inexact_call(&mut self, columns: &[Atom]) -> String {
        let (scope, class) = (Scope::of(columns), self.pick(&[Class::Int, Class::Decimal, Class::Float]));
        let (arg, filter) = (self.expression(class, scope), self.filter(scope));
        if self.chance(0.3) {
            // These need more than 128 bits to be summed exactly.
            let wide = self.pick(&[
                "sum(exp({i} % 8 * 20))",
                "avg(exp({i} % 8 * 30))",
                "stddev({n} % 100 / 3)",
                "sum({f} * 0.1)",
                "avg({i} % 90 * 100000000000000000)",
            ]);
            return self.fill(wide, scope, 0) + &filter;
        }
        match self.pick(&["avg", "avg", "sum", "variance", "stddev", "var_pop", "stddev_pop", "percentile_cont"]) {
            "percentile_cont" => {
                format!("percentile_cont(0.3) WITHIN GROUP (ORDER BY {arg}{}){filter}", self.direction())
            }
            function if function.starts_with("std") && class != Class::Float => {
                format!("{function}({arg} % 1000){filter}")
            }
            function => format!("{function}({}{arg}){filter}", self.pick(&["", "", "", "DISTINCT "])),
        }
    }

    fn filter(&mut self, scope: Scope) -> String {
        if self.chance(0.2) {
            marks::optional(&format!(" FILTER (WHERE {})", self.condition(scope)))
        } else {
            String::new()
        }
    }

    pub(super) fn direction(&mut self) -> &'static str {
        self.pick(&["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    /// An expression that is no constant, as `GROUP BY` and `ORDER BY` need.
    pub(super) fn column_expression(&mut self, atoms: &[Atom]) -> Atom {
        let atom = self.pick(atoms);
        let hole = format!("{{{}}}", atom.class.letter());
        let template = self.pick(atom.class.templates());
        if self.chance(0.7) || !template.contains(&hole) {
            return atom;
        }
        let subqueries = std::mem::take(&mut self.subqueries);
        // The atom goes in last, since it may have braces of its own.
        let sql = self.fill(&template.replacen(&hole, "$atom", 1), Scope::of(atoms), 0).replacen("$atom", &atom.sql, 1);
        self.subqueries = subqueries;
        Atom { sql, ..atom }
    }

    fn partition(&mut self, atoms: &[Atom]) -> String {
        let keys: Vec<_> = (0..self.pick(&[0, 1, 1, 2])).map(|_| self.column_expression(atoms).sql).collect();
        if keys.is_empty() { String::new() } else { marks::optional(&format!("PARTITION BY {} ", keys.join(", "))) }
    }

    /// Orders by all columns in the end, so that peers are alike in every way.
    pub(super) fn total_window(&mut self, atoms: &[Atom]) -> String {
        let (partition, first) = (self.partition(atoms), self.column_expression(atoms).sql);
        let rest: Vec<_> = atoms.iter().map(|atom| &*atom.sql).collect();
        format!("{partition}ORDER BY {first}{}, {}", self.direction(), rest.join(", "))
    }

    /// The calls that tell peers apart all use the scope's one window, or they could pair duplicates differently.
    pub(super) fn window_call(&mut self, class: Class, scope: Scope) -> String {
        let (total, scope) = (scope.window.unwrap_or_default(), Scope { window: None, ..scope });
        let rows = [
            "UNBOUNDED PRECEDING",
            "3 PRECEDING",
            "1 PRECEDING",
            "CURRENT ROW",
            "1 FOLLOWING",
            "2 FOLLOWING",
            "UNBOUNDED FOLLOWING",
        ];
        let start = self.below(rows.len() - 1);
        let end = (start + self.below(rows.len() - start)).max(1);
        let framed = format!(" OVER ({total} ROWS BETWEEN {} AND {})", rows[start], rows[end]);

        let (partition, key, direction) = (self.partition(scope.atoms), self.pick(scope.atoms), self.direction());
        let by_peers = format!("{partition}ORDER BY {}{direction}", key.sql);
        let range = match (key.class, self.below(3)) {
            (Class::Int, 0) => " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
            (Class::Timestamp, 0 | 1) => " RANGE BETWEEN interval '5 minutes' PRECEDING AND CURRENT ROW",
            (_, 1) => " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            _ => "",
        };
        match (class, self.below(10)) {
            (Class::Int, 0) => format!("row_number() OVER ({total})"),
            (Class::Int, 1 | 2) => format!("{}() OVER ({by_peers})", self.pick(&["rank", "dense_rank"])),
            (_, 0..5) => {
                let (function, arg) = (self.pick(&["lag", "lead"]), self.expression(class, scope));
                let rest = [String::new(), String::new(), ", 2".to_owned(), format!(", 1, {}", self.constant(class))];
                format!("{function}({arg}{}) OVER ({total})", self.pick(&rest))
            }
            (Class::Text, 6) => format!("string_agg({}, ','){framed}", self.expression(class, scope)),
            (_, 5) => {
                format!("{}({}){framed}", self.pick(&["first_value", "last_value"]), self.expression(class, scope))
            }
            _ => {
                let over = self.pick(&[framed, format!(" OVER ({partition})"), format!(" OVER ({by_peers}{range})")]);
                let suffix = self.filter(scope) + &over;
                self.common_call(class, scope, "", &suffix)
            }
        }
    }
}
