//! From text to syntax trees. DataFusion's parser, `sqlparser`, reads queries and expressions; the statements around them
//! are read here, since they have clauses of their own.

mod alter;
mod comments;
mod control;
mod ddl;
mod dialect;
mod directive;
pub mod event_time;
mod function;
mod grant;
mod identity;
mod names;
mod policy;
mod pools;
mod resume;
mod schema;
mod sink;
mod source;
mod tokens;

use freshet_plan::cut_name;
use sqlparser::ast::{self, Ident, ObjectName};

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

pub use alter::{Action, Alter, serial_type};
pub use ddl::{CreateIndex, CreateTable, CreateView, DropRelations, RelationKind};
pub use directive::{CopyFormat, Directive, Subscribe};
pub use function::{Argument, CreateFunction, FunctionStatement, ResultType, parse_body};
pub use grant::{GrantStatement, GrantTarget};
pub use names::{
    Names, name_as_sql, name_in_schema, no_such_schema, own_name, quoted, relation_name, written_name_as_sql,
};
pub use policy::{PolicyAction, PolicyStatement};
pub use pools::SetOptions;
pub use schema::{CommentTarget, SchemaStatement};
pub use sink::{SinkAction, SinkStatement};
pub use source::{Import, SourceAction, SourceStatement};
pub use tokens::words;
pub use tokens::{Offsets, tokenize};

use crate::limits::SYNTAX_DEPTH_MAX;
use crate::{Control, Error, Result, Statement};

pub enum Syntax {
    CreateTable(Box<CreateTable>),
    CreateView(CreateView),
    CreateIndex(CreateIndex),
    Drop(DropRelations),
    SetViewOptions(SetOptions),
    AlterPool(SetOptions),
    Alter(Alter),
    /// With whether it says `RESTART IDENTITY`.
    Truncate(Vec<String>, bool),
    /// `ALTER .. RESUME` of the table or materialized view with this name, and whether it has `CASCADE`.
    Resume(RelationKind, String, bool),
    Policy(PolicyStatement),
    Function(FunctionStatement),
    Sink(SinkStatement),
    Source(SourceStatement),
    Import(Import),
    Schema(SchemaStatement),
    /// An empty text removes the comment.
    Comment(CommentTarget, String),
    Grant(GrantStatement),
    Query(Box<ast::Query>),
    Insert(Box<ast::Insert>),
    Update(Box<ast::Update>),
    Delete(Box<ast::Delete>),
    ExplainQuery(Box<ast::Query>),
    ExplainView {
        name: String,
        analyze: bool,
    },
    Show(String),
    /// `SHOW CREATE` of the relation with this name, whatever kind the statement says that it has.
    ShowCreate(String),
    /// A statement that concerns only the session, with its command tag.
    Control(&'static str, Control),
}

impl Syntax {
    /// The `RETURNING` of a write.
    pub fn returning(&self) -> Option<&[ast::SelectItem]> {
        match self {
            Self::Insert(insert) => insert.returning.as_deref(),
            Self::Update(update) => update.returning.as_deref(),
            Self::Delete(delete) => delete.returning.as_deref(),
            _ => None,
        }
    }

    fn tag(&self) -> &'static str {
        match self {
            Self::CreateTable(_) => "CREATE TABLE",
            Self::CreateView(view) if view.materialized => "CREATE MATERIALIZED VIEW",
            Self::CreateView(_) => "CREATE VIEW",
            Self::CreateIndex(_) => "CREATE INDEX",
            Self::Drop(drop) => match drop.kind {
                RelationKind::Index => "DROP INDEX",
                RelationKind::Table => "DROP TABLE",
                RelationKind::View => "DROP VIEW",
                RelationKind::MaterializedView => "DROP MATERIALIZED VIEW",
            },
            Self::SetViewOptions(_) => "ALTER MATERIALIZED VIEW",
            Self::AlterPool(_) => "ALTER POOL",
            Self::Alter(alter) => match alter.kind {
                RelationKind::Table => "ALTER TABLE",
                RelationKind::View => "ALTER VIEW",
                RelationKind::MaterializedView => "ALTER MATERIALIZED VIEW",
                RelationKind::Index => "ALTER INDEX",
            },
            Self::Truncate(..) => "TRUNCATE TABLE",
            Self::Resume(RelationKind::Table, ..) => "ALTER TABLE",
            Self::Resume(..) => "ALTER MATERIALIZED VIEW",
            Self::Policy(statement) => statement.tag(),
            Self::Function(FunctionStatement::Create(_)) => "CREATE FUNCTION",
            Self::Function(FunctionStatement::Drop { .. }) => "DROP FUNCTION",
            Self::Sink(statement) => statement.tag(),
            Self::Source(statement) => statement.tag(),
            Self::Import(_) => "IMPORT FOREIGN SCHEMA",
            Self::Schema(statement) => statement.tag(),
            Self::Comment(..) => "COMMENT",
            Self::Grant(statement) if statement.grants => "GRANT",
            Self::Grant(_) => "REVOKE",
            Self::Query(_) => "SELECT",
            Self::Insert(_) => "INSERT",
            Self::Update(_) => "UPDATE",
            Self::Delete(_) => "DELETE",
            Self::ExplainQuery(_) | Self::ExplainView { .. } => "EXPLAIN",
            Self::Show(_) | Self::ShowCreate(_) => "SHOW",
            Self::Control(tag, _) => tag,
        }
    }
}

