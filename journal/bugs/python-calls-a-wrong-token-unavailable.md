# Over TLS, Python calls a wrong token `unavailable`

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of the clients, which was a model.
- **How it shows:** The error says "cannot reach the farm" and "certificate verify failed", with the kind that means "try again". On loopback the kind is `unauthorized`. The commands say that the token is not this farm's.
- **Cause:** The certificate authority is derived from the token, so the handshake fails before the farm can answer 401. The commands look for that failure, and Python takes it for any other failure to connect.
- **Attempts:** none.
