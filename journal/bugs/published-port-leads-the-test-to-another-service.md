# A published port led the test to another service

- **Found by:** A tester, which was a model.
- **How it showed:** Two services published one port on 127.0.0.1 and 127.0.0.2, and the second answered on the first
  address. Replicas that shared a range got only its first port.
- **Cause:** Addresses were dropped, the last service won, and only the first replica was looked at.
- **Fix:** A port keeps its loopback address, each replica takes a free port of its range, and a clash is refused. See
  [the design](../other-tools-input.md).
- **Test:** `each_published_port_leads_where_docker_compose_says`.
