//! A report for people to read.

use std::fmt::{self, Display, Formatter};

use indicatif::{HumanBytes, HumanCount};

use crate::{Report, freshness::Percentiles, record::Resumptions};

const FAILURES_SHOWN: usize = 10;
const SLOW_EPOCHS_SHOWN: usize = 3;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.load(f)?;
        if self.verdict.failures.is_empty() {
            self.freshness(f)?;
            self.cost(f)?;
        }
        for moved in &self.rebalances {
            let (cause, worker, vnodes) = (&moved.cause, &moved.worker, moved.vnodes_moved);
            let (bytes, took) = (HumanBytes(moved.bytes_moved), moved.duration_ms);
            writeln!(f, "rebalance  {cause} of {worker}: {vnodes} vnodes, {bytes}, {took} ms")?;
        }
        for slow in self.slow_epochs.iter().take(SLOW_EPOCHS_SHOWN) {
            writeln!(
                f,
                "slow epoch {} took {} ms, with {} rows: {}",
                slow.epoch,
                slow.duration_ms,
                HumanCount(slow.rows),
                slow.causes()
            )?;
            for step in slow.critical_path.iter().filter(|step| step.duration_ms >= slow.duration_ms / 10) {
                writeln!(f, "{:>10} ms  {}", step.duration_ms, step.description)?;
            }
        }
        self.verdict(f)
    }
}

impl Report {
    fn load(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mix = self.options.workload.as_ref().map_or(self.options.mix.clone(), |path| path.display().to_string());
        let (views, subscribers) = (self.views, self.options.subscribers);
        writeln!(f, "workload   {mix}: {views} views, {subscribers} subscribers, {:?} input", self.options.format)?;
        let (events, rate) = (HumanCount(self.events), HumanCount((self.events as f64 / self.seconds) as u64));
        write!(f, "load       {events} events in {:.1} s, {rate} a second; ", self.seconds)?;
        writeln!(f, "{} batches, {} of them sent again", self.batches, self.retried_batches)?;
        if self.abandoned_batches > 0 {
            writeln!(
                f,
                "abandoned  {} batches, about {} events",
                self.abandoned_batches,
                HumanCount(self.abandoned_events)
            )?;
        }
        Ok(())
    }

    fn freshness(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.freshness.is_none() {
            return Ok(());
        }
        writeln!(f, "{:<30}{:>8}{:>8}{:>8}", "freshness  in ms", "p50", "p99", "max")?;
        let mut line = |label: &str, figures: Option<Percentiles>| match figures {
            Some(Percentiles { p50, p99, max }) => writeln!(f, "  {label:<28}{p50:>8}{p99:>8}{max:>8}"),
            None => Ok(()),
        };
        line("overall", self.freshness)?;
        if self.freshness_by_minute.len() > 1 {
            (1..).zip(&self.freshness_by_minute).try_for_each(|(n, figures)| line(&format!("minute {n}"), *figures))?;
        }
        self.faults
            .iter()
            .try_for_each(|fault| line(&format!("{} at {} s", fault.label, fault.second), fault.freshness))?;
        let Resumptions { with_deltas, with_snapshots, slowest_ms } = self.resumptions;
        if with_deltas + with_snapshots > 0 {
            write!(f, "resumed    {with_deltas} times with deltas and {with_snapshots} with a snapshot; ")?;
            writeln!(f, "the slowest took {slowest_ms} ms")?;
        }
        if self.extra_snapshots > 0 {
            writeln!(f, "           {} snapshots were sent in place of deltas", self.extra_snapshots)?;
        }
        Ok(())
    }

    fn cost(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (cost, total) = (&self.cost, self.cost.total());
        writeln!(f, "cost       {} events a CPU-second", HumanCount(cost.events_per_cpu_second as u64))?;
        let tenths = cost.events_per_cpu_second_by_tenth.iter().map(|rate| format!(" {:.0}k", rate / 1000.0));
        writeln!(f, "  by tenths  {}", tenths.collect::<String>())?;
        for (role, used) in [("workers", cost.workers), ("gateways", cost.gateways), ("coordinator", cost.coordinators)]
        {
            let (cpu, memory) = (used.cpu_ms as f64 / 1000.0, HumanBytes(used.memory_bytes));
            writeln!(f, "  {role:<12}{cpu:>8.1} CPU-s, {:.2} cores, {memory} at the peak", cpu / self.seconds)?;
        }
        let (cpu, state) = (1e6 / cost.events_per_cpu_second, cost.state_bytes_per_event);
        writeln!(f, "an event   {cpu:.2} µs, {state:.0} B of state, {:.0} B written", cost.written_bytes_per_event)?;
        let (imbalance, state) = (cost.worker_imbalance, HumanBytes(cost.state_bytes));
        write!(f, "workers    {state} of state; the busiest used {imbalance:.2} times the mean CPU, ")?;
        writeln!(f, "and the fullest had {:.2} times the mean state", cost.state_imbalance)?;
        let (writes, reads) = (total.store_writes as f64 / self.seconds, total.store_reads as f64 / self.seconds);
        let written = HumanBytes(total.store_bytes_written);
        writeln!(f, "store      {writes:.0} writes and {reads:.0} reads a second, {written} written")
    }

    fn verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verdict = &self.verdict;
        verdict.failures.iter().take(FAILURES_SHOWN).try_for_each(|failure| writeln!(f, "WRONG      {failure}"))?;
        let outcome = match verdict.failures.len() {
            0 if verdict.views == 0 => "NOT CHECKED".to_owned(),
            0 => "right".to_owned(),
            failures => format!("{failures} failures, so there is no score"),
        };
        let (views, rows) = (verdict.views, HumanCount(verdict.rows as u64));
        write!(f, "answers    {outcome}: {views} of {} views ({rows} rows) against {}, ", self.views, verdict.method)?;
        write!(f, "and {} held by subscribers", verdict.holdings)
    }
}
