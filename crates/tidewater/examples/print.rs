//! Prints a mix's SQL, or a table's first rows as CSV: `print standard`, `print standard pings 1000`.

use std::io::Write;

use freshet_tidewater::{Fleet, Mix, Share, to_csv};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let text = match &arguments[..] {
        [mix] => mix.parse::<Mix>()?.script().into_bytes(),
        [mix, table, events] => {
            let tables = mix.parse::<Mix>()?.tables();
            let table = *tables.iter().find(|other| other.name() == table).ok_or("the mix has no such table")?;
            let fleet = Fleet::new(1, events.parse::<u64>()? / 60);
            let rows = fleet.rows(table, 0..events.parse()?, Share::ALL);
            to_csv(&fleet.initial_rows(table).unwrap_or(rows))
        }
        _ => return Err("usage: print MIX [TABLE EVENTS]".into()),
    };
    Ok(std::io::stdout().write_all(&text)?)
}
