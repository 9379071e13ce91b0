# One boot on eight cores

**Partly replaced:** lanes [took turns](lanes-in-step.md), and now gain.

**The goal** was a cold `control-planes.toml` at its fork 2.2 times as soon on eight idle cores. **It was missed: lanes still gain next to nothing there.**
A model of a trace gave 1.33 for lanes that are always on, and 1.57 if a [promise](lanes.md) also moved every 100 µs of a burst.

## Promises have nowhere to go

A promise cannot pass the member's own next timer, packet or other runnable thread, since any of those may send. The model did not have that bound. Before building a timer, we counted it (3ec7dc59) in one boot of 105 s of CPU time.

| charges of over one lookahead | seconds past it | of those, before the member's next event |
|---|---|---|
| at a burst's end | 14.6 | 2.5 |
| within a long burst | 3.0 | 0.5 |
| for settling one | 1.2 | 0.2 |

So a promise could move during 3% of the work, and a timer that rang every 100 µs would cost [more than that](strides.md). It was not built.
The members were charged only 60 s of the 105. The rest is work off the clock, during which no promise can move either.

## Other rules for lanes

ed410f98 made them settable, and was reverted. Each had eight cores of an otherwise idle 32-vCPU EPYC VM, side by side.
In two more rounds every one was cut off at 130 s, so this is one run each.

| | seconds |
|---|---|
| one core | 128.1 |
| the present rules | 127.9 |
| from an overlap of 1.15, and kept while they lose nothing | 122.9 |
| always on | 126.2 |

That is noise, and far from 1.33. The model took a hand-off to cost 2 µs. Our guess is that waking another core of a VM uses up the gain; we did not trace it.

**What is left.** Even an oracle gave only 1.89 in the model, since the control planes join one at a time. A boot gets shorter by less work: a cheaper kernel, [unpacked images](unpacked-images.md), or a trunk that is kept.
