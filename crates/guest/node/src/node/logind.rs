//! As much of systemd's logind and of D-Bus as the kubelet's graceful shutdown uses. The kubelet then stops the pods itself.

use super::listen;
use anyhow::Result;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::{io::AsyncReadExt, net::unix::pipe};
use zbus::{Connection, Guid, connection, fdo, interface, zvariant::OwnedFd};

pub const SOCKET: &str = "/run/lockstep-node/bus";
const MANAGER_PATH: &str = "/org/freedesktop/login1";

#[derive(Default)]
struct Clients {
    connections: Vec<Connection>,
    /// Each ends when its holder closes the other end.
    locks: Vec<pipe::Receiver>,
}

#[derive(Clone, Default)]
pub struct Logind(Arc<Mutex<Clients>>);

struct Bus;

#[interface(name = "org.freedesktop.DBus")]
impl Bus {
    fn hello(&self) -> &str {
        ":1.1"
    }

    /// Every client gets the one signal that there is.
    fn add_match(&self, _rule: &str) {}
}

#[interface(name = "org.freedesktop.login1.Manager")]
impl Logind {
    /// Only the `grace` of the fault bounds a shutdown.
    #[zbus(property, name = "InhibitDelayMaxUSec")]
    fn inhibit_delay_max_usec(&self) -> u64 {
        365 * 86_400 * 1_000_000
    }

    fn inhibit(&self, _what: &str, _who: &str, _why: &str, _mode: &str) -> fdo::Result<OwnedFd> {
        let failed = |error: std::io::Error| fdo::Error::IOError(error.to_string());
        let (held, lock) = pipe::pipe().map_err(failed)?;
        self.clients().locks.push(lock);
        Ok(held.into_blocking_fd().map_err(failed)?.into())
    }
}

impl Logind {
    fn clients(&self) -> MutexGuard<'_, Clients> {
        self.0.lock().expect("a panic ends the program")
    }

    pub async fn serve(&self) -> Result<()> {
        let listener = listen(SOCKET)?;
        loop {
            let builder = connection::Builder::unix_stream(listener.accept().await?.0).server(Guid::generate())?.p2p();
            let builder = builder.serve_at("/org/freedesktop/DBus", Bus)?.serve_at(MANAGER_PATH, self.clone())?;
            match builder.build().await {
                Ok(connection) => self.clients().connections.push(connection),
                Err(error) => eprintln!("lockstep: the kubelet will not hear of a shutdown: {error}"),
            }
        }
    }

    /// Announces a shutdown, and waits until nobody holds it up.
    pub async fn shut_down(&self) {
        let Clients { connections, locks } = std::mem::take(&mut *self.clients());
        for connection in &connections {
            let manager = "org.freedesktop.login1.Manager";
            // A kubelet that has ended holds no lock either.
            let _ = connection.emit_signal(None::<&str>, MANAGER_PATH, manager, "PrepareForShutdown", &true).await;
        }
        for mut lock in locks {
            let _ = lock.read_to_end(&mut Vec::new()).await;
        }
    }
}
