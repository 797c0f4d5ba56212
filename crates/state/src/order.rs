//! Byte order, without a call to `memcmp`. Keys and rows are short and mostly differ in their first word, so the call
//! would cost more than the comparison.

use std::borrow::Borrow;
use std::cmp::Ordering;

use smallvec::SmallVec;

/// As `a.cmp(b)`.
#[inline(always)]
pub fn compare(mut a: &[u8], mut b: &[u8]) -> Ordering {
    while let (Some((x, a_rest)), Some((y, b_rest))) = (a.split_first_chunk(), b.split_first_chunk()) {
        if x != y {
            return u64::from_be_bytes(*x).cmp(&u64::from_be_bytes(*y));
        }
        (a, b) = (a_rest, b_rest);
    }
    let common = a.len().min(b.len());
    word(&a[..common]).cmp(&word(&b[..common])).then(a.len().cmp(&b.len()))
}

/// As `a == b`. Few of its branches depend on the length, which is hard to predict.
#[inline(always)]
pub fn equal(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn by_pieces<const N: usize, T: Eq>(a: &[u8], b: &[u8], number: impl Fn([u8; N]) -> T) -> bool {
        let (second, last) = (a.len() / (2 * N) * N, a.len() - N);
        let piece = |bytes: &[u8], at: usize| number(*bytes[at..].first_chunk().expect("it is within the bytes"));
        [0, second, last - second, last].into_iter().fold(true, |all, at| all & (piece(a, at) == piece(b, at)))
    }
    a.len() == b.len()
        && match a.len() {
            0..4 => word(a) == word(b),
            4..16 => by_pieces(a, b, u32::from_ne_bytes),
            16..64 => by_pieces(a, b, u128::from_ne_bytes),
            _ => a == b,
        }
}

/// As [`equal`], for values that may be absent.
#[inline(always)]
pub(crate) fn are_equal(a: Option<&[u8]>, b: Option<&[u8]>) -> bool {
    if let (Some(a), Some(b)) = (a, b) { equal(a, b) } else { a.is_none() && b.is_none() }
}

/// A number that equal bytes have in common. Of two encoded integers of up to 7 bytes, the greater has the greater number.
#[inline(always)]
pub(crate) fn rank(bytes: &[u8]) -> u64 {
    let front = &bytes[..bytes.len().min(size_of::<u64>())];
    if front.len() < size_of::<u32>() { word(front) << 40 } else { word(front) }
}

/// Of up to 8 bytes: a number that sorts as they do among others of their length. Some count twice.
#[inline(always)]
fn word(bytes: &[u8]) -> u64 {
    match (bytes.first_chunk(), bytes.last_chunk(), bytes) {
        (Some(first), Some(last), _) => {
            u64::from(u32::from_be_bytes(*first)) << 32 | u64::from(u32::from_be_bytes(*last))
        }
        (.., []) => 0,
        _ => u32::from_be_bytes([0, bytes[0], bytes[bytes.len() / 2], bytes[bytes.len() - 1]]).into(),
    }
}

/// Bytes that a B-tree orders by [`compare`].
#[derive(PartialEq, Eq)]
#[repr(transparent)]
pub(crate) struct Sorted(pub [u8]);

/// An owned [`Sorted`]. A short one lies in the tree's own node.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortedBuf(pub SmallVec<[u8; 16]>);

impl Sorted {
    #[inline]
    pub fn new(bytes: &[u8]) -> &Self {
        // SAFETY: the type is a transparent wrapper of the slice.
        unsafe { &*(std::ptr::from_ref(bytes) as *const Self) }
    }
}

impl Ord for Sorted {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare(&self.0, &other.0)
    }
}

impl PartialOrd for Sorted {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Borrow<Sorted> for SortedBuf {
    #[inline]
    fn borrow(&self) -> &Sorted {
        Sorted::new(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    #[test]
    fn a_difference_is_found_at_every_position() {
        for len in 0..70 {
            let bytes = vec![1; len];
            assert!(super::equal(&bytes, &bytes.clone()) && !super::equal(&bytes, &vec![1; len + 1]));
            assert!((0..len).all(|at| !super::equal(&bytes, &[&bytes[..at], &[2], &bytes[at + 1..]].concat())));
        }
    }

    proptest::proptest! {
        #[test]
        fn agrees_with_slices(front in vec(0..2u8, 0..20), a in vec(254..=255u8, 0..9), b in vec(254..=255u8, 0..9)) {
            let [a, b] = [a, b].map(|back| [&front[..], &back].concat());
            assert_eq!(super::compare(&a, &b), a.cmp(&b));
        }
    }
}
