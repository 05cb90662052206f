//! Where a host's guard is kept.

use std::fs;

use anyhow::Result;
use kestrel_phone::{Config, Recovered, StartError};

use crate::village::{AGENCY, Village, grant};

const OWNER: u64 = 7;

/// The first run names no folder, and the second names a new one.
#[tokio::test]
async fn a_host_has_a_guard_by_default_and_keeps_it_when_it_names_a_folder() -> Result<()> {
    let village = Village::new()?;
    let config = village.enrol();
    let (agency, owner) = (village.start_agency().await?, village.start(OWNER, config.clone())?);
    owner.peers().add(crate::village::radio(AGENCY))?;
    grant(agency.phone(), owner.phone(), 5000).await?;
    let receive = owner.phone().handle().with(|device| device.owner().unwrap().last_logged()).await?;
    owner.stop().await?;

    fs::remove_dir_all(&config.data)?;
    let guard_folder = Some(config.data.with_extension("elsewhere"));
    let owner = village.switch_on(OWNER + 1, Recovered::open(Config { guard_folder, ..config })?)?;
    let awaited = owner.phone().handle().with(|device| device.owner().unwrap().later_block()).await?;
    assert!(receive.is_some() && awaited == receive);
    Ok(())
}

/// A file stands where each default folder would be.
#[tokio::test]
async fn a_host_with_no_place_for_its_guard_does_not_start() -> Result<()> {
    let village = Village::new()?;
    let config = village.enrol();
    let (beside_data, named) = (config.data.with_added_extension("guard"), config.data.with_extension("elsewhere"));
    fs::write(&beside_data, "")?;
    fs::write(&named, "")?;
    let config = Config { guard_folder: Some(named), ..config };
    let refusal = village.start(OWNER, config.clone()).err().expect("it runs with no guard");
    assert!(matches!(refusal.downcast_ref(), Some(StartError::NoGuard)), "{refusal}");

    fs::remove_file(beside_data)?;
    Ok(village.start(OWNER + 1, config)?.stop().await?)
}

#[test]
fn a_guard_in_the_data_folder_is_refused_however_it_is_spelt() -> Result<()> {
    let village = Village::new()?;
    let config = village.enrol();
    let (data, mut recovered) = (config.data.clone(), Recovered::open(config)?);
    let beside = data.parent().unwrap();
    std::os::unix::fs::symlink(&data, beside.join("alias"))?;
    for folder in [data.clone(), beside.join("alias/guard"), beside.join("missing/../alias/guard")] {
        assert!(matches!(recovered.open_guard(&folder), Err(StartError::GuardInDataFolder(_))), "{folder:?}");
    }
    assert!(!data.join("guard").exists());
    Ok(recovered.open_guard(&data.join("../outside"))?)
}
