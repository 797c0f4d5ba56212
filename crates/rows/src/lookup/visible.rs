//! Keeps a reader's conditions away from the rows that a policy hides. If they chose among those, the time of her lookup
//! would tell her whether a hidden row has some value.

use std::borrow::Cow;

use super::{Condition, IndexLayout, Lookup, Test};

/// What a lookup can tell of the rows that a reader may see. The default is all rows.
#[derive(Clone, Debug, Default)]
pub struct Visible {
    /// The policy's conditions. Her lookups begin with them.
    pub conditions: Vec<Condition>,
    /// Whether the policy also hides rows that pass them.
    pub is_partial: bool,
}

impl Visible {
    /// The lookup of the policy alone.
    pub fn lookup(&self) -> Lookup {
        Lookup { conditions: self.conditions.clone(), ..Lookup::default() }
    }

    /// What to ask of a key or an index in place of a lookup, if it helps. That is the lookup itself if it then reads only
    /// visible rows, and otherwise has none of the reader's choices.
    pub fn confine<'a>(&self, lookup: &'a Lookup, layout: &IndexLayout) -> Option<Cow<'a, Lookup>> {
        assert!(lookup.conditions.starts_with(&self.conditions), "a lookup begins with the policy's conditions");
        let none = Test::OneOf(Vec::new());
        let asked = if self.conditions.iter().any(|condition| condition.test == none) {
            let conditions = layout.key.iter().map(|&column| Condition { column, test: none.clone() }).collect();
            Cow::Owned(Lookup { conditions, ..Lookup::default() })
        } else if self.decides_entries(lookup, layout) {
            Cow::Borrowed(lookup)
        } else {
            Cow::Owned(self.lookup())
        };
        (layout.keys(&asked).is_some() || layout.is_read_across(&asked)).then_some(asked)
    }

    /// Whether the whole policy is used up in choosing the keys, and the first sorted columns.
    fn decides_entries(&self, lookup: &Lookup, layout: &IndexLayout) -> bool {
        let is_of_policy = |column: &usize| self.conditions.iter().any(|condition| condition.column == *column);
        let is_fixed = |column: &&usize| is_of_policy(column) && matches!(lookup.values(**column), Some([_]));
        let fixed =
            if layout.key.iter().all(is_of_policy) { layout.sorted.iter().take_while(is_fixed).count() } else { 0 };
        let is_used = |Condition { column, test }: &Condition| {
            matches!(test, Test::OneOf(values) if lookup.values(*column) == Some(values))
                && (layout.key.contains(column) || layout.sorted[..fixed].contains(column))
        };
        !self.is_partial && self.conditions.iter().all(is_used)
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Type;

    use super::*;

    #[test]
    fn hidden_key_by_time() {
        let (id, owner, level) = (0, 1, 2);
        let is = |column, value| Condition { column, test: Test::OneOf(vec![vec![value]]) };
        let below = Condition { column: level, test: Test::Between { from: Vec::new(), below: vec![5] } };
        // `Some(true)` if the reader's conditions are asked, and `Some(false)` if only the policy's are.
        let asks = |conditions: &[Condition], is_partial, key: &[usize], sorted: &[usize]| {
            let visible = Visible { conditions: conditions.to_vec(), is_partial };
            let layout =
                IndexLayout::new(&[Type::Int4; 3], key.into(), sorted.into(), freshet_plan::Placement::BY_HASH);
            let mut lookup = visible.lookup();
            lookup.conditions.extend([is(id, 7), is(owner, 9)]);
            let asked = visible.confine(&lookup, &layout)?;
            assert!(conditions.is_empty() || asked.values(owner) == Some(&[vec![1]]));
            Some(*asked == lookup)
        };
        assert_eq!(asks(&[], false, &[id], &[]), Some(true));
        assert_eq!(asks(&[], true, &[id], &[]), None);
        assert_eq!(asks(&[is(owner, 1)], false, &[id], &[]), None);
        assert_eq!(asks(&[is(owner, 1)], false, &[id], &[owner]), None);
        assert_eq!(asks(&[is(owner, 1)], false, &[id, owner], &[]), Some(true));
        assert_eq!(asks(&[is(owner, 1)], false, &[owner], &[id]), Some(true));
        assert_eq!(asks(&[is(owner, 1)], true, &[owner], &[id]), Some(false));
        assert_eq!(asks(&[is(owner, 1), below], false, &[owner], &[level, id]), Some(false));
        assert_eq!(asks(&[is(owner, 1), is(level, 1)], false, &[owner], &[id, level]), Some(false));
        assert_eq!(asks(&[is(owner, 1), is(level, 1)], false, &[owner], &[level, id]), Some(true));
    }
}
