# With free computing, one seed gave each kubeadm boot another digest

- **Found by:** A model, on an Intel Xeon. It showed on an AMD EPYC too, in three boots of three.
- **How it showed:** Three digests and no notice. The first difference in the output was 20 ns, one clock reading.
- **Cause:** Traces of three boots agreed for 209,787 calls. Then one thread of kube-apiserver made no call for 5.7 to 6.1 ms of cluster time, and 5 s of
  the host's. It was in a busy loop around a `select`. Each round draws from Go's generator, so its state never repeated, and it was not taken for a spin.
  After 5 s the burst was charged what the host measured. That was the manual's exception, but nothing said that it had applied.
- **Wrong guesses:** `xsave`, the vDSO's two ways, memory figures, and the purse that decides when to look for spins. The 20 ns pointed at readings, and came much later.
- **Fix:** Such a loop is a spin once [its generator is held](../free-loops.md). Any other burst of 5 s has a notice, and pays a fixed amount at each stop.
  That also explains the one C test whose digest varied, `process_inspect`: its child counts for ever.
- **Tests:** `preemption::with_free_computing_the_seed_names_a_run_that_spins_around_a_select`, and `..._a_loop_that_counts_pays_the_same_on_any_host_and_has_a_notice`.
  `benches/digests.py` checks the real boot and the examples.
