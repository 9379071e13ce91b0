# A quiet `exec` is cut behind a proxy

- **Found by:** A tester, a model.
- **How it shows:** Behind an Ingress or a load balancer, `exec` of a command that prints nothing for the proxy's idle time (60 s by default in nginx and in Amazon's ALB) is cut off with exit 3, since neither end ever pings the WebSocket.
- **Cause:** Read. crates/farm/controller/src/http/channels.rs:179-180 pings the client only while its input is backed up. It was first seen with nginx 1.22 and `proxy_read_timeout 20s`.
- **Why it is open:** No fix has been tried yet. The tester suggested this: the controller pings an idle client's socket, as it sends empty lines on a stream of verdicts.
- **Test:** [its reproducer](../../reproducers/open/quiet-exec-is-cut-behind-an-ingress.sh).
