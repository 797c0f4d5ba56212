//! Lets the process read and write files and sockets with buffers that are in the arena.
//!
//! When the kernel meets a page that is not in memory, it fails the call with `EFAULT` and raises no signal. So these
//! functions take the place of the C library's. They pass every call on, but copy such a buffer through the stack.
//! They are all that the standard library uses for its files and streams.

use std::ffi::{CStr, c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use libc::{iovec, off64_t};

use super::pager::Pager;

/// The most that is copied for one call.
const PIECE_BYTES: usize = 64 << 10;

fn is_in_arena(buffer: *const c_void) -> bool {
    Pager::get().is_some_and(|pager| pager.offset_of(buffer as usize).is_some())
}

/// The address of the function that one of ours hides.
fn find_hidden(known: &AtomicUsize, name: &CStr) -> usize {
    if known.load(Relaxed) == 0 {
        // SAFETY: the name ends with a zero.
        known.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize, Relaxed);
        super::ARE_SYSTEM_CALLS_WRAPPED.store(true, Relaxed);
    }
    known.load(Relaxed)
}

/// The C library's function of that name, which has those parameters.
macro_rules! hidden {
    ($name:literal, $($parameter:ty),*) => {{
        static KNOWN: AtomicUsize = AtomicUsize::new(0);
        std::mem::transmute::<usize, unsafe extern "C" fn($($parameter),*) -> isize>(find_hidden(&KNOWN, $name))
    }};
}

/// Has `call` move so many bytes, a piece at a time. It is given a buffer, the bytes that are done, and the piece's length.
/// Like a single call, this ends early only if the file or the socket has no more to give or take.
#[inline(never)]
fn in_pieces(bytes: usize, mut call: impl FnMut(*mut c_void, usize, usize) -> isize) -> isize {
    let (mut piece, mut done) = (MaybeUninit::<[u8; PIECE_BYTES]>::uninit(), 0);
    loop {
        let length = PIECE_BYTES.min(bytes - done);
        let Ok(count) = usize::try_from(call(piece.as_mut_ptr().cast(), done, length)) else {
            return if done == 0 { -1 } else { done as isize };
        };
        done += count;
        if count < length || done == bytes {
            return done as isize;
        }
    }
}

/// `call` is given a buffer, its length, and how many bytes have been read before.
unsafe fn fill(buffer: *mut c_void, bytes: usize, call: impl Fn(*mut c_void, usize, usize) -> isize) -> isize {
    if !is_in_arena(buffer) {
        return call(buffer, bytes, 0);
    }
    in_pieces(bytes, |piece, done, length| {
        let count = call(piece, length, done);
        unsafe { buffer.add(done).copy_from_nonoverlapping(piece, count.max(0) as usize) };
        count
    })
}

/// As [`fill`], for writing.
unsafe fn drain(buffer: *const c_void, bytes: usize, call: impl Fn(*const c_void, usize, usize) -> isize) -> isize {
    if !is_in_arena(buffer) {
        return call(buffer, bytes, 0);
    }
    in_pieces(bytes, |piece, done, length| {
        unsafe { piece.copy_from_nonoverlapping(buffer.add(done), length) };
        call(piece, length, done)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, buffer: *mut c_void, bytes: usize) -> isize {
    unsafe { fill(buffer, bytes, |to, length, _| hidden!(c"read", c_int, *mut c_void, usize)(file, to, length)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, buffer: *mut c_void, bytes: usize, offset: off64_t) -> isize {
    unsafe {
        let call = hidden!(c"pread64", c_int, *mut c_void, usize, off64_t);
        fill(buffer, bytes, |to, length, done| call(file, to, length, offset + done as off64_t))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(socket: c_int, buffer: *mut c_void, bytes: usize, flags: c_int) -> isize {
    // A second piece would see the same bytes again.
    let bytes = if flags & libc::MSG_PEEK != 0 && is_in_arena(buffer) { bytes.min(PIECE_BYTES) } else { bytes };
    unsafe {
        let call = hidden!(c"recv", c_int, *mut c_void, usize, c_int);
        // Having got something, it must not wait for more.
        let flags = |done| if done == 0 { flags } else { flags | libc::MSG_DONTWAIT };
        fill(buffer, bytes, |to, length, done| call(socket, to, length, flags(done)))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, buffer: *const c_void, bytes: usize) -> isize {
    unsafe {
        drain(buffer, bytes, |from, length, _| hidden!(c"write", c_int, *const c_void, usize)(file, from, length))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, buffer: *const c_void, bytes: usize, offset: off64_t) -> isize {
    unsafe {
        let call = hidden!(c"pwrite64", c_int, *const c_void, usize, off64_t);
        drain(buffer, bytes, |from, length, done| call(file, from, length, offset + done as off64_t))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn send(socket: c_int, buffer: *const c_void, bytes: usize, flags: c_int) -> isize {
    unsafe {
        let call = hidden!(c"send", c_int, *const c_void, usize, c_int);
        drain(buffer, bytes, |from, length, _| call(socket, from, length, flags))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn writev(file: c_int, parts: *const iovec, count: c_int) -> isize {
    let all = if count > 0 { unsafe { std::slice::from_raw_parts(parts, count as usize) } } else { &[] };
    if !is_in_arena(parts.cast()) && !all.iter().any(|part| is_in_arena(part.iov_base)) {
        return unsafe { hidden!(c"writev", c_int, *const iovec, c_int)(file, parts, count) };
    }
    let mut done = 0;
    for part in all {
        let count = unsafe { write(file, part.iov_base, part.iov_len) };
        if count != part.iov_len as isize {
            return if done == 0 { count } else { done + count.max(0) };
        }
        done += count;
    }
    done
}
