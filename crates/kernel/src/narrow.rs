//! An array of numbers that takes only as many bytes for each as the greatest needs. A join reads such arrays at random, so the
//! smaller they are, the more of them the processor's caches hold.

pub enum Narrow {
    One(Vec<u8>),
    Two(Vec<u16>),
    Four(Vec<u32>),
    Eight(Vec<u64>),
}

/// Evaluates `$then` with `$items` as the vector, whichever its type is.
macro_rules! with_items {
    ($narrow:expr, $items:ident => $then:expr) => {
        match $narrow {
            Narrow::One($items) => $then,
            Narrow::Two($items) => $then,
            Narrow::Four($items) => $then,
            Narrow::Eight($items) => $then,
        }
    };
}

/// Makes room for so many items, with less slack than doubling leaves.
pub fn grow<T: Clone>(items: &mut Vec<T>, len: usize, item: T) {
    if len > items.capacity() {
        items.reserve_exact(len - items.len() + items.len() / 4);
    }
    items.resize(len, item);
}

impl Default for Narrow {
    fn default() -> Self {
        Self::One(Vec::new())
    }
}

#[expect(clippy::unnecessary_cast, reason = "one of the macro's types is the widest")]
impl Narrow {
    pub fn len(&self) -> usize {
        with_items!(self, items => items.len())
    }

    fn width(&self) -> usize {
        match self {
            Self::One(_) => 1,
            Self::Two(_) => 2,
            Self::Four(_) => 4,
            Self::Eight(_) => 8,
        }
    }

    pub fn footprint(&self) -> usize {
        self.width() * with_items!(self, items => items.capacity())
    }

    /// The new items are zero.
    pub fn grow(&mut self, len: usize) {
        with_items!(self, items => grow(items, len, 0));
    }

    pub fn set(&mut self, positions: &[u32], numbers: impl Iterator<Item = u64> + Clone) {
        let bits = u64::BITS - numbers.clone().fold(0, |bits, number| bits | number).leading_zeros();
        if bits as usize > 8 * self.width() {
            let all = &Vec::from_iter(0..self.len() as u32);
            *self = match bits {
                ..=16 => Self::Two(self.gather(all, |it| it as u16)),
                17..=32 => Self::Four(self.gather(all, |it| it as u32)),
                _ => Self::Eight(self.gather(all, |it| it)),
            };
        }
        with_items!(self, items => positions.iter().zip(numbers).for_each(|(at, number)| items[*at as usize] = number as _));
    }

    /// What `convert` makes of the number at each of these positions.
    #[inline]
    pub fn gather<T>(&self, positions: &[u32], convert: impl Fn(u64) -> T) -> Vec<T> {
        with_items!(self, items => {
            let items = &items[..];
            positions.iter().map(move |at| convert(items[*at as usize] as u64)).collect()
        })
    }

    /// Whether the numbers at these positions are those at the others.
    pub fn are_equal(&self, these: &[u32], those: &[u32]) -> bool {
        with_items!(self, items => these.iter().zip(those).all(|(this, that)| items[*this as usize] == items[*that as usize]))
    }
}
