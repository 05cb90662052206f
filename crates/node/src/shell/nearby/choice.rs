//! Which of the announced phones to dial.
//!
//! A phone dials names above its own, so a pair has one link. Every phone but the highest dials somebody, so all paths lead to
//! the highest, and the mesh is whole. It picks at random, which keeps paths short.
//!
//! That needs the lower names to hear this phone, and to have a dial to spare. So a phone that nobody calls dials one of them.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;

/// As many dial in, on average.
pub const DIALS: usize = 3;
const MOST_CANDIDATES: usize = 64;
const MOST_ADDRESSES: usize = 4;
/// A dial that has had no link for this long gives up its phone, which has left, or never was one. If they have
/// ever been linked, it goes on knocking until another phone needs that dial.
const PATIENCE: Duration = Duration::from_secs(10);
/// The lower names get so long to call first.
const WAIT_FOR_CALL: Duration = Duration::from_secs(5);

struct Phone {
    name: String,
    addresses: Vec<SocketAddr>,
    has_linked: bool,
}

/// Some dials, and the phones that they choose from.
struct Pool<const N: usize> {
    candidates: Vec<Phone>,
    /// Each dial's phone, and when it was chosen or last linked.
    dials: [Option<(Phone, Duration)>; N],
}

pub struct Choice {
    own: String,
    /// Our name of the day before, whose announcement may still be about.
    former: Option<String>,
    higher: Pool<DIALS>,
    lower: Pool<1>,
    /// Since when a lower name has been known, with nobody calling.
    uncalled_since: Option<Duration>,
}

impl Choice {
    pub fn new(own: String) -> Self {
        Self { own, former: None, higher: Pool::new(), lower: Pool::new(), uncalled_since: None }
    }

    /// We go by a new name from now on. Links that are up stay up.
    pub fn rename(&mut self, own: String) {
        self.former = Some(std::mem::replace(&mut self.own, own));
        self.higher.candidates.clear();
        self.lower.candidates.clear();
    }

    /// Takes an announcement from anybody.
    pub fn hear(&mut self, name: &str, addresses: Vec<SocketAddr>, rng: &mut impl Rng) {
        if name.starts_with(&self.own) || self.former.as_ref().is_some_and(|former| name.starts_with(former)) {
            return;
        }
        if name < self.own.as_str() {
            self.lower.hear(name, addresses, rng)
        } else {
            self.higher.hear(name, addresses, rng)
        }
    }

    /// Where each dial should knock now. One that is linked keeps its phone.
    pub fn aim(&mut self, now: Duration, linked: [bool; DIALS], rng: &mut impl Rng) -> [&[SocketAddr]; DIALS] {
        self.higher.aim(now, linked, rng)
    }

    /// The same for the dial to a lower name.
    pub fn aim_lower(&mut self, now: Duration, is_linked: bool, is_called: bool, rng: &mut impl Rng) -> &[SocketAddr] {
        if is_called || self.lower.is_empty() {
            self.uncalled_since = None;
        } else {
            self.uncalled_since.get_or_insert(now);
        }
        let has_waited = self.uncalled_since.is_some_and(|since| now - since >= WAIT_FOR_CALL);
        if is_linked || has_waited { self.lower.aim(now, [is_linked], rng)[0] } else { &[] }
    }
}

impl<const N: usize> Pool<N> {
    fn new() -> Self {
        Self { candidates: Vec::new(), dials: [const { None }; N] }
    }

    fn is_empty(&self) -> bool {
        self.candidates.is_empty() && self.dials.iter().all(Option::is_none)
    }

    fn hear(&mut self, name: &str, mut addresses: Vec<SocketAddr>, rng: &mut impl Rng) {
        addresses.truncate(MOST_ADDRESSES);
        let dialled = self.dials.iter_mut().flatten().map(|(phone, _)| phone);
        if let Some(known) = dialled.chain(&mut self.candidates).find(|phone| phone.name == name) {
            known.addresses = addresses;
            return;
        }
        if self.candidates.len() == MOST_CANDIDATES {
            self.candidates.swap_remove(rng.random_range(..MOST_CANDIDATES));
        }
        self.candidates.push(Phone { name: name.to_owned(), addresses, has_linked: false });
    }

