//! `ASOF JOIN`, `FOR SYSTEM_TIME AS OF` and `EMIT ON WINDOW CLOSE`.
//!
//! The parser knows only the second. The other two are respelled as clauses that it does know, and that no user can write.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{Offsets, is_word, tokenize};

/// Makes `ASOF` the `GLOBAL` of another dialect, and `EMIT ON WINDOW CLOSE` a lock on a table with an empty name.
pub fn respell(tokens: &mut [TokenWithSpan]) {
    for at in 1..tokens.len() {
        let says = |words: &[&str]| words.iter().zip(at..).all(|(word, at)| is_word(tokens.get(at), &[word]));
        if says(&["emit", "on", "window", "close"]) {
            let lock =
                ["FOR", "SHARE", "OF"].map(Token::make_keyword).into_iter().chain([Token::make_word("", Some('"'))]);
            tokens[at..].iter_mut().zip(lock).for_each(|(token, new)| token.token = new);
        } else if is_asof_keyword(tokens, at) {
            tokens[at].token = Token::make_keyword("GLOBAL");
        } else if !says(&["at", "time"])
            && let Token::Word(word) = &mut tokens[at].token
            // Other dialects name a table's version with these. Here they may be its alias.
            && matches!(word.keyword, Keyword::AT | Keyword::BEFORE | Keyword::CHANGES)
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

/// Quotes each `asof` that would begin an `ASOF JOIN`. In the SQL that format 2 has stored, it is a name.
pub fn quote_asof(sql: &mut String) {
    let (tokens, mut offsets) = (tokenize(sql).unwrap_or_default(), Offsets::new(sql));
    let keywords = (1..tokens.len()).filter(|at| is_asof_keyword(&tokens, *at));
    for start in Vec::from_iter(keywords.map(|at| offsets.of(tokens[at].span.start))).into_iter().rev() {
        sql.replace_range(start..start + "asof".len(), "\"asof\"");
    }
}

fn is_asof_keyword(tokens: &[TokenWithSpan], at: usize) -> bool {
    is_word(tokens.get(at), &["asof"]) && begins_join(&tokens[at + 1..]) && can_end_from_item(&tokens[at - 1])
}

fn begins_join(tokens: &[TokenWithSpan]) -> bool {
    is_word(
        tokens.iter().take(3).find(|it| !is_word(Some(it), &["inner", "left", "right", "full", "outer"])),
        &["join"],
    )
}

/// If not, an `asof` after it is a name.
fn can_end_from_item(token: &TokenWithSpan) -> bool {
    match token.token {
        Token::Word(_) => !is_word(Some(token), &["as", "from", "join", "on", "and", "or", "not"]),
        Token::RParen | Token::RBracket | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) => {
            true
        }
        _ => false,
    }
}

pub fn is_as_of(join: &ast::Join) -> bool {
    join.global
}

pub fn is_emit_clause(lock: &ast::LockClause) -> bool {
    lock.of.as_ref().is_some_and(|name| super::name_parts(name) == [""])
}

/// A view's query without its `EMIT ON WINDOW CLOSE`, if it has that.
pub fn without_emit_clause(query: &ast::Query) -> Option<ast::Query> {
    match (&query.locks[..], &*query.body) {
        ([lock], _) if is_emit_clause(lock) => Some(ast::Query { locks: Vec::new(), ..query.clone() }),
        ([], ast::SetExpr::Query(inner)) => {
            let body = ast::SetExpr::Query(without_emit_clause(inner)?.into()).into();
            Some(ast::Query { body, ..query.clone() })
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_imported_alias_asof_stays_a_name() {
        let mut sql =
            "SELECT 'é asof JOIN' FROM a ASOF\nJOIN b ON true, (TABLE c) asof LEFT JOIN d USING (asof)".to_owned();
        super::quote_asof(&mut sql);
        assert_eq!(
            sql,
            "SELECT 'é asof JOIN' FROM a \"asof\"\nJOIN b ON true, (TABLE c) \"asof\" LEFT JOIN d USING (asof)"
        );
    }
}
