# A dead first name server cuts a machine off from the farm

- **Found by:** A tester, a model.
- **How it shows:** While the first of a machine's name servers is down, so that each lookup takes the resolver's usual 5 s, no command and no agent can connect to a controller by its name, however long it tries. Other programs, such as curl, only connect late.
- **Cause:** Read. crates/farm/client/src/lib.rs:54 has CONNECT_TIMEOUT of 2 s, which in reqwest covers the lookup, the proxy's CONNECT and TLS too. Each try looks the name up anew, and drops the late answer. The bucket's client in objects.rs has the same limit, and the controllers' own S3 client has the library's 5 s.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a lookup is not under the limit for connecting, or its late answer or the last address that worked serves the next try.
- **Test:** [its reproducer](../../reproducers/open/dead-first-name-server-cuts-the-farm-off.sh).