    fn aim(&mut self, now: Duration, linked: [bool; N], rng: &mut impl Rng) -> [&[SocketAddr]; N] {
        let mut unplaced = self.candidates.len().saturating_sub(self.dials.iter().filter(|it| it.is_none()).count());
        for (dial, is_linked) in self.dials.iter_mut().zip(linked) {
            match dial {
                Some((phone, since)) if is_linked => (phone.has_linked, *since) = (true, now),
                Some((_, since)) if now - *since < PATIENCE => {}
                Some((phone, _)) if phone.has_linked && unplaced == 0 => {}
                Some(_) => (*dial, unplaced) = (None, unplaced.saturating_sub(1)),
                None => {}
            }
        }
        for dial in &mut self.dials {
            if dial.is_none() && !self.candidates.is_empty() {
                *dial = Some((self.candidates.swap_remove(rng.random_range(..self.candidates.len())), now));
            }
        }
        self.dials.each_ref().map(|dial| dial.as_ref().map_or(&[][..], |(phone, _)| &phone.addresses))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn name(phone: u16) -> String {
        format!("{phone:016x}")
    }

    fn announce(choice: &mut Choice, phone: u16, rng: &mut StdRng) {
        choice.hear(&format!("{}._kestrel", name(phone)), vec![([127, 0, 0, 1], phone).into()], rng);
    }

    fn aims(choice: &mut Choice, seconds: u64, linked: [bool; DIALS], rng: &mut StdRng) -> Vec<u16> {
        choice.aim(Duration::from_secs(seconds), linked, rng).concat().iter().map(SocketAddr::port).collect()
    }

    #[test]
    fn a_crowd_is_one_mesh_with_one_link_a_pair() {
        let (rng, mut pairs) = (&mut StdRng::seed_from_u64(1), BTreeSet::new());
        for phone in 0..250 {
            let mut choice = Choice::new(name(phone));
            (0..500).for_each(|_| announce(&mut choice, rng.random_range(0..250), rng));
            announce(&mut choice, 249, rng);
            assert!(choice.higher.candidates.len() <= MOST_CANDIDATES);
            for other in aims(&mut choice, 0, [false; DIALS], rng) {
                assert!(other != phone && pairs.insert([phone.min(other), phone.max(other)]));
            }
        }
        let (mut reached, mut queue) = (BTreeSet::from([0]), vec![0]);
        while let Some(phone) = queue.pop() {
            queue.extend(
                pairs.iter().filter(|pair| pair.contains(&phone)).flatten().filter(|&&end| reached.insert(end)),
            );
        }
        assert_eq!(reached.len(), 250);
    }

    #[test]
    fn a_renamed_phone_keeps_its_links_and_does_not_dial_its_former_name() {
        let (rng, choice) = (&mut StdRng::seed_from_u64(1), &mut Choice::new(name(5)));
        announce(choice, 6, rng);
        aims(choice, 0, [false; DIALS], rng);
        choice.rename(name(1));
        [5, 3].into_iter().for_each(|phone| announce(choice, phone, rng));
        assert_eq!(aims(choice, 60, [true, false, false], rng), [6, 3]);
    }

    #[test]
    fn a_silent_phone_gives_way_and_a_linked_one_never_does() {
        let (rng, choice) = (&mut StdRng::seed_from_u64(1), &mut Choice::new(name(0)));
        (1..=3).for_each(|phone| announce(choice, phone, rng));
        let first = aims(choice, 0, [false; DIALS], rng);
        announce(choice, 4, rng);
        assert_eq!(aims(choice, 9, [true, false, false], rng), first);
        assert_eq!(aims(choice, 10, [true, false, false], rng), [first[0], 4]);
        announce(choice, first[2], rng);
        assert_eq!(aims(choice, 99, [true, true, false], rng), [first[0], 4, first[2]]);
    }

    #[test]
    fn a_phone_that_was_linked_is_dialled_until_another_needs_its_dial() {
        let (rng, choice) = (&mut StdRng::seed_from_u64(1), &mut Choice::new(name(0)));
        announce(choice, 1, rng);
        aims(choice, 0, [false; DIALS], rng);
        aims(choice, 1, [true, false, false], rng);
        assert_eq!(aims(choice, 60, [false; DIALS], rng), [1]);
        (2..=3).for_each(|phone| announce(choice, phone, rng));
        assert_eq!(aims(choice, 61, [false; DIALS], rng)[0], 1);
        announce(choice, 4, rng);
        assert_eq!(aims(choice, 62, [false; DIALS], rng)[0], 4);
    }

    #[test]
    fn a_lower_name_is_dialled_only_once_nobody_has_called_for_a_while() {
        let (rng, choice) = (&mut StdRng::seed_from_u64(1), &mut Choice::new(name(5)));
        assert_eq!(choice.aim_lower(Duration::ZERO, false, false, rng), []);
        announce(choice, 2, rng);
        let mut dials = |seconds, is_linked, is_called| {
            !choice.aim_lower(Duration::from_secs(seconds), is_linked, is_called, rng).is_empty()
        };
        assert!(!dials(60, false, false) && !dials(64, false, false) && !dials(70, false, true));
        assert!(!dials(71, false, false) && dials(76, false, false));
        assert!(dials(77, true, true), "a link that is up is kept");
        assert!(!dials(78, false, true));
    }
}
