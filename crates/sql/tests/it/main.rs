mod cluster;
mod limits;
mod plans;
mod postgres;
mod requests;
mod slt;
mod zones;
