# A second Cargo workspace had the suite refused

- **Found by:** A tester, a model, that tried to break 532ba5b9. No release had it.
- **How it showed:** A project was refused if `fuzz/` took a crate from another source than the top did.
- **Cause:** One `cargo vendor --sync` served all workspaces, and its error was fatal.
- **Fix:** If it fails, the first workspace gets its crates alone, with a notice.
- **Test:** [its reproducer](../../reproducers/mended/second-cargo-workspace-has-the-suite-refused.sh).
