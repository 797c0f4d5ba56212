//! Times the commonest expressions: `cargo run --release -p freshet-scalar --example evaluate_speed [SEED]`.

use std::hint::black_box;
use std::time::Instant;

use freshet_plan::{Expr, Type, Value};
use freshet_rows::array_of;
use freshet_scalar::{Program, Result, binary, case, cast, in_list, number, resolve};
use rand::prelude::*;

const ROWS: usize = 8192;
const ROUNDS: usize = 1000;

fn main() -> Result<()> {
    let mut rng = StdRng::seed_from_u64(std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("a seed")));
    let types = [Type::Int4, Type::Text, Type::Timestamp, Type::Numeric { precision: 12, scale: 2 }];
    let mut value = |ty| match ty {
        Type::Int4 => Value::Int(rng.random_range(0..130)),
        Type::Text => {
            Value::Text(["booked", "loaded", "in_transit", "delivered"].choose(&mut rng).unwrap().to_string())
        }
        Type::Timestamp => Value::Int(1_799_000_000_000_000 + rng.random_range(0..1_000_000_000_000)),
        _ => Value::Numeric(rng.random_range(0..10_000_000)),
    };
    let columns = types.map(|ty| array_of(ty, &(0..ROWS).map(|_| value(ty)).collect::<Vec<_>>()));
    let [n, s, t, d] = [0, 1, 2, 3].map(|column| move || Expr::column(column, types[column]));
    let text = |text: &str| Expr::literal(Value::Text(text.into()), Type::Text);
    let is_zero = binary("=", n(), number("0")?)?;
    let bands = vec![(is_zero.clone(), text("parked")), (binary("<", n(), number("60")?)?, text("slow"))];
    let seconds = resolve("floor", vec![resolve("extract", vec![text("epoch"), t()])?])?;

    for (name, expr) in [
        ("n > 80", binary(">", n(), number("80")?)?),
        ("d >= 9000", binary(">=", d(), number("9000")?)?),
        ("s = 'loaded'", binary("=", s(), text("loaded"))?),
        (
            "n IN (5 values)",
            in_list(n(), ["3", "17", "40", "77", "120"].into_iter().map(number).collect::<Result<_>>()?, |_| false)?,
        ),
        ("s IN (2 values)", in_list(s(), vec![text("booked"), text("delivered")], |_| false)?),
        ("s LIKE '%ed'", binary("~~", s(), text("%ed"))?),
        ("CASE of 3 texts", case(bands, Some(text("fast")))?),
        ("CASE guarding a division", case(vec![(is_zero.clone(), n())], Some(binary("/", number("1000")?, n())?))?),
        ("CASE of 1 and 0", case(vec![(is_zero, number("1")?)], Some(number("0")?))?),
        ("n + n", binary("+", n(), n())?),
        ("n::bigint", cast(n(), Type::Int8)?),
        ("d * 0.908", binary("*", d(), number("0.908")?)?),
        ("d / 7", binary("/", d(), number("7")?)?),
        ("t + '30 minutes'", binary("+", t(), text("30 minutes"))?),
        ("date_trunc('minute', t)", resolve("date_trunc", vec![text("minute"), t()])?),
        ("floor(epoch of t)::bigint", cast(seconds, Type::Int8)?),
    ] {
        let (program, start) = (Program::compile(&expr), Instant::now());
        (0..ROUNDS).for_each(|_| assert!(black_box(program.evaluate(&columns, ROWS)).1.is_empty()));
        println!("{name:>26}: {:5.1} ns a row", start.elapsed().as_nanos() as f64 / (ROUNDS * ROWS) as f64);
    }
    Ok(())
}
