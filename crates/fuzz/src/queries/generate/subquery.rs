//! Subqueries in expressions, correlated or not.

use super::expression::{Atom, COMPARISONS, Scope};
use super::{Class, Generator, Scale};

impl Generator {
    /// The columns that a subquery may refer to, if it is to be correlated.
    fn correlated(&mut self, scope: Scope, probability: f64) -> Vec<Atom> {
        // PostgreSQL does not recognize a grouped expression inside a subquery.
        let is_column = |atom: &&Atom| atom.sql.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.');
        let is_correlated = self.chance(probability) && self.scale != Scale::Large;
        scope.atoms.iter().filter(is_column).filter(|_| is_correlated).cloned().collect()
    }

    pub(super) fn subquery_test(&mut self, scope: Scope) -> String {
        let (class, not, comparison) = (self.class(scope.atoms), self.pick(&["", "NOT "]), self.pick(COMPARISONS));
        let choice = self.below(10);
        let outer = self.correlated(scope, if choice < 3 { 0.9 } else { 0.3 });
        if choice < 3 {
            return format!("({not}EXISTS ({}))", self.query(None, &outer).sql);
        }
        let left = self.expression(class, scope);
        match choice {
            3..6 => format!("({left} {not}IN ({}))", self.query(Some(&[class]), &outer).sql),
            6 if self.chance(0.4) => {
                let second = self.expression(Class::Int, scope);
                format!("(({left}, {second}) {not}IN ({}))", self.query(Some(&[class, Class::Int]), &outer).sql)
            }
            6 if self.scale != Scale::Large => format!(
                "({left} {comparison} {} ({}))",
                self.pick(&["ANY", "ALL"]),
                self.query(Some(&[class]), &outer).sql
            ),
            _ => format!("({left} {comparison} {})", self.scalar_subquery(class, scope)),
        }
    }

    /// The one form of correlation that PostgreSQL runs as a join.
    pub(super) fn semi_join(&mut self, outer: &[Atom]) -> Option<String> {
        let (inner, not) = (self.item(), self.pick(&["", "NOT "]));
        let (link, condition) = (self.link(outer, &inner.atoms, "=")?, self.condition(Scope::of(&inner.atoms)));
        Some(format!("{not}EXISTS (SELECT 1 FROM {} WHERE {link} AND {condition})", inner.sql))
    }

    /// It has at most one row.
    pub(super) fn scalar_subquery(&mut self, class: Class, scope: Scope) -> String {
        let outer = self.correlated(scope, 0.6);
        if self.chance(0.25) {
            let (query, direction) = (self.query(Some(&[class]), &outer).sql, self.direction());
            return format!("(SELECT c0 FROM ({query}) sorted ORDER BY 1{direction} LIMIT 1)");
        }
        let from = self.from();
        let mut call = self.aggregate_call(class, &from.atoms);
        if self.chance(0.2) {
            call = format!("coalesce({call}, {})", self.constant(class));
        }
        let having = self.pick(&["", "", "", "", " HAVING count(*) > 1"]);
        format!("(SELECT {call} FROM {}{}{having})", from.sql, self.filtered(&from, &outer))
    }
}
