# An unprivileged service cannot bind a low port

- **Found by:** A model, with a server on port 80 under `cap_drop: [ALL]`, as root and as another user.
- **Cause:** Docker sets `net.ipv4.ip_unprivileged_port_start` to 0 in each container with a network of its own. A service has Linux's 1024.
- **Considered, and not built:** To begin each service's `sysctls` with that value. Set by hand, it works. Docker also opens `ping_group_range` to all.
