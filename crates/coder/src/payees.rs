//! Whom each send pays.
//!
//! First come each member's degree and community. Then, one community after another, each payer's payees: one of its
//! habits, or else someone at home or away, of some tier of popularity, in proportion to their unused degree.

use crate::adaptive::{Bit, Numbers, half_octave, octave};
use crate::fenwick::Fenwick;
use crate::habits::{Habits, Pool, count_degrees};
use crate::lift::{Guess, Lift, choose};
use crate::range::{CERTAIN, Coder, known};
use crate::shape::{Shape, Spans};
use crate::{Error, communities};

/// People go further for a popular payee, so each tier of popularity has probabilities of its own.
const TIERS: usize = 5;
const SORTS: usize = 40;
/// What one payment to another community adds to its weight.
const VISIT: u64 = 64;

/// A reader gets the member that each send pays.
pub(crate) fn code<C: Coder>(coder: &mut C, shape: &Shape, given: &[u32]) -> Result<Vec<u32>, Error> {
    let members = shape.members.len();
    let degrees = known(coder, || count_degrees(members, (0..members).map(|member| &given[shape.sends_of(member)])));
    let degrees = code_degrees(coder, shape, degrees)?;
    let homes = known(coder, || communities::find(shape, given));
    let (count, homes) = code_homes(coder, members, homes)?;

    let mut new_payees = NewPayees::new(count, &degrees, &homes);
    let mut habits = Habits::new(coder, members, SORTS);
    let mut read = vec![0; if C::READS { shape.sends.total() } else { 0 }];
    let (spans, residents) = Spans::gather(count, homes.iter().copied().zip(0u32..));
    for home in 0..count {
        new_payees.move_to(home);
        for &payer in &residents[spans.of(home)] {
            for send in shape.sends_of(payer as usize) {
                let (payee, picks) = (known(coder, || given[send]), habits.picks());
                let payee = habits.code(coder, payee, false, |coder| {
                    let payee = new_payees.code(coder, payee, picks)?;
                    let away = homes[payee as usize] as usize != home;
                    Ok((
                        payee,
                        half_octave(degrees[payee as usize] as usize).min(SORTS / 2) * 2 - 2 + usize::from(away),
                    ))
                })?;
                if C::READS {
                    read[send] = payee;
                }
            }
            habits.next_owner();
            new_payees.next_payer();
            coder.check()?;
        }
    }
    Ok(read)
}

fn code_degrees(coder: &mut impl Coder, shape: &Shape, mut degrees: Vec<u32>) -> Result<Vec<u32>, Error> {
    let (mut counts, mut left) = (Numbers::default(), shape.sends.total());
    degrees.resize(shape.members.len(), 0);
    for (member, degrees) in degrees.iter_mut().enumerate() {
        let context =
            if shape.segments.of(member).is_empty() { 0 } else { 1 + half_octave(shape.sends_of(member).len()) };
        *degrees = counts.code(coder, context, *degrees as usize, left)? as u32;
        left -= *degrees as usize;
    }
    Ok(degrees)
}

fn code_homes(coder: &mut impl Coder, members: usize, mut homes: Vec<u32>) -> Result<(usize, Vec<u32>), Error> {
    let last = homes.iter().max().map_or(0, |&last| last as usize);
    let count = 1 + Numbers::default().code(coder, 0, last, communities::most(members) - 1)?;
    homes.resize(members, 0);
    let mut sizes: Fenwick = (0..count).map(|_| 1).collect();
    for home in homes.iter_mut().filter(|_| count > 1) {
        let index = sizes.draw(coder, *home as usize)?;
        sizes.set(index, sizes.weight(index) + 1);
        *home = index as u32;
    }
    Ok((count, homes))
}

fn tier_of(degrees: u32) -> usize {
    (octave(degrees as usize).saturating_sub(1) / 2).min(TIERS - 1)
}

/// Payees that are new to their payer.
struct NewPayees {
    pool: Pool,
    /// For each community, the total degree that each tier had at first.
    masses: Vec<[u64; TIERS]>,
    whole: [u64; TIERS],
    home: usize,
    /// For each tier, where this community's people go when they pay away from home.
    visits: [Fenwick; TIERS],
    community_stays: Bit,
    /// How often the present payer has paid at home, and away.
    trips: [usize; 2],
    stays: [[Guess; 5]; 12],
    tiers: [[[Lift; TIERS]; 16]; 2],
}

impl NewPayees {
    fn new(communities: usize, degrees: &[u32], homes: &[u32]) -> Self {
        let pool =
            Pool::new(communities * TIERS, degrees, |member| homes[member] as usize * TIERS + tier_of(degrees[member]));
        let masses: Vec<[u64; TIERS]> =
            (0..communities).map(|home| std::array::from_fn(|tier| pool.mass(home * TIERS + tier))).collect();
        let whole = std::array::from_fn(|tier| masses.iter().map(|mass| mass[tier]).sum());
        let (visits, community_stays, trips, stays, tiers) = Default::default();
        Self { pool, masses, whole, home: 0, visits, community_stays, trips, stays, tiers }
    }

    fn move_to(&mut self, home: usize) {
        (self.home, self.community_stays) = (home, Bit::default());
        let prior = VISIT * (4 + self.masses.len() as u64 / 4);
        for (tier, visits) in self.visits.iter_mut().enumerate() {
            let odds = |other: usize| (self.masses[other][tier] * prior).div_ceil(self.whole[tier].max(1));
            visits.refill((0..self.masses.len()).map(|other| if other == home { 0 } else { odds(other) }));
        }
    }

    fn next_payer(&mut self) {
        self.pool.put_back();
        self.trips = [0; 2];
    }

    fn code(&mut self, coder: &mut impl Coder, payee: u32, picks: usize) -> Result<u32, Error> {
        let group = known(coder, || self.pool.group_of(payee));
        let away = self.masses.len() > 1 && {
            let so_far = (self.trips[1] * 5) / (self.trips[0] + self.trips[1] + 1);
            let stays = &mut self.stays[octave(picks).min(11)][so_far];
            let guess = self.community_stays.chance().into();
            !stays.code(coder, guess, CERTAIN.into(), group / TIERS == self.home)
        };
        self.community_stays.learn(!away);
        self.trips[usize::from(away)] += 1;

        let masses = std::array::from_fn(|tier| match away {
            true => self.whole[tier] - self.masses[self.home][tier],
            false => self.pool.mass(self.home * TIERS + tier),
        });
        let tier = choose(coder, &mut self.tiers[usize::from(away)][octave(picks).min(15)], masses, group % TIERS)?;
        let mut community = self.home;
        if away {
            let visits = &mut self.visits[tier];
            community = visits.draw(coder, group / TIERS)?;
            visits.set(community, visits.weight(community) + VISIT);
        }
        self.pool.take(coder, community * TIERS + tier, payee)
    }
}
