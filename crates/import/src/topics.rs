//! Formats 2 and 3 kept nothing of what a Kafka topic's rows had shown of its keys.

use crate::copies::Marks;

/// As a topic's evidence, this tells `freshet-sources` to learn from the records that have been applied.
const IMPORTED: u64 = 1 << 16;

/// Gives that mark to each topic that has had a batch.
pub fn note_topics(marks: &mut Marks) {
    let topics = marks.iter().filter(|(name, _)| name.starts_with("source:kafka:"));
    let keys = topics.filter_map(|(name, (_, epoch))| {
        Some((format!("{}:keys", name.strip_suffix(":batches")?).into(), (IMPORTED, *epoch)))
    });
    marks.extend(Vec::from_iter(keys));
}

#[cfg(test)]
mod tests {
    use freshet_format4::common::Epoch;

    use super::*;

    #[test]
    fn only_topics_are_marked_as_imported() {
        let names = ["source:kafka:7:batches", "source:kafka:7:0", "mine:batches"];
        let before = Marks::from(names.map(|name| (name.into(), (3, Epoch(5)))));
        let mut marks = before.clone();
        note_topics(&mut marks);
        assert_eq!(marks.remove("source:kafka:7:keys"), Some((IMPORTED, Epoch(5))));
        assert_eq!(marks, before);
    }
}
