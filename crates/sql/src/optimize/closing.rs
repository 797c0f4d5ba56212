//! `EMIT ON WINDOW CLOSE`: holds each row of a view back until a frontier says that it will never change.

use freshet_bounds::Frontiers;
use freshet_plan::{Catalog, Clock, Closing, Expr, Op, Plan};

use crate::{Condition, Result};

/// An open row is stored once for each of its times that can close it. Leaving some out only delays it.
const CLOSINGS_MAX: usize = 4;

/// Adds the operator below the plan's last filters and projections, since those may leave out the window's times.
pub fn emit_on_close(catalog: &Catalog, plan: &mut Plan) -> Result<()> {
    if matches!(plan.op, Op::Filter(_) | Op::Project(_)) {
        return emit_on_close(catalog, &mut plan.inputs[0]);
    }
    let mut frontiers = Frontiers::of_plan(catalog, plan).columns;
    frontiers.retain(|_, it| !it.0.is_empty() && it.clocks().all(|clock| clock != Clock::PreviousTime));
    if frontiers.is_empty() {
        return Err(Condition::INVALID_OBJECT_DEFINITION
            .error("EMIT ON WINDOW CLOSE needs a window that a watermark closes")
            .hint(
                "Group by a window of a column that has a WATERMARK, and for SESSION by window_end. No later change may \
                 reach a closed window, so look keyed tables up FOR SYSTEM_TIME AS OF, and leave LIMIT and now() to another view.",
            ));
    }
    let closing = |(at, frontier)| Closing { time: Expr::column(at, plan.types[at]), frontier };
    let op = Op::Closed(frontiers.into_iter().take(CLOSINGS_MAX).map(closing).collect());
    let open = std::mem::replace(plan, Plan { op, inputs: Vec::new(), types: plan.types.clone() });
    plan.inputs.push(open);
    Ok(())
}
