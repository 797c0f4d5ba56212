//! The grammar of `CREATE FUNCTION` and `DROP FUNCTION`, and of a function's body.

use sqlparser::ast::{self, DataType, ObjectName};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Span, Token, TokenWithSpan};

use super::tokens::{Offsets, is_word};
use super::{expected, identifier, parse_all, tokenize};
use crate::error::refuse;
use crate::{Condition, Error, Result};

pub enum FunctionStatement {
    Create(Box<CreateFunction>),
    /// A function without a list of parameters must be the only one of its name.
    Drop {
        functions: Vec<(ObjectName, Option<Vec<Argument>>)>,
        if_exists: bool,
        cascade: bool,
    },
}

pub struct CreateFunction {
    pub name: ObjectName,
    pub or_replace: bool,
    pub arguments: Vec<Argument>,
    pub result: ResultType,
    pub is_strict: bool,
    body: Body,
}

pub struct Argument {
    /// It is empty if none is given.
    pub name: String,
    pub ty: DataType,
    pub default: Option<ast::Expr>,
}

pub enum ResultType {
    Value(DataType),
    SetOf(DataType),
    Table(Vec<Argument>),
}

enum Body {
    /// `AS 'query'`
    Quoted(String),
    /// `RETURN expression`, with the expression's place in the statement.
    Return(Span),
}

impl CreateFunction {
    /// The body as a query, without a semicolon or a comment at its end.
    pub fn body(&self, statement: &str) -> Result<String> {
        let text = |sql: &str, span: Span| {
            let mut offsets = Offsets::new(sql);
            sql[offsets.of(span.start)..offsets.of(span.end)].to_owned()
        };
        let sql = match &self.body {
            Body::Return(span) => return Ok(format!("SELECT {}", text(statement, *span))),
            Body::Quoted(sql) => sql,
        };
        let tokens = tokenize(sql)?;
        let statements = Vec::from_iter(tokens.split(|it| it.token == Token::SemiColon).filter(|it| !it.is_empty()));
        match statements[..] {
            [only]
                if only[0].token == Token::LParen || is_word(only.first(), &["select", "with", "values", "table"]) =>
            {
                Ok(text(sql, only[0].span.union(&only[only.len() - 1].span)))
            }
            _ => Err(Error::unsupported("a function whose body is anything but one query")),
        }
    }
}

/// Parses a function's body, in which each `$n` becomes a name. So nothing takes it for a parameter of the statement.
pub fn parse_body(sql: &str) -> Result<Box<ast::Query>> {
    let as_name = |token: TokenWithSpan| match &token.token {
        Token::Placeholder(name) => TokenWithSpan::new(Token::make_word(name, Some('"')), token.span),
        _ => token,
    };
    parse_all(&Vec::from_iter(tokenize(sql)?.into_iter().map(as_name)), |parser| Ok(parser.parse_query()?))
}

/// Parses a statement about a function. For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<FunctionStatement>> {
    use Keyword::{CASCADE, CREATE, DROP, EXISTS, FUNCTION, IF, OR, REPLACE, RESTRICT};
    if parser.parse_keywords(&[DROP, FUNCTION]) {
        let (if_exists, mut functions) = (parser.parse_keywords(&[IF, EXISTS]), Vec::new());
        while functions.is_empty() || parser.consume_token(&Token::Comma) {
            let name = parser.parse_object_name(false)?;
            let has_list = parser.peek_token_ref().token == Token::LParen;
            functions.push((name, has_list.then(|| arguments(parser)).transpose()?));
        }
        let cascade = parser.parse_one_of_keywords(&[CASCADE, RESTRICT]) == Some(CASCADE);
        return Ok(Some(FunctionStatement::Drop { functions, if_exists, cascade }));
    }
    let or_replace = parser.parse_keywords(&[CREATE, OR, REPLACE, FUNCTION]);
    if !or_replace && !parser.parse_keywords(&[CREATE, FUNCTION]) {
        return Ok(None);
    }
    create(parser, or_replace).map(|create| Some(FunctionStatement::Create(create.into())))
}

/// Consumes these words, if they all come next.
fn words(parser: &mut Parser, phrase: &str) -> bool {
    let is_next = phrase.split(' ').enumerate().all(|(at, word)| is_word(Some(parser.peek_nth_token_ref(at)), &[word]));
    phrase.split(' ').filter(|_| is_next).for_each(|_| parser.advance_token());
    is_next
}

