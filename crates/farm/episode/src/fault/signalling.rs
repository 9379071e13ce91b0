//! `signal`.

use super::{Action, Kind, Target};
use crate::{
    Episode, Invalid, Signal, SweepAction,
    file::{At, Keys, Names, Problem, Word},
    sweep::Draw,
    validate::require,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Signals each of a member's processes of this name, in any namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Signalling {
    pub member: u16,
    pub process: String,
    pub signal: Signal,
    /// It may reach a verdict member or a test command, and a command may take 90 s to end for it.
    #[serde(default)]
    pub expected: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SignalTable {
    member: At<String>,
    /// The name of a program's file, or the one that `ps` shows. It is looked for in all the member's namespaces.
    process: String,
    /// Such as "KILL", "TERM", "STOP" or "CONT".
    signal: At<Word>,
}

impl SignalTable {
    pub fn read(&self, names: &Names, expected: bool) -> Result<Vec<Action>, Problem> {
        let Self { member, process, signal } = self;
        let unknown = |why| Problem::new(Some(signal.span()), why, "use a name such as KILL, TERM, HUP, STOP or CONT");
        let signal: Signal = signal.0.parse().map_err(unknown)?;
        let expected = expected && !signal.only_pauses();
        names.each(member, |member| Action::Signal(Signalling { member, process: process.clone(), signal, expected }))
    }
}

pub fn draw(mut draw: Draw) -> Action {
    let process = draw.one_of(&draw.sweep.processes).clone();
    let signal = *draw.one_of(&[Signal::KILL, Signal::TERM, Signal::STOP]);
    Action::Signal(Signalling {
        member: draw.member,
        process,
        signal,
        expected: draw.sweep.expected && !signal.only_pauses(),
    })
}

impl Episode {
    /// Refuses a signal that could only keep the run from passing, by [reaching a verdict member](Signalling::expected).
    pub fn check_aim(&self, action: &Action) -> Result<(), Invalid> {
        match action {
            Action::Signal(it) if !it.expected && !it.signal.only_pauses() && action.member().is_some() => {
                self.check_signals_to(it.member, "signal", "fault")
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn check_signals_to(&self, member: u16, key: &'static str, table: &str) -> Result<(), Invalid> {
        let member = &self.members[usize::from(member)];
        let name = &member.name;
        require!(
            !member.verdict || self.predates(5),
            key,
            "a signal to the verdict member `{name}` may cut its check short, so the run could not pass",
            "aim it at another member, or give the {table} `expected = true` if `{name}` checks its work in spite of it"
        );
        Ok(())
    }
}

impl Kind for Signalling {
    fn name(&self) -> &'static str {
        "signal"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("signal", |table| {
            table.set_member("member", self.member, members);
            table.set("process", self.process.as_str());
            table.set("signal", self.signal.to_string());
        });
        keys.set_if(self.expected, "expected", true);
    }

    fn check(&self) -> Result<(), Invalid> {
        let process = &self.process;
        require!(
            (1..=255).contains(&process.len()) && !process.contains(char::is_control) && !process.starts_with('/'),
            "signal",
            "{process:?} is not the name of a process",
            "give the name of its program's file, such as \"kubelet\", with no folder"
        );
        Ok(())
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Running(self.member))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        (self.signal == Signal::STOP).then(|| Action::Signal(Self { signal: Signal::CONT, ..self.clone() }))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        (self.signal != Signal::CONT).then_some(SweepAction::Signal)
    }
}
