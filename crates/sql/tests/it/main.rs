mod cluster;
mod limits;
mod plans;
mod postgres;
mod random_ddl;
mod requests;
mod slt;
mod zones;
