//! The device's own thread, with a runtime on it.

use std::io;
use std::thread::JoinHandle;

use tokio::runtime::{self, EnterGuard};
use tokio::sync::oneshot;

type Task = tokio::task::JoinHandle<io::Result<()>>;

/// A thread that waits for its task, and ends with that. It also ends if this is dropped first.
pub struct DeviceThread {
    runtime: runtime::Handle,
    task: oneshot::Sender<Task>,
    thread: JoinHandle<io::Result<()>>,
}

impl DeviceThread {
    pub fn start() -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (handle, (task, given)) = (runtime.handle().clone(), oneshot::channel::<Task>());
        let thread = std::thread::Builder::new().name("device".into()).spawn(move || {
            let Ok(task) = runtime.block_on(given) else { return Ok(()) };
            let result = runtime.block_on(task).expect("a panic on the device's thread is a bug");
            // A name may still be resolving.
            runtime.shutdown_background();
            result
        })?;
        Ok(Self { runtime: handle, task, thread })
    }

    /// While the guard lives, new tasks, timers and sockets belong to this thread.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    pub fn run(self, task: impl Future<Output = io::Result<()>> + Send + 'static) -> JoinHandle<io::Result<()>> {
        _ = self.task.send(self.runtime.spawn(task));
        self.thread
    }
}
