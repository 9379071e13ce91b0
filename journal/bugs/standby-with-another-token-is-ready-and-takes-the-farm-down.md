# A standby with another token was ready, and took the farm down

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** On loopback, a standby with a wrong token answered `/readyz` with 200. At the next handover it led for good, and no agent or client got in.
- **Cause:** Controllers probe each other's `/readyz` and `/healthz`, which need no token. Only TLS showed that the other end had the same one.
- **Fix:** A probe carries a digest of the public key that its token gives, and a controller with another answers 401. So the standby is not ready, and the controller that agents can join takes the lead back.
- **Test:** `a_standby_with_another_token_is_not_ready_and_gives_the_lead_back` in `handovers.rs`.
