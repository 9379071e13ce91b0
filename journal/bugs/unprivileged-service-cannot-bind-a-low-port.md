# An unprivileged service cannot bind a low port

- **Found by:** A model, with a server on port 80 under `cap_drop: [ALL]`, as root and as another user.
- **Cause:** Docker sets `net.ipv4.ip_unprivileged_port_start` to 0 in each container with a network of its own. A service has Linux's 1024.
- **Fix:** Each service's `sysctls` begin with that value, and with Docker's `ping_group_range`.
- **Test:** `a_service_is_confined_as_its_keys_say`.
