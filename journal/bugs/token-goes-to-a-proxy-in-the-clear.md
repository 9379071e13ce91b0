# With `LOCKSTEP_TRUST=system`, a local farm's token went to the HTTP proxy in the clear

- **Found by:** The tester of audits and handovers, which was a model.
- **How it showed:** With `HTTP_PROXY` set and a farm at `http://127.…`, as after `lockstep up` or a port-forward, `lockstep hosts` sent its request and token to the proxy, and never reached the farm.
- **Cause:** That setting turned on the system's proxies for every URL. Python already left them off for plain ones.
- **Fix:** A client with any `http://` URL uses no proxy.
- **Test:** `a_plain_url_goes_through_no_proxy_whatever_is_trusted`.
- **Cost:** None.
