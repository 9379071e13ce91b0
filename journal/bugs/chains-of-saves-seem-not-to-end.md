# Two chains of 42 saves had not ended after 100 s

Not reproduced.

- **Found by:** A tester, which was a model.
- **Attempt:** Two chains of four members that ran `private_views.c` were each saved, started from that file and forked 42 times, on 2e82ad86 and three crowded cores.
  A save and a start took 0.3 to 0.8 s, no longer at the end than at first, and the file grew from 620 to 860 KiB with the program's log. That is 42 s in all, so larger members may only have needed more time. The tester's members were not at hand.
