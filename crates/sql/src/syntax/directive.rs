//! The statements that only make sense on a connection of PostgreSQL's protocol: cursors, `COPY` and `SUBSCRIBE`.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{Offsets, is_word, tokenize};
use super::{expected, identifier, relation_name, split};
use crate::error::refuse;
use crate::{Condition, Error, Result, Statement};

/// A statement that the connection carries out itself, and that is not planned.
#[derive(Clone, Debug, PartialEq)]
pub enum Directive {
    Subscribe(Subscribe),
    /// `DECLARE` of a cursor, whose source is a query or a `SUBSCRIBE`.
    Declare {
        cursor: String,
        source: Statement,
        with_hold: bool,
    },
    /// `FETCH` of `count` rows, or of all rows if there is no count.
    Fetch {
        cursor: String,
        count: Option<u64>,
    },
    /// `CLOSE` of one cursor, or of all if there is no name.
    Close(Option<String>),
    /// `DEALLOCATE` of one prepared statement, or of all if there is no name.
    Deallocate(Option<String>),
    /// `COPY .. FROM STDIN`. If no columns are listed, the data has all of the table's.
    CopyIn {
        table: String,
        columns: Vec<String>,
        format: CopyFormat,
    },
    /// `COPY .. TO STDOUT`, of a query or a `SUBSCRIBE`.
    CopyOut {
        source: Statement,
        /// The relation, if the statement names one and none of its columns. Generated columns must then be left out.
        whole: Option<String>,
        format: CopyFormat,
    },
}

impl Statement {
    /// The query of these columns, or of all if there are none, of a relation that a directive names.
    pub fn selecting(columns: &[String], relation: &str) -> Result<Statement> {
        let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
        let list =
            if columns.is_empty() { "*".to_owned() } else { columns.iter().map(quoted).collect::<Vec<_>>().join(", ") };
        Ok(split(&format!("SELECT {list} FROM {}", super::written_name_as_sql(relation)))?.remove(0))
    }
}

/// A `SUBSCRIBE` statement.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Subscribe {
    /// The name of the view, for [`crate::resolve_name`]. It is empty if there is a `query` instead.
    pub view: String,
    /// A live query.
    pub query: Option<Statement>,
    /// The equalities in `WHERE`: columns, each with its value as text.
    pub filters: Vec<(String, String)>,
    pub after: Option<u64>,
    pub every_ms: Option<u64>,
}

/// The options of a `COPY`.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyFormat {
    /// Whether the format is CSV and not PostgreSQL's text format.
    pub csv: bool,
    /// PostgreSQL's binary format, to which the other options do not apply.
    pub binary: bool,
    pub header: bool,
    pub delimiter: u8,
    pub null: String,
}

const TAGS: &[&str] = &["SUBSCRIBE", "DECLARE CURSOR", "FETCH", "CLOSE CURSOR", "DEALLOCATE", "COPY"];

/// The command tag of the directive that begins with this token.
pub fn tag(first: Option<&TokenWithSpan>) -> Option<&'static str> {
    TAGS.iter().copied().find(|tag| is_word(first, &[tag.split(' ').next().unwrap_or(tag)]))
}

pub fn parse(tag: &str, sql: &str) -> Result<Directive> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokenize(sql)?);
    let parser = &mut parser;
    parser.advance_token();
    let name_or_all = |parser: &mut Parser| (!parser.parse_keyword(Keyword::ALL)).then(|| name(parser)).transpose();
    let directive = match tag {
        "SUBSCRIBE" => Directive::Subscribe(subscribe(parser, sql)?),
        "DECLARE CURSOR" => declare(parser, sql)?,
        "FETCH" => fetch(parser)?,
        "CLOSE CURSOR" => Directive::Close(name_or_all(parser)?),
        "DEALLOCATE" => {
            skip(parser, &["prepare"]);
            Directive::Deallocate(name_or_all(parser)?)
        }
        _ => copy(parser, sql)?,
    };
    if parser.peek_token_ref().token == Token::EOF {
        Ok(directive)
    } else {
        expected(parser, "the end of the statement")
    }
}

fn name(parser: &mut Parser) -> Result<String> {
    Ok(super::whole_identifier(&parser.parse_identifier()?))
}

/// Takes the next token if it is one of these words.
pub fn skip(parser: &mut Parser, words: &[&str]) -> bool {
    let found = is_word(Some(parser.peek_token_ref()), words);
    if found {
        parser.advance_token();
    }
    found
}

