//! Creating programmes, and listing them and the mints.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_agency::TakenBack;
use kestrel_agency::catalogue::{Catalogue, LookAlike, Summary};
use kestrel_agency::grants::{Kind, Name};
use kestrel_lattice::BlockStore;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_store::Folder;
use kestrel_wallet::names::{AgencyRecord, Series, SeriesTotal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, refuse};

/// In characters.
const LONGEST_NAME: usize = 1000;

#[derive(Serialize, ToSchema)]
pub(super) struct Programmes {
    /// Those that have paid nothing, and then the latest first.
    programmes: Vec<Listed>,
    /// Whether an earlier version has made payments. Their programmes are not listed.
    upgraded: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Mints {
    /// The latest first. Those of an earlier version come last, and have no names.
    mints: Vec<Listed>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = ProgrammeOrMint)]
struct Listed {
    /// Missing if it went with a lost disk. It comes back when it is next used.
    name: Option<String>,
    /// How many grants it has paid, without those that were taken back. A mint counts as one.
    payments: usize,
    /// Their sum.
    cents: u64,
    /// The cents of its grants that nobody collected, and that went back to the agency.
    taken_back: u64,
    /// When it last paid, or else when this data folder learnt its name, in seconds since 1970.
    time: Option<u64>,
    /// If it has been paid ahead, the day on which its last such grant falls due.
    due_on: Option<String>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct NewProgramme {
    /// Any text of up to 1,000 characters. Capitals and spaces do not count.
    name: String,
    /// Create it even if its name looks like an earlier one.
    #[serde(default)]
    even_if_similar: bool,
    /// An earlier version has paid some of it, so hold back the accounts that such a version paid.
    #[serde(default)]
    began_before_upgrade: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CreatedProgramme {
    /// Its name in the list.
    name: String,
    /// False if it existed already.
    new: bool,
}

/// List the programmes
#[utoipa::path(get, path = "/v1/programmes", responses(
    (status = 200, description = "As of now", body = Programmes),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn list_programmes(State(console): State<Arc<Console>>) -> Result<Json<Programmes>, Problem> {
    let programmes = console.list(Kind::Programme).await?;
    Ok(Json(Programmes { programmes, upgraded: !console.unnamed_mints().await?.is_empty() }))
}

/// List the mints
#[utoipa::path(get, path = "/v1/mints", responses(
    (status = 200, description = "As of now", body = Mints),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn list_mints(State(console): State<Arc<Console>>) -> Result<Json<Mints>, Problem> {
    let mut mints = console.list(Kind::Mint).await?;
    mints.retain(|mint| mint.payments > 0);
    mints.extend(console.unnamed_mints().await?.into_iter().rev());
    Ok(Json(Mints { mints }))
}

/// Create a programme
#[utoipa::path(post, path = "/v1/programmes", operation_id = "create_programme", responses(
    (status = 200, description = "It exists, now or from before", body = CreatedProgramme),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was created: see `code`"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn create(
    State(console): State<Arc<Console>>,
    Json(programme): Json<NewProgramme>,
) -> Result<Json<CreatedProgramme>, Problem> {
    console.require_agency()?;
    let name = parse_name(Kind::Programme, &programme.name)?;
    let _naming = console.naming.lock().await;
    let mut catalogue = console.catalogue().await?;
    let new = match is_new(&catalogue, &name, &console.chain_totals().await?) {
        Err(_) if programme.even_if_similar => true,
        is_new => is_new?,
    };
    // A programme that exists may be an old one that somebody has gone on paying, so creating it again ends no hold.
    let began_after_upgrade = !programme.began_before_upgrade && (new || catalogue.began_after_upgrade(&name));
    let name = catalogue.create(&name, began_after_upgrade, super::now()).to_owned();
    console.office.books(move |books, _| books.save_catalogue(&catalogue)).await?;
    Ok(Json(CreatedProgramme { name, new }))
}

/// See [`Catalogue::is_new`].
pub(super) fn is_new(
    catalogue: &Catalogue,
    name: &Name,
    chain: &BTreeMap<Series, SeriesTotal>,
) -> Result<bool, Problem> {
    catalogue.is_new(name, chain).map_err(|LookAlike(earlier)| {
        let earlier = earlier.map_or("an earlier one that differs in its accents or punctuation".into(), |name| {
            format!("the earlier {name:?}")
        });
        refuse(format!("that name is new, but looks like {earlier}"), "similar-name")
    })
}

impl Console {
    pub(super) async fn catalogue(&self) -> Result<Catalogue, Problem> {
        self.office.books(|books, _| books.catalogue()).await
    }

