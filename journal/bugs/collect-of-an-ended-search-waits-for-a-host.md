# `collect` of an ended search waited for a host

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** With no host, `collect --no-wait` wrote nothing for 30 s, and left a batch queued.
- **Cause:** It followed each finding's replay with no bound, before it wrote any folder.
- **Fix:** Findings are saved first. The replays are cancelled, with a notice, once no host has been up for a minute, or at once with `--no-wait`. See [the design](../failures-stand.md).
- **Test:** `the_findings_of_an_ended_search_are_collected_with_no_host` in `late_mishaps.rs`.
