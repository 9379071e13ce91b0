# A raised `vm.max_map_count` was taken and not honoured

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** With a setting of 262,144, about 65,000 of 70,000 mappings were made.
- **Cause:** Each mapping was one of the host's, which allows 65,530.
- **Fix:** From 60,000 on, neighbours are folded into one host mapping with no access, and a fault unfolds one. At first that covers read-only views of files, reservations, and anonymous mappings of up to 1 MiB.
  If 62,000 pieces are still left, it covers every kind, but for the 1,000 longest mappings. The kernel knows which views are folded, and unfolds one before it changes its protection on the host.
- **Test:** `a_raised_count_of_mappings_is_honoured` and `so_it_is_for_code_and_for_views_that_are_written` in `system_settings.c`.
- **Cost:** Such a process takes more faults, and each fold copies its mappings' private pages, which relatives then no longer share. 70,000 mappings, half of them code, took 1.3 s. The limit is now about four million.
- **A wrong step:** A cap on the closed pages of generated code opened them all at once, which unfolded 35,000 mappings and failed the cluster. It now opens one region at a fault.
