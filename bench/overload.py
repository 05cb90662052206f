#!/usr/bin/env python3
"""Overloads a catchment, and times its recovery. It takes the arguments of catchment.py, and has two more phases.

    overload.py KESTREL --phones 1000 --phases double,starve

double   people pay at twice the peak for a minute, here and in the other catchments.
starve   every node runs on a quarter of the cores for five minutes of the peak. The links keep all their cores.

The peak then goes on for 90 s. A payment is late if it is not final on both phones in 15 s. `recovered_s` runs from the
end of the overload until the last late payment is final, and over 60 s is a miss.
"""

import contextlib
import math
import os
from pathlib import Path

import catchment
from catchment_mesh import Json, Meter, now

DOUBLE_S, STARVE_S, AFTER_S = 60, 300, 90
LATE_S, RECOVERY_S = 15, 60


class Overload(catchment.Run):
    PHASES = (*catchment.Run.PHASES, "double", "starve")

    async def double(self) -> Json:
        return await self.overload(DOUBLE_S, peaks=2, share_of_cores=1)

    async def starve(self) -> Json:
        return await self.overload(STARVE_S, peaks=1, share_of_cores=0.25)

    def confine(self, cores: list[int]) -> None:
        """Keeps every thread of every node to these cores."""
        for process in (node.process for node in self.mesh.nodes if node.process):
            for thread in Path(f"/proc/{process.pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    async def overload(self, seconds: int, peaks: int, share_of_cores: float) -> Json:
        mesh, cores = self.mesh, sorted(os.sched_getaffinity(0))
        self.confine(cores[: math.ceil(len(cores) * share_of_cores)])
        mesh.trade_elsewhere(peaks)
        meter = Meter(mesh)
        during = await self.trade(self.args.rate * peaks, seconds)
        costs_during, ended = meter.read(), now()

        self.confine(cores)
        mesh.trade_elsewhere(1)
        meter = Meter(mesh)
        after = await self.trade(self.args.rate, AFTER_S)
        costs_after = meter.read()
        await self.finish((during | after).values())

        final_at = {payment: payment.final_at() or math.inf for payment in during | after}
        late = [at - ended for payment, at in final_at.items() if at > payment.began + LATE_S]
        recovered = max([0, *late])
        return {
            "recovered_s": round(recovered) if math.isfinite(recovered) else None,
            "late": len(late),
            "misses": sum(wait > RECOVERY_S for wait in late),
            "during": self.times(during) | costs_during,
            "after": self.times(after) | costs_after,
        }


if __name__ == "__main__":
    catchment.main(Overload)
