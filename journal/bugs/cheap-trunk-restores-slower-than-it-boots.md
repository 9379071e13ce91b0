# A cheap trunk is restored more slowly than it boots

- **Found by:** A tester, which was a model.
- **How it shows:** Seconds for a whole `run`, once each, on three crowded cores with a development build:

  | trunk | `--fresh` | first run | second run |
  |---|---|---|---|
  | 120 members that sleep | 0.7 | 2.1 | 1.7 |
  | 250 forked processes | 1.2 | 4.9 | 2.5 |
  | 1 GiB of memory | 1.8 | 3.1 | 3.3 |
  | 200,000 small files | 6.3 | 13.3 | 4.2 |
  | 300 MB of output | 2.9 | 3.0 | 2.6 |
  | 15,000 connections | 1.2 | 1.6 | 1.2 |
  | 300,000 sleeps | 0.8 | 1.1 | 0.5 |

  On a later build the script's 100 members took 0.6, 1.7 and 0.8 s.
- **Cause:** Every `fork_at` is stored and restored, whatever that costs, and a temporary farm waits for its saves.
- **Not mended:** The catalog could note how long a restore took, and pass over a trunk whose boot was quicker. Whether two runs share a boot would then depend on the host's load. It was not built.
