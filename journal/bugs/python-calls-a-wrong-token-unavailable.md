# Python called a wrong token `unavailable`

- **Found by:** A tester of the clients, which was a model, as a lead. Another model showed it.
- **How it showed:** Over TLS, a wrong token gave an error of the kind `unavailable` that spoke of a certificate. The commands say that the token is wrong.
- **Cause:** A farm's certificate comes from its token, so the handshake fails first, and Python took that for any broken connection.
- **Fix:** A certificate that is refused is `unauthorized`, and the message names the token.
- **Test:** `test_another_farms_certificate_shows_a_wrong_token`.
- **Cost:** None.
