# A false assertion passed if `sdk.jsonl` was a mount of another file

- **Found by:** A model that tested the clients and connectors, with `./node1.jsonl:/out/sdk.jsonl`.
- **Cause:** The file was known by the name of the mount's source. [The fix for links](false-assertion-through-a-symlink-passes.md) had missed that.
- **Fix:** The names of the mount points beneath it count too.
- **Test:** A case of `a_false_assertion_counts_by_any_name_of_its_file_and_through_a_mapping`.
