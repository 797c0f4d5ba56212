//! Plans the script on standard input without a cluster: prints what each `EXPLAIN` gives, every error, and how long
//! the DDL took.

use std::time::{Duration, Instant};

use freshet_plan::Catalog;
use freshet_sql::{Command, Explain, bind, define, parse};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let script = std::io::read_to_string(std::io::stdin())?;
    let started = Instant::now();
    let statements = parse(&script)?;
    let (parsing, mut defining) = (started.elapsed(), Duration::ZERO);
    let mut catalog = Catalog::default();
    for run in statements.chunk_by(|first, second| first.is_ddl() && second.is_ddl()) {
        let started = Instant::now();
        if run[0].is_ddl() {
            define(&mut catalog, run)?;
            defining += started.elapsed();
            continue;
        }
        match bind(&catalog, &run[0], &[]) {
            Ok(Command::Explain(Explain::Text(plan))) => println!("{}\n{plan}", run[0].sql()),
            Ok(_) => {}
            Err(error) => println!("{}\nerror: {error}\n", run[0].sql()),
        }
    }
    println!("{} views: parsed in {parsing:.1?}, defined in {defining:.1?}", catalog.views.len());
    Ok(())
}
