# The pieces of mapped files overflowed the host's mappings

- **Found by:** A tester of recent fixes to mappings, which was a model, as `write-to-a-much-mapped-file-fails-the-cluster` and `saving-a-private-mapping-overflows-the-hosts-mappings`.
- **How it showed:** "The host could not change a mapping", and a failed cluster. One program wrote a file that it had 70,000 private mappings of. Another had 52,000 mappings, and saved a scattered private one after a `fork`.
  Scattered stores to a shared mapping did the same beside 52,000 mappings, whichever came first.
- **Cause:** A write unfolded every mapping of its file. And only regions counted towards folding, though gaps between copies, opened pages and closed code each had a budget of their own on top.
- **Fix:** A write leaves folded mappings to their next use. All those pieces count towards folding, and a gap is cut only if the host has room. A store unfolds its page after lifting it, since that can fold it again.
- **Test:** `memory::the_pieces_of_mapped_files_fit_the_host_beside_many_mappings`. Each of its four ways failed before.
- **Cost:** A process with many pieces is folded sooner, at 16,000 regions at the earliest. Not measured.
