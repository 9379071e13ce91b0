# A host that lacked a Python module failed most of the queue

- **Found by:** A tester of closed hosts, a model.
- **How it showed:** One host of three had no `yaml`. It failed 24 of 30 sound episodes, stayed open, and no report had a notice.
- **Cause:** Python lists a folder and looks up only what is in the listing, so the run left no path to ask for.
- **Fix:** Agents report the modules that their guests import, and hosts are asked for those on behalf of each run that used their folder. Verdicts from before the first import on another host stay wrong, and get a notice.
- **Test:** `sick_hosts.rs`.
