//! The HTTP calls of the contract, as a client makes them. Each is written to the history.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, bail};
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;

use crate::history::{Account, BlockStatus, Call, Event, Order, Page, Paid, Pay, Status};
use crate::mesh::Mesh;

/// A wallet answers within 2 s, saved or not; the rest is for a busy machine.
/// A light wallet gets so long to fetch its earlier payments, once the mesh has settled.
const REFILL_SECONDS: f64 = 150.0;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const LARGEST_PAGE: usize = 500;

impl Mesh {
    /// A payment with a fresh idempotency key.
    pub fn order(&self, payee: usize, amount: u64) -> Order {
        let key = format!("sim-{}", self.keys_used.fetch_add(1, SeqCst));
        Order { key, to: self.address(payee).to_owned(), amount, distinct_from: None, due: None }
    }

    /// Asks for a payment once.
    pub(crate) async fn pay_once(&self, node: usize, order: &Order) -> Call<Paid> {
        let request = self.http.post(self.url(node, "payments")).header("Idempotency-Key", &order.key);
        let mut body = serde_json::json!({ "to": order.to, "amount": order.amount });
        if let Some(earlier) = &order.distinct_from {
            body["distinct_from"] = earlier.as_str().into();
        }
        let call = self.call(node, request.json(&body)).await;
        self.record(node, Event::Pay(Pay { order: order.clone(), call: call.clone() }));
        if call.error.contains("unchecked-payee") {
            self.read_printed_code(node, &order.to).await;
        }
        call
    }

    /// The payer scans the code of a payee who is out of reach. Its voucher is the payee's enrolment without her key.
    async fn read_printed_code(&self, node: usize, payee: &str) -> Option<()> {
        let account = self.addresses.iter().position(|address| address == payee)?;
        let key_file = std::fs::read(self.forge_folder.join(format!("keys/{account}.key"))).ok()?;
        let key_file: serde_json::Value = serde_json::from_slice(&key_file).ok()?;
        let (_, voucher) = key_file["enrolment"].as_str()?.split_once(key_file["public"].as_str()?)?;
        let body = serde_json::json!({ "text": format!("kestrel:{payee}?voucher={voucher}") });
        let request = self.http.post(self.url(node, "request/read")).json(&body);
        self.call::<serde_json::Value>(node, request).await.told.map(drop)
    }

