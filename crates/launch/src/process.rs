//! Child processes that die with their parent, and can be frozen or slowed.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// A slowed process is stopped and continued once in each period of this length.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

/// Starts child processes that die when this process does.
///
/// Linux ties a child's life to the *thread* that started it. So all children are started from one dedicated thread,
/// which lives as long as the spawner.
pub struct Spawner(mpsc::SyncSender<(Command, mpsc::SyncSender<io::Result<Child>>)>);

impl Default for Spawner {
    fn default() -> Spawner {
        let (orders, inbox) = mpsc::sync_channel::<(Command, mpsc::SyncSender<_>)>(0);
        thread::spawn(move || inbox.into_iter().try_for_each(|(mut command, reply)| reply.send(command.spawn())));
        Spawner(orders)
    }
}

impl Spawner {
    /// Starts the command as a child process.
    pub fn spawn(&self, mut command: Command) -> io::Result<Process> {
        // Give the child a process group of its own, so that Ctrl-C reaches only the parent.
        command.process_group(0);
        #[cfg(target_os = "linux")]
        {
            use rustix::process::{getpid, getppid, set_parent_process_death_signal};
            let parent = getpid();
            let die_with_parent = move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
            };
            // SAFETY: the closure makes two system calls, and neither allocates nor locks.
            unsafe { command.pre_exec(die_with_parent) };
        }
        let (reply, answer) = mpsc::sync_channel(1);
        self.0.send((command, reply)).expect("the spawner's thread lives as long as the spawner");
        Ok(Process { child: answer.recv().expect("the spawner answers")?, throttle: None })
    }
}

/// A child process, which is killed when this handle is dropped.
pub struct Process {
    child: Child,
    /// The thread that slows the process down, and a sender whose drop ends that thread. The thread is always ended
    /// before the child is reaped, so it never signals a process id that has been reused.
    throttle: Option<(mpsc::SyncSender<()>, JoinHandle<()>)>,
}

impl Process {
    /// The operating system's id for the process.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Sends a signal, and ends any slowing down.
    pub fn signal(&mut self, signal: Signal) {
        self.unthrottle();
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Freezes the process, and returns once all its threads have stopped. They go on until one of them has handled the
    /// signal, which may take long on a busy machine.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        if self.exit_status().is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options));
        }
    }

    /// Lets the process run only 1/`factor` of the time.
    pub fn slow(&mut self, factor: u32) {
        self.unthrottle();
        let (pid, running) = (Pid::from_child(&self.child), THROTTLE_PERIOD / factor);
        let (stop, stopped) = mpsc::sync_channel(0);
        let thread = thread::spawn(move || {
            while stopped.recv_timeout(running) == Err(RecvTimeoutError::Timeout) {
                let _ = kill_process(pid, Signal::STOP);
                let _ = stopped.recv_timeout(THROTTLE_PERIOD - running);
                let _ = kill_process(pid, Signal::CONT);
            }
        });
        self.throttle = Some((stop, thread));
    }

    /// The exit status, or `None` if the process is still running. It is also `None` while the process is being slowed
    /// down.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        if self.throttle.is_some() { None } else { self.child.try_wait().ok().flatten() }
    }

    /// Waits until the process has exited.
    pub async fn exited(&mut self) -> ExitStatus {
        loop {
            match self.exit_status() {
                Some(status) => return status,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }

    fn unthrottle(&mut self) {
        if let Some((stop, thread)) = self.throttle.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.child.wait();
    }
}