/// A constant or a bare word, as text.
pub fn value(parser: &mut Parser) -> Result<String> {
    _ = parser.consume_token(&Token::Plus);
    let sign = if parser.consume_token(&Token::Minus) { "-" } else { "" };
    let text = match &parser.peek_token_ref().token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
        Token::Number(digits, _) => format!("{sign}{digits}"),
        Token::Word(word) if word.quote_style.is_some() => word.value.clone(),
        Token::Word(word) => word.value.to_ascii_lowercase(),
        _ => return expected(parser, "a constant"),
    };
    parser.advance_token();
    Ok(text)
}

/// As [`value`], where any other word than `true` and `false` would be a column or a function.
fn constant(parser: &mut Parser) -> Result<String> {
    match parser.peek_tokens() {
        [Token::Plus | Token::Minus, Token::Number(..)] => value(parser),
        [Token::Plus | Token::Minus | Token::Word(_), _]
            if !is_word(Some(parser.peek_token_ref()), &["true", "false"]) =>
        {
            expected(parser, "a constant").map_err(|error: Error| {
                error.hint("Put a text in single quotes. For any other condition, use SUBSCRIBE (SELECT ..).")
            })
        }
        _ => value(parser),
    }
}

/// `SUBSCRIBE [TO] {view | (query)} [WHERE column = constant [AND ..]] [WITH (option = number, ..)]`
fn subscribe(parser: &mut Parser, sql: &str) -> Result<Subscribe> {
    skip(parser, &["to"]);
    let mut subscribe = Subscribe::default();
    if parser.consume_token(&Token::LParen) {
        subscribe.query = Some(source(parser, sql)?);
        parser.expect_token(&Token::RParen)?;
    } else {
        subscribe.view = relation_name(&parser.parse_object_name(false)?)?;
    }
    while skip(parser, &[if subscribe.filters.is_empty() { "where" } else { "and" }]) {
        let column = name(parser)?;
        parser.expect_token(&Token::Eq)?;
        if is_word(Some(parser.peek_token_ref()), &["null"]) {
            return expected(parser, "a constant other than NULL, which nothing equals");
        }
        subscribe.filters.push((column, constant(parser)?));
    }
    let mut more = skip(parser, &["with"]) && parser.expect_token(&Token::LParen).map(|_| true)?;
    while more {
        let option = match name(parser)?.as_str() {
            "after" => &mut subscribe.after,
            "every_ms" => &mut subscribe.every_ms,
            other => return Err(unknown_option(other).hint("The options are after and every_ms.")),
        };
        parser.expect_token(&Token::Eq)?;
        *option = Some(parser.parse_literal_uint()?);
        more = parser.consume_token(&Token::Comma) || parser.expect_token(&Token::RParen).map(|_| false)?;
    }
    Ok(subscribe)
}

fn unknown_option(name: &str) -> Error {
    Condition::INVALID_PARAMETER.error(format!("unrecognized option \"{name}\""))
}

fn declare(parser: &mut Parser, sql: &str) -> Result<Directive> {
    let cursor = name(parser)?;
    skip(parser, &["insensitive"]);
    _ = parser.parse_keywords(&[Keyword::NO, Keyword::SCROLL]);
    parser.expect_keyword_is(Keyword::CURSOR)?;
    let with_hold = parser.parse_keywords(&[Keyword::WITH, Keyword::HOLD]);
    _ = parser.parse_keywords(&[Keyword::WITHOUT, Keyword::HOLD]);
    parser.expect_keyword_is(Keyword::FOR)?;
    Ok(Directive::Declare { cursor, source: source(parser, sql)?, with_hold })
}

/// The query or `SUBSCRIBE` that reaches to the end, or to the closing parenthesis around it.
fn source(parser: &mut Parser, sql: &str) -> Result<Statement> {
    let first = parser.peek_token();
    if first.token != Token::LParen && !is_word(Some(&first), &["select", "with", "values", "table", "subscribe"]) {
        return expected(parser, "a query or SUBSCRIBE");
    }
    let mut depth = 0;
    loop {
        match parser.peek_token_ref().token {
            Token::EOF => break,
            Token::RParen if depth == 0 => break,
            Token::RParen => depth -= 1,
            Token::LParen => depth += 1,
            _ => {}
        }
        parser.advance_token();
    }
    let mut offsets = Offsets::new(sql);
    Ok(split(&sql[offsets.of(first.span.start)..offsets.of(parser.get_current_token().span.end)])?.remove(0))
}

