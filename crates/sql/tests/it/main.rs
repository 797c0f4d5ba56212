mod cluster;
mod postgres;
mod slt;
