# What fills the roads in a merge

## The question for a larger machine
With 3,000 phones the far node hears 53 KB/s of queries, and half the sales get no answer. Which queries are those, and where do the checks wait?
The queues only form at full size, where a thousand phones share two roads and all share one bridge.
