//! The grammar of `GRANT` and `REVOKE`.

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::ddl::refuse_other_object;
use super::directive::skip;
use super::{expected, identifier, relation_name, whole_identifier};
use crate::error::refuse;
use crate::{Error, Result};

pub struct GrantStatement {
    /// Whether it is a `GRANT`, and not a `REVOKE`.
    pub grants: bool,
    /// Their keywords in lower case, of which `all` is one.
    pub privileges: Vec<String>,
    pub target: GrantTarget,
    pub roles: Vec<String>,
}

pub enum GrantTarget {
    Relations(Vec<String>),
    AllInSchemas(Vec<String>),
    Schemas(Vec<String>),
}

/// For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<GrantStatement>> {
    let Some(verb) = parser.parse_one_of_keywords(&[Keyword::GRANT, Keyword::REVOKE]) else { return Ok(None) };
    let names = |parser: &mut Parser| parser.parse_comma_separated(Parser::parse_identifier);
    let grants = verb == Keyword::GRANT;
    refuse(parser.peek_keyword(Keyword::GRANT), "GRANT OPTION")?;
    let privileges = names(parser)?.iter().map(identifier).collect();
    skip(parser, &["privileges"]);
    refuse(parser.peek_token_ref().token == Token::LParen, "a privilege on some columns")?;
    if !parser.parse_keyword(Keyword::ON) {
        return Err(Error::unsupported("membership in a role").hint("A role is a token's name. Grant to each token."));
    }
    let target = if parser.parse_keywords(&[Keyword::ALL, Keyword::TABLES, Keyword::IN, Keyword::SCHEMA]) {
        GrantTarget::AllInSchemas(names(parser)?.iter().map(identifier).collect())
    } else if parser.parse_keyword(Keyword::SCHEMA) {
        GrantTarget::Schemas(names(parser)?.iter().map(identifier).collect())
    } else {
        refuse(parser.peek_keyword(Keyword::ALL), "a privilege on anything but tables, views and schemas")?;
        let next = &parser.peek_nth_token_ref(1).token;
        if matches!(next, Token::Word(word) if !matches!(word.keyword, Keyword::TO | Keyword::FROM)) {
            refuse_other_object(parser)?;
        }
        skip(parser, &["table"]);
        let relations = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
        GrantTarget::Relations(relations.iter().map(relation_name).collect::<Result<_>>()?)
    };
    if !parser.parse_keyword(if grants { Keyword::TO } else { Keyword::FROM }) {
        return expected(parser, if grants { "TO" } else { "FROM" });
    }
    let roles = names(parser)?.iter().map(whole_identifier).collect();
    refuse(skip(parser, &["with", "granted"]), "WITH GRANT OPTION or GRANTED BY")?;
    _ = !grants && skip(parser, &["cascade", "restrict"]);
    Ok(Some(GrantStatement { grants, privileges, target, roles }))
}
