//! `FROM` clauses: tables, views, subqueries and joins of every kind.

use rand::prelude::*;

use super::expression::{Atom, COMPARISONS, Scope};
use super::{Class, Generator, Relation, Scale};
use crate::queries::marks;

/// A guess at a clause's rows, beyond which nothing more is joined to it.
const JOINED_ROWS_MAX: f64 = 200.0;

const JOINS: &[&str] = &["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"];

pub(super) struct From {
    pub sql: String,
    pub atoms: Vec<Atom>,
    /// The conditions of joins written with commas.
    pub conditions: Vec<String>,
    pub rows: f64,
}

impl Generator {
    pub(super) fn from(&mut self) -> From {
        let Some(joins) = self.joins.take() else { return self.joined() };
        let relations = self.relations[..self.tables].to_vec();
        let mut shared =
            Generator { shape: joins.clone(), variant: joins, relations, aliases: 100, subqueries: 0, ..self.clone() };
        shared.joined()
    }

    fn joined(&mut self) -> From {
        let mut from = self.item();
        let with_commas = self.chance(0.15);
        for _ in 0..self.pick(&[0, 0, 0, 0, 1, 1, 1, 2, 2, 3]) {
            if self.scale == Scale::Large {
                from = self.lookup(from);
                continue;
            }
            if from.rows > JOINED_ROWS_MAX {
                break;
            }
            let right = match self.below(16) {
                0 if !with_commas => self.pair(),
                1 if self.may_nest(1.0) => {
                    from = self.lateral(from, with_commas);
                    continue;
                }
                _ => self.item(),
            };
            from = self.join(from, right, with_commas);
        }
        from
    }

    /// A join to a table's key, which can't multiply the rows.
    fn lookup(&mut self, left: From) -> From {
        let (Some(reference), Some(table)) =
            (self.atom(Class::Int, &left.atoms), self.dimensions.clone().choose(&mut self.shape).copied())
        else {
            return left;
        };
        let right = self.aliased(self.relations[table].clone());
        let (kind, atoms) = (self.pick(JOINS), [&left.atoms[..], &right.atoms].concat());
        let extra = if self.chance(0.2) {
            marks::optional(&format!(" AND {}", self.condition(Scope::of(&atoms))))
        } else {
            String::new()
        };
        let sql = format!("{} {kind} {} ON {reference} = {}{extra}", left.sql, right.sql, right.atoms[0].sql);
        From { sql, atoms, ..left }
    }

    /// Two items joined in parentheses.
    fn pair(&mut self) -> From {
        let (left, right) = (self.item(), self.item());
        let joined = self.join(left, right, false);
        From { sql: format!("({})", joined.sql), ..joined }
    }

    fn join(&mut self, left: From, right: From, with_commas: bool) -> From {
        let kind = self.pick(JOINS);
        let atoms = [&left.atoms[..], &right.atoms].concat();
        // PostgreSQL needs a key for a full join.
        let key =
            (kind == "FULL JOIN" || self.chance(0.85)).then(|| self.link(&left.atoms, &right.atoms, "=")).flatten();
        let rows = (left.rows * right.rows / if key.is_some() { 8.0 } else { 2.0 }).max(left.rows);
        let mut condition = key.unwrap_or("true".to_owned());
        if kind != "FULL JOIN" && self.chance(0.08) {
            condition = self.or_link(condition, &left.atoms, &right.atoms);
        }
        for _ in 0..self.pick(&[0, 0, 1, 1, 2]) + usize::from(condition == "true") {
            let comparison = self.pick(&[COMPARISONS, &["IS NOT DISTINCT FROM"]].concat());
            let extra = match self.below(4) {
                0 => self.link(&left.atoms, &right.atoms, comparison),
                1 => self.band(&left.atoms, &right.atoms),
                _ => None,
            };
            condition +=
                &marks::optional(&format!(" AND {}", extra.unwrap_or_else(|| self.condition(Scope::of(&atoms)))));
        }
        let mut conditions = left.conditions;
        let sql = if with_commas {
            conditions.push(condition);
            format!("{}, {}", left.sql, right.sql)
        } else {
            format!("{} {kind} {} ON {condition}", left.sql, right.sql)
        };
        From { sql, atoms, conditions, rows }
    }

