# A memory budget passes, since a child's peak reads zero

Open. Its script is in `reproducers/open`.

- **Found by:** A tester that ran about 95 episodes both here and on Linux, which was a model. 82a61bc has it too, and `docs/guests.md` states it.
- **How it shows:** `time -f %M` on a child that holds 200 MB gives 204,000 kB on Linux and 0 in a guest, so a check for under 100 MB passes.
- **Cause:** The peak is raised only when a process asks for its own. Nothing samples it at an exit or before an unmap.
- **Attempts:** None. A fix must sample there without making every exit slow, or a replay depend on the host's pages.
