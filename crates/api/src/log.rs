//! What members print.

use lockstep_record::output::Stream;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// One line that a member printed. Bytes that are not UTF-8 are replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    /// When the line was completed.
    pub at_ns: u64,
    pub member: String,
    pub stream: Stream,
    /// Without its newline.
    pub text: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// Only this member's output.
    pub member: Option<String>,
    /// Go on until the cluster ends. Lines from different hosts then come in the order in which they arrive.
    #[serde(default)]
    pub follow: bool,
}
