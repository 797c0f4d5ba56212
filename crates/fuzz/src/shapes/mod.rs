//! The differential fuzzer of spatial functions: one call a seed, on random shapes, against PostGIS.
//!
//! Both must give the same type and value, or both must fail. Measures may differ in their last digits.

pub(crate) mod draw;

use freshet_plan::Type;
use rand::prelude::*;

use self::draw::{AREAS, KINDS, Region};
use crate::campaign::{Campaign, Report, Tally, catch};
use crate::postgres::{Server, Session};
use crate::{cells, expressions, queries};

const CALLS: &str = include_str!("calls.txt");

struct Call {
    sql: String,
    is_on_earth: bool,
    /// Its arguments that are geometries other than points.
    geometries: Vec<String>,
}

fn call(rng: &mut SmallRng) -> Call {
    let line = CALLS.lines().filter(|line| !line.starts_with('#')).choose(rng).expect("there are calls");
    let (is_on_earth, template) = line.strip_prefix("earth: ").map_or((false, line), |rest| (true, rest));
    let (region, ty) =
        if is_on_earth { (Region::of_earth(rng), "geography") } else { (Region::of_plane(rng), "geometry") };
    let mut sql = format!("SELECT {}", queries::expand(template, rng));
    let shapes: [(_, &[&str], _); 5] = [
        ("$area", &AREAS, 1.5),
        ("$point", &["POINT"], 0.5),
        ("$line", &["LINESTRING"], 0.7),
        ("$a", &KINDS, 1.5),
        ("$b", &KINDS, 0.6),
    ];
    let mut geometries = Vec::new();
    for (name, kinds, size) in shapes {
        let shape = format!("'{}'::{ty}", region.shape(kinds, size, rng));
        geometries.extend((!is_on_earth && sql.contains(name) && !shape.starts_with("'POINT")).then(|| shape.clone()));
        sql = sql.replace(name, &shape);
    }
    let sql =
        sql.replace("$r", &format!("{:?}", region.reach(rng))).replace("$s", &format!("'{}'", draw::spelled(rng)));
    Call { sql, is_on_earth, geometries }
}

pub fn run(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    campaign.run(|| {
        let mut session = server.connect()?;
        Ok(move |seed, tally: &mut Tally| {
            let call = call(&mut SmallRng::seed_from_u64(seed));
            let difference = catch(|| compare(&call, &mut session, tally)).unwrap_or_else(Some);
            Ok(difference.map(|difference| format!("{};\n-- {difference}", call.sql)))
        })
    })
}

fn compare(call: &Call, session: &mut Session, tally: &mut Tally) -> Option<String> {
    let ours = expressions::evaluate(&call.sql);
    // GEOS crashes on some of these, and there is no answer to compare.
    let refusals = ["needs valid shapes", "not supported for a GeometryCollection"];
    if ours.as_ref().is_err_and(|ours| refusals.iter().any(|it| ours.message.contains(it))) {
        tally.add("invalid shapes and collections that are refused", 1);
        return None;
    } else if upsets_postgis(call) {
        tally.add("calls that PostGIS is spared", 1);
        return None;
    }
    let theirs = session
        .types(&call.sql)
        .and_then(|mut types| Ok((session.query(&call.sql)?.remove(0).remove(0), types.remove(0))));
    let outcome = match (ours, theirs) {
        (Ok((ours, ty)), Ok((theirs, their_type)))
            if cells::short_name(ty) == their_type && is_close(call, &ours, &theirs, ty) =>
        {
            match ours.as_deref() {
                Some("t") => "true",
                Some("f") => "false",
                _ => "equal values",
            }
        }
        // PostGIS has the code of an internal error for most bad input.
        (Err(ours), Err(theirs)) if ours.sqlstate == theirs.sqlstate.replace("XX000", "22023") => "equal errors",
        (Ok(_), Err(theirs)) if theirs.message.contains("Cannot compute the quadrant") => "failures of PostGIS",
        // PostGIS compares the SRIDs of empty shapes in all predicates but this one.
        (Err(_), Ok(_)) if call.sql.starts_with("SELECT ST_Covers(ST_SetSRID") && call.sql.contains("EMPTY") => {
            "mixed SRIDs that PostGIS overlooks"
        }
        (Ok(_), _) if relates_invalid_shapes(call, session) => "differences for invalid shapes",
        (ours, theirs) => return Some(format!("{ours:?}, not {theirs:?}")),
    };
    tally.add(outcome, 1);
    None
}

/// Its answer then depends on the order in which it looks at the edges. That is not so if one shape is a point.
fn relates_invalid_shapes(call: &Call, session: &mut Session) -> bool {
    let [a, b] = &call.geometries[..] else { return false };
    session.query(&format!("SELECT 1 WHERE ST_IsValid({a}) AND ST_IsValid({b})")).is_ok_and(|rows| rows.is_empty())
}

/// PostGIS reads memory that it has not set for these, or gives an answer that is plainly wrong.
fn upsets_postgis(Call { sql, is_on_earth, .. }: &Call) -> bool {
    let has_empty_member = sql.contains("EMPTY,") || sql.contains("EMPTY)");
    *is_on_earth && has_empty_member || sql.contains("LineLocatePoint") && sql.contains("EMPTY")
}

/// Near a pole PostGIS is off by up to some hundredths of a millimetre.
fn is_close(call: &Call, ours: &Option<String>, theirs: &Option<String>, ty: Type) -> bool {
    let number = |text: &Option<String>| text.as_ref()?.parse::<f64>().ok().filter(|_| ty == Type::Float8);
    let Some((ours, theirs)) = number(ours).zip(number(theirs)) else { return ours == theirs };
    (ours - theirs).abs()
        <= match call.is_on_earth {
            true if call.sql.contains("ST_Area") => 0.5 + 1e-10 * theirs.abs(),
            true => 1e-4,
            false => 1e-12 * theirs.abs(),
        }
}