    /// Enters a name in the books, unless it is there. The caller holds `naming`, and read `catalogue` under it.
    pub(super) async fn add_name(&self, mut catalogue: Catalogue, name: &Name) -> Result<(), Problem> {
        if catalogue.add(name, super::now()) {
            self.office.books(move |books, _| books.save_catalogue(&catalogue)).await?;
        }
        Ok(())
    }

    /// What the agency's chain has of each programme and mint.
    pub(super) async fn chain_totals(&self) -> Result<BTreeMap<Series, SeriesTotal>, Problem> {
        self.handle.with(|device| Ok(record(device)?.totals())).await?
    }

    /// The same less the grants that were taken back, and those.
    pub(super) async fn net_totals(
        &self,
    ) -> Result<(BTreeMap<Series, SeriesTotal>, BTreeMap<Series, TakenBack>), Problem> {
        let turn = self.handle.with(|device| {
            let record = record(device)?;
            let (mut totals, taken_back) = (record.totals(), TakenBack::by_programme(&record));
            for (series, back) in &taken_back {
                let total = totals.entry(*series).or_default();
                total.payments -= back.payments;
                total.cents = total.cents.saturating_sub(back.cents);
            }
            Ok((totals, taken_back))
        });
        turn.await?
    }

    async fn list(&self, kind: Kind) -> Result<Vec<Listed>, Problem> {
        self.require_agency()?;
        let (chain, taken_back) = self.net_totals().await?;
        let zone = self.handle.with(|device| super::days::time_zone(device)).await?;
        let listed = |Summary { series, name, total, time }| {
            let taken_back = taken_back.get(&series).map_or(0, |back| back.cents);
            let due_on = total.last_due.map(|minute| kestrel_agency::paid_ahead::day_of(minute, &zone));
            Listed { name, payments: total.payments, cents: total.cents, taken_back, time, due_on }
        };
        Ok(self.catalogue().await?.list(kind, chain).into_iter().map(listed).collect())
    }

    async fn unnamed_mints(&self) -> Result<Vec<Listed>, Problem> {
        let (agency, forged_blocks) = (self.agency, self.forged_blocks);
        let turn = self.handle.with(move |device| {
            let record = record(device)?;
            let mints = record.unnamed_payments(&agency).filter(|mint| mint.seq >= forged_blocks);
            Ok(mints
                .map(|mint| Listed {
                    name: None,
                    payments: 1,
                    cents: mint.amount.cents(),
                    taken_back: 0,
                    time: None,
                    due_on: None,
                })
                .collect())
        });
        turn.await?
    }
}

/// The agency's node must have its whole chain before it can say what has been paid.
pub(super) fn record(device: &mut Device<Folder>) -> Result<AgencyRecord<'_, impl BlockStore + use<>>, Problem> {
    super::has_history(device)?;
    Ok(device.agency_record()?)
}

pub(super) fn parse_name(kind: Kind, typed: &str) -> Result<Name, Problem> {
    if typed.chars().count() > LONGEST_NAME {
        return Err(refuse(format!("a name may have at most {LONGEST_NAME} characters"), "long-name"));
    }
    let name = Name::new(kind, typed);
    if name.is_blank() {
        return Err(refuse("give it a name, so that it is never paid twice", "no-name"));
    }
    Ok(name)
}