pub fn split(script: &str) -> Result<Vec<Statement>> {
    let mut offsets = Offsets::new(script);
    let tokens = tokenize(script)?;
    let statements = tokens.split(|token| token.token == Token::SemiColon).filter(|tokens| !tokens.is_empty());
    let statement = |tokens: &[TokenWithSpan]| {
        let sql = script[offsets.of(tokens[0].span.start)..offsets.of(tokens[tokens.len() - 1].span.end)].to_owned();
        let number = |token: &TokenWithSpan| match &token.token {
            Token::Placeholder(written) => written.strip_prefix('$')?.parse().ok(),
            _ => None,
        };
        let parameters = tokens.iter().filter_map(number).max().unwrap_or(0);
        Ok(match directive::tag(tokens.first()) {
            Some(tag) => Statement {
                directive: Some(directive::parse(tag, &sql)?.into()),
                sql,
                tag,
                control: None,
                replaces: false,
                returns: false,
                parameters,
                time_zone: Default::default(),
                search_path: Default::default(),
            },
            None => {
                let syntax = parse_all(tokens, statement)?;
                let replaces = matches!(&syntax, Syntax::CreateView(view) if view.or_replace)
                    || matches!(&syntax, Syntax::Function(FunctionStatement::Create(it)) if it.or_replace);
                // A `$n` in a function's body is the function's own.
                let parameters = if matches!(syntax, Syntax::Function(_)) { 0 } else { parameters };
                let control = if let Syntax::Control(_, control) = &syntax { Some(control.clone()) } else { None };
                Statement {
                    sql,
                    tag: syntax.tag(),
                    directive: None,
                    control,
                    replaces,
                    returns: syntax.returning().is_some(),
                    parameters,
                    time_zone: Default::default(),
                    search_path: Default::default(),
                }
            }
        })
    };
    statements.map(statement).collect()
}

pub fn parse_statement(sql: &str) -> Result<Syntax> {
    parse_all(&tokenize(sql)?, statement)
}

pub fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    parse_all(&tokenize(sql)?, |parser| Ok(parser.parse_query()?))
}

/// The parts of a name, as a cast to `regclass` reads it.
pub fn parse_name(sql: &str) -> Result<Vec<String>> {
    parse_all(&tokenize(sql)?, |parser| Ok(name_parts(&parser.parse_object_name(false)?)))
}

/// A type, as a cast to `regtype` reads it.
pub fn parse_type(sql: &str) -> Result<ast::DataType> {
    parse_all(&tokenize(sql)?, |parser| Ok(parser.parse_data_type()?))
}

pub fn parse_expression(sql: &str) -> Result<ast::Expr> {
    parse_all(&tokenize(sql)?, |parser| Ok(parser.parse_expr()?))
}

fn parse_all<T>(tokens: &[TokenWithSpan], rule: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
    tokens::check_size(tokens)?;
    let tokens = tokens::adapt(tokens)?;
    let mut parser =
        Parser::new(&dialect::Postgres).with_recursion_limit(SYNTAX_DEPTH_MAX).with_tokens_with_locations(tokens);
    let parsed = rule(&mut parser)?;
    match parser.peek_token_ref().token {
        Token::EOF => Ok(parsed),
        _ => expected(&parser, "the end of the statement"),
    }
}

