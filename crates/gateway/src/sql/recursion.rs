//! Runs a `SELECT` whose `WITH RECURSIVE` reads tables or views.
//!
//! Each step is a query of its own, with the rows of the step before as constants. So it has the reader's rights and policies,
//! sees her transaction's writes, and looks its rows up by a key or an index. All steps and the query read one epoch.

use std::time::Duration;

use freshet_plan::{Column, Plan};
use freshet_protocol::Epoch;
use freshet_sql::{Command, Condition, Parameter, Recursions, Select, Statement};
use tokio_util::task::AbortOnDropHandle;

use super::schema::Schema;
use super::snapshot::keep;
use super::{Outcome, Running, Session};
use crate::{Error, Result};

/// How often it begins again if the workers move on from its epoch.
const ATTEMPTS_MAX: usize = 5;
/// Most recursions end sooner, and the workers keep an epoch for longer without being asked.
const KEEP_AFTER: Duration = Duration::from_millis(100);
/// The rows of all steps are constants in the query's plan, so they may have only so many values.
const VALUES_MAX: usize = 1_000_000;
/// Each takes a round trip to the workers, and has the statement planned again.
const STEPS_MAX: usize = 1000;
/// About what the copies of a value take, beside its own bytes.
const VALUE_BYTES: usize = 128;

impl Session {
    pub(super) async fn attempt(
        &mut self,
        running: &Running,
        schema: &Schema,
        statement: &Statement,
        parameters: &[Parameter],
    ) -> Result<Outcome> {
        for _ in 0..ATTEMPTS_MAX {
            let mut recursions = Recursions::default();
            let outcome = self.attempt_step(running, schema, (statement, parameters), &mut recursions).await?;
            if recursions.wanted.is_none() {
                return Ok(outcome);
            }
            let outcome = Box::pin(self.recurse(running, schema, (statement, parameters), (outcome, recursions))).await;
            running.pin(None);
            if let Some(outcome) = outcome? {
                return Ok(outcome);
            }
        }
        Err(Error::unavailable("the workers kept no epoch for long enough to read all steps of the recursion"))
    }

    /// Goes on from the first step's outcome. `None` if a later one has read another epoch.
    async fn recurse(
        &mut self,
        running: &Running,
        schema: &Schema,
        written: (&Statement, &[Parameter]),
        (mut outcome, mut recursions): (Outcome, Recursions),
    ) -> Result<Option<Outcome>> {
        let (mut first, mut _keeper, mut memory, mut values) = (None::<Epoch>, None, running.claim(), 0);
        let mut footprint = std::mem::take(&mut self.footprint);
        loop {
            let Outcome::Rows(rows) = &mut outcome else { unreachable!("only a query recurses") };
            // A transaction with a snapshot sees to that itself.
            if *first.get_or_insert(rows.epoch) != rows.epoch && self.settings.snapshot().is_none() {
                return Ok(None);
            }
            let Some(plan) = recursions.wanted.take() else {
                self.footprint = footprint;
                return Ok(Some(outcome));
            };
            if _keeper.is_none() {
                let (uplink, epoch) = (self.gateway.uplink.clone(), rows.epoch);
                running.pin(self.sealed_at(epoch));
                _keeper = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                    tokio::time::sleep(KEEP_AFTER).await;
                    keep(uplink, epoch).await;
                })));
            }
            let mut found = Vec::new();
            while let Some(batch) = rows.next().await? {
                let copies = batch.counts.iter().fold(0_usize, |sum, count| sum.saturating_add(*count as usize));
                let more = copies.saturating_mul(1 + plan.types.len());
                values = more.saturating_add(values);
                if values > VALUES_MAX || recursions.results.len() > STEPS_MAX {
                    let message =
                        format!("a recursion over a table can have at most {STEPS_MAX} steps and {VALUES_MAX} values");
                    let error = freshet_sql::Error::new(Condition::TOO_COMPLEX, message);
                    return Err(error
                        .hint("Check the condition that ends it, and whether the rows have a cycle.")
                        .into());
                }
                let wide: usize = (0..batch.len()).map(|at| batch.variable_bytes(at) * batch.counts[at] as usize).sum();
                memory.resize_patiently(memory.bytes() + more * VALUE_BYTES + 2 * wide).await?;
                found.extend(batch.to_values().into_iter().flat_map(|(row, count)| vec![row; count as usize]));
            }
            // The same rows give the same plan, whichever worker has answered first.
            found.sort_unstable();
            recursions.results.insert(plan, found);
            outcome = self.attempt_step(running, schema, written, &mut recursions).await?;
            footprint.add(std::mem::take(&mut self.footprint));
        }
    }
}

/// What to run in the place of a statement whose recursion wants the result of this plan.
pub(super) fn step_of(command: &Command, plan: &Plan) -> Result<Command> {
    if !matches!(command, Command::Select(_)) {
        let error = freshet_sql::Error::new(Condition::UNSUPPORTED, "only a SELECT can have a recursion over a table");
        return Err(error.hint("Select the rows first, and pass them as an array.").into());
    }
    let columns = plan.types.iter().map(|ty| Column { name: String::new(), ty: *ty }).collect();
    Ok(Command::Select(Select { plan: plan.clone(), columns, order: Vec::new() }))
}
