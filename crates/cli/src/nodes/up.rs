//! `lockstep up`.

use super::{
    controller::{self, Retention, STORE_FILE},
    identity::{Choices, DAY, notes_of_folder},
    local::Starting,
    page::PageFlags,
    temporary,
};
use crate::{
    exit::{Exit, Failure, Result},
    print::{Printer, shell_word},
};
use lockstep_client::Client;
use lockstep_controller::{Config, DiskSharing, Earlier, FILES, Identity, Lasting, Objects, Page, make_folder};
use std::{
    fs,
    io::{self, IsTerminal, Write},
    net::{SocketAddr, TcpListener},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

pub const TOKEN_FILE: &str = "token";
/// While it is there, the token is one that no farm in this folder has had, and a restore replaces it.
pub const UNUSED_TOKEN_FILE: &str = "token-is-unused";
pub const ENV_FILE: &str = "env";
const TOKEN_LOOK_GAP: Duration = Duration::from_millis(500);
const ENV_START: &str = "export LOCKSTEP_SERVER=";
pub const PORT_FILE: &str = "last-port";

#[derive(clap::Args)]
pub struct Up {
    /// How many agents to start
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(0..=2000))]
    hosts: u16,
    /// The folder that keeps the farm's queue and results for its next start. Without it the farm is thrown away at the end
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Where the API listens; port 0 means the port used last time, or else any free port. On any address but loopback
    /// it accepts only TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[command(flatten)]
    retention: Retention,
    #[command(flatten)]
    choices: Choices,
    /// Be a temporary farm, which has no marker file, and ends when standard input, a pipe from the parent, closes
    #[arg(long, hide = true, requires = "data")]
    supervised: bool,
    /// Remove the farm's folder at the end, which a parent that was killed cannot do
    #[arg(long, hide = true, requires = "supervised")]
    remove_data: bool,
    #[command(flatten)]
    page: PageFlags,
}

impl Up {
    fn lasting(&self, data: &Path) -> Result<Lasting> {
        let identity = |until| -> Result<_> {
            Ok(Identity::new(vec![notes_of_folder(data)?], self.choices.forgotten.clone(), until)?
                .giving_up_deleted()?)
        };
        let mut own = identity(self.choices.may_begin_until())?;
        if !controller::has_store(data)
            && let Err(refusal) = own.check_may_be_new()
        {
            // A yes stands for the flag, and so overrules no marker file and no mount that is awaited.
            own = identity(SystemTime::now() + DAY)?;
            own.check_may_be_new()?;
            if !is_new_farm_wanted(data)? {
                return Err(refusal
                    .kind
                    .because(format!("{refusal}. For a farm to throw away, leave out --data"))
                    .into());
            }
        }
        let (earlier, data) = (Some(Earlier::in_file(data.join(STORE_FILE))), Some(data.to_owned()));
        Ok(Lasting { identity: own, earlier, data, is_alone: true, waits: false })
    }

    /// Open pages, printed links and other shells' variables all name the last port.
    fn listen(&self, data: &Path) -> Result<(TcpListener, String)> {
        let note = data.join(PORT_FILE);
        let last =
            fs::read_to_string(&note).ok().and_then(|port| port.parse().ok()).filter(|_| self.listen.port() == 0);
        let again = last.and_then(|port| controller::listen(SocketAddr::new(self.listen.ip(), port)).ok());
        let (listener, url) = again.map_or_else(|| controller::listen(self.listen), Ok)?;
        // A farm starts on a full disk too.
        let _ = fs::write(&note, listener.local_addr()?.port().to_string());
        Ok((listener, url))
    }

    pub fn run(self, printer: Printer) -> Result<Exit> {
        super::start_logging(printer, "warn")?;
        match &self.data {
            Some(data) => self.serve(data, (!self.supervised).then(|| self.lasting(data)).transpose()?, printer),
            None => self.serve(temporary::folder()?.path(), None, printer),
        }
    }

