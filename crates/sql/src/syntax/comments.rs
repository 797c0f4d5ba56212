//! Comments that follow an operator without a space, as in `a >--comment`.
//!
//! In PostgreSQL an operator ends where a comment begins. `sqlparser` takes the comment's marks for more of the operator,
//! and its words for SQL.

use std::borrow::Cow;

/// The SQL with spaces in place of its comments, if any may follow an operator. Each token keeps its line and column.
pub fn blanked_if_after_operator(sql: &str) -> Cow<'_, str> {
    let follows_operator = |bytes: &[u8]| matches!(bytes, [before, b'-', b'-'] | [before, b'/', b'*'] if b"+-*/<>=~!@#%^&|`?".contains(before));
    if !sql.as_bytes().windows(3).any(follows_operator) {
        return sql.into();
    }
    let (mut blanked, mut rest) = (String::with_capacity(sql.len()), sql);
    while !rest.is_empty() {
        let comment = comment_length(rest);
        let piece;
        (piece, rest) = rest.split_at(comment.unwrap_or_else(|| piece_length(rest)));
        match comment {
            Some(_) => blanked.extend(piece.chars().map(|c| if c == '\n' { c } else { ' ' })),
            None => blanked.push_str(piece),
        }
    }
    blanked.into()
}

/// Of the comment that the text begins with, if there is one and it ends.
fn comment_length(text: &str) -> Option<usize> {
    if text.starts_with("--") {
        return Some(text.find(['\n', '\r']).unwrap_or(text.len()));
    }
    let (mut rest, mut depth) = (text.strip_prefix("/*")?.as_bytes(), 1);
    while depth > 0 {
        (rest, depth) = match rest {
            [b'/', b'*', rest @ ..] => (rest, depth + 1),
            [b'*', b'/', rest @ ..] => (rest, depth - 1),
            [_, rest @ ..] => (rest, depth),
            [] => return None,
        };
    }
    Some(text.len() - rest.len())
}

/// Of the quoted text, the word or the character that the text begins with. What is never closed takes all the rest, and
/// is left for the tokenizer to refuse.
fn piece_length(text: &str) -> usize {
    let is_in_word = |c: char| c.is_alphanumeric() || c == '_' || !c.is_ascii();
    let through = |from: usize, end: &str| text[from..].find(end).map_or(text.len(), |at| from + at + end.len());
    match text.as_bytes() {
        [b'/', b'*', ..] => text.len(),
        [b'\'' | b'"', ..] => through(1, &text[..1]),
        [b'e' | b'E', b'\'', inside @ ..] => {
            let mut rest = inside;
            loop {
                rest = match rest {
                    [b'\\', _, rest @ ..] | [b'\'', b'\'', rest @ ..] => rest,
                    [b'\'', rest @ ..] | rest @ [] => return text.len() - rest.len(),
                    [_, rest @ ..] => rest,
                };
            }
        }
        [b'$', ..] => match text[1..].trim_start_matches(is_in_word).strip_prefix('$') {
            Some(inside) => through(text.len() - inside.len(), &text[..text.len() - inside.len()]),
            None => 1,
        },
        _ if text.starts_with(is_in_word) => text.find(|c| !is_in_word(c) && c != '$').unwrap_or(text.len()),
        _ => 1,
    }
}
