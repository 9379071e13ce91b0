# `exec` dropped output behind a filter that a daemon shares

- **Found by:** The tester of the fixes to verdicts, `retry` and clients, a model.
- **How it showed:** With `exec > >(sort); server & echo mine`, the line never came, and the exit code was 0, with a notice. So it was for any late output under `su -c`.
- **Cause:** A daemon's filter went with it, though others had written to it too. And `su` makes a session, which was a sign of a daemon.
- **Fix:** A session counts only while its leader lives. A pipe remembers the latest write of each of its last 64 writers. A filter goes with a daemon only if it has written something but a full buffer since any other process wrote to it, and so on down a pipeline.
- **Test:** `a_server_of_datagrams…` for `su`, and `a_filter_goes_with_a_daemon_only_once_it_has_passed_on_what_others_wrote`.
- **Cost:** A daemon that forks twice, keeps the pipes and has no other sign fails its `exec`. So does one whose `grep` has dropped the command's last line, since it might hold that. Each write to a pipe updates a short list; not measured.
- **What failed, or was rejected:** Never counting a filter would fail `server | tee log &`.
