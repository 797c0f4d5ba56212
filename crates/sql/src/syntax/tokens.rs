//! Tokens, and the few respellings that let `sqlparser` read syntax that it does not know.

use std::str::CharIndices;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use crate::limits::{CHAIN_TOKENS_MAX, SCRIPT_BYTES_MAX, STATEMENT_TOKENS_MAX, SYNTAX_DEPTH_MAX, too_complex};
use crate::{Condition, Result};

/// Keywords of other dialects, which the parser would not take for the ordinary names that they are here.
const FOREIGN: &[Keyword] = {
    use Keyword::*;
    &[
        ANTI, ASOF, CLUSTER, CONNECT, CONVERT, DISTRIBUTE, DIV, EXCLUDE, FORMAT, GLOBAL, MAP, MATCH, MEMBER, MINUS,
        OPEN, OUTPUT, PIVOT, PREWHERE, PRIOR, REGEXP, SAMPLE, SEMI, SETTINGS, SORT, STRUCT, TOP, UNPIVOT, XOR,
    ]
};

/// The tokens of a script, without white space and comments.
pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    if sql.len() > SCRIPT_BYTES_MAX {
        return Err(too_complex("is too long"));
    }
    let separators = sql.bytes().filter(|byte| !byte.is_ascii_alphanumeric()).count();
    freshet_limits::before_allocating(2 * separators * size_of::<TokenWithSpan>());
    let sql = super::comments::blanked_if_after_operator(sql);
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, &sql).tokenize_with_location().map_err(ParserError::from)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    // The empty name is that of a dropped column, whose values are still in the old rows.
    let is_empty_name = |token: &TokenWithSpan| matches!(&token.token, Token::Word(word) if word.value.is_empty());
    Condition::SYNTAX.unless(!tokens.iter().any(is_empty_name), "zero-length delimited identifier")?;
    Ok(tokens)
}

/// The words of a statement that has been parsed before, spelled as names are.
pub fn words(sql: &str) -> Vec<String> {
    let name = |token: TokenWithSpan| match token.token {
        Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
        Token::Word(word) => Some(word.value),
        _ => None,
    };
    tokenize(sql).unwrap_or_default().into_iter().filter_map(name).collect()
}

pub fn is_word(token: Option<&TokenWithSpan>, words: &[&str]) -> bool {
    matches!(token.map(|token| &token.token), Some(Token::Word(word))
        if word.quote_style.is_none() && words.iter().any(|other| word.value.eq_ignore_ascii_case(other)))
}

/// Refuses a statement whose syntax tree could be too deep for the stack.
///
/// The parser limits its own recursion, but builds `1 + 1 + ..` in a loop, and copying, comparing or dropping that tree
/// recurses. The depth is at most the number of tokens between two commas, plus the depth of the deepest parentheses
/// among them, plus the set operations around them.
pub fn check_size(tokens: &[TokenWithSpan]) -> Result<()> {
    #[derive(Default)]
    struct Group {
        run: usize,
        inner: usize,
        deepest: usize,
        set_operations: usize,
    }
    if tokens.len() > STATEMENT_TOKENS_MAX {
        return Err(too_complex("is too long"));
    }
    let (mut group, mut outer) = (Group::default(), Vec::new());
    for token in tokens {
        match token.token {
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut group)),
            Token::RParen | Token::RBracket => {
                let closed = std::mem::replace(&mut group, outer.pop().unwrap_or_default());
                group.inner = group.inner.max(closed.deepest + closed.set_operations);
            }
            Token::Comma => {
                group.run = 0;
                group.inner = 0;
            }
            _ => group.set_operations += usize::from(is_word(Some(token), &["union", "intersect", "except"])),
        }
        group.run += 1;
        group.deepest = group.deepest.max(group.run + group.inner);
        if outer.len() > SYNTAX_DEPTH_MAX || group.deepest + group.set_operations > CHAIN_TOKENS_MAX {
            return Err(too_complex("is nested too deeply"));
        }
    }
    Ok(())
}

/// Splits a token such as `>=-` into an operator and a sign. In PostgreSQL, only an operator with an unusual character
/// can end in `+` or `-`.
fn with_sign_apart(token: &Token) -> Option<String> {
    let Token::CustomBinaryOperator(symbol) = token else { return None };
    let operator = symbol.trim_end_matches(['+', '-']);
    let is_usual = !symbol.contains(|char| "~!@#%^&|`?".contains(char));
    (is_usual && operator != symbol).then(|| format!("{operator} {}", &symbol[operator.len()..]))
}