fn fetch(parser: &mut Parser) -> Result<Directive> {
    skip(parser, &["next", "forward"]);
    let count = match parser.peek_token_ref().token {
        Token::Number(..) => Some(parser.parse_literal_uint()?),
        _ => (!skip(parser, &["all"])).then_some(1),
    };
    skip(parser, &["from", "in"]);
    Ok(Directive::Fetch { cursor: name(parser)?, count })
}

fn copy(parser: &mut Parser, sql: &str) -> Result<Directive> {
    let no_files = || {
        Error::unsupported("COPY with a file or a program")
            .hint("Copy FROM STDIN or TO STDOUT. In psql, \\copy does that with a file of yours.")
    };
    let (source, whole) = if parser.consume_token(&Token::LParen) {
        let source = source(parser, sql)?;
        parser.expect_token(&Token::RParen)?;
        (source, None)
    } else {
        let table = relation_name(&parser.parse_object_name(false)?)?;
        let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false)?;
        let columns: Vec<String> = columns.iter().map(identifier).collect();
        if skip(parser, &["from"]) {
            skip(parser, &["stdin"]).then_some(()).ok_or_else(no_files)?;
            return Ok(Directive::CopyIn { table, columns, format: copy_format(parser)? });
        }
        (Statement::selecting(&columns, &table)?, columns.is_empty().then_some(table))
    };
    parser.expect_keyword_is(Keyword::TO)?;
    skip(parser, &["stdout"]).then_some(()).ok_or_else(no_files)?;
    Ok(Directive::CopyOut { source, whole, format: copy_format(parser)? })
}

/// Reads both `WITH (FORMAT csv, HEADER)` and the older `CSV HEADER`.
fn copy_format(parser: &mut Parser) -> Result<CopyFormat> {
    let (mut csv, mut header, mut delimiter, mut null) = (false, false, None, None);
    let mut binary = false;
    skip(parser, &["with"]);
    let is_list = parser.consume_token(&Token::LParen);
    while let Token::Word(_) = parser.peek_token_ref().token {
        let option = name(parser)?;
        skip(parser, &["as"]);
        match option.as_str() {
            "csv" => csv = true,
            "binary" => binary = true,
            "format" => match value(parser)?.as_str() {
                "binary" => binary = true,
                format @ ("csv" | "text") => csv = format == "csv",
                other => return Err(Error::unsupported(format_args!("COPY in the format {other}"))),
            },
            "header" => header = !skip(parser, &["false", "off"]) | skip(parser, &["true", "on"]),
            "delimiter" => delimiter = Some(value(parser)?),
            "null" => null = Some(value(parser)?),
            "quote" | "escape" => refuse(value(parser)? != "\"", &format!("COPY with another {option} than \""))?,
            "encoding" => refuse(
                !value(parser)?.replace('-', "").eq_ignore_ascii_case("utf8"),
                "COPY in another encoding than UTF8",
            )?,
            // It only spares PostgreSQL a vacuum.
            "freeze" => _ = skip(parser, &["true", "on", "false", "off"]),
            "default" | "force" | "force_quote" | "force_null" | "force_not_null" | "on_error" => {
                return Err(Error::unsupported(format_args!("COPY with {}", option.to_uppercase())));
            }
            other => return Err(unknown_option(other).hint("The options are FORMAT, HEADER, DELIMITER and NULL.")),
        }
        _ = is_list && parser.consume_token(&Token::Comma);
    }
    if is_list {
        parser.expect_token(&Token::RParen)?;
    }
    let delimiter = match delimiter.as_deref().unwrap_or(if csv { "," } else { "\t" }).as_bytes() {
        [byte] if !b"\r\n\"\\".contains(byte) && !byte.is_ascii_alphanumeric() => *byte,
        _ => return Err(Condition::INVALID_PARAMETER.error("COPY's delimiter must be one sign or a tab")),
    };
    Condition::SYNTAX.unless(!(binary && (csv || header)), "COPY's binary format has neither CSV nor a header")?;
    Ok(CopyFormat {
        csv,
        binary,
        header,
        delimiter,
        null: null.unwrap_or_else(|| if csv { "" } else { "\\N" }.to_owned()),
    })
}
