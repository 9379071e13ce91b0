//! A farm put together node by node, as on real machines, so that a test can break any one of them.

use super::{BINARY, Running, Scratch, eventually};
use serde_json::Value;
use std::{
    collections::BTreeSet,
    io::{BufRead, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket},
    process::{Command, Stdio},
    time::Duration,
};
use tokio::net::TcpSocket;

pub const TOKEN: &str = "a-token-that-is-long-enough-for-tls";
const FIRST_CONTROLLER_PORT: usize = 7480;

/// One member that sleeps through this much real time, and then exits with the code.
pub fn napper(name: &str, seconds: f64, code: i32) -> String {
    format!(
        "name = '{name}'\nwarp = 'off'\n[[member]]\nname = 'm'\nverdict = true\n\
         command = ['sh', '-c', 'sleep {seconds}; echo woke; exit {code}']\n"
    )
}

/// One member that leaves a result of this size, prints as a napper does, and exits with the code.
pub fn leaver(name: &str, bytes: usize, code: i32) -> String {
    format!(
        "name = '{name}'\n[[member]]\nname = 'm'\nverdict = true\nresults = ['/left']\n\
         command = ['sh', '-c', 'head -c {bytes} /dev/urandom > /left; echo woke; exit {code}']\n"
    )
}

/// Two members on two hosts that warp flat out, and never end.
pub const SPREAD_TICKERS: &str = "spread = 2\nlimit = '3000d'\n[[member]]\nname = 'm'\ncount = 2\n\
                                  command = ['sh', '-c', 'while sleep 1; do :; done']\n";

/// A port that Linux gives nobody else while the socket lives. A server can still listen on it, with `SO_REUSEADDR`.
pub fn reserve_port(address: Ipv4Addr) -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).and_then(|()| socket.bind((address, 0).into())).unwrap();
    let bound = socket.local_addr().unwrap();
    (socket, bound)
}

pub struct Nodes {
    scratch: Scratch,
    s3_claim: Option<UdpSocket>,
    /// A loopback address of this test's own, so that its ports are free and stay the same over restarts.
    pub address: Ipv4Addr,
}

impl Nodes {
    /// Commands are pointed at this many controllers, none of which is running yet.
    pub fn new(controllers: usize) -> Self {
        let [_, a, b, c] = std::process::id().to_be_bytes();
        static TESTS: std::sync::atomic::AtomicU8 = std::sync::atomic::AtomicU8::new(1);
        let test = TESTS.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let address = Ipv4Addr::new(127, a.wrapping_add(test.wrapping_mul(7)), b, c);
        let mut nodes = Self { scratch: Scratch::new(), s3_claim: None, address };
        let urls: Vec<_> =
            (0..controllers).map(|index| format!("http://{}", nodes.controller_address(index))).collect();
        nodes.scratch.set_env("LOCKSTEP_SERVER", &urls.join(","));
        nodes.scratch.set_env("LOCKSTEP_TOKEN", TOKEN);
        // Dropping an agent sends it SIGTERM.
        nodes.scratch.set_env("LOCKSTEP_NOTICE", "0s");
        nodes
    }

    pub fn set_env(&mut self, name: &str, value: &str) {
        self.scratch.set_env(name, value);
    }

    pub fn controller_address(&self, index: usize) -> String {
        format!("{}:{}", self.address, FIRST_CONTROLLER_PORT + index)
    }

    pub fn controller(&self, index: usize, flags: &[&str]) -> Running {
        let listen = self.controller_address(index);
        let running = spawn(self.command(&[&["controller", "--listen", &listen], flags].concat()));
        eventually("the controller is ready", || self.get(index, "/readyz").filter(|answer| answer.contains("200 OK")));
        running
    }

    /// Starts a controller, and waits until it knows of the leader at this URL, which may be out of its reach.
    pub fn follower(&self, index: usize, flags: &[&str], leader: &str) -> Running {
        let running =
            spawn(self.command(&[&["controller", "--listen", &self.controller_address(index)], flags].concat()));
        eventually("the controller follows", || self.get(index, "/readyz").filter(|answer| answer.contains(leader)));
        running
    }

    /// Starts an agent with a machine's worth of cores to itself, and waits until it has joined.
    pub fn agent(&self, name: &str, cores: usize) -> Running {
        let running = spawn(self.command(&["agent", "--name", name, "--data", name, "--cores", &cores.to_string()]));
        eventually("the agent has joined", || self.host(name).filter(|host| host["pid"] == running.0.id()));
        running
    }

