# One mounted file made mappings fail in a whole folder

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With `.:/app` in one service and `./nginx.conf` in another, a writable shared mapping failed anywhere in `/app`, as SQLite's WAL mode needs.

**Cause.** The outermost path is one volume, so that changes to the inner one are seen, and a shared volume refused all such mappings.

**Fix.** Each kernel is told which parts the others mount, and allows the mapping of a file that has one name, outside those. When such a file is later linked, or moved into their reach, all of it is sent. While it is still mapped, that gets `EXDEV` and is named in the report.

**Test.** `a_file_that_no_other_service_reaches_can_be_stored_to`.

**Cost.** **The folder is still a shared volume.** So a power loss takes nothing there, and leaves the run incomplete if it would have. Stores count for that. A member that opened a file before it left that member's reach does not see later stores.

**What failed, or was rejected.** Making the inner path a volume of its own, mounted into the outer one too, would give the rest a real disk. But `rm -r dist`, `sed -i nginx.conf` and a rename into a spool folder would then fail with `EBUSY` or `EXDEV`. It was not built.
