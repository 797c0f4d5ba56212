mod cluster;
mod limits;
mod plans;
mod postgres;
mod slt;
