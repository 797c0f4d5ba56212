//! The grammar of `ALTER` for tables and views, and of `TRUNCATE`.

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};
use sqlparser::tokenizer::Token;

use super::ddl::relation_kind;
use super::{RelationKind, Syntax, expected, identifier, relation_name};
use crate::{Error, Result};

/// `ALTER kind name action, ..`
pub struct Alter {
    pub kind: RelationKind,
    pub if_exists: bool,
    pub name: String,
    pub actions: Vec<Action>,
}

/// One change. Only a table takes those about columns and options. `Rename`, `RenameColumn`, `SetSchema` and `SetOwner` stand alone.
pub enum Action {
    Rename(String),
    SetSchema(String),
    /// It changes nothing, since all administrators own everything.
    SetOwner,
    AddColumn {
        column: ast::ColumnDef,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    /// A column and its new default, if it is to have one.
    SetDefault(String, Option<Box<ast::Expr>>),
    /// `ALTER COLUMN .. TYPE ENUM (..)`.
    SetLabels(String, ast::DataType),
    /// `ALTER COLUMN .. TYPE` of any other type, with its `USING`.
    SetType(String, ast::DataType, Option<Box<ast::Expr>>),
    /// `SET NOT NULL`, or with `false` `DROP NOT NULL`.
    SetRequired(String, bool),
    /// `ADD GENERATED .. AS IDENTITY`.
    AddIdentity(String, Box<ast::ColumnOption>),
    DropIdentity {
        column: String,
        if_exists: bool,
    },
    /// `RESTART` of an identity column, with its number if it names one.
    Restart(String, Option<Box<ast::Expr>>),
    /// The old name and the new.
    RenameColumn(String, ast::Ident),
    /// `ADD PRIMARY KEY`, which stands alone.
    AddKey(Vec<ast::IndexColumn>),
    AddConstraint {
        constraint: Box<ast::TableConstraint>,
        /// Whether it lacks `NOT VALID`.
        validates: bool,
    },
    DropConstraint {
        name: String,
        if_exists: bool,
    },
    Set(Vec<ast::SqlOption>),
    /// `ENABLE` or `DISABLE ROW LEVEL SECURITY`.
    RowSecurity {
        enables: bool,
    },
}

impl Action {
    /// Whether the table's rows may have to be read or written for it. See [`crate::Rewrite`].
    pub fn may_rewrite(&self) -> bool {
        match self {
            Action::AddColumn { column, .. } => {
                column.options.iter().any(|it| it.option != ast::ColumnOption::Null)
                    || serial_type(&column.data_type).is_some()
            }
            other => matches!(other, Action::AddKey(_) | Action::SetType(..) | Action::SetRequired(_, true)),
        }
    }
}

/// The type that `serial` or one of its kin stands for.
pub fn serial_type(written: &ast::DataType) -> Option<freshet_plan::Type> {
    let ast::DataType::Custom(name, modifiers) = written else { return None };
    match &super::builtin_name(name)[..] {
        _ if !modifiers.is_empty() => None,
        "smallserial" | "serial2" => Some(freshet_plan::Type::Int2),
        "serial" | "serial4" => Some(freshet_plan::Type::Int4),
        "bigserial" | "serial8" => Some(freshet_plan::Type::Int8),
        _ => None,
    }
}

/// What follows `ALTER`.
pub fn alter(parser: &mut Parser) -> Result<Syntax> {
    let kind = relation_kind(parser)?;
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = table_name(parser)?;
    let mut actions = Vec::new();
    if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
        actions.push(Action::Rename(super::whole_identifier(&parser.parse_identifier()?)));
    } else if parser.parse_keywords(&[Keyword::SET, Keyword::SCHEMA]) {
        actions.push(Action::SetSchema(identifier(&parser.parse_identifier()?)));
    } else if parser.parse_keywords(&[Keyword::OWNER, Keyword::TO]) {
        actions.push(parser.parse_identifier().map(|_| Action::SetOwner)?);
    } else if parser.parse_keyword(Keyword::RENAME) {
        let is_other = kind != RelationKind::Table || parser.peek_keyword(Keyword::CONSTRAINT);
        crate::error::refuse(is_other, "renaming a constraint, or a column of a view")?;
        let _is_optional = parser.parse_keyword(Keyword::COLUMN);
        let old = identifier(&parser.parse_identifier()?);
        parser.expect_keyword_is(Keyword::TO)?;
        actions.push(Action::RenameColumn(old, parser.parse_identifier()?));
    } else if kind == RelationKind::Table {
        actions.push(table_action(parser)?);
        while parser.consume_token(&Token::Comma) {
            actions.push(table_action(parser)?);
        }
    } else if let Some(action) = row_security(parser).filter(|_| kind != RelationKind::Index) {
        actions.push(action);
    } else {
        return expected(parser, "RENAME TO or SET SCHEMA");
    }
    let adds_key = actions.iter().any(|action| matches!(action, Action::AddKey(_)));
    crate::error::refuse(adds_key && actions.len() > 1, "ADD PRIMARY KEY beside other changes in one statement")?;
    Ok(Syntax::Alter(Alter { kind, if_exists, name, actions }))
}

fn row_security(parser: &mut Parser) -> Option<Action> {
    let mut says = |verb| parser.parse_keywords(&[verb, Keyword::ROW, Keyword::LEVEL, Keyword::SECURITY]);
    let enables = says(Keyword::ENABLE);
    (enables || says(Keyword::DISABLE)).then_some(Action::RowSecurity { enables })
}

