# One 503 from a registry ended a pull

**Found by** a model that tested Compose files, images and volumes. It was a lead with no script. The advice was to log in.

**Cause.** Nothing was tried again, and every error had one advice.

**Fix.** A 5xx, a 429 or a cut answer is tried four more times over 7 s, and then advises waiting. Any other error is tried once more, since the library reports a failed request for a token as a 401.

**Test.** `a_pull_outlasts_a_registrys_passing_trouble`.

**Cost.** A wrong name is refused 250 ms later, and a silent registry after two timeouts. A retry fetches all layers again.
