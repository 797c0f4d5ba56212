//! The grammar of `ALTER TABLE t RESUME` and `ALTER MATERIALIZED VIEW v RESUME [CASCADE]`.

use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::{RelationKind, Syntax, relation_name};
use crate::Result;

/// Parses `ALTER .. RESUME`. For any other statement, returns `None` and consumes nothing.
pub fn alter(parser: &mut Parser) -> Result<Option<Syntax>> {
    let parsed = parser.maybe_parse(|parser| {
        parser.expect_keyword_is(Keyword::ALTER)?;
        let kind = if parser.parse_keyword(Keyword::TABLE) {
            RelationKind::Table
        } else {
            parser.expect_keywords(&[Keyword::MATERIALIZED, Keyword::VIEW])?;
            RelationKind::MaterializedView
        };
        let name = parser.parse_object_name(false)?;
        match parser.next_token().token {
            Token::Word(word) if word.value.eq_ignore_ascii_case("resume") => {
                Ok((kind, name, kind != RelationKind::Table && parser.parse_keyword(Keyword::CASCADE)))
            }
            _ => Err(ParserError::ParserError("not RESUME".into())),
        }
    })?;
    parsed.map(|(kind, name, cascades)| Ok(Syntax::Resume(kind, relation_name(&name)?, cascades))).transpose()
}