    /// Compares something of each side.
    pub(super) fn link(&mut self, left: &[Atom], right: &[Atom], comparison: &str) -> Option<String> {
        let mut candidates = (0..4).map(|_| (self.pick(left), self.below(right.len()))).collect::<Vec<_>>().into_iter();
        let (left, right) = candidates.find_map(|(atom, start)| {
            Some((
                atom.clone(),
                right.iter().cycle().skip(start).take(right.len()).find(|other| other.class == atom.class)?,
            ))
        })?;
        let offset = if left.class == Class::Int { self.pick(&["", "", "", "", "", " + 1", " % 3"]) } else { "" };
        Some(format!("{}{offset} {comparison} {}", left.sql, right.sql))
    }

    pub(super) fn or_link(&mut self, first: String, left: &[Atom], right: &[Atom]) -> String {
        self.link(left, right, "=").map_or(first.clone(), |second| format!("({first} OR {second})"))
    }

    /// The kind of condition that lets a join probe a range, and forget rows behind a watermark.
    pub(super) fn band(&mut self, left: &[Atom], right: &[Atom]) -> Option<String> {
        [Class::Timestamp, Class::Int].into_iter().find_map(|class| {
            let (left, right) = (self.atom(class, left)?, self.atom(class, right)?);
            let widths = if class == Class::Int {
                ["0", "1", "3"]
            } else {
                ["interval '0'", "interval '2 minutes'", "interval '7 minutes'"]
            };
            let (before, after) = (self.pick(&widths), self.pick(&widths));
            Some(match self.below(3) {
                0 => format!("{left} > {right} - {before} AND {left} - {after} < {right}"),
                1 if self.chance(0.3) => format!("{right} - {left} <= {after} AND {before} >= {left} - {right}"),
                _ => format!("{right} BETWEEN {left} - {before} AND {left} + {after}"),
            })
        })
    }

    fn lateral(&mut self, left: From, with_commas: bool) -> From {
        let right = match self.atom(Class::Int, &left.atoms) {
            Some(bound) if self.chance(0.3) => {
                let alias = self.alias();
                let atoms = vec![Atom { sql: format!("{alias}.c0"), class: Class::Int }];
                From {
                    sql: format!("generate_series(1, {bound} % 4) {alias}(c0)"),
                    atoms,
                    conditions: Vec::new(),
                    rows: 2.0,
                }
            }
            _ => {
                let query = self.query(None, &left.atoms);
                self.aliased(Relation { sql: format!("LATERAL ({})", query.sql), ..query })
            }
        };
        let sql = match self.chance(0.5) {
            _ if with_commas => format!("{}, {}", left.sql, right.sql),
            true => format!("{} CROSS JOIN {}", left.sql, right.sql),
            false => format!("{} LEFT JOIN {} ON true", left.sql, right.sql),
        };
        From { sql, atoms: [left.atoms, right.atoms].concat(), rows: left.rows * right.rows.min(8.0), ..left }
    }

    pub(super) fn item(&mut self) -> From {
        let relation = match self.below(60) {
            _ if self.may_nest(0.25) => {
                let query = self.query(None, &[]);
                Relation { sql: format!("({})", query.sql), ..query }
            }
            0 => self.values(),
            1 | 2 => self.first_of_each(),
            3 if self.scale != Scale::Large => self.using(),
            4..8 => self.time_windows(),
            8..14 if self.scale != Scale::Large => self.idiom(),
            _ => self.relation(),
        };
        self.aliased(relation)
    }

    pub(super) fn plain_item(&mut self) -> From {
        let relation = self.relation();
        self.aliased(relation)
    }

    fn relation(&mut self) -> Relation {
        if self.scale == Scale::Large && self.chance(0.6) {
            return self.relations[0].clone();
        }
        let among = if self.chance(0.6) { self.tables } else { self.relations.len() };
        let position = self.below(among);
        self.relations[position].clone()
    }

    fn aliased(&mut self, Relation { sql, classes, rows }: Relation) -> From {
        let alias = self.alias();
        From { sql: format!("{sql} {alias}"), atoms: atoms(&alias, &classes), conditions: Vec::new(), rows }
    }

