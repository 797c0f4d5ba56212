mod aggregates;
mod graphs;
mod harness;
mod queries;
mod unshared;
