# `exec` dropped output that went through `tee`

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** A script with `exec > >(tee log)` printed its last line and exited. `lockstep exec` often gave exit code 0 without that line, where `$(...)` and ssh always give it.
- **Cause:** The channel ended as the command's first process did, and later writes got `EPIPE`.
- **Fix:** It ends once nothing holds its output. A daemon may hold that for ever, and callers of 82a61bc start daemons this way, so the wait ends after 2 s.
  Those begin anew if the caller has kept a writer waiting, until 4 MiB have passed since the exit.
- **Test:** `output_that_outlasts_a_command_is_passed_on_but_a_daemon_is_not_waited_for` and the next in `streams.rs`.
- **Cost:** A command that leaves a child with its output takes 2 s longer, and its cluster runs meanwhile. What a child writes after that is still refused, as the manual now says.
- **Regressions:** A tester, which was a model, found three in the wait: [a lost code](exec-loses-its-exit-code-while-it-waits-for-children.md), [a hang](exec-hangs-on-a-member-frozen-after-its-exit.md) and [a killed daemon](exec-kills-the-daemon-of-a-command-that-has-exited.md).
- **Considered:** Real pipes, which the kernel would empty. They would lose the order between the two streams.
