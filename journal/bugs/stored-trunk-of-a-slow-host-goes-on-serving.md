# A stored trunk of a slow host went on serving

- **Found by:** A tester of closed hosts, a model.
- **How it showed:** It was found by reading. Other hosts would grow up to 50 branches from a prefix that the closed host had timed.
- **Cause:** A stored trunk does not name its host.
- **Fix:** All stored trunks are dropped when a host is closed for its speed, which costs only boots. Branches that have already grown from one go on.
- **Test:** `placing/tests/sick_hosts.rs`.
