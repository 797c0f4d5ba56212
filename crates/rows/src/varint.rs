//! LEB128 integers, for lengths and counts. They do not sort; those of [`crate::Codec`] do.
//!
//! Each `take` advances its input, and gives `None` if that ends too soon.

/// Appends an unsigned integer, in 1 to 10 bytes.
#[inline]
pub fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// How many bytes [`put`] writes.
#[inline]
pub fn len(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Reads an integer that [`put`] wrote.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let first = *bytes.split_off_first()?;
    if first < 0x80 {
        return Some(first.into());
    }
    let mut value = u64::from(first & 0x7f);
    for shift in (7..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends a signed integer in zigzag encoding, so that small negative numbers are short too.
#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put(out, ((value << 1) ^ (value >> 63)) as u64);
}

/// Reads an integer that [`put_signed`] wrote.
#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

/// Writes the bytes after their length.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Appends the first `len` bytes of an array. Copying all of it takes one instruction, and no call to `memcpy`.
#[inline(always)]
pub fn put_prefix<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], len: usize) {
    if out.capacity() - out.len() < N {
        out.reserve(N);
    }
    // SAFETY: there is room for `N` bytes, and the length grows by no more than were written.
    unsafe {
        out.as_mut_ptr().add(out.len()).cast::<[u8; N]>().write(bytes);
        out.set_len(out.len() + len.min(N));
    }
}

/// As [`put_bytes`], for what `write` appends.
#[inline(always)]
pub fn put_written<T>(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let start = out.len();
    out.push(0);
    let result = write(out);
    close_bytes(out, start);
    result
}

/// As [`put_bytes`], for bytes that have been written in place already, after one spare byte at `start`.
#[inline(always)]
pub fn close_bytes(out: &mut Vec<u8>, start: usize) {
    fn close_long(out: &mut Vec<u8>, start: usize, written: usize) {
        let mut length = [0; 10];
        put(out, written as u64);
        let length = &mut length[..len(written as u64)];
        length.copy_from_slice(&out[start + 1 + written..]);
        out.copy_within(start + 1..start + 1 + written, start + length.len());
        out[start..start + length.len()].copy_from_slice(length);
        out.pop();
    }
    match out.len() - start - 1 {
        written @ ..0x80 => out[start] = written as u8,
        written => close_long(out, start, written),
    }
}

/// Reads bytes that [`put_bytes`] wrote, without copying them.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = usize::try_from(take(bytes)?).ok()?;
    bytes.split_off(..len)
}
