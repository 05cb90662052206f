# A catchment after a shortage of cores, and with a patchy uplink

These runs measure [the cure of the collapse](collapse.md). Each is one run of `bench/collapse.py`, with 3,333 phones on eight cores of a busy machine, and folders in memory.

```sh
PLAN='30:8 300:2 180:8' bench/collapse.py kestrel --phones 3333 --strangers 40000 --elsewhere 226 --rate 2 \
    --join-rate 50 --warm --tally --seconds 400 --phases course --scratch /dev/shm --seed 88311
```
