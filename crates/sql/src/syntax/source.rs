//! The grammar of the statements about named sources, and of the clauses with which a table names one.

use freshet_plan::Included;
use sqlparser::ast::{self, Ident, SqlOption};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};

use super::directive::skip;
use super::tokens::is_word;
use super::{CreateTable, Syntax, expected, identifier, parse_type};
use crate::Result;

pub struct SourceStatement {
    pub name: String,
    /// Whether it has `IF EXISTS` or `IF NOT EXISTS`.
    pub is_conditional: bool,
    pub action: SourceAction,
}

pub enum SourceAction {
    Create(Vec<SqlOption>),
    Set(Vec<SqlOption>),
    Drop { cascade: bool },
}

impl SourceStatement {
    pub fn tag(&self) -> &'static str {
        match self.action {
            SourceAction::Create(_) => "CREATE SOURCE",
            SourceAction::Set(_) => "ALTER SOURCE",
            SourceAction::Drop { .. } => "DROP SOURCE",
        }
    }
}

/// `IMPORT FOREIGN SCHEMA schema [LIMIT TO (only) | EXCEPT (except)] FROM SERVER source INTO into`
pub struct Import {
    pub schema: String,
    pub only: Option<Vec<String>>,
    pub except: Vec<String>,
    pub source: String,
    pub into: String,
}

/// For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<Syntax>> {
    if skip(parser, &["import"]) {
        return import(parser).map(Syntax::Import).map(Some);
    }
    let Some((verb, is_conditional)) = head(parser, "source") else { return Ok(None) };
    let name = identifier(&parser.parse_identifier()?);
    let action = match verb {
        Keyword::CREATE => SourceAction::Create(parser.parse_options(Keyword::WITH)?),
        Keyword::DROP => SourceAction::Drop {
            cascade: !parser.parse_keyword(Keyword::RESTRICT) && parser.parse_keyword(Keyword::CASCADE),
        },
        _ if parser.peek_keyword(Keyword::SET) => SourceAction::Set(parser.parse_options(Keyword::SET)?),
        _ => return expected(parser, "SET"),
    };
    Ok(Some(Syntax::Source(SourceStatement { name, is_conditional, action })))
}

/// Takes `CREATE`, `ALTER` or `DROP`, if this word follows it. Tells the verb, and whether there is an `IF [NOT] EXISTS`.
pub fn head(parser: &mut Parser, object: &str) -> Option<(Keyword, bool)> {
    if !is_word(Some(parser.peek_nth_token_ref(1)), &[object]) {
        return None;
    }
    let verb = parser.parse_one_of_keywords(&[Keyword::CREATE, Keyword::ALTER, Keyword::DROP])?;
    parser.advance_token();
    let is_conditional = match verb {
        Keyword::CREATE => parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]),
        _ => parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]),
    };
    Some((verb, is_conditional))
}

fn import(parser: &mut Parser) -> Result<Import> {
    let name_after = |parser: &mut Parser, keywords: &[Keyword]| -> Result<String> {
        parser.expect_keywords(keywords)?;
        Ok(identifier(&parser.parse_identifier()?))
    };
    let list = |parser: &mut Parser| -> Result<Vec<String>> {
        Ok(parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?.iter().map(identifier).collect())
    };
    let schema = name_after(parser, &[Keyword::FOREIGN, Keyword::SCHEMA])?;
    let only = parser.parse_keywords(&[Keyword::LIMIT, Keyword::TO]).then(|| list(parser)).transpose()?;
    let except = if only.is_none() && parser.parse_keyword(Keyword::EXCEPT) { list(parser)? } else { Vec::new() };
    let source = name_after(parser, &[Keyword::FROM, Keyword::SERVER])?;
    Ok(Import { schema, only, except, source, into: name_after(parser, &[Keyword::INTO])? })
}

/// What may follow a table's columns: `FROM source [TABLE 'name' | TOPIC 'name']`, and any `INCLUDE part AS column, ..`.
pub fn clauses(parser: &mut Parser, create: &mut CreateTable) -> Result<()> {
    loop {
        if create.from.is_none() && parser.parse_keyword(Keyword::FROM) {
            create.from = Some(identifier(&parser.parse_identifier()?));
            for (word, option) in [("table", "postgres_table"), ("topic", "kafka_topic")] {
                if skip(parser, &[word]) {
                    let value = ast::Expr::Value(parser.parse_value()?);
                    create.options.push(SqlOption::KeyValue { key: Ident::new(option), value });
                }
            }
        } else if parser.parse_keyword(Keyword::INCLUDE) {
            include(parser, create)?;
            while parser.consume_token(&sqlparser::tokenizer::Token::Comma) {
                include(parser, create)?;
            }
        } else {
            return Ok(());
        }
    }
}

fn include(parser: &mut Parser, create: &mut CreateTable) -> Result<()> {
    let Some(part) = Included::ALL.into_iter().find(|part| skip(parser, &[&part.name().to_lowercase()])) else {
        return expected(parser, "TIMESTAMP, KEY, PARTITION, OFFSET or HEADERS");
    };
    parser.expect_keyword_is(Keyword::AS)?;
    let name = parser.parse_identifier()?;
    create.included.push((identifier(&name), part));
    if create.columns.iter().all(|column| identifier(&column.name) != identifier(&name)) {
        create.columns.push(ast::ColumnDef { name, data_type: parse_type(part.type_name())?, options: Vec::new() });
    }
    Ok(())
}
