//! Cuts lists into batches.

/// Takes items off the front until they are `len_max`, or their sizes have reached `bytes_max`.
pub fn take_batch<'a, T>(items: &mut &'a [T], len_max: usize, bytes_max: usize, size: impl Fn(&T) -> usize) -> &'a [T] {
    let (mut len, mut bytes) = (0, 0);
    while len < items.len().min(len_max) && bytes < bytes_max {
        bytes += size(&items[len]);
        len += 1;
    }
    items.split_off(..len).expect("they were counted")
}
