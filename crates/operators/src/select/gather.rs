//! The inner loops that gain from vector instructions. Each is compiled for several processors, and chosen at run time.

use multiversion::multiversion;

/// Appends what a table has for each of these rows. With `positions`, a row stands for its position in the table.
#[inline]
pub fn gather<T: Copy>(table: &[T], positions: Option<&[u32]>, rows: &[u32], out: &mut Vec<T>) {
    match positions {
        None => out.extend(rows.iter().map(move |row| table[*row as usize])),
        Some(positions) => out.extend(rows.iter().map(move |row| table[positions[*row as usize] as usize])),
    }
}

/// The least and the greatest of some integers.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn bounds(integers: &[i64]) -> (i64, i64) {
    let (mut least, mut greatest) = (i64::MAX, i64::MIN);
    for integer in integers {
        (least, greatest) = (least.min(*integer), greatest.max(*integer));
    }
    (least, greatest)
}

/// Makes the weights zero of the rows whose bits are not set. Without `rows`, a weight's row is its position.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn keep_marked(weights: &mut [i64], rows: Option<&[u32]>, bitmap: &[u64]) {
    if let Some(rows) = rows {
        for (weight, row) in weights.iter_mut().zip(rows) {
            *weight &= -((bitmap[*row as usize / 64] >> (row % 64) & 1) as i64);
        }
        return;
    }
    for (weights, word) in weights.chunks_mut(64).zip(bitmap) {
        for (bit, weight) in weights.iter_mut().enumerate() {
            *weight &= -((word >> bit & 1) as i64);
        }
    }
}

/// Packs 64 bytes, each of which is 0 or 1, into bits.
#[inline(always)]
fn packed(flags: [u8; 64]) -> u64 {
    let mut word = 0;
    for (index, flags) in flags.as_chunks().0.iter().enumerate() {
        word |= u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * index);
    }
    word
}

/// A bitmap of the rows whose class, which is under 64, has its bit set in `wanted`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn bitmap_of_classes(classes: &[u32], wanted: u64) -> Vec<u64> {
    let mut words = Vec::with_capacity(classes.len().div_ceil(64));
    for classes in classes.chunks(64) {
        let mut flags = [0; 64];
        for at in 0..classes.len().min(64) {
            let half = if classes[at] < 32 { wanted as u32 } else { (wanted >> 32) as u32 };
            flags[at] = half.wrapping_shr(classes[at]) as u8 & 1;
        }
        words.push(packed(flags));
    }
    words
}

/// A bitmap of the rows whose position has its bit set in `of_values`.
pub fn bitmap_of_positions(positions: &[u32], of_values: &[u64]) -> Vec<u64> {
    if let [wanted] = of_values {
        return bitmap_of_classes(positions, *wanted);
    }
    let bit = |position: &u32| of_values[*position as usize / 64] >> (position % 64) & 1;
    positions.chunks(64).map(|positions| positions.iter().rev().fold(0, |word, at| word << 1 | bit(at))).collect()
}

/// A bitmap of the rows in which `left` is less than, equal to or greater than `right`, as far as each of those is `wanted`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn bitmap_of_comparison(left: &[i64], right: &[i64], wanted: [bool; 3]) -> Vec<u64> {
    let (mut words, [less, equal, greater]) = (Vec::with_capacity(left.len().div_ceil(64)), wanted);
    for start in (0..left.len()).step_by(64) {
        let (mut flags, len) = ([0; 64], (left.len() - start).min(64));
        let (left, right) = (&left[start..][..len], &right[start..][..len]);
        for at in 0..len {
            let (left, right) = (left[at], right[at]);
            flags[at] = u8::from(less & (left < right) | equal & (left == right) | greater & (left > right));
        }
        words.push(packed(flags));
    }
    words
}

/// Appends the positions of the bits that are set, in order.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn list_set_bits(words: &[u64], rows: &mut Vec<u32>) {
    let (mut end, mut total) = (rows.len(), 0);
    for word in words {
        total += word.count_ones() as usize;
    }
    // Eight at a time are written, of which the next word overwrites the excess. That spares most mispredicted branches.
    rows.resize(end + total + 8, 0);
    for (index, word) in words.iter().enumerate() {
        let (mut word, mut at) = (*word, end);
        end += word.count_ones() as usize;
        while word != 0 {
            for row in &mut rows[at..at + 8] {
                *row = 64 * index as u32 + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            at += 8;
        }
    }
    rows.truncate(end);
}
