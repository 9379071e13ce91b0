# A link that a job turns is mounted as it was

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job pointed `./d/current` at a broken release, and the tests passed on the old one. Docker was not run.
- **Cause:** Probably that the link is followed when the file is loaded, so [no start](file-that-a-dependency-replaces-is-mounted-old.md) looks at it.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.
