# The simulator's page

**The check needs stopped nodes, and the page needs running ones.** The check reads every node's dump. We could have
checked less, or dumped copies of live disks. Instead `--stay` stops all, checks as ever, and starts all again from the
same disks. So the first command checks exactly what a test does. The history is closed at the check, or play on the
page would spoil a record that had passed. The browser test judges the record again after playing.

**The server is not in `sim`.** That crate is the independent check, and the page needs the node's HTTP guard. `sim`
hands its mesh to a closure, and `web` serves it.

**The page polls.** One call asks every node for its status and for both payments of the double spend. No state is kept,
so the map cannot show what a node does not say. We looked at 13 and at 53 nodes; it is not made for a thousand.

**A wrong guess: that there would be something to watch.** A screenshot meant for the moment when four nodes had heard
showed all eleven. Hops take 25 ms. Replaying a recording slowly would have shown a past, while the buttons act on the
present. So staging adds 0.7 s to every real link, and a box says so.

**Smaller things.**
- Blue against magenta is a poor pair for red-blind eyes. The payments are now blue and orange, and carry a letter.
- Idle links flickered with "traffic" at a threshold of 700 B/s. Of 810 looks at an idle link, 0.15 s apart, 28 showed
  100 bytes or more, and 2 showed 200 or more. The threshold is now a burst of 200 bytes plus a rate.
- The story leaves the cheat with nothing. So staging first heals all, and has the richest phone pay him.
