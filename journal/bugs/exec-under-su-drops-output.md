# `exec` drops output behind a filter that a daemon shares

**Found by** the tester of the fixes to verdicts, `retry` and clients, a model.

**How it showed.** With `exec > >(sort); server & echo mine`, the line never comes, and the exit code is 0, with a notice. So it was for any late output under `su -c`.

**Cause.** A daemon's filter goes with it, though others have written to it too. And `su` makes a session, which was a sign of a daemon.

**Fix.** For `su`: a session counts only while its leader lives. **The shared filter is open.**

**Test.** `a_server_of_datagrams…` for `su`, and the script in `reproducers/open`.

**Cost.** A daemon that forks twice, keeps the pipes and has no other sign now fails its `exec`.

**What failed, or was rejected.** Not tried: having pipes remember their writers. Never counting a filter would fail `server | tee log &`.
