# A link that a job turns is mounted as it was

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job pointed `./d/current` at a broken release, and the tests passed on the old one. Docker was not run.
- **Cause:** Probably that the link is followed when the file is loaded, so [no start](file-that-a-dependency-replaces-is-mounted-old.md) looks at it.
- **Fix:** None: it is open, and no fix was built. To keep the link in the mount's path would make the refusal of writable shared mappings beside such a path fall on projects that run today.
- **Test:** Its script, in `reproducers/open`.
