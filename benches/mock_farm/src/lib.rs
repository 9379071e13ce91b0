//! Agents that run no guests, for measuring a leader and for testing a farm as an episode (checks/own_farm).

pub mod agent;
pub mod witness;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
