//! Copies of the files that kubeadm is about to change. It flushes nothing, so a power loss can leave any of them empty.

use crate::programs::{command, run};
use anyhow::Result;
use std::fs;

pub struct Backup {
    path: &'static str,
    /// From the root, as patterns of the shell.
    files: &'static str,
}

/// What the episode has put in kubeadm's folders, such as a kind file's mounts.
pub const BEFORE_JOINING: Backup =
    Backup { path: "/var/lib/lockstep/before-joining.tar", files: "etc/kubernetes var/lib/kubelet" };
pub const BEFORE_UPGRADE: Backup = Backup {
    path: "/var/lib/lockstep/before-upgrade.tar",
    files: "etc/kubernetes var/lib/kubelet/*.yaml var/lib/kubelet/*.env",
};

impl Backup {
    /// One that is there already stays.
    pub async fn make(&self) -> Result<()> {
        let make = "mkdir -p etc/kubernetes var/lib/kubelet var/lib/lockstep; busybox tar -cf $0.new $1; sync; mv $0.new $0; sync";
        if fs::exists(self.path)? { Ok(()) } else { self.shell(make).await }
    }

    /// If there is one, it takes the place of those files. The kubelet must have no volumes in them.
    pub async fn restore(&self) -> Result<()> {
        if fs::exists(self.path)? { self.shell("rm -rf $1; busybox tar -xf $0").await } else { Ok(()) }
    }

    /// Brings its files back, and leaves others.
    pub async fn unpack(&self) -> Result<()> {
        self.shell("busybox tar -xf $0").await
    }

    pub async fn discard(&self) -> Result<()> {
        if fs::exists(self.path)? { self.shell("sync; rm $0; sync").await } else { Ok(()) }
    }

    async fn shell(&self, script: &str) -> Result<()> {
        run(command("sh", &["-ec", script, self.path, self.files]).current_dir("/")).await
    }
}
