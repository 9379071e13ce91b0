# A far link that a job turns is mounted as it was

- **Found by:** The model that mended [the case of a near link](link-that-a-job-turns-is-mounted-old.md).
- **How it showed:** A job pointed `./d/current`, an absolute link, at a broken release, and the tests passed on the old one. Docker was not run.
- **Cause:** A guest cannot follow such a link, so it is followed only when the file is loaded.
- **Fix:** None: it is open. The first target may be in another volume than the link, and a mount belongs to one.
- **Test:** Its script, in `reproducers/open`.