/// What `RESET` sets an option to.
fn default_of(key: ast::Ident) -> Result<ast::SqlOption> {
    if !matches!(&*identifier(&key), "on_conflict" | "timestamp_unit" | "ttl_expiration_expression" | "idle") {
        return Err(Error::unsupported(format_args!("resetting the option {key}"))
            .hint("RESET takes on_conflict, timestamp_unit, ttl_expiration_expression and idle."));
    }
    Ok(ast::SqlOption::KeyValue { key, value: ast::Expr::value(ast::Value::Null) })
}

fn table_action(parser: &mut Parser) -> Result<Action> {
    if let Some(action) = row_security(parser) {
        return Ok(action);
    }
    if parser.peek_keyword(Keyword::SET) {
        return Ok(Action::Set(parser.parse_options(Keyword::SET)?));
    }
    if parser.parse_keyword(Keyword::RESET) {
        let names = parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?;
        return names.into_iter().map(default_of).collect::<Result<_>>().map(Action::Set);
    }
    if parser.parse_keyword(Keyword::ALTER) {
        let _is_optional = parser.parse_keyword(Keyword::COLUMN);
        let column = identifier(&parser.parse_identifier()?);
        return column_action(parser, column);
    }
    let Some(verb) = parser.parse_one_of_keywords(&[Keyword::ADD, Keyword::DROP]) else {
        return Err(Error::unsupported(format_args!("ALTER TABLE .. {}", parser.peek_token_ref()))
            .hint("A table can be changed by ADD or DROP of a COLUMN or a CONSTRAINT, ALTER COLUMN, RENAME, SET SCHEMA, SET (retention = .., on_conflict = ..), RESET (..), and ENABLE or DISABLE ROW LEVEL SECURITY."));
    };
    if verb == Keyword::DROP && parser.parse_keyword(Keyword::CONSTRAINT) {
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        let name = identifier(&parser.parse_identifier()?);
        _ = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]);
        return Ok(Action::DropConstraint { name, if_exists });
    }
    if verb == Keyword::ADD
        && let Some(constraint) = parser.parse_optional_table_constraint()?
    {
        return Ok(match constraint {
            ast::TableConstraint::PrimaryKey(key) => Action::AddKey(key.columns),
            other => Action::AddConstraint {
                constraint: other.into(),
                validates: !parser.parse_keywords(&[Keyword::NOT, Keyword::VALID]),
            },
        });
    }
    let _is_optional = parser.parse_keyword(Keyword::COLUMN);
    if verb == Keyword::ADD {
        let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
        return Ok(Action::AddColumn { column: parser.parse_column_def()?, if_not_exists });
    }
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = identifier(&parser.parse_identifier()?);
    let cascade = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]) == Some(Keyword::CASCADE);
    Ok(Action::DropColumn { name, if_exists, cascade })
}

/// What follows `ALTER COLUMN` and its name.
fn column_action(parser: &mut Parser, column: String) -> Result<Action> {
    Ok(if parser.parse_keywords(&[Keyword::SET, Keyword::DEFAULT]) {
        Action::SetDefault(column, Some(parser.parse_expr()?.into()))
    } else if parser.parse_keywords(&[Keyword::DROP, Keyword::DEFAULT]) {
        Action::SetDefault(column, None)
    } else if parser.parse_keyword(Keyword::TYPE)
        || parser.parse_keywords(&[Keyword::SET, Keyword::DATA, Keyword::TYPE])
    {
        let written = parser.parse_data_type()?;
        if crate::bind::enums::labels(&written).is_some() {
            return Ok(Action::SetLabels(column, written));
        }
        let using = parser.parse_keyword(Keyword::USING).then(|| parser.parse_expr()).transpose()?;
        Action::SetType(column, written, using.map(Box::new))
    } else if parser.parse_keywords(&[Keyword::SET, Keyword::NOT, Keyword::NULL]) {
        Action::SetRequired(column, true)
    } else if parser.parse_keywords(&[Keyword::DROP, Keyword::NOT, Keyword::NULL]) {
        Action::SetRequired(column, false)
    } else if parser.parse_keywords(&[Keyword::DROP, Keyword::IDENTITY]) {
        Action::DropIdentity { column, if_exists: parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]) }
    } else if parser.parse_keyword(Keyword::RESTART) {
        let has_number =
            parser.parse_keyword(Keyword::WITH) || !matches!(parser.peek_token_ref().token, Token::EOF | Token::Comma);
        Action::Restart(column, has_number.then(|| parser.parse_number()).transpose()?.map(Box::new))
    } else if parser.parse_keyword(Keyword::ADD) {
        match parser.parse_optional_column_option()? {
            Some(option @ ast::ColumnOption::Generated { generation_expr: None, .. }) => {
                Action::AddIdentity(column, option.into())
            }
            _ => return expected(parser, "GENERATED .. AS IDENTITY"),
        }
    } else {
        return Err(Error::unsupported("changing anything of a column but its type, default, identity and NOT NULL"));
    })
}

/// What follows `TRUNCATE`. No foreign key is enforced, so `CASCADE` changes nothing.
pub fn truncate(parser: &mut Parser) -> Result<Syntax> {
    let _is_optional = parser.parse_keyword(Keyword::TABLE);
    let mut names = vec![table_name(parser)?];
    while parser.consume_token(&Token::Comma) {
        names.push(table_name(parser)?);
    }
    let of_identity = parser.parse_one_of_keywords(&[Keyword::RESTART, Keyword::CONTINUE]);
    if of_identity.is_some() {
        parser.expect_keyword_is(Keyword::IDENTITY)?;
    }
    let _is_optional = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]);
    Ok(Syntax::Truncate(names, of_identity == Some(Keyword::RESTART)))
}

/// No table inherits from another, so `ONLY` changes nothing.
fn table_name(parser: &mut Parser) -> Result<String> {
    let _is_optional = parser.parse_keyword(Keyword::ONLY);
    relation_name(&parser.parse_object_name(false)?)
}
