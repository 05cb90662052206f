//! Paying with no radio: the payee scans the payment, and the payer scans the receipt.

use kestrel_device::{Device, Message, NoteMessage};
use kestrel_lattice::{BlockId, PublicKey};
use kestrel_store::Folder;
use kestrel_wallet::{Keep, Message as Owner, Readiness};
use serde::Serialize;
use utoipa::ToSchema;

use crate::code::{BadCode, Content, Question, Reading};
use crate::text::text;
use crate::{Error, Phone};

/// What has come of the frames that a camera has seen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Scanned {
    /// More frames are needed.
    Partly {
        /// How many of the code's fragments are known.
        read: usize,
        /// How many it has.
        of: usize,
    },
    /// A payment to the owner, which her history now lists. That is no advice: the till gives that, as for any payment.
    Payment {
        /// The id of its send.
        #[serde(serialize_with = "text")]
        #[schema(value_type = String)]
        id: BlockId,
        /// Whether this device had it before. Tell the owner so, since a payer can show an old code again.
        was_known: bool,
        /// The frames of the receipt, to show to the payer. There are none if this phone cannot be the payment's witness,
        /// as when the payment is settled and has come without its signature.
        reply: Vec<String>,
        /// Whether the receipt also has this phone's catch-up question. Scan the payer's answer next.
        asks: bool,
    },
    /// A receipt. The owner's payment is now saved.
    Receipt {
        /// The id of its send.
        #[serde(serialize_with = "text")]
        #[schema(value_type = String)]
        id: BlockId,
        /// If the payee has yet to catch up, the frames of the answer to her question. Show them to her.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        reply: Vec<String>,
    },
    /// Another phone's [`Phone::catch_up_code`].
    Question {
        /// The frames of the answer, to show to that phone.
        reply: Vec<String>,
        /// Whether the answer also has this phone's own question. Scan that phone's answer next.
        asks: bool,
    },
    /// The answer to this phone's. It counts as a neighbour's would.
    Answer {
        /// If the other phone too has yet to catch up, the frames of the answer to its question.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        reply: Vec<String>,
    },
}

impl Phone {
    /// One of the owner's payments with its proof of funds, as the texts of QR codes to show in turn.
    pub async fn payment_code(&self, id: BlockId) -> Result<Vec<String>, Error> {
        let payment = self.history_entry(id).await?.filter(|_| id.account == self.owner);
        let to = payment.ok_or(BadCode::Unavailable)?.with;
        self.show(move |device| {
            let keep = device.keep_for_payee(id).ok_or(BadCode::Unavailable)?;
            Ok(Content::Payment { to, chain: device.chain_for_payee(id, to), keep, note: device.note_for_payee(&id) })
        })
        .await
    }

    /// The question that a wallet must ask another after each start, before it may sign or advise.
    pub async fn catch_up_code(&self) -> Result<Vec<String>, Error> {
        let challenge = self.run;
        self.show(move |device| Ok(Content::HeadRequest(Question { challenge, height: device.own_height() }))).await
    }

    /// Takes the frames that a camera has seen so far, with the latest last. Taking a code again does no harm.
    pub async fn take_code(&self, frames: Vec<String>) -> Result<Scanned, Error> {
        let network = self.handle.with(|device| device.network().clone()).await?;
        let (author, content) = match Content::read(&network, &frames)? {
            Reading::Partly { read, of } => return Ok(Scanned::Partly { read, of }),
            Reading::Whole(author, content) => (author, *content),
        };
        match content {
            _ if author.address() == self.owner => Err(BadCode::NotForThisPhone.into()),
            Content::Payment { to, chain, keep, note } if to == self.owner => {
                self.take_payment(author, chain, keep, note).await
            }
            Content::Receipt { receipt, note, question } if receipt.id.account == self.owner => {
                let id = receipt.id;
                self.handle.visit(author, with_note(note, Owner::Receipt(receipt))).await?;
                match self.handle.with(move |device| device.is_saved(&id)).await? {
                    Some(true) => Ok(Scanned::Receipt { id, reply: self.answer_in_passing(author, question).await? }),
                    Some(false) => Err(self.unless_disk_is_full(BadCode::Damaged).await),
                    None => Err(BadCode::NotForThisPhone.into()),
                }
            }
            Content::HeadRequest(question) => {
                let own = self.open_question().await?;
                Ok(Scanned::Question { reply: self.answer(author, question, own).await?, asks: own.is_some() })
            }
            Content::HeadReply { challenge, reply, question } if challenge == self.run => {
                self.handle.visit(author, vec![Owner::HeadReply(reply).into()]).await?;
                Ok(Scanned::Answer { reply: self.answer_in_passing(author, question).await? })
            }
            _ => Err(BadCode::NotForThisPhone.into()),
        }
    }

