# A command stands still once `--until` pauses its cluster, and the manual said otherwise

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** An `exec` began while a cluster ran to an `--until`. The cluster paused there, and the command waited until it next ran. The manual said that only a `pause` or `resume` that came *meanwhile* does that.

**The product is unchanged, and the words were wrong.** Two promises meet here: `--until` pauses at exactly that time, and a paused cluster runs while a command is open. Both cannot hold.

- Running on for the command would give the caller of `resume --until` a cluster at a later time, which is a wrong clock.
- Making the command wait for the pause would stop any look into a cluster on its way to a far `--until`.
- A command that began just before the `resume` already stops there, and the manual said so.

`docs/fork.md` now says that the end of a `resume --until` stops open commands, as a `pause` does. The command goes on with the next `resume`, `exec` or connection. In a Python block it goes on at once.
