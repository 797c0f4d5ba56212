//! A process has one swap file, so each test runs in a process of its own.

use std::cell::Cell;
use std::fs::File;
use std::io::{IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use freshet_allocator::{Allocator, Swap, SwapLimits, SwappingAllocator};

#[global_allocator]
static ALLOCATOR: SwappingAllocator<Allocator> = SwappingAllocator(Allocator);

const MIB: usize = 1 << 20;
/// Over twice what stays in memory.
const LARGE_BYTES: usize = 64 * MIB;
const IS_CHILD: &str = "SWAP_TEST_IS_CHILD";
/// The exit status of a process whose [`Swap`] has reported a loss.
const LOST: i32 = 17;

static DISK_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);

/// Runs the calling test again in a new process.
fn in_child(test: impl FnOnce()) -> Output {
    if std::env::var_os(IS_CHILD).is_none() {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([thread::current().name().unwrap(), "--exact", "--nocapture"]).env(IS_CHILD, "1");
        return command.output().unwrap();
    }
    test();
    std::process::exit(0)
}

/// As [`in_child`], where all that can be swapped is. The test is given the swap file.
fn swapping_to(file: impl FnOnce() -> File, test: impl FnOnce(File)) -> Output {
    in_child(|| {
        let (file, limits) = (file(), SwapLimits { heap_bytes: 0, resident_bytes: 0 });
        let mut swap = Swap::new(file.try_clone().unwrap(), limits, |_| ()).unwrap();
        swap.tend(u64::MAX).unwrap();
        thread::spawn(move || {
            while let Ok(pause) = swap.tend(DISK_BYTES_MAX.load(Relaxed)) {
                thread::sleep(pause);
            }
            // SAFETY: the call has no preconditions.
            unsafe { libc::_exit(LOST) }
        });
        test(file);
    })
}

fn swapping(test: impl FnOnce(File)) -> Output {
    swapping_to(|| tempfile::tempfile().unwrap(), test)
}

fn assert_passes(output: &Output) {
    assert!(output.status.success(), "{output:?}");
}

fn byte_at(position: usize) -> u8 {
    (position % 251) as u8
}

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(byte_at).collect()
}

fn is_pattern(bytes: &[u8]) -> bool {
    std::hint::black_box(bytes).iter().enumerate().all(|(position, byte)| *byte == byte_at(position))
}

fn peak_mib() -> usize {
    status_mib("VmHWM:")
}

fn status_mib(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB"));
    kib.unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
fn threads_lose_no_write_while_their_pages_come_and_go() {
    const WRITES: u64 = 10_000;
    assert_passes(&swapping(|_| {
        let counters: Vec<AtomicU64> = (0..2 * LARGE_BYTES / 8).map(|_| 0.into()).collect();
        let work = |mut random: usize| {
            let mut buffers = vec![Vec::new(); 16];
            for _ in 0..WRITES {
                random = random.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
                counters[(random >> 32) % counters.len()].fetch_add(1, Relaxed);
                counters[0].fetch_add(1, Relaxed);
                if (random >> 20).is_multiple_of(64) {
                    let buffer = &mut buffers[random >> 60];
                    assert!(is_pattern(buffer));
                    let length = (random >> 30) % (MIB >> ((random >> 10) % 12));
                    buffer.extend((buffer.len()..length).map(byte_at));
                    buffer.truncate(length);
                    buffer.shrink_to_fit();
                }
            }
        };
        thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || work(seed))));
        assert_eq!(counters.iter().map(|counter| counter.load(Relaxed)).sum::<u64>(), 4 * 2 * WRITES);
        assert!(peak_mib() < 96, "{} MiB", peak_mib());
    }));
}

#[test]
fn files_and_sockets_take_buffers_that_are_not_in_memory() {
    assert_passes(&swapping(|_| {
        let (sent, mut file) = (pattern(LARGE_BYTES), tempfile::tempfile().unwrap());
        file.write_all(&sent[..LARGE_BYTES / 2]).unwrap();
        file.write_all_at(&sent[LARGE_BYTES / 2..], LARGE_BYTES as u64 / 2).unwrap();
        let mut received = vec![0; LARGE_BYTES];
        file.read_exact_at(&mut received[..LARGE_BYTES / 2], 0).unwrap();
        file.read_exact(&mut received[LARGE_BYTES / 2..]).unwrap();
        assert!(is_pattern(&received));

        received.fill(0);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| listener.accept().unwrap().0.read_exact(&mut received).unwrap());
            let count = socket.write_vectored(&[IoSlice::new(&sent[..7]), IoSlice::new(&sent[7..MIB])]).unwrap();
            socket.write_all(&sent[count..]).unwrap();
        });
        assert!(is_pattern(&received));
    }));
}