    async fn take_payment(
        &self,
        payer: PublicKey,
        chain: Option<Keep>,
        keep: Keep,
        note: Option<NoteMessage>,
    ) -> Result<Scanned, Error> {
        let id = keep.id;
        let is_listed = async || self.look(move |view| view.page.number_of(&id).is_some()).await;
        let was_known = is_listed().await?;
        let (mut receipt, mut note_receipt) = (None, None);
        let mut messages = Vec::new();
        if let Some(chain) = chain
            && self.handle.with(|device| device.lattice_if_full().is_some()).await?
        {
            messages.push(Owner::Keep(chain).into());
        }
        messages.extend(with_note(note, Owner::Keep(keep)));
        for answer in self.handle.visit(payer, messages).await? {
            match answer {
                Message::Owner(Owner::Receipt(given)) => receipt = Some(given),
                Message::Note(given @ NoteMessage::Receipt(_)) => note_receipt = Some(given),
                _ => {}
            }
        }
        if !is_listed().await? {
            return Err(self.unless_disk_is_full(BadCode::NotKept).await);
        }
        let Some(receipt) = receipt else {
            return Ok(Scanned::Payment { id, was_known, reply: Vec::new(), asks: false });
        };
        let question = self.open_question().await?;
        let reply = self.show(move |_| Ok(Content::Receipt { receipt, note: note_receipt, question })).await?;
        Ok(Scanned::Payment { id, was_known, reply, asks: question.is_some() })
    }

    /// A sound code has no effect on a full disk, and must not be blamed for that.
    async fn unless_disk_is_full(&self, fault: BadCode) -> Error {
        match self.handle.with(|device| device.is_storage_full() || device.has_unlogged_receipts()).await {
            Ok(true) => kestrel_wallet::Refusal::StorageFull.into(),
            Ok(false) => fault.into(),
            Err(stopped) => stopped.into(),
        }
    }

    /// This phone's question, while no neighbour has answered it.
    async fn open_question(&self) -> Result<Option<Question>, Error> {
        let challenge = self.run;
        let ask = move |device: &mut Device<Folder>| {
            let is_asking = device.readiness() == Some(Readiness::Asking);
            if is_asking { Some(Question { challenge, height: device.own_height() }) } else { None }
        };
        Ok(self.handle.with(ask).await?)
    }

    /// The frames of the answer to a question. `own` goes with it.
    async fn answer(&self, asker: PublicKey, question: Question, own: Option<Question>) -> Result<Vec<String>, Error> {
        let Question { challenge, height } = question;
        for answer in self.handle.visit(asker, vec![Owner::HeadRequest(height).into()]).await? {
            if let Message::Owner(Owner::HeadReply(reply)) = answer
                && reply.is_caught_up
            {
                return self.show(move |_| Ok(Content::HeadReply { challenge, reply, question: own })).await;
            }
        }
        Err(Error::NotCaughtUp)
    }

    /// The same for a question that came with another message, which counts even if this phone has no answer to show.
    /// It asks nothing in return, so the exchange ends.
    async fn answer_in_passing(&self, asker: PublicKey, question: Option<Question>) -> Result<Vec<String>, Error> {
        let Some(question) = question else { return Ok(Vec::new()) };
        match self.answer(asker, question, None).await {
            Err(Error::NotCaughtUp | Error::BadCode(_)) => Ok(Vec::new()),
            answered => answered,
        }
    }

    async fn show<F>(&self, content: F) -> Result<Vec<String>, Error>
    where
        F: FnOnce(&mut Device<Folder>) -> Result<Content, BadCode> + Send + 'static,
    {
        Ok(self.handle.with(|device| content(device)?.frames(device.network(), device.identity())).await??)
    }
}

fn with_note(note: Option<NoteMessage>, message: Owner) -> Vec<Message> {
    Vec::from_iter(note.map(Message::Note).into_iter().chain([message.into()]))
}
