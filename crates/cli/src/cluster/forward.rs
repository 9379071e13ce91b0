//! `lockstep forward`: a local port that leads to a member's.

use super::{Target, exec::relay_for};
use crate::{
    exit::{Exit, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::{StreamExt, TryStreamExt};
use itertools::Itertools;
use lockstep_api::{ClusterId, ErrorKind, socket::Frame};
use lockstep_client::Client;
use rustix::net::sockopt;
use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    task::JoinSet,
};

/// A client that has vanished is noticed after a few of these, and stops holding the cluster.
const PROBE_GAP: Duration = Duration::from_secs(2);
/// Most servers have closed their own end by then.
const DESERTION_GAP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Forward {
    #[command(flatten)]
    target: Target,
    /// Such as etcd0:2379. No warp happens while a connection is in use
    #[arg(value_name = "MEMBER:PORT", value_parser = parse_port, help_heading = None)]
    to: (String, u16),
    /// The local address. A loopback address serves only your own programs. Any other address serves everyone who can
    /// reach it
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0", help_heading = None)]
    listen: SocketAddr,
    /// A paused cluster runs until this hold of the Python client ends
    #[arg(long, hide = true)]
    hold: Option<u64>,
    /// End when standard input, a pipe from the parent, closes
    #[arg(long, hide = true)]
    supervised: bool,
}

fn parse_port(text: &str) -> Result<(String, u16), &'static str> {
    let parsed = text.rsplit_once(':').and_then(|(member, port)| Some((member.to_owned(), port.parse().ok()?)));
    parsed.ok_or("write a member and a port, such as etcd0:2379")
}

impl Forward {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let is_supervised = self.supervised;
        tokio::select! {
            served = self.listen(printer) => served,
            closed = crate::nodes::parent_gone(), if is_supervised => Ok(closed?),
        }
    }

    /// Serves until it is interrupted, or the cluster ends.
    async fn listen(self, printer: Printer) -> Result<()> {
        let (client, id, (member, port)) = (self.target.client()?, self.target.id, self.to);
        let may_read = match client.status(id).await.map(|cluster| cluster.members) {
            Ok(members) if !members.contains_key(&member) => {
                let message = format!("the cluster has no member `{member}`, only {}", members.keys().join(", "));
                return Err(Exit::BAD_INPUT.because(message));
            }
            Err(error) if error.kind == ErrorKind::Forbidden => {
                client.check_ports(id, &member, false).await.map(|()| false)?
            }
            members => members.map(|_| true)?,
        };
        let refused = |error| Exit::BAD_INPUT.because(format!("cannot listen on {}: {error}", self.listen));
        let listener = TcpListener::bind(self.listen).await.map_err(refused)?;
        // Until a reply is whole, any end gives its client a reset, so that it takes no cut reply for a whole one.
        // Connections inherit this, even those that are never accepted.
        sockopt::set_socket_linger(&listener, Some(Duration::ZERO)).map_err(io::Error::from)?;
        crate::nodes::allow_many_descriptors()?;
        let address = listener.local_addr()?;
        let mut interrupt = Interrupt::catch()?;
        printer.value(&serde_json::json!({ "address": address }), || address)?;

        let (mut connections, is_private) = (JoinSet::new(), address.ip().is_loopback());
        let mut ended = std::pin::pin!(async {
            match may_read {
                true => client.wait(id).await.map(|cluster| format!(": {}", super::show::headline(&cluster))),
                false => client.check_ports(id, &member, true).await.map(|()| String::new()),
            }
        });
        loop {
            tokio::select! {
                local = accept(&listener) => {
                    connections.spawn(serve(local, is_private, client.clone(), id, member.clone(), port, self.hold));
                }
                Some(Ok(served)) = connections.join_next() => {
                    served.unwrap_or_else(|failure| eprintln!("a connection ended: {}", failure.message));
                }
                how = &mut ended => {
                    eprintln!("the cluster has ended{}", how?);
                    // A member's last reply may still be on its way to a client.
                    return interrupt.or(async { Ok(connections.join_all().await) }).await.map(drop);
                }
                () = interrupt.arrived() => return Ok(()),
            }
        }
    }
}

/// With no descriptor left, new clients wait, and the others are still served.
async fn accept(listener: &TcpListener) -> (TcpStream, Instant) {
    loop {
        match listener.accept().await {
            Ok((local, _)) => return (local, Instant::now()),
            Err(error) => eprintln!("cannot take a connection now: {error}"),
        }
        tokio::time::sleep(PROBE_GAP).await;
    }
}

/// The user of each of this machine's sockets, by its own end and the other. One that has been closed has none.
type Users = HashMap<[(IpAddr, u16); 2], Option<u32>>;

fn plain(address: SocketAddr) -> (IpAddr, u16) {
    (address.ip().to_canonical(), address.port())
}

