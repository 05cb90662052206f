//! Calling the node that runs in a data folder.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish};
use kestrel_node::files;
use reqwest::blocking::{Client, RequestBuilder, Response};
use reqwest::{Method, StatusCode};
use serde_json::Value;

const ASK_AGAIN: Duration = Duration::from_millis(200);
const WAIT_FOR_START: Duration = Duration::from_secs(5);

/// A running node's HTTP API.
pub struct Api {
    data: PathBuf,
    address: String,
    token: String,
    http: Client,
}

/// An error that the node answered with. Any other error leaves open whether it acted.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0["detail"].as_str().unwrap_or("the node gave no reason"))]
pub struct Problem(pub Value);

impl Api {
    /// Finds the node by the files that it wrote at its start.
    pub fn of(data: &Path) -> Result<Self> {
        let advice =
            || format!("no node has run in {}: start one with `kestrel node`, or check --data", data.display());
        let (address, token) = files::read_api(data).with_context(advice)?;
        let http = Client::builder().no_proxy().timeout(Duration::from_secs(60)).build()?;
        Ok(Self { data: data.into(), address, token, http })
    }

    /// The link that opens its page.
    pub fn page(&self) -> Result<String> {
        let address = files::read_page_address(&self.data, &self.address, &self.token);
        Ok(kestrel_web::link(address.context("the page's port is not known: restart the node")?, &self.token))
    }

    /// Gets `/v1/PATH`.
    pub fn get(&self, path: &str) -> Result<Value> {
        self.send(self.request(Method::GET, path))
    }

    /// Starts a call of `/v1/PATH`, for [`Api::send`].
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("http://{}/v1/{path}", self.address)).bearer_auth(&self.token)
    }

    /// Makes a call, and reads its JSON.
    pub fn send(&self, request: RequestBuilder) -> Result<Value> {
        self.open(request)?.json().ok().with_context(|| self.silence())
    }

    /// Makes a call whose answer is to be read as it comes. If it needs the wallet's PIN, a terminal is asked for that.
    pub fn open(&self, request: RequestBuilder) -> Result<Response> {
        let again = request.try_clone();
        match (self.open_once(request), again) {
            (Err(error), Some(again)) if code(&error) == Some("pin-needed") && std::io::stdin().is_terminal() => {
                let order = error.downcast_ref().map(|Problem(problem)| &problem["order"]);
                let unlock = serde_json::json!({ "pin": rpassword::prompt_password("PIN: ")?, "order": order });
                self.open_once(self.request(Method::POST, "wallet/unlock").json(&unlock))?;
                self.open_once(again)
            }
            (answer, _) => answer,
        }
    }

    fn open_once(&self, request: RequestBuilder) -> Result<Response> {
        let answer = request.send().ok().with_context(|| self.silence())?;
        if answer.status().is_success() {
            return Ok(answer);
        }
        Err(Problem(answer.json().ok().with_context(|| self.silence())?).into())
    }

    fn silence(&self) -> String {
        format!("the node of {} does not answer at {}: is it running?", self.data.display(), self.address)
    }
}

/// The link to a node's page. A node that is starting has yet to replace its last run's token, so this waits a moment for that.
pub fn current_page(data: &Path) -> Result<String> {
    let deadline = Instant::now() + WAIT_FOR_START;
    loop {
        let api = Api::of(data)?;
        let answer = api.request(Method::GET, "nearby").timeout(WAIT_FOR_START).send();
        if answer.is_ok_and(|answer| answer.status() != StatusCode::UNAUTHORIZED) {
            return api.page();
        }
        if Instant::now() >= deadline {
            eprintln!("Warning: {} Each start has a new link.", api.silence());
            return api.page();
        }
        std::thread::sleep(ASK_AGAIN);
    }
}

/// Calls again while the node says that it is not ready, for this long at most, and tells a person `why`.
///
/// It also does while the node is asking about a payee. That time does not count, since the node ends it by itself.
pub fn when_ready<T>(limit: Duration, why: &'static str, mut call: impl FnMut() -> Result<T>) -> Result<T> {
    let mut deadline = Instant::now() + limit;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear).with_message(why);
    loop {
        match call() {
            Err(error)
                if matches!(code(&error), Some("not-ready" | "unchecked-payee")) && Instant::now() < deadline =>
            {
                spinner.set_message(why)
            }
            Err(error) if code(&error) == Some("checking-payee") => {
                deadline = Instant::now() + limit;
                spinner.set_message("asking whether the payee is enrolled, which can take a minute");
            }
            outcome => return outcome,
        }
        spinner.tick();
        std::thread::sleep(ASK_AGAIN);
    }
}

/// The `code` of the problem that the node answered with, if it gave one.
pub fn code(error: &anyhow::Error) -> Option<&str> {
    error.downcast_ref().and_then(|Problem(problem)| problem["code"].as_str())
}

/// Whether the node answered that the order has signed a payment, and could not say more.
pub fn is_signed(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|Problem(problem)| problem["signed"] == true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_waits_past_its_limit_for_word_of_a_payee_and_for_nothing_else() {
        for (code, is_paid) in [("checking-payee", true), ("not-ready", false)] {
            let mut answers = [Err(Problem(serde_json::json!({ "code": code })).into()), Ok(())].into_iter();
            assert_eq!(when_ready(Duration::ZERO, "", || answers.next().unwrap()).is_ok(), is_paid);
        }
    }
}
