//! The agency asks its kiosks by the uplink how they are, fetches their lists page by page, and gives them its erasures.
//!
//! Invariant: the agency sends every query, and has only a few pages on their way at once, so sixty kiosks cannot fill its uplink.
//! All that matters is in the books. What this keeps is only for display, and may be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kestrel_agency::books::{KioskAnswer, KioskHealth, KioskQuery};
use kestrel_lattice::Address;
use kestrel_node::Dispatch;
use kestrel_node::api::Problem;
use kestrel_phone::checked_file;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, aside, now};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A round of sixty kiosks takes about 50 KB of the agency's uplink.
const ASK_EVERY: Duration = Duration::from_secs(60);
/// The same while somebody is looking at the list of kiosks. A kiosk that has not answered is always asked so often, since it may come
/// back on old books.
const ASK_WHILE_SHOWN: Duration = Duration::from_secs(10);
/// A kiosk is silent once a query has had no answer for so long.
const SILENT_AFTER: Duration = Duration::from_secs(30);
/// After a start no list is fetched for so long, unless a person asks. Whoever has lost the books can restore a backup first,
/// and read the older lists on her sticks, whose records would otherwise rank behind the newer ones. Books that have an erasure are
/// not lost, and do not wait, since only a list shows whether a kiosk has the details again.
const FIRST_FETCH_AFTER: Duration = Duration::from_secs(600);
const PAGES_AT_ONCE: usize = 3;
/// A page that has not come by then is given up, until the kiosk is heard again.
const PAGE_LOST_AFTER: Duration = Duration::from_secs(60);
/// In the data folder.
pub(super) const FILE: &str = "kiosk-health";

/// A kiosk's last answer.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[schema(as = KioskContact)]
pub(super) struct Contact {
    /// When it came, in seconds since 1970, by this node's clock.
    time: u64,
    /// Whether the kiosk has answered since this node started, and has left no query unanswered for 30 s.
    in_touch: bool,
    #[serde(flatten)]
    health: KioskHealth,
    /// How many of its records have yet to be fetched by the uplink.
    unfetched: u64,
}

/// Starts as soon as there is a runtime.
pub(super) struct KioskWatch {
    file: PathBuf,
    state: Mutex<State>,
}

struct State {
    contacts: BTreeMap<String, Contact>,
    exchanges: BTreeMap<Address, Exchange>,
    last_round: Option<Instant>,
    last_repeat: Instant,
    is_shown: bool,
    fetches_from: Instant,
}

/// The agency's dealings with one kiosk.
#[derive(Default)]
struct Exchange {
    open: Option<OpenQuery>,
    /// What it is to be asked next, when there is room.
    next: Option<Errand>,
    last_page: Option<Instant>,
}

#[derive(Clone, Copy)]
struct OpenQuery {
    challenge: [u8; 16],
    since: Instant,
    errand: Errand,
}

#[derive(Clone, Copy, PartialEq)]
enum Errand {
    Health,
    Page,
    /// The page that follows has the tombstones.
    Erase,
}

impl KioskWatch {
    pub fn new(file: PathBuf) -> Self {
        let contacts = checked_file::read(&file, |bytes| serde_json::from_slice(bytes).ok()).readable();
        let mut contacts: BTreeMap<String, Contact> = contacts.unwrap_or_default();
        contacts.values_mut().for_each(|contact| contact.in_touch = false);
        let (last_repeat, exchanges) = (Instant::now(), BTreeMap::new());
        let fetches_from = last_repeat + FIRST_FETCH_AFTER;
        let state = State { contacts, exchanges, last_round: None, last_repeat, is_shown: false, fetches_from };
        Self { file, state: Mutex::new(state) }
    }

    /// By address, for somebody who is looking.
    pub fn contacts(&self) -> BTreeMap<String, Contact> {
        let mut state = self.lock();
        state.is_shown = true;
        state.contacts.clone()
    }

