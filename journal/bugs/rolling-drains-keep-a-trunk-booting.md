# Drains that follow a trunk keep it booting

- **Found by:** A tester, which was a model.
- **How it shows:** Three hosts were drained in turn, 2.3 s apart. A batch that takes 7 s gave 19 of its 20 verdicts, and after 70 s the last one's trunk was booting yet again.
- **Cause:** A trunk does not move. The drain waits until it has reached its fork, and then gives it up. With no `fork_at` nothing of it is stored, so the next host boots it from the start.
- **Not mended:** A trunk could move as other clusters do, which needs its goal and its place among the replicas to go with it. Or it could fork on the drained host and let the branches move,
  which for a large sweep would keep the host for long. Neither was built. It costs time, and no attempt or verdict.
