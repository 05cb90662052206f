# A crate that an app can embed

**Problem.** Nine files of `node` and `web` each decided what may be shown and when, and `web` kept the stall's limit. An app would have had to
repeat them all. `Node::start` also took the signals and always opened HTTP and UDP. A review that built Kestrel for ARM found the faults below.

**Decision.** The rules and the device's thread moved to `crates/phone`, and `node` became its first host. The existing tests of the HTTP API passed unchanged.

| Question | Chosen | Not built, and why |
|---|---|---|
| The answers' types | One struct for each, with typed ids and enums, which also derives its JSON and its schema | A second set for HTTP. Each new field would be written three times. The price is a dependency on `utoipa`. |
| Other radios | The host sends and receives datagrams. QUIC knows those peers by addresses in 100::/64. | A socket trait. A phone has Wi-Fi and Bluetooth at once, so each host would have to write a multiplexer. |
| Changes | A cursor that the caller polls, as the page does | A queue, which a slow screen could overflow |

We had guessed a dozen calls. There are 18, since the till, the payee and the overrule each need two.

**A wrong guess.** The example first had only an agency and two phones, and the agency never became ready. A full node counts as caught up only once it has met
one that has, and the first of those is the ledger. So the example starts the ledger's node for a moment.

## Faults that a phone would meet
| Fault | Fix | Shown by |
|---|---|---|
| P3. A 32-bit build aborts at its first link, since quinn computes 2^32 in a `usize`. | Connection ids of five bytes there | `.ci/mobile`, on armv7 under qemu |
| P4. Scanning a code calls `pidfd_open`, for which Android 8 to 10 kill the process. | The standard library's child process in place of tokio's. The child keeps its own time limit. | `scanning_a_code_kills_the_node_on_android`: 4dd88e3a dies. |
| P5. `File::lock` always fails on Android. | `flock`, and a lint | The existing tests of locking, on Linux only |
| P6. Without netlink, discovery fails silently, and no call adds a peer. | An error in the log, and `PUT /v1/peers` | `discovery_fails_silently_on_android`: 4dd88e3a says nothing. |
| One 16 KB page can hold all four copies of a wallet log's record. | The gap is the system's page size. | `a_wallet_log_survives_the_loss_of_a_16_kb_page`, whose control loses entries |
| Each file is mapped at four times its length, and at least 16 MB. | A closed file is mapped at its length. | `a_closed_file_is_mapped_only_at_its_length` |
| The mDNS name is a fixed hash of the address. | It is keyed by the secret key, and changes daily. | Unit tests. No test takes running nodes through midnight. |

The decoder stays in a child process, because it panics on some pictures and a release build aborts on a panic. It is in `web`, so an app does not link it.

The review proposed a second file for the fourth copy. That adds a sync to every payment and changes the format. The wider gap costs 16 KB
for each sync in place of 4, and only on systems with such pages.

A node that is renamed looks like a new one, so discovery no longer dials an address to which it has a link.
