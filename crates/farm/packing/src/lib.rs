//! The forms in which files travel and are kept: uploads and their local cache, folders of results, and saved clusters.

pub mod private;
pub mod results;
pub mod saved;
pub mod spares;
pub mod upload;
