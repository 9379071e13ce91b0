//! Reads histories of operations in Jepsen's form, as JSON or EDN, and finds their anomalies. It does no I/O.
//!
//! A [`Reader`] takes text in pieces of any size. It pairs each call with its outcome, and hands both to the history's
//! [`Model`], which keeps only what it needs. Every bound counts steps or bytes, so all hosts give the same [`Judgement`].

mod availability;
mod bank;
mod history;
mod judgement;
pub mod kept;
mod log;
mod proof;
mod queue;
mod reader;
pub mod register;
mod set;
mod settings;
mod syntax;
mod transactions;
mod value;

pub use availability::Faults;
pub use judgement::{Judgement, Verdict};
pub use reader::Reader;
pub use settings::{Level, Model, Settings};
pub use strum::VariantNames;
