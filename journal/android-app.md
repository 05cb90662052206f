# The Android app

**Problem.** A resident needed Linux and a terminal, and we have no Android device or emulator.

**Decision.** Put as little as possible where it cannot be run. The app runs the static program as a child and shows its page, so the bytes in the APK are tested under qemu, and every screen in Chromium.

| Question | Chosen | Not built, and why |
|---|---|---|
| Library or program | A static musl program | A JNI library links without the NDK, but could not be run. |
| Discovery | Android's DNS-SD, reported to `/v1/nearby` | The program's own mDNS needs netlink, which Android refuses. Choosing peers in Java would repeat `choice.rs`. |
| Size | One APK for each processor | One for both would be 17.5 MB. |
| Serving it | `kestrel serve-app`, on a port of its own | A route on the kiosk's API, which would put the console on the Wi-Fi |

| arm64 | Program | APK |
|---|---|---|
| The release profile, stripped (an earlier prototype) | 29.7 MB | 13.7 MB |
| `opt-level = "s"`, fat LTO, one code unit | 16.5 MB | 8.6 MB, and 9.0 for armv7 |
| The same, once it had the programme's books and French | not measured | 9.2 MB, and 9.6 |

The program still has the ledger, the console and the simulator in it. Leaving those out is the next step if it outgrows 10 MB. What the smaller code costs in speed was not measured.

**Found by `.ci/mobile`.** After the program was killed, it forgot its peers, and the app repeated them only every 30 s. The next payment took 28.8 s. The app now repeats them at each start, and it takes 8.2 s, of which 6 are the wait for other neighbours.

The armv7 run is also the first test of five-byte connection ids: without them a 32-bit build aborts at its first link.
