//! Fills a data folder's books with an invented household for each address on standard input, for `bench/console.py`.
//!
//!     fill_books DATA AGENCY < addresses
//!
//! The agency, which has enrolled every forged account, reports the first lists, so that the stalls' bank accounts count.

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use kestrel_agency::books::{Books, Details, FILE, KioskList, Registration};
use kestrel_lattice::Address;
use rand::Rng;

const HOUSEHOLDS_A_KIOSK: usize = 6_667;
const SYLLABLES: [&str; 12] = ["a", "mal", "ha", "dad", "ba", "dr", "chi", "di", "no", "ri", "su", "le"];

fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("give the data folder")?);
    let agency: Address = std::env::args().nth(2).ok_or("give the agency's address")?.parse()?;
    let addresses =
        std::io::stdin().lines().map(|line| Ok(line?.parse()?)).collect::<Result<Vec<Address>, Box<dyn Error>>>()?;
    let (mut books, mut slowest) = (Books::open(&folder.join(FILE))?, 0.0_f64);
    for (number, addresses) in (1..).zip(addresses.chunks(HOUSEHOLDS_A_KIOSK)) {
        let registration = |address: &Address| Registration { address: *address, time: 0, details: invent(number) };
        let registrations = addresses.iter().map(registration).collect();
        let began = Instant::now();
        let kiosk = if number <= 2 { agency } else { Address([number; 32]) };
        books.import(
            &KioskList { kiosk, time: 0, ends: None, damaged: 0, registrations, erasures: Vec::new() },
            false,
        )?;
        slowest = slowest.max(began.elapsed().as_secs_f64());
    }
    println!("{:?}; the slowest list took {slowest:.2} s", books.tally()?);
    Ok(())
}

/// A few names are far more common than the rest, and about one ID number in a hundred is repeated.
fn invent(kiosk: u8) -> Details {
    let rng = &mut rand::rng();
    let mut word =
        || String::from_iter((0..3).map(|_| SYLLABLES[rng.random_range(0..12).min(rng.random_range(0..12))]));
    Details {
        name: format!("{} {}", word(), word()),
        id_number: rng.random_range(10_000_000..30_000_000).to_string(),
        phone: format!("+2547{:08}", rng.random_range(0..100_000_000)),
        place: format!("Village {kiosk} {}", rng.random_range(1..30)),
        members: rng.random_range(1..9),
        bank: rng.random_range(1_000_000..9_999_999).to_string(),
        lost_phone: false,
    }
}
