//! What a mesh needs from this machine: child processes that cannot outlive it, addresses, and copies of disks.

use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit, setrlimit};

/// More processes than this run at a lower priority, or they would starve the threads that carry their links.
const CROWD: usize = 200;

/// Starts the `kestrel` binary, always in a process group whose leader kills the group when we are gone.
///
/// The leader waits on a pipe that only we hold. The kernel closes it however we end, so SIGKILL is covered too.
pub(crate) struct Launcher {
    binary: PathBuf,
    leader: Child,
    is_crowd: bool,
}

impl Launcher {
    pub fn new(binary: &Path, processes: usize) -> Result<Self> {
        // A group with a paused member gets SIGHUP when its parent dies, which must not end the leader first.
        let script = "trap '' HUP INT TERM; read line; kill -s KILL 0";
        let mut leader = Command::new("/bin/sh");
        leader.args(["-c", script]).process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self {
            binary: binary.to_owned(),
            is_crowd: processes > CROWD,
            leader: leader.spawn().context("starting /bin/sh")?,
        })
    }

    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(if self.is_crowd { Path::new("nice") } else { &self.binary });
        command.args(self.is_crowd.then_some(&self.binary));
        command.arg(subcommand).process_group(self.leader.id() as i32).stdin(Stdio::null());
        command
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.leader.wait();
    }
}

/// Runs a command to its end, and returns what it printed.
pub(crate) fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}

/// Every link is a socket, and so is every open request.
pub(crate) fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = Some(limit.maximum.unwrap_or(65_536));
    // If this fails, a mesh that is too large says so when it opens its sockets.
    let _ = setrlimit(Resource::Nofile, limit);
}

/// Loopback addresses that are free for both TCP and UDP.
///
/// Each mesh takes a loopback host of its own where the system has many, so that no other mesh can take a port while
/// its node is down. The ports lie below every usual ephemeral range for the same reason.
pub(crate) fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let own = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    let host = IpAddr::V4(if UdpSocket::bind((own, 0)).is_ok() { own } else { Ipv4Addr::LOCALHOST });
    let free = |address: &SocketAddr| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
    let ports = rand::random_range(2_000..10_000)..16_384;
    let found: Vec<_> = ports.map(|port| SocketAddr::new(host, port)).filter(free).take(count).collect();
    ensure!(found.len() == count, "there are too few free ports on {host}");
    Ok(found)
}

/// Makes a folder, and fails if it has anything in it already.
pub(crate) fn empty_folder(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    ensure!(fs::read_dir(folder)?.next().is_none(), "{} is not empty", folder.display());
    Ok(())
}

/// Makes `to` a copy of the folder `from`, or an empty folder.
pub(crate) fn replace_folder(to: &Path, from: Option<&Path>) -> Result<()> {
    match fs::remove_dir_all(to) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => fs::create_dir_all(to)?,
    }
    let Some(from) = from else { return Ok(()) };
    for file in files_in(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Every file in a folder and below it.
pub(crate) fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, mut folders) = (Vec::new(), vec![folder.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(&folder).with_context(|| format!("listing {}", folder.display()))? {
            let entry = entry?;
            if entry.file_type()?.is_dir() { &mut folders } else { &mut files }.push(entry.path());
        }
    }
    Ok(files)
}
