# A private mapping once showed other data after a fork of the cluster

Not reproduced, so not known to be mended.

- **Found by:** A tester, which was a model. Of 72,000 random operations compared with Linux, 3 differed. Its program was not at hand.
- **Attempt:** `private_views.c` has up to four relatives store, `pwrite`, `pread`, truncate, punch holes, protect, discard, map anew and fork, against a model that passes on Linux.
  Each seed leaves half of the kinds out. None of these differed, on 2e82ad86 but for the first:

| how the cluster was forked | seeds | operations |
|---|---|---|
| 21 times, in sleeps, on 9b1f49ad, with every kind of operation | 32 | 32,000 |
| the same, with 12 or 100 operations between forks, going on in either side | 176 | 183,000 |
| 11 times, a third of them after a save and a start from that | 80 | 48,000 |
| 39 times while it ran, charged and free, also on a tmpfs | 96 | 153,000 |
| into two branches, with 20, 80 or 600 pages, some past a write-back | 288 | 100,000 |

- **Wrong guess:** That a view which is presented late could borrow the top layer after the choice not to freeze it. The survey comes first, and enters such spaces.
- **Found by reading:** A page that was written with zeroes is told from the page of zeroes by its name in the census, and a listing is skipped while the host's count of faults stands.
  Two readers of the stack let a copy count from its own start against its source's count. Equal counts would then lose such a page at a second fork. They now forget the count, as the other readers do. This was not seen to happen.
- **Test:** `private_views::random_operations_show_what_linux_shows` keeps three seeds. It has not been seen to fail.
