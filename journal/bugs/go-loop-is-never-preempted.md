# Go could never preempt some loops

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A goroutine that polled a string hung the collector with free computing, and for seconds with two CPUs.
- **Cause:** Go preempts only if its signal finds a safe instruction. A spin was always left at its lowest address, and any other loop at its best
  site.
- **Fix:** The seed draws the state at which a spin is left. After a place, the thread goes on by a drawn count of steps, up to twice what the site
  took to reach, and the recording has that count.
- **Test:** `paying_afterwards::signals_find_a_loop_anywhere`.
- **Cost:** On average a place's single steps double, at about 10 µs each. The recording's format changed.
