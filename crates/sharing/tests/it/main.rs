mod aggregates;
mod graphs;
mod harness;
mod joins;
mod queries;
mod stars;
mod unshared;
