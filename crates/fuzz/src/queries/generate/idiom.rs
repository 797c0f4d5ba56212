//! Shapes that the planner has a rule for, and that chance alone would hardly ever write. They are in `idioms.txt`.
//!
//! There `$a`, `$b` and `$e` are relations of those names, with integers `k` and `n`, a time `t` and any `x`. `$s` is `$a`
//! without its name. An idiom yields an integer and the `x` of `$a`.

use super::expression::COMPARISONS;
use super::{Class, Generator, Relation};
use crate::queries::marks;

const IDIOMS: &str = include_str!("idioms.txt");

impl Generator {
    pub(super) fn idiom(&mut self) -> Relation {
        let idioms: Vec<&str> = IDIOMS.lines().filter(|line| !line.starts_with('#')).collect();
        // Only in a family do constants make a difference.
        let pinned: Vec<&str> = idioms.iter().copied().filter(|idiom| idiom.contains("$pin")).collect();
        let idioms = if self.is_family() { pinned } else { idioms };
        let idiom = self.pick(&idioms);
        // Marks for dialects do not nest.
        let is_plain = idiom.contains("$s") || self.chance(0.5);
        let (a, class, rows) = self.subject(is_plain);
        let b = if self.chance(0.5) { a.clone() } else { self.subject(is_plain).0 };
        let mut sql = idiom.replace("$d", self.direction()).replace("$pin", &self.constant(Class::Int));
        let choices: [(&str, &[&str]); 6] = [
            ("$op", COMPARISONS),
            ("$rank", &["row_number", "rank", "dense_rank"]),
            ("$max", &["min", "max"]),
            ("$not", &["", "NOT"]),
            ("$left", &["", "LEFT"]),
            ("$v", &["interval '0'", "interval '2 minutes'", "interval '7 minutes'"]),
        ];
        for (hole, options) in choices {
            while sql.contains(hole) {
                sql = sql.replacen(hole, self.pick(options), 1);
            }
        }
        let sql = sql.replace("$s", &a);
        let sql =
            sql.replace("$a", &format!("{a} a")).replace("$b", &format!("{b} b")).replace("$e", &format!("{b} e"));
        // PostgreSQL 15 gives wrong rows if a correlated condition on a window's count gets to end the window early.
        let fence = marks::dialects("", " OFFSET 0");
        Relation { sql: format!("(SELECT * FROM ({sql}) idiom{fence})"), classes: vec![Class::Int, class], rows }
    }

    /// Also gives the class of its `x`, and a guess at its rows.
    fn subject(&mut self, is_plain: bool) -> (String, Class, f64) {
        let from = if is_plain { self.plain_item() } else { self.item() };
        let [k, n] = [(); 2].map(|()| self.atom(Class::Int, &from.atoms).unwrap_or("1 + 0".to_owned()));
        let t = self.atom(Class::Timestamp, &from.atoms);
        let t = t.unwrap_or_else(|| format!("timestamp '2027-01-01' + {n} % 30 * interval '1 minute'"));
        let class = self.pick(&[Class::Int, Class::Text, Class::Decimal]);
        let (x, class) = self.atom(class, &from.atoms).map_or((n.clone(), Class::Int), |x| (x, class));
        (format!("(SELECT {k} AS k, {n} AS n, {t} AS t, {x} AS x FROM {})", from.sql), class, from.rows)
    }
}