    /// Asks for a payment, with the same key, until it is saved or refused or these seconds have passed.
    ///
    /// It goes on if the phone loses its disk. A wallet may answer that it has perhaps paid this before, and the client
    /// insists only if it has used the key on no earlier disk.
    pub async fn pay(&self, node: usize, order: &Order, seconds: f64) -> Option<Paid> {
        let (disk, deadline, mut last) = (self.disks_lost(node), self.history.now() + seconds, None);
        let mut order = order.clone();
        while self.history.now() < deadline {
            let call = self.pay_once(node, &order).await;
            last = call.told.or(last);
            let is_first_disk = self.disks_lost(node) == disk;
            if call.status == 422
                || call.status == 409 && !is_first_disk
                || last.as_ref().is_some_and(|paid: &Paid| paid.saved)
            {
                break;
            }
            if call.status == 409 {
                let problem: serde_json::Value = serde_json::from_str(&call.error).unwrap_or_default();
                order.distinct_from = problem["earlier"].as_str().map(str::to_owned);
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        last
    }

    /// How a send stands on this node, if it says.
    pub async fn payment(&self, node: usize, id: &str) -> Option<BlockStatus> {
        self.payment_since(node, id, None).await
    }

    /// The same, but an answer that repeats `known` is not recorded, which keeps polling out of the history.
    pub(crate) async fn payment_since(&self, node: usize, id: &str, known: Option<BlockStatus>) -> Option<BlockStatus> {
        let call = self.call(node, self.http.get(self.url(node, &format!("payments/{id}")))).await;
        let told = call.told;
        if call.status != 0 && (told.is_none() || told != known) {
            self.record(node, Event::Payment { id: id.to_owned(), call });
        }
        told
    }

    /// Whether the node tells of a send. Only a yes is recorded.
    pub(crate) async fn holds(&self, node: usize, id: &str) -> bool {
        let call = self.call(node, self.http.get(self.url(node, &format!("payments/{id}")))).await;
        call.told.map(|_| self.record(node, Event::Payment { id: id.to_owned(), call })).is_some()
    }

    /// Asks what the payee's page would tell her of a payment.
    pub(crate) async fn advice(&self, payee: usize, id: &str) {
        let call = self.call(payee, self.http.get(self.url(payee, &format!("history/{id}")))).await;
        self.record(payee, Event::History { id: id.to_owned(), call });
    }

    /// Asks for every page of the history that a phone shows its owner.
    pub(crate) async fn list_payments(&self, node: usize) {
        let is_whole = || async {
            let call: Call<Page> = self.call(node, self.http.get(self.url(node, "history?limit=1"))).await;
            call.told.filter(|page| !page.incomplete)
        };
        // If it never is, the check names the payments that it lacks.
        _ = until(REFILL_SECONDS, "a whole history", is_whole).await;
        let mut path = format!("history?limit={LARGEST_PAGE}");
        loop {
            let call: Call<Page> = self.call(node, self.http.get(self.url(node, &path))).await;
            let next = call.told.as_ref().and_then(|page| page.next.clone());
            self.record(node, Event::Listing(call));
            let Some(next) = next else { return };
            path = format!("history?limit={LARGEST_PAGE}&before={next}");
        }
    }

    /// How the account of `owner` stands on this node, if it says.
    pub async fn account(&self, node: usize, owner: usize) -> Option<Account> {
        self.account_at(node, self.address(owner)).await
    }

    /// The same, for an account that may have no node.
    pub(crate) async fn account_at(&self, node: usize, address: &str) -> Option<Account> {
        let address = address.to_owned();
        let call = self.call(node, self.http.get(self.url(node, &format!("accounts/{address}")))).await;
        let told = call.told;
        self.record(node, Event::Account { address, call });
        told
    }

    /// The cents that a phone will repay unasked from its owner's next money, if it says. This is not recorded.
    pub(crate) async fn arrears(&self, node: usize) -> Option<u64> {
        #[derive(serde::Deserialize)]
        struct Debt {
            due: u64,
        }
        let debts: Vec<Debt> = self.call(node, self.http.get(self.url(node, "debts"))).await.told?;
        Some(debts.iter().map(|debt| debt.due).sum())
    }

    /// What the node holds, if it says. This is polled, so recording it is left to the caller.
    pub async fn status(&self, node: usize) -> Call<Status> {
        self.call(node, self.http.get(self.url(node, "status"))).await
    }

    fn url(&self, node: usize, path: &str) -> String {
        format!("http://{}/v1/{path}", self.api(node))
    }

    async fn call<T: DeserializeOwned>(&self, node: usize, request: RequestBuilder) -> Call<T> {
        let sent = self.history.now();
        let request = request.bearer_auth(self.token(node).unwrap_or_default()).timeout(ANSWER_WITHIN);
        let answer = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.text().await?))
        };
        let (status, told, error) = match answer.await {
            Ok((status, body)) if status.is_success() => match serde_json::from_str(&body) {
                Ok(told) => (status.as_u16(), Some(told), String::new()),
                Err(error) => (status.as_u16(), None, format!("{error}: {body}")),
            },
            Ok((status, body)) => (status.as_u16(), None, body),
            Err(error) => (0, None, if error.is_timeout() { "timed out" } else { "no connection" }.to_owned()),
        };
        Call { sent, status, told, error }
    }
}

/// Asks again and again until there is an answer; `what` is what we wait for.
pub(crate) async fn until<T, F>(seconds: f64, what: &str, mut ask: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Option<T>>,
{
    let deadline = tokio::time::Instant::now() + Duration::from_secs_f64(seconds);
    loop {
        match ask().await {
            Some(answer) => return Ok(answer),
            None if tokio::time::Instant::now() > deadline => bail!("waited {seconds:.0} s in vain for {what}"),
            None => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Sleeps for some seconds, or not at all if they are negative.
pub(crate) async fn sleep(seconds: f64) {
    // Even an empty sleep waits for the timer's next tick, and a load that is behind would never catch up.
    if seconds > 0.0 {
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
    }
}
