//! The grammar of `CREATE` and `DROP`.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};
use sqlparser::tokenizer::{Span, Token};

use super::tokens::Offsets;
use super::{Syntax, expected, identifier, relation_name};
use crate::{Error, Result};

#[derive(Default)]
pub struct CreateTable {
    pub name: String,
    pub if_not_exists: bool,
    pub columns: Vec<ast::ColumnDef>,
    pub constraints: Vec<ast::TableConstraint>,
    /// `WATERMARK FOR column AS expression`
    pub watermarks: Vec<(String, ast::Expr)>,
    pub options: Vec<ast::SqlOption>,
    /// Where its list begins with `*`, which stands for the source's other columns. It includes the comma after that.
    pub star: Option<Span>,
    /// The name of its source.
    pub from: Option<String>,
    /// The columns that `INCLUDE` names. They are among `columns` too.
    pub included: Vec<(String, freshet_plan::Included)>,
}

pub struct CreateView {
    pub name: String,
    pub materialized: bool,
    pub or_replace: bool,
    pub if_not_exists: bool,
    pub column_names: Vec<String>,
    /// The value of the option `timezone`, which is not among the others.
    pub time_zone: Option<Box<ast::Expr>>,
    pub options: Vec<ast::SqlOption>,
    pub query: Box<ast::Query>,
    query_span: Span,
}

impl CreateView {
    /// The query as it is written in `statement`.
    pub fn query_text<'a>(&self, statement: &'a str) -> &'a str {
        let mut offsets = Offsets::new(statement);
        &statement[offsets.of(self.query_span.start)..offsets.of(self.query_span.end)]
    }
}

pub struct CreateIndex {
    /// An index without a name is named after its relation and columns.
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub relation: String,
    pub columns: Vec<String>,
    /// It says `USING gist`.
    pub is_spatial: bool,
}

pub struct DropRelations {
    pub kind: RelationKind,
    pub if_exists: bool,
    pub names: Vec<String>,
    pub cascade: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum RelationKind {
    Table,
    View,
    MaterializedView,
    Index,
}

impl RelationKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::View => "view",
            Self::Index => "index",
            Self::MaterializedView => "materialized view",
        }
    }
}

pub fn relation_kind(parser: &mut Parser) -> Result<RelationKind> {
    if parser.parse_keyword(Keyword::TABLE) {
        Ok(RelationKind::Table)
    } else if parser.parse_keyword(Keyword::VIEW) {
        Ok(RelationKind::View)
    } else if parser.parse_keywords(&[Keyword::MATERIALIZED, Keyword::VIEW]) {
        Ok(RelationKind::MaterializedView)
    } else if parser.parse_keyword(Keyword::INDEX) {
        // Building an index never blocks queries or writes, so CONCURRENTLY changes nothing.
        _ = parser.parse_keyword(Keyword::CONCURRENTLY);
        Ok(RelationKind::Index)
    } else if parser.peek_keyword(Keyword::UNIQUE) {
        Err(Error::unsupported("a unique index").hint("Leave out UNIQUE. Only a PRIMARY KEY keeps rows distinct."))
    } else {
        refuse_other_object(parser)?;
        expected(parser, "TABLE, VIEW, MATERIALIZED VIEW or INDEX")
    }
}

/// Fails if the next word begins a kind of object that only PostgreSQL has, or has in this place.
pub fn refuse_other_object(parser: &Parser) -> Result<()> {
    const FIRST_WORDS: &str = "access aggregate cast collation constraint conversion database default domain event \
        extension foreign function global group language large local operator owned policy procedural procedure \
        publication recursive role routine rule sequence server statistics subscription system tablespace \
        temp temporary text transform trigger trusted type unlogged user";
    let word = parser.peek_token_ref().to_string();
    let is_other = FIRST_WORDS.split(' ').any(|known| known.eq_ignore_ascii_case(&word));
    crate::error::refuse(is_other, &format!("{} {word} ..", parser.get_current_token()).to_uppercase())
}

