# A short meeting over Bluetooth

**Problem.** Two strangers should pay within 2 s of meeting, and may part at any moment.

**Method.** `cargo run -p kestrel-phone --example meeting`: real devices on the real clock, over a model of one Bluetooth LE connection with an event every 30 ms. The clock starts when
the host reports the peer, so the radio's own scan and connection are not in it. The payment has a note, and its money is a provisional grant. Five runs each, on a loaded machine.

| Radio | Accepted and saved, worst | Bytes, both ways | Packets | Round trips |
|---|---|---|---|---|
| 4.2: four packets of 247 bytes an event, 33 KB/s | 0.39 s | 6,816 to 7,417 | 36 to 39 | 4 |
| 4.2 in a crowd: one packet, 8 KB/s | 0.87 s | 7,190 to 7,221 | 40 to 41 | 4 |
| 4.0: six packets of 23 bytes, 4.6 KB/s | 1.41 s | 7,195 to 7,236 | 323 to 325 | 4 to 4.5 |

The payment and its note are 1,317 bytes of that, and the handshake is 3,600, since QUIC pads each flight to 1,200. The round trips are a probe, two for the handshake and the greetings, and one for the receipt.

| Change | By itself |
|---|---|
| A handshake by radio gets 1 s before a flight is repeated, and not 250 ms. | On 4.0, 9,480 bytes became 7,040, and 428 packets 320. In a crowd the worst run fell from 10,700 bytes to 7,030, and from 1.14 s to 0.86. On 4.0 the time did not change. |
| A payee is not asked to witness until it has greeted. | Below. |

Not built: leaving out the probe would save one round trip of 60 ms, and send 1,200 bytes in place of 9 to each peer that has left. A handshake without padding would save about a quarter of the bytes, and is no longer QUIC.

**Parting.** `strangers_who_part_at_any_packet_pay_once_when_they_meet_again` ends each meeting one packet later than the last. It found a fault at once. A payer who had signed before the link came up
asked her payee for a receipt as if it were a full node, a moment before its hello arrived. The payee signed for the bare send. The payer saw "Paid" and left, while the stall said "Wait" until somebody brought the proof.
The payer now waits up to 3 s for a new neighbour's first word, if that neighbour is the payee.
