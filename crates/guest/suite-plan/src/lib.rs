//! What Lockstep's program on the member of a `[test]` table is asked to do, and what it leaves behind.
//!
//! A result holds the program together with its plan, so [`Plan`] is no stored format. Later releases do read the
//! [`Test`] at [`STARTED_PATH`] and hand it back in [`JOB_VARIABLE`], so the folder of the first has a version.

pub mod times;

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Where the member has the program.
pub const PROGRAM: &str = "/lockstep/lockstep-test";
/// Where the member has its [`Plan`], as JSON.
pub const PLAN_PATH: &str = "/lockstep/suite.json";
/// It holds the [`Job`], as JSON.
pub const JOB_VARIABLE: &str = "LOCKSTEP_SUITE_JOB";
/// The [`Test`] of each branch, by the branch's name.
pub const BRANCHES_PATH: &str = "/lockstep/branches.json";
/// It is among the member's `results`.
pub const RESULTS_FOLDER: &str = "/lockstep/suite-v1";
/// A listing writes its [`Test`]s here.
pub const LISTED_PATH: &str = "/lockstep/suite-v1/listed.json";
/// The one [`Test`] that a run has started.
pub const STARTED_PATH: &str = "/lockstep/suite-v1/started.json";
/// The message of the assertion that a run reaches if all its tests were skipped. So its report says that, whatever else is kept.
pub const SKIPPED: &str = "lockstep: the test was skipped";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The user's command is this many words at the end of the member's.
    pub words: usize,
    /// Kubernetes' members are supplied by another crate, which has copied the project's files by then.
    pub has_kubernetes: bool,
    /// It is for a step of the install, which gets only a toolchain. That runs this command, in this folder.
    pub step: Option<(Vec<String>, String)>,
    /// It starts once the cluster is ready, and says so.
    pub completes_setup: bool,
    /// The project's folder and its inputs, which belong to the user that the test runs as.
    pub project: Vec<String>,
    pub each: bool,
    pub runner: Option<Runner>,
    /// The command that prints the tests' names, if no runner does that.
    pub list: Vec<String>,
    /// The programs of the user's shell that the episode names.
    pub tools: Vec<String>,
    /// The ports of the member's loopback that lead to a member and its port.
    pub ports: BTreeMap<std::net::SocketAddr, (String, u16)>,
    /// What the command came to when it was compiled outside. These run in its place.
    pub compiled: Vec<Program>,
    /// The programs that the member takes from its host, each with what `--version` printed on the user's machine.
    pub versions: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Runner {
    Go,
    Ginkgo,
    Pytest,
    Cargo,
}

/// A command that has tests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// Its package or its target. The user's own command has none.
    pub name: String,
    pub folder: String,
    pub words: Vec<String>,
    pub env: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    Whole,
    /// `lockstep run` makes a listing and branches of it. To any other command it is the whole.
    Each,
    List,
    /// Waits for the fork, and runs that branch's test.
    Branch,
    /// Checks a fix, so it fails if the test is now skipped.
    Only(Test),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TestName {
    /// The name of its [`Program`].
    pub program: String,
    /// As its runner has it.
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Test {
    #[serde(flatten)]
    pub id: TestName,
    pub choice: Choice,
}

/// How a program is made to run only one of its tests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// The name is the command's last argument.
    Argument,
    /// The program has a harness of its own, and is one test.
    All,
    /// The pattern for `-test.run`.
    Go(String),
    /// The package has listed nothing, perhaps since its `TestMain` hides its output. So it is one test.
    GoPackage,
    /// The texts of its specs, each after the suite's description. Those of an `Ordered` container stay together.
    Ginkgo {
        description: String,
        specs: Vec<String>,
    },
    Ginkgo1,
    /// The pattern for `-test.run` of the Go test that starts a Ginkgo suite, and the choice within that suite.
    InGoTest(String, Box<Choice>),
    /// The pattern for `-test.bench`.
    GoBenchmark(String),
    /// The `PYTHONHASHSEED` of its listing. Parameters from a set are named by their places, which depend on that.
    Pytest(u32),
    /// The same, and what tells its parameters from its function's others in whatever order a fork has them.
    PytestValues(u32, String),
    Cargo,
}

impl Test {
    /// Whether a case that its run has reported is a subtest or a spec of it, and not the test itself under some name.
    pub fn has_part(&self, case: &str) -> bool {
        case != self.id.name && self.choice.has_part(case)
    }
}

impl Choice {
    fn has_part(&self, case: &str) -> bool {
        match self {
            Self::Argument | Self::All | Self::Go(_) | Self::GoBenchmark(_) | Self::GoPackage => true,
            Self::Ginkgo { specs, .. } => specs.iter().any(|spec| spec == case),
            Self::InGoTest(_, inner) => inner.has_part(case),
            Self::Ginkgo1 | Self::Pytest(_) | Self::PytestValues(..) | Self::Cargo => false,
        }
    }
}
