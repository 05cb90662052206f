#!/usr/bin/env python3
"""catchment.py's peak, among people who have only a grant of 50.00 and three days of unsettled trade behind them.

    poor_catchment.py KESTREL --phases peak --limit 180 [catchment.py's options]

The wallets join while the uplink is down. The peak is run once like that, and again as the uplink returns.
"""

import asyncio
import random
import shutil
from pathlib import Path

import catchment
import rig
from catchment import Payment, Run, pause
from catchment_mesh import GRANT, IN_VILLAGE, STALLS, TO_STALLS, Json, Mesh, Node, now

PAYMENTS_EACH = 15
STALLS_SHARE_OF_PAYMENTS = 0.3


class PoorMesh(Mesh):
    balances: dict[Node, int]

    def draw(self, rng: random.Random) -> tuple[Node, Node, int]:
        """A payment that its payer can afford. The stalls pay their takings on, so money goes round."""
        while True:
            home = rng.choice(self.honest)
            there = home if rng.random() < IN_VILLAGE else rng.choice(self.honest)
            is_stall = rng.random() < STALLS_SHARE_OF_PAYMENTS
            payer = rng.choice(home[:STALLS] if is_stall else home)
            payee = rng.choice(there[:STALLS] if rng.random() < TO_STALLS and not is_stall else there)
            amount = rng.randrange(100, 2000)
            if payer is not payee and amount <= self.balances[payer]:
                self.balances[payer] -= amount
                return payer, payee, amount

    def forge_into(self, folder: Path, certified: str) -> None:
        # With the peak's own draws, restored wallets would take its orders for retries of these.
        rng, trace = random.Random(f"history {self.args.seed}"), self.scratch / "trace.csv"
        self.balances = dict.fromkeys(self.phones, GRANT)
        with open(trace, "w") as file:
            file.write("time,side,payer,payee,amount,received\n")
            file.writelines(f"0,all,0,{phone.key},{GRANT},1\n" for phone in self.phones)
            for _ in range(PAYMENTS_EACH * len(self.phones)):
                payer, payee, amount = self.draw(rng)
                self.balances[payee] += amount
                file.write(f"60,a,{payer.key},{payee.key},{amount},1\n")
        rig.forge(self.args.kestrel, trace, folder, range(self.args.phones + 1), ["--settled-all"], [certified])

    def forge(self) -> None:
        super().forge()
        for phone in self.phones:
            if phone.kind != "light":
                shutil.rmtree(phone.data)
                shutil.copytree(self.folder / "a", phone.data)


class PoorRun(Run):
    PHASES = ("peak",)
    TOLD = "shown"
    mesh: PoorMesh

    async def boot(self, phone: Node, after: float) -> float:
        await asyncio.sleep(after)
        phone.start()
        began = now()
        while True:
            await phone.call("wallet/overrule", {"confirm": True})
            status, account = await phone.call(f"accounts/{phone.address}")
            if status == 200:
                break
            await pause(began, 1)
        if account["shown"] != self.mesh.balances[phone]:
            self.wrong.append(f"account {phone.key} joined with {account}")
        self.ready_at[phone] = now()
        return now() - began

    async def all(self) -> Json:
        self.funds = {phone.key: cents for phone, cents in self.mesh.balances.items()}
        self.mesh.switch([self.mesh.uplink], False)
        return await super().all()

    async def trade(self, rate: float, seconds: float) -> dict[Payment, asyncio.Task]:
        """Nobody spends what she is paid meanwhile, since she may not have claimed it yet."""
        due, end, started = now(), now() + seconds, {}
        while (due := due + self.rng.expovariate(rate)) < end:
            await asyncio.sleep(due - now())
            payment = Payment(*self.mesh.draw(self.rng), due)
            started[payment] = self.spawn(self.pay(payment))
        return started

    async def peak(self, share: float = 1) -> Json:
        self.mesh.switch([self.mesh.uplink], False)  # The end of the join has reset every link.
        earlier = await self.trade(self.args.rate * share, self.args.seconds)
        await asyncio.sleep(20)
        while_cut = {name: self.times(earlier)[name] for name in ("payments", "saved_s", "told_s")}
        self.mesh.switch([self.mesh.uplink], True)
        figures = await super().peak(share)
        await self.finish(earlier.values())
        return figures | {"while_cut": while_cut}


if __name__ == "__main__":
    catchment.main(PoorRun, PoorMesh)
