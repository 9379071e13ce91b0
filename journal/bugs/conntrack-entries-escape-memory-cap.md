# Conntrack's entries escaped the memory cap

- **Found by:** The tester of the known issues, which was a model.
- **How it showed:** A member of 32 MiB tracked a million flows.
- **Cause:** Nothing counted them.
- **Fix:** Entries and the elements of sets count as sockets' buffers do. Expired ones would count for ever, so a timer frees them while all come to 1 MiB.
- **Test:** `tracked_connections_count_against_memory_until_they_expire` in `netfilter.rs`.
- **Cost:** A warp every 10 s for a member with over 3,276 entries.
