//! Random queries that are alike enough to share, over random rows that are few enough to collide.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// All have the same columns. The first is a keyed table's key.
pub const TABLES: [(&str, bool); 4] = [("events", false), ("orders", true), ("near", true), ("far", true)];

const COLUMNS: &str = "k INT, j BIGINT, w TEXT, x INT, f FLOAT8, d NUMERIC(10,1)";
const WORDS: [&str; 5] = ["a", "b", "ab", "c", "a word too long to be packed"];
const FLOATS: [&str; 7] = ["0", "-0", "0.1", "-2.5", "1e30", "NaN", "3"];

pub struct Writer {
    pub rng: SmallRng,
    aliases: Vec<&'static str>,
}

impl Writer {
    pub fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), aliases: Vec::new() }
    }

    pub fn tables() -> String {
        let create = |(name, keyed)| {
            format!("CREATE TABLE {name} (id INT {}, {COLUMNS});", if keyed { "PRIMARY KEY" } else { "" })
        };
        TABLES.map(create).concat()
    }

    pub fn row(&mut self, ids: i32) -> String {
        let values = ["k", "j", "w", "x", "f", "d"]
            .map(|column| if self.chance(10) { String::new() } else { self.value(column) });
        format!("{},{}", self.rng.random_range(0..ids), values.join(","))
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    fn value(&mut self, column: &str) -> String {
        match column {
            "w" => self.pick(&WORDS).to_owned(),
            "f" => self.pick(&FLOATS).to_owned(),
            "d" => format!("{}.5", self.rng.random_range(-3..3)),
            "x" => self.rng.random_range(-2..40).to_string(),
            _ => self.rng.random_range(0..8).to_string(),
        }
    }

    /// An expression, and the column whose constants suit it.
    fn term(&mut self, columns: &[&'static str]) -> (String, &'static str) {
        let (alias, column) = (self.pick(&self.aliases.clone()), self.pick(columns));
        let term = match column {
            "x" if self.chance(15) => format!("40 / {alias}.x"),
            "k" if self.chance(15) => format!("coalesce({alias}.k, 3)"),
            "w" if self.chance(15) => {
                format!("CASE WHEN {alias}.k < 2 THEN 'a' WHEN {alias}.k < 4 THEN 'b' WHEN {alias}.x > 9 THEN 'a' END")
            }
            _ => format!("{alias}.{column}"),
        };
        (term, column)
    }

    fn condition(&mut self) -> String {
        let (term, column) = self.term(&["k", "j", "w", "x", "f", "d"]);
        let [a, b] = [(); 2].map(|()| format!("'{}'", self.value(column)));
        match self.rng.random_range(0..14) {
            0 => format!("({} OR {})", self.condition(), self.condition()),
            1 => format!("NOT ({} AND {})", self.condition(), self.condition()),
            2 => format!("NOT ({})", self.condition()),
            3 => format!("{term} IS {} NULL", self.pick(&["", "NOT"])),
            4 | 5 => format!("{term} {} IN ({a}, {b}{})", self.pick(&["", "NOT"]), self.pick(&["", "", "", ", NULL"])),
            6 => format!("{term} BETWEEN {a} AND {b}"),
            7 => format!("{term} <= {}", self.term(&[column]).0),
            8 => format!("{a} < {term}"),
            _ => format!("{term} {} {a}", self.pick(&["=", "=", "<>", "<", "<=", ">", ">="])),
        }
    }

    fn conditions(&mut self, joiner: &str, most: usize) -> String {
        (0..self.rng.random_range(0..=most)).map(|_| format!(" {joiner} {}", self.condition())).collect()
    }

    fn relation(&mut self, table: &str) -> String {
        if self.chance(90) {
            return table.to_owned();
        }
        let outer = std::mem::replace(&mut self.aliases, vec!["s"]);
        let (x, filter) = (self.term(&["x", "k"]).0, self.conditions("AND", 1));
        self.aliases = outer;
        format!("(SELECT id, k, j, 'c' AS w, {x} AS x, f, d FROM {table} s WHERE true{filter})")
    }

    /// The FROM and WHERE clauses. `views` have the columns of the tables.
    fn from(&mut self, views: &[String]) -> String {
        let view = views.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 6));
        let fact = view.map_or(self.pick(&["events", "orders"]), String::as_str);
        let (mut from, mut exists) = (format!("FROM {} t", self.relation(fact)), String::new());
        self.aliases = vec!["t"];
        for (alias, table) in [("n", "near"), ("r", "far"), ("o", "orders")] {
            if !self.chance(if alias == "o" { 10 } else { 45 }) {
                continue;
            }
            let (other, relation) = (self.pick(&self.aliases.clone()), self.relation(table));
            self.aliases.push(alias);
            let equal = format!(
                "{alias}.{} = {other}.{}",
                self.pick(&["id", "id", "id", "id", "k"]),
                self.pick(&["k", "k", "j"])
            );
            let on = if self.chance(25) { equal + &self.conditions("AND", 2) } else { equal };
            match self.pick(&["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "", "NOT"]) {
                not @ ("" | "NOT") => {
                    exists += &format!(" AND {not} EXISTS (SELECT 1 FROM {relation} {alias} WHERE {on})");
                    self.aliases.pop();
                }
                join => from += &format!(" {join} {relation} {alias} ON {on}"),
            }
        }
        format!("{from} WHERE true{exists}{}", self.conditions("AND", 2))
    }

    fn call(&mut self) -> String {
        let all = self.aliases.clone();
        if self.chance(60) {
            self.aliases.truncate(1);
        }
        let call = match self.pick(&["count", "count", "sum", "avg", "min", "max"]) {
            "count" if self.chance(50) => "count(*)".to_owned(),
            name @ ("sum" | "avg") => {
                format!("{name}({} {})", self.pick(&["", "", "DISTINCT"]), self.term(&["x", "f", "d"]).0)
            }
            name => {
                format!("{name}({} {})", self.pick(&["", "DISTINCT"]), self.term(&["id", "k", "w", "x", "f", "d"]).0)
            }
        };
        self.aliases = all;
        if self.chance(20) { format!("{call} FILTER (WHERE {})", self.condition()) } else { call }
    }

    /// A query with the columns of the tables, for other views to read.
    pub fn rows(&mut self, views: &[String]) -> String {
        let from = self.from(views);
        let columns =
            ["id", "k", "j", "w", "x", "f", "d"].map(|column| format!("{} AS {column}", self.term(&[column]).0));
        let top = if self.chance(30) { " ORDER BY 5 DESC, 1 LIMIT 7" } else { "" };
        format!("SELECT {} {from}{top}", columns.join(", "))
    }

    /// Views that differ in one constant, and are alike enough to be added up together.
    pub fn family(&mut self) -> Vec<String> {
        let summary = loop {
            let summary = self.summary(&[]);
            if summary.contains("FROM events t") && summary.matches("WHERE true").count() == 1 {
                break summary;
            }
        };
        let (before, after) = summary.rsplit_once(" WHERE true").unwrap();
        (0..33).map(|bound| format!("{before} WHERE t.x < {}{after}", bound + 5)).collect()
    }

    pub fn summary(&mut self, views: &[String]) -> String {
        let from = self.from(views);
        let group: Vec<_> =
            (0..self.rng.random_range(0..3)).map(|_| self.term(&["k", "j", "w", "x", "f", "d"]).0).collect();
        let calls: Vec<_> = (0..self.rng.random_range(1..4)).map(|_| self.call()).collect();
        let columns: Vec<_> =
            group.iter().chain(&calls).enumerate().map(|(at, expr)| format!("{expr} AS c{at}")).collect();
        let group = if group.is_empty() { String::new() } else { format!(" GROUP BY {}", group.join(", ")) };
        let top = if self.chance(20) { format!(" ORDER BY {} DESC LIMIT 3", columns.len()) } else { String::new() };
        format!("SELECT {} {from}{group}{top}", columns.join(", "))
    }
}
