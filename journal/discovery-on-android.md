# The app finds its peers on a real phone's network

**Problem.** A review of what the code assumes found four ways in which the app finds nobody. Nothing here has run on Android: what we say of Android is read or recalled, and each test imitates it on Linux.

## Mobile data takes the Wi-Fi's datagrams
When Wi-Fi has no internet, Android's default network is mobile data, even for the Wi-Fi's own addresses.

| Option | Outcome |
|---|---|
| `bindProcessToNetwork` | It does not reach a child process. |
| Relay through a socket that Java binds | Two more copies and wake-ups for each datagram, and a second socket for a hotspot. Not built. |
| `SO_BINDTODEVICE` | Unprivileged only from Linux 5.7. It would also cut off the clients of the phone's own hotspot. |
| **`IP_PKTINFO` with the interface's index, for addresses on that network** | Chosen. Android has a routing rule for a datagram that names its interface. Other datagrams go as before. |

The program may not list interfaces there, so the app does. quinn's socket cannot name one, so that send has its own control message. `nix` would build it for us, but is a large dependency for twelve bytes.
In the test, a phone that is told of the kiosk has no link until its network is named. **If a phone lacks that rule, this cures nothing,** and the relay is the next thing to try.

## One phone that has left stops DNS-SD
Android resolves one name at a time, with no time-out. The app now gives a name up when it is lost, or after 5 s. Before API 34 the system cannot be told so, and stays stuck.

| Another route | Outcome |
|---|---|
| A new `NsdManager` for each stuck name | It rests on how the system caches services, leaks a thread each time, and cannot be tested here. |
| Our own mDNS in Java | A second DNS parser. |
| **A broadcast question, which every node answers by unicast** | Chosen. It is in the program, so a namespace tests all of it. |

Only a phone with no link asks, since a crowd's answers grow with its square. So on an old, stuck system a phone that has one link finds no new peer by itself, though newcomers find it.

## Only one end hears the other
Five of twelve phones that heard only a kiosk never linked: their names were above its own, and it has three dials. The review proposed that a node with no link dials any name.
But two such phones that hear each other would then have a link, and never reach the kiosk. So the rule is that a phone which nobody has *called* for 5 s dials one lower name. If both ends dial at once, the higher closes both links, and the lower dials again.

## The smaller finds
- The app holds a multicast lock, may vibrate, asks to show its notice, starts after a reboot, and opens the camera's app for a photo. These are only compiled.
- It holds a wake lock for two minutes after the page closes, so that a payment finds a witness. We did not hold one all day: a battery is hard to charge in a flood, and the protocol already allows for sleep.
- quinn sent one stateless reset in 20 ms. At 1 ms, 500 stale links that each send within a second are all reset, in virtual time. By calculation it was one in ten.
