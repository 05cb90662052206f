# The wait at a stall

## The problem
"Hand it over" waits until a payment is final. At a catchment's peak that took 8 s at the median and 16 s at p99, where 4 and 8 are wanted. The busiest relay carried 528 MB on an average day, where 200 are wanted.

`bench/sale.py` awaits each payment at every full node on its way. **The questions for a cluster** were where the time goes on a real trunk, and what the changes below, shorter checkpoints and a kiosk in each village each gain there.
