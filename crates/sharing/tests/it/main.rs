mod aggregates;
mod graphs;
mod harness;
mod queries;
mod stars;
mod unshared;
