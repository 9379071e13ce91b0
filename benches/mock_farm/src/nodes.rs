//! The real processes of a farm that is measured.

use crate::{Flags, Result};
use lockstep_client::Client;
use procfs::process::Process;
use std::{
    net::{Ipv4Addr, TcpListener},
    path::Path,
    process::{Child, Command},
    time::Duration,
};

/// It is killed when it is dropped.
pub struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Launcher<'a> {
    pub flags: &'a Flags,
    pub folder: &'a Path,
    pub token: &'a str,
    /// That of the model of S3.
    pub endpoint: Option<String>,
}

impl Launcher<'_> {
    fn command(&self, kind: &str, name: &str) -> Command {
        let mut command = Command::new(&self.flags.lockstep);
        command.args([kind, "--data"]).arg(self.folder.join(name));
        command.env("LOCKSTEP_TOKEN", self.token).env("XDG_STATE_HOME", self.folder);
        let now_ns = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        command.env("LOCKSTEP_NEW_FARM", &lockstep_episode::units::format_date(now_ns)[..10]);
        if let Some(endpoint) = &self.endpoint {
            command.envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ALLOW_HTTP", "true")]);
            command.env("AWS_ENDPOINT", endpoint);
        }
        command
    }

    /// Returns once it answers.
    pub async fn controller(&self, name: &str) -> Result<Controller> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let model = self.flags.model_s3.then(|| crate::bucket::NAME.into());
        let objects = self.flags.objects.clone().or(model).unwrap_or_else(|| self.folder.join("objects"));
        let node =
            Node(self.command("controller", name).args(["--listen", &address, "--objects"]).arg(objects).spawn()?);
        let (process, url) = (Process::new(node.0.id() as i32)?, format!("http://{address}"));
        let client = Client::new(&url, self.token)?;
        while client.hosts().await.is_err() {
            process.cwd()?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(Controller { _node: node, process, url, client, token: self.token.to_owned() })
    }

    /// Each has a loopback address of its own, and so counts as a machine.
    pub fn agent(&self, servers: &str, number: u32) -> Result<Node> {
        let (name, address) =
            (format!("real{number:04}"), Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + 1 + number));
        let mut command = self.command("agent", &name);
        command.args(["--server", servers, "--name", &name, "--listen", &format!("{address}:0")]);
        Ok(Node(command.args(["--cores", &self.flags.cores.to_string()]).spawn()?))
    }
}

pub struct Controller {
    _node: Node,
    process: Process,
    pub url: String,
    client: Client,
    token: String,
}

impl Controller {
    /// The sum of each of these counters over its labels.
    pub async fn metrics<const N: usize>(&self, names: [&str; N]) -> Result<[f64; N]> {
        let request = self.client.http().get(format!("{}/metrics", self.url)).bearer_auth(&self.token);
        let text = request.send().await?.text().await?;
        let sum = |name| {
            let lines = text.lines().filter(|line| line.starts_with(&format!("lockstep_{name}_total")));
            lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).fold(0.0, |sum, value| sum + value)
        };
        Ok(names.map(sum))
    }

    /// In the program and in the kernel.
    pub fn cpu_seconds(&self) -> Result<[f64; 2]> {
        let stat = self.process.stat()?;
        Ok([stat.utime, stat.stime].map(|ticks| ticks as f64 / procfs::ticks_per_second() as f64))
    }

    pub async fn print_totals(&self) -> Result<()> {
        let [fenced, lost, overloaded] = self.metrics(["hosts_lost", "retries", "overloaded_seconds"]).await?;
        let mib = self.process.status()?.vmhwm.unwrap_or(0) >> 10;
        println!("{fenced} hosts fenced, {lost} attempts lost, {overloaded:.1} s overloaded, {mib} MiB at most");
        Ok(())
    }
}
