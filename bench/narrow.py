#!/usr/bin/env python3
"""A small catchment whose narrow roads stand for many phones. It takes the arguments of catchment.py after its own.

    narrow.py ROAD_B_S KESTREL --phones 220 --warm --tally --rate 0.4 --phases power,watch

Villages have 20 phones, and all lie behind one trunk. A real trunk has about 8 bytes a second for each phone behind it.
Every 20 s a line gives the phones that cannot sign, the open payments, and what was sent. There are two more phases.

watch    people pay at --rate for --seconds.
squeeze  people pay for a minute in which the roads have a tenth of their rate. Follow it with `watch`.
"""

import asyncio
import json
import sys

import catchment
import catchment_mesh
from catchment_mesh import RADIO, Json, Meter, say

REPORT_S, SQUEEZE_S = 20, 60


def set_road_rate(rate: int) -> None:
    RADIO["road"] = (rate, *RADIO["road"][1:])


class Narrow(catchment.Run):
    PHASES = (*catchment.Run.PHASES, "watch", "squeeze")

    async def watch(self) -> Json:
        return await self.peak()

    async def squeeze(self) -> Json:
        rate = RADIO["road"][0]
        set_road_rate(rate // 10)
        self.mesh.set_rates(1)
        await self.trade(self.args.rate, SQUEEZE_S)
        set_road_rate(rate)
        self.mesh.set_rates(1)
        return {"misses": 0}

    async def join(self) -> Json:
        self.spawn(self.keep_reporting())
        return await super().join()

    async def keep_reporting(self) -> None:
        """This uses up the tallies, so those in a phase's own figures are incomplete."""
        while True:
            meter = Meter(self.mesh)
            await asyncio.sleep(REPORT_S)
            figures = meter.read()
            self.waits.read()
            waiting = {
                "states": self.waits.states(),
                "open": sum(not p.final_at() for p in self.payments),
            }
            shown = ("all_trunks_B_s", "busiest_B_s", "machine", "sent_by_each")
            say("course", json.dumps(waiting | {name: figures.get(name) for name in shown}))


if __name__ == "__main__":
    catchment_mesh.VILLAGE = 20
    sys.argv += ["--trunks", "1"]
    set_road_rate(int(sys.argv.pop(1)))
    catchment.main(Narrow)
