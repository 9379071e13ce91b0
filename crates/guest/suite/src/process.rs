//! Running a suite's programs.

use anyhow::{Context, Result, ensure};
use lockstep_suite_plan::{JOB_VARIABLE, PROGRAM, Program};
use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{
        LazyLock,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

/// How long a program's children may keep its output open after its exit.
const LINGER: Duration = Duration::from_secs(1);
/// With `-test.v=test2json`, Go puts the first before its own lines, and the others around and within those of errors.
const GO_MARKS: [u8; 3] = [0x16, 0x0f, 0x0e];

/// The leader of the suite's process group, which exits at once and is never waited for, so that the group stays.
///
/// A suite that signals its whole group thus hits only its own processes. It must not lead that group,
/// since `setsid` would then run it in the background and exit with 0.
static GROUP: LazyLock<Child> = LazyLock::new(|| {
    let mut leader = Command::new(PROGRAM);
    leader.arg0("leader").stderr(Stdio::null()).process_group(0).spawn().expect("this program runs from there")
});

/// The program with these arguments in place of its own.
pub fn command<'a>(program: &Program, arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = Command::new(&program.words[0]);
    command.args(arguments).current_dir(&program.folder).envs(&program.env).env_remove(JOB_VARIABLE);
    command.process_group(GROUP.id().cast_signed());
    command
}

pub fn arguments(program: &Program) -> impl Iterator<Item = &str> {
    program.words[1..].iter().map(String::as_str)
}

fn code_of(status: ExitStatus) -> i32 {
    status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1)
}

fn cannot_run(command: &Command) -> String {
    format!("cannot run `{}`", command.get_program().display())
}

pub fn run(command: &mut Command) -> Result<i32> {
    command.status().map(code_of).with_context(|| cannot_run(command))
}

/// Passes its standard output on, and gives the lines that are wanted.
pub fn watch(command: &mut Command, is_wanted: fn(&str) -> bool) -> Result<(i32, Vec<String>)> {
    let mut child = command.stdout(Stdio::piped()).spawn().with_context(|| cannot_run(command))?;
    let (mut output, (sender, wanted)) = (BufReader::new(child.stdout.take().expect("it is piped")), mpsc::channel());
    thread::spawn(move || {
        let mut line = Vec::new();
        while output.read_until(b'\n', &mut line)? > 0 {
            let text = String::from_utf8_lossy(&line).trim_end_matches('\n').to_owned();
            // Go's own line may follow one that has not ended.
            let own = line.iter().position(|byte| *byte == GO_MARKS[0]).filter(|at| *at > 0);
            own.into_iter().for_each(|at| line[at] = b'\n');
            line.retain(|byte| !GO_MARKS.contains(byte));
            io::stdout().write_all(&std::mem::take(&mut line))?;
            if is_wanted(&text) {
                _ = sender.send(text);
            }
        }
        io::stdout().flush()
    });
    let (code, mut lines) = (code_of(child.wait()?), Vec::new());
    loop {
        match wanted.recv_timeout(LINGER) {
            Ok(line) => lines.push(line),
            Err(RecvTimeoutError::Disconnected | RecvTimeoutError::Timeout) => return Ok((code, lines)),
        }
    }
}

/// The lines that a listing prints. One that fails has listed nothing.
pub fn listing(command: &mut Command) -> Result<Vec<String>> {
    let (code, lines) = watch(command, |_| true)?;
    ensure!(code == 0, "`{}` exited with {code} as it listed the tests", command.get_program().display());
    Ok(lines)
}
