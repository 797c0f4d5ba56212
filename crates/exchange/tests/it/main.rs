mod cluster;
mod cost;
mod flow;
mod hostile;
