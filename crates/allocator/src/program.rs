//! The pages of the program's own file count as a process's memory too.

use std::ffi::{c_int, c_void};

/// Unmaps the program's code and constants. What is still in use comes back from the kernel's page cache as it is touched, and
/// what only the start of the process needed does not.
pub fn release_program_pages() {
    unsafe extern "C" fn release(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the C library passes a valid description, and `sysconf` has no preconditions.
        let (object, page_bytes) = unsafe { (&*object, libc::sysconf(libc::_SC_PAGESIZE) as usize) };
        // SAFETY: as above.
        let segments = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        for segment in segments.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
            let start = (object.dlpi_addr + segment.p_vaddr) as usize;
            let end = (start + segment.p_filesz as usize) / page_bytes * page_bytes;
            let start = start.next_multiple_of(page_bytes);
            // SAFETY: these pages have never been written, so they come back from the file as they are.
            unsafe { libc::madvise(start as *mut c_void, end.saturating_sub(start), libc::MADV_DONTNEED) };
        }
        // The first object is the program, and the libraries are left alone.
        1
    }
    // SAFETY: the callback needs no data.
    unsafe { libc::dl_iterate_phdr(Some(release), std::ptr::null_mut()) };
}
