data_dir             = "/var/lib/nomad"
disable_update_check = true

client {
  enabled = true
  servers = ["server0", "server1", "server2"]

  # By default each task gets a copy of all of /usr.
  chroot_env {
    "/bin/busybox" = "/bin/busybox"
    "/etc/passwd"  = "/etc/passwd"
  }
}