fn statement(parser: &mut Parser) -> Result<Syntax> {
    if let Some(tag) = directive::tag(Some(parser.peek_token_ref())) {
        return Err(Error::unsupported(format_args!("{tag} over HTTP"))
            .hint("Connect by PostgreSQL's protocol, or use /v1/subscribe and /v1/tables/TABLE/rows."));
    }
    if let Some((tag, control)) = control::control(parser)? {
        return Ok(Syntax::Control(tag, control));
    }
    if let Some(statement) = policy::statement(parser)? {
        return Ok(Syntax::Policy(statement));
    }
    if let Some(statement) = function::statement(parser)? {
        return Ok(Syntax::Function(statement));
    }
    if let Some(statement) = sink::statement(parser)? {
        return Ok(Syntax::Sink(statement));
    }
    if let Some(statement) = source::statement(parser)? {
        return Ok(statement);
    }
    if let Some(statement) = schema::statement(parser)? {
        return Ok(statement);
    }
    if let Some(statement) = grant::statement(parser)? {
        return Ok(Syntax::Grant(statement));
    }
    if let Some(alter) = pools::alter(parser)? {
        return Ok(alter);
    }
    if let Some(resume) = resume::alter(parser)? {
        return Ok(resume);
    }
    let verbs = [Keyword::CREATE, Keyword::DROP, Keyword::ALTER, Keyword::TRUNCATE, Keyword::EXPLAIN, Keyword::SHOW];
    match parser.parse_one_of_keywords(&verbs) {
        Some(Keyword::ALTER) => alter::alter(parser),
        Some(Keyword::TRUNCATE) => alter::truncate(parser),
        Some(Keyword::CREATE) => ddl::create(parser),
        Some(Keyword::DROP) => ddl::drop(parser),
        Some(Keyword::EXPLAIN) => explain(parser),
        Some(_) if parser.parse_keyword(Keyword::CREATE) => {
            ddl::relation_kind(parser)?;
            relation_name(&parser.parse_object_name(false)?).map(Syntax::ShowCreate)
        }
        Some(_) => control::setting(parser).map(Syntax::Show),
        None => {
            let first_word = parser.peek_token_ref().to_string().to_uppercase();
            match parser.parse_statement()? {
                ast::Statement::Query(query) => Ok(Syntax::Query(query)),
                ast::Statement::Insert(insert) => Ok(Syntax::Insert(Box::new(insert))),
                ast::Statement::Update(update) => Ok(Syntax::Update(Box::new(update))),
                ast::Statement::Delete(delete) => Ok(Syntax::Delete(Box::new(delete))),
                _ => Err(Error::unsupported(first_word)),
            }
        }
    }
}

fn explain(parser: &mut Parser) -> Result<Syntax> {
    let analyze = parser.parse_keyword(Keyword::ANALYZE);
    if parser.parse_keywords(&[Keyword::MATERIALIZED, Keyword::VIEW]) || parser.parse_keyword(Keyword::VIEW) {
        return Ok(Syntax::ExplainView { name: relation_name(&parser.parse_object_name(false)?)?, analyze });
    }
    if analyze {
        return Err(Error::unsupported("EXPLAIN ANALYZE of anything but a materialized view"));
    }
    if !parser.parse_keyword(Keyword::CREATE) {
        return Ok(Syntax::ExplainQuery(parser.parse_query()?));
    }
    match ddl::create(parser)? {
        Syntax::CreateView(view) => Ok(Syntax::ExplainQuery(view.query)),
        _ => Err(Error::unsupported("EXPLAIN CREATE TABLE")),
    }
}

fn rest(parser: &mut Parser) -> Vec<String> {
    std::iter::repeat_with(|| parser.next_token().token)
        .take_while(|token| *token != Token::EOF)
        .map(|it| it.to_string())
        .collect()
}

fn expected<T>(parser: &Parser, what: &str) -> Result<T> {
    Ok(parser.expected_ref(what, parser.peek_token_ref())?)
}

/// The name that an identifier stands for. It is folded to lower case unless it is quoted, and cut to 63 bytes.
pub fn identifier(ident: &Ident) -> String {
    cut_name(&whole_identifier(ident)).to_owned()
}

/// As [`identifier`], but not cut. It is for what is also named outside SQL, such as a relation or a token.
pub fn whole_identifier(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub fn name_parts(name: &ObjectName) -> Vec<String> {
    parts(name, identifier)
}

fn parts(name: &ObjectName, spell: fn(&Ident) -> String) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), spell)).collect()
}

/// The name of a function or a type, without the optional schema `pg_catalog`.
pub fn builtin_name(name: &ObjectName) -> String {
    match &name_parts(name)[..] {
        [schema, name] if schema == "pg_catalog" => name.clone(),
        parts => parts.join("."),
    }
}
