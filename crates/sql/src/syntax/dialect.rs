//! `sqlparser`'s dialect for PostgreSQL, with PostgreSQL's own precedence of operators.
//!
//! The library lets prefix operators such as `~` bind more tightly than `+`, lets a sign bind less tightly than `^`, and
//! ranks the pattern operators with `=`. Each of those would give some expression another value without any error.

use std::any::TypeId;

use sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

const LIBRARY: PostgreSqlDialect = PostgreSqlDialect {};

/// The library parses these only together with PostgreSQL's own geometric types, whose names it would reserve.
static SPATIAL_OPERATORS: [Token; 9] = [
    Token::TwoWayArrow,
    Token::AtSign,
    Token::TildeEqual,
    Token::AmpersandLeftAngleBracket,
    Token::AmpersandRightAngleBracket,
    Token::AmpersandLeftAngleBracketVerticalBar,
    Token::VerticalBarAmpersandRightAngleBracket,
    Token::ShiftLeftVerticalBar,
    Token::VerticalBarShiftRight,
];

/// The dialect in which queries are parsed.
#[derive(Debug)]
pub struct Postgres;

/// Leaves these questions to the library's dialect.
macro_rules! as_in_library {
    ($($question:ident)*) => {$(
        fn $question(&self) -> bool {
            LIBRARY.$question()
        }
    )*};
}

impl Dialect for Postgres {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        // The parser backtracks, so some nested calls take time that is exponential in their depth. It calls this
        // method on every attempt, so this is where it can be interrupted.
        freshet_limits::interruption_point();
        let (sign, other) = (self.prec_value(Precedence::AtTz), self.prec_value(Precedence::PgOther));
        let (op, precedence) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, sign),
            Token::Plus => (UnaryOperator::Plus, sign),
            Token::Tilde => (UnaryOperator::BitwiseNot, other),
            Token::AtSign => (UnaryOperator::PGAbs, other),
            Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, other),
            Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, other),
            _ => return None,
        };
        parser.advance_token();
        Some(parser.parse_subexpr(precedence).map(|operand| Expr::UnaryOp { op, expr: Box::new(operand) }))
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        SPATIAL_OPERATORS.contains(&parser.peek_token_ref().token).then(|| {
            let op = BinaryOperator::Custom(parser.next_token().to_string());
            Ok(Expr::BinaryOp { left: left.clone().into(), op, right: parser.parse_subexpr(precedence)?.into() })
        })
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match &parser.peek_token_ref().token {
            token if SPATIAL_OPERATORS.contains(token) => Some(Ok(self.prec_value(Precedence::PgOther))),
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk => Some(Ok(self.prec_value(Precedence::PgOther))),
            Token::Word(word) if word.keyword == Keyword::OPERATOR => Some(Ok(self.prec_value(Precedence::PgOther))),
            _ => LIBRARY.get_next_precedence(parser),
        }
    }

    fn supports_table_versioning(&self) -> bool {
        true
    }

    fn dialect(&self) -> TypeId {
        LIBRARY.dialect()
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        LIBRARY.prec_value(precedence)
    }

    fn is_identifier_start(&self, char: char) -> bool {
        LIBRARY.is_identifier_start(char)
    }

    fn is_identifier_part(&self, char: char) -> bool {
        LIBRARY.is_identifier_part(char)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        LIBRARY.is_reserved_for_identifier(keyword)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        LIBRARY.is_table_alias(keyword, parser)
    }

    as_in_library! {
        allow_extract_custom allow_extract_single_quotes supports_array_typedef_with_brackets
        supports_bitwise_shift_operators supports_comma_separated_trim supports_comment_on supports_empty_projections
        supports_filter_during_aggregation supports_group_by_expr supports_insert_table_alias supports_interval_options
        supports_left_associative_joins_without_parens supports_listen_notify supports_named_fn_args_with_expr_name
        supports_notnull_operator supports_order_by_using_operator supports_select_wildcard_with_alias
    }
}
