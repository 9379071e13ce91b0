//! The ports that Docker would publish on the user's machine.

use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
};

pub fn forward(ports: &BTreeMap<SocketAddr, (String, u16)>) -> Result<()> {
    for (address, target) in ports.clone() {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot publish {address}"))?;
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let target = target.clone();
                thread::spawn(move || relay(&caller, &TcpStream::connect(target)?));
            }
        });
    }
    Ok(())
}

fn relay(one: &TcpStream, other: &TcpStream) -> io::Result<()> {
    let pass = |mut from: &TcpStream, mut to: &TcpStream| {
        to.set_nodelay(true)?;
        let copied = io::copy(&mut from, &mut to);
        to.shutdown(if copied.is_ok() { Shutdown::Write } else { Shutdown::Both })
    };
    thread::scope(|scope| {
        scope.spawn(|| pass(other, one));
        pass(one, other)
    })
}