    fn values(&mut self) -> Relation {
        let classes = vec![Class::Int, Class::random(&mut self.shape)];
        let rows: Vec<_> =
            (0..3).map(|_| format!("({}, {})", self.constant(classes[0]), self.constant(classes[1]))).collect();
        Relation { sql: format!("(SELECT * FROM (VALUES {}) listed(c0, c1))", rows.join(", ")), classes, rows: 3.0 }
    }

    /// The idiom for a top-N in each group.
    fn first_of_each(&mut self) -> Relation {
        let Relation { sql, classes, rows } = self.relation();
        let atoms = atoms("ranked", &classes);
        let (function, window) = match self.chance(0.7) {
            true => ("row_number", self.total_window(&atoms)),
            false => (
                self.pick(&["rank", "dense_rank"]),
                format!("PARTITION BY ranked.c0 ORDER BY {}", self.pick(&atoms).sql),
            ),
        };
        let columns: Vec<_> = atoms.iter().map(|atom| &*atom.sql).collect();
        let (rank, kept) = (classes.len(), self.pick(&["= 1", "= 1", "<= 2", "< 4", "= 2", "BETWEEN 2 AND 3"]));
        let ranked =
            format!("SELECT {}, {function}() OVER ({window}) AS c{rank} FROM {sql} ranked", columns.join(", "));
        let classes = [classes, vec![Class::Int; self.below(2)]].concat();
        Relation { sql: format!("(SELECT * FROM ({ranked}) kept WHERE c{rank} {kept})"), classes, rows }
    }

    /// PostgreSQL lacks these, so it is given their definitions.
    fn time_windows(&mut self) -> Relation {
        let relation = self.relation();
        let Some(column) = relation.classes.iter().position(|class| *class == Class::Timestamp) else {
            return relation;
        };
        let Relation { sql: name, classes, rows } = &relation;
        let (time, size) = (format!("c{column}"), format!("interval '{} minutes'", self.pick(&[2, 5, 6])));
        let bin = |stride: &str| format!("date_bin({stride}, {time}, '1970-01-01 00:00+00')");
        let (ours, starts_and_ends) = match self.below(3) {
            0 => (format!("TUMBLE({name}, {time}, {size})"), format!("{0}, {0} + {size} FROM {name}", bin(&size))),
            1 => {
                let starts = format!(
                    "generate_series({} - interval '9 minutes', {time}, '3 minutes') start",
                    bin("'3 minutes'")
                );
                let windows = format!("start, start + {size} FROM {name}, {starts} WHERE start + {size} > {time}");
                (format!("HOP({name}, {time}, interval '3 minutes', {size})"), windows)
            }
            _ => {
                let earlier = format!("OVER (PARTITION BY c0 ORDER BY {time} RANGE {size} PRECEDING EXCLUDE GROUP)");
                let firsts = format!("SELECT *, count(*) {earlier} = 0 AS opens FROM {name} WHERE {time} IS NOT NULL");
                let numbered =
                    format!("SELECT *, sum(opens::int) OVER (PARTITION BY c0 ORDER BY {time}) FROM ({firsts}) f");
                let windows = format!(
                    "min({time}) OVER s, max({time}) OVER s + {size} FROM ({numbered}) n WINDOW s AS (PARTITION BY c0, sum)"
                );
                (format!("SESSION({name}, {time}, {size}, c0)"), windows)
            }
        };
        let theirs = format!("(SELECT c0, {starts_and_ends}) w(c0, window_start, window_end)");
        let sql = format!("(SELECT c0, window_start AS c1, window_end AS c2 FROM {})", marks::dialects(&ours, &theirs));
        Relation { sql, classes: vec![classes[0], Class::Timestamp, Class::Timestamp], rows: 2.0 * rows }
    }

    fn using(&mut self) -> Relation {
        let [left, right] = [(); 2].map(|()| self.below(self.tables)).map(|table| self.relations[table].clone());
        let kind = self.pick(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
        let sql = format!("(SELECT c0, a.c1, b.c2 FROM {} a {kind} {} b USING (c0))", left.sql, right.sql);
        Relation { sql, classes: vec![Class::Int, left.classes[1], right.classes[2]], rows: 2.0 * left.rows }
    }
}

fn atoms(alias: &str, classes: &[Class]) -> Vec<Atom> {
    classes.iter().enumerate().map(|(column, &class)| Atom { sql: format!("{alias}.c{column}"), class }).collect()
}
