//! Keeps a programme's name from whoever reads the chain.
//!
//! A series is a plain hash of a name, so a guess would confirm it, and list the programme's members. A grant therefore
//! carries its series encrypted under a key that follows from the agency's. The agency's node decrypts each name as it
//! reads its chain. So a grant that an earlier version signed in the clear is in the same series as a later one.

use kestrel_lattice::SecretKey;

use crate::names::Series;

/// The first byte of a programme's series.
pub const PROGRAMME: u8 = 1;
/// The first byte of an encrypted one.
pub const ENCRYPTED_PROGRAMME: u8 = 4;
/// The first byte of the series of a [report of a lost phone](crate::lost_phones).
pub const LOST_PHONE: u8 = 8;
/// The first byte of an encrypted one.
pub const ENCRYPTED_LOST_PHONE: u8 = 9;
/// The first byte of the series of an account's [exclusions](crate::exclusions).
pub const EXCLUSION: u8 = 10;
/// The first byte of an encrypted one.
pub const ENCRYPTED_EXCLUSION: u8 = 11;

/// The other 23 bytes go through a Feistel network, since a name has no room for a nonce, and no cipher has that block
/// size. Four rounds make it a strong pseudorandom permutation (Luby and Rackoff).
const ROUNDS: u8 = 4;
const LEFT_BYTES: usize = 11;

/// The agency's secret for the names of its grants.
#[derive(Clone)]
pub struct NameKey([u8; 32]);

impl NameKey {
    /// The one that follows from this key, and so outlasts any disk.
    pub fn of(agency: &SecretKey) -> Self {
        Self(blake3::derive_key("kestrel 2027 names of grants", &agency.seed()))
    }

    /// A programme's, a report's or an exclusion's series as the chain has it. Any other series stays as it is.
    pub fn encrypt(&self, series: Series) -> Series {
        match series.0[0] {
            PROGRAMME => self.permute(series, 0..ROUNDS, ENCRYPTED_PROGRAMME),
            LOST_PHONE => self.permute(series, 0..ROUNDS, ENCRYPTED_LOST_PHONE),
            EXCLUSION => self.permute(series, 0..ROUNDS, ENCRYPTED_EXCLUSION),
            _ => series,
        }
    }

    /// The series of a name on the chain, whether that is encrypted or not.
    pub fn decrypt(&self, series: Series) -> Series {
        match series.0[0] {
            ENCRYPTED_PROGRAMME => self.permute(series, (0..ROUNDS).rev(), PROGRAMME),
            ENCRYPTED_LOST_PHONE => self.permute(series, (0..ROUNDS).rev(), LOST_PHONE),
            ENCRYPTED_EXCLUSION => self.permute(series, (0..ROUNDS).rev(), EXCLUSION),
            _ => series,
        }
    }

    fn permute(&self, Series(mut bytes): Series, rounds: impl Iterator<Item = u8>, kind: u8) -> Series {
        bytes[0] = kind;
        let (left, right) = bytes[1..].split_at_mut(LEFT_BYTES);
        for round in rounds {
            let (input, output) = if round % 2 == 0 { (&*left, &mut *right) } else { (&*right, &mut *left) };
            let mask = blake3::Hasher::new_keyed(&self.0).update(&[round]).update(input).finalize();
            for (byte, mask) in output.iter_mut().zip(mask.as_bytes()) {
                *byte ^= mask;
            }
        }
        Series(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(seed: u8) -> NameKey {
        NameKey::of(&SecretKey::from_seed([seed; 32]))
    }

    #[test]
    fn each_byte_of_a_series_and_the_key_change_all_of_the_name_on_the_chain() {
        let plain = Series([PROGRAMME; 24]);
        let is_unrelated =
            |other: Series| other.0.iter().zip(key(1).encrypt(plain).0).filter(|(a, b)| **a == *b).count() < 5;
        for index in 1..24 {
            let mut other = plain;
            other.0[index] ^= 1;
            assert!(is_unrelated(key(1).encrypt(other)), "{index}");
            assert_eq!(key(1).decrypt(key(1).encrypt(other)), other);
        }
        assert!(is_unrelated(plain) && is_unrelated(key(2).encrypt(plain)));
    }

    #[test]
    fn mints_and_cash_outs_keep_their_names_and_an_old_grant_is_read_as_it_is() {
        for series in [Series([2; 24]), Series([3; 24])] {
            assert_eq!([key(1).encrypt(series), key(1).decrypt(series)], [series; 2]);
        }
        assert_eq!(key(1).decrypt(Series([PROGRAMME; 24])), Series([PROGRAMME; 24]));
    }

    /// If this changed, every programme on an existing chain could be paid again.
    #[test]
    fn the_encrypted_name_never_changes() {
        let bytes = key(1).encrypt(Series([PROGRAMME; 24])).0;
        assert_eq!(
            String::from_iter(bytes.map(|byte| format!("{byte:02x}"))),
            "040a0c2c0abe23552aaf0545a37cfbd35b4baa3cf477f63d"
        );
    }
}
