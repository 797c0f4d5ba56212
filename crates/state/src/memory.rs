//! What tables know of the allocator and the cache.

use std::mem::MaybeUninit;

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
    /// Copies from `N` to `2 * N` bytes, as two pieces that may overlap.
    #[inline(always)]
    fn ends<const N: usize>(to: &mut [MaybeUninit<u8>], from: &[u8]) {
        for start in [0, from.len() - N] {
            let piece: [u8; N] = from[start..start + N].try_into().expect("it has that length");
            // SAFETY: the slice has room for the array, which needs no alignment.
            unsafe { to[start..start + N].as_mut_ptr().cast::<[u8; N]>().write(piece) };
        }
    }
    if out.capacity() - out.len() < bytes.len() {
        out.reserve(bytes.len());
    }
    let room = &mut out.spare_capacity_mut()[..bytes.len()];
    match bytes.len() {
        0 => {}
        1 => ends::<1>(room, bytes),
        2..=4 => ends::<2>(room, bytes),
        5..8 => ends::<4>(room, bytes),
        8..16 => ends::<8>(room, bytes),
        16..=32 => ends::<16>(room, bytes),
        _ => _ = room.write_copy_of_slice(bytes),
    }
    // SAFETY: each arm has filled all of `room`.
    unsafe { out.set_len(out.len() + bytes.len()) };
}
