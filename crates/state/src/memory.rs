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