    /// With an address of its own, an agent counts as another machine. The tests' hooks heed its files `NAME.HOOK`.
    pub fn machine(&self, name: &str, cores: usize) -> Running {
        let (listen, cores) = (format!("127.0.0.{}:0", name.as_bytes()[0]), cores.to_string());
        let mut command =
            self.command(&["agent", "--name", name, "--data", name, "--cores", &cores, "--listen", &listen]);
        command.env("LOCKSTEP_MISCOMPUTING_FILE", format!("{name}.miscomputes"));
        command.env("LOCKSTEP_STARVING_FILE", format!("{name}.starves"));
        command.env("LOCKSTEP_FIREWALL_FILE", format!("{name}.refuses"));
        let running = spawn(command);
        eventually("the agent has joined", || self.host(name).filter(|host| host["pid"] == running.0.id()));
        running
    }

    /// The agent `small`, with a disk of 48 MiB in namespaces that need no root. It runs as an ordinary user in them.
    pub fn agent_on_a_small_disk(&self) -> Running {
        let script = "mkdir -p small && mount -t tmpfs -o size=48m none small && \
                  exec unshare --map-user=1000 --map-group=1000 \"$0\" agent --name small --data small";
        let running = spawn(self.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", script, BINARY]));
        self.await_host("small", "state", "up");
        running
    }

    /// How many warps an agent's log of a cluster has. It needs no controller.
    pub fn logged_warps(&self, agent: &str, cluster: &str) -> u64 {
        let folder = self.parts_folder(agent).join(cluster).join(lockstep_agent::WARPS_FOLDER);
        lockstep_agent::warp_log::read(&folder).unwrap().end.seq
    }

    /// The whole response to a `GET` from one controller, with no failover.
    pub fn get(&self, controller: usize, path: &str) -> Option<String> {
        self.ask(controller, "GET", path)
    }

    pub fn ask(&self, controller: usize, method: &str, path: &str) -> Option<String> {
        http(
            &self.controller_address(controller),
            &format!("{method} {path} HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer {TOKEN}\r\n\r\n"),
            // A controller that leaves a request unanswered must not get a second try.
            None,
        )
        .map(without_chunks)
    }

    /// The first controller's answer to a request with a body, which may be an error.
    pub fn call(&self, method: &str, path: &str, body: &Value) -> Value {
        let head = format!("Authorization: Bearer {TOKEN}\r\nContent-Type: application/json");
        let length = body.to_string().len();
        let request = format!("{method} {path} HTTP/1.0\r\n{head}\r\nContent-Length: {length}\r\n\r\n{body}");
        let response = http(&self.controller_address(0), &request, None).unwrap();
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    pub fn metric(&self, controller: usize, name: &str) -> f64 {
        let metrics = self.get(controller, "/metrics").unwrap();
        metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap_or(0.0)
    }

    pub fn leader(&self, among: &[usize]) -> usize {
        let leads = |index: &usize| self.get(*index, "/readyz").is_some_and(|answer| answer.ends_with("leading\n"));
        eventually("a controller leads", || among.iter().copied().find(leads))
    }

    pub fn host(&self, name: &str) -> Option<Value> {
        self.lockstep(&["hosts", "--json"]).json_lines().into_iter().find(|host| host["name"] == name)
    }

    pub fn await_host(&self, name: &str, key: &str, value: impl Into<Value>) {
        let value = value.into();
        eventually(&format!("{name} has {key} {value}"), || self.host(name).filter(|host| host[key] == value));
    }

    pub fn submit(&self, batch: &str, episode: &str, flags: &[&str]) {
        let file = format!("{batch}.toml");
        self.write(&file, episode).lockstep(&[&["run", &file, "--detach", "--batch", batch], flags].concat()).ok();
    }

    pub fn batch(&self, batch: &str) -> Value {
        self.lockstep(&["batches", batch, "--json"]).json()
    }

    pub fn await_verdicts(&self, batch: &str, more: u64) {
        let passed = || self.batch(batch)["passed"].as_u64().unwrap();
        let before = passed();
        eventually("more episodes have passed", || (passed() >= before + more).then_some(()));
    }

    /// Waits for a batch to end, checks that no episode has two verdicts, and gives their reports.
    pub fn collect(&self, batch: &str, exit_code: i32) -> Vec<Value> {
        let collected = self.lockstep(&["collect", batch, "--out", "out", "--json"]).exits(exit_code);
        let reports: Vec<Value> = collected.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let folders: BTreeSet<_> = reports.iter().map(|report| report["folder"].as_str().unwrap()).collect();
        assert_eq!(folders.len(), reports.len(), "an episode has two verdicts");
        reports
    }

    pub fn start(&self, episode: &str) -> String {
        self.write("started.toml", episode).lockstep(&["start", "started.toml"]).ok()
    }

    /// Starts an etcd that has only the member 0.
    pub fn lone_etcd(&self) -> Running {
        let (url, peer) = (self.etcd_url(0), format!("http://{}:2480", self.address));
        let urls = ["--listen-client-urls", &url, "--advertise-client-urls", &url, "--listen-peer-urls", &peer];
        let mut command = self.other_command("etcd", &urls);
        command.stderr(Stdio::null());
        spawn(command)
    }

    pub fn etcd_url(&self, index: usize) -> String {
        format!("http://{}:{}", self.address, 2379 + index)
    }

    /// Starts a real S3 server with the bucket `farm`, and points later controllers at it.
    pub fn s3(&mut self) -> Killed {
        let (address, folder) = (self.address.to_string(), self.path("s3"));
        std::fs::create_dir(&folder).unwrap();
        let keys = [("AWS_ACCESS_KEY_ID", "farm"), ("AWS_SECRET_ACCESS_KEY", "secret")];
        let mut command = Command::new("weed");
        command.args(["mini", "-admin.ui=false", "-webdav=false", "-master.telemetry=false"]);
        command.args([format!("-ip={address}"), format!("-ip.bind={address}"), format!("-dir={}", folder.display())]);
        // The server names sockets in /tmp after its ports, so they must differ from those of a test that runs beside this one.
        let claim = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
        self.s3_claim = (10_000 + std::process::id() as u16 % 900 * 10..20_000).step_by(10).find_map(claim);
        let base = self.s3_port();
        let services = ["s3.port", "filer.port", "master.port", "volume.port", "admin.port"];
        command
            .args(services.iter().zip(base..).map(|(service, port)| format!("-{service}={port}")))
            .arg("-s3.port.iceberg=0");
        command.envs(keys).current_dir(&folder).stderr(Stdio::null());
        let server = Killed(spawn(command));
        let endpoint = format!("http://{address}:{base}");
        for (name, value) in keys.into_iter().chain([("AWS_ENDPOINT", endpoint.as_str()), ("AWS_ALLOW_HTTP", "true")]) {
            self.scratch.set_env(name, value);
        }
        // While it starts, this server can take a connection and sit on it for minutes.
        let patience = Some(Duration::from_secs(10));
        let make_bucket = "POST /buckets/farm/ HTTP/1.0\r\nContent-Length: 0\r\n\r\n";
        eventually("the bucket is made", || {
            http(&format!("{address}:{}", base + 1), make_bucket, patience).filter(|answer| answer.contains("201"))
        });
        eventually("S3 answers", || http(&format!("{address}:{base}"), "GET / HTTP/1.0\r\n\r\n", patience));
        server
    }

    /// Deletes all under a prefix of that bucket.
    pub fn empty_s3(&self, prefix: &str) {
        let request = format!("DELETE /buckets/farm/{prefix}?recursive=true HTTP/1.0\r\n\r\n");
        assert!(http(&format!("{}:{}", self.address, self.s3_port() + 1), &request, None).unwrap().contains("204"));
    }

    fn s3_port(&self) -> u16 {
        self.s3_claim.as_ref().unwrap().local_addr().unwrap().port()
    }
}

impl std::ops::Deref for Nodes {
    type Target = Scratch;
    fn deref(&self) -> &Scratch {
        &self.scratch
    }
}

/// A process that takes too long over a polite stop.
pub struct Killed(pub Running);

impl Drop for Killed {
    fn drop(&mut self) {
        kill(&mut self.0);
    }
}

pub fn spawn(mut command: Command) -> Running {
    Running(command.stdout(Stdio::null()).spawn().unwrap_or_else(|error| panic!("{command:?}: {error}")))
}

pub fn kill(process: &mut Running) {
    process.0.kill().unwrap();
    process.0.wait().unwrap();
}

fn without_chunks(answer: String) -> String {
    let parts = answer.split_once("\r\n\r\n").filter(|(head, _)| head.contains("transfer-encoding: chunked"));
    let Some((head, body)) = parts else { return answer };
    let (mut whole, mut rest) = (format!("{head}\r\n\r\n").into_bytes(), body.as_bytes());
    while let Some(Ok(size)) = rest
        .by_ref()
        .lines()
        .find_map(|line| Some(line.ok()?).filter(|it| !it.is_empty()))
        .map(|line| u64::from_str_radix(&line, 16))
    {
        rest.by_ref().take(size).read_to_end(&mut whole).unwrap();
    }
    String::from_utf8(whole).unwrap()
}

fn http(address: &str, request: &str, patience: Option<Duration>) -> Option<String> {
    let (mut stream, mut answer) = (TcpStream::connect(address).ok()?, String::new());
    stream.set_read_timeout(patience).ok()?;
    stream.write_all(request.as_bytes()).ok()?;
    stream.read_to_string(&mut answer).ok().map(|_| answer)
}
