# A cut download looked whole behind nginx

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** Behind a plain `proxy_pass`, a host was killed. `core` exited with 0 after 17 of 109 MB, and so did `logs --follow`.
- **Cause:** A stream's only sign of failure is its missing last chunk. nginx asks in HTTP/1.0 by default, which has no chunks.
- **Fix:** A controller refuses a `GET` in HTTP/1.0 whose reply has no length, and names nginx's setting.
- **Considered:** A reset in place of the close. Other proxies on the way may turn it into a close, and it throws away what a slow reader has not read.
- **Test:** `late_requests::a_proxy_that_could_not_see_a_streams_cut_gets_none`. The tests' own requests for streams now use HTTP/1.1.
- **Cost:** Callers in HTTP/1.0 get no streams. The changelog has the step.