pub fn create(parser: &mut Parser) -> Result<Syntax> {
    let or_replace = parser.parse_keywords(&[Keyword::OR, Keyword::REPLACE]);
    let kind = relation_kind(parser)?;
    if or_replace && kind == RelationKind::Table {
        return Err(Error::unsupported(format!("replacing a {}", kind.name()))
            .hint("Send DROP and CREATE in one request: they apply together."));
    }
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    if kind == RelationKind::Index {
        return create_index(parser, if_not_exists).map(Syntax::CreateIndex);
    }
    let name = relation_name(&parser.parse_object_name(false)?)?;
    if kind == RelationKind::Table {
        return Ok(Syntax::CreateTable(Box::new(create_table(parser, name, if_not_exists)?)));
    }
    let column_names =
        parser.parse_parenthesized_column_list(IsOptional::Optional, false)?.iter().map(identifier).collect();
    let (mut options, mut time_zone) = (Vec::new(), None);
    for option in parser.parse_options(Keyword::WITH)? {
        match option {
            ast::SqlOption::KeyValue { key, value } if identifier(&key) == "timezone" => {
                let is_first = time_zone.replace(Box::new(value)).is_none();
                crate::Condition::INVALID_PARAMETER.unless(is_first, "the option timezone is given twice")?;
            }
            _ => options.push(option),
        }
    }
    parser.expect_keyword_is(Keyword::AS)?;
    let start = parser.peek_token_ref().span.start;
    let query = parser.parse_query()?;
    let query_span = Span::new(start, parser.get_current_token().span.end);
    let materialized = kind == RelationKind::MaterializedView;
    // A dump creates a view `WITH NO DATA` and refreshes it at its end. Here it is fresh from the start.
    if materialized && parser.parse_keyword(Keyword::WITH) {
        _ = parser.parse_keyword(Keyword::NO);
        parser.expect_keyword_is(Keyword::DATA)?;
    }
    Ok(Syntax::CreateView(CreateView {
        name,
        materialized,
        or_replace,
        if_not_exists,
        column_names,
        time_zone,
        options,
        query,
        query_span,
    }))
}

/// `[name] ON relation [USING btree] (column [ASC | DESC] [NULLS {FIRST | LAST}], ..)`. An index is read in either
/// direction, so the directions make no difference.
fn create_index(parser: &mut Parser, if_not_exists: bool) -> Result<CreateIndex> {
    let name = if parser.peek_keyword(Keyword::ON) {
        None
    } else {
        Some(super::whole_identifier(&parser.parse_identifier()?))
    };
    parser.expect_keyword_is(Keyword::ON)?;
    let relation = relation_name(&parser.parse_object_name(false)?)?;
    let has_method = parser.parse_keyword(Keyword::USING);
    let is_spatial = has_method && super::tokens::is_word(Some(parser.peek_token_ref()), &["gist", "spgist"]);
    if is_spatial {
        parser.advance_token();
    } else if has_method && parser.parse_one_of_keywords(&[Keyword::BTREE, Keyword::HASH]).is_none() {
        return Err(Error::unsupported(format_args!("the index method {}", parser.peek_token_ref())));
    }
    parser.expect_token(&Token::LParen)?;
    let column = |key: ast::OrderByExpr| match key.expr {
        ast::Expr::Identifier(name) => Ok(identifier(&name)),
        _ => Err(Error::unsupported("an index on an expression").hint("Make it a column of a materialized view.")),
    };
    let columns =
        parser.parse_comma_separated(Parser::parse_order_by_expr)?.into_iter().map(column).collect::<Result<_>>()?;
    parser.expect_token(&Token::RParen)?;
    Ok(CreateIndex { name, if_not_exists, relation, columns, is_spatial })
}

fn create_table(parser: &mut Parser, name: String, if_not_exists: bool) -> Result<CreateTable> {
    if parser.peek_keyword(Keyword::AS) {
        return Err(Error::unsupported("CREATE TABLE AS").hint("Use CREATE MATERIALIZED VIEW."));
    }
    let (mut columns, mut constraints, mut watermarks) = (Vec::new(), Vec::new(), Vec::new());
    parser.expect_token(&Token::LParen)?;
    let (start, mut star) = (parser.peek_token_ref().span.start, None);
    loop {
        if parser.peek_token_ref().span.start == start && parser.consume_token(&Token::Mul) {
            let next = Some(parser.peek_token_ref()).filter(|next| next.token == Token::Comma);
            star = Some(Span::new(start, next.unwrap_or(parser.get_current_token()).span.end));
        } else if let [Token::Word(first), Token::Word(second)] = parser.peek_tokens()
            && first.value.eq_ignore_ascii_case("watermark")
            && second.keyword == Keyword::FOR
        {
            parser.advance_token();
            parser.advance_token();
            let column = identifier(&parser.parse_identifier()?);
            parser.expect_keyword_is(Keyword::AS)?;
            watermarks.push((column, parser.parse_expr()?));
        } else if let Some(constraint) = parser.parse_optional_table_constraint()? {
            constraints.push(constraint);
        } else {
            columns.push(parser.parse_column_def()?);
        }
        if !parser.consume_token(&Token::Comma) {
            break;
        }
    }
    parser.expect_token(&Token::RParen)?;
    let mut create = CreateTable { name, if_not_exists, columns, constraints, watermarks, star, ..Default::default() };
    super::source::clauses(parser, &mut create)?;
    create.options.extend(parser.parse_options(Keyword::WITH)?);
    Ok(create)
}

pub fn drop(parser: &mut Parser) -> Result<Syntax> {
    let kind = relation_kind(parser)?;
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    let cascade = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]) == Some(Keyword::CASCADE);
    let names = names.iter().map(relation_name).collect::<Result<_>>()?;
    Ok(Syntax::Drop(DropRelations { kind, if_exists, names, cascade }))
}
