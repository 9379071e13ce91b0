data_dir             = "/var/lib/nomad"
disable_update_check = true

server {
  enabled          = true
  bootstrap_expect = 3
  server_join {
    retry_join     = ["server0", "server1", "server2"]
    retry_interval = "1s"
  }
}
