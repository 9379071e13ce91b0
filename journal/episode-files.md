# Reading episode files

**Problem.** A bad file must be refused with its line and the likely fix, and the same rules must hold for an episode that arrives
over the HTTP API, which has no file. Rules written twice would drift.

**Choice.** There are two sets of types. The written ones mirror the file and give the JSON Schema. The resolved ones, with members
expanded and faults by index, are all that the farm sees, and every rule is written once against them. A broken rule names its key.
The reader checks table by table, and on an error parses the text again to find that key in that table. So only a few values carry a
position, and the second parse costs nothing for a good file. `lockstep check` takes 2 ms, nearly all of it process start-up.

**Sweeps are drawn by the reader**, not by the farm. The farm then knows only plain branches, and a failing one can be written out as
a file. Each branch has its own random stream, so raising `count` keeps the earlier branches. Faults never overlap: a sweep that
could take down a majority would report failures that are not bugs.

The first example sweep was too weak. With workers that held a 10 s lease for 4 s of work, and four faults a branch, only 2 of 24
branches hit the bug in one run, so some runs would have found none. With 8 s of work and six faults, four runs gave 8, 13, 16 and 8.

**Odd files.** Of 28 rewritten forms of one file (byte order mark, CRLF, added spaces and so on), 19 read the same, one had a key
removed on purpose, and 8 were refused with their line or cause. None was misread. CRLF is turned into LF before parsing, because a
script in a multi-line string would otherwise reach the guest's shell with carriage returns.

**Not used: miette.** A report is one line of the file and one line of help, and it must also fit in a JSON error and a Python
exception. That is a `Display` of a few lines.
