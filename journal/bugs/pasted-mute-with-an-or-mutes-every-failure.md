# A pasted mute with two bars in it muted every failure

**Found by** the tester of verdicts, a model.

**How it showed.** `mute = ['is_leader || is_follower']` let a lost write pass.

**Cause.** As a regular expression it has an empty alternative.

**Fix.** A typed file with a pattern that matches the empty text is refused, and the message gives the escaped form. In a stored episode, or over HTTP, such a pattern is plain text. So is any with a bar between spaces, as in a pasted log line. A pattern that matches a member's name, or the words `broke the assertion`, no longer mutes through the reason.

**Test.** `a_mute_covers_only_the_assertion_that_it_names`.

**Cost.** A pattern that meant a bar between spaces as an alternative mutes less, so its failures show.

**What failed, or was rejected.** To refuse every bar would break sound patterns. So a pasted `A|B` with no spaces is still two alternatives. To refuse in `validate` would stop stored results from being retried.
