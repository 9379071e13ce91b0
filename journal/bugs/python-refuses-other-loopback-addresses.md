# Python refused other loopback addresses

- **Found by:** The tester of the clients, a model.
- **How it showed:** `up --listen 127.0.0.2:0` speaks plain HTTP, and `Farm()` said that it needs `https://`.
- **Cause:** The client had a list of three names, where the commands ask whether an address is on loopback.
- **Fix:** It asks the same.
- **Test:** `test_any_loopback_address_needs_no_tls`.
- **Cost:** None.
