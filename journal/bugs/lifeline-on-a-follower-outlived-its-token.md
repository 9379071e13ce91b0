# A lifeline on a follower outlived its token

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** It was seen once, and had no script.
- **Cause:** A follower asked the leader about a token only as a request began.
- **Mended:** It asks again every 2 s while the request is open.
- **Test:** `teams::revoking_a_token_ends_its_lifeline_on_a_follower`.
