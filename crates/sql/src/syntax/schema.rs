//! The grammar of the statements about schemas, and of `COMMENT ON`.

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;

use super::ddl::relation_kind;
use super::directive::skip;
use super::{RelationKind, Syntax, expected, identifier, relation_name};
use crate::Result;
use crate::error::refuse;

pub enum SchemaStatement {
    Create {
        name: String,
        if_not_exists: bool,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    Rename(String, String),
    Swap(String, String),
    /// `OWNER TO` changes nothing, since all administrators own everything.
    SetOwner(String),
}

impl SchemaStatement {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE SCHEMA",
            Self::Drop { .. } => "DROP SCHEMA",
            Self::Rename(..) | Self::Swap(..) | Self::SetOwner(_) => "ALTER SCHEMA",
        }
    }
}

pub enum CommentTarget {
    Schema(String),
    Relation(RelationKind, String),
    /// A relation and its column.
    Column(String, String),
}

fn name(parser: &mut Parser) -> Result<String> {
    Ok(identifier(&parser.parse_identifier()?))
}

/// For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<Syntax>> {
    let statement = if parser.parse_keywords(&[Keyword::CREATE, Keyword::SCHEMA]) {
        let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
        // Without a name of its own, it is named after its owner.
        skip(parser, &["authorization"]);
        let created = SchemaStatement::Create { name: name(parser)?, if_not_exists };
        if skip(parser, &["authorization"]) {
            name(parser)?;
        }
        refuse(skip(parser, &["create", "grant"]), "a statement inside CREATE SCHEMA")?;
        created
    } else if parser.parse_keywords(&[Keyword::DROP, Keyword::SCHEMA]) {
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        let names = parser.parse_comma_separated(Parser::parse_identifier)?.iter().map(identifier).collect();
        let cascade = !skip(parser, &["restrict"]) && skip(parser, &["cascade"]);
        SchemaStatement::Drop { names, if_exists, cascade }
    } else if parser.parse_keywords(&[Keyword::ALTER, Keyword::SCHEMA]) {
        let schema = name(parser)?;
        if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
            SchemaStatement::Rename(schema, name(parser)?)
        } else if parser.parse_keywords(&[Keyword::SWAP, Keyword::WITH]) {
            SchemaStatement::Swap(schema, name(parser)?)
        } else if parser.parse_keywords(&[Keyword::OWNER, Keyword::TO]) {
            name(parser).map(|_| SchemaStatement::SetOwner(schema))?
        } else {
            return expected(parser, "RENAME TO or SWAP WITH");
        }
    } else if parser.parse_keywords(&[Keyword::COMMENT, Keyword::ON]) {
        return comment(parser).map(Some);
    } else {
        return Ok(None);
    };
    Ok(Some(Syntax::Schema(statement)))
}

fn comment(parser: &mut Parser) -> Result<Syntax> {
    let target = if parser.parse_keyword(Keyword::SCHEMA) {
        CommentTarget::Schema(name(parser)?)
    } else if parser.parse_keyword(Keyword::COLUMN) {
        let mut relation = parser.parse_object_name(false)?;
        let column = relation.0.pop().filter(|_| !relation.0.is_empty());
        let Some(column) = column.as_ref().and_then(|it| it.as_ident()) else { return expected(parser, "a dot") };
        CommentTarget::Column(relation_name(&relation)?, identifier(column))
    } else {
        CommentTarget::Relation(relation_kind(parser)?, relation_name(&parser.parse_object_name(false)?)?)
    };
    parser.expect_keyword_is(Keyword::IS)?;
    if parser.parse_keyword(Keyword::NULL) {
        return Ok(Syntax::Comment(target, String::new()));
    }
    match parser.parse_value()?.into_string() {
        Some(text) => Ok(Syntax::Comment(target, text)),
        None => expected(parser, "a string or NULL after IS"),
    }
}
