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
