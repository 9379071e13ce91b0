//! Runs one command as the only member of a cluster, with no farm: the quickest way to try the guest kernel.

use clap::Parser;
use lockstep_agent::{Command, Host, HostConfig, PartSpec, State};
use lockstep_episode::{Episode, GuestFile, Member, Source, Warp, units};
use lockstep_record::{Outcome, Record};
use std::{
    error::Error,
    fs::File,
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    time::{Duration, SystemTime},
};

#[derive(Parser)]
struct Options {
    /// Trace its system calls on standard error
    #[arg(long)]
    strace: bool,
    /// Show it a file or folder, as GUEST_PATH=HOST_PATH or as one path for both
    #[arg(long)]
    file: Vec<String>,
    /// Set a variable, as NAME=VALUE
    #[arg(long)]
    env: Vec<String>,
    /// A root folder to use in place of the host's system folders
    #[arg(long)]
    image: Option<PathBuf>,
    /// Its working folder
    #[arg(long)]
    cwd: Option<String>,
    #[arg(long, default_value = "jump", value_parser = ["jump", "off", "slack"])]
    warp: String,
    /// The most cluster time
    #[arg(long, default_value = "1h")]
    limit: String,
    #[arg(long, default_value = "1GiB")]
    memory: String,
    /// Print the cluster's figures at the end
    #[arg(long)]
    stats: bool,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

fn episode(options: &Options) -> Result<Episode, Box<dyn Error>> {
    let mut member = Member::new("guest", &options.command);
    for file in &options.file {
        let (guest, host) = file.split_once('=').unwrap_or((file, file));
        let path = std::path::absolute(guest)?.to_string_lossy().into_owned();
        member.files.push(GuestFile { path, source: Source::Local(std::path::absolute(host)?) });
    }
    member.env =
        options.env.iter().filter_map(|pair| pair.split_once('=')).map(|(a, b)| (a.into(), b.into())).collect();
    member.image = options.image.as_ref().map(std::path::absolute).transpose()?.map(Source::Local);
    member.memory_bytes = units::parse_size(&options.memory)?;
    (member.verdict, member.strace, member.working_dir) = (true, options.strace, options.cwd.clone());
    let warp = match options.warp.as_str() {
        "off" => Warp::Off,
        "slack" => Warp::Slack { slack_ns: lockstep_episode::limits::DEFAULT_SLACK_NS },
        _ => Warp::Jump,
    };
    Ok(Episode { warp, limit_ns: units::parse_duration(&options.limit)?, ..Episode::new("guest", vec![member]) })
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<ExitCode, Box<dyn Error>> {
    let options = Options::parse();
    let folder = tempfile::tempdir()?;
    let host =
        Host::new(HostConfig { scratch: folder.path().join("scratch"), flush_before_resume: false, network: None })?;
    let part = host.start(PartSpec {
        cluster: "guest".to_owned(),
        episode: episode(&options)?,
        hosts: Vec::new(),
        part: 0,
        placement: vec![0],
        epoch_ns: SystemTime::UNIX_EPOCH.elapsed()?.as_nanos().try_into()?,
        until_ns: None,
        steered: false,
        folder: folder.path().to_owned(),
    })?;

    let mut followed: [(_, Option<File>, Box<dyn Write>); 3] = [
        ("guest.strace", None, Box::new(io::stderr())),
        ("guest.stdout", None, Box::new(io::stdout())),
        ("guest.stderr", None, Box::new(io::stderr())),
    ];
    let mut state = part.state();
    let record = loop {
        let _ = tokio::time::timeout(Duration::from_millis(100), state.changed()).await;
        let now = state.borrow().clone();
        let _ = part.command(Command::Status).await;
        for (name, file, to) in &mut followed {
            *file = file.take().or_else(|| File::open(folder.path().join(name)).ok());
            file.as_mut().map(|file| io::copy(file, to)).transpose()?;
            to.flush()?;
        }
        if let State::Ended(record) = now {
            break record;
        }
    };
    part.remove().await;
    Ok(conclude(&record, options.stats))
}

fn conclude(record: &Record, stats: bool) -> ExitCode {
    for member in &record.members {
        member.notices.iter().for_each(|notice| eprintln!("lockstep: {}", notice.text));
        member.unsupported.iter().for_each(|(call, count)| eprintln!("lockstep: unsupported: {call} ({count})"));
        if stats {
            let seconds = |ns: u64| ns as f64 / 1e9;
            let (cluster, wall, busy) = (seconds(record.clock_ns), seconds(record.wall_ns), seconds(member.busy_ns));
            let (warps, turns) = (record.warps, member.turns);
            eprintln!("lockstep: {cluster:.6} s in {wall:.3} s, {busy:.3} s busy, {warps} warps, {turns} turns");
        }
    }
    match (record.outcome, record.members.first().and_then(|member| member.exit_code)) {
        (Some(Outcome::Pass | Outcome::Fail), Some(code)) => ExitCode::from(code as u8),
        _ => {
            eprintln!("lockstep: {}", record.reason.as_deref().unwrap_or_default());
            ExitCode::from(125)
        }
    }
}
