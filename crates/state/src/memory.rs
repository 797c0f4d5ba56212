//! What tables know of the allocator and the cache.

/// What one [`prefetch`] brings in.
pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Larger blocks are not rounded up. Large shards hardly differ, so all of a table's would outgrow a size at once.
const ROUNDED_BYTES_MAX: usize = 16 * 1024;

/// What to allocate for so many bytes. The usual allocators have four sizes for each doubling, and waste the rest.
pub(crate) fn block_size(bytes: usize) -> usize {
    let step = if bytes <= ROUNDED_BYTES_MAX { bytes.next_power_of_two() / 8 } else { 0 };
    bytes.next_multiple_of(step.max(size_of::<u64>()))
}

#[inline]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, and is harmless at any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// As `out.extend_from_slice(bytes)`. Keys and rows are short, so a call to `memcpy` would cost more than the copy.
#[inline(always)]
pub fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    append_all(out, [bytes]);
}

/// Appends up to six parts, end to end, and makes room only once.
#[inline(always)]
pub fn append_all<const N: usize>(out: &mut Vec<u8>, parts: [&[u8]; N]) {
    const { assert!(N <= 6) };
    let (start, mut len) = (out.len(), 0);
    for part in parts {
        len += part.len();
    }
    if out.capacity() - start < len {
        out.reserve(len);
    }
    let mut to = out.as_mut_ptr().wrapping_add(start);
    // A loop would not be unrolled, and so would not know which lengths are constant.
    macro_rules! copy_parts {
        ($($at:literal)+) => {$(
            if let Some(part) = parts.get($at) {
                // SAFETY: there is room for all parts, which are borrowed and so are not in `out`.
                unsafe { copy_to(to, part) };
                to = to.wrapping_add(part.len());
            }
        )+};
    }
    copy_parts!(0 1 2 3 4 5);
    debug_assert_eq!(to, out.as_mut_ptr().wrapping_add(start + len));
    // SAFETY: so many bytes have been written.
    unsafe { out.set_len(start + len) };
}

/// As `to.copy_from_slice(from)`, for the same reason.
#[inline(always)]
pub(crate) fn copy(to: &mut [u8], from: &[u8]) {
    assert!(to.len() == from.len());
    // SAFETY: it has that length, and is borrowed exclusively.
    unsafe { copy_to(to.as_mut_ptr(), from) };
}

/// # Safety
/// `to` must have room for the bytes, and not overlap them.
#[inline(always)]
unsafe fn copy_to(to: *mut u8, from: &[u8]) {
    // Pieces of a constant length, which may overlap each other.
    macro_rules! pieces {
        ($len:expr, $($start:expr),+) => {{
            // SAFETY: each piece is within both.
            $(unsafe { to.add($start).copy_from_nonoverlapping(from.as_ptr().add($start), $len) };)+
        }};
    }
    match from.len() {
        0 => {}
        len @ 1..4 => pieces!(1, 0, len / 2, len - 1),
        len @ 4..16 => pieces!(4, 0, len / 8 * 4, len - 4 - len / 8 * 4, len - 4),
        len @ 16..64 => pieces!(16, 0, len / 32 * 16, len - 16 - len / 32 * 16, len - 16),
        len => pieces!(len, 0),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn bytes_of_every_length_are_copied_exactly() {
        let bytes = Vec::from_iter(1..=150);
        for len in 0..bytes.len() {
            let mut to = vec![0; len + 2];
            super::copy(&mut to[1..=len], &bytes[..len]);
            assert_eq!(to, [&[0], &bytes[..len], &[0]].concat());
        }
    }
}
