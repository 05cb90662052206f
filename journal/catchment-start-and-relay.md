# What a catchment's start and its busiest relay spend

**The question for separate machines:** at 400 phones a core, which functions and messages fill the processors in a cold join and a power cut, and which kinds of message are the busiest relay's bytes?
The local machine is shared with builds. Half a catchment on 8 cores is the smallest run that has both the density and a full trunk.
