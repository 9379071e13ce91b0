# Muted write skew hides a stale read

- **Found by:** A tester of histories, a model.
- **How it showed:** With `mute = ["G2-item"]`, a stale read passed at `strict-serializable` if any write skew lay between the write and the read.
- **Cause:** A knot was not searched with the order of time if one of its transactions was in a cycle without it.
- **Fix:** It is searched for cycles of a graver shape.
- **Test:** `write_skew_does_not_hide_a_stale_read`.
