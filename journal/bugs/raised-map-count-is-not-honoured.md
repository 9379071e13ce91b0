# A raised `vm.max_map_count` was taken and not honoured

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** With a setting of 262,144, about 65,000 of 70,000 mappings were made.
- **Cause:** Each mapping was one of the host's, which allows 65,530.
- **Fix:** Narrowed. From 60,000 on, neighbours are folded into one host mapping with no access, and a fault unfolds one. That covers read-only views of files, reservations, and anonymous mappings of up to 1 MiB. Code, writable views of files, shared memory and larger anonymous mappings are not folded, so the reproducer now maps code and stays open.
- **Test:** `a_raised_count_of_mappings_is_honoured` in `system_settings.c`.
- **Cost:** Such a process takes more faults, and each fold copies its small mappings' pages, which relatives then no longer share. Not measured.
