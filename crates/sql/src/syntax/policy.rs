//! The grammar of `CREATE POLICY`, `ALTER POLICY` and `DROP POLICY`.

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Span, Token};

use super::tokens::Offsets;
use super::{expected, identifier, relation_name};
use crate::{Error, Result};

/// One of the three statements.
pub struct PolicyStatement {
    pub action: PolicyAction,
    pub name: String,
    pub relation: String,
    /// The roles after `TO`, if there is such a clause. `PUBLIC` is the empty list.
    pub roles: Option<Vec<String>>,
    /// Where the expression after `USING` is in the statement's text.
    condition: Option<Span>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum PolicyAction {
    Create,
    Alter,
    Drop { if_exists: bool },
}

impl PolicyStatement {
    pub fn tag(&self) -> &'static str {
        match self.action {
            PolicyAction::Create => "CREATE POLICY",
            PolicyAction::Alter => "ALTER POLICY",
            PolicyAction::Drop { .. } => "DROP POLICY",
        }
    }

    /// The condition as it is written in `statement`.
    pub fn condition<'a>(&self, statement: &'a str) -> Option<&'a str> {
        let (span, mut offsets) = (self.condition?, Offsets::new(statement));
        Some(statement[offsets.of(span.start)..offsets.of(span.end)].trim())
    }
}

/// Parses a statement about a policy. For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<PolicyStatement>> {
    let action = if parser.parse_keywords(&[Keyword::CREATE, Keyword::POLICY]) {
        PolicyAction::Create
    } else if parser.parse_keywords(&[Keyword::ALTER, Keyword::POLICY]) {
        PolicyAction::Alter
    } else if parser.parse_keywords(&[Keyword::DROP, Keyword::POLICY]) {
        PolicyAction::Drop { if_exists: parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]) }
    } else {
        return Ok(None);
    };
    let name = identifier(&parser.parse_identifier()?);
    parser.expect_keyword_is(Keyword::ON)?;
    let relation = relation_name(&parser.parse_object_name(false)?)?;
    let mut statement = PolicyStatement { action, name, relation, roles: None, condition: None };
    if let PolicyAction::Drop { .. } = action {
        _ = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]);
        return Ok(Some(statement));
    }

    let on_writes = || Error::unsupported("a policy on writes").hint("A policy says which rows may be read.");
    if parser.parse_keyword(Keyword::AS) && !parser.parse_keyword(Keyword::PERMISSIVE) {
        return Err(Error::unsupported("a restrictive policy").hint("Add its condition to the others with AND."));
    }
    if parser.parse_keyword(Keyword::FOR) && !parser.parse_keyword(Keyword::SELECT) {
        return Err(on_writes());
    }
    if parser.parse_keyword(Keyword::TO) {
        let roles: Vec<_> =
            parser.parse_comma_separated(Parser::parse_identifier)?.iter().map(super::whole_identifier).collect();
        statement.roles = Some(if roles.iter().any(|role| role == "public") { Vec::new() } else { roles });
    }
    if parser.parse_keyword(Keyword::USING) {
        let start = parser.expect_token(&Token::LParen)?.span.end;
        parser.parse_expr()?;
        statement.condition = Some(Span::new(start, parser.expect_token(&Token::RParen)?.span.start));
    } else if action == PolicyAction::Create && !parser.peek_keyword(Keyword::WITH) {
        return expected(parser, "USING");
    }
    if parser.peek_keyword(Keyword::WITH) { Err(on_writes()) } else { Ok(Some(statement)) }
}
