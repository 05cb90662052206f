# A wake-up is the unit of cost

**Question for a cluster.** What does each change save by itself, do 400 phones a core survive a power cut, and where does a sale's time go?
The local machine was losing half its time to its host.
