//! What the agency's books read from behind a sound seal and signature: a stolen kiosk's records, and a rotten backup.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::LazyLock;

use kestrel_agency::books::{self, Books, Details, GrantScale, KioskList, Registration};
use kestrel_lattice::Domain;

use crate::input::Input;
use crate::world::WORLD;

const AGENCY: usize = 0;
const KIOSK: usize = 4;
const PAGE_BYTES: usize = 4096;

/// The file of books that have three households.
static SOUND_BOOKS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(books::FILE);
    let list = list_of(&[5, 6, 7].map(record_of)).expect("these records are sound");
    Books::open(&path).unwrap().import(&list, false).unwrap();
    fs::read(path).unwrap()
});

/// Any bytes as a record in a kiosk's list. Books take every list that opens, and stay sound.
pub fn household(bytes: &[u8]) {
    let Some(list) = list_of(&[bytes.to_vec()]) else { return };
    let folder = tempfile::tempdir().unwrap();
    let mut books = sound_books(folder.path());
    books.import(&list, false).unwrap();
    books.find(&list.registrations[0].details.name).unwrap();
    read_all(&books).unwrap();
}

pub fn household_seeds() -> Vec<Vec<u8>> {
    (5..10).map(record_of).collect()
}

/// The books' pages are changed before they are sealed, or the backup is changed afterwards. A refusal leaves the books sound.
pub fn backup(bytes: &[u8]) {
    let (mut input, mut plain) = (Input(bytes), SOUND_BOOKS.clone());
    let is_changed_afterwards = input.below(8) == 7;
    for _ in 0..input.below(4) {
        let at = PAGE_BYTES * input.below(plain.len() / PAGE_BYTES);
        let mut page = plain[at..at + PAGE_BYTES].to_vec();
        input.mutate(&mut page);
        page.resize(PAGE_BYTES, 0);
        plain[at..at + PAGE_BYTES].copy_from_slice(&page);
    }
    let whole = signed(AGENCY, [b"kestrel books 1\n", &sealed("books", &plain)[..]].concat());
    let mut backup = whole.clone();
    if is_changed_afterwards {
        input.mutate(&mut backup);
    }

    let (folder, mut file): (_, File) = (tempfile::tempdir().unwrap(), tempfile::tempfile().unwrap());
    file.write_all(&backup).unwrap();
    let (network, agency) = (&WORLD.fixture.network, &WORLD.people[AGENCY].key);
    _ = sound_books(folder.path()).check_supersedes(network, agency, &file, folder.path());
    let restored = Books::restore(network, agency, &file, folder.path(), 1);
    let read = Books::open(&folder.path().join(books::FILE)).and_then(|books| read_all(&books));
    if restored.is_ok() {
        assert!(backup == whole, "a changed backup was restored");
    } else {
        assert!(backup != whole || plain != *SOUND_BOOKS, "a sound backup was refused");
        read.unwrap();
    }
}

fn sound_books(folder: &Path) -> Books {
    fs::write(folder.join(books::FILE), &*SOUND_BOOKS).unwrap();
    Books::open(&folder.join(books::FILE)).unwrap()
}

fn read_all(books: &Books) -> Result<(), books::Error> {
    books.doubtful()?;
    books.tally()?;
    books.held_back()?;
    books.grants_file(&GrantScale { each: 100, per_member: 10, place: String::new() })?;
    books.check()
}

fn record_of(who: usize) -> Vec<u8> {
    let details = Details {
        name: ["Amina Yusuf", "YUSUF, Amína", "أمينة يوسف"][who % 3].into(),
        id_number: format!("ID-١٢٣{}", who / 2),
        phone: "+254 700 000000".into(),
        place: "Upper camp".into(),
        members: 4,
        bank: format!("00{who}"),
        lost_phone: who == 9,
    };
    postcard::to_stdvec(&Registration { address: WORLD.people[who].address(), time: who as u64, details }).unwrap()
}

fn list_of(records: &[Vec<u8>]) -> Option<KioskList> {
    let (network, agency, kiosk) = (&WORLD.fixture.network, &WORLD.people[AGENCY].key, &WORLD.people[KIOSK].key);
    let enrolment = network.enrol(kiosk, Some(network.certify(agency, kiosk.public())), kiosk.public());
    let records = Vec::from_iter(records.iter().map(|record| sealed("household", record)));
    let file = postcard::to_extend(&(enrolment, 100u64, records), b"kestrel households 1\n".to_vec()).unwrap();
    KioskList::open(network, agency, &signed(KIOSK, file)).ok()
}

fn sealed(kind: &str, plain: &[u8]) -> Vec<u8> {
    let mut sealed = Vec::new();
    books::seal(&WORLD.fixture.network, kind, plain, &mut sealed).unwrap();
    sealed
}

fn signed(signer: usize, mut file: Vec<u8>) -> Vec<u8> {
    let subject = WORLD.fixture.network.subject(blake3::hash(&file).as_bytes());
    file.extend(WORLD.people[signer].key.sign(Domain::Books, &subject).0);
    file
}
