//! Whole queries.

use super::expression::{Atom, COMPARISONS, Scope};
use super::from::From;
use super::{Class, Generator, Relation, Scale};
use crate::queries::marks;

/// What is asked of a `SELECT`.
#[derive(Clone, Copy)]
struct Request<'a> {
    classes: Option<&'a [Class]>,
    /// The columns of the enclosing query, to be correlated with.
    outer: &'a [Atom],
    /// It is a whole materialized view, so it may end in columns that are inexact or that fail.
    is_whole: bool,
}

impl Generator {
    pub(super) fn view(&mut self, is_materialized: bool) -> Relation {
        if is_materialized && self.chance(0.03) {
            self.hazardous_filter()
        } else if self.only_idioms || self.is_family() && self.scale != Scale::Large && self.chance(0.5) {
            self.idiom()
        } else if self.chance(0.5) {
            self.select(Request { classes: None, outer: &[], is_whole: is_materialized })
        } else {
            self.query(None, &[])
        }
    }

    /// Only over a table alone, and as its only condition, is a filter sure to see every row.
    fn hazardous_filter(&mut self) -> Relation {
        let position = self.below(self.tables);
        let (table, key) = (self.relations[position].clone(), Atom { sql: "r.c0".to_owned(), class: Class::Int });
        let hazard = self.hazard(Scope::of(&[key]));
        let select = self.pick(&["r.c0", "count(*)", "sum(r.c0)::bigint"]);
        Relation {
            sql: format!("SELECT {select} AS c0 FROM {} r WHERE {hazard} > 3", table.sql),
            classes: vec![Class::Int],
            ..table
        }
    }

