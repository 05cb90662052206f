"""The cases of economy.py that are unlike the Kestrel Valley, so that no code is fitted to one generator."""
import itertools
import random

AGENCY = 0
DAY = 86_400


def skewed(rng, choices, power):
    """A function that picks from `choices`, the earlier the likelier."""
    weights = list(itertools.accumulate(rank**-power for rank in range(1, len(choices) + 1)))
    return lambda: rng.choices(choices, cum_weights=weights)[0]


def times(rng, count, span=3 * DAY):
    return sorted(DAY + rng.randrange(span) for _ in range(count))


def cash(rng):
    """One or two significant digits, as notes and coins add up."""
    return rng.choice((rng.randint(1, 9), rng.randint(10, 99))) * rng.choice((1, 10, 10, 100))


# Each of these yields one side's payments as (time, payer, payee, amount).


def friends(rng, people, count):
    """Everyone pays a few friends, and now and then someone popular."""
    payer_of, popular, circles = skewed(rng, people, 0.5), skewed(rng, rng.sample(people, len(people)), 0.9), {}
    for time in times(rng, count):
        payer = payer_of()
        if payer not in circles:
            circles[payer] = rng.choices(people, k=rng.randint(1, 12))
        yield time, payer, rng.choice(circles[payer]) if rng.random() < 0.7 else popular(), cash(rng)


def noise(rng, people, count):
    for time in times(rng, count):
        yield time, rng.choice(people), rng.choice(people), rng.randint(1, 2**32)


def seldom(rng, people, count):
    for time in times(rng, count, 30 * DAY):
        yield time, rng.choice(people), rng.choice(people), int(rng.paretovariate(1.1) * 40) % 10**6 + 1


def hamlets(rng, people, count):
    size, rents, rows = 100, {}, []
    while len(rows) < count:
        place = rng.randrange(len(people))
        home = people[place - place % size : place - place % size + size]
        time = DAY * rng.randint(1, 7) + int(rng.triangular(6, 21, 10) * 3600)
        for _ in range(rng.choice((1, 1, 2, 5))):
            payee = home[int(len(home) * rng.random() ** 3)] if rng.random() < 0.95 else rng.choice(people)
            rent = rents.setdefault((place, payee), cash(rng))
            time += rng.randrange(400)
            rows.append((time, people[place], payee, rent if rng.random() < 0.5 else cash(rng)))
    return sorted(rows)


def market(rng, people, count):
    seller_of, article, prices = skewed(rng, people[: len(people) // 100 + 2], 1.3), skewed(rng, range(500), 0.7), {}
    for time in times(rng, count, DAY):
        seller = seller_of()
        yield time, rng.choice(people), seller, prices.setdefault((seller, article()), rng.randint(1, 99_999))


def grants(rng, people, count):
    for nth, payee in enumerate(people[:count]):
        yield DAY + nth // 1000, AGENCY, payee, 25_000


def chain(rng, people, count):
    holder = people[0]
    for _ in range(count):
        payee = rng.choice(people)
        yield DAY, holder, payee, 1_000
        holder = payee


def clique(rng, people, count):
    for time in times(rng, count, 3600):
        yield time, rng.choice(people[:20]), rng.choice(people[:20]), cash(rng)


# case: (its payments, sides, people a side, payments a side, people who also sign on the next side)
CASES = {
    "forks": (friends, "ab", 50_000, 400_000, 5_000),
    "five": (friends, "abcde", 20_000, 200_000, 100),
    "noise": (noise, "ab", 50_000, 400_000, 0),
    "seldom": (seldom, "ab", 200_000, 100_000, 0),
    "hamlets": (hamlets, "ab", 100_000, 800_000, 0),
    "market": (market, "ab", 30_000, 600_000, 0),
    "grants": (grants, "a", 400_000, 400_000, 0),
    "chain": (chain, "ab", 5_000, 200_000, 0),
    "clique": (clique, "ab", 2_000, 200_000, 0),
}


def write(case, out, scale, seed):
    rng = random.Random(seed)
    payments, names, size, count, forgers = CASES[case]
    size, count, forgers = max(40, int(size * scale)), max(1, int(count * scale)), int(forgers * scale)
    everyone = rng.sample(range(1, size * len(names) + 1), size * len(names))
    rows, needs = [], {}
    for nth, name in enumerate(names):
        people = everyone[nth * size : (nth + 1) * size]
        people += rng.sample(everyone[(nth - 1) % len(names) * size :][:size], forgers)
        balances = {}
        for time, payer, payee, amount in payments(rng, people, count):
            if payer != payee:
                received = payments is not friends or rng.random() < 0.9
                balances[payer] = balances.get(payer, 0) - amount
                balances[payee] = balances.get(payee, 0) + amount * received
                needs[payer] = max(needs.get(payer, 0), -balances[payer])
                rows.append((time, name, payer, payee, amount, int(received)))

    # The shared history gives each just enough for every payment to be funded on every side.
    out.writerow(("time", "side", "payer", "payee", "amount", "received"))
    out.writerows((0, "all", AGENCY, who, needs.get(who, 0) + 1, 1) for who in sorted(everyone))
    out.writerows(rows)
