# Equal writes waited for delayed acknowledgements

- **Found by:** a tester of the network stack, a model.
- **Showed as:** 4 MB over loopback, in writes of 16 KiB that each filled a small send buffer, took 9.6 s, where Linux takes some 10 ms.
- **Cause:** Reading all that had come sent an acknowledgement only after a segment that was shorter than the longest seen, and equal writes have none.
- **Fix:** A segment with PSH counts too, as in `tcp_measure_rcv_mss` of today's Linux (`tcp/receiver.rs`). An interactive end still waits for its reply. The transfer takes 5 ms.
- **Test:** `a_write_that_has_been_read_is_acknowledged_though_it_is_as_long_as_any`, in the network stack's `congestion.rs`.
- **Cost:** Some more acknowledgements, not measured. This stack sets PSH on each batch, so one that a window cut short is answered sooner than Linux might answer it.
