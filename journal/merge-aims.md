# The aims of a merge, and the attempts on each

These are for `halves` at full size, on the standard link. [The final figures](final-figures.md) say where each stands.

| Aim | Met | Designs that were measured |
|---|---|---|
| Every doomed payment is warned of in 10 s: as forged, relayed, or with a gateway | In 8 runs of 10 | [Disputes first](disputes.md). [Fork points after the last frame](slices.md#warnings-within-10-s-a-second-attempt-which-failed) was worse. |
| Flips are proved in 60 s, unless only an aggregate proves them | Yes | [Fork points with no cap](disputes.md) |
| The same if one valley had a gateway | **No** | [Fewer ledger signatures, and slices by age](anchored-valley.md): 388 and 360 s |
| A stall's undisputed payment takes 1 s | Yes | [Disputes first](disputes.md) |
| They agree in 300 s | **No** | [The day's clock](day-clock.md), and [two to thirty slices](slices.md) |
| In 480 s if one valley had a gateway | **No** | [Fewer ledger signatures, slices by age, and one bundle](anchored-valley.md) |
| In 170 s over two links | **No** | [The day's clock alone, four slices, and six](slices.md#results) |
| The heap stays under 250 MB | Only with no gateway | [Slices by village](slices.md), and [by age](anchored-valley.md) |
| A contact of 40 s carries every warning | Yes | [Disputes first](disputes.md) |
| It also carries a usable slice | **No** | [A slice for each village, and a first slice of payers](slices.md#a-release-build-on-a-quiet-machine). The second did, but slowed every merge. |
| The last phone is within 60 s of the bridge | Yes | [Slices](slices.md) |
| An hour's clock is weighed against a day's | Yes | [On eleven economies](day-clock.md#an-hour-against-a-day) |
| A peer that is a month behind stops no payment | For up to 0.8 s | [Hashing in steps](slices.md#a-peer-that-is-a-month-behind) |
