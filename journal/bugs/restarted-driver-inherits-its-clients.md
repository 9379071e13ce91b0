# A restarted driver inherits its clients

- **Found by:** A tester of histories, a model.
- **How it showed:** A driver that had lost power broke `G-single-process` at a `strong-session` level, by a stale read on its new connection.
- **Cause:** Clients are named by process ids, which repeat after a boot.
- **Fix:** Each line has the number of its command's run beside the member's name.
- **Test:** `a_command_that_starts_again_has_new_clients`.