    fn serve(&self, data: &Path, lasting: Option<Lasting>, printer: Printer) -> Result<Exit> {
        let lasts = lasting.is_some();
        let lock = make_folder(data, lasts).and_then(|()| fs::File::open(data));
        let lock = lock.map_err(Failure::bad_path(data))?;
        let taken = |_| Exit::BAD_INPUT.because(format!("cannot use {}: another farm has it", data.display()));
        lock.try_lock().map_err(taken)?;
        let (env, token_file) = (data.join(ENV_FILE), data.join(TOKEN_FILE));
        if env.exists() && !is_farms_env(&env) {
            return Err(Exit::BAD_INPUT.because(format!("{} is not a farm's; choose another --data", env.display())));
        }
        let _ = fs::remove_file(&env);
        if !token_file.exists() {
            write_secret(&token_file, &lockstep_api::random_name()).map_err(Failure::writing(&token_file))?;
        }
        let token = fs::read_to_string(&token_file).map_err(Failure::bad_path(&token_file))?.trim().to_owned();
        controller::check_token(&token, self.listen)?;
        let sharing = if lasts { DiskSharing::Lasting } else { DiskSharing::Temporary };
        let folder = data.join("objects");
        let objects = Objects::beside_agents(&folder, sharing)?;
        let flags = if lasts { vec!["--uploads".into(), folder.join(FILES).into()] } else { Vec::new() };
        let (listener, url) = self.listen(data)?;
        let variables = format!("{ENV_START}{url}\nexport LOCKSTEP_TOKEN={}\n", shell_word(&token));
        let (page, code) = (self.page.open(|error| error)?, lockstep_api::random_name());
        let link = format!("{}{}", page.url.as_ref().unwrap_or(&url), lockstep_page::links::with_code(&code));
        let mut starts_over = false;
        let agents = std::cell::Cell::new(None);
        let node = async {
            let starting = Starting::agents(self.hosts.into(), &url, &token, data, flags)?;
            let client = Client::new(&url, &token)?;
            let config = Config {
                objects,
                token: token.clone(),
                url: url.clone(),
                retention: self.retention.time,
                may_differ: Vec::new(),
                audit_share: 0.0,
                shares_files: false,
                version: &lockstep_agent::VERSION,
                has_own_hosts: self.hosts > 0,
                memory_bytes: lockstep_agent::memory_bytes(),
                lasting,
                page: Page { code: Some(code), ..page },
            };
            let (started, mut tasks) = starting.serve(listener, config, &client).await?;
            agents.set(Some(started));
            let _ = fs::remove_file(data.join(UNUSED_TOKEN_FILE));
            write_secret(&env, &variables).map_err(Failure::writing(&env))?;
            printer.value(
                &serde_json::json!({ "server": url, "token": token, "hosts": self.hosts, "env": env.to_string_lossy(), "page": link }),
                || {
                    let env = shell_word(&Path::new(".").join(&env).to_string_lossy());
                    format!(
                        "A farm of {} host(s) is up at {url}. To use it, run this in another shell:\n  . {env}\n\
                         To see its page, open this link, which works once:\n  {link}",
                        self.hosts
                    )
                },
            )?;
            tokio::select! {
                ended = tasks.join_next() => Ok(ended.transpose().map_err(lockstep_api::Error::from)?.unwrap_or(Ok(()))?),
                closed = super::parent_gone(), if self.supervised => Ok(closed?),
                () = await_restored_token(&env, &token_file, &token), if lasts => {
                    starts_over = true;
                    Ok(())
                }
            }
        };
        let tidy = async {
            if let Some(agents) = agents.take() {
                agents.end_in_good_order().await;
            }
        };
        let threads = controller::threads();
        let ended = if lasts { super::run_node(threads, node, async {}, tidy) } else { super::serve(threads, node) };
        drop(agents.take());
        let _ = if self.remove_data { fs::remove_dir_all(data) } else { fs::remove_file(&env) };
        if starts_over {
            return Err(Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec().into());
        }
        ended
    }
}

/// Asks at the terminal. Where there is none, the answer is no.
fn is_new_farm_wanted(data: &Path) -> io::Result<bool> {
    if !io::stdin().is_terminal() || !io::stderr().is_terminal() {
        return Ok(false);
    }
    write!(
        io::stderr(),
        "There is no farm in {}. If its disk is mounted, start a new one there? [y/N] ",
        data.display()
    )?;
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(&*answer.trim().to_lowercase(), "y" | "yes"))
}

pub fn is_farms_env(file: &Path) -> bool {
    super::kept::start_of(file).starts_with(ENV_START)
}

/// A restore that puts another farm in this one's place brings its token, and deletes the variables that name the old one.
async fn await_restored_token(env: &Path, file: &Path, token: &str) {
    while env.exists() || !fs::read_to_string(file).is_ok_and(|text| text.trim() != token) {
        tokio::time::sleep(TOKEN_LOOK_GAP).await;
    }
}

/// The file appears whole, and only its owner can read it.
pub fn write_secret(path: &Path, text: &str) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}
