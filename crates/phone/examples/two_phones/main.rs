//! Two embedded phones pay each other over a radio made of memory, with no socket, and out of reach of any full node.
//!
//!     cargo run -p kestrel-phone --example two_phones

mod village;

use anyhow::{Context, Result};
use kestrel_phone::Request;
use village::{AGENCY, Village, await_balance, grant, pay, radio};

const BUYER: u64 = 1;
const STALL: u64 = 2;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let village = Village::new()?;
    let (agency, buyer) = (village.start_agency().await?, village.start(BUYER, village.enrol())?);
    let stall = village.start(STALL, village.enrol())?;

    buyer.peers().add(radio(AGENCY))?;
    grant(agency.phone(), buyer.phone(), 5000).await?;
    buyer.peers().remove(radio(AGENCY));
    agency.stop().await?;
    println!("The buyer has a grant of 50.00, and walks to the market.");

    buyer.peers().add(radio(STALL))?;
    let code = stall.phone().request(None, Some(1250.try_into()?)).await?.to_string();
    println!("The stall shows {code}");
    let request: Request = code.parse()?;
    buyer.phone().read_request(&request).await?;
    let send = pay(buyer.phone(), "rice", request.to, request.amount.context("it names no amount")?.cents()).await?;
    await_balance(stall.phone(), 1250).await?;
    let sale = stall.phone().history_entry(send).await?.context("the stall does not list the sale")?;
    println!("The stall has {} cents. Stage: {:?}. Advice: {:?}.", sale.amount, sale.stage, sale.advice);

    pay(stall.phone(), "change", buyer.phone().address(), 250).await?;
    await_balance(buyer.phone(), 4000).await?;
    println!("The stall has paid 2.50 back, and the buyer has 40.00.");

    buyer.stop().await?;
    Ok(stall.stop().await?)
}