/// The contents of a string constant in single quotes, and the prefix that it was written with.
fn string_constant(token: &mut Token) -> Option<(&mut String, &'static str)> {
    match token {
        Token::SingleQuotedString(text) | Token::NationalStringLiteral(text) => Some((text, "")),
        Token::EscapedStringLiteral(text) => Some((text, "E")),
        Token::UnicodeStringLiteral(text) => Some((text, "U&")),
        _ => None,
    }
}

/// Makes two repairs around string constants. It joins constants that only line breaks separate, since the parser would
/// take the second for an alias. And it moves the precision of `INTERVAL(p) 'text'`, which the parser would drop, to a
/// place where the parser reads one.
fn join_constants(tokens: &[TokenWithSpan]) -> Result<Vec<TokenWithSpan>> {
    let mut joined: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for token in tokens {
        let Token::SingleQuotedString(text) = &token.token else {
            joined.push(token.clone());
            continue;
        };
        if let Some(TokenWithSpan { token: earlier, span }) = joined.last_mut()
            && let Some((earlier, prefix)) = string_constant(earlier)
        {
            Condition::SYNTAX.unless(span.end.line < token.span.start.line, "syntax error: two strings in a row")?;
            // The prefix of the first part says how to read all of them.
            let mut later = tokenize(&format!("{prefix}'{}'", text.replace('\'', "''")))?;
            let later = if let [only] = &mut later[..] { string_constant(&mut only.token) } else { None };
            earlier.push_str(later.ok_or_else(|| Condition::SYNTAX.error("syntax error in a continued string"))?.0);
            span.end = token.span.end;
            continue;
        }
        match &joined[..] {
            [.., word, open, _, close]
                if is_word(Some(word), &["interval"])
                    && open.token == Token::LParen
                    && close.token == Token::RParen =>
            {
                let second = TokenWithSpan::new(Token::make_keyword("SECOND"), token.span);
                let at = joined.len() - 3;
                joined.splice(at..at, [token.clone(), second]);
            }
            _ => joined.push(token.clone()),
        }
    }
    Ok(joined)
}

/// Respells a comparison such as `OPERATOR(pg_catalog.=)` as its symbol alone, which the parser lets `ANY` follow.
fn without_operator_keyword(mut rest: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut tokens = Vec::with_capacity(rest.len());
    while let [first, after @ ..] = rest {
        let (token, after) = match after {
            [_, schema, _, symbol, _, after @ ..]
                if is_word(Some(first), &["operator"])
                    && is_word(Some(schema), &["pg_catalog"])
                    && matches!(
                        symbol.token,
                        Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq
                    ) =>
            {
                (symbol, after)
            }
            _ => (first, after),
        };
        tokens.push(token.clone());
        rest = after;
    }
    tokens
}

/// Whether a subquery begins an expression, as in `(SELECT ..)::int[]`, and is not a query or the first part of one.
/// The tokens start after its opening parenthesis.
fn is_operand(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 1;
    let closes_subquery = |token: &TokenWithSpan| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    };
    let next = tokens.iter().position(closes_subquery).and_then(|close| tokens.get(close + 1));
    let continues_query = is_word(next, &["union", "intersect", "except", "order", "limit", "offset", "fetch"]);
    !continues_query && next.is_some_and(|next| next.token != Token::RParen)
}

