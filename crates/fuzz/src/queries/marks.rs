//! Marks in generated SQL, which give the text just enough structure to be shrunk.
//!
//! `«k…»` is a part that any other of the kind `k` may replace. `⟨ours¦theirs⟩` is spelt differently for Freshet and
//! for PostgreSQL.

use super::generate::Class;

const OPTIONAL: char = '?';
const QUERY: char = 'q';

pub(super) fn expression(class: Class, sql: &str) -> String {
    format!("«{}{sql}»", class.letter())
}

pub(super) fn optional(sql: &str) -> String {
    format!("«{OPTIONAL}{sql}»")
}

pub(super) fn query(sql: &str) -> String {
    format!("«{QUERY}{sql}»")
}

pub(super) fn dialects(freshet: &str, postgres: &str) -> String {
    format!("⟨{freshet}¦{postgres}⟩")
}

pub(super) fn for_freshet(marked: &str) -> String {
    unmarked(marked, '¦', '⟩')
}

pub(super) fn for_postgres(marked: &str) -> String {
    unmarked(marked, '⟨', '¦')
}

fn unmarked(marked: &str, omit_from: char, omit_to: char) -> String {
    let (mut sql, mut chars) = (String::new(), marked.chars());
    while let Some(c) = chars.next() {
        match c {
            '«' => _ = chars.next(),
            _ if c == omit_from => _ = chars.find(|c| *c == omit_to),
            '»' | '⟨' | '⟩' => {}
            _ => sql.push(c),
        }
    }
    sql
}

/// Each marked part with its kind, the outer before the inner.
fn parts(marked: &str) -> Vec<(char, &str)> {
    let (mut parts, mut open) = (Vec::new(), Vec::new());
    for (at, c) in marked.char_indices() {
        match c {
            '«' => open.push(at),
            '»' => parts.extend(open.pop().map(|start| (start, &marked[start..at + c.len_utf8()]))),
            _ => {}
        }
    }
    parts.sort();
    parts.into_iter().filter_map(|(_, part)| Some((part.chars().nth(1)?, part))).collect()
}

/// Shorter queries, the boldest first. Many are not valid, which PostgreSQL will say.
pub(super) fn simpler(marked: &str) -> Vec<String> {
    let mut candidates = Vec::new();
    for (kind, part) in parts(marked) {
        if kind == QUERY {
            candidates.push(part.to_owned());
            continue;
        }
        let simplest = Class::ALL.into_iter().find(|class| class.letter() == kind).map_or("", Class::simplest);
        let inner = parts(part).into_iter().filter(|(inner, _)| *inner == kind && kind != OPTIONAL);
        // All copies change together, as those in a select list and its `GROUP BY` must.
        candidates
            .extend([simplest].into_iter().chain(inner.map(|(_, inner)| inner)).map(|with| marked.replace(part, with)));
    }
    candidates.retain(|candidate| for_freshet(candidate).len() < for_freshet(marked).len());
    candidates
}
