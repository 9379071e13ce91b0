# A full recording barred a replay of its start

- **Found by:** A model that tried long runs.
- **How it showed:** Once a recording had passed 256 MiB, `replay --until 5s` was refused.
- **Cause:** The messages that fill a recording carry no time, so the bar was given the time 0.
- **Fix:** It begins with the turn that sent the first message that did not fit. A guest posts its measurements at the end of each turn, so all earlier ones are kept.
- **Test:** Its script, in `reproducers/mended`.
