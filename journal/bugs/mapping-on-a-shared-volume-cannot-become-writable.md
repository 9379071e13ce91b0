# A mapping on a shared volume could not be made writable

**Found by** a tester, a model, as a lead.

**How it showed.** `mprotect` gave `EACCES` for a file that only this service can reach, and that `mmap` would have mapped writable.

**Cause.** Only `mmap` asked the volume for the right to store.

**Fix.** `mprotect` asks too. For a file that another service can reach it still gives `EACCES`, and the report now names the refusal.
Elsewhere nothing differed from Linux in 640 cases of a file, a kind of mapping, a protection and an access inside or past its end.

**Test.** `compose::volumes::a_mapping_may_become_writable_where_it_could_have_begun_so`.

**Cost.** None.
