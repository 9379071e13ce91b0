# Kind files with empty keys were refused

- **Found by:** A tester, which was a model.
- **How it showed:** A key with nothing after it, or a closing `---`, gave an error of the YAML reader. A name with a
  dot gave one about a member.
- **Cause:** Defaults covered only missing keys, and a file had to be one document.
- **Fix:** An empty value is a missing one, and the first document counts. A name that cannot begin a host name is
  refused by its key. See [the design](../other-tools-input.md).
- **Test:** `a_key_with_nothing_after_it_and_a_closing_line_change_nothing`.
