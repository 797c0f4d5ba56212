//! The grammar of the statements that change pools.

use sqlparser::ast::SqlOption;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::{Syntax, relation_name, whole_identifier};
use crate::Result;

/// `ALTER POOL name SET (..)` or `ALTER MATERIALIZED VIEW name SET (..)`.
pub struct SetOptions {
    pub name: String,
    pub options: Vec<SqlOption>,
}

/// Parses `ALTER POOL` or `ALTER MATERIALIZED VIEW .. SET`. For any other statement, returns `None` and consumes
/// nothing.
pub fn alter(parser: &mut Parser) -> Result<Option<Syntax>> {
    let pool = parser.maybe_parse(|parser| {
        parser.expect_keyword_is(Keyword::ALTER)?;
        match parser.next_token().token {
            Token::Word(word) if word.value.eq_ignore_ascii_case("pool") => Ok(()),
            _ => Err(ParserError::ParserError("not a pool".into())),
        }
    })?;
    if pool.is_some() {
        let name = match parser.next_token().token {
            Token::Word(word) => whole_identifier(&word.into_ident(sqlparser::tokenizer::Span::empty())),
            _ => {
                parser.prev_token();
                return super::expected(parser, "the name of a pool");
            }
        };
        if !parser.peek_keyword(Keyword::SET) {
            return super::expected(parser, "SET");
        }
        return Ok(Some(Syntax::AlterPool(SetOptions { name, options: parser.parse_options(Keyword::SET)? })));
    }
    let view = parser.maybe_parse(|parser| {
        parser.expect_keywords(&[Keyword::ALTER, Keyword::MATERIALIZED, Keyword::VIEW])?;
        let name = parser.parse_object_name(false)?;
        parser.expect_keyword_is(Keyword::SET)?;
        parser.expect_token(&Token::LParen)?;
        parser.prev_token();
        parser.prev_token();
        Ok(name)
    })?;
    let Some(view) = view else { return Ok(None) };
    let options = parser.parse_options(Keyword::SET)?;
    Ok(Some(Syntax::SetViewOptions(SetOptions { name: relation_name(&view)?, options })))
}
