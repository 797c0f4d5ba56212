mod aggregates;
mod graphs;
mod harness;
mod joins;
mod queries;
mod resumptions;
mod stars;
mod unshared;