    pub(super) fn query(&mut self, classes: Option<&[Class]>, outer: &[Atom]) -> Relation {
        if self.may_nest(0.1) {
            return self.with(classes, outer);
        }
        let mut query = self.select(Request { classes, outer, is_whole: false });
        if self.may_nest(0.2) {
            let right = self.query(Some(&query.classes), outer);
            let operation =
                self.pick(&["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]);
            query.sql = format!("({}){}", query.sql, marks::optional(&format!(" {operation} ({})", right.sql)));
            query.rows += right.rows;
        }
        if self.chance(0.25) {
            let first = 1 + self.below(query.classes.len());
            let limit = self.pick(&[
                "LIMIT 1",
                "LIMIT 2",
                "LIMIT 3",
                "LIMIT 5",
                "LIMIT 2 OFFSET 1",
                "OFFSET 2",
                "FETCH FIRST 4 ROWS ONLY",
            ]);
            query.sql += &marks::optional(&format!("{} {limit}", self.total_order(first, query.classes.len())));
        }
        Relation { sql: marks::query(&query.sql), ..query }
    }

    fn with(&mut self, classes: Option<&[Class]>, outer: &[Atom]) -> Relation {
        let (name, named) = (self.alias(), self.query(None, &[]));
        // Among the tables, so that it is likely to be read, even twice.
        self.relations.insert(self.tables, Relation { sql: name.clone(), ..named.clone() });
        self.relations.splice(self.tables..self.tables, vec![self.relations[self.tables].clone(); 8]);
        let body = self.select(Request { classes, outer, is_whole: false });
        self.relations.retain(|relation| relation.sql != name);
        Relation { sql: format!("WITH {name} AS ({}) {}", named.sql, body.sql), ..body }
    }

    fn total_order(&mut self, first: usize, columns: usize) -> String {
        let positions = [first].into_iter().chain((1..=columns).filter(|position| *position != first));
        format!(
            " ORDER BY {}",
            positions.map(|position| format!("{position}{}", self.direction())).collect::<Vec<_>>().join(", ")
        )
    }

    /// The `WHERE` clause, if any.
    pub(super) fn filtered(&mut self, from: &From, outer: &[Atom]) -> String {
        let mut conditions = from.conditions.clone();
        if !outer.is_empty() {
            let comparison = if self.chance(0.7) { "=" } else { self.pick(COMPARISONS) };
            let link = self.link(outer, &from.atoms, comparison);
            conditions
                .extend(link.map(|link| if self.chance(0.08) { self.or_link(link, outer, &from.atoms) } else { link }));
            match self.below(8) {
                0 => conditions.push(self.condition(Scope::of(&[outer, &from.atoms].concat()))),
                1 => conditions.extend(self.band(outer, &from.atoms)),
                _ => {}
            }
        }
        for _ in 0..self.pick(&[0, 0, 0, 1, 1, 1, 2]) {
            conditions.push(self.condition(Scope::of(&from.atoms)));
        }
        if self.may_nest(0.15) {
            conditions.extend(self.semi_join(&from.atoms));
        }
        let Some((first, rest)) = conditions.split_first() else { return String::new() };
        let rest: String = rest.iter().map(|condition| marks::optional(&format!(" AND {condition}"))).collect();
        marks::optional(&format!(" WHERE {first}{rest}"))
    }

    fn select(&mut self, request: Request) -> Relation {
        let mut from = self.from();
        let mut tail = format!(" FROM {}{}", from.sql, self.filtered(&from, request.outer));
        let has_sets = self.chance(0.05);
        if has_sets {
            tail = self.fenced(&mut from.atoms, &tail);
        }
        let is_hazardous = request.is_whole && self.chance(0.15);
        let (mut head, mut rows, mut extras) = ("", from.rows, Vec::new());

        let is_grouped = has_sets || self.chance(0.47);
        let group = if is_grouped { self.group(&from.atoms, has_sets, &mut tail, &mut extras) } else { Vec::new() };
        let mut scope = if is_grouped {
            Scope { aggregated: Some(&from.atoms), ..Scope::of(&group) }
        } else {
            Scope::of(&from.atoms)
        };
        if is_grouped {
            rows = rows.min(6_f64.powi(group.len() as i32));
            // A condition on the groups may spare some rows their aggregation, or may not.
            if !is_hazardous && self.chance(0.25) {
                tail += &marks::optional(&format!(" HAVING {}", self.condition(scope)));
            }
        }
        let window =
            (!scope.atoms.is_empty() && extras.is_empty() && self.chance(0.15)).then(|| self.total_window(scope.atoms));
        scope.window = window.as_deref();

        let mut columns: Vec<Atom> =
            if request.classes.is_none() && self.chance(0.8) { group.clone() } else { Vec::new() };
        let classes = request
            .classes
            .map_or_else(|| (0..1 + self.below(3)).map(|_| self.class(&from.atoms)).collect(), <[_]>::to_vec);
        columns.extend(classes.into_iter().map(|class| Atom { sql: self.expression(class, scope), class }));

        if is_hazardous {
            let hazard = self.hazard(Scope::of(&from.atoms));
            let call = format!("{}({hazard})", self.pick(&["sum", "max", "count"]));
            extras.push(match (is_grouped, self.below(4)) {
                (true, 0) if !has_sets && !group.is_empty() && window.is_none() => {
                    tail += &format!(", {hazard}");
                    hazard
                }
                (true, _) => call,
                (false, 0) => format!("{call} OVER (PARTITION BY {})", self.pick(&from.atoms).sql),
                (false, _) => hazard,
            });
        } else if request.is_whole && is_grouped && self.chance(0.3) {
            extras.push(self.inexact_call(&from.atoms));
        } else if self.chance(if is_grouped { 0.03 } else { 0.2 }) {
            head = self.pick(&["DISTINCT ", "DISTINCT ", "DISTINCT ON (1) "]);
            if head.contains("ON") {
                tail += &self.total_order(1, columns.len());
                extras.clear();
            }
        }
        let named = columns.iter().enumerate().map(|(position, column)| format!("{} AS c{position}", column.sql));
        let named = named
            .enumerate()
            .map(|(position, column)| if position == 0 { column } else { marks::optional(&format!(", {column}")) });
        let extras = extras
            .iter()
            .filter(|_| request.is_whole)
            .enumerate()
            .map(|(position, extra)| marks::optional(&format!(", {extra} AS x{position}")));
        let sql = format!("SELECT {head}{}{tail}", named.chain(extras).collect::<String>());
        let sql = if head.contains("ON") && !request.is_whole { format!("SELECT * FROM ({sql}) firsts") } else { sql };
        Relation { sql, classes: columns.iter().map(|column| column.class).collect(), rows }
    }

    /// Hides from PostgreSQL which columns are equal. Before version 18 it forgets that grouping sets make them differ.
    fn fenced(&mut self, atoms: &mut [Atom], tail: &str) -> String {
        let (alias, mut columns) = (self.alias(), Vec::new());
        for (position, atom) in atoms.iter_mut().enumerate() {
            columns.push(format!("{} AS c{position}", atom.sql));
            atom.sql = format!("{alias}.c{position}");
        }
        format!(" FROM (SELECT {}{tail}{}) {alias}", columns.join(", "), marks::dialects("", " OFFSET 0"))
    }

    /// Adds the `GROUP BY` to the query's tail, and returns its keys.
    fn group(&mut self, atoms: &[Atom], has_sets: bool, tail: &mut String, extras: &mut Vec<String>) -> Vec<Atom> {
        let (a, b) = (self.pick(atoms), self.pick(atoms));
        if has_sets && a != b {
            let sets = [
                "ROLLUP ($a, $b)",
                "CUBE ($a, $b)",
                "GROUPING SETS (($a), ($b), ())",
                "$a, ROLLUP ($b)",
                "GROUPING SETS (($a, $b), ($a), ($a))",
            ];
            *tail += &format!(" GROUP BY {}", self.pick(&sets).replace("$a", &a.sql).replace("$b", &b.sql));
            extras.push(format!("grouping({}, {})", a.sql, b.sql));
            return vec![a, b];
        }
        let keys: Vec<_> = (0..self.pick(&[0, 1, 1, 1, 2, 2, 3])).map(|_| self.column_expression(atoms)).collect();
        if !keys.is_empty() {
            *tail += &format!(" GROUP BY {}", keys.iter().map(|key| &*key.sql).collect::<Vec<_>>().join(", "));
        }
        keys
    }
}
