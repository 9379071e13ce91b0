//! The views of a farm's web page. Each is a function from what the controller has read to HTML.
//!
//! The templates escape all text, and nothing here writes raw markup, so what guests print stays text. Every view works
//! without its script, which only refreshes it and adds shortcuts.

pub mod batch;
pub mod batches;
pub mod episode;
pub mod episodes;
mod evidence;
pub mod farm;
mod frame;
pub mod history;
pub mod links;
pub mod log;
mod parts;
mod search;
mod timeline;

pub use frame::{ASSETS, POLICY, Viewer, error, sign_in};
pub use maud::Markup;
pub use parts::Tally;