/// Respells what the parser does not know.
pub fn adapt(tokens: &[TokenWithSpan]) -> Result<Vec<TokenWithSpan>> {
    let mut adapted: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    let mut rest = join_constants(&without_operator_keyword(tokens))?.into_iter();
    while let Some(mut token) = rest.next() {
        let ahead = rest.as_slice();
        let back = |steps: usize| adapted.len().checked_sub(steps).map(|at| &adapted[at]);
        let after_parenthesis = back(1).is_some_and(|token| token.token == Token::LParen);
        let keyword = if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword };
        // These two are keywords only at the head of a statement.
        let is_name =
            FOREIGN.contains(&keyword) || matches!(keyword, Keyword::START | Keyword::VIEW) && adapted.len() > 4;
        if let (Token::Word(word), true) = (&mut token.token, is_name) {
            word.keyword = Keyword::NoKeyword;
        }
        if token.token == Token::LParen
            && is_word(back(1), &["identity"])
            && is_word(back(2), &["as"])
            && is_word(back(3), &["always", "default"])
        {
            let options = rest.by_ref().take_while(|it| it.token != Token::RParen).collect();
            let respelled = tokenize(&format!("({})", super::identity::respell_options(options)?))?;
            adapted.extend(respelled.into_iter().map(|new| TokenWithSpan::new(new.token, token.span)));
            continue;
        }
        let overrides = is_word(Some(&token), &["overriding"]) && is_word(ahead.get(1), &["value"]);
        crate::error::refuse(overrides, "OVERRIDING .. VALUE")?;
        let signed = with_sign_apart(&token.token);
        let respelled = match keyword {
            _ if signed.is_some() => signed.as_deref(),
            // The parser does not know SYMMETRIC. No bound can begin with NOT, so NOT stands in for it, and the binder
            // reads it that way.
            Keyword::SYMMETRIC if is_word(back(1), &["between"]) => Some("NOT"),
            // ANY ((SELECT ..) UNION ..)
            _ if token.token == Token::LParen
                && after_parenthesis
                && is_word(back(2), &["any", "some", "all"])
                && !is_word(back(3), &["union", "intersect", "except", "select"])
                && is_word(ahead.first(), &["select", "with"])
                && !is_operand(ahead) =>
            {
                Some("SELECT * FROM (")
            }
            // TUMBLE(TABLE t, ..)
            Keyword::TABLE if after_parenthesis && is_word(back(2), &["tumble", "hop", "session"]) => Some(""),
            Keyword::TABLE
                if (back(1).is_none()
                    || after_parenthesis
                    || is_word(back(1), &["as", "union", "intersect", "except", "all", "distinct", "explain"])
                    // After the table of an `INSERT`, its columns, or a `WITH` clause.
                    || back(1).is_some_and(|token| token.token == Token::RParen)
                    || is_word(adapted.first(), &["insert"]) && !is_word(back(1), &["into", "overwrite"]) && back(1).is_some_and(|it| it.token != Token::Period))
                    && ahead.first().is_some_and(|next| matches!(next.token, Token::Word(_))) =>
            {
                Some("SELECT * FROM")
            }
            Keyword::FROM if is_word(back(3), &["trim"]) && is_word(back(1), &["both", "leading", "trailing"]) => {
                Some("")
            }
            Keyword::FROM if after_parenthesis && is_word(back(2), &["trim"]) => Some(""),
            // FOR NO KEY UPDATE, FOR KEY SHARE
            Keyword::NO if is_word(back(1), &["for"]) && is_word(ahead.first(), &["key"]) => Some(""),
            Keyword::KEY if is_word(back(1), &["for"]) && is_word(ahead.first(), &["update", "share"]) => Some(""),
            // Every index compares texts by their bytes.
            _ if is_word(Some(&token), &["text_pattern_ops", "varchar_pattern_ops"])
                && is_word(tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).nth(1), &["index"]) =>
            {
                Some("")
            }
            Keyword::ASYMMETRIC => Some(""),
            Keyword::ONLY if is_word(back(1), &["from", "join", "update"]) => Some(""),
            _ if is_word(Some(&token), &["isnull"]) && !is_word(back(1), &["as"]) => Some("IS NULL"),
            _ => None,
        };
        match respelled {
            Some(sql) => {
                adapted.extend(tokenize(sql)?.into_iter().map(|new| TokenWithSpan::new(new.token, token.span)))
            }
            None => adapted.push(token),
        }
    }
    super::event_time::respell(&mut adapted);
    Ok(adapted)
}

/// Finds the byte offsets of tokens, which know only their line and column. Locations must be asked for in ascending
/// order.
pub struct Offsets<'a> {
    chars: CharIndices<'a>,
    at: Location,
}

impl<'a> Offsets<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { chars: text.char_indices(), at: Location::new(1, 1) }
    }

    pub fn of(&mut self, location: Location) -> usize {
        while self.at < location {
            self.at = match self.chars.next() {
                Some((_, '\n')) => Location::new(self.at.line + 1, 1),
                Some(_) => Location::new(self.at.line, self.at.column + 1),
                None => break,
            };
        }
        self.chars.offset()
    }
}