fn read_users() -> procfs::ProcResult<Users> {
    // A machine with no IPv6 has no table for it.
    let over_ipv6 = match procfs::net::tcp6() {
        Err(procfs::ProcError::NotFound(_)) => Vec::new(),
        table => table?,
    };
    let all = procfs::net::tcp()?.into_iter().chain(over_ipv6);
    Ok(all.map(|it| ([it.local_address, it.remote_address].map(plain), (it.inode != 0).then_some(it.uid))).collect())
}

/// The user whose socket is the other end of a connection within this machine.
fn peer_user(stream: &TcpStream, accepted: Instant) -> io::Result<Option<u32>> {
    peer_entry(stream, accepted).map(Option::flatten)
}

/// What a reading that began after this moment has for that socket.
fn peer_entry(stream: &TcpStream, since: Instant) -> io::Result<Option<Option<u32>>> {
    /// A reading can take a tenth of a second, so connections share it.
    static LAST: Mutex<Option<(Instant, Users)>> = Mutex::new(None);
    let mut last = LAST.lock().expect("no reader panics");
    let (_, users) = match &mut *last {
        Some(reading) if reading.0 > since => reading,
        stale => stale.insert((Instant::now(), read_users().map_err(io::Error::other)?)),
    };
    Ok(users.get(&[stream.peer_addr()?, stream.local_addr()?].map(plain)).copied())
}

async fn serve(
    (mut local, accepted): (TcpStream, Instant),
    is_private: bool,
    client: Client,
    id: ClusterId,
    member: String,
    port: u16,
    hold: Option<u64>,
) -> Result<()> {
    if is_private && peer_user(&local, accepted)? != Some(rustix::process::geteuid().as_raw()) {
        return Err(Exit::BAD_INPUT.because("it was refused, since no program of yours has it open"));
    }
    local.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&local, true).map_err(io::Error::from)?;
    sockopt::set_tcp_keepidle(&local, PROBE_GAP).map_err(io::Error::from)?;
    sockopt::set_tcp_keepintvl(&local, PROBE_GAP).map_err(io::Error::from)?;
    let (sink, frames) = client.connect(id, &member, port, hold).await?;
    let twin = Arc::new(TcpStream::from_std(local.as_fd().try_clone_to_owned()?.into())?);
    let watched = twin.clone();
    // A reset would throw away what the client has yet to read.
    let frames = frames.inspect_ok(move |frame| {
        if matches!(frame, Frame::OutputEnd | Frame::Exit(_)) {
            let _ = sockopt::set_socket_linger(&twin, None);
        }
    });
    let (input, output) = local.split();
    tokio::select! {
        relayed = relay_for(deserted(watched.clone()), (sink, frames.boxed()), input, output, tokio::io::sink()) => relayed.map(drop),
        error = broken(&watched) => Err(error.into()),
    }
}

/// Returns once a client whose input has ended is known to have closed its socket, and not only half of it.
/// A reading may miss a socket, so only one that is listed with no user counts. Another machine resets a probe in the end.
async fn deserted(local: Arc<TcpStream>) {
    while local.peer_addr().is_ok() {
        let (since, local) = (Instant::now(), local.clone());
        tokio::time::sleep(DESERTION_GAP).await;
        if let Ok(Ok(Some(None))) = tokio::task::spawn_blocking(move || peer_entry(&local, since)).await {
            return;
        }
    }
}

/// Returns if a client is cut off, which a read cannot show while the member takes no input. What a client sent before
/// it closed in order is still to be delivered.
async fn broken(local: &TcpStream) -> io::Error {
    let _ = local.ready(Interest::ERROR).await;
    match sockopt::socket_error(local) {
        Ok(Err(errno)) if errno != rustix::io::Errno::PIPE => errno.into(),
        _ => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Stdio;

    #[tokio::test]
    async fn a_connection_belongs_to_the_user_who_has_it_open() {
        let own = rustix::process::geteuid().as_raw();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = format!("exec cat 3<>/dev/tcp/127.0.0.1/{}", listener.local_addr().unwrap().port());
        // Only root can be somebody else.
        for user in [own].into_iter().chain((own == 0).then_some(65534)) {
            let mut command = tokio::process::Command::new("bash");
            let mut client = command.args(["-c", &connect]).uid(user).stdin(Stdio::piped()).spawn().unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            assert_eq!(peer_user(&stream, Instant::now()).unwrap(), Some(user));
            client.wait().await.unwrap();
            assert_eq!(peer_user(&stream, Instant::now()).unwrap(), None);
        }
    }

    #[tokio::test]
    async fn connections_that_have_waited_together_share_one_reading() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let clients = [(); 2].map(|()| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let (first, second) = (accept(&listener).await, accept(&listener).await);
        let user = peer_user(&first.0, first.1).unwrap().unwrap();
        drop(clients);
        assert_eq!(peer_user(&second.0, second.1).unwrap(), Some(user));
    }
}
