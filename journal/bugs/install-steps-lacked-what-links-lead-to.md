# Install steps lacked the files that links lead to

- **Found by:** A tester of stages, who had not written them.
- **How it showed:** `{ run = ["sh", "seed.sh"], inputs = ["seed.sh"] }` failed with "cannot open seed.sh", since that was a link. By the code, a link out of a chart or a folder of manifests led nowhere too, and `helm` takes no `inputs`.
- **Cause:** An input was given only at its real path, and a step sees nothing but its inputs.
- **Fix:** An input is also at the path that was written. A chart brings what its links lead to, and a folder of manifests the files that its links lead to. All of that is in the key.
- **Test:** `a_step_has_what_its_links_lead_to_and_notices_an_edit_there`.
