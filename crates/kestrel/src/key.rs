//! `kestrel key`, and opening a key file for any command.

use std::io::{IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kestrel_lattice::SecretKey;
use kestrel_node::files::{self, KeyFile};
use kestrel_node::{limit_copy, unused_key};
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_wallet::{Identity, keystore};

use crate::spinner::busy;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key, and print its address
    New(NewFile),
    /// Print a key's address
    Address {
        /// The key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Print a key's public half, for a kiosk to enrol or the agency to certify
    Public {
        /// The key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Take a kiosk's voucher, or either of the agency's certificates, into a key file
    Accept {
        /// What `kestrel enrol`, `kestrel certify` or `kestrel certify-node` printed, or a file that holds it
        #[arg(value_name = "VOUCHER", value_parser = enrolment_text)]
        answer: EnrolmentText,
        #[command(flatten)]
        file: Args,
        /// The network's public keys
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
    },
    /// Print the 24 words that restore a key. Whoever has them has the money
    Phrase(Args),
    /// Make a lost key again from its 24 words, which are read from standard input
    Restore(Restore),
}

/// A key that a command signs with.
#[derive(clap::Args)]
#[group(id = "key-file")]
pub struct Args {
    /// The key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Read the key's passphrase from this file instead of asking for it
    #[arg(long, value_name = "FILE", env = "KESTREL_PASSPHRASE_FILE")]
    passphrase_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct NewFile {
    #[command(flatten)]
    file: Args,
    // Gains a key that is useless to whoever copies the file; that was not measured. Off because every start then needs
    // the passphrase, so a node cannot come back by itself after a power cut. Turn it on where the disk may be stolen
    // and somebody is at hand. No journal entry weighs it: see docs/running-a-node.md.
    /// Ask for a passphrase to lock the key under. --passphrase-file locks it too
    #[arg(long)]
    lock: bool,
}

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    new: NewFile,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A phone or kiosk in range, which gives back the key's voucher; may be repeated
    #[arg(long, value_name = "HOST:PORT")]
    peer: Vec<String>,
    /// How long to wait for one of them
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    wait: u64,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::New(new) => {
            new.check_is_free()?;
            new.write(&Identity { key: SecretKey::from_seed(rand::random()), enrolment: None })?;
            unused_key::mark(&new.file.key)?;
            limit_copy::mark_default(&new.file.key)?;
            eprintln!("Write down its recovery phrase: kestrel key phrase --key {}", new.file.key.display());
        }
        Command::Address { key } => println!("{}", KeyFile::read(&key)?.public.address()),
        Command::Public { key } => println!("{}", EnrolmentText::Key(KeyFile::read(&key)?.public)),
        Command::Accept { answer, file, network } => accept(answer, &file, &network)?,
        Command::Phrase(file) => print_phrase(&file.open()?.key),
        Command::Restore(args) => restore(&args)?,
    }
    Ok(())
}

impl Args {
    pub fn path(&self) -> &Path {
        &self.key
    }

    /// What to lock this key under, if it is made now.
    pub fn new_passphrase(&self) -> Result<Option<String>> {
        new_passphrase(self.passphrase_file.as_deref(), false)
    }

    /// Reads the key, asking for its passphrase if it has one.
    pub fn open(&self) -> Result<Identity> {
        self.unlock(&KeyFile::read(&self.key)?)
    }

    /// The same, once the file has been read.
    pub fn unlock(&self, file: &KeyFile) -> Result<Identity> {
        let name = self.key.display();
        if !file.is_locked() {
            return file.open("").with_context(|| format!("{name} is damaged: restore it from its recovery phrase"));
        }
        let passphrase = match &self.passphrase_file {
            Some(path) => read_passphrase(path)?,
            None => ask(&format!("Passphrase for {name}: "))?,
        };
        file.open(&passphrase).with_context(|| format!("that is not the passphrase of {name}"))
    }
}

impl NewFile {
    fn check_is_free(&self) -> Result<()> {
        let path = &self.file.key;
        ensure!(!path.exists(), "{} exists, and a key is never overwritten: choose another name", path.display());
        Ok(())
    }

    fn write(&self, identity: &Identity) -> Result<()> {
        let passphrase = new_passphrase(self.file.passphrase_file.as_deref(), self.lock)?;
        self.check_is_free()?;
        KeyFile::new(identity, passphrase.as_deref()).create(&self.file.key)?;
        println!("{}", identity.address());
        Ok(())
    }
}

/// A key, voucher or certificate on the command line, or in the file that is named there.
pub fn enrolment_text(text: &str) -> Result<EnrolmentText> {
    let is_inline = text.trim_start().starts_with("kestrel-") && !Path::new(text).is_file();
    Ok(if is_inline { text.parse()? } else { std::fs::read_to_string(text).context("no such file")?.parse()? })
}

/// The passphrase to lock a new key under, if it is to have one.
pub fn new_passphrase(file: Option<&Path>, lock: bool) -> Result<Option<String>> {
    let passphrase = match file {
        Some(path) => Some(read_passphrase(path)?),
        None if lock => {
            let passphrase = ask("New passphrase: ")?;
            ensure!(passphrase == ask("The same again: ")?, "the two differ; nothing was written");
            Some(passphrase)
        }
        None => None,
    };
    ensure!(passphrase.as_deref() != Some(""), "an empty passphrase locks nothing; nothing was written");
    Ok(passphrase)
}

fn accept(answer: EnrolmentText, args: &Args, network: &Path) -> Result<()> {
    let _lock = files::lock(&args.key)?;
    let (mut file, network) = (KeyFile::read(&args.key)?, files::read_network(network)?);
    let role = match answer {
        EnrolmentText::Key(_) | EnrolmentText::Voucher(_) | EnrolmentText::ShortVoucher(..) => "enrolled",
        EnrolmentText::WithNotice(..) => "enrolled, and has the agency's notice",
        EnrolmentText::Certificate(_) => "a registrar",
        EnrolmentText::NodeCertificate(_) => "a certified node from its next start",
        EnrolmentText::Kiosk(..) => "a registrar and a certified node from its next start",
    };
    let notice = answer.notice().cloned();
    let (enrolment, certificate) = kestrel_phone::check_answer(&network, &file.public, answer, |certificate| {
        anyhow::Ok(network.enrol(&args.unlock(&file)?.key, Some(certificate), file.public))
    })?;
    if let Some(notice) = notice {
        files::store_notice(&args.key, &network, &notice)?;
    }
    file.enrolment = enrolment.or(file.enrolment);
    file.node_certificate = certificate.or(file.node_certificate);
    unused_key::rewrite(&args.key, &file)?;
    println!("{} is {role}.", file.public.address());
    Ok(())
}

fn print_phrase(key: &SecretKey) {
    let words = keystore::phrase(key);
    if !std::io::stdout().is_terminal() {
        return println!("{}", words.join(" "));
    }
    println!("Write these words on paper, in order, and show them to nobody.\n");
    for (row, words) in words.chunks(4).enumerate() {
        let numbered = words.iter().zip(4 * row + 1..).map(|(word, number)| format!("{number:>3}. {word:<10}"));
        println!("{}", numbered.collect::<String>());
    }
}

fn restore(Restore { new, network, peer, wait }: &Restore) -> Result<()> {
    new.check_is_free()?;
    let network = files::read_network(network)?;
    let key = keystore::recover(&read_phrase()?)?;
    // The agency vouches for itself, and the ledger needs no voucher.
    let enrolment = if key.public() == *network.agency() {
        Some(network.enrol(&key, None, key.public()))
    } else if key.public() == *network.ledger() {
        None
    } else if peer.is_empty() {
        eprintln!("With no --peer to give back its voucher, a kiosk must enrol this key again. Its money is kept.");
        None
    } else {
        let fetch = || Ok(kestrel_node::fetch_voucher(&network, &key, peer, Duration::from_secs(*wait))?);
        let voucher = busy("asking for this key's voucher", fetch)?;
        let address = key.public().address();
        Some(voucher.with_context(|| format!("no peer that knows {address} answered: try another, or a kiosk"))?)
    };
    new.write(&Identity { key, enrolment })?;
    limit_copy::mark_unknown(&new.file.key)?;
    eprintln!(
        "Restored. Its node signs nothing until it has caught up. Never use the old phone again: the two would fork."
    );
    eprintln!("Your limit is now 0.00, so only final payments are accepted. Set it again on the wallet's page.");
    eprintln!("The phrase has no certificates. A certified node or a registrar needs `kestrel key accept` again.");
    Ok(())
}

fn read_phrase() -> Result<String> {
    let (mut input, mut phrase) = (std::io::stdin(), String::new());
    if input.is_terminal() {
        eprint!("The 24 words, on one line: ");
        input.read_line(&mut phrase)?;
    } else {
        input.by_ref().take(4096).read_to_string(&mut phrase)?;
    }
    Ok(phrase)
}

fn read_passphrase(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    Ok(text.trim_end_matches(['\r', '\n']).into())
}

fn ask(prompt: &str) -> Result<String> {
    ensure!(std::io::stdin().is_terminal(), "there is no terminal to ask for a passphrase on: give --passphrase-file");
    Ok(rpassword::prompt_password(prompt)?)
}
