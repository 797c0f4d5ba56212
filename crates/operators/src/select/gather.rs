//! The inner loops that gain from vector instructions. Each is compiled for several processors, and chosen at run time.

use multiversion::multiversion;

/// Appends what a table has for each of these rows. With `positions`, a row stands for its position in the table.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn gather<T: Copy + Default>(table: &[T], positions: Option<&[u32]>, rows: &[u32], out: &mut Vec<T>) {
    let start = out.len();
    out.resize(start + rows.len(), T::default());
    match positions {
        None => {
            for (item, row) in out[start..].iter_mut().zip(rows) {
                *item = table[*row as usize];
            }
        }
        Some(positions) => {
            for (item, row) in out[start..].iter_mut().zip(rows) {
                *item = table[positions[*row as usize] as usize];
            }
        }
    }
}

/// A bitmap of the rows whose class, which is under 64, has its bit set in `wanted`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+bmi1+bmi2"))]
pub fn bitmap_of_classes(classes: &[u32], wanted: u64) -> Vec<u64> {
    let mut words = Vec::with_capacity(classes.len().div_ceil(64));
    for classes in classes.chunks(64) {
        let mut word = 0;
        for (bit, class) in classes.iter().enumerate() {
            word |= (wanted.wrapping_shr(*class) & 1).wrapping_shl(bit as u32);
        }
        words.push(word);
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