fn create(parser: &mut Parser, or_replace: bool) -> Result<CreateFunction> {
    /// These change nothing. Every function is inlined, and runs with its caller's rights.
    const IGNORED: [&str; 11] = [
        "immutable",
        "stable",
        "volatile",
        "leakproof",
        "not leakproof",
        "called on null input",
        "security invoker",
        "external security invoker",
        "parallel safe",
        "parallel restricted",
        "parallel unsafe",
    ];
    let (name, arguments) = (parser.parse_object_name(false)?, arguments(parser)?);
    parser.expect_keyword_is(Keyword::RETURNS)?;
    let result = if words(parser, "table") {
        ResultType::Table(self::arguments(parser)?)
    } else if words(parser, "setof") {
        ResultType::SetOf(parser.parse_data_type()?)
    } else {
        ResultType::Value(parser.parse_data_type()?)
    };
    let (mut is_strict, mut has_language, mut body) = (false, false, None);
    while parser.peek_token_ref().token != Token::EOF {
        if words(parser, "strict") || words(parser, "returns null on null input") {
            is_strict = true;
        } else if words(parser, "language") {
            let language = parser.parse_identifier()?.value;
            refuse(!language.eq_ignore_ascii_case("sql"), &format!("a function in the language {language}"))?;
            has_language = true;
        } else if words(parser, "cost") || words(parser, "rows") {
            parser.parse_number_value()?;
        } else if body.is_none() && words(parser, "as") {
            body = Some(Body::Quoted(match parser.next_token().token {
                Token::DollarQuotedString(text) => text.value,
                Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text,
                _ => return expected(parser, "the function's body in quotes"),
            }));
        } else if body.is_none() && words(parser, "return") {
            let start = parser.peek_token_ref().span.start;
            parser.parse_expr()?;
            (body, has_language) = (Some(Body::Return(Span::new(start, parser.get_current_token().span.end))), true);
        } else if !IGNORED.iter().any(|phrase| words(parser, phrase)) {
            let next = parser.peek_token_ref();
            if is_word(Some(next), &["security", "external", "set", "begin", "window", "support", "transform"]) {
                let what = format!("{next} {}", parser.peek_nth_token_ref(1)).to_uppercase();
                return Err(Error::unsupported(format_args!("{what} in a function")));
            }
            return expected(parser, "a function's body or one of its attributes");
        }
    }
    let invalid = Condition::INVALID_FUNCTION_DEFINITION;
    invalid.unless(has_language, "no language specified")?;
    let body = body.ok_or_else(|| invalid.error("no function body specified"))?;
    Ok(CreateFunction { name, or_replace, arguments, result, is_strict, body })
}

/// `([IN] [name] type [{DEFAULT | =} expression], ..)`
fn arguments(parser: &mut Parser) -> Result<Vec<Argument>> {
    let ends_type = |token: &TokenWithSpan| {
        matches!(token.token, Token::Comma | Token::RParen | Token::Eq) || is_word(Some(token), &["default"])
    };
    parser.expect_token(&Token::LParen)?;
    let mut arguments = Vec::new();
    while !parser.consume_token(&Token::RParen) {
        if !arguments.is_empty() {
            parser.expect_token(&Token::Comma)?;
        }
        let has_mode = is_word(Some(parser.peek_token_ref()), &["out", "inout", "variadic"]);
        refuse(has_mode, "an OUT, INOUT or VARIADIC parameter")?;
        words(parser, "in");
        let unnamed = parser.maybe_parse(|parser| {
            let ty = parser.parse_data_type()?;
            if ends_type(parser.peek_token_ref()) { Ok(ty) } else { parser.expected_ref(",", parser.peek_token_ref()) }
        })?;
        let (name, ty) = match unnamed {
            Some(ty) => (String::new(), ty),
            None => (identifier(&parser.parse_identifier()?), parser.parse_data_type()?),
        };
        let has_default = words(parser, "default") || parser.consume_token(&Token::Eq);
        arguments.push(Argument { name, ty, default: has_default.then(|| parser.parse_expr()).transpose()? });
    }
    Ok(arguments)
}
