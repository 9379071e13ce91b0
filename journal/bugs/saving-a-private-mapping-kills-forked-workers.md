# Saving a private mapping to its file got forked workers killed for memory

- **Found by:** A tester of the core, which was a model.
- **How it showed:** A program edited a private mapping of 100 MiB, forked four idle workers, and wrote the table back. It was killed in a member of 256 MiB.
- **Cause:** When a file's pages got another home, each process copied its own pages out, mapped the range anew and wrote them back. So pages that five had shared became five.
- **Fix:** Where a relative may share a process's own pages, only the gaps between them are mapped anew.
- **Test:** `memory::saving_a_private_mapping_leaves_its_pages_shared_with_forked_workers`.
- **Cost:** Each gap is another mapping on the host. So past 8,000 in one process, a range that has both gaps and own pages is copied as before. Folding, from 60,000 mappings on, also still copies. Time was not measured.
