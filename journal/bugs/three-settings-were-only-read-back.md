# Three settings that could change a verdict were only read back

- **Found by:** A model that read each setting which is taken and governs nothing, and asked whether Linux could act as a guest does under every value. It did not run them all on Linux.

| setting | was | is |
|---|---|---|
| `kernel.panic` | A panic by `/proc/sysrq-trigger` booted again though this read 0. | At 0 the member stays down. Any other value boots it, with no delay. |
| `tcp_fastopen` | `MSG_FASTOPEN` worked with the clients' bit off. | It gives `EOPNOTSUPP`. `TCP_FASTOPEN_CONNECT` is still taken. |
| `gc_thresh3` | A small one never overflowed the table of neighbours. | One below Linux's default is refused. |

- **Test:** `shutdowns::a_member_goes_down_cleanly_when_a_command_asks_its_init` and `ns_network_settings.c`. The third has none.
- **Left:** `core_pattern` leaves no file in the member, and `randomize_va_space` draws one layout. Node set-up scripts write both, so a refusal would fail sound use. The rest tune swap, reclaim, queues and the like, or features whose own calls are refused and counted.
