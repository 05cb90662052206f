//! What one direction of a radio link does to a packet: queue it, delay it, or lose it.

use rand::Rng;
use serde::Deserialize;

use crate::scenario::time_or_rate;

/// IPv4 and UDP headers take up the air too.
const HEADER_BYTES: usize = 28;
/// What fits a 1,500-byte MTU.
pub(crate) const LARGEST_PAYLOAD: usize = 1500 - HEADER_BYTES;
/// A packet that would wait longer than this for the air is dropped.
const QUEUE_SECONDS: f64 = 1.0;

/// How good a link is, each way.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    /// Bytes a second, headers included.
    pub rate: std::num::NonZeroU32,
    /// One way, in milliseconds.
    #[serde(deserialize_with = "time_or_rate")]
    pub delay_ms: f64,
    /// The share of packets lost.
    #[serde(deserialize_with = "share")]
    pub loss: f64,
    /// How many packets in a row a loss takes, on average. At 1 or below, losses are independent.
    #[serde(deserialize_with = "time_or_rate")]
    pub burst: f64,
}

impl Default for Profile {
    fn default() -> Self {
        Self { rate: const { std::num::NonZeroU32::new(20_000).unwrap() }, delay_ms: 25.0, loss: 0.02, burst: 1.0 }
    }
}

fn share<'de, D: serde::Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    let value = time_or_rate(from)?;
    (value < 1.0).then_some(value).ok_or_else(|| serde::de::Error::custom("must be below 1"))
}

/// What became of a packet.
pub(crate) struct Fate {
    /// The air that it used, also if it was then lost.
    pub bytes: usize,
    /// When it arrives, if it does.
    pub arrives: Option<f64>,
}

/// One direction of a link.
#[derive(Default)]
pub(crate) struct Lane {
    busy_until: f64,
    fading: bool,
}

impl Lane {
    pub fn carry(&mut self, profile: &Profile, now: f64, payload: usize, rng: &mut impl Rng) -> Fate {
        let bytes = payload + HEADER_BYTES;
        if payload > LARGEST_PAYLOAD || self.busy_until - now > QUEUE_SECONDS {
            return Fate { bytes: 0, arrives: None };
        }
        self.busy_until = self.busy_until.max(now) + bytes as f64 / f64::from(profile.rate.get());
        // Gilbert's two states, with the chance of a fade set so that the overall share lost is `loss`.
        let chance = match (profile.burst > 1.0, self.fading) {
            (false, _) => profile.loss,
            (true, true) => 1.0 - 1.0 / profile.burst,
            (true, false) => profile.loss / (1.0 - profile.loss) / profile.burst,
        };
        self.fading = rng.random::<f64>() < chance;
        Fate { bytes, arrives: (!self.fading).then_some(self.busy_until + profile.delay_ms / 1000.0) }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_lane_keeps_its_rate_queue_and_mtu() {
        let (profile, mut lane) = (Profile { loss: 0.0, ..Profile::default() }, Lane::default());
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        assert_eq!(lane.carry(&profile, 0.0, 1473, rng).arrives, None);
        let arrivals: Vec<f64> = (0..100).filter_map(|_| lane.carry(&profile, 0.0, 1472, rng).arrives).collect();
        assert_eq!(arrivals.len(), 14);
        assert!((arrivals[9] - 0.775).abs() < 1e-9);
    }

    #[test]
    fn losses_come_in_bursts_and_keep_their_share() {
        let (profile, mut lane) = (Profile { loss: 0.2, burst: 4.0, ..Profile::default() }, Lane::default());
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let lost: Vec<bool> = (0..100_000).map(|t| lane.carry(&profile, t.into(), 50, rng).arrives.is_none()).collect();
        let count = lost.iter().filter(|&&lost| lost).count() as f64;
        let bursts = lost.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
        assert!((count / 100_000.0 - 0.2).abs() < 0.01 && (count / bursts - 4.0).abs() < 0.2);
    }
}
