# Why a catchment collapsed at 400 phones a core

**The question for separate machines:** at the real density, which messages fill the processors after a power cut and in a cold join, and which change removes the feedback?
The local machine is shared with builds, so it cannot say. A machine of 8 cores with 3,333 phones is the smallest that has both the density and a full trunk.