/// The process must end before it has seen the page.
fn assert_notices(spoil: impl FnOnce(&File, &mut [u8])) {
    let output = swapping(|file| {
        let mut bytes = pattern(LARGE_BYTES);
        spoil(&file, &mut bytes);
        println!("the pages were seen, and are intact: {}", is_pattern(&bytes));
    });
    let was_seen = String::from_utf8_lossy(&output.stdout).contains("were seen");
    assert!(matches!(output.status.code(), Some(LOST | libc::EXIT_FAILURE)) && !was_seen, "{output:?}");
}

#[test]
fn a_flipped_bit_is_never_seen() {
    assert_notices(|file, _| {
        for offset in (MIB..LARGE_BYTES).step_by(MIB).map(|offset| offset as u64 + 12_345) {
            let mut byte = [0];
            _ = file.read_at(&mut byte, offset);
            file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
        }
    });
}

#[test]
fn a_file_that_was_emptied_is_never_seen() {
    assert_notices(|file, _| file.set_len(0).unwrap());
}

#[test]
fn a_stale_page_is_never_seen() {
    assert_notices(|mut file, bytes| {
        let mut earlier = tempfile::tempfile().unwrap();
        std::io::copy(&mut file, &mut earlier).unwrap();
        bytes.fill(1);
        let mut page = [0; 1 << 16];
        for offset in (0..earlier.metadata().unwrap().len()).step_by(page.len()) {
            let count = earlier.read_at(&mut page, offset).unwrap();
            file.write_all_at(&page[..count], offset).unwrap();
        }
    });
}

#[test]
fn pages_stay_in_memory_if_the_disk_takes_none() {
    let full = || File::options().read(true).write(true).open("/dev/full").unwrap();
    assert_passes(&swapping_to(full, |_| assert!(is_pattern(&pattern(LARGE_BYTES)))));
}

#[test]
fn pages_return_to_memory_if_their_disk_space_is_needed() {
    assert_passes(&swapping(|file| {
        use std::os::unix::fs::MetadataExt;
        let bytes = pattern(LARGE_BYTES);
        let disk_bytes = || file.metadata().unwrap().blocks() as usize * 512;
        assert!(disk_bytes() > LARGE_BYTES / 4);
        DISK_BYTES_MAX.store(0, Relaxed);
        while disk_bytes() > MIB {
            thread::sleep(std::time::Duration::from_millis(10));
        }
        assert!(is_pattern(&bytes));
    }));
}

#[test]
fn limited_address_space_passes_memory_never_since_a_smaller_arena_is_taken() {
    let limit_address_space = || {
        let bytes = (status_mib("VmSize:") + 3072) as u64 * MIB as u64;
        // SAFETY: the call only reads the limit.
        assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_AS, &libc::rlimit { rlim_cur: bytes, rlim_max: bytes }) }, 0);
        tempfile::tempfile().unwrap()
    };
    assert_passes(&swapping_to(limit_address_space, |_| {
        assert!(is_pattern(&pattern(2 * LARGE_BYTES)));
        assert!(peak_mib() < 96, "{} MiB", peak_mib());
    }));
}

/// The heap is not allocated from any more, and so has no occasion of its own to give its free pages back.
#[test]
fn restart_on_full_disk_passes_memory_never_since_free_pages_are_given_back() {
    let blocks = Cell::new(Vec::new());
    let fill_heap = || {
        blocks.set((0..2000).map(|_| vec![1_u8; 100_000]).collect());
        tempfile::tempfile().unwrap()
    };
    assert_passes(&swapping_to(fill_heap, |_| {
        drop(blocks.take());
        let is_given_back = (0..1200).any(|_| {
            thread::sleep(std::time::Duration::from_millis(50));
            status_mib("RssAnon:") < 64
        });
        assert!(is_given_back, "{} MiB", status_mib("RssAnon:"));
    }));
}

