//! The clock that the links and the device run on. It counts time in which the system is suspended.
//!
//! `Instant::now` and tokio's timers stand still while a phone sleeps. A device that used them would wake up believing
//! that its links and routes were as fresh as before, so a lint forbids them.

use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) use system::TimerFd;

/// The host's clock.
pub trait Clock: Send + Sync + 'static {
    /// The present moment. It never goes back, and it must advance while the system is suspended.
    fn now(&self) -> Instant;

    /// The time of day, which only dates payments. It may be wrong, and may jump.
    fn calendar(&self) -> SystemTime;

    /// A new alarm. This is called inside the tokio runtime that will sleep on it.
    fn alarm(&self) -> io::Result<Box<dyn Alarm>>;
}

/// One task's way to sleep on a [`Clock`].
pub trait Alarm: Send {
    /// Ends once the clock has advanced by `duration`. Ending sooner costs only a wake-up.
    fn sleep(&mut self, duration: Duration) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;
}

impl dyn Alarm {
    /// Sleeps for so long, or for ever.
    pub async fn sleep_for(&mut self, duration: Option<Duration>) {
        match duration {
            Some(duration) => self.sleep(duration).await,
            None => std::future::pending().await,
        }
    }
}

/// On Linux and Android, `CLOCK_BOOTTIME`. Its alarms do not wake a suspended system, but ring as soon as that resumes.
#[derive(Debug, Clone, Copy)]
pub struct SystemClock;

impl Clock for SystemClock {
    #[expect(clippy::disallowed_methods, reason = "QUIC takes an `Instant`, which can only be made from another")]
    fn now(&self) -> Instant {
        static ORIGIN: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), since_boot()));
        let (instant, since_boot_then) = *ORIGIN;
        // Never behind `Instant::now`, so that tools which move a process's clock forward, as libfaketime does, move this too.
        Instant::now().max(instant + (since_boot() - since_boot_then))
    }

    #[expect(clippy::disallowed_methods, reason = "this is the one reading of it")]
    fn calendar(&self) -> SystemTime {
        SystemTime::now()
    }

    fn alarm(&self) -> io::Result<Box<dyn Alarm>> {
        system::alarm()
    }
}

fn since_boot() -> Duration {
    rustix::time::clock_gettime(system::CLOCK).try_into().expect("the time since boot is not negative")
}

#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use std::os::fd::OwnedFd;

    use rustix::time::{ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    use super::*;

    pub const CLOCK: ClockId = ClockId::Boottime;

    pub fn alarm() -> io::Result<Box<dyn Alarm>> {
        Ok(Box::new(TimerFd::new()?))
    }

    /// Any thread may set it, and that wakes none.
    pub struct TimerFd(AsyncFd<OwnedFd>);

    impl TimerFd {
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
            // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped, and nothing replaces it.
            #[allow(unsafe_code)]
            let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
            Ok(Self(timer))
        }

        /// It rings after `first`, and then once a `period`. Zero means never.
        pub fn set(&self, first: Duration, period: Duration) {
            let [it_value, it_interval] = [first, period].map(|it| it.try_into().expect("seven weeks fit a timespec"));
            let setting = Itimerspec { it_value, it_interval };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).expect("the setting is valid");
        }

        /// This fails only while the runtime shuts down.
        pub async fn ring(&self) -> io::Result<()> {
            self.0.async_io(Interest::READABLE, |timer| Ok(rustix::io::read(timer, &mut [0; 8])?)).await.map(drop)
        }
    }

    impl Alarm for TimerFd {
        fn sleep(&mut self, duration: Duration) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
            // Whole milliseconds, so that a fast link sends several datagrams at each wake-up.
            let millis = u32::try_from(duration.as_nanos().div_ceil(1_000_000)).unwrap_or(u32::MAX).max(1);
            self.set(Duration::from_millis(millis.into()), Duration::ZERO);
            Box::pin(async { _ = self.ring().await })
        }
    }
}

/// Apple's `CLOCK_MONOTONIC` counts sleep. An alarm does not, so after a sleep it rings late.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod system {
    use rustix::time::ClockId;

    use super::*;

    pub const CLOCK: ClockId = ClockId::Monotonic;

    pub fn alarm() -> io::Result<Box<dyn Alarm>> {
        Ok(Box::new(TokioTimer))
    }

    struct TokioTimer;

    impl Alarm for TokioTimer {
        #[expect(clippy::disallowed_methods, reason = "these systems have no timerfd")]
        fn sleep(&mut self, duration: Duration) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
            Box::pin(tokio::time::sleep(duration))
        }
    }
}