    /// Asks every kiosk at once, and fetches lists from now on.
    pub fn fetch_now(&self) {
        let mut state = self.lock();
        (state.last_round, state.fetches_from) = (None, Instant::now());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn is_round_due(&self, now: Instant) -> bool {
        let period = if self.is_shown { ASK_WHILE_SHOWN } else { ASK_EVERY };
        self.last_round.is_none_or(|last| now >= last + period)
    }

    fn begin_round(&mut self, kiosks: BTreeSet<Address>, now: Instant) -> Vec<(Address, OpenQuery)> {
        (self.last_round, self.is_shown) = (Some(now), false);
        for (kiosk, _) in self.exchanges.extract_if(.., |kiosk, _| !kiosks.contains(kiosk)) {
            self.contacts.entry(kiosk.to_string()).and_modify(|contact| contact.in_touch = false);
        }
        for kiosk in kiosks {
            self.exchanges.entry(kiosk).or_default().open.get_or_insert_with(|| OpenQuery::new(Errand::Health, now));
        }
        self.open_health_queries(now)
    }

    /// A query that is still open keeps its challenge, so that an answer on a slow link counts.
    fn open_health_queries(&mut self, now: Instant) -> Vec<(Address, OpenQuery)> {
        self.last_repeat = now;
        let open = self.exchanges.iter().filter_map(|(kiosk, exchange)| Some((*kiosk, exchange.open?)));
        open.filter(|(_, open)| open.errand == Errand::Health).collect()
    }

    fn note_silence(&mut self, now: Instant) {
        for (kiosk, exchange) in &mut self.exchanges {
            let Some(open) = &mut exchange.open else { continue };
            if now >= open.since + PAGE_LOST_AFTER {
                open.errand = Errand::Health;
            }
            if now >= open.since + SILENT_AFTER
                && let Some(contact) = self.contacts.get_mut(&kiosk.to_string())
            {
                contact.in_touch = false;
            }
        }
    }

    /// The kiosks take turns, so that one long list holds up no other.
    fn begin_pages(&mut self, now: Instant) -> Vec<(Address, OpenQuery)> {
        if now < self.fetches_from {
            return Vec::new();
        }
        let open = self.exchanges.values().filter_map(|exchange| exchange.open);
        let room = PAGES_AT_ONCE.saturating_sub(open.filter(|open| open.errand != Errand::Health).count());
        let mut waiting =
            Vec::from_iter(self.exchanges.iter_mut().filter(|(_, it)| it.open.is_none() && it.next.is_some()));
        waiting.sort_by_key(|(_, exchange)| exchange.last_page);
        let mut queries = Vec::new();
        for (kiosk, exchange) in waiting.into_iter().take(room) {
            let open = OpenQuery::new(exchange.next.take().unwrap_or(Errand::Page), now);
            (exchange.open, exchange.last_page) = (Some(open), Some(now));
            queries.push((*kiosk, open));
        }
        queries
    }

    /// Returns what the kiosk had been asked, unless this answers no open query.
    fn hear(&mut self, answer: &KioskAnswer) -> Option<Errand> {
        let exchange = self.exchanges.get_mut(&answer.list.kiosk)?;
        let open = exchange.open.filter(|open| open.challenge == answer.challenge)?;
        (exchange.open, exchange.next) = (None, None);
        let contact = Contact { time: now(), in_touch: true, health: answer.health.clone(), unfetched: answer.left };
        self.contacts.insert(answer.list.kiosk.to_string(), contact);
        Some(open.errand)
    }
}

impl OpenQuery {
    fn new(errand: Errand, since: Instant) -> Self {
        Self { challenge: rand::random(), since, errand }
    }
}

/// Runs until the node stops. Whatever fails is tried again in the next round.
pub(super) async fn run(console: Arc<Console>) {
    loop {
        let handle = console.handle.clone();
        let look =
            aside(move || handle.blocking_with(|device| (device.take_dispatches(), device.uplinks().next().is_some())));
        let Ok(Ok((answers, has_uplink))) = look.await else { return };
        for answer in answers {
            _ = hear(&console, answer).await;
        }
        let (watch, now) = (&console.kiosk_watch, Instant::now());
        // Pages go first, or rounds that somebody asks for again and again would leave them no turn.
        let mut queries = if has_uplink { watch.lock().begin_pages(now) } else { Vec::new() };
        if has_uplink && watch.lock().is_round_due(now) {
            let kiosks = open_kiosks(&console).await.unwrap_or_default();
            queries.extend(watch.lock().begin_round(kiosks, now));
            let (file, contacts) = (watch.file.clone(), watch.lock().contacts.clone());
            if !contacts.is_empty() {
                _ = aside(move || checked_file::write(&file, &serde_json::to_vec(&contacts).unwrap_or_default())).await;
            }
        } else if has_uplink && now >= watch.lock().last_repeat + ASK_WHILE_SHOWN {
            queries.extend(watch.lock().open_health_queries(now));
        }
        if !has_uplink {
            watch.lock().contacts.values_mut().for_each(|contact| contact.in_touch = false);
            watch.lock().last_round = None;
        }
        watch.lock().note_silence(now);
        if !queries.is_empty() {
            _ = ask(&console, queries).await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Those that the books have, and those that the chain shows to have enrolled somebody.
async fn open_kiosks(console: &Arc<Console>) -> Result<BTreeSet<Address>, Problem> {
    let console = console.clone();
    let kiosks = aside(move || {
        let (in_books, agency) = (console.office.if_readable(|books| books.kiosk_addresses()), console.agency);
        console.handle.blocking_with(move |device| {
            let all = device.lattice().registrars().chain(in_books.unwrap_or_default());
            all.filter(|kiosk| *kiosk != agency && !device.lattice().is_closed(kiosk)).collect()
        })
    });
    Ok(kiosks.await??)
}

async fn ask(console: &Arc<Console>, queries: Vec<(Address, OpenQuery)>) -> Result<(), Problem> {
    let console = console.clone();
    let sent = aside(move || {
        let (network, key, mut dispatches) = (&console.office.network, &console.office.identity.key, Vec::new());
        for (kiosk, OpenQuery { challenge, errand, .. }) in queries {
            let in_books = console.office.if_readable(|books| {
                let order =
                    if errand == Errand::Erase { books.erasure_order(network, key, Some(&kiosk))? } else { None };
                Ok((books.cursor(&kiosk)?, order))
            });
            let (after, erasure_order) = in_books.unwrap_or_default();
            let query = KioskQuery { challenge, after, wants_page: errand != Errand::Health, erasure_order };
            dispatches.push(Dispatch { kiosk, bytes: query.sign(network, key) });
        }
        console.handle.blocking_with(move |device| dispatches.iter().for_each(|it| _ = device.send_dispatch(it)))
    });
    Ok(sent.await??)
}

async fn hear(console: &Arc<Console>, dispatch: Dispatch) -> Result<(), Problem> {
    let office = console.office.clone();
    let answer = aside(move || KioskAnswer::open(&office.network, &office.identity.key, &dispatch.bytes));
    let answer = answer.await?.map_err(super::books::problem)?;
    let Some(errand) = console.kiosk_watch.lock().hear(&answer) else { return Ok(()) };
    let (kiosk, left, office) = (answer.list.kiosk, answer.left, console.office.clone());
    let noted = aside(move || {
        let has_erasures = office.if_readable(|books| books.note_old_books(&answer).and(books.has_erasures()));
        (answer, has_erasures == Some(true))
    });
    let (answer, has_erasures) = noted.await?;
    if has_erasures {
        console.kiosk_watch.lock().fetches_from = Instant::now();
    }
    if answer.has_page() {
        if !import_page(console, answer).await? {
            return Ok(());
        }
    } else if errand != Errand::Health {
        // Its books cannot be used, and asking again at once would not help.
        return Ok(());
    }
    let office = console.office.clone();
    let must_erase = aside(move || office.if_readable(|books| books.must_erase(&kiosk))).await? == Some(true);
    if let Some(exchange) = console.kiosk_watch.lock().exchanges.get_mut(&kiosk) {
        if left > 0 {
            exchange.next = Some(Errand::Page);
        } else if must_erase {
            exchange.next = Some(Errand::Erase);
        }
    }
    Ok(())
}

/// Says whether the books have taken it.
async fn import_page(console: &Console, answer: KioskAnswer) -> Result<bool, Problem> {
    let is_doubted = console.is_list_doubted(&answer.list).await?;
    let kiosk = answer.list.kiosk;
    let imported = console.office.books(move |books, _| books.import_page(&answer, is_doubted)).await?;
    console.limit_last_list(kiosk).await;
    console.share_changed_register().await;
    Ok(imported.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_wait_after_a_start_and_a_silent_kiosk_holds_up_no_other_for_good() {
        let watch = KioskWatch::new(PathBuf::new());
        let (state, start) = (&mut *watch.lock(), Instant::now());
        for kiosk in 0..60 {
            state.exchanges.insert(Address([kiosk; 32]), Exchange { next: Some(Errand::Page), ..Exchange::default() });
        }
        assert!(state.begin_pages(start).is_empty());
        let (mut now, mut asked) = (start + FIRST_FETCH_AFTER, BTreeSet::new());
        for _ in 0..60 / PAGES_AT_ONCE {
            asked.extend(state.begin_pages(now).into_iter().map(|(kiosk, _)| kiosk));
            assert!(state.begin_pages(now).is_empty());
            now += PAGE_LOST_AFTER;
            state.note_silence(now);
        }
        assert_eq!(state.begin_round(asked, now).len(), 60);
    }
}
