# P1: a stall that woke from a suspend accepted spent money

**How it showed.** [An earlier fix](b17-pause-ended-a-check.md) notices a pause by a jump in the clock, and was tested with SIGSTOP. But `Instant` is
`CLOCK_MONOTONIC`, which stands still while a phone is suspended. A review hid the stop from that clock with a preloaded library.

**Fix.** The device and the links run on one `Clock`, which the host provides. The system's is `CLOCK_BOOTTIME`, and both loops sleep on a timerfd of that clock.
Clippy forbids `Instant::now` and tokio's timers in the crates that run on a phone. The exceptions are marked: what a turn has cost, how long a caller has waited, and pauses
before a retry. If a turn's cost counted sleep, a peer could go unheard for 24 s because the phone slept during its message.

Changing only the device's clock also passed the review's case. But the links would then have outlived the sleep by up to 10 s, and timers would have rung late.

## Naps
Each pause began a check's wait again, so a stall that was paused every few seconds never ended one. The old clock had hidden that for real naps, and the new one exposes it.

| Option | Outcome |
|---|---|
| Count all time awake | Not built. A check that had waited 10 s on a slow route would end as the stall woke, before its link was back. |
| Begin again only after the first two pauses | Not built. The same happens at the third. |
| A whole period without a pause, or else shorter runs that add up to twice the period | Chosen (`Clock::has_listened`). One pause changes nothing, since it takes three such runs. |

## Measured
On real processes, with `regressions/phones.py`:

| | 4dd88e3a | Now |
|---|---|---|
| Spent money after 30 s of suspend; the route returns 7 s later | **accept** from 0.2 s to 7.3 s | wait, and refuse at 7.5 s |
| The same under SIGSTOP | wait, and refuse at 7.4 s | wait, and refuse at 7.5 s |
| An honest payment to a cut-off stall that is awake for 4 s in 10 | accept after 22 s, in 7 runs of 8 | accept after 45 s, in 7 of 7 |

In the eighth run the old build's stall never listed the payment in 133 s. We did not find out why, and the case now prints the stall's answer if that recurs.
Under SIGSTOP, the old build's check had still been pending after 130 s.

**Cost.** A stall that naps waits twice as long. Each sleep of either loop takes one more system call, which was not timed.

**Left open.** A nap that ends less than 4 s after a wake-up was due is not noticed, so it counts as listening. No test has a napping stall wait for a flooded check.
The deterministic simulation has one clock for each device, so its pauses already model a suspend under the new clock. `kestrel sim` has the new fault `suspend`.