#[test]
fn a_stack_overflow_is_still_reported() {
    fn recurse(depth: u64) -> u64 {
        if std::hint::black_box(true) { std::hint::black_box(recurse(depth + 1)) + 1 } else { depth }
    }
    let output = swapping(|_| _ = recurse(pattern(MIB).len() as u64));
    assert!(String::from_utf8_lossy(&output.stderr).contains("has overflowed its stack"), "{output:?}");
}

#[test]
fn small_worker_falls_behind_for_no_free_blocks_that_a_full_heap_leaves_unused() {
    assert_passes(&in_child(|| {
        let limits = SwapLimits { heap_bytes: 128 * MIB as u64, resident_bytes: 1024 * MIB as u64 };
        let mut swap = Swap::new(tempfile::tempfile().unwrap(), limits, |_| ()).unwrap();
        // SAFETY: the call takes any address.
        let is_in_heap = |bytes: &Vec<u8>| unsafe { libmimalloc_sys::mi_any_heap_contains(bytes.as_ptr().cast()) };
        let blocks = |mib: usize, bytes: usize| Vec::from_iter((0..mib * MIB / bytes).map(|_| vec![1; bytes]));
        let mut held = blocks(80, 4096);
        swap.tend(u64::MAX).unwrap();
        // Every other block is freed, which frees no page. Allocations that are never swapped then fill the heap.
        held = held.into_iter().step_by(2).collect();
        let tiny = blocks(64, 256);
        swap.tend(u64::MAX).unwrap();
        assert!(!is_in_heap(&vec![1; 64 << 10]));
        let reused_mib = blocks(80, 4096).iter().filter(|bytes| is_in_heap(bytes)).count() * 4096 / MIB;
        assert!((32..48).contains(&reused_mib), "{reused_mib} MiB");
        std::hint::black_box((held, tiny));
    }));
}

#[test]
fn small_worker_falls_behind_for_no_pages_of_the_program_that_it_has_done_with() {
    static USED_ONCE: [u8; 16 * MIB] = [1; _];
    assert_passes(&swapping(|_| {
        let is_intact = || std::hint::black_box(&USED_ONCE).iter().step_by(4096).all(|byte| *byte == 1);
        assert!(is_intact());
        let before = status_mib("VmRSS:");
        freshet_allocator::release_program_pages();
        assert!(status_mib("VmRSS:") + 8 < before && is_intact());
    }));
}

#[test]
fn blocks_that_are_not_yet_written_do_not_hide_the_heaps_overhead() {
    assert_passes(&in_child(|| {
        let limits = SwapLimits { heap_bytes: 336 * MIB as u64, resident_bytes: 432 * MIB as u64 };
        let mut swap = Swap::new(tempfile::tempfile().unwrap(), limits, |_| ()).unwrap();
        let allocate = |_| {
            swap.tend(u64::MAX).unwrap();
            Vec::<u8>::with_capacity(8 * MIB)
        };
        let unwritten = Vec::from_iter((0..50).map(allocate));
        // SAFETY: the call takes any address.
        let is_in_heap = |bytes: &&Vec<u8>| unsafe { libmimalloc_sys::mi_any_heap_contains(bytes.as_ptr().cast()) };
        let heap_mib = 8 * unwritten.iter().filter(is_in_heap).count();
        assert!((128..=296).contains(&heap_mib), "{heap_mib} MiB");
    }));
}

#[test]
fn the_queues_of_the_thread_that_sends_heartbeats_are_never_swapped() {
    assert_passes(&in_child(|| {
        let limits = SwapLimits { heap_bytes: 0, resident_bytes: 0 };
        let mut swap = Swap::new(tempfile::tempfile().unwrap(), limits, |_| ()).unwrap();
        swap.tend(u64::MAX).unwrap();
        Swap::favor_this_thread();
        let queues = || Vec::from_iter((0..LARGE_BYTES / 8192).map(|_| vec![1u8; 8192]));
        let _own = queues();
        assert!(!Swap::is_in_use());
        let _others = thread::spawn(queues).join().unwrap();
        assert!(Swap::is_in_use());
    }));
}
